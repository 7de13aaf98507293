//! Bounds what one user has in the disk's queue, while another user is active.
//!
//! The disk serves its queue in order, so one user's bytes there are another's wait. No one size suits every disk: 4 MiB take a
//! slow disk 40 ms, and leave a fast one idle between commits. So the window follows the time that its writes take. It grows
//! while they are quick although it is full, and shrinks when they are slow. See `journal/lanes.md`.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use host::{Budget, Charge};

/// The window's least size, with which it begins.
const BYTES_MIN: usize = 4 << 20;
/// Half of the memory that all mounts' requests share.
const BYTES_MAX: usize = 32 << 20;
/// A write is quick if it is on disk this soon after it has entered the window.
const QUICK: Duration = Duration::from_millis(8);
/// The least that a write or a read counts for, of [`BYTES_MIN`]. So the number of small requests does not grow with the window.
const COST_MIN: usize = 4 << 10;

pub(crate) struct DiskWindow {
    /// It has [`BYTES_MIN`]. A larger window charges each write less.
    budget: Budget,
    bytes: AtomicUsize,
}

impl DiskWindow {
    pub(crate) fn new() -> Self {
        Self { budget: Budget::new(BYTES_MIN), bytes: BYTES_MIN.into() }
    }

    /// What a write of so many bytes is charged. A read is charged its length, because only writes measure the disk.
    pub(crate) fn write_cost(&self, bytes: usize) -> usize {
        (bytes as u64 * BYTES_MIN as u64 / self.bytes.load(Relaxed) as u64) as usize
    }

    pub(crate) fn try_charge(&self, cost: usize) -> Option<Charge> {
        self.budget.try_charge(cost.max(COST_MIN))
    }

    pub(crate) async fn charge(&self, cost: usize) -> Charge {
        self.budget.clone().charge(cost.max(COST_MIN)).await
    }

    /// Learns from a write that has spent this `time` in the window. One window's worth of quick writes adds a quarter, and of
    /// slow ones takes off half. A quick write that has not waited for the window says nothing about a larger one.
    pub(crate) fn note_written(&self, bytes: usize, time: Duration, has_waited: bool) {
        let window = self.bytes.load(Relaxed);
        let next = match time <= QUICK {
            true if has_waited => window + bytes / 4,
            true => window,
            false => window.saturating_sub(bytes / 2),
        };
        self.bytes.store(next.clamp(BYTES_MIN, BYTES_MAX), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE: usize = 256 << 10;

    /// How many writes fit in the window, after it has been filled many times for a disk of this rate.
    fn writes_after_flood(window: &DiskWindow, mib_per_second: f64) -> usize {
        let fill =
            || Vec::from_iter(std::iter::from_fn(|| window.try_charge(window.write_cost(WRITE)))).len();
        for _ in 0..50 {
            let writes = fill();
            let time = Duration::from_secs_f64((writes * WRITE) as f64 / (mib_per_second * 1024.0 * 1024.0));
            (0..writes).for_each(|_| window.note_written(WRITE, time, true));
        }
        fill()
    }

    #[test]
    fn the_window_holds_a_few_milliseconds_of_the_disk_within_its_bounds() {
        let window = DiskWindow::new();
        assert_eq!(writes_after_flood(&window, 20_000.0), BYTES_MAX / WRITE);
        assert!((32..=80).contains(&writes_after_flood(&window, 2000.0)), "8 ms are 64 writes");
        assert_eq!(writes_after_flood(&window, 100.0), BYTES_MIN / WRITE);
    }

    #[test]
    fn quick_writes_that_never_fill_the_window_leave_it_small() {
        let window = DiskWindow::new();
        (0..1000).for_each(|_| window.note_written(WRITE, Duration::ZERO, false));
        assert_eq!(window.write_cost(WRITE), WRITE);
    }
}
