//! Copies of the windows that a file's only opener is reading and rewriting block by block.
//!
//! Classic netCDF fills a variable, and then reads each 8 KiB block back before it overwrites it. Read-ahead cannot
//! serve that, because each write discards what was fetched. Here a write is copied into the cached window instead.
//! That is sound for as long as the size is known, because every change to the file then passes through the buffer.

use std::collections::VecDeque;
use std::ops::Range;

use super::memory::Charge;

/// Two, because a program may still write in one window while it reads in the next.
const WINDOWS_MAX: usize = 2;

#[derive(Default)]
pub(super) struct Cache {
    /// Oldest first.
    windows: VecDeque<Window>,
    /// Where the last read from the servers ended, and how many writes had been accepted by then.
    last_miss: Option<(u64, u64)>,
    /// Whether a window has been asked for.
    pub is_in_use: bool,
}

/// The bytes as a read would find them now, with zeros beyond the end of the file.
struct Window {
    start: u64,
    bytes: Vec<u8>,
    _charge: Charge,
}

impl Window {
    /// The file offsets that it shares with `range`.
    fn overlap(&self, range: &Range<u64>) -> Option<Range<u64>> {
        let shared = range.start.max(self.start)..range.end.min(self.start + self.bytes.len() as u64);
        (!shared.is_empty()).then_some(shared)
    }
}

impl Cache {
    /// Notes a read that needs the servers. Returns whether it continues the last one, with a write in between.
    pub fn note_miss(&mut self, range: &Range<u64>, accepted: u64) -> bool {
        let last = self.last_miss.replace((range.end, accepted));
        let is_rewriting = last.is_some_and(|(end, before)| end == range.start && before < accepted);
        self.is_in_use |= is_rewriting;
        is_rewriting
    }

    pub fn insert(&mut self, start: u64, bytes: Vec<u8>, charge: Charge) {
        self.windows.retain(|window| window.start != start);
        if self.windows.len() == WINDOWS_MAX {
            self.windows.pop_front();
        }
        self.windows.push_back(Window { start, bytes, _charge: charge });
    }

    /// Brings the windows up to date with a write.
    pub fn apply(&mut self, offset: u64, bytes: &[u8]) {
        for window in &mut self.windows {
            let Some(shared) = window.overlap(&(offset..offset + bytes.len() as u64)) else { continue };
            window.bytes[within(&shared, window.start)].copy_from_slice(&bytes[within(&shared, offset)]);
        }
    }

    /// The parts that lie in `range`, with their offsets.
    pub fn parts(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &[u8])> {
        self.windows.iter().filter_map(move |window| {
            let shared = window.overlap(&range)?;
            Some((shared.start, &window.bytes[within(&shared, window.start)]))
        })
    }
}

/// File offsets as places in memory that begins at the offset `origin`.
fn within(range: &Range<u64>, origin: u64) -> Range<usize> {
    (range.start - origin) as usize..(range.end - origin) as usize
}
