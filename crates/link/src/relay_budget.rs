//! Bounds how often one process asks other servers to relay for it.
//!
//! A search for a detour costs seven handshakes. When a whole cluster connects at once, every dial is slow, and a search
//! for each would slow them further. A broken route troubles only a few links, which this does not hold up.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// This many searches may begin at once, and then one in each interval.
const BURST: u32 = 12;
const INTERVAL: Duration = Duration::from_secs(1);

/// When the whole burst is available again.
#[derive(Default)]
pub struct RelayBudget(Mutex<Option<Instant>>);

impl RelayBudget {
    /// Whether a search may begin now.
    pub fn admit(&self, now: Instant) -> bool {
        let mut rested = self.0.lock();
        let later = rested.map_or(now, |at| at.max(now)) + INTERVAL;
        let is_admitted = later <= now + INTERVAL * BURST;
        if is_admitted {
            *rested = Some(later);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hundreds_of_slow_links_begin_only_a_few_searches() {
        let (budget, start) = (RelayBudget::default(), Instant::now());
        let admitted =
            |second| (0..255).filter(|_| budget.admit(start + Duration::from_secs(second))).count();
        assert_eq!([0, 3, 100].map(admitted), [12, 3, 12]);
    }
}
