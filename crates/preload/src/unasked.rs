//! Calls that the kernel answers without asking the mount, and so answers wrongly.

use std::ffi::{c_int, c_uint, c_void};
use std::io;
use std::os::fd::BorrowedFd;

use libc::off64_t;

use crate::Next;

/// Defines functions that run `$prepare` on their descriptor, and unless that fails call the next library's.
macro_rules! prepared {
    ($($name:ident($fd:ident $(, $argument:ident: $type:ty)*) => $prepare:expr;)*) => {$(
        /// # Safety
        /// As for libc's function.
        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name($fd: c_int $(, $argument: $type)*) -> c_int {
            static NEXT: Next = Next::new(concat!(stringify!($name), "\0"));
            let prepare: &dyn Fn(BorrowedFd) -> io::Result<()> = &$prepare;
            // SAFETY: a number that is not open gives errors, `errno` is this thread's own, and the next function has
            // this one's signature.
            unsafe {
                let errno = *libc::__errno_location();
                if $fd >= 0 && let Err(error) = prepare(BorrowedFd::borrow_raw($fd)) {
                    *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO);
                    return -1;
                }
                *libc::__errno_location() = errno;
                let next = std::mem::transmute::<*mut c_void, unsafe extern "C-unwind" fn(c_int $(, $type)*) -> c_int>(NEXT.find());
                next($fd $(, $argument)*)
            }
        }
    )*};
}

prepared! {
    syncfs(fd) => bypass::sync_mount;
    sync_file_range(fd, offset: off64_t, len: off64_t, flags: c_uint) => |fd| {
        let waits = flags & (libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER) != 0;
        if waits { bypass::sync_file(fd) } else { Ok(()) }
    };
}
