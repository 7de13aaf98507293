//! `sendfile` from a file to a mount, which is how Python's `shutil` copies. The kernel would write 64 KiB at a time,
//! and wait for the servers' disks after each. This reads and writes in large calls instead.

use std::ffi::c_int;
use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, FromRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};

use libc::{off64_t, ssize_t};

/// The kernel makes a shorter copy in a few writes.
const COPY_MIN: u64 = 256 << 10;
/// The most that the kernel copies in one call.
const COPY_MAX: u64 = 0x7fff_f000;
const STEP: u64 = 16 << 20;

/// Makes the call and gives its result, or gives `None` and has copied nothing. The kernel then reports any error.
///
/// # Safety
/// `start` must be as the system call requires.
pub(crate) unsafe fn send_file(to: c_int, from: c_int, start: *mut off64_t, len: usize) -> Option<ssize_t> {
    if to < 0 || from < 0 || !(COPY_MIN..=ssize_t::MAX as u64).contains(&(len as u64)) {
        return None;
    }
    // SAFETY: the caller's promise, a number that is not open gives errors, and `errno` is this thread's own.
    unsafe {
        let [target, source] = [to, from].map(|fd| ManuallyDrop::new(File::from_raw_fd(fd)));
        let errno = *libc::__errno_location();
        let is_ours =
            bypass::is_on_mount(target.as_fd()) && libc::fcntl(to, libc::F_GETFL) & libc::O_APPEND == 0;
        let copied = is_ours.then(|| copy(&target, &source, start.as_mut(), len as u64)).flatten();
        *libc::__errno_location() = errno;
        copied.map(|copied| copied as ssize_t)
    }
}

fn copy(mut target: &File, mut source: &File, start: Option<&mut off64_t>, len: u64) -> Option<u64> {
    let own = target.metadata().ok()?;
    let size = source
        .metadata()
        .ok()
        .filter(|it| it.is_file() && (it.dev(), it.ino()) != (own.dev(), own.ino()))?
        .len();
    let first =
        start.as_deref().map_or_else(|| source.stream_position().ok(), |&start| start.try_into().ok())?;
    let len = Some(len.min(COPY_MAX).min(size.saturating_sub(first))).filter(|&len| len >= COPY_MIN)?;
    let (mut buffer, mut copied) = (vec![0; len.min(STEP) as usize], 0);
    while copied < len
        && let Ok(read @ 1..) =
            source.read_at(&mut buffer[..(len - copied).min(STEP) as usize], first + copied)
        && let Ok(written @ 1..) = target.write(&buffer[..read])
    {
        copied += written as u64;
    }
    match start {
        _ if copied == 0 => return None,
        Some(start) => *start = (first + copied) as off64_t,
        // The kernel moves a regular file's position without asking its file system.
        None => drop(source.seek(SeekFrom::Start(first + copied))),
    }
    Some(copied)
}
