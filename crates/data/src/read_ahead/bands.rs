//! Joins the strides of neighbouring ranks on one node, so that one lookup fetches them all.
//!
//! For example, 192 ranks read interleaved records of 47 kB, and ranks 16 to 31 are on this node. Whichever of those is first
//! to fetch a record ahead fetches the *band* of all sixteen. See `journal/small-reads.md`.
//!
//! This file only chooses a range. A band is leased, recalled and charged to its fetcher like any other block.

use std::ops::Range;

use super::runs::Run;

/// A band reaches no further than this on each side of the start of the record that it is fetched for.
const REACH_MAX: u64 = 2 << 20;
/// A neighbour's records are at most this many times as long as the run's own. A window is counted in strides, so a reader
/// of tiny records would otherwise fetch far more of its neighbour's than that one has room for.
const LENGTH_RATIO_MAX: u64 = 2;

/// The runs of other descriptors that have the same stride as one run.
#[derive(Default)]
pub(super) struct Neighbours {
    stride: u64,
    /// Sorted by phase.
    runs: Vec<Neighbour>,
}

struct Neighbour {
    /// How far each of its records starts after one of the run's own. It is less than the stride.
    phase: u64,
    /// Of each record.
    length: u64,
    /// Where its next read will start. It has no use for earlier records.
    next: u64,
}

impl Neighbours {
    /// Leaves out a run that has over `room` bytes to read before it catches up, because those would wait in memory.
    pub(super) fn of<'a>(own: &Run, others: impl Iterator<Item = &'a Run>, room: u64) -> Self {
        let Some(stride) = own.stride() else { return Self::default() };
        let is_alike =
            |run: &Run| run.stride() == Some(stride) && run.call() / LENGTH_RATIO_MAX <= own.call();
        let backlog = |run: &Run| own.last.start.saturating_sub(run.last.start) / stride * run.call();
        let near = others.filter(|run| is_alike(run) && backlog(run) <= room).map(|run| Neighbour {
            phase: (i128::from(run.last.start) - i128::from(own.last.start)).rem_euclid(stride.into()) as u64,
            length: run.call(),
            next: run.last.start.saturating_add(stride),
        });
        let mut runs = Vec::from_iter(near.filter(|run| run.phase > 0));
        runs.sort_unstable_by_key(|run| run.phase);
        Self { stride, runs }
    }

    /// One of the run's records, with the adjacent ones that neighbours have yet to read. `None` if there are no such.
    pub(super) fn band(&self, record: &Range<u64>) -> Option<Range<u64>> {
        let mut band = record.clone();
        for after in self.runs.iter().take_while(|run| run.phase.saturating_add(run.length) <= REACH_MAX) {
            let start = record.start + after.phase;
            if start >= after.next && start <= band.end {
                band.end = band.end.max(start + after.length);
            }
        }
        for before in self.runs.iter().rev().take_while(|run| self.stride - run.phase <= REACH_MAX) {
            let Some(start) = record.start.checked_sub(self.stride - before.phase) else { break };
            if start >= before.next && start + before.length >= band.start {
                band.start = start;
            }
        }
        (band != *record).then_some(band)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::runs::Runs;
    use super::*;

    #[test]
    fn a_band_ends_at_a_rank_that_is_absent_has_passed_it_or_lags() {
        // Ten ranks read records of 10 bytes. Each pair is a rank on this node, and the last stride that it has read.
        let band = |ranks: &[(u64, u64)]| {
            let all = Vec::from_iter(ranks.iter().map(|&(rank, last)| {
                let mut runs = Runs::default();
                for start in (0..=last).map(|stride| 100 * stride + 10 * rank) {
                    runs.advance(&(start..start + 10), Duration::ZERO);
                }
                runs
            }));
            let runs = || all.iter().flat_map(Runs::iter);
            Neighbours::of(runs().next().unwrap(), runs(), 30).band(&(1040..1050))
        };
        assert_eq!(band(&[(4, 8), (2, 7), (3, 9), (5, 8), (6, 5), (8, 8), (0, 8)]), Some(1020..1070));
        assert_eq!(band(&[(4, 8), (2, 7), (3, 10), (5, 8), (6, 3), (7, 8)]), Some(1040..1060));
        assert_eq!(band(&[(4, 8), (2, 8), (6, 8)]), None);
    }
}
