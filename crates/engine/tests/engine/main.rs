//! The engine, on a real disk and on one that crashes, rots and fills up.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod backups;
mod bursts;
mod crashes;
mod damage;
mod gathered;
mod last_batch;
mod machine;
mod model;
mod opening;
mod prealloc;
mod real_disk;
mod space;
mod tables;
mod upgrade;
