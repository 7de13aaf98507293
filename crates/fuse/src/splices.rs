//! Keeps `sendfile` and `splice` out of the page cache, so that only mappings leave pages there.
//!
//! They read through it whatever the mount said at the open, unless the file has `O_DIRECT`, and a refusal
//! would reach the program as `EIO`. So when one of them first asks for pages, the mount sets `O_DIRECT` on the
//! caller's open file, which changes nothing else here. Those first pages are served, and evicted at once if
//! another open file could find them. Where the [`crate::gate`] holds the call, the flag is set before any page is touched.

use std::ops::Range;
use std::os::fd::RawFd;

use fuser::{Errno, FileHandle, INodeNo};

use crate::calls::Call;
use crate::data::Loaned;
use crate::isolation::{self, JOB_TIMEOUT};
use crate::sizes::untold;
use crate::trails::Caller;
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
        if let Some(call) = Call::of(caller).await? {
            let divert = |place| self.divert(caller, call.descriptor(place), node);
            match call.number {
                libc::SYS_sendfile => divert(1).await?,
                // A copy to another mount is made by splicing.
                libc::SYS_splice | libc::SYS_copy_file_range => divert(0).await?,
                // Advice to read ahead succeeds whatever the answer.
                libc::SYS_readahead | libc::SYS_fadvise64 => return Err(Errno::EOPNOTSUPP.into()),
                _ => {}
            }
        }
        let read = self.read(file, wanted.start, (wanted.end - wanted.start) as usize).await?;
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
        let diverted = isolation::require(caller.uid, JOB_TIMEOUT, move || source.set_direct()).await?;
        diverted.map(|()| true).map_err(untold("to keep a splice out of the page cache"))
    }

    /// The eviction queues for the pages' locks. The caller will unlock the pages and take them in one go, or
    /// else ask again. A notification would evict them too, but the kernel would then drop every mode and size
    /// that is on its way, and go by the old ones.
    async fn divert(&self, caller: &Caller, source: RawFd, node: INodeNo) -> Result<()> {
        // A splice from some other file can fault on an argument that lies in a mapping of this one.
        let Some(source) = self.descriptor(caller, source, node).await? else { return Ok(()) };
        // Whoever opens the node from now on empties its page cache by doing so.
        let is_shared = self.lanes.is_shared(node);
        let diverted = isolation::require(caller.uid, JOB_TIMEOUT, move || {
            source.set_direct()?;
            if is_shared { source.queue_eviction() } else { Ok(()) }
        });
        diverted.await?.map_err(untold("to keep a splice out of the page cache"))
    }
}
