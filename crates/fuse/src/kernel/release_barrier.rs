//! Waits until the mount has seen every last close that has already returned.
//!
//! The kernel sends `RELEASE` in the background, after `close` or `munmap` has returned. To know that none is still on its
//! way, the mount sends requests of its own behind them:
//!
//! 1. It opens and closes its root directory. Background requests leave the kernel in order, so once that `RELEASEDIR`
//!    has arrived, every earlier `RELEASE` has been read.
//! 2. A thread may have read one and not yet acted on it. So the mount sends probes until each reader has taken one.
//!    The kernel wakes idle readers in turn.
//!
//! A mount that cannot [reach its root](crate::kernel::root::Root::open) cannot send those. It waits until it has seen the kernel's
//! queue empty, and after that each reader asleep in its next `read`.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use fuser::FileHandle;
use parking_lot::{Condvar, Mutex};
use protocol::users::ROOT;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool;
use crate::caller::descriptors::path_of;
use crate::kernel::connection::Connection;
use crate::kernel::root::Root;

/// `_IO('S', 0x53)`, which does nothing.
pub(crate) const PROBE: u32 = (b'S' as u32) << 8 | 0x53;

/// The pause between rounds of probes, while a reader is busy.
const PROBE_PAUSE: Duration = Duration::from_micros(200);

/// How often a mount that cannot reach its root looks whether it is idle.
const GLANCE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Backlog {
    state: Mutex<State>,
    directory_closed: Condvar,
}

#[derive(Default)]
struct State {
    /// Counts opens of directories and probes, and so dates them.
    clock: u64,
    /// The date of the newest open of a directory that has been released.
    released: u64,
    /// When each reader last took a probe.
    probed: HashMap<ThreadId, u64>,
}

/// An open directory's handle, which is its date.
pub(crate) struct OpenDirectory(pub FileHandle);

impl Backlog {
    pub(crate) fn open_directory(&self) -> OpenDirectory {
        let mut state = self.state.lock();
        state.clock += 1;
        OpenDirectory(FileHandle(state.clock))
    }

    pub(crate) fn release_directory(&self, handle: FileHandle) {
        let mut state = self.state.lock();
        state.released = state.released.max(handle.0);
        self.directory_closed.notify_all();
    }

    /// Call it on the thread that has read the probe.
    pub(crate) fn note_probe(&self) {
        let state = &mut *self.state.lock();
        state.clock += 1;
        state.probed.insert(thread::current().id(), state.clock);
    }

    /// Blocks until a directory that was opened after `date` has been released. Returns the date then.
    fn await_release_after(&self, date: u64) -> u64 {
        let mut state = self.state.lock();
        self.directory_closed.wait_while(&mut state, |state| state.released <= date);
        state.clock
    }

    fn probed_after(&self, date: u64) -> usize {
        self.state.lock().probed.values().filter(|&&probed| probed > date).count()
    }

    /// `device` is the descriptor from which the readers read.
    pub(crate) async fn await_releases(self: Arc<Self>, connection: Arc<Connection>, device: RawFd) {
        let (readers, _all) = (connection.readers.count, connection.readers.keep_all());
        let job = move || {
            // The thread must not drop the connection, because it has none of the mount's descriptors.
            let root = connection.root.clone();
            run_apart(move || self.follow_releases(&root, readers)).or_else(|error| {
                tracing::debug!(%error, "cannot send requests behind the kernel's closes");
                let connection = connection.fuse.get().ok_or(io::ErrorKind::NotConnected)?;
                await_idle(connection, readers, device, usize::MAX)
            })
        };
        if let Some(Err(error)) = blocking_pool::notify(ROOT, job).await {
            tracing::warn!(%error, "cannot look for closes that the kernel has yet to report");
        }
    }

    fn follow_releases(&self, root: &Root, readers: usize) -> io::Result<()> {
        let top = root.open()?;
        let open = || File::open(path_of(&top));
        let (root, began) = (open()?, self.state.lock().clock);
        drop(open()?);
        let all_read = self.await_release_after(began);
        loop {
            (0..readers).try_for_each(|_| probe(&root))?;
            if self.probed_after(all_read) >= readers {
                return Ok(());
            }
            thread::sleep(PROBE_PAUSE);
        }
    }
}

/// Returns once all that was in the queue has been read and acted on. `device` is the readers' copy of `connection`.
fn await_idle(connection: &OwnedFd, readers: usize, device: RawFd, glances: usize) -> io::Result<()> {
    let in_read = format!("{} {device:#x} ", libc::SYS_read);
    let (mut was_empty, mut idle) = (false, HashSet::new());
    for _ in 0..glances {
        let mut queue = [PollFd::new(connection, PollFlags::IN)];
        was_empty = was_empty || poll(&mut queue, Some(&Timespec::default())) == Ok(0);
        if was_empty {
            // A thread shows its call only while it sleeps.
            let threads = fs::read_dir("/proc/self/task")?.flatten().map(|thread| thread.path());
            idle.extend(threads.filter(|thread| {
                fs::read_to_string(thread.join("syscall")).is_ok_and(|call| call.starts_with(&in_read))
            }));
            if idle.len() >= readers {
                return Ok(());
            }
        }
        thread::sleep(GLANCE);
    }
    Err(io::Error::other("the mount is never idle"))
}

#[allow(unsafe_code, reason = "no library of ours has a safe form of this call")]
fn probe(directory: &File) -> io::Result<()> {
    // SAFETY: no memory is involved.
    let result = unsafe { libc::ioctl(directory.as_raw_fd(), PROBE as _, 0) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::mpsc;

    use super::*;

    /// A pipe stands in for the kernel's queue.
    #[test]
    fn a_mount_is_not_idle_until_what_was_queued_has_been_read_and_acted_on() {
        let (mut queue, mut kernel) = io::pipe().unwrap();
        let (connection, device) = (OwnedFd::from(queue.try_clone().unwrap()), queue.as_raw_fd());
        kernel.write_all(b"!").unwrap();
        assert!(await_idle(&connection, 0, device, 3).is_err());

        let (has_read, acts) = mpsc::sync_channel(0);
        let reader = thread::spawn(move || {
            while queue.read(&mut [0]).unwrap() == 1 {
                (0..2).for_each(|_| has_read.send(()).unwrap());
            }
        });
        acts.recv().unwrap();
        assert!(await_idle(&connection, 1, device, 3).is_err());
        acts.recv().unwrap();
        await_idle(&connection, 1, device, 100_000).unwrap();
        drop(kernel);
        reader.join().unwrap();
    }
}
