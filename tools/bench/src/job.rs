//! What to write, and which rank writes and reads which bytes.
//!
//! Invariant: in each phase, the ranks' calls cover the file exactly once.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::{Error, Result};

/// The largest call. Each rank has a buffer of that size.
const MAX_CALL: u64 = 1 << 30;

/// How the writers share the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Pattern {
    /// Each rank writes one contiguous slab.
    Slab,
    /// The ranks' calls interleave: one from each in turn.
    Strided,
}

/// Half of a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Open, write, fsync and close.
    Checkpoint,
    /// Open, read, verify and close.
    Restart,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Phase::Checkpoint => "checkpoint",
            Phase::Restart => "restart",
        })
    }
}

/// One benchmark. Every process of it must be given the same.
#[derive(Clone, Debug, Serialize)]
pub struct Job {
    /// The file, from the door's root.
    pub path: String,
    /// Ranks that write.
    pub ranks: usize,
    /// Ranks that read it back, each an equal contiguous part. With none, the file is only written.
    pub read_ranks: usize,
    /// The bytes that each writer writes.
    pub slab: u64,
    /// The bytes in each write.
    pub call: u64,
    /// The bytes in each read.
    pub read_call: u64,
    /// How the writers share the file.
    pub pattern: Pattern,
    /// Each writer sets the file's final size before it writes.
    pub presize: bool,
    /// Write nothing, and read a file that a run with this seed has left.
    #[serde(skip)]
    pub restart_from: Option<u64>,
    /// Remove the file first, if it exists.
    #[serde(skip)]
    pub replace: bool,
    /// Leave the file that was written.
    #[serde(skip)]
    pub keep: bool,
}

impl Job {
    /// Slabs, written and read in calls of 1 MiB, and removed afterwards.
    pub fn new(path: &str, ranks: usize, read_ranks: usize, slab: u64) -> Job {
        Job {
            path: path.to_owned(),
            ranks,
            read_ranks,
            slab,
            call: 1 << 20,
            read_call: 1 << 20,
            pattern: Pattern::Slab,
            presize: false,
            restart_from: None,
            replace: false,
            keep: false,
        }
    }

    /// The size of the file.
    pub fn bytes(&self) -> u64 {
        self.slab.saturating_mul(self.ranks as u64)
    }

    /// Refuses a job that cannot be run.
    pub fn check(&self) -> Result<()> {
        let why = if !(1..=i64::MAX as u64).contains(&self.bytes()) {
            "the ranks times the slab must be from 1 byte to 8 EiB"
        } else if ![self.call, self.read_call].iter().all(|call| (1..=MAX_CALL).contains(call)) {
            "a call must be from 1 byte to 1 GiB"
        } else if self.restart_from.is_some() && self.read_ranks == 0 {
            "a restart needs ranks that read"
        } else {
            return Ok(());
        };
        Err(Error::Impossible(why))
    }

    pub(crate) fn ranks_in(&self, phase: Phase) -> usize {
        match phase {
            Phase::Checkpoint => self.ranks,
            Phase::Restart => self.read_ranks,
        }
    }

    /// The ranges that a rank writes, in order.
    pub(crate) fn writes(&self, rank: usize) -> impl Iterator<Item = Range<u64>> {
        let (rank, ranks) = (rank as u64, self.ranks as u64);
        cut(0..self.slab, self.call).map(move |own| {
            let len = own.end - own.start;
            let start = match self.pattern {
                Pattern::Slab => rank * self.slab + own.start,
                Pattern::Strided => ranks * own.start + rank * len,
            };
            start..start + len
        })
    }

    /// The ranges that a rank reads, in order.
    pub(crate) fn reads(&self, rank: usize) -> impl Iterator<Item = Range<u64>> {
        let edge = |rank: usize| (u128::from(self.bytes()) * rank as u128 / self.read_ranks as u128) as u64;
        cut(edge(rank)..edge(rank + 1), self.read_call)
    }
}

fn cut(range: Range<u64>, call: u64) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(call as usize).map(move |start| start..range.end.min(start + call))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tiles(calls: impl Iterator<Item = Range<u64>>, bytes: u64) -> bool {
        let mut offsets: Vec<u64> = calls.flatten().collect();
        offsets.sort_unstable();
        offsets.into_iter().eq(0..bytes)
    }

    #[test]
    fn the_calls_of_each_phase_cover_the_file_exactly_once() {
        for pattern in [Pattern::Slab, Pattern::Strided] {
            for call in [1, 7, 100, 101, 5000] {
                let job = Job { pattern, call, read_call: call, ..Job::new("file", 5, 3, 101) };
                assert!(tiles((0..5).flat_map(|rank| job.writes(rank)), 505), "{job:?}");
                assert!(tiles((0..3).flat_map(|rank| job.reads(rank)), 505), "{job:?}");
            }
        }
    }

    #[test]
    fn strided_ranks_take_turns() {
        let job = Job { pattern: Pattern::Strided, call: 10, ..Job::new("file", 3, 1, 25) };
        assert_eq!(Vec::from_iter(job.writes(1)), [10..20, 40..50, 65..70]);
    }
}
