//! Keeps narrow records from filling a disk that wide ones would have fitted on.
//!
//! At 5+4 a record takes 1.8 times its bytes, until compaction brings that to 1.25. So a server asks writers for wide records while
//! its narrow ones take more than a sixteenth of its free room. The count is in memory, since it decides only how room is used.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use protocol::cluster::Space;

const SHARE_OF_FREE_ROOM: u64 = 16;

#[derive(Default)]
pub(crate) struct NarrowRoom {
    taken: AtomicU64,
    /// Fragments that have come since the last heartbeat, and whose marks have not. Only a mark adds to `taken`.
    unmarked: AtomicU64,
    free: AtomicU64,
    total: AtomicU64,
}

impl NarrowRoom {
    /// Counts fragments that have come or gone. Those that go may be from before this run.
    pub(crate) fn count(&self, bytes: i64) {
        self.taken.store(self.taken.load(Relaxed).saturating_add_signed(bytes), Relaxed);
        self.unmarked.store(self.unmarked.load(Relaxed).saturating_sub(bytes.max(0) as u64), Relaxed);
    }

    pub(crate) fn note_unmarked(&self, bytes: usize) {
        self.unmarked.fetch_add(bytes as u64, Relaxed);
    }

    /// Deleted files' fragments go uncounted, so the count is also held to what the disk has.
    pub(crate) fn note_space(&self, space: Space) {
        self.free.store(space.free, Relaxed);
        self.total.store(space.total, Relaxed);
        self.unmarked.store(0, Relaxed);
        self.taken.fetch_min(space.used, Relaxed);
    }

    /// No chunk awaits compaction, so the narrow records that are left waste little.
    pub(crate) fn note_tidy(&self) {
        self.taken.store(0, Relaxed);
    }

    pub(crate) fn is_partly_taken(&self) -> bool {
        self.taken.load(Relaxed) > 0 && !self.is_spent()
    }

    /// As of the last heartbeat: see [`protocol::store::Ack::full_percent`].
    pub(crate) fn full_percent(&self) -> u8 {
        let (free, total) = (self.free.load(Relaxed), self.total.load(Relaxed));
        (u128::from(total.saturating_sub(free)) * 100 / u128::from(total.max(1))) as u8
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.taken.load(Relaxed) + self.unmarked.load(Relaxed) > self.free.load(Relaxed) / SHARE_OF_FREE_ROOM
    }
}
