//! The replicated state of the cluster. Tables 16 to 47 are this module's.

use std::collections::{BTreeMap, BTreeSet};

use engine::{Error, Table, Tables};
use layout::{Code, GroupId};
use protocol::cluster::Tombstone;
use protocol::{Boot, Generation, Group, ServerId};
use serde::{Deserialize, Serialize};

use crate::cluster::code_removal::dissolved;
use crate::cluster::truncate::cuts::{Numbers, Pending};
use crate::cluster::truncate::witnesses::Unwitnessed;
use crate::rollback::history;

/// Written by format, and again when the cluster grows or changes its code.
pub const CHARTER: Table<(), Charter> = Table::new(16);
/// Rises with each change to the charter, the servers or the groups.
pub const REVISION: Table<(), u64> = Table::new(17);
/// By id.
pub const SERVERS: Table<u64, Server> = Table::new(18);
/// By id. A row is never deleted, even when its group is [dissolved](super::code_removal).
const GROUPS: Table<u32, Group> = Table::new(19);
/// By file: its newest complete cut, if it has had one.
pub const GENERATIONS: Table<u64, Generation> = Table::new(20);
/// By file: the bar, cut or lift that is under way.
pub const CUTS: Table<u64, Pending> = Table::new(21);
/// By first file id: the last file id, and the tombstone's key in [`TOMBSTONE_LOG`].
pub const TOMBSTONES: Table<u64, (u64, u64)> = Table::new(22);
/// The same tombstones, by the count of their last change.
pub const TOMBSTONE_LOG: Table<u64, Tombstone> = Table::new(23);
/// The keys of [`GROUPS`] by code, so that a create need not read every group. Each era counts from a base of its own.
const GROUP_IDS: Table<(), BTreeMap<Code, Vec<GroupId>>> = Table::new(40);
/// Present while an administrator has switched capabilities off.
pub const CAPABILITIES_OFF: Table<(), ()> = Table::new(41);
/// By file: what has become of its bars, if it has had one.
pub const BARS: Table<u64, Numbers> = Table::new(46);
/// By kind of doubt: present from a server's restart until a leader has ruled out a restore. It lists the servers that the
/// groups named then.
pub const RESTARTS: Table<u8, BTreeSet<ServerId>> = Table::new(47);
/// By id, of every server that has ever registered. A server that was forgotten may return, and its runs must still rise.
pub const ACCOUNTS: Table<u64, protocol::position::Account> = Table::new(44);
/// By group: the epoch from which an operator last accepted its old disks. That holds for members that had joined by then.
pub const ACCEPTED: Table<u32, protocol::Epoch> = Table::new(75);
/// By group and file: the last epoch that is [settled](super::settlements), until the group has been told.
pub const SETTLED: Table<(u32, u64), protocol::Epoch> = Table::new(200);
/// By file: its cuts that have no [witness](super::truncate::witnesses), if it has any.
pub const UNWITNESSED: Table<u64, Unwitnessed> = Table::new(223);
/// See [`wants_spare_seats`].
pub const WANTS_SPARE_SEATS: Table<(), bool> = Table::new(38);
/// The groups that are [short of members](super::short_groups).
pub const SHORT_GROUPS: Table<(), BTreeSet<GroupId>> = Table::new(39);

/// What new files are given.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Charter {
    pub code: Code,
    /// See [`layout::Layout::first_code`].
    pub first_code: Option<Code>,
    pub unit: u32,
    pub chunk: Option<u32>,
    /// The id of the next group.
    pub groups: u32,
    /// The first of those that were made when the cluster last grew.
    pub newest: GroupId,
}

impl Charter {
    /// The codes that new files use by default.
    pub fn codes(&self) -> Vec<Code> {
        std::iter::once(self.code).chain(self.first_code).collect()
    }
}

/// A storage server that has registered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Server {
    pub id: ServerId,
    pub boot: Boot,
    /// The era in which it last registered.
    pub era: protocol::history::Era,
    pub build: String,
    pub address: String,
    pub domain: String,
    pub capacity: u64,
    pub duty: AdminState,
    /// The address that it had, while another directory runs there in its place. Its own disk may only be unmounted.
    pub displaced_from: Option<String>,
    /// The servers that it displaced when it first registered. See [`Server::is_stand_in`].
    pub stands_in_for: Vec<ServerId>,
}

/// What is expected of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminState {
    /// To hold its share.
    Serve,
    /// To hand over all that it holds. This outlasts a restart.
    Drain,
    /// Nothing: an administrator has removed it. If it registers again after all, it serves.
    Gone,
}

/// The most stand-ins that a group may seat. They can all vanish together, when the real disks are mounted over their
/// directories, and a write that has just returned survives one loss.
pub const STAND_INS_MAX: usize = 1;

impl Server {
    /// Whether it is displaced, and no operator has said that its disk is lost.
    pub fn is_displaced(&self) -> bool {
        self.displaced_from.is_some() && self.duty != AdminState::Gone
    }

    /// Whether it may be nothing but the empty mount point of another server's disk. That is so until the other server
    /// is removed, or registers again.
    pub fn is_stand_in(&self, is_displaced: impl Fn(ServerId) -> bool) -> bool {
        !self.is_displaced() && self.stands_in_for.iter().any(|&other| is_displaced(other))
    }

    /// Whether one fault could take both.
    pub fn shares_domain(&self, other: &Self) -> bool {
        self.domain == other.domain
    }
}

/// These groups as they are now. Unknown ids are left out.
pub fn groups(tables: &Tables, ids: &[GroupId]) -> Result<Vec<Group>, Error> {
    ids.iter().filter_map(|id| tables.get(GROUPS, &id.0).transpose()).map(|row| checked(row?)).collect()
}

/// All but those that are dissolved.
pub fn all_groups(tables: &Tables) -> Result<Vec<Group>, Error> {
    let dissolved = dissolved(tables)?;
    let all = tables.range(GROUPS, ..).map(|row| checked(row?.1));
    all.filter(|group| !matches!(group, Ok(group) if dissolved.contains(&group.id))).collect()
}

pub fn put_group(tables: &mut Tables, group: Group) {
    tables.put(GROUPS, &group.id.0, &group);
}

/// Each code's groups, in order, without those that are dissolved.
pub fn group_ids(tables: &Tables) -> Result<BTreeMap<Code, Vec<GroupId>>, Error> {
    let (mut by_code, dissolved) = (tables.get(GROUP_IDS, &())?.unwrap_or_default(), dissolved(tables)?);
    by_code.values_mut().for_each(|ids| ids.retain(|id| !dissolved.contains(id)));
    by_code.retain(|_, ids| !ids.is_empty());
    Ok(by_code)
}

/// See [`protocol::cluster::WantSpareSeats`]. A cluster from an earlier release has never been told, and wants them.
pub fn wants_spare_seats(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(WANTS_SPARE_SEATS, &())?.unwrap_or(true))
}

pub fn short_groups(tables: &Tables) -> Result<BTreeSet<GroupId>, Error> {
    Ok(tables.get(SHORT_GROUPS, &())?.unwrap_or_default())
}

/// The greatest m of any group's code.
pub fn most_parity(tables: &Tables) -> Result<usize, Error> {
    Ok(group_ids(tables)?.into_keys().map(Code::losses).max().unwrap_or(0))
}

/// Adds groups to [`group_ids`].
pub fn list_groups(tables: &mut Tables, new: &[Group]) -> Result<(), Error> {
    let mut by_code = tables.get(GROUP_IDS, &())?.unwrap_or_default();
    for group in new {
        let ids = by_code.entry(group.code).or_default();
        if let Err(place) = ids.binary_search(&group.id) {
            ids.insert(place, group.id);
        }
    }
    history::count_groups(tables, by_code.values().map(Vec::len).sum::<usize>() as u32)?;
    tables.put(GROUP_IDS, &(), &by_code);
    Ok(())
}

/// Raises the revision.
pub fn touch(tables: &mut Tables) -> Result<(), Error> {
    let revision = revision(tables)?.saturating_add(1);
    tables.put(REVISION, &(), &revision);
    Ok(())
}

fn checked(group: Group) -> Result<Group, Error> {
    if group.is_well_formed() {
        Ok(group)
    } else {
        Err(Error::Corrupt(format!("group {} is malformed", group.id)))
    }
}

pub fn all_servers(tables: &Tables) -> Result<Vec<Server>, Error> {
    tables.range(SERVERS, ..).map(|row| Ok(row?.1)).collect()
}

pub fn revision(tables: &Tables) -> Result<u64, Error> {
    Ok(tables.get(REVISION, &())?.unwrap_or(0))
}
