//! The life of a record on one member: stored or inherited, marked, and at last reclaimed or discarded.
//!
//! A record is in `UNMARKED` until it is marked, and in the log from then on. A marked record is in
//! `WANTED` while its fragment is missing, unless it is [excused](protocol::placing).
//! No record is kept for long that marks and cuts cover entirely.
//!
//! Apart from [`Shard::is_deep`], no step looks at more than `scan_limit` records, whatever is piled on a chunk.
//! A scan that stops short errs on the safe side: it takes a record for uncovered, takes the chunk's highest version for one that overlaps, and leaves the
//! rest to [`super::reclaim`]. Compactions are few, and are always all seen.
//!
//! A member that knows a compaction's record takes no unmarked record beneath it, and one that has taken such a
//! record from a settler refuses the compactor. A compaction needs every member, so at most one of the two becomes
//! complete: a failed write is never read and then hidden.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use cue::Cue;
use engine::Blob;
use layout::MAX_CHUNK;
use protocol::quorum::stages_compactions;
use protocol::resolve::Releases;
use protocol::store::LogEntry;
use protocol::users::Limit;
use protocol::{FileEvent, Header, Ranges, Sabotage, Seats, Version, overlap, sabotaged};

use super::schema::{
    CHUNKS, CLASSES, COMPACTIONS, ChunkKey, Entry, HealQueue, LEDGERS, MissingReason, RECORDS, RecordKey,
    Summary, UNMARKED, UNRECLAIMED, UNTIDY, Unmarked, WANTED,
};
use super::view::LOOKUP_PILES;
use super::{Arrival, Result, Shard, ledger};

/// Looking up a chunk's summary and opening its scans takes about as long as reading this many records.
pub(super) const SCAN_OVERHEAD: usize = 4;
/// A chunk takes no more writes once it has this many times `pile_limit` records. Reclaiming holds them all in memory.
const CHUNK_RECORDS_FACTOR: u64 = 64;
/// Nor may more than `pile_limit` records share a byte, because a lookup's answer must hold them all. They are counted only
/// where the marked records' lengths add up to more than this: d records that share a byte, and of which none is covered,
/// are at least d * d / 4 bytes long in all.
const UNCOUNTED_LENGTH_MAX: u64 = 4 * MAX_CHUNK as u64;

/// The records that overlap a range.
pub(super) struct Scan {
    pub(super) entries: Vec<Entry>,
    /// They are for the range up to here.
    pub(super) end: u32,
    /// Whether the budget ran out, so that some are missing.
    pub(super) is_partial: bool,
}

/// Where the fragment of a record comes from.
pub(crate) enum Supply {
    Sent(engine::Payload),
    /// The member then holds it only tentatively.
    Offered(engine::Payload),
    /// The caller has seen that it is staged, or stored already.
    Staged,
}

/// What lies around a record.
struct Surroundings {
    overlapping: Vec<Entry>,
    /// Whether `overlapping` lacks some, so that `covered` may be false though the record is covered.
    is_partial: bool,
    /// No cut, and no record that overlaps it, is above both this and its own version.
    highest: Version,
    floor: Version,
    /// Whether marks and cuts cover all of it.
    covered: bool,
}

impl Surroundings {
    /// The version below which the record may not be stored.
    fn floor_for(&self, header: &Header) -> Version {
        let floor = self.compactions(header).map(|it| it.header.version).fold(self.floor, Version::max);
        if sabotaged(Sabotage::IgnoreFloor) { Version::default() } else { floor }
    }

    /// The compactions that would hide some of the record.
    fn compactions<'a>(&'a self, header: &'a Header) -> impl Iterator<Item = &'a Entry> {
        // No compaction is made over open bytes of a claim, so none hides anything that a flush could still change.
        let is_above = move |other: &Header| other.version > header.version && !header.is_under_claim();
        self.overlapping.iter().filter(move |it| it.header.is_compaction() && is_above(&it.header))
    }
}

impl Shard<'_, '_> {
    /// Stores a writer's fragment, unless it is below its chunk's floor: the compaction would hide it after
    /// readers had seen it. Returns the highest version that overlaps the record, and the floor.
    ///
    /// A chunk that is too crowded refuses the write. But a compaction relieves a chunk, and a record that is known
    /// already adds nothing to it, so neither is refused.
    pub(crate) fn write_if_room(
        &mut self,
        header: &Header,
        fragment: Supply,
    ) -> Result<std::result::Result<(Version, Version), Limit>> {
        let summary = self.summary_for(header)?;
        match self.exceeded(&summary, header)? {
            Some(limit)
                if !header.is_compaction() && !header.is_under_claim() && self.entry(header)?.is_none() =>
            {
                Ok(Err(limit))
            }
            _ => self.write_in(&summary, header, fragment).map(Ok),
        }
    }

    /// The limit that keeps a new record out of its chunk, if any.
    fn exceeded(&self, summary: &Summary, header: &Header) -> Result<Option<Limit>> {
        let pile_limit = self.tuning.pile_limit as u64;
        if summary.unmarked() > pile_limit {
            return Ok(Some(Limit::Unfinished));
        }
        let is_crowded =
            summary.records >= pile_limit * CHUNK_RECORDS_FACTOR || self.is_deep(summary, header)?;
        Ok(is_crowded.then_some(Limit::Overlaps))
    }

    /// Whether too many records would share a byte of this one. Each of those has its first byte or its last, or else is covered by it.
    fn is_deep(&self, summary: &Summary, header: &Header) -> Result<bool> {
        let (limit, Range { start, end }) = (self.tuning.pile_limit, header.range());
        if summary.marked <= limit as u64 || summary.marked_length <= UNCOUNTED_LENGTH_MAX || start == end {
            return Ok(false);
        }
        let (chunk, mut sharers) = (RecordKey::of(self.shard_id, header).chunk, BTreeSet::new());
        for byte in [start, end - 1] {
            let scan =
                self.overlapping(chunk, summary, byte..byte + 1, usize::MAX, &mut (LOOKUP_PILES * limit))?;
            sharers.extend(scan.entries.iter().map(|entry| entry.header.version));
            if scan.is_partial || sharers.len() > limit {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What [`Self::write_if_room`] would return, with nothing stored.
    pub(crate) fn versions_around(&mut self, header: &Header) -> Result<(Version, Version)> {
        let around = self.above(&self.summary_for(header)?, header)?;
        Ok((around.highest, around.floor_for(header)))
    }

    /// Whether another record may have some of this one's bytes. Those that a truncate has cut off do not count, so a
    /// file that is rewritten after `O_TRUNC` is vacant even before its old records are freed. Nor do those that are `exempt`.
    pub(crate) fn is_occupied(&self, header: &Header, exempt: impl Fn(&Entry) -> bool) -> Result<bool> {
        Ok(self.first_occupied(header, exempt)?.is_some())
    }

    /// The first byte for which [`Self::is_occupied`] holds. Released claims do not count either.
    pub(super) fn first_occupied(
        &self,
        header: &Header,
        exempt: impl Fn(&Entry) -> bool,
    ) -> Result<Option<u32>> {
        let (summary, range) = (self.summary_for(header)?, header.range());
        if overlap(&summary.bounds, &range).is_none()
            || header.claim_terms().is_some() && protocol::sabotaged(protocol::Sabotage::ClaimOverData)
        {
            return Ok(None);
        }
        let cut = self.cuts(header.file, header.chunk(), &(range.start..range.start + 1))?.pop();
        let uncut_from = cut.map(|cut| cut.version()).unwrap_or_default();
        if summary.highest < uncut_from {
            return Ok(None);
        }
        let (chunk, mut budget) = (RecordKey::of(self.shard_id, header).chunk, self.tuning.scan_limit);
        let scan = self.overlapping(chunk, &summary, range.clone(), usize::MAX, &mut budget)?;
        if scan.is_partial {
            return Ok(Some(range.start));
        }
        let releases = Releases::from_iter(scan.entries.iter().map(|entry| &entry.header));
        let rivals = scan.entries.iter().filter(|entry| !exempt(entry)).map(|entry| &entry.header);
        let rivals = rivals.filter(|rival| rival.version != header.version && rival.version > uncut_from);
        let parts = rivals.flat_map(|rival| releases.occupied_by(rival));
        Ok(parts.filter_map(|part| Some(overlap(&part, &range)?.start)).min())
    }

    /// Whether this record overlaps one that it cannot cover, and that is left from an earlier epoch unmarked or with no fragment here.
    pub(crate) fn hides_unhealed_wide_record(&self, header: &Header) -> Result<bool> {
        let (summary, mut budget) = (self.summary_for(header)?, self.tuning.scan_limit);
        let chunk = RecordKey::of(self.shard_id, header).chunk;
        let is_unhealed = |it: &Entry| it.header.epoch < self.epoch && (!it.is_marked() || it.is_wanted());
        let scan = self.overlapping(chunk, &summary, header.range(), usize::MAX, &mut budget)?;
        let is_wider = |it: &Entry| !header.may_cover(&it.header) && !header.is_claim_or_release();
        Ok(scan.entries.iter().any(|it| is_wider(it) && is_unhealed(it)))
    }

    #[cfg(test)]
    pub(crate) fn write(&mut self, header: &Header, fragment: Bytes) -> Result<(Version, Version)> {
        Ok(self.write_if_room(header, Supply::Sent(fragment.into()))?.expect("the chunk has room"))
    }

    fn write_in(
        &mut self,
        summary: &Summary,
        header: &Header,
        fragment: Supply,
    ) -> Result<(Version, Version)> {
        let around = self.above(summary, header)?;
        let floor = around.floor_for(header);
        if !around.covered && header.version >= floor {
            // A record that is above all of its chunk's cannot be known already.
            let known = if header.version > summary.highest { None } else { self.entry(header)? };
            self.keep(header, known, fragment, Arrival::New(RecordKey::of(self.shard_id, header)))?;
        }
        Ok((around.highest, floor))
    }

    /// The floor of a record's chunk, if the record lies beneath it.
    pub(crate) fn floor_above(&self, header: &Header) -> Result<Option<Version>> {
        Ok(Some(self.summary_for(header)?.floor_for(header)).filter(|&floor| floor > header.version))
    }

    /// Stores a settler's fragment, unless a compaction's record has come first. One that is still on its way
    /// loses instead: the floor is raised above it.
    pub(crate) fn fill(&mut self, header: &Header, fragment: Bytes) -> Result<()> {
        if self.refuses_fill(header)? {
            tracing::debug!(?header, "fill refused in a settled epoch");
            return Ok(());
        }
        let fragment =
            if self.staged(header)?.is_some() { Supply::Staged } else { Supply::Sent(fragment.into()) };
        let around = self.above(&self.summary_for(header)?, header)?;
        if sabotaged(Sabotage::FillUnderCompaction) && !around.covered {
            return self.keep(header, self.entry(header)?, fragment, Arrival::Supplied);
        }
        if around.compactions(header).next().is_some() {
            tracing::debug!(rare = Cue::FillRefusedUnderACompaction.text(), ?header);
            return Ok(());
        }
        if around.covered {
            return Ok(());
        }
        if header.version < around.floor {
            tracing::debug!(rare = Cue::FilledInUnderAFloor.text(), ?header);
            let version = Version { counter: around.floor.counter.saturating_add(1), ..around.floor };
            self.note(header.file, FileEvent::Floor { chunk: header.chunk(), version })?;
        }
        self.keep(header, self.entry(header)?, fragment, Arrival::Supplied)
    }

    /// A fill that was decided before its epoch was known to be settled can arrive at any time.
    fn refuses_fill(&self, header: &Header) -> Result<bool> {
        Ok(self.is_settled(header)? && !sabotaged(Sabotage::FillSettledEpoch))
    }

    /// Stages a settler's fragment, unless the fill would be refused. Returns whether the member has it now.
    pub(crate) fn stage_for_fill(&mut self, header: &Header, fragment: Bytes) -> Result<bool> {
        let around = self.above(&self.summary_for(header)?, header)?;
        if self.refuses_fill(header)? || around.covered || around.compactions(header).next().is_some() {
            return Ok(false);
        }
        if !self.has_fragment(header)? {
            let fragment = self.tables.append_urgent_blob(fragment)?;
            self.keep_staged(header, fragment)?;
        }
        Ok(true)
    }

    fn keep(
        &mut self,
        header: &Header,
        known: Option<Entry>,
        fragment: Supply,
        if_unknown: Arrival,
    ) -> Result<()> {
        let is_offer = matches!(fragment, Supply::Offered(_));
        let is_freed = |known: &Entry| known.is_marked() && header.is_freed_by(self.shard_id.seat);
        if known.as_ref().is_some_and(|it| it.is_held() && (is_offer || !it.is_tentative()) || is_freed(it)) {
            return Ok(());
        }
        self.sweep_under(header)?;
        let lack = if is_offer { MissingReason::Tentative } else { MissingReason::Inherited };
        let mut entry = Entry { lack, ..known.clone().unwrap_or_else(|| bare(header)) };
        let mut taken = None;
        if entry.fragment.is_none() {
            // Until the settler has filled a record in, its file cannot be measured, and so not opened or truncated.
            // Writes that met a full disk leave such records, so a fill must succeed where the write did not.
            let blob = match (fragment, if_unknown) {
                (Supply::Staged, _) => {
                    taken = self.take_staged(header)?;
                    taken.as_ref().map(|staged| staged.fragment)
                }
                (Supply::Sent(bytes), Arrival::Supplied) => Some(self.tables.append_urgent_blob(bytes)?),
                (Supply::Sent(bytes) | Supply::Offered(bytes), _) => {
                    Some(self.append_fragment(header, bytes)?)
                }
            };
            let Some(blob) = blob else {
                return self.assert(false, "a record is stored only with its fragment");
            };
            entry = entry.with_fragment(blob);
        }
        if !entry.is_marked() {
            self.effects.arrival = Some(if known.is_none() { if_unknown } else { Arrival::Supplied });
        }
        self.replace(known.as_ref(), Some(&entry))?;
        self.inherit_damage(taken)
    }

    /// Stores a former's fragment of an unmarked record, unless that has been decided meanwhile, and the former's mark.
    pub(crate) fn entrust(&mut self, header: &Header, fragment: Bytes, is_marked: bool) -> Result<()> {
        // A compaction's mark holds only in its own epoch.
        if is_marked && !header.is_compaction() {
            self.mark(header, Seats::default())?;
            return self.restore(header, fragment).map(drop);
        }
        let Some(known) = self.entry(header)?.filter(Entry::may_be_with_former) else { return Ok(()) };
        tracing::debug!(rare = Cue::EntrustedWithAFragment.text(), ?header);
        let entry = known.with_fragment(self.tables.append_blob(fragment)?);
        self.replace(Some(&known), Some(&Entry { lack: MissingReason::Entrusted, ..entry }))
    }

    /// Drops the unmarked records that a compaction overlaps. Those that it was made from were marked on every member.
    fn sweep_under(&mut self, header: &Header) -> Result<()> {
        if !header.is_compaction() {
            return Ok(());
        }
        let chunk = RecordKey::of(self.shard_id, header).chunk;
        for (key, unmarked) in
            self.tables.range(UNMARKED, RecordKey::of_chunk(chunk)).collect::<Result<Vec<_>>>()?
        {
            if key.version < header.version && overlap(&(key.start..unmarked.end), &header.range()).is_some()
            {
                let swept = self.tables.get(RECORDS, &key)?.filter(|entry| !entry.header.is_under_claim());
                self.replace(swept.as_ref(), None)?;
            }
        }
        Ok(())
    }

    /// Stores the fragment of a marked record, if it is still wanted.
    pub(crate) fn restore(&mut self, header: &Header, fragment: Bytes) -> Result<bool> {
        let wanted = self.entry(header)?.filter(Entry::is_wanted);
        let Some(known) = wanted else { return Ok(false) };
        let entry = known.with_fragment(self.tables.append_blob(fragment)?);
        self.replace(Some(&known), Some(&entry)).map(|()| true)
    }

    /// Remembers an unmarked record that a peer reported during a join.
    pub(crate) fn inherit(&mut self, header: &Header, blank: bool) -> Result<()> {
        let known = self.entry(header)?;
        let lack = if blank { MissingReason::InheritedBlank } else { MissingReason::Inherited };
        let is_news = known
            .as_ref()
            .is_none_or(|it| blank && it.lack == MissingReason::Inherited && it.fragment.is_none());
        if is_news
            && header.stripe.code.has_seat(self.shard_id.seat)
            && (blank || !self.is_cleared(header)?)
            && !self.is_moot(header)?
        {
            tracing::debug!(rare = Cue::InheritedAHeader.text(), ?header, blank);
            self.replace(
                known.as_ref(),
                Some(&Entry { lack, ..known.clone().unwrap_or_else(|| bare(header)) }),
            )?;
        }
        Ok(())
    }

    /// Whether an unmarked record is covered, or overlapped by a compaction that has finished without it.
    fn is_moot(&mut self, header: &Header) -> Result<bool> {
        let around = self.above(&self.summary_for(header)?, header)?;
        Ok(around.covered || around.compactions(header).any(Entry::is_marked))
    }

    /// Notes that a record is complete, and reclaims what it finishes covering.
    pub(crate) fn mark(&mut self, header: &Header, holders: Seats) -> Result<()> {
        // In another epoch, a seat that acknowledged it may have another disk.
        let holders = if header.epoch == self.epoch { holders } else { Seats::default() };
        self.mark_as(header, self.entry(header)?, holders, false)
    }

    /// The same, given the record's entry, and seats that hold it in this epoch. Those may [excuse](super::excuses) this member.
    pub(super) fn mark_as(
        &mut self,
        header: &Header,
        known: Option<Entry>,
        holders: Seats,
        is_excused: bool,
    ) -> Result<()> {
        // A mark can outlive its file, whose records are freed only once.
        if known.as_ref().is_some_and(Entry::is_marked)
            || !header.stripe.code.has_seat(self.shard_id.seat)
            || self.is_buried(header.file)?
        {
            return Ok(());
        }
        let mut budget = self.tuning.scan_limit;
        let summary = self.summary_for(header)?;
        // A record that is known to overlap no other can neither cover one nor be covered by one.
        let rivals =
            if known.is_some() && !summary.may_overlap { summary.without_records() } else { summary };
        let around = self.surroundings(&rivals, header, header.range(), &mut budget)?;
        if around.covered {
            return self.replace(known.as_ref(), None);
        }
        let mut entry = known.clone().unwrap_or_else(|| bare(header));
        if entry.fragment.is_none() && header.stripe.sealed_len(self.shard_id.seat) == 0 {
            entry = entry.with_fragment(self.tables.append_blob(Bytes::new())?);
        }
        let taken = if entry.fragment.is_none() { self.take_staged(header)? } else { None };
        if let Some(staged) = &taken {
            entry = entry.with_fragment(staged.fragment);
        }
        let mut entry = self.take_from_earlier(entry)?;
        let is_freed = header.is_freed_by(self.shard_id.seat);
        if is_freed || is_excused && entry.blob().is_none() {
            tracing::debug!(rare = Cue::ExcusedFromARecord.text(), ?header);
            self.free_if_new(known.as_ref(), &entry);
            entry = Entry { fragment: None, damaged: None, lack: MissingReason::Excused, ..entry };
        }
        // This member may have reclaimed the record already. If it told its peers again, and they had reclaimed it too,
        // the record could go round the group for ever. Its holders tell whoever lacks it.
        let may_be_echo = around.is_partial && known.is_none();
        let holders = if may_be_echo { header.stripe.code.seats().collect() } else { holders };
        entry.logged = Some(self.log(LogEntry::Marked(header.clone()), holders)?);
        self.replace(known.as_ref(), Some(&entry))?;
        self.inherit_damage(taken.filter(|_| !is_freed))?;
        let mut is_unsure = around.is_partial;
        for lower in around
            .overlapping
            .iter()
            .filter(|other| other.header.version < header.version && header.may_cover(&other.header))
        {
            let is_inside = overlap(&header.range(), &lower.header.range()) == Some(lower.header.range());
            let covered = if is_inside { Some(true) } else { self.is_covered(&lower.header, &mut budget)? };
            is_unsure |= covered.is_none();
            if covered == Some(true) {
                self.drop_covered(lower)?;
            }
        }
        if is_unsure {
            self.reclaim_later(header);
        }
        self.sweep_under(header)
    }

    /// Frees bytes that were taken from elsewhere for an entry that will not keep them. [`Self::replace`] frees the `known` ones.
    fn free_if_new(&mut self, known: Option<&Entry>, entry: &Entry) {
        if let Some(blob) = entry.blob().filter(|&blob| known.and_then(Entry::blob) != Some(blob)) {
            self.tables.free_blob(blob);
        }
    }

    /// Drops a record that the settler found absent. Its fragment is staged again, because a member that
    /// misses this decision may bring the record to a later settler.
    pub(crate) fn discard(&mut self, header: &Header) -> Result<()> {
        let Some(mut entry) = self.entry(header)?.filter(|entry| !entry.is_marked()) else { return Ok(()) };
        if (!header.is_compaction() || stages_compactions(header.stripe.code))
            && let Some(fragment) = entry.fragment.take()
        {
            self.keep_staged(&entry.header, fragment)?;
        }
        self.replace(Some(&entry), None)
    }

    /// Stops counting on a fragment that has a bad block, unless it was freed while it was being read. Its bytes stay
    /// as [`Entry::damaged`]. The member may have acknowledged it, so for this record it counts as blank.
    pub(crate) fn lose(&mut self, header: &Header, fragment: Blob) -> Result<bool> {
        let Some(known) = self.entry(header)?.filter(|entry| entry.fragment == Some(fragment)) else {
            return self.lose_staged(header, fragment);
        };
        let damaged = Some(fragment).filter(|_| !sabotaged(Sabotage::FreeDamaged));
        let entry = Entry { fragment: None, damaged, lack: MissingReason::Rotted, ..known.clone() };
        self.replace(Some(&known), Some(&entry)).map(|()| true)
    }

    /// Drops a record if marks and cuts cover all of it.
    pub(super) fn reclaim(&mut self, entry: &Entry) -> Result<()> {
        match self.is_covered(&entry.header, &mut { self.tuning.scan_limit })? {
            Some(true) => return self.drop_covered(entry),
            Some(false) => {}
            None => self.reclaim_later(&entry.header),
        }
        Ok(())
    }

    fn drop_covered(&mut self, entry: &Entry) -> Result<()> {
        tracing::debug!(rare = Cue::ReclaimedARecord.text(), header = ?entry.header);
        self.replace(Some(entry), None)
    }

    fn reclaim_later(&mut self, header: &Header) {
        self.tables.put(UNRECLAIMED, &RecordKey::of(self.shard_id, header).chunk, &false);
        self.effects.unreclaimed = true;
    }

    pub(crate) fn entry(&self, header: &Header) -> Result<Option<Entry>> {
        self.tables.get(RECORDS, &RecordKey::of(self.shard_id, header))
    }

    /// Whether marks and cuts cover all of a record. `None` if that takes more than `budget` records to find out.
    fn is_covered(&self, header: &Header, budget: &mut usize) -> Result<Option<bool>> {
        if *budget == 0 {
            return Ok(None);
        }
        // A large record under many small ones is asked about at each of their marks. Its ends answer fast.
        let (summary, Range { start, end }) = (self.summary_for(header)?, header.range());
        let ends = (end - start > 2).then(|| [end - 1..end, start..start + 1]);
        for part in ends.into_iter().flatten().chain([header.range()]) {
            let around = self.surroundings(&summary, header, part, budget)?;
            if !around.covered {
                return Ok((!around.is_partial).then_some(false));
            }
        }
        Ok(Some(true))
    }

    /// The surroundings of a record that is about to be stored, for which only higher records matter. Most records
    /// are the highest in their chunk, and need no scan at all.
    fn above(&mut self, summary: &Summary, header: &Header) -> Result<Surroundings> {
        let no_records = summary.without_records();
        let summary = if header.version > summary.highest { &no_records } else { summary };
        let around = self.surroundings(summary, header, header.range(), &mut { self.tuning.scan_limit })?;
        if around.is_partial && !around.covered {
            self.reclaim_later(header);
        }
        Ok(around)
    }

    fn surroundings(
        &self,
        summary: &Summary,
        header: &Header,
        part: Range<u32>,
        budget: &mut usize,
    ) -> Result<Surroundings> {
        let chunk = RecordKey::of(self.shard_id, header).chunk;
        let Scan { entries: overlapping, is_partial, .. } =
            self.overlapping(chunk, summary, part.clone(), usize::MAX, budget)?;
        *budget = budget.saturating_sub(SCAN_OVERHEAD);
        let generation = self.object(header.file)?.outline.generation;
        // Cuts of the record's own generation, or an earlier one, are below it.
        let was_cut = generation > header.version.generation;
        let cuts = if was_cut {
            self.cuts_over(header.file, header.chunk(), &part, header.version.generation)?
        } else {
            Vec::new()
        };

        let marks = overlapping
            .iter()
            .filter(|entry| entry.is_marked() || sabotaged(Sabotage::ReclaimEarly))
            .map(|entry| &entry.header)
            .filter(|mark| mark.may_cover(header));
        let covers = marks.map(|mark| (mark.version, mark.range()));
        let covers = covers.chain(cuts.iter().map(|cut| (cut.version(), cut.range_in(header.chunk()))));
        let mut left = Ranges::new(part.clone());
        covers
            .filter(|(version, _)| *version > header.version)
            .for_each(|(_, range)| drop(left.take(&range)));

        // The newest cut counts wherever it lies. A writer that stayed in an earlier generation would lose to any
        // record of this one, even one whose call was over before its own began.
        let newest_cut = Version { generation, ..Version::default() };
        let versions = overlapping.iter().map(|entry| entry.header.version).chain([newest_cut]);
        let unseen = (is_partial && !sabotaged(Sabotage::TrustPartialScan)).then_some(summary.highest);
        Ok(Surroundings {
            is_partial,
            highest: header.version.highest_of(versions.chain(unseen)),
            floor: summary.floor_for(header),
            // A record with no bytes only sets the size, and the next cut sets it anew.
            covered: if part.is_empty() { was_cut } else { left.is_empty() },
            overlapping,
        })
    }

    /// The records that overlap a prefix of `range`. It is the whole range unless one class has more than `limit`
    /// records there. Each record that is read, compactions aside, is taken from `budget`.
    pub(super) fn overlapping(
        &self,
        chunk: ChunkKey,
        summary: &Summary,
        mut range: Range<u32>,
        limit: usize,
        budget: &mut usize,
    ) -> Result<Scan> {
        let (mut entries, mut is_partial) = (Vec::new(), false);
        'classes: for class in (0..CLASSES).rev().filter(|class| summary.classes & (1 << class) != 0) {
            for (taken, row) in
                self.tables.range(RECORDS, RecordKey::near(chunk, class, summary.longest, &range)).enumerate()
            {
                let (key, entry) = row?;
                if taken >= limit && key.start > range.start {
                    range.end = key.start;
                    break;
                }
                if class != COMPACTIONS {
                    is_partial = *budget == 0;
                    if is_partial {
                        break 'classes;
                    }
                    *budget -= 1;
                }
                entries.push(entry);
            }
        }
        entries.retain(|entry| overlap(&entry.header.range(), &range).is_some());
        Ok(Scan { entries, end: range.end, is_partial })
    }

    fn summary_for(&self, header: &Header) -> Result<Summary> {
        self.summary(RecordKey::of(self.shard_id, header).chunk)
    }

    pub(super) fn summary(&self, chunk: ChunkKey) -> Result<Summary> {
        Ok(self.last_summary.get(self.tables, &chunk)?.unwrap_or_default())
    }

    /// The one place where a record's row changes. It keeps every other table in step.
    pub(super) fn replace(&mut self, old: Option<&Entry>, new: Option<&Entry>) -> Result<()> {
        let Some(header) = new.or(old).map(|entry| &entry.header) else { return Ok(()) };
        let key = RecordKey::of(self.shard_id, header);
        self.assert_valid_change(old, new)?;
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
                self.tables.insert(UNMARKED, &key, &Unmarked { user: header.user, end: header.range().end });
                self.effects.unmarked = true;
            }
            Some(false) => self.tables.delete(UNMARKED, &key),
            None => {}
        }
        if let Some(wanted) = change(Entry::is_wanted) {
            self.set_wanted(key, header, wanted)?;
        }
        if let Some(is_more) = change(|entry| entry.is_wanted() && entry.lack == MissingReason::Volunteered) {
            self.count_volunteered(is_more)?;
        }
        if let Some(damaged) = change(|entry| entry.damaged.is_some()) {
            let mut ledger = ledger(self.tables, self.shard_id)?;
            self.count(&mut ledger.damaged, damaged, 1)?;
            self.tables.put(LEDGERS, &self.shard_id, &ledger);
        }
        if let Some(exists) = change(|entry| entry.header.is_claim_or_release()) {
            self.index_claim(header, exists)?;
        }
        if let Some(entry) = new {
            self.note_in_object(entry)?;
        }
        self.summarize(key, header, change(|_| true), change(Entry::is_marked))
    }

    fn set_wanted(&mut self, key: RecordKey, header: &Header, wanted: bool) -> Result<()> {
        let mut ledger = ledger(self.tables, self.shard_id)?;
        self.count(&mut ledger.wanted, wanted, 1)?;
        self.count(&mut ledger.wanted_bytes, wanted, header.stripe.sealed_len(self.shard_id.seat) as u64)?;
        let queue = HealQueue::of(self.shard_id, header);
        self.count(&mut ledger.withheld, wanted, queue.is_withheld.into())?;
        self.assert(ledger.wanted > 0 || ledger.wanted_bytes == 0, "no bytes are wanted if no record is")?;
        self.tables.put(LEDGERS, &self.shard_id, &ledger);
        if wanted {
            self.tables.put(WANTED, &(self.shard_id, queue, key), &());
            self.effects.wanted = Some(header.user);
        } else {
            self.tables.delete(WANTED, &(self.shard_id, queue, key));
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
            summary.longest = summary.longest.max(header.range().len() as u32);
            summary.highest = summary.highest.upper_bound(header.version);
            if exists {
                summary.widen(header.range());
            }
            self.count(&mut summary.records, exists, 1)?;
        }
        if let Some(marked) = marked {
            self.count(&mut summary.marked, marked, 1)?;
            self.count(&mut summary.marked_length, marked, header.stripe.range.len() as u64)?;
            self.account(key.chunk, &mut summary, header, marked)?;
        }
        self.assert(summary.marked <= summary.records, "a chunk has no more marks than records")?;
        self.assert(summary.marked > 0 || summary.marked_length == 0, "no bytes are marked if no record is")?;
        if summary.records == 0 && summary.floor.is_none() {
            self.tables.delete(CHUNKS, &key.chunk);
            self.tables.delete(UNTIDY, &key.chunk);
        } else {
            self.tables.put(CHUNKS, &key.chunk, &summary);
        }
        Ok(())
    }
}

impl Summary {
    /// A compaction that has only tried leaves its floor behind, so a floor must not keep out a claim's flushes.
    fn floor_for(&self, header: &Header) -> Version {
        self.floor.filter(|_| !header.is_under_claim()).map(|(floor, _)| floor).unwrap_or_default()
    }

    /// The same chunk, for a scan that is known to find nothing.
    fn without_records(&self) -> Self {
        Self { floor: self.floor, ..Self::default() }
    }

    /// Takes the range of a new record into the bounds.
    fn widen(&mut self, range: Range<u32>) {
        self.may_overlap |= overlap(&self.bounds, &range).is_some();
        let bounds = if self.bounds.is_empty() { &range } else { &self.bounds };
        self.bounds = bounds.start.min(range.start)..bounds.end.max(range.end);
    }

    pub(super) fn unmarked(&self) -> u64 {
        // `summarize` checks that this cannot go below zero.
        self.records.saturating_sub(self.marked)
    }
}

fn bare(header: &Header) -> Entry {
    Entry {
        header: header.clone(),
        fragment: None,
        damaged: None,
        lack: MissingReason::Inherited,
        logged: None,
    }
}
