//! Decides which blocks are worth fetching into the cache. It is all for speed.
//!
//! A miss adds to its block's *heat* about what it costs to read past the cache, and the block is fetched once that reaches its
//! length. So a small file is fetched whole at its first read, and a block of a large one at its third small read, or later on a slow link. A lone read in a
//! huge file costs no more than with no cache.
//!
//! Three kinds of read add no heat, and are left to read-ahead: a strided reader's first pass, and sequential or large reads in a
//! file that is too big to keep. So a restart neither pays for the cache nor empties it. In a smaller file, a slab that is read in
//! small calls is fetched only at its second pass.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::pattern::{Manner, Sweep};
use super::store::{CachedFile, Extents, Part};
use crate::File;

/// The most blocks that are fetched ahead of a sweep, and the most in one fetch.
const AHEAD_MAX: u64 = 16;
const FETCH_MAX: u64 = 4;
/// A sweep that began inside the file fetches ahead this fraction of its length, because that is wasted when it ends.
const AHEAD_DIVISOR: u64 = 4;
/// A file with no more blocks than this is too cheap to fetch for its slabs to matter.
const SLABBED_FILE_BLOCKS_MIN: u64 = 4;

/// One call.
pub(super) struct Read<'a> {
    pub file: &'a File,
    pub cached: &'a Arc<CachedFile>,
    /// Its descriptor.
    pub reader: u64,
    /// It is cut off at the end of the file, if it `passes_end`.
    pub range: Range<u64>,
    pub manner: Manner,
    pub passes_end: bool,
    pub has_term: bool,
}

impl Read<'_> {
    /// Its bytes, if they lie in one extent that has arrived.
    pub(super) fn take_if_ready(&self) -> Option<Bytes> {
        (!self.is_long_stream()).then(|| self.cached.extents().take_if_ready(&self.range, self.reader))?
    }

    /// The extents that hold it, if they are in the cache or worth fetching.
    pub(super) fn take_or_fetch(&self) -> Option<Vec<Part>> {
        let sizes = self.cached.sizes();
        // With no term, each read costs a lookup anyway, which is most of a small read's cost.
        let is_too_small = !self.has_term && self.len() < sizes.confirmed_call_min;
        if is_too_small || self.range.is_empty() || self.is_long_stream() {
            return None;
        }
        let mut extents = self.cached.extents();
        let missing = Vec::from_iter(self.blocks(self.range.clone()).filter(|it| !extents.has(it.start)));
        if !missing.is_empty() {
            if self.is_left_to_read_ahead() {
                return None;
            }
            let cold = missing.iter().filter(|block| !self.heat(&mut extents, block)).count();
            if cold > 0 && (self.ahead_of().is_none() || self.needs_second_reader() || self.is_in_slab()) {
                return None;
            }
        }
        let first_new = extents.clock();
        self.join(missing, u64::MAX)
            .into_iter()
            .for_each(|range| extents.fetch(self.file, range, self.reader));
        extents.take(&self.range, self.reader, first_new)
    }

    /// Keeps the blocks in front of a sweep on their way.
    pub(super) fn fetch_ahead(&self) {
        let Some((sweep, ahead)) = self.ahead_of() else { return };
        let (block, size) = (self.cached.sizes().block, self.cached.size.end);
        let step = block.div_ceil(4);
        if sweep.before / step == sweep.length / step {
            return;
        }
        // It looks further than it must, so that one lookup can fetch several blocks.
        let (batch, Range { start, end }) = ((ahead / 2).min(FETCH_MAX * block), self.range.clone());
        let (due, further) = match sweep.is_backwards {
            true => (start.saturating_sub(ahead)..start, start.saturating_sub(ahead + batch)..start),
            false => (end..(end + ahead).min(size), end..(end + ahead + batch).min(size)),
        };
        let mut extents = self.cached.extents();
        if self.blocks(due).all(|block| extents.has(block.start)) {
            return;
        }
        let missing = self.blocks(further).filter(|block| !extents.has(block.start)).collect();
        let mut fetches = self.join(missing, FETCH_MAX * block);
        if sweep.is_backwards {
            fetches.reverse();
        }
        for range in fetches {
            if !extents.fetch_ahead(self.file, range, self.reader) {
                return;
            }
        }
    }

    /// A sweep that is long enough to fetch ahead of, and how far.
    fn ahead_of(&self) -> Option<(Sweep, u64)> {
        let Manner::Sweeping(sweep) = self.manner else { return None };
        let block = self.cached.sizes().block;
        let ahead = if self.is_from_an_end(sweep) { sweep.length } else { sweep.length / AHEAD_DIVISOR };
        (sweep.length >= block / 2 && !self.is_left_to_read_ahead())
            .then_some((sweep, ahead.min(AHEAD_MAX * block)))
    }

    /// A sweep from one end of the file usually goes on to the other.
    fn is_from_an_end(&self, sweep: Sweep) -> bool {
        match sweep.is_backwards {
            true => self.range.start.saturating_add(sweep.length) >= self.cached.size.end,
            false => self.range.end <= sweep.length,
        }
    }

    /// Whether it looks like a rank's share of a restart: small calls in sequence, from the middle of a file of many blocks. The
    /// blocks at both ends of a slab are largely other nodes' bytes, so its first pass is left to read-ahead.
    fn is_in_slab(&self) -> bool {
        let (Manner::Sweeping(sweep), sizes) = (self.manner, self.cached.sizes()) else { return false };
        sweep.is_sequential
            && !self.is_from_an_end(sweep)
            && self.len() < sizes.large_call
            && self.cached.size.end > SLABBED_FILE_BLOCKS_MIN * sizes.block
    }

    /// Whether read-ahead would serve it better if other ranks make the same reads at the same time. They then share the blocks
    /// there too, and a question for the time costs less than a lookup of headers.
    pub(super) fn is_cheaper_in_step(&self) -> bool {
        self.needs_second_reader() && !self.passes_end
    }

    /// For a read that has gone past the cache.
    pub(super) fn note_miss(&self, took: Duration) {
        // Read-ahead may have answered any other.
        if self.manner == Manner::Scattered
            && (1..self.cached.sizes().confirmed_call_min).contains(&self.len())
        {
            self.cached.costs().note_miss(took);
        }
    }

    fn is_left_to_read_ahead(&self) -> bool {
        let sizes = self.cached.sizes();
        let is_streaming = self.len() >= sizes.large_call
            || matches!(self.manner, Manner::Sweeping(Sweep { is_sequential: true, .. }));
        self.manner == Manner::Strided
            || self.len() > sizes.call_max
            || is_streaming && self.cached.size.end > sizes.kept_file_max
    }

    /// Such a read does not even take bytes that are in the cache, because read-ahead would then lose track of it.
    fn is_long_stream(&self) -> bool {
        let sizes = self.cached.sizes();
        self.cached.size.end > sizes.kept_file_max
            && matches!(self.manner, Manner::Sweeping(Sweep { is_sequential: true, before, .. }) if before >= sizes.block)
    }

    /// With no term, a small read is confirmed more cheaply by read-ahead, and one that passes the end must measure the file after
    /// the fetch. So the cache pays only for bytes that are read more than once.
    fn needs_second_reader(&self) -> bool {
        !self.has_term && (self.passes_end || self.len() < self.cached.sizes().large_call)
    }

    /// Counts a miss, and returns whether the block is now worth fetching.
    fn heat(&self, extents: &mut Extents, block: &Range<u64>) -> bool {
        let wanted = block.end.min(self.range.end) - block.start.max(self.range.start);
        if self.needs_second_reader() {
            return extents.add_heat(block.start, wanted) > block.end - block.start;
        }
        if self.is_in_slab() {
            // The slab's first read looked scattered, and may have added the heat of a large call.
            return extents.add_heat(block.start, wanted)
                > block.end - block.start + self.cached.sizes().large_call;
        }
        let miss_cost = self.cached.costs().miss_in_bytes().min(self.cached.sizes().large_call);
        extents.add_heat(block.start, wanted.max(miss_cost)) >= block.end - block.start
    }

    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// The blocks that a range touches. They are counted from the start of each chunk, so that a block takes one lookup.
    fn blocks(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let (length, size) = (self.cached.sizes().block, self.cached.size.end);
        let block_at = move |offset: u64| {
            let chunk = self.file.layout().chunk_at(offset);
            let start = offset - (offset - chunk.start) % length;
            start..(start + length).min(chunk.end).min(size)
        };
        let first = (!range.is_empty()).then(|| block_at(range.start));
        std::iter::successors(first, move |last| (last.end < range.end).then(|| block_at(last.end)))
    }

    /// Joins adjacent blocks of one chunk, up to this length.
    fn join(&self, blocks: Vec<Range<u64>>, length_max: u64) -> Vec<Range<u64>> {
        let mut joined: Vec<Range<u64>> = Vec::new();
        for block in blocks {
            let begins_chunk = self.file.layout().chunk_at(block.start).start == block.start;
            match joined.last_mut() {
                Some(last)
                    if last.end == block.start && !begins_chunk && block.end - last.start <= length_max =>
                {
                    last.end = block.end
                }
                _ => joined.push(block),
            }
        }
        joined
    }
}
