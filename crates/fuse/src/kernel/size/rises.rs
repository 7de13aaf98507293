//! Remembers where the kernel's size has risen, and who was told so.
//!
//! The kernel cuts a copy off at its size, and only then asks the [`crate::kernel::pages::read_gate`]. If another thread's call raises the
//! size in between, the gate finds nothing amiss, and the copier may have stalled there for any time. So the gate also
//! refuses a copy that starts in a rise, unless the copier's own thread has been told of that rise, and so began the copy after it.
//!
//! This node's own writes, and the far size, raise it too. A copy that starts in such a rise has hardly ever been cut off, so it is
//! never refused. It is made to start again, once, if its caller can be held.

use std::collections::HashMap;
use std::ops::Range;

use crate::caller::thread::Thread;
use crate::kernel::pages::runs::Runs;

/// With more threads than this, a node forgets what they were told.
const THREADS_MAX: usize = 4096;

/// Where an open node has grown, other than by its own writes.
#[derive(Default)]
pub(crate) struct Rises {
    rises: Option<Runs>,
    /// The last size that each thread was given, since the first rise.
    told: HashMap<Thread, u64>,
    /// The least size that the kernel has had since the first open.
    lowest: u64,
    /// An offset that the kernel's size had passed before each thread's next copy.
    passed: HashMap<Thread, u64>,
}

impl Rises {
    pub(crate) fn above(size: u64) -> Self {
        Self { lowest: size, ..Self::default() }
    }

    pub(crate) fn note(&mut self, rise: Range<u64>) {
        self.rises.get_or_insert_default().add(rise);
    }

    pub(crate) fn note_told(&mut self, thread: Option<Thread>, size: u64) {
        if self.told.len() >= THREADS_MAX {
            self.told.clear();
        }
        self.told.extend(thread.filter(|_| self.rises.is_some()).map(|thread| (thread, size)));
    }

    /// The kernel may now keep less than a thread was told.
    pub(crate) fn note_fall(&mut self, size: u64) {
        self.told.values_mut().for_each(|told| *told = size.min(*told));
        self.passed.retain(|_, passed| *passed < size);
        self.lowest = self.lowest.min(size);
    }

    /// The kernel's size is beyond this offset, and the thread's next copy has yet to begin.
    pub(crate) fn note_passed(&mut self, thread: Option<Thread>, offset: u64) {
        if self.passed.len() >= THREADS_MAX {
            self.passed.clear();
        }
        self.passed.extend(thread.map(|thread| (thread, offset)));
    }

    /// Like [`Self::may_have_missed`], for a rise of any kind.
    pub(crate) fn may_have_raced(&self, thread: Thread, start: u64) -> bool {
        start >= self.lowest && self.passed.get(&thread).is_none_or(|&passed| passed < start)
    }

    /// The file was no longer than this when the size had risen.
    pub(crate) fn limit(&mut self, size: u64) {
        self.rises.as_mut().map(|rises| rises.take(&(size..u64::MAX)));
    }

    /// Whether the kernel's size may not yet have covered `start` when this thread began its call.
    pub(crate) fn may_have_missed(&self, thread: Thread, start: u64) -> bool {
        self.rises.as_ref().is_some_and(|rises| rises.overlaps(&(start..start.saturating_add(1))))
            && self.told.get(&thread).is_none_or(|&size| size <= start)
    }
}
