//! Where in the file a call reads or writes.

use std::os::fd::{AsRawFd, BorrowedFd};

#[derive(Clone, Copy)]
pub(crate) enum At {
    Position,
    Offset(i64),
}

impl At {
    /// As `preadv2` takes it.
    pub(crate) fn either(offset: i64) -> Self {
        if offset == -1 { Self::Position } else { Self::Offset(offset) }
    }

    /// `None` if the kernel would refuse it.
    pub(crate) fn offset_in(self, file: BorrowedFd) -> Option<u64> {
        let offset = match self {
            Self::Offset(offset) => offset,
            // SAFETY: no memory is involved.
            Self::Position => unsafe { libc::lseek(file.as_raw_fd(), 0, libc::SEEK_CUR) },
        };
        offset.try_into().ok()
    }
}
