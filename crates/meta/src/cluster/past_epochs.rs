//! The epochs that the groups were in earlier in this leader's tenure.
//!
//! An answer must never be too low. So whatever is unknown or forgotten counts as the next epoch that is known.

use std::collections::{BTreeMap, VecDeque};

use layout::GroupId;
use protocol::namespace::PastEpochs;
use protocol::{At, Epoch};
use tokio::time::Instant;

use super::Service;
use super::roster::Roster;
use crate::Deposed;

/// How many ended epochs of each group are remembered.
const EPOCHS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Past {
    /// When the roster was last known to be current.
    current_at: Option<Instant>,
    /// Each group's ended epochs, oldest first, with when each was last known to be current.
    ended: BTreeMap<GroupId, VecDeque<(Epoch, Instant)>>,
}

impl Past {
    pub(super) fn note_current(&mut self, time: Instant) {
        self.current_at = Some(time);
    }

    pub(super) fn note_change(&mut self, old: &Roster, new: &Roster) {
        let Some(current_at) = self.current_at else { return };
        for group in &old.groups {
            if new.group(group.id).is_some_and(|now| now.epoch > group.epoch) {
                let ended = self.ended.entry(group.id).or_default();
                ended.push_back((group.epoch, current_at));
                ended.drain(..ended.len().saturating_sub(EPOCHS_MAX));
            }
        }
    }
}

impl Service {
    /// Answers a [`PastEpochs`].
    pub async fn past_epochs(&self, PastEpochs { groups, ago }: PastEpochs) -> Result<Vec<At>, Deposed> {
        let arrival = Instant::now();
        // No later leader may have begun epochs that this one has not seen.
        self.leader.read(|_| Ok(())).await?;
        let (roster, past) = (self.roster()?, self.past.lock());
        let then = |group| {
            let mut ended = past.ended.get(&group).into_iter().flatten();
            let ended = ended.find(|&&(_, current_at)| arrival.saturating_duration_since(current_at) <= ago);
            Some(At { group, epoch: ended.map_or(roster.group(group)?.epoch, |&(epoch, _)| epoch) })
        };
        Ok(groups.into_iter().filter_map(then).collect())
    }
}
