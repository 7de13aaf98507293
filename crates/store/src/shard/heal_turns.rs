//! The order in which a member heals its missing fragments, so that no user's backlog starves another's.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::Header;
use tokio::time::Instant;

use super::schema::HealQueue;
use super::{Result, Shard};

const REVISIT_AFTER: Duration = Duration::from_secs(10);

/// How far a pass has got in each [`HealQueue`]. The queues take turns, a page at a time.
///
/// A user who adds records faster than they are healed makes the pass endless. So a queue that has been read to its end
/// starts again after [`REVISIT_AFTER`], if the pass is still going on.
#[derive(Default)]
pub(crate) struct HealTurns {
    /// The queues that have yet to have their turn in this round.
    round: Vec<HealQueue>,
    /// The last record that each queue gave.
    cursors: BTreeMap<HealQueue, Header>,
    /// When each queue was last read to its end.
    finished: BTreeMap<HealQueue, Instant>,
}

impl HealTurns {
    /// `None` once every queue has been read to its end.
    pub(crate) fn next_page(&mut self, shard: &Shard) -> Result<Option<Vec<Header>>> {
        loop {
            let Some(queue) = self.round.pop() else {
                self.round = shard.heal_queues()?;
                if self.round.iter().all(|queue| self.finished.contains_key(queue)) {
                    return Ok(None);
                }
                continue;
            };
            if self.finished.get(&queue).is_some_and(|when| when.elapsed() < REVISIT_AFTER) {
                continue;
            }
            let page = shard.wanted(queue, self.cursors.remove(&queue).as_ref())?;
            if let Some(last) = page.last() {
                self.cursors.insert(queue, last.header.clone());
                return Ok(Some(page.into_iter().map(|entry| entry.header).collect()));
            }
            self.finished.insert(queue, Instant::now());
        }
    }
}
