//! Seeks for data and holes, the only ones whose outcome the mount decides.
//!
//! The kernel holds an open file's position locked until such a seek is answered. So a guest can use one to compare
//! and move the position in one step, for which there is no system call: see [`Shift`] and [`AfterAppend`].

use std::fs::File;
use std::path::Path;

use client::Sought;
use fuser::{Errno, FileHandle, Whence};
use protocol::guest::{AfterAppend, Right, Shift};
use rustix::fs::SeekFrom;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT, OPTIONAL_JOB_TIMEOUT};
use crate::caller::hold::{Stopped, hold};
use crate::caller::last_request::{Caller, Step};
use crate::caller::syscall::{Call, is_our_proc};
use crate::failure::Result;
use crate::kernel::open_files::OpenFile;
use crate::volume::Volume;

impl Volume {
    /// Call it before answering an append that has drifted. The kernel sets the position from its own offset, and no reply
    /// can change that. So the mount holds the caller, and makes the seek that the preload library would.
    pub(crate) async fn correct_position(&self, caller: &Caller, file: &OpenFile) {
        let seek = |stopped: Option<&Stopped>| {
            let Some((stopped, Ok(file))) = stopped.map(|it| (it, it.file())) else { return Ok(()) };
            match rustix::fs::seek(file, SeekFrom::Data(AfterAppend::CUE)) {
                Err(aborted @ (rustix::io::Errno::NOTCONN | rustix::io::Errno::CONNABORTED)) => {
                    stopped.change_result(|_| (-aborted.raw_os_error()).into())
                }
                // It also fails if another thread has closed the file or moved its position, which leaves nothing to correct.
                _ => Ok(()),
            }
        };
        hold((caller, self.connection.locate(file.node())), Call::writes_at_position, true, seek).await;
    }

    /// Returns the new position.
    pub(crate) async fn seek(
        &self,
        caller: &Caller,
        file: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        let file = self.files.opens.get(file)?;
        if offset == Shift::CUE as u64 {
            return shifted(caller, &file).await.ok_or(Errno::ENXIO.into());
        }
        if offset == AfterAppend::CUE {
            return end_of_append(caller, &file).await.ok_or(Errno::ENXIO.into());
        }
        let sought = match whence {
            Whence::Data => Sought::Data,
            Whence::Hole => Sought::Hole,
        };
        // Asked first, because a page may be written back, and its mapping end, after the servers have answered.
        let is_dense = self.files.may_have_dirty_pages(file.node());
        let (size, found) = file.handle.seek(sought, offset).await?;
        // A copy often follows.
        self.files.raise_size(caller, file.node(), size).await?;
        match sought {
            _ if offset >= size => Err(Errno::ENXIO.into()),
            Sought::Data if is_dense => Ok(offset),
            Sought::Hole if is_dense => Ok(size),
            Sought::Data if found == size => Err(Errno::ENXIO.into()),
            Sought::Data | Sought::Hole => Ok(found),
        }
    }
}

/// Where the shift that the caller has just proposed leads, if the position is where that starts.
async fn shifted(caller: &Caller, file: &OpenFile) -> Option<u64> {
    let (step @ (Step::Proposed(shift) | Step::Claimed(shift)), _) = caller.previous? else { return None };
    let thread = caller.thread?;
    let position =
        blocking_pool::run(caller.uid, OPTIONAL_JOB_TIMEOUT, move || thread.position(shift.descriptor));
    let claim = || !file.position.is_held() && file.claims.claim(thread, shift.from..shift.to);
    (position.await?? == shift.from && (matches!(step, Step::Proposed(_)) || claim())).then_some(shift.to)
}

/// Whether a guest may make a call at the file position. The mount cannot see that from outside the caller's process
/// namespace, nor as another user without the right to trace. A write must also be able to [claim](crate::kernel::claims).
pub(crate) async fn may_shift(caller: &Caller, file: &OpenFile, right: Right) -> bool {
    let sibling = match right {
        Right::Read => caller.thread,
        Right::Write => file.opener.filter(|_| file.claims.is_available()),
    };
    let Some((thread, sibling)) = caller.thread.zip(sibling) else { return false };
    let look = move || {
        let is_same_process = Path::new(&format!("/proc/{}/task/{}", thread.0, sibling.0)).exists();
        is_our_proc() && is_same_process && File::open(format!("/proc/{}/fdinfo", thread.0)).is_ok()
    };
    blocking_pool::run(caller.uid, JOB_TIMEOUT, look).await == Some(true)
}

/// The true end, unless someone who shares the position is seen to have moved it since.
async fn end_of_append(caller: &Caller, file: &OpenFile) -> Option<u64> {
    let (from, to) = file.drift.take()?;
    let (Some(thread), Ok(Some(seek))) = (caller.thread, Call::of(caller).await) else { return Some(to) };
    let look = move || thread.position(seek.descriptor(0));
    let position = blocking_pool::run(caller.uid, JOB_TIMEOUT, look).await.flatten();
    position.is_none_or(|position| position == from).then_some(to)
}
