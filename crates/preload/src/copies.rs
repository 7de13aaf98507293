//! `sendfile` from a file to a mount, which is how Python's `shutil` copies. The kernel would write 64 KiB at a time,
//! and wait for the servers' disks after each. This reads and writes in large calls instead.

use std::ffi::c_int;
use std::fs::{File, Metadata};
use std::io::{Seek, SeekFrom};
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};

use bypass::{Extent, HeldSignals, Right, Shortcut, Transfer};
use libc::{off64_t, ssize_t};

use crate::call::{CALL_MAX, Outcome, attempt};

/// The kernel makes a shorter copy in a few writes.
const COPY_MIN: u64 = 256 << 10;
const STEP: usize = 16 << 20;

/// Makes the call and gives its result, or gives `None` and has copied nothing. The kernel then reports any error.
///
/// # Safety
/// `start` must be as the system call requires.
pub(crate) unsafe fn send_file(to: c_int, from: c_int, start: *mut off64_t, len: usize) -> Option<ssize_t> {
    if to < 0 || from < 0 || !(COPY_MIN..=ssize_t::MAX as u64).contains(&(len as u64)) {
        return None;
    }
    // SAFETY: the caller's promise, and a number that is not open gives errors.
    unsafe {
        let [target, source] = [to, from].map(|fd| ManuallyDrop::new(File::from_raw_fd(fd)));
        if !bypass::may_be_on_mount(target.as_fd()) {
            return None;
        }
        let first = start.as_ref().map(|&start| u64::try_from(start)).transpose().ok()?;
        let copied = attempt(|signals| copy(&target, &source, first, len as u64, signals))?;
        if let Some(start) = start.as_mut() {
            *start += copied.max(0) as off64_t;
        }
        Some(copied)
    }
}

fn copy(target: &File, source: &File, start: Option<u64>, len: u64, signals: &HeldSignals) -> Outcome {
    let identity = |file: &Metadata| (file.dev(), file.ino());
    let first_of = |mut source: &File| start.or_else(|| source.stream_position().ok());
    let own = identity(&target.metadata().ok()?);
    let seen = source.metadata().ok().filter(|it| it.is_file() && identity(it) != own)?;
    let bytes = Some(len.min(CALL_MAX).min(seen.len().saturating_sub(first_of(source)?)))
        .filter(|&len| len >= COPY_MIN)?;
    let call = Transfer { right: Right::Write, bytes, is_at_position: true, may_return_early: false };
    bypass::delegate(target.as_fd(), call, signals, |shortcut| {
        let mut source = File::from(shortcut.copy_descriptor(source.as_raw_fd())?);
        source.metadata().ok().filter(|it| identity(it) == identity(&seen))?;
        let first = first_of(&source)?;
        let copied = copy_in_steps(shortcut, &source, first, bytes as usize)?;
        if let (None, Ok(copied)) = (start, &copied) {
            // The kernel moves a regular file's position without asking its file system.
            drop(source.seek(SeekFrom::Start(first + *copied as u64)));
        }
        Some(copied)
    })
}

fn copy_in_steps(target: &Shortcut, source: &File, first: u64, len: usize) -> Outcome {
    let (mut buffer, mut copied) = (vec![0; len.min(STEP)], 0);
    while copied < len
        && let Ok(read @ 1..) = source.read_at(&mut buffer[..(len - copied).min(STEP)], first + copied as u64)
        && target.may_go_on()
    {
        // SAFETY: the buffer is ours, and has that many bytes.
        match unsafe {
            target.transfer_from(None, &[Extent { offset: 0, base: buffer.as_mut_ptr(), len: read }])
        } {
            Some(Ok(written)) => copied += written,
            failure if copied == 0 => return failure,
            _ => break,
        }
    }
    (copied > 0).then_some(Ok(copied))
}
