//! A member's answers to readers.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use engine::Blob;
use layout::{MAX_CHUNK, MAX_FILE_SIZE};
use protocol::extents::OpenClaims;
use protocol::quorum::MemberState;
use protocol::size::{Outline, Reach};
use protocol::store::{Answer, Chunks, Extent, Found, Frontier, Lookup, RecordColumns, Refusal};
use protocol::{FileEvent, FileId, Header, Holding, Ranges, Seats, Sighting};

use super::records::Scan;
use super::schema::{
    CHUNKS, ChunkKey, MissingReason, Object, RECORDS, RecordKey, STAGED, Summary, UNMARKED, UNRECLAIMED,
    object_key,
};
use super::{Entry, Result, Shard};

/// A lookup in a chunk that awaits reclaiming, and a question about a size, read this many times `pile_limit` rows.
pub(super) const LOOKUP_PILES: usize = 4;

/// What one question about a size may still take, over all the groups that it names.
pub(crate) struct SizeBudget {
    rows: usize,
    records: usize,
    /// The rows for [`Extent::data`].
    pub(crate) map_rows: usize,
    /// See [`protocol::store::Measure::wants_open_claims`].
    pub(crate) lists_open_claims: bool,
}

impl SizeBudget {
    pub(crate) fn new(pile_limit: usize) -> Self {
        Self { rows: LOOKUP_PILES * pile_limit, records: pile_limit, map_rows: 0, lists_open_claims: false }
    }
}

/// Blocks of a fragment that a reader is likely to need.
pub(crate) struct Blocks {
    /// The record's place in the answer.
    pub(crate) index: usize,
    pub(crate) fragment: Blob,
    pub(crate) blocks: Range<u32>,
    pub(crate) bytes: usize,
}

impl Shard<'_, '_> {
    /// The records that overlap a range, and which blocks to send with them.
    pub(crate) fn look_up(
        &mut self,
        lookup: &Lookup,
        known: &[RecordColumns],
        standing: MemberState,
    ) -> Result<Answer<(Found, Vec<Blocks>)>> {
        let &Lookup { file, chunk, floor, .. } = lookup;
        if let Some(version) = floor {
            self.note(file, FileEvent::Floor { chunk, version })?;
        }
        let key = (object_key(self.shard_id, file), chunk);
        let summary = self.summary(key)?;
        let pile_limit = self.tuning.pile_limit;
        if summary.unmarked() > pile_limit as u64 {
            return Ok(Err(Refusal::NotReady));
        }
        let mut budget = self.rows_per_lookup(key, &summary)?;
        let object = self.object(file)?;
        let generation = object.outline.generation;
        // Each cut has a generation of its own.
        let has_few_cuts = generation.0 <= self.tuning.lookup_limit as u64;
        let range = lookup.range.clone();
        let range = if has_few_cuts { range } else { self.page_of_cuts(file, chunk, range)? };
        let Scan { mut entries, end, is_partial } =
            self.overlapping(key, &summary, range, self.tuning.lookup_limit, &mut budget)?;
        if is_partial {
            return Ok(Err(Refusal::NotReady));
        }
        if let Some(floor) = floor {
            // A higher floor refuses its record. Under such a mark or cut, what it wants may have been reclaimed.
            if summary.floor.is_some_and(|(own, _)| own > floor)
                || generation > floor.generation
                || entries.iter().any(|it| it.is_marked() && it.header.version >= floor)
            {
                return Ok(Err(Refusal::Overtaken));
            }
            entries.retain(|entry| entry.header.version < floor);
        }
        entries.sort_by_key(|entry| Reverse(entry.header.version));
        let cuts = self.cuts(file, chunk, &(lookup.range.start..end))?;
        let records = entries.iter().map(|entry| self.sighting(entry)).collect();
        let unwritten = match object.has_unwritten {
            true => self.unwritten(file, chunk, &(lookup.range.start..end))?,
            false => Vec::new(),
        };
        let found =
            Found { standing, is_unsure: false, end, generation, cuts, records, sent: Vec::new(), unwritten };
        let blocks = if lookup.columns.is_empty() {
            Vec::new()
        } else {
            self.likely_live(lookup, known, &found, &entries)
        };
        Ok(Ok((found, blocks)))
    }

    /// Admission bounds the live records on one byte. Covered ones can be many more, until they are reclaimed.
    pub(super) fn rows_per_lookup(&self, chunk: ChunkKey, summary: &Summary) -> Result<usize> {
        let pile_limit = self.tuning.pile_limit;
        let may_be_littered =
            summary.marked > pile_limit as u64 && self.tables.get(UNRECLAIMED, &chunk)?.is_some();
        Ok(if may_be_littered { LOOKUP_PILES * pile_limit } else { usize::MAX })
    }

    /// How far a file reaches, and the unmarked records that would make it reach further. They are taken from `room`.
    pub(crate) fn extent(
        &self,
        file: FileId,
        standing: MemberState,
        left_out: &BTreeSet<RecordKey>,
        room: &mut SizeBudget,
    ) -> Result<Answer<Extent>> {
        let Object { outline, is_barred, .. } = self.object(file)?;
        let mut beyond = Vec::new();
        for row in self.tables.range(UNMARKED, RecordKey::of_files(self.shard_id, file.0..=file.0)) {
            let (key, unmarked) = row?;
            let Some(rows) = room.rows.checked_sub(1) else { return Ok(Err(Refusal::NotReady)) };
            room.rows = rows;
            if unmarked.reach(&key) > outline.reach && !left_out.contains(&key) {
                beyond.push(key);
            }
        }
        let Some(records) = room.records.checked_sub(beyond.len()) else { return Ok(Err(Refusal::NotReady)) };
        room.records = records;
        let entries = beyond.iter().filter_map(|key| self.tables.get(RECORDS, key).transpose());
        let mut beyond = entries.map(|entry| Ok(self.sighting(&entry?))).collect::<Result<Vec<_>>>()?;
        beyond.retain(|sighting| !sighting.header.is_claim_or_release());
        let from = if room.lists_open_claims { Reach::default() } else { outline.reach };
        let mut claims = self.claims_beyond(file, from, left_out, room.rows + 1)?;
        let Some(rows) = room.rows.checked_sub(claims.len()) else { return Ok(Err(Refusal::NotReady)) };
        room.rows = rows;
        if room.lists_open_claims {
            claims = self.only_open(claims)?;
        }
        let data = (room.map_rows > 0)
            .then(|| self.data_map(file, 0..MAX_FILE_SIZE, OpenClaims::AreData, &mut room.map_rows));
        let data = data.transpose()?.filter(|map| map.end == MAX_FILE_SIZE);
        Ok(Ok(Extent { standing, is_unsure: false, outline, beyond, claims, is_barred, data }))
    }

    /// How far a file would reach if all that is unmarked or staged took effect. Those rows are taken from `room`.
    pub(crate) fn frontier(
        &self,
        file: FileId,
        standing: MemberState,
        room: &mut SizeBudget,
    ) -> Result<Frontier> {
        let (outline, keys) =
            (self.object(file)?.outline, || RecordKey::of_files(self.shard_id, file.0..=file.0));
        // A claim adds nothing by itself, and the measure that follows recalls it.
        let reach_of = |header: &Header| Outline::from(header).reach;
        let unmarked = self.tables.range(UNMARKED, keys()).map(|row| match row? {
            (key, it) if it.reach(&key) <= outline.reach => Ok(outline.reach),
            (key, _) => Ok(self.tables.get(RECORDS, &key)?.map_or(outline.reach, |it| reach_of(&it.header))),
        });
        let staged = self.tables.range(STAGED, keys()).map(|row| row.map(|(_, it)| reach_of(&it.header)));
        let mut reach = outline.reach;
        for other in unmarked.chain(staged) {
            let Some(rows) = room.rows.checked_sub(1) else {
                return Ok(Frontier {
                    standing,
                    is_unsure: false,
                    reach: None,
                    width: outline.width,
                    token: self.token(file)?,
                });
            };
            (room.rows, reach) = (rows, reach.max(other?));
        }
        Ok(Frontier {
            standing,
            is_unsure: false,
            reach: Some(reach),
            width: outline.width,
            token: self.token(file)?,
        })
    }

    /// How far its marks and cuts show a file to reach.
    pub(crate) fn reach(&self, file: FileId) -> Result<Reach> {
        Ok(self.object(file)?.outline.reach)
    }

    /// A page of the chunks that it has records in, from this file and offset on.
    pub(crate) fn chunks(&self, (file, offset): (FileId, u64), standing: MemberState) -> Result<Chunks> {
        let keys = (object_key(self.shard_id, file), offset)..=((self.shard_id, u64::MAX), u64::MAX);
        let rows = self.tables.range(CHUNKS, keys).take(self.tuning.page_limit + 1);
        let mut chunks: Vec<_> = rows
            .map(|row| row.map(|(((_, file), offset), _)| (FileId(file), offset)))
            .collect::<Result<_>>()?;
        let next = if chunks.len() > self.tuning.page_limit { chunks.pop() } else { None };
        Ok(Chunks { standing, chunks, next })
    }

    pub(crate) fn holding(&self, entry: &Entry) -> Holding {
        match entry.lack {
            _ if entry.is_held() && !entry.is_tentative() => Holding::Fragment,
            MissingReason::Tentative => Holding::Tentative,
            MissingReason::TentativeOnceBlank => Holding::TentativeOnceBlank,
            MissingReason::EntrustedTentative if self.awaits_formers => {
                Holding::Inherited(MemberState::Waiting)
            }
            MissingReason::EntrustedTentative => Holding::EntrustedTentative,
            MissingReason::Excused => Holding::Excused,
            MissingReason::Inherited | MissingReason::Volunteered => Holding::Inherited(MemberState::Joining),
            // One source cannot keep a record undecided for good, unless it is a compaction, which needs all n.
            MissingReason::Entrusted if !entry.header.is_compaction() => {
                Holding::Inherited(MemberState::Waiting)
            }
            MissingReason::InheritedBlank | MissingReason::Entrusted if self.awaits_formers => {
                Holding::Inherited(MemberState::Waiting)
            }
            MissingReason::InheritedBlank | MissingReason::Entrusted | MissingReason::Rotted => {
                Holding::Inherited(MemberState::Blank)
            }
        }
    }

    pub(super) fn sighting(&self, entry: &Entry) -> Sighting {
        Sighting { header: entry.header.clone(), holding: self.holding(entry), marked: entry.is_marked() }
    }

    /// Leaves out what this member's own marks and cuts cover. `entries` are sorted highest first.
    fn likely_live(
        &self,
        lookup: &Lookup,
        known: &[RecordColumns],
        found: &Found,
        entries: &[Entry],
    ) -> Vec<Blocks> {
        let mut left = Ranges::new(lookup.range.start..found.end);
        let mut cuts = found.cuts.iter().peekable();
        let mut room = MAX_CHUNK as usize;
        let mut wanted = Vec::new();
        for (index, entry) in entries.iter().enumerate().filter(|(_, it)| !it.header.is_claim_or_release()) {
            while let Some(cut) = cuts.next_if(|cut| cut.version() > entry.header.version) {
                left.take(&cut.range_in(lookup.chunk));
            }
            let Some(live) = left.hull(&entry.header.range()) else { continue };
            if entry.is_marked() {
                left.take(&live);
            }
            let named = known.binary_search_by(|it| entry.header.version.cmp(&it.version));
            let columns = named.map_or(lookup.columns, |nth| known[nth].columns);
            let blocks = blocks_beside(&entry.header, columns, live);
            let bytes = entry.header.stripe.sealed_range(self.shard_id.seat, blocks.clone()).len();
            if let Some(fragment) = entry.fragment.filter(|_| (1..=room).contains(&bytes)) {
                room -= bytes;
                wanted.push(Blocks { index, fragment, blocks, bytes });
            }
        }
        wanted
    }
}

/// The blocks that hold these seats' part of `live`, and any between.
fn blocks_beside(header: &Header, columns: Seats, live: Range<u32>) -> Range<u32> {
    let each = columns.iter().take_while(|seat| seat.index() < header.stripe.code.n());
    let each = each.map(|seat| header.stripe.blocks(seat, live.clone())).filter(|blocks| !blocks.is_empty());
    each.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}
