//! Keeps the pages of mappings true, by evicting them before a write to their bytes returns.
//!
//! The kernel does not report a mapping, but it must ask for each page. Those reads are made under a [`Watch`], so the
//! servers tell of other nodes' writes and of all truncates. The mount sees to its own writes by itself.
//!
//! If the daemon cannot evict in time, its [watchdog](crate::watchdog) does.
//!
//! An eviction waits for each page's lock, which the kernel holds while it asks for that page. It could then keep later
//! pages for as long as the cluster is away. So only pages that have been served are evicted. A read that is under way
//! gets a moment to end, and is otherwise made again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use client::{Cache, Cause, Watch, Watcher};
use fuser::{INodeNo, Notifier};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use layout::MAX_FILE_SIZE;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::watch::Kind::ToldAfterwards;
use tokio::sync::{Notify, OnceCell, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::kernel::ledger::{LEDGER, Row, Use};
use crate::kernel::pages::runs::Runs;
use crate::kernel::pages::twins::{TwinFile, Twins};
use crate::limits::parking::Parking;
use crate::nodes::{file_of, node_of};

/// How long an eviction waits for a read. If it did not, a busy writer could keep a page from ever being served.
pub(super) const PATIENCE: Duration = Duration::from_millis(100);

/// How long an eviction waits for the mount's own `stat`, unless a session has lapsed. A session has time for both waits.
const STAT_TIME: Duration = Duration::from_millis(800);

/// How often the mount makes a `stat` of its own for one request, before it makes do with a size that is large enough.
pub(super) const TRIES: usize = 8;

/// The open nodes that have been read into the page cache.
pub(crate) struct Mappings {
    watcher: Watcher,
    /// If not, pages are written back whole.
    pub(super) has_twins: bool,
    pub(super) parking: Arc<Parking>,
    pub(super) twin_file: OnceCell<Arc<TwinFile>>,
    nodes: Mutex<BTreeMap<INodeNo, Mapped>>,
}

impl Mappings {
    pub(crate) fn new(watcher: Watcher, has_twins: bool, parking: Arc<Parking>) -> Self {
        watcher.set_backstop(|session, end| LEDGER.set_end(session.0, end));
        Self { watcher, has_twins, parking, twin_file: OnceCell::new(), nodes: Mutex::default() }
    }
}

#[derive(Clone)]
pub(super) struct Mapped {
    pub(super) watch: Arc<Watch>,
    pub(super) pages: Arc<Pages>,
}

/// One node's page cache.
pub(super) struct Pages {
    pub(super) node: INodeNo,
    _row: Row,
    kernel: Option<Notifier>,
    pub(super) state: Mutex<State>,
    pub(super) read_ended: Notify,
    lapsed: Notify,
    /// Held through an eviction, so that another does not take its pages for gone.
    pub(super) turn: tokio::sync::Mutex<()>,
    /// Held by [`crate::kernel::files::Files::settle_attributes`], so that an eviction waits for only one.
    pub(super) settling: tokio::sync::Mutex<()>,
    /// Held by [`crate::kernel::files::Files::size_after_stat`]. A second `stat` could raise the size over the zeros of the first read.
    pub(super) lowering: tokio::sync::Mutex<()>,
    /// Set once the file's end is watched.
    pub(super) follower: OnceLock<Follower>,
    twins: Arc<tokio::sync::Mutex<Twins>>,
    write_backs: Arc<WriteBacks>,
}

/// Starts to raise the kernel's size to the file's. None once the mount has ended.
type Follower = Box<dyn Fn() -> Option<BoxFuture<'static, ()>> + Send + Sync>;

#[derive(Default)]
pub(super) struct State {
    /// The kernel may have dropped some by itself.
    pub(super) served: Runs,
    /// Those that were evicted only because a server was out of reach, and have not been served since.
    pub(super) withdrawn: Runs,
    /// How many of the watchdog's evictions have been counted as withdrawals.
    watchdog_evictions: u64,
    /// The reads that are under way, by the date of their present try.
    pub(super) reads: BTreeMap<u64, Read>,
    date: u64,
    /// Counts the replies in which the size had changed.
    pub(super) changes: u64,
    /// How many of them the kernel has surely taken.
    pub(super) changes_taken: u64,
}

pub(super) struct Read {
    range: Range<u64>,
    pub(super) is_outdated: bool,
}

/// A read for the page cache, until it is served or dropped.
pub(crate) struct Fault {
    pub(super) mapped: Mapped,
    pub(super) range: Range<u64>,
    pub(super) date: u64,
}

impl Mappings {
    /// Whether the node has been read under a watch since it was opened.
    pub(crate) fn has(&self, node: INodeNo) -> bool {
        self.nodes.lock().contains_key(&node)
    }

    /// See [`crate::kernel::files::Files::begin_following`].
    pub(crate) fn is_followed(&self, node: INodeNo) -> bool {
        self.pages(node).is_some_and(|pages| pages.follower.get().is_some())
    }

    /// Call it as soon as the kernel asks for pages.
    pub(crate) fn begin_fault(&self, kernel: Option<&Notifier>, node: INodeNo, range: Range<u64>) -> Fault {
        let mut nodes = self.nodes.lock();
        let mapped = nodes.entry(node).or_insert_with(|| {
            let (state, read_ended, lapsed, turn, settling, lowering) = Default::default();
            let pages = Arc::new(Pages {
                node,
                _row: LEDGER.list(node.0, Use::Leased),
                kernel: kernel.cloned(),
                state,
                read_ended,
                lapsed,
                turn,
                settling,
                lowering,
                follower: OnceLock::new(),
                twins: Arc::default(),
                write_backs: Arc::default(),
            });
            Mapped {
                watch: Arc::new(self.watcher.watch(file_of(node), ToldAfterwards, pages.clone())),
                pages,
            }
        });
        let mut state = mapped.pages.state.lock();
        let evictions = LEDGER.evictions();
        if std::mem::replace(&mut state.watchdog_evictions, evictions) != evictions {
            state.served.clone().iter().for_each(|run| state.withdrawn.add(run));
        }
        state.served.take(&range);
        Fault { mapped: mapped.clone(), date: state.begin_read(range.clone()), range }
    }

    /// For a write of this mount's, once it has ended or been buffered. None if the file has no pages.
    pub(crate) fn evict_written(&self, file: FileId, range: Range<u64>) -> Option<BoxFuture<'static, ()>> {
        Some(self.pages(node_of(file))?.evict(range, Cause::Write))
    }

    /// Leaves nothing for the notices of earlier changes to evict.
    pub(crate) fn evict_all(&self, node: INodeNo) -> Option<BoxFuture<'static, ()>> {
        Some(self.pages(node)?.evict(0..u64::MAX, Cause::Write))
    }

    /// For a reply with attributes. `kept` is the size that the kernel was last sent.
    pub(crate) fn note_size(&self, node: INodeNo, size: u64, kept: Option<u64>) {
        if let Some(pages) = self.pages(node).filter(|_| kept != Some(size)) {
            pages.state.lock().changes += 1;
        }
    }

    /// Waits for the reads that have no deadline. An open would otherwise wait for their pages in the kernel, where it
    /// could not be killed.
    pub(crate) async fn outlast_withdrawals(&self, node: INodeNo) {
        let Some(pages) = self.pages(node) else { return };
        let has_any = |state: &State| state.reads.values().any(|read| state.withdrawn.overlaps(&read.range));
        loop {
            let ended = pin!(pages.read_ended.notified());
            if !has_any(&pages.state.lock()) {
                return;
            }
            ended.await;
        }
    }

    pub(super) fn twins(&self, node: INodeNo) -> Option<Arc<tokio::sync::Mutex<Twins>>> {
        Some(self.pages(node)?.twins.clone())
    }

    pub(super) fn write_backs(&self, node: INodeNo) -> Option<Arc<WriteBacks>> {
        Some(self.pages(node)?.write_backs.clone())
    }

    pub(super) fn pages(&self, node: INodeNo) -> Option<Arc<Pages>> {
        Some(self.get(node)?.pages)
    }

    pub(super) fn get(&self, node: INodeNo) -> Option<Mapped> {
        self.nodes.lock().get(&node).cloned()
    }

    /// The next open empties the page cache, so a node needs its watch only until its last close.
    pub(crate) fn forget_if(&self, node: INodeNo, is_closed: impl FnOnce() -> bool) {
        let mut nodes = self.nodes.lock();
        if is_closed() {
            nodes.remove(&node);
        }
    }
}

impl State {
    pub(super) fn begin_read(&mut self, range: Range<u64>) -> u64 {
        self.date += 1;
        self.reads.insert(self.date, Read { range, is_outdated: false });
        self.date
    }

    /// The reads of these bytes that had begun by that date. A later one sees the change, or will be told of it again.
    fn reads_by(&mut self, date: u64, range: &Range<u64>) -> impl Iterator<Item = &mut Read> {
        let reads = self.reads.range_mut(..=date).map(|(_, read)| read);
        reads.filter(|read| !read.is_outdated && read.range.start < range.end && range.start < read.range.end)
    }
}

impl Cache for Pages {
    fn evict(self: Arc<Self>, range: Range<u64>, cause: Cause) -> BoxFuture<'static, ()> {
        let follow = || self.follower.get()?();
        match cause {
            Cause::Growth => {
                return self.write_backs.during(OptionFuture::from(follow()).map(drop)).map(drop).boxed();
            }
            Cause::Lapse => drop(follow()),
            Cause::Write | Cause::Truncation => {}
        }
        let (page, date) = (rustix::param::page_size() as u64, self.state.lock().date);
        let range = range.start - range.start % page..range.end.min(MAX_FILE_SIZE).next_multiple_of(page);
        let write_backs = self.write_backs.clone();
        let eviction = async move {
            if cause != Cause::Lapse {
                let _ = timeout(PATIENCE, self.outlast_reads(date, &range)).await;
            }
            self.state.lock().reads_by(date, &range).for_each(|read| read.is_outdated = true);
            if cause == Cause::Lapse {
                self.lapsed.notify_waiters();
            }
            let _turn = self.turn.lock().await;
            let runs = {
                let mut state = self.state.lock();
                let runs = state.served.take(&range);
                if cause == Cause::Lapse {
                    runs.iter().for_each(|run| state.withdrawn.add(run));
                }
                runs
            };
            self.invalidate(runs).await;
        };
        write_backs.during(eviction).map(drop).boxed()
    }
}

impl Pages {
    pub(super) async fn trim_twins(self: Arc<Self>) {
        while let Some(surplus) = { self.twins.lock().await.surplus() } {
            self.clone().evict(surplus.clone(), Cause::Write).await;
            // Another eviction may have taken pages that it has yet to write back.
            let (_turn, mut twins) = (self.turn.lock().await, self.twins.lock().await);
            let state = self.state.lock();
            let is_read =
                state.reads.values().any(|it| it.range.start < surplus.end && surplus.start < it.range.end);
            if is_read || state.served.overlaps(&surplus) {
                return;
            }
            twins.forget(&surplus);
        }
    }

    /// Holds evictions back for as long as a session can spare.
    pub(super) async fn without_evictions<T>(&self, stat: impl Future<Output = T>) -> T {
        let lapsed = self.lapsed.notified();
        let (turn, mut stat) = (self.turn.lock().await, pin!(stat));
        tokio::select! {
            outcome = &mut stat => outcome,
            () = timeout(STAT_TIME, lapsed).map(|_| drop(turn)) => stat.await,
        }
    }

    async fn outlast_reads(&self, date: u64, range: &Range<u64>) {
        loop {
            let ended = pin!(self.read_ended.notified());
            if self.state.lock().reads_by(date, range).next().is_none() {
                return;
            }
            ended.await;
        }
    }

    /// The kernel may have dropped one of these pages, and be asking for it again. The rest is then evicted around it.
    async fn invalidate(self: &Arc<Self>, mut runs: Runs) {
        let mut job = None;
        loop {
            let was_in_the_way = self.leave_out_reads(&mut runs);
            if runs.0.is_empty() {
                return;
            }
            if job.is_none() || was_in_the_way {
                job = self.clone().start_invalidation(runs.clone());
            }
            let Some(job) = &mut job else {
                sleep(PATIENCE).await;
                continue;
            };
            if timeout(PATIENCE, job).await.is_ok() {
                return;
            }
        }
    }

    /// Returns whether the kernel is asking for any of these pages.
    fn leave_out_reads(&self, runs: &mut Runs) -> bool {
        self.state.lock().reads.values().filter(|read| !runs.take(&read.range).0.is_empty()).count() > 0
    }

    /// It has a thread of its own, because those of any pool may all be waiting for pages. A thread that waits for one
    /// cannot be killed, and keeps the connection open. So it looks for reads again at the last moment.
    fn start_invalidation(self: Arc<Self>, mut runs: Runs) -> Option<oneshot::Receiver<()>> {
        let (finish, finished) = oneshot::channel();
        let invalidate = move || {
            while let Some(kernel) = &self.kernel {
                self.leave_out_reads(&mut runs);
                let Some((start, end)) = runs.0.pop_first() else { break };
                // It fails only if the kernel has forgotten the node, or the connection has ended.
                if let Err(error) = kernel.inval_inode(self.node, start as i64, (end - start) as i64) {
                    tracing::debug!("cannot evict pages: {error}");
                }
            }
            let _ = finish.send(());
        };
        std::thread::Builder::new().name("evict".into()).spawn(invalidate).ok().map(|_| finished)
    }
}

/// One node's [write-backs](super::write_backs).
#[derive(Default)]
pub(super) struct WriteBacks {
    /// How many evictions are under way.
    pub(super) evictions: watch::Sender<usize>,
    /// How many write-backs were answered early, and the bytes that other nodes may not show yet.
    pub(super) untold: Mutex<(u64, Runs)>,
}

impl WriteBacks {
    /// Runs an eviction, to its end even if the result is dropped.
    pub(super) fn during<F>(&self, eviction: F) -> tokio::task::JoinHandle<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let evictions = self.evictions.clone();
        tokio::spawn(async move {
            evictions.send_modify(|count| *count += 1);
            eviction.await;
            evictions.send_modify(|count| *count -= 1);
        })
    }
}
