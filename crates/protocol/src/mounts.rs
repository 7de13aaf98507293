//! The list of mounts, the jobs that run on them, and the eviction of a mount.
//!
//! A lapsed lease stops no ordinary write, and its mount simply takes another. So an eviction names the mount's [`ClientId`],
//! which is in each of its requests and in its guests' claims. Once it is committed, every leader refuses that id.
//! It is *complete* after three more steps, which a new leader repeats:
//!
//! | step | why |
//! |---|---|
//! | No storage server has a serving lease under an older [`crate::serving::PeerList`]. | The list names the evicted mounts, whose requests a server refuses. |
//! | The mount's lease has lapsed, which passes its locks on. | A mount that is cut off relies on its buffers and caches until then. One that [says it has stopped](AcknowledgeEviction) is not waited for. Successive leaders' waits add up. |
//! | The files that it had open for writing are fenced. | A write that some servers had taken is then complete, or never will be. |

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use crate::job::Job;
use crate::namespace::LeaseId;
use crate::rights::Right;
use crate::{ClientId, wire};

/// The most evictions that are remembered. Every storage server keeps them in memory.
pub const MAX_EVICTIONS: usize = 16_384;
/// The most jobs in one [`MountReport`]. They are the busiest.
pub const MAX_JOBS_REPORTED: usize = 256;
/// A job's id is cut to this many bytes.
pub const MAX_JOB_ID: usize = 64;

impl ClientId {
    /// The mount that issued a guest's claim, which is a uid and then this id.
    pub fn of_claim(claim: &[u8]) -> Option<Self> {
        wire::decode(claim.get(size_of::<u32>()..)?).ok()
    }
}

/// Where a mount is, in its own words.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MountName {
    /// Its machine's host name.
    pub host: Vec<u8>,
    /// Its mount point.
    pub directory: Vec<u8>,
}

/// Lists the sender as a mount, under its new lease. The reply is false if that lease has lapsed already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduce {
    /// The lease, which must have all of the mount's holds and writers by now.
    pub lease: LeaseId,
    /// Where it is.
    pub name: MountName,
}

/// What a mount says of itself with each renewal of its lease.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MountReport {
    /// How many files it has open.
    pub open_files: u64,
    /// The jobs that have lately read or written there.
    pub jobs: Vec<JobLoad>,
    /// The files that were closed there, as far as this leader has not been told of them.
    pub timelines: Vec<crate::timelines::Reported>,
}

/// A count of applications' calls, and of the bytes that they moved. Parity is not included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfers {
    /// Calls that wrote.
    pub writes: u64,
    /// Bytes written.
    pub write_bytes: u64,
    /// Calls that read.
    pub reads: u64,
    /// Bytes read.
    pub read_bytes: u64,
}

impl Transfers {
    /// So many calls and bytes in one direction.
    pub fn new(direction: Right, calls: u64, bytes: u64) -> Self {
        match direction {
            Right::Read => Self { reads: calls, read_bytes: bytes, ..Self::default() },
            Right::Write => Self { writes: calls, write_bytes: bytes, ..Self::default() },
        }
    }

    /// The bytes in both directions.
    pub fn bytes(&self) -> u64 {
        self.write_bytes.saturating_add(self.read_bytes)
    }

    /// The count in each second, if this one took `time`.
    pub fn per_second(self, time: Duration) -> Self {
        let [writes, write_bytes, reads, read_bytes] =
            [self.writes, self.write_bytes, self.reads, self.read_bytes]
                .map(|count| (count as f64 / time.as_secs_f64()).ceil() as u64);
        Self { writes, write_bytes, reads, read_bytes }
    }
}

/// It saturates, because a guest may report any numbers.
impl AddAssign for Transfers {
    fn add_assign(&mut self, more: Self) {
        self.writes = self.writes.saturating_add(more.writes);
        self.write_bytes = self.write_bytes.saturating_add(more.write_bytes);
        self.reads = self.reads.saturating_add(more.reads);
        self.read_bytes = self.read_bytes.saturating_add(more.read_bytes);
    }
}

/// What a job has done in the last few seconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobLoad {
    /// The job.
    pub job: Job,
    /// On how many mounts.
    pub mounts: u32,
    /// In each second.
    pub rates: Transfers,
}

/// Asks for the busiest jobs, summed over the mounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListJobs;

/// Asks for every mount that has not been unmounted, completely evicted, or silent for a week.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMounts;

/// One mount, as an administrator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MountStatus {
    /// Who it is.
    pub id: ClientId,
    /// Where it is.
    pub name: MountName,
    /// How long ago it was mounted.
    pub age: Duration,
    /// As it last reported. None if this leader has had no report.
    pub open_files: Option<u64>,
    /// The locks that it holds.
    pub locks: u64,
    /// How long ago its lease lapsed, unless it has one.
    pub lapsed: Option<Duration>,
    /// Whether its eviction is under way.
    pub is_evicted: bool,
}

/// Evicts a mount. The reply comes within a few seconds, and the caller asks again until the eviction is complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evict(pub ClientId);

/// The reply to an [`Evict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Eviction {
    /// No mount has that id.
    Unknown,
    /// It is committed, and goes on without its caller.
    UnderWay(EvictionStep),
    /// No write of the mount or its guests can take effect any more, and its locks are free.
    Complete,
}

/// What an eviction is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum EvictionStep {
    /// It takes a serving lease at most, if half of the servers are up.
    #[default]
    #[error("the storage servers to hear of it")]
    Servers,
    /// It takes a client's lease at most, and then as long as [`Self::Writes`] for the files that were locked or buffered.
    #[error("the mount's lease to end")]
    Lease,
    /// It needs enough members of each group, like the reads of those bytes.
    #[error("the mount's last writes to be settled")]
    Writes,
}

/// From an evicted mount: it has given up its lease, its buffers and its caches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcknowledgeEviction;

/// From a mount's watchdog: that mount's daemon has died, and nothing on its node relies on its lease any more.
///
/// The lease then lapses at the leader's next tick, with every step of any other lapse. So whatever the daemon had sent is
/// fenced or refused as usual, however late it arrives. If this request is lost, the lease runs out by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportDeath(pub ClientId);
