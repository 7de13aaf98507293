//! Whole blocks, and reading them from a disk that may have bad sectors.

use std::ops::Range;

use bytes::Bytes;
use cue::Cue;
use host::{BLOCK, DiskFile};

use crate::disk::aligned::AlignedBuffer;
use crate::error::{Error, Result};

pub(crate) const BLOCK_BYTES: u64 = BLOCK as u64;
/// A read that meets more unreadable blocks than this fails: the disk is at fault, and not a sector.
const UNREADABLE_MAX: usize = 16;

pub(crate) fn block_floor(offset: u64) -> u64 {
    offset - offset % BLOCK_BYTES
}

pub(crate) fn block_ceiling(offset: u64) -> u64 {
    offset.next_multiple_of(BLOCK_BYTES)
}

/// Reads any range of a file, with zeros in place of unreadable blocks and of all beyond the file's end, so that the
/// caller's checksums treat every kind of damage alike. Also returns the offsets of the unreadable blocks.
pub(crate) fn read_or_zeros(file: &dyn DiskFile, name: &str, range: Range<u64>) -> Result<(Bytes, Vec<u64>)> {
    let (start, mut buffer) = (block_floor(range.start), AlignedBuffer::default());
    let bytes = buffer.get((block_ceiling(range.end) - start) as usize);
    let read = |offset, out: &mut [u8]| file.read_at(offset, out).map(|length| out[length..].fill(0));
    let mut unreadable = Vec::new();
    if let Err(error) = read(start, bytes) {
        tracing::debug!(%error, name, ?range, "reading block by block");
        for (offset, block) in (start..).step_by(BLOCK).zip(bytes.chunks_mut(BLOCK)) {
            let Err(error) = read(offset, block) else { continue };
            if unreadable.len() == UNREADABLE_MAX {
                let problem =
                    format!("more than {UNREADABLE_MAX} blocks of `{name}` cannot be read: {error}");
                return Err(Error::Unreadable(problem));
            }
            tracing::warn!(
                rare = Cue::UnreadableBlock.text(),
                "cannot read `{name}` at offset {offset}: {error}"
            );
            block.fill(0);
            unreadable.push(offset);
        }
    }
    let wanted = (range.start - start) as usize..(range.end - start) as usize;
    Ok((buffer.into_bytes().slice(wanted), unreadable))
}
