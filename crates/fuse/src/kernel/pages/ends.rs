//! Has the kernel's size follow the end of a file that is mapped, or has a [blind](crate::kernel::size::blind) caller.
//!
//! A fault beyond the kernel's size gives `SIGBUS` with no request. So from a mapping's first fault the file's end is
//! watched too, and the size is raised before a write that passes it returns.
//!
//! Writers stop waiting for a mount that is paused or cut off. By then the mount or its [watchdog](crate::watchdog) has made
//! the size far, so that every touch becomes a request and waits.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::Cause;
use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use protocol::watch::WATCHER_TERM;
use tokio::time::{sleep, timeout};

use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::inodes::Inode;
use crate::kernel::leads::own_stat_of;
use crate::kernel::notices::grow;
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::mappings::{Mapped, PATIENCE};
use crate::kernel::size::bounds::Bounds;
use crate::kernel::size::resizes::may_be_programs_stat;
use crate::kernel::size::state::{FAR, Lag};
use crate::nodes::file_of;

/// A new watch needs two round trips within its term: one begins its session, and one measures under it.
const WATCHED_TRIP_MAX: Duration = WATCHER_TERM.checked_div(2).unwrap();

impl Files {
    /// If this is the node's first fault, it has the kernel's size follow the file's from now on.
    pub(crate) async fn begin_following(self: &Arc<Self>, user: u32, node: INodeNo) {
        if self.set_follower(node) {
            self.clone().follow_end(node).await;
            if self.inodes.size(node, |size| size.may_be_in_use()) == Some(true) {
                self.settle_soon(user, node);
            }
        }
    }

    /// Before the kernel is told a size that was measured after `since`.
    ///
    /// An open file may have a mapping that has not been touched, and so is not followed. If the kernel kept a size from the
    /// middle of a rewrite, the first touch would give `SIGBUS` with no request. So the size becomes far until then.
    pub(crate) fn spare_untouched(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        size: u64,
        since: Instant,
    ) {
        let is_due = |inode: &mut Inode| {
            let open =
                inode.open.as_mut().filter(|open| !open.has_pages && inode.size.is_cut_by(size, since));
            open.map(|open| open.was_cut_elsewhere = true).is_some()
        };
        if self.inodes.if_known(node, is_due) == Some(true) && self.start_rise(caller, node) {
            self.settle_soon(caller.uid, node);
        }
    }

    /// A seek to the end makes that size near again, until the inode's lock has passed on. The end is followed meanwhile.
    ///
    /// That is left out on a network that is too slow for any mapping. Every later measure would be made under a watch that
    /// lapses before its answer, the seek's own included. The seek `came` before it measured the file.
    pub(crate) async fn spare_untouched_during_seek(self: &Arc<Self>, file: &OpenFile, came: Instant) {
        let node = file.node();
        let is_due = |inode: &mut Inode| {
            inode.open.as_ref().is_some_and(|open| open.was_cut_elsewhere) && inode.size.suits_far()
        };
        if self.inodes.if_known(node, is_due) != Some(true) {
            return;
        }
        // The first measure may have been slow for another reason, such as an election.
        if came.elapsed() < WATCHED_TRIP_MAX || timeout(WATCHED_TRIP_MAX, file.handle.measure()).await.is_ok()
        {
            self.follow_unless_far(node).await;
        }
    }

    /// Returns whether the node had a watch, and no follower.
    pub(crate) fn set_follower(self: &Arc<Self>, node: INodeNo) -> bool {
        let files = Arc::downgrade(self);
        let follower = Box::new(move |cause| Some(files.upgrade()?.hear_of(cause, node)));
        let is_new = self.mappings.pages(node).is_some_and(|pages| pages.follower.set(follower).is_ok());
        self.inodes.if_open(node, |open| open.is_followed |= is_new);
        is_new
    }

    fn hear_of(self: Arc<Self>, cause: Cause, node: INodeNo) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            if cause == Cause::Lapse || !self.clone().follow_end(node).await {
                self.clone().lose_end(node);
            }
            self.stop_following_if_far(node);
        })
    }

    /// For when writes may return without this mount. The size is far until the end is watched again.
    pub(crate) fn lose_end(self: Arc<Self>, node: INodeNo) {
        self.mappings.pages(node).inspect(|pages| pages.note_end_lost());
        self.inodes.if_known(node, |inode| {
            if inode.lags_at_lapse() {
                inode.size.note_lag(Lag::Any);
            }
            if let Some(kernel) = self.connection.fuse.get().filter(|_| inode.may_lose_end()) {
                inode.size.note_end_lost();
                // As in `Files::rise`, no program can keep this store's page locked.
                if let Err(error) = grow(kernel, node, FAR) {
                    tracing::debug!("cannot raise a file's size in the kernel: {error}");
                }
            }
        });
        if self.has_blind_caller(node) {
            return self.catch_up(node);
        }
        tokio::spawn(async move {
            if let Some((user, size)) = self.reach_end(node).await {
                let _next_fault_tries_again = self.lower_guarded(user, node, size).await;
            }
        });
    }

    /// Starts [`Self::reach_end`]. Nobody waits for that longer than a lapse would take, and the result is then false.
    pub(crate) fn follow_end(self: Arc<Self>, node: INodeNo) -> BoxFuture<'static, bool> {
        let reached = tokio::spawn(async move { self.reach_end(node).await });
        timeout(WATCHER_TERM, reached).map(|reached| reached.is_ok()).boxed()
    }

    /// Raises the kernel's size to the file's, and goes on trying until the node is closed. Returns an opener and that size.
    pub(crate) async fn reach_end(self: &Arc<Self>, node: INodeNo) -> Option<(u32, u64)> {
        loop {
            let open = self.opens.any_of(node, None).ok()?;
            let user = open.user;
            match self.raise_to_end(&open, false).await {
                Ok(size)
                    if self.covers(node, size)
                        || self.is_left_to_append(node, size)
                        || self.is_surely_far(node)
                        || !self.is_guarded(node) =>
                {
                    return Some((user, size));
                }
                Ok(size) => {
                    drop(open);
                    self.outlast_sweeps(user, node, size, JOB_TIMEOUT).await;
                }
                Err(_) if open.is_only_stalled().await => sleep(PATIENCE).await,
                Err(_) => return None,
            }
        }
    }

    /// A caller that `may_hold_lock` of the inode leaves out the steps that need that lock.
    pub(crate) async fn raise_to_end(self: &Arc<Self>, open: &OpenFile, may_hold_lock: bool) -> Result<u64> {
        let (node, caller) = (open.node(), Caller::on_account_of(open.user));
        let followed = self.mappings.get(node).filter(|it| it.pages.follower.get().is_some());
        let Some(Mapped { watch, pages, .. }) = followed else {
            return self.catch_up_size(&caller, open).await;
        };
        let (raising, began, user) = (self.raises.begin(node), Instant::now(), open.user);
        let raise = move |size, was_cut| async move {
            pages.note_end_watched(size);
            self.inodes.note_measured(node, size, began);
            self.inodes.bounds(node, |bounds| bounds.mark(size));
            if !self.is_left_to_append(node, size) {
                // To go beyond a reply that is on its way would only give that something to sweep.
                self.cover(&caller, node, self.sweep_below(node, size).map_or(size, |sweep| sweep.size))
                    .await?;
            }
            drop(raising);
            if may_hold_lock {
                return Ok(size);
            }
            if was_cut {
                self.follow_cut(user, node, size).await;
            }
            self.rule_out_old_sizes(user, node).await;
            Ok(size)
        };
        watch.follow_end(open.handle.file(), raise).await
    }

    /// Like [`Self::raise_size`], but it waits for nothing if the size is known to be large enough.
    async fn cover(&self, caller: &Caller, node: INodeNo, size: u64) -> Result<()> {
        self.inodes.bounds(node, |bounds| bounds.mark(size));
        if self.covers(node, size) { Ok(()) } else { self.raise_size(caller, node, size).await }
    }

    /// Gives the kernel the size that a `stat` has found, because its reply will not if the file is guarded. A mapping
    /// would otherwise give `SIGBUS` below the size that the program has just been told.
    pub(crate) async fn settle_end(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        (size, came): (u64, Instant),
    ) -> Result<()> {
        if !self.is_guarded(node)
            || self.inodes.size(node, |kept| kept.far().is_none() || size >= FAR) != Some(true)
        {
            return Ok(());
        }
        if caller.is_ours() {
            // A sweep would make the pages from before a truncate differ from their twins.
            if own_stat_of(caller).is_some() && self.covers(node, size.saturating_add(1)) {
                self.mappings.evict_from(node, size).await;
            }
            if own_stat_of(caller).is_some() && self.may_be_spliced(node) {
                self.outlast_padding(node, size).await;
            }
            return Ok(());
        }
        // The kernel's size is what tells the next piece of an append from a new call.
        if self.turns.has(node) && !self.mappings.has(node) {
            return Ok(());
        }
        self.cover(caller, node, size).await?;
        // Any other call may hold the lock that would show a sweep to be over.
        if !self.covers(node, size) && may_be_programs_stat(caller).await? {
            self.clone().follow_end(node).await;
        }
        let is_too_large = |bounds: &mut Bounds| bounds.most() > size.max(bounds.marked_since(came));
        if self.inodes.bounds(node, is_too_large) == Some(true) {
            let _next_fault_tries_again = self.lower_guarded(caller.uid, node, size).await;
        }
        Ok(())
    }

    /// For a write of this mount's, before it is answered. `end` is what it makes the kernel's size at least.
    /// None if the file has no pages.
    pub(crate) fn show_written(
        self: &Arc<Self>,
        user: u32,
        node: INodeNo,
        changed: Range<u64>,
        end: u64,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let files = self.mappings.has(node).then(|| self.clone())?;
        if let Some(pages) = self.mappings.pages(node).filter(|_| changed.end == end) {
            pages.state.lock().note_written(changed.clone(), |it| it.forget(changed.clone()));
        }
        Some(async move {
            // The kernel's size must stand still between the pieces of an append.
            match files.turns.has(node) {
                true => files.outlast_padding(node, end).await,
                false => files.extend_guarded(user, node, end).await,
            }
            OptionFuture::from(files.mappings.evict_written(file_of(node), changed)).await;
        })
    }

    /// For a call of this mount's that has made the file reach `end`, before the kernel raises its size by itself.
    pub(crate) async fn extend_guarded(self: &Arc<Self>, user: u32, node: INodeNo, end: u64) {
        // If this fails, the first fault that needs the bytes tries again.
        if end < FAR && self.raise_guarded(user, node, end, ()).await.is_ok() && !self.covers(node, end) {
            self.clone().follow_end(node).await;
        }
    }
}
