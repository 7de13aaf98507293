//! Sets of file offsets, of bounded size.

use std::collections::BTreeMap;
use std::ops::Range;

/// With more runs than this, a set remembers only its first offset and its last.
const RUNS_MAX: usize = 4096;

/// A set of file offsets, as disjoint runs from start to end. It may come to hold more than was added.
#[derive(Clone, Default)]
pub(crate) struct Runs(pub(super) BTreeMap<u64, u64>);

impl Runs {
    pub(super) fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().map(|(&start, &end)| start..end)
    }

    pub(crate) fn overlaps(&self, range: &Range<u64>) -> bool {
        self.0.range(..range.end).next_back().is_some_and(|(_, &end)| end > range.start)
    }

    pub(crate) fn add(&mut self, mut range: Range<u64>) {
        let is_full = self.0.len() >= RUNS_MAX;
        let reach = if is_full { 0..u64::MAX } else { range.clone() };
        while let Some((&start, &end)) =
            self.0.range(..=reach.end).next_back().filter(|it| *it.1 >= reach.start)
        {
            self.0.remove(&start);
            range = range.start.min(start)..range.end.max(end);
        }
        self.0.insert(range.start, range.end);
    }

    /// Removes a range, and returns what it had of that.
    pub(crate) fn take(&mut self, range: &Range<u64>) -> Self {
        let mut taken = Self::default();
        while !range.is_empty()
            && let Some((&start, &end)) =
                self.0.range(..range.end).next_back().filter(|it| *it.1 > range.start)
        {
            self.0.remove(&start);
            let rests = [(start, range.start), (range.end, end)];
            self.0.extend(rests.into_iter().filter(|(start, end)| start < end));
            taken.0.insert(start.max(range.start), end.min(range.end));
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_join_when_they_touch_and_split_when_a_part_is_taken() {
        let mut runs = Runs::default();
        [0..10, 20..30, 10..15, 40..50].into_iter().for_each(|run| runs.add(run));
        assert_eq!(Vec::from_iter(runs.take(&(5..25)).iter()), [5..15, 20..25]);
        assert_eq!(Vec::from_iter(runs.iter()), [0..5, 25..30, 40..50]);
        assert_eq!([5..25, 29..31].map(|range| runs.overlaps(&range)), [false, true]);
    }

    #[test]
    fn too_many_runs_become_one_that_covers_them_all() {
        let mut runs = Runs::default();
        (0..=RUNS_MAX as u64).for_each(|nth| runs.add(2 * nth..2 * nth + 1));
        assert_eq!(Vec::from_iter(runs.0), [(0, 2 * RUNS_MAX as u64 + 1)]);
    }
}
