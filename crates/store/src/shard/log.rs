//! The header log, from which members learn what they lack.
//!
//! An entry goes when its record or fact does, and whatever covers that is logged too. So the log is never
//! longer than the shard, and whoever reads it to the end knows all that the shard does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds, RangeInclusive};

use engine::Tables;
use layout::MAX_SEATS;
use protocol::store::{Cursor, LogEntry, RecordCursor};
use protocol::{Epoch, FileEvent, FileId, Header, Seat, Seats, Version};

use crate::shard::schema::{
    CURSORS, HealQueue, LEDGERS, LOG, Logged, MarkedRecord, MissingReason, News, RECORDS, RecordKey, STAGED,
    UNMARKED, WANTED, log_key,
};
use crate::shard::{Entry, Result, Shard, ShardId, is_buried, ledger};

/// How many rows of a table one heartbeat reads for a seat.
const MOST_READ: usize = 1024;

/// The unmarked records of which a shard has only the header.
pub(crate) fn inherited(tables: &Tables, shard_id: ShardId) -> Result<Vec<Entry>> {
    unmarked_entries(tables, shard_id).filter(|entry| !matches!(entry, Ok(it) if it.is_held())).collect()
}

pub(super) fn unmarked_entries(tables: &Tables, shard_id: ShardId) -> impl Iterator<Item = Result<Entry>> {
    let unmarked = tables.range(UNMARKED, RecordKey::of_files(shard_id, 0..=u64::MAX));
    unmarked.filter_map(|row| row.and_then(|(key, _)| tables.get(RECORDS, &key)).transpose())
}

/// Those of them that it inherited while it was blank, and that no former has since disowned or supplied.
pub(crate) fn inherited_blank(tables: &Tables, shard_id: ShardId) -> Result<Vec<Entry>> {
    Ok(inherited(tables, shard_id)?.into_iter().filter(Entry::may_be_with_former).collect())
}

/// Whether a member has no unmarked write from before this epoch. If it has very many unmarked records, it assumes not.
pub(crate) fn has_marked_before(tables: &Tables, shard_id: ShardId, epoch: Epoch) -> Result<bool> {
    for (nth, row) in tables.range(UNMARKED, RecordKey::of_files(shard_id, 0..=u64::MAX)).enumerate() {
        let entry = tables.get(RECORDS, &row?.0)?;
        if nth == MOST_READ || entry.is_some_and(|it| it.header.epoch < epoch && !it.header.is_compaction()) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The earliest epoch among a shard's first unmarked writes, and its first staged ones.
pub(crate) fn oldest_unfinished(tables: &Tables, shard_id: ShardId) -> Result<Option<Epoch>> {
    let unmarked = unmarked_entries(tables, shard_id).map(|entry| Ok(entry?.header));
    let staged =
        tables.range(STAGED, RecordKey::of_files(shard_id, 0..=u64::MAX)).map(|row| Ok(row?.1.header));
    let headers: Vec<Header> =
        unmarked.take(MOST_READ).chain(staged.take(MOST_READ)).collect::<Result<_>>()?;
    Ok(headers.iter().filter(|header| !header.is_compaction()).map(|header| header.epoch).min())
}

/// How many of the server's first `most` unmarked or staged records each user has in each file.
pub(crate) fn count_unmarked(tables: &Tables, most: usize) -> Result<BTreeMap<(u32, FileId), usize>> {
    count(tables, .., most)
}

fn count(
    tables: &Tables,
    keys: impl RangeBounds<RecordKey> + Clone,
    most: usize,
) -> Result<BTreeMap<(u32, FileId), usize>> {
    let unmarked = tables.range(UNMARKED, keys.clone()).map(|row| row.map(|(key, it)| (key, it.user)));
    let staged = tables.range(STAGED, keys).map(|row| row.map(|(key, it)| (key, it.header.user)));
    let mut counts = BTreeMap::new();
    for row in unmarked.chain(staged).take(most) {
        let (key, user) = row?;
        *counts.entry((user, FileId(key.chunk.0.1))).or_default() += 1;
    }
    Ok(counts)
}

impl Shard<'_, '_> {
    /// Acts on an entry of a peer's log. `holders` are known to have its record.
    pub(crate) fn hear(&mut self, news: &LogEntry, holders: Seats, blank: bool) -> Result<()> {
        let (LogEntry::Marked(Header { file, .. })
        | LogEntry::Placed(Header { file, .. }, _)
        | LogEntry::Unmarked(Header { file, .. }, _)
        | LogEntry::FileEvent(file, _)) = news;
        match news {
            _ if self.is_buried(*file)? => Ok(()),
            LogEntry::Marked(header) => self.mark(header, holders),
            LogEntry::Placed(header, holders) => self.hear_of_placing(header, *holders),
            LogEntry::Unmarked(header, _) => self.inherit(header, blank),
            LogEntry::FileEvent(file, fact) => self.note(*file, *fact),
        }
    }

    /// A page of the log after a cursor, less what `holder` is known to have; the cursor that follows it;
    /// whether it is the last; and who is known to have all its records.
    pub(crate) fn excerpt(
        &self,
        after: Cursor,
        holder: Option<Seat>,
    ) -> Result<(Vec<LogEntry>, Cursor, bool, Seats)> {
        let end = (self.shard_id, u32::MAX, u64::MAX);
        let mut rows =
            self.tables.range(LOG, (Bound::Excluded(log_key(self.shard_id, after)), Bound::Included(end)));
        let (mut page, mut next, mut common) = (Vec::new(), after, None);
        for row in rows.by_ref().take(self.tuning.page_limit) {
            let ((_, epoch, count), Logged { news, holders: logged }) = row?;
            next = Cursor { epoch: Epoch(epoch), count };
            let holders =
                if holder.is_some() && next.epoch == self.epoch { logged } else { Seats::default() };
            if !holder.is_some_and(|seat| holders.contains(seat)) {
                let news = self.expand(news, next)?;
                if holder.is_some_and(|seat| !news.concerns(seat)) {
                    continue;
                }
                match news {
                    _ if self.leaves_to_another(&news, holders) => {}
                    // An echo is logged as held by every seat, which says only that nobody is to be told.
                    LogEntry::Marked(header)
                        if header.is_placed_on(logged) && logged != Seats::all(header.stripe.code) =>
                    {
                        page.push(LogEntry::Placed(header, logged))
                    }
                    LogEntry::Marked(_) => {
                        common = Some(common.unwrap_or(holders) & holders);
                        page.push(news);
                    }
                    _ => page.push(news),
                }
            }
        }
        let last = rows.next().is_none();
        Ok((page, if last { self.head()? } else { next }, last, common.unwrap_or_default()))
    }

    /// Whether it is the mark of a placed record, of which another holder tells the seats that lack it. That holder may have lost
    /// its log since an earlier epoch.
    fn leaves_to_another(&self, news: &LogEntry, holders: Seats) -> bool {
        matches!(news, LogEntry::Marked(header) if header.epoch == self.epoch && header.is_announced_for(self.shard_id.seat, holders))
    }

    fn expand(&self, news: News, logged: Cursor) -> Result<LogEntry> {
        match news {
            News::Mark(mark) => Ok(LogEntry::Marked(self.logged_entry(&mark, logged)?.header)),
            News::Other(entry) => Ok(entry),
        }
    }

    /// The record whose mark is at this place in the log.
    pub(super) fn logged_entry(&self, mark: &MarkedRecord, logged: Cursor) -> Result<Entry> {
        for row in self.tables.range(RECORDS, mark.keys(self.shard_id)) {
            let (_, entry) = row?;
            if entry.logged == Some(logged) {
                return Ok(entry);
            }
        }
        Err(self.broken("every mark in the log has its record"))
    }

    /// A page of the unmarked records, after one of them.
    pub(crate) fn unmarked(&self, after: Option<&Header>) -> Result<Vec<Entry>> {
        let (start, end) = self.keys_after(after);
        self.page_of(self.tables.range(UNMARKED, (start, end)).map(|row| row.map(|(key, _)| key)))
    }

    /// Whether a file has an unmarked write from this epoch or an earlier one. A compaction changes no byte.
    pub(crate) fn has_unsettled(&self, file: FileId, epoch: Epoch) -> Result<bool> {
        if is_buried(self.tables, file)? {
            return Ok(false);
        }
        for row in self.tables.range(UNMARKED, RecordKey::of_files(self.shard_id, file.0..=file.0)) {
            let entry = self.tables.get(RECORDS, &row?.0)?;
            if entry.is_some_and(|entry| entry.header.epoch <= epoch && !entry.header.is_compaction()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The marks of a file's writes up to an epoch that came after a place in the log, among `limit` of its records; and where
    /// to go on. It reads the file's records and not the log, most of which is of other files if a peer has long been silent.
    ///
    /// The marks of an epoch that is known to be settled are left out, because the group was given them before that fact.
    pub(crate) fn marks_logged_after(
        &self,
        logged: Cursor,
        file: FileId,
        epoch: Epoch,
        RecordCursor { chunk, class, start, version }: RecordCursor,
        limit: usize,
    ) -> Result<(Vec<Header>, Option<RecordCursor>)> {
        let (settled, mut marks) = (self.settled_epoch(file)?, Vec::new());
        if settled >= Some(epoch) || self.head()? <= logged {
            return Ok((marks, None));
        }
        let end = RecordKey::of_files(self.shard_id, file.0..=file.0).end;
        let first = RecordKey { chunk: ((self.shard_id, file.0), chunk), class, start, version }.min(end);
        for (nth, row) in self.tables.range(RECORDS, first..end).enumerate() {
            let (RecordKey { chunk: (_, chunk), class, start, version }, entry) = row?;
            if nth == limit {
                return Ok((marks, Some(RecordCursor { chunk, class, start, version })));
            }
            let is_unsettled = Some(entry.header.epoch) > settled && entry.header.epoch <= epoch;
            if is_unsettled && !entry.header.is_compaction() && entry.logged > Some(logged) {
                marks.push(entry.header);
            }
        }
        Ok((marks, None))
    }

    /// How many unmarked or staged records each user has in each file.
    pub(crate) fn count_unmarked(&self) -> Result<BTreeMap<(u32, FileId), usize>> {
        count(self.tables, RecordKey::of_files(self.shard_id, 0..=u64::MAX), usize::MAX)
    }

    /// Some of a queue's marked records in these files whose fragments are missing, after one of them.
    pub(crate) fn wanted(
        &self,
        queue: HealQueue,
        files: RangeInclusive<u64>,
        after: Option<&Header>,
        most: usize,
    ) -> Result<Vec<Header>> {
        let (all, in_queue) = (RecordKey::of_files(self.shard_id, files), |key| (self.shard_id, queue, key));
        let start =
            after.map_or(Bound::Included(all.start), |it| Bound::Excluded(RecordKey::of(self.shard_id, it)));
        let rows =
            self.tables.range(WANTED, (start.map(in_queue), Bound::Excluded(in_queue(all.end)))).take(most);
        let entries =
            rows.filter_map(|row| row.and_then(|((.., key), ())| self.tables.get(RECORDS, &key)).transpose());
        entries.map(|entry| Ok(entry?.header)).collect()
    }

    /// The queues that are not empty.
    pub(crate) fn heal_queues(&self) -> Result<Vec<HealQueue>> {
        let all = RecordKey::of_files(self.shard_id, 0..=u64::MAX);
        let last = (self.shard_id, HealQueue { user: u32::MAX, is_withheld: true }, all.end);
        let (mut queues, mut from) = (Vec::new(), (self.shard_id, HealQueue::default(), all.start));
        while let Some(((_, queue, _), ())) = self.tables.range(WANTED, from..=last).next().transpose()? {
            queues.push(queue);
            from = (self.shard_id, queue, all.end);
        }
        Ok(queues)
    }

    /// Whether more may follow these.
    pub(crate) fn is_full_page(&self, page: &[Entry]) -> bool {
        page.len() == self.tuning.page_limit
    }

    /// Of the records that it inherited while blank, its formers acknowledged none but those in `known`.
    pub(crate) fn clear_blanks_but(&mut self, known: &BTreeSet<Version>) -> Result<()> {
        let mut strangers = inherited_blank(self.tables, self.shard_id)?
            .into_iter()
            .filter(|it| !known.contains(&it.header.version));
        strangers.try_for_each(|entry| self.set_lack(&entry, MissingReason::Inherited))
    }

    pub(crate) fn head(&self) -> Result<Cursor> {
        super::head(self.tables, self.shard_id)
    }

    /// Moves the end of the log into this epoch. A peer's cursor into a part that the disk has lost would otherwise
    /// stay ahead of it, and show at every restart that the disk has gone back again.
    pub(crate) fn outrun_cursors(&mut self) -> Result<()> {
        let mut ledger = ledger(self.tables, self.shard_id)?;
        ledger.head.epoch = self.epoch;
        self.tables.put(LEDGERS, &self.shard_id, &ledger);
        Ok(())
    }

    /// How far the log of the peer in a seat has been read. A new occupant's entries are of later epochs.
    pub(crate) fn cursor(&self, seat: Seat) -> Result<Cursor> {
        Ok(self.tables.get(CURSORS, &(self.shard_id, seat.0))?.unwrap_or_default())
    }

    pub(crate) fn advance(&mut self, seat: Seat, cursor: Cursor) -> Result<()> {
        if cursor > self.cursor(seat)? {
            self.tables.put(CURSORS, &(self.shard_id, seat.0), &cursor);
        }
        Ok(())
    }

    pub(super) fn log(&mut self, news: LogEntry, holders: Seats) -> Result<Cursor> {
        let mut ledger = ledger(self.tables, self.shard_id)?;
        ledger.head.epoch = self.epoch;
        self.count(&mut ledger.head.count, true, 1)?;
        self.tables.put(LEDGERS, &self.shard_id, &ledger);
        let is_record = !matches!(news, LogEntry::FileEvent(..));
        self.effects.is_urgent |= !matches!(
            news,
            LogEntry::FileEvent(
                _,
                FileEvent::WriteBarrier(_) | FileEvent::Truncation(_) | FileEvent::Lift(..)
            )
        );
        let seats = if self.leaves_to_another(&news, holders) { 0 } else { MAX_SEATS as u8 };
        for seat in (0..seats).map(Seat).filter(|&seat| !holders.contains(seat) && news.concerns(seat)) {
            self.effects.news_for.insert(seat);
            if is_record {
                self.effects.records_for.insert(seat);
            }
        }
        self.tables.put(LOG, &log_key(self.shard_id, ledger.head), &Logged { news: news.into(), holders });
        self.effects.head = ledger.head;
        Ok(ledger.head)
    }

    pub(super) fn unlog(&mut self, cursor: Cursor) {
        self.tables.delete(LOG, &log_key(self.shard_id, cursor));
    }

    pub(super) fn keys_after(&self, after: Option<&Header>) -> (Bound<RecordKey>, Bound<RecordKey>) {
        let all = RecordKey::of_files(self.shard_id, 0..=u64::MAX);
        let start = after.map_or(Bound::Included(all.start), |header| {
            Bound::Excluded(RecordKey::of(self.shard_id, header))
        });
        (start, Bound::Excluded(all.end))
    }

    fn page_of(&self, keys: impl Iterator<Item = Result<RecordKey>>) -> Result<Vec<Entry>> {
        let page = keys.take(self.tuning.page_limit);
        page.filter_map(|key| key.and_then(|key| self.tables.get(RECORDS, &key)).transpose()).collect()
    }
}
