//! The folders in a node's directory, and the rule that a node uses only its own.
//!
//! Any of them may be a disk of its own, and so turn up under the wrong node, or in another folder's place. So each
//! holds an empty file whose name says what it is and whose:
//!
//! ```text
//! owner-records-of-00000000000000a1-in-00000000000000f5
//!       folder     node                file system, once the node has one
//! ```
//!
//! A name needs no room on a full disk, cannot be torn, and is seen by `ls`. An empty folder is claimed. Any other is
//! refused, and left untouched, unless it names this node.
//!
//! The store, the voter and the backups open their folders through [`Folders::host`]. That gives them the folder that was
//! first opened, inside the directory that was first opened, whatever has been mounted there since.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use host::{Access, Disk, DiskFile, Host, Space};
use parking_lot::Mutex;
use protocol::ServerId;
use protocol::meta::{ClusterId, Directory};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{BACKUPS, Error, RECORDS, VOTER};

const PREFIX: &str = "owner-";
/// How often a node looks whether a disk has been mounted over its directory.
const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// What a folder is, and whose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Owner {
    pub folder: String,
    /// None for a voter that `stripeline recover` has made in an empty directory, until its node starts.
    pub node: Option<ServerId>,
    pub cluster: Option<ClusterId>,
}

impl Owner {
    pub fn from_name(name: &str) -> Option<Self> {
        let split_id = |text, before| match str::rsplit_once(text, before) {
            Some((rest, id)) => Some((rest, Some(u64::from_str_radix(id, 16).ok()?))),
            None => Some((text, None)),
        };
        let (rest, cluster) = split_id(name.strip_prefix(PREFIX)?, "-in-")?;
        let (folder, node) = split_id(rest, "-of-")?;
        Some(Self { folder: folder.into(), node: node.map(ServerId), cluster: cluster.map(ClusterId) })
    }

    pub fn name(&self) -> String {
        let node = self.node.map(|node| format!("-of-{node}")).unwrap_or_default();
        let cluster = self.cluster.map(|cluster| format!("-in-{cluster}")).unwrap_or_default();
        format!("{PREFIX}{}{node}{cluster}", self.folder)
    }

    fn agrees_with(&self, other: &Self) -> bool {
        self.folder == other.folder
            && self.node.zip(other.node).is_none_or(|(own, other)| own == other)
            && self.cluster.zip(other.cluster).is_none_or(|(own, other)| own == other)
    }

    /// Refuses a folder with these files, unless it is empty or this owner's. Returns the owner that it names.
    pub fn check(&self, names: &[String]) -> io::Result<Option<Self>> {
        let named: Vec<_> = names.iter().filter_map(|name| Self::from_name(name)).collect();
        if let Some(other) = named.iter().find(|other| !self.agrees_with(other)) {
            return Err(io::Error::other(format!(
                "it is {other}, and not {self}; nothing in it was changed, so put each folder back in its place"
            )));
        }
        if named.is_empty() && !names.is_empty() {
            return Err(io::Error::other(format!(
                "it is not empty, and does not name its owner; nothing in it was changed, so move it away or, if you are \
                 sure that it is {self}, create the empty file `{}` in it",
                self.name()
            )));
        }
        Ok(named.into_iter().max_by_key(|owner| (owner.node, owner.cluster)))
    }

    /// Checks a folder, and makes its name say all that is known of its owner.
    pub fn claim(&self, disk: &dyn Disk) -> io::Result<()> {
        match self.check(&disk.list()?)? {
            None => drop(disk.open(&self.name(), Access::Cached)?),
            Some(old) => {
                let new = Self { cluster: self.cluster.or(old.cluster), ..self.clone() };
                if new != old {
                    disk.rename(&old.name(), &new.name())?;
                }
            }
        }
        // After a kill, the name may be only in a cache.
        disk.sync()
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "the `{}` folder", self.folder)?;
        self.node.map_or(Ok(()), |node| write!(out, " of node {node}"))?;
        self.cluster.map_or(Ok(()), |cluster| write!(out, " in file system {cluster}"))
    }
}

/// The folders of a running node. They stay open and locked for as long as this lives.
pub(crate) struct Folders {
    dir: PathBuf,
    home: Arc<dyn Disk>,
    node: ServerId,
    directory: watch::Receiver<Option<Directory>>,
    folders: [(&'static str, Mutex<Option<Held>>); 3],
    /// Why the backups cannot be used. The store and the voter report on their own folders.
    pub backups_fault: watch::Sender<Option<String>>,
    /// Kept apart from the folders, whose locks are held during disk I/O.
    warnings: watch::Sender<Vec<String>>,
}

#[derive(Clone)]
struct Held {
    disk: Arc<dyn Disk>,
    /// The file system that the node was in when it last claimed the folder.
    cluster: Option<ClusterId>,
}

impl Folders {
    pub fn new(
        dir: &Path,
        home: Arc<dyn Disk>,
        node: ServerId,
        directory: watch::Receiver<Option<Directory>>,
    ) -> Arc<Self> {
        let folders = [RECORDS, VOTER, BACKUPS].map(|name| (name, Mutex::default()));
        Arc::new(Self {
            dir: dir.into(),
            home,
            node,
            directory,
            folders,
            backups_fault: watch::Sender::new(None),
            warnings: watch::Sender::default(),
        })
    }

    /// A handle on the machine that opens these folders, and no other directory.
    pub fn host(self: &Arc<Self>, host: &Host) -> Host {
        let folders = Arc::downgrade(self);
        host.with_disks(move |path| {
            let folders = folders.upgrade().ok_or_else(|| io::Error::other("the node has stopped"))?;
            Ok(Arc::new(Contents(folders.open(path)?)))
        })
    }

    /// A way to ask what is wrong with the drives and file systems that the records and the voter are on.
    pub fn warnings(&self) -> impl Fn() -> Vec<String> + use<> {
        let warnings = self.warnings.subscribe();
        move || warnings.borrow().clone()
    }

    /// A hazard that both folders have is named once, since they are usually on one disk.
    fn find_warnings(&self) -> Vec<String> {
        let (mut seen, mut warnings) = (Vec::new(), Vec::new());
        for (name, held) in self.folders.iter().filter(|(name, _)| *name != BACKUPS) {
            for hazard in held.lock().iter().flat_map(|held| held.disk.hazards()) {
                if !seen.contains(&hazard) {
                    seen.push(hazard);
                    warnings.push(format!("is at risk in {}: {hazard}", self.dir.join(name).display()));
                }
            }
        }
        warnings
    }

    fn cluster(&self) -> Option<ClusterId> {
        self.directory.borrow().as_ref().map(|directory| directory.cluster)
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn Disk>> {
        let folder = self.folders.iter().find(|(name, _)| self.dir.join(name) == path);
        let (name, held) = folder.ok_or_else(|| io::Error::other("a node keeps no such folder"))?;
        let (mut held, cluster) = (held.lock(), self.cluster());
        let disk = held.as_ref().map_or_else(|| self.home.folder(name), |held| Ok(held.disk.clone()))?;
        match (Owner { folder: (*name).into(), node: Some(self.node), cluster }).claim(&*disk) {
            Ok(()) => *held = Some(Held { disk: disk.clone(), cluster }),
            Err(error) => {
                // The folder has been deleted, so the next attempt makes another.
                held.take_if(|_| error.kind() == io::ErrorKind::NotFound);
                return Err(error);
            }
        }
        Ok(disk)
    }

    /// Resolves when another directory has taken the place of one of the node's. That is most often its real disk,
    /// mounted late. To go on would put more data where nobody will look for it, and a restart finds the disk.
    pub async fn watch(folders: Weak<Self>, host: Host) -> Error {
        loop {
            let folders = folders.clone();
            if let Some(dir) = host.unblock(move || folders.upgrade()?.tend()).await {
                return Error::Displaced(dir);
            }
            sleep(CHECK_PERIOD).await;
        }
    }

    /// Names the file system in each folder once it is known. Returns the path of any directory that is displaced.
    fn tend(&self) -> Option<PathBuf> {
        self.warnings.send_replace(self.find_warnings());
        if self.home.is_displaced() {
            return Some(self.dir.clone());
        }
        for (name, held) in &self.folders {
            let (path, held) = (self.dir.join(name), held.lock().clone());
            if held.as_ref().is_some_and(|held| held.disk.is_displaced()) {
                return Some(path);
            }
            if held.map_or(*name == BACKUPS, |held| held.cluster != self.cluster()) {
                let fault = self.open(&path).err().map(|error| error.to_string());
                if *name == BACKUPS {
                    self.backups_fault.send_if_modified(|old| std::mem::replace(old, fault.clone()) != fault);
                }
            } else if *name == BACKUPS {
                self.backups_fault.send_if_modified(|old| old.take().is_some());
            }
        }
        None
    }
}

/// A folder as its user sees it: without the file that names its owner.
struct Contents(Arc<dyn Disk>);

impl Disk for Contents {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        self.0.folder(name)
    }

    fn open_unsynced(&self, name: &str, access: Access) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_unsynced(name, access)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.list()?.into_iter().filter(|name| Owner::from_name(name).is_none()).collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}
