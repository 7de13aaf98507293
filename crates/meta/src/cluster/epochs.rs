//! New epochs in which no seat changes hands: to settle what a writer left, or to fence one that lost its lock.
//!
//! Any later epoch will do, so a request that finds its group moved on has had its way.

use std::collections::BTreeSet;
use std::time::Duration;

use layout::GroupId;
use protocol::cluster::NewEpoch;
use protocol::{FileId, Group, Sabotage, sabotaged};
use tokio::time::sleep;

use super::command::Amendment;
use super::survey::Survey;
use super::{Command, Service};
use crate::Deposed;

/// The pause between two waits for records to be settled. Each starts from the groups as they then are.
const RETRY: Duration = Duration::from_millis(200);
/// The second rounds that begin within this time share one new epoch, as when a whole job has died.
const GATHERING: Duration = Duration::from_millis(100);
const MAX_FILES_LOGGED: usize = 256;

impl Service {
    /// Gives groups new epochs. Returns once each file's writes to them in earlier epochs are either complete or
    /// never will be, even those that are still in the network.
    ///
    /// That takes two rounds. While the first waits for a write in doubt, a member may extend the file over it, with a
    /// record of the new epoch. No member begins that once the first round is over, so the second settles them all.
    pub async fn fence(&self, files: &[(FileId, GroupId)]) -> Result<(), Deposed> {
        self.end_epochs(files, self.survey()?).await?;
        let before = self.survey()?;
        sleep(GATHERING).await;
        self.end_epochs(files, before).await
    }

    /// Ends the epochs that the groups were in `before`, unless they have ended, and waits until they are settled.
    async fn end_epochs(&self, files: &[(FileId, GroupId)], before: Survey) -> Result<(), Deposed> {
        let ids = BTreeSet::from_iter(files.iter().map(|&(_, group)| group));
        tracing::debug!(rare = "groups fenced for a lock", groups = ids.len());
        let old: Vec<&Group> = ids.iter().filter_map(|&id| before.roster.group(id)).collect();
        let amendments = old.iter().map(|group| before.amendment(group, Vec::new())).collect();
        self.propose(None, Command::Amend(amendments)).await?;
        if sabotaged(Sabotage::FenceWithoutSettling) {
            return Ok(());
        }
        let fenced = |&(file, id)| Some((id, file, before.roster.group(id)?.epoch));
        let fenced: Vec<_> = files.iter().filter_map(fenced).collect();
        loop {
            let roster = self.roster()?;
            ids.iter().filter_map(|&id| roster.group(id)).for_each(|group| self.servers.learn(group.clone()));
            let Err(error) = self.servers.await_settled(&fenced).await else { return Ok(()) };
            let files = BTreeSet::from_iter(files.iter().map(|(file, _)| file.0).take(MAX_FILES_LOGGED));
            tracing::warn!(%error, ?files, "locks wait until their last holder's writes are settled");
            sleep(RETRY).await;
        }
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
