//! The ranges in which something has lately arrived, which is what gives an [`ArrivalCursor`] its meaning.
//!
//! An offer may be a dead writer's, and come at any time. Its cursor is from before that death, so whatever a later writer
//! has brought here has arrived after the cursor. A member therefore takes an overwrite only if it can show that nothing
//! has. It is always safe to say that something may have: the write is then staged.
//!
//! Memory is enough, because a cursor names the server's run. `testing/model/offers.cc` checks these rules.

use std::ops::Range;

use protocol::store::ArrivalCursor;
use protocol::{Boot, FileId, Header, Sabotage, overlap, sabotaged};

const BUCKETS: usize = 4096;
/// How many arrivals one offer is compared with at most.
const STEPS_MAX: usize = 4096;

/// Where a record, a header, an intent or a staged fragment lies.
#[derive(Clone)]
pub(crate) struct Span {
    file: FileId,
    chunk: u64,
    range: Range<u32>,
}

impl From<&Header> for Span {
    fn from(header: &Header) -> Self {
        Self { file: header.file, chunk: header.chunk(), range: header.range() }
    }
}

/// A ring of arrivals, which are numbered from one. Those whose chunks share a bucket are chained, the newest first.
pub(crate) struct RecentArrivals {
    boot: Boot,
    count: u64,
    capacity: u64,
    /// Each with the number of the one before it in its chain, or zero.
    ring: Vec<(Span, u64)>,
    newest: Vec<u64>,
    /// By a hash of the file: the count just after the latest search for its frontier.
    frontiers: Vec<u64>,
}

impl RecentArrivals {
    pub(crate) fn new(boot: Boot, capacity: usize) -> Self {
        let (newest, frontiers) = (vec![0; BUCKETS], vec![0; BUCKETS]);
        Self { boot, count: 0, capacity: capacity as u64, ring: Vec::new(), newest, frontiers }
    }

    pub(crate) fn cursor(&self) -> ArrivalCursor {
        ArrivalCursor { boot: self.boot, count: self.count }
    }

    pub(crate) fn note(&mut self, span: Span) {
        let place = (self.count % self.capacity) as usize;
        self.count += 1;
        let before = std::mem::replace(&mut self.newest[bucket(span.file, span.chunk)], self.count);
        match self.ring.get_mut(place) {
            Some(oldest) => *oldest = (span, before),
            None => self.ring.push((span, before)),
        }
    }

    /// A client has been told how far the file could reach if every write that is under way took effect. No offer that was
    /// on its way may take it further, even in a range that is vacant.
    pub(crate) fn note_frontier(&mut self, file: FileId) {
        self.note(Span { file, chunk: 0, range: 0..0 });
        self.frontiers[bucket(file, 0)] = self.count;
    }

    /// Whether an offer with this cursor may have been on its way at the latest [`Self::note_frontier`].
    pub(crate) fn precedes_frontier(&self, file: FileId, cursor: Option<ArrivalCursor>) -> bool {
        self.count_at(cursor).unwrap_or(0) < self.frontiers[bucket(file, 0)]
            && !sabotaged(Sabotage::OfferBeyondFrontier)
    }

    /// Whether it is certain that nothing has arrived in a span since the cursor.
    pub(crate) fn is_undisturbed(&self, span: &Span, cursor: Option<ArrivalCursor>) -> bool {
        let Some(since) = self.count_at(cursor) else { return false };
        let mut number = self.newest[bucket(span.file, span.chunk)];
        for _ in 0..STEPS_MAX {
            if number <= since {
                return true;
            }
            if number + self.capacity <= self.count {
                return sabotaged(Sabotage::TrustEvictedCursor);
            }
            let (other, before) = &self.ring[((number - 1) % self.capacity) as usize];
            if (other.file, other.chunk) == (span.file, span.chunk)
                && overlap(&other.range, &span.range).is_some()
            {
                return false;
            }
            number = *before;
        }
        false
    }

    fn count_at(&self, cursor: Option<ArrivalCursor>) -> Option<u64> {
        cursor.filter(|cursor| cursor.boot == self.boot).map(|cursor| cursor.count)
    }
}

/// Fibonacci hashing. Chunks' offsets differ only in their high bits, and files' ids in their low ones.
fn bucket(file: FileId, chunk: u64) -> usize {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    ((file.0.wrapping_mul(GOLDEN) ^ chunk).wrapping_mul(GOLDEN) >> (u64::BITS - BUCKETS.ilog2())) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(file: u64, range: Range<u32>) -> Span {
        Span { file: FileId(file), chunk: 0, range }
    }

    #[test]
    fn only_an_overlapping_arrival_after_the_cursor_disturbs() {
        let mut recent = RecentArrivals::new(Boot(1), 8);
        recent.note(span(1, 0..10));
        let cursor = Some(recent.cursor());
        recent.note(span(1, 10..20));
        recent.note(span(2, 0..10));
        assert!(recent.is_undisturbed(&span(1, 0..10), cursor));
        assert!(!recent.is_undisturbed(&span(1, 0..11), cursor));
    }

    #[test]
    fn a_cursor_proves_nothing_if_it_is_of_another_run_or_what_followed_it_is_forgotten() {
        let mut recent = RecentArrivals::new(Boot(1), 2);
        let cursor = recent.cursor();
        assert!(!recent.is_undisturbed(&span(1, 0..1), Some(ArrivalCursor { boot: Boot(2), ..cursor })));
        let after_each = [5..6, 6..7, 7..8].map(|range| {
            recent.note(span(1, range));
            recent.is_undisturbed(&span(1, 0..1), Some(cursor))
        });
        assert_eq!(after_each, [true, true, false]);
    }
}
