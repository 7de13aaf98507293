//! One read or write, in C's terms: checks its arguments, takes the shortcut, and sets `errno`.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::os::fd::BorrowedFd;
use std::panic::{UnwindSafe, catch_unwind};
use std::{io, slice};

use bypass::{Extent, HeldSignals, LEAST_CALL, Right, Shortcut, Transfer, may_be_on_mount, uncancelled};
use libc::{iovec, ssize_t};

use crate::position::{self, Outcome};
use crate::sequential::At;

/// A smaller write is as fast through the mount, where it can also share a record with its neighbours' writes.
const LEAST_WRITE: usize = 64 << 10;

thread_local! {
    /// Set while this thread is in the shortcut, so that a call from the handler of a fault goes to the kernel.
    static BUSY: Cell<bool> = const { Cell::new(false) };
}

/// The caller's buffer.
#[derive(Clone, Copy)]
pub(crate) enum Memory {
    Whole(*const c_void, usize),
    Parts(*const iovec, c_int),
}

/// Makes the call and gives its result, or gives `None` and has had no effect.
///
/// # Safety
/// `memory` must be as the system call requires.
pub(crate) unsafe fn offer(fd: c_int, right: Right, memory: Memory, at: At) -> Option<ssize_t> {
    let whole;
    let parts = match memory {
        Memory::Whole(base, len) => {
            whole = [iovec { iov_base: base.cast_mut(), iov_len: len }];
            &whole[..]
        }
        Memory::Parts(parts, count @ 1..=libc::UIO_MAXIOV) if !parts.is_null() => {
            // SAFETY: the caller's promise.
            unsafe { slice::from_raw_parts(parts, count as usize) }
        }
        Memory::Parts(..) => return None,
    };
    let least = if right == Right::Write { LEAST_WRITE } else { LEAST_CALL };
    let len = length(parts).filter(|&len| len >= least as i64)?;
    // SAFETY: it is not -1, and any other number that is not open gives errors.
    if fd < 0 || !may_be_on_mount(unsafe { BorrowedFd::borrow_raw(fd) }) {
        return None;
    }
    let signals = HeldSignals::hold();
    // SAFETY: the caller's promise.
    let result = attempt(|| unsafe { take_shortcut(fd, right, parts, len, at, &signals) });
    signals.release();
    result
}

fn attempt(call: impl FnOnce() -> Outcome + UnwindSafe) -> Option<ssize_t> {
    if BUSY.replace(true) {
        return None;
    }
    // SAFETY: `errno` is this thread's own.
    let result = unsafe {
        let (errno, before) = (libc::__errno_location(), *libc::__errno_location());
        let outcome = catch_unwind(|| uncancelled(call));
        let outcome = outcome.unwrap_or(Some(Err(io::Error::from_raw_os_error(libc::EIO))));
        *errno = match &outcome {
            Some(Err(error)) => error.raw_os_error().unwrap_or(libc::EIO),
            _ => before,
        };
        outcome.map(|outcome| outcome.map_or(-1, |done| done as ssize_t))
    };
    BUSY.set(false);
    result
}

/// `None` if the kernel would refuse the buffer.
fn length(parts: &[iovec]) -> Option<i64> {
    parts.iter().try_fold(0i64, |sum, part| {
        let is_there = part.iov_len == 0 || !part.iov_base.is_null();
        sum.checked_add(part.iov_len.try_into().ok()?).filter(|_| is_there)
    })
}

unsafe fn take_shortcut(
    fd: c_int,
    right: Right,
    parts: &[iovec],
    len: i64,
    at: At,
    signals: &HeldSignals,
) -> Outcome {
    // SAFETY: it is not -1, and any other number that is not open gives errors.
    let file = unsafe { BorrowedFd::borrow_raw(fd) };
    if right == Right::Read && crate::sequential::is_left_to_mount(file, at, len as u64) {
        return None;
    }
    let call = Transfer { right, bytes: len as u64, is_at_position: matches!(at, At::Position) };
    let shortcut = Shortcut::new(file, call, signals)?;
    // SAFETY: the caller's promise.
    let transfer_at =
        |start: i64| start.checked_add(len).map(|_| unsafe { transfer(&shortcut, parts, start) });
    match (at, right) {
        (At::Offset(..0), _) => None,
        (At::Offset(offset), _) => transfer_at(offset),
        (At::Position, Right::Read) => position::read(fd, &shortcut, transfer_at),
        (At::Position, Right::Write) => position::write(fd, &shortcut, len, transfer_at),
    }
}

/// Returns how many bytes were read or written.
unsafe fn transfer(shortcut: &Shortcut, parts: &[iovec], start: i64) -> io::Result<i64> {
    let extents = Vec::from_iter(parts.iter().scan(start as u64, |offset, part| {
        let extent = Extent { offset: *offset, base: part.iov_base.cast(), len: part.iov_len };
        *offset = extent.end();
        Some(extent)
    }));
    // SAFETY: the caller's promise.
    let end = unsafe { shortcut.transfer(&extents) }?;
    Ok(extents.iter().map(|extent| extent.len_before(end) as i64).sum())
}
