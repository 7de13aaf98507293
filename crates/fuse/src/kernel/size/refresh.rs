//! Brings the kernel's own idea of a file's size up to date.
//!
//! Seeks to the end, copies and asynchronous reads go by that size. A store to the page cache raises it and,
//! unlike a reply with attributes, is never dropped. The mount's stores carry no bytes: see [`grow`].

use std::io;
use std::time::Instant;

use fuser::{Errno, INodeNo};
use tokio::sync::watch;

use crate::caller::blocking_pool;
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::leads::Lead;
use crate::kernel::notices::{grow, untold};
use crate::kernel::open_files::OpenFile;
use crate::kernel::size::state::{FAR, KernelSize};

impl Files {
    /// Makes the kernel's size cover every write that has returned, on any node. Returns the file's size.
    pub(crate) async fn catch_up_size(&self, caller: &Caller, file: &OpenFile) -> Result<u64> {
        let (_raising, began) = (self.raises.begin(file.node()), Instant::now());
        let size = file.handle.measure().await?.size;
        self.inodes.note_measured(file.node(), size, began);
        self.raise_size(caller, file.node(), size).await.map(|()| size)
    }

    /// Prepares for a seek to the end. The kernel drops our reply if it has meanwhile taken another, perhaps measured
    /// earlier, or a store. So its own size must be right already.
    pub(crate) async fn settle_size(&self, caller: &Caller, file: &OpenFile, size: u64) -> Result<()> {
        file.handle.check_end(size).await?;
        let node = file.node();
        self.raises.outlast(node).await;
        self.connection.void_replies(node)?;
        // No message lowers the kernel's size for certain, but a `stat` can be repeated.
        let sought = self.reach(caller, node).await?;
        if sought.kept.size > size {
            // The `stat` waits for the cluster, as the seek does.
            let lowered =
                blocking_pool::require(caller.uid, self.deadline(), move || sought.lower_size()).await?;
            lowered.map_err(untold("of a truncate"))?;
        }
        self.inodes.size(node, KernelSize::note_fallen);
        self.raise_size(caller, node, size).await
    }

    /// A way to the kernel's inode. The caller's own descriptor is the shortest.
    pub(super) async fn reach(&self, caller: &Caller, node: INodeNo) -> Result<Lead> {
        if let Some(call) = Call::of(caller).await?
            && let Some(descriptor) = self.connection.descriptor(caller, call.descriptor(0), node).await?
        {
            return Ok(Lead::through(descriptor, caller.uid));
        }
        self.lead_by_node(caller.uid, node).await?.ok_or(Errno::ESTALE.into())
    }

    /// Makes the kernel's size at least `size`. It waits for an append that is coming in [pieces](crate::kernel::append::pieces).
    pub(crate) async fn raise_size(&self, caller: &Caller, node: INodeNo, size: u64) -> Result<()> {
        let admission =
            self.client.servers().in_time(async { Ok(self.turns.admit_raise(node).await) }).await?;
        self.store_size(caller, node, size, Some(admission)).await
    }

    /// The same with no wait. Only a write, which holds the inode's lock, needs no `admission`.
    pub(crate) async fn store_size(
        &self,
        caller: &Caller,
        node: INodeNo,
        size: u64,
        admission: Option<watch::Sender<()>>,
    ) -> Result<()> {
        if self.connection.stores_raise_sizes.get() == Some(&false) {
            return Err(untold("a file's size")(io::Error::other("this kernel is not supported")));
        }
        let note = |kept: &mut KernelSize| {
            let before = kept.likely();
            (!kept.is_surely_far() || size >= FAR).then(|| (kept.note_raised(size), before).1)
        };
        let Some(before) = self.inodes.size(node, note).flatten() else { return Ok(()) };
        self.note_rise(node, before, size);
        if self.is_guarded(node) {
            self.raise_guarded(caller.uid, node, size, admission).await?;
        } else {
            self.inodes.bounds(node, |bounds| bounds.give(size));
            let (notices, raising) = (self.connection.notices()?.clone(), self.inodes.note_raise(node, size));
            let raise = move || {
                let _held = (raising, admission);
                notices.send(move |kernel| grow(kernel, node, size))
            };
            blocking_pool::notify(caller.uid, raise)
                .await
                .ok_or(Errno::EIO)?
                .map_err(untold("a file's size"))?;
        }
        self.inodes.note_told(node, caller.thread, size);
        Ok(())
    }

    pub(super) fn note_rise(&self, node: INodeNo, before: Option<u64>, size: u64) {
        if let Some(before) = before.filter(|&before| before < size) {
            self.inodes.if_open(node, |it| it.rises.note(before..size));
        }
    }

    /// For a short read into the page cache, which makes the kernel's size at most this.
    pub(crate) fn note_lowered_size(&self, node: INodeNo, size: u64) {
        self.inodes.announcement(node, |announced| announced.others.insert(size));
        self.inodes.if_open(node, |it| it.rises.note_fall(size));
        self.inodes.size(node, |kept| kept.note_lowered(size));
    }
}
