//! When each file's frontier was last searched for, which is what gives an [`OfferCursor`] its meaning.
//!
//! A search tells a client how far the file could reach if every write that is under way took effect. A dead writer's offer
//! may still be in the network then, and must not take the file further. Its cursor is from before the search, so the member
//! declines it. It is always safe to decline: a live writer then stages its record.
//!
//! Memory is enough, because a cursor names the server's run. `testing/model/offers.cc` checks these rules.

use protocol::store::OfferCursor;
use protocol::{Boot, FileId, Sabotage, sabotaged};

const BUCKETS: u64 = 4096;

pub(crate) struct FrontierSearches {
    now: OfferCursor,
    /// By the file's bucket: the count just after the latest search.
    latest: Vec<u64>,
}

impl FrontierSearches {
    pub(crate) fn new(boot: Boot) -> Self {
        Self { now: OfferCursor { boot, count: 0 }, latest: vec![0; BUCKETS as usize] }
    }

    pub(crate) fn cursor(&self) -> OfferCursor {
        self.now
    }

    pub(crate) fn note(&mut self, file: FileId) {
        self.now.count += 1;
        self.latest[bucket(file)] = self.now.count;
    }

    /// Whether an offer with this cursor may have been on its way at the file's latest search.
    pub(crate) fn may_have_missed(&self, file: FileId, cursor: Option<OfferCursor>) -> bool {
        let count = cursor.filter(|cursor| cursor.boot == self.now.boot).map_or(0, |cursor| cursor.count);
        count < self.latest[bucket(file)] && !sabotaged(Sabotage::OfferBeyondFrontier)
    }
}

fn bucket(file: FileId) -> usize {
    (file.0 % BUCKETS) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_stops_its_files_offers_unless_their_cursors_are_later_and_of_this_run() {
        let mut searches = FrontierSearches::new(Boot(1));
        let before = searches.cursor();
        searches.note(FileId(1));
        let after = searches.cursor();
        let cursors = [before, after, OfferCursor { boot: Boot(2), ..after }];
        assert_eq!(cursors.map(|it| searches.may_have_missed(FileId(1), Some(it))), [true, false, true]);
        assert!(!searches.may_have_missed(FileId(2), Some(before)));
    }
}
