//! How fast the log is written while a commit is under way.

use std::time::Duration;

/// A commit this far back, in time spent committing, has about a third of the latest one's weight.
const MEMORY: Duration = Duration::from_millis(50);

/// Sums in which older commits count for less.
#[derive(Default)]
pub(crate) struct WriteRate {
    bytes: f64,
    seconds: f64,
}

impl WriteRate {
    pub(crate) fn note(&mut self, bytes: u64, time: Duration) {
        // A simulated disk may take no time, which says nothing about a rate.
        if !time.is_zero() {
            let kept = MEMORY.div_duration_f64(MEMORY + time);
            *self = Self {
                bytes: kept * self.bytes + bytes as f64,
                seconds: kept * self.seconds + time.as_secs_f64(),
            };
        }
    }

    /// Zero before the first commit. Syncs are counted, so small commits make a disk seem slower than it is.
    pub(crate) fn bytes_per_second(&self) -> u64 {
        (self.bytes / self.seconds) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_commit_outweighs_many_fast_ones() {
        let mut rate = WriteRate::default();
        assert_eq!(rate.bytes_per_second(), 0);
        (0..1000).for_each(|_| rate.note(4_000_000, Duration::from_millis(1)));
        assert_eq!((rate.bytes_per_second() + 500_000) / 1_000_000, 4000);
        rate.note(4_000_000, Duration::from_millis(200));
        assert!(rate.bytes_per_second() < 300_000_000);
    }
}
