//! Durable ordered tables and blobs, in one directory.
//!
//! A change takes effect in memory at once, under [`Engine::lock`], and reaches the disk in three steps,
//! each made by a background task:
//!
//! 1. `commit` appends it to the log, in a `batch` with every other change that is waiting, and syncs that. It is now
//!    durable, and blobs never move again. Small batches land on blocks that `prealloc` has written before.
//! 2. `checkpoint` moves table changes from the `memtable` in memory to the `index` on disk.
//! 3. `gc` gives back the parts of the log that hold no live blob and that `recover` no longer needs.
//!
//! After a crash the engine holds the changes of a prefix of the guards, which includes every durable one.
//!
//! All but blobs is on disk twice, so one bad sector anywhere costs at most the blob bytes in it. A change is in both
//! copies of its batch until it is in both files of the index, either of which repairs the other. Damage
//! beyond that makes opening fail and say why. It never makes the engine delete anything.

mod anchoring;
mod bursts;
mod disk;
mod error;
mod index;
mod key;
mod last_row;
mod options;
mod prefetch;
mod raw;
mod recover;
mod signal;
mod space;
mod state;
mod tables;
pub mod upgrade;
mod wal;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use host::{Host, Task};

use crate::disk::directory::{Directory, INCOMPLETE};
use crate::state::Shared;
use crate::upgrade::Report;
use crate::wal::salvage::OnLoss;

pub use disk::anchor::{Anchors, OldCopy};
pub use disk::format::{DISK_VERSION, PREVIOUS_DISK_VERSION};
pub use error::Error;
pub use key::Key;
pub use last_row::LastRow;
pub use options::Options;
pub use prefetch::Prefetch;
pub use raw::Frozen;
pub use space::headroom::{Growth, Headroom, RowRoom};
pub use state::Usage;
pub use tables::{FIRST_PRIVATE_TABLE, Table, Tables, Value};
pub use wal::batch::Blob;
pub use wal::ids::Lsn;
pub use wal::payload::Payload;

/// A handle on an open engine. Dropping the last one without [`Engine::close`] is like a crash.
#[derive(Clone)]
pub struct Engine {
    shared: Arc<Shared>,
    workers: Arc<tokio::sync::Mutex<Option<Workers>>>,
}

struct Workers {
    commit: Task,
    checkpoint: Task,
    sweep: Task,
    repair: Task,
    anchor: Task,
}

impl Engine {
    /// Opens the engine in `path`, or makes an empty one. All that it then holds is durable.
    pub async fn open(host: &Host, path: &Path, options: Options) -> Result<Self, Error> {
        Self::start(host, path, options, OnLoss::Refuse).await
    }

    /// Like [`Engine::open`], but if a batch is damaged beyond repair, opens with the changes before it. The rest of the
    /// log is kept in other files. It also opens a copy that is behind its [anchor](Anchors). The owner must then ask [`Engine::is_incomplete`].
    pub async fn salvage(host: &Host, path: &Path, options: Options) -> Result<Self, Error> {
        Self::start(host, path, options, OnLoss::Salvage).await
    }

    /// Like [`Engine::salvage`], but takes a copy that has no anchor for old, which cannot be undone.
    pub async fn salvage_unanchored(host: &Host, path: &Path, options: Options) -> Result<Self, Error> {
        Self::start(host, path, options, OnLoss::SalvageUnanchored).await
    }

    /// Whether durable changes were lost, at this opening or any other since [`Engine::accept_loss`].
    pub async fn is_incomplete(&self) -> Result<bool, Error> {
        let directory = self.shared.directory.clone();
        self.shared.host.unblock(move || directory.has(INCOMPLETE)).await
    }

    /// Makes every change durable, among them the owner's record of the loss, and then stops reporting it.
    pub async fn accept_loss(&self) -> Result<(), Error> {
        let (lsn, directory) = (self.lock().lsn(), self.shared.directory.clone());
        self.durable(lsn).await?;
        self.shared.host.unblock(move || directory.remove(INCOMPLETE).and_then(|()| directory.sync())).await
    }

    /// If this engine has gone on from an old copy, has its anchor refuse the directory that the copy replaced.
    pub async fn abandon_newer_copies(&self) -> Result<(), Error> {
        let Some(anchors) = self.shared.options.anchors.clone() else { return Ok(()) };
        let (directory, identity) = (self.shared.directory.clone(), self.shared.identity);
        self.shared.host.unblock(move || anchors.abandon_others(&directory, identity)).await
    }

    /// Fails as opening would, if the engine in `path` cannot be migrated. Either way it stays in the format that it has.
    pub async fn check_upgrade(host: &Host, path: &Path, options: Options) -> Result<(), Error> {
        let (machine, report) = (host.clone(), Arc::new(Report::new(&options, path)));
        report.say(format_args!("checking its rows"));
        let job = report.clone();
        host.unblock(move || upgrade::check(&Directory::open(&machine, &job.path)?, &options, &job)).await
    }

    async fn start(host: &Host, path: &Path, options: Options, on_loss: OnLoss) -> Result<Self, Error> {
        let report = Report::new(&options, path);
        if options.upgrade.is_some() && Self::other_format(host, path).await == Some(PREVIOUS_DISK_VERSION) {
            report.say(format_args!("checking its rows"));
        }
        let (machine, path) = (host.clone(), path.to_owned());
        let open = move || (recover::open(&machine, &path, &options, on_loss, &report), report);
        let shared = Arc::new(host.unblock(open).await.0?);
        let workers = Workers {
            commit: host.spawn(wal::commit::run(shared.clone())),
            checkpoint: host.spawn(index::checkpoint::run(shared.clone())),
            sweep: host.spawn(wal::gc::run(shared.clone())),
            repair: host.spawn(index::scrub::follow(shared.clone())),
            anchor: host.spawn(anchoring::follow(shared.clone())),
        };
        Ok(Self { shared, workers: Arc::new(Some(workers).into()) })
    }

    /// The format of the engine in `path`, if it is not this build's. Any other trouble is for `open` to find.
    pub async fn other_format(host: &Host, path: &Path) -> Option<u32> {
        let (machine, path) = (host.clone(), path.to_owned());
        host.unblock(move || disk::format::other(&*Directory::open(&machine, &path).ok()?)).await
    }

    /// Whether to open the engine in `path` would close it to the release that wrote it.
    pub async fn has_earlier_format(host: &Host, path: &Path) -> bool {
        let (machine, path) = (host.clone(), path.to_owned());
        host.unblock(move || Directory::open(&machine, &path).is_ok_and(|it| disk::format::is_earlier(&it)))
            .await
    }

    /// Erases the engine in `path`, which must not be open. A crash leaves all of it or none.
    pub async fn wipe(host: &Host, path: &Path) -> Result<(), Error> {
        let (machine, path) = (host.clone(), path.to_owned());
        host.unblock(move || disk::format::wipe(&*Directory::open(&machine, &path)?)).await
    }

    /// Makes room for a new engine in `path` by renaming the files of the one that is there, which must not be
    /// open. Returns the prefix of their new names.
    pub async fn set_aside(host: &Host, path: &Path) -> Result<String, Error> {
        let (machine, path) = (host.clone(), path.to_owned());
        host.unblock(move || disk::format::set_aside(&*Directory::open(&machine, &path)?)).await
    }

    /// Whether this is the name of a file that was set aside.
    pub fn is_set_aside(name: &str) -> bool {
        name.starts_with("damaged-")
    }

    /// Locks the tables. All changes made under one guard are atomic across a crash.
    pub fn lock(&self) -> Tables<'_> {
        Tables::new(&self.shared)
    }

    /// Begins a list of rows that a step is about to read.
    pub fn prefetch(&self) -> Prefetch {
        Prefetch::new(&self.shared)
    }

    /// Waits until every change up to `lsn` is on disk, and starts a commit if none runs.
    pub async fn durable(&self, lsn: Lsn) -> Result<(), Error> {
        self.shared.durable(lsn).await
    }

    /// The first half of [`Engine::durable`]. Returns whether the changes are on disk already.
    pub fn request_commit(&self, lsn: Lsn) -> bool {
        self.shared.request_commit(lsn)
    }

    /// The second half, for a task that waits on behalf of many.
    pub async fn await_commit(&self, lsn: Lsn) -> Result<(), Error> {
        self.shared.await_commit(lsn).await
    }

    /// Keeps the runtime's thread awake during the next few commits, because it has work that need not wait for them.
    /// See [`Options::commits_in_place`].
    pub fn stay_responsive(&self) {
        self.shared.stay_responsive();
    }

    /// Has the space of all that is freed so far come back within seconds, even during a burst of writes.
    pub fn hurry_sweep(&self) {
        let mut state = self.shared.state.lock();
        state.hurried_through = state.last_freed;
    }

    /// Has freed blobs usually keep their bytes for some seconds, unless their room is wanted. The wish must be renewed.
    pub fn spare_freed(&self) {
        self.shared.state.lock().freed_wanted_at = Some(tokio::time::Instant::now());
    }

    /// How far the changes are on disk.
    pub fn on_disk(&self) -> Lsn {
        self.shared.committed().lsn
    }

    /// Reads the part of `range` that lies within a blob. The bytes are not verified, and those of a
    /// freed blob may be anything, or [`Error::Gone`].
    pub async fn read_blob(&self, blob: Blob, range: Range<usize>) -> Result<Bytes, Error> {
        self.shared.directory.check()?;
        let end = range.end.min(blob.len());
        if range.start >= end {
            return Ok(Bytes::new());
        }
        if blob.at >= self.shared.committed().next {
            let lsn = self.lock().lsn();
            self.durable(lsn).await?;
        }
        self.shared.read_blob(blob, range.start..end).await
    }

    /// Waits while too much is uncommitted or not yet in the index. Those who make changes call this
    /// first: it is what bounds the engine's memory.
    pub async fn room(&self) {
        let shared = &self.shared;
        shared.progress.until(|| shared.directory.check().is_err() || !shared.is_crowded()).await;
    }

    /// Whether [`Engine::room`] would wait.
    pub fn is_crowded(&self) -> bool {
        self.shared.is_crowded()
    }

    /// Like [`Engine::room`], for changes that can wait. They leave the rest of the room to those that cannot.
    pub async fn ample_room(&self) {
        let shared = &self.shared;
        let is_short =
            |state: &state::State| state.is_starved || state.live.bytes() < shared.options.memtable_bytes;
        let is_ample = || !shared.is_crowded() && is_short(&shared.state.lock());
        shared.progress.until(|| shared.directory.check().is_err() || is_ample()).await;
    }

    /// Resolves at the first failed write or sync, or when the index or the log is found corrupt.
    /// Nothing becomes durable after that. Closing and opening again repairs what can be repaired.
    pub async fn failed(&self) -> Error {
        match self.shared.directory.stopped().await {
            Error::Closed => std::future::pending().await,
            error => error,
        }
    }

    /// Keeps trying the disk, so that [`Engine::is_hung`] works while the engine is idle, and logs when that changes.
    pub async fn watch_disk(&self) -> std::convert::Infallible {
        disk::probe::run(&self.shared.host, &self.shared.directory).await
    }

    /// Whether some call to the disk has been under way for so long that it may never return.
    pub fn is_hung(&self) -> bool {
        self.shared.directory.watchdog.hung_call().is_some()
    }

    /// How much is stored, and how much more would fit.
    pub fn space(&self) -> Usage {
        self.shared.directory.measure();
        self.shared.usage(&self.shared.state.lock())
    }

    /// Gives back the space of every blob that has been freed so far, with none of the usual delay.
    pub async fn reclaim(&self) -> Result<(), Error> {
        wal::gc::reclaim(&self.shared).await
    }

    /// Whether some blob that has been freed still takes space.
    pub fn is_reclaiming(&self) -> bool {
        let state = self.shared.state.lock();
        !wal::gc::has_reclaimed(&state, state.last_freed)
    }

    /// The room that so many more bytes of blobs would take in the end. The ballast grows with them, in steps.
    pub fn room_needed_for(&self, bytes: u64) -> u64 {
        bytes + self.shared.ballast_owed(&self.shared.state.lock(), bytes)
    }

    /// How much more the tables may grow.
    pub fn headroom(&self) -> Headroom {
        self.shared.directory.measure();
        Headroom::of(&self.shared, &self.shared.state.lock())
    }

    /// Reads and checks all but the log, and repairs it. Damage that is beyond repair resolves [`Engine::failed`].
    pub async fn scrub(&self) -> Result<(), Error> {
        index::scrub::run(&self.shared).await
    }

    /// Whether the index could not be read. If so, [`Engine::close`] has the next opening check all of it.
    pub fn has_index_failed(&self) -> bool {
        self.shared.directory.has_index_failed()
    }

    /// Commits everything, stops, and releases the directory, even if the engine has failed.
    pub async fn close(&self) -> Result<(), Error> {
        let mut workers = self.workers.lock().await;
        if let Some(Workers { commit, checkpoint, sweep, repair, anchor }) = workers.take() {
            self.shared.begin_closing();
            checkpoint.await;
            sweep.await;
            self.shared.stop(Error::Closed);
            commit.await;
            repair.await;
            anchoring::await_last_move(anchor).await;
            let directory = self.shared.directory.clone();
            self.shared.host.unblock(move || directory.request_full_check()).await;
        }
        self.shared.directory.release();
        match self.shared.directory.stop(Error::Closed) {
            Error::Closed => Ok(()),
            error => Err(error),
        }
    }
}
