//! Calls that stay with the kernel, but that it would end at the size that it keeps, however the file has grown since.

use std::ffi::{c_int, c_long, c_void};
use std::os::fd::BorrowedFd;

use libc::{iocb, off64_t, ssize_t};

/// `IOCB_CMD_PREAD` and `IOCB_CMD_PREADV`.
const READS: [u16; 2] = [0, 7];

/// Prepares for a call that reads from `*start`, or from the position if that is null. It never makes the call,
/// but fails it if the file cannot be measured.
///
/// # Safety
/// `start` must be as the system call requires.
pub(crate) unsafe fn prepare(fd: c_int, start: *const off64_t) -> Option<ssize_t> {
    // SAFETY: the caller's promise, a number that is not open gives errors, and `errno` is this thread's own.
    unsafe {
        let start = start.as_ref().map(|&start| start as u64);
        if fd < 0 || bypass::catch_up_size(BorrowedFd::borrow_raw(fd), start) {
            return None;
        }
        *libc::__errno_location() = libc::EIO;
    }
    Some(-1)
}

/// libaio's function, which is the system call with its error negated. libaio may not be loaded yet, or be hidden in a plug-in.
///
/// # Safety
/// As for that one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn io_submit(
    context: *mut c_void,
    count: c_long,
    requests: *const *const iocb,
) -> c_int {
    // SAFETY: the caller answers for the memory, and `errno` is this thread's own.
    unsafe {
        let listed = 0..if requests.is_null() { 0 } else { count };
        let failed = listed.map_while(|nth| (*requests.offset(nth as isize)).as_ref()).position(|request| {
            READS.contains(&request.aio_lio_opcode)
                && prepare(request.aio_fildes as c_int, &request.aio_offset).is_some()
        });
        // The kernel too submits those before the first that it refuses.
        let count = match failed {
            Some(0) => return -libc::EIO,
            failed => failed.map_or(count, |nth| nth as c_long),
        };
        match libc::syscall(libc::SYS_io_submit, context, count, requests) {
            -1 => -*libc::__errno_location(),
            submitted => submitted as c_int,
        }
    }
}
