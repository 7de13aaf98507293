//! A file's `mtime`, from writes that share no server and come from nodes whose clocks may be wrong.
//!
//! Each record carries a *stamp*, and the highest stamp of the file's newest generation gives the `mtime`. Writes to
//! different groups have only a clock to order them. Two rules keep a wrong clock from freezing that order:
//!
//! - **The file system's clock is that of the storage servers.** A node whose clock they contradict uses theirs: see
//!   [`Clock`]. So no single node can put a stamp in the future, or in the past.
//! - **A stamp orders by (rewinds, time), and shows only the time.** A future stamp can still exist, from disk format 9
//!   or from a time when most servers were wrong. A writer that learns of one goes above it by counting one more
//!   *rewind*, and so can show the present.
//!
//! For example, (0, next year) is followed by (1, now), and that by (1, a moment later).
//!
//! With no rewind a stamp is plain nanoseconds, as in format 9. Otherwise its top bit is set, the next 11 bits count the
//! rewinds, and the last 52 have the time in units of 1,024 ns. So stamps compare as integers.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::{Sabotage, Timestamp, sabotaged};

/// A clock that is no further than this from the servers' is left alone. Two changes from different nodes can therefore
/// get either order if they are less than twice this apart.
const TOLERANCE_NANOS: u64 = 10_000_000;
/// A stamp that is further ahead than this is passed by a rewind, and a nearer one by the least step. It is well above
/// the error of a corrected clock, which can be as long as one slow round of a write.
const REWIND_BEYOND_NANOS: u64 = 2_000_000_000;

const REWOUND: u64 = 1 << 63;
const TIME_BITS: u32 = 52;
const TIME_MASK: u64 = (1 << TIME_BITS) - 1;
const UNIT_BITS: u32 = 10;
const REWINDS_MAX: u64 = (REWOUND - 1) >> TIME_BITS;

impl Timestamp {
    /// The time that a record's stamp shows.
    pub fn shown(self) -> Self {
        if self.0 < REWOUND { self } else { Self((self.0 & TIME_MASK) << UNIT_BITS) }
    }

    /// How often its file's times have been set back.
    pub fn rewinds(self) -> u64 {
        self.0.saturating_sub(REWOUND) >> TIME_BITS
    }

    /// A stamp that is above this one, and shows `now` or nearly.
    pub fn next_stamp(self, now: Self) -> Self {
        let is_far_ahead = self.shown().0.saturating_sub(now.0) > REWIND_BEYOND_NANOS;
        let present = match (self.rewinds() + u64::from(is_far_ahead)).min(REWINDS_MAX) {
            0 => now.0,
            rewinds => REWOUND | rewinds << TIME_BITS | (now.0 >> UNIT_BITS).min(TIME_MASK),
        };
        Self(present.max(self.0.saturating_add(1)))
    }

    /// Whether a write must be stamped again to go above `latest`, which a member named at most `elapsed` after this stamp
    /// was drawn. It need not if `latest` may be that of a concurrent write, as it often is in a shared file.
    pub fn must_rise_above(self, latest: Self, elapsed: Duration) -> bool {
        let now = self.shown().0.saturating_add(elapsed.as_nanos() as u64);
        latest.rewinds() > self.rewinds()
            || latest > self && latest.shown().0.saturating_sub(now) > 2 * TOLERANCE_NANOS
    }
}

fn boot_nanos(wall_nanos: u64, uptime: Duration) -> u64 {
    wall_nanos.wrapping_sub(uptime.as_nanos() as u64)
}

/// What a node adds to its wall clock to get the file system's. It is zero on a sound node.
#[derive(Default)]
pub struct Clock {
    offset_nanos: AtomicI64,
    /// The node's wall clock less its uptime, when it was last compared with the servers' clocks.
    checked_boot_nanos: AtomicU64,
}

impl Clock {
    /// Whether the node's wall clock has been set since [`Self::note_checked`].
    pub fn has_jumped(&self, wall_nanos: u64, uptime: Duration) -> bool {
        boot_nanos(wall_nanos, uptime).abs_diff(self.checked_boot_nanos.load(Relaxed)) > TOLERANCE_NANOS
    }

    /// Call it after [`Self::correct`].
    pub fn note_checked(&self, wall_nanos: u64, uptime: Duration) {
        self.checked_boot_nanos.store(boot_nanos(wall_nanos, uptime), Relaxed);
    }

    /// The file system's time, given the node's.
    pub fn now(&self, wall_nanos: u64) -> Timestamp {
        Timestamp(wall_nanos.saturating_add_signed(self.offset_nanos.load(Relaxed)))
    }

    /// Compares a time that this clock gave with servers' `readings`, all taken within `elapsed` after it. If all but one
    /// contradict it, and at least two, this takes their median and returns true. A delay alone contradicts nothing.
    pub fn correct(
        &self,
        given: Timestamp,
        elapsed: Duration,
        readings: &mut [Timestamp],
        wall_nanos: u64,
    ) -> bool {
        readings.sort();
        let (&[_, second_lowest, ..], &[.., second_highest, _]) = (&*readings, &*readings) else {
            return false;
        };
        let (low, high) = (second_lowest.min(second_highest), second_lowest.max(second_highest));
        let is_fast = high.0.saturating_add(TOLERANCE_NANOS) < given.0;
        let is_slow = low.0.saturating_sub(given.0) > elapsed.as_nanos() as u64 + TOLERANCE_NANOS;
        if !is_fast && !is_slow || sabotaged(Sabotage::TrustOwnClock) {
            return false;
        }
        let offset = readings[readings.len() / 2].0.wrapping_sub(wall_nanos) as i64;
        self.offset_nanos.store(if offset.unsigned_abs() > TOLERANCE_NANOS { offset } else { 0 }, Relaxed);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;
    const NOW: u64 = 1_800_000_000 * SECOND;

    #[test]
    fn the_next_stamp_is_higher_and_shows_the_present_however_often_clocks_were_ahead() {
        let mut stamp = Timestamp(NOW - 1);
        for rewinds in 0..=REWINDS_MAX {
            let next = stamp.next_stamp(Timestamp(NOW));
            assert_eq!((next.rewinds(), next.shown().0 / SECOND), (rewinds, NOW / SECOND));
            let same_tick = next.next_stamp(Timestamp(NOW));
            assert!(stamp < next && next < same_tick && next.shown() < same_tick.shown());
            stamp = same_tick.next_stamp(Timestamp(NOW + 100 * SECOND));
        }
        assert!(stamp.next_stamp(Timestamp(NOW)) > stamp, "with no rewind left, the order still rises");
    }

    #[test]
    fn only_a_stamp_that_no_concurrent_write_can_have_calls_for_another_round() {
        let (own, second) = (Timestamp(NOW), Duration::from_secs(1));
        assert!(!own.must_rise_above(Timestamp(NOW + SECOND), second));
        assert!(own.must_rise_above(Timestamp(NOW + 2 * SECOND), second));
        assert!(own.must_rise_above(Timestamp(NOW + 9 * SECOND).next_stamp(own), second));
    }

    /// The correction in seconds, if any, after a call of one second to servers whose clocks are off by so much.
    fn correction(errors: &[i64]) -> Option<i64> {
        let (clock, end) = (Clock::default(), NOW + SECOND);
        let read = |&error: &i64| Timestamp(end.strict_add_signed(error * SECOND as i64));
        let mut readings = Vec::from_iter(errors.iter().map(read));
        let is_wrong = clock.correct(Timestamp(NOW), Duration::from_secs(1), &mut readings, end);
        is_wrong.then(|| (clock.now(end).0 as i64 - end as i64) / SECOND as i64)
    }

    #[test]
    fn a_clock_is_corrected_by_most_servers_and_never_by_one_or_by_a_delay() {
        for sound in [&[][..], &[9], &[0, 9], &[-9, 0], &[-1, -1, -1], &[-9, 0, 9], &[0, 0, 9, 9]] {
            assert_eq!(correction(sound), None, "{sound:?}");
        }
        assert_eq!((correction(&[5, 5]), correction(&[0, 5, 5])), (Some(5), Some(5)));
        assert_eq!(correction(&[-5, -5, -5, 70]), Some(-5));
    }
}
