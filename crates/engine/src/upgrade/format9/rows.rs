//! The file `rows`: the changes of each checkpoint in a frame, which survives the loss of any one of its blocks.
//!
//! ```text
//! frame: | block | block | ... | parity block |
//! block: | its place in the frame | the frame's length and checksum | part of the frame | checksum |
//! ```
//!
//! The parity block's part is the XOR of the others'. Any sound block says where its frame begins and ends. The
//! checksum also covers the engine's identity and the block's offset, so a block is valid nowhere else. The frame's own checksum
//! keeps a block of the file that this one replaced from passing for one of ours, in a copy that has parts of both.

use std::ops::Range;
use std::sync::Arc;

use host::{Access, BLOCK, DiskFile};
use serde::Deserialize;

use crate::disk::blocks::{BLOCK_BYTES, block_ceiling, read_or_zeros};
use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::key::Key;
use crate::wal::batch::{Change, take_change};
use crate::wal::dead_ranges::DeadRanges;
use crate::wal::ids::{Boundary, Identity, checksum};

const FILE: &str = "rows";
const LABEL: usize = 16;
const SUM: usize = 4;
const PART: usize = BLOCK - LABEL - SUM;

#[derive(Deserialize)]
pub(crate) struct Checkpoint {
    pub boundary: Boundary,
    pub dead_ranges: DeadRanges,
}

pub(super) struct Rows {
    file: Arc<dyn DiskFile>,
    identity: Identity,
    end: u64,
}

struct Frame {
    bytes: Vec<u8>,
    /// Where it lies in the file.
    extent: Range<u64>,
}

impl Frame {
    /// The checkpoint before it, its own, and the changes between them.
    fn decode(&self) -> Result<((Boundary, Checkpoint), &[u8])> {
        postcard::take_from_bytes(&self.bytes).map_err(|_| corrupt("has a malformed frame"))
    }
}

fn corrupt(problem: &str) -> Error {
    Error::Corrupt(format!("the file `{FILE}` {problem}, and the file `index` cannot be used"))
}

/// A block that has passed its checksum.
struct Block<'a> {
    frame_start: u64,
    frame_bytes: usize,
    frame_sum: u32,
    part: &'a [u8],
}

impl Rows {
    /// None if the file is missing, or has no frame of this engine's.
    pub(super) fn open(directory: &Directory, identity: Identity) -> Result<Option<(Self, Checkpoint)>> {
        if !directory.has(FILE)? {
            return Ok(None);
        }
        let file = directory.file(FILE, Access::Direct)?;
        let rows = Self { end: block_ceiling(file.length()?), file, identity };
        let Some(last) = rows.last()? else { return Ok(None) };
        Ok(Some((Self { end: last.extent.end, ..rows }, last.decode()?.0.1)))
    }

    pub(super) fn for_each(&self, take: &mut dyn FnMut(Change) -> Result<()>) -> Result<()> {
        let (mut offset, mut reached) = (0, None);
        while offset < self.end {
            let frame =
                self.read(offset)?.ok_or_else(|| corrupt(&format!("is damaged at offset {offset}")))?;
            let ((start, checkpoint), mut changes) = frame.decode()?;
            if reached.replace(checkpoint.boundary).is_some_and(|reached| reached != start) {
                return Err(corrupt(&format!("skips a checkpoint at offset {offset}")));
            }
            while !changes.is_empty() {
                take(take_change(&mut changes).ok_or_else(|| corrupt("has a malformed frame"))?)?;
            }
            offset = frame.extent.end;
        }
        Ok(())
    }

    /// The frame that begins at `start`, unless it has lost more than one block.
    fn read(&self, start: u64) -> Result<Option<Frame>> {
        let head = self.blocks(start..start + 2 * BLOCK_BYTES)?;
        let first = self.verify_each(start, &head).flatten().find(|block| block.frame_start == start);
        let Some(Block { frame_bytes, frame_sum, .. }) = first else { return Ok(None) };
        let extent = start..start + (frame_bytes.div_ceil(PART) as u64 + 1) * BLOCK_BYTES;
        if extent.end > self.end + BLOCK_BYTES {
            return Ok(None);
        }
        let (mut bytes, mut rest, mut lost) = (Vec::new(), [0; PART], Vec::new());
        for block in self.verify_each(start, &self.blocks(extent.clone())?) {
            match block.filter(|block| {
                (block.frame_start, block.frame_bytes, block.frame_sum) == (start, frame_bytes, frame_sum)
            }) {
                Some(block) => {
                    xor(&mut rest, block.part);
                    bytes.extend_from_slice(block.part);
                }
                None => {
                    lost.push(bytes.len());
                    bytes.extend([0; PART]);
                }
            }
        }
        match lost[..] {
            [] => {}
            [at] => bytes[at..at + PART].copy_from_slice(&rest),
            _ => return Ok(None),
        }
        bytes.truncate(frame_bytes);
        Ok(Some(Frame { bytes, extent }))
    }

    /// The last frame that can be read.
    fn last(&self) -> Result<Option<Frame>> {
        let mut end = self.end;
        while let Some(offset) = end.checked_sub(BLOCK_BYTES) {
            end = match self.verify(offset, &self.blocks(offset..end)?) {
                Some(Block { frame_start, .. }) => match self.read(frame_start)? {
                    Some(frame) => return Ok(Some(frame)),
                    None => frame_start,
                },
                None => offset,
            };
        }
        Ok(None)
    }

    fn blocks(&self, range: Range<u64>) -> Result<bytes::Bytes> {
        Ok(read_or_zeros(&*self.file, FILE, range)?.0)
    }

    fn verify_each<'a>(&self, start: u64, blocks: &'a [u8]) -> impl Iterator<Item = Option<Block<'a>>> {
        (start..).step_by(BLOCK).zip(blocks.chunks(BLOCK)).map(|(offset, block)| self.verify(offset, block))
    }

    fn verify<'a>(&self, offset: u64, block: &'a [u8]) -> Option<Block<'a>> {
        let (mut body, _) = block.split_last_chunk().filter(|(body, sum)| **sum == self.sum(offset, body))?;
        let (place, frame_bytes, frame_sum) =
            <(u32, u64, u32)>::decode(&mut body).filter(|label| (1..1 << 48).contains(&label.1))?;
        let frame_start = offset.checked_sub(u64::from(place) * BLOCK_BYTES)?;
        Some(Block { frame_start, frame_bytes: frame_bytes as usize, frame_sum, part: body })
    }

    fn sum(&self, offset: u64, body: &[u8]) -> [u8; SUM] {
        (checksum(body) ^ checksum(&(self.identity.0 ^ offset).to_be_bytes())).to_be_bytes()
    }
}

fn xor(sum: &mut [u8], part: &[u8]) {
    sum.iter_mut().zip(part).for_each(|(sum, byte)| *sum ^= byte);
}
