//! Finds the functions that this library stands in for.
//!
//! They are all looked up as the library loads, because `dlsym` is not safe later: it takes the loader's lock, frees the message
//! that `dlerror` has for the program, and may not be called from a signal handler.

use std::ffi::c_void;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

/// Defines `$name::NEXT`.
macro_rules! next {
    ($name:ident) => {
        mod $name {
            use crate::next::Next;

            pub(super) static NEXT: Next = Next::new(concat!(stringify!($name), "\0"));

            #[used]
            #[unsafe(link_section = ".init_array")]
            static LOOK_AHEAD: extern "C" fn() = {
                extern "C" fn look_ahead() {
                    NEXT.find();
                }
                look_ahead
            };
        }
    };
}
pub(crate) use next;

/// The function that the program would have called without this library.
pub(crate) struct Next {
    /// Ends with a NUL.
    name: &'static str,
    address: AtomicPtr<c_void>,
}

impl Next {
    pub(crate) const fn new(name: &'static str) -> Self {
        Self { name, address: AtomicPtr::new(std::ptr::null_mut()) }
    }

    /// Another library's constructor may need it before ours has run.
    pub(crate) fn find(&self) -> *mut c_void {
        if self.address.load(Relaxed).is_null() {
            // SAFETY: the name is a C string.
            self.address.store(unsafe { libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr().cast()) }, Relaxed);
        }
        self.address.load(Relaxed)
    }
}
