//! The latest bytes of a stream whose program comes back to them, as netCDF and HDF5 do.
//!
//! Such a stream does not encode a write as it accepts it. It *keeps* the bytes in blocks, where later writes replace them and
//! [reads](super::reads) find them. A block is flushed when it is old, or memory is short, or the stream ends. From then on a write to
//! its bytes goes to the servers, so each byte is still flushed only once.
//!
//! A write may also leave a *gap* before it, which stays claimed. A gap that no write fills is released, but only once the stream has
//! ended and all its flushes have landed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use data::{AcceptTimes, Claim, Right};
use futures::{StreamExt, TryStreamExt, stream};
use host::Charge;
use layout::Layout;
use protocol::{Ranges, overlap};
use tokio::time::Instant;

use super::rooms::{RECORD_BYTES, Writer, record_at};

/// The most that one stream keeps.
const KEPT_BYTES_MAX: u64 = 128 << 20;
/// A stream keeps this many blocks even if the node keeps all that it may.
const BLOCKS_MIN: usize = 2;
/// Each gap costs a release and one more record, which a recall must wait for. A stream ends when it has this many.
const GAPS_MAX: usize = 4096;
/// How many of a block's records, or of its gaps, are stored at a time.
const PIPELINE: usize = 32;

/// How far beyond the frontier a write may begin.
pub(super) fn jump_max(layout: &Layout) -> u64 {
    layout.chunk_at(0).end.min(4 << 20)
}

/// Blocks that follow one another up to the stream's frontier.
#[derive(Default)]
pub(super) struct Kept(VecDeque<Block>);

/// What becomes one record, unless it has gaps.
pub(super) struct Block {
    claim: Arc<Claim>,
    /// The file offsets that it has when it is full.
    room: Range<u64>,
    /// From the start of its room up to the frontier, with zeros in the gaps.
    bytes: Vec<u8>,
    gaps: Ranges<u64>,
    began: Instant,
    accepted: AcceptTimes,
    /// For its fragments, which are larger than its bytes and replace them.
    charge: Charge,
    /// `None` if the node's streams kept all that they may when it began.
    leave: Option<Charge>,
}

/// The bytes of one block that no write has filled.
pub(super) struct Gaps {
    pub claim: Arc<Claim>,
    pub ranges: Vec<Range<u64>>,
}

impl Kept {
    /// Where its bytes begin, if it has any.
    pub fn start(&self) -> Option<u64> {
        self.0.front().map(|block| block.room.start)
    }

    /// The least right that the blocks' claims give to these bytes.
    pub fn right(&self, range: &Range<u64>) -> Right {
        self.parts(range).map(|(block, part)| block.claim.right(part.start)).fold(Right::Stands, Right::min)
    }

    /// The claims on its bytes in `range`, each with its share of them.
    pub fn claims_on(&self, range: &Range<u64>) -> impl Iterator<Item = (Arc<Claim>, Range<u64>)> {
        self.parts(range).map(|(block, part)| (block.claim.clone(), part))
    }

    /// Its bytes in `range`.
    pub fn read(&self, range: &Range<u64>) -> Vec<u8> {
        Vec::from_iter(self.parts(range).map(|(block, part)| &block.bytes[block.within(&part)])).concat()
    }

    fn parts(&self, range: &Range<u64>) -> impl Iterator<Item = (&Block, Range<u64>)> {
        let first = self.0.partition_point(|block| block.range().end <= range.start);
        self.0.range(first..).map_while(|block| Some((block, overlap(&block.range(), range)?)))
    }

    /// Adds the blocks that the bytes from the frontier up to `end` need. If memory is short it adds none, and returns false.
    pub fn extend(&mut self, writer: &Writer, claims: &VecDeque<Arc<Claim>>, wanted: Range<u64>) -> bool {
        let (mut start, mut blocks) = (self.0.back().map_or(wanted.start, |last| last.room.end), Vec::new());
        while start < wanted.end {
            let Some((claim, room, charge)) = record_at(writer, claims, start, RECORD_BYTES) else {
                return false;
            };
            let length = (room.end - room.start) as usize;
            start = room.end;
            blocks.push(Block {
                claim,
                room,
                bytes: Vec::with_capacity(length),
                gaps: Ranges::new(0..0),
                began: Instant::now(),
                accepted: AcceptTimes::default(),
                charge,
                leave: writer.memory.try_keep(length),
            });
        }
        self.0.extend(blocks);
        true
    }

    /// Takes a write for which [`Self::extend`] has made room.
    pub fn write(&mut self, offset: u64, bytes: &[u8], uptime: Duration) {
        let call = offset..offset + bytes.len() as u64;
        let is_behind = |block: &Block| block.room.end <= offset && block.range() == block.room;
        let first = self.0.partition_point(is_behind);
        for block in self.0.range_mut(first..).take_while(|block| block.room.start < call.end) {
            let skipped = block.range().end..offset.min(block.room.end);
            if !skipped.is_empty() {
                block.bytes.resize(block.within(&skipped).end, 0);
                block.gaps.add(skipped, usize::MAX);
            }
            let Some(part) = overlap(&block.room, &call) else { continue };
            let (new, place) = (&bytes[(part.start - offset) as usize..], block.within(&part));
            let (over, beyond) =
                new[..place.len()].split_at(place.len().min(block.bytes.len() - place.start));
            block.bytes[place.start..][..over.len()].copy_from_slice(over);
            block.bytes.extend_from_slice(beyond);
            block.gaps.take(&part);
            block.claim.note_accepted(part, uptime, &mut block.accepted);
        }
    }

    /// See [`Claim::confirm`].
    pub fn confirm(&self) {
        self.0.iter().for_each(|block| block.claim.confirm(&block.accepted));
    }

    /// Whether another gap would be too many.
    pub fn is_ragged(&self) -> bool {
        self.0.iter().map(|block| block.gaps.len()).sum::<usize>() >= GAPS_MAX
    }

    /// The oldest block, if the stream or the node keeps too much.
    pub fn take_excess(&mut self) -> Option<Block> {
        let (first, last) = self.0.front().zip(self.0.back())?;
        let is_too_much = last.room.end - first.room.start > KEPT_BYTES_MAX || last.leave.is_none();
        (is_too_much && self.0.len() > BLOCKS_MIN).then(|| self.0.pop_front())?
    }

    /// The oldest block, if it passes a test of its file offsets and its age.
    pub fn take_if(&mut self, is_due: impl Fn(Range<u64>, Duration) -> bool) -> Option<Block> {
        self.0.pop_front_if(|block| is_due(block.range(), block.began.elapsed()))
    }
}

impl Block {
    /// The file offsets of its bytes and its gaps.
    pub fn range(&self) -> Range<u64> {
        self.room.start..self.room.start + self.bytes.len() as u64
    }

    fn within(&self, range: &Range<u64>) -> Range<usize> {
        (range.start - self.room.start) as usize..(range.end - self.room.start) as usize
    }

    /// Returns its gaps, and the work of storing each run of bytes between them.
    pub fn flush(mut self) -> (Gaps, impl Future<Output = data::Result<()>> + Send) {
        let gaps = Gaps { claim: self.claim.clone(), ranges: self.gaps.take(&self.room) };
        let mut written = Ranges::new(self.range());
        gaps.ranges.iter().for_each(|gap| drop(written.take(gap)));
        let work = async move {
            let encode = |run: Range<u64>| {
                let mut filling = self.claim.begin_flush(run.clone());
                filling.push(&self.bytes[self.within(&run)]);
                filling
            };
            let fillings = Vec::from_iter(written.take(&self.room).into_iter().map(encode));
            let Self { claim, bytes, accepted, charge: _charge, leave, .. } = self;
            drop((bytes, leave));
            let flushes = Vec::from_iter(fillings.into_iter().map(|it| claim.flush(it, accepted.clone())));
            // One failure must not lose the other runs.
            let outcomes: Vec<_> = stream::iter(flushes).buffer_unordered(PIPELINE).collect().await;
            outcomes.into_iter().collect()
        };
        (gaps, work)
    }
}

impl Gaps {
    pub async fn release(&self) -> data::Result<()> {
        let releases = Vec::from_iter(self.ranges.iter().map(|gap| self.claim.release(gap.clone())));
        stream::iter(releases).buffer_unordered(PIPELINE).try_collect().await
    }
}
