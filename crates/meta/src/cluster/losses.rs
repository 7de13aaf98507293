//! Dates a client's loss of buffered writes, by the epochs that the groups are in when it is reported.
//!
//! The client may then read only what others write in later epochs. So an epoch that is given as an answer is ended.
//! No clock is used, because none can tell a write that a frozen machine accepted before its freeze from one after it.

use std::collections::BTreeMap;
use std::time::Duration;

use layout::GroupId;
use protocol::At;
use protocol::namespace::DateLoss;
use tokio::time::Instant;

use super::{Command, Service};
use crate::NotLeader;

/// Losses end at most one epoch of a group in this time. Any user can lose writes, and a group that has a write to decide
/// needs an epoch of several seconds.
const ENDING_INTERVAL: Duration = Duration::from_secs(30);

/// When a loss last ended an epoch of each group.
#[derive(Default)]
pub(super) struct LossPacer(BTreeMap<GroupId, Instant>);

impl LossPacer {
    /// Whether a loss may end this group's epoch now.
    fn admit(&mut self, group: GroupId) -> bool {
        let is_due = self.0.get(&group).is_none_or(|at| at.elapsed() >= ENDING_INTERVAL);
        self.0.extend(is_due.then(|| (group, Instant::now())));
        is_due
    }
}

impl Service {
    pub async fn date_loss(&self, DateLoss(groups): DateLoss) -> Result<Vec<At>, NotLeader> {
        // No later leader may have begun epochs that this one has not seen.
        self.leader.read(|_| Ok(())).await?;
        let survey = self.survey()?;
        let groups = Vec::from_iter(groups.into_iter().filter_map(|id| survey.roster.group(id)));
        let due = groups.iter().filter(|group| self.loss_pacer.lock().admit(group.id));
        let amendments = Vec::from_iter(due.map(|group| survey.amendment(group, Vec::new())));
        if !amendments.is_empty() {
            self.propose(None, Command::Amend(amendments)).await?;
        }
        Ok(groups.iter().map(|group| group.at()).collect())
    }
}
