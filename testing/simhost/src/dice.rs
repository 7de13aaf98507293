//! The source of every choice.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Seeded randomness. Clones share one sequence.
#[derive(Clone)]
pub struct Dice(Arc<Mutex<SmallRng>>);

impl Dice {
    /// The sequence of this seed.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    /// A sequence of its own, which does not shift when this one is used more or less.
    pub fn fork(&self) -> Self {
        Self::new(self.word())
    }

    /// Any number.
    pub fn word(&self) -> u64 {
        self.0.lock().random()
    }

    /// A number in the range.
    pub fn range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    /// True with this probability.
    pub fn chance(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    /// One of the choices, of which there must be some.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.range(0..choices.len())].clone()
    }

    /// One of the choices, as likely as its weight.
    pub fn weighted<T: Clone>(&self, choices: &[(u32, T)]) -> T {
        let mut left = self.range(0..choices.iter().map(|(weight, _)| weight).sum());
        let chosen =
            choices.iter().find(|(weight, _)| left.checked_sub(*weight).map(|rest| left = rest).is_none());
        chosen.expect("the weights add up to more than the roll").1.clone()
    }

    /// A number in the range, with each order of magnitude as likely as the next.
    pub fn spread(&self, range: RangeInclusive<u64>) -> u64 {
        let bits = |number: u64| u64::BITS - number.leading_zeros();
        let below = 1 << self.range(bits(*range.start())..=bits(*range.end()));
        self.range((below / 2).max(*range.start())..=(below - 1).min(*range.end()))
    }

    /// A time of [`Self::spread`] milliseconds.
    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.spread(range))
    }
}

/// How long a message or a disk job takes, in milliseconds, which is as fine as tokio's timers go.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Latency {
    /// Most take up to this.
    pub usual: u64,
    /// The share that are slow.
    pub slow_share: f64,
    /// Those take up to this.
    pub slow: u64,
}

impl Latency {
    /// Sound hardware.
    pub const QUICK: Self = Self { usual: 2, slow_share: 0.0, slow: 0 };

    pub(crate) fn draw(&self, dice: &Dice) -> Duration {
        if dice.chance(self.slow_share) {
            dice.millis(0..=self.slow)
        } else {
            Duration::from_millis(dice.range(0..=self.usual))
        }
    }
}
