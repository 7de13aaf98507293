//! Finds out what this kernel does, by trying it. Version numbers say little, because distributions backport.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::Error;
use crate::caller::apart::run_apart;
use crate::caller::descriptors::{borrow_own_descriptor, path_of};
use crate::volume::Volume;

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

impl Volume {
    /// Calls `syncfs` on the mount, which allows buffering if the request arrives. This waits for the cluster.
    ///
    /// Before Linux 6.18, and for a mount with no block device, the kernel reports success without asking.
    pub(crate) fn try_syncfs(&self) {
        let root = self.root.clone();
        let sync = move || loop {
            match root.open().and_then(|top| File::open(path_of(&top))) {
                Err(error) if error.raw_os_error() == Some(libc::EIO) => std::thread::sleep(OPEN_RETRY),
                top => return io::Result::Ok(rustix::fs::syncfs(top?)?),
            }
        };
        if let Err(error) = run_apart(sync) {
            tracing::debug!("cannot try syncfs: {error}");
        }
        if !self.may_buffer.load(Ordering::Relaxed) {
            tracing::warn!(
                "no write will be buffered, because `sync` and `syncfs` do not reach this mount; that takes Linux 6.18, \
                 root and a loop device, or give --ignore-syncfs"
            );
        }
    }
}
