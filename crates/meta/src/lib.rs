//! The metadata service: names, groups, truncates and locks, replicated by Raft.
//!
//! Its two large modules are `namespace` and `cluster`, and each has two halves. Its commands change the
//! replicated tables, alike on every voter. Its service runs only on the leader, for one tenure, and reaches
//! the tables through a [`Leader`].
//!
//! ```text
//!  a request --> front --> office --> namespace, cluster --> leader --> Raft --> command::apply
//!                  |          `--> voters, format
//!                  `--> lobby <-- greeter                    (while the node belongs to no cluster)
//! ```

pub mod cluster;
pub mod namespace;

mod command;
mod context;
mod format;
mod front;
mod greeter;
mod leader;
mod lobby;
mod office;
mod service;
mod voters;

pub use command::Proposal;
pub use consensus::Deposed;
pub use greeter::WrongCluster;
pub use leader::Leader;
pub use service::{Config, MetaService};
pub use voters::{Candidate, Standing};
