//! Lets a run of `copy_file_range` calls go on to a file's true end, while another node appends to it.
//!
//! The kernel cuts a copy that starts at its size to nothing, and the [`crate::kernel::pages::read_gate`] can then only refuse it. So when a
//! copy reaches that size, the mount makes it one byte more than the file's. The next call then comes to the mount, which
//! gives it whatever there is. To the kernel, it is as if another node had cut one byte off. Any `stat` or lookup undoes it.

use std::time::Instant;

use fuser::INodeNo;
use layout::MAX_FILE_SIZE;
use parking_lot::Mutex;
use protocol::guest::Right;

use crate::caller::last_request::{Caller, Step, Thread};
use crate::ops::open::OpenFile;
use crate::volume::{Result, Volume};

/// The threads that may be in a seek to the end of an open file.
#[derive(Default)]
pub(crate) struct Seekers(Mutex<Vec<Option<Thread>>>);

impl Volume {
    /// Like [`Self::catch_up_size`], for a copy that may end at the kernel's size.
    pub(crate) async fn make_way_for_copy(&self, caller: &Caller, file: &OpenFile) -> Result<()> {
        let node = file.node();
        // A seek that begins from now on waits for this, and then lowers the size.
        let (_raising, began) = (self.raises.begin(node), Instant::now());
        let size = file.handle.measure().await?.size;
        self.announcements.note_measured(node, size, began);
        let may_overstate = self.gate.is_on() && caller.thread.is_some() && self.is_size_unused(node);
        self.raise_size(caller, node, (size + u64::from(may_overstate)).min(MAX_FILE_SIZE)).await
    }

    /// The kernel reads its size after the mount's answer to a seek, at any time until that thread's next request.
    pub(crate) fn note_seek(&self, caller: &Caller, file: &OpenFile) {
        let mut seekers = file.seekers.0.lock();
        seekers.retain(|&seeker| seeker != caller.thread && self.may_be_seeking(seeker));
        seekers.push(caller.thread);
        self.trails.leave(caller, Step::Sought);
    }

    fn may_be_seeking(&self, thread: Option<Thread>) -> bool {
        thread.is_none_or(|thread| matches!(self.trails.last(thread), Some(Step::Sought)))
    }

    /// Appends, seeks to the end and the page cache all go by the kernel's size.
    fn is_size_unused(&self, node: INodeNo) -> bool {
        let is_sought = |file: &OpenFile| file.seekers.0.lock().iter().any(|&it| self.may_be_seeking(it));
        !self.padding.may_have_pages(node)
            && !self.files.of(node).iter().any(|file| file.allows(Right::Write) || is_sought(file))
    }
}
