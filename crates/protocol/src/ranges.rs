//! Sets of bytes in a chunk, or with `u64` offsets in a file.

use std::collections::BTreeMap;
use std::ops::Range;

/// The bytes that two ranges share, if any.
pub fn overlap<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> Option<Range<T>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|shared| !shared.is_empty())
}

/// What is left of a range as records, highest first, take their bytes out of it.
#[derive(Clone, Debug)]
pub struct Ranges<T = u32> {
    /// Start to end; disjoint and not empty.
    parts: BTreeMap<T, T>,
}

impl Ranges {
    /// From the first byte of `range` that is left to the last.
    pub fn hull(&self, range: &Range<u32>) -> Option<Range<u32>> {
        let (_, last) = self.last_in(range)?;
        let holds_start = self.meets(&(range.start..range.start + 1));
        let start = if holds_start { range.start } else { *self.parts.range(range.start..).next()?.0 };
        Some(start..last.end)
    }
}

impl<T: Ord + Copy> Ranges<T> {
    /// All of `range`.
    pub fn new(range: Range<T>) -> Self {
        Self { parts: (!range.is_empty()).then_some((range.start, range.end)).into_iter().collect() }
    }

    /// Whether nothing is left.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// How many parts are left. Two that were added apart count twice, even if they touch.
    pub fn len(&self) -> usize {
        self.parts.len()
    }

    /// Whether any of `range` is left.
    pub fn meets(&self, range: &Range<T>) -> bool {
        self.last_in(range).is_some()
    }

    /// Adds `range`. If that makes more than `max_parts` parts, the gaps between them are added too.
    pub fn add(&mut self, range: Range<T>, max_parts: usize) {
        self.take(&range);
        self.parts.extend(Self::new(range).parts);
        if self.parts.len() > max_parts
            && let Some(((&start, _), (_, &end))) =
                self.parts.first_key_value().zip(self.parts.last_key_value())
        {
            *self = Self::new(start..end);
        }
    }

    /// Removes `range`, and returns the parts of it that were left, in order.
    pub fn take(&mut self, range: &Range<T>) -> Vec<Range<T>> {
        let mut taken = Vec::new();
        while let Some((part, shared)) = self.last_in(range) {
            self.parts.remove(&part.start);
            let rest = [(part.start, shared.start), (shared.end, part.end)];
            self.parts.extend(rest.into_iter().filter(|(start, end)| start < end));
            taken.push(shared);
        }
        taken.reverse();
        taken
    }

    /// The last part that meets `range`, and what they share.
    fn last_in(&self, range: &Range<T>) -> Option<(Range<T>, Range<T>)> {
        let (&start, &end) = self.parts.range(..range.end).next_back()?;
        overlap(&(start..end), range).map(|shared| (start..end, shared))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_byte_is_taken_once() {
        let mut left = Ranges::new(10..50);
        assert_eq!(left.take(&(20..30)).pop(), Some(20..30));
        assert!(!left.meets(&(20..30)) && !left.meets(&(15..15)) && left.meets(&(29..31)));
        assert_eq!(left.take(&(0..40)), [10..20, 30..40]);
        assert_eq!(left.take(&(0..u32::MAX)).pop(), Some(40..50));
        assert!(left.is_empty());
    }
}
