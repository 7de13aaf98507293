//! Sets of bytes in a chunk.

use std::collections::BTreeMap;
use std::ops::Range;

/// The bytes that two ranges share, if any.
pub fn overlap(a: &Range<u32>, b: &Range<u32>) -> Option<Range<u32>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|shared| !shared.is_empty())
}

/// What is left of a range as records, highest first, take their bytes out of it.
#[derive(Clone, Debug)]
pub struct Ranges {
    /// Start to end; disjoint and not empty.
    parts: BTreeMap<u32, u32>,
}

impl Ranges {
    /// All of `range`.
    pub fn new(range: Range<u32>) -> Self {
        Self { parts: (!range.is_empty()).then_some((range.start, range.end)).into_iter().collect() }
    }

    /// Whether nothing is left.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Whether any of `range` is left.
    pub fn meets(&self, range: &Range<u32>) -> bool {
        self.last_in(range).is_some()
    }

    /// From the first byte of `range` that is left to the last.
    pub fn hull(&self, range: &Range<u32>) -> Option<Range<u32>> {
        let (_, last) = self.last_in(range)?;
        let holds_start = self.meets(&(range.start..range.start + 1));
        let start = if holds_start { range.start } else { *self.parts.range(range.start..).next()?.0 };
        Some(start..last.end)
    }

    /// Removes `range`, and returns the parts of it that were left, in order.
    pub fn take(&mut self, range: &Range<u32>) -> Vec<Range<u32>> {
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
    fn last_in(&self, range: &Range<u32>) -> Option<(Range<u32>, Range<u32>)> {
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
