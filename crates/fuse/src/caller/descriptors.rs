//! Acts on a caller's descriptor or path, where FUSE has no message for what the kernel must do.
//!
//! The mount is then a caller of its own, so each act runs [`apart`].

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use protocol::FileId;
use rustix::fs::{AtFlags, CWD, Dev, Mode, OFlags, ResolveFlags, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags};

use crate::caller::apart::{apart, finish, run_apart};
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::{Caller, Thread};
use crate::caller::syscall::Call;
use crate::failure::{Failure, Result};
use crate::kernel::aliases::Alias;
use crate::kernel::inodes::file_of;
use crate::kernel::root::Root;
use crate::volume::Volume;

/// How often the kernel's size is looked at during a `stat`.
const GLANCE: Duration = Duration::from_micros(100);

/// For a call that needs the mount to reach itself, where it cannot: see [`Root::open`].
pub(crate) const DISPLACED: Failure = Failure(Errno::ENOTCONN);

/// A descriptor of a thread that is waiting for the mount. Its acts block.
#[derive(Clone, Copy)]
pub(crate) struct Descriptor {
    thread: Thread,
    uid: u32,
    number: RawFd,
    /// What it led to when it was found.
    pub kept: Kept,
}

/// A way in which the mount can reach a caller's file. Its acts block.
pub(crate) struct Lead {
    way: Way,
    /// The user who controls the way.
    pub uid: u32,
    /// What it led to when it was found.
    pub kept: Kept,
}

enum Way {
    Path(PathBuf),
    Alias(Alias),
    /// A file handle, which names a kernel inode by its node id. Only root may open one.
    Handle(Root, INodeNo),
}

/// What the kernel says of a file without asking its file system.
#[derive(Clone, Copy)]
pub(crate) struct Kept {
    pub device: Dev,
    pub file: FileId,
    pub size: u64,
}

/// Which parts of a `stat` the kernel keeps.
pub(crate) struct Taken {
    pub size: bool,
    /// The mode and the owners.
    pub rights: bool,
}

impl Volume {
    /// None unless it leads to this node's file.
    pub(crate) async fn descriptor(
        &self,
        caller: &Caller,
        number: RawFd,
        node: INodeNo,
    ) -> Result<Option<Descriptor>> {
        let Some(thread) = caller.thread else { return Ok(None) };
        let kept =
            blocking_pool::require(caller.uid, JOB_TIMEOUT, move || Kept::behind(thread, number)).await?;
        let kept = kept.ok().filter(|&kept| self.is_file_of(node, kept));
        Ok(kept.map(|kept| Descriptor { thread, uid: caller.uid, number, kept }))
    }

    /// Whether the call that a thread is shown in is surely about another file, by its first argument. `io_uring` can make a
    /// write on a thread that is on its way out of any call, and `/proc` then still shows that one.
    pub(crate) async fn is_elsewhere(&self, caller: &Caller, call: Call, node: INodeNo) -> Result<bool> {
        let (Some(thread), Some(_)) = (caller.thread, self.device.get()) else { return Ok(false) };
        let look = move || Kept::behind(thread, call.descriptor(0));
        Ok(blocking_pool::require(caller.uid, JOB_TIMEOUT, look)
            .await?
            .is_ok_and(|kept| !self.is_file_of(node, kept)))
    }

    /// Whether a descriptor leads to any file of this mount.
    pub(crate) async fn is_in_mount(&self, caller: &Caller, number: RawFd) -> Result<bool> {
        let Some(thread) = caller.thread else { return Ok(false) };
        let kept =
            blocking_pool::require(caller.uid, JOB_TIMEOUT, move || Kept::behind(thread, number)).await?;
        Ok(kept.is_ok_and(|kept| self.device.get() == Some(&kept.device)))
    }

    /// Reaches a node with no help from its caller: by a handle if the mount may open one, and otherwise by its alias.
    /// None if the node has no alias. A failure gives [`DISPLACED`] if it will last, and otherwise `EIO`.
    pub(crate) async fn lead_by_node(&self, uid: u32, node: INodeNo) -> Result<Option<Lead>> {
        // Passing through the mount point waits for the cluster.
        let deadline = self.client.servers().options().deadline;
        blocking_pool::require(uid, deadline, self.look_by_node(uid, node)).await?.map_err(unreached)
    }

    /// The same for whoever holds a lock that other users need, and so must not wait for one of this user's threads.
    pub(crate) async fn try_lead_by_node(&self, uid: u32, node: INodeNo) -> Result<Option<Lead>> {
        let deadline = self.client.servers().options().deadline;
        blocking_pool::run(uid, deadline, self.look_by_node(uid, node))
            .await
            .ok_or(Errno::EIO)?
            .map_err(unreached)
    }

    fn look_by_node(&self, uid: u32, node: INodeNo) -> impl FnOnce() -> io::Result<Option<Lead>> + use<> {
        let device = self.device.get().copied();
        let handle = rustix::process::geteuid().is_root().then(|| Way::Handle(self.root.clone(), node));
        let alias = self.has_alias(node).then(|| Way::Alias(self.alias(node)));
        move || {
            for way in handle.into_iter().chain(alias) {
                match run_apart(move || Ok(Lead { kept: Kept::at(&path_of(&way.pin()?))?, way, uid })) {
                    Ok(lead) => {
                        let is_ours = Some(lead.kept.device) == device && lead.kept.file == file_of(node);
                        return Ok(is_ours.then_some(lead));
                    }
                    Err(error) if may_pass(&error) || error.kind() == io::ErrorKind::NotConnected => {
                        return Err(error);
                    }
                    Err(error) => tracing::debug!("cannot reach a file by its node: {error}"),
                }
            }
            Ok(None)
        }
    }

    fn is_file_of(&self, node: INodeNo, kept: Kept) -> bool {
        self.device.get() == Some(&kept.device) && kept.file == file_of(node)
    }
}

impl Descriptor {
    pub(crate) fn lead(self) -> Lead {
        Lead { way: Way::Path(link(self.thread, self.number)), uid: self.uid, kept: self.kept }
    }

    pub(crate) fn set_direct(self) -> io::Result<()> {
        let shown = fs::read_to_string(format!("/proc/{}/fdinfo/{}", self.thread.0, self.number))?;
        let flags =
            shown.lines().find_map(|line| u32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok());
        if flags.is_some_and(|flags| flags & OFlags::DIRECT.bits() != 0) {
            return Ok(());
        }
        finish(apart(move || {
            let file = borrow_descriptor(self.thread, self.number)?;
            Ok(rustix::fs::fcntl_setfl(&file, rustix::fs::fcntl_getfl(&file)? | OFlags::DIRECT)?)
        })?)
    }
}

impl Lead {
    /// Calls `stat` until the size that the kernel keeps is no more than the file's.
    pub(crate) fn lower_size(self) -> io::Result<()> {
        let lower = |path: &Path| {
            while path.metadata()?.len() < Kept::at(path)?.size {}
            Ok(())
        };
        finish(apart(move || self.pinned(lower))?)
    }

    /// Has the kernel keep a size that was measured after this began. If it drops the first answer, it has just taken
    /// another, and from then on drops all that are older than that.
    pub(crate) fn refresh_size(self) -> io::Result<()> {
        let refresh = |path: &Path| match path.metadata()?.len() == Kept::at(path)?.size {
            true => Ok(()),
            false => path.metadata().map(drop),
        };
        finish(apart(move || self.pinned(refresh))?)
    }

    /// Calls `stat`, and compares what it gave with what the kernel then keeps.
    pub(crate) fn takes_stat(self) -> io::Result<Taken> {
        let look = |path: &Path, flags| {
            let found = rustix::fs::statx(CWD, path, flags, StatxFlags::BASIC_STATS)?;
            io::Result::Ok((found.stx_size, (found.stx_mode, found.stx_uid, found.stx_gid)))
        };
        let compare = move |path: &Path| {
            let (given, kept) = (look(path, AtFlags::empty())?, look(path, AtFlags::STATX_DONT_SYNC)?);
            Ok(Taken { size: given.0 == kept.0, rights: given.1 == kept.1 })
        };
        run_apart(move || self.pinned(compare))
    }

    /// Starts a `stat`, and returns the kernel's size once that has ended or the size has changed. A `stat` that changes it
    /// goes on to wait for the pages that are being read.
    pub(crate) fn size_after_stat(self) -> io::Result<u64> {
        let watch = |path: &Path| {
            let (before, own_path, since) = (Kept::at(path)?.size, path.to_owned(), Instant::now());
            let stat = std::thread::Builder::new().spawn(move || own_path.metadata())?;
            while !stat.is_finished() && Kept::at(path)?.size == before && since.elapsed() < JOB_TIMEOUT {
                std::thread::sleep(GLANCE);
            }
            Ok(Kept::at(path)?.size)
        };
        run_apart(move || self.pinned(watch))
    }

    /// Lends a path to the file. The caller could swap it for a device, which root must not open.
    fn pinned<T>(self, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let pin = self.way.pin()?;
        let path = path_of(&pin);
        let kept = Kept::at(&path)?;
        if (kept.device, kept.file) != (self.kept.device, self.kept.file) {
            return Err(io::Error::other("the caller's path or descriptor now leads to another file"));
        }
        act(&path)
    }
}

impl Way {
    /// Opens the file with `O_PATH`.
    fn pin(&self) -> io::Result<OwnedFd> {
        match self {
            Self::Path(path) => Ok(rustix::fs::open(path, OFlags::PATH, Mode::empty())?),
            Self::Alias(alias) => alias.pin(),
            Self::Handle(root, node) => open_by_handle(&File::open(path_of(&root.open()?))?, *node),
        }
    }
}

impl Kept {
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
    let status = thread.status()?;
    let process = status.lines().find_map(|line| line.strip_prefix("Tgid:")?.trim().parse().ok());
    let process = process.and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidData)?;
    borrow_from(process, number)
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
