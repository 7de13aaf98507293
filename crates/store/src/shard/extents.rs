//! Where a member has records of a file: see [`protocol::extents`].
//!
//! A checkpoint can have millions of records, so a chunk's summary answers where it can: the chunk then counts as data from
//! its first byte to its last. Records are read only where that is cheap, or would hide much.

use std::ops::Range;

use layout::{MAX_CHUNK, Width};
use protocol::extents::{DataMap, OpenClaims};
use protocol::resolve::Releases;
use protocol::{FileId, Generation, Header, overlap};

use super::records::Scan;
use super::schema::{CHUNKS, CUTS, ChunkKey, Summary, TRIMS, UNWRITTEN, object_key};
use super::{Result, Shard, unwritten};

/// Before this offset, every hole is found.
const EXACT_PREFIX: u64 = 64 << 20;
/// Beyond it, the gaps between more than this many records of a chunk are found only if they are over this share of it.
const FEW_RECORDS: u64 = 64;
const HIDDEN_SHARE: u64 = 8;

impl Shard<'_, '_> {
    /// The data in a range. It stops early once it has used up `rows`, but always gets beyond the range's start.
    pub(crate) fn data_map(
        &self,
        file: FileId,
        range: Range<u64>,
        claims: OpenClaims,
        rows: &mut usize,
    ) -> Result<DataMap> {
        let (object, mut map) = (object_key(self.shard_id, file), DataMap::hole_until(range.end));
        // With no spare seats, every witness set lies in the core.
        if self.code.is_some_and(|code| code.spares() == 0 && !code.core().has_seat(self.shard_id.seat)) {
            return Ok(map);
        }
        for row in self.chunks_near(file, &range) {
            let (key @ (_, chunk), summary) = row?;
            if chunk >= map.end || *rows == 0 && chunk > range.start {
                map.end = map.end.min(chunk);
                break;
            }
            *rows = rows.saturating_sub(1);
            let bounds = self.uncut(key, summary.bounds.clone(), summary.highest.generation)?;
            let Some(part) = overlap(&bounds, &within_chunk(chunk, &range)) else { continue };
            map.is_provisional |= summary.unmarked() > 0;
            if !self.is_worth_reading(key, &summary)?
                || !self.add_records(key, &summary, &part, claims, rows, &mut map)?
            {
                map.data.push(in_file(chunk, part));
                // The summary still counts the records that a cut covers.
                map.is_provisional |= self.tables.get(TRIMS, &object)?.is_some();
            }
        }
        if self.object(file)?.has_unwritten {
            // Reading these bytes fails, so they must not be skipped.
            for row in self.tables.range(UNWRITTEN, unwritten::keys(object..=object, range.start..=u64::MAX))
            {
                let (_, (fact, _)) = row?;
                map.data.push(fact.start.max(range.start)..fact.end);
            }
        }
        Ok(DataMap::union([&map]))
    }

    /// See [`protocol::store::CountStored`]. It goes by the chunks' summaries, so it counts a hole if overwrites outweigh it.
    pub(crate) fn count_stored(&self, file: FileId, range: Range<u64>) -> Result<(u64, Option<u64>, Width)> {
        let width = self.object(file)?.outline.width;
        let (mut bytes, mut left) = (0, self.tuning.page_limit);
        for row in self.chunks_near(file, &range) {
            let (key @ (_, chunk), summary) = row?;
            if chunk > range.start {
                let Some(fewer) = left.checked_sub(1) else { return Ok((bytes, Some(chunk), width)) };
                left = fewer;
            }
            let hull = summary.tally.map(|cost| cost.hull).unwrap_or_default();
            let part =
                overlap(&self.uncut(key, hull, summary.highest.generation)?, &within_chunk(chunk, &range));
            bytes += part.map_or(0, |part| part.len() as u64).min(summary.marked_length);
        }
        Ok((bytes, None, width))
    }

    /// The file's width and the generation of its newest cut.
    pub(crate) fn width_and_generation(&self, file: FileId) -> Result<(Width, Generation)> {
        self.object(file).map(|object| (object.outline.width, object.outline.generation))
    }

    /// The chunks that could overlap a range.
    fn chunks_near(
        &self,
        file: FileId,
        range: &Range<u64>,
    ) -> impl Iterator<Item = Result<(ChunkKey, Summary)>> {
        let (object, first) = (object_key(self.shard_id, file), range.start.saturating_sub(MAX_CHUNK.into()));
        self.tables.range(CHUNKS, (object, first)..(object, range.end.max(first)))
    }

    fn is_worth_reading(&self, (object, chunk): ChunkKey, summary: &Summary) -> Result<bool> {
        let Range { start, end } = in_file(chunk, summary.bounds.clone());
        let missing = (end - start).saturating_sub(summary.marked_length);
        let is_tiled = missing == 0 && !summary.may_overlap;
        Ok(missing > (end - start) / HIDDEN_SHARE
            || missing > 0 && summary.records <= FEW_RECORDS
            || chunk < EXACT_PREFIX && (!is_tiled || self.tables.get(TRIMS, &object)?.is_some())
            || self.tables.range(CUTS, (object, start + 1)..(object, end)).next().transpose()?.is_some())
    }

    /// Adds the records in a part of a chunk. Returns false if too many are piled on its first byte.
    fn add_records(
        &self,
        key @ (_, chunk): ChunkKey,
        summary: &Summary,
        part: &Range<u32>,
        claims: OpenClaims,
        rows: &mut usize,
        map: &mut DataMap,
    ) -> Result<bool> {
        let mut budget = *rows + self.tuning.scan_limit;
        let scan = self.overlapping(
            key,
            summary,
            part.clone(),
            *rows / summary.classes.count_ones().max(1) as usize,
            &mut budget,
        )?;
        *rows = budget.saturating_sub(self.tuning.scan_limit);
        let Scan { entries, end, is_partial: false } = scan else { return Ok(false) };
        if end < part.end {
            map.end = chunk + u64::from(end);
        }
        let releases = Releases::from_iter(entries.iter().map(|entry| &entry.header));
        let counts = |header: &&Header| claims == OpenClaims::AreData || header.claim_terms().is_none();
        for header in entries.iter().map(|entry| &entry.header).filter(counts) {
            for range in releases.occupied_by(header).iter().filter_map(|range| overlap(range, part)) {
                map.data.push(in_file(chunk, self.uncut(key, range, header.version.generation)?));
                // A claim's bytes may be buffered, so they count as data until they are released.
                map.is_provisional |=
                    header.claim_terms().is_some() && self.has_open_bytes(header, &entries)?;
            }
        }
        Ok(true)
    }

    /// What the cuts have left of a range that was written in this generation.
    fn uncut(
        &self,
        ((_, file), chunk): ChunkKey,
        range: Range<u32>,
        generation: Generation,
    ) -> Result<Range<u32>> {
        if generation >= self.generation(FileId(file))? {
            return Ok(range);
        }
        let cuts = self.cuts_over(FileId(file), chunk, &range, generation)?;
        let later = cuts.iter().filter(|cut| cut.generation > generation);
        Ok(range.start..later.map(|cut| cut.range_in(chunk).start).fold(range.end, u32::min))
    }
}

fn within_chunk(chunk: u64, range: &Range<u64>) -> Range<u32> {
    let relative = |offset: u64| offset.saturating_sub(chunk).min(MAX_CHUNK.into()) as u32;
    relative(range.start)..relative(range.end)
}

fn in_file(chunk: u64, range: Range<u32>) -> Range<u64> {
    chunk + u64::from(range.start)..chunk + u64::from(range.end)
}
