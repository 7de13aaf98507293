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

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use client::{Cache, Cause, Watch, Watcher};
use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, maybe_done};
use layout::MAX_FILE_SIZE;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::watch::Kind::ToldAfterwards;
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{sleep, timeout};

use crate::kernel::ledger::{LEDGER, Row, Use};
use crate::kernel::notices::{Notices, invalidate};
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::runs::Runs;
use crate::kernel::pages::twins::{TwinFile, Twins};
use crate::kernel::pages::unwritten::Unwritten;
use crate::limits::parking::Parking;
use crate::nodes::{file_of, node_of};

/// How long an eviction waits for a read. If it did not, a busy writer could keep a page from ever being served.
pub(super) const PATIENCE: Duration = Duration::from_millis(100);

/// How long an eviction waits for the mount's own `stat`, unless a session has lapsed. A session has time for both waits.
const STAT_TIME: Duration = Duration::from_millis(800);

/// How often the mount makes a `stat` of its own for one request, before it makes do with a size that is large enough.
pub(super) const TRIES: usize = 8;

/// The open nodes that have been read into the page cache, or whose ends are [followed](super::ends).
pub(crate) struct Mappings {
    watcher: Watcher,
    /// If not, pages are written back whole.
    pub(super) has_twins: bool,
    pub(super) parking: Arc<Parking>,
    pub(super) twin_file: OnceCell<Arc<TwinFile>>,
    nodes: Mutex<BTreeMap<INodeNo, Mapped>>,
    /// Those that have been given pages while they could be stored to. Some may have been closed since.
    pub(super) storable: Mutex<BTreeSet<INodeNo>>,
}

impl Mappings {
    pub(crate) fn new(watcher: Watcher, has_twins: bool, parking: Arc<Parking>) -> Self {
        watcher.set_backstop(|session, end| LEDGER.set_end(session.0, end));
        Self {
            watcher,
            has_twins,
            parking,
            twin_file: OnceCell::new(),
            nodes: Mutex::default(),
            storable: Mutex::default(),
        }
    }
}

#[derive(Clone)]
pub(super) struct Mapped {
    pub(super) watch: Arc<Watch>,
    pub(super) pages: Arc<Pages>,
    was_read: bool,
}

/// One node's page cache.
pub(super) struct Pages {
    pub(super) node: INodeNo,
    _row: Row,
    kernel: Notices,
    pub(super) state: Mutex<State>,
    pub(super) read_ended: Notify,
    lapsed: Notify,
    /// Held through an eviction, so that another does not take its pages for gone.
    pub(super) turn: tokio::sync::Mutex<()>,
    /// Held by [`crate::kernel::files::Files::settle_attributes`], so that an eviction waits for only one.
    pub(super) settling: tokio::sync::Mutex<()>,
    /// Set once the file's end is watched.
    pub(super) follower: OnceLock<Follower>,
    twins: Arc<tokio::sync::Mutex<Twins>>,
    write_backs: Arc<WriteBacks>,
}

/// Sees to the kernel's size after growth or a lapse. None once the mount has ended.
type Follower = Box<dyn Fn(Cause) -> Option<BoxFuture<'static, ()>> + Send + Sync>;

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
    /// Since when the file's end has been watched with no lapse, and its size then.
    end_watched: Option<(Instant, u64)>,
    /// The pages that may hold a fenced program's stores, until they are read in again.
    pub(super) refused: Runs,
    /// The open files whose programs may rely on stores to those pages. While any is left, the pages are not read in again.
    pub(super) robbed: Vec<Weak<OpenFile>>,
    pub(super) unwritten: Unwritten,
    /// The pages of each eviction that is under way.
    pub(super) evicting: Vec<Range<u64>>,
    /// How many lapses there have been.
    pub(super) lapses: u64,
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
        self.nodes.lock().get(&node).is_some_and(|mapped| mapped.was_read)
    }

    /// The same, or its end is followed.
    pub(crate) fn is_watched(&self, node: INodeNo) -> bool {
        self.nodes.lock().contains_key(&node)
    }

    /// See [`crate::kernel::files::Files::begin_following`].
    pub(crate) fn is_followed(&self, node: INodeNo) -> bool {
        self.pages(node).is_some_and(|pages| pages.follower.get().is_some())
    }

    /// Gives a node a watch, though it may have no pages.
    pub(crate) fn watch_if(&self, kernel: &Notices, node: INodeNo, is_open: impl FnOnce() -> bool) {
        let mut nodes = self.nodes.lock();
        if is_open() {
            nodes.entry(node).or_insert_with(|| self.watch(kernel, node));
        }
    }

    fn watch(&self, kernel: &Notices, node: INodeNo) -> Mapped {
        let (state, read_ended, lapsed, turn, settling) = Default::default();
        let pages = Arc::new(Pages {
            node,
            _row: LEDGER.list(node.0, Use::Leased),
            kernel: kernel.clone(),
            state,
            read_ended,
            lapsed,
            turn,
            settling,
            follower: OnceLock::new(),
            twins: Arc::default(),
            write_backs: Arc::default(),
        });
        Mapped {
            watch: Arc::new(self.watcher.watch(file_of(node), ToldAfterwards, pages.clone())),
            pages,
            was_read: false,
        }
    }

    /// Call it as soon as the kernel asks for pages.
    pub(crate) fn begin_fault(&self, kernel: &Notices, node: INodeNo, range: Range<u64>) -> Fault {
        let mut nodes = self.nodes.lock();
        let mapped = nodes.entry(node).or_insert_with(|| self.watch(kernel, node));
        mapped.was_read = true;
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
        Some(self.pages(node_of(file))?.evict_pages(range, Cause::Write))
    }

    /// Leaves nothing for the notices of earlier changes to evict.
    pub(crate) fn evict_all(&self, node: INodeNo) -> Option<BoxFuture<'static, ()>> {
        Some(self.pages(node)?.evict_pages(0..u64::MAX, Cause::Write))
    }

    /// Writes back and evicts the served pages from the one that holds `offset` on. Reads that are under way are left alone,
    /// because each is checked against the kernel's size as it ends.
    pub(crate) async fn evict_from(&self, node: INodeNo, offset: u64) {
        let Some(pages) = self.pages(node) else { return };
        let write_backs = pages.write_backs.clone();
        let eviction = async move { pages.evict_served(&whole_pages(offset..u64::MAX), Cause::Growth).await };
        let _never_cancelled = write_backs.during(eviction).await;
    }

    /// Whether each write that has made the file longer since then has had to wait for this mount.
    pub(crate) fn was_end_watched(&self, node: INodeNo, since: Instant) -> bool {
        self.pages(node)
            .and_then(|pages| pages.state.lock().end_watched)
            .is_some_and(|(from, _)| from <= since)
    }

    /// Whether each write beyond `size` has had to.
    pub(crate) fn is_watched_beyond(&self, node: INodeNo, size: u64) -> bool {
        self.pages(node)
            .and_then(|pages| pages.state.lock().end_watched)
            .is_some_and(|(_, first)| first <= size)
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

    /// A node needs its watch only until its last close, because the open after that empties the page cache.
    pub(crate) fn forget_if(&self, node: INodeNo, is_closed: impl FnOnce() -> bool) {
        let mut nodes = self.nodes.lock();
        if is_closed() {
            nodes.remove(&node);
        }
    }

    /// One that has no pages may be done with it sooner.
    pub(crate) fn forget_unread_if(&self, node: INodeNo, is_done: impl FnOnce() -> bool) {
        let mut nodes = self.nodes.lock();
        if nodes.get(&node).is_some_and(|mapped| !mapped.was_read) && is_done() {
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

    /// A read that is under way may have missed those stores at the servers, and would now miss them here too.
    pub(super) fn note_written(&mut self, range: Range<u64>, end_stores: impl FnOnce(&mut Unwritten)) {
        if !self.unwritten.pages_in(whole_pages(range.clone())).0.is_empty() {
            self.reads_by(u64::MAX, &range).for_each(|read| read.is_outdated = true);
            end_stores(&mut self.unwritten);
        }
    }

    /// The reads of these bytes that had begun by that date. A later one sees the change, or will be told of it again.
    fn reads_by(&mut self, date: u64, range: &Range<u64>) -> impl Iterator<Item = &mut Read> {
        let reads = self.reads.range_mut(..=date).map(|(_, read)| read);
        reads.filter(|read| !read.is_outdated && read.range.start < range.end && range.start < read.range.end)
    }
}

impl Cache for Pages {
    fn evict(self: Arc<Self>, range: Range<u64>, cause: Cause) -> BoxFuture<'static, ()> {
        match cause {
            Cause::Truncation => self.state.lock().unwritten.cut(range.start),
            Cause::Lapse => self.state.lock().lapses += 1,
            Cause::Write | Cause::Growth | Cause::Asked(_) => {}
        }
        self.evict_pages(range, cause)
    }
}

impl Pages {
    pub(super) fn evict_pages(self: Arc<Self>, range: Range<u64>, cause: Cause) -> BoxFuture<'static, ()> {
        let follow = OptionFuture::from(match cause {
            Cause::Growth | Cause::Lapse => self.follower.get().and_then(|follow| follow(cause)),
            Cause::Write | Cause::Truncation | Cause::Asked(_) => None,
        });
        if cause == Cause::Growth {
            return self.write_backs.during(follow.map(drop)).map(drop).boxed();
        }
        if cause == Cause::Lapse {
            self.note_end_lost();
        }
        let (range, date) = (whole_pages(range), self.state.lock().date);
        let write_backs = self.write_backs.clone();
        self.state.lock().evicting.push(range.clone());
        let eviction = async move {
            if cause != Cause::Lapse {
                let _ = timeout(PATIENCE, self.outlast_reads(date, &range)).await;
            }
            self.state.lock().reads_by(date, &range).for_each(|read| read.is_outdated = true);
            if cause == Cause::Lapse {
                self.lapsed.notify_waiters();
            }
            // A far size would let a splice give the last page's padding, so that goes first unless it is stuck.
            let mut eviction = pin!(maybe_done(self.evict_served(&range, cause)));
            let _ = timeout(PATIENCE, &mut eviction).await;
            futures::join!(eviction, follow);
            self.state.lock().evicting.extract_if(.., |it| *it == range).next();
        };
        write_backs.during(eviction).map(drop).boxed()
    }
}

pub(super) fn whole_pages(range: Range<u64>) -> Range<u64> {
    let page = rustix::param::page_size() as u64;
    range.start.min(MAX_FILE_SIZE) / page * page..range.end.min(MAX_FILE_SIZE).next_multiple_of(page)
}

impl Pages {
    pub(super) fn note_end_watched(&self, size: u64) {
        self.state.lock().end_watched.get_or_insert((Instant::now(), size));
    }

    pub(super) fn note_end_lost(&self) {
        self.state.lock().end_watched = None;
    }

    async fn evict_served(self: &Arc<Self>, range: &Range<u64>, cause: Cause) {
        let _turn = self.turn.lock().await;
        let runs = {
            let mut state = self.state.lock();
            let runs = state.served.take(range);
            if cause == Cause::Lapse {
                runs.iter().for_each(|run| state.withdrawn.add(run));
            }
            runs
        };
        self.invalidate(runs).await;
    }

    pub(super) async fn trim_twins(self: Arc<Self>) {
        while let Some(surplus) = { self.twins.lock().await.surplus() } {
            self.clone().evict_pages(surplus.clone(), Cause::Write).await;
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
            job.take_if(|_| was_in_the_way);
            match timeout(PATIENCE, job.get_or_insert_with(|| self.start_invalidation(runs.clone()))).await {
                Ok(Ok(())) => return,
                Ok(Err(error)) => {
                    tracing::warn!("cannot start a thread to evict pages: {error}");
                    job = None;
                    sleep(PATIENCE).await;
                }
                Err(_) => {}
            }
        }
    }

    /// Returns whether the kernel is asking for any of these pages.
    fn leave_out_reads(&self, runs: &mut Runs) -> bool {
        self.state.lock().reads.values().filter(|read| !runs.take(&read.range).0.is_empty()).count() > 0
    }

    /// It looks for reads again at the last moment, because a thread that waits for a page cannot be killed.
    fn start_invalidation(self: &Arc<Self>, mut runs: Runs) -> BoxFuture<'static, std::io::Result<()>> {
        let pages = self.clone();
        self.kernel.send_holding(self.clone(), move |kernel| {
            loop {
                pages.leave_out_reads(&mut runs);
                let Some((start, end)) = runs.0.pop_first() else { return Ok(()) };
                // It fails only if the kernel has forgotten the node, or the connection has ended.
                let _ = invalidate(kernel, pages.node.0, start.cast_signed(), end - start);
            }
        })
    }
}

/// One node's [write-backs](super::write_backs).
#[derive(Default)]
pub(super) struct WriteBacks {
    /// How many evictions are under way.
    pub(super) evictions: watch::Sender<usize>,
    /// How many write-backs were answered early, and the bytes that other nodes may not show yet.
    pub(super) untold: Mutex<(u64, Runs)>,
    /// The kernel's write-backs share it. A repeat has it alone, because its bytes may be older than theirs.
    pub(super) turn: tokio::sync::RwLock<()>,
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
