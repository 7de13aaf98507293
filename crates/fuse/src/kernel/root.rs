//! The mount's way to its own root directory, for when it must be a caller of its own.
//!
//! That is usually the mount point. But a mount can be detached, moved or covered, and still serve open files, working
//! directories and containers. It then mounts its superblock once more, attached nowhere, for the length of one job.
//!
//! No such mount is kept. It would keep the superblock alive, and nothing tells when the last other user has gone, so
//! `umount` could not end the daemon. See `journal/reaching-the-mount.md`.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::{Dev, Mode, OFlags};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen,
};

use crate::caller::descriptors::{Kept, borrow_own_descriptor, path_of, uncovered};
use crate::caller::thread::Thread;

/// It holds no descriptor, so any thread may drop it.
#[derive(Clone, Default)]
pub(crate) struct Root(Arc<OnceLock<Place>>);

pub(crate) struct Place {
    pub mount_point: PathBuf,
    pub device: Dev,
    pub superblock: Superblock,
    pub is_read_only: bool,
}

/// What the kernel finds the superblock by.
pub(crate) enum Superblock {
    /// The path of a loop device.
    OnDevice(String),
    /// The daemon's descriptor of `/dev/fuse`. This takes Linux 5.15.
    OfConnection(RawFd),
}

impl Root {
    pub(crate) fn set(&self, place: Place) {
        self.0.get_or_init(|| place);
    }

    /// Opens the root with `O_PATH`, on a thread that is [apart](crate::caller::apart::apart).
    ///
    /// It fails with [`io::ErrorKind::NotConnected`] if the mount point leads elsewhere and the daemon may not mount,
    /// as on a user's own mount. Whatever needed the root must then be refused.
    pub(crate) fn open(&self) -> io::Result<OwnedFd> {
        let place = self.0.get().ok_or(rustix::io::Errno::AGAIN)?;
        place.open_mount_point().or_else(|_| place.superblock.mount()).map_err(|error| {
            if crate::caller::descriptors::may_pass(&error) {
                return error;
            }
            let problem = format!(
                "{} has been detached, moved or covered, and only root's mount can reach itself then ({error}); mount it again",
                place.mount_point.display()
            );
            io::Error::new(io::ErrorKind::NotConnected, problem)
        })
    }

    /// The same, but only through the mount point.
    pub(crate) fn open_mount_point(&self) -> io::Result<OwnedFd> {
        self.0.get().ok_or(rustix::io::Errno::AGAIN)?.open_mount_point()
    }

    /// As [`Self::open`], for a job that takes the kernel's locks by pretending to write, which a read-only mount point would refuse.
    pub(crate) fn open_writable(&self) -> io::Result<OwnedFd> {
        let read_only = self.0.get().filter(|place| place.is_read_only);
        read_only.and_then(|place| place.superblock.mount().ok()).map_or_else(|| self.open(), Ok)
    }
}

impl Place {
    fn open_mount_point(&self) -> io::Result<OwnedFd> {
        let top = rustix::fs::open(&self.mount_point, OFlags::PATH, Mode::empty())?;
        // A directory of this very file system can be bound over the mount point.
        let kept = Kept::at(&path_of(&top))?;
        let is_root = (kept.device, kept.file) == (self.device, crate::confinement::top());
        if is_root { Ok(top) } else { Err(io::ErrorKind::NotFound.into()) }
    }
}

impl Superblock {
    /// It never makes a new superblock, because it gives the kernel no unused connection.
    fn mount(&self) -> io::Result<OwnedFd> {
        let kind = if matches!(self, Self::OnDevice(_)) { "fuseblk" } else { "fuse" };
        let context = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
        let set = |key: &str, value: &str| fsconfig_set_string(&context, key, value);
        let connection = match self {
            Self::OnDevice(path) => {
                set("source", path)?;
                // Before Linux 5.15 these must be given, though they are not used. The newest kernels refuse the first.
                for (key, value) in [("fd", "0"), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")]
                {
                    let _is_optional = set(key, value);
                }
                None
            }
            Self::OfConnection(number) => Some(borrow_own_descriptor(*number)?),
        };
        connection.iter().try_for_each(|connection| set("fd", &connection.as_raw_fd().to_string()))?;
        fsconfig_create(&context)?;
        drop(connection);
        Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
    }
}

/// A path from the root to a kernel inode: see [`super::aliases`].
pub(crate) struct Alias(pub Root, pub PathBuf);

/// The threads that are in [`walk`].
static WALKERS: Mutex<Vec<Thread>> = Mutex::new(Vec::new());

/// Passes through the root on the way to a kernel inode. See [`super::aliases::echo_root_if_slow`].
pub(crate) fn walk<T>(open: impl FnOnce() -> T) -> T {
    let thread = Thread::current();
    WALKERS.lock().push(thread);
    let opened = open();
    WALKERS.lock().retain(|&other| other != thread);
    opened
}

pub(crate) fn is_walker(thread: Thread) -> bool {
    WALKERS.lock().contains(&thread)
}

impl Alias {
    /// Opens it with `O_PATH`. This waits for the mount: see [`crate::caller::apart`].
    pub(crate) fn pin(&self) -> io::Result<OwnedFd> {
        self.pin_below(self.0.open_writable()?)
    }

    /// The same on a mount of its own, if it can make one, so that it does not keep `umount` busy.
    pub(crate) fn pin_uncovered(&self) -> io::Result<OwnedFd> {
        self.pin_below(uncovered(self.0.open_writable()?))
    }

    fn pin_below(&self, root: OwnedFd) -> io::Result<OwnedFd> {
        Ok(walk(|| rustix::fs::openat(root, &self.1, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty()))?)
    }

    /// Lends a path that asks the mount nothing more.
    pub(crate) fn pinned<T>(&self, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        act(&path_of(&self.pin()?))
    }
}
