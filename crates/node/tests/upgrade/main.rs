//! What the last release stored, served by this one on simulated machines; and files that move to another code.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod archive;
mod old_clusters;
mod recoding;
#[path = "../service/walk.rs"]
mod walk;
