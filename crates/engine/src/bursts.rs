//! Lets checkpoints and sweeps wait during a burst of writes, because both are cheaper done once, afterwards.
//!
//! Each checkpoint rewrites a leaf for every writer. A sweep beside an overwrite punches a hole for every fragment, which
//! the disk may have to discard at once, though whole segments would soon be free. See `journal/fragment-cost.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::state::{Shared, State};
use crate::wal::ids::Boundary;

/// The log grows at least this fast during a burst.
const BURST_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// Its growth is measured over at least this long.
pub(crate) const SAMPLE_TIME: Duration = Duration::from_millis(500);
/// A checkpoint waits for at most this long, and this many batches, which a start after a crash reads one by one.
const CHECKPOINT_WAIT_MAX: Duration = Duration::from_secs(6);
const UNINDEXED_BATCHES_MAX: u64 = 2048;
/// A sweep waits for at most this long.
const SWEEP_WAIT_MAX: Duration = Duration::from_secs(30);
/// It waits this long for readers of freed blobs: see [`crate::Engine::spare_freed`].
const READER_WAIT: Duration = Duration::from_secs(8);
/// In a burst, either waits only while this much, and an eighth of the disk, are free.
const ROOM_MIN: u64 = 4 << 30;

/// How far the log was at some moment.
#[derive(Clone, Copy)]
pub(crate) struct Sample(Instant, Boundary);

impl Sample {
    pub(crate) fn now(shared: &Shared) -> Self {
        Self(Instant::now(), shared.committed())
    }
}

/// One task's view of how fast the log grows.
pub(crate) struct BurstMeter {
    last: Sample,
    is_burst: bool,
}

impl BurstMeter {
    pub(crate) fn new(shared: &Shared) -> Self {
        Self { last: Sample::now(shared), is_burst: false }
    }

    fn is_burst(&mut self, shared: &Shared) -> bool {
        let (Sample(then, before), now) = (self.last, Sample::now(shared));
        if now.0 - then >= SAMPLE_TIME {
            let rate = (now.1.logged_bytes - before.logged_bytes) as f64 / (now.0 - then).as_secs_f64();
            *self = Self { last: now, is_burst: rate >= BURST_BYTES_PER_SECOND };
        }
        self.is_burst
    }

    /// Whether a checkpoint that fell due then, and is not urgent, should wait.
    pub(crate) fn delays_checkpoint(&mut self, shared: &Shared, Sample(due, _): Sample) -> bool {
        let (is_burst, state) = (self.is_burst(shared), shared.state.lock());
        let batches = state.head().lsn.0 - state.index.summary.boundary.lsn.0;
        is_burst
            && due.elapsed() < CHECKPOINT_WAIT_MAX
            && batches < UNINDEXED_BATCHES_MAX
            && has_ample_room(shared, &state)
    }

    /// Whether a sweep that fell due then should wait. No more bytes die meanwhile than are live.
    pub(crate) fn delays_sweep(&mut self, shared: &Shared, Sample(due, before): Sample) -> bool {
        let (is_burst, now) = (self.is_burst(shared), shared.committed());
        let taken = before.live_bytes + now.logged_bytes - before.logged_bytes;
        is_burst
            && due.elapsed() < SWEEP_WAIT_MAX
            && taken < 2 * now.live_bytes
            && has_ample_room(shared, &shared.state.lock())
    }
}

/// Whether a sweep that fell due then should wait for readers.
pub(crate) fn spares_freed(state: &State, Sample(due, _): Sample) -> bool {
    state.freed_wanted_at.is_some_and(|wanted| wanted.min(due).elapsed() < READER_WAIT)
        && state.awaited_in_index <= state.swept_through
}

fn has_ample_room(shared: &Shared, state: &State) -> bool {
    let usage = shared.usage(state);
    let is_awaited = state.awaited_in_index.max(state.hurried_through) > state.swept_through;
    usage.free > ROOM_MIN.max(usage.total / 8) && !is_awaited
}
