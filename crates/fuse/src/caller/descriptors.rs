//! Acts on a caller's descriptor or path, where FUSE has no message for what the kernel must do.
//!
//! The mount is then a caller of its own, so each act runs [apart](super::apart).

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};

use fuser::{Errno, INodeNo};
use protocol::FileId;
use rustix::fs::{AtFlags, CWD, Dev, Mode, OFlags, ResolveFlags, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags};

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::caller::thread::{Thread, field};
use crate::failure::{Failure, Result};
use crate::nodes::file_of;

/// For a call that needs the mount to reach itself, where it cannot: see [`crate::kernel::root::Root::open`].
pub(crate) const DISPLACED: Failure = Failure(Errno::ENOTCONN);

/// A descriptor of a thread that is waiting for the mount. Its acts block.
#[derive(Clone, Copy)]
pub(crate) struct Descriptor {
    thread: Thread,
    number: RawFd,
    /// What it led to when it was found.
    pub kept: Kept,
}

/// A mount's device, once that is known, and one of its files.
pub(crate) type MountedFile = (Option<Dev>, FileId);

/// What the kernel says of a file without asking its file system.
#[derive(Clone, Copy)]
pub(crate) struct Kept {
    pub device: Dev,
    pub file: FileId,
    pub size: u64,
}

impl Descriptor {
    /// None if the mount cannot see it.
    pub(crate) async fn of(caller: &Caller, number: RawFd) -> Result<Option<Self>> {
        let Some(thread) = caller.thread else { return Ok(None) };
        let look = move || Some(Self { thread, number, kept: Kept::behind(thread, number).ok()? });
        blocking_pool::require(caller.uid, JOB_TIMEOUT, look).await
    }

    pub(crate) fn path(self) -> PathBuf {
        link(self.thread, self.number)
    }

    pub(crate) fn set_direct(self) -> io::Result<()> {
        let shown = self.thread.fdinfo(self.number)?;
        let flags = field(&shown, "flags:").and_then(|flags| u32::from_str_radix(flags, 8).ok());
        if flags.is_some_and(|flags| flags & OFlags::DIRECT.bits() != 0) {
            return Ok(());
        }
        run_apart(move || {
            let file = borrow_descriptor(self.thread, self.number)?;
            Ok(rustix::fs::fcntl_setfl(&file, rustix::fs::fcntl_getfl(&file)? | OFlags::DIRECT)?)
        })
    }
}

impl Kept {
    pub(crate) fn is(self, file: MountedFile) -> bool {
        (Some(self.device), self.file) == file
    }

    pub(crate) fn behind(thread: Thread, descriptor: RawFd) -> io::Result<Self> {
        Self::at(&link(thread, descriptor))
    }

    pub(crate) fn at(path: &Path) -> io::Result<Self> {
        let kept =
            rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::SIZE)?;
        let device = rustix::fs::makedev(kept.stx_dev_major, kept.stx_dev_minor);
        Ok(Self { device, file: file_of(INodeNo(kept.stx_ino)), size: kept.stx_size })
    }
}

/// Whether a failure may be over at the next try, and so says nothing about what was looked for.
pub(crate) fn may_pass(error: &io::Error) -> bool {
    use libc::{EAGAIN, EDQUOT, EINTR, EIO, EMFILE, ENFILE, ENOMEM, ENOSPC};
    matches!(error.raw_os_error(), Some(EAGAIN | EDQUOT | EINTR | EIO | EMFILE | ENFILE | ENOMEM | ENOSPC))
}

pub(crate) fn unreached(error: io::Error) -> Failure {
    tracing::warn!("the mount cannot reach a file in the kernel: {error}");
    if error.kind() == io::ErrorKind::NotConnected { DISPLACED } else { Errno::EIO.into() }
}

/// The same root on a mount of its own, on which nothing is mounted. Only root can make one.
pub(crate) fn uncovered(root: OwnedFd) -> OwnedFd {
    use rustix::mount::{OpenTreeFlags, open_tree};
    open_tree(&root, "", OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::AT_EMPTY_PATH).unwrap_or(root)
}

/// Has the kernel look up each name of a way up to the root, last first. It follows no link, and enters no other mount.
pub(crate) fn descend(root: &OwnedFd, way: &[client::namespace::Place]) -> io::Result<OwnedFd> {
    let only_here = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let step = |directory, name| rustix::fs::openat2(directory, name, OFlags::PATH, Mode::empty(), only_here);
    Ok(way.iter().rev().map(|place| &place.name[..]).try_fold(root.try_clone()?, step)?)
}

/// The kernel finds an inode that it has in memory without asking the mount.
#[allow(unsafe_code, reason = "no library of ours wraps this call")]
pub(crate) fn open_by_handle(top: &File, node: INodeNo) -> io::Result<OwnedFd> {
    const FILEID_INO64_GEN: u32 = 0x81;
    // A `file_handle`: its length and type, the two halves of the node id, and the generation.
    let handle: [u32; 5] = [12, FILEID_INO64_GEN, (node.0 >> 32) as u32, node.0 as u32, 0];
    // SAFETY: the handle is as long as it says, and a descriptor that is returned is nobody else's.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, top.as_raw_fd(), handle.as_ptr(), libc::O_PATH) {
            -1 => Err(io::Error::last_os_error()),
            number => Ok(OwnedFd::from_raw_fd(number as RawFd)),
        }
    }
}

pub(crate) fn path_of(file: &OwnedFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", file.as_raw_fd()).into()
}

/// A copy of a thread's descriptor. Closing it waits for this very mount: see [`run_apart`].
pub(crate) fn borrow_descriptor(thread: Thread, number: RawFd) -> io::Result<OwnedFd> {
    borrow_from(thread.process()?, number)
}

/// The same for one of the daemon's.
pub(crate) fn borrow_own_descriptor(number: RawFd) -> io::Result<OwnedFd> {
    borrow_from(rustix::process::getpid(), number)
}

fn borrow_from(process: Pid, number: RawFd) -> io::Result<OwnedFd> {
    let process = rustix::process::pidfd_open(process, PidfdFlags::empty())?;
    Ok(rustix::process::pidfd_getfd(process, number, PidfdGetfdFlags::empty())?)
}

fn link(thread: Thread, number: RawFd) -> PathBuf {
    format!("/proc/{}/fd/{number}", thread.0).into()
}
