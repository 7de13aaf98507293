//! Remembers for a moment when the kernel's size has risen, and who was told so.
//!
//! The kernel cuts a copy off at its size, and only then asks the [`crate::kernel::pages::read_gate`]. If another thread's call raises the
//! size in between, the gate finds nothing amiss. So it also refuses a copy that starts in a recent rise, unless the
//! copier's own thread has been told of that rise, and so began the copy after it.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::caller::last_request::Thread;

/// How long after a rise a copy may still reach the gate, having been cut off before it.
const RECENT: Duration = Duration::from_secs(2);

/// The open nodes that have grown lately, other than by their own writes.
#[derive(Default)]
pub(crate) struct Rises(Mutex<HashMap<INodeNo, Risen>>);

#[derive(Default)]
struct Risen {
    rises: Vec<(Range<u64>, Instant)>,
    /// The last size that each thread was given.
    told: HashMap<Thread, (u64, Instant)>,
}

impl Rises {
    pub(crate) fn note(&self, node: INodeNo, rise: Range<u64>) {
        if rise.is_empty() {
            return;
        }
        let mut nodes = self.0.lock();
        nodes.retain(|_, risen| risen.rises.last().is_some_and(|(_, at)| at.elapsed() < RECENT));
        let risen = nodes.entry(node).or_default();
        risen.rises.retain(|(_, at)| at.elapsed() < RECENT);
        risen.told.retain(|_, (_, at)| at.elapsed() < RECENT);
        risen.rises.push((rise, Instant::now()));
    }

    pub(crate) fn note_told(&self, node: INodeNo, thread: Option<Thread>, size: u64) {
        if let (Some(risen), Some(thread)) = (self.0.lock().get_mut(&node), thread) {
            risen.told.insert(thread, (size, Instant::now()));
        }
    }

    /// The kernel may now keep less than a thread was told.
    pub(crate) fn note_fall(&self, node: INodeNo, size: u64) {
        for (told, _) in self.0.lock().get_mut(&node).into_iter().flat_map(|risen| risen.told.values_mut()) {
            *told = size.min(*told);
        }
    }

    /// The file was no longer than this when the size had risen.
    pub(crate) fn limit(&self, node: INodeNo, size: u64) {
        for (rise, _) in self.0.lock().get_mut(&node).into_iter().flat_map(|risen| &mut risen.rises) {
            rise.end = rise.end.min(size);
        }
    }

    pub(crate) fn forget(&self, node: INodeNo) {
        self.0.lock().remove(&node);
    }

    /// Whether the kernel's size may not yet have covered `start` when this thread began its call.
    pub(crate) fn may_have_missed(&self, node: INodeNo, thread: Thread, start: u64) -> bool {
        self.0.lock().get(&node).is_some_and(|risen| {
            risen.rises.iter().any(|(rise, at)| rise.contains(&start) && at.elapsed() < RECENT)
                && risen.told.get(&thread).is_none_or(|&(size, _)| size <= start)
        })
    }
}
