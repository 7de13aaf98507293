//! What a benchmark found, as text or as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::ranks::Tally;
use crate::{Job, Pattern, Percentiles, Phase};

const MIB: f64 = (1 << 20) as f64;
/// With more servers than this, the text gives only the least and the greatest share.
const LISTED_SHARES: usize = 16;

/// A benchmark in which the size, and every byte that was read, were right.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was asked for.
    #[serde(flatten)]
    pub job: Job,
    /// The size of the file.
    pub bytes: u64,
    /// The processes that ran the ranks.
    pub processes: usize,
    /// What the file's bytes were made from.
    pub seed: u64,
    /// The writing, if there was any.
    pub checkpoint: Option<PhaseReport>,
    /// The reading, if there was any.
    pub restart: Option<PhaseReport>,
}

/// The figures of one phase.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    /// From the first open to the last close. It includes making or checking the bytes.
    pub seconds: f64,
    /// The file's size over that time.
    pub mib_per_second: f64,
    /// The longest that an open took.
    pub slowest_open_seconds: f64,
    /// The rank that took longest.
    pub slowest_rank: SlowestRank,
    /// The times of the reads or the writes.
    pub calls: Percentiles,
    /// What each server moved meanwhile, by its own count. Empty if that could not be known.
    pub servers: Vec<Share>,
}

/// The rank that took longest.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SlowestRank {
    /// Which it was.
    pub rank: usize,
    /// From its open to its close.
    pub seconds: f64,
}

/// One server's part in a phase.
#[derive(Clone, Debug, Serialize)]
pub struct Share {
    /// The server.
    pub address: String,
    /// The bytes that it took in or gave out, with parity and checksums.
    pub bytes: u64,
    /// Those over the mean: 1.0 is an even share.
    pub share: f64,
}

impl PhaseReport {
    /// Machines' clocks may disagree, so the time that they give is held between two that need no
    /// agreement: the longest of any process, and the leader's from before the start until all had told it.
    pub(crate) fn new(bytes: u64, tally: &Tally, at_most: Duration) -> PhaseReport {
        let by_clocks = tally.span.as_ref().and_then(|span| span.end.duration_since(span.start).ok());
        let seconds = by_clocks.unwrap_or_default().min(at_most).max(tally.longest_process).as_secs_f64();
        let (slowest, rank) = tally.slowest_rank;
        PhaseReport {
            seconds,
            mib_per_second: bytes as f64 / MIB / seconds,
            slowest_open_seconds: tally.slowest_open.as_secs_f64(),
            slowest_rank: SlowestRank { rank, seconds: slowest.as_secs_f64() },
            calls: tally.latencies.percentiles(),
            servers: Vec::new(),
        }
    }

    pub(crate) fn with_shares(
        self,
        before: &BTreeMap<String, u64>,
        after: BTreeMap<String, u64>,
    ) -> PhaseReport {
        let since = |(address, now): (String, u64)| Some((now.checked_sub(*before.get(&address)?)?, address));
        let moved: Vec<(u64, String)> = after.into_iter().filter_map(since).collect();
        let mean = moved.iter().map(|(bytes, _)| bytes).sum::<u64>().max(1) as f64 / moved.len() as f64;
        let servers =
            moved.into_iter().map(|(bytes, address)| Share { address, bytes, share: bytes as f64 / mean });
        PhaseReport { servers: servers.collect(), ..self }
    }

    fn describe(&self, phase: Phase, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms } = self.calls;
        let SlowestRank { rank, seconds } = self.slowest_rank;
        writeln!(f, "\n{phase:16}{:.2} s, {:.0} MiB/s", self.seconds, self.mib_per_second)?;
        writeln!(
            f,
            "  slowest rank  {seconds:.2} s (rank {rank}); slowest open {:.3} s",
            self.slowest_open_seconds
        )?;
        writeln!(
            f,
            "  call times    median {p50_ms:.1} ms, 99% {p99_ms:.1}, 99.9% {p999_ms:.1}, longest {max_ms:.1}, of {count}"
        )?;
        self.describe_shares(f)
    }

    fn describe_shares(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let by_bytes = |server: &&Share| server.bytes;
        let (least, most) =
            (self.servers.iter().min_by_key(by_bytes), self.servers.iter().max_by_key(by_bytes));
        let Some((least, most)) = least.zip(most) else { return Ok(()) };
        write!(f, "  server shares")?;
        if self.servers.len() <= LISTED_SHARES {
            self.servers.iter().try_for_each(|server| write!(f, " {:.2}", server.share))?;
        } else {
            write!(
                f,
                " from {:.2} ({}) to {:.2} ({})",
                least.share, least.address, most.share, most.address
            )?;
        }
        writeln!(f, " (1 is even)")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Job { ranks, read_ranks, slab, call, pattern, .. } = self.job;
        let manner = match pattern {
            Pattern::Slab => "one slab",
            Pattern::Strided => "interleaved",
        };
        let size = self.bytes as f64 / MIB;
        writeln!(
            f,
            "{size:.1} MiB: {ranks} ranks x {slab} bytes, {manner}, in calls of {call} (seed {})",
            self.seed
        )?;
        for (phase, report) in [(Phase::Checkpoint, &self.checkpoint), (Phase::Restart, &self.restart)] {
            report.iter().try_for_each(|report| report.describe(phase, f))?;
        }
        match self.restart {
            Some(_) => write!(f, "\n{read_ranks} ranks read it back. The size and every byte were right."),
            None => write!(f, "\nThe size was right. It was not read back."),
        }
    }
}
