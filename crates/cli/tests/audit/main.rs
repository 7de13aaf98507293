//! The audit: workloads and a judge that share no logic with the product, nor with its checker.
//!
//! `stories` are things that change step by step, and `contests` are things that all mounts fight over.
//! A `hearing` runs them all at once while the tests in `mounted` overlap one fault with another.

#![allow(clippy::unwrap_used, reason = "the functions that tests share fail as tests do")]

mod contests;
mod doors;
mod forgeries;
mod hearing;
mod mounted;
mod stories;
mod storm;
