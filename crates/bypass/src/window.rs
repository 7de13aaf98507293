//! How much of one call is under way at a time.
//!
//! A rank that has the cluster to itself needs many batches in flight. When hundreds share it, more only
//! lengthens the servers' queues, until readers take healthy servers for slow ones and ask twice. So the
//! window grows while batches are quick, and shrinks while they are not.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const LEAST: usize = 4 << 20;
const MOST: usize = 64 << 20;
/// A batch that takes longer has stood in a queue.
const QUICK: Duration = Duration::from_millis(200);

/// In bytes. It outlasts a call, so the next one starts where this one left off.
pub(crate) struct Window(AtomicUsize);

impl Window {
    pub(crate) fn new() -> Self {
        Self(AtomicUsize::new(LEAST))
    }

    pub(crate) fn size(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// It doubles, or halves, with each window's worth of batches. An update that is lost in a race is no matter.
    pub(crate) fn note(&self, bytes: usize, took: Duration) {
        let size = if took < QUICK { self.size() + bytes } else { self.size().saturating_sub(bytes / 2) };
        self.0.store(size.clamp(LEAST, MOST), Relaxed);
    }
}
