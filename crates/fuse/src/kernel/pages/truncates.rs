//! Sees that a file has no page that could be dirty while this mount truncates it.
//!
//! A truncate waits for every mount to evict the pages that it cuts off, this one included, and so does any other
//! node's truncate that is ahead of it. But to evict a dirty page is to write it back. During an `ftruncate` the kernel
//! holds that write until the call has ended, which would be a deadlock. During an `O_TRUNC` open it sends the write,
//! which would wait for the truncate and then undo it.
//!
//! So the pages are evicted before the truncate begins, and faults wait until it has ended. No notice is an exception.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::FutureExt;

use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::inodes::{Truncate, Truncates};

/// How long faults wait for a truncate that the kernel has announced. None comes if its caller is killed first.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);

impl Files {
    /// For an `O_TRUNC` open.
    pub(crate) async fn begin_truncate(&self, node: INodeNo) -> Result<Option<Truncate>> {
        let truncate = self.inodes.if_open(node, |inode| inode.truncates.running.clone());
        if self.may_be_stored_to(node)
            && let Some(eviction) = self.mappings.evict_all(node)
        {
            self.client.servers().in_time(eviction.map(Ok)).await?;
        }
        Ok(truncate)
    }

    /// For the last request before a change of attributes, when the kernel still writes pages back.
    pub(crate) async fn announce_truncate(&self, node: INodeNo) -> Result<()> {
        let _truncate = self.begin_truncate(node).await?;
        self.inodes.if_open(node, |inode| inode.truncates.announced = Some(Instant::now()));
        Ok(())
    }

    /// For the change that was announced.
    pub(crate) fn continue_truncate(&self, node: INodeNo) -> Option<Truncate> {
        self.inodes.if_open(node, |inode| {
            inode.truncates.announced = None;
            inode.truncates.running.clone()
        })
    }

    pub(super) fn must_fault_wait(&self, node: INodeNo) -> bool {
        let is_truncated = self.inodes.if_open(node, |inode| {
            let Truncates { running, announced } = &inode.truncates;
            Arc::strong_count(running) > 1 || announced.is_some_and(|at| at.elapsed() < ANNOUNCEMENT_TIMEOUT)
        });
        is_truncated == Some(true) && self.may_be_stored_to(node)
    }
}
