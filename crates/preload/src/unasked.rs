//! Calls that the kernel answers without asking the mount, and so answers wrongly.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::io;
use std::os::fd::BorrowedFd;

use libc::off64_t;

use crate::next::next;

/// Defines functions that run `$prepare` on their descriptor, and unless that fails call the next library's.
macro_rules! prepared {
    ($($name:ident($fd:ident $(, $argument:ident: $type:ty)*) => $prepare:expr;)*) => {$(
        next!($name);

        /// # Safety
        /// As for libc's function.
        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name($fd: c_int $(, $argument: $type)*) -> c_int {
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
                let next = std::mem::transmute::<*mut c_void, unsafe extern "C-unwind" fn(c_int $(, $type)*) -> c_int>($name::NEXT.find());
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

/// Defines functions that give a path, and first have the working directory's corrected if `$is_needed`.
macro_rules! located {
    ($($name:ident($($argument:ident: $type:ty),*) if $is_needed:expr;)*) => {$(
        next!($name);

        /// # Safety
        /// As for libc's function.
        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name($($argument: $type),*) -> *mut c_char {
            // SAFETY: the caller answers for the memory, `errno` is this thread's own, and the next function has this
            // one's signature.
            unsafe {
                let errno = *libc::__errno_location();
                if $is_needed && let Err(error) = bypass::follow_moves() {
                    *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO);
                    return std::ptr::null_mut();
                }
                *libc::__errno_location() = errno;
                let next = std::mem::transmute::<*mut c_void, unsafe extern "C-unwind" fn($($type),*) -> *mut c_char>($name::NEXT.find());
                next($($argument),*)
            }
        }
    )*};
}

// libc's own calls of `getcwd` do not come here, so each function that makes one is listed.
located! {
    getcwd(path: *mut c_char, size: usize) if true;
    __getcwd_chk(path: *mut c_char, size: usize, room: usize) if true;
    get_current_dir_name() if true;
    canonicalize_file_name(path: *const c_char) if is_relative(path);
    __realpath_chk(path: *const c_char, resolved: *mut c_char, room: usize) if is_relative(path);
}

/// Asked for the next `realpath`, `dlsym` may give an obsolete version that takes no null pointer.
///
/// # Safety
/// As for libc's function.
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn realpath(path: *const c_char, resolved: *mut c_char) -> *mut c_char {
    // SAFETY: the caller's promise, which includes that much room.
    unsafe { __realpath_chk(path, resolved, libc::PATH_MAX as usize) }
}

/// # Safety
/// `path` must be null or a C string.
unsafe fn is_relative(path: *const c_char) -> bool {
    // SAFETY: the caller's promise.
    unsafe { path.cast::<u8>().as_ref() }.is_some_and(|&first| first != b'/')
}
