//! Has the kernel take a file's new mode and owners, although evictions make it drop replies.
//!
//! The kernel would otherwise go by the old ones. So when those have changed, the mount first makes a `stat` of its own, and
//! holds evictions back meanwhile. See also [`crate::kernel::dentry::modes`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use client::namespace::{Attributes, Kind};
use fuser::INodeNo;
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::time::sleep;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::DISPLACED;
use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::pages::mappings::{PATIENCE, TRIES};

/// For a `stat` that has run out of time before. It can take five round trips, and the slowest network takes 3 s for each.
const SLOW_STAT_TIMEOUT: Duration = Duration::from_secs(20);

impl Files {
    /// Has the kernel take attributes that are no older than these, since it may drop the reply. It would then go by the old
    /// mode, and a mapping would give `SIGBUS` below the size that a `stat` has just reported.
    pub(crate) async fn settle_attributes(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        attributes: &Attributes,
        came: Instant,
    ) -> Result<()> {
        if attributes.kind == Kind::Directory {
            return Ok(());
        }
        self.inodes.note_rights(node, attributes);
        self.await_attributes_taken(caller, node).await?;
        Box::pin(self.settle_end(caller, node, (attributes.size, came))).await
    }

    /// Has the kernel take every change that has been noted so far.
    pub(crate) async fn await_attributes_taken(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        let (pages, rights_due) = (self.mappings.pages(node), self.inodes.rights_changes(node));
        let has_rights = || self.inodes.are_rights_taken(node, rights_due);
        if has_rights() || caller.is_ours() {
            return Ok(());
        }
        let settle = async {
            let (mut tries, mut settling, mut lull, mut limit) = (0, None, None, JOB_TIMEOUT);
            loop {
                if settling.is_none() {
                    settling = OptionFuture::from(pages.as_ref().map(|pages| pages.settling.lock())).await;
                }
                if has_rights() {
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
                if tries > 0 && lull.is_none() {
                    lull = self.inodes.begin_lull(node).await;
                    if has_rights() {
                        break;
                    }
                }
                let rights = self.inodes.rights_changes(node);
                let invalidations = self.inodes.ended_invalidations(node);
                let stat = blocking_pool::run(caller.uid, limit, move || lead.takes_stat());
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
                        limit = SLOW_STAT_TIMEOUT;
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
            }
            Ok(())
        };
        self.client.servers().in_time(settle.map(Ok).boxed()).await?
    }
}
