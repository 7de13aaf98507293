//! The file position. It stays in the kernel, where `dup`, `fork` and `exec` share it as they should.
//!
//! A call claims its range in one step, before it begins, so those who share a position never get the same bytes.

use std::ffi::c_int;

/// A range that the position has been moved past.
pub(crate) struct Claim {
    fd: c_int,
    pub(crate) start: i64,
    len: i64,
}

impl Claim {
    pub(crate) fn take(fd: c_int, len: i64) -> Option<Self> {
        Some(Self { fd, start: advance(fd, len)? - len, len })
    }

    /// Gives back all but the first `done` bytes. The rest lie beyond the end of the file, as any later claim does.
    pub(crate) fn keep(self, done: i64) {
        if done < self.len {
            advance(self.fd, done - self.len);
        }
    }

    /// Gives it all back, unless another call has claimed the next range: the position would fall on its bytes.
    pub(crate) fn abandon(self) {
        let Self { fd, start, len } = self;
        if advance(fd, 0) == Some(start + len) && advance(fd, -len).is_some_and(|position| position != start)
        {
            // Another came between the look and the move.
            advance(fd, len);
        }
    }
}

/// Moves the position, and returns where it then is.
fn advance(fd: c_int, by: i64) -> Option<i64> {
    // SAFETY: no memory is involved.
    Some(unsafe { libc::lseek(fd, by, libc::SEEK_CUR) }).filter(|&position| position >= 0)
}
