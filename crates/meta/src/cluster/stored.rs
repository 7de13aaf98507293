//! Asks the storage servers how many bytes of files they store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use data::Allocated;
use futures::future::join_all;
use futures::{StreamExt, stream};
use layout::{Layout, MAX_FILE_SIZE, Width};
use protocol::extents::OpenClaims;
use protocol::quorum::MemberState;
use protocol::store::CountStored;
use protocol::{FileId, Group, GroupId};
use tokio::time::timeout;

use super::Service;
use super::snapshot::ClusterSnapshot;
use crate::NotLeader;

/// How long a member has to count what it stores of a file, before the next is asked.
const ESTIMATES_AT_ONCE: usize = 16;
/// How long a member may take over a page, before the next member is asked.
const COUNT_TIMEOUT: Duration = Duration::from_secs(2);

impl Service {
    /// See [`data::Servers::count_allocated`].
    pub async fn count_allocated(
        &self,
        files: &BTreeMap<FileId, (Layout, Width)>,
        claims: OpenClaims,
    ) -> Result<BTreeMap<FileId, Allocated>, NotLeader> {
        let groups =
            BTreeSet::from_iter(files.values().flat_map(|(layout, _)| layout.groups.iter().copied()));
        self.learn_groups(&Vec::from_iter(groups))?;
        Ok(self.servers.count_allocated(files, claims).await)
    }

    /// The same by the word of one member of each group, which may lack the latest writes. A file is left out if a group is silent.
    pub async fn estimate_allocated(
        &self,
        files: &BTreeMap<FileId, (Layout, Width)>,
    ) -> Result<BTreeMap<FileId, u64>, NotLeader> {
        let survey = &self.survey()?;
        let estimate = async |file: FileId| {
            let (layout, least) = &files[&file];
            let first = survey.roster.group(layout.first_group())?;
            let (bytes, width) = self.count_in(survey, first, file, 0..MAX_FILE_SIZE).await?;
            let mut others = layout.groups_within(width.max(*least));
            others.retain(|&group| group != first.id);
            Some((
                file,
                bytes.checked_add(self.count_in_all(survey, file, &others, 0..MAX_FILE_SIZE).await?)?,
            ))
        };
        let estimates = stream::iter(Vec::from_iter(files.keys().map(|&file| estimate(file))));
        let estimates: Vec<_> = estimates.buffer_unordered(ESTIMATES_AT_ONCE).collect().await;
        Ok(estimates.into_iter().flatten().collect())
    }

    /// About how many bytes of a range of a file are stored, if a member of each of its groups answers.
    pub async fn count_stored(
        &self,
        file: FileId,
        groups: &[GroupId],
        range: Range<u64>,
    ) -> Result<Option<u64>, NotLeader> {
        let survey = self.survey()?;
        Ok(self.count_in_all(&survey, file, groups, range).await)
    }

    async fn count_in_all(
        &self,
        survey: &ClusterSnapshot,
        file: FileId,
        groups: &[GroupId],
        range: Range<u64>,
    ) -> Option<u64> {
        let groups = BTreeSet::from_iter(groups).into_iter().filter_map(|&id| survey.roster.group(id));
        let counts = join_all(groups.map(|group| self.count_in(survey, group, file, range.clone()))).await;
        counts.into_iter().try_fold(0u64, |sum, count| sum.checked_add(count?.0))
    }

    async fn count_in(
        &self,
        survey: &ClusterSnapshot,
        group: &Group,
        file: FileId,
        mut range: Range<u64>,
    ) -> Option<(u64, Width)> {
        self.servers.learn(group.clone());
        let mut sum = 0u64;
        // Only the core hears of narrow records. Its members take turns, and one that is still catching up comes last.
        let core = group.code.core_first(file.0 as usize).take(group.code.core().n());
        let mut seats = Vec::from_iter(core.filter(|&seat| survey.is_up(group.member(seat).server)));
        seats.sort_by_key(|&seat| survey.standing(group, seat) != Some(MemberState::CaughtUp));
        for seat in seats {
            loop {
                let call = CountStored { group: group.id, file, range: range.clone() };
                let asking = self.servers.ask(group, seat, call, Bytes::new());
                let Ok(Ok(((bytes, next, width), _))) = timeout(COUNT_TIMEOUT, asking).await else { break };
                sum = sum.checked_add(bytes)?;
                let Some(next) = next else { return Some((sum, width)) };
                range.start = next;
            }
        }
        None
    }
}
