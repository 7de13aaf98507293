//! The directory that a vault owns: its lock, its free space, and whether it may still be written.
//!
//! The first failure is kept and is final. The *ballast* is a file that holds room on the file system,
//! and is dropped when a write finds none.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use host::{Access, Disk, DiskFile, Host, Space};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::signal::Signal;
use crate::watchdog::Watchdog;

pub(crate) const BALLAST: &str = "ballast";
/// While this empty file exists, the next opening rebuilds the index.
pub(crate) const INDEX_SUSPECT: &str = "index.suspect";

pub(crate) struct Directory {
    /// Holds the lock, until it is released.
    disk: Mutex<Option<Arc<dyn Disk>>>,
    space: Mutex<Space>,
    /// Held while the ballast changes.
    ballast: Mutex<()>,
    stop: OnceLock<Error>,
    stopping: Signal,
    pub(crate) watchdog: Arc<Watchdog>,
    index_failed: AtomicBool,
}

impl Directory {
    pub(crate) fn open(host: &Host, path: &Path) -> Result<Arc<Self>> {
        let disk = host.open_disk(path).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Error::InUse(path.to_owned()),
            _ => error.into(),
        })?;
        let watchdog = Watchdog::new(path);
        let disk = watchdog.wrap(disk);
        Ok(Arc::new(Self {
            watchdog,
            space: Mutex::new(disk.space()?),
            disk: Mutex::new(Some(disk)),
            ballast: Mutex::default(),
            stop: OnceLock::new(),
            stopping: Signal::default(),
            index_failed: AtomicBool::new(false),
        }))
    }

    pub(crate) fn release(&self) {
        self.disk.lock().take();
    }

    /// Notes that the index could not be read or written, unless for want of room. Returns the error.
    pub(crate) fn blame_index(&self, error: Error) -> Error {
        if matches!(error, Error::Corrupt(_) | Error::Unreadable(_) | Error::Io(_)) {
            self.index_failed.store(true, Ordering::SeqCst);
        }
        error
    }

    pub(crate) fn has_index_failed(&self) -> bool {
        self.index_failed.load(Ordering::SeqCst)
    }

    /// Has the next opening rebuild the index, if it has failed: opening alone might not meet the damage. Returns
    /// whether it will.
    pub(crate) fn request_rebuild(&self) -> bool {
        self.index_failed.swap(false, Ordering::SeqCst)
            && self
                .file(INDEX_SUSPECT, Access::Cached)
                .inspect_err(|error| tracing::warn!(%error, "cannot note that the index has failed"))
                .is_ok()
    }

    fn disk(&self) -> Result<Arc<dyn Disk>> {
        self.disk.lock().clone().ok_or(Error::Closed)
    }

    pub(crate) fn file(&self, name: &str, access: Access) -> Result<Arc<dyn DiskFile>> {
        let disk = self.disk()?;
        let name_it = |error| io::Error::other(Error::failed_open(name, error));
        self.with_room(|| disk.open(name, access).map_err(name_it))
    }

    /// A scratch file that is removed at once, and so lasts only as long as its handle.
    pub(crate) fn nameless_file(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        let disk = self.disk()?;
        let file = disk.open(name, Access::Direct)?;
        disk.remove(name)?;
        Ok(file)
    }

    pub(crate) fn list(&self) -> Result<Vec<String>> {
        Ok(self.disk()?.list()?)
    }

    pub(crate) fn has(&self, name: &str) -> Result<bool> {
        Ok(self.list()?.iter().any(|found| found == name))
    }

    pub(crate) fn rename(&self, from: &str, to: &str) -> Result<()> {
        let disk = self.disk()?;
        self.with_room(|| disk.rename(from, to))
    }

    /// Removes a file, if there is one.
    pub(crate) fn remove(&self, name: &str) -> Result<()> {
        match self.disk()?.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.disk()?.sync().map_err(Error::failed_sync)
    }

    /// The file system's room, when it was last measured.
    pub(crate) fn space(&self) -> Space {
        *self.space.lock()
    }

    /// Measures the room again. If that fails, the last figures stand.
    pub(crate) fn measure(&self) {
        match self.disk().and_then(|disk| Ok(disk.space()?)) {
            Ok(space) => *self.space.lock() = space,
            Err(error) => tracing::debug!(%error, "cannot measure the free space"),
        }
    }

    /// Makes a write that can be repeated, dropping the ballast if it finds no room.
    pub(crate) fn with_room<T>(&self, write: impl Fn() -> io::Result<T>) -> Result<T> {
        match write().map_err(Error::from) {
            Err(Error::Full) => {
                self.drop_ballast()?;
                Ok(write()?)
            }
            outcome => outcome,
        }
    }

    fn drop_ballast(&self) -> Result<()> {
        let _changing = self.ballast.lock();
        self.remove(BALLAST)?;
        // Some file systems reuse the room only once the removal is durable.
        self.sync()?;
        self.measure();
        Ok(())
    }

    /// Brings the ballast to about `length`, if there is ample room.
    pub(crate) fn trim_ballast(&self, length: u64) -> Result<()> {
        let _changing = self.ballast.lock();
        self.measure();
        if self.space().free < 2 * length {
            return Ok(());
        }
        let file = self.disk()?.open(BALLAST, Access::Cached)?;
        let held = file.length()?;
        if held > 2 * length {
            file.set_length(length)?;
        } else if held < length {
            file.write_at(held, &vec![0; (length - held) as usize])?;
        }
        Ok(())
    }

    /// Stops the vault for good. Returns the first reason that was given.
    pub(crate) fn stop(&self, reason: Error) -> Error {
        let first = self.stop.get_or_init(|| reason).clone();
        self.stopping.raise();
        first
    }

    pub(crate) fn check(&self) -> Result<()> {
        self.stop.get().map_or(Ok(()), |reason| Err(reason.clone()))
    }

    pub(crate) async fn stopped(&self) -> Error {
        self.stopping.until_some(|| self.check().err()).await
    }
}
