//! Keeps `stat` true while another thread on this node is in `ftruncate` or `fallocate`.
//!
//! During such a call the kernel gives every `stat` of that node the size that it keeps, and takes none from us.
//! So that size is refreshed before each resize, for a `stat` that is already under way. One that comes later
//! is answered only when the kept size is true, or the resize is over.

use std::collections::HashMap;
use std::os::fd::RawFd;
use std::time::Instant;

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::calls::Call;
use crate::descriptors::Descriptor;
use crate::lanes::file_of;
use crate::trails::{Caller, Thread};
use crate::volume::{Failure, Result, Volume};

/// The resizes of each open node that have not been seen to end. The kernel does not say when they do.
#[derive(Default)]
pub(crate) struct Resizes(Mutex<HashMap<INodeNo, Vec<Resize>>>);

#[derive(Clone, Copy, PartialEq)]
struct Resize {
    thread: Thread,
    descriptor: RawFd,
    /// Tells it from that thread's next.
    began: Instant,
}

impl Volume {
    /// For the kernel's probe of a file's capabilities, which is its last request before a resize.
    pub(crate) async fn prepare_resize(&self, caller: &Caller, node: INodeNo) {
        let Some(thread) = caller.thread else { return };
        let Some(call) = Call::of(thread).await.filter(Call::is_resize) else { return };
        let Some(resized) = self.descriptor(thread, call.descriptor(0), node) else { return };
        self.resizes.note(node, Resize { thread, descriptor: call.descriptor(0), began: Instant::now() });
        refresh(resized).await;
    }

    /// Holds up a `stat` that has measured `size`, for as long as the kernel might give it an older one.
    pub(crate) async fn outlast_resizes(&self, caller: &Caller, node: INodeNo, mut size: u64) -> Result<()> {
        let Some(mut resized) = self.resized(node).filter(|resized| resized.kept.size != size) else {
            return Ok(());
        };
        if !is_programs_stat(caller).await {
            return Ok(());
        }
        while resized.kept.size != size && refresh(resized).await {
            // A file that keeps growing may never be measured twice at one size.
            let has_overtaken = |now: &Descriptor| now.kept.size > resized.kept.size.max(size);
            let Some(now) = self.resized(node).filter(|now| !has_overtaken(now)) else { break };
            resized = now;
            if resized.kept.size != size {
                size = self.client.stat(file_of(node)).await.map_err(Failure::of_inode)?.size;
            }
        }
        Ok(())
    }

    /// A descriptor through which this node may be being resized.
    fn resized(&self, node: INodeNo) -> Option<Descriptor> {
        let resizes = self.resizes.still_possible(node);
        resizes.into_iter().find_map(|resize| self.descriptor(resize.thread, resize.descriptor, node))
    }
}

impl Resizes {
    pub(crate) fn forget_if(&self, node: INodeNo, is_closed: impl FnOnce() -> bool) {
        let mut nodes = self.0.lock();
        if nodes.contains_key(&node) && is_closed() {
            nodes.remove(&node);
        }
    }

    fn note(&self, node: INodeNo, resize: Resize) {
        let mut nodes = self.0.lock();
        let resizes = nodes.entry(node).or_default();
        resizes.retain(|earlier| earlier.thread != resize.thread);
        resizes.push(resize);
    }

    /// Forgets the rest. A look at a thread can wait, so it is made without the lock.
    fn still_possible(&self, node: INodeNo) -> Vec<Resize> {
        let known = self.0.lock().get(&node).cloned().unwrap_or_default();
        let (possible, over): (Vec<_>, Vec<_>) =
            known.into_iter().partition(|resize| Call::may_be(resize.thread, Call::is_resize));
        if let Some(resizes) = self.0.lock().get_mut(&node) {
            resizes.retain(|resize| !over.contains(resize));
        }
        possible
    }
}

/// The mount's own are the refreshes, which must not wait for each other.
async fn is_programs_stat(caller: &Caller) -> bool {
    let Some(thread) = caller.thread.filter(|thread| !thread.is_ours()) else { return false };
    Call::of(thread).await.is_some_and(|call| call.is_stat())
}

/// False if it could not be tried.
async fn refresh(resized: Descriptor) -> bool {
    let Ok(outcome) = tokio::task::spawn_blocking(move || resized.refresh_size()).await else { return false };
    outcome.inspect_err(|error| tracing::debug!("cannot tell the kernel a file's size: {error}")).is_ok()
}
