//! The directory that an engine owns: its lock, its free space, and whether it may still be written.
//!
//! The first failure is kept and is final. The *ballast* is a file that holds room on the file system,
//! and gives up a step of it whenever a write finds none. Whoever filled the disk can then take only that step. The last
//! of it is for the log alone, so that deletes can be committed even if no checkpoint fits.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use host::{Access, Disk, DiskFile, Host, Space};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::disk::blocks::block_floor;
use crate::disk::watchdog::Watchdog;
use crate::error::{Error, Result};
use crate::signal::Signal;

pub(crate) const BALLAST: &str = "ballast";
/// While this empty file exists, the next opening checks all of the index, and every segment.
pub(crate) const INDEX_SUSPECT: &str = "index.suspect";
/// While this empty file exists, the engine has lost durable changes, and its owner has not yet acted on that.
pub(crate) const INCOMPLETE: &str = "incomplete";

/// How much ballast a write that finds no room spends at first. Each further attempt spends twice as much.
const BALLAST_STEP: u64 = 64 << 10;
/// How much of it is laid by one write.
const BALLAST_WRITE: u64 = 16 << 20;

/// How far an engine's migration has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// It has the previous version, and the build that wrote it can still open it.
    Previous,
    /// It has this version, which shuts that build out, but its index may have the previous one. That is noted after the identity.
    Rewriting,
    Current,
    /// It is current but for its number, which [`super::format::mend`] raises before anything new is stored. A directory counts as `Current` then.
    Unnumbered,
}

pub(crate) struct Directory {
    /// Holds the lock, until it is released.
    disk: Mutex<Option<Arc<dyn Disk>>>,
    space: Mutex<Space>,
    /// Held while the ballast changes.
    ballast: Mutex<()>,
    /// Its length, when that was last seen, and the part of it that only the log may have.
    ballast_bytes: AtomicU64,
    log_ballast_bytes: AtomicU64,
    /// Whether the ballast has had its full length since the opening, and since a write last found no room.
    has_laid_ballast: AtomicBool,
    stop: OnceLock<Error>,
    stopping: Signal,
    pub(crate) watchdog: Arc<Watchdog>,
    index_failed: AtomicBool,
    /// What its `format` files say, once they have been read.
    pub(crate) stage: Mutex<Stage>,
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
            ballast_bytes: AtomicU64::default(),
            log_ballast_bytes: AtomicU64::default(),
            has_laid_ballast: AtomicBool::new(false),
            stop: OnceLock::new(),
            stopping: Signal::default(),
            index_failed: AtomicBool::new(false),
            stage: Mutex::new(Stage::Current),
        }))
    }

    pub(crate) fn release(&self) {
        self.disk.lock().take();
    }

    /// Notes that the index could not be read, unless for want of room. Returns the error.
    pub(crate) fn blame_index(&self, error: Error) -> Error {
        if matches!(error, Error::Corrupt(_) | Error::Unreadable(_) | Error::Io(_)) {
            self.index_failed.store(true, Ordering::SeqCst);
        }
        error
    }

    pub(crate) fn has_index_failed(&self) -> bool {
        self.index_failed.load(Ordering::SeqCst)
    }

    /// Has the next opening check everything, if the index has failed: opening alone might not meet the damage.
    pub(crate) fn request_full_check(&self) {
        if self.has_index_failed()
            && let Err(error) = self.file(INDEX_SUSPECT, Access::Cached)
        {
            tracing::warn!(%error, "cannot note that the index has failed");
        }
    }

    fn disk(&self) -> Result<Arc<dyn Disk>> {
        self.disk.lock().clone().ok_or(Error::Closed)
    }

    pub(crate) fn file(&self, name: &str, access: Access) -> Result<Arc<dyn DiskFile>> {
        let disk = self.disk()?;
        let name_it = |error| io::Error::other(Error::failed_open(name, error));
        self.with_last_room(|| disk.open(name, access).map_err(name_it))
    }

    /// A scratch file that is removed at once, and so lasts only as long as its handle.
    pub(crate) fn nameless_file(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        let disk = self.disk()?;
        let file = disk.open_unsynced(name, Access::Direct)?;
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

    /// The room that a checkpoint can have: what is free, and most of the ballast.
    pub(crate) fn room(&self) -> u64 {
        self.space().free + self.spare_ballast()
    }

    /// The ballast that is not kept for the log.
    pub(crate) fn spare_ballast(&self) -> u64 {
        self.ballast_bytes.load(Ordering::Relaxed).saturating_sub(self.log_ballast())
    }

    pub(crate) fn ballast_held(&self) -> u64 {
        self.ballast_bytes.load(Ordering::Relaxed)
    }

    fn log_ballast(&self) -> u64 {
        self.log_ballast_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn keep_ballast_for_log(&self, bytes: u64) {
        self.log_ballast_bytes.store(bytes, Ordering::Relaxed);
    }

    /// Makes a write that can be repeated, spending ballast for as long as it finds no room.
    pub(crate) fn with_room<T>(&self, write: impl Fn() -> io::Result<T>) -> Result<T> {
        self.with_room_down_to(self.log_ballast(), write)
    }

    /// Like [`Self::with_room`], for a write without which no room could be made.
    pub(crate) fn with_last_room<T>(&self, write: impl Fn() -> io::Result<T>) -> Result<T> {
        self.with_room_down_to(0, write)
    }

    fn with_room_down_to<T>(&self, kept: u64, write: impl Fn() -> io::Result<T>) -> Result<T> {
        let mut step = BALLAST_STEP;
        loop {
            match write().map_err(Error::from) {
                Err(Error::Full) if self.spend_ballast(step, kept)? => {
                    self.has_laid_ballast.store(false, Ordering::Relaxed);
                    step *= 2;
                }
                outcome => return outcome,
            }
        }
    }

    /// The length of the ballast.
    pub(crate) fn measure_ballast(&self) -> Result<u64> {
        match self.ballast_held() {
            0 => Ok(self.disk()?.open_unsynced(BALLAST, Access::Cached)?.length()?),
            known => Ok(known),
        }
    }

    /// Returns whether there was any to spend.
    pub(crate) fn spend_ballast(&self, bytes: u64, kept: u64) -> Result<bool> {
        let _changing = self.ballast.lock();
        let file = self.disk()?.open_unsynced(BALLAST, Access::Cached)?;
        let held = file.length()?;
        let left = held.saturating_sub(bytes).max(kept);
        if left < held {
            file.set_length(left)?;
            // Some file systems reuse the room only once that is durable.
            file.sync().map_err(Error::failed_sync)?;
            self.measure();
        }
        self.ballast_bytes.store(left.min(held), Ordering::Relaxed);
        Ok(left < held)
    }

    /// Brings the ballast to about `length`, or nearer by half of what is free.
    ///
    /// A ballast that only grows with the tables leaves `floor` bytes free, because the disk's other engines cannot spend it.
    pub(crate) fn trim_ballast(&self, length: u64, floor: u64) -> Result<()> {
        let _changing = self.ballast.lock();
        self.measure();
        let file = self.disk()?.open_unsynced(BALLAST, Access::Cached)?;
        let held = file.length()?;
        let floor = if self.has_laid_ballast.load(Ordering::Relaxed) { floor } else { 0 };
        let added = length.saturating_sub(held).min(block_floor(self.space().free.saturating_sub(floor) / 2));
        if held > 2 * length {
            file.set_length(length)?;
        } else if added > 0 {
            // Zeros would hold no room on a file system that compresses.
            let mut noise = vec![0; added.min(BALLAST_WRITE) as usize];
            SmallRng::seed_from_u64(held).fill_bytes(&mut noise);
            for done in (0..added).step_by(noise.len()) {
                file.write_at(held + done, &noise[..noise.len().min((added - done) as usize)])?;
            }
            // Otherwise a power cut could leave its length, but none of its blocks.
            file.sync()?;
            self.measure();
        }
        self.ballast_bytes.store(file.length()?, Ordering::Relaxed);
        self.has_laid_ballast.fetch_or(held + added >= length, Ordering::Relaxed);
        Ok(())
    }

    /// Stops the engine for good. Returns the first reason that was given.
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
