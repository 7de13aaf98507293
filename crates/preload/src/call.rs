//! One read or write, in C's terms: checks its arguments, takes the shortcut, and sets `errno`.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::os::fd::BorrowedFd;
use std::panic::{UnwindSafe, catch_unwind};
use std::{io, slice};

use bypass::{Extent, HeldSignals, LEAST_CALL, Right, Transfer, delegate, may_be_on_mount, uncancelled};
use libc::{iovec, ssize_t};

use crate::at::At;

/// A smaller write is as fast through the mount, where it can also share a record with its neighbours' writes.
const LEAST_WRITE: usize = 64 << 10;
/// The most that the kernel moves in one call. A program may keep the result in an `int`.
pub(crate) const CALL_MAX: u64 = 0x7fff_f000;

/// How many bytes were read or written, or `None` if the call is left to the kernel.
pub(crate) type Outcome = Option<io::Result<usize>>;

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
    // SAFETY: the caller's promise.
    attempt(|signals| unsafe { take_shortcut(fd, right, parts, CALL_MAX.min(len as u64), at, signals) })
}

/// Runs a call with signals and cancellation held off, and gives its outcome as C would.
pub(crate) fn attempt(call: impl FnOnce(&HeldSignals) -> Outcome + UnwindSafe) -> Option<ssize_t> {
    let signals = HeldSignals::hold();
    let result = attempt_unless_busy(|| call(&signals));
    signals.release();
    result
}

fn attempt_unless_busy(call: impl FnOnce() -> Outcome + UnwindSafe) -> Option<ssize_t> {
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
    len: u64,
    at: At,
    signals: &HeldSignals,
) -> Outcome {
    // SAFETY: it is not -1, and any other number that is not open gives errors.
    let file = unsafe { BorrowedFd::borrow_raw(fd) };
    if right == Right::Read && bypass::is_left_to_mount(file, len) {
        return None;
    }
    let start = match at {
        At::Offset(offset) => Some(offset.try_into().ok()?),
        At::Position => None,
    };
    let (is_at_position, may_return_early) = (start.is_none(), right == Right::Write);
    let (call, parts) = (Transfer { right, bytes: len, is_at_position, may_return_early }, Parts(parts));
    // SAFETY: the caller's promise.
    delegate(file, call, signals, |shortcut| unsafe { shortcut.transfer_from(start, &parts.extents(len)) })
}

struct Parts<'a>(&'a [iovec]);

// SAFETY: they are only addresses. Whoever follows them answers for the memory.
unsafe impl Sync for Parts<'_> {}

impl Parts<'_> {
    /// The first `len` bytes, at offsets from 0.
    fn extents(&self, len: u64) -> Vec<Extent> {
        Vec::from_iter(self.0.iter().scan(0, |offset, part| {
            let len = part.iov_len.min((len - *offset) as usize);
            let extent = Extent { offset: *offset, base: part.iov_base.cast(), len };
            *offset = extent.end();
            Some(extent)
        }))
    }
}
