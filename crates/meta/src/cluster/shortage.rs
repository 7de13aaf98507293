//! Says where space is short, and by how much, so that the trash gives up only entries whose leaving helps.

use std::collections::BTreeMap;

use layout::GroupId;
use protocol::ServerId;

use super::Service;
use super::admission::{Need, cost_of};
use super::reconciler::blocked_successions;
use super::report::capacity::OVERHEAD_PARTS;
use super::snapshot::ClusterSnapshot;
use crate::NotLeader;

/// A server is short with less than one part in so many free, and is then brought up to the second share. The whole is what it
/// stores plus what is free, because the trash cannot make up for what other programs keep on its disk.
const SHORT_PARTS: u64 = 10;
const WANTED_PARTS: u64 = 8;
/// A step is one part in so many of what a server stores.
const STEP_PARTS: u64 = 64;

/// Something that can run short, and that a deleted file gives back. Each is counted in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    /// The disk of one storage server.
    Disk(ServerId),
    /// The metadata's rows, of which every voter has a copy.
    Rows,
}

/// How much of one resource should be freed.
#[derive(Clone, Copy, Debug)]
pub struct Lack {
    /// Less than this would give nobody any room.
    pub least: u64,
    /// With some slack, so that the next call need not wait too.
    pub wanted: u64,
}

/// One way to make room.
#[derive(Clone, Debug)]
pub struct Shortage {
    pub lacks: BTreeMap<Resource, Lack>,
    /// Whether it is useless to relieve only some of them.
    pub needs_all: bool,
}

impl Shortage {
    fn exactly(lacks: impl IntoIterator<Item = (Resource, u64)>) -> Self {
        let lacks = lacks.into_iter().map(|(resource, least)| (resource, Lack { least, wanted: least }));
        Self { lacks: lacks.collect(), needs_all: true }
    }
}

impl Service {
    /// What the servers' last reports call for, from the most urgent on: room for writes, and then for rebuilds.
    pub fn shortages(&self) -> Result<Vec<Shortage>, NotLeader> {
        let survey = self.survey()?;
        Ok(for_writes(&survey).into_iter().chain(for_rebuilds(&survey)).collect())
    }

    /// For a server that must free so many bytes to take a write. It should free so many `steps`, if that is more.
    pub fn shortage_on(&self, server: ServerId, least: u64, steps: u64) -> Result<Shortage, NotLeader> {
        let step = self.survey()?.live(server).map_or(0, |pulse| pulse.report.space.used / STEP_PARTS);
        let lack = Lack { least, wanted: least.max(step.saturating_mul(steps)) };
        Ok(Shortage { lacks: [(Resource::Disk(server), lack)].into(), needs_all: true })
    }

    /// For a command of so many bytes that was not [admitted](Self::admit). Any one of these would do, and the cheapest is first.
    pub fn voters_shortages(&self, bytes: usize, need: Need) -> Vec<Shortage> {
        let cost = cost_of(bytes);
        let voters = self.admission.voters_without_room(cost, need);
        let Some(rows) = voters.iter().map(|(_, room)| room.rows_to_delete(cost)).max() else {
            return Vec::new();
        };
        let disks: Option<Vec<_>> = voters
            .iter()
            .map(|(server, room)| Some((Resource::Disk((*server)?), room.disk_to_free(cost))))
            .collect();
        let mut ways = Vec::from_iter(disks.map(Shortage::exactly));
        let can_reuse = voters.iter().all(|(_, room)| room.can_reuse(cost));
        ways.insert(if can_reuse { 0 } else { ways.len() }, Shortage::exactly([(Resource::Rows, rows)]));
        ways
    }

    /// What each server that is up stores, by its last report.
    pub fn stored_by_disk(&self) -> Result<BTreeMap<Resource, u64>, NotLeader> {
        let survey = self.survey()?;
        let stored =
            |&server: &ServerId| Some((Resource::Disk(server), survey.live(server)?.report.space.used));
        Ok(survey.roster.servers.keys().filter_map(stored).collect())
    }

    /// Gives the servers that hold each group's fragments, as of now.
    pub fn seating(&self) -> Result<impl Fn(GroupId) -> Vec<ServerId> + use<>, NotLeader> {
        let roster = self.survey()?.roster;
        Ok(move |id| roster.group(id).iter().flat_map(|it| &it.members).map(|it| it.server).collect())
    }
}

/// Writes go around m - 1 full members, so the fullest that many do not count. Nor does a server that has not reported.
fn for_writes(survey: &ClusterSnapshot) -> Option<Shortage> {
    let lack = |server| {
        let report = &survey.live(server)?.report;
        let (free, whole) = (report.space.free, report.space.free.saturating_add(report.space.used));
        let [least, wanted] = [1, (whole / WANTED_PARTS).saturating_sub(free)]
            .map(|bytes| report.deficit.saturating_add(bytes));
        (free < whole / SHORT_PARTS).then_some((Resource::Disk(server), Lack { least, wanted }))
    };
    let mut lacks = BTreeMap::new();
    for group in &survey.roster.groups {
        let mut short = Vec::from_iter(group.members.iter().filter_map(|member| lack(member.server)));
        short.sort_by_key(|&(disk, lack)| (lack.wanted, disk));
        lacks.extend(short.into_iter().rev().skip(group.code.losses() - 1));
    }
    (!lacks.is_empty()).then_some(Shortage { lacks, needs_all: false })
}

/// What each server lacks to finish rebuilding a lost member's seat, or to take one for which there is no other successor.
fn for_rebuilds(survey: &ClusterSnapshot) -> Vec<Shortage> {
    let members = survey.roster.groups.iter().flat_map(|group| &group.members);
    let seated = members.filter(|member| member.formers.iter().any(|former| !survey.is_up(former.server)));
    let blocked = if survey.all_members_up() { Vec::new() } else { blocked_successions(survey) };
    let blocked = blocked.into_iter().map(|(group, _, server)| (server, survey.seat_bytes(group)));
    let lack = |(server, seat_bytes): (ServerId, u64)| {
        let report = &survey.live(server)?.report;
        let bytes = seat_bytes.saturating_add(survey.bytes_to_heal(server));
        let lack = report.space.lack_to_rebuild(bytes.saturating_add(bytes / OVERHEAD_PARTS));
        (bytes > 0 && lack > 0).then(|| (Resource::Disk(server), lack.saturating_add(report.deficit)))
    };
    let mut lacks = Vec::from_iter(seated.map(|member| (member.server, 0)).chain(blocked).filter_map(lack));
    lacks.sort_unstable();
    lacks.dedup_by_key(|&mut (disk, _)| disk);
    lacks.sort_by_key(|&(_, bytes)| bytes);
    lacks.into_iter().map(|lack| Shortage::exactly([lack])).collect()
}
