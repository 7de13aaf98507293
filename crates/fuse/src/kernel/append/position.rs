//! Corrects a descriptor's position after an append that has landed elsewhere than the kernel thinks.
//!
//! The kernel sets the position from its own offset, and no reply can change that. So the mount holds the caller with
//! `ptrace` as it leaves its call, and seeks on a copy of its descriptor. A caller that cannot be held, because it has a
//! debugger or the mount may not trace it, goes on uncorrected, unless the preload library makes the same seek.

use std::io;
use std::os::fd::RawFd;
use std::sync::mpsc;

use protocol::guest::AfterAppend;
use rustix::fs::SeekFrom;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::{Kept, apart, borrow_descriptor, path_of};
use crate::caller::last_request::{Caller, Thread};
use crate::caller::syscall::Call;
use crate::ops::open::OpenFile;
use crate::volume::Volume;

impl Volume {
    /// Call it before the append is answered. It returns once the caller is sure to stop.
    pub(crate) async fn hold_appender(&self, caller: &Caller, file: &OpenFile) {
        let (Some(thread), Ok(Some(call))) = (caller.thread, Call::of(caller).await) else { return };
        if !call.writes_at_position() {
            return;
        }
        let wanted = (self.device.get().copied(), file.handle.id());
        let start = move || {
            let (report, reported) = mpsc::sync_channel(1);
            apart(move || {
                trace(libc::PTRACE_SEIZE, thread, 0)?;
                trace(libc::PTRACE_INTERRUPT, thread, 0)?;
                let _ = report.send(());
                let signal = await_stop(thread)?;
                let corrected =
                    correct(thread, call.descriptor(0), |kept| (Some(kept.device), kept.file) == wanted);
                trace(libc::PTRACE_DETACH, thread, signal).and(corrected)
            })
            .is_ok_and(|_| reported.recv().is_ok())
        };
        if blocking_pool::run(caller.uid, JOB_TIMEOUT, start).await != Some(true) {
            tracing::debug!("cannot hold an appender to correct its position");
        }
    }
}

/// The mount answers this seek with the true end, under the position's lock: see [`crate::ops::seeks`].
fn correct(thread: Thread, descriptor: RawFd, is_wanted: impl Fn(Kept) -> bool) -> io::Result<()> {
    let file = borrow_descriptor(thread, descriptor)?;
    if is_wanted(Kept::at(&path_of(&file))?) {
        rustix::fs::seek(&file, SeekFrom::Data(AfterAppend::CUE))?;
    }
    Ok(())
}

/// Returns the signal that the thread was about to take, or 0.
#[allow(unsafe_code, reason = "no library of ours waits for a traced thread")]
fn await_stop(thread: Thread) -> io::Result<i32> {
    let mut status = 0;
    // SAFETY: the kernel writes one integer.
    if unsafe { libc::waitpid(thread.0 as _, &raw mut status, libc::__WALL) } < 0 {
        return Err(io::Error::last_os_error());
    }
    if !libc::WIFSTOPPED(status) {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(if status >> 16 == libc::PTRACE_EVENT_STOP { 0 } else { libc::WSTOPSIG(status) })
}

#[allow(unsafe_code, reason = "no library of ours wraps this call")]
fn trace(request: libc::c_uint, thread: Thread, data: i32) -> io::Result<()> {
    // SAFETY: none of the requests that are used takes a pointer.
    match unsafe { libc::ptrace(request, thread.0, 0usize, data as usize) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
