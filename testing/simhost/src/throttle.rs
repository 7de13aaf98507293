//! A byte rate, which its users take turns at.

use std::time::Duration;

use tokio::time::Instant;

/// Timers round up to this. A user that comes back so much late has lost no time, or a fast link could never be filled.
const TIMER_STEP: Duration = Duration::from_millis(1);
/// One turn lasts this long. So a short message waits for one turn of each busy connection, and not for all that they have queued.
const TURN: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub(crate) struct Throttle {
    bytes_per_second: u64,
    /// When all that has been booked has crossed.
    free_from: Instant,
}

impl Throttle {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        assert!(bytes_per_second > 0, "to stop a link, cut it; to stop a disk, hang it");
        Self { bytes_per_second, free_from: Instant::now() }
    }

    /// The most bytes to book at once.
    pub(crate) fn turn(&self) -> usize {
        ((self.bytes_per_second as f64 * TURN.as_secs_f64()) as usize).max(1)
    }

    pub(crate) fn free_from(&self) -> Instant {
        self.free_from
    }

    /// Queues so many bytes, and says when the last has crossed.
    pub(crate) fn book(&mut self, bytes: usize) -> Instant {
        let start = self.free_from.max(Instant::now() - TIMER_STEP);
        self.free_from = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        self.free_from
    }
}
