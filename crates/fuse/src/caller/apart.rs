//! Threads on which the mount can be a caller of its own.
//!
//! Each has none of the mount's descriptors. If the mount were killed, a thread that held `/dev/fuse` open would wait for its
//! answer for ever.

use std::io;
use std::os::fd::RawFd;
use std::thread::JoinHandle;

/// Runs work that may wait for this very mount. It must use no descriptor but those that it opens, and wake no task.
pub(crate) fn run_apart<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    finish(apart(work)?)
}

/// `work` must use no descriptor but those that it opens, so it must wake no task.
pub(crate) fn apart<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<JoinHandle<io::Result<T>>> {
    apart_with(libc::STDERR_FILENO, work)
}

/// The same, but `work` may use its thread's copy of one descriptor.
pub(crate) fn apart_with<T: Send + 'static>(
    kept: RawFd,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<JoinHandle<io::Result<T>>> {
    std::thread::Builder::new().spawn(move || leave_descriptors(kept).and_then(|()| work()))
}

pub(crate) fn finish<T>(thread: JoinHandle<io::Result<T>>) -> io::Result<T> {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// For this thread, and those that it starts.
#[allow(unsafe_code, reason = "no library of ours wraps this call")]
pub(crate) fn block_signals() {
    // SAFETY: a set of signals is plain integers.
    unsafe {
        let mut all = std::mem::zeroed();
        libc::sigfillset(&raw mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const all, std::ptr::null_mut());
    }
}

#[allow(unsafe_code, reason = "no library of ours wraps this call")]
fn leave_descriptors(kept: RawFd) -> io::Result<()> {
    // A signal's handler writes to a descriptor, so the signal would be lost on this thread.
    block_signals();
    for (first, last) in
        [(kept + 1, RawFd::MAX), (3, kept - 1)].into_iter().filter(|(first, last)| first <= last)
    {
        // SAFETY: they are closed for this thread alone, which is new and uses none but those that it opens.
        if unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
