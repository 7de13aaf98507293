//! Keeps `sendfile` and `splice` out of the page cache, so that only mappings leave pages there.
//!
//! They read through it whatever the mount said at the open, unless the file has `O_DIRECT`. There they take a page first
//! and the size afterwards, so a size that rises in between makes them give the zeros that pad the last page.
//!
//! So the mount sets `O_DIRECT` on the caller's open file, which changes nothing else here. Where the
//! [`crate::kernel::pages::read_gate`] holds the call, that is done before any page is touched. Elsewhere the mount fails the
//! call's request for pages, and has the call start again before the program sees the error.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::Mutex;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::hold::Stopped;
use crate::caller::last_request::{Caller, Thread};
use crate::caller::syscall::Call;
use crate::failure::Result;
use crate::kernel::size::refresh::untold;
use crate::ops::io::Loaned;
use crate::volume::Volume;

impl Volume {
    /// A read for the page cache. The kernel keeps the pages locked until it is answered.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        caller: &Caller,
        (node, file): (INodeNo, FileHandle),
        wanted: Range<u64>,
    ) -> Result<Loaned> {
        let begin_fault = || self.mappings.begin_fault(self.kernel.get(), node, wanted.clone());
        let fault = self.mappings.has(node).then(begin_fault);
        // A size that rises beside a splice can make it give zeros. So only a read that is surely a fault starts to follow.
        let starts_to_follow = match Call::of(caller).await? {
            // Advice to read ahead succeeds whatever the answer.
            Some(call) if matches!(call.number, libc::SYS_readahead | libc::SYS_fadvise64) => {
                return Err(Errno::EOPNOTSUPP.into());
            }
            // A splice from some other file can fault on an argument that lies in a mapping of this one.
            Some(call) if is_splice(&call) && self.divert(caller, call, node).await? => {
                if self.will_restart(caller, file).await? {
                    return Err(Errno::EIO.into());
                }
                false
            }
            // Nobody can write a program that runs.
            _ if self.mappings.is_followed(node) || self.files.get(file)?.is_running() => false,
            Some(_) => true,
            None => {
                let thread = caller.thread;
                blocking_pool::require(caller.uid, JOB_TIMEOUT, move || thread.is_some_and(Call::is_in_none))
                    .await?
            }
        };
        self.inodes.note_pages(node, None);
        self.gate.exemptions.end(node);
        self.keep_near(caller.uid, node).await?;
        let fault = fault.unwrap_or_else(begin_fault);
        if starts_to_follow {
            self.begin_following(node, wanted.end).await;
        }
        let read = self.read_for_fault(file, fault, (wanted.end - wanted.start) as usize).await?;
        let short_end = Some(wanted.start + read.len() as u64).filter(|&end| end < wanted.end);
        self.inodes.note_pages(node, short_end);
        short_end.inspect(|&end| self.note_lowered_size(node, end));
        Ok(read)
    }

    /// For a call that the gate holds. Returns whether it is a splice that will now read plainly.
    pub(crate) async fn divert_early(&self, caller: &Caller, call: Call, node: INodeNo) -> Result<bool> {
        let is_sent_whole =
            call.number == libc::SYS_copy_file_range && self.is_in_mount(caller, call.descriptor(2)).await?;
        Ok(is_splice(&call) && !is_sent_whole && self.divert(caller, call, node).await?)
    }

    /// Sets `O_DIRECT` on a splice's source. Returns false if that is not this node.
    async fn divert(&self, caller: &Caller, call: Call, node: INodeNo) -> Result<bool> {
        let Some(source) = self.descriptor(caller, call.subject(), node).await? else { return Ok(false) };
        let diverted = blocking_pool::require(caller.uid, JOB_TIMEOUT, move || source.set_direct()).await?;
        diverted.map(|()| true).map_err(untold("to keep a splice out of the page cache"))
    }

    /// Has a splice start again if it fails. Returns false if its caller cannot be held, as under a debugger.
    async fn will_restart(&self, caller: &Caller, file: FileHandle) -> Result<bool> {
        let (thread, held, file) = (caller.thread, self.held_splices.0.clone(), self.files.get(file)?);
        // The kernel asks a second time before it gives up.
        if held.lock().contains(&thread) {
            return Ok(true);
        }
        let restart = move |stopped: Option<&Stopped>| {
            held.lock().remove(&thread);
            stopped.map_or(Ok(()), |stopped| stopped.restart_after(libc::EIO))
        };
        let is_held = self.hold((caller, &file), is_splice, false, restart).await.is_some();
        Ok(is_held && self.held_splices.0.lock().insert(thread))
    }
}

/// The threads whose splices are about to start again.
#[derive(Default)]
pub(crate) struct HeldSplices(Arc<Mutex<HashSet<Option<Thread>>>>);

/// A copy to another mount is made by splicing.
fn is_splice(call: &Call) -> bool {
    matches!(call.number, libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range)
}
