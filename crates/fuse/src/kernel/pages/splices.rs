//! Keeps `sendfile` and `splice` out of the page cache, so that only mappings leave pages there.
//!
//! They read through it whatever the mount said at the open, unless the file has `O_DIRECT`. There they take a page first
//! and the size afterwards, so a size that rises in between makes them give the zeros that pad the last page.
//!
//! So the mount sets `O_DIRECT` on the caller's open file, which changes nothing else here. Where the
//! [`crate::kernel::pages::read_gate`] holds the call, that is done before any page is touched. Elsewhere the mount fails the
//! call's request for pages, and has the call start again before the program sees the error.

use std::collections::HashSet;
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::Descriptor;
use crate::caller::hold::{Stopped, hold};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::Result;
use crate::kernel::connection::Connection;
use crate::kernel::notices::untold;
use crate::kernel::open_files::OpenFile;

pub(crate) struct Splices {
    pub connection: Arc<Connection>,
    /// The threads whose splices are about to start again.
    pub held: Arc<Mutex<HashSet<Option<Thread>>>>,
}

impl Splices {
    /// For a call that the gate holds. Returns whether it is a splice that will now read plainly.
    pub(crate) async fn divert_early(&self, caller: &Caller, call: Call, node: INodeNo) -> Result<bool> {
        let is_in_mount = |target: Descriptor| self.connection.device.get() == Some(&target.kept.device);
        let is_sent_whole = call.number == libc::SYS_copy_file_range
            && Descriptor::of(caller, call.descriptor(2)).await?.is_some_and(is_in_mount);
        Ok(call.is_copy() && !is_sent_whole && self.divert(caller, call, node).await?)
    }

    /// Sets `O_DIRECT` on a splice's source. Returns false if that is not this node.
    pub(crate) async fn divert(&self, caller: &Caller, call: Call, node: INodeNo) -> Result<bool> {
        let Some(source) = self.connection.descriptor(caller, call.subject(), node).await? else {
            return Ok(false);
        };
        let diverted = blocking_pool::require(caller.uid, JOB_TIMEOUT, move || source.set_direct()).await?;
        diverted.map(|()| true).map_err(untold("to keep a splice out of the page cache"))
    }

    /// Has a splice start again if it fails. Returns false if its caller cannot be held, as under a debugger.
    pub(crate) async fn will_restart(&self, caller: &Caller, file: &OpenFile) -> Result<bool> {
        let (thread, held, file) = (caller.thread, self.held.clone(), self.connection.locate(file.node()));
        // The kernel asks a second time before it gives up.
        if held.lock().contains(&thread) {
            return Ok(true);
        }
        let restart = move |stopped: Option<&Stopped>| {
            held.lock().remove(&thread);
            stopped.map_or(Ok(()), |stopped| stopped.restart_after(libc::EIO))
        };
        let is_held = hold((caller, file), Call::is_copy, false, restart).await.is_some();
        Ok(is_held && self.held.lock().insert(thread))
    }
}
