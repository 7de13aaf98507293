//! Seeks for data and holes, the only ones whose outcome the mount decides.
//!
//! The kernel holds an open file's position locked until such a seek is answered. So a guest can use one to compare
//! and move the position in one step, for which there is no system call: see [`Shift`] and [`AfterAppend`].

use std::fs::{self, File};
use std::os::fd::RawFd;

use client::Sought;
use fuser::{Errno, FileHandle, INodeNo, Whence};
use parking_lot::Mutex;
use protocol::guest::{AfterAppend, Shift};
use rustix::fs::SeekFrom;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT, OPTIONAL_JOB_TIMEOUT};
use crate::caller::hold::Stopped;
use crate::caller::last_request::{Caller, Step, Thread};
use crate::caller::syscall::Call;
use crate::failure::Result;
use crate::ops::open::OpenFile;
use crate::volume::Volume;

/// Where the kernel thinks that an open file's last append ended, and where it did end. None if the two agree.
#[derive(Default)]
pub(crate) struct Drift(Mutex<Option<(u64, u64)>>);

impl Drift {
    /// For an append that the kernel has sent for `offset`, and that went to `place`.
    pub(crate) fn note(&self, offset: u64, place: u64, length: usize) {
        *self.0.lock() = (offset != place).then_some((offset + length as u64, place + length as u64));
    }

    pub(crate) fn exists(&self) -> bool {
        self.0.lock().is_some()
    }

    /// The true end, unless someone who shares the position is seen to have moved it since.
    async fn take(&self, caller: &Caller) -> Option<u64> {
        let (from, to) = self.0.lock().take()?;
        let (Some(thread), Ok(Some(seek))) = (caller.thread, Call::of(caller).await) else { return Some(to) };
        let look = move || position(thread, seek.descriptor(0));
        let position = blocking_pool::run(caller.uid, JOB_TIMEOUT, look).await.flatten();
        position.is_none_or(|position| position == from).then_some(to)
    }
}

impl Volume {
    /// Call it before answering an append that has drifted. The kernel sets the position from its own offset, and no reply
    /// can change that. So the mount holds the caller, and makes the seek that the preload library would.
    pub(crate) async fn correct_position(&self, caller: &Caller, file: &OpenFile) {
        let seek = |stopped: Option<&Stopped>| {
            let Some(Ok(file)) = stopped.map(Stopped::file) else { return Ok(()) };
            match rustix::fs::seek(file, SeekFrom::Data(AfterAppend::CUE)) {
                Err(aborted @ (rustix::io::Errno::NOTCONN | rustix::io::Errno::CONNABORTED)) => {
                    Err(aborted.into())
                }
                // It also fails if another thread has closed the file or moved its position, which leaves nothing to correct.
                _ => Ok(()),
            }
        };
        self.hold((caller, file), Call::writes_at_position, true, seek).await;
    }

    /// Returns the new position.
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
        if offset == AfterAppend::CUE {
            return file.drift.take(caller).await.ok_or(Errno::ENXIO.into());
        }
        let sought = match whence {
            Whence::Data => Sought::Data,
            Whence::Hole => Sought::Hole,
        };
        // Asked first, because a page may be written back, and its mapping end, after the servers have answered.
        let is_dense = self.may_have_dirty_pages(file.node());
        let (size, found) = file.handle.seek(sought, offset).await?;
        // A copy often follows.
        self.raise_size(caller, file.node(), size).await?;
        match sought {
            _ if offset >= size => Err(Errno::ENXIO.into()),
            Sought::Data if is_dense => Ok(offset),
            Sought::Hole if is_dense => Ok(size),
            Sought::Data if found == size => Err(Errno::ENXIO.into()),
            Sought::Data | Sought::Hole => Ok(found),
        }
    }

    /// Whether a mapping on this node may hold data that only the kernel knows of. The file then counts as dense.
    pub(crate) fn may_have_dirty_pages(&self, node: INodeNo) -> bool {
        self.mappings.has(node) && self.may_be_stored_to(node)
    }
}

/// Where the shift that the caller has just proposed leads, if the position is where that starts.
async fn shifted(caller: &Caller) -> Option<u64> {
    let (Step::Proposed(shift), _) = caller.previous? else { return None };
    let thread = caller.thread?;
    let position =
        blocking_pool::run(caller.uid, OPTIONAL_JOB_TIMEOUT, move || position(thread, shift.descriptor));
    (position.await?? == shift.from).then_some(shift.to)
}

/// Not from outside the caller's process namespace, nor as another user without the right to trace.
pub(crate) async fn can_see_positions(caller: &Caller) -> bool {
    let Some(thread) = caller.thread else { return false };
    let look = move || File::open(format!("/proc/{}/fdinfo", thread.0)).is_ok();
    blocking_pool::run(caller.uid, JOB_TIMEOUT, look).await == Some(true)
}

/// The kernel does not send it with a seek, but shows it without waiting for its lock. The caller
/// chooses the number, though, and some other kinds of descriptor can block.
pub(crate) fn position(thread: Thread, descriptor: RawFd) -> Option<u64> {
    let shown = fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", thread.0)).ok()?;
    shown.lines().find_map(|line| line.strip_prefix("pos:")?.trim().parse().ok())
}
