//! Mounts of a subdirectory, and mounts that squash root. The client library enforces `--read-only`.
//!
//! A process serves one mount, so both settings are the process's. They apply where a request first becomes a
//! caller and a node a file id, and the rest of the mount cannot forget them. See `journal/confined-mounts.md`.

use std::collections::HashMap;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use client::Client;
use client::namespace::{Kind, MAX_DEPTH, ROOT, Refusal};
use parking_lot::Mutex;
use protocol::FileId;

use crate::Error;

/// The user and group that root becomes, as on NFS.
pub(crate) const NOBODY: u32 = 65_534;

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

/// A file that was seen inside the subdirectory is not checked again for this long. It covers the rest of the call that looked it up.
const SIGHTING_LIFETIME: Duration = Duration::from_secs(1);

/// When each file was last seen inside the mounted subdirectory. It stays empty on a mount of the whole file system.
#[derive(Default)]
pub(crate) struct SeenInside(Mutex<HashMap<FileId, Instant>>);

impl SeenInside {
    pub(crate) fn note(&self, file: FileId) {
        if top() != ROOT {
            let mut seen = self.0.lock();
            if seen.len() == seen.capacity() {
                seen.retain(|_, when| when.elapsed() < SIGHTING_LIFETIME);
            }
            seen.insert(file, Instant::now());
        }
    }

    pub(crate) fn has(&self, file: FileId) -> bool {
        self.0.lock().get(&file).is_some_and(|when| when.elapsed() < SIGHTING_LIFETIME)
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

/// For a directory whose id comes from a user, and not from the kernel: refuses one that is not in the mount.
pub(crate) async fn check_inside(client: &Client, mut directory: FileId) -> client::Result<()> {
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
