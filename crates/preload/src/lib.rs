//! The library that `stripeline run` preloads. It stands in for libc's reads and writes.
//!
//! Each function offers its `call` to the shortcut. If that declines, the next library's function of the same
//! name gets it, with `errno` as it was. So every complaint about an argument is the kernel's own. Copies, splices
//! and asynchronous reads go that way, once `sizes` has prepared for them, except those that `copies` makes itself.

#![allow(unsafe_code, reason = "these are C functions")]

mod at;
mod call;
mod copies;
mod next;
mod opens;
mod position;
mod sizes;
mod streams;
mod unasked;

use std::ffi::{c_int, c_uint, c_void};

use at::At;
use bypass::Right::{Read, Write};
use call::{Memory, offer};
use libc::{iovec, off_t, off64_t, size_t, ssize_t};
use next::next;
use position::after_kernel_write;

unsafe extern "C-unwind" {
    fn pthread_testcancel();
}

/// By this symbol, `bypass` tells this library from one of the program's that replaces the same functions.
#[unsafe(no_mangle)]
pub extern "C" fn stripeline_preload_mark() {}

/// Defines functions that try `$shortcut` first, each under all of its names. `$after` runs if the next library's has moved bytes,
/// and says whether the call still succeeds.
macro_rules! interpose {
    ($([$($name:ident),+] $arguments:tt => $shortcut:expr $(, then $after:expr)?;)*) => {
        $(interpose!(@all [$($name),+] $arguments => $shortcut, { true $(&& $after)? });)*
    };
    (@all [$($name:ident),+] $arguments:tt => $shortcut:expr, $after:block) => {
        $(interpose!(@one $name $arguments => $shortcut, $after);)+
    };
    (@one $name:ident ($($argument:ident: $type:ty),*) => $shortcut:expr, $after:block) => {
        next!($name);

        /// # Safety
        /// As for libc's function. A thread may be cancelled here, which unwinds through this one.
        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name($($argument: $type),*) -> ssize_t {
            // SAFETY: the caller answers for the memory, and the next function has this one's signature.
            unsafe {
                // The shortcut cannot be cancelled, so a thread that made only large calls never would be.
                pthread_testcancel();
                if let Some(result) = $shortcut {
                    return result;
                }
                let next: unsafe extern "C-unwind" fn($($type),*) -> ssize_t = std::mem::transmute($name::NEXT.find());
                let result = next($($argument),*);
                if result <= 0 || $after { result } else { -1 }
            }
        }
    };
}

interpose! {
    [read](fd: c_int, base: *mut c_void, len: size_t) =>
        offer(fd, Read, Memory::Whole(base, len), At::Position);
    [write](fd: c_int, base: *const c_void, len: size_t) =>
        offer(fd, Write, Memory::Whole(base, len), At::Position), then after_kernel_write(fd, 0);
    [readv](fd: c_int, parts: *const iovec, count: c_int) =>
        offer(fd, Read, Memory::Parts(parts, count), At::Position);
    [writev](fd: c_int, parts: *const iovec, count: c_int) =>
        offer(fd, Write, Memory::Parts(parts, count), At::Position), then after_kernel_write(fd, 0);

    [pread, pread64](fd: c_int, base: *mut c_void, len: size_t, offset: off64_t) =>
        offer(fd, Read, Memory::Whole(base, len), At::Offset(offset));
    [pwrite, pwrite64](fd: c_int, base: *const c_void, len: size_t, offset: off64_t) =>
        offer(fd, Write, Memory::Whole(base, len), At::Offset(offset));
    [preadv, preadv64](fd: c_int, parts: *const iovec, count: c_int, offset: off64_t) =>
        offer(fd, Read, Memory::Parts(parts, count), At::Offset(offset));
    [pwritev, pwritev64](fd: c_int, parts: *const iovec, count: c_int, offset: off64_t) =>
        offer(fd, Write, Memory::Parts(parts, count), At::Offset(offset));

    // Flags are the kernel's business.
    [preadv2, preadv64v2](fd: c_int, parts: *const iovec, count: c_int, offset: off64_t, flags: c_int) =>
        if flags == 0 { offer(fd, Read, Memory::Parts(parts, count), At::either(offset)) } else { None };
    [pwritev2, pwritev64v2](fd: c_int, parts: *const iovec, count: c_int, offset: off64_t, flags: c_int) =>
        if flags == 0 { offer(fd, Write, Memory::Parts(parts, count), At::either(offset)) } else { None },
        then offset != -1 || after_kernel_write(fd, flags);

    // With `_FORTIFY_SOURCE`. If there is too little room, libc aborts the program.
    [__read_chk](fd: c_int, base: *mut c_void, len: size_t, room: size_t) =>
        if len <= room { offer(fd, Read, Memory::Whole(base, len), At::Position) } else { None };
    [__pread_chk, __pread64_chk](fd: c_int, base: *mut c_void, len: size_t, offset: off64_t, room: size_t) =>
        if len <= room { offer(fd, Read, Memory::Whole(base, len), At::Offset(offset)) } else { None };

    [copy_file_range, splice]
        (from: c_int, start: *mut off64_t, to: c_int, place: *mut off64_t, len: size_t, flags: c_uint) =>
        sizes::prepare(from, start);
    [sendfile, sendfile64](to: c_int, from: c_int, start: *mut off64_t, len: size_t) =>
        copies::send_file(to, from, start, len).or_else(|| sizes::prepare(from, start));
}

const _: () =
    assert!(size_of::<off_t>() == size_of::<off64_t>(), "the plain and the 64 functions must be alike");
