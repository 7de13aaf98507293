//! Zeros that are written ahead of a run of small batches.
//!
//! A sync that must also record a file's new length and blocks takes twice as long as one that need not. Large
//! batches hardly notice, and would pay for every byte twice, so they get none. Zeros go only beyond the last batch.

use host::{BLOCK, DiskFile};

use crate::aligned::AlignedBuffer;
use crate::batch::Outline;
use crate::error::{Error, Result};
use crate::segments::Position;
use crate::state::Shared;

const SMALL_BATCH: u64 = 4 * BLOCK as u64;
/// After this many small batches in a row, more are expected.
const RUN: u32 = 16;

#[derive(Default)]
pub(crate) struct Runway {
    end: Position,
    small_batches: u32,
}

impl Runway {
    /// Lays more after a batch that has used it up. The batch's own sync covers it.
    pub(crate) fn extend(&mut self, shared: &Shared, file: &dyn DiskFile, batch: &Outline) -> Result<()> {
        let is_small = batch.length() <= crate::knob!("SMALL", SMALL_BATCH >> 10) << 10;
        self.small_batches = if is_small { self.small_batches.saturating_add(1) } else { 0 };
        let (start, options) = (batch.segment().at(batch.parity().end), &shared.options);
        let has_room = shared.directory.space().free > options.reserve_bytes + options.runway_bytes;
        if self.small_batches < RUN || start < self.end || batch.ends_segment || !has_room {
            return Ok(());
        }
        let length = (crate::knob!("RUNWAY", 256) << 10).min(options.segment_bytes.saturating_sub(start.offset));
        let length = length.next_multiple_of(BLOCK as u64);
        self.end = start.segment.at(start.offset + length);
        static ZEROS: std::sync::LazyLock<memmap2::MmapMut> = std::sync::LazyLock::new(|| { let m = memmap2::MmapMut::map_anon(4 << 20).unwrap(); _ = m.advise(memmap2::Advice::HugePage); m });
        let zeros = &ZEROS[..length as usize];
        match file.write_at(start.offset, zeros).map_err(Error::from) {
            Err(Error::Full) => tracing::debug!("no room for zeros ahead of the log"),
            written => written?,
        }
        Ok(())
    }
}
