//! Groups that wait because too many of their members' disks have gone back in time, and the operator's way out.
//!
//! A group needs a witness set to catch up, and that has one blank member at most. If every member has been heard and there
//! is none, no server can say whether a write is missing. Only an operator may then let the group go on from what is left.

use std::collections::BTreeSet;

use engine::{Error, Tables};
use layout::GroupId;
use protocol::cluster::{AcceptDisks, AcceptError, Heartbeat};
use protocol::quorum::{MemberState, Tally, awaits_acceptance};
use protocol::{At, Group, ServerId};

use super::snapshot::ClusterSnapshot;
use super::tables::{self, ACCEPTED};
use super::{Command, Service, suspicion};
use crate::NotLeader;

/// The blank members of a group, if they are why it cannot catch up and no other server is still to be heard.
fn old_members(survey: &ClusterSnapshot, group: &Group) -> BTreeSet<ServerId> {
    let standing = |seat| Some((seat, survey.report(group, seat)?.standing));
    let standings = Vec::from_iter(group.code.seats().filter_map(standing));
    let tally: Tally = standings.iter().copied().collect();
    let is_stuck =
        tally.is_whole_group(group) && (!tally.lets_catch_up(group) || awaits_acceptance(group, &standings));
    let blank = standings.into_iter().filter(|&(_, standing)| is_stuck && standing == MemberState::Blank);
    blank.map(|(seat, _)| group.member(seat).server).collect()
}

/// What `status` says of such groups.
pub fn finding(survey: &ClusterSnapshot) -> Option<String> {
    let all = survey.roster.groups.iter().map(|group| old_members(survey, group));
    let stuck = Vec::from_iter(all.filter(|servers| !servers.is_empty()));
    let servers = Vec::from_iter(
        BTreeSet::from_iter(stuck.iter().flatten())
            .into_iter()
            .filter_map(|id| survey.roster.servers.get(id)),
    );
    let addresses = Vec::from_iter(servers.iter().map(|it| it.address.as_str())).join(", ");
    let ids = Vec::from_iter(servers.iter().map(|it| it.id.to_string())).join(" ");
    (!stuck.is_empty()).then(|| {
        format!(
            "{} groups wait because the disks of {addresses} are older than they were, or have lost data; put the newest \
             disks back, or if they are gone for good run `stripeline server accept {ids}`, which gives up the writes that they have lost",
            stuck.len()
        )
    })
}

/// The groups that wait for these servers' disks to be accepted.
fn groups_to_accept(survey: &ClusterSnapshot, named: &BTreeSet<ServerId>) -> Result<Vec<At>, AcceptError> {
    let (mut groups, mut needless) = (Vec::new(), named.clone());
    for group in &survey.roster.groups {
        let old = old_members(survey, group);
        if !old.is_empty() && old.is_subset(named) {
            groups.push(group.at());
            needless.retain(|server| !old.contains(server));
        }
    }
    let Some(needless) = needless.first() else { return Ok(groups) };
    let beside = survey
        .roster
        .groups
        .iter()
        .map(|group| old_members(survey, group))
        .find(|old| old.contains(needless));
    let unnamed = beside.and_then(|old| old.difference(named).next().copied());
    Err(unnamed.map_or(AcceptError::NotNeeded(*needless), AcceptError::NotNamed))
}

/// Applies [`Command::AcceptDisks`]. Nobody can tell which writes are lost, so all that the groups hold becomes suspect, in the
/// epoch from which their members may catch up. A group that has moved on is left out, because a newer disk may have come back.
pub fn accept(tables: &mut Tables, groups: &[At]) -> Result<(), Error> {
    let current = tables::groups(tables, &Vec::from_iter(groups.iter().map(|at| at.group)))?;
    let ids = Vec::from_iter(current.iter().filter(|it| groups.contains(&it.at())).map(|it| it.id));
    suspicion::declare(tables, &ids)?;
    crate::namespace::cancel_recodes(tables)?;
    for group in tables::groups(tables, &ids)? {
        tables.put(ACCEPTED, &group.id.0, &group.epoch);
    }
    Ok(())
}

/// For [`protocol::cluster::HeartbeatReply::accepted`].
pub fn accepted(tables: &Tables, report: &Heartbeat) -> Result<Vec<At>, Error> {
    let joining = report.seats.iter().filter(|seat| seat.standing != MemberState::CaughtUp);
    let row = |group: GroupId| Ok(tables.get(ACCEPTED, &group.0)?.map(|epoch| At { group, epoch }));
    joining.filter_map(|seat| row(seat.at.group).transpose()).collect()
}

impl Service {
    pub(super) async fn accept_disks(
        &self,
        AcceptDisks(servers): AcceptDisks,
    ) -> Result<Result<Vec<GroupId>, AcceptError>, NotLeader> {
        let groups = match groups_to_accept(
            &self.call_the_roll().await?,
            &BTreeSet::from_iter(servers.iter().copied()),
        ) {
            Ok(groups) => groups,
            Err(refusal) => return Ok(Err(refusal)),
        };
        tracing::warn!(?servers, groups = groups.len(), "an administrator accepts old disks");
        crate::namespace::disown_old_ids(&self.leader).await?;
        self.propose(None, Command::AcceptDisks(groups.clone())).await?;
        let is_accepted = |tables: &Tables, at: &At| Ok(tables.get(ACCEPTED, &at.group.0)? > Some(at.epoch));
        let mut accepted = Vec::new();
        for at in groups {
            accepted.extend(self.leader.peek(|tables| is_accepted(tables, &at))?.then_some(at.group));
        }
        Ok(Ok(accepted))
    }
}
