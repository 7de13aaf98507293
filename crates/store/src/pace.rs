//! Makes background traffic queue behind that of clients.
//!
//! A server cannot see the queue on its own link, so it goes by rates. It remembers the most that it has
//! lately moved. While clients use half of that or more, background traffic gets only a small share.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Rates are measured over this long.
const WINDOW: Duration = Duration::from_millis(250);
/// The peak is forgotten with this half-life, in seconds.
const PEAK_HALF_LIFE: f64 = 30.0;
/// Under load, background traffic gets this share of the clients' rate...
const SHARE: f64 = 1.0 / 16.0;
/// ...but never less than this many bytes a second, so that it finishes.
const FLOOR: f64 = (1 << 20) as f64;

pub(crate) struct Pace {
    meter: Mutex<Meter>,
    /// Background requests take turns, first come, first served.
    turn: tokio::sync::Mutex<()>,
}

struct Meter {
    window_began: Instant,
    client_bytes: f64,
    background_bytes: f64,
    /// Bytes a second, in the last window.
    client_rate: f64,
    peak: f64,
    /// When the background bytes that were admitted have been paid for.
    paid: Instant,
}

impl Pace {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        let meter = Meter {
            window_began: now,
            client_bytes: 0.0,
            background_bytes: 0.0,
            client_rate: 0.0,
            peak: 0.0,
            paid: now,
        };
        Self { meter: Mutex::new(meter), turn: tokio::sync::Mutex::new(()) }
    }

    /// Counts bytes that were moved for a client.
    pub(crate) fn note(&self, bytes: usize) {
        let mut meter = self.meter.lock();
        meter.advance(Instant::now());
        meter.client_bytes += bytes as f64;
    }

    /// Waits until this many bytes may be moved in the background.
    pub(crate) async fn admit(&self, bytes: usize) {
        let _turn = self.turn.lock().await;
        loop {
            let Some(wait) = self.meter.lock().try_admit(Instant::now(), bytes as f64) else { return };
            sleep(wait.min(WINDOW)).await;
        }
    }
}

impl Meter {
    /// Admits the bytes, or says how long to wait.
    fn try_admit(&mut self, now: Instant, bytes: f64) -> Option<Duration> {
        self.advance(now);
        let clients = self.client_rate.max(self.client_bytes / WINDOW.as_secs_f64());
        if clients == 0.0 {
            self.paid = now;
        } else if self.paid > now + WINDOW / 8 {
            return Some(self.paid - now);
        } else {
            // More than is known to be spare, so that under a light load the peak can grow.
            let spare = 1.5 * (self.peak - 2.0 * clients);
            self.paid =
                self.paid.max(now) + Duration::from_secs_f64(bytes / spare.max(clients * SHARE).max(FLOOR));
        }
        self.background_bytes += bytes;
        None
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.window_began);
        if elapsed >= WINDOW {
            let seconds = elapsed.as_secs_f64();
            self.client_rate = if elapsed < 2 * WINDOW { self.client_bytes / seconds } else { 0.0 };
            let rate = (self.client_bytes + self.background_bytes) / seconds;
            self.peak = rate.max(self.peak * 0.5f64.powf(seconds / PEAK_HALF_LIFE));
            (self.window_began, self.client_bytes, self.background_bytes) = (now, 0.0, 0.0);
        }
    }
}
