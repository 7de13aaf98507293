//! The file position. It stays in the kernel, where `dup`, `fork` and `exec` share it as they should.
//!
//! Those who share a position never get the same bytes. A write claims its range in one step, before it begins. A
//! read cannot, for the file may end inside it: it moves past what it has read, if nobody else has done so first.

use std::ffi::c_int;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;
use std::{process, thread};

/// The id of this process while one of its threads is in [`shift`]. A mutex could be inherited locked by a child.
static SHIFTING: AtomicU32 = AtomicU32::new(0);

/// Moves the position, and returns where it then is.
pub(crate) fn advance(fd: c_int, by: i64) -> Option<i64> {
    // SAFETY: no memory is involved.
    Some(unsafe { libc::lseek(fd, by, libc::SEEK_CUR) }).filter(|&position| position >= 0)
}

/// Moves the position to `to`, only if it is at `from`.
pub(crate) fn shift(fd: c_int, from: i64, to: i64) -> bool {
    let own = process::id();
    while SHIFTING.swap(own, SeqCst) == own {
        thread::sleep(Duration::from_micros(50));
    }
    let found = advance(fd, 0).filter(|&position| position == from).and_then(|_| advance(fd, to - from));
    if found.is_some_and(|position| position != to) {
        // Something other than a shift came between the look and the move.
        advance(fd, from - to);
    }
    SHIFTING.store(0, SeqCst);
    found == Some(to)
}
