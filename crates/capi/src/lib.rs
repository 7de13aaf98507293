//! The C API. `include/stripeline.h` says what each function does, and what it asks of its caller.
//!
//! A file is an ordinary descriptor. Its reads and writes take the shortcut where they can, in `ranges`,
//! and all else is a system call.

#![allow(unsafe_code, reason = "these are C functions")]
#![allow(missing_docs, clippy::missing_safety_doc, reason = "the header is their documentation")]

mod ranges;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::os::fd::{AsFd, IntoRawFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{io, ptr, slice};

use bypass::Right;
use libc::{mode_t, ssize_t};
use ranges::Range;
use rustix::fs::{Mode, OFlags, SeekFrom};
use rustix::io::Errno;

/// `STRIPELINE_WRITE_BEHIND`. Linux has no such flag.
const WRITE_BEHIND: c_int = 1 << 30;

/// `stripeline_file`.
pub struct File {
    descriptor: std::fs::File,
    /// Whether its writes may return before they are on disk.
    writes_behind: bool,
}

/// `struct stripeline_layout`.
#[repr(C)]
pub struct Layout {
    data_columns: u32,
    parity_columns: u32,
    unit: u32,
    chunk: u32,
    groups: u32,
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn stripeline_open(path: *const c_char, flags: c_int, mode: mode_t) -> *mut File {
    answer(ptr::null_mut(), || {
        let writes_behind = flags & WRITE_BEHIND != 0;
        let flags = OFlags::from_bits_retain((flags & !WRITE_BEHIND) as u32) | OFlags::CLOEXEC;
        if path.is_null() || flags.contains(OFlags::APPEND) {
            return Err(Errno::INVAL.into());
        }
        // SAFETY: the caller gives a C string.
        let opened = rustix::fs::open(unsafe { CStr::from_ptr(path) }, flags, Mode::from_raw_mode(mode))?;
        Ok(Box::into_raw(Box::new(File { descriptor: opened.into(), writes_behind })))
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn stripeline_close(file: Option<Box<File>>) -> c_int {
    answer(-1, || {
        let fd = file.ok_or(Errno::BADF)?.descriptor.into_raw_fd();
        // SAFETY: the descriptor was ours, and is not used again.
        if unsafe { libc::close(fd) } == 0 { Ok(0) } else { Err(io::Error::last_os_error()) }
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn stripeline_pread(
    file: Option<&File>,
    buffer: *mut c_void,
    length: usize,
    offset: u64,
) -> ssize_t {
    // SAFETY: the caller answers for the buffer.
    unsafe { stripeline_read_ranges(file, &mut Range::new(offset, buffer, length), 1) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn stripeline_pwrite(
    file: Option<&File>,
    buffer: *const c_void,
    length: usize,
    offset: u64,
) -> ssize_t {
    // SAFETY: the caller answers for the buffer.
    unsafe { stripeline_write_ranges(file, &mut Range::new(offset, buffer.cast_mut(), length), 1) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn stripeline_read_ranges(
    file: Option<&File>,
    ranges: *mut Range,
    count: usize,
) -> ssize_t {
    // SAFETY: the caller answers for the ranges and their buffers.
    on(file, -1, |file| unsafe {
        ranges::transfer(&file.descriptor, (Right::Read, false), list(ranges, count)?)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn stripeline_write_ranges(
    file: Option<&File>,
    ranges: *mut Range,
    count: usize,
) -> ssize_t {
    // SAFETY: the caller answers for the ranges and their buffers.
    on(file, -1, |file| unsafe {
        ranges::transfer(&file.descriptor, (Right::Write, file.writes_behind), list(ranges, count)?)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn stripeline_fsync(file: Option<&File>) -> c_int {
    on(file, -1, |file| file.descriptor.sync_all().map(|()| 0))
}

#[unsafe(no_mangle)]
pub extern "C" fn stripeline_size(file: Option<&File>) -> i64 {
    on(file, -1, |file| Ok(rustix::fs::seek(&file.descriptor, SeekFrom::End(0))? as i64))
}

#[unsafe(no_mangle)]
pub extern "C" fn stripeline_truncate(file: Option<&File>, size: u64) -> c_int {
    on(file, -1, |file| Ok(rustix::fs::ftruncate(&file.descriptor, size).map(|()| 0)?))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn stripeline_layout(file: Option<&File>, out: *mut Layout) -> c_int {
    on(file, -1, |file| {
        let out = ptr::NonNull::new(out).ok_or(Errno::FAULT)?;
        let found = bypass::layout_of(file.descriptor.as_fd()).ok_or(Errno::NOTTY)?;
        let layout = Layout {
            data_columns: found.code.k() as u32,
            parity_columns: found.code.losses() as u32,
            unit: found.unit,
            chunk: found.chunk,
            groups: found.groups.len() as u32,
        };
        // SAFETY: the caller has room for it.
        unsafe { out.write(layout) };
        Ok(0)
    })
}

unsafe fn list<'a>(ranges: *mut Range, count: usize) -> io::Result<&'a mut [Range]> {
    match (count, ranges.is_null()) {
        (0, _) => Ok(&mut []),
        (_, true) => Err(Errno::FAULT.into()),
        // SAFETY: the caller's promise.
        (_, false) => Ok(unsafe { slice::from_raw_parts_mut(ranges, count) }),
    }
}

fn on<T: Copy>(file: Option<&File>, failure: T, work: impl FnOnce(&File) -> io::Result<T>) -> T {
    answer(failure, || work(file.ok_or(Errno::BADF)?))
}

/// Turns an error, or a panic, into `failure` and an `errno`.
fn answer<T: Copy>(failure: T, work: impl FnOnce() -> io::Result<T>) -> T {
    bypass::deferring_handlers(|| {
        let outcome = catch_unwind(AssertUnwindSafe(|| bypass::uncancelled(work)));
        outcome.unwrap_or(Err(Errno::IO.into())).unwrap_or_else(|error| {
            // SAFETY: `errno` is this thread's own.
            unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
            failure
        })
    })
}
