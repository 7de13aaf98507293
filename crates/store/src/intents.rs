//! The versions that writers have announced in this epoch, and whose records have not arrived: see [`WriteMode`].
//!
//! A member must know of each until its epoch ends, because the record may be in the network, and its writer dead.
//! Memory is enough: a member that restarts is in a new epoch, whose versions are above all of these.
//!
//! It is safe to remember too much, such as a wider range or a higher version, and never too little. Usually the record
//! arrives within a round trip, and takes the intent's place. Those that stay are charged to their users, and a user who
//! has many brings a new epoch.
//!
//! [`WriteMode`]: protocol::store::WriteMode

use std::collections::BTreeMap;
use std::ops::Range;

use protocol::users::Limit;
use protocol::{FileId, Header, Version, overlap};

/// Beyond this many in one chunk, or half of a user's limit if that is more, intents are merged, so that no write takes long to
/// look through them. That is a last resort: a merged intent is a rival to every write between its parts, which then go round again.
const PER_CHUNK_MAX: usize = 64;

struct Intent {
    range: Range<u32>,
    version: Version,
    user: u32,
    /// Whether it may also stand for another, whose place it has taken.
    is_merged: bool,
}

impl Intent {
    /// Whether all who would hear of this intent hear of that record, or intent, and go at least as high.
    fn is_implied_by(&self, header: &Header) -> bool {
        let range = header.range();
        let is_as_high = self.version.upper_bound(header.version) == header.version;
        // A released claim leaves its bytes vacant, so neither it nor its release can stand for a rival.
        let is_in_band = self.version.claim() == header.version.claim() && !self.is_merged;
        is_as_high
            && (is_in_band || !header.is_claim_or_release())
            && range.start <= self.range.start
            && self.range.end <= range.end
    }
}

#[derive(Default)]
pub(crate) struct Intents {
    by_chunk: BTreeMap<(FileId, u64), Vec<Intent>>,
    per_user: BTreeMap<u32, usize>,
}

impl Intents {
    /// The highest version of the intents that overlap a record, if there are any. Its own counts too, because that may
    /// have replaced another.
    pub(crate) fn highest_beside(&self, header: &Header) -> Option<Version> {
        let (intents, range) = (self.by_chunk.get(&(header.file, header.chunk()))?, header.range());
        let versions = intents.iter().filter(|it| overlap(&it.range, &range).is_some()).map(|it| it.version);
        versions.clone().next().map(|_| header.version.highest_of(versions))
    }

    /// Whether any intent but a record's own overlaps it.
    pub(crate) fn has_rival(&self, header: &Header) -> bool {
        let (intents, range) = (self.by_chunk.get(&(header.file, header.chunk())), header.range());
        let is_own = |it: &Intent| it.version == header.version && !it.is_merged;
        intents.into_iter().flatten().any(|it| overlap(&it.range, &range).is_some() && !is_own(it))
    }

    /// The first byte of a record's range that has an intent.
    pub(crate) fn first_within(&self, header: &Header) -> Option<u32> {
        let (intents, range) = (self.by_chunk.get(&(header.file, header.chunk()))?, header.range());
        intents.iter().filter_map(|it| Some(overlap(&it.range, &range)?.start)).min()
    }

    /// Remembers an intent, unless its user has `limit` of them already.
    pub(crate) fn note(&mut self, header: &Header, limit: usize) -> Result<(), Limit> {
        if self.per_user.get(&header.user).is_some_and(|&count| count >= limit) {
            return Err(Limit::Unfinished);
        }
        let is_merged = self.has_rival(header);
        self.forget_implied(header);
        let (range, version) = (header.range(), header.version);
        let intents = self.by_chunk.entry((header.file, header.chunk())).or_default();
        match intents.get_mut(PER_CHUNK_MAX.max(limit / 2) - 1) {
            Some(last) => {
                last.range = last.range.start.min(range.start)..last.range.end.max(range.end);
                last.version = last.version.upper_bound(version);
                last.is_merged = true;
            }
            None => {
                intents.push(Intent { range, version, user: header.user, is_merged });
                *self.per_user.entry(header.user).or_default() += 1;
            }
        }
        Ok(())
    }

    /// Forgets the intents for which a record can stand from now on.
    pub(crate) fn forget_implied(&mut self, header: &Header) {
        let key = (header.file, header.chunk());
        let Some(intents) = self.by_chunk.get_mut(&key) else { return };
        for Intent { user, .. } in intents.extract_if(.., |intent| intent.is_implied_by(header)) {
            let count = self.per_user.get_mut(&user).expect("every intent is counted");
            *count -= 1;
            if *count == 0 {
                self.per_user.remove(&user);
            }
        }
        if intents.is_empty() {
            self.by_chunk.remove(&key);
        } else {
            // Only the intents are counted against their users, so the room of those that have gone must go too.
            intents.shrink_to(2 * intents.len());
        }
    }

    /// How many the user has who has most.
    pub(crate) fn most_of_one_user(&self) -> usize {
        self.per_user.values().copied().max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use layout::{Chunk, Stripe};

    use super::*;

    fn header(user: u32, counter: u64, range: Range<u32>) -> Header {
        let chunk = Chunk { start: 0, unit: 16, rotation: 0 };
        let stripe = Stripe { code: "2+2".parse().unwrap(), chunk, range, salt: 0 };
        let (file, epoch, time) = Default::default();
        let version = Version { counter, ..Version::default() };
        Header { file, user, version, epoch, time, stripe, kind: protocol::RecordKind::Write }
    }

    fn highest(intents: &Intents, range: Range<u32>) -> Option<u64> {
        intents.highest_beside(&header(0, 0, range)).map(|version| version.counter)
    }

    #[test]
    fn an_intent_stays_until_a_record_that_is_as_high_covers_it() {
        let mut intents = Intents::default();
        intents.note(&header(1, 5, 10..20), 9).unwrap();
        intents.forget_implied(&header(1, 4, 0..30));
        intents.forget_implied(&header(1, 6, 11..30));
        assert_eq!([0..10, 0..11, 20..30].map(|range| highest(&intents, range)), [None, Some(5), None]);
        intents.forget_implied(&header(1, 5, 10..20));
        assert!(intents.by_chunk.is_empty() && intents.per_user.is_empty());
    }

    /// Otherwise the intent of a buffer that its caller has left, sent twice, could let it land above a later write.
    #[test]
    fn a_range_is_not_vacant_for_a_record_whose_intent_has_replaced_another() {
        let (mut intents, dead) = (Intents::default(), header(1, 9, 0..30));
        intents.note(&header(1, 5, 10..20), 9).unwrap();
        for _ in 0..2 {
            intents.note(&dead, 9).unwrap();
            assert!(intents.has_rival(&dead));
        }
    }

    #[test]
    fn a_range_stays_vacant_for_a_record_whose_intent_is_sent_again() {
        let (mut intents, own) = (Intents::default(), header(1, 9, 0..30));
        intents.note(&header(1, 5, 30..40), 9).unwrap();
        (0..2).for_each(|_| intents.note(&own, 9).unwrap());
        assert!(!intents.has_rival(&own) && intents.has_rival(&header(1, 10, 0..1)));
    }

    #[test]
    fn a_crowded_chunk_merges_its_intents_and_forgets_none() {
        let mut intents = Intents::default();
        (0..1000).for_each(|at| intents.note(&header(1, 2000 - u64::from(at), at..at + 1), 99).unwrap());
        assert_eq!(intents.most_of_one_user(), PER_CHUNK_MAX);
        assert!((0..1000).all(|at| highest(&intents, at..at + 1) >= Some(2000 - u64::from(at))));
    }

    #[test]
    fn thousands_of_writers_in_one_chunk_hear_of_no_false_rival() {
        let (mut intents, limit) = (Intents::default(), crate::Tuning::default().pile_limit);
        let writes = Vec::from_iter((0..4096).map(|rank| header(1, 9, 2 * rank..2 * rank + 1)));
        writes.iter().for_each(|write| intents.note(write, limit).unwrap());
        assert!((0..4096).all(|rank| highest(&intents, 2 * rank + 1..2 * rank + 2).is_none()));
        writes.iter().for_each(|write| intents.forget_implied(write));
        assert!(intents.by_chunk.is_empty());
    }

    /// An append cannot rise to a later generation, so it must still hear of the counter.
    #[test]
    fn a_later_generation_hides_no_intents_counter() {
        for crowd in [0, PER_CHUNK_MAX as u32] {
            let (mut intents, mut later) = (Intents::default(), header(1, 1, 100..200));
            later.version.generation = protocol::Generation(1);
            (0..crowd).for_each(|at| intents.note(&header(1, 1, at..at + 1), 99).unwrap());
            intents.note(&header(1, 9, 100..110), 99).unwrap();
            intents.note(&later, 99).unwrap();
            assert_eq!(highest(&intents, 100..101), Some(9), "beside {crowd} others");
        }
    }

    #[test]
    fn a_chunk_that_was_crowded_keeps_no_room_that_is_not_counted() {
        let mut intents = Intents::default();
        (0..64).for_each(|at| intents.note(&header(1, 1, at..at + 1), 99).unwrap());
        intents.note(&header(1, 2, 1..64), 99).unwrap();
        assert_eq!(intents.most_of_one_user(), 2);
        assert!(intents.by_chunk.values().all(|intents| intents.capacity() <= 4));
    }

    #[test]
    fn a_user_at_the_limit_stops_no_other() {
        let mut intents = Intents::default();
        let mut note = |user, at| intents.note(&header(user, 1, at..at + 1), 2);
        assert_eq!(
            [note(1, 0), note(1, 1), note(1, 2), note(2, 3)],
            [Ok(()), Ok(()), Err(Limit::Unfinished), Ok(())]
        );
    }
}
