//! What a small read costs, in bytes of a block. It is all for speed.
//!
//! On a fast network a block of 1 MiB takes as long as a few reads of 4 KiB, and at 200 Mbit/s as long as a hundred. So the cache
//! times both, or it would flood a slow link with blocks of which little is read.

use std::time::Duration;

use parking_lot::Mutex;

/// The share of a mean that a new sample takes.
const WEIGHT: f64 = 0.125;

#[derive(Default)]
pub(super) struct Costs(Mutex<Means>);

#[derive(Default)]
struct Means {
    seconds_per_miss: Option<f64>,
    seconds_per_byte: Option<f64>,
}

impl Costs {
    /// For a small read that went to the servers by itself.
    pub(super) fn note_miss(&self, took: Duration) {
        add_sample(&mut self.0.lock().seconds_per_miss, took.as_secs_f64());
    }

    pub(super) fn note_fetch(&self, bytes: u64, took: Duration) {
        add_sample(&mut self.0.lock().seconds_per_byte, took.as_secs_f64() / bytes as f64);
    }

    /// How many bytes a fetch brings in the time of one miss. Until both have been timed, there is no bound.
    pub(super) fn miss_in_bytes(&self) -> u64 {
        match *self.0.lock() {
            Means { seconds_per_miss: Some(miss), seconds_per_byte: Some(byte) } if byte > 0.0 => {
                (miss / byte) as u64
            }
            _ => u64::MAX,
        }
    }
}

fn add_sample(mean: &mut Option<f64>, sample: f64) {
    *mean = Some(mean.map_or(sample, |mean| mean + (sample - mean) * WEIGHT));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_miss_is_worth_fewer_bytes_as_the_link_gets_slower() {
        let costs = Costs::default();
        costs.note_miss(Duration::from_secs(1));
        assert_eq!(costs.miss_in_bytes(), u64::MAX);
        costs.note_fetch(1024, Duration::from_secs(1));
        assert_eq!(costs.miss_in_bytes(), 1024);
        (0..100).for_each(|_| costs.note_fetch(1024, Duration::from_secs(100)));
        assert_eq!(costs.miss_in_bytes(), 10);
    }
}
