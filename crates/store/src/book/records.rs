//! The life of a record on one member: stored or inherited, marked, and at last reclaimed or discarded.
//!
//! A record is in `UNMARKED` until it is marked, and in the log from then on. A marked record is in
//! `WANTED` while its fragment is missing. No record is kept that marks and cuts cover entirely.
//!
//! A member that knows a compaction's record takes no unmarked record beneath it, and one that has taken such a
//! record from a settler refuses the compactor. A compaction needs every member, so at most one of the two becomes
//! complete: a failed write is never read and then hidden.

use std::ops::Range;

use bytes::Bytes;
use protocol::store::News;
use protocol::{Fact, Header, Ranges, Sabotage, Seats, Version, overlap, sabotaged};
use vault::Blob;

use super::schema::{
    CHUNKS, CLASSES, ChunkKey, Entry, LEDGERS, Lack, RECORDS, RecordKey, Summary, UNMARKED, UNTIDY, WANTED,
};
use super::{Arrival, Book, Result, is_buried, ledger};

/// What lies around a record.
struct Surroundings {
    overlapping: Vec<Entry>,
    /// The highest version that overlaps it, cuts included.
    highest: Version,
    floor: Version,
    /// Whether marks and cuts cover all of it.
    covered: bool,
}

impl Surroundings {
    /// The compactions that would hide some of the record.
    fn compactions(&self, header: &Header) -> impl Iterator<Item = &Entry> {
        self.overlapping.iter().filter(|it| it.header.compacted && it.header.version > header.version)
    }
}

impl Book<'_, '_> {
    /// Stores a writer's fragment, unless it is below its chunk's floor: the compaction would hide it after
    /// readers had seen it. Returns the highest version that overlaps the record, and the floor.
    pub(crate) fn write(&mut self, header: &Header, fragment: Bytes) -> Result<(Version, Version)> {
        let around = self.surroundings(header)?;
        let floor = around.compactions(header).map(|it| it.header.version).fold(around.floor, Version::max);
        let floor = if sabotaged(Sabotage::IgnoreFloor) { Version::default() } else { floor };
        if !around.covered && header.version >= floor {
            self.keep(header, fragment, Arrival::New(RecordKey::of(self.tenure, header)))?;
        }
        Ok((around.highest, floor))
    }

    /// Stores a settler's fragment, unless a compaction's record has come first. One that is still on its way
    /// loses instead: the floor is raised above it.
    pub(crate) fn fill(&mut self, header: &Header, fragment: Bytes) -> Result<()> {
        let around = self.surroundings(header)?;
        if sabotaged(Sabotage::FillUnderCompaction) && !around.covered {
            return self.keep(header, fragment, Arrival::Supplied);
        }
        if around.compactions(header).next().is_some() {
            tracing::debug!(rare = "fill refused under a compaction", ?header);
            return Ok(());
        }
        if around.covered {
            return Ok(());
        }
        if header.version < around.floor {
            tracing::debug!(rare = "filled in under a floor", ?header);
            let version = Version { counter: around.floor.counter.saturating_add(1), ..around.floor };
            self.note(header.file, Fact::Floor { chunk: header.chunk(), version })?;
        }
        self.keep(header, fragment, Arrival::Supplied)
    }

    fn keep(&mut self, header: &Header, fragment: Bytes, if_unknown: Arrival) -> Result<()> {
        let known = self.entry(header)?;
        if known.as_ref().is_some_and(Entry::is_held) {
            return Ok(());
        }
        self.sweep_under(header)?;
        let mut entry = Entry { lack: Lack::Inherited, ..known.clone().unwrap_or_else(|| bare(header)) };
        if entry.fragment.is_none() {
            entry = entry.with_fragment(self.tables.append_blob(fragment)?);
        }
        if !entry.is_marked() {
            self.effects.arrival = Some(if known.is_none() { if_unknown } else { Arrival::Supplied });
        }
        self.replace(known.as_ref(), Some(&entry))
    }

    /// Stores a former's fragment of an unmarked record, unless that has been decided meanwhile.
    pub(crate) fn entrust(&mut self, header: &Header, fragment: Bytes) -> Result<()> {
        let Some(known) = self.entry(header)?.filter(Entry::may_be_with_former) else { return Ok(()) };
        tracing::debug!(rare = "entrusted with a fragment", ?header);
        let entry = known.with_fragment(self.tables.append_blob(fragment)?);
        self.replace(Some(&known), Some(&Entry { lack: Lack::Entrusted, ..entry }))
    }

    /// Drops the unmarked records that a compaction overlaps. Those that it was made from were marked on every member.
    fn sweep_under(&mut self, header: &Header) -> Result<()> {
        if !header.compacted {
            return Ok(());
        }
        let overlapping = self.surroundings(header)?.overlapping;
        let mut beneath =
            overlapping.iter().filter(|it| !it.is_marked() && it.header.version < header.version);
        beneath.try_for_each(|entry| self.replace(Some(entry), None))
    }

    /// Stores the fragment of a marked record, if it is still wanted.
    pub(crate) fn restore(&mut self, header: &Header, fragment: Bytes) -> Result<bool> {
        let wanted = self.entry(header)?.filter(|entry| entry.is_marked() && entry.fragment.is_none());
        let Some(known) = wanted else { return Ok(false) };
        let entry = known.with_fragment(self.tables.append_blob(fragment)?);
        self.replace(Some(&known), Some(&entry)).map(|()| true)
    }

    /// Remembers an unmarked record that a peer reported during a join.
    pub(crate) fn inherit(&mut self, header: &Header, blank: bool) -> Result<()> {
        let known = self.entry(header)?;
        let lack = if blank { Lack::InheritedBlank } else { Lack::Inherited };
        let is_news =
            known.as_ref().is_none_or(|it| blank && it.lack == Lack::Inherited && it.fragment.is_none());
        if is_news && !self.is_moot(header)? {
            tracing::debug!(rare = "inherited a header", ?header, blank);
            self.replace(
                known.as_ref(),
                Some(&Entry { lack, ..known.clone().unwrap_or_else(|| bare(header)) }),
            )?;
        }
        Ok(())
    }

    /// Whether an unmarked record is covered, or overlapped by a compaction that has finished without it.
    fn is_moot(&self, header: &Header) -> Result<bool> {
        let around = self.surroundings(header)?;
        Ok(around.covered || around.compactions(header).any(Entry::is_marked))
    }

    /// Notes that a record is complete, and reclaims what it finishes covering.
    pub(crate) fn mark(&mut self, header: &Header, holders: Seats) -> Result<()> {
        let known = self.entry(header)?;
        // A mark can outlive its file, whose records are freed only once.
        if known.as_ref().is_some_and(Entry::is_marked) || is_buried(self.tables, header.file)? {
            return Ok(());
        }
        let around = self.surroundings(header)?;
        if around.covered {
            return self.replace(known.as_ref(), None);
        }
        let mut entry = known.clone().unwrap_or_else(|| bare(header));
        if entry.fragment.is_none() && header.stripe.sealed_len(self.tenure.seat) == 0 {
            entry = entry.with_fragment(self.tables.append_blob(Bytes::new())?);
        }
        // In another epoch, a seat that acknowledged it may have another disk.
        let holders = if header.epoch == self.epoch { holders } else { Seats::default() };
        entry.logged = Some(self.log(News::Marked(header.clone()), holders)?);
        self.replace(known.as_ref(), Some(&entry))?;
        let mut lower = around.overlapping.iter().filter(|other| other.header.version < header.version);
        lower.try_for_each(|other| self.reclaim(other))?;
        self.sweep_under(header)
    }

    /// Drops a record that the settler found absent.
    pub(crate) fn discard(&mut self, header: &Header) -> Result<()> {
        let unmarked = self.entry(header)?.filter(|entry| !entry.is_marked());
        self.replace(unmarked.as_ref(), None)
    }

    /// Stops counting on a fragment that has a bad block, unless it was freed while it was being read. Its bytes stay
    /// as [`Entry::damaged`]. The member may have acknowledged it, so for this record it counts as blank.
    pub(crate) fn lose(&mut self, header: &Header, fragment: Blob) -> Result<bool> {
        let Some(known) = self.entry(header)?.filter(|entry| entry.fragment == Some(fragment)) else {
            return Ok(false);
        };
        let damaged = Some(fragment).filter(|_| !sabotaged(Sabotage::FreeDamaged));
        let entry = Entry { fragment: None, damaged, lack: Lack::Rotted, ..known.clone() };
        self.replace(Some(&known), Some(&entry)).map(|()| true)
    }

    /// Drops a record if marks and cuts cover all of it.
    pub(super) fn reclaim(&mut self, entry: &Entry) -> Result<()> {
        if self.is_covered(&entry.header)? {
            tracing::debug!(rare = "reclaimed a record", header = ?entry.header);
            self.replace(Some(entry), None)?;
        }
        Ok(())
    }

    pub(crate) fn entry(&self, header: &Header) -> Result<Option<Entry>> {
        self.tables.get(RECORDS, &RecordKey::of(self.tenure, header))
    }

    pub(super) fn is_covered(&self, header: &Header) -> Result<bool> {
        // A large record under many small ones is asked about at each of their marks. Its ends answer fast.
        let Range { start, end } = header.range();
        if end - start > 2 {
            for byte in [end - 1..end, start..start + 1] {
                if !self.surroundings_of_part(header, byte)?.covered {
                    return Ok(false);
                }
            }
        }
        Ok(self.surroundings(header)?.covered)
    }

    fn surroundings(&self, header: &Header) -> Result<Surroundings> {
        self.surroundings_of_part(header, header.range())
    }

    fn surroundings_of_part(&self, header: &Header, part: Range<u32>) -> Result<Surroundings> {
        let chunk = RecordKey::of(self.tenure, header).chunk;
        let summary = self.summary(chunk)?;
        let (overlapping, _) = self.overlapping(chunk, &summary, part.clone(), usize::MAX)?;
        let generation = self.object(header.file)?.outline.generation;
        // Cuts of the record's own generation, or an earlier one, are below it.
        let was_cut = generation > header.version.generation;
        let cuts = if was_cut { self.cuts(header.file, header.chunk(), &part)? } else { Vec::new() };

        let marks = overlapping
            .iter()
            .filter(|entry| entry.is_marked() || sabotaged(Sabotage::ReclaimEarly))
            .map(|entry| &entry.header);
        let covers = marks.map(|mark| (mark.version, mark.range()));
        let covers = covers.chain(cuts.iter().map(|cut| (cut.version(), cut.range_in(header.chunk()))));
        let mut left = Ranges::new(part.clone());
        covers
            .filter(|(version, _)| *version > header.version)
            .for_each(|(_, range)| drop(left.take(&range)));

        let versions =
            overlapping.iter().map(|entry| entry.header.version).chain(cuts.iter().map(|cut| cut.version()));
        Ok(Surroundings {
            highest: versions.max().unwrap_or_default(),
            floor: summary.floor.map(|(version, _)| version).unwrap_or_default(),
            // A record with no bytes only sets the size, and the next cut sets it anew.
            covered: if part.is_empty() { was_cut } else { left.is_empty() },
            overlapping,
        })
    }

    /// The records that overlap a prefix of `range`, and the end of that prefix. It is the whole range
    /// unless one class has more than `limit` records there.
    pub(super) fn overlapping(
        &self,
        chunk: ChunkKey,
        summary: &Summary,
        mut range: Range<u32>,
        limit: usize,
    ) -> Result<(Vec<Entry>, u32)> {
        let mut entries = Vec::new();
        for class in (0..CLASSES).filter(|class| summary.classes & (1 << class) != 0) {
            for (taken, row) in self.tables.range(RECORDS, RecordKey::near(chunk, class, &range)).enumerate()
            {
                let (key, entry) = row?;
                if taken >= limit && key.start > range.start {
                    range.end = key.start;
                    break;
                }
                entries.push(entry);
            }
        }
        entries.retain(|entry| overlap(&entry.header.range(), &range).is_some());
        Ok((entries, range.end))
    }

    pub(super) fn summary(&self, chunk: ChunkKey) -> Result<Summary> {
        Ok(self.tables.get(CHUNKS, &chunk)?.unwrap_or_default())
    }

    /// The one place where a record's row changes. It keeps every other table in step.
    pub(super) fn replace(&mut self, old: Option<&Entry>, new: Option<&Entry>) -> Result<()> {
        let Some(header) = new.or(old).map(|entry| &entry.header) else { return Ok(()) };
        let key = RecordKey::of(self.tenure, header);
        let change = |test: fn(&Entry) -> bool| match (old.is_some_and(test), new.is_some_and(test)) {
            (was, is) if was != is => Some(is),
            _ => None,
        };
        match new {
            Some(entry) => self.tables.put(RECORDS, &key, entry),
            None => self.tables.delete(RECORDS, &key),
        }
        if let Some(fragment) =
            old.and_then(Entry::blob).filter(|&blob| new.and_then(Entry::blob) != Some(blob))
            && !sabotaged(Sabotage::LeakFragments)
        {
            self.tables.free_blob(fragment);
        }
        if let Some(cursor) = old.and_then(|old| old.logged).filter(|_| new.is_none()) {
            self.unlog(cursor);
        }
        match change(|entry| !entry.is_marked()) {
            Some(true) => {
                self.tables.put(UNMARKED, &key, &());
                self.effects.unmarked = true;
            }
            Some(false) => self.tables.delete(UNMARKED, &key),
            None => {}
        }
        if let Some(wanted) = change(|entry| entry.is_marked() && entry.fragment.is_none()) {
            self.set_wanted(key, header, wanted)?;
        }
        if let Some(damaged) = change(|entry| entry.damaged.is_some()) {
            let mut ledger = ledger(self.tables, self.tenure)?;
            ledger.damaged = ledger.damaged.strict_add_signed(if damaged { 1 } else { -1 });
            self.tables.put(LEDGERS, &self.tenure, &ledger);
        }
        if let Some(entry) = new {
            self.note_in_object(entry)?;
        }
        self.summarize(key, header, change(|_| true), change(Entry::is_marked))
    }

    fn set_wanted(&mut self, key: RecordKey, header: &Header, wanted: bool) -> Result<()> {
        let mut ledger = ledger(self.tables, self.tenure)?;
        let step = if wanted { 1 } else { -1 };
        ledger.wanted = ledger.wanted.saturating_add_signed(step);
        let bytes = header.stripe.sealed_len(self.tenure.seat) as i64;
        ledger.wanted_bytes = ledger.wanted_bytes.saturating_add_signed(step * bytes);
        self.tables.put(LEDGERS, &self.tenure, &ledger);
        if wanted {
            self.tables.put(WANTED, &key, &());
            self.effects.wanted = true;
        } else {
            self.tables.delete(WANTED, &key);
        }
        Ok(())
    }

    /// Updates the chunk's summary for a record that has come or gone, or whose mark has.
    fn summarize(
        &mut self,
        key: RecordKey,
        header: &Header,
        exists: Option<bool>,
        marked: Option<bool>,
    ) -> Result<()> {
        if exists.is_none() && marked.is_none() {
            return Ok(());
        }
        let mut summary = self.summary(key.chunk)?;
        if let Some(exists) = exists {
            summary.classes |= 1 << key.class;
            summary.records = summary.records.saturating_add_signed(if exists { 1 } else { -1 });
        }
        if let Some(marked) = marked {
            self.account(key.chunk, &mut summary, header, marked);
        }
        if summary.records == 0 && summary.floor.is_none() {
            self.tables.delete(CHUNKS, &key.chunk);
            self.tables.delete(UNTIDY, &key.chunk);
        } else {
            self.tables.put(CHUNKS, &key.chunk, &summary);
        }
        Ok(())
    }
}

fn bare(header: &Header) -> Entry {
    Entry { header: header.clone(), fragment: None, damaged: None, lack: Lack::Inherited, logged: None }
}
