//! Stamped blocks that are written ahead of a run of small batches.
//!
//! A sync that must also record a file's new length and blocks takes two or three times the disk's operations. Large
//! batches hardly notice, and would pay for every byte twice, so they get none. They go only beyond the last batch.

use host::{BLOCK, DiskFile};

use crate::error::{Error, Result};
use crate::state::Shared;
use crate::wal::batch::Outline;
use crate::wal::buffer::BatchBuffer;
use crate::wal::segments::Position;
use crate::wal::stamps;

/// Blocks are laid for about this many batches at once. A write waits for most of a group, so few commits may be slow.
const BATCHES_AHEAD: u64 = 32;
/// A batch is small if that many fit in [`crate::Options::prealloc_bytes`], or if it is no longer than this.
const ALWAYS_SMALL: u64 = 4 * BLOCK as u64;
/// After this many small batches, more are expected. A large one cancels a few of them.
const RUN: u32 = 16;
const CANCELLED_BY_LARGE: u32 = 4;

#[derive(Default)]
pub(crate) struct Prealloc {
    end: Position,
    small_batches: u32,
    /// A moving average of the batches' lengths.
    usual_length: u64,
    /// Zeros, but for the stamps.
    pub buffer: BatchBuffer,
}

impl Prealloc {
    fn note(&mut self, length: u64, prealloc_bytes: u64) {
        self.usual_length = (3 * self.usual_length + length) / 4;
        self.small_batches = match length <= ALWAYS_SMALL.max(prealloc_bytes / BATCHES_AHEAD) {
            true => (self.small_batches + 1).min(2 * RUN),
            false => self.small_batches.saturating_sub(CANCELLED_BY_LARGE),
        };
    }

    /// Lays more after a batch that has used it up. The batch's own sync covers it. Returns how far the log is written.
    pub(crate) fn extend(
        &mut self,
        shared: &Shared,
        file: &dyn DiskFile,
        batch: &Outline,
    ) -> Result<Position> {
        let (start, options) = (batch.segment().at(batch.parity().end), &shared.options);
        self.note(batch.length(), options.prealloc_bytes);
        let has_room = shared.directory.space().free > options.reserve_bytes + options.prealloc_bytes;
        if self.small_batches < RUN || start < self.end || batch.ends_segment || !has_room {
            return Ok(start.max(self.end));
        }
        let length = options.prealloc_bytes.min(BATCHES_AHEAD * self.usual_length.max(ALWAYS_SMALL / 2));
        let length =
            length.min(options.segment_bytes.saturating_sub(start.offset)).next_multiple_of(BLOCK as u64);
        let blocks = self.buffer.get(length as usize);
        stamps::apply(blocks, shared.identity, start, batch.end().lsn);
        match file.write_at(start.offset, blocks).map_err(Error::from) {
            Err(Error::Full) => tracing::debug!("no room to write ahead of the log"),
            written => self.end = written.map(|()| start.segment.at(start.offset + length))?,
        }
        Ok(start.max(self.end))
    }
}
