//! The epochs that the groups were in earlier in this leader's tenure.
//!
//! An answer must never be too low. So whatever is unknown or forgotten counts as the next epoch that is known.
//!
//! A client dates its writes by their age, which is wrong if this node's clock has been slower than the client's. So a date
//! is never taken to be before the client's lease began to lapse. That needs only the order of events on this node.
//!
//! The asker has lost buffered writes, and may read only what others write in later epochs. So an epoch that is given as an
//! answer is ended, if it still lasts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use layout::GroupId;
use protocol::namespace::{LeaseId, PastEpochs};
use protocol::{At, Epoch};
use tokio::time::Instant;

use super::{Command, Service};
use crate::NotLeader;
use crate::cluster::map::ClusterMap;

/// How many ended epochs of each group are remembered.
const EPOCHS_MAX: usize = 64;
/// How many lapses are.
const LAPSES_MAX: usize = 4096;
/// Losses end at most one epoch of a group in this time. Any user can lose writes, and a group that has a write to decide
/// needs an epoch of several seconds.
const ENDING_INTERVAL: Duration = Duration::from_secs(30);

/// Its times are the host's uptime, which counts suspends.
#[derive(Default)]
pub(super) struct Past {
    /// When the roster was last known to be current.
    current_at: Option<Duration>,
    /// Each group's ended epochs, oldest first, with when each was last known to be current.
    ended: BTreeMap<GroupId, VecDeque<(Epoch, Duration)>>,
    /// When leases began to lapse, oldest first.
    lapses: VecDeque<(LeaseId, Duration)>,
    /// No other lease that has ended began to lapse after this.
    forgotten_lapses: Duration,
    /// When a loss last ended an epoch of each group.
    ended_for_loss: BTreeMap<GroupId, Instant>,
}

impl Past {
    pub(super) fn note_current(&mut self, time: Duration) {
        self.current_at = Some(time);
    }

    /// Whether a loss may end this group's epoch now.
    fn admit_ending(&mut self, group: GroupId) -> bool {
        let is_due = self.ended_for_loss.get(&group).is_none_or(|at| at.elapsed() >= ENDING_INTERVAL);
        self.ended_for_loss.extend(is_due.then(|| (group, Instant::now())));
        is_due
    }

    pub(super) fn note_change(&mut self, old: &ClusterMap, new: &ClusterMap) {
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
    /// Call it before these leases are fenced or ended.
    pub fn note_lapses(&self, leases: &[LeaseId]) {
        let (mut past, now) = (self.past.lock(), self.leader.host().uptime());
        past.lapses.extend(leases.iter().map(|&lease| (lease, now)));
        let excess = past.lapses.len().saturating_sub(LAPSES_MAX);
        let forgotten = past.lapses.drain(..excess).next_back();
        past.forgotten_lapses = forgotten.map_or(past.forgotten_lapses, |(_, time)| time);
    }

    /// Answers a [`PastEpochs`]. `has_lapsed` may be true only if its lease is of this era, and its end was committed.
    pub async fn past_epochs(&self, call: PastEpochs, has_lapsed: bool) -> Result<Vec<At>, NotLeader> {
        let (epochs, survey) = (self.look_back(call, has_lapsed).await?, self.survey()?);
        let current =
            epochs.iter().filter_map(|&at| survey.roster.group(at.group).filter(|it| it.at() == at));
        let due = current.filter(|group| self.past.lock().admit_ending(group.id));
        let amendments = Vec::from_iter(due.map(|group| survey.amendment(group, Vec::new())));
        if !amendments.is_empty() {
            self.propose(None, Command::Amend(amendments)).await?;
        }
        Ok(epochs)
    }

    async fn look_back(&self, call: PastEpochs, has_lapsed: bool) -> Result<Vec<At>, NotLeader> {
        let (PastEpochs { groups, ago, lease }, arrival) = (call, self.leader.host().uptime());
        // No later leader may have begun epochs that this one has not seen.
        self.leader.read(|_| Ok(())).await?;
        let (roster, past) = (self.roster()?, self.past.lock());
        let lapse = past.lapses.iter().find(|&&(other, _)| other == lease).map(|&(_, time)| time);
        let earliest = lapse.or(has_lapsed.then_some(past.forgotten_lapses)).unwrap_or(Duration::MAX);
        let date = arrival.saturating_sub(ago).max(earliest);
        let then = |group| {
            let mut ended = past.ended.get(&group).into_iter().flatten();
            let ended = ended.find(|&&(_, current_at)| current_at >= date);
            Some(At { group, epoch: ended.map_or(roster.group(group)?.epoch, |&(epoch, _)| epoch) })
        };
        Ok(groups.into_iter().filter_map(then).collect())
    }
}
