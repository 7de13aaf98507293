//! New epochs in which no seat changes hands: to settle what a writer left, or to fence one that lost its lock.
//!
//! Any later epoch will do, so a request that finds its group moved on has had its way.

use layout::GroupId;
use protocol::Group;
use protocol::cluster::NewEpoch;

use super::command::Amendment;
use super::{Command, Service};
use crate::Deposed;

impl Service {
    /// Gives groups new epochs, and returns once no write of an earlier epoch can become complete.
    pub async fn fence(&self, ids: &[GroupId]) -> Result<(), Deposed> {
        tracing::debug!(rare = "groups fenced for a lock", groups = ids.len());
        let before = self.survey()?;
        let old: Vec<&Group> = ids.iter().filter_map(|&id| before.roster.group(id)).collect();
        let amendments = old.iter().map(|group| before.amendment(group, Vec::new())).collect();
        self.propose(None, Command::Amend(amendments)).await?;
        self.await_survey(|survey| old.iter().all(|group| survey.has_left(group.at()))).await.map(drop)
    }

    pub(super) async fn new_epoch(&self, request: NewEpoch) -> Result<Option<Group>, Deposed> {
        let survey = self.survey()?;
        let Some(group) = survey.roster.group(request.at.group) else { return Ok(None) };
        if request.blocking {
            self.steward.lock().note_blocked(group.id, survey.now);
        }
        if group.at() == request.at {
            let settler = survey.settler(group, request.silent);
            let amendment = Amendment { settler, ..survey.amendment(group, Vec::new()) };
            self.propose(None, Command::Amend(vec![amendment])).await?;
        }
        Ok(self.roster()?.group(group.id).cloned())
    }
}
