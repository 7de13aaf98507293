//! Tells an `ftruncate` from the truncate with which the kernel undoes a failed asynchronous write.
//!
//! That *rollback* cuts the file to the size that the kernel keeps, and so erases what other nodes have written since.
//! The two requests are alike to the bit, and the write may have failed before the mount heard of it. So a truncate
//! through a descriptor is refused unless there is proof that a program asked for it. There are two kinds:
//!
//! - `/proc` shows the caller in `ftruncate`, of this file and to this size.
//! - The kernel has *announced* it. Before each truncate that a program asks for, the kernel probes the file for
//!   capabilities. If the mount cannot see the caller's system call, it claims that there are some. The kernel then
//!   takes the inode's lock, asks for their removal, and sends the change while it still holds that lock.
//!
//! The probe alone would prove nothing, because a program can ask the same question, and the call may yet fail.
//! An `O_TRUNC` open is the one call whose removal no change follows, so the mount discounts it.

use std::collections::HashMap;
use std::mem;

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;

use crate::calls::Call;
use crate::trails::{Caller, Step};
use crate::volume::{Result, Volume};

pub(crate) const CAPABILITIES: &[u8] = b"security.capability";

/// What each open node has been told by callers that have no thread id, and so leave no trail.
#[derive(Default)]
pub(crate) struct Announcements(Mutex<HashMap<INodeNo, Announced>>);

#[derive(Default)]
struct Announced {
    /// The `O_TRUNC` opens whose removals are yet to come.
    truncating_opens: usize,
    change: bool,
}

impl Announcements {
    pub(crate) fn forget_if(&self, node: INodeNo, is_closed: impl FnOnce() -> bool) {
        let mut nodes = self.0.lock();
        if nodes.contains_key(&node) && is_closed() {
            nodes.remove(&node);
        }
    }

    /// Uses up the announcement of a change, and returns whether there was one.
    pub(crate) fn take(&self, caller: &Caller, node: INodeNo) -> bool {
        match caller.thread {
            Some(_) => matches!(caller.previous, Some((Step::Announced(announced), _)) if announced == node),
            None => self.0.lock().get_mut(&node).is_some_and(|announced| mem::take(&mut announced.change)),
        }
    }
}

impl Volume {
    pub(crate) fn note_truncating_open(&self, caller: &Caller, node: INodeNo) {
        match caller.thread {
            Some(_) => self.trails.leave(caller, Step::OpenedTruncated),
            None => self.announcements.0.lock().entry(node).or_default().truncating_opens += 1,
        }
    }

    /// The kernel asks only for the length. A program that is told one comes back with `room`, and finds nothing.
    pub(crate) async fn probe_capabilities(
        &self,
        caller: &Caller,
        node: INodeNo,
        room: u32,
    ) -> Result<Vec<u8>> {
        if matches!(caller.previous, Some((Step::OpenedTruncated, _))) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        // The kernel ignores an error here, so a look that fails counts as one that is not allowed.
        let call = Call::of(caller).await.ok().flatten();
        if room == 0 && call.is_none_or(|call| call.number == libc::SYS_io_uring_enter) {
            self.prepare_unseen_resize(caller, node).await;
        }
        match call {
            Some(call) if call.needs_no_announcement() => self.prepare_resize(caller, call, node).await,
            _ if !self.lanes.is_open(node) => {}
            _ if room == 0 => return Ok(vec![0]),
            _ => return Err(Errno::ENODATA.into()),
        }
        Err(Errno::EOPNOTSUPP.into())
    }

    pub(crate) fn note_removal_of_capabilities(&self, caller: &Caller, node: INodeNo) {
        if caller.thread.is_some() {
            return self.trails.leave(caller, Step::Announced(node));
        }
        let mut nodes = self.announcements.0.lock();
        if self.lanes.is_open(node) {
            let announced = nodes.entry(node).or_default();
            announced.change = announced.truncating_opens == 0;
            announced.truncating_opens = announced.truncating_opens.saturating_sub(1);
        }
    }

    /// Fails unless a program asked for this truncate through a descriptor.
    pub(crate) async fn refuse_rollback(
        &self,
        caller: &Caller,
        node: INodeNo,
        size: u64,
        is_announced: bool,
    ) -> Result<()> {
        let is_wanted = match Call::of(caller).await? {
            Some(call) if call.number == libc::SYS_ftruncate => {
                call.argument(1) == size && !self.is_elsewhere(caller, call, node).await?
            }
            Some(call) if call.number == libc::SYS_io_submit => false,
            _ => is_announced,
        };
        if !is_wanted {
            tracing::warn!("refused to let the kernel truncate a file to undo a failed write");
            return Err(Errno::EIO.into());
        }
        Ok(())
    }
}

impl Call {
    /// Other calls can truncate too: one through `io_uring`, or whichever a process was in when it began to dump core.
    fn needs_no_announcement(&self) -> bool {
        use libc::{SYS_copy_file_range, SYS_fgetxattr, SYS_getxattr, SYS_lgetxattr};
        self.is_resize()
            || [SYS_copy_file_range, SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr].contains(&self.number)
    }
}
