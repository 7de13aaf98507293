//! How much room there is for file data, as `statfs` reports it.
//!
//! A server that this leader has not heard from is taken to be as full as those that it has. So an election
//! does not make the disks look full.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use protocol::store::CountStored;
use protocol::{FileId, Group, GroupId};
use tokio::time::timeout;

use crate::NotLeader;
use crate::cluster::Service;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tables::{Charter, Server};

/// How long a member has to count what it stores of a file, before the next is asked.
const COUNT_TIMEOUT: Duration = Duration::from_secs(2);

/// Room for file data, in bytes of payload, at the code of new files. Those of another code may take more or less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capacity {
    /// With every disk empty.
    pub total: u64,
    /// Now.
    pub free: u64,
}

impl Service {
    /// The room on the servers that are meant to hold file data. A new leader waits a while for the first report.
    pub async fn capacity(&self) -> Result<Capacity, NotLeader> {
        let can_tell = |survey: &ClusterSnapshot| {
            free_share(survey).is_some() || survey.now - survey.started > survey.tuning.short_grace()
        };
        let survey = self.await_survey(can_tell).await?;
        let Some(Charter { code, .. }) = survey.roster.charter else { return Ok(Capacity::default()) };
        let disks: f64 = seated(&survey).map(|server| server.capacity as f64).sum();
        let total = disks * code.k() as f64 / code.n() as f64;
        Ok(Capacity { total: total as u64, free: (total * free_share(&survey).unwrap_or(0.0)) as u64 })
    }

    /// About how many bytes of a range of a file are stored, if a member of each of its groups answers.
    pub async fn count_stored(
        &self,
        file: FileId,
        groups: &[GroupId],
        range: Range<u64>,
    ) -> Result<Option<u64>, NotLeader> {
        let survey = self.survey()?;
        let groups = std::collections::BTreeSet::from_iter(groups)
            .into_iter()
            .filter_map(|&id| survey.roster.group(id));
        Ok(join_all(groups.map(|group| self.count_in(&survey, group, file, range.clone())))
            .await
            .into_iter()
            .sum())
    }

    async fn count_in(
        &self,
        survey: &ClusterSnapshot,
        group: &Group,
        file: FileId,
        mut range: Range<u64>,
    ) -> Option<u64> {
        self.servers.learn(group.clone());
        let mut sum = 0;
        for seat in group.code.seats().filter(|&seat| survey.is_up(group.member(seat).server)) {
            loop {
                let call = CountStored { group: group.id, file, range: range.clone() };
                let asking = self.servers.ask(group, seat, call, Bytes::new());
                let Ok(Ok(((bytes, next), _))) = timeout(COUNT_TIMEOUT, asking).await else { break };
                sum += bytes;
                let Some(next) = next else { return Some(sum) };
                range.start = next;
            }
        }
        None
    }
}

fn seated(survey: &ClusterSnapshot) -> impl Iterator<Item = &Server> {
    survey.roster.servers.values().filter(|server| survey.roster.is_seated(server.id))
}

/// How much is free of the disks that have been reported on, if any has.
fn free_share(survey: &ClusterSnapshot) -> Option<f64> {
    let (mut free, mut total) = (0.0, 0.0);
    for server in seated(survey) {
        if let Some(pulse) = survey.pulses.get(&server.id) {
            free += pulse.report.space.free.min(server.capacity) as f64;
            total += server.capacity as f64;
        }
    }
    (total > 0.0).then(|| free / total)
}
