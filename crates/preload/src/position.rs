//! Corrects the file position after an append.

use std::ffi::c_int;
use std::os::fd::BorrowedFd;

/// For a write at the position that the kernel has made, with these `RWF_*` flags. If that was an append, the kernel has set the
/// position by the size that it keeps, which other nodes may have changed. Returns false if the call must fail
/// after all, and otherwise leaves `errno` alone.
pub(crate) fn after_kernel_write(fd: c_int, flags: c_int) -> bool {
    // SAFETY: `errno` is this thread's own, and the descriptor has just been written to.
    unsafe {
        let errno = *libc::__errno_location();
        let has_append_flag = || libc::fcntl(fd, libc::F_GETFL) & libc::O_APPEND != 0;
        let is_append =
            flags & libc::RWF_APPEND != 0 || (flags & libc::RWF_NOAPPEND == 0 && has_append_flag());
        let failure = is_append.then(|| bypass::seek_past_append(BorrowedFd::borrow_raw(fd)).err()).flatten();
        *libc::__errno_location() = failure.as_ref().and_then(std::io::Error::raw_os_error).unwrap_or(errno);
        failure.is_none()
    }
}
