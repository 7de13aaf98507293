//! Bounds how far a stream runs ahead of its records that have landed.
//!
//! The bound is what the stream lands in about a second. So a stream that has the cluster to itself keeps many records in flight,
//! and one of thousands keeps two. A longer backlog would only take memory, and make `fsync` and single calls wait longer.
//!
//! The distance is counted from the *furthest* record that has landed, so one late record stops nothing.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

const BACKLOG_TIME: Duration = Duration::from_secs(1);
/// Two records, so that one is filled while the other is sent. A stream begins with this.
const BYTES_MIN: u64 = 8 << 20;
const BYTES_MAX: u64 = 48 << 20;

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
        Self { landed: start, limit: BYTES_MIN }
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
            ideal.clamp(self.limit.saturating_sub(step), self.limit + step).clamp(BYTES_MIN, BYTES_MAX);
    }
}
