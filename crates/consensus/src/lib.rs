//! A replicated state machine: Raft, from `openraft`, over an engine and the transport.
//!
//! Every node has a [`Replica`], which stays vacant until a leader enlists it. The replica that leads has a
//! [`Leadership`], through which commands are proposed, the tables are read and the voters are changed. The
//! commands are opaque here: an [`Apply`] function gives them meaning.
//!
//! Three things are added to Raft. A retried request takes effect once (`answers`). A voter's id lives and dies
//! with its engine, so one that was wiped returns as a stranger (`replica`). And voters find one another by id, wherever
//! they have moved (`addresses`).
//!
//! # Two old disks lose nothing
//!
//! A voter whose disk has gone back in time has forgotten votes and entries, and cannot tell. But two majorities of
//! an **even** number of voters share at least two voters: four of six and another four of six, say. One of those two
//! remembers, which is all that Raft's proof needs. So:
//!
//! - Every set of voters is even, from the first entry of the log on, and changes by joint consensus (`roster`).
//! - A voter never grants the same ballot twice, and a leader that restarts is a follower (`seat`). Otherwise a
//!   leader with an old disk could write two different entries under one term and index.
//! - A second old disk is outvoted because a voter that restarts must catch up before it counts in full (`proof`).
//!
//! `testing/model/voters.cc` checks these rules, and fails without any one of them. If most disks go back, the log forks, and
//! `ancestry` keeps the two branches apart.
//!
//! ```text
//!  replica --> seat (one run of a voter) --> openraft --> log, machine, snapshot --> the engine
//!                `--> tenure, roster, muster   `--> network --> scrutiny --> another seat
//! ```

mod addresses;
mod ancestry;
mod batching;
mod disk_watchdog;
mod election_timer;
mod forgery;
mod instance;
mod leadership;
mod log;
mod machine;
mod make_way;
mod membership;
mod messages;
mod network;
mod proof;
mod read_index;
pub mod recovery;
mod replica;
mod reply_cache;
mod round_trips;
mod runtime;
mod shared_rounds;
mod snapshot;
mod space;
mod summary;
mod tables;
mod transfer;
mod types;
pub mod upgrade;
mod validate;

use std::path::PathBuf;

use bytes::Bytes;
use transport::ClusterKey;

pub use forgery::{forge_letter, forge_reply};
pub use leadership::{Leadership, NotLeader};
pub use membership::{Member, may_be_seated};
pub use read_index::Witnesses;
pub use replica::Replica;
pub use shared_rounds::SharedRounds;
pub use tables::FIRST_FREE_TABLE;
pub use types::VoterId;

/// Carries out one command, and gives its answer. It must depend on nothing but its arguments.
pub type Apply = fn(&mut engine::Tables<'_>, &[u8]) -> Result<Bytes, engine::Error>;

/// Gives the last stamp of the service's history that this node's storage server has, if it is one.
pub type LastStamp = std::sync::Arc<dyn Fn() -> Option<protocol::history::Stamp> + Send + Sync>;

/// What a replica needs.
#[derive(Clone)]
pub struct Config {
    /// The directory of its engine.
    pub dir: PathBuf,
    /// Where others reach its node.
    pub address: String,
    /// Which storage server its node is, if it is one.
    pub server: Option<protocol::ServerId>,
    /// The cluster key.
    pub key: ClusterKey,
    /// The state machine.
    pub apply: Apply,
    /// What it shows a leader that polls it.
    pub last_stamp: LastStamp,
    /// Sizes.
    pub tuning: Tuning,
}

/// Sizes that tests and the simulator change.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The engine's.
    pub engine: engine::Options,
    /// About how many entries the log keeps. A voter that lags by more is sent a snapshot.
    pub snapshot_every: u64,
    /// About how many bytes of the log or of a snapshot go in one message.
    pub message_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { engine: engine::Options::default(), snapshot_every: 20_000, message_bytes: 256 << 10 }
    }
}
