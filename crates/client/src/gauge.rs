//! Tells a server that is slow from one that is merely busy.
//!
//! Latency cannot: the busiest healthy server has the longest queue. Throughput cannot either: once writers
//! wait for a slow server, all servers deliver at its rate. So a gauge measures bytes delivered *per second
//! spent waiting for them*, which is high both for an idle server and for a healthy one with a backlog.

use std::time::Duration;

use tokio::time::Instant;

/// What a gauge has seen fades with this time constant, in seconds.
const MEMORY: f64 = 1.0;
/// After this long with no answer, a server is judged by that silence and not by its past.
const SILENCE: Duration = Duration::from_millis(600);
/// Every answer counts for at least this many bytes.
pub(crate) const LEAST_COST: usize = 4096;
/// A server whose connection failed is avoided for this long, and then tried again.
const SHUNNED: Duration = Duration::from_secs(1);
/// An outlier becomes a laggard once it has spent this long as one, and answering. A stalled connection is silent.
const LAG_PROOF: Duration = Duration::from_secs(1);
/// One sighting of an outlier stands for no more than the first of these. After the second with none, it starts afresh.
const SIGHTING: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// A server counts as a laggard for this long after it was last found behind.
const LAG_MEMORY: Duration = Duration::from_secs(20);

/// What it takes to call a server an outlier.
#[derive(Clone, Copy)]
pub(crate) struct Proof {
    /// One has waited for it this many seconds, within [`MEMORY`].
    waited: f64,
    /// It delivers this many times less than the median of its group.
    factor: f64,
}

impl Proof {
    /// Reading around a server costs only some decoding.
    pub(crate) const TO_AVOID: Self = Self { waited: 0.15, factor: 4.0 };
    /// Not waiting for one lets its backlog grow, until it is skipped. That costs k reads to heal.
    pub(crate) const TO_LEAVE: Self = Self { waited: 0.55, factor: 4.0 };
}

pub(crate) struct Gauge {
    outstanding: usize,
    waited: f64,
    delivered: f64,
    updated: Instant,
    /// Since when it has owed an answer and given none, and how large its last one was.
    quiet: (Instant, f64),
    failed: Option<Instant>,
    /// How much it has toward [`LAG_PROOF`], and when it was last seen as an outlier.
    spell: (Duration, Instant),
    lagged: Option<Instant>,
    pub(crate) reads: Latency,
    pub(crate) writes: Latency,
}

/// How long calls have lately taken. It fades, so that a server that is being passed over is tried again.
pub(crate) struct Latency {
    mean: Duration,
    noted: Instant,
}

impl Latency {
    pub(crate) fn note(&mut self, took: Duration, now: Instant) {
        *self = Self { mean: (self.expected(now) + took) / 2, noted: now };
    }

    pub(crate) fn expected(&self, now: Instant) -> Duration {
        self.mean.mul_f64(fading(self.noted, now))
    }
}

/// A gauge at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    waited: f64,
    /// Bytes for each second of waiting, if there was any.
    pub(crate) rate: Option<f64>,
    pub(crate) down: bool,
    /// It is a *laggard*: it was down, or an outlier for long, and it has been late now and then ever since.
    pub(crate) lags: bool,
    /// The wait to expect.
    pub(crate) write_time: Duration,
}

impl Gauge {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            outstanding: 0,
            waited: 0.0,
            delivered: 0.0,
            updated: now,
            quiet: (now, 0.0),
            failed: None,
            spell: (Duration::ZERO, now),
            lagged: None,
            reads: Latency { mean: Duration::ZERO, noted: now },
            writes: Latency { mean: Duration::ZERO, noted: now },
        }
    }

    pub(crate) fn begin(&mut self, now: Instant) {
        self.advance(now);
        if self.outstanding == 0 {
            self.quiet.0 = now;
        }
        self.outstanding += 1;
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.outstanding > 0
    }

    /// The call was answered, failed or was withdrawn.
    pub(crate) fn end(&mut self, now: Instant) {
        self.advance(now);
        self.outstanding -= 1;
    }

    pub(crate) fn deliver(&mut self, bytes: usize, now: Instant) {
        self.quiet = (now, bytes.max(LEAST_COST) as f64);
        self.delivered += self.quiet.1;
        self.failed = None;
    }

    pub(crate) fn note_outlier(&mut self, now: Instant) {
        let (mut spent, gap) = (self.spell.0, now.saturating_duration_since(self.spell.1));
        if gap >= SIGHTING.1 {
            spent = Duration::ZERO;
        } else if self.silence(now) < SILENCE {
            spent += gap.min(SIGHTING.0);
        }
        self.spell = (spent, now);
        if spent >= LAG_PROOF {
            self.note_lag(now);
        }
    }

    pub(crate) fn note_lag(&mut self, now: Instant) {
        self.lagged = Some(now);
    }

    pub(crate) fn fail(&mut self, now: Instant) {
        self.failed = Some(now);
        self.note_lag(now);
    }

    pub(crate) fn read(&mut self, now: Instant) -> Reading {
        self.advance(now);
        let silence = self.silence(now);
        let at_most = if silence >= SILENCE { self.quiet.1 / silence.as_secs_f64() } else { f64::INFINITY };
        let rate = (self.waited > 1e-6).then(|| at_most.min(self.delivered / self.waited));
        Reading {
            waited: self.waited,
            rate,
            down: self.failed.is_some_and(|at| now < at + SHUNNED),
            lags: self.lagged.is_some_and(|at| now < at + LAG_MEMORY),
            write_time: self.writes.expected(now).max(silence),
        }
    }

    fn silence(&self, now: Instant) -> Duration {
        if self.is_awaited() { now.saturating_duration_since(self.quiet.0) } else { Duration::ZERO }
    }

    fn advance(&mut self, now: Instant) {
        let kept = fading(self.updated, now);
        let newly = if self.outstanding > 0 { MEMORY * (1.0 - kept) } else { 0.0 };
        self.waited = self.waited * kept + newly;
        self.delivered *= kept;
        self.updated = self.updated.max(now);
    }
}

/// What is left by `now` of something that was seen `then`.
fn fading(then: Instant, now: Instant) -> f64 {
    (-now.saturating_duration_since(then).as_secs_f64() / MEMORY).exp()
}

impl Reading {
    /// The median rate of those that have delivered lately.
    pub(crate) fn median(readings: &[Self]) -> f64 {
        let mut rates: Vec<f64> =
            readings.iter().filter_map(|it| it.rate).filter(|&rate| rate > 0.0).collect();
        rates.sort_by(f64::total_cmp);
        rates.get(rates.len() / 2).copied().unwrap_or(f64::INFINITY)
    }

    /// Orders servers by how much a write would rather do without them.
    pub(crate) fn badness(&self) -> (bool, Duration) {
        (self.down, self.write_time)
    }

    pub(crate) fn is_outlier(&self, median: f64, proof: Proof) -> bool {
        self.waited >= proof.waited && self.rate.is_some_and(|rate| rate * proof.factor < median)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three seconds of one call every `period` ms, each taking `latency` ms.
    fn reading(period: u64, latency: u64) -> Reading {
        let start = Instant::now();
        let mut gauge = Gauge::new(start);
        for ms in 0..3000 {
            let now = start + Duration::from_millis(ms);
            if ms % period == 0 {
                gauge.begin(now);
            }
            if ms >= latency && (ms - latency).is_multiple_of(period) {
                gauge.end(now);
                gauge.deliver(128 << 10, now);
            }
        }
        gauge.read(start + Duration::from_secs(3))
    }

    #[test]
    fn a_long_queue_does_not_make_an_outlier() {
        let median = Reading::median(&[reading(50, 30)]);
        assert!(!reading(50, 900).is_outlier(median, Proof::TO_LEAVE));
    }

    #[test]
    fn a_server_that_sets_everyones_pace_is_an_outlier() {
        let median = Reading::median(&[reading(100, 5)]);
        assert!(reading(100, 100).is_outlier(median, Proof::TO_LEAVE));
        assert!(reading(100, 5000).is_outlier(median, Proof::TO_LEAVE));
    }
}
