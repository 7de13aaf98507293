//! Has the storage servers put on disk what a restored service must not be ignorant of.
//!
//! Stamps reach the servers within a second, which is too late for these steps. Each therefore waits until enough of the
//! [witnesses](crate::rollback::witnesses) have stored a new [`ServerList`], and with it the leader's stamp.
//!
//! | step | waits for | so that |
//! |---|---|---|
//! | A server joins at a new address. | half, and three servers | a restored service counts it among those that may follow the old voters |
//! | A server returns with a blank disk. | half, or all the rest | one that has forgotten a restored service cannot give the old voters their half |
//! | The voters that grew from a recovered one answer about names. | half | an old copy of that voter finds that it is one |
//! | File ids are taken from a new block. | most | a service that lacks the block begins an era before it takes any |
//! | A permit is given on a file that is not new. | most | a service that has forgotten it begins an era before it opens that file |
//!
//! Half is enough for the first three, because a restored service hears from more than the other half, and one more.
//! The other two also wait until the leader is [sure](super::restarts) that it has forgotten no such step itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::ServerId;
use protocol::cluster::Register;
use protocol::history::{ServerList, ServerListId};
use tokio::time::{Instant, timeout};

use super::witnesses::place;
use crate::NotLeader;
use crate::cluster::{Service, tables};
use crate::rollback::history;

/// How often a wait looks again though no server has reported, for one may have been removed.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// How long a wait lasts before `status` shows it.
const SHOWN_AFTER: Duration = Duration::from_secs(4);

/// How many of the witnesses must store a server list.
#[derive(Clone, Copy)]
pub enum Quorum {
    Half,
    Most,
    /// Half, and three servers in all, so that two old disks cannot erase it.
    HalfAndThree,
    /// Half, or else all but those that wait to register. No witness is then left that could follow another service.
    HalfOrAll,
}

impl Quorum {
    fn of(self, all: usize) -> usize {
        match self {
            Self::Half | Self::HalfAndThree | Self::HalfOrAll => all.div_ceil(2),
            Self::Most => (all / 2 + 1).min(all),
        }
    }
}

/// This leader's server lists.
#[derive(Default)]
pub struct ServerLists {
    /// That of the latest. Each server gets one from each leader, so it counts from that.
    number: u64,
    /// The servers that wait to join, by address.
    applicants: BTreeMap<String, ServerId>,
    /// What `status` says of a wait, and when that was last true.
    stall: Option<(String, Instant)>,
}

impl Service {
    /// Returns once enough witnesses have on disk a server list that was made during the call. `waiters` is for `status`.
    pub async fn testify(&self, quorum: Quorum, waiters: &str) -> Result<(), NotLeader> {
        let (mut reports, began) = (self.reports.subscribe(), Instant::now());
        let wanted = self.renew_server_list()?;
        // A job's opens come by the thousand. Only the earliest counts again with each report.
        let _turn = self.testifying[quorum as usize].lock().await;
        loop {
            let (mut silent, roster) = (self.witnesses()?, self.roster()?);
            let all = silent.len();
            let mut lacking = BTreeSet::from_iter(roster.servers.values().filter_map(place));
            let known = lacking.len();
            for (id, pulse) in &self.attendance.lock().pulses {
                if is_as_late(pulse.report.stored, wanted) {
                    let address = roster.servers.get(id).and_then(place);
                    address.map(|address| (silent.remove(address), lacking.remove(address)));
                }
            }
            let (mut all, mut needed) = (all, quorum.of(all));
            if all - silent.len() >= needed && matches!(quorum, Quorum::HalfAndThree) {
                (all, needed, silent) = (known, known.min(3), lacking.into_iter().cloned().collect());
            }
            let is_applicant = |address| self.server_lists.lock().applicants.contains_key(address);
            if all - silent.len() >= needed
                || matches!(quorum, Quorum::HalfOrAll) && silent.iter().all(is_applicant)
            {
                return Ok(());
            }
            if began.elapsed() >= SHOWN_AFTER {
                let finding = format!(
                    "{waiters} wait until {needed} of the {all} storage servers answer, because the metadata might have \
                     been restored elsewhere; start {}, or {}",
                    Vec::from_iter(silent).join(", "),
                    self.force_advice()?
                );
                self.server_lists.lock().stall = Some((finding, Instant::now()));
            }
            _ = timeout(LOOK_PERIOD, reports.changed()).await;
        }
    }

    /// What `status` says while a server list cannot be stored.
    pub fn stalled_server_list(&self) -> Option<String> {
        let stall = self.server_lists.lock().stall.clone();
        stall.filter(|(_, at)| at.elapsed() < LOOK_PERIOD * 2).map(|(finding, _)| finding)
    }

    /// Sends the servers a new server list.
    pub(in crate::cluster) fn renew_server_list(&self) -> Result<ServerListId, NotLeader> {
        self.server_lists.lock().number += 1;
        self.summons.send_replace(());
        self.server_list_id()
    }

    /// Makes a server known to the others before it may register, and so before it can have a seat or be a witness.
    pub(in crate::cluster) async fn introduce(&self, request: &Register) -> Result<(), NotLeader> {
        let (roster, address) = (self.roster()?, &request.address);
        let is_known =
            |it: &tables::Server| place(it).is_some_and(|at| it.id == request.server || at == address);
        let is_known = roster.servers.values().any(is_known);
        // A restored service has no witnesses until those that are newer than its copy have registered.
        let is_returning =
            (is_known || request.seen.is_some()) && !self.leader.peek(history::is_established)?;
        if is_returning || roster.charter.is_none() || is_known && !request.is_blank {
            return Ok(());
        }
        self.server_lists.lock().applicants.insert(address.clone(), request.server);
        match is_known {
            true => self.testify(Quorum::HalfOrAll, "storage servers with new or old disks").await,
            false => self.testify(Quorum::HalfAndThree, "new storage servers").await,
        }
    }

    /// Notes that the tables have a server that was introduced.
    pub(in crate::cluster) fn end_introduction(&self, address: &str) {
        self.server_lists.lock().applicants.remove(address);
    }

    /// The server list for a server that has stored this one, unless that is the latest.
    pub(in crate::cluster) fn server_list_after(
        &self,
        stored: ServerListId,
    ) -> Result<Option<ServerList>, NotLeader> {
        let id = self.server_list_id()?;
        if is_as_late(stored, id) {
            return Ok(None);
        }
        let applicants = self.server_lists.lock().applicants.clone();
        let mut servers = BTreeSet::from_iter(applicants.into_iter().map(|(address, id)| (id, address)));
        servers.extend(self.roster()?.servers.values().filter_map(|it| Some((it.id, place(it)?.clone()))));
        let recovery = self.leader.peek(history::present)?.recovery;
        let outgrown = (!self.leader.is_alone()).then_some(recovery);
        Ok(Some(ServerList { id, servers: Vec::from_iter(servers), outgrown }))
    }

    fn server_list_id(&self) -> Result<ServerListId, NotLeader> {
        let leadership = self.leader.peek(history::stamp)?.leadership;
        Ok(ServerListId { leadership, number: self.server_lists.lock().number })
    }
}

fn is_as_late(stored: ServerListId, wanted: ServerListId) -> bool {
    stored.leadership == wanted.leadership && stored.number >= wanted.number
}
