//! The directory in which a storage server keeps a backup.
//!
//! It holds at most four files: the latest backup, its [`Tip`], the last backup from before a restore, and a draft.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use host::{Access, Disk, DiskFile, Host};
use protocol::backup::{CopyInfo, LogPlace};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};

use super::file::Framer;
use super::{BackupError, Reader};

/// The name of the latest backup.
pub const LATEST: &str = "latest";
/// After a restore from an older copy, this may be the only record of what came later.
const BEFORE_RESTORE: &str = "before-restore";
pub(super) const DRAFT: &str = "draft";
const TIP: &str = "tip";
const FETCH_BYTES: usize = 1 << 20;
/// A backup is abandoned if it would leave less than one part in this many of the disk free, or `ROOM_ENOUGH`.
/// That is more than the reserve which a full store keeps for deletes.
const ROOM_SHARE: u64 = 6;
const ROOM_ENOUGH: u64 = 1 << 30;

/// Where a backup ends, so that nobody has to read through it. It is written after the backup has been synced, and counts
/// only if the backup has its checksum at that place. Without one the backup is still whole, and is soon renewed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Tip {
    pub length: u64,
    /// The length before the first increment.
    pub table_bytes: u64,
    pub framer: Framer,
    pub end: LogPlace,
    pub info: CopyInfo,
}

pub(crate) struct Shelf {
    host: Host,
    dir: PathBuf,
    /// Opened at the first use.
    disk: Mutex<Option<Arc<dyn Disk>>>,
    wanted: Notify,
}

impl Shelf {
    pub fn new(host: &Host, dir: PathBuf) -> Self {
        Self { host: host.clone(), dir, disk: Mutex::default(), wanted: Notify::new() }
    }

    pub fn ask_to_keep(&self) {
        self.wanted.notify_one();
    }

    pub(super) async fn asked(&self) {
        self.wanted.notified().await;
    }

    /// Describes the latest backup, if there is one whose beginning can be read.
    pub async fn latest(&self) -> Option<CopyInfo> {
        let latest = self.on_disk(|disk| Ok(describe(disk))).await.map_err(BackupError::from).flatten();
        latest
            .inspect_err(|error| tracing::warn!(dir = %self.dir.display(), "cannot read a backup: {error}"))
            .ok()?
    }

    /// Some of the latest backup's bytes, or none at its end.
    pub async fn fetch(&self, offset: u64) -> Option<Bytes> {
        let read = self.on_disk(move |disk| {
            let (mut bytes, file) =
                (vec![0; FETCH_BYTES], open(disk, LATEST)?.ok_or(io::ErrorKind::NotFound)?);
            let length = file.read_at(offset.min(file.length()?), &mut bytes)?;
            Ok(Bytes::from(bytes).slice(..length))
        });
        read.await
            .inspect_err(|error| tracing::warn!(dir = %self.dir.display(), "cannot read a backup: {error}"))
            .ok()
    }

    pub(super) async fn tip(&self) -> io::Result<Option<Tip>> {
        self.on_disk(read_tip).await
    }

    /// Returns the file's new length.
    pub(super) async fn append(&self, file: &'static str, length: u64, bytes: Vec<u8>) -> io::Result<u64> {
        self.on_disk(move |disk| {
            check_room(disk)?;
            disk.open(file, Access::Cached)?.write_at(length, &bytes).map(|()| length + bytes.len() as u64)
        })
        .await
    }

    /// Makes a file durable, as far as `tip`.
    pub(super) async fn seal(&self, name: &'static str, tip: &Tip) -> io::Result<()> {
        let tip = tip.clone();
        self.on_disk(move |disk| {
            let file = disk.open(name, Access::Cached)?;
            file.set_length(tip.length)?;
            file.sync()?;
            if name == LATEST { write_tip(disk, &tip) } else { Ok(()) }
        })
        .await
    }

    pub(super) async fn abandon_draft(&self, error: &BackupError) {
        let removed = self.on_disk(|disk| disk.remove(DRAFT)).await.is_ok();
        tracing::warn!(dir = %self.dir.display(), removed, "cannot keep a backup of the metadata: {error}");
    }

    /// Makes the draft the latest backup. It must have been sealed.
    pub(super) async fn publish_draft(&self, tip: &Tip) -> io::Result<()> {
        let (new, tip) = (tip.info.progress, tip.clone());
        let publish = self.on_disk(move |disk| {
            let is_restored =
                |old: CopyInfo| (old.progress.recovery, old.progress.era) != (new.recovery, new.era);
            let old =
                describe(disk).inspect_err(|error| tracing::warn!(%error, "replacing a damaged backup"));
            if old.is_ok_and(|old| old.is_some_and(is_restored)) {
                disk.rename(LATEST, BEFORE_RESTORE)?;
            }
            disk.rename(DRAFT, LATEST)?;
            write_tip(disk, &tip)?;
            disk.sync()
        });
        publish.await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut opened = self.disk.lock().await;
        let (host, dir) = (self.host.clone(), self.dir.clone());
        let disk = match opened.clone() {
            Some(disk) => disk,
            None => opened.insert(self.host.unblock(move || host.open_disk(&dir)).await?).clone(),
        };
        self.host.unblock(move || job(&*disk)).await
    }
}

fn check_room(disk: &dyn Disk) -> io::Result<()> {
    let space = disk.space()?;
    let has_room = space.free > ROOM_ENOUGH.min(space.total / ROOM_SHARE);
    if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
}

fn open(disk: &dyn Disk, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
    disk.list()?.iter().any(|it| it == name).then(|| disk.open(name, Access::Cached)).transpose()
}

fn write_tip(disk: &dyn Disk, tip: &Tip) -> io::Result<()> {
    let file = disk.open(TIP, Access::Cached)?;
    file.write_at(0, &[Framer::magic(), Framer::default().frame(tip)].concat())?;
    file.sync()
}

fn read_tip(disk: &dyn Disk) -> io::Result<Option<Tip>> {
    let Some((file, latest)) = open(disk, TIP)?.zip(open(disk, LATEST)?) else { return Ok(None) };
    let fits = |tip: &Tip| {
        let mut last = [0; size_of::<u64>()];
        latest.read_at(tip.length - last.len() as u64, &mut last).is_ok()
            && u64::from_le_bytes(last) == tip.framer.checksum
    };
    Ok(Reader::only_frame(Sequential { file, offset: 0 }).filter(fits))
}

/// Without a tip it describes the tables alone, and the backup may be newer than that.
fn describe(disk: &dyn Disk) -> Result<Option<CopyInfo>, BackupError> {
    match read_tip(disk)? {
        Some(tip) => Ok(Some(tip.info)),
        None => {
            open(disk, LATEST)?.map(|file| Ok(Reader::open(Sequential { file, offset: 0 })?.1)).transpose()
        }
    }
}

struct Sequential {
    file: Arc<dyn DiskFile>,
    offset: u64,
}

impl io::Read for Sequential {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(self.offset, buffer).inspect(|&length| self.offset += length as u64)
    }
}
