//! The fragments that a client that writes behind has outstanding at one server, and how long one more would take.
//!
//! Each answer is a sample: the fragment took so long, with so many of this client's bytes outstanding, its own included. The ratio
//! of the two, in seconds for each byte, predicts the next fragment's time. A client that sends only while the prediction is
//! within some target therefore has a congestion window, which grows when answers beat the target and shrinks when they miss it.
//! That holds whether the time goes to this client's own queue, to other clients' or to the disk.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Older samples fade with this time constant.
const MEMORY: Duration = Duration::from_millis(500);
/// A short fragment counts for this many bytes, because its time is mostly the round trip and the commit.
pub const FRAGMENT_BYTES_MIN: usize = 32 << 10;
/// While a server is passed over, its predicted time fades, so that it is tried again. The time constant is twice that time,
/// within these bounds. Otherwise the probes of a few hundred clients would keep a slow server's queue long.
const FORGIVENESS_MIN: Duration = Duration::from_secs(1);
const FORGIVENESS_MAX: Duration = Duration::from_secs(4);

/// One client's load on one server.
#[derive(Default)]
pub struct Window(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    outstanding: usize,
    /// The last answer, or the booking that ended an idle time.
    last_event: Option<Instant>,
    /// The fading sums of the samples' times and bytes, and when the last was added.
    seconds: f64,
    bytes: f64,
    sampled: Option<Instant>,
}

/// A window at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The bytes that are booked and not answered.
    pub outstanding: usize,
    /// `None` until the server has answered a fragment.
    pub seconds_per_byte: Option<f64>,
    /// How long it has been idle, or has owed an answer and given none.
    pub quiet: Duration,
}

impl Window {
    /// Its state as of now.
    pub fn load(&self, now: Instant) -> Load {
        let state = self.0.lock();
        Load {
            outstanding: state.outstanding,
            seconds_per_byte: state.sampled.map(|_| state.seconds / state.bytes),
            quiet: state.last_event.map_or(Duration::ZERO, |at| now.saturating_duration_since(at)),
        }
    }

    /// Whether any fragment is outstanding.
    pub fn is_busy(&self) -> bool {
        self.0.lock().outstanding > 0
    }

    /// Counts a fragment as outstanding for as long as the guard lives.
    pub fn book(&self, bytes: usize, now: Instant) -> Booking {
        let (state, bytes) = (&mut *self.0.lock(), bytes.max(FRAGMENT_BYTES_MIN));
        if state.outstanding == 0 {
            state.last_event = Some(now);
        }
        state.outstanding += bytes;
        Booking { window: self.0.clone(), bytes, sent: now, queued: state.outstanding }
    }
}

impl Load {
    /// How long the outstanding fragments should take. A server with no samples is taken to have the `usual` seconds for each byte.
    pub fn time_to_drain(&self, usual: f64) -> Duration {
        match self.outstanding {
            0 => Duration::ZERO,
            bytes => self.time(bytes, usual).max(self.quiet),
        }
    }

    /// How long one more fragment of this length should take.
    pub fn time_for(&self, bytes: usize, usual: f64) -> Duration {
        let alone = self.time(bytes.max(FRAGMENT_BYTES_MIN), usual);
        if self.outstanding > 0 {
            return self.time_to_drain(usual) + alone;
        }
        let forgiveness = (2 * alone).clamp(FORGIVENESS_MIN, FORGIVENESS_MAX);
        alone.mul_f64((-self.quiet.div_duration_f64(forgiveness)).exp())
    }

    fn time(&self, bytes: usize, usual: f64) -> Duration {
        Duration::from_secs_f64(self.seconds_per_byte.unwrap_or(usual) * bytes as f64)
    }
}

/// A fragment's place in a [`Window`].
pub struct Booking {
    window: Arc<Mutex<State>>,
    bytes: usize,
    sent: Instant,
    /// The bytes that were outstanding when it was booked, with its own.
    queued: usize,
}

impl Booking {
    /// The fragment leaves now, which may be a while after it was booked.
    pub fn note_sent(&mut self, now: Instant) {
        self.sent = now;
    }

    /// The server has acknowledged the fragment.
    pub fn note_answered(self, now: Instant) {
        let state = &mut *self.window.lock();
        let age = state.sampled.map_or(Duration::ZERO, |at| now.saturating_duration_since(at));
        let kept = (-age.div_duration_f64(MEMORY)).exp();
        state.seconds = state.seconds * kept + now.saturating_duration_since(self.sent).as_secs_f64();
        state.bytes = state.bytes * kept + self.queued as f64;
        (state.sampled, state.last_event) = (Some(now), Some(now));
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        self.window.lock().outstanding -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAGMENT: usize = 256 << 10;

    fn millis(window: &Window, now: Instant) -> u128 {
        (window.load(now).time_for(FRAGMENT, 0.0) + Duration::from_micros(500)).as_millis()
    }

    #[test]
    fn a_fragment_is_expected_to_wait_for_those_ahead_of_it_or_as_long_as_the_server_has_been_silent() {
        let (window, start) = (Window::default(), Instant::now());
        let answered = start + Duration::from_millis(100);
        window.book(FRAGMENT, start).note_answered(answered);
        assert_eq!(millis(&window, answered), 100);
        let _ahead = [window.book(FRAGMENT, answered), window.book(FRAGMENT, answered)];
        assert_eq!(millis(&window, answered), 300);
        assert_eq!(millis(&window, answered + Duration::from_secs(1)), 1100);
    }

    #[test]
    fn a_slow_server_that_is_passed_over_is_tried_again_with_one_fragment() {
        let (window, start) = (Window::default(), Instant::now());
        window.book(FRAGMENT, start).note_answered(start + Duration::from_secs(2));
        let later = start + Duration::from_secs(20);
        assert!(millis(&window, later) < 50);
        let _probe = window.book(FRAGMENT, later);
        assert_eq!(millis(&window, later), 4000);
    }
}
