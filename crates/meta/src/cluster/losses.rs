//! Dates a client's loss of buffered writes: names epochs that the groups had not gone beyond when the last of those
//! writes was accepted. The client may then read only what others write in later epochs.
//!
//! If the write was surely accepted before its lease lapsed, these are the epochs at the lapse, which ends them before
//! anyone else gets the file. But a machine that was frozen with its clocks accepts writes after its lapse, and only a
//! clock that is never frozen can rule that out: the client's, or else the leader's. Without one, the answer is the
//! present epochs, which are then ended.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use layout::GroupId;
use protocol::At;
use protocol::namespace::{DateLoss, LeaseId};
use tokio::time::Instant;

use super::map::ClusterMap;
use super::{Command, Service};
use crate::NotLeader;

/// Losses end at most one epoch of a group in this time. Any user can lose writes, and a group that has a write to decide
/// needs an epoch of several seconds.
const ENDING_INTERVAL: Duration = Duration::from_secs(30);

/// How many batches of lapses are remembered.
const LAPSES_MAX: usize = 256;

/// What the leader remembers in order to date losses.
#[derive(Default)]
pub(super) struct LossDating {
    /// Oldest first.
    lapses: VecDeque<Lapse>,
    /// When a loss last ended an epoch of each group.
    endings: BTreeMap<GroupId, Instant>,
}

struct Lapse {
    leases: Vec<LeaseId>,
    /// By the host's uptime, which counts suspends.
    began: Duration,
    map: Arc<ClusterMap>,
}

impl LossDating {
    /// Whether a loss may end this group's epoch now.
    fn admit_ending(&mut self, group: GroupId) -> bool {
        let is_due = self.endings.get(&group).is_none_or(|at| at.elapsed() >= ENDING_INTERVAL);
        self.endings.extend(is_due.then(|| (group, Instant::now())));
        is_due
    }
}

impl Service {
    /// Call it before these leases are fenced or ended.
    pub fn note_lapses(&self, leases: &[LeaseId]) -> Result<(), NotLeader> {
        let lapse =
            Lapse { leases: leases.to_vec(), began: self.leader.host().uptime(), map: self.roster()? };
        let lapses = &mut self.loss_dating.lock().lapses;
        lapses.push_back(lapse);
        lapses.drain(..lapses.len().saturating_sub(LAPSES_MAX));
        Ok(())
    }

    pub async fn date_loss(&self, loss: DateLoss) -> Result<Vec<At>, NotLeader> {
        let at_lapse = self.map_at_lapse(&loss);
        // No later leader may have begun epochs that this one has not seen.
        self.leader.read(|_| Ok(())).await?;
        let survey = self.survey()?;
        let date = |id| at_lapse.as_ref().and_then(|map| map.group(id)).or(survey.roster.group(id));
        let dates = Vec::from_iter(loss.groups.into_iter().filter_map(date).map(|group| group.at()));
        let lasting = dates.iter().filter_map(|&at| survey.roster.group(at.group).filter(|it| it.at() == at));
        let due = lasting.filter(|group| self.loss_dating.lock().admit_ending(group.id));
        let amendments = Vec::from_iter(due.map(|group| survey.amendment(group, Vec::new())));
        if !amendments.is_empty() {
            self.propose(None, Command::Amend(amendments)).await?;
        }
        Ok(dates)
    }

    /// The groups when the lost writes' lease began to lapse, if the writes were surely accepted before that.
    fn map_at_lapse(&self, loss: &DateLoss) -> Option<Arc<ClusterMap>> {
        let dating = self.loss_dating.lock();
        let lapse = dating.lapses.iter().find(|lapse| lapse.leases.contains(&loss.lease))?;
        // The clocks' rates may differ by a tenth. A frozen client, or a slow request, only makes the writes seem later.
        let is_older = loss.age - loss.age / 10 > self.leader.host().uptime() - lapse.began;
        (loss.trusts_clock || self.tuning.trusts_clock && is_older).then(|| lapse.map.clone())
    }
}
