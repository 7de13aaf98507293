//! Keeps `sendfile` and `splice` out of the page cache, so that only mappings leave pages there.
//!
//! They read through it whatever the mount said at the open, unless the file has `O_DIRECT`, and a refusal
//! would reach the program as `EIO`. So when one of them first asks for pages, the mount sets `O_DIRECT` on the
//! caller's open file, which changes nothing else here. Those first pages are served, and evicted at once if
//! another open file could find them. Where the [`crate::kernel::pages::read_gate`] holds the call, the flag is set before any page is touched.

use std::ops::Range;
use std::os::fd::RawFd;

use fuser::{Errno, FileHandle, INodeNo};

use crate::caller::blocking_pool;
use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::kernel::inodes::file_of;
use crate::kernel::size::refresh::untold;
use crate::ops::io::Loaned;
use crate::volume::{Result, Volume};

impl Volume {
    /// A read for the page cache. The kernel keeps the pages locked until it is answered.
    pub(crate) async fn read_pages(
        &self,
        caller: &Caller,
        (node, file): (INodeNo, FileHandle),
        wanted: Range<u64>,
    ) -> Result<Loaned> {
        self.padding.note(node, None);
        self.keep_near(caller.uid, node).await?;
        let begin_fault = || self.mappings.begin_fault(self.kernel.get(), node, wanted.clone());
        let fault = self.mappings.has(node).then(begin_fault);
        let mut is_diverted = false;
        if let Some(call) = Call::of(caller).await? {
            let divert = |place| self.divert(caller, call.descriptor(place), node);
            match call.number {
                libc::SYS_sendfile => is_diverted = divert(1).await?,
                // A copy to another mount is made by splicing.
                libc::SYS_splice | libc::SYS_copy_file_range => is_diverted = divert(0).await?,
                // Advice to read ahead succeeds whatever the answer.
                libc::SYS_readahead | libc::SYS_fadvise64 => return Err(Errno::EOPNOTSUPP.into()),
                _ => {}
            }
        }
        let length = (wanted.end - wanted.start) as usize;
        // A watch would bring the very notifications that `divert` avoids, so a splice has one only if a mapping needs it.
        let needs_watch = !is_diverted || fault.is_none() && has_mapped(caller, node).await?;
        let read = match fault.or_else(|| needs_watch.then(begin_fault)) {
            Some(fault) => self.read_for_fault(file, fault, length).await?,
            None => self.read(file, wanted.start, length).await?,
        };
        let short_end = Some(wanted.start + read.len() as u64).filter(|&end| end < wanted.end);
        self.padding.note(node, short_end);
        short_end.inspect(|&end| self.note_lowered_size(node, end));
        Ok(read)
    }

    /// For a call that the gate holds. Returns whether it is a splice that will now read plainly.
    pub(crate) async fn divert_early(&self, caller: &Caller, call: Call, node: INodeNo) -> Result<bool> {
        let source = match call.number {
            libc::SYS_sendfile => call.descriptor(1),
            libc::SYS_splice => call.descriptor(0),
            libc::SYS_copy_file_range if !self.is_in_mount(caller, call.descriptor(2)).await? => {
                call.descriptor(0)
            }
            _ => return Ok(false),
        };
        let Some(source) = self.descriptor(caller, source, node).await? else { return Ok(false) };
        let diverted = blocking_pool::require(caller.uid, JOB_TIMEOUT, move || source.set_direct()).await?;
        diverted.map(|()| true).map_err(untold("to keep a splice out of the page cache"))
    }

    /// The eviction queues for the pages' locks. The caller will unlock the pages and take them in one go, or
    /// else ask again. A notification would evict them too, but the kernel would then drop every mode and size
    /// that is on its way, and go by the old ones.
    ///
    /// Returns whether the call is a splice from this node.
    async fn divert(&self, caller: &Caller, source: RawFd, node: INodeNo) -> Result<bool> {
        // A splice from some other file can fault on an argument that lies in a mapping of this one.
        let Some(source) = self.descriptor(caller, source, node).await? else { return Ok(false) };
        // Whoever opens or maps the node from now on empties its page cache by doing so.
        let is_shared = self.inodes.is_shared(node);
        let diverted = blocking_pool::require(caller.uid, JOB_TIMEOUT, move || {
            source.set_direct()?;
            if is_shared { source.queue_eviction() } else { Ok(()) }
        });
        diverted.await?.map(|()| true).map_err(untold("to keep a splice out of the page cache"))
    }
}

/// Whether the caller's process may have a mapping of the file, touched or not.
async fn has_mapped(caller: &Caller, node: INodeNo) -> Result<bool> {
    let Some(thread) = caller.thread else { return Ok(true) };
    blocking_pool::require(caller.uid, JOB_TIMEOUT, move || {
        let (maps, inode) = (std::fs::read(format!("/proc/{}/maps", thread.0)), file_of(node).0.to_string());
        let is_of_file = |line: &str| line.split(' ').nth(4) == Some(&inode);
        maps.map_or(true, |maps| String::from_utf8_lossy(&maps).lines().any(is_of_file))
    })
    .await
}
