//! Calls at the file position. That stays in the kernel, where `dup`, `fork` and `exec` share it as they should.
//!
//! Those who share a position never miss or repeat bytes, for each move is one step, and none is provisional but a
//! failed write's. A write claims its range before it begins. A read cannot, for the file may end inside it: it moves
//! past what it has read, if nobody else has moved first.

use std::ffi::c_int;
use std::io;
use std::os::fd::BorrowedFd;

use bypass::Shortcut;

/// How many bytes were read or written, or `None` if the call is left to the kernel.
pub(crate) type Outcome = Option<io::Result<i64>>;

/// A read that has lost a race goes to the kernel, where it waits its turn and cannot lose again.
pub(crate) fn read(fd: c_int, shortcut: &Shortcut, read_at: impl FnOnce(i64) -> Outcome) -> Outcome {
    let start = advance(fd, 0)?;
    match read_at(start)? {
        Ok(done) if !shortcut.shift(start as u64, (start + done) as u64) => None,
        done => Some(done),
    }
}

/// A write that fails gives its range back, unless another has claimed the next.
pub(crate) fn write(
    fd: c_int,
    shortcut: &Shortcut,
    len: i64,
    write_at: impl FnOnce(i64) -> Outcome,
) -> Outcome {
    let end = advance(fd, len)?;
    Some(write_at(end - len)?.inspect_err(|_| _ = shortcut.shift(end as u64, (end - len) as u64)))
}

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

/// Moves the position, and returns where it then is.
fn advance(fd: c_int, by: i64) -> Option<i64> {
    // SAFETY: no memory is involved.
    Some(unsafe { libc::lseek(fd, by, libc::SEEK_CUR) }).filter(|&position| position >= 0)
}
