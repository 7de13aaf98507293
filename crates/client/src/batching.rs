//! Starts the small writes of several callers at the same moment, so that they share system calls and packets.
//!
//! A small write sends a message to each of n servers, and most of its cost is per message. Ranks that write in a loop
//! drift apart, so each message would travel alone. Here a write waits briefly for as many others as were lately under
//! way. Writes that start together end together, so from then on the wait is short. It is group commit, on the client.
//!
//! Nothing waits unless several writes are under way and the cluster is slow enough to hide the wait. A write waits
//! before it draws its version, so to the protocol it has only been called a little later.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}
static WAIT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("K_WAIT", 3000));

/// A longer record costs more for its bytes than for its messages, and never waits.
const RECORD_BYTES_MAX: usize = 128 << 10;
/// Two writes at a time may be one call that crosses the end of a chunk.
const BATCH_MIN: usize = 3;
/// A batch starts as soon as it has this many writes.
const BATCH_MAX: usize = 16;
/// Timers are no finer than this, so a shorter wait cannot be had.
const WAIT_MIN: Duration = Duration::from_millis(1);

/// Gathers one process's small writes into batches.
#[derive(Default)]
pub(crate) struct Batcher {
    state: Mutex<State>,
    started: Notify,
}

#[derive(Default)]
struct State {
    /// The number of the batch that is gathering, and its writes so far.
    batch: u64,
    waiting: usize,
    /// The unfinished writes of the last batch, and of the one before. An older write is stuck, and not worth waiting for.
    under_way: [usize; 2],
    /// How many writes were under way just after the last batch started.
    expected: usize,
    /// A moving mean of how long a write takes once it has started.
    latency: Duration,
}

/// A write counts as waiting or under way until this is dropped.
pub(crate) struct Batched<'a> {
    batcher: &'a Batcher,
    batch: u64,
    started: Option<Instant>,
}

impl Batcher {
    /// Returns when a write of so many bytes should start.
    pub(crate) async fn join(&self, bytes: usize) -> Option<Batched<'_>> {
        if bytes > RECORD_BYTES_MAX {
            return None;
        }
        let started = self.started.notified();
        let (batch, wait) = self.state.lock().add();
        let mut write = Batched { batcher: self, batch, started: None };
        if wait.is_zero() || timeout(wait, started).await.is_err() {
            self.start(batch);
        }
        write.started = Some(Instant::now());
        Some(write)
    }

    fn start(&self, batch: u64) {
        let mut state = self.state.lock();
        if state.batch == batch {
            let writes = std::mem::take(&mut state.waiting);
            state.expected = writes + state.under_way.iter().sum::<usize>();
            (state.batch, state.under_way) = (batch + 1, [writes, state.under_way[0]]);
            drop(state);
            self.started.notify_waiters();
        }
    }
}

impl State {
    /// Adds a write to the batch that is gathering. Returns that batch, and how long the write may wait for it to fill.
    fn add(&mut self) -> (u64, Duration) {
        self.waiting += 1;
        let wait = (self.latency / 2).min(Duration::from_micros(*WAIT));
        let is_short = self.expected >= BATCH_MIN && self.waiting < self.expected.min(BATCH_MAX);
        (self.batch, if is_short && wait >= WAIT_MIN { wait } else { Duration::ZERO })
    }
}

impl Drop for Batched<'_> {
    fn drop(&mut self) {
        let mut state = self.batcher.state.lock();
        match state.batch - self.batch {
            0 => state.waiting -= 1,
            age @ 1..=2 => state.under_way[age as usize - 1] -= 1,
            _ => {}
        }
        if let Some(started) = self.started {
            state.latency = (state.latency * 7 + started.elapsed().min(Duration::from_millis(20))) / 8;
        }
    }
}
