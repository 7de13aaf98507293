//! Keeps `sendfile` and `splice` out of the page cache.
//!
//! They read through it whatever the mount said at the open, unless the file has `O_DIRECT`. A refusal would
//! reach the program as `EIO`. So when one of them first asks for pages, the mount sets `O_DIRECT` on the
//! caller's open file, which changes nothing else here. It serves those pages, and evicts them at once, so
//! that no other open file finds them. Only mappings leave pages behind.

use std::io;
use std::os::fd::RawFd;
use std::path::Path;

use fuser::{FileHandle, INodeNo};
use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags};
use tokio::sync::oneshot;

use crate::calls::Call;
use crate::data::Loaned;
use crate::lanes::file_of;
use crate::trails::{Caller, Thread};
use crate::volume::{Result, Volume};

/// Bytes for the page cache.
pub(crate) struct Pages {
    pub read: Loaned,
    /// Dropped once the kernel has them, which starts their eviction.
    _passing: Option<oneshot::Sender<()>>,
}

/// The numbers that tell one file system from another.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Device(u32, u32);

impl Volume {
    pub(crate) async fn read_pages(
        &self,
        caller: &Caller,
        (node, file): (INodeNo, FileHandle),
        offset: u64,
        length: usize,
    ) -> Result<Pages> {
        let read = self.read(file, offset, length).await?;
        self.padding.note(node, offset + read.bytes.len() as u64..offset + length as u64);
        let may_stay = self.divert(caller, node).await.is_none();
        Ok(Pages { read, _passing: (!may_stay).then(|| self.evict_later(node, offset, length)) })
    }

    /// Sends the caller's later splices around the page cache. None if the pages are for a mapping.
    async fn divert(&self, caller: &Caller, node: INodeNo) -> Option<()> {
        let thread = caller.thread?;
        let call = Call::of(thread).await?;
        let source = match call.number {
            libc::SYS_readahead | libc::SYS_fadvise64 => return Some(()),
            // A copy to another mount is made by splicing.
            libc::SYS_splice | libc::SYS_copy_file_range => call.descriptor(0),
            libc::SYS_sendfile => call.descriptor(1),
            _ => return None,
        };
        // A splice from some other file can fault on an argument that lies in a mapping of this one.
        let (device, inode) = identify(format!("/proc/{}/fd/{source}", thread.0).as_ref()).ok()?;
        if self.device.get() != Some(&device) || file_of(inode) != file_of(node) {
            return None;
        }
        if let Err(error) = apart(move || set_direct(thread, source)).await {
            tracing::debug!("cannot set O_DIRECT for a splice, so each will fetch and evict: {error}");
        }
        Some(())
    }

    /// The eviction waits for the pages' locks, which the caller keeps until it is about to take the pages.
    /// Should the eviction be first even so, the caller asks again.
    fn evict_later(&self, node: INodeNo, offset: u64, length: usize) -> oneshot::Sender<()> {
        let (kernel, (passing, passed)) = (self.kernel.get().cloned(), oneshot::channel());
        tokio::task::spawn_blocking(move || {
            let _ = passed.blocking_recv();
            // It fails only if the kernel has let go of the inode, and so of its pages.
            let _ = kernel.map(|kernel| kernel.inval_inode(node, offset as i64, length as i64));
        });
        passing
    }
}

/// Where a path leads, without a request to any mount.
pub(crate) fn identify(path: &Path) -> io::Result<(Device, INodeNo)> {
    let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok((Device(found.stx_dev_major, found.stx_dev_minor), INodeNo(found.stx_ino)))
}

fn set_direct(thread: Thread, descriptor: RawFd) -> io::Result<()> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", thread.0))?;
    let process = status.lines().find_map(|line| line.strip_prefix("Tgid:")?.trim().parse().ok());
    let process = process.and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidData)?;
    let process = rustix::process::pidfd_open(process, PidfdFlags::empty())?;
    let file = rustix::process::pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?;
    Ok(rustix::fs::fcntl_setfl(&file, rustix::fs::fcntl_getfl(&file)? | OFlags::DIRECT)?)
}

/// Runs `work` on a thread that has none of the mount's descriptors, so it must not use any, nor wake a task.
///
/// Closing a file of the mount waits for the mount's answer. If the mount were killed just then, a thread that
/// held `/dev/fuse` open would keep the connection alive, and wait for ever.
async fn apart(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    let thread = std::thread::Builder::new().spawn(|| leave_descriptors().and_then(|()| work()))?;
    let ended = tokio::task::spawn_blocking(|| thread.join()).await?;
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[allow(unsafe_code, reason = "no library wraps this call")]
fn leave_descriptors() -> io::Result<()> {
    // SAFETY: they are closed for this thread alone, which is new and uses none but those that it opens.
    let result = unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
