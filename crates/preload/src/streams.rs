//! For `stripeline run --large-buffers`: gives stdio a buffer of 1 MiB for each stream that only writes to a mount.
//!
//! glibc's own has at most 8 KiB, and each write waits for the servers' disks. A stream that also reads keeps that
//! buffer, because every seek and short read would fetch a whole one.
//!
//! It is off by default, because a program that does not check `fclose` then misses the failure of a whole MiB: see
//! `journal/bugs/CN1-checkpoint-lost-in-a-large-buffer.md`. Turn it on for programs that write much through stdio, and check or sync.

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::FILE;

const BUFFER_SIZE: usize = 1 << 20;

/// `_IO_USER_BUF`, in the flags with which glibc's `FILE` begins. Without it, glibc frees the buffer when it is done.
const CALLER_OWNS_BUFFER: c_int = 1;

static IS_WANTED: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    static stdout: *mut FILE;
    fn __fbufsize(stream: *mut FILE) -> usize;
    fn __flbf(stream: *mut FILE) -> c_int;
    fn __freadable(stream: *mut FILE) -> c_int;
}

#[used]
#[unsafe(link_section = ".init_array")]
static ENLARGE_STDOUT: extern "C" fn() = {
    extern "C" fn enlarge_stdout() {
        // SAFETY: the name is a C string.
        IS_WANTED.store(!unsafe { libc::getenv(bypass::LARGE_BUFFERS_VARIABLE.as_ptr()) }.is_null(), Relaxed);
        // SAFETY: libc has set the stream up before any library's constructor runs.
        unsafe { enlarge(stdout) }
    }
    enlarge_stdout
};

/// Does nothing to a stream whose buffering has been chosen already, as by `stdbuf`. Leaves `errno` as it was.
///
/// # Safety
/// `stream` must be null, or open and not in use by another thread.
pub(crate) unsafe fn enlarge(stream: *mut FILE) {
    // SAFETY: the caller's promise, and `errno` is this thread's own. The buffer comes from `malloc`, as glibc's does.
    unsafe {
        let is_wanted = cfg!(target_env = "gnu") && IS_WANTED.load(Relaxed);
        if !is_wanted || stream.is_null() || __freadable(stream) | __flbf(stream) != 0 {
            return;
        }
        let (errno, fd) = (*libc::__errno_location(), libc::fileno(stream));
        let is_open_to_choice = __fbufsize(stream) == 0 && fd >= 0 && fd != libc::STDERR_FILENO;
        if is_open_to_choice && bypass::is_on_mount(BorrowedFd::borrow_raw(fd)) {
            let buffer = libc::malloc(BUFFER_SIZE);
            if !buffer.is_null() && libc::setvbuf(stream, buffer.cast(), libc::_IOFBF, BUFFER_SIZE) == 0 {
                *stream.cast::<c_int>() &= !CALLER_OWNS_BUFFER;
            } else {
                libc::free(buffer);
            }
        }
        *libc::__errno_location() = errno;
    }
}
