//! The metadata service: names, groups, truncates and locks, replicated by Raft.
//!
//! Each module has two halves. Its commands change the replicated tables, alike on every voter. Its service
//! runs only on the leader, for one tenure, and reaches the tables through a [`Leader`].

pub mod cluster;
pub mod namespace;

mod command;
mod format;
mod leader;
mod voters;

pub use command::Proposal;
pub use consensus::Deposed;
pub use leader::Leader;
pub use voters::{Candidate, Standing};
