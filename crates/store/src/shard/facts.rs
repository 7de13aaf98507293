//! What is known of a file apart from its records: how far it reaches, its cuts, and its chunks' floors.

use std::ops::Range;

use cue::Cue;
use engine::Tables;
use layout::Width;
use protocol::size::{Outline, Reach};
use protocol::store::{Cursor, FileState, LogEntry};
use protocol::{
    Epoch, FileEvent, FileId, Generation, Header, Sabotage, Seats, Timestamp, Truncation, Version, sabotaged,
};

use super::schema::{CHUNKS, CUTS, Entry, OBJECTS, Object, ShardId, UNCUT, object_key};
use super::{Result, Shard};

/// Whether some file has been written since a truncate that this shard has not heard of.
pub(crate) fn lacks_cut(tables: &Tables, shard_id: ShardId) -> bool {
    tables.range(UNCUT, (shard_id, 0)..=(shard_id, u64::MAX)).next().is_some()
}

impl Shard<'_, '_> {
    /// Stores a fact, unless it follows from those that are known.
    pub(crate) fn note(&mut self, file: FileId, fact: FileEvent) -> Result<()> {
        if let FileEvent::Lift(_, Some(cut)) = fact {
            self.note(file, FileEvent::Truncation(cut))?;
        }
        let old = self.object(file)?;
        let mut object = old;
        match fact {
            FileEvent::Truncation(cut) if cut.generation == old.outline.generation => return Ok(()),
            FileEvent::Truncation(cut) => {
                let outline =
                    Outline { reach: Reach::from(&cut), generation: cut.generation, ..Outline::default() };
                object.outline = object.outline.merge(outline);
                self.cut(file, cut)?;
                if old.has_unwritten {
                    self.cut_unwritten(file, cut)?;
                }
                self.end_bars(file, cut.generation)?;
                object.is_barred = self.has_bar(file)?;
            }
            FileEvent::NOTHING => return Ok(()),
            FileEvent::WriteBarrier(bar) | FileEvent::Lift(bar, _) => {
                self.note_bar(file, bar, matches!(fact, FileEvent::Lift(..)))?;
                object.is_barred = self.has_bar(file)?;
            }
            FileEvent::Spilled => return self.note(file, FileEvent::Widened(Width::All)),
            FileEvent::Widened(width) if width <= old.outline.width => return Ok(()),
            FileEvent::Widened(width) => {
                old.width_logged.inspect(|&logged| self.unlog(logged));
                object.outline.width = width;
                object.width_logged = Some(self.log_fact(file, fact)?);
            }
            FileEvent::Unwritten(unwritten) => {
                self.note_unwritten(file, unwritten)?;
                object.has_unwritten = true;
            }
            FileEvent::Fenced(token) => self.raise_token(file, token)?,
            FileEvent::Floor { chunk, version } => self.raise_floor(file, chunk, version)?,
            FileEvent::Settled(epoch) if old.settled.is_some_and(|(known, _)| known >= epoch) => {
                return Ok(());
            }
            FileEvent::Settled(epoch) => {
                old.settled.inspect(|&(_, logged)| self.unlog(logged));
                object.settled = Some((epoch, self.log_fact(file, fact)?));
            }
        }
        self.put_object(file, old, object);
        Ok(())
    }

    /// What the acknowledgement of a fact says about its file.
    pub(crate) fn state_after(&self, file: FileId, fact: FileEvent) -> Result<FileState> {
        let outline = self.object(file)?.outline;
        Ok(match fact {
            FileEvent::Widened(_) => {
                FileState { outline, cut: self.last_cut(file)?, token: self.token(file)? }
            }
            _ => FileState { outline, ..FileState::default() },
        })
    }

    fn put_object(&mut self, file: FileId, old: Object, new: Object) {
        let key = object_key(self.shard_id, file);
        self.tables.put(OBJECTS, &key, &new);
        match (old.outline.size(), new.outline.size()) {
            (Some(_), None) => self.tables.put(UNCUT, &key, &()),
            (None, Some(_)) => self.tables.delete(UNCUT, &key),
            _ => {}
        }
    }

    /// Whether a [`FileEvent::Settled`] applies to the record. None applies to a compaction, which changes no byte.
    pub(crate) fn is_settled(&self, header: &Header) -> Result<bool> {
        let settled = self.object(header.file)?.settled;
        Ok(!header.is_compaction() && settled.is_some_and(|(epoch, _)| header.epoch <= epoch))
    }

    /// The latest epoch that the shard knows to be settled for a file. For a deleted file, every epoch is.
    pub(crate) fn settled_epoch(&self, file: FileId) -> Result<Option<Epoch>> {
        let known = self.object(file)?.settled.map(|(epoch, _)| epoch);
        Ok(if super::is_buried(self.tables, file)? { Some(Epoch(u32::MAX)) } else { known })
    }

    /// Notes that the shard has no unmarked record of the file's settled epochs, if so. Its member must be caught up.
    ///
    /// The member takes no fill of one afterwards. So any disk that has this note, however old, has the mark of each one
    /// that the member helped to complete. The member need not inherit the others, and so still counts against them
    /// after a restart. Nothing else could decide them beside a silent member, since their staged fragments are gone.
    pub(crate) fn clear_settled(&mut self, file: FileId) -> Result<()> {
        let old = self.object(file)?;
        let Some((epoch, _)) = old.settled else { return Ok(()) };
        if epoch < self.epoch && old.cleared < Some(epoch) && !self.has_unsettled(file, epoch)? {
            self.put_object(file, old, Object { cleared: Some(epoch), ..old });
        }
        Ok(())
    }

    /// Whether the note of [`Self::clear_settled`] applies to the record.
    pub(super) fn is_cleared(&self, header: &Header) -> Result<bool> {
        let applies = !header.is_compaction() && Some(header.epoch) <= self.object(header.file)?.cleared;
        Ok(applies && !sabotaged(Sabotage::FillSettledEpoch))
    }

    /// The generation of the newest cut that is known.
    pub(crate) fn generation(&self, file: FileId) -> Result<Generation> {
        Ok(self.object(file)?.outline.generation)
    }

    /// The highest stamp among the file's records in the generation of this one.
    pub(crate) fn highest_stamp(&self, header: &Header) -> Result<Timestamp> {
        let Outline { reach, written, .. } = self.object(header.file)?.outline;
        Ok(if reach.generation == header.version.generation { written } else { Timestamp::default() })
    }

    /// The newest cut that is known.
    pub(crate) fn last_cut(&self, file: FileId) -> Result<Option<Truncation>> {
        let key = object_key(self.shard_id, file);
        let last = self.tables.range(CUTS, (key, 0)..=(key, u64::MAX)).next_back().transpose()?;
        Ok(last.map(|(_, (cut, _))| cut))
    }

    pub(super) fn object(&self, file: FileId) -> Result<Object> {
        Ok(self.last_object.get(self.tables, &object_key(self.shard_id, file))?.unwrap_or_default())
    }

    /// Every file with a record has an object, which is how its records are found when it is deleted.
    pub(super) fn note_in_object(&mut self, entry: &Entry) -> Result<()> {
        let key = object_key(self.shard_id, entry.header.file);
        let old = self.last_object.get(self.tables, &key)?;
        let mut object = old.unwrap_or_default();
        if entry.is_marked() {
            object.outline = object.outline.merge(Outline::from(&entry.header));
        } else if entry.header.version.generation == object.outline.reach.generation {
            object.outline.written = object.outline.written.max(entry.header.time);
        }
        if old != Some(object) {
            self.put_object(entry.header.file, old.unwrap_or_default(), object);
        }
        Ok(())
    }

    /// The cuts that begin within a range of a chunk, and the latest that begins before it.
    pub(super) fn cuts(&self, file: FileId, chunk: u64, range: &Range<u32>) -> Result<Vec<Truncation>> {
        let key = object_key(self.shard_id, file);
        let mut cuts = Vec::new();
        for row in self.tables.range(CUTS, (key, 0)..(key, chunk + u64::from(range.end))).rev() {
            let (_, (cut, _)) = row?;
            cuts.push(cut);
            if cut.from <= chunk + u64::from(range.start) {
                break;
            }
        }
        Ok(cuts)
    }

    /// The longest prefix of `range` in which at most `lookup_limit` cuts begin. A file that is extended by one byte at a
    /// time has a cut at every byte.
    pub(super) fn page_of_cuts(&self, file: FileId, chunk: u64, range: Range<u32>) -> Result<Range<u32>> {
        let (key, start) = (object_key(self.shard_id, file), chunk + u64::from(range.start));
        let mut within = self.tables.range(CUTS, (key, start)..(key, chunk + u64::from(range.end)));
        let first_left_out = within.nth(self.tuning.lookup_limit.max(1)).transpose()?;
        Ok(range.start..first_left_out.map_or(range.end, |((_, from), _)| (from - chunk) as u32))
    }

    /// The only cuts that matter to a record of `generation` in `range`: the latest, and the first that covers some of
    /// the record. Generations rise with offsets, so bisection finds that one.
    pub(super) fn cuts_over(
        &self,
        file: FileId,
        chunk: u64,
        range: &Range<u32>,
        generation: Generation,
    ) -> Result<Vec<Truncation>> {
        let key = object_key(self.shard_id, file);
        let latest_before = |end: u64| -> Result<Option<Truncation>> {
            let row = self.tables.range(CUTS, (key, 0)..(key, end)).next_back().transpose()?;
            Ok(row.map(|(_, (cut, _))| cut))
        };
        let Some(latest) = latest_before(chunk + u64::from(range.end))? else { return Ok(Vec::new()) };
        let (mut first, mut uncovered_until) = (latest, chunk + u64::from(range.start));
        while first.generation > generation && uncovered_until < first.from {
            let middle = uncovered_until.midpoint(first.from);
            match latest_before(middle + 1)?.filter(|cut| cut.generation > generation) {
                Some(cut) => first = cut,
                None => uncovered_until = middle + 1,
            }
        }
        Ok(vec![latest, first])
    }

    /// A cut covers every earlier one that begins no sooner. So those that are kept rise in both.
    fn cut(&mut self, file: FileId, cut: Truncation) -> Result<()> {
        let key = object_key(self.shard_id, file);
        let before = self.tables.range(CUTS, (key, 0)..=(key, cut.from)).next_back().transpose()?;
        if before.is_some_and(|(_, (other, _))| other.generation >= cut.generation) {
            return Ok(());
        }
        let later = self.tables.range(CUTS, (key, cut.from)..=(key, u64::MAX));
        let covered =
            later.take_while(|row| !matches!(row, Ok((_, (other, _))) if other.generation > cut.generation));
        for (place, (_, logged)) in covered.collect::<Result<Vec<_>>>()? {
            self.tables.delete(CUTS, &place);
            self.unlog(logged);
        }
        let logged = self.log_fact(file, FileEvent::Truncation(cut))?;
        self.tables.put(CUTS, &(key, cut.from), &(cut, logged));
        self.account_for_cut(file, cut)?;
        self.trim_later(file, cut)
    }

    fn raise_floor(&mut self, file: FileId, chunk: u64, version: Version) -> Result<()> {
        let key = (object_key(self.shard_id, file), chunk);
        let mut summary = self.summary(key)?;
        match summary.floor {
            Some((floor, _)) if floor >= version => return Ok(()),
            Some((_, logged)) => self.unlog(logged),
            None => {}
        }
        tracing::debug!(rare = Cue::FloorSet.text(), %file, chunk, ?version);
        summary.floor = Some((version, self.log_fact(file, FileEvent::Floor { chunk, version })?));
        self.tables.put(CHUNKS, &key, &summary);
        Ok(())
    }

    pub(super) fn log_fact(&mut self, file: FileId, fact: FileEvent) -> Result<Cursor> {
        self.log(LogEntry::FileEvent(file, fact), Seats::default())
    }
}
