//! Keeps the kernel's size and mode true for a file that is mapped.
//!
//! A fault beyond the kernel's size gives `SIGBUS` with no request. So from a mapping's first fault the file's end is
//! watched too, and the size is raised before a write that passes it returns.
//!
//! An eviction also makes the kernel drop every mode and size that is on its way to that node, and go by the old ones. So
//! when those have changed, the mount first has the kernel take them by a `stat` of its own. See also [`crate::kernel::dentry::modes`].

use std::sync::Arc;

use client::namespace::{Attributes, Kind};
use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use protocol::watch::WATCHER_TERM;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::DISPLACED;
use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::pages::mappings::{Mapped, PATIENCE, Pages, TRIES};

impl Files {
    /// Has the kernel take attributes that are no older than these, since it may drop the reply. It would then go by the old
    /// mode, and a mapping would give `SIGBUS` below the size that a `stat` has just reported.
    pub(crate) async fn settle_attributes(
        &self,
        caller: &Caller,
        node: INodeNo,
        attributes: &Attributes,
    ) -> Result<()> {
        if attributes.kind == Kind::Directory {
            return Ok(());
        }
        self.mappings.note_size(
            node,
            attributes.size,
            self.inodes.size(node, |size| size.likely()).flatten(),
        );
        self.inodes.note_rights(node, attributes);
        self.await_attributes_taken(caller, node, attributes.size).await
    }

    /// Has the kernel take every change that has been noted so far. A mapping needs at least `size`.
    pub(crate) async fn await_attributes_taken(
        &self,
        caller: &Caller,
        node: INodeNo,
        size: u64,
    ) -> Result<()> {
        let pages = self.mappings.pages(node);
        let size_changes = || pages.as_ref().map_or(0, |pages| pages.state.lock().changes);
        let (size_due, rights_due) = (size_changes(), self.inodes.rights_changes(node));
        let has_size = || pages.as_ref().is_none_or(|pages| pages.state.lock().changes_taken >= size_due);
        let has_rights = || self.inodes.are_rights_taken(node, rights_due);
        if has_size() && has_rights() || caller.is_ours() {
            return Ok(());
        }
        let settle = async {
            let (mut tries, mut settling, mut lull) = (0, None, None);
            loop {
                if settling.is_none() {
                    settling = OptionFuture::from(pages.as_ref().map(|pages| pages.settling.lock())).await;
                }
                if has_size() && has_rights() {
                    break;
                }
                let lead = match self.try_lead_by_node(caller.uid, node).await {
                    Ok(Some(lead)) => lead,
                    // The node has been closed, and nothing else makes the kernel drop its replies.
                    Ok(None) => {
                        self.inodes.note_rights_taken(node, rights_due);
                        break;
                    }
                    Err(DISPLACED) => return Err(DISPLACED),
                    // A user can block all of their own jobs, so others get their turn after each failure.
                    Err(_) => {
                        (settling, lull) = (None, None);
                        sleep(PATIENCE).await;
                        continue;
                    }
                };
                // Beside other calls the size may never stand still, but a mapping needs only that it is large enough.
                if tries >= TRIES && has_rights() && lead.kept.size >= size {
                    break;
                }
                if tries > 0 && lull.is_none() && (tries >= TRIES || !has_rights()) {
                    lull = self.inodes.begin_lull(node).await;
                    if has_size() && has_rights() {
                        break;
                    }
                }
                let (sizes, rights) = (size_changes(), self.inodes.rights_changes(node));
                let invalidations = self.inodes.ended_invalidations(node);
                let stat = blocking_pool::run(caller.uid, JOB_TIMEOUT, move || lead.takes_stat());
                let taken = match &pages {
                    Some(pages) => pages.without_evictions(stat).await,
                    None => stat.await,
                };
                tries += 1;
                let taken = match taken {
                    Some(Ok(taken)) => taken,
                    // The file has been deleted since it was measured, so no later `stat` would succeed.
                    Some(Err(error)) if error.raw_os_error() == Some(libc::ESTALE) => {
                        return Err(fuser::Errno::ESTALE.into());
                    }
                    _ => {
                        (tries, settling, lull) = (TRIES, None, None);
                        sleep(PATIENCE).await;
                        continue;
                    }
                };
                let needs_size = self.inodes.was_invalidated(node)
                    && self.inodes.size(node, |size| size.is_set_by_replies()) == Some(true)
                    && (tries < TRIES || !self.inodes.is_open(node));
                if taken.rights && (taken.size || !needs_size) {
                    self.inodes.note_invalidations_outlasted(node, invalidations);
                    self.inodes.note_rights_taken(node, rights);
                }
                if let Some(pages) = pages.as_ref().filter(|_| taken.size) {
                    pages.state.lock().changes_taken = sizes;
                }
            }
            Ok(())
        };
        self.client.servers().in_time(settle.map(Ok).boxed()).await?
    }

    /// For a fault that ends at `end`. If it is the node's first, this has the kernel's size follow the file's from now on.
    pub(crate) async fn begin_following(self: &Arc<Self>, node: INodeNo, end: u64) {
        let files = Arc::downgrade(self);
        let follower = Box::new(move || Some(files.upgrade()?.follow_end(node, 0)));
        if self.mappings.pages(node).is_some_and(|pages| pages.follower.set(follower).is_ok()) {
            self.clone().follow_end(node, end).await;
        }
    }

    /// Raises the kernel's size to the file's, and goes on trying until the node is closed. Nobody waits longer than a lapse
    /// would take, nor for a raise that needs a page below `locked_below`.
    pub(super) fn follow_end(self: Arc<Self>, node: INodeNo, locked_below: u64) -> BoxFuture<'static, ()> {
        let (waiter, waited) = oneshot::channel::<()>();
        tokio::spawn(async move {
            let mut waiter = Some(waiter);
            while let (Some(Mapped { watch, pages }), Ok(open)) =
                (self.mappings.get(node), self.opens.any_of(node, None))
            {
                let caller = Caller::on_account_of(open.user);
                let (files, waiter, _raising) = (&self, &mut waiter, self.raises.begin(node));
                let raise = |size| async move {
                    waiter.take_if(|_| size <= locked_below);
                    // A reply that is on its way may have been measured before the growth.
                    let turn = pages.turn.lock().await;
                    files.connection.void_replies(node)?;
                    drop(turn);
                    match files.inodes.size(node, |kept| kept.may_be_below(size)) {
                        Some(true) => files.raise_size(&caller, node, size).await,
                        _ => Ok(()),
                    }
                };
                if watch.follow_end(open.handle.file(), raise).await.is_ok() || !open.is_only_stalled().await
                {
                    return;
                }
                sleep(PATIENCE).await;
            }
        });
        timeout(WATCHER_TERM, waited).map(drop).boxed()
    }

    /// The kernel lowers its size at a short read, but not if an eviction has come between. A splice would then give zeros up
    /// to the old size. So the mount lowers it first. None if the node has been closed.
    pub(super) async fn size_after_stat(&self, user: u32, pages: &Pages, end: u64) -> Result<Option<u64>> {
        let try_once = async || {
            let _lowering = pages.lowering.lock().await;
            match self.try_lead_by_node(user, pages.node).await? {
                Some(lead) if lead.kept.size > end => {
                    let kept =
                        blocking_pool::run(user, 2 * JOB_TIMEOUT, move || lead.size_after_stat()).await;
                    kept.and_then(|kept| kept.ok()).map(Some).ok_or(fuser::Errno::EIO.into())
                }
                lead => Ok(lead.map(|lead| lead.kept.size)),
            }
        };
        let lower = async {
            loop {
                match try_once().await {
                    outcome @ (Ok(_) | Err(DISPLACED)) => return outcome,
                    Err(_) => sleep(PATIENCE).await,
                }
            }
        };
        self.client.servers().in_time(lower.map(Ok).boxed()).await?
    }
}
