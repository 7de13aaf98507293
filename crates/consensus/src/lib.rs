//! A replicated state machine: Raft, from `openraft`, over a vault and the transport.
//!
//! Every node has a [`Replica`], which stays vacant until a leader enlists it. The replica that leads has a
//! [`Tenure`], through which commands are proposed, the tables are read and the voters are changed. The
//! commands are opaque here: an [`Apply`] function gives them meaning.
//!
//! Three things are added to Raft. A retried request takes effect once (`answers`). A voter that restarts
//! does not trust its disk (`inquiry`). And a voter's id lives and dies with its vault, so one that was wiped
//! returns as a stranger (`replica`).
//!
//! ```text
//!  replica --> seat (one run of a voter) --> inquiry, then openraft --> log, machine, snapshot --> the vault
//!                `--> tenure, roster, muster (while it leads)     `--> network --> scrutiny --> another seat
//! ```

mod abdication;
mod answers;
mod forgery;
mod inquiry;
mod log;
mod machine;
mod muster;
mod network;
mod pulse;
mod replica;
mod roster;
mod runtime;
mod scrutiny;
mod seat;
mod snapshot;
mod tables;
mod tenure;
mod types;

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use transport::ClusterKey;

pub use forgery::{forge_letter, forge_reply};
pub use replica::Replica;
pub use roster::Member;
pub use tables::FIRST_FREE_TABLE;
pub use tenure::{Deposed, Tenure};
pub use types::VoterId;

/// Carries out one command, and gives its answer. It must depend on nothing but its arguments.
pub type Apply = fn(&mut vault::Tables<'_>, &[u8]) -> Result<Bytes, vault::Error>;

/// What a replica needs.
#[derive(Clone)]
pub struct Config {
    /// The directory of its vault.
    pub dir: PathBuf,
    /// Where others reach its node.
    pub address: String,
    /// The cluster key.
    pub key: ClusterKey,
    /// The state machine.
    pub apply: Apply,
    /// Sizes and times.
    pub tuning: Tuning,
}

/// Sizes and times that tests and the simulator change.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The vault's.
    pub vault: vault::Options,
    /// About how many entries the log keeps. A voter that lags by more is sent a snapshot.
    pub snapshot_every: u64,
    /// About how many bytes of the log or of a snapshot go in one message.
    pub message_bytes: usize,
    /// How long a voter that restarts waits for more than a bare majority to answer it.
    pub bare_majority_wait: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            vault: vault::Options::default(),
            snapshot_every: 20_000,
            message_bytes: 256 << 10,
            bare_majority_wait: Duration::from_secs(30),
        }
    }
}
