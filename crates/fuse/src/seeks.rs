//! Seeks for data and holes, the only ones whose outcome the mount decides.
//!
//! The kernel holds an open file's position locked until such a seek is answered. So a guest can use one to compare
//! and move the position in one step, for which there is no system call: see [`Shift`].

use std::fs::{self, File};
use std::os::fd::RawFd;

use fuser::{Errno, FileHandle, Whence};
use protocol::guest::Shift;

use crate::isolation::{self, JOB_TIMEOUT, OPTIONAL_JOB_TIMEOUT};
use crate::trails::{Caller, Step, Thread};
use crate::volume::{Result, Volume};

impl Volume {
    /// Returns the new position. Every file counts as dense.
    pub(crate) async fn seek(
        &self,
        caller: &Caller,
        file: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        if offset == Shift::CUE as u64 {
            return shifted(caller).await.ok_or(Errno::ENXIO.into());
        }
        let file = self.files.get(file)?;
        let size = file.handle.measure().await?.size;
        self.settle_size(caller, &file, size).await?;
        match whence {
            _ if offset >= size => Err(Errno::ENXIO.into()),
            Whence::Data => Ok(offset),
            Whence::Hole => Ok(size),
        }
    }
}

/// Where the shift that the caller has just proposed leads, if the position is where that starts.
async fn shifted(caller: &Caller) -> Option<u64> {
    let (Step::Proposed(shift), _) = caller.previous? else { return None };
    let thread = caller.thread?;
    let position =
        isolation::run(caller.uid, OPTIONAL_JOB_TIMEOUT, move || position(thread, shift.descriptor));
    (position.await?? == shift.from).then_some(shift.to)
}

/// Not from outside the caller's process namespace, nor as another user without the right to trace.
pub(crate) async fn can_see_positions(caller: &Caller) -> bool {
    let Some(thread) = caller.thread else { return false };
    let look = move || File::open(format!("/proc/{}/fdinfo", thread.0)).is_ok();
    isolation::run(caller.uid, JOB_TIMEOUT, look).await == Some(true)
}

/// The kernel does not send it with a seek, but shows it without waiting for its lock. The caller
/// chooses the number, though, and some other kinds of descriptor can block.
pub(crate) fn position(thread: Thread, descriptor: RawFd) -> Option<u64> {
    let shown = fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", thread.0)).ok()?;
    shown.lines().find_map(|line| line.strip_prefix("pos:")?.trim().parse().ok())
}
