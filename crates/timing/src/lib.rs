//! How long each stage of a write, a read and an open takes in this process.
//!
//! Each [`Stage`] has one histogram for the whole process, which `/metrics` exports. No decision may depend on one, because the
//! simulated machines of a test share them. They are plain atomics, since a guest's process can fork while a thread records.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// Bucket n counts the times of up to 2^n microseconds, so the last bounded one ends at 67 s. One more has no bound.
const BUCKETS: usize = 28;

macro_rules! stages {
    ($($stage:ident = $name:literal: $help:literal,)*) => {
        /// A part of a call. The stages of one call nest: see `docs/MONITORING.md`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Stage {
            $(#[doc = $help] $stage,)*
        }

        impl Stage {
            /// Every stage, in the order in which a call passes through them.
            pub const ALL: &[Self] = &[$(Self::$stage),*];

            /// Its label in the metrics.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$stage => $name,)*
                }
            }
        }
    };
}

stages! {
    MountWrite = "mount_write": "A write, from the kernel's request to the reply",
    RecordEncode = "record_encode": "Parity and checksums for one record",
    RecordTurn = "record_turn": "A record's wait for earlier records, and for the file to be widened",
    RecordQuorum = "record_quorum": "A record, from its first attempt until enough servers have it",
    RecordWindow = "record_window": "A flushed record's wait in the client for room in its servers' windows",
    FragmentWrite = "fragment_write": "One fragment, from its queueing in the client to its acknowledgement",
    StoreAdmit = "store_admit": "A fragment's wait in the server for its turn, for room and for readers' leases",
    StoreApply = "store_apply": "Checking a fragment, and entering it in the tables",
    StoreCommit = "store_commit": "A fragment's wait for the disk",
    MountSync = "mount_sync": "An fsync or a close, from the kernel's request to the reply",
    MountRead = "mount_read": "A read, from the kernel's request to the reply",
    ReadConfirm = "read_confirm": "A read's wait for servers to tell the time, if the mount does not trust its clocks",
    BlockWait = "block_wait": "A read's further wait for bytes that were fetched ahead and have not come",
    ChunkLookup = "chunk_lookup": "Asking a group for the records and bytes in a range",
    ChunkAssemble = "chunk_assemble": "Checking, decoding and copying those bytes, and fetching any that are missing",
    StoreRead = "store_read": "A client's read in the server, with its disk",
    MountLookup = "mount_lookup": "A lookup of one name, from the kernel's request to the reply",
    MountOpen = "mount_open": "An open or a create, from the kernel's request to the reply",
    LeaderRequest = "leader_request": "A request that opens a file or looks up a name, in the metadata leader",
    LeaderCommit = "leader_commit": "One command's way through Raft",
    LeaderConfirm = "leader_confirm": "The leader's check that it still leads",
}

struct Histogram {
    counts: [AtomicU64; BUCKETS],
    nanos: AtomicU64,
}

static HISTOGRAMS: [Histogram; Stage::ALL.len()] =
    [const { Histogram { counts: [const { AtomicU64::new(0) }; BUCKETS], nanos: AtomicU64::new(0) } };
        Stage::ALL.len()];

/// One stage's times since the process began.
#[derive(Clone, Debug)]
pub struct Times {
    /// Their sum.
    pub total: Duration,
    /// Each bucket's upper bound, and how many times fell in it and in no earlier one. The last has no bound.
    pub buckets: Vec<(Option<Duration>, u64)>,
}

impl Times {
    /// How many there were.
    pub fn count(&self) -> u64 {
        self.buckets.iter().map(|&(_, count)| count).sum()
    }
}

impl Stage {
    /// Counts one passage that took this long.
    pub fn record(self, took: Duration) {
        let (histogram, nanos) = (&HISTOGRAMS[self as usize], took.as_nanos() as u64);
        let bucket = nanos.div_ceil(1000).next_power_of_two().ilog2() as usize;
        histogram.counts[bucket.min(BUCKETS - 1)].fetch_add(1, Relaxed);
        histogram.nanos.fetch_add(nanos, Relaxed);
    }

    /// Counts one passage that lasts until the timer is dropped, whether it succeeds, fails or is given up.
    pub fn begin(self) -> Timer {
        Timer { stage: self, began: Instant::now() }
    }

    /// Its times so far.
    pub fn times(self) -> Times {
        let histogram = &HISTOGRAMS[self as usize];
        let bound = |bucket: usize| (bucket < BUCKETS - 1).then(|| Duration::from_micros(1 << bucket));
        let buckets =
            histogram.counts.iter().enumerate().map(|(nth, count)| (bound(nth), count.load(Relaxed)));
        Times { total: Duration::from_nanos(histogram.nanos.load(Relaxed)), buckets: buckets.collect() }
    }
}

/// See [`Stage::begin`].
#[must_use = "the stage ends when this is dropped"]
pub struct Timer {
    stage: Stage,
    began: Instant,
}

impl Timer {
    /// How long this stage has taken so far.
    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    /// Ends this stage and begins the next, with one look at the clock.
    pub fn then(mut self, next: Stage) -> Self {
        let now = Instant::now();
        self.stage.record(now - self.began);
        (self.stage, self.began) = (next, now);
        self
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.stage.record(self.began.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_counts_in_the_first_bucket_whose_bound_it_does_not_pass() {
        let times = [0, 1000, 1001, 4000, 100_000_000_000].map(Duration::from_nanos);
        times.into_iter().for_each(|took| Stage::StoreRead.record(took));
        let found = Stage::StoreRead.times();
        let micros = |micros| Some(Duration::from_micros(micros));
        let filled = Vec::from_iter(found.buckets.iter().copied().filter(|&(_, count)| count > 0));
        assert_eq!(filled, [(micros(1), 2), (micros(2), 1), (micros(4), 1), (None, 1)]);
        assert_eq!(found.total, times.into_iter().sum());
    }

    #[test]
    fn a_timer_counts_each_of_its_stages_once() {
        drop(Stage::StoreApply.begin().then(Stage::StoreCommit));
        assert_eq!([Stage::StoreApply, Stage::StoreCommit].map(|stage| stage.times().count()), [1, 1]);
    }
}
