//! From a descriptor on a mount straight to the storage servers, inside a user's process.
//!
//! The kernel keeps the descriptor and all its state, and nothing is remembered by its number. Each call asks
//! the mount afresh (`descriptor`) which file it is, and for a capability. So `dup`, `close`, `fork` and `exec`
//! need no watching, and whatever the mount will not allow is left to the kernel.
//!
//! The call is then handed to a `deputy`: a thread of the annex (`runtime`), whose descriptors the program cannot reach. It
//! takes the `shortcut` on its own copy of the descriptor. A `process` has a `mount_session` with each mount, for the connections
//! and layouts that outlast a call. A `transfer` cuts a call into batches, and runs a `window` of them at a time.

#![allow(unsafe_code, reason = "this is the edge between a C program and the client")]

mod deputy;
mod descriptor;
mod interposers;
mod mount_liveness;
mod mount_session;
mod pool;
mod position;
mod process;
mod runtime;
mod short_reads;
mod shortcut;
mod signals;
mod tally;
mod transfer;
mod window;

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::sync::{Mutex, MutexGuard, PoisonError};

pub use deputy::delegate;
use descriptor::Descriptor;
pub use descriptor::{follow_moves, layout_of, seek_past_append, sync_file, sync_mount, write_durably};
pub use protocol::guest::{LARGE_BUFFERS_VARIABLE, Right, Transfer};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::tell;
pub use short_reads::is_left_to_mount;
pub use shortcut::Shortcut;
pub use signals::{HeldSignals, deferring_handlers};
pub use transfer::Extent;

/// A smaller call gains nothing, for asking the mount costs as much as handing it the bytes.
pub const LEAST_CALL: usize = 32 << 10;

/// Rules out nearly every descriptor that is not on a mount, with one system call. Leaves `errno` alone.
pub fn may_be_on_mount(fd: BorrowedFd) -> bool {
    Descriptor::recognize(fd).is_some()
}

/// Whether a descriptor is of a regular file on a mount, which is asked.
pub fn is_on_mount(fd: BorrowedFd) -> bool {
    Descriptor::recognize(fd).is_some_and(|descriptor| descriptor.is_of_mount())
}

/// Prepares for a read that the kernel would answer by itself, with no bytes, if it began beyond the size that it
/// keeps. It starts at `start`, or else at the file position. Leaves `errno` alone.
///
/// Returns false if the file could not be measured. The read must then fail.
pub fn catch_up_size(fd: BorrowedFd, start: Option<u64>) -> bool {
    let Some(descriptor) = Descriptor::recognize(fd) else { return true };
    if start.or_else(|| tell(fd).ok()).is_none_or(|start| start < descriptor.cached_size()) {
        return true;
    }
    // The mount measures a file that is polled. An `fstat` would ask the metadata service too.
    let mut polled = [PollFd::new(&fd, PollFlags::IN)];
    let _ = poll(&mut polled, Some(&Timespec::default()));
    polled[0].revents() != PollFlags::ERR
}

/// Holds off `pthread_cancel`, which would free a buffer that the annex still uses.
pub fn uncancelled<T>(work: impl FnOnce() -> T) -> T {
    unsafe extern "C" {
        safe fn pthread_setcancelstate(state: c_int, before: &mut c_int) -> c_int;
    }
    const DISABLE: c_int = 1;
    let mut before = 0;
    pthread_setcancelstate(DISABLE, &mut before);
    let result = work();
    pthread_setcancelstate(before, &mut 0);
    result
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
