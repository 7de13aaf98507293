//! Stamped blocks that are written ahead of a run of small batches.
//!
//! A sync that must also record a file's new length and blocks takes twice as long as one that need not. Large
//! batches hardly notice, and would pay for every byte twice, so they get none. They go only beyond the last batch.

use host::{BLOCK, DiskFile};

use crate::disk::aligned::AlignedBuffer;
use crate::error::{Error, Result};
use crate::state::Shared;
use crate::wal::batch::Outline;
use crate::wal::segments::Position;
use crate::wal::stamps;

const SMALL_BATCH: u64 = 4 * BLOCK as u64;
/// After this many small batches in a row, more are expected.
const RUN: u32 = 16;

#[derive(Default)]
pub(crate) struct Prealloc {
    end: Position,
    small_batches: u32,
}

impl Prealloc {
    /// Lays more after a batch that has used it up. The batch's own sync covers it. Returns how far the log is written.
    pub(crate) fn extend(
        &mut self,
        shared: &Shared,
        file: &dyn DiskFile,
        batch: &Outline,
    ) -> Result<Position> {
        let is_small = batch.length() <= SMALL_BATCH;
        self.small_batches = if is_small { self.small_batches.saturating_add(1) } else { 0 };
        let (start, options) = (batch.segment().at(batch.parity().end), &shared.options);
        let has_room = shared.directory.space().free > options.reserve_bytes + options.prealloc_bytes;
        if self.small_batches < RUN || start < self.end || batch.ends_segment || !has_room {
            return Ok(start.max(self.end));
        }
        let length = options.prealloc_bytes.min(options.segment_bytes.saturating_sub(start.offset));
        let length = length.next_multiple_of(BLOCK as u64);
        let mut memory = AlignedBuffer::default();
        let blocks = memory.get(length as usize);
        stamps::apply(blocks, shared.identity, start, batch.end().lsn);
        match file.write_at(start.offset, blocks).map_err(Error::from) {
            Err(Error::Full) => tracing::debug!("no room to write ahead of the log"),
            written => self.end = written.map(|()| start.segment.at(start.offset + length))?,
        }
        Ok(start.max(self.end))
    }
}
