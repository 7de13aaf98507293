//! Finds out what this kernel does, by trying it. Version numbers say little, because distributions backport.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::Duration;

use crate::Error;
use crate::caller::apart::{apart, finish, run_apart};
use crate::caller::descriptors::{Kept, borrow_own_descriptor, path_of};
use crate::kernel::aliases::SPECIMEN;
use crate::kernel::connection::Connection;
use crate::kernel::notices::grow;

/// Opening the root fails while the cluster is down.
const OPEN_RETRY: Duration = Duration::from_millis(100);

/// Without these calls, some reads would end early and seeks would fail.
pub(crate) fn check_system_calls() -> Result<(), Error> {
    let borrowed = run_apart(|| Ok(borrow_own_descriptor(libc::STDERR_FILENO).map(drop)));
    match borrowed.map_err(|error| Error::Kernel("close_range", error))? {
        // A container may forbid it. That is like any mount that may not trace its callers.
        Err(error) if error.raw_os_error() == Some(libc::ENOSYS) => Err(Error::Kernel("pidfd_getfd", error)),
        _ => Ok(()),
    }
}

impl Connection {
    /// Calls `syncfs` on the mount, which allows buffering if it arrives, as a request or through the [bell](super::sync_bell).
    /// This waits for the cluster.
    ///
    /// For a mount with no block device, the kernel reports success without asking.
    pub(crate) fn try_syncfs(&self) {
        let root = self.root.clone();
        let sync = move || loop {
            match root.open().and_then(|top| File::open(path_of(&top))) {
                Err(error) if error.raw_os_error() == Some(libc::EIO) => std::thread::sleep(OPEN_RETRY),
                top => return io::Result::Ok(rustix::fs::syncfs(top?)?),
            }
        };
        // The first call has waited for the cluster, so the second is too brief to take periodic write-back for its own.
        match run_apart(sync.clone()).and_then(|()| self.bell.holds_up(|| run_apart(sync))) {
            Ok(has_rung) => _ = self.may_buffer.fetch_or(has_rung, Ordering::Relaxed),
            Err(error) => tracing::debug!("cannot try syncfs: {error}"),
        }
        if !self.may_buffer.load(Ordering::Relaxed) {
            tracing::warn!(
                "no write will be buffered, because `sync` and `syncfs` do not reach this mount; that takes root \
                 and a loop device, or give --ignore-syncfs"
            );
        }
    }

    /// Finds out whether [`grow`] works on this kernel. This waits for the cluster.
    pub(crate) fn try_raising(&self) -> io::Result<()> {
        let connection = self.fuse.get().ok_or(io::ErrorKind::NotConnected)?;
        let ((pinned, is_pinned), (grown, is_grown)) = (mpsc::channel(), mpsc::channel());
        let alias = self.alias(SPECIMEN);
        let look = apart(move || {
            alias.pinned(|path| {
                pinned.send(()).map_err(io::Error::other)?;
                is_grown.recv().map_err(io::Error::other)?;
                Kept::at(path)
            })
        })?;
        if is_pinned.recv().is_ok() {
            grow(connection, SPECIMEN, 1)?;
            let _ = grown.send(());
        }
        let has_risen = finish(look)?.size == 1;
        if !*self.stores_raise_sizes.get_or_init(|| has_risen) {
            tracing::error!(
                "seeks to the end, copies and asynchronous reads will fail, because the mount cannot raise a file's size \
                 in this kernel; use another version of Linux"
            );
        }
        Ok(())
    }
}
