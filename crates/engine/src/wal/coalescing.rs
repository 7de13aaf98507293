//! Decides when the runtime's thread sleeps, so that it takes many writes at one wake-up and in one commit.
//!
//! A wake-up and a commit each cost several times as much as a small write. There are two ways to have fewer.
//!
//! - A write that arrives during a commit cannot be committed before that one ends, so there is no hurry to receive it.
//!   While commits are brief, the thread therefore makes them itself. Large ones overlap with receiving the next.
//! - When commits take much longer than the fastest recent one, they are queueing for the disk or for a core. Frequent
//!   commits then only lengthen those queues, so the thread also pauses before each commit, to gather more writes.
//!
//! The pause grows with the queueing delay, so a machine that has none never pauses, however slow its disk is. It also
//! grows with the number of writers, because a few writers would all be waiting long before it ended, and with
//! the size of their writes, because a larger write loses less by the same wait. See `journal/fragment-cost.md`.

use std::time::Duration;

/// Commits are brief while they have at most so many bytes, and take at most this long.
const BRIEF_BYTES_MAX: f64 = (1 << 20) as f64;
const BRIEF_TIME_MAX: Duration = Duration::from_millis(25);
/// The thread may pause while batches have at least this many waiters.
const WAITERS_MIN: f64 = 2.0;
/// The weight of the latest batch in the moving averages.
const WEIGHT: f64 = 1.0 / 8.0;
/// The fastest commit's time is multiplied by this at each batch, because the disk may have become slower for good.
const FASTEST_GROWTH: f64 = 1.0 + 1.0 / 1024.0;
/// A commit may take this many times as long as the fastest without having queued. The average is about 2.5 times
/// the fastest on a machine with idle cores, and 6 times on a saturated one.
const JITTER_FACTOR: f64 = 4.0;
/// It may also take as long as its bytes need at this rate, so that a disk which is merely full of work is never left idle.
const SLOW_DISK_BYTES_PER_SECOND: f64 = 100e6;
/// The pause is the least of three: this many times the queueing delay, so much for each waiter beyond
/// [`WAITERS_MIN`], and a fixed limit.
const PAUSE_PER_QUEUEING_DELAY: f64 = 8.0;
const PAUSE_PER_WAITER: Duration = Duration::from_micros(300);
const PAUSE_MAX: Duration = Duration::from_millis(3);
/// Those last two are for writes of up to this size. They grow in proportion beyond it, by at most the factor.
const SMALL_WRITE_BYTES: f64 = (12 << 10) as f64;
const LARGE_WRITE_FACTOR_MAX: f64 = 5.0;

/// What recent batches were like. All but the fastest commit are moving averages.
#[derive(Default)]
pub(crate) struct Coalescing {
    waiters: f64,
    bytes: f64,
    commit_time: Duration,
    fastest_commit: Option<Duration>,
}

impl Coalescing {
    pub(crate) fn note_batch(&mut self, waiters: u64, bytes: u64) {
        self.waiters += WEIGHT * (waiters as f64 - self.waiters);
        self.bytes += WEIGHT * (bytes as f64 - self.bytes);
    }

    pub(crate) fn note_commit_time(&mut self, time: Duration) {
        self.commit_time = self.commit_time.mul_f64(1.0 - WEIGHT) + time.mul_f64(WEIGHT);
        let fastest = self.fastest_commit.map_or(time, |fastest| fastest.mul_f64(FASTEST_GROWTH));
        self.fastest_commit = Some(fastest.min(time));
    }

    pub(crate) fn are_commits_brief(&self) -> bool {
        self.bytes <= BRIEF_BYTES_MAX && self.commit_time <= BRIEF_TIME_MAX
    }

    /// How long to gather more writes before the next commit.
    pub(crate) fn pause(&self) -> Duration {
        if self.waiters <= WAITERS_MIN {
            return Duration::ZERO;
        }
        let unqueued = self.fastest_commit.unwrap_or_default().mul_f64(JITTER_FACTOR)
            + Duration::from_secs_f64(self.bytes / SLOW_DISK_BYTES_PER_SECOND);
        let by_delay = self.commit_time.saturating_sub(unqueued).mul_f64(PAUSE_PER_QUEUEING_DELAY);
        let by_waiters = PAUSE_PER_WAITER.mul_f64(self.waiters - WAITERS_MIN).min(PAUSE_MAX);
        let size_factor = (self.bytes / self.waiters / SMALL_WRITE_BYTES).clamp(1.0, LARGE_WRITE_FACTOR_MAX);
        by_delay.min(by_waiters.mul_f64(size_factor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After one commit of 200 µs, and then `batches` that each have so many waiters and take so many µs.
    fn pause_after(batches: u32, waiters: u64, micros: u64) -> Duration {
        pause_after_writes_of(4096, batches, waiters, micros)
    }

    fn pause_after_writes_of(bytes: u64, batches: u32, waiters: u64, micros: u64) -> Duration {
        let mut coalescing = Coalescing::default();
        coalescing.note_commit_time(Duration::from_micros(200));
        for _ in 0..batches {
            coalescing.note_batch(waiters, bytes * waiters);
            coalescing.note_commit_time(Duration::from_micros(micros));
        }
        coalescing.pause()
    }

    #[test]
    fn only_many_writers_whose_commits_are_queueing_are_made_to_wait() {
        assert_eq!(pause_after(100, 20, 3000), PAUSE_MAX);
        assert_eq!(pause_after(100, 20, 600), Duration::ZERO);
        assert_eq!(pause_after(100, 2, 2000), Duration::ZERO);
    }

    #[test]
    fn large_writes_wait_longer_but_not_for_a_disk_that_their_own_bytes_keep_busy() {
        assert!(pause_after_writes_of(64 << 10, 100, 8, 12_000) > 2 * PAUSE_MAX);
        assert_eq!(pause_after_writes_of(64 << 10, 100, 8, 5000), Duration::ZERO);
    }

    #[test]
    fn a_disk_that_stays_slow_is_no_longer_taken_for_a_queue() {
        assert_eq!(pause_after(2000, 20, 2000), Duration::ZERO);
    }
}
