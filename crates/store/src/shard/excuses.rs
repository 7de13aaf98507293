//! Marked records whose fragments are [on other seats](protocol::placing). An excused member notes the holders in the record's
//! entry in the log, so that it can tell later whether the record has lost any.

use cue::Cue;
use protocol::placing::Absence;
use protocol::store::{Cursor, LogEntry};
use protocol::{Epoch, Group, Header, Seats};

use super::schema::{LOG, Logged, MissingReason, News, VOLUNTEERED, log_key};
use super::{Result, Shard, volunteered};

impl Shard<'_, '_> {
    /// Acts on a peer's word that a record is complete, and that these seats still hold it.
    pub(super) fn hear_of_placing(&mut self, header: &Header, holders: Seats) -> Result<()> {
        let others = holders - Seats::from_iter([self.shard_id.seat]);
        if !header.is_placed_on(others) {
            return self.mark(header, holders);
        }
        match self.entry(header)? {
            // A member that joins hears of each record from every peer, and the first may not have known the holders.
            Some(known) if known.is_marked() && !known.is_wanted() => Ok(()),
            Some(known) if known.is_marked() => self.excuse(header, others).map(drop),
            known => self.mark_as(header, known, others, true),
        }
    }

    /// Stops wanting the fragment of a marked record, which these holders make up for. A damaged one is healed regardless, since
    /// nothing else would free it.
    pub(crate) fn excuse(&mut self, header: &Header, holders: Seats) -> Result<bool> {
        let wanted = self.entry(header)?.filter(|entry| entry.is_wanted() && entry.damaged.is_none());
        let Some((known, cursor)) = wanted.and_then(|it| Some((it.clone(), it.logged?))) else {
            return Ok(false);
        };
        let news = LogEntry::Marked(header.clone()).into();
        self.tables.put(LOG, &log_key(self.shard_id, cursor), &Logged { holders, news });
        self.set_lack(&known, MissingReason::Excused).map(|()| true)
    }

    /// Counts one more of the fragments that it wants in place of an absent holder, or one fewer.
    pub(super) fn count_volunteered(&mut self, is_more: bool) -> Result<()> {
        let mut count = volunteered(self.tables, self.shard_id)?;
        self.count(&mut count, is_more, 1)?;
        match count {
            0 => self.tables.delete(VOLUNTEERED, &self.shard_id),
            _ => self.tables.put(VOLUNTEERED, &self.shard_id, &count),
        }
        Ok(())
    }

    /// Looks at a page of the log, backwards from a place, and wants the fragments that it [should](Absence::calls_up) supply.
    /// Returns where to go on.
    pub(crate) fn recount_page(
        &mut self,
        before: Cursor,
        group: &Group,
        absence: Absence,
    ) -> Result<Option<Cursor>> {
        let (seat, all) =
            (self.shard_id.seat, log_key(self.shard_id, Cursor::default())..log_key(self.shard_id, before));
        let rows: Vec<_> =
            self.tables.range(LOG, all).rev().take(self.tuning.page_limit).collect::<Result<_>>()?;
        let (is_full, mut last) = (rows.len() == self.tuning.page_limit, None);
        for ((_, epoch, count), Logged { holders, news }) in rows {
            let cursor = *last.insert(Cursor { epoch: Epoch(epoch), count });
            let (News::Mark(mark), false) = (news, holders.contains(seat)) else { continue };
            let entry = self.logged_entry(&mark, cursor)?;
            let is_excused = entry.fragment.is_none() && !entry.is_wanted();
            if is_excused && absence.calls_up(seat, &entry.header, holders, group) {
                tracing::debug!(rare = Cue::CalledUpForAnAbsentHolder.text(), header = ?entry.header);
                self.set_lack(&entry, MissingReason::Volunteered)?;
            }
        }
        Ok(last.filter(|_| is_full))
    }
}
