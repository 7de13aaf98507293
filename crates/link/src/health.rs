//! What a client has measured of one server: its latency, and its delivery rate.
//!
//! Latency says when an answer can be expected, but it cannot tell a slow server from a busy one, because the busiest
//! healthy server has the longest queue. Throughput cannot either: once writers wait for a slow server, all servers
//! deliver at its rate. So the rate here is bytes delivered *per second spent waiting for them*, which is high both for
//! an idle server and for a healthy one with a backlog.

use std::time::Duration;

use tokio::time::Instant;

/// What a gauge has seen fades with this time constant, in seconds.
const MEMORY: f64 = 1.0;
/// After this long with no answer, a server is judged by that silence and not by its past.
const SILENCE: Duration = Duration::from_millis(600);
/// Every answer counts for at least this many bytes.
pub const LEAST_COST: usize = 4096;
/// A server whose connection failed, or that is full, is avoided for this long, and then tried again.
const SHUNNED: Duration = Duration::from_secs(1);
/// What a server has said of its free room is believed for this long. One that is avoided says nothing new.
const ROOM_MEMORY: Duration = Duration::from_secs(10);
/// An outlier's rate is this many times lower than the median of its group.
const OUTLIER_FACTOR: f64 = 4.0;

/// For how many seconds, within [`MEMORY`], a client must have waited for a server before it calls it an outlier.
#[derive(Clone, Copy)]
pub struct Threshold(f64);

impl Threshold {
    /// Reading around a server costs only some decoding, and deferring its fragments only some memory.
    pub const TO_AVOID: Self = Self(0.15);
    /// Not waiting for one lets its backlog grow, until it is skipped. That costs k reads to heal.
    pub const TO_LEAVE: Self = Self(0.55);
}

/// Why a client is waiting for a server.
#[derive(Clone, Copy)]
pub enum Wait {
    /// A call has been sent.
    Answer,
    /// A fragment has been deferred until the server can take it.
    Turn,
}

/// The running measurements of one server's speed.
pub struct Health {
    calls: u32,
    deferred: u32,
    /// The seconds with any call or deferred fragment, and the answers and bytes that they brought. All three fade.
    waited: f64,
    answers: f64,
    delivered: f64,
    updated: Instant,
    /// Since when it has owed an answer and given none. If it owes none, this is when it gave the last.
    quiet_since: Instant,
    last_cost: f64,
    failed: Option<Instant>,
    /// When it last refused a call for lack of room.
    full: Option<Instant>,
    /// The share of its disk that it last said was free, and when.
    free_percent: Option<(u8, Instant)>,
    write_latency: Duration,
    read_latency: Duration,
    last_read: Instant,
}

/// A gauge at one moment.
#[derive(Clone, Copy)]
pub struct Reading {
    waited: f64,
    /// Bytes for each second of waiting, if there was any.
    rate: Option<f64>,
    /// Whether it counts as down because a call has failed.
    pub down: bool,
    /// Whether it has lately refused a call for lack of room.
    pub is_full: bool,
    /// The share of its disk that is free, if it has said so lately.
    pub free_percent: Option<u8>,
    /// How long the calls in flight should take from first to last, if there are any.
    pub queue_time: Option<Duration>,
    /// How long it has had no call in flight.
    pub idle: Duration,
    /// How long its last write took.
    pub write_latency: Duration,
    /// How long a read should take: its recent latency, plus the queue. That latency fades, so that a server that is
    /// being passed over is tried again.
    pub read_time: Duration,
}

impl Health {
    /// With no measurements yet.
    pub fn new(now: Instant) -> Self {
        Self {
            calls: 0,
            deferred: 0,
            waited: 0.0,
            answers: 0.0,
            delivered: 0.0,
            updated: now,
            quiet_since: now,
            last_cost: 0.0,
            failed: None,
            full: None,
            free_percent: None,
            write_latency: Duration::ZERO,
            read_latency: Duration::ZERO,
            last_read: now,
        }
    }

    /// Starts a wait for this server.
    pub fn begin(&mut self, wait: Wait, now: Instant) {
        self.advance(now);
        match wait {
            Wait::Answer if self.calls == 0 => (self.calls, self.quiet_since) = (1, now),
            Wait::Answer => self.calls += 1,
            Wait::Turn => self.deferred += 1,
        }
    }

    /// Ends a wait that [`Self::begin`] started.
    pub fn end(&mut self, wait: Wait, now: Instant) {
        self.advance(now);
        match wait {
            Wait::Answer => self.calls -= 1,
            Wait::Turn => self.deferred -= 1,
        }
    }

    /// Whether any call is in flight.
    pub fn is_awaited(&self) -> bool {
        self.calls > 0
    }

    /// Counts an answer that moved this many bytes.
    pub fn deliver(&mut self, bytes: usize, now: Instant) {
        self.advance(now);
        (self.quiet_since, self.last_cost) = (now, bytes.max(LEAST_COST) as f64);
        self.answers += 1.0;
        self.delivered += self.last_cost;
        self.failed = None;
    }

    /// Records how long a write took.
    pub fn note_write(&mut self, took: Duration) {
        self.write_latency = took;
    }

    /// Records how long a read took.
    pub fn note_read(&mut self, took: Duration, now: Instant) {
        (self.read_latency, self.last_read) = ((self.faded_read_latency(now) + took) / 2, now);
    }

    /// Counts the server as down, until its next answer.
    pub fn fail(&mut self, now: Instant) {
        self.failed = Some(now);
    }

    /// It has refused a call for lack of room.
    pub fn note_full(&mut self, now: Instant) {
        self.full = Some(now);
    }

    /// It has said how full its disk is.
    pub fn note_room(&mut self, full_percent: u8, now: Instant) {
        self.free_percent = Some((100u8.saturating_sub(full_percent), now));
    }

    /// The measurements as of now.
    pub fn read(&mut self, now: Instant) -> Reading {
        self.advance(now);
        let quiet = now.saturating_duration_since(self.quiet_since);
        let (silence, idle) =
            if self.is_awaited() { (quiet, Duration::ZERO) } else { (Duration::ZERO, quiet) };
        let at_most = if silence >= SILENCE { self.last_cost / silence.as_secs_f64() } else { f64::INFINITY };
        let per_answer = Duration::from_secs_f64(self.waited / self.answers.max(1.0));
        let queue_time = self.is_awaited().then(|| silence.max(per_answer * self.calls));
        Reading {
            waited: self.waited,
            rate: (self.waited > 1e-6).then(|| at_most.min(self.delivered / self.waited)),
            down: self.failed.is_some_and(|at| now < at + SHUNNED),
            is_full: self.full.is_some_and(|at| now < at + SHUNNED),
            free_percent: self.free_percent.filter(|&(_, at)| now < at + ROOM_MEMORY).map(|(free, _)| free),
            queue_time,
            idle,
            write_latency: self.write_latency,
            read_time: self.faded_read_latency(now) + queue_time.unwrap_or_default(),
        }
    }

    fn faded_read_latency(&self, now: Instant) -> Duration {
        self.read_latency.mul_f64(fading(self.last_read, now))
    }

    fn advance(&mut self, now: Instant) {
        let kept = fading(self.updated, now);
        let newly = if self.calls + self.deferred > 0 { MEMORY * (1.0 - kept) } else { 0.0 };
        self.waited = self.waited * kept + newly;
        self.answers *= kept;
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
    pub fn median(readings: &[Self]) -> f64 {
        let mut rates: Vec<f64> =
            readings.iter().filter_map(|it| it.rate).filter(|&rate| rate > 0.0).collect();
        rates.sort_by(f64::total_cmp);
        rates.get(rates.len() / 2).copied().unwrap_or(f64::INFINITY)
    }

    /// How long a write should take.
    pub fn write_time(&self) -> Duration {
        self.write_latency.max(self.queue_time.unwrap_or_default())
    }

    /// The same, but its last write counts for less and less while it is idle, so that a server that is passed over is tried again.
    pub fn faded_write_time(&self) -> Duration {
        let latency = self.write_latency.mul_f64((-self.idle.as_secs_f64() / MEMORY).exp());
        latency.max(self.queue_time.unwrap_or_default())
    }

    /// Whether it is down, or far slower than a group whose [`Self::median`] this is.
    pub fn is_outlier(&self, median: f64, proof: Threshold) -> bool {
        self.down || self.waited >= proof.0 && self.rate.is_some_and(|rate| rate * OUTLIER_FACTOR < median)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three seconds of one call every `period` ms, each taking `latency` ms.
    fn reading(period: u64, latency: u64) -> Reading {
        let start = Instant::now();
        let mut gauge = Health::new(start);
        for ms in 0..3000 {
            let now = start + Duration::from_millis(ms);
            if ms % period == 0 {
                gauge.begin(Wait::Answer, now);
            }
            if ms >= latency && (ms - latency).is_multiple_of(period) {
                gauge.end(Wait::Answer, now);
                gauge.deliver(128 << 10, now);
            }
        }
        gauge.read(start + Duration::from_secs(3))
    }

    #[test]
    fn a_long_queue_does_not_make_an_outlier() {
        let median = Reading::median(&[reading(50, 30)]);
        assert!(!reading(50, 900).is_outlier(median, Threshold::TO_LEAVE));
    }

    #[test]
    fn a_server_that_sets_everyones_pace_is_an_outlier() {
        let median = Reading::median(&[reading(100, 5)]);
        assert!(reading(100, 100).is_outlier(median, Threshold::TO_LEAVE));
        assert!(reading(100, 5000).is_outlier(median, Threshold::TO_LEAVE));
    }
}
