//! Keeps `sendfile` and `splice` out of the page cache, so that only mappings leave pages there.
//!
//! They read through it whatever the mount said at the open, unless the file has `O_DIRECT`, and a refusal
//! would reach the program as `EIO`. So when one of them first asks for pages, the mount sets `O_DIRECT` on the
//! caller's open file, which changes nothing else here. Those first pages are served, and evicted at once if
//! another open file could find them.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo};
use protocol::FileId;
use rustix::fs::{AtFlags, CWD, Dev, Mode, OFlags, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags};

use crate::calls::Call;
use crate::data::Loaned;
use crate::lanes::file_of;
use crate::trails::{Caller, Thread};
use crate::volume::{Result, Volume};

/// How often an eviction is looked at while it gets ready, and for how long.
const GLANCE: Duration = Duration::from_micros(100);
const PATIENCE: Duration = Duration::from_secs(1);

impl Volume {
    /// A read for the page cache. The kernel keeps the pages locked until it is answered.
    pub(crate) async fn read_pages(
        &self,
        caller: &Caller,
        (node, file): (INodeNo, FileHandle),
        wanted: Range<u64>,
    ) -> Result<Loaned> {
        if let Some(thread) = caller.thread
            && let Some(call) = Call::of(thread).await
        {
            let source = |place| Source { thread, descriptor: call.descriptor(place) };
            match call.number {
                libc::SYS_sendfile => self.divert(source(1), node).await,
                // A copy to another mount is made by splicing.
                libc::SYS_splice | libc::SYS_copy_file_range => self.divert(source(0), node).await,
                // Advice to read ahead succeeds whatever the answer.
                libc::SYS_readahead | libc::SYS_fadvise64 => return Err(Errno::EOPNOTSUPP.into()),
                _ => {}
            }
        }
        let read = self.read(file, wanted.start, (wanted.end - wanted.start) as usize).await?;
        self.padding.note(node, wanted.start + read.bytes.len() as u64..wanted.end);
        Ok(read)
    }

    async fn divert(&self, source: Source, node: INodeNo) {
        // A splice from some other file can fault on an argument that lies in a mapping of this one.
        let Some(identity) = self.device.get().map(|&device| (device, file_of(node))) else { return };
        if identify(&source.path()).ok() != Some(identity) {
            return;
        }
        // Whoever opens the node from now on empties its page cache by doing so.
        let is_shared = self.lanes.is_shared(node);
        let diverted = tokio::task::spawn_blocking(move || {
            apart(move || source.set_direct())?.join().unwrap_or(Err(io::ErrorKind::Other.into()))?;
            if is_shared { source.queue_eviction(identity) } else { Ok(()) }
        });
        if let Ok(Err(error)) = diverted.await {
            tracing::warn!("cannot keep a splice out of the page cache: {error}");
        }
    }
}

/// The descriptor that a thread is splicing from.
#[derive(Clone, Copy)]
struct Source {
    thread: Thread,
    descriptor: RawFd,
}

impl Source {
    fn path(self) -> PathBuf {
        format!("/proc/{}/fd/{}", self.thread.0, self.descriptor).into()
    }

    fn set_direct(self) -> io::Result<()> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.thread.0))?;
        let process = status.lines().find_map(|line| line.strip_prefix("Tgid:")?.trim().parse().ok());
        let process = process.and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidData)?;
        let process = rustix::process::pidfd_open(process, PidfdFlags::empty())?;
        let file = rustix::process::pidfd_getfd(process, self.descriptor, PidfdGetfdFlags::empty())?;
        Ok(rustix::fs::fcntl_setfl(&file, rustix::fs::fcntl_getfl(&file)? | OFlags::DIRECT)?)
    }

    /// Opens the file once more, which empties its page cache, and returns when that is waiting for the locked
    /// pages. The caller will unlock them and take them in one go, or else ask again.
    ///
    /// A notification would evict them too, but the kernel would then drop every mode and size that is on its
    /// way, and go by the old ones.
    fn queue_eviction(self, identity: (Dev, FileId)) -> io::Result<()> {
        let ((introduce, introduced), since) = (mpsc::sync_channel(1), Instant::now());
        let opener = apart(move || {
            let _ = introduce.send(fs::canonicalize("/proc/thread-self/status")?);
            self.reopen(identity)
        })?;
        let status = introduced.recv().map_err(io::Error::other)?;
        let is_queued = || fs::read_to_string(&status).is_ok_and(|status| status.contains("State:\tD"));
        while !opener.is_finished() && !is_queued() && since.elapsed() < PATIENCE {
            std::thread::sleep(GLANCE);
        }
        Ok(())
    }

    /// The caller could swap the descriptor for one of a device, which root must not open on its word.
    fn reopen(self, identity: (Dev, FileId)) -> io::Result<()> {
        let pinned = rustix::fs::open(self.path(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let path = PathBuf::from(format!("/proc/thread-self/fd/{}", pinned.as_raw_fd()));
        if identify(&path)? == identity { File::open(path).map(drop) } else { Ok(()) }
    }
}

/// The file system and file that a path leads to, as the kernel has them. It asks no mount.
pub(crate) fn identify(path: &Path) -> io::Result<(Dev, FileId)> {
    let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok((rustix::fs::makedev(found.stx_dev_major, found.stx_dev_minor), file_of(INodeNo(found.stx_ino))))
}

/// Starts `work` on a thread that has none of the mount's descriptors, so it must not use any, nor wake a task.
///
/// Opening or closing a file of the mount waits for the mount's answer. If the mount were killed just then, a
/// thread that held `/dev/fuse` open would keep the connection alive, and wait for ever.
fn apart(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<JoinHandle<io::Result<()>>> {
    std::thread::Builder::new().spawn(|| leave_descriptors().and_then(|()| work()))
}

#[allow(unsafe_code, reason = "no library of ours wraps this call")]
fn leave_descriptors() -> io::Result<()> {
    // SAFETY: they are closed for this thread alone, which is new and uses none but those that it opens.
    let result = unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
