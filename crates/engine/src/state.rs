//! What an engine's handles and tasks share, and the rules for when each task runs.
//!
//! The log's boundaries keep this order: indexed, committed, head. Batches are sealed and memtables frozen
//! only between guards, and a memtable is frozen only where a batch ends.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{self, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use host::{BLOCK, Host};
use parking_lot::Mutex;

use crate::disk::aligned::AlignedBuffer;
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::index::memtable::Memtable;
use crate::index::scan::View;
use crate::index::tree::Snapshot;
use crate::index::writer::IndexWriter;
use crate::options::Options;
use crate::signal::{Signal, Urgency};
use crate::wal::batch::{Batch, Blob};
use crate::wal::dead_ranges::DeadRanges;
use crate::wal::ids::{Boundary, Identity, Lsn};
use crate::wal::segments::Segments;

/// Writers wait when this many batches' or checkpoints' worth of work is outstanding.
const BACKLOG: u64 = 4;
/// A checkpoint copies up to this many times `memtable_bytes`, if every change is to another leaf.
const COPIED_PER_CHANGED: u64 = 64 * BACKLOG;
/// For how many batches [`crate::Engine::stay_responsive`] holds.
const RESPONSIVE_BATCHES: u64 = 32;

/// An engine's room, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The live blobs, and the rows in the index.
    pub used: u64,
    /// How much more blobs may take.
    pub free: u64,
    /// The capacity, or the size of the file system.
    pub total: u64,
}

/// What the lock on the tables guards.
pub(crate) struct State {
    /// The batch that takes changes, and those before it that wait to be written.
    pub filling: Batch,
    pub sealed: VecDeque<Batch>,
    /// The memtable that takes changes, and the one that a checkpoint is moving into the index.
    pub live: Memtable,
    pub frozen: Option<Arc<Memtable>>,
    pub index: Arc<Snapshot>,
    /// What waits to be swept, and what is being swept.
    pub dead_ranges: DeadRanges,
    pub sweeping: DeadRanges,
    /// Covers the change that freed a blob last.
    pub last_freed: Lsn,
    /// A checkpoint is urgent until the index has come this far.
    pub awaited_in_index: Lsn,
    /// What was freed up to here waits for no burst of writes.
    pub hurried_through: Lsn,
    /// When [`crate::Engine::spare_freed`] was last called.
    pub freed_wanted_at: Option<tokio::time::Instant>,
    /// How far the index was when there was last nothing to sweep.
    pub swept_through: Lsn,
    pub closing: bool,
    /// Whether there was no room for the checkpoint at opening, and has been none since. See [`crate::space::starved`].
    pub is_starved: bool,
    /// How often each table has changed since the engine was opened.
    pub revisions: Box<[u64; 256]>,
    /// Empty between two calls of `put`, which encodes its value here.
    pub value_buffer: Vec<u8>,
}

impl State {
    pub(crate) fn new(index: Arc<Snapshot>, replayed: Memtable, head: Boundary) -> Self {
        Self {
            filling: Batch::after(head),
            sealed: VecDeque::new(),
            live: replayed,
            frozen: None,
            dead_ranges: index.summary.dead_ranges.clone(),
            sweeping: DeadRanges::default(),
            index,
            last_freed: head.lsn,
            awaited_in_index: Lsn(0),
            hurried_through: Lsn(0),
            freed_wanted_at: None,
            swept_through: Lsn(0),
            closing: false,
            is_starved: false,
            revisions: Box::new([0; 256]),
            value_buffer: Vec::new(),
        }
    }

    pub(crate) fn view(&self) -> View<'_> {
        View { memtables: [Some(&self.live), self.frozen.as_deref()], index: &self.index }
    }

    /// The boundary after every change so far.
    pub(crate) fn head(&self) -> Boundary {
        if self.filling.is_empty() { self.filling.outline.start } else { self.filling.outline.end() }
    }

    pub(crate) fn seal(&mut self, options: &Options) {
        if !self.filling.is_empty() {
            let outline = &mut self.filling.outline;
            outline.ends_segment = outline.end_offset() >= options.segment_bytes;
            let next = Batch::after(outline.end());
            self.sealed.push_back(mem::replace(&mut self.filling, next));
        }
    }

    fn used_bytes(&self) -> u64 {
        self.head().live_bytes + self.index.summary.row_bytes
    }

    fn unindexed_bytes(&self) -> u64 {
        self.head().logged_bytes - self.index.summary.boundary.logged_bytes
    }
}

/// See [`crate::space::provision`].
#[derive(Default)]
pub(crate) struct Provision {
    /// The room that the expected rows would take.
    pub wanted: AtomicU64,
    /// The part of the ballast that is for them.
    pub held: AtomicU64,
    /// What has been released since the disk was found short.
    pub paid: AtomicU64,
    pub has_begun: AtomicBool,
}

impl Provision {
    pub(crate) fn held(&self) -> u64 {
        self.held.load(Relaxed)
    }
}

pub(crate) struct Shared {
    pub host: Host,
    pub options: Options,
    pub identity: Identity,
    pub directory: Arc<Directory>,
    pub segments: Segments,
    /// What the disk needs of the parts of a write. See [`host::DiskFile::alignment`].
    pub alignment: usize,
    pub state: Mutex<State>,
    /// Held while the index changes. Taken before `state`.
    pub indexing: Mutex<IndexWriter>,
    /// The fewest bytes of rows since the disk became short of room, if it is. See [`crate::Growth::Last`].
    pub rows_when_short: AtomicU64,
    pub provision: Provision,
    /// Apart from `state`, so that those who wait for a commit do not contend for the tables.
    committed: Mutex<Boundary>,
    /// The highest [`Lsn`] that anyone has waited for.
    wanted: AtomicU64,
    /// How many callers have asked for a commit since the last one began.
    waiters: AtomicU64,
    /// Wake-ups are not coalesced before the batch with this number is committed.
    responsive_until: AtomicU64,
    /// Raised after each commit and checkpoint.
    pub progress: Signal,
    pub commit_due: Signal,
    pub checkpoint_due: Signal,
    pub sweep_due: Signal,
}

impl Shared {
    pub(crate) fn new(
        host: Host,
        options: Options,
        identity: Identity,
        directory: Arc<Directory>,
        segments: Segments,
        state: State,
        index: IndexWriter,
    ) -> Result<Self> {
        Ok(Self {
            alignment: segments.reader(state.head().next.segment)?.alignment(),
            host,
            options,
            identity,
            directory,
            segments,
            committed: Mutex::new(state.head()),
            state: Mutex::new(state),
            indexing: Mutex::new(index),
            rows_when_short: AtomicU64::new(u64::MAX),
            provision: Provision::default(),
            wanted: AtomicU64::default(),
            waiters: AtomicU64::default(),
            responsive_until: AtomicU64::default(),
            progress: Signal::default(),
            commit_due: Signal::default(),
            checkpoint_due: Signal::default(),
            sweep_due: Signal::default(),
        })
    }

    pub(crate) fn committed(&self) -> Boundary {
        *self.committed.lock()
    }

    pub(crate) fn note_committed(&self, boundary: Boundary) {
        let before = mem::replace(&mut *self.committed.lock(), boundary);
        assert_eq!(boundary.lsn.0, before.lsn.0 + 1, "no batch is skipped");
        self.progress.raise();
    }

    pub(crate) async fn durable(&self, lsn: Lsn) -> Result<()> {
        if self.request_commit(lsn) { Ok(()) } else { self.await_commit(lsn).await }
    }

    pub(crate) fn request_commit(&self, lsn: Lsn) -> bool {
        if lsn <= self.committed().lsn {
            return true;
        }
        self.waiters.fetch_add(1, Ordering::Relaxed);
        if self.wanted.fetch_max(lsn.0, Ordering::SeqCst) < lsn.0 {
            self.commit_due.raise();
        }
        false
    }

    pub(crate) async fn await_commit(&self, lsn: Lsn) -> Result<()> {
        let outcome = || match self.committed().lsn >= lsn {
            true => Some(Ok(())),
            false => self.directory.check().err().map(Err),
        };
        self.progress.until_some(outcome).await
    }

    pub(crate) fn take_waiters(&self) -> u64 {
        self.waiters.swap(0, Ordering::Relaxed)
    }

    pub(crate) fn stay_responsive(&self) {
        self.responsive_until.store(self.committed().lsn.0 + RESPONSIVE_BATCHES, Ordering::Relaxed);
    }

    pub(crate) fn may_coalesce(&self) -> bool {
        self.committed().lsn.0 >= self.responsive_until.load(Ordering::Relaxed)
    }

    pub(crate) fn commit_urgency(&self, state: &State) -> Urgency {
        let is_wanted = Lsn(self.wanted.load(Ordering::SeqCst)) > state.filling.outline.start.lsn;
        if !state.sealed.is_empty() {
            Urgency::Now
        } else if state.filling.is_empty() {
            Urgency::Idle
        } else if is_wanted {
            Urgency::Now
        } else {
            Urgency::Soon
        }
    }

    pub(crate) fn checkpoint_urgency(&self, state: &State) -> Urgency {
        // On a disk that is nearly full, the log must be given back before it takes what is left.
        let affordable = (self.directory.space().free / BACKLOG).max(8 * BLOCK as u64);
        let log_is_long = state.unindexed_bytes() >= self.options.replay_bytes.min(affordable);
        if state.closing {
            Urgency::Now
        } else if state.live.bytes() == 0 {
            Urgency::Idle
        } else if log_is_long
            || state.index.summary.boundary.lsn < state.awaited_in_index
            || state.live.bytes() >= self.options.memtable_bytes
        {
            Urgency::Now
        } else {
            Urgency::Soon
        }
    }

    pub(crate) fn is_crowded(&self) -> bool {
        let state = self.state.lock();
        let awaits_checkpoint = state.live.bytes() > BACKLOG * self.options.memtable_bytes
            || state.unindexed_bytes() > BACKLOG * self.options.replay_bytes;
        self.uncommitted_bytes(&state) > BACKLOG * self.options.batch_bytes.max(BLOCK as u64)
            || awaits_checkpoint && !state.is_starved
    }

    fn uncommitted_bytes(&self, state: &State) -> u64 {
        state.head().logged_bytes - self.committed().logged_bytes
    }

    pub(crate) fn usage(&self, state: &State) -> Usage {
        self.usage_keeping(state, self.options.reserve_bytes.min(self.directory.space().total / 8))
    }

    /// The room for a blob without which a file could not be deleted. See [`crate::space::headroom`].
    pub(crate) fn room_for_urgent_blobs(&self, state: &State) -> u64 {
        self.usage_keeping(state, self.options.reserve_bytes.min(self.directory.space().total / 8) / 2).free
    }

    fn usage_keeping(&self, state: &State, reserve: u64) -> Usage {
        let space = self.directory.space();
        let used = state.used_bytes();
        let total = self.options.capacity.map_or(space.total, |capacity| capacity.min(space.total));
        // The next checkpoint has the first claim on any room that comes back.
        let reserve = if state.is_starved { space.total } else { reserve };
        let spoken_for = reserve + self.uncommitted_bytes(state);
        Usage { used, total, free: space.free.saturating_sub(spoken_for).min(total.saturating_sub(used)) }
    }

    /// The ballast to hold for checkpoints. It is in proportion to what is stored.
    pub(crate) fn checkpoint_ballast(&self, state: &State) -> u64 {
        self.checkpoint_ballast_with(state, 0)
    }

    /// How much the ballast has yet to grow, once so many more bytes are stored.
    pub(crate) fn ballast_owed(&self, state: &State, more: u64) -> u64 {
        let wanted = self.checkpoint_ballast_with(state, more)
            + self.copy_ballast(state)
            + self.options.log_ballast_bytes()
            + self.provision.held();
        wanted.saturating_sub(self.directory.ballast_held())
    }

    fn checkpoint_ballast_with(&self, state: &State, more: u64) -> u64 {
        // Deleting rows copies the pages that they were in, to both files.
        let wanted = ((state.used_bytes() + more) / 64).max(2 * state.index.summary.row_bytes);
        wanted.next_power_of_two().clamp(self.options.ballast_bytes / 16, self.options.ballast_bytes)
    }

    /// What to hold besides, for a checkpoint that copies all of a large index. A few scattered deletes can do that.
    pub(crate) fn copy_ballast(&self, state: &State) -> u64 {
        let bytes = (2 * BLOCK as u64 * u64::from(state.index.pages))
            .min(COPIED_PER_CHANGED * self.options.memtable_bytes);
        bytes - bytes % (self.options.ballast_bytes / 4).max(1)
    }

    /// The engine can do without it.
    pub(crate) fn trim_ballast(&self) {
        if let Err(error) = self.try_trim_ballast() {
            tracing::debug!(%error, "could not lay the ballast");
        }
    }

    fn try_trim_ballast(&self) -> Result<()> {
        let found = self.directory.measure_ballast()?;
        let (length, released) = {
            let state = self.state.lock();
            let own = self.checkpoint_ballast(&state)
                + self.copy_ballast(&state)
                + self.options.log_ballast_bytes();
            let released = self.provision.adjust(self, &state, found.saturating_sub(own));
            (own + self.provision.held(), released)
        };
        if released > 0 {
            self.directory.spend_ballast(released, length)?;
        }
        let reserve = self.options.reserve_bytes.min(self.directory.space().total / 8);
        self.directory.trim_ballast(length, reserve / 2)
    }

    pub(crate) async fn read_blob(self: &Arc<Self>, blob: Blob, range: Range<usize>) -> Result<Bytes> {
        let offset = |within| blob.at.offset.saturating_add(within as u64);
        let (segment, span) = (blob.at.segment, offset(range.start)..offset(range.end));
        if let Some(bytes) = self.segments.try_read(segment, span.clone()).await {
            return Ok(bytes);
        }
        // Allocators keep a heap for each thread, so the many disk threads must not allocate.
        let (shared, buffer) = (self.clone(), AlignedBuffer::for_reading(range.len()));
        let bytes = self.host.unblock(move || shared.segments.read_into(segment, span, buffer)).await?;
        bytes.ok_or_else(|| self.stop(segment.corrupt("is cut short")))
    }

    pub(crate) fn begin_closing(&self) {
        self.state.lock().closing = true;
        self.checkpoint_due.raise();
        self.sweep_due.raise();
    }

    /// Stops the engine for good. Returns the first reason that was given.
    pub(crate) fn stop(&self, reason: Error) -> Error {
        let first = self.directory.stop(reason);
        self.progress.raise();
        first
    }

    /// Waits for `event`, unless the engine stops first.
    pub(crate) async fn unless_stopped<T>(&self, event: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            reason = self.directory.stopped() => Err(reason),
            value = event => Ok(value),
        }
    }
}
