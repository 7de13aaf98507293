//! Which storage servers have a say in which history serves. [`crate::rollback::witnesses`] has the rule.
//!
//! They are counted by address, so a displaced server is spoken for by the one that runs in its place.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::quorum::read_quorum;
use protocol::{Group, ServerId};

use super::restore;
use crate::NotLeader;
use crate::cluster::Service;
use crate::cluster::map::ClusterMap;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tables::{AdminState, Server};

/// The most servers that a request about names asks anything. In return, a service that may have been restored must hear from
/// all but so many. This leaves it able to do without the five storage servers whose loss ends ten voters' majority.
pub const FEW: usize = 7;

/// How many of so many witnesses a request about names asks.
pub fn few_of(all: usize) -> usize {
    all.div_ceil(2).min(FEW)
}

/// What a restored service knows of the servers, before it has begun to serve.
pub struct Turnout {
    /// How many have registered, and are sure to be witnesses of the old history still.
    pub seated: usize,
    /// The addresses of those that the old history might call on.
    pub silent: Vec<String>,
}

impl Turnout {
    pub(in crate::cluster) fn of(survey: &ClusterSnapshot) -> Self {
        let (roster, servers) = (&survey.roster, survey.roster.servers.values());
        let heard = BTreeSet::from_iter(servers.clone().filter(|it| beats(survey, it)).filter_map(place));
        let is_seated = |it: &&Server| roster.groups_of(it.id).any(|group| has_latest_members(survey, group));
        let seated = BTreeSet::from_iter(servers.clone().filter(is_seated).filter_map(place));
        // One that has no seat here may have been given one since the copy was made.
        let known = servers.filter(|it| !it.is_displaced()).filter_map(place);
        Self {
            seated: seated.intersection(&heard).count(),
            silent: BTreeSet::from_iter(known).difference(&heard).map(|&it| it.clone()).collect(),
        }
    }

    /// How many must be seated, of so many in all. The old history then has less than half and less than [`FEW`], even if one of them
    /// goes back in time unnoticed and goes over to it.
    pub fn needed(&self) -> usize {
        let all = self.seated + self.silent.len();
        (all / 2 + 2).max((all + 2).saturating_sub(FEW)).min(all)
    }
}

impl ClusterMap {
    /// The witnesses' addresses, each with the server that runs there.
    pub(in crate::cluster) fn witnesses(&self) -> BTreeMap<&String, ServerId> {
        let named = self.servers.values().filter(|it| self.needs(it.id));
        let mut witnesses = BTreeMap::from_iter(named.filter_map(|it| Some((place(it)?, it.id))));
        for server in self.servers.values().filter(|it| it.duty != AdminState::Gone) {
            witnesses.entry(&server.address).and_modify(|id| *id = server.id);
        }
        witnesses
    }
}

impl Service {
    /// The addresses of the servers that some group names, unless they have been removed.
    pub fn witnesses(&self) -> Result<BTreeSet<String>, NotLeader> {
        self.shared_witnesses().map(Arc::unwrap_or_clone)
    }

    /// The same, at a cost that does not grow with the cluster.
    pub fn shared_witnesses(&self) -> Result<Arc<BTreeSet<String>>, NotLeader> {
        Ok(self.roster()?.witness_addresses.clone())
    }

    /// Counts the servers for and against a restored service.
    pub fn turnout(&self) -> Result<Turnout, NotLeader> {
        Ok(Turnout::of(&self.survey()?))
    }
}

/// Where to ask for a server's word, unless it has been removed.
pub(in crate::cluster) fn place(server: &Server) -> Option<&String> {
    let address = server.displaced_from.as_ref().unwrap_or(&server.address);
    (server.duty != AdminState::Gone && !address.is_empty()).then_some(address)
}

/// A server sends heartbeats only once the stamp of its registration is on its disk.
fn beats(survey: &ClusterSnapshot, server: &Server) -> bool {
    survey.live(server.id).is_some_and(|pulse| !pulse.starting)
}

/// Whether the old history has let none of a group's members go, and never can. That takes a fence quorum, and every
/// fence quorum has a member in every read quorum.
fn has_latest_members(survey: &ClusterSnapshot, group: &Group) -> bool {
    let has_spoken = |id| survey.is_gone(id) || beats(survey, &survey.roster.servers[&id]);
    restore::is_confirmed(group, survey.roster.era)
        || group.members.iter().filter(|it| has_spoken(it.server)).count() >= read_quorum(group.code)
}
