//! Remembers where the kernel's size has risen, and who was told so.
//!
//! The kernel cuts a copy off at its size, and only then asks the [`crate::kernel::pages::read_gate`]. If another thread's call raises the
//! size in between, the gate finds nothing amiss, and the copier may have stalled there for any time. So the gate also
//! refuses a copy that starts in a rise, unless the copier's own thread has been told of that rise, and so began the copy after it.

use std::collections::HashMap;
use std::ops::Range;

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::caller::last_request::Thread;
use crate::kernel::pages::runs::Runs;

/// With more threads than this, a node forgets what they were told.
const THREADS_MAX: usize = 4096;

/// The open nodes that have grown, other than by their own writes.
#[derive(Default)]
pub(crate) struct Rises(Mutex<HashMap<INodeNo, Risen>>);

#[derive(Default)]
struct Risen {
    rises: Runs,
    /// The last size that each thread was given.
    told: HashMap<Thread, u64>,
}

impl Rises {
    pub(crate) fn note(&self, node: INodeNo, rise: Range<u64>) {
        self.0.lock().entry(node).or_default().rises.add(rise);
    }

    pub(crate) fn note_told(&self, node: INodeNo, thread: Option<Thread>, size: u64) {
        if let (Some(Risen { told, .. }), Some(thread)) = (self.0.lock().get_mut(&node), thread) {
            if told.len() >= THREADS_MAX {
                told.clear();
            }
            told.insert(thread, size);
        }
    }

    /// The kernel may now keep less than a thread was told.
    pub(crate) fn note_fall(&self, node: INodeNo, size: u64) {
        for told in self.0.lock().get_mut(&node).into_iter().flat_map(|risen| risen.told.values_mut()) {
            *told = size.min(*told);
        }
    }

    /// The file was no longer than this when the size had risen.
    pub(crate) fn limit(&self, node: INodeNo, size: u64) {
        self.0.lock().get_mut(&node).map(|risen| risen.rises.take(&(size..u64::MAX)));
    }

    pub(crate) fn forget_if(&self, node: INodeNo, condition: impl FnOnce() -> bool) {
        let mut nodes = self.0.lock();
        if condition() {
            nodes.remove(&node);
        }
    }

    /// Whether the kernel's size may not yet have covered `start` when this thread began its call.
    pub(crate) fn may_have_missed(&self, node: INodeNo, thread: Thread, start: u64) -> bool {
        self.0.lock().get(&node).is_some_and(|Risen { rises, told }| {
            rises.overlaps(&(start..start.saturating_add(1)))
                && told.get(&thread).is_none_or(|&size| size <= start)
        })
    }
}
