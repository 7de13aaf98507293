//! The index's unused pages. The lowest are used first, so that the files can shrink from their ends.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A node of several pages goes at the end, unless one of this many runs is long enough for it.
const SEARCH_MAX: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FreeList {
    /// The length of each run of free pages, by its first. No two touch.
    runs: BTreeMap<u32, u32>,
    /// The length of the files, in pages.
    end: u32,
}

impl FreeList {
    pub(crate) fn after(end: u32) -> Self {
        Self { runs: BTreeMap::new(), end }
    }

    pub(crate) fn end(&self) -> u32 {
        self.end
    }

    pub(crate) fn used(&self) -> u32 {
        self.end - self.runs.values().sum::<u32>()
    }

    pub(crate) fn allocate(&mut self, count: u32) -> u32 {
        let fits = |&(&first, &length): &(&u32, &u32)| length >= count || first + length == self.end;
        let first = self.runs.iter().take(SEARCH_MAX).find(fits).map_or(self.end, |(&first, _)| first);
        self.claim(first..first + count);
        first
    }

    /// Takes these very pages, which are free or beyond the end.
    pub(crate) fn claim(&mut self, pages: Range<u32>) {
        if pages.end > self.end {
            let added = std::mem::replace(&mut self.end, pages.end)..pages.end;
            self.release(added);
        }
        let (&first, &length) = self.runs.range(..=pages.start).next_back().expect("the pages are free");
        assert!(pages.end <= first + length, "the pages are free");
        self.runs.remove(&first);
        let rests = [(first, pages.start - first), (pages.end, first + length - pages.end)];
        self.runs.extend(rests.into_iter().filter(|&(_, length)| length > 0));
    }

    pub(crate) fn release(&mut self, Range { mut start, end }: Range<u32>) {
        if let Some((&first, &length)) = self.runs.range(..end).next_back() {
            assert!(first + length <= start, "no page is freed twice");
            start = if first + length == start { first } else { start };
        }
        let after = self.runs.remove(&end).unwrap_or(0);
        self.runs.insert(start, end + after - start);
    }

    /// Drops the free pages at the end.
    pub(crate) fn trim(&mut self) {
        if let Some((&first, &length)) = self.runs.last_key_value()
            && first + length == self.end
        {
            self.runs.pop_last();
            self.end = first;
        }
    }
}
