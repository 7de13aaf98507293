//! The sums of the times that one server's fragments have taken, for `stripeline explain`. No decision depends on them.
//!
//! A fragment's time counts as it passes, and not at its end. Otherwise a server that has answered nothing would not seem slow.

use std::time::Duration;

use protocol::store::Ack;
use protocol::timelines::FragmentTimes;
use tokio::time::Instant;

/// All that have been sent, since the client first met the server.
#[derive(Clone, Copy, Debug, Default)]
pub struct FragmentLog {
    sent: u64,
    /// Those that were answered or given up.
    ended: u64,
    /// The sum of their times, up to `updated`.
    waited: Duration,
    updated: Option<Instant>,
    /// Those that were acknowledged, and the server's own times for them.
    acknowledged: u64,
    in_server: Duration,
    on_disk: Duration,
}

impl FragmentLog {
    pub(crate) fn advance(&mut self, now: Instant) -> &mut Self {
        let time = self.updated.map_or(Duration::ZERO, |updated| now.duration_since(updated));
        self.waited += time * (self.sent - self.ended) as u32;
        self.updated = self.updated.max(Some(now));
        self
    }

    pub(crate) fn note_sent(&mut self, now: Instant) {
        self.advance(now).sent += 1;
    }

    pub(crate) fn note_ended(&mut self, now: Instant, ack: Option<&Ack>) {
        self.advance(now).ended += 1;
        if let Some(ack) = ack {
            self.acknowledged += 1;
            self.in_server += Duration::from_micros(ack.server_micros.into());
            self.on_disk += Duration::from_micros(ack.disk_micros.into());
        }
    }

    /// The means of those that have been under way since an earlier copy of this log, if any has.
    pub fn since(&self, earlier: &Self) -> Option<FragmentTimes> {
        let count = self.sent.checked_sub(earlier.ended).filter(|&count| count > 0)?;
        let acknowledged = self.acknowledged.saturating_sub(earlier.acknowledged);
        let mean = |now: Duration, then, count: u64| now.saturating_sub(then).div_f64(count.max(1) as f64);
        let round_trip = mean(self.waited, earlier.waited, count);
        Some(FragmentTimes {
            count,
            acknowledged,
            round_trip,
            in_server: mean(self.in_server, earlier.in_server, acknowledged).min(round_trip),
            on_disk: mean(self.on_disk, earlier.on_disk, acknowledged).min(round_trip),
        })
    }
}

#[test]
fn a_fragment_that_is_not_answered_counts_for_as_long_as_it_has_waited() {
    let (mut log, start) = (FragmentLog::default(), Instant::now());
    log.note_sent(start);
    let baseline = *log.advance(start + Duration::from_secs(5));
    let times = log.advance(start + Duration::from_secs(7)).since(&baseline).unwrap();
    assert_eq!((times.count, times.acknowledged, times.round_trip.as_secs()), (1, 0, 2));
}
