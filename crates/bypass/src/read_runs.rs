//! Leaves reads that follow a pattern to the mount, which can fetch ahead of them.
//!
//! A guest has no leases, and so no read-ahead: each of its calls waits for a lookup of its own. In calls of 64 KiB it reads at a
//! tenth of the mount's rate, and in calls of 1 MiB at half. But one mount cannot fetch large blocks ahead for dozens of ranks, so
//! for calls of that size it is asked, once for each run. See `journal/strided-reads.md`.

use std::cell::Cell;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

/// A call of this length is as long as a block of read-ahead, and saves more by going around the kernel.
const CALL_MAX: u64 = 4 << 20;
/// A shorter call is faster through the mount however many ranks read, once its run has made [`CALLS_MIN`] calls.
const LARGE_CALL: u64 = 1 << 20;
const CALLS_MIN: u64 = 4;
/// For larger calls, the mount is asked once a run has read this much.
const BYTES_MIN: u64 = 8 << 20;
/// How many files one thread can read in turn.
const FILES_MAX: usize = 8;

/// Reads that have each begun where the last one ended, or that are equally far apart.
#[derive(Clone, Copy)]
struct Run {
    fd: RawFd,
    /// The last read.
    start: u64,
    end: u64,
    /// How far it began after the one before.
    stride: Option<u64>,
    calls: u64,
    bytes: u64,
    /// The mount's answer.
    reads_ahead: Option<bool>,
}

thread_local! {
    /// By the descriptor's number, modulo their count.
    static RUNS: [Cell<Option<Run>>; FILES_MAX] = const { [const { Cell::new(None) }; FILES_MAX] };
}

/// Takes note of this thread's read, and says whether it should go through the kernel. `start` is asked only if that may matter.
pub fn is_left_to_mount(file: BorrowedFd, start: impl FnOnce() -> Option<u64>, len: u64) -> bool {
    RUNS.with(|runs| {
        let slot = &runs[file.as_raw_fd() as usize % FILES_MAX];
        let before = slot.take();
        let Some(start) = (len < CALL_MAX).then(start).flatten() else { return false };
        let mut run = Run::after(before, file.as_raw_fd(), start);
        let is_left = match len < LARGE_CALL {
            true => run.calls >= CALLS_MIN,
            false => {
                run.bytes >= BYTES_MIN
                    && *run.reads_ahead.get_or_insert_with(|| crate::mount_reads_ahead(file))
            }
        };
        slot.set(Some(Run {
            end: start.saturating_add(len),
            calls: run.calls + 1,
            bytes: run.bytes + len,
            ..run
        }));
        is_left
    })
}

impl Run {
    /// The run that a read at `start` continues, or a new one. That read is not counted yet.
    fn after(before: Option<Self>, fd: RawFd, start: u64) -> Self {
        let before = before.filter(|run| run.fd == fd);
        let stride = before.and_then(|run| start.checked_sub(run.start)).filter(|&stride| stride > 0);
        match before.filter(|run| run.end == start || stride.is_some() && run.stride == stride) {
            Some(run) => Self { start, stride, ..run },
            None => Self { fd, start, end: start, stride, calls: 0, bytes: 0, reads_ahead: None },
        }
    }
}
