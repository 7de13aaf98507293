//! New epochs in which no seat changes hands: to settle what a writer left, or to fence one that lost its lock.
//!
//! Any later epoch will do, so a request that finds its group moved on has had its way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cue::Cue;
use futures::{StreamExt, TryStreamExt, stream};
use layout::GroupId;
use protocol::cluster::NewEpoch;
use protocol::{Epoch, FileId, Group, Sabotage, sabotaged};
use tokio::time::{Instant, sleep};

use super::command::GroupChange;
use super::{Command, Service};
use crate::NotLeader;
use crate::cluster::snapshot::ClusterSnapshot;

/// The pause between two waits for records to be settled. Each starts from the groups as they then are.
const RETRY: Duration = Duration::from_millis(200);
/// The same, if the servers have no room for the fact that they are.
const FULL_RETRY: Duration = Duration::from_secs(5);
/// The second rounds that begin within this time share one new epoch, as when a whole job has died.
const GATHERING: Duration = Duration::from_millis(100);
const MAX_FILES_LOGGED: usize = 256;
const WIDTHS_AT_ONCE: usize = 256;
/// Each new epoch restarts the group's writes. So over time, fences begin at most one in this interval.
const FENCING_INTERVAL: Duration = Duration::from_secs(2);
/// A group that has been quiet may have this many at once, which is three fences.
const FENCING_BURST: u32 = 6;

/// Paces the epochs that fences begin. It only delays them: a fence needs an epoch that begins after it was asked for.
#[derive(Default)]
pub(super) struct FencePacer {
    /// For each group, the last epoch that a fence ended, and when the group will have its whole burst again.
    groups: BTreeMap<GroupId, (Epoch, Instant)>,
}

impl FencePacer {
    /// Whether a fence may end this epoch now. All who ask for the same one share it.
    fn admit(&mut self, group: &Group) -> bool {
        let now = Instant::now();
        let (ended, rested) =
            self.groups.get(&group.id).map_or((None, now), |&(epoch, at)| (Some(epoch), at));
        if ended >= Some(group.epoch) {
            return true;
        }
        let rested = rested.max(now) + FENCING_INTERVAL;
        let is_due = rested <= now + FENCING_INTERVAL * FENCING_BURST;
        if is_due {
            self.groups.insert(group.id, (group.epoch, rested));
        }
        is_due
    }
}

impl Service {
    /// Gives groups new epochs. Returns once each file's writes to them in earlier epochs are either complete or
    /// never will be, even those that are still in the network.
    ///
    /// That takes two rounds. While the first waits for a write in doubt, a member may extend the file over it, with a
    /// record of the new epoch. No member begins that once the first round is over, so the second settles them all.
    pub async fn fence(&self, files: &[(FileId, GroupId)]) -> Result<(), NotLeader> {
        self.end_epochs(files, self.survey()?).await?;
        let before = self.survey()?;
        sleep(GATHERING).await;
        self.end_epochs(files, before).await
    }

    /// Those of the files that [`Self::fence`] would have to wait for, as far as one question to each server shows.
    pub async fn unsettled_files(&self, files: &[(FileId, GroupId)]) -> Result<BTreeSet<FileId>, NotLeader> {
        let roster = self.roster()?;
        let ids = BTreeSet::from_iter(files.iter().map(|&(_, group)| group));
        ids.iter().filter_map(|&id| roster.group(id)).for_each(|group| self.servers.learn(group.clone()));
        let earlier = |&(file, id)| Some((id, file, Epoch(roster.group(id)?.epoch.0.saturating_sub(1))));
        Ok(self.servers.unsettled_files(&Vec::from_iter(files.iter().filter_map(earlier))).await)
    }

    /// Ends the epochs that the groups were in `before`, unless they have ended, and waits until they are settled.
    async fn end_epochs(
        &self,
        files: &[(FileId, GroupId)],
        before: ClusterSnapshot,
    ) -> Result<(), NotLeader> {
        let ids = BTreeSet::from_iter(files.iter().map(|&(_, group)| group));
        tracing::debug!(rare = Cue::GroupsFencedForALock.text(), groups = ids.len());
        let mut old: Vec<&Group> = ids.iter().filter_map(|&id| before.roster.group(id)).collect();
        while !old.is_empty() {
            let roster = self.roster()?;
            let has_ended = |group: &Group| roster.group(group.id).is_none_or(|now| now.epoch > group.epoch);
            let due = old.extract_if(.., |group| has_ended(group) || self.fence_pacer.lock().admit(group));
            let amendments = Vec::from_iter(due.map(|group| before.amendment(group, Vec::new())));
            if amendments.is_empty() {
                sleep(GATHERING).await;
            } else {
                self.propose(None, Command::Amend(amendments)).await?;
            }
        }
        if sabotaged(Sabotage::FenceWithoutSettling) {
            return Ok(());
        }
        let fenced = |&(file, id)| Some((id, file, before.roster.group(id)?.epoch));
        self.learn_groups(&Vec::from_iter(ids.iter().copied()))?;
        let fenced: Vec<_> = self.within_widths(files).await?.iter().filter_map(fenced).collect();
        loop {
            let settled = match self.seal(&fenced).await? {
                Ok(()) => self.servers.announce_settled(&fenced).await,
                Err(error) => Err(error),
            };
            let error = match settled {
                Ok(_) if sabotaged(Sabotage::FenceWithoutFloors) => return Ok(()),
                // Like the new epochs, these floors are committed even if a voter is short of room.
                Ok(positions) if self.raise_floors(&positions).await? => return Ok(()),
                // A member has restarted since it answered, perhaps on a disk that has forgotten it.
                Ok(_) => continue,
                Err(error) => error,
            };
            let files = BTreeSet::from_iter(files.iter().map(|(file, _)| file.0).take(MAX_FILES_LOGGED));
            tracing::warn!(%error, ?files, "locks wait until their last holder's writes are settled");
            sleep(if matches!(error, data::Error::Full) { FULL_RETRY } else { RETRY }).await;
        }
    }

    /// Leaves out the groups that their files have not reached. The old epochs must have ended. A writer that widens a
    /// file after that learns of a new epoch, and so checks its lease before it writes.
    async fn within_widths(&self, files: &[(FileId, GroupId)]) -> Result<Vec<(FileId, GroupId)>, NotLeader> {
        let mut by_file = BTreeMap::<FileId, BTreeSet<GroupId>>::new();
        files.iter().for_each(|&(file, group)| _ = by_file.entry(file).or_default().insert(group));
        let narrow = |(file, mut groups): (FileId, BTreeSet<GroupId>)| async move {
            let layout = self.leader.peek(|tables| crate::namespace::layout_of(tables, file))?;
            if let Some(layout) = layout.filter(|it| groups.len() > 1 && groups.contains(&it.first_group()))
                && let Ok(width) = self.servers.width(file, layout.first_group()).await
            {
                groups = layout.groups_within(width).into_iter().filter(|it| groups.contains(it)).collect();
            }
            Ok(Vec::from_iter(groups.into_iter().map(|group| (file, group))))
        };
        stream::iter(by_file).map(narrow).buffer_unordered(WIDTHS_AT_ONCE).try_concat().await
    }

    pub(super) async fn new_epoch(&self, request: NewEpoch) -> Result<Option<Group>, NotLeader> {
        let survey = self.survey()?;
        let Some(group) = survey.roster.group(request.at.group) else { return Ok(None) };
        if request.blocking {
            self.reconciler.lock().note_blocked(group.id, survey.now);
        }
        if group.at() == request.at {
            let settler = survey.settler(group, request.silent);
            let amendment = GroupChange { settler, ..survey.amendment(group, Vec::new()) };
            self.propose(None, Command::Amend(vec![amendment])).await?;
        }
        Ok(self.roster()?.group(group.id).cloned())
    }
}
