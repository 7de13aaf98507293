//! Gives a lone caller one warm reader.
//!
//! The kernel wakes the threads that read its requests in turn. So each request of a lone caller meets a sleeping core and
//! cold caches, which doubles the time of a small call. While one thread makes all the requests, the spare readers
//! therefore *park* outside the kernel's queue. Another thread's request brings them back.
//!
//! Nothing but speed depends on that, because a parked reader also goes back by itself. See `journal/mount-threads.md`.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Each reader encodes the writes that it takes, and keeps a buffer for the largest.
const READERS_MAX: usize = 4;
/// A thread is a lone caller after so many requests in a row.
const STREAK_MIN: u32 = 8;
/// The longest that a request waits for a parked reader, if the last one is held up.
const PARK_MAX: Duration = Duration::from_millis(250);

pub(crate) struct Readers {
    pub count: usize,
    state: Mutex<State>,
    needed: Condvar,
    /// Each result of [`Self::keep_all`] is a clone.
    keepers: Arc<()>,
}

#[derive(Default)]
struct State {
    caller: u32,
    streak: u32,
    parked: usize,
}

impl Default for Readers {
    fn default() -> Self {
        let count = std::thread::available_parallelism().map_or(1, NonZero::get).clamp(2, READERS_MAX);
        Self { count, state: Mutex::default(), needed: Condvar::new(), keepers: Arc::default() }
    }
}

impl Readers {
    /// Keeps every reader at the kernel's queue until the result is dropped.
    pub(crate) fn keep_all(&self) -> Arc<()> {
        let (keeper, _state) = (self.keepers.clone(), self.state.lock());
        self.needed.notify_all();
        keeper
    }

    /// Whether some reader has no result of [`Self::keep_all`], and so is not about to wait.
    pub(crate) fn is_any_free(&self) -> bool {
        Arc::strong_count(&self.keepers) <= self.count
    }

    /// A reader calls this as the last step of a request. `caller` is 0 for any thread that the mount cannot see.
    pub(crate) fn rest(&self, caller: u32) {
        let mut state = self.state.lock();
        if !state.is_lone(caller) {
            self.needed.notify_all();
        } else if state.parked + 1 < self.count && Arc::strong_count(&self.keepers) == 1 {
            state.parked += 1;
            self.needed.wait_for(&mut state, PARK_MAX);
            state.parked -= 1;
        }
    }
}

impl State {
    /// Counts one request.
    fn is_lone(&mut self, caller: u32) -> bool {
        let is_same = std::mem::replace(&mut self.caller, caller) == caller && caller != 0;
        self.streak = if is_same { self.streak.saturating_add(1) } else { 0 };
        self.streak >= STREAK_MIN
    }
}

#[test]
fn a_caller_is_lone_after_a_streak_and_until_another_comes() {
    let mut state = State::default();
    let mut lone_among = |caller, requests| (0..requests).filter(|_| state.is_lone(caller)).count();
    assert_eq!([lone_among(7, STREAK_MIN + 3), lone_among(8, 1), lone_among(7, STREAK_MIN)], [3, 0, 0]);
    assert_eq!(lone_among(0, 100), 0);
}
