//! The file `rows`: a sequential copy of the tables, from which a lost index is rebuilt.
//!
//! The log cannot serve for that, because its table changes are swept once they are checkpointed. So each checkpoint
//! first appends its changes here, as one of the `frames`, and only then puts them in the index. Applying every frame
//! in order gives the tables as of the last checkpoint. Nothing here is on the path of a commit.
//!
//! When the file has grown to twice the size of the tables, or is damaged or missing, it is rewritten from the index
//! as `rows.new`, a piece after each checkpoint. Checkpoints go into both files meanwhile, so whatever the new one holds
//! is current. The index and this file therefore each repair the other.

use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};

use crate::disk::blocks::BLOCK_BYTES;
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::index::btree::Snapshot;
use crate::index::frames::FrameFile;
use crate::index::memtable::Memtable;
use crate::index::scan::Span;
use crate::options::Options;
use crate::space::headroom::ROW_FACTOR;
use crate::state::Shared;
use crate::wal::batch::{Boundary, Identity, put_change};
use crate::wal::gc::DeadRanges;

pub(crate) const FILE: &str = "rows";
pub(crate) const DRAFT: &str = "rows.new";

/// The file is rewritten when it is this many times as long as the rows.
const GROWTH_MAX: u64 = 2;

/// What precedes the changes in a frame. A piece of a rewrite has the same `start` and `end`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub start: Boundary,
    pub end: Boundary,
    pub dead_ranges: DeadRanges,
}

impl Checkpoint {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a checkpoint suits postcard")
    }

    /// Adds a frame's changes to `memtable`.
    fn decode(frame: &[u8], memtable: &mut Memtable) -> Result<Self> {
        match postcard::take_from_bytes(frame) {
            Ok((checkpoint, changes)) if memtable.apply_all(changes) => Ok(checkpoint),
            _ => Err(corrupt("has a malformed frame")),
        }
    }
}

fn corrupt(problem: &str) -> Error {
    Error::Corrupt(format!("the file `{FILE}` {problem}"))
}

/// The room that the file may yet take, as it grows and is rewritten, if it is `length` bytes long now.
pub(crate) fn room_needed(row_bytes: u64, length: u64, options: &Options) -> u64 {
    (GROWTH_MAX * row_bytes).saturating_sub(length) + draft_bytes(row_bytes, options)
}

/// About how long the file is after a rewrite. Each row has its lengths, and each piece its padding and its parity.
pub(crate) fn draft_bytes(row_bytes: u64, options: &Options) -> u64 {
    row_bytes + row_bytes / 16 + row_bytes / options.memtable_bytes.max(BLOCK_BYTES) * 2 * BLOCK_BYTES
}

/// The file as it is found at opening. Nothing is written to it until it becomes a [`RowLog`].
pub(crate) struct Found {
    /// Ends after the last frame that can be read.
    frames: FrameFile,
    /// That frame.
    pub last: Checkpoint,
    pub last_changes: Memtable,
    last_offset: u64,
    is_intact: bool,
}

impl Found {
    /// Makes the file of an engine that has no rows.
    pub(crate) fn create(directory: &Directory, identity: Identity) -> Result<()> {
        let mut frames = begin_draft(directory, identity)?;
        frames.append(directory, &Checkpoint::default().encode())?;
        install(directory, &frames)
    }

    /// Reads the end of the file, unless the file is missing or has no frame of this engine's.
    pub(crate) fn open(directory: &Directory, identity: Identity) -> Result<Option<Self>> {
        if !directory.has(FILE)? {
            return Ok(None);
        }
        let mut frames = FrameFile::open(directory, FILE, identity)?;
        // After a kill, the last frame may be only in a cache.
        frames.file.sync().map_err(Error::failed_sync)?;
        let Some(frame) = frames.last()? else { return Ok(None) };
        frames.end = frame.extent.end;
        let mut last_changes = Memtable::default();
        let last = Checkpoint::decode(&frame.bytes, &mut last_changes)?;
        Ok(Some(Self {
            frames,
            last,
            last_changes,
            last_offset: frame.extent.start,
            is_intact: frame.is_intact,
        }))
    }

    /// Leaves out the last frame, if it is a checkpoint that the index has had no room for. The log still has its changes.
    pub(crate) fn forget_unindexed(&mut self) {
        if self.last.start != self.last.end {
            (self.frames.end, self.last.end) = (self.last_offset, self.last.start);
        }
    }

    /// Applies every frame to an empty index.
    pub(crate) fn replay(&mut self, mut index: Snapshot, options: &Options) -> Result<Snapshot> {
        let (mut offset, mut reached, mut memtable) = (0, None, Memtable::default());
        while offset < self.frames.end {
            let frame = self.frames.read(offset)?;
            let frame = frame.ok_or_else(|| corrupt(&format!("is damaged at offset {offset}")))?;
            let checkpoint = Checkpoint::decode(&frame.bytes, &mut memtable)?;
            if reached.replace(checkpoint.end).is_some_and(|reached| reached != checkpoint.start) {
                return Err(corrupt(&format!("skips a checkpoint at offset {offset}")));
            }
            self.is_intact &= frame.is_intact;
            offset = frame.extent.end;
            if memtable.bytes() >= options.memtable_bytes || offset >= self.frames.end {
                index =
                    index.absorb(&std::mem::take(&mut memtable), checkpoint.end, checkpoint.dead_ranges)?;
            }
        }
        Ok(index)
    }
}

#[derive(Default)]
pub(crate) struct RowLog {
    /// None while the file is missing or out of date.
    current: Option<FrameFile>,
    rewrite: Option<Rewrite>,
    is_damaged: bool,
    has_grown: bool,
}

struct Rewrite {
    frames: FrameFile,
    /// The key to go on from.
    next: Vec<u8>,
}

impl RowLog {
    /// Goes on with a file that ends at the index's boundary, cutting off any torn frame, or else has one written.
    pub(crate) fn start(shared: &Shared, found: Option<Found>) -> Result<()> {
        shared.directory.remove(DRAFT)?;
        if !found.as_ref().is_some_and(|found| found.is_intact) {
            shared.request_row_log_rewrite();
        }
        if let Some(Found { frames, .. }) = found {
            if frames.file.length()? != frames.end {
                frames.file.set_length(frames.end)?;
                frames.file.sync().map_err(Error::failed_sync)?;
            }
            shared.row_log_bytes.store(frames.end, Ordering::Relaxed);
            shared.indexing.lock().current = Some(frames);
        }
        Ok(())
    }

    /// The frames so far, for the scrubber.
    pub(crate) fn frames(&self) -> Option<FrameFile> {
        self.current.clone()
    }

    pub(crate) fn is_rewriting(&self) -> bool {
        self.rewrite.is_some()
    }

    /// Makes a checkpoint's changes durable.
    pub(crate) fn append(
        &mut self,
        shared: &Shared,
        checkpoint: &Checkpoint,
        memtable: &Memtable,
    ) -> Result<()> {
        let mut frame = checkpoint.encode();
        frame.reserve(memtable.bytes() as usize);
        memtable.changes().for_each(|change| put_change(&mut frame, change));
        if self.is_rewriting() && is_in_the_way(shared, frame.len() as u64) {
            self.abandon_if_full(shared, Err(Error::Full))?;
        }
        let copied = self.rewrite.as_mut().map(|rewrite| rewrite.frames.append(&shared.directory, &frame));
        self.abandon_if_full(shared, copied.unwrap_or(Ok(())))?;
        if let Some(frames) = &mut self.current {
            frames.append(&shared.directory, &frame)?;
            frames.file.sync().map_err(Error::failed_sync)?;
            shared.row_log_bytes.store(frames.end, Ordering::Relaxed);
        }
        self.has_grown = true;
        Ok(())
    }

    /// Begins a rewrite if one is due, or takes one a step further.
    pub(crate) fn step(&mut self, shared: &Shared) -> Result<()> {
        if shared.row_log_suspect.swap(false, Ordering::SeqCst) {
            tracing::warn!(
                rare = "row log damaged",
                "the file `{FILE}` is damaged, missing or old, and will be rewritten"
            );
            self.is_damaged = true;
        }
        let index = shared.state.lock().index.clone();
        if self.rewrite.is_none() && !self.is_due(shared, index.summary.row_bytes) {
            return Ok(());
        }
        let copied = self.copy_piece(shared, &index);
        self.abandon_if_full(shared, copied)
    }

    fn is_due(&self, shared: &Shared, row_bytes: u64) -> bool {
        let slack = (shared.options.memtable_bytes / 8).max(8 * BLOCK_BYTES);
        let is_long = self.current.as_ref().is_some_and(|frames| frames.end > GROWTH_MAX * row_bytes + slack);
        let (draft, ballast) =
            (draft_bytes(row_bytes, &shared.options), shared.checkpoint_ballast(&shared.state.lock()));
        let wastes =
            |bytes| self.current.as_ref().is_some_and(|frames| frames.end > draft + slack.max(bytes));
        let space = shared.directory.space();
        let reserve = shared.options.reserve_bytes.min(space.total / 8);
        // It is eating the reserve. Or soon there would be no room for a draft, and then the file could only grow.
        let is_last_chance = space.free < reserve / 4 * 3 && wastes(reserve / 8)
            || shared.directory.room() < draft + ballast / 4 * 3 && wastes(0);
        (self.is_damaged || self.has_grown && (is_long || is_last_chance))
            && shared.directory.room() > row_bytes
    }

    fn copy_piece(&mut self, shared: &Shared, index: &Snapshot) -> Result<()> {
        let Rewrite { mut frames, next } = match self.rewrite.take() {
            Some(rewrite) => rewrite,
            None => {
                shared.spend_draft_ballast()?;
                Rewrite { frames: begin_draft(&shared.directory, shared.identity)?, next: Vec::new() }
            }
        };
        let (boundary, dead_ranges) = (index.summary.boundary, index.summary.dead_ranges.clone());
        let mut frame = Checkpoint { start: boundary, end: boundary, dead_ranges }.encode();
        let limit = frame.len() + shared.options.memtable_bytes as usize;
        for row in index.view().scan(Span::new(&next, &[u8::MAX])) {
            let (key, value) = row?;
            if frame.len() > limit {
                frames.append(&shared.directory, &frame)?;
                self.rewrite = Some(Rewrite { frames, next: key.to_vec() });
                return Ok(());
            }
            put_change(&mut frame, (&key, Some(&value)));
        }
        frames.append(&shared.directory, &frame)?;
        install(&shared.directory, &frames)?;
        tracing::debug!(rare = "row log rewritten", bytes = frames.end);
        shared.row_log_bytes.store(frames.end, Ordering::Relaxed);
        *self = Self { current: Some(frames), ..Self::default() };
        shared.trim_ballast();
        Ok(())
    }

    fn abandon_if_full(&mut self, shared: &Shared, outcome: Result<()>) -> Result<()> {
        let Err(Error::Full) = outcome else { return outcome };
        tracing::warn!("no room to rewrite the file `{FILE}`; the next checkpoint will try again");
        self.rewrite = None;
        shared.directory.remove(DRAFT)
    }
}

/// Whether a draft may have taken the room that a checkpoint of so many bytes needs. Only the draft can be tried again.
fn is_in_the_way(shared: &Shared, frame_bytes: u64) -> bool {
    shared.directory.measure();
    let ballast = shared.checkpoint_ballast(&shared.state.lock());
    shared.directory.room() < (frame_bytes * ROW_FACTOR).min(ballast / 4)
}

fn begin_draft(directory: &Directory, identity: Identity) -> Result<FrameFile> {
    directory.remove(DRAFT)?;
    FrameFile::open(directory, DRAFT, identity)
}

fn install(directory: &Directory, draft: &FrameFile) -> Result<()> {
    draft.file.sync().map_err(Error::failed_sync)?;
    directory.rename(DRAFT, FILE)?;
    directory.sync()
}
