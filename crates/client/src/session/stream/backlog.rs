//! Bounds how far a stream runs ahead of its records that have landed.
//!
//! The bound is what the stream lands in about a second. So a stream that has the cluster to itself keeps many records in flight,
//! and one of thousands keeps one or two. A longer backlog would only take memory, and make `fsync` and single calls wait longer.
//!
//! The distance is counted from the *furthest* record that has landed, so one late record stops nothing.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

const BACKLOG_TIME: Duration = Duration::from_secs(1);
/// Two records, so that one is filled while the other is sent. A stream begins with this.
const BYTES_MIN: u64 = 8 << 20;
/// One record is enough beside many other streams of the node, whose records keep the servers busy meanwhile.
const CROWDED_BYTES_MIN: u64 = 4 << 20;
/// More streams of one file than this are many.
pub(super) const CROWD: usize = 4;
const BYTES_MAX: u64 = 48 << 20;
/// A stream's records usually go to one group, and are late together. So a write may pass the bound once it has waited this long for it.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// A record of one of 16,384 streams takes many seconds, and a write every second would be more than the stream lands.
const CROWDED_WAIT_MAX: Duration = Duration::from_secs(4);

pub(super) struct Backlog {
    /// The end of the furthest record that has landed.
    landed: u64,
    limit: u64,
    least: u64,
    /// How many records are on their way.
    under_way: usize,
    last_admitted: Instant,
    wait_max: Duration,
    /// What the stream lands in [`BACKLOG_TIME`], by its last record, up to the limit.
    pace: u64,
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
        let (limit, least) = (BYTES_MIN, BYTES_MIN);
        Self {
            landed: start,
            limit,
            least,
            under_way: 0,
            last_admitted: Instant::now(),
            wait_max: WAIT_MAX,
            pace: 0,
        }
    }

    /// The node has many streams now.
    pub fn note_crowd(&mut self) {
        if self.least != CROWDED_BYTES_MIN {
            (self.limit, self.least) = (CROWDED_BYTES_MIN, CROWDED_BYTES_MIN);
            self.wait_max = CROWDED_WAIT_MAX;
        }
    }

    /// How far writes may have come in [`BACKLOG_TIME`] from now. It is never more than the limit beyond the frontier.
    pub fn horizon(&self, frontier: u64) -> u64 {
        frontier.min(self.landed + self.pace) + self.limit
    }

    /// With longer records, fewer than three would be on their way.
    pub fn record_bytes_max(&self) -> u64 {
        1 << (self.limit / 3).ilog2()
    }

    /// Whether a write may begin at this offset.
    pub fn admits(&self, offset: u64) -> bool {
        let ahead = offset - self.landed;
        ahead < self.limit
            || ahead < BYTES_MIN && self.under_way == 0
            || ahead < BYTES_MAX && self.last_admitted.elapsed() >= self.wait_max
    }

    pub fn note_admitted(&mut self, now: Instant) {
        self.last_admitted = now;
    }

    pub fn depart(&mut self, range: Range<u64>) -> Departure {
        self.under_way += 1;
        Departure { range, at: Instant::now(), landed: self.landed }
    }

    /// Moves the limit toward what the stream has landed while this record was on its way, by the record's length at most.
    pub fn land(&mut self, Departure { range, at, landed }: Departure) {
        self.under_way -= 1;
        self.landed = self.landed.max(range.end);
        let ideal = ((self.landed - landed) as f64 * BACKLOG_TIME.div_duration_f64(at.elapsed())) as u64;
        let step = range.end - range.start;
        self.limit =
            ideal.clamp(self.limit.saturating_sub(step), self.limit + step).clamp(self.least, BYTES_MAX);
        self.pace = ideal.min(self.limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_fast_stream_that_has_landed_everything_claims_no_more_than_its_limit() {
        let (mut backlog, end) = (Backlog::new(0), 4 * BYTES_MAX);
        let departure = backlog.depart(0..end);
        tokio::time::advance(Duration::from_millis(1)).await;
        backlog.land(departure);
        assert_eq!(backlog.horizon(end), end + BYTES_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn past_its_bound_a_stream_is_slowed_long_before_it_is_stopped() {
        let mut backlog = Backlog::new(0);
        assert!(backlog.admits(BYTES_MIN - 1) && !backlog.admits(BYTES_MIN));
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(backlog.admits(BYTES_MIN) && !backlog.admits(BYTES_MAX));
        backlog.note_admitted(Instant::now());
        assert!(!backlog.admits(BYTES_MIN + 1));
    }
}
