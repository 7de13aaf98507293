//! The directory in which a storage server keeps the backup that the leader gave it.
//!
//! It holds at most three files: the latest backup, the last one from before a restore, and a draft.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use client::MetaLink;
use host::{Access, Disk, DiskFile, Host};
use protocol::backup::{BackupKept, BackupView, CopyInfo};
use tokio::sync::{Mutex, watch};

use super::{BackupError, Download, Reader};

/// The name of the latest backup.
pub const LATEST: &str = "latest";
/// After a restore from an older copy, this may be the only record of what came later.
const BEFORE_RESTORE: &str = "before-restore";
const DRAFT: &str = "draft";
const FETCH_BYTES: usize = 1 << 20;
/// A backup is abandoned if it would leave less than one part in this many of the disk free, or `ROOM_ENOUGH`.
/// That is more than the reserve which a full store keeps for deletes.
const ROOM_SHARE: u64 = 6;
const ROOM_ENOUGH: u64 = 1 << 30;

pub(crate) struct Shelf {
    host: Host,
    dir: PathBuf,
    /// Opened at the first use.
    disk: Mutex<Option<Arc<dyn Disk>>>,
    /// The view that the leader last asked it to keep.
    wanted: watch::Sender<Option<BackupView>>,
}

impl Shelf {
    pub fn new(host: &Host, dir: PathBuf) -> Self {
        Self { host: host.clone(), dir, disk: Mutex::default(), wanted: watch::Sender::new(None) }
    }

    pub fn ask_to_keep(&self, view: BackupView) {
        self.wanted.send_replace(Some(view));
    }

    /// Keeps each view that it is asked to, and tells the leader.
    pub async fn run(&self, link: &MetaLink, address: &str) -> Infallible {
        let mut wanted = self.wanted.subscribe();
        wanted.mark_changed();
        loop {
            wanted.changed().await.expect("the shelf holds the sender");
            let Some(view) = wanted.borrow_and_update().clone() else { continue };
            let keep = async {
                let bytes = self.keep(link, &view).await?;
                Ok::<_, BackupError>(
                    link.call(BackupKept { view: view.id, address: address.into(), bytes }).await?,
                )
            };
            if let Err(error) = keep.await {
                let removed = self.on_disk(|disk| disk.remove(DRAFT)).await.is_ok();
                tracing::warn!(dir = %self.dir.display(), removed, "cannot keep a backup of the metadata: {error}");
            }
        }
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
                (vec![0; FETCH_BYTES], open_latest(disk)?.ok_or(io::ErrorKind::NotFound)?);
            let length = file.read_at(offset.min(file.length()?), &mut bytes)?;
            Ok(Bytes::from(bytes).slice(..length))
        });
        read.await
            .inspect_err(|error| tracing::warn!(dir = %self.dir.display(), "cannot read a backup: {error}"))
            .ok()
    }

    async fn keep(&self, link: &MetaLink, view: &BackupView) -> Result<u64, BackupError> {
        let draft = self.on_disk(|disk| disk.open(DRAFT, Access::Cached)).await?;
        let (mut download, mut length) = (Download::new(link.clone(), view), 0);
        while let Some(bytes) = download.next().await? {
            let (draft, offset) = (draft.clone(), length);
            length += bytes.len() as u64;
            self.on_disk(move |disk| check_room(disk).and_then(|()| draft.write_at(offset, &bytes))).await?;
        }
        let new = view.info.progress;
        let publish = self.on_disk(move |disk| {
            draft.set_length(length)?;
            draft.sync()?;
            let is_restored =
                |old: CopyInfo| (old.progress.recovery, old.progress.era) != (new.recovery, new.era);
            let old =
                describe(disk).inspect_err(|error| tracing::warn!(%error, "replacing a damaged backup"));
            if old.is_ok_and(|old| old.is_some_and(is_restored)) {
                disk.rename(LATEST, BEFORE_RESTORE)?;
            }
            disk.rename(DRAFT, LATEST)?;
            disk.sync()
        });
        Ok(publish.await.map(|()| length)?)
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

fn open_latest(disk: &dyn Disk) -> io::Result<Option<Arc<dyn DiskFile>>> {
    disk.list()?.iter().any(|name| name == LATEST).then(|| disk.open(LATEST, Access::Cached)).transpose()
}

fn describe(disk: &dyn Disk) -> Result<Option<CopyInfo>, BackupError> {
    open_latest(disk)?.map(|file| Ok(Reader::open(Sequential { file, offset: 0 })?.1)).transpose()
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
