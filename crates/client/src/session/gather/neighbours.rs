//! Predicts whether another descriptor is about to write next to a range. Nothing here waits or does I/O.
//!
//! Two descriptors are *neighbours* once writes of one have twice begun where writes of the other ended. Ranks that
//! interleave records become neighbours within two calls, whatever their stride. A lone writer never does, nor do ranks
//! that fill a slab each, so their writes wait for nobody.
//!
//! A write waits for a neighbour that has not yet come as far in the file, even if that is several calls behind. That
//! brings ranks which have drifted apart back into step, and a job ends with its slowest rank in any case.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// How many of the file's latest writes are remembered: 32 calls of each of 128 ranks.
const HISTORY_MAX: usize = 4096;
/// A neighbour that is between calls is awaited for half the time that a write takes, within these bounds.
const LINGER_MIN: Duration = Duration::from_millis(1);
const LINGER_MAX: Duration = Duration::from_millis(50);
/// One that keeps writing further back is awaited this many times as long.
const CATCH_UP_FACTOR: u32 = 8;

const BEFORE: usize = 0;
const AFTER: usize = 1;

pub(super) type WriterId = u64;

#[derive(Default)]
pub(super) struct Neighbours {
    writers: BTreeMap<WriterId, Writer>,
    /// The end and the writer of each recent write, by its start; and those starts, the oldest first.
    history: BTreeMap<u64, (u64, WriterId)>,
    by_age: VecDeque<u64>,
    /// A moving average of the time that a record takes.
    write_time: Duration,
}

#[derive(Default)]
struct Writer {
    last: Range<u64>,
    /// None during a call.
    idle_since: Option<Instant>,
    /// Who last wrote just before it and just after it, and whether that has happened twice.
    sides: [Option<(WriterId, bool)>; 2],
}

impl Neighbours {
    /// Takes note of a call. Returns whether its writer has a neighbour.
    pub fn begin(&mut self, id: WriterId, range: Range<u64>) -> bool {
        if self.writers.get(&id).is_some_and(|writer| range.start < writer.last.end) {
            // Writes in no order meet by chance.
            self.forget(id);
        }
        let writer = self.writers.entry(id).or_default();
        (writer.last, writer.idle_since) = (range.clone(), None);
        if self.writers.len() == 1 {
            return false;
        }
        let before =
            self.history.range(..range.start).next_back().filter(|(_, (end, _))| *end == range.start);
        let others =
            [before.map(|(_, &(_, other))| other), self.history.get(&range.end).map(|&(_, other)| other)];
        for (side, opposite) in [(BEFORE, AFTER), (AFTER, BEFORE)] {
            if let Some(other) = others[side].filter(|&other| other != id) {
                self.meet(id, side, other);
                self.meet(other, opposite, id);
            }
        }
        if self.history.insert(range.start, (range.end, id)).is_none() {
            self.by_age.push_back(range.start);
        }
        for oldest in self.by_age.drain(..self.by_age.len().saturating_sub(HISTORY_MAX)) {
            self.history.remove(&oldest);
        }
        self.neighbour(id, BEFORE).or(self.neighbour(id, AFTER)).is_some()
    }

    /// Takes note that a call is over.
    pub fn end(&mut self, id: WriterId, now: Instant) {
        self.writers.entry(id).and_modify(|writer| writer.idle_since = Some(now));
    }

    pub fn note_write_time(&mut self, time: Duration) {
        self.write_time = (self.write_time * 3 + time.min(2 * LINGER_MAX)) / 4;
    }

    pub fn forget(&mut self, id: WriterId) {
        self.writers.remove(&id);
    }

    /// When to ask again about a `range` that has waited `since` then, or None if it should go now. `ends` are the
    /// writers of its first and last bytes.
    pub fn wait_until(
        &self,
        range: Range<u64>,
        ends: [WriterId; 2],
        since: Instant,
        now: Instant,
    ) -> Option<Instant> {
        let linger = (self.write_time / 2).max(LINGER_MIN);
        let before = self.neighbour(ends[BEFORE], BEFORE).filter(|other| other.last.end <= range.start);
        let after = self.neighbour(ends[AFTER], AFTER).filter(|other| other.last.start <= range.end);
        let expected =
            before.into_iter().chain(after).map(|other| other.idle_since.unwrap_or(now).max(since) + linger);
        Some(expected.max()?.min(since + linger * CATCH_UP_FACTOR)).filter(|&due| due > now)
    }

    fn meet(&mut self, id: WriterId, side: usize, other: WriterId) {
        if let Some(known) = self.writers.get_mut(&id).map(|writer| &mut writer.sides[side]) {
            *known = Some((other, known.is_some_and(|(last, _)| last == other)));
        }
    }

    fn neighbour(&self, id: WriterId, side: usize) -> Option<&Writer> {
        let (other, _) = self.writers.get(&id)?.sides[side].filter(|&(_, is_repeated)| is_repeated)?;
        self.writers.get(&other).filter(|other| other.sides[1 - side] == Some((id, true)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Rank `id`'s record in a step of ten ranks.
    fn record(step: u64, id: WriterId) -> Range<u64> {
        (step * 10 + id) * 7..(step * 10 + id + 1) * 7
    }

    fn interleaved() -> Neighbours {
        let mut neighbours = Neighbours::default();
        for (step, id) in (0..3).flat_map(|step| [(step, 0), (step, 1)]) {
            assert_eq!(neighbours.begin(id, record(step, id)), (step, id) == (2, 1));
        }
        neighbours
    }

    #[test]
    fn ranks_that_fill_a_slab_each_have_no_neighbours() {
        let mut neighbours = Neighbours::default();
        for (id, offset) in (0..10).flat_map(|step| (0..3).map(move |id| (id, id * 10 + step))) {
            assert!(!neighbours.begin(id, offset..offset + 1));
        }
    }

    #[test]
    fn a_write_waits_a_bounded_time_and_only_for_a_neighbour_that_is_behind_and_active() {
        let (mut neighbours, start) = (interleaved(), Instant::now());
        neighbours.begin(0, record(5, 0));
        let waits = |neighbours: &Neighbours, lingers| {
            neighbours.wait_until(record(5, 0), [0, 0], start, start + LINGER_MIN * lingers).is_some()
        };
        assert!(waits(&neighbours, 2) && !waits(&neighbours, CATCH_UP_FACTOR));
        neighbours.end(1, start);
        assert!(waits(&neighbours, 0) && !waits(&neighbours, 1));
        neighbours.begin(1, record(6, 1));
        assert!(!waits(&neighbours, 0));
    }

    #[test]
    fn a_writer_that_goes_back_is_no_longer_a_neighbour() {
        let mut neighbours = interleaved();
        assert!(!neighbours.begin(1, record(1, 1)) && !neighbours.begin(0, record(3, 0)));
    }
}
