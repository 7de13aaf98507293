//! Opening an engine: the root of the index, and then the log from the last checkpoint on.
//!
//! Opening first reads, and changes the log and the index only once it knows that it will succeed. So a directory that is
//! refused is right again when its files have been put back. Opening ends with a checkpoint, because a batch that was
//! replayed may have only one sound copy left. Only a disk with no room for that puts it off (`starved`).

use std::path::Path;
use std::sync::Arc;

use cue::Cue;
use host::{Access, Host};

use crate::disk::anchor::OldCopy;
use crate::disk::blocks::block_ceiling;
use crate::disk::directory::{Directory, INCOMPLETE, INDEX_SUSPECT};
use crate::disk::format;
use crate::error::{Error, Result};
use crate::index::checkpoint;
use crate::index::memtable::Memtable;
use crate::index::span::Span;
use crate::index::writer::IndexWriter;
use crate::options::Options;
use crate::state::{Shared, State};
use crate::upgrade::{self, Report};
use crate::wal::batch::HEADER_BYTES;
use crate::wal::commit::Writer;
use crate::wal::gc;
use crate::wal::ids::{Boundary, Identity};
use crate::wal::receipts::Receipts;
use crate::wal::replay::{self, Replayed};
use crate::wal::salvage::{OnLoss, set_rest_aside, write_repair};
use crate::wal::segments::{SegmentId, Segments};

/// Whether opening checkpoints what it has replayed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Room {
    Enough,
    /// An attempt has found none. See [`crate::space::starved`].
    Starved,
}

pub(crate) fn open(
    host: &Host,
    path: &Path,
    options: &Options,
    on_loss: OnLoss,
    report: &Report,
) -> Result<Shared> {
    let load = |room| {
        // A failure is final for a `Directory`.
        let directory = Directory::open(host, path)?;
        directory.keep_ballast_for_log(options.log_ballast_bytes());
        let identity = format::establish(&directory, Identity(host.random()))?;
        // After a kill, names that we are about to rely on may be only in a cache.
        directory.sync()?;
        upgrade::run(&directory, identity, options, on_loss, report)?;
        load(host, &directory, identity, options, on_loss, room)
    };
    match load(Room::Enough) {
        Err(Error::Full) => {
            tracing::warn!(dir = %path.display(), "the disk is full; opening without a checkpoint, so that files can be deleted");
            load(Room::Starved)
        }
        loaded => loaded,
    }
}

fn load(
    host: &Host,
    directory: &Arc<Directory>,
    identity: Identity,
    options: &Options,
    on_loss: OnLoss,
    room: Room,
) -> Result<Shared> {
    let segments = Segments::find(directory.clone())?;
    if segments.list() == [SegmentId::default()] && format::is_unused(directory)? {
        let mut empty = IndexWriter::draft(directory, identity, options)?;
        empty.commit(&Memtable::default(), Boundary::default(), Default::default())?;
        empty.install()?;
    }
    let (writer, is_confirmed) = IndexWriter::open(directory, identity, options)?;
    let (index, is_suspect) = (writer.latest().clone(), directory.has(INDEX_SUSPECT)?);
    if is_suspect {
        index.view().scan(Span::new(&[], &[u8::MAX])).try_for_each(|row| row.map(drop))?;
    }

    let log =
        replay::replay(&segments, identity, index.summary.boundary, Receipts::last(directory, identity)?)?;
    let is_next_lost = log.is_loss_accepted(on_loss, is_confirmed)?;
    let Replayed { changes, end, repair, .. } = log;
    let old_copy = options.anchors.as_ref().and_then(|anchors| anchors.judge(directory, identity, end.lsn));
    if let Some(old_copy) = old_copy.filter(|_| !is_next_lost) {
        tracing::warn!(rare = Cue::OldCopyNoticed.text(), "the directory has gone back in time: {old_copy}");
        if on_loss == OnLoss::Refuse || on_loss == OnLoss::Salvage && old_copy == OldCopy::Unanchored {
            return Err(old_copy.into());
        }
        directory.file(INCOMPLETE, Access::Cached)?;
        directory.sync()?;
    }
    let state = State { is_starved: room == Room::Starved, ..State::new(index, changes, end) };
    let first = if is_suspect { SegmentId::default() } else { gc::first_recent(end.next.segment) };
    gc::check_blobs_exist(state.view(), &segments, first..end.next.segment.next())?;

    directory.remove(INDEX_SUSPECT)?;
    if let Some(repair) = repair {
        write_repair(directory, &segments, repair)?;
    }
    if is_next_lost {
        set_rest_aside(directory, &segments, end.next)?;
    }
    let shared =
        Shared::new(host.clone(), options.clone(), identity, directory.clone(), segments, state, writer)?;
    resume(&shared, end)?;
    crate::anchoring::begin(&shared);
    Ok(shared)
}

/// Makes all that was replayed durable twice over, and readies the log for its next batch.
fn resume(shared: &Shared, end: Boundary) -> Result<()> {
    let file = shared.segments.writer(end.next.segment)?;
    // A tear may have taken the last batch's second copy with the file's length, which must not seem cut short later.
    if file.length()? < end.next.offset {
        file.set_length(block_ceiling(end.next.offset))?;
    }
    shared.segments.sync_last(end.next.segment)?;
    shared.indexing.lock().resume()?;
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
    Writer::new(shared)?.resume(shared)?;
    match format::mend(&shared.directory, shared.identity) {
        Err(Error::Full) if is_starved => tracing::warn!("no room to mend a copy of the file `format`"),
        mended => mended?,
    }
    shared.trim_ballast();
    Ok(())
}
