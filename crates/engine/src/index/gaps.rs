//! Remembers spans of keys in which a snapshot of the index has no row.
//!
//! A writer mostly asks about rows that are newer than the last checkpoint: does this record exist, and what overlaps
//! it? The index has none of them, and saying so is the dearest part of the answer. One search finds the next key that
//! the index does have, and so answers the questions about all the keys before that one.
//!
//! A snapshot never changes, so a gap is never out of date. The next snapshot starts with none.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use parking_lot::Mutex;

use crate::index::memtable::RawKey;

/// Once there are this many gaps, all are forgotten. That bounds their memory.
const GAPS_MAX: usize = 1024;

/// The end of each gap, by its first key. The end is not part of the gap.
#[derive(Default)]
pub(crate) struct Gaps(Mutex<BTreeMap<RawKey, RawKey>>);

impl Gaps {
    /// Whether a known gap has `start` in it, and has an end that passes the test.
    pub(crate) fn covers(&self, start: &[u8], is_far_enough: impl FnOnce(&[u8]) -> bool) -> bool {
        let gaps = self.0.lock();
        let before = gaps.range::<[u8], _>((Unbounded, Included(start))).next_back();
        before.is_some_and(|(_, end)| start < &end[..] && is_far_enough(end))
    }

    /// Notes that there is no row from `start` up to, but not including, `end`.
    pub(crate) fn note(&self, start: &[u8], end: &[u8]) {
        let mut gaps = self.0.lock();
        if gaps.len() >= GAPS_MAX {
            gaps.clear();
        }
        gaps.insert(RawKey::from_slice(start), RawKey::from_slice(end));
    }
}
