//! For `stripeline run --disjoint`: after a program has opened a file for writing, this tells the mount that the
//! descriptor keeps to its own node's bytes. A descriptor that is opened in any other way keeps its coherence, and is only slower.
//!
//! In C, the mode of `open` is a variadic argument. Every Linux ABI passes an integer there as it passes a fixed one.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::os::fd::BorrowedFd;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bypass::{DISJOINT_VARIABLE, declare_disjoint, uncancelled};
use libc::FILE;

use crate::next::next;
use crate::streams::enlarge;

static IS_DISJOINT: AtomicBool = AtomicBool::new(false);

/// Defines functions that call the next library's, and then [`declare`] the descriptor that `$descriptor` finds in the result.
/// `$after` is given the result in any case.
macro_rules! after_open {
    ($([$($name:ident),+] $arguments:tt -> $result:ty => $descriptor:expr $(, then $after:expr)?;)*) => {
        $(after_open!(@all [$($name),+] $arguments -> $result => $descriptor, [$($after)?]);)*

        /// `getenv` may not be called from a signal handler, as `open` may. So this runs as the library loads.
        #[used]
        #[unsafe(link_section = ".init_array")]
        static PREPARE: extern "C" fn() = {
            extern "C" fn prepare() {
                // SAFETY: the name is a C string.
                IS_DISJOINT.store(!unsafe { libc::getenv(DISJOINT_VARIABLE.as_ptr()) }.is_null(), Relaxed);
            }
            prepare
        };
    };
    (@all [$($name:ident),+] $arguments:tt -> $result:ty => $descriptor:expr, $after:tt) => {
        $(after_open!(@one $name $arguments -> $result => $descriptor, $after);)+
    };
    (@one $name:ident ($($argument:ident: $type:ty),*) -> $result:ty => $descriptor:expr, [$($after:expr)?]) => {
        next!($name);

        /// # Safety
        /// As for libc's function.
        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name($($argument: $type),*) -> $result {
            // SAFETY: the caller answers for the arguments, and the next function has this one's signature.
            unsafe {
                let next = std::mem::transmute::<*mut c_void, unsafe extern "C-unwind" fn($($type),*) -> $result>($name::NEXT.find());
                let result = next($($argument),*);
                if IS_DISJOINT.load(Relaxed) {
                    declare($descriptor(result));
                }
                $($after(result);)?
                result
            }
        }
    };
}

after_open! {
    [open, open64](path: *const c_char, flags: c_int, mode: c_uint) -> c_int => std::convert::identity;
    [openat, openat64](directory: c_int, path: *const c_char, flags: c_int, mode: c_uint) -> c_int => std::convert::identity;
    [creat, creat64](path: *const c_char, mode: c_uint) -> c_int => std::convert::identity;
    // With `_FORTIFY_SOURCE`.
    [__open_2, __open64_2](path: *const c_char, flags: c_int) -> c_int => std::convert::identity;
    [__openat_2, __openat64_2](directory: c_int, path: *const c_char, flags: c_int) -> c_int => std::convert::identity;
    [fopen, fopen64](path: *const c_char, mode: *const c_char) -> *mut FILE => descriptor_of, then enlarge;
    [fdopen](fd: c_int, mode: *const c_char) -> *mut FILE => |_| -1, then enlarge;
}

/// # Safety
/// `stream` must be null or open.
unsafe fn descriptor_of(stream: *mut FILE) -> c_int {
    // SAFETY: the caller's promise.
    if stream.is_null() { -1 } else { unsafe { libc::fileno(stream) } }
}

/// Leaves `errno` as it was.
fn declare(fd: c_int) {
    // SAFETY: `errno` is this thread's own, and the descriptor has just been opened.
    unsafe {
        if fd >= 0 && libc::fcntl(fd, libc::F_GETFL) & libc::O_ACCMODE != libc::O_RDONLY {
            let errno = *libc::__errno_location();
            // The open has succeeded whatever happens here.
            let _panicked = catch_unwind(|| uncancelled(|| declare_disjoint(BorrowedFd::borrow_raw(fd))));
            *libc::__errno_location() = errno;
        }
    }
}
