//! An append-only file of frames, each of which survives the loss of any one of its blocks.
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

use crate::disk::aligned::AlignedBuffer;
use crate::disk::blocks::{BLOCK_BYTES, block_ceiling, read_or_zeros};
use crate::disk::directory::Directory;
use crate::error::Result;
use crate::index::row_log;
use crate::key::Key;
use crate::wal::batch::{Identity, checksum, fill};

const LABEL: usize = 16;
const SUM: usize = 4;
const PART: usize = BLOCK - LABEL - SUM;
/// How much is read or written at once.
const BLOCKS_PER_CALL: usize = 256;
const CALL_BYTES: u64 = (BLOCKS_PER_CALL * BLOCK) as u64;

#[derive(Clone)]
pub(crate) struct FrameFile {
    pub file: Arc<dyn DiskFile>,
    identity: Identity,
    /// Where the next frame goes.
    pub end: u64,
}

pub(crate) struct Frame {
    pub bytes: Vec<u8>,
    /// Where it lies in the file.
    pub extent: Range<u64>,
    /// Whether every block was sound, so that it can still afford to lose one.
    pub is_intact: bool,
}

/// A block that has passed its checksum.
struct Block<'a> {
    frame_start: u64,
    frame_bytes: usize,
    frame_sum: u32,
    part: &'a [u8],
}

impl FrameFile {
    pub(crate) fn open(directory: &Directory, name: &str, identity: Identity) -> Result<Self> {
        let file = directory.file(name, Access::Direct)?;
        Ok(Self { end: block_ceiling(file.length()?), file, identity })
    }

    /// Writes a frame, without a sync.
    pub(crate) fn append(&mut self, directory: &Directory, frame: &[u8]) -> Result<()> {
        assert!(!frame.is_empty());
        let (mut parity, frame_sum) = ([0; PART], checksum(frame).to_be_bytes());
        frame.chunks(PART).for_each(|part| xor(&mut parity, part));
        let parts: Vec<_> = (0u32..).zip(frame.chunks(PART).chain([&parity[..]])).collect();
        let mut buffer = AlignedBuffer::default();
        for parts in parts.chunks(BLOCKS_PER_CALL) {
            let blocks = buffer.get(parts.len() * BLOCK);
            let offsets = (self.end..).step_by(BLOCK);
            for ((block, offset), (place, part)) in blocks.chunks_mut(BLOCK).zip(offsets).zip(parts) {
                let (body, sum) = block.split_at_mut(BLOCK - SUM);
                fill(body, &[&place.to_be_bytes(), &(frame.len() as u64).to_be_bytes(), &frame_sum, part]);
                sum.copy_from_slice(&self.sum(offset, body));
            }
            directory.check()?;
            directory.with_room(|| self.file.write_at(self.end, blocks))?;
            self.end += blocks.len() as u64;
        }
        Ok(())
    }

    /// The frame that begins at `start`, unless it has lost more than one block.
    pub(crate) fn read(&self, start: u64) -> Result<Option<Frame>> {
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
        Ok(Some(Frame { bytes, extent, is_intact: lost.is_empty() }))
    }

    /// The last frame that can be read.
    pub(crate) fn last(&self) -> Result<Option<Frame>> {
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

    /// Checks some blocks from `start` on. Returns where to go on from, or nothing if one is damaged.
    pub(crate) fn check(&self, start: u64) -> Result<Option<u64>> {
        let end = self.end.min(start + CALL_BYTES);
        Ok(self.verify_each(start, &self.blocks(start..end)?).all(|block| block.is_some()).then_some(end))
    }

    fn blocks(&self, range: Range<u64>) -> Result<bytes::Bytes> {
        Ok(read_or_zeros(&*self.file, row_log::FILE, range)?.0)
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
