//! Waits until the mount has seen every last close that has already returned.
//!
//! The kernel sends `RELEASE` in the background, after `close` or `munmap` has returned. To know that none is still on its
//! way, the mount sends requests of its own behind them:
//!
//! 1. It opens and closes its root directory. Background requests leave the kernel in order, so once that `RELEASEDIR`
//!    has arrived, every earlier `RELEASE` has been read.
//! 2. A thread may have read one and not yet acted on it. So the mount sends probes until each reader has taken one.
//!    The kernel wakes idle readers in turn.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use fuser::FileHandle;
use parking_lot::{Condvar, Mutex};
use protocol::users::ROOT;

use crate::descriptors::{open_top, path_of, run_apart};
use crate::isolation;
use crate::volume::Volume;

/// `_IO('S', 0x53)`, which does nothing.
pub(crate) const PROBE: u32 = (b'S' as u32) << 8 | 0x53;

/// The pause between rounds of probes, while a reader is busy.
const PROBE_PAUSE: Duration = Duration::from_micros(200);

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
}

impl Volume {
    /// `readers` is how many threads read the kernel's requests.
    pub(crate) async fn await_releases(self: Arc<Self>, readers: usize) {
        // The thread must not drop the last reference, because it has none of the mount's descriptors.
        let job = move || {
            let volume = self.clone();
            run_apart(move || volume.follow_releases(readers))
        };
        if let Some(Err(error)) = isolation::notify(ROOT, job).await {
            tracing::warn!(%error, "cannot look for closes that the kernel has yet to report");
        }
    }

    fn follow_releases(&self, readers: usize) -> io::Result<()> {
        let top = open_top(&self.routes.mount_point, self.device.get().copied())?;
        let open = || File::open(path_of(&top));
        let (root, began) = (open()?, self.backlog.state.lock().clock);
        drop(open()?);
        let all_read = self.backlog.await_release_after(began);
        loop {
            (0..readers).try_for_each(|_| probe(&root))?;
            if self.backlog.probed_after(all_read) >= readers {
                return Ok(());
            }
            thread::sleep(PROBE_PAUSE);
        }
    }
}

#[allow(unsafe_code, reason = "no library of ours has a safe form of this call")]
fn probe(directory: &File) -> io::Result<()> {
    // SAFETY: no memory is involved.
    let result = unsafe { libc::ioctl(directory.as_raw_fd(), PROBE as _, 0) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
