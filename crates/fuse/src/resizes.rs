//! Keeps `stat` true while another thread on this node is in `truncate`, `ftruncate` or `fallocate`.
//!
//! During such a call the kernel gives every `stat` of that node the size that it keeps, and takes none from us.
//! So that size is refreshed before each resize, for a `stat` that is already under way. One that comes later
//! is answered only when the kept size is true, or the resize is over. The mount reaches the file of a resizer
//! that it may not trace by its node. Failing that too, the `stat` waits until the mount has answered the resize.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::time::Instant;

use client::namespace::Attributes;
use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::calls::Call;
use crate::descriptors::{Descriptor, Lead};
use crate::isolation::{self, JOB_TIMEOUT};
use crate::lanes::file_of;
use crate::trails::{Caller, Thread};
use crate::volume::{Failure, Result, Volume};

/// A thread's user time is an estimate, and may rise by this much while it stays in the kernel.
const ROUNDING_TICKS: u64 = 2;

/// Each thread's last resize, unless that has been seen to end. The kernel does not say when it does.
#[derive(Default)]
pub(crate) struct Resizes {
    threads: Mutex<HashMap<Thread, Resize>>,
    /// The nodes that an unseen caller has prepared to resize. Nothing shows when it has finished, so they stay until
    /// the kernel forgets them.
    unseen: Mutex<HashSet<INodeNo>>,
    /// The nodes with a request to resize that has not been answered. The kernel sends one at a time for each.
    served: Mutex<HashMap<INodeNo, watch::Receiver<()>>>,
}

/// A request to resize, until it is dropped.
pub(crate) struct Serving<'a> {
    resizes: &'a Resizes,
    node: INodeNo,
    _end: watch::Sender<()>,
}

impl Drop for Serving<'_> {
    fn drop(&mut self) {
        self.resizes.served.lock().remove(&self.node);
    }
}

#[derive(Clone, PartialEq)]
struct Resize {
    uid: u32,
    node: INodeNo,
    through: Through,
    /// Tells it from that thread's next.
    began: Instant,
    /// The thread's [`Thread::user_ticks`] then.
    user_ticks: u64,
}

impl Resize {
    async fn begin(thread: Thread, uid: u32, node: INodeNo, through: Through) -> Option<Self> {
        let user_ticks = isolation::run(uid, JOB_TIMEOUT, move || thread.user_ticks()).await?.unwrap_or(0);
        Some(Self { uid, node, through, began: Instant::now(), user_ticks })
    }

    /// A thread that never sleeps shows no call. But one that has run its own code since has left the kernel.
    async fn may_go_on(&self, thread: Thread) -> bool {
        let most_ticks = self.user_ticks + ROUNDING_TICKS;
        let look = move || {
            Call::may_be(thread, Call::is_resize)
                && thread.user_ticks().is_none_or(|ticks| ticks <= most_ticks)
        };
        isolation::run(self.uid, JOB_TIMEOUT, look).await == Some(true)
    }
}

/// How a resize names its file.
#[derive(Clone, PartialEq)]
enum Through {
    Descriptor(RawFd),
    Name(PathBuf),
}

impl Volume {
    /// For the kernel's probe of a file's capabilities, which is its last request before a resize.
    pub(crate) async fn prepare_resize(&self, caller: &Caller, call: Call, node: INodeNo) {
        let Some(thread) = caller.thread else { return };
        let Some(through) = Through::of(caller, call).await else { return };
        let Some(resize) = Resize::begin(thread, caller.uid, node, through).await else { return };
        let Some(resized) = self.reach(thread, resize.clone()).await else { return };
        self.resizes.note(thread, resize).await;
        refresh(resized).await;
    }

    /// The same if the mount cannot tell which call the probe belongs to.
    pub(crate) async fn prepare_unseen_resize(&self, caller: &Caller, node: INodeNo) {
        let Ok(Some(resized)) = self.lead_by_node(caller.uid, node).await else { return };
        self.resizes.unseen.lock().insert(node);
        refresh(resized).await;
    }

    /// Holds up a `stat` that has found `attributes`, for as long as the kernel might give it an older size.
    pub(crate) async fn outlast_resizes(
        &self,
        caller: &Caller,
        node: INodeNo,
        attributes: &mut Attributes,
    ) -> Result<()> {
        let is_quiet = self.resizes.known(|resize| resize.node == node).is_empty()
            && !self.resizes.unseen.lock().contains(&node)
            && self.resizes.end_of_served(node).is_none();
        if is_quiet || !may_be_programs_stat(caller).await? {
            return Ok(());
        }
        let wait = async {
            while !self.await_true_size(caller, node, attributes.size).await?
                && let Some(mut end) = self.resizes.end_of_served(node)
            {
                // Nothing is ever sent, so the only change is the end.
                let _ = end.changed().await;
                *attributes = self.reader_for(caller).stat(file_of(node)).await?;
            }
            Ok(())
        };
        self.client.servers().in_time(wait).await.map_err(Failure::of_inode)
    }

    /// False if there is no resizer through whom the kernel's size can be made true.
    async fn await_true_size(&self, caller: &Caller, node: INodeNo, mut size: u64) -> client::Result<bool> {
        let Some(mut resized) = self.resized(caller, node).await else { return Ok(false) };
        let mut kept = resized.kept.size;
        while kept != size {
            if !refresh(resized).await {
                return Ok(false);
            }
            let Some(now) = self.resized(caller, node).await else { return Ok(false) };
            // A file that keeps growing may never be measured twice at one size.
            if now.kept.size > kept.max(size) {
                break;
            }
            (kept, resized) = (now.kept.size, now);
            if kept != size {
                size = self.reader_for(caller).stat(file_of(node)).await?.size;
            }
        }
        Ok(true)
    }

    /// A way to this node, if it may be being resized.
    async fn resized(&self, caller: &Caller, node: INodeNo) -> Option<Lead> {
        for (thread, resize) in self.resizes.still_possible(|resize| resize.node == node).await {
            if let Some(lead) = self.reach(thread, resize).await {
                return Some(lead);
            }
        }
        let is_unseen = self.resizes.unseen.lock().contains(&node);
        if is_unseen { self.lead_by_node(caller.uid, node).await.ok()? } else { None }
    }

    /// While names lead to fresh lanes, a truncate by name has one to itself, and no `stat` can meet it.
    async fn reach(&self, thread: Thread, Resize { uid, node, through, .. }: Resize) -> Option<Lead> {
        let resizer = &Caller { thread: Some(thread), uid, gid: u32::MAX, previous: None };
        match through {
            Through::Descriptor(number) => {
                self.descriptor(resizer, number, node).await.ok()?.map(Descriptor::lead)
            }
            Through::Name(path) if self.lanes.is_found_by_name(node) => {
                match self.lead(resizer, path, node).await {
                    None => self.lead_by_node(uid, node).await.ok()?,
                    lead => lead,
                }
            }
            Through::Name(_) => None,
        }
    }
}

impl Through {
    /// None unless the thread is in a resize.
    async fn of(caller: &Caller, call: Call) -> Option<Self> {
        let thread = caller.thread.filter(|_| call.is_resize())?;
        if call.number != libc::SYS_truncate {
            return Some(Self::Descriptor(call.descriptor(0)));
        }
        isolation::run(caller.uid, JOB_TIMEOUT, move || call.truncated_path(thread)).await?.map(Self::Name)
    }
}

impl Resizes {
    pub(crate) fn serve(&self, node: INodeNo) -> Serving<'_> {
        let (end, ended) = watch::channel(());
        self.served.lock().insert(node, ended);
        Serving { resizes: self, node, _end: end }
    }

    /// Closed when the request that is now resizing this node is answered.
    fn end_of_served(&self, node: INodeNo) -> Option<watch::Receiver<()>> {
        self.served.lock().get(&node).cloned()
    }

    pub(crate) fn forget_unseen(&self, node: INodeNo) {
        self.unseen.lock().remove(&node);
    }

    /// Forgets those that need a descriptor, if the node has none left.
    pub(crate) fn forget_if(&self, node: INodeNo, is_closed: impl Fn() -> bool) {
        let needs_one =
            |resize: &Resize| resize.node == node && matches!(resize.through, Through::Descriptor(_));
        self.threads.lock().retain(|_, resize| !(needs_one(resize) && is_closed()));
    }

    /// Before the table grows, those of the same user's that are over make room.
    async fn note(&self, thread: Thread, resize: Resize) {
        let uid = resize.uid;
        let is_full = {
            let mut resizes = self.threads.lock();
            resizes.insert(thread, resize).is_none() && resizes.len() == resizes.capacity()
        };
        if is_full {
            self.still_possible(|resize| resize.uid == uid).await;
        }
    }

    fn known(&self, is_wanted: impl Fn(&Resize) -> bool) -> Vec<(Thread, Resize)> {
        let wanted =
            |(&thread, resize): (&Thread, &Resize)| is_wanted(resize).then(|| (thread, resize.clone()));
        self.threads.lock().iter().filter_map(wanted).collect()
    }

    /// Forgets the rest of those that are wanted.
    async fn still_possible(&self, is_wanted: impl Fn(&Resize) -> bool) -> Vec<(Thread, Resize)> {
        let mut possible = Vec::new();
        for (thread, resize) in self.known(is_wanted) {
            if resize.may_go_on(thread).await {
                possible.push((thread, resize));
            } else if let Entry::Occupied(entry) = self.threads.lock().entry(thread)
                && *entry.get() == resize
            {
                entry.remove();
            }
        }
        possible
    }
}

/// The mount's own are the refreshes, which must not wait for each other.
async fn may_be_programs_stat(caller: &Caller) -> Result<bool> {
    if caller.thread.is_some_and(Thread::is_ours) {
        return Ok(false);
    }
    Ok(Call::of(caller).await?.is_none_or(|call| call.is_stat()))
}

/// False if it could not be tried.
async fn refresh(resized: Lead) -> bool {
    let Some(outcome) = isolation::run(resized.uid, JOB_TIMEOUT, move || resized.refresh_size()).await else {
        return false;
    };
    outcome.inspect_err(|error| tracing::debug!("cannot tell the kernel a file's size: {error}")).is_ok()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn a_resize_is_over_once_its_thread_has_computed_though_that_never_sleeps() {
        let (resizes, done, (introduce, introduced)) =
            (Resizes::default(), AtomicBool::new(false), mpsc::channel());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let left = thread::scope(|scope| {
            scope.spawn(|| {
                introduce.send(std::fs::read_link("/proc/thread-self").unwrap()).unwrap();
                while !done.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
            let id = introduced.recv().unwrap();
            let busy = Thread(id.file_name().unwrap().to_str().unwrap().parse().unwrap());
            let resize =
                runtime.block_on(Resize::begin(busy, 0, INodeNo(2), Through::Descriptor(0))).unwrap();
            runtime.block_on(resizes.note(busy, resize.clone()));
            while busy.user_ticks().is_some_and(|ticks| ticks <= resize.user_ticks + ROUNDING_TICKS) {}
            let left = runtime.block_on(resizes.still_possible(|_| true)).len();
            done.store(true, Relaxed);
            left
        });
        assert_eq!(left, 0);
    }
}
