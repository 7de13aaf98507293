//! Keeps track of which bytes of a file this client has written, in bounded memory: see [`protocol::allocation`].

use std::ops::Range;

use protocol::Generation;
use protocol::allocation::Footprint;

/// The records of a sequential writer complete out of order, and leave up to this many runs for a moment.
const RUNS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct WrittenRuns {
    generation: Generation,
    /// The first runs of that generation, in order. No two touch.
    runs: Vec<Range<u64>>,
    /// The length of all others. An overwrite of those counts twice.
    other_bytes: u64,
}

impl WrittenRuns {
    /// Takes note of a complete record.
    pub(crate) fn note(&mut self, generation: Generation, range: Range<u64>) {
        if generation > self.generation {
            *self = Self { generation, runs: Vec::new(), other_bytes: self.bytes() };
        }
        if generation < self.generation || range.is_empty() {
            self.other_bytes += range.end - range.start;
            return;
        }
        let touched = self.runs.partition_point(|run| run.end < range.start)
            ..self.runs.partition_point(|run| run.start <= range.end);
        let join = |all: Range<u64>, run: &Range<u64>| all.start.min(run.start)..all.end.max(run.end);
        let joined = self.runs[touched.clone()].iter().fold(range, join);
        self.runs.splice(touched, [joined]);
        if self.runs.len() > RUNS_MAX {
            self.other_bytes += self.runs.pop().map_or(0, |last| last.end - last.start);
        }
    }

    /// Whether some of these bytes are known to have been written in this generation.
    pub(crate) fn overlaps(&self, generation: Generation, range: Range<u64>) -> bool {
        let next = self.runs.get(self.runs.partition_point(|run| run.end <= range.start));
        generation == self.generation && next.is_some_and(|run| run.start < range.end)
    }

    /// For a report that names this generation.
    pub(crate) fn footprint(&self, generation: Generation) -> Footprint {
        let run = self.runs.first().filter(|_| generation == self.generation);
        Footprint { bytes: self.bytes(), run: run.cloned().unwrap_or_default() }
    }

    fn bytes(&self) -> u64 {
        self.other_bytes + self.runs.iter().map(|run| run.end - run.start).sum::<u64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_join_in_any_order_and_a_truncate_ends_them() {
        let (mut runs, [first, second]) = (WrittenRuns::default(), [0, 1].map(Generation));
        [20..30, 0..10, 50..60, 5..20].into_iter().for_each(|range| runs.note(first, range));
        assert_eq!(runs.footprint(first), Footprint { bytes: 40, run: 0..30 });
        assert_eq!(runs.footprint(second), Footprint { bytes: 40, run: 0..0 });
        runs.note(second, 30..35);
        runs.note(first, 25..30);
        assert_eq!(runs.footprint(second), Footprint { bytes: 50, run: 30..35 });
    }

    #[test]
    fn runs_beyond_the_limit_are_still_counted() {
        let mut runs = WrittenRuns::default();
        (0..1000).rev().for_each(|nth| runs.note(Generation(0), nth * 10..nth * 10 + 3));
        assert_eq!(runs.footprint(Generation(0)), Footprint { bytes: 3000, run: 0..3 });
        assert_eq!(runs.runs.len(), RUNS_MAX);
    }
}
