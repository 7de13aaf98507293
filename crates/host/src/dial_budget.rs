//! One budget for all the connections that a process opens speculatively.
//!
//! A link's first connection is free, because the number of links bounds those. But a process that hears nothing also dials
//! in the hope of a better way: relays, storage servers that may know the leader, and a silent node for a second time.
//! If the cause of the silence is overload, every process does so at once, and the handshakes prolong the overload.
//!
//! So those dials draw on a token bucket. A dial that is answered is refunded, which lets a process with many broken routes
//! find all its relays quickly. Only unanswered dials are limited, to a burst and then one a second. See `journal/storms.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time in which the budget regains one dial.
const REFILL_PERIOD: Duration = Duration::from_secs(1);

/// How much of the budget a dial may use up. A lower priority leaves the rest to the higher ones.
#[derive(Clone, Copy, Debug)]
pub enum DialPriority {
    /// The same attempt has failed before, so the node is probably dead.
    Repeat,
    /// The first attempt since a node fell silent.
    First,
    /// It may lead to the metadata service, without which the process loses its leases.
    Metadata,
}

impl DialPriority {
    fn burst(self) -> u32 {
        match self {
            Self::Repeat => 6,
            Self::First => 12,
            Self::Metadata => 30,
        }
    }
}

/// The token bucket, kept as the instant at which it will be full again.
#[derive(Default)]
pub struct DialBudget(Mutex<Option<Instant>>);

impl DialBudget {
    /// Takes `dials` from the budget, if it has that many for this priority.
    pub fn try_spend(&self, dials: u32, priority: DialPriority) -> bool {
        let (mut full_at, now) = (self.0.lock(), Instant::now());
        let later = full_at.map_or(now, |at| at.max(now)) + REFILL_PERIOD * dials;
        let is_admitted = later <= now + REFILL_PERIOD * priority.burst();
        if is_admitted {
            *full_at = Some(later);
        }
        is_admitted
    }

    /// Gives back dials that were answered, or were not made after all.
    pub fn refund(&self, dials: u32) {
        let mut full_at = self.0.lock();
        *full_at = full_at.and_then(|at| at.checked_sub(REFILL_PERIOD * dials));
    }
}

#[cfg(test)]
mod tests {
    use super::DialPriority::{First, Metadata, Repeat};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_unanswered_dials_are_limited_and_each_priority_leaves_some_to_the_next() {
        let budget = DialBudget::default();
        let admitted = |priority| (0..255).filter(|_| budget.try_spend(1, priority)).count();
        assert_eq!([Repeat, First, Metadata].map(admitted), [6, 6, 18]);
        budget.refund(2);
        tokio::time::sleep(3 * REFILL_PERIOD).await;
        assert_eq!([First, Metadata].map(admitted), [0, 5]);
        tokio::time::sleep(100 * REFILL_PERIOD).await;
        assert_eq!(admitted(First), 12);
    }
}
