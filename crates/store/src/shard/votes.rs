//! A member's answer to a poll.
//!
//! A member that has reclaimed a record, or acknowledged it without storing it, has marks or cuts that cover it. If it
//! said that it lacked that record, the settler could drop a write that had returned, and a slow reader who had not yet
//! seen those marks would read older bytes. So a member says what it has of a record only in a step in which it finds a
//! byte of the record that nothing covers. Otherwise it votes [`Vote::Unsure`], and the record is not decided.
//!
//! One poll reads a bounded number of records, and at most one page of each chunk. Two things see to it that every
//! record gets its answer all the same: polls begin at different records, and each goes on where the last one stopped.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use protocol::Header;
use protocol::store::Vote;

use super::records::{SCAN_OVERHEAD, Scan};
use super::schema::{ChunkKey, RecordKey};
use super::uncovered::Uncovered;
use super::{Entry, Result, Shard, is_buried};

/// A poll begins no further chunk once it has read this many times `scan_limit` records.
const SCANS_PER_POLL: usize = 32;
/// [`CoveredPrefixes`] starts over when it has this many, which costs only time.
const MAX_PREFIXES: usize = 65_536;

/// For records that took more than one page to examine: the offset up to which they are covered. That stays true,
/// because a marked record goes only when higher ones cover it in turn.
#[derive(Default)]
pub(crate) struct CoveredPrefixes(BTreeMap<RecordKey, u32>);

/// A polled record that may be covered.
struct Query<'h> {
    header: &'h Header,
    /// Its place in the poll.
    nth: usize,
    /// Its bytes before this offset are covered.
    from: u32,
    /// The vote if it is not covered.
    vote: Vote,
}

impl Shard<'_, '_> {
    /// One vote for each record. The work begins with the one at `first`, and goes round.
    pub(crate) fn votes(
        &self,
        headers: &[Header],
        first: usize,
        prefixes: &mut CoveredPrefixes,
    ) -> Result<Vec<Vote>> {
        let mut votes = vec![Vote::Covered; headers.len()];
        let (mut chunks, mut queries) = (Vec::new(), BTreeMap::<ChunkKey, Vec<Query>>::new());
        let in_turn = headers.iter().enumerate().cycle().skip(first % headers.len().max(1));
        for (nth, header) in in_turn.take(headers.len()) {
            let (key, entry) = (RecordKey::of(self.shard_id, header), self.entry(header)?);
            let vote = entry.as_ref().map_or(Vote::Lacks, |entry| Vote::Knows {
                holding: self.holding(entry),
                marked: entry.is_marked(),
            });
            let from = prefixes.0.get(&key).copied().unwrap_or(key.start);
            votes[nth] = if is_buried(self.tables, header.file)? {
                Vote::Covered
            } else if entry.as_ref().is_some_and(Entry::is_marked)
                || !header.stripe.code.has_seat(self.shard_id.seat)
            {
                vote
            } else if header.range().is_empty() {
                // It only sets the size, and the next cut sets that anew.
                let was_cut = self.object(header.file)?.outline.generation > header.version.generation;
                if was_cut { Vote::Covered } else { vote }
            } else if from >= header.range().end {
                Vote::Covered
            } else {
                let in_chunk = queries.entry(key.chunk).or_default();
                chunks.extend(in_chunk.is_empty().then_some(key.chunk));
                in_chunk.push(Query { header, nth, from, vote });
                Vote::Unsure { held: entry.filter(Entry::is_held).map(|entry| self.holding(&entry)) }
            };
        }
        let mut budget = SCANS_PER_POLL * self.tuning.scan_limit;
        for chunk in chunks {
            let in_chunk = queries.remove(&chunk).unwrap_or_default();
            budget = budget.saturating_sub(self.examine_page(chunk, in_chunk, &mut votes, prefixes)?);
            if budget == 0 {
                break;
            }
        }
        Ok(votes)
    }

    /// Reads one page of a chunk, as a lookup does, and casts the votes that it decides. The page always includes the
    /// next byte of the first query. Returns how many records it has read.
    fn examine_page(
        &self,
        chunk: ChunkKey,
        mut queries: Vec<Query>,
        votes: &mut [Vote],
        prefixes: &mut CoveredPrefixes,
    ) -> Result<usize> {
        let Some(&Query { header: first, from, .. }) = queries.first() else { return Ok(0) };
        let summary = self.summary(chunk)?;
        let is_one_page = summary.records <= self.tuning.lookup_limit as u64;
        let start = queries.iter().map(|it| it.from).filter(|_| is_one_page).fold(from, u32::min);
        let end = queries.iter().map(|it| it.header.range().end).fold(from, u32::max);
        let range = self.page_of_cuts(first.file, first.chunk(), start..end)?;
        let range =
            if range.end > from { range } else { self.page_of_cuts(first.file, first.chunk(), from..end)? };

        let allowed = self.rows_per_lookup(chunk, &summary)?;
        let mut left = allowed;
        let Scan { entries, end, is_partial } =
            self.overlapping(chunk, &summary, range.clone(), self.tuning.lookup_limit, &mut left)?;
        let cost = allowed - left + SCAN_OVERHEAD;
        if is_partial {
            // The chunk is queued for reclaiming, which will make room.
            return Ok(cost);
        }
        let page = range.start..end;
        let cuts = self.cuts(first.file, first.chunk(), &page)?;
        let marks = entries
            .iter()
            .filter(|it| it.is_marked() && !it.header.is_claim_or_release())
            .map(|it| (it.header.version, it.header.range(), Some(it.header.stripe.code)));
        let mut covers = Vec::from_iter(
            marks.chain(cuts.iter().map(|cut| (cut.version(), cut.range_in(first.chunk()), None))),
        );
        covers.sort_by_key(|(version, ..)| *version);
        queries.sort_by_key(|query| Reverse(query.header.version));

        let mut uncovered = Uncovered::new(page.clone());
        for Query { header, nth, from, vote } in queries {
            while let Some((_, range, code)) = covers.pop_if(|(version, ..)| *version > header.version) {
                uncovered.take(&range, code);
            }
            if uncovered.meets(&header.range(), header.stripe.code) {
                votes[nth] = vote;
            } else if page.contains(&from) && header.range().end <= page.end {
                votes[nth] = Vote::Covered;
            } else if page.contains(&from) {
                if prefixes.0.len() >= MAX_PREFIXES {
                    prefixes.0.clear();
                }
                prefixes.0.insert(RecordKey::of(self.shard_id, header), page.end);
            }
        }
        Ok(cost + cuts.len())
    }
}
