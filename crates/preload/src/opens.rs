//! Gives the streams that a program opens [larger buffers](crate::streams), if it has asked for those.

use std::ffi::{c_char, c_int, c_void};

use libc::FILE;

use crate::next::next;
use crate::streams::enlarge;

/// Defines functions that call the next library's, and then [`enlarge`] the result.
macro_rules! enlarging {
    ($($name:ident($first:ident: $type:ty);)*) => {$(
        next!($name);

        /// # Safety
        /// As for libc's function.
        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name($first: $type, mode: *const c_char) -> *mut FILE {
            type Open = unsafe extern "C-unwind" fn($type, *const c_char) -> *mut FILE;
            // SAFETY: the caller answers for the arguments, and the next function has this one's signature.
            unsafe {
                let stream = std::mem::transmute::<*mut c_void, Open>($name::NEXT.find())($first, mode);
                enlarge(stream);
                stream
            }
        }
    )*};
}

enlarging! {
    fopen(path: *const c_char);
    fopen64(path: *const c_char);
    fdopen(fd: c_int);
}
