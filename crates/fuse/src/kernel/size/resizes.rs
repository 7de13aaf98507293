//! Keeps `stat` true while another thread on this node is in `truncate`, `ftruncate` or `fallocate`.
//!
//! During such a call the kernel gives every `stat` of that node the size that it keeps, and takes none from us.
//! So that size is refreshed before each resize, for a `stat` that is already under way. One that comes later
//! is answered only when the kept size is true, or the resize is over. The mount reaches the file of a resizer
//! that it may not trace by its node. Failing that too, the `stat` waits until the mount has answered the resize.
//! A look or a refresh that fails shows nothing. The `stat` tries again until its deadline, and then fails.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use client::namespace::Attributes;
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::caller::blocking_pool;
use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::descriptors::{Descriptor, Lead};
use crate::caller::last_request::{Caller, Thread};
use crate::caller::syscall::Call;
use crate::kernel::lanes::file_of;
use crate::volume::{Failure, Result, Volume};

/// A thread's user time is an estimate, and may rise by this much while it stays in the kernel.
const ROUNDING_TICKS: u64 = 2;
/// How long a `stat` waits after a look or a refresh that has failed.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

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
        let user_ticks =
            blocking_pool::run(uid, JOB_TIMEOUT, move || thread.user_ticks()).await?.unwrap_or(0);
        Some(Self { uid, node, through, began: Instant::now(), user_ticks })
    }

    /// A thread that never sleeps shows no call. But one that has run its own code since has left the kernel.
    /// None if the look fails.
    async fn may_go_on(&self, thread: Thread) -> Option<bool> {
        let most_ticks = self.user_ticks + ROUNDING_TICKS;
        let look = move || {
            Call::may_be(thread, Call::is_resize)
                && thread.user_ticks().is_none_or(|ticks| ticks <= most_ticks)
        };
        blocking_pool::run(self.uid, JOB_TIMEOUT, look).await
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
        let Some(thread) = caller.thread.filter(|_| call.is_resize()) else { return };
        let look = async {
            let through = Through::of(caller, call).await?;
            let resize = Resize::begin(thread, caller.uid, node, through).await?;
            Some((self.reach(thread, resize.clone()).await.ok()?, resize))
        };
        match look.await {
            Some((Some(resized), resize)) => {
                self.resizes.note(thread, resize).await;
                refresh(resized).await;
            }
            Some((None, Resize { through: Through::Name(_), .. })) if !self.lanes.is_found_by_name(node) => {}
            _ => self.prepare_unseen_resize(caller, node).await,
        }
    }

    /// The same if the mount cannot tell which call the probe belongs to.
    pub(crate) async fn prepare_unseen_resize(&self, caller: &Caller, node: INodeNo) {
        self.resizes.unseen.lock().insert(node);
        if let Ok(Some(resized)) = self.lead_by_node(caller.uid, node).await {
            refresh(resized).await;
        }
    }

    /// Holds up a `stat` that has found `attributes`, for as long as the kernel might give it an older size.
    pub(crate) async fn outlast_resizes(
        &self,
        caller: &Caller,
        node: INodeNo,
        attributes: &mut Attributes,
    ) -> Result<()> {
        let is_quiet = self.resizes.known(|resize| resize.node == node).is_empty()
            && !self.resizes.has_unseen(node)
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
    async fn await_true_size(&self, caller: &Caller, node: INodeNo, size: u64) -> client::Result<bool> {
        let find = |has_failed| async move {
            Ok(self.resized(caller, node, has_failed).await?.map(|lead| (lead.kept.size, lead)))
        };
        let measure = || async { Ok(self.reader_for(caller).stat(file_of(node)).await?.size) };
        refresh_until_true(size, find, refresh, measure).await
    }

    /// A way to this node, if it may be being resized. After a failure it prefers one that no resizer can block.
    async fn resized(&self, caller: &Caller, node: INodeNo, has_failed: bool) -> Result<Option<Lead>> {
        if has_failed && let Some(lead) = self.lead_by_node(caller.uid, node).await? {
            return Ok(Some(lead));
        }
        let (possible, mut is_in_doubt) = self.resizes.still_possible(|resize| resize.node == node).await;
        for (thread, resize) in possible {
            match self.reach(thread, resize).await {
                Ok(None) => {}
                Err(_) => is_in_doubt = true,
                lead => return lead,
            }
        }
        let is_unseen = self.resizes.has_unseen(node);
        let lead = if is_unseen || is_in_doubt { self.lead_by_node(caller.uid, node).await? } else { None };
        if lead.is_none() && is_in_doubt { Err(Errno::EIO.into()) } else { Ok(lead) }
    }

    /// While names lead to fresh lanes, a truncate by name has one to itself, and no `stat` can meet it.
    async fn reach(&self, thread: Thread, Resize { uid, node, through, .. }: Resize) -> Result<Option<Lead>> {
        let resizer = &Caller { thread: Some(thread), uid, gid: u32::MAX, previous: None };
        match through {
            Through::Descriptor(number) => {
                Ok(self.descriptor(resizer, number, node).await?.map(Descriptor::lead))
            }
            Through::Name(path) if self.lanes.is_found_by_name(node) => {
                match self.lead(resizer, path, node).await {
                    Ok(Some(lead)) => Ok(Some(lead)),
                    missed => self.lead_by_node(uid, node).await?.map_or(missed, |lead| Ok(Some(lead))),
                }
            }
            Through::Name(_) => Ok(None),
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
        blocking_pool::run(caller.uid, JOB_TIMEOUT, move || call.truncated_path(thread))
            .await?
            .map(Self::Name)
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

    pub(crate) fn has_unseen(&self, node: INodeNo) -> bool {
        self.unseen.lock().contains(&node)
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

    /// Forgets those that are wanted and over. Also returns whether any could not be looked at.
    async fn still_possible(&self, is_wanted: impl Fn(&Resize) -> bool) -> (Vec<(Thread, Resize)>, bool) {
        let (mut possible, mut is_in_doubt) = (Vec::new(), false);
        for (thread, resize) in self.known(is_wanted) {
            let Some(may_go_on) = resize.may_go_on(thread).await else {
                is_in_doubt = true;
                continue;
            };
            if may_go_on {
                possible.push((thread, resize));
            } else if let Entry::Occupied(entry) = self.threads.lock().entry(thread)
                && *entry.get() == resize
            {
                entry.remove();
            }
        }
        (possible, is_in_doubt)
    }
}

/// Returns once the kernel keeps a size that is no older than `size`, or false once `find` shows that there is no way to it.
/// `find` gives the kept size and a way, and is told whether a step has failed. The caller sets the deadline.
async fn refresh_until_true<Way, Found, Refreshed, Measured>(
    mut size: u64,
    find: impl Fn(bool) -> Found,
    refresh: impl Fn(Way) -> Refreshed,
    measure: impl Fn() -> Measured,
) -> client::Result<bool>
where
    Found: Future<Output = Result<Option<(u64, Way)>>>,
    Refreshed: Future<Output = bool>,
    Measured: Future<Output = client::Result<u64>>,
{
    let (mut kept_before, mut has_failed) = (None, false);
    loop {
        match find(has_failed).await {
            Ok(None) => return Ok(false),
            Ok(Some((kept, way))) => {
                if let Some(before) = kept_before.replace(kept).filter(|_| kept != size) {
                    let has_risen = kept > size.max(before);
                    size = measure().await?;
                    // A file that keeps growing may never be measured twice at one size. But a rise alone is not enough, for
                    // it can be the late answer to a resize that another node has since undone.
                    if has_risen && kept <= size {
                        return Ok(true);
                    }
                }
                if kept == size {
                    return Ok(true);
                }
                if refresh(way).await {
                    continue;
                }
            }
            Err(_) => {}
        }
        has_failed = true;
        tokio::time::sleep(RETRY_PAUSE).await;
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
    let Some(outcome) = blocking_pool::run(resized.uid, JOB_TIMEOUT, move || resized.refresh_size()).await
    else {
        return false;
    };
    outcome.inspect_err(|error| tracing::debug!("cannot tell the kernel a file's size: {error}")).is_ok()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// The kernel keeps 791 bytes of a file that has 800. Returns what it keeps when the `stat` is let through.
    async fn kept_after_failures(looks: u32, refreshes: u32) -> Option<u64> {
        let (kept, looks, refreshes) = (Cell::new(791), Cell::new(looks), Cell::new(refreshes));
        let fails = |left: &Cell<u32>| left.replace(left.get().saturating_sub(1)) > 0;
        let find = |_| ready(if fails(&looks) { Err(Errno::EIO.into()) } else { Ok(Some((kept.get(), ()))) });
        let refresh = |()| ready((!fails(&refreshes)).then(|| kept.set(800)).is_some());
        let wait = refresh_until_true(800, find, refresh, || ready(Ok(800)));
        tokio::time::timeout(10 * JOB_TIMEOUT, wait).await.ok()?.unwrap();
        Some(kept.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_look_or_refresh_lets_no_stat_through_to_an_old_size() {
        for (looks, refreshes) in [(0, 0), (0, 1), (1, 0), (3, 3)] {
            assert_eq!(kept_after_failures(looks, refreshes).await, Some(800));
        }
        assert_eq!(kept_after_failures(0, u32::MAX).await, None);
        assert_eq!(kept_after_failures(u32::MAX, 0).await, None);
    }

    /// The kernel takes these sizes one by one, and the file has those, of which the first was measured before the wait.
    async fn kept_when_let_through(kept: &[u64], sizes: &[u64]) -> u64 {
        let (looks, measures) = (Cell::new(0), Cell::new(1));
        let find = |_| ready(Ok(Some((kept[looks.replace(looks.get() + 1)], ()))));
        let measure = || ready(Ok(sizes[measures.replace(measures.get() + 1)]));
        assert!(refresh_until_true(sizes[0], find, |()| ready(true), measure).await.unwrap());
        kept[looks.get() - 1]
    }

    #[tokio::test]
    async fn a_rise_lets_a_stat_through_only_if_the_file_is_that_long() {
        assert_eq!(kept_when_let_through(&[5, 100, 100, 10], &[10; 3]).await, 10);
        assert_eq!(kept_when_let_through(&[5, 20], &[10, 30]).await, 20);
    }

    #[tokio::test]
    async fn a_resize_that_cannot_be_looked_at_is_not_taken_to_be_over() {
        let (resizes, uid, node) = (Resizes::default(), 60, INodeNo(2));
        let resize =
            Resize { uid, node, through: Through::Descriptor(0), began: Instant::now(), user_ticks: 0 };
        resizes.threads.lock().insert(Thread(1), resize);
        let _all_threads = blocking_pool::take_all_threads(uid);
        assert!(resizes.still_possible(|_| true).await.1);
        assert_eq!(resizes.known(|_| true).len(), 1);
    }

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
            let left = runtime.block_on(resizes.still_possible(|_| true)).0.len();
            done.store(true, Relaxed);
            left
        });
        assert_eq!(left, 0);
    }
}
