//! What a member knows: its records, the facts about their files, and a log of both for its peers.
//!
//! These are decisions over tables, with no waiting and no network. `schema` has the tables; `records`, `staged`, `bars` and
//! `facts` change them; `view`, `votes` and `log` answer from them; `waste`, `reclaim` and `garbage` find what can go.

mod bars;
mod claims;
mod earlier;
mod encoding;
mod excuses;
mod extents;
mod facts;
mod garbage;
mod heal_turns;
mod history;
mod invariants;
mod log;
#[cfg(test)]
mod measure;
mod offers;
mod reclaim;
mod records;
mod room;
mod schema;
mod scrub;
mod staged;
#[cfg(test)]
mod tests;
mod tokens;
mod uncovered;
mod unwritten;
mod view;
mod votes;
mod waste;

use engine::{Engine, LastRow, Prefetch, Tables};
use protocol::position::Position;
use protocol::store::Cursor;
use protocol::{Epoch, FileId, Header, Seats};

pub(crate) use bars::standing_bars;
pub(crate) use earlier::{close_earlier, earlier_fragment};
pub(crate) use facts::lacks_cut;
pub(crate) use garbage::{LiveFiles, bury, close, free_some, has_garbage, is_buried, tombstones};
pub(crate) use heal_turns::HealTurns;
pub(crate) use history::{
    descriptors, keep_descriptor, keep_note, keep_server_list, keep_stamp, notes, remembered_tombstones,
    server_list, stamp,
};
pub(crate) use log::{count_unmarked, has_marked_before, inherited, inherited_blank, oldest_unfinished};
pub(crate) use reclaim::{Reclamation, next_unreclaimed};
pub(crate) use records::Supply;
use schema::{CHUNKS, LEDGERS, OBJECTS, POSITION, RECORDS, REGISTERED, SHARDS, ShardStats, object_key};
pub(crate) use schema::{ChunkKey, Entry, Logged, MissingReason, RecordKey, ShardFlags, ShardId, entry};
pub(crate) use scrub::{last_scrubbed, next_to_scrub, note_scrubbed};
pub(crate) use staged::staged;
pub(crate) use view::{Blocks, SizeBudget};
pub(crate) use votes::CoveredPrefixes;
pub(crate) use waste::{Bloat, bloat, is_being_compacted, last_writer, untidy_chunks};

use crate::Tuning;
use crate::frontiers::FrontierSearches;

pub(crate) type Result<T> = std::result::Result<T, engine::Error>;

/// One seat's part of the tables, for the length of one step.
pub(crate) struct Shard<'a, 'v> {
    pub(crate) tables: &'a mut Tables<'v>,
    shard_id: ShardId,
    epoch: Epoch,
    tuning: &'a Tuning,
    /// Whether what the member inherited while it was blank may yet turn up on a former.
    pub(crate) awaits_formers: bool,
    /// The group's code, in the steps of a member.
    pub(crate) code: Option<layout::Code>,
    /// Carried from one step to the next.
    pub(crate) live_files: Option<LiveFiles>,
    pub(crate) effects: Effects,
    /// Told of every record, header and staged fragment that this step brings.
    pub(crate) frontiers: Option<&'a mut FrontierSearches>,
    /// A write reads each of these rows several times.
    last_object: LastRow<schema::ObjectKey, schema::Object>,
    last_summary: LastRow<ChunkKey, schema::Summary>,
}

/// The work that a step has made for others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effects {
    /// The user of the last record whose fragment has come to be wanted.
    pub(crate) wanted: Option<u32>,
    pub(crate) unmarked: bool,
    pub(crate) staged: bool,
    pub(crate) untidy: bool,
    /// The last chunk that was found to be [bloated](Bloat).
    pub(crate) bloated: Option<ChunkKey>,
    pub(crate) garbage: bool,
    pub(crate) unreclaimed: bool,
    /// The peers that may lack something that was logged, and where the log then ended.
    pub(crate) news_for: Seats,
    pub(crate) head: Cursor,
    /// Those of them that may lack a record, and so have something to heal.
    pub(crate) records_for: Seats,
    /// Whether any of that news is worth waking a peer for. The steps of a truncate are not: see `workers::lingering_bars`.
    pub(crate) is_urgent: bool,
    pub(crate) barred: bool,
    pub(crate) arrival: Option<Arrival>,
    /// By how much the fragments of marked narrow records have grown.
    pub(crate) narrow_bytes: i64,
}

/// How a step has made the member a holder of an unmarked record.
#[derive(Clone, Copy)]
pub(crate) enum Arrival {
    /// By a write, which was the first that it heard of the record.
    New(RecordKey),
    /// In any other way. It may be the only witness to the header, so this record cannot be left out.
    Supplied,
}

impl<'a, 'v> Shard<'a, 'v> {
    pub(crate) fn new(
        tables: &'a mut Tables<'v>,
        shard_id: ShardId,
        epoch: Epoch,
        tuning: &'a Tuning,
    ) -> Self {
        Self {
            tables,
            shard_id,
            epoch,
            tuning,
            awaits_formers: false,
            code: None,
            live_files: None,
            effects: Effects::default(),
            frontiers: None,
            last_object: LastRow::of(OBJECTS),
            last_summary: LastRow::of(CHUNKS),
        }
    }

    pub(crate) fn set_trust(&mut self, trust: ShardFlags) {
        self.tables.put(SHARDS, &self.shard_id, &trust);
    }
}

/// The rows that a step on a chunk reads: those of its file and its chunk, and of one record or else of all.
pub(crate) fn prefetch(
    engine: &Engine,
    shard_id: ShardId,
    file: FileId,
    chunk: u64,
    record: Option<&Header>,
) -> Prefetch {
    let chunk @ (object, _) = (object_key(shard_id, file), chunk);
    let rows = engine.prefetch();
    if record.is_some() && rows.is_fresh(CHUNKS, &chunk) {
        return rows;
    }
    let rows = rows.and(OBJECTS, object..=object).and(CHUNKS, chunk..=chunk);
    match record.map(|header| RecordKey::of(shard_id, header)) {
        Some(key) => rows.and(RECORDS, key..=key),
        None => rows.and(RECORDS, RecordKey::of_chunk(chunk)),
    }
}

/// Every shard on this disk.
pub(crate) fn shard_ids(tables: &Tables) -> Result<Vec<ShardId>> {
    tables.range(SHARDS, ..).map(|row| Ok(row?.0)).collect()
}

/// What the disk says of a seat. If it has no such shard, it begins one that says `at_first`.
pub(crate) fn open(tables: &mut Tables, shard_id: ShardId, at_first: ShardFlags) -> Result<ShardFlags> {
    let trust = tables.get(SHARDS, &shard_id)?.unwrap_or(at_first);
    tables.put(SHARDS, &shard_id, &trust);
    Ok(trust)
}

pub(crate) fn trust(tables: &Tables, shard_id: ShardId) -> Result<Option<ShardFlags>> {
    tables.get(SHARDS, &shard_id)
}

/// Where a shard's log ends.
pub(crate) fn head(tables: &Tables, shard_id: ShardId) -> Result<Cursor> {
    Ok(ledger(tables, shard_id)?.head)
}

pub(crate) fn ledger(tables: &Tables, shard_id: ShardId) -> Result<ShardStats> {
    Ok(tables.get(LEDGERS, &shard_id)?.unwrap_or_default())
}

/// See [`protocol::cluster::SeatReport::volunteered`].
pub(crate) fn volunteered(tables: &Tables, shard_id: ShardId) -> Result<u64> {
    Ok(tables.get(schema::VOLUNTEERED, &shard_id)?.unwrap_or(0))
}

/// How far the disk has got. One that has never changed a shard is at the lowest position.
pub(crate) fn position(tables: &Tables) -> Result<Position> {
    Ok(tables.get(POSITION, &())?.unwrap_or_default())
}

pub(crate) fn keep_position(tables: &mut Tables, position: Position) {
    tables.put(POSITION, &(), &position);
}

/// If not, any seat that the server turns out to have was its own before this disk was.
pub(crate) fn has_registered(tables: &Tables) -> Result<bool> {
    Ok(tables.get(REGISTERED, &())?.is_some())
}

/// Makes the server blank in every seat that it has a shard for, and in any whose shard it has lost.
pub(crate) fn distrust_all(tables: &mut Tables) -> Result<()> {
    for (shard_id, trust) in tables.range(SHARDS, ..).collect::<Result<Vec<_>>>()? {
        tables.put(SHARDS, &shard_id, &ShardFlags { blank: true, heir: false, ..trust });
    }
    tables.delete(REGISTERED, &());
    Ok(())
}

pub(crate) fn note_registered(tables: &mut Tables) {
    tables.put(REGISTERED, &(), &());
}
