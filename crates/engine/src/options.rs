//! The sizes and delays of an engine. Any of them may change from one opening to the next.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;

use crate::error::{Result, Unconvertible};

const MIB: u64 = 1 << 20;

/// How an engine is tuned.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most bytes of blobs and rows to hold, if less than the file system has room for.
    pub capacity: Option<u64>,
    /// Room on the file system that blobs may not take, up to an eighth of its size.
    pub reserve_bytes: u64,
    /// The most room to hold in a file, against others who may fill the file system. Room to copy the index's pages comes on top.
    pub ballast_bytes: u64,
    /// The length at which a segment of the log ends.
    pub segment_bytes: u64,
    /// The length at which a batch takes no more guards.
    pub batch_bytes: u64,
    /// How far the log is written ahead of small batches, at most.
    pub prealloc_bytes: u64,
    /// The table changes in memory that start a checkpoint.
    pub memtable_bytes: u64,
    /// The growth of the log that starts a checkpoint.
    pub replay_bytes: u64,
    /// The most memory for nodes of the index.
    pub cache_bytes: u64,
    /// How long a change that nobody waits for stays uncommitted.
    pub commit_delay: Duration,
    /// How long after a change a checkpoint starts, unless a burst of writes delays it. Freed space comes back after it.
    pub checkpoint_delay: Duration,
    /// Whether the runtime's thread makes small commits itself, and may pause for up to 15 ms before each. Its other tasks
    /// wait meanwhile, unless they call [`crate::Engine::stay_responsive`].
    pub commits_in_place: bool,
    /// The log is idle for this long before it gets an end marker, so that a busy log never pays for one.
    pub end_marker_delay: Duration,
    /// Where to note how far the log has come, so that an old copy of it is noticed.
    pub anchors: Option<crate::Anchors>,
    /// How to migrate from the previous format.
    pub upgrade: Option<Upgrade>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            capacity: None,
            reserve_bytes: 256 * MIB,
            ballast_bytes: 16 * MIB,
            anchors: None,
            segment_bytes: 64 * MIB,
            batch_bytes: 16 * MIB,
            prealloc_bytes: 2 * MIB,
            memtable_bytes: 8 * MIB,
            replay_bytes: 1024 * MIB,
            cache_bytes: 128 * MIB,
            commit_delay: Duration::from_millis(200),
            checkpoint_delay: Duration::from_secs(2),
            commits_in_place: false,
            end_marker_delay: Duration::from_millis(2),
            upgrade: None,
        }
    }
}

impl Options {
    /// The ballast that is held besides, for the log alone.
    pub(crate) fn log_ballast_bytes(&self) -> u64 {
        self.ballast_bytes / 16
    }

    /// Sizes so small that a short test meets every mechanism.
    pub fn tiny() -> Self {
        Self {
            reserve_bytes: 512 << 10,
            ballast_bytes: 256 << 10,
            segment_bytes: 64 << 10,
            batch_bytes: 32 << 10,
            prealloc_bytes: 16 << 10,
            memtable_bytes: 16 << 10,
            replay_bytes: 256 << 10,
            cache_bytes: 256 << 10,
            commits_in_place: true,
            ..Self::default()
        }
    }
}

/// Turns a row's value in the previous format into today's, or gives `None` to delete the row. Keys do not change.
pub type Convert = fn(&[u8]) -> Result<Option<Vec<u8>>, Unconvertible>;

/// The tables whose rows differ from the previous format's.
pub type Step = &'static [(u8, Convert)];

/// A sentence about each directory that is being migrated.
pub type Progress = BTreeMap<PathBuf, String>;

/// What an owner gives to have an engine of the previous format migrated. Without it, that format is refused.
#[derive(Clone, Debug)]
pub struct Upgrade {
    /// How its rows change.
    pub step: Step,
    /// Where to report. Engines may share it.
    pub progress: watch::Sender<Progress>,
}
