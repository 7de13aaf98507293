//! How slow the network between the voters has been of late. The time-outs that decide who leads grow with that.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::network::PATIENCE;
use crate::types::VoterId;

/// While quicker round trips come, the slowest falls by a second in so many seconds.
const PEAK_DECAY: u32 = 5;

#[derive(Default)]
pub(crate) struct RoundTrips(Mutex<Samples>);

#[derive(Default)]
struct Samples {
    latest: BTreeMap<VoterId, Duration>,
    peak: Option<(Duration, Instant)>,
}

impl RoundTrips {
    /// One slow exchange may be a pause or a short cut, which says nothing about the next. So it takes two in a row.
    pub fn record(&self, voter: VoterId, took: Duration) {
        let (mut samples, took) = (self.0.lock(), took.min(PATIENCE));
        let steady = samples.latest.insert(voter, took).unwrap_or_default().min(took);
        let decayed = samples.peak.map(|(peak, at)| peak.saturating_sub(at.elapsed() / PEAK_DECAY));
        samples.peak = Some((decayed.unwrap_or_default().max(steady), Instant::now()));
    }

    /// The round trip to the slowest voter that answers. It does not fall while all are silent.
    pub fn slowest(&self) -> Duration {
        self.0.lock().peak.map_or(Duration::ZERO, |(peak, _)| peak)
    }
}
