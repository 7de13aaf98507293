//! Leaves a long run of sequential reads to the mount.
//!
//! A guest has no leases, and so no read-ahead. In calls of 1 MiB it reads at half the mount's rate or less, and sends
//! four times the lookups. But one mount cannot read ahead for dozens of ranks, so it is asked once for each run.

use std::cell::Cell;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

/// A call of this length is as long as a block of read-ahead, and saves more by going around the kernel.
const CALL_MAX: u64 = 4 << 20;
/// The mount is asked once a run is this long.
const RUN_MIN: u64 = 8 << 20;

/// Reads that have each begun where the last one ended.
#[derive(Clone, Copy)]
struct Run {
    fd: RawFd,
    start: u64,
    end: u64,
    /// The mount's answer.
    reads_ahead: Option<bool>,
}

thread_local! {
    static RUN: Cell<Option<Run>> = const { Cell::new(None) };
}

/// Where in the file.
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
}

/// Takes note of this thread's read, and says whether it should go through the kernel.
pub(crate) fn is_left_to_mount(file: BorrowedFd, at: At, len: u64) -> bool {
    let (fd, before) = (file.as_raw_fd(), RUN.take());
    let start = match at {
        _ if len >= CALL_MAX => return false,
        At::Offset(offset) => offset,
        // SAFETY: no memory is involved.
        At::Position => unsafe { libc::lseek(fd, 0, libc::SEEK_CUR) },
    };
    let Ok(start) = u64::try_from(start) else { return false };
    let mut run = before.filter(|run| run.fd == fd && run.end == start).unwrap_or(Run {
        fd,
        start,
        end: start,
        reads_ahead: None,
    });
    if start - run.start >= RUN_MIN {
        run.reads_ahead.get_or_insert_with(|| bypass::mount_reads_ahead(file));
    }
    RUN.set(Some(Run { end: start + len, ..run }));
    run.reads_ahead == Some(true)
}
