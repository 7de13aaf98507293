//! Has the kernel's size follow the end of a file that is mapped.
//!
//! A fault beyond the kernel's size gives `SIGBUS` with no request. So from a mapping's first fault the file's end is
//! watched too, and the size is raised before a write that passes it returns.
//!
//! Writers stop waiting for a mount that is paused or cut off. By then the mount or its [watchdog](crate::watchdog) has made
//! the size far, so that every touch becomes a request and waits.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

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
use crate::kernel::leads::own_stat_of;
use crate::kernel::notices::grow;
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::mappings::{Mapped, PATIENCE};
use crate::kernel::size::bounds::Bounds;
use crate::kernel::size::resizes::may_be_programs_stat;
use crate::kernel::size::state::FAR;
use crate::nodes::file_of;

impl Files {
    /// If this is the node's first fault, it has the kernel's size follow the file's from now on.
    pub(crate) async fn begin_following(self: &Arc<Self>, user: u32, node: INodeNo) {
        let files = Arc::downgrade(self);
        let follower = Box::new(move |cause| Some(files.upgrade()?.hear_of(cause, node)));
        if self.mappings.pages(node).is_some_and(|pages| pages.follower.set(follower).is_ok()) {
            self.inodes.if_open(node, |open| open.is_followed = true);
            self.clone().follow_end(node).await;
            if self.inodes.size(node, |size| size.may_be_in_use()) == Some(true) {
                self.settle_soon(user, node);
            }
        }
    }

    fn hear_of(self: Arc<Self>, cause: Cause, node: INodeNo) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            if cause == Cause::Lapse || !self.clone().follow_end(node).await {
                self.lose_end(node);
            }
        })
    }

    /// For when writes may return without this mount. The size is far until the end is watched again.
    fn lose_end(self: Arc<Self>, node: INodeNo) {
        self.mappings.pages(node).inspect(|pages| pages.note_end_lost());
        self.inodes.if_known(node, |inode| {
            if let Some(kernel) = self.connection.fuse.get().filter(|_| inode.may_lose_end()) {
                inode.size.note_end_lost();
                // As in `Files::rise`, no program can keep this store's page locked.
                if let Err(error) = grow(kernel, node, FAR) {
                    tracing::debug!("cannot raise a file's size in the kernel: {error}");
                }
            }
        });
        tokio::spawn(async move {
            if let Some((user, size)) = self.reach_end(node).await {
                let _next_fault_tries_again = self.lower_guarded(user, node, size).await;
            }
        });
    }

    /// Starts [`Self::reach_end`]. Nobody waits for that longer than a lapse would take, and the result is then false.
    pub(super) fn follow_end(self: Arc<Self>, node: INodeNo) -> BoxFuture<'static, bool> {
        let reached = tokio::spawn(async move { self.reach_end(node).await });
        timeout(WATCHER_TERM, reached).map(|reached| reached.is_ok()).boxed()
    }

    /// Raises the kernel's size to the file's, and goes on trying until the node is closed. Returns an opener and that size.
    async fn reach_end(self: &Arc<Self>, node: INodeNo) -> Option<(u32, u64)> {
        loop {
            let open = self.opens.any_of(node, None).ok()?;
            let user = open.user;
            match self.raise_to_end(&open).await {
                Ok(size) if self.covers(node, size) || self.is_surely_far(node) || !self.is_guarded(node) => {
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

    async fn raise_to_end(&self, open: &OpenFile) -> Result<u64> {
        let (node, caller) = (open.node(), Caller::on_account_of(open.user));
        let followed = self.mappings.get(node).filter(|it| it.pages.follower.get().is_some());
        let Some(Mapped { watch, pages }) = followed else { return self.catch_up_size(&caller, open).await };
        let (_raising, mut measured) = (self.raises.begin(node), 0);
        let raise = |size| {
            measured = size;
            pages.note_end_watched(size);
            self.inodes.bounds(node, |bounds| bounds.mark(size));
            // To go beyond a reply that is on its way would only give that something to sweep.
            self.cover(&caller, node, self.sweep_below(node, size).map_or(size, |sweep| sweep.size))
        };
        watch.follow_end(open.handle.file(), raise).await.map(|()| measured)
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
        Some(async move {
            // The kernel's size must stand still between the pieces of an append.
            if !files.turns.has(node) {
                files.extend_guarded(user, node, end).await;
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
