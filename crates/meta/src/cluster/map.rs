//! The servers and groups at one revision, decoded and indexed, so that a heartbeat reads no table.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use engine::{Error, Tables};
use layout::{Code, GroupId};
use protocol::history::Era;
use protocol::{Group, ServerId};

use super::tables::{self, CHARTER, Charter, Server};

#[derive(Default)]
pub struct ClusterMap {
    pub revision: u64,
    pub era: Era,
    /// Whether this is a restored service that has yet to serve names.
    pub is_restoring: bool,
    /// See [`protocol::cluster::GroupList::unreported`].
    pub unreported: u32,
    pub capabilities_off: bool,
    pub charter: Option<Charter>,
    pub servers: BTreeMap<ServerId, Server>,
    /// The servers whose machines are never frozen.
    pub trusted_clocks: BTreeSet<ServerId>,
    /// When each server's planned stop ends, or has ended.
    pub planned_stops: BTreeMap<ServerId, protocol::Timestamp>,
    pub lost_seats: super::returns::LostSeats,
    /// The groups that new files are kept out of.
    pub noted_deserted: BTreeSet<GroupId>,
    /// Those that new files' first chunks are kept out of.
    pub noted_short: BTreeSet<GroupId>,
    pub wants_spare_seats: bool,
    /// In order of id.
    pub groups: Vec<Group>,
    /// The indexes in `groups` of those that have each code.
    pub by_code: BTreeMap<Code, Vec<usize>>,
    /// Where the servers are that have a say in which history serves.
    pub witness_addresses: Arc<BTreeSet<String>>,
    seats: BTreeMap<ServerId, Vec<usize>>,
    former_seats: BTreeMap<ServerId, Vec<usize>>,
}

impl ClusterMap {
    pub fn load(tables: &Tables) -> Result<Self, Error> {
        let mut roster = Self {
            revision: tables::revision(tables)?,
            era: crate::rollback::history::era(tables)?,
            is_restoring: !crate::rollback::history::is_established(tables)?,
            unreported: crate::cluster::rollback::restore::list_groups(tables)?.unreported,
            capabilities_off: tables.get(tables::CAPABILITIES_OFF, &())?.is_some(),
            charter: tables.get(CHARTER, &())?,
            servers: tables::all_servers(tables)?.into_iter().map(|server| (server.id, server)).collect(),
            trusted_clocks: super::freezes::trusted_clocks(tables)?,
            planned_stops: super::maintenance::load(tables)?,
            lost_seats: super::returns::load(tables)?,
            noted_deserted: super::deserted::noted(tables)?,
            noted_short: tables::short_groups(tables)?,
            wants_spare_seats: tables::wants_spare_seats(tables)?,
            groups: tables::all_groups(tables)?,
            ..Self::default()
        };
        for (index, group) in roster.groups.iter().enumerate() {
            roster.by_code.entry(group.code).or_default().push(index);
            for member in &group.members {
                roster.seats.entry(member.server).or_default().push(index);
                for former in &member.formers {
                    roster.former_seats.entry(former.server).or_default().push(index);
                }
            }
        }
        roster.witness_addresses = Arc::new(roster.witnesses().into_keys().cloned().collect());
        Ok(roster)
    }

    pub fn group(&self, id: GroupId) -> Option<&Group> {
        self.groups.binary_search_by_key(&id, |group| group.id).ok().map(|index| &self.groups[index])
    }

    /// The groups in which a server has a seat.
    pub fn groups_of(&self, server: ServerId) -> impl ExactSizeIterator<Item = &Group> {
        self.listed(&self.seats, server)
    }

    /// The groups that a server has left, and is still a source for.
    pub fn former_groups_of(&self, server: ServerId) -> impl ExactSizeIterator<Item = &Group> {
        self.listed(&self.former_seats, server)
    }

    pub fn is_seated(&self, server: ServerId) -> bool {
        self.seats.contains_key(&server)
    }

    /// Whether any group names a server.
    pub fn needs(&self, server: ServerId) -> bool {
        self.is_seated(server) || self.former_seats.contains_key(&server)
    }

    fn listed<'a>(
        &'a self,
        index: &'a BTreeMap<ServerId, Vec<usize>>,
        server: ServerId,
    ) -> impl ExactSizeIterator<Item = &'a Group> {
        index.get(&server).map_or(&[][..], Vec::as_slice).iter().map(|&group| &self.groups[group])
    }

    /// Whether this is the run of the server that registered last.
    pub fn is_latest_run(&self, server: ServerId, boot: protocol::Boot) -> bool {
        self.servers.get(&server).is_some_and(|known| known.boot == boot)
    }
}
