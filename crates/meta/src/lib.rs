//! The metadata service: names, groups, truncates and locks, replicated by Raft.
//!
//! Its two large modules are `namespace` and `cluster`, and each has two halves. Its commands change the
//! replicated tables, alike on every voter. Its service runs only on the leader, for one tenure, and reaches
//! the tables through a `Leader`.
//!
//! ```text
//!  a request --> front --> office --> namespace, cluster --> leader --> Raft --> command::apply
//!                  |          `--> voters, format
//!                  `--> lobby <-- greeter                    (while the node belongs to no cluster)
//! ```

mod addresses;
pub mod backup;
mod cluster;
mod command;
mod context;
mod format;
mod front;
mod greeter;
mod history;
mod leader;
mod lobby;
mod namespace;
mod office;
mod rendezvous;
mod service;
mod voters;
mod witnesses;

pub use addresses::{check_vacant, is_running};
pub use cluster::Tuning;
pub use command::apply;
pub use greeter::WrongCluster;
pub use service::{Config, MetaService};

use command::Proposal;
use consensus::Deposed;
use leader::Leader;
use voters::{Candidate, Standing};
