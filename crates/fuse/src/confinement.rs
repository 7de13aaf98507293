//! Mounts of a subdirectory, and mounts that squash root. The client library enforces `--read-only`.
//!
//! A process serves one mount, so both settings are the process's. They apply where a request first becomes a
//! [`Caller`] and a node a file id, and the rest of the mount cannot forget them. See `journal/confined-mounts.md`.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use client::Client;
use client::namespace::{Access, Kind, MAX_DEPTH, ROOT, Refusal};
use fuser::{Errno, INodeNo};
use protocol::FileId;

use crate::Error;
use crate::caller::last_request::{Caller, Step};
use crate::caller::syscall::Call;
use crate::failure::{self, Failure};
use crate::kernel::inodes::file_of;
use crate::ops::lookup::Found;
use crate::volume::Volume;

/// The user and group that root becomes, as on NFS.
const NOBODY: u32 = 65_534;

static CONFINEMENT: OnceLock<Confinement> = OnceLock::new();

#[derive(Clone, Copy, PartialEq)]
struct Confinement {
    top: FileId,
    squashes_root: bool,
}

/// A directory to mount in place of the whole file system. The mount follows it if it is renamed.
pub struct Subdirectory {
    pub(crate) id: FileId,
    pub(crate) path: PathBuf,
}

impl Subdirectory {
    /// Finds it by its path from the file system's root. No symbolic link is followed, since a user could aim one anywhere.
    pub async fn find(client: &Client, path: &Path) -> Result<Self, Error> {
        let path = PathBuf::from_iter(Path::new("/").join(path).components());
        let failed = |reason: &dyn ToString| Error::Subdirectory(path.clone(), reason.to_string());
        let mut id = ROOT;
        for name in path.iter().skip(1) {
            let found = client.find(id, name.as_bytes()).await.map_err(|error| failed(&error))?;
            id = match found.kind {
                Kind::Directory => found.id,
                Kind::Symlink => return Err(failed(&format!("{name:?} is a symbolic link"))),
                _ => return Err(failed(&Refusal::NotDirectory)),
            };
        }
        Ok(Self { id, path })
    }
}

/// Call it before the mount's first request.
pub(crate) fn confine(subdirectory: Option<&Subdirectory>, squashes_root: bool) {
    let wanted = Confinement { top: subdirectory.map_or(ROOT, |it| it.id), squashes_root };
    assert!(*CONFINEMENT.get_or_init(|| wanted) == wanted, "a process serves one mount");
}

/// The directory that the kernel knows as the root.
pub(crate) fn top() -> FileId {
    CONFINEMENT.get().map_or(ROOT, |it| it.top)
}

/// Refuses, on a mount of a subdirectory, a change that would reach beyond it.
pub(crate) fn require_whole() -> Result<(), Refusal> {
    if top() == ROOT { Ok(()) } else { Err(Refusal::BeyondMount) }
}

pub(crate) fn squashes_root() -> bool {
    CONFINEMENT.get().is_some_and(|it| it.squashes_root)
}

/// The user or group that this one counts as.
pub(crate) fn squashed(id: u32) -> u32 {
    if id == 0 && squashes_root() { NOBODY } else { id }
}

impl Caller {
    /// Whether the kernel may take it for root, and so have checked nothing.
    pub(crate) fn may_be_squashed(&self) -> bool {
        self.uid == NOBODY && squashes_root()
    }

    /// Whether it has just reached this node through a directory that it may not search.
    pub(crate) fn is_barred_from(&self, node: INodeNo) -> bool {
        matches!(self.previous, Some((Step::Barred(barred), _)) if barred == node)
    }
}

impl Volume {
    /// The kernel lets root search any directory, so the mount checks that for a squashed one.
    pub(crate) async fn may_search(&self, caller: &Caller, directory: INodeNo) -> failure::Result<bool> {
        if !caller.may_be_squashed() {
            return Ok(true);
        }
        match Box::pin(self.client_for(caller).check_access(file_of(directory), Access::EXECUTE)).await {
            Ok(()) => Ok(!caller.is_barred_from(directory)),
            Err(client::Error::Refused(Refusal::Denied)) => Ok(false),
            Err(error) => Err(Failure::of_inode(error)),
        }
    }

    /// Refuses a lookup. An error would make the kernel drop the name, which breaks other users' `getcwd` and detaches what
    /// is mounted there. So a name that exists is given, and the caller's next request about it fails.
    /// A call that would make no such request has been [refused already](crate::kernel::permissions), if the mount can see it.
    pub(crate) async fn bar(&self, caller: &Caller, found: failure::Result<Found>) -> failure::Result<Found> {
        let is_seen = Call::of(caller).await?.is_some();
        let found = found.ok().filter(|_| is_seen).ok_or(Errno::EACCES)?;
        self.trails.leave(caller, Step::Barred(found.node));
        Ok(found)
    }

    /// For a directory whose id comes from a user, and not from the kernel: refuses one that is not in the mount.
    pub(crate) async fn check_inside(&self, client: &Client, mut directory: FileId) -> client::Result<()> {
        for _ in 0..=MAX_DEPTH {
            if [directory, ROOT].contains(&top()) {
                return Ok(());
            } else if directory == ROOT {
                break;
            }
            directory = client.find(directory, b"..").await?.id;
        }
        Err(Refusal::NotFound.into())
    }
}
