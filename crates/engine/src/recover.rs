//! Opening an engine: the index, or a new one from the row log; then the log from the last checkpoint on.
//!
//! Opening first reads, and changes the log and the row log only once it knows that it will succeed. So a directory that is
//! refused is right again when its files have been put back. Opening ends with a checkpoint, because a batch that was
//! replayed may have only one sound copy left. Only a disk with no room for that puts it off (`starved`).

use std::path::Path;
use std::sync::Arc;

use host::{Access, Host};

use crate::disk::aligned::AlignedBuffer;
use crate::disk::blocks::{BLOCK_BYTES, block_ceiling, block_floor, read_or_zeros};
use crate::disk::directory::{Directory, INDEX_SUSPECT};
use crate::disk::{anchor, format};
use crate::error::{Error, Result};
use crate::index::btree;
use crate::index::btree::{Index, Snapshot};
use crate::index::checkpoint;
use crate::index::row_log;
use crate::index::row_log::{Found, RowLog};
use crate::index::scan::Span;
use crate::options::Options;
use crate::state::{Shared, State};
use crate::tables::BLOBS;
use crate::wal::batch::{Boundary, HEADER_BYTES, Identity};
use crate::wal::commit::Writer;
use crate::wal::gc;
use crate::wal::receipts::Receipts;
use crate::wal::replay;
use crate::wal::replay::{Repair, Replayed};
use crate::wal::segments::{Position, SegmentId, Segments};

/// While this empty file exists, the engine has lost durable changes, and its owner has not yet acted on that.
pub(crate) const INCOMPLETE: &str = "incomplete";

/// What to do about a durable batch of which neither copy is left, and about an old copy of the whole directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OnLoss {
    Refuse,
    /// Open with the batches before it, and set the rest of the log aside.
    Salvage,
}

/// Whether opening checkpoints what it has replayed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Room {
    Enough,
    /// An attempt has found none. See [`crate::space::starved`].
    Starved,
}

pub(crate) fn open(host: &Host, path: &Path, options: &Options, on_loss: OnLoss) -> Result<Shared> {
    let (mut room, mut may_rebuild) = (Room::Enough, true);
    loop {
        // A failure is final for a `Directory`.
        let directory = Directory::open(host, path)?;
        directory.keep_ballast_for_log(options.log_ballast_bytes());
        match load(host, &directory, options, on_loss, room) {
            Err(error) if may_rebuild && directory.request_rebuild() => {
                tracing::warn!(dir = %path.display(), "the index cannot be used: {error}");
                may_rebuild = false;
            }
            Err(Error::Full) if room == Room::Enough => {
                tracing::warn!(dir = %path.display(), "the disk is full; opening without a checkpoint, so that files can be deleted");
                room = Room::Starved;
            }
            loaded => return loaded,
        }
        directory.release();
    }
}

fn load(
    host: &Host,
    directory: &Arc<Directory>,
    options: &Options,
    on_loss: OnLoss,
    room: Room,
) -> Result<Shared> {
    let identity = format::establish(directory, Identity(host.random()))?;
    if *directory.stage.lock() != format::Stage::Current && options.upgrade.is_none() {
        return Err(Error::OtherFormat { found: format::PREVIOUS_DISK_VERSION });
    }
    // After a kill, names that we are about to rely on may be only in a cache.
    directory.sync()?;
    let segments = Segments::find(directory.clone())?;
    if !segments.list().is_empty() && format::is_unused(directory)? {
        Found::create(directory, identity)?;
    }
    let mut rows = Found::open(directory, identity)?;
    let (index, origin) = load_index(directory, identity, options, rows.as_mut(), room)?;
    let rows = rows.filter(|rows| rows.last.end == index.summary.boundary);

    let Replayed { changes, end, is_next_lost, is_next_rotten, repair } =
        replay::replay(&segments, identity, index.summary.boundary, Receipts::last(directory, identity)?)?;
    // Without the row log's word for it, the index may be an old copy, and the gap in the log may have been swept.
    if is_next_lost && (on_loss == OnLoss::Refuse || rows.is_none()) {
        return Err(end.next.segment.corrupt(&format!("has lost the batch at offset {}", end.next.offset)));
    }
    // An owner that cannot go on from a loss takes this for a disk that has gone back, which it allows for at any start.
    let is_next_lost = is_next_lost || is_next_rotten && on_loss == OnLoss::Salvage;
    let old_copy = options.anchors.as_ref().and_then(|anchors| anchors.judge(directory, identity, end.lsn));
    if let Some(old_copy) = old_copy.filter(|_| !is_next_lost) {
        tracing::warn!(rare = "old copy noticed", "the directory has gone back in time: {old_copy}");
        if on_loss == OnLoss::Refuse {
            return Err(old_copy.into());
        }
        directory.file(INCOMPLETE, Access::Cached)?;
        directory.sync()?;
    }
    let state = State { is_starved: room == Room::Starved, ..State::new(index, changes, end) };
    check_blobs_exist(&state, &segments)?;

    if origin == Origin::Rebuilt {
        directory.rename(btree::DRAFT, btree::FILE)?;
        directory.sync()?;
    }
    directory.remove(INDEX_SUSPECT)?;
    if let Some(repair) = repair {
        write_repair(directory, &segments, repair)?;
    }
    if is_next_lost {
        set_rest_aside(directory, &segments, end.next)?;
    }
    let shared = Shared::new(host.clone(), options.clone(), identity, directory.clone(), segments, state);
    resume(&shared, rows, end).map_err(|error| match error {
        Error::Io(error) if origin == Origin::BeyondRebuilding => {
            Error::Unreadable(format!("the index fails again, and cannot be rebuilt: {error}"))
        }
        error => error,
    })?;
    if *directory.stage.lock() == format::Stage::Current {
        anchor::begin(&shared);
    }
    Ok(shared)
}

/// Where the index that is in use came from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// It is the old one. If it fails, it can be rebuilt, at least once there is room.
    Kept,
    /// It is a new one, and is still called [`btree::DRAFT`].
    Rebuilt,
    /// It is the old one, which has failed before, and the row log is damaged too.
    BeyondRebuilding,
}

/// The index as of the last checkpoint.
fn load_index(
    directory: &Arc<Directory>,
    identity: Identity,
    options: &Options,
    mut rows: Option<&mut Found>,
    room: Room,
) -> Result<(Snapshot, Origin)> {
    let open = || Index::open(directory, identity, options.cache_bytes);
    let (exists, is_suspect) = (directory.has(btree::FILE)?, directory.has(INDEX_SUSPECT)?);
    if exists && !is_suspect {
        let index = open()?;
        let indexed = index.summary.boundary;
        if let Some(rows) = rows.as_mut().filter(|rows| room == Room::Starved && rows.last.start == indexed) {
            rows.forget_unindexed();
        }
        match &rows {
            Some(Found { last, .. }) if last.end == indexed => return Ok((index, Origin::Kept)),
            // A crash came between the two halves of a checkpoint.
            Some(Found { last, last_changes, .. }) if last.start == indexed => {
                return Ok((index.absorb(last_changes, last.end, last.dead_ranges.clone())?, Origin::Kept));
            }
            Some(Found { last, .. }) if last.end.lsn >= indexed.lsn => {
                tracing::warn!("the index is an old copy")
            }
            _ => return Ok((index, Origin::Kept)),
        }
    }
    let no_rows = || Error::Corrupt(format!("the file `{}` is missing or damaged", row_log::FILE));
    match rows.ok_or_else(no_rows).and_then(|rows| rebuild(directory, identity, options, rows)) {
        Ok(index) => Ok((index, Origin::Rebuilt)),
        // The index may have been blamed for a failure that has passed.
        Err(error @ (Error::Corrupt(_) | Error::Unreadable(_) | Error::Full)) if exists && is_suspect => {
            tracing::warn!("cannot rebuild the index: {error}");
            let origin = if matches!(error, Error::Full) { Origin::Kept } else { Origin::BeyondRebuilding };
            open()
                .and_then(read_through)
                .map(|index| (index, origin))
                .map_err(|cause| both_failed(&cause, error))
        }
        Err(error) => directory.remove(btree::DRAFT).and(Err(both_failed(&"it is missing or old", error))),
    }
}

fn both_failed(index: &dyn std::fmt::Display, rebuilding: Error) -> Error {
    match rebuilding {
        Error::Corrupt(problem) => {
            Error::Corrupt(format!("{problem}, and the index cannot be used ({index})"))
        }
        other => other,
    }
}

fn read_through(index: Snapshot) -> Result<Snapshot> {
    index.view().scan(Span::new(&[], &[u8::MAX])).try_for_each(|row| row.map(drop))?;
    Ok(index)
}

fn rebuild(
    directory: &Arc<Directory>,
    identity: Identity,
    options: &Options,
    rows: &mut Found,
) -> Result<Snapshot> {
    let index = rows.replay(Index::draft(directory, identity, options.cache_bytes)?, options)?;
    let mut blobs = BLOBS.rows(index.view(), BLOBS.span(..));
    let live_bytes = blobs.try_fold(0u64, |sum, row| row.map(|(_, length)| sum.saturating_add(length)))?;
    drop(blobs);
    if live_bytes != index.summary.boundary.live_bytes {
        return Err(Error::Corrupt(format!("the blobs in the file `{}` do not add up", row_log::FILE)));
    }
    if index.summary.boundary != Boundary::default() {
        let row_bytes = index.summary.row_bytes;
        tracing::warn!(
            rare = "index rebuilt",
            row_bytes,
            "rebuilt the index from the file `{}`",
            row_log::FILE
        );
    }
    Ok(index)
}

/// Checks that no live blob lies in a segment that is missing, or beyond the end of one. A segment's length alone
/// says nothing, because a full one runs past `segment_bytes` by up to a batch.
fn check_blobs_exist(state: &State, segments: &Segments) -> Result<()> {
    let last_in = |range| BLOBS.rows(state.view(), BLOBS.span(range)).next_back().transpose();
    let mut expected = SegmentId::default();
    for segment in segments.list() {
        if expected < segment
            && let Some((blob, _)) = last_in(expected.at(0)..segment.at(0))?
        {
            return Err(blob.segment.corrupt("is missing"));
        }
        expected = segment.next();
        let length = segments.reader(segment)?.length()?;
        if last_in(segment.at(0)..expected.at(0))?.is_some_and(|(blob, bytes)| blob.offset + bytes > length) {
            return Err(segment.corrupt("is cut short"));
        }
    }
    Ok(())
}

/// Rewrites a block of the last batch. [`resume`] syncs it.
fn write_repair(directory: &Directory, segments: &Segments, Repair { at, bytes }: Repair) -> Result<()> {
    let (name, file, start) = (at.segment.name(), segments.writer(at.segment)?, block_floor(at.offset));
    tracing::warn!(
        rare = "last batch repaired",
        "repairing the block at offset {start} of `{name}` from parity"
    );
    let (found, _) = read_or_zeros(&*file, &name, start..start + BLOCK_BYTES)?;
    let mut buffer = AlignedBuffer::default();
    let block = buffer.get(found.len());
    block.copy_from_slice(&found);
    block[(at.offset - start) as usize..][..bytes.len()].copy_from_slice(&bytes);
    directory.with_room(|| file.write_at(start, block))
}

/// Keeps the log from `end` on under other names, so that the engine can go on from there.
fn set_rest_aside(directory: &Directory, segments: &Segments, end: Position) -> Result<()> {
    let mut rest = segments.list();
    rest.retain(|&segment| segment >= end.segment);
    let prefix = format::prefix_for(directory, &Vec::from_iter(rest.iter().map(|segment| segment.name())))?;
    let (name, source) = (end.segment.name(), segments.reader(end.segment)?);
    tracing::error!(
        rare = "log salvaged",
        "both copies of the batch at offset {} of `{name}` are damaged; going on without it and the changes after it, \
         whose bytes are kept as `{prefix}*`",
        end.offset
    );
    directory.file(INCOMPLETE, Access::Cached)?;
    let (copy, mut buffer) =
        (directory.file(&format!("{prefix}{name}"), Access::Direct)?, AlignedBuffer::default());
    for piece in replay::pieces(block_floor(end.offset)..block_ceiling(source.length()?)) {
        let (bytes, _) = read_or_zeros(&*source, &name, piece.clone())?;
        let blocks = buffer.get(bytes.len());
        blocks.copy_from_slice(&bytes);
        directory.with_room(|| copy.write_at(piece.start, blocks))?;
    }
    copy.sync().map_err(Error::failed_sync)?;
    directory.sync()?;
    rest[1..].iter().rev().try_for_each(|&segment| segments.set_aside(segment, &prefix))
}

/// Makes all that was replayed durable twice over, and readies the log for its next batch.
fn resume(shared: &Shared, rows: Option<Found>, end: Boundary) -> Result<()> {
    let file = shared.segments.writer(end.next.segment)?;
    // A tear may have taken the last batch's second copy with the file's length, which must not seem cut short later.
    if file.length()? < end.next.offset {
        file.set_length(block_ceiling(end.next.offset))?;
    }
    // After a kill, the last batch may be only in a cache. If it ended its segment, it lies in the one before.
    let tail = shared.segments.list().into_iter().rev().filter(|&segment| segment <= end.next.segment);
    for segment in tail.take(2) {
        shared.segments.writer(segment)?.sync().map_err(Error::failed_sync)?;
    }
    RowLog::start(shared, rows)?;
    // The checkpoint needs room, and if it fails the sweeper never starts.
    if shared.directory.space().free < shared.options.reserve_bytes {
        gc::finish(shared)?;
    }
    let is_starved = shared.state.lock().is_starved;
    if !is_starved {
        checkpoint::after_replay(shared)?;
    }
    // A torn tail goes for good, so that nothing of it can ever seem to follow a later batch.
    let kept = block_ceiling(end.next.offset + HEADER_BYTES);
    if file.length()? > kept {
        file.set_length(kept)?;
    }
    let mut writer = Writer::new(shared)?;
    writer.mark_end(shared)?;
    file.sync().map_err(Error::failed_sync)?;
    writer.receipts.reset(&shared.directory, end.lsn)?;
    match format::mend(&shared.directory, shared.identity) {
        Err(Error::Full) if is_starved => tracing::warn!("no room to mend a copy of the file `format`"),
        mended => mended?,
    }
    shared.trim_ballast();
    Ok(())
}
