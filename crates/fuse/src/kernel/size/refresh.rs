//! Brings the kernel's own idea of a file's size up to date.
//!
//! Seeks to the end, copies and asynchronous reads go by that size. A store to the page cache raises it and,
//! unlike a reply with attributes, is never dropped. The mount's stores carry no bytes: see [`grow`].

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo, PollEvents};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use protocol::guest::Right;
use tokio::sync::watch;

use crate::caller::apart::{apart, finish};
use crate::caller::blocking_pool;
use crate::caller::descriptors::{Kept, Lead};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failure::{Failure, Result};
use crate::kernel::aliases::SPECIMEN;
use crate::kernel::inodes::Inodes;
use crate::kernel::size::state::{FAR, KernelSize};
use crate::ops::open::OpenFile;
use crate::volume::Volume;

/// How long a poll waits before it tries again to tell the kernel a size.
const REMEASURE_DELAY: Duration = Duration::from_millis(100);

/// The length of an eviction that has no end.
const TO_THE_END: i64 = 0;

const READY: PollEvents =
    PollEvents::POLLIN.union(PollEvents::POLLRDNORM).union(PollEvents::POLLOUT).union(PollEvents::POLLWRNORM);

impl Volume {
    /// A file is always ready. But `io_uring` polls before each read, and that is the mount's only chance to
    /// act: the kernel answers a read that starts beyond its size by itself.
    pub(crate) async fn poll(
        &self,
        caller: &Caller,
        file: FileHandle,
        wanted: PollEvents,
    ) -> Result<PollEvents> {
        let file = self.files.get(file)?;
        // A write through `io_uring` may have `RWF_APPEND`, and then goes to the kernel's size.
        let may_append = wanted.contains(PollEvents::POLLOUT) && file.allows(Right::Write);
        if (wanted.contains(PollEvents::POLLIN) && file.allows(Right::Read))
            || (may_append && !Call::of(caller).await?.is_some_and(|call| call.is_poll()))
        {
            let is_plain =
                async { Ok::<_, Failure>(Call::of(caller).await?.is_some_and(|call| call.is_poll())) };
            if self.is_surely_far(file.node()) || !is_plain.await? && self.want_far(caller, file.node()).await
            {
                return Ok(READY);
            }
            // `io_uring` cannot be told of a failure: it would poll a few more times, and then go by the old size.
            // So it waits until the servers answer. Any other caller is told that the file is in error.
            while let Err(failure) = self.catch_up_size(caller, &file).await {
                if Call::of(caller).await?.is_some_and(|call| call.is_poll()) || !file.is_only_stalled().await
                {
                    return Err(failure);
                }
                tokio::time::sleep(REMEASURE_DELAY).await;
            }
        }
        Ok(READY)
    }

    /// Makes the kernel's size cover every write that has returned, on any node. Returns the file's size.
    pub(crate) async fn catch_up_size(&self, caller: &Caller, file: &OpenFile) -> Result<u64> {
        let (_raising, began) = (self.raises.begin(file.node()), Instant::now());
        let size = file.handle.measure().await?.size;
        self.inodes.note_measured(file.node(), size, began);
        self.raise_size(caller, file.node(), size).await.map(|()| size)
    }

    /// For a copy that may end at the kernel's size. The kernel would cut the next one to nothing.
    pub(crate) async fn make_way_for_copy(self: &Arc<Self>, caller: &Caller, file: &OpenFile) -> Result<()> {
        let node = file.node();
        let Some(near) = self.inodes.size(node, |size| size.far().is_none().then(|| size.likely())).flatten()
        else {
            return Ok(());
        };
        // Until the file has been measured, another thread's copy may have been cut off anywhere.
        self.note_rise(node, near, FAR);
        self.want_far_source(caller, node).await;
        let size = self.catch_up_size(caller, file).await?;
        self.inodes.if_open(node, |it| it.rises.limit(size));
        self.inodes.if_open(node, |it| it.rises.note_told(caller.thread, size));
        Ok(())
    }

    /// Prepares for a seek to the end. The kernel drops our reply if it has meanwhile taken another, perhaps measured
    /// earlier, or a store. So its own size must be right already.
    pub(crate) async fn settle_size(&self, caller: &Caller, file: &OpenFile, size: u64) -> Result<()> {
        file.handle.check_end(size).await?;
        let node = file.node();
        self.raises.outlast(node).await;
        self.void_replies(node)?;
        // No message lowers the kernel's size for certain, but a `stat` can be repeated.
        let sought = self.reach(caller, node).await?;
        if sought.kept.size > size {
            // The `stat` waits for the cluster, as the seek does.
            let deadline = self.client.servers().options().deadline;
            let lowered = blocking_pool::require(caller.uid, deadline, move || sought.lower_size()).await?;
            lowered.map_err(untold("of a truncate"))?;
        }
        self.inodes.size(node, KernelSize::note_fallen);
        self.raise_size(caller, node, size).await
    }

    /// A way to the kernel's inode. The caller's own descriptor is the shortest.
    pub(super) async fn reach(&self, caller: &Caller, node: INodeNo) -> Result<Lead> {
        if let Some(call) = Call::of(caller).await?
            && let Some(descriptor) = self.descriptor(caller, call.descriptor(0), node).await?
        {
            return Ok(descriptor.lead());
        }
        self.lead_by_node(caller.uid, node).await?.ok_or(Errno::ESTALE.into())
    }

    /// Has the kernel drop the attributes of every request that it has already made, the seek's own included.
    /// So the seek must then fail unless the size is made right without them.
    pub(crate) fn void_replies(&self, node: INodeNo) -> Result<()> {
        const NO_PAGES: i64 = -1;
        let Some(kernel) = self.kernel.get() else { return Ok(()) };
        kernel.inval_inode(node, NO_PAGES, 0).map_err(untold("to drop old attributes"))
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
        let (Some(kernel), Some(connection)) = (self.kernel.get().cloned(), self.connection.get().cloned())
        else {
            return Ok(());
        };
        if self.stores_raise_sizes.get() == Some(&false) {
            return Err(untold("a file's size")(io::Error::other("this kernel is not supported")));
        }
        let note = |kept: &mut KernelSize| {
            let before = kept.likely();
            (!kept.is_surely_far() || size >= FAR).then(|| (kept.note_raised(size), before).1)
        };
        let Some(before) = self.inodes.size(node, note).flatten() else { return Ok(()) };
        self.note_rise(node, before, size);
        let pages = self.inodes.padding(node);
        let exposed = pages.zeros.filter(|&start| start < size);
        let raising = self.inodes.note_raise(node, size);
        let raise = move || {
            let _held = (raising, admission);
            exposed.map_or(Ok(()), |start| kernel.inval_inode(node, start as i64, TO_THE_END))?;
            grow(&connection, node, size)
        };
        // Both steps wait for pages, which may be waiting for a read of ours.
        blocking_pool::notify(caller.uid, raise).await.ok_or(Errno::EIO)?.map_err(untold("a file's size"))?;
        self.inodes.if_open(node, |it| it.rises.note_told(caller.thread, size));
        self.inodes.update_padding(
            node,
            pages,
            Padding { zeros: pages.zeros.filter(|_| exposed.is_none()), ..pages },
        );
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

    /// Finds out whether [`grow`] works on this kernel. This waits for the cluster.
    pub(crate) fn try_raising(&self) -> io::Result<()> {
        let connection = self.connection.get().ok_or(io::ErrorKind::NotConnected)?;
        let ((pinned, is_pinned), (grown, is_grown)) = (mpsc::channel(), mpsc::channel());
        let alias = self.alias(SPECIMEN);
        let look = apart(move || {
            alias.pinned(|path| {
                pinned.send(()).map_err(io::Error::other)?;
                is_grown.recv().map_err(io::Error::other)?;
                Kept::at(path)
            })
        })?;
        if is_pinned.recv().is_ok() {
            grow(connection, SPECIMEN, 1)?;
            let _ = grown.send(());
        }
        let has_risen = finish(look)?.size == 1;
        if !*self.stores_raise_sizes.get_or_init(|| has_risen) {
            tracing::error!(
                "seeks to the end, copies and asynchronous reads will fail, because the mount cannot raise a file's size \
                 in this kernel; use another version of Linux"
            );
        }
        Ok(())
    }

    /// Empties a node's page cache.
    pub(crate) async fn evict_pages(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        // An eviction that came during the caller's read could leave the kernel with too large a size.
        OptionFuture::from(self.mappings.evict_all(node)).await;
        let pages = self.inodes.padding(node);
        let Some(kernel) = self.kernel.get().cloned().filter(|_| pages.are_cached) else { return Ok(()) };
        let evicted =
            blocking_pool::notify(caller.uid, move || kernel.inval_inode(node, 0, TO_THE_END)).await;
        evicted.ok_or(Errno::EIO)?.map_err(untold("to drop old pages"))?;
        self.inodes.update_padding(node, pages, Padding { are_cached: false, zeros: None, ..pages });
        Ok(())
    }
}

/// The sizes that are being measured, to raise the kernel's. One from before a truncate would undo a seek's lowering.
#[derive(Default)]
pub(crate) struct Raises(Mutex<Vec<(INodeNo, watch::Receiver<()>)>>);

impl Raises {
    /// It lasts until the result is dropped.
    pub(crate) fn begin(&self, node: INodeNo) -> watch::Sender<()> {
        let (end, ended) = watch::channel(());
        let mut raises = self.0.lock();
        raises.retain(|(_, ended)| ended.has_changed().is_ok());
        raises.push((node, ended));
        end
    }

    /// Waits for those that have begun.
    pub(crate) async fn outlast(&self, node: INodeNo) {
        let begun = Vec::from_iter(self.0.lock().iter().filter(|(other, _)| *other == node).cloned());
        for (_, mut ended) in begun {
            // Nothing is ever sent, so the only change is the end.
            let _ = ended.changed().await;
        }
    }
}

/// Raises the kernel's size by a store of the file's last bytes that fails.
///
/// `fuse_notify_store` raises the size first, and only then copies the bytes. This store's byte is at an address that is
/// not mapped, so the page cache stays as it was. The true byte could be in doubt, or be changed in a shared mapping.
///
/// The store waits for its first page, and leaves it in the cache, empty. Below a far size each thread has a secret page for
/// that, which no program can keep locked, and which serves for the next 512 MiB.
#[allow(unsafe_code, reason = "no slice can name memory that is not there")]
pub(crate) fn grow(connection: &OwnedFd, node: INodeNo, size: u64) -> io::Result<()> {
    const FUSE_NOTIFY_STORE: u32 = 4;
    /// A `fuse_out_header`, and a `fuse_notify_store_out`.
    #[repr(C)]
    struct Store {
        length: u32,
        code: u32,
        request: u64,
        node: u64,
        offset: u64,
        bytes: u32,
        padding: u32,
    }

    const STEP: u64 = 1 << 29;
    thread_local!(static SECRET: u64 = RandomState::new().hash_one(()) % STEP);

    let Some(last) = size.checked_sub(1) else { return Ok(()) };
    let offset = if size < FAR { last } else { last / STEP * STEP - SECRET.with(u64::clone) };
    let bytes = (size - offset) as u32;
    let (length, code) = (size_of::<Store>() as u32 + bytes, FUSE_NOTIFY_STORE);
    let mut store = Store { length, code, request: 0, node: node.0, offset, bytes, padding: 0 };
    let parts = [
        libc::iovec { iov_base: (&raw mut store).cast(), iov_len: size_of::<Store>() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: bytes as usize },
    ];
    // SAFETY: only the kernel follows the pointers, and it only reads.
    let written = unsafe { libc::writev(connection.as_raw_fd(), parts.as_ptr(), 2) };
    match (written < 0).then(io::Error::last_os_error) {
        // The kernel may have forgotten the node, and its size with it.
        Some(error) if !matches!(error.raw_os_error(), Some(libc::EFAULT | libc::ENOENT)) => Err(error),
        _ => Ok(()),
    }
}

/// The request fails, because the kernel would go by an old size or old pages.
pub(crate) fn untold(what: &str) -> impl FnOnce(io::Error) -> Failure {
    move |error| {
        tracing::warn!("a call failed, because the mount cannot tell the kernel {what}: {error}");
        Errno::EIO.into()
    }
}

/// Where a node's page cache holds zeros, because the file ended there when it was read. They must be evicted before the
/// size rises past them, or `sendfile` and mappings would take them for data.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Padding {
    are_cached: bool,
    /// Where the zeros start.
    pub zeros: Option<u64>,
    /// Counts the notes, because an eviction covers only the reads that came before it.
    notes: u64,
}

impl Inodes {
    /// Takes note of a read for the page cache, and of where it ended if it was short.
    pub(crate) fn note_pages(&self, node: INodeNo, end: Option<u64>) {
        self.if_open(node, |open| {
            let Padding { zeros, notes, .. } = open.padding.unwrap_or_default();
            let zeros = zeros.into_iter().chain(end).min();
            open.padding = Some(Padding { are_cached: true, zeros, notes: notes + 1 });
        });
    }

    pub(crate) fn may_have_pages(&self, node: INodeNo) -> bool {
        self.if_open(node, |open| open.padding.is_some()) == Some(true)
    }

    fn padding(&self, node: INodeNo) -> Padding {
        self.if_open(node, |open| open.padding).flatten().unwrap_or_default()
    }

    /// Does nothing if a read has been noted meanwhile.
    fn update_padding(&self, node: INodeNo, from: Padding, to: Padding) {
        self.if_open(node, |open| open.padding = open.padding.map(|now| if now == from { to } else { now }));
    }
}
