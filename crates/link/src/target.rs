//! The latency target of one server: how much queueing it may cause before a client defers its fragments.

use std::time::Duration;

use crate::health::Reading;

/// A client's calls to one server may queue for this many times the group's median write time.
const QUEUE_FACTOR: u32 = 4;
/// They may always queue for this long, so a cluster that answers in a few milliseconds defers nothing by chance.
const QUEUE_TIME_MIN: Duration = Duration::from_millis(50);
/// An outlier's latency is held to the group's median, or to this if that is more.
const OUTLIER_LATENCY_MIN: Duration = Duration::from_millis(20);
/// After an answer that missed the target, a client pauses for this many times the excess, up to the maximum.
const PAUSE_FACTOR: u32 = 4;
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// How much waiting a server may cause before its fragments are deferred.
#[derive(Clone, Copy)]
pub struct Target {
    /// Bounds this client's own calls in flight.
    queue_time: Duration,
    /// Bounds the queue that all clients share. With many clients, even one fragment from each is a long queue, so each
    /// must also pause between fragments.
    latency: Duration,
}

impl Target {
    /// The target for a member of a group whose median write takes this long.
    pub fn new(median: Duration, is_outlier: bool) -> Self {
        let queue_time = (median * QUEUE_FACTOR).max(QUEUE_TIME_MIN);
        let latency = if is_outlier { median.max(OUTLIER_LATENCY_MIN) } else { queue_time };
        Self { queue_time, latency }
    }

    /// Zero if the server can take a deferred fragment now. Otherwise, look again after this long or its next answer.
    pub fn delay(self, server: &Reading) -> Duration {
        match server.queue_time {
            _ if server.down => PAUSE_MAX,
            Some(queue_time) if queue_time > self.queue_time => PAUSE_MAX,
            Some(_) => Duration::ZERO,
            None => {
                let pause = server.write_latency.saturating_sub(self.latency) * PAUSE_FACTOR;
                pause.min(PAUSE_MAX).saturating_sub(server.idle)
            }
        }
    }
}
