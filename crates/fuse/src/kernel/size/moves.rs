//! Moves the kernel's size of a file that is or may soon be mapped, by the rule in [`super::bounds`]. The same goes for
//! one with `libaio` reads or copies, which end at that size.
//!
//! Such a file is *guarded*. Its size moves only in these ways:
//!
//! | way | sweep |
//! |---|---|
//! | It rises by a store, once the pages from the old end on have been written back and evicted. | none |
//! | The mount makes a `stat` of its own. The kernel is made to drop every other `stat` and lookup that would move it. | until that returns |
//! | The reply to a change of attributes or a `link`, which the kernel never drops. It has the newest size. | until the inode's lock passes on |
//! | An `O_TRUNC` open | until that returns |
//!
//! `journal/sweeps.md` lists all that the kernel does to pages.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::time::{sleep, timeout};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::DISPLACED;
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::notices::{grow, untold};
use crate::kernel::open_files::OpenFile;
use crate::kernel::size::bounds::{Sweep, Until};
use crate::kernel::size::state::{FAR, KernelSize};
use crate::nodes::Found;

/// A wait for the kernel looks again after a pause, which doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(100);

/// A thread that has spent this many more clock ticks in its own code has left the system call that it was in.
const TICKS_OUTSIDE: u64 = 3;

impl Files {
    pub(crate) fn is_guarded(&self, node: INodeNo) -> bool {
        self.is_relied_on(node) || self.may_be_stored_to(node)
    }

    /// Whether the kernel answers anything from its size with no further request.
    fn is_relied_on(&self, node: INodeNo) -> bool {
        self.mappings.is_watched(node) || self.inodes.if_open(node, |open| open.has_sized_reads) == Some(true)
    }

    /// For a read that waits at the gate, and gives nothing if it starts at the kernel's size or beyond. Returns the file's
    /// size, unless the kernel's is known to stay above `start`.
    pub(crate) async fn prepare_sized_read(
        self: &Arc<Self>,
        caller: &Caller,
        file: &OpenFile,
        start: Option<u64>,
    ) -> Result<Option<u64>> {
        let node = file.node();
        self.inodes.if_open(node, |open| open.has_sized_reads = true);
        if start.is_some_and(|start| self.rely_on(node, start.saturating_add(1))) {
            return Ok(None);
        }
        let raise = async {
            loop {
                let size = self.catch_up_size(caller, file).await?;
                if self.rely_on(node, size) {
                    return Ok(Some(size));
                }
                self.outlast_sweeps(caller.uid, node, size, JOB_TIMEOUT).await;
            }
        };
        self.client.servers().in_time(raise.map(Ok).boxed()).await?
    }

    /// Whether the kernel's size is at least `end`. If so, only a truncate that begins later can lower it.
    fn rely_on(&self, node: INodeNo, end: u64) -> bool {
        let rely = |size: &mut KernelSize| {
            let is_far = size.is_surely_far() && end <= FAR && size.bounds.below_sweeps(end) == end;
            size.bounds.mark(end.min(size.bounds.least()));
            is_far || end <= size.bounds.least()
        };
        self.inodes.size(node, rely) != Some(false)
    }

    /// Whether pages may be given every byte below `end`.
    pub(crate) fn covers(&self, node: INodeNo, end: u64) -> bool {
        self.inodes.bounds(node, |bounds| bounds.least() >= end) != Some(false)
    }

    /// Makes the kernel's size at least `size`. An unfinished sweep can keep that from [counting](Self::covers).
    /// `held` is kept until the store has returned.
    pub(crate) async fn raise_guarded(
        &self,
        user: u32,
        node: INodeNo,
        size: u64,
        held: impl Send + 'static,
    ) -> Result<()> {
        let raise = async {
            self.inodes.bounds(node, |bounds| bounds.mark(size));
            let turn = self.inodes.if_open(node, |open| open.raising.clone());
            let Some(turn) = turn.filter(|_| !self.covers(node, size)) else { return Ok(()) };
            let _turn = self.take_turn_to_raise(node, &turn, size).await;
            let held = (held, self.inodes.note_raise(node, size));
            let old_end = self.inodes.size(node, |kept| (kept.begin_raise(size), kept.bounds.least()).1);
            let Some(old_end) = old_end.filter(|&old_end| old_end < size) else { return Ok(()) };
            self.mappings.evict_from(node, old_end).await;
            self.outlast_padding(node, size).await;
            self.connection.void_replies(node)?;
            let stored =
                self.connection.notices()?.send_holding(held, move |kernel| grow(kernel, node, size));
            tokio::select! {
                stored = stored => stored.map_err(untold("a file's size"))?,
                risen = self.await_size(user, node, size) => risen?,
            }
            self.inodes.bounds(node, |bounds| bounds.end_raise());
            Ok(())
        };
        self.client.servers().in_time(raise.map(Ok).boxed()).await?
    }

    /// A store moves the size and then waits for the last page, whose fault may be waiting for that very raise.
    async fn await_size(&self, user: u32, node: INodeNo, size: u64) -> Result<()> {
        let began = Instant::now();
        for pause in pauses() {
            sleep(pause).await;
            match self.try_lead_by_node(user, node).await {
                Ok(Some(lead)) if lead.kept.size >= size => break,
                Err(DISPLACED) if began.elapsed() > JOB_TIMEOUT => return Err(DISPLACED),
                _ => {}
            }
        }
        Ok(())
    }

    /// Tries once to bring the kernel's size down to the file's, if it is above `end`.
    pub(crate) async fn lower_guarded(&self, user: u32, node: INodeNo, end: u64) -> Result<()> {
        let Some(turn) = self.inodes.if_open(node, |open| open.lowering.clone()) else { return Ok(()) };
        let try_once = async || {
            let (_turn, since) = (turn.lock().await, Instant::now());
            let is_due = self.inodes.size(node, |size| size.far().is_none() && size.bounds.most() > end);
            if is_due != Some(true) {
                return Ok(());
            }
            let rising = self.inodes.highest_raise(node);
            self.connection.void_replies(node)?;
            let kept = match self.try_lead_by_node(user, node).await? {
                Some(lead) if lead.kept.size > end => {
                    let stat = blocking_pool::run(user, 2 * JOB_TIMEOUT, move || lead.size_after_stat());
                    stat.await.and_then(|kept| kept.ok()).ok_or(Errno::EIO)?
                }
                Some(lead) => lead.kept.size,
                None => return Ok(()),
            };
            self.inodes.size(node, |size| size.note_at_most(kept.max(rising), since));
            Ok(())
        };
        let lower = async {
            loop {
                match try_once().await {
                    outcome @ (Ok(()) | Err(DISPLACED)) => return outcome,
                    // A user can block all of their own jobs, so others get their turn after each failure.
                    Err(_) => sleep(PAUSE_MAX).await,
                }
            }
        };
        self.client.servers().in_time(lower.map(Ok).boxed()).await?
    }

    /// For a request that holds the inode's lock, and whose reply the kernel takes for certain. Returns the size to put in it.
    /// The request came at `came`, and `size` was measured or set since.
    pub(crate) async fn size_for_change(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        (mut size, mut came): (u64, Instant),
        is_resize: bool,
    ) -> u64 {
        if is_resize {
            self.follow_if_blind(node).await;
        }
        // Another node may have written since the cut, and been told that the kernel's old size covers its bytes.
        if is_resize
            && self.mappings.is_watched(node)
            && let (Ok(open), began) = (self.opens.any_of(node, None), Instant::now())
            && let Ok(measure) = open.handle.measure().await
        {
            (size, came) = (measure.size, began);
        }
        let (is_guarded, is_relied_on) = (self.is_guarded(node), self.is_relied_on(node));
        // Some kernels sweep from their old size if a reply raises it.
        if is_guarded && (is_resize || !self.is_surely_far(node)) {
            let _sweep_is_lower = self.raise_guarded(caller.uid, node, size, ()).await;
        }
        // A reply with the very size that the kernel has makes no sweep.
        let turn = self.inodes.if_open(node, |open| timeout(JOB_TIMEOUT, open.raising.clone().lock_owned()));
        let _no_raise = OptionFuture::from(turn).await;
        let (is_watched, rising) =
            (self.mappings.was_end_watched(node, came), self.inodes.highest_raise(node));
        let note = |kept: &mut KernelSize| {
            let least = kept.bounds.least();
            if is_relied_on {
                size = size.max(kept.bounds.marked_since(came).min(least));
            }
            if is_guarded && !is_resize {
                size = size.max(least);
            }
            let replied = kept.note_changed(size, is_resize).unwrap_or(size);
            let (until, is_watched) = (Until::LockPasses, is_watched && size <= least);
            kept.bounds.begin_sweep(Sweep {
                size: size.min(least),
                until,
                thread: caller.thread,
                came,
                is_watched,
            });
            kept.bounds.note_at_most(replied.max(rising), Instant::now());
            replied
        };
        let before = self.inodes.size(node, |kept| kept.likely()).flatten();
        let replied = self.inodes.size(node, note).unwrap_or(size);
        if !is_resize && replied == size {
            self.note_rise(node, before, size);
        }
        self.inodes.if_open(node, |open| open.rises.note_fall(size));
        replied
    }

    /// For an `O_TRUNC` open, before its truncate. Keep the result until the open is answered.
    pub(crate) fn begin_truncating_open(&self, caller: &Caller, node: INodeNo) -> Arc<()> {
        let opening = Arc::new(());
        let (until, came) = (Until::OpenReturns(Arc::downgrade(&opening)), Instant::now());
        let sweep = Sweep { size: 0, until, thread: caller.thread, came, is_watched: false };
        self.inodes.bounds(node, |bounds| bounds.begin_sweep(sweep));
        self.inodes.if_open(node, |open| open.rises.note_fall(0));
        opening
    }

    /// For a request that holds the inode's lock. Returns the time.
    pub(crate) fn note_lock_passed(&self, node: INodeNo) -> Instant {
        self.inodes.size(node, KernelSize::note_lock_passed);
        Instant::now()
    }

    /// For the reply to a `link`, whose request came at `came`.
    pub(crate) async fn introduce_link(
        self: &Arc<Self>,
        caller: &Caller,
        mut found: Found,
        came: Instant,
    ) -> Found {
        let Found { node, attributes } = &mut found;
        self.turns.end(*node);
        self.inodes.note_rights(*node, attributes);
        attributes.links = attributes.links.saturating_add(self.spare_links(*node, attributes));
        attributes.size = self.size_for_change(caller, *node, (attributes.size, came), false).await;
        self.settle_if_blind(caller, *node);
        found
    }

    /// For a fault, which no thread makes between a reply and its sweep.
    pub(crate) fn end_sweeps_of(&self, thread: Option<Thread>, node: INodeNo) {
        self.inodes.bounds(node, |bounds| bounds.end_sweeps(|it| thread.is_some() && it.thread == thread));
    }

    /// The lowest unfinished sweep that reaches below `end`.
    pub(crate) fn sweep_below(&self, node: INodeNo, end: u64) -> Option<Sweep> {
        let lowest = |sweeps: &[Sweep]| sweeps.iter().min_by_key(|sweep| sweep.size).cloned();
        self.inodes.bounds(node, |bounds| lowest(bounds.sweeps()))?.filter(|sweep| sweep.size < end)
    }

    /// Waits until no unfinished sweep reaches below `end`. Returns false if that takes longer than `limit`.
    pub(crate) async fn outlast_sweeps(
        self: &Arc<Self>,
        user: u32,
        node: INodeNo,
        end: u64,
        limit: Duration,
    ) -> bool {
        let wait = async {
            let mut first_look = None;
            for pause in pauses() {
                let Some(Sweep { until, thread, came, .. }) = self.sweep_below(node, end) else { break };
                match (until, thread) {
                    (Until::LockPasses, thread) => {
                        self.probe_lock(user, node);
                        // A write may have the lock by now, and be waiting for a fault's page before it sends its request.
                        let has_left = move || thread.is_some_and(Call::has_left_change);
                        if pause > PAUSE_MIN
                            && blocking_pool::run(user, JOB_TIMEOUT, has_left).await == Some(true)
                        {
                            self.inodes.bounds(node, |bounds| bounds.end_sweeps(|sweep| sweep.came == came));
                            continue;
                        }
                    }
                    (Until::OpenReturns(opening), Some(thread)) if Weak::strong_count(&opening) == 0 => {
                        let look = move || thread.user_ticks().filter(|_| Call::may_be_in_open(thread));
                        let Some(ticks) = blocking_pool::run(user, JOB_TIMEOUT, look).await else {
                            sleep(pause).await;
                            continue;
                        };
                        first_look.take_if(|(looked_for, _)| *looked_for != came);
                        let (_, first) = *first_look.get_or_insert((came, ticks.unwrap_or(0)));
                        if ticks.is_none_or(|ticks| ticks >= first + TICKS_OUTSIDE) {
                            self.inodes.bounds(node, |bounds| bounds.end_sweeps(|sweep| sweep.came == came));
                            continue;
                        }
                    }
                    _ => {}
                }
                sleep(pause).await;
            }
        };
        timeout(limit, wait).await.is_ok()
    }
}

pub(super) fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(PAUSE_MIN), |pause| Some(PAUSE_MAX.min(*pause * 2)))
}
