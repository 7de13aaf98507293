//! Makes `syncfs` fail when it has reached the mount only through the [bell](super::sync_bell).
//!
//! To fail the bell's write is not enough. The kernel keeps that error in one flag, so of two callers that wait for the same
//! write, only one gets it. But a failed write-back of one of the mount's own pages is noted in its superblock, where every
//! descriptor's next `syncfs` finds it. So the mount has a hidden file that takes no writes, and dirties a page of that.

use std::fs::File;
use std::io;
use std::process::Command;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync};

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool;
use crate::kernel::aliases::UNWRITABLE;
use crate::kernel::connection::Connection;
use crate::kernel::root::walk;

/// The page's write can queue behind other users' stuck pages.
const NOTE_TIMEOUT: Duration = Duration::from_secs(10);

impl Connection {
    /// Has each descriptor's next `syncfs` give `EIO`, and those that are waiting now. It takes the mount point, because to
    /// mount the superblock again would wait for those very calls.
    pub(crate) async fn note_sync_error(&self) -> io::Result<()> {
        let alias = self.alias(UNWRITABLE);
        let note = move || {
            let (root, flags) = (alias.0.open_mount_point()?, OFlags::RDWR | OFlags::CLOEXEC);
            let file = walk(|| rustix::fs::openat(root, &alias.1, flags, Mode::empty()))?;
            // If this process had the dirty page mapped when it was killed, its exit would wait for its own answer.
            let mut child = Command::new("/proc/self/exe");
            let status = child.arg("fail-write-back").stdin(File::from(file)).status()?;
            if status.success() { Ok(()) } else { Err(io::Error::other(status.to_string())) }
        };
        let noted = blocking_pool::require(protocol::users::ROOT, NOTE_TIMEOUT, move || run_apart(note));
        noted.await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
    }
}

/// For the process that a mount starts with its unwritable file as standard input. It succeeds if the write-back has failed.
#[allow(unsafe_code, reason = "only a store to a mapping dirties a page of a FUSE file")]
pub fn fail_write_back() -> io::Result<()> {
    // SAFETY: the mapping is new, is one byte long, and is never unmapped.
    let synced = unsafe {
        let page = mmap(std::ptr::null_mut(), 1, ProtFlags::WRITE, MapFlags::SHARED, io::stdin(), 0)?;
        page.cast::<u8>().write_volatile(0);
        msync(page, 1, MsyncFlags::SYNC)
    };
    synced.err().map(drop).ok_or_else(|| io::Error::other("the page was written back"))
}
