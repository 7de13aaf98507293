//! Lets many callers share a chore, such as probing a server: one does it at a time, and a rest follows.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The turns at one chore. Nobody queues: a caller that gets no turn tries again later, if it still needs one.
#[derive(Default)]
pub struct Turns(Arc<Mutex<State>>);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unused,
    Taken,
    RestsUntil(Instant),
}

/// One caller's turn. The rest begins when this is dropped.
pub struct Turn {
    state: Arc<Mutex<State>>,
    rest: Duration,
}

impl Turns {
    /// A turn that will be followed by `rest`, unless another turn or its rest is under way.
    pub fn try_take(&self, rest: Duration) -> Option<Turn> {
        let mut state = self.0.lock();
        match *state {
            State::Taken => return None,
            State::RestsUntil(end) if Instant::now() < end => return None,
            State::Unused | State::RestsUntil(_) => *state = State::Taken,
        }
        Some(Turn { state: self.0.clone(), rest })
    }
}

impl Turn {
    /// Lets the next caller have a turn at once.
    pub fn end_without_rest(mut self) {
        self.rest = Duration::ZERO;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *self.state.lock() = State::RestsUntil(Instant::now() + self.rest);
    }
}
