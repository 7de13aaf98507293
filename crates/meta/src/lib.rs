//! The metadata service: names, groups, truncates and locks, replicated by Raft.
//!
//! Its two large modules are `namespace` and `cluster`, and each has two halves. Its commands change the
//! replicated tables, alike on every voter. Its service runs only on the leader, for one tenure, and reaches
//! the tables through a `Leader`.
//!
//! ```text
//!  a request --> rpc --> leader_services --> namespace, cluster --> leader --> Raft --> command::apply
//!                 |             `--> voters
//!                 `--> bootstrap                             (while the node belongs to no cluster)
//! ```

pub mod backup;
mod bootstrap;
mod checkpoints;
mod cluster;
mod command;
mod context;
mod duties;
mod fair_queue;
mod leader;
mod leader_services;
mod namespace;
mod probes;
mod rollback;
mod rpc;
mod service;
mod silences;
pub mod upgrade;
mod voters;

pub use bootstrap::addresses::{check_vacant, is_running};
pub use bootstrap::greeter::WrongCluster;
pub use cluster::Tuning;
pub use command::apply;
pub use service::{Config, MetaService};

use command::Proposal;
use consensus::NotLeader;
use leader::Leader;
use voters::{Candidate, MemberState};
