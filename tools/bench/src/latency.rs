//! How long calls took: a histogram that is small enough to send, and right to about 3%.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The leading bits of a time that its bucket keeps.
const PRECISION: u32 = 6;

/// Counts of calls, by their time in microseconds, rounded down.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Latencies(BTreeMap<u64, u64>);

/// The times of the reads or the writes of a phase, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "percentiles are known by their names")]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Latencies {
    pub fn record(&mut self, time: Duration) {
        let micros = time.as_micros() as u64;
        let dropped = (u64::BITS - micros.leading_zeros()).saturating_sub(PRECISION);
        *self.0.entry(micros >> dropped << dropped).or_default() += 1;
    }

    pub fn merge(&mut self, other: Latencies) {
        for (micros, count) in other.0 {
            *self.0.entry(micros).or_default() += count;
        }
    }

    pub fn percentiles(&self) -> Percentiles {
        let count: u64 = self.0.values().sum();
        let at = |thousandths: u64| {
            let mut seen = 0;
            let bucket = self.0.iter().find(|&(_, calls)| {
                seen += calls;
                seen * 1000 >= count * thousandths
            });
            bucket.map_or(0.0, |(&micros, _)| micros as f64 / 1000.0)
        };
        Percentiles { count, p50_ms: at(500), p99_ms: at(990), p999_ms: at(999), max_ms: at(1000) }
    }
}

#[test]
fn percentiles_of_merged_histograms_are_close_to_the_truth() {
    let (mut even, mut odd) = (Latencies::default(), Latencies::default());
    for millis in 1..=1000 {
        if millis % 2 == 0 { &mut even } else { &mut odd }.record(Duration::from_millis(millis));
    }
    even.merge(odd);
    let Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms } = even.percentiles();
    assert_eq!(count, 1000);
    for (found, truth) in [(p50_ms, 500.0), (p99_ms, 990.0), (p999_ms, 999.0), (max_ms, 1000.0)] {
        assert!((0.968 * truth..=truth).contains(&found), "{found} for {truth}");
    }
}
