//! Keeps `sendfile` and `splice` out of the page cache.
//!
//! They read through it whatever the mount said at the open, unless the file has `O_DIRECT`. A refusal would
//! reach the program as `EIO`. So when one of them first asks for pages, the mount sets `O_DIRECT` on the
//! caller's open file, which changes nothing else here. It serves those pages, and evicts them at once, so
//! that no other open file finds them. Only mappings leave pages behind.

use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::path::Path;
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use rustix::fs::{AtFlags, CWD, Dev, OFlags, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags};
use tokio::sync::oneshot;

use crate::calls::Call;
use crate::data::Loaned;
use crate::lanes::file_of;
use crate::trails::{Caller, Thread};
use crate::volume::{Result, Volume};

/// How long an eviction waits for the kernel to lower a size.
const MAX_WAIT_MILLIS: usize = 1000;

/// Bytes for the page cache.
pub(crate) struct Pages {
    pub read: Loaned,
    /// Dropped once the kernel has them, which starts their eviction.
    _passing: Option<oneshot::Sender<()>>,
}

/// The descriptor that a call reads through the page cache.
#[derive(Clone, Copy)]
struct Source {
    thread: Thread,
    descriptor: RawFd,
    /// Otherwise the call only advises that the file will be read.
    is_spliced: bool,
}

impl Volume {
    pub(crate) async fn read_pages(
        &self,
        caller: &Caller,
        (node, file): (INodeNo, FileHandle),
        wanted: Range<u64>,
    ) -> Result<Pages> {
        let read = self.read(file, wanted.start, (wanted.end - wanted.start) as usize).await?;
        let end = wanted.start + read.bytes.len() as u64;
        self.padding.note(node, end..wanted.end);
        let Some(source) = Source::of(caller).await.filter(|source| self.leads_to(source, node)) else {
            return Ok(Pages { read, _passing: None });
        };
        if source.is_spliced
            && let Err(error) = apart(move || source.set_direct()).await
        {
            tracing::debug!("cannot set O_DIRECT, so every splice will fetch pages and lose them: {error}");
        }
        Ok(Pages { read, _passing: Some(self.evict_later(source, node, wanted, end)) })
    }

    /// A splice from some other file can fault on an argument that lies in a mapping of this one.
    fn leads_to(&self, source: &Source, node: INodeNo) -> bool {
        source
            .kept()
            .is_ok_and(|kept| self.device.get() == Some(&kept.device) && file_of(kept.inode) == file_of(node))
    }

    /// The eviction waits for the pages' locks, which the caller keeps until it is about to take the pages.
    /// Should the eviction be first even so, the caller asks again.
    fn evict_later(&self, source: Source, node: INodeNo, pages: Range<u64>, end: u64) -> oneshot::Sender<()> {
        let (kernel, (passing, passed)) = (self.kernel.get().cloned(), oneshot::channel());
        tokio::task::spawn_blocking(move || {
            let _ = passed.blocking_recv();
            if end < pages.end {
                source.wait_until_cut_to(end);
            }
            // It fails only if the kernel has let go of the inode, and so of its pages.
            kernel?.inval_inode(node, pages.start as i64, (pages.end - pages.start) as i64).ok()
        });
        passing
    }
}

impl Source {
    /// None for a page fault.
    async fn of(caller: &Caller) -> Option<Self> {
        let thread = caller.thread?;
        let call = Call::of(thread).await?;
        let (place, is_spliced) = match call.number {
            libc::SYS_sendfile => (1, true),
            // A copy to another mount is made by splicing.
            libc::SYS_splice | libc::SYS_copy_file_range => (0, true),
            libc::SYS_readahead | libc::SYS_fadvise64 => (0, false),
            _ => return None,
        };
        Some(Self { thread, descriptor: call.descriptor(place), is_spliced })
    }

    fn kept(&self) -> io::Result<Kept> {
        Kept::at(format!("/proc/{}/fd/{}", self.thread.0, self.descriptor).as_ref())
    }

    /// A short read tells the kernel of another node's truncate, unless an eviction begins before it has
    /// taken that in. Then it would keep its size, and send zeros up to there.
    fn wait_until_cut_to(&self, end: u64) {
        for _ in (0..MAX_WAIT_MILLIS).take_while(|_| self.kept().is_ok_and(|kept| kept.size > end)) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn set_direct(&self) -> io::Result<()> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.thread.0))?;
        let process = status.lines().find_map(|line| line.strip_prefix("Tgid:")?.trim().parse().ok());
        let process = process.and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidData)?;
        let process = rustix::process::pidfd_open(process, PidfdFlags::empty())?;
        let file = rustix::process::pidfd_getfd(process, self.descriptor, PidfdGetfdFlags::empty())?;
        Ok(rustix::fs::fcntl_setfl(&file, rustix::fs::fcntl_getfl(&file)? | OFlags::DIRECT)?)
    }
}

/// What the kernel says of a file without asking its file system.
pub(crate) struct Kept {
    pub device: Dev,
    inode: INodeNo,
    size: u64,
}

impl Kept {
    pub(crate) fn at(path: &Path) -> io::Result<Self> {
        let kept =
            rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::SIZE)?;
        let device = rustix::fs::makedev(kept.stx_dev_major, kept.stx_dev_minor);
        Ok(Self { device, inode: INodeNo(kept.stx_ino), size: kept.stx_size })
    }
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
