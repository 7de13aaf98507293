//! How much room there is for file data, as `statfs` reports it.
//!
//! A server that this leader has not heard from is taken to be as full as those that it has. So an election
//! does not make the disks look full.

use std::collections::BTreeMap;

use layout::Code;
use protocol::ServerId;

use crate::NotLeader;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tables::{Charter, Server};
use crate::cluster::{Service, tombstones};

/// About one part in so many of a disk goes on more than data and parity: on padding, checksums, the index and the ballast.
pub const OVERHEAD_PARTS: u64 = 16;
/// A disk with less than this share free is nearly full.
const NEARLY_FULL_SHARE: f64 = 0.1;

/// Room for file data, in bytes of payload, at the code of new files. Those of another code may take more or less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capacity {
    /// With every disk empty.
    pub total: u64,
    /// The part of that which is not taken.
    pub unused: u64,
    /// What can be written before a disk is full, unless seats move meanwhile. With unequal disks, it is less than `unused`.
    pub free: u64,
}

impl Service {
    /// The room on the servers that are meant to hold file data. A new leader waits a while for the first report.
    pub async fn capacity(&self) -> Result<Capacity, NotLeader> {
        let can_tell = |survey: &ClusterSnapshot| {
            free_share(survey).is_some() || survey.now - survey.started > survey.tuning.short_grace()
        };
        let survey = self.await_survey(can_tell).await?;
        Ok(capacity_after(&survey, |_| 0))
    }

    /// What [`Capacity::free`] would be if each server freed so many bytes.
    pub fn free_after(&self, freed: impl Fn(ServerId) -> u64) -> Result<u64, NotLeader> {
        Ok(capacity_after(&self.survey()?, freed).free)
    }

    /// Whether something has been deleted whose space is not yet in the servers' reports.
    pub fn is_freeing(&self) -> Result<bool, NotLeader> {
        let (deletions, survey) = (self.leader.peek(tombstones::deletions)?, self.survey()?);
        let mut reports = seated(&survey).filter_map(|server| Some(&survey.live(server.id)?.report));
        Ok(deletions.more_within.is_some()
            || reports.any(|it| it.freeing || it.tombstones < deletions.latest))
    }
}

fn capacity_after(survey: &ClusterSnapshot, freed: impl Fn(ServerId) -> u64) -> Capacity {
    let Some(Charter { code, .. }) = survey.roster.charter else { return Capacity::default() };
    let share = free_share(survey).unwrap_or(0.0);
    let disk = |server: &Server| {
        let (size, freed) = (server.capacity as f64, freed(server.id));
        let free = survey.pulses.get(&server.id).map_or(size * share, |it| {
            size.min(it.report.space.free.saturating_add(freed.saturating_sub(it.report.deficit)) as f64)
        });
        (server.id, Disk { domain: server.domain.clone(), size, free })
    };
    let groups = survey.roster.groups.iter().filter(|group| group.code == code);
    let groups = groups.map(|group| group.members.iter().map(|member| member.server).collect());
    let capacity = capacity_of(code, &seated(survey).map(disk).collect(), &Vec::from_iter(groups));
    Capacity { free: capacity.free - capacity.free / OVERHEAD_PARTS, ..capacity }
}

struct Disk {
    domain: String,
    size: f64,
    free: f64,
}

fn capacity_of(code: Code, disks: &BTreeMap<ServerId, Disk>, groups: &[Vec<ServerId>]) -> Capacity {
    let (k, n) = (code.k() as f64, code.filled() as f64);
    let total = k * column_when_full(code, disks);
    let free = total.min(k * column_until_full(code, disks, groups));
    let used: f64 = disks.values().map(|disk| disk.size - disk.free).sum();
    Capacity { total: total as u64, unused: free.max(total - used * k / n) as u64, free: free as u64 }
}

/// The most bytes that each of the n columns can have, summed over the groups. A domain has one seat of a group, so what it
/// has beyond one column is of no use.
fn column_when_full(code: Code, disks: &BTreeMap<ServerId, Disk>) -> f64 {
    let mut domains = BTreeMap::new();
    disks.values().for_each(|disk| *domains.entry(&disk.domain).or_insert(0.0) += disk.size);
    let mut sizes: Vec<f64> = domains.into_values().collect();
    sizes.sort_by(f64::total_cmp);
    let seats_each = code.n().div_ceil(sizes.len().max(1)) as f64;
    let (mut bytes, mut columns) = (sizes.iter().sum::<f64>(), code.filled() as f64);
    while let Some(size) = sizes.pop_if(|size| columns > seats_each && *size > seats_each * bytes / columns) {
        (bytes, columns) = (bytes - size, columns - seats_each);
    }
    bytes / columns
}

/// How much each column can grow before a disk is full. Writes go around m - 1 members, so that many of a group do not
/// count if they are nearly full already, as when another program has filled a disk.
fn column_until_full(code: Code, disks: &BTreeMap<ServerId, Disk>, groups: &[Vec<ServerId>]) -> f64 {
    let mut seats = BTreeMap::new();
    groups
        .iter()
        .flat_map(|members| members.iter().take(code.filled()))
        .for_each(|server| *seats.entry(server).or_insert(0.0) += 1.0);
    let room_of = |members: &Vec<ServerId>| {
        let mut rooms = Vec::from_iter(members.iter().take(code.filled()).filter_map(|server| {
            let disk = disks.get(server)?;
            Some((disk.free * groups.len() as f64 / seats[server], disk.free < disk.size * NEARLY_FULL_SHARE))
        }));
        rooms.sort_by(|a, b| a.0.total_cmp(&b.0));
        let passed_over =
            rooms.iter().take(code.losses() - 1).take_while(|(_, is_nearly_full)| *is_nearly_full);
        rooms.get(passed_over.count()).map(|&(room, _)| room)
    };
    groups.iter().filter_map(room_of).reduce(f64::min).unwrap_or(0.0)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Of disks with these sizes and free bytes, at 2+2, with four seats each.
    fn capacity(disks: &[(u32, u32)]) -> [u64; 3] {
        let count = disks.len() as u64;
        let disk = |(id, &(size, free)): (u64, &(u32, u32))| {
            (ServerId(id), Disk { domain: id.to_string(), size: size.into(), free: free.into() })
        };
        let groups = Vec::from_iter(
            (0..count).map(|first| (first..first + 4).map(|id| ServerId(id % count)).collect()),
        );
        let Capacity { total, unused, free } =
            capacity_of("2+2".parse().unwrap(), &(0..).zip(disks).map(disk).collect(), &groups);
        [total, unused, free]
    }

    #[test]
    fn equal_disks_count_in_full() {
        assert_eq!(capacity(&[(1000, 600); 6]), [3000, 1800, 1800]);
    }

    #[test]
    fn a_huge_disk_counts_for_one_column_and_only_once_seats_have_moved_to_it() {
        let (small, huge) = ((900, 900), (90_000, 90_000));
        assert_eq!(capacity(&[small, small, small, small, small, huge]), [3000, 3000, 2700]);
    }

    #[test]
    fn one_full_disk_leaves_room_and_m_of_a_group_leave_none() {
        let (roomy, full) = ((1000, 600), (1000, 0));
        assert_eq!(capacity(&[full, roomy, roomy, roomy, roomy, roomy])[2], 1800);
        assert_eq!(capacity(&[full, full, roomy, roomy, roomy, roomy])[2], 0);
    }
}
