//! Tests of the `stripeline` binary, on clusters of real processes.
//!
//! Those with `mounted` in their names need FUSE. Set `STRIPELINE_KEEP=1` to keep their data and logs.

#![allow(clippy::unwrap_used, reason = "the functions that tests share fail as tests do")]

mod admin;
mod bad_input;
mod checkpoint;
mod coherence;
mod fixture;
mod hostile_peers;
mod lanes;
mod lifecycle;
mod metadata_load;
mod mounted;
mod planted_links;
mod recovery;
mod spread;
