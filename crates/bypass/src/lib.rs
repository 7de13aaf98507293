//! From a descriptor on a mount straight to the storage servers, inside a user's process.
//!
//! The kernel keeps the descriptor and all its state, and nothing is remembered by its number. Each call asks
//! the mount afresh (`descriptor`) which file it is, and for a capability. So `dup`, `close`, `fork` and `exec`
//! need no watching, and whatever the mount will not allow is left to the kernel.
//!
//! A `process` has a `stay` with each mount, for the connections and layouts that outlast a call. A `transfer` cuts
//! a call into batches, and runs a `window` of them at a time in the `annex`: threads whose descriptors the program
//! cannot reach.

#![allow(unsafe_code, reason = "this is the edge between a C program and the client")]

mod descriptor;
mod mount_liveness;
mod mount_session;
mod pool;
mod process;
mod runtime;
mod signals;
mod tally;
mod transfer;
mod window;

use std::ffi::c_int;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use descriptor::Descriptor;
pub use descriptor::{
    declare_disjoint, follow_moves, layout_of, mount_reads_ahead, seek_past_append, sync_file, sync_mount,
};
use mount_liveness::Tether;
use mount_session::Visit;
use process::Process;
pub use protocol::guest::{DISJOINT_VARIABLE, Right, Transfer};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl, tell};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
pub use signals::{HeldSignals, deferring_handlers};
pub use transfer::Extent;

/// A smaller call gains nothing, for asking the mount costs as much as handing it the bytes.
pub const LEAST_CALL: usize = 32 << 10;

/// Leave to make one call on a descriptor without the kernel.
pub struct Shortcut<'a> {
    descriptor: Descriptor<'a>,
    signals: &'a HeldSignals,
    right: Right,
    visit: Arc<Visit>,
    /// Whether its capability is good beyond the file's first group.
    width: layout::Width,
    tether: Arc<Tether>,
}

impl<'a> Shortcut<'a> {
    /// `None` if the call must go through the kernel, which is also how it gets its error, if it deserves one.
    pub fn new(fd: BorrowedFd<'a>, call: Transfer, signals: &'a HeldSignals) -> Option<Self> {
        let (descriptor, right) = (Descriptor::recognize(fd)?, call.right);
        if right == Right::Write && is_write_special(fd) {
            return None;
        }
        let asked = clock_gettime(ClockId::Boottime).try_into().ok()?;
        let pass = descriptor.begin(call)?;
        let width = pass.capability.terms.width;
        let visit = Process::current()?.visit(&descriptor, pass)?;
        let tether = Arc::new(Tether::new(&visit.annex.host, asked));
        Some(Self { descriptor, signals, right, visit, width, tether })
    }

    /// Reads or writes the extents, all at once. Returns where the file ends, if that cut any of them short.
    ///
    /// # Safety
    /// Each extent's memory must be there to be read, or for a read to be written, until this returns.
    pub unsafe fn transfer(&self, extents: &[Extent]) -> io::Result<Option<u64>> {
        let Self { descriptor, signals, right, visit, width, tether } = self;
        let plan = transfer::Plan::new(visit, tether, *right, extents, descriptor.cached_size())?;
        let end = extents.iter().filter(|extent| extent.len > 0).map(Extent::end).max().unwrap_or(0);
        let must_widen = *right == Right::Write && visit.file.layout().width_for(end) > *width;
        if must_widen && !visit.widen(descriptor, signals, end)? {
            // SAFETY: the caller's promise.
            return unsafe { descriptor.write_through_kernel(extents) }.map(|()| None);
        }
        // The annex returns only when the last task that has these addresses is gone.
        let workers = || match signals.is_end_due() {
            true => tether.cut(Errno::INTR),
            false => visit.tend(descriptor, *right, tether),
        };
        let end = match visit.annex.run(|errand| plan.carry_out(errand), workers)? {
            // Servers take no version or time from a guest that is far ahead of their clocks, though the file may need one.
            // And in a full account, only the mount can tell which bytes are overwrites.
            Err(error)
                if *right == Right::Write
                    && matches!(error.raw_os_error(), Some(libc::EACCES | libc::EDQUOT)) =>
            {
                // SAFETY: the caller's promise.
                return unsafe { descriptor.write_through_kernel(extents) }.map(|()| None);
            }
            // After a restore of the metadata, only the mount can tell whether the file still has this layout.
            Err(error) if error.raw_os_error() == Some(libc::EACCES) => {
                // SAFETY: the caller's promise.
                return unsafe { descriptor.read_through_kernel(extents) };
            }
            end => end?,
        };
        visit.tally.add(protocol::mounts::Transfers::new(*right, 1, 0));
        descriptor.report(&visit.tally);
        if *right == Right::Write {
            let furthest = extents.iter().filter(|extent| extent.len > 0).max_by_key(|extent| extent.end());
            if let Some(extent) = furthest.filter(|extent| extent.end() > descriptor.cached_size()) {
                descriptor.note_growth(extent.end() - 1);
            }
        }
        Ok(end)
    }

    /// Moves the file position to `to` if it is at `from`, in one step for all who share it. Returns whether it did.
    pub fn shift(&self, from: u64, to: u64) -> bool {
        self.descriptor.shift(from, to)
    }
}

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

/// An append takes a lock, and only the kernel enforces a limit on the size of files.
fn is_write_special(fd: BorrowedFd) -> bool {
    let may_append = fcntl_getfl(fd).ok().is_none_or(|flags| flags.contains(OFlags::APPEND));
    may_append || getrlimit(Resource::Fsize).current.is_some()
}

fn warn(trouble: &str) {
    let line = format!("stripeline: {trouble}; reads and writes go through the mount instead\n");
    let _ = rustix::io::write(rustix::stdio::stderr(), line.as_bytes());
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
