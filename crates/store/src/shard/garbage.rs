//! Freeing what tombstones and cuts cover, and the shards of seats that were given up.
//!
//! Each of those takes effect at once, in one row. The records go later, a few at a time.

use std::ops::RangeInclusive;

use engine::{Key, Table, Tables, Value};
use layout::{MAX_CHUNK, MAX_SEATS};
use protocol::cluster::{HeartbeatReply, Tombstone};
use protocol::{Epoch, FileId, Truncation};

use super::schema::{
    BARS, CHUNKS, CURSORS, CUTS, LEDGERS, LIFTS, OBJECTS, Object, ObjectKey, PURGES, RECORDS, RecordKey,
    SHARDS, TOKENS, TOMBSTONE_CURSOR, TOMBSTONES, TRIMS, Tombstones, UNCUT, UNTIDY, UNWRITTEN, object_key,
};
use super::{Result, Shard, ShardId, unwritten};
use crate::Tuning;

/// The rows that one step frees, so that it does not hold the lock for long.
const STEP: usize = 128;

pub(crate) fn is_buried(tables: &Tables, file: FileId) -> Result<bool> {
    Ok(tables.range(TOMBSTONES, ..=file.0).next_back().transpose()?.is_some_and(|(_, last)| file.0 <= last))
}

/// A run of file ids without a tombstone, which spares each write and each mark a search of the table.
#[derive(Clone, Copy)]
pub(crate) struct LiveFiles {
    first: u64,
    last: u64,
    /// The revision of `TOMBSTONES` in which the run was found.
    revision: u64,
}

impl Shard<'_, '_> {
    /// Whether the file has been deleted.
    pub(crate) fn is_buried(&mut self, file: FileId) -> Result<bool> {
        let revision = self.tables.revision(TOMBSTONES);
        if self
            .live_files
            .is_some_and(|run| run.revision == revision && (run.first..=run.last).contains(&file.0))
        {
            return Ok(false);
        }
        let first = match self.tables.range(TOMBSTONES, ..=file.0).next_back().transpose()? {
            Some((_, last)) if file.0 <= last => return Ok(true),
            before => before.map_or(0, |(_, last)| last + 1),
        };
        let after = self.tables.range(TOMBSTONES, file.0..).next().transpose()?;
        self.live_files =
            Some(LiveFiles { first, last: after.map_or(u64::MAX, |(next, _)| next - 1), revision });
        Ok(false)
    }
}

/// The tombstones that this disk has.
pub(crate) fn tombstones(tables: &Tables) -> Result<Tombstones> {
    Ok(tables.get(TOMBSTONE_CURSOR, &())?.unwrap_or_default())
}

/// Stores tombstones, and queues their files' objects in each of `shard_ids` to be freed.
pub(crate) fn bury(tables: &mut Tables, shard_ids: &[ShardId], orders: &HeartbeatReply) -> Result<()> {
    let before = tombstones(tables)?;
    if orders.cursor <= before.complete {
        return Ok(());
    }
    for &Tombstone { first: FileId(first), last: FileId(last) } in &orders.tombstones {
        add_run(tables, first, last)?;
        super::history::drop_notes(tables, first..=last.max(first))?;
        for &shard_id in shard_ids {
            if tables.range(OBJECTS, (shard_id, first)..=(shard_id, last)).next().is_some() {
                tables.put(PURGES, &(shard_id, first), &last);
            }
        }
    }
    let complete = if orders.more { before.complete } else { orders.cursor };
    tables.put(TOMBSTONE_CURSOR, &(), &Tombstones { read: orders.cursor, complete });
    Ok(())
}

/// Merges a run of tombstones with those that it overlaps. A restored service may send only part of a run that is here.
fn add_run(tables: &mut Tables, mut first: u64, mut last: u64) -> Result<()> {
    loop {
        let below = tables.range(TOMBSTONES, ..=last).next_back().transpose()?;
        let Some((start, end)) = below.filter(|&(_, end)| end >= first) else { break };
        tables.delete(TOMBSTONES, &start);
        (first, last) = (first.min(start), last.max(end));
    }
    tables.put(TOMBSTONES, &first, &last);
    Ok(())
}

/// Queues a whole shard to be freed.
pub(crate) fn close(tables: &mut Tables, shard_id: ShardId) {
    tables.delete(SHARDS, &shard_id);
    (0..MAX_SEATS as u8).for_each(|seat| tables.delete(CURSORS, &(shard_id, seat)));
    tables.put(PURGES, &(shard_id, 0), &u64::MAX);
}

pub(crate) fn has_garbage(tables: &Tables) -> bool {
    tables.range(PURGES, ..).next().is_some() || tables.range(TRIMS, ..).next().is_some()
}

/// Frees a few rows. Returns false if there was nothing to do.
pub(crate) fn free_some(tables: &mut Tables, tuning: &Tuning) -> Result<bool> {
    let purge = tables.range(PURGES, ..).next().transpose()?;
    let trim = tables.range(TRIMS, ..).next().transpose()?;
    // Freeing logs nothing, so it needs no epoch.
    if let Some((key @ (shard_id, first), last)) = purge {
        if Shard::new(tables, shard_id, Epoch::default(), tuning).purge(first..=last)? {
            tables.delete(PURGES, &key);
            if tables.get(SHARDS, &shard_id)?.is_none() {
                tables.delete(LEDGERS, &shard_id);
            }
        }
    } else if let Some((object, resume)) = &trim {
        Shard::new(tables, object.0, Epoch::default(), tuning).trim(*object, resume)?;
    }
    Ok(purge.is_some() || trim.is_some())
}

impl Shard<'_, '_> {
    pub(super) fn trim_later(&mut self, file: FileId, cut: Truncation) -> Result<()> {
        let object = object_key(self.shard_id, file);
        let from = RecordKey::first((object, cut.from.saturating_sub(MAX_CHUNK.into()))).to_bytes();
        let resume = self.tables.get(TRIMS, &object)?.map_or(from.clone(), |resume| resume.min(from));
        self.tables.put(TRIMS, &object, &resume);
        self.effects.garbage = true;
        Ok(())
    }

    fn trim(&mut self, object: ObjectKey, mut resume: &[u8]) -> Result<()> {
        let all = RecordKey::of_files(self.shard_id, object.1..=object.1);
        let start = RecordKey::decode(&mut resume).unwrap_or(all.start);
        let rows = self.tables.range(RECORDS, start..all.end).take(STEP + 1).collect::<Result<Vec<_>>>()?;
        rows.iter().take(STEP).try_for_each(|(_, entry)| self.reclaim(entry))?;
        match rows.get(STEP) {
            Some((next, _)) => self.tables.put(TRIMS, &object, &next.to_bytes()),
            None => self.tables.delete(TRIMS, &object),
        }
        Ok(())
    }

    /// Returns true once nothing is left of these files. Objects go last, since they show that something is.
    fn purge(&mut self, files: RangeInclusive<u64>) -> Result<bool> {
        let (first, last) = ((self.shard_id, *files.start()), (self.shard_id, *files.end()));
        let records =
            self.tables.range(RECORDS, RecordKey::of_files(self.shard_id, files.clone())).take(STEP);
        let records = records.collect::<Result<Vec<_>>>()?;
        records.iter().try_for_each(|(_, entry)| self.replace(Some(entry), None))?;
        let within = || (first, 0)..=(last, u64::MAX);
        Ok(records.len() < STEP
            && self.purge_staged(files, STEP)?
            && self.clear(CHUNKS, within(), |summary| summary.floor.map(|(_, logged)| logged))?
            && self.clear(UNTIDY, within(), |_| None)?
            && self.clear(CUTS, within(), |(_, logged)| Some(logged))?
            && self.clear(BARS, (first, 0)..=(last, u32::MAX), |(_, logged)| Some(logged))?
            && self.clear(LIFTS, (first, 0)..=(last, u32::MAX), |(_, logged)| Some(logged))?
            && self
                .clear(UNWRITTEN, unwritten::keys(first..=last, 0..=u64::MAX), |(_, logged)| Some(logged))?
            && self.clear(TOKENS, first..=last, |(_, logged)| Some(logged))?
            && self.clear(UNCUT, first..=last, |()| None)?
            && self.clear(OBJECTS, first..=last, Object::log_entries)?)
    }

    /// Deletes some rows, and their entries in the log. Returns true if they were the last.
    fn clear<K: Key, V: Value<K>, L: IntoIterator<Item = protocol::store::Cursor>>(
        &mut self,
        table: Table<K, V>,
        keys: RangeInclusive<K>,
        logged: fn(V) -> L,
    ) -> Result<bool> {
        let rows = self.tables.range(table, keys).take(STEP).collect::<Result<Vec<_>>>()?;
        let done = rows.len() < STEP;
        for (key, value) in rows {
            self.tables.delete(table, &key);
            logged(value).into_iter().for_each(|cursor| self.unlog(cursor));
        }
        Ok(done)
    }
}
