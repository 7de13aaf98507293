//! Brings the kernel's own idea of a file's size up to date.
//!
//! Seeks to the end, copies and asynchronous reads go by that size. A store to the page cache raises it and,
//! unlike a reply with attributes, is never dropped. Only a file's true bytes are ever stored.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo, PollEvents};
use parking_lot::Mutex;
use protocol::guest::Right;
use tokio::time::timeout;

use crate::calls::Call;
use crate::descriptors::Descriptor;
use crate::files::OpenFile;
use crate::isolation;
use crate::trails::Caller;
use crate::volume::{Failure, Result, Volume};

/// How long a seek waits for the file's last byte, which may be in doubt, before it does without.
const LAST_BYTE_PATIENCE: Duration = Duration::from_secs(1);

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
            // `io_uring` cannot be told of a failure: it would poll a few more times, and then go by the old size.
            // So it waits until the servers answer. Any other caller is told that the file is in error.
            while let Err(failure) = self.catch_up_size(caller, &file).await {
                if Call::of(caller).await?.is_some_and(|call| call.is_poll()) || !file.is_only_stalled().await
                {
                    return Err(failure);
                }
            }
        }
        Ok(PollEvents::POLLIN | PollEvents::POLLRDNORM | PollEvents::POLLOUT | PollEvents::POLLWRNORM)
    }

    /// Makes the kernel's size cover every write that has returned, on any node.
    pub(crate) async fn catch_up_size(&self, caller: &Caller, file: &OpenFile) -> Result<()> {
        loop {
            let size = file.handle.measure().await?.size;
            if self.insist_on_size(caller, file, size, self.last_byte(file, size).await?).await? {
                return Ok(());
            }
        }
    }

    /// Prepares for a seek to the end, and returns the size. The kernel drops our reply if it has meanwhile taken
    /// another, perhaps measured earlier, or a store. So its own size must be right already.
    pub(crate) async fn settle_size(&self, caller: &Caller, file: &OpenFile, mut size: u64) -> Result<u64> {
        loop {
            let byte = match self.lower_size(caller, file.node(), size).await? {
                None => self.last_byte(file, size).await?,
                Some(sought) => match timeout(LAST_BYTE_PATIENCE, self.last_byte(file, size)).await {
                    Ok(Err(client::Error::Unwritten(_))) | Err(_) => {
                        return self.refresh_size(caller, sought).await.map(|()| size);
                    }
                    Ok(byte) => byte?,
                },
            };
            if self.insist_on_size(caller, file, size, byte).await? {
                return Ok(size);
            }
            size = file.handle.measure().await?.size;
        }
    }

    /// Sets the kernel's size by a `stat`, which is slower than a store but needs none of the file's bytes.
    async fn refresh_size(&self, caller: &Caller, sought: Descriptor) -> Result<()> {
        let deadline = self.client.servers().options().deadline;
        let refreshed =
            isolation::require(caller.uid, deadline, move || sought.lead().refresh_size()).await?;
        refreshed.map_err(untold("a file's size"))
    }

    /// No message lowers the kernel's size for certain, but a `stat` can be repeated.
    /// Returns the seek's descriptor, if the mount can reach it.
    async fn lower_size(&self, caller: &Caller, node: INodeNo, size: u64) -> Result<Option<Descriptor>> {
        let Some(seek) = Call::of(caller).await?.filter(|call| call.number == libc::SYS_lseek) else {
            return Ok(None);
        };
        let look = || self.descriptor(caller, seek.descriptor(0), node);
        if look().await?.is_none() {
            return Ok(None);
        }
        self.void_replies(node)?;
        let sought = look().await?.ok_or(Errno::EBADF)?;
        if sought.kept.size > size {
            // The `stat` waits for the cluster, as the seek does.
            let deadline = self.client.servers().options().deadline;
            let lowered = isolation::require(caller.uid, deadline, move || sought.lower_size()).await?;
            lowered.map_err(untold("of a truncate"))?;
        }
        Ok(Some(sought))
    }

    /// Has the kernel drop the attributes of every request that it has already made, the seek's own included.
    /// So it is done only if the size can be both lowered and raised without them.
    fn void_replies(&self, node: INodeNo) -> Result<()> {
        const NO_PAGES: i64 = -1;
        let Some(kernel) = self.kernel.get().filter(|_| !self.options.shared_maps) else { return Ok(()) };
        kernel.inval_inode(node, NO_PAGES, 0).map_err(untold("to drop old attributes"))
    }

    /// The byte whose store would raise the kernel's size to `size`. None if the file is empty, or if shared mappings
    /// are allowed, for the store could overwrite a byte of one.
    async fn last_byte(&self, file: &OpenFile, size: u64) -> client::Result<Option<Bytes>> {
        let Some(last) = size.checked_sub(1).filter(|_| !self.options.shared_maps) else { return Ok(None) };
        file.handle.read(last, 1).await.map(Some)
    }

    /// False if a truncate has taken the last byte since the size was measured, so that there is none to store.
    async fn insist_on_size(
        &self,
        caller: &Caller,
        file: &OpenFile,
        size: u64,
        byte: Option<Bytes>,
    ) -> Result<bool> {
        let Some(byte) = byte else { return Ok(true) };
        if byte.is_empty() {
            return Ok(false);
        }
        self.raise_size(caller, file, size - 1, byte).await.map(|()| true)
    }

    /// Makes the kernel's size cover the byte at `last`.
    pub(crate) async fn raise_size(
        &self,
        caller: &Caller,
        file: &OpenFile,
        last: u64,
        byte: Bytes,
    ) -> Result<()> {
        let exposed = self.padding.of(file.node()).filter(|zeros| zeros.start < last);
        if let Some(zeros) = exposed.filter(|_| !self.options.shared_maps) {
            let bytes = file.handle.read(zeros.start, (zeros.end.min(last) - zeros.start) as usize).await?;
            let left = zeros.start + bytes.len() as u64..zeros.end;
            self.store(caller, file.node(), zeros.start, bytes).await?;
            self.padding.shrink(file.node(), &zeros, left);
        }
        let page = rustix::param::page_size() as u64;
        if last.is_multiple_of(page) {
            // The kernel takes a store of all that the last page holds for the whole page, and pads it.
            self.padding.note(file.node(), last + 1..last + page);
        }
        self.store(caller, file.node(), last, byte).await
    }

    async fn store(&self, caller: &Caller, node: INodeNo, offset: u64, bytes: Bytes) -> Result<()> {
        let Some(kernel) = self.kernel.get().cloned() else { return Ok(()) };
        // The store waits for the page, which may be waiting for a read of ours.
        let stored = isolation::notify(caller.uid, move || kernel.store(node, offset, &bytes)).await;
        stored.ok_or(Errno::EIO)?.map_err(untold("a file's size"))
    }
}

/// The request fails, because the kernel would go by an old size or old pages.
pub(crate) fn untold(what: &str) -> impl FnOnce(io::Error) -> Failure {
    move |error| {
        tracing::warn!("a call failed, because the mount cannot tell the kernel {what}: {error}");
        Errno::EIO.into()
    }
}

/// Where the page cache of each open node holds zeros, because the file ended there when it was read. They
/// must be replaced before the size rises past them, or `sendfile` and mappings would take them for data.
/// Every node that has been read into the page cache has an entry, if only an empty one.
#[derive(Default)]
pub(crate) struct Padding(Mutex<HashMap<INodeNo, Range<u64>>>);

impl Padding {
    pub(crate) fn note(&self, node: INodeNo, zeros: Range<u64>) {
        let mut nodes = self.0.lock();
        let known = nodes.entry(node).or_default();
        if !zeros.is_empty() {
            *known = zeros;
        }
    }

    pub(crate) fn may_have_pages(&self, node: INodeNo) -> bool {
        self.0.lock().contains_key(&node)
    }

    /// The next open empties the page cache, so a node's padding matters only until its last close.
    pub(crate) fn forget_if(&self, node: INodeNo, is_closed: impl FnOnce() -> bool) {
        let mut nodes = self.0.lock();
        if is_closed() {
            nodes.remove(&node);
        }
    }

    fn of(&self, node: INodeNo) -> Option<Range<u64>> {
        self.0.lock().get(&node).filter(|zeros| !zeros.is_empty()).cloned()
    }

    /// Does nothing if other padding has been noted meanwhile.
    fn shrink(&self, node: INodeNo, from: &Range<u64>, to: Range<u64>) {
        if let Some(zeros) = self.0.lock().get_mut(&node).filter(|zeros| *zeros == from) {
            *zeros = to;
        }
    }
}
