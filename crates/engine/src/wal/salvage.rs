//! The writes with which opening acts on damage to the log.

use cue::Cue;
use host::Access;

use crate::disk::aligned::AlignedBuffer;
use crate::disk::blocks::{BLOCK_BYTES, block_ceiling, block_floor, read_or_zeros};
use crate::disk::directory::{Directory, INCOMPLETE};
use crate::disk::format;
use crate::error::{Error, Result};
use crate::wal::replay::{self, Repair, Replayed};
use crate::wal::segments::{Position, Segments};

/// What to do about a durable batch of which neither copy is left, and about an old copy of the whole directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OnLoss {
    Refuse,
    /// Open with the batches before it, and set the rest of the log aside. Refuse a copy with no anchor, which may have lost nothing.
    Salvage,
    /// The same, but take such a copy for old.
    SalvageUnanchored,
}

impl Replayed {
    /// Whether the engine goes on without a batch that was durable. Fails if it must not. `is_confirmed` says that the
    /// tables are no old copy, for the log after one of those may have been swept.
    pub(crate) fn is_loss_accepted(&self, on_loss: OnLoss, is_confirmed: bool) -> Result<bool> {
        let Position { segment, offset } = self.end.next;
        if self.is_next_lost && (on_loss == OnLoss::Refuse || !is_confirmed) {
            return Err(segment.corrupt(&format!("has lost the batch at offset {offset}")));
        }
        // An owner that cannot go on from a loss takes this for a disk that has gone back, which it allows for at any start.
        Ok(self.is_next_lost || self.is_next_rotten && on_loss != OnLoss::Refuse)
    }
}

/// Rewrites a block of the last batch. The caller syncs it.
pub(crate) fn write_repair(
    directory: &Directory,
    segments: &Segments,
    Repair { at, bytes }: Repair,
) -> Result<()> {
    let (name, file, start) = (at.segment.name(), segments.writer(at.segment)?, block_floor(at.offset));
    tracing::warn!(
        rare = Cue::LastBatchRepaired.text(),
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
pub(crate) fn set_rest_aside(directory: &Directory, segments: &Segments, end: Position) -> Result<()> {
    let mut rest = segments.list();
    rest.retain(|&segment| segment >= end.segment);
    let prefix = format::prefix_for(directory, &Vec::from_iter(rest.iter().map(|segment| segment.name())))?;
    let (name, source) = (end.segment.name(), segments.reader(end.segment)?);
    tracing::error!(
        rare = Cue::LogSalvaged.text(),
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
