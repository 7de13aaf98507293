//! Which chunks are worth compacting: those whose records take much more room than one record would.
//!
//! Every member keeps the accounts. The one that has the first column of the chunk's narrow records acts on them, because it
//! hears of every record.

use std::ops::Bound;

use engine::{Blob, Tables};
use layout::{MAX_CHUNK, Piece, Stripe};
use protocol::users::ROOT;
use protocol::{FileId, Generation, Header, Truncation, Version, WriterId};

use super::schema::{
    CHUNKS, COMPACTIONS, CUTS, ChunkKey, Cost, RecordKey, Summary, UNMARKED, UNTIDY, object_key,
};
use super::{Result, Shard, ShardId};
use crate::Tuning;

/// About what a record takes in each member's index.
const INDEX_BYTES: u64 = 192;
/// A chunk is compacted once it is left alone, if it wastes more than this share of what it needs.
const TOLERATED_SHARE: u64 = 7;
/// It is compacted even while it is being written, if it takes this many times what it needs.
const URGENT_FACTOR: u64 = 4;
/// It waits for no append once the lengths of its records add up to more than this.
const WAITING_LENGTH_MAX: u64 = URGENT_FACTOR * MAX_CHUNK as u64;

impl Cost {
    /// What one record over the same bytes would take.
    fn needed(&self) -> u64 {
        room_for(&Stripe { code: self.code, chunk: self.chunk, range: self.hull.clone(), salt: 0 })
    }

    fn is_wasteful(&self, tuning: &Tuning) -> bool {
        let needed = self.needed();
        needed > 0 && self.bytes > needed + needed / TOLERATED_SHARE + tuning.compact_slack
    }

    fn is_bloated(&self, tuning: &Tuning) -> bool {
        // The first test is implied by the second, and spares nearly every mark the sums.
        self.bytes >= self.hull.len() as u64 * URGENT_FACTOR
            && self.bytes >= self.needed() * URGENT_FACTOR
            && self.is_wasteful(tuning)
    }

    fn is_compacted_by(&self, shard_id: ShardId) -> bool {
        usize::from(self.chunk.rotation) % self.code.core().n() == shard_id.seat.index()
    }
}

/// The waste of a chunk that takes at least [`URGENT_FACTOR`] times what it needs.
#[derive(Clone, Copy)]
pub(crate) struct Bloat {
    /// In bytes: on all the members' disks, and about how much of that is on this one.
    pub(crate) in_group: u64,
    pub(crate) here: u64,
    /// Whether this member is the one to compact it.
    pub(crate) is_compactor: bool,
}

pub(crate) fn bloat(
    tables: &Tables,
    chunk @ ((shard_id, _), _): ChunkKey,
    tuning: &Tuning,
) -> Result<Option<Bloat>> {
    let cost = tables.get(CHUNKS, &chunk)?.and_then(|summary| summary.tally);
    Ok(cost.filter(|cost| cost.is_bloated(tuning)).map(|cost| {
        let in_group = cost.bytes - cost.needed();
        Bloat {
            in_group,
            here: in_group / cost.code.filled() as u64,
            is_compactor: cost.is_compacted_by(shard_id),
        }
    }))
}

fn room_for(stripe: &Stripe) -> u64 {
    let each = stripe
        .code
        .seats()
        .take(stripe.code.filled())
        .map(|seat| stripe.sealed_len(seat) as u64 + INDEX_BYTES);
    if stripe.range.is_empty() { 0 } else { each.sum() }
}

/// A page of the chunks that await compaction, in all the shards.
pub(crate) fn untidy_chunks(tables: &Tables, after: Option<ChunkKey>, limit: usize) -> Result<Vec<ChunkKey>> {
    let rows = tables.range(UNTIDY, (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    rows.take(limit).map(|row| Ok(row?.0)).collect()
}

/// The user whose writes last added to a chunk's waste.
pub(crate) fn last_writer(tables: &Tables, chunk: ChunkKey) -> Result<u32> {
    Ok(tables.get(CHUNKS, &chunk)?.and_then(|summary| summary.tally).map_or(ROOT, |cost| cost.user))
}

/// Whether the last compaction's record still waits for some member to take it.
pub(crate) fn is_being_compacted(tables: &Tables, chunk: ChunkKey) -> Result<bool> {
    let compactions = RecordKey::near(chunk, COMPACTIONS, MAX_CHUNK, &(0..MAX_CHUNK));
    Ok(tables.range(UNMARKED, compactions).next().transpose()?.is_some())
}

impl Shard<'_, '_> {
    /// Looks at an untidy chunk. Returns what to compact and at which floor, if it is time. If it `should_wait`, only urgency counts.
    pub(crate) fn plan_compaction(
        &mut self,
        key: ChunkKey,
        writer: WriterId,
        should_wait: bool,
    ) -> Result<Option<(Piece, Version)>> {
        let summary = self.summary(key)?;
        let Some(cost) = summary.tally.filter(|cost| cost.is_wasteful(self.tuning)) else {
            self.tables.delete(UNTIDY, &key);
            return Ok(None);
        };
        let is_urgent = cost.is_bloated(self.tuning);
        if self.tables.get(UNTIDY, &key)? != Some(true) && !is_urgent {
            self.tables.put(UNTIDY, &key, &true);
            return Ok(None);
        }
        if should_wait && !is_urgent || is_being_compacted(self.tables, key)? {
            return Ok(None);
        }
        let generation = self.object(FileId(key.0.1))?.outline.generation;
        let counter =
            cost.highest_counter.max(summary.floor.map_or(0, |(floor, _)| floor.counter)).saturating_add(1);
        let piece = Piece { group: self.shard_id.group, chunk: cost.chunk, range: cost.hull };
        Ok(Some((piece, Version { generation, epoch: self.epoch, counter, writer })))
    }

    /// The latest past generation whose appends a new floor in this chunk could turn away: see [`crate::appends`].
    ///
    /// `None` also for a chunk that is half way to refusing writes, or that could fill the disk. Writes must not come to
    /// depend on the metadata service, or on another node's append.
    pub(crate) fn last_generation_to_await(
        &self,
        key @ (object, start): ChunkKey,
    ) -> Result<Option<Generation>> {
        let (summary, present) = (self.summary(key)?, self.generation(FileId(object.1))?);
        if summary.records > self.tuning.pile_limit as u64 / 2 || summary.marked_length > WAITING_LENGTH_MAX {
            return Ok(None);
        }
        // An append lies at or beyond its generation's cut, and matters only if it lies before all later ones.
        let mut past = Generation::default();
        for row in self.tables.range(CUTS, (object, 0)..(object, start + u64::from(MAX_CHUNK))).rev() {
            let (_, (cut, _)) = row?;
            if cut.generation < present || cut.from <= start {
                past = cut.generation;
                break;
            }
        }
        let floor = summary.floor.map(|(floor, _)| floor.generation).unwrap_or_default();
        Ok((floor..present).contains(&past).then_some(past))
    }

    /// Adds a marked record to its chunk's cost, or takes it out.
    pub(super) fn account(
        &mut self,
        key: ChunkKey,
        summary: &mut Summary,
        header: &Header,
        marked: bool,
    ) -> Result<()> {
        let (stripe, room) = (&header.stripe, room_for(&header.stripe));
        let fresh = Cost {
            code: self.code.unwrap_or(stripe.code),
            chunk: stripe.chunk,
            hull: 0..0,
            bytes: 0,
            highest_counter: 0,
            user: header.user,
        };
        let cost = summary.tally.get_or_insert(fresh);
        self.count(&mut cost.bytes, marked, room)?;
        if stripe.code != cost.code {
            let bytes = stripe.sealed_len(self.shard_id.seat) as i64;
            self.effects.narrow_bytes += if marked { bytes } else { -bytes };
        }
        if marked && header.is_claim_or_release() {
            // A mark above the floor would turn every compaction away.
            cost.highest_counter = cost.highest_counter.max(header.version.counter);
        }
        if marked && room > 0 {
            let hull = if cost.hull.is_empty() { &stripe.range } else { &cost.hull };
            cost.hull = hull.start.min(stripe.range.start)..hull.end.max(stripe.range.end);
            cost.highest_counter = cost.highest_counter.max(header.version.counter);
            cost.user = header.user;
            self.flag_if_wasteful(key, cost);
        }
        Ok(())
    }

    /// The part of a record beyond a cut is waste.
    pub(super) fn account_for_cut(&mut self, file: FileId, cut: Truncation) -> Result<()> {
        let object = object_key(self.shard_id, file);
        let last = self.tables.range(CHUNKS, (object, 0)..(object, cut.from)).next_back().transpose()?;
        if let Some((key, mut summary)) = last
            && let Some(cost) = &mut summary.tally
        {
            cost.hull.end = cut.range_in(key.1).start.min(cost.hull.end).max(cost.hull.start);
            self.flag_if_wasteful(key, cost);
            self.tables.put(CHUNKS, &key, &summary);
        }
        Ok(())
    }

    fn flag_if_wasteful(&mut self, key: ChunkKey, cost: &Cost) {
        if cost.is_compacted_by(self.shard_id) && cost.is_wasteful(self.tuning) {
            self.tables.put(UNTIDY, &key, &false);
            self.effects.untidy = true;
        }
        if cost.is_bloated(self.tuning) {
            self.effects.bloated = Some(key);
        }
    }

    fn bloat_around(&self, header: &Header) -> Result<Option<Bloat>> {
        bloat(self.tables, RecordKey::of(self.shard_id, header).chunk, self.tuning)
    }

    /// Whether a record's chunk is [bloated](Bloat).
    pub(crate) fn is_bloated(&self, header: &Header) -> Result<bool> {
        Ok(self.bloat_around(header)?.is_some())
    }

    pub(crate) fn has_marked_all(&self, file: FileId, chunk: u64) -> Result<bool> {
        Ok(self.summary((object_key(self.shard_id, file), chunk))?.unmarked() == 0)
    }

    /// Stores the bytes of a new fragment. A compaction that will free more than it takes may use the reserve, or a disk that
    /// is full of waste would stay so. So may a release, which has no bytes.
    pub(super) fn append_fragment(&mut self, header: &Header, fragment: engine::Payload) -> Result<Blob> {
        if header.is_release()
            || header.is_compaction()
                && self.bloat_around(header)?.is_some_and(|it| it.here > fragment.len() as u64)
        {
            self.tables.append_urgent_blob(fragment)
        } else {
            self.tables.append_blob(fragment)
        }
    }
}
