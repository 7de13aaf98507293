//! Bars, which hold back a file's writes while it is truncated: see [`FileEvent::WriteBarrier`].
//!
//! The service ends each of a file's bars in all its groups before it raises the next. So a shard keeps only the latest
//! bar or lift of an era, and none that a cut has passed.
//!
//! Eras are kept apart because a restored service may have forgotten a bar whose cut is on some member. Its own bars
//! and lifts say nothing about that one. Its cuts do, because no bar of its own is complete until that one has ended.

use std::collections::BTreeSet;

use engine::{Table, Tables};
use protocol::history::Era;
use protocol::store::{Answer, Cursor, Refusal};
use protocol::{FileEvent, FileId, Generation};

use super::schema::{BARS, LIFTS, ObjectKey, object_key};
use super::{Result, Shard};

/// The most rows that are read for one heartbeat.
const REPORTED_MAX: usize = 1024;

/// Some of the bars that stand on this server, in any shard. If there are many, they start at a random one, so that bars
/// which cannot be ended yet do not hide the others for good.
pub(crate) fn standing_bars(
    tables: &Tables,
    random: impl FnOnce() -> u64,
) -> Result<Vec<(FileId, Generation)>> {
    let count = tables.range(BARS, ..).count();
    let skipped = if count > REPORTED_MAX { random() as usize % count } else { 0 };
    let rows = tables.range(BARS, ..).skip(skipped).take(REPORTED_MAX);
    let bars = rows.map(|row| row.map(|(((_, file), _), (bar, _))| (FileId(file), bar)));
    Ok(Vec::from_iter(bars.collect::<Result<BTreeSet<_>>>()?))
}

impl Shard<'_, '_> {
    /// Whether the file's writes must wait.
    pub(crate) fn is_barred(&self, file: FileId) -> Result<bool> {
        Ok(self.object(file)?.is_barred)
    }

    /// The first of the bars that stand in this shard.
    pub(crate) fn bars(&self) -> Result<BTreeSet<(FileId, Generation)>> {
        let all = (object_key(self.shard_id, FileId(0)), 0)
            ..=(object_key(self.shard_id, FileId(u64::MAX)), u32::MAX);
        let rows = self.tables.range(BARS, all).take(REPORTED_MAX);
        rows.map(|row| row.map(|(((_, file), _), (bar, _))| (FileId(file), bar))).collect()
    }

    /// Refuses to acknowledge a bar that would hold nothing back, or that would follow one of an earlier era.
    pub(crate) fn admit_bar(&self, file: FileId, bar: Generation) -> Result<Answer<()>> {
        let key @ (object, _) = self.bar_key(file, bar);
        let follows_forgotten = self.tables.range(BARS, (object, 0)..key).next().transpose()?.is_some();
        let has_ended = self.generation(file)? >= bar
            || self.tables.get(LIFTS, &key)?.is_some_and(|(lift, _)| lift >= bar)
            || self.tables.get(BARS, &key)?.is_some_and(|(other, _)| other > bar);
        Ok(if follows_forgotten || has_ended { Err(Refusal::Barred) } else { Ok(()) })
    }

    /// Stores a bar or its lift, unless something later is known.
    pub(super) fn note_bar(&mut self, file: FileId, bar: Generation, is_lifted: bool) -> Result<()> {
        let key = self.bar_key(file, bar);
        let (standing, lifted) = (self.tables.get(BARS, &key)?, self.tables.get(LIFTS, &key)?);
        let known = standing.map(|(known, _)| (known, false)).or(lifted.map(|(known, _)| (known, true)));
        if self.generation(file)? >= bar || known >= Some((bar, is_lifted)) {
            return Ok(());
        }
        for (table, row) in [(BARS, standing), (LIFTS, lifted)] {
            row.inspect(|&(_, logged)| self.drop_bar(table, key, logged));
        }
        let (table, fact) = if is_lifted {
            (LIFTS, FileEvent::Lift(bar, self.last_cut(file)?))
        } else {
            (BARS, FileEvent::WriteBarrier(bar))
        };
        let logged = self.log_fact(file, fact)?;
        self.tables.put(table, &key, &(bar, logged));
        self.effects.barred |= !is_lifted;
        Ok(())
    }

    /// Drops the bars and lifts that a cut has passed.
    pub(super) fn end_bars(&mut self, file: FileId, cut: Generation) -> Result<()> {
        let last @ (object, _) = self.bar_key(file, cut);
        for table in [BARS, LIFTS] {
            let rows = self.tables.range(table, (object, 0)..=last).collect::<Result<Vec<_>>>()?;
            for (key, (_, logged)) in rows.into_iter().filter(|(_, (bar, _))| *bar <= cut) {
                self.drop_bar(table, key, logged);
            }
        }
        Ok(())
    }

    pub(super) fn has_bar(&self, file: FileId) -> Result<bool> {
        let object = object_key(self.shard_id, file);
        Ok(self.tables.range(BARS, (object, 0)..=(object, u32::MAX)).next().transpose()?.is_some())
    }

    fn drop_bar(
        &mut self,
        table: Table<(ObjectKey, u32), (Generation, Cursor)>,
        key: (ObjectKey, u32),
        logged: Cursor,
    ) {
        self.tables.delete(table, &key);
        self.unlog(logged);
    }

    fn bar_key(&self, file: FileId, bar: Generation) -> (ObjectKey, u32) {
        (object_key(self.shard_id, file), Era::of_generation(bar).0.into())
    }
}
