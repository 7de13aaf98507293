//! Bounds how far a stream runs ahead of its records that have landed.
//!
//! The bound is what the stream lands in about a second. So a stream that has the cluster to itself keeps many records in flight,
//! and one of thousands keeps two. A longer backlog would only take memory, and make `fsync` and single calls wait longer.
//!
//! The distance is counted from the *furthest* record that has landed, so one late record stops nothing.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::Instant;

static BACKLOG_TIME: LazyLock<Duration> =
    LazyLock::new(|| Duration::from_secs_f64(data::tunable("STRIPELINE_BACKLOG_MS", 1000.0) / 1e3));
/// Two records, so that one is filled while the other is sent. A stream begins with this.
static BYTES_MIN: LazyLock<u64> =
    LazyLock::new(|| (data::tunable("STRIPELINE_BACKLOG_MIN", 8.0) as u64) << 20);
static BYTES_MAX: LazyLock<u64> =
    LazyLock::new(|| (data::tunable("STRIPELINE_BACKLOG_MAX", 48.0) as u64) << 20);

pub(super) struct Backlog {
    /// The end of the furthest record that has landed.
    landed: u64,
    limit: u64,
}

/// A record on its way.
pub(super) struct Departure {
    range: Range<u64>,
    at: Instant,
    /// [`Backlog::landed`] at that time.
    landed: u64,
}

impl Backlog {
    pub fn new(start: u64) -> Self {
        Self { landed: start, limit: *BYTES_MIN }
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// Whether a write may begin at this offset.
    pub fn admits(&self, offset: u64) -> bool {
        offset - self.landed < self.limit
    }

    pub fn depart(&self, range: Range<u64>) -> Departure {
        Departure { range, at: Instant::now(), landed: self.landed }
    }

    /// Moves the limit toward what the stream has landed while this record was on its way, by the record's length at most.
    pub fn land(&mut self, Departure { range, at, landed }: Departure) {
        self.landed = self.landed.max(range.end);
        let ideal = ((self.landed - landed) as f64 * BACKLOG_TIME.div_duration_f64(at.elapsed())) as u64;
        let step = range.end - range.start;
        self.limit =
            ideal.clamp(self.limit.saturating_sub(step), self.limit + step).clamp(*BYTES_MIN, *BYTES_MAX);
    }
}
