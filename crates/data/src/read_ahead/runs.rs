//! Finds the pattern in one descriptor's reads, and says how much to fetch ahead of them. It is all for speed.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use protocol::watch::READER_TERM;

use crate::read_ahead::buffers::BLOCK_MAX;
use crate::read_ahead::memory::Charge;

/// The most runs of one descriptor that are followed, for threads that share it.
const RUNS_MAX: usize = 8;
/// A window is half as long as its run so far, up to this.
const AHEAD_QUICKLY: u64 = 1 << 20;
/// Beyond that it is this fraction of the run, because what lies ahead when the run ends was fetched in vain.
const AHEAD_DIVISOR: u64 = 32;
/// The same for a run from the start of the file. It usually goes on to the end, where nothing lies ahead.
const AHEAD_DIVISOR_FROM_START: u64 = 1;
pub(super) const AHEAD_MAX: u64 = 24 << 20;
/// A window holds what its reader consumes in this time, at most.
const AHEAD_TIME: Duration = Duration::from_millis(250);
/// A block holds what it consumes in this time, at most. When the cluster is what slows the reader, short blocks would slow it more.
const BLOCK_TIME: Duration = Duration::from_millis(600);
/// A block's lookups cost about as much CPU as this many of its bytes. Half of a run's last block is fetched in vain. For a
/// run of length L, the sum of the two is least with blocks of sqrt(2 * L * this): 2 MiB after 2, and 8 MiB after 32.
const LOOKUP_COST: u64 = 1 << 20;
/// The same for small records, whose bytes are dearer because each record takes its own disk reads.
const LOOKUP_COST_FOR_SMALL_RECORDS: u64 = 32 << 10;
/// A run may well go on for this many times its length. What it will not reach in this time is too early to ask about.
const LIKELY_FACTOR: u64 = 4;
const LIKELY_TIME: Duration = Duration::from_secs(5);
/// A run gets a window with this call at the earliest. Two adjacent reads are often a header and its body.
const CALLS_MIN: u32 = 3;
/// The most calls that are fetched ahead of a run that leaves gaps.
const STRIDES_AHEAD_MAX: u64 = 32;

const _: () = assert!(
    (AHEAD_TIME.as_millis() + BLOCK_TIME.as_millis()) * 2 <= READER_TERM.as_millis(),
    "a block is used up within its lease, even at half the pace"
);

/// One descriptor's runs, the most recently used first.
#[derive(Default)]
pub(super) struct Runs(VecDeque<Run>);

/// Reads that have each begun where the last one ended, or that are equally long and equally far apart.
pub(super) struct Run {
    began: Duration,
    first: u64,
    pub last: Range<u64>,
    pub last_time: Duration,
    /// The bytes between two reads.
    pub gap: u64,
    bytes: u64,
    calls: u32,
    /// Its share of the memory, once it fetches ahead.
    pub window: Option<Charge>,
    /// How far it has fetched.
    pub fetched_to: u64,
}

/// How much a run would like to fetch, memory permitting.
pub(super) struct Sizes {
    /// Beyond the reader's position.
    pub ahead: u64,
    /// At a time.
    pub block: u64,
    /// How much further it may well go soon. That is worth asking about, but not fetching.
    pub likely: u64,
}

impl Runs {
    /// Adds a read to the run that it continues, or begins a new one.
    pub(super) fn advance(&mut self, read: &Range<u64>, now: Duration) -> &mut Run {
        let length = |read: &Range<u64>| read.end - read.start;
        let continued =
            self.0.iter().position(|run| run.is_continued_by(read)).and_then(|nth| self.0.remove(nth));
        // A reader that has paused starts again with a small window.
        let mut run = continued.filter(|run| now < run.last_time + READER_TERM).unwrap_or_else(|| {
            let before = self.0.front().filter(|run| length(&run.last) == length(read));
            let gap = before.map_or(0, |run| read.start.saturating_sub(run.last.end));
            let (first, last, calls) = (read.start, 0..0, u32::from(gap > 0));
            Run { began: now, first, last, last_time: now, gap, bytes: 0, calls, window: None, fetched_to: 0 }
        });
        if run.gap > 0 && read.start == run.last.end {
            (run.gap, run.calls, run.fetched_to) = (0, 1, 0);
        }
        (run.last, run.last_time) = (read.clone(), now);
        (run.bytes, run.calls) = (run.bytes + length(read), run.calls.saturating_add(1));
        self.0.truncate(RUNS_MAX - 1);
        self.0.push_front(run);
        &mut self.0[0]
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(&Run) -> bool) {
        self.0.retain(is_kept);
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Run> {
        self.0.iter()
    }
}

impl Run {
    fn is_continued_by(&self, read: &Range<u64>) -> bool {
        match self.gap {
            _ if read.start == self.last.end => true,
            0 => (self.last.start..self.fetched_to).contains(&read.start),
            gap => read.start.checked_sub(gap) == Some(self.last.end) && read.end - read.start == self.call(),
        }
    }

    /// The length of its last read.
    pub(super) fn call(&self) -> u64 {
        self.last.end - self.last.start
    }

    /// From the start of one read to the start of the next, if it leaves gaps.
    pub(super) fn stride(&self) -> Option<u64> {
        (self.gap > 0).then(|| self.gap.saturating_add(self.call()))
    }

    /// Whether it has gone on for long enough to deserve a window.
    pub(super) fn is_established(&self, threshold: u64) -> bool {
        self.calls >= CALLS_MIN && self.bytes - self.call() >= threshold
    }

    /// Whether it has made only one call, so that its pace is unknown.
    pub(super) fn is_new(&self) -> bool {
        self.calls == 1
    }

    /// Whether it has read this byte.
    pub(super) fn has_read(&self, offset: u64) -> bool {
        self.gap == 0 && (self.first..self.last.end).contains(&offset)
    }

    /// From its last read to the end of what it has fetched.
    pub(super) fn ahead(&self) -> Range<u64> {
        self.last.start..self.fetched_to
    }

    pub(super) fn sizes(&self, has_small_records: bool) -> Sizes {
        let time = (self.last_time - self.began).max(Duration::from_micros(1));
        let consumed_in = |span: Duration| (self.bytes as f64 * span.div_duration_f64(time)) as u64;
        let by_pace = consumed_in(AHEAD_TIME);
        if self.gap > 0 {
            let block = self.call();
            return Sizes {
                ahead: (STRIDES_AHEAD_MAX * block).min(self.bytes).min(by_pace),
                block,
                likely: 0,
            };
        }
        let divisor = if self.first == 0 { AHEAD_DIVISOR_FROM_START } else { AHEAD_DIVISOR };
        let ahead = (self.bytes / divisor).clamp((self.bytes / 2).min(AHEAD_QUICKLY), AHEAD_MAX).min(by_pace);
        let lookup_cost = if has_small_records { LOOKUP_COST_FOR_SMALL_RECORDS } else { LOOKUP_COST };
        let cheapest =
            self.bytes.saturating_mul(2 * lookup_cost).isqrt().min(self.bytes).min(consumed_in(BLOCK_TIME));
        let likely = self.bytes.saturating_mul(LIKELY_FACTOR).min(consumed_in(LIKELY_TIME));
        Sizes { ahead, block: cheapest.max(ahead / 4).min(BLOCK_MAX), likely }
    }
}
