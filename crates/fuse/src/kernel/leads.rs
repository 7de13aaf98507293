//! Reaches a file's inode in the kernel, and has the kernel refresh it by a `stat`.
//!
//! The mount is then a caller of its own, so each act runs [apart](crate::caller::apart).

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::{Descriptor, Kept, may_pass, open_by_handle, path_of, unreached};
use crate::caller::last_request::Caller;
use crate::caller::thread::Thread;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::root::{Alias, Root, walk};

/// How often the kernel's size is looked at during a `stat`.
const GLANCE: Duration = Duration::from_micros(100);

/// The threads that are in [`own_stat`].
static OWN_STATS: Mutex<BTreeMap<u32, Arc<()>>> = Mutex::new(BTreeMap::new());

/// Makes a `stat` that may move the kernel's size even of a [guarded](super::size::moves) file, since its end is known.
pub(crate) fn own_stat<T>(stat: impl FnOnce() -> T) -> T {
    OWN_STATS.lock().insert(Thread::current().0, Arc::default());
    let outcome = stat();
    OWN_STATS.lock().remove(&Thread::current().0);
    outcome
}

/// If the caller is in [`own_stat`], something that lives until that has returned.
pub(crate) fn own_stat_of(caller: &Caller) -> Option<Weak<()>> {
    OWN_STATS.lock().get(&caller.thread?.0).map(Arc::downgrade)
}

fn size_by_stat(path: &Path) -> io::Result<u64> {
    own_stat(|| Ok(path.metadata()?.len()))
}

/// The threads that are in [`stat_for_size`].
static STATS_FOR_SIZES: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());

/// A page fault or a seek may be waiting for this one, so it is answered even without the metadata service.
fn stat_for_size(path: &Path) -> io::Result<u64> {
    STATS_FOR_SIZES.lock().insert(Thread::current().0);
    let size = size_by_stat(path);
    STATS_FOR_SIZES.lock().remove(&Thread::current().0);
    size
}

pub(crate) fn is_stat_for_size(caller: &Caller) -> bool {
    caller.thread.is_some_and(|thread| STATS_FOR_SIZES.lock().contains(&thread.0))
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

/// Which parts of a `stat` the kernel keeps.
pub(crate) struct Taken {
    pub size: bool,
    /// The mode and the owners.
    pub rights: bool,
    pub links: bool,
}

impl Files {
    /// Reaches a node with no help from its caller: by a handle if the mount may open one, and otherwise by its alias.
    /// None if the node has no alias. A failure gives `DISPLACED` if it will last, and otherwise `EIO`.
    pub(crate) async fn lead_by_node(&self, uid: u32, node: INodeNo) -> Result<Option<Lead>> {
        // Passing through the mount point waits for the cluster.
        blocking_pool::require(uid, self.deadline(), self.look_by_node(uid, node)).await?.map_err(unreached)
    }

    /// The same for whoever holds a lock that other users need, and so must not wait for one of this user's threads.
    pub(crate) async fn try_lead_by_node(&self, uid: u32, node: INodeNo) -> Result<Option<Lead>> {
        blocking_pool::run(uid, self.deadline(), self.look_by_node(uid, node))
            .await
            .ok_or(Errno::EIO)?
            .map_err(unreached)
    }

    fn look_by_node(&self, uid: u32, node: INodeNo) -> impl FnOnce() -> io::Result<Option<Lead>> + use<> {
        let file = self.connection.locate(node);
        let handle =
            rustix::process::geteuid().is_root().then(|| Way::Handle(self.connection.root.clone(), node));
        let alias = self.has_alias(node).then(|| Way::Alias(self.connection.alias(node)));
        move || {
            for way in handle.into_iter().chain(alias) {
                match run_apart(move || Ok(Lead { kept: Kept::at(&path_of(&way.pin()?))?, way, uid })) {
                    Ok(lead) => return Ok(lead.kept.is(file).then_some(lead)),
                    Err(error) if may_pass(&error) || error.kind() == io::ErrorKind::NotConnected => {
                        return Err(error);
                    }
                    Err(error) => tracing::debug!("cannot reach a file by its node: {error}"),
                }
            }
            Ok(None)
        }
    }
}

impl Lead {
    pub(crate) fn through(descriptor: Descriptor, uid: u32) -> Self {
        Self { way: Way::Path(descriptor.path()), uid, kept: descriptor.kept }
    }

    /// Calls `stat` until the size that the kernel keeps is no more than the file's.
    pub(crate) fn lower_size(self) -> io::Result<()> {
        let lower = |path: &Path| {
            while stat_for_size(path)? < Kept::at(path)?.size {}
            Ok(())
        };
        run_apart(move || self.pinned(lower))
    }

    /// Has the kernel keep a size that was measured after this began. If it drops the first answer, it has just taken
    /// another, and from then on drops all that are older than that.
    pub(crate) fn refresh_size(self) -> io::Result<()> {
        let refresh = |path: &Path| match size_by_stat(path)? == Kept::at(path)?.size {
            true => Ok(()),
            false => size_by_stat(path).map(drop),
        };
        run_apart(move || self.pinned(refresh))
    }

    /// Calls `stat`, and compares what it gave with what the kernel then keeps.
    pub(crate) fn takes_stat(self) -> io::Result<Taken> {
        let look = |path: &Path, flags| {
            let found = rustix::fs::statx(CWD, path, flags, StatxFlags::BASIC_STATS)?;
            io::Result::Ok((found.stx_size, (found.stx_mode, found.stx_uid, found.stx_gid), found.stx_nlink))
        };
        let compare = move |path: &Path| {
            let (given, kept) =
                (own_stat(|| look(path, AtFlags::empty()))?, look(path, AtFlags::STATX_DONT_SYNC)?);
            Ok(Taken { size: given.0 == kept.0, rights: given.1 == kept.1, links: given.2 == kept.2 })
        };
        run_apart(move || self.pinned(compare))
    }

    /// Starts a `stat`, and returns the kernel's size once that has ended or the size has changed. A `stat` that changes it
    /// goes on to wait for the pages that are being read.
    pub(crate) fn size_after_stat(self) -> io::Result<u64> {
        let watch = |path: &Path| {
            let (before, own_path, since) = (Kept::at(path)?.size, path.to_owned(), Instant::now());
            let stat = std::thread::Builder::new().spawn(move || stat_for_size(&own_path))?;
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
            Self::Handle(root, node) => walk(|| open_by_handle(&File::open(path_of(&root.open()?))?, *node)),
        }
    }
}
