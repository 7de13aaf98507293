//! Grants the storage servers' serving leases, and ends one before its server is forced out.
//! [`protocol::serving`] has the rules.
//!
//! A server that is cut off may hold any list that it was ever in. For example, two of five servers are cut off, ten
//! more join, and a third of the five then goes over to the two. They are 3 of 15, but a majority of the old list. So the
//! tables keep every earlier list until half of its own members hold a later one, and a forced removal waits for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::cluster::{DrainError, Heartbeat, Register};
use protocol::serving::{FORCE_WAIT, LeaseReply, LeaseRequest, PeerList, PeerListId, Round, TERM};
use protocol::{Boot, Group, Sabotage, ServerId, sabotaged};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::heartbeats::HOLD;
use super::rollback::witnesses::{Turnout, place};
use super::snapshot::ClusterSnapshot;
use super::{Command, Service};
use crate::NotLeader;
use crate::rollback::history;

const PEER_LISTS: Table<(), PeerLists> = Table::new(80);

/// The pause between rounds, unless a server is short of its lease.
const ROUND_REST: Duration = Duration::from_millis(500);
/// The pause between two counts of the servers' answers: while a server is short of its lease, and otherwise.
const URGENT_COUNT_PERIOD: Duration = Duration::from_millis(5);
const COUNT_PERIOD: Duration = Duration::from_millis(100);
/// How long the servers have to take in a list without the leaver, before a forced removal is refused.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(10);

/// On a sound network a round is backed within [`ROUND_REST`] and two heartbeats.
const ROUND_OVERDUE: Duration = Duration::from_secs(3);

/// Each server's present run, and its address.
type Runs = BTreeMap<ServerId, (Boot, String)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct PeerLists {
    number: u64,
    latest: Runs,
    /// The members of the earlier lists in which a server might still find a majority.
    earlier: BTreeSet<BTreeSet<ServerId>>,
}

/// Applies [`Command::ListPeers`].
pub fn list_peers(tables: &mut Tables, runs: Runs) -> Result<(), Error> {
    let PeerLists { number, latest, mut earlier } = tables.get(PEER_LISTS, &())?.unwrap_or_default();
    earlier.insert(latest.into_keys().collect());
    tables.put(PEER_LISTS, &(), &PeerLists { number: number + 1, latest: runs, earlier });
    Ok(())
}

/// Begins a list of the same servers, because a mount has been evicted.
pub fn renew_peer_list(tables: &mut Tables) -> Result<(), Error> {
    let runs = tables.get(PEER_LISTS, &())?.unwrap_or_default().latest;
    list_peers(tables, runs)
}

/// Applies [`Command::ForgetPeerLists`].
pub fn forget_lists(tables: &mut Tables, number: u64) -> Result<(), Error> {
    if let Some(lists) = tables.get(PEER_LISTS, &())?.filter(|lists| lists.number == number) {
        tables.put(PEER_LISTS, &(), &PeerLists { earlier: BTreeSet::new(), ..lists });
    }
    Ok(())
}

/// What the leader remembers of the leases.
#[derive(Default)]
pub struct Leases {
    /// The latest list, once this leader has read it.
    list: Option<PeerList>,
    /// Whether no earlier list is left.
    is_only_list: bool,
    round: u64,
    backed: u64,
    /// When that round was backed.
    backed_at: Option<tokio::time::Instant>,
    /// When this leader's own lease ends, by [`host::Host::uptime`]. See [`crate::rollback::witnesses`].
    own_until: Duration,
    /// The round that a server which is short of its lease waits for.
    wanted: u64,
    /// Each server's last request.
    requests: BTreeMap<ServerId, LeaseRequest>,
    /// The servers that are being forced out, once for each attempt.
    leavers: Vec<ServerId>,
}

/// Keeps a server off the list until it is dropped.
pub(super) struct Exclusion<'a>(&'a Service, ServerId);

impl Drop for Exclusion<'_> {
    fn drop(&mut self) {
        let leavers = &mut self.0.leases.lock().leavers;
        leavers.iter().position(|&leaver| leaver == self.1).map(|index| leavers.swap_remove(index));
    }
}

impl Service {
    /// Notes a heartbeat from a run that follows this leader. Returns the round in which it arrived.
    pub(super) fn hear_lease_request(&self, report: &Heartbeat) -> u64 {
        let mut leases = self.leases.lock();
        let before = leases.requests.insert(report.server, report.lease);
        let is_listed = leases.list.as_ref().is_some_and(|list| list.includes(report.server, report.boot));
        if report.lease.is_urgent && is_listed {
            leases.wanted = leases.round + 1;
            self.round_bell.notify_one();
        }
        if before.is_none_or(|before| before.list != report.lease.list) {
            self.list_bell.notify_one();
        }
        leases.round
    }

    /// The lease's part of the reply to a heartbeat, and whether it must not wait for the end of the hold.
    pub(super) fn lease_reply(&self, report: &Heartbeat, arrived_in: u64) -> (LeaseReply, bool) {
        let (leases, request) = (self.leases.lock(), report.lease);
        let round = self.round(leases.round);
        let is_listed = leases.list.as_ref().is_some_and(|list| list.includes(report.server, report.boot));
        let list = leases.list.as_ref().filter(|list| request.list != Some(list.id)).cloned();
        let backed = if is_listed { leases.backed } else { 0 };
        let is_due = match request.is_urgent && backed > arrived_in {
            true => true,
            false => list.is_some() || leases.wanted > leases.backed && request.round != round,
        };
        (
            LeaseReply { list, round, arrived_in, backed, is_only_run: is_listed && leases.is_only_list },
            is_due,
        )
    }

    fn round(&self, number: u64) -> Round {
        Round { leadership: self.leader.leadership(), number }
    }

    /// Notes that half of the witnesses have followed this leader since `asked`, a reading of [`host::Host::uptime`].
    pub fn renew_own_lease(&self, asked: Duration) {
        let until = &mut self.leases.lock().own_until;
        *until = (asked + TERM).max(*until);
    }

    /// Whether, by this node's clock, no restored service can have begun to serve names.
    pub fn has_own_lease(&self) -> bool {
        self.leader.host().uptime() < self.leases.lock().own_until
    }

    /// Whether half of the servers' heartbeats arrive. If not, calls may not be reaching this node, so nobody's silence proves anything.
    pub fn hears_servers(&self) -> bool {
        self.leases.lock().backed_at.unwrap_or(self.started).elapsed() < ROUND_OVERDUE
    }

    /// See [`super::Tuning::trusts_clock`].
    pub fn trusts_clock(&self) -> bool {
        self.tuning.trusts_clock
    }

    /// Runs one round after another.
    pub(super) async fn back_leases(&self) -> Result<(), NotLeader> {
        let mut reports = self.reports.subscribe();
        let is_urgent = || {
            let leases = self.leases.lock();
            leases.wanted > leases.backed
        };
        loop {
            let began = self.leader.host().uptime();
            let round = {
                let mut leases = self.leases.lock();
                leases.round += 1;
                leases.round
            };
            self.leader.confirm().await?;
            let mut has_summoned = false;
            while !self.is_backed(self.round(round))? {
                if is_urgent() && !std::mem::replace(&mut has_summoned, true) {
                    self.summons.send_replace(());
                }
                _ = timeout(HOLD, reports.changed()).await;
                sleep(if is_urgent() { URGENT_COUNT_PERIOD } else { COUNT_PERIOD }).await;
            }
            let was_urgent = is_urgent();
            {
                let mut leases = self.leases.lock();
                (leases.backed, leases.backed_at) = (round, Some(tokio::time::Instant::now()));
            }
            self.renew_own_lease(began);
            if was_urgent {
                self.summons.send_replace(());
            }
            let bell = async {
                while !is_urgent() {
                    self.round_bell.notified().await;
                }
            };
            _ = timeout(ROUND_REST, bell).await;
        }
    }

    /// Whether half of the [witnesses](crate::rollback::witnesses) have repeated a round.
    fn is_backed(&self, round: Round) -> Result<bool, NotLeader> {
        let (mut silent, roster) = (self.witnesses()?, self.roster()?);
        let all = silent.len();
        for (id, _) in self.leases.lock().requests.iter().filter(|(_, request)| request.round == round) {
            roster.servers.get(id).and_then(place).map(|address| silent.remove(address));
        }
        Ok(silent.len() * 2 <= all)
    }

    /// Keeps the list up to date, and forgets the earlier ones when it may.
    pub(super) async fn keep_peer_list(&self) -> Result<(), NotLeader> {
        loop {
            let lists = self.leader.peek(|tables| tables.get(PEER_LISTS, &()))?.unwrap_or_default();
            let id = PeerListId { era: self.leader.era(), number: lists.number };
            let (survey, outsiders) = (self.survey()?, self.outsiders()?);
            // Read after the list's number, so that no list lacks an eviction that it should have.
            let is_news = self.leases.lock().list.as_ref().is_none_or(|list| list.id != id);
            let evicted = is_news.then(|| self.leader.peek(crate::namespace::mounts::evicted)).transpose()?;
            let wanted = {
                let mut leases = self.leases.lock();
                leases.requests.retain(|id, _| survey.roster.servers.contains_key(id));
                leases.is_only_list = lists.earlier.is_empty();
                if let Some(evicted) = evicted {
                    leases.list = Some(PeerList { id, runs: lists.latest.clone(), evicted });
                }
                peers(&survey, &lists.latest, |id| leases.leavers.contains(&id) || outsiders.contains(&id))
            };
            if is_news {
                self.summons.send_replace(());
            }
            if wanted != lists.latest {
                self.leader.propose(None, Command::ListPeers(wanted)).await?;
            } else if !lists.earlier.is_empty()
                && lists.earlier.iter().all(|old| self.has_lapsed(&(old - &outsiders), id))
            {
                self.leader.propose(None, Command::ForgetPeerLists(id.number)).await?;
            } else {
                _ = timeout(HOLD, self.list_bell.notified()).await;
                sleep(URGENT_COUNT_PERIOD).await;
            }
        }
    }

    /// Returns once no server can have a lease unless it has the list that is now committed, or a later one. That takes one
    /// heartbeat if all the listed servers answer, and otherwise as long as a forced removal.
    pub async fn outlast_earlier_lists(&self) -> Result<(), NotLeader> {
        let lists = self.leader.peek(|tables| tables.get(PEER_LISTS, &()))?.unwrap_or_default();
        let id = Some(PeerListId { era: self.leader.era(), number: lists.number });
        let mut lapsed = None;
        loop {
            {
                let leases = self.leases.lock();
                if leases.is_only_list && leases.list.as_ref().map(|list| list.id) >= id {
                    lapsed.get_or_insert_with(tokio::time::Instant::now);
                }
                let has_it = |server| leases.requests.get(server).is_some_and(|request| request.list >= id);
                if lists.latest.keys().all(has_it) || lapsed.is_some_and(|at| at.elapsed() > FORCE_WAIT) {
                    return Ok(());
                }
            }
            sleep(COUNT_PERIOD).await;
        }
    }

    /// Whether so many members of an earlier list hold the latest that the rest are no majority.
    fn has_lapsed(&self, earlier: &BTreeSet<ServerId>, latest: PeerListId) -> bool {
        let leases = self.leases.lock();
        let has_latest = |id: &&ServerId| leases.requests.get(id).is_some_and(|it| it.list == Some(latest));
        earlier.iter().filter(has_latest).count() * 2 >= earlier.len()
    }

    /// Refuses to remove a server from a restored service that most servers have yet to join. The others might follow the
    /// old voters, and serve beside it.
    pub(super) fn check_turnout(
        &self,
        survey: &ClusterSnapshot,
    ) -> Result<Result<(), DrainError>, NotLeader> {
        if self.leader.peek(history::is_established)? && !self.leader.is_alone() {
            return Ok(Ok(()));
        }
        let turnout = Turnout::of(survey);
        let (up, all) = (turnout.seated, turnout.seated + turnout.silent.len());
        // Wherever the old voters have moved the seats, they have as many witnesses as the widest group has members.
        let roster = self.roster()?;
        let width = |group: &Group| group.members.iter().filter(|member| !member.address.is_empty()).count();
        let widest = roster.groups.iter().map(width).max().unwrap_or(0);
        let (silent, displaced) = (all - up, roster.servers.values().filter(|it| it.is_displaced()).count());
        let are_too_few = silent * 2 < widest && (silent + displaced) * 2 <= widest;
        Ok(if up * 2 > all || are_too_few {
            Ok(())
        } else {
            Err(DrainError::Minority { up, needed: all / 2 + 1, all })
        })
    }

    /// How many servers are up, and how many there are, in the list that a forced removal would wait for longest.
    fn count_weakest_list(&self, survey: &ClusterSnapshot) -> Result<(usize, usize), NotLeader> {
        let lists = self.leader.peek(|tables| tables.get(PEER_LISTS, &()))?.unwrap_or_default();
        let (latest, outsiders) =
            (peers(survey, &lists.latest, |_| false).into_keys().collect(), self.outsiders()?);
        let count =
            |list: &BTreeSet<ServerId>| (list.iter().filter(|&&id| survey.is_up(id)).count(), list.len());
        let counts = [latest, lists.latest.into_keys().collect()].into_iter().chain(lists.earlier);
        let counts = counts.map(|list| count(&(&list - &outsiders)));
        Ok(counts.min_by_key(|&(up, all)| 2 * up as i64 - all as i64).unwrap_or_default())
    }

    /// What `status` says while too few servers are up for the forced removals that it advises.
    pub(super) fn minority_finding(&self, survey: &ClusterSnapshot) -> Result<Option<String>, NotLeader> {
        let ((up, all), outsiders) = (self.count_weakest_list(survey)?, self.outsiders()?);
        let may_be_serving =
            |&id: &ServerId| !survey.is_up(id) && !survey.is_gone(id) && !outsiders.contains(&id);
        let refusal = self.check_turnout(survey)?.err().or((up * 2 < all).then(|| minority(up, all)));
        let refusal = refusal.filter(|_| survey.roster.servers.keys().any(may_be_serving));
        Ok(refusal.map(|refusal| format!("no server can be removed by force yet: {refusal}")))
    }

    /// A blank disk at another address may be a copy of a server that runs on. Two such copies could complete a write while
    /// their originals served reads without it, so the original's lease ends first.
    ///
    /// With most servers silent no lease can be ended. The copy goes on then, because they may all have moved.
    pub(super) async fn end_lease_of_original(
        &self,
        request: &Register,
    ) -> Result<Option<Exclusion<'_>>, NotLeader> {
        let survey = self.survey()?;
        let known = survey.roster.servers.get(&request.server).and_then(place);
        if !request.is_blank || known.is_none_or(|address| *address == request.address) {
            return Ok(None);
        }
        Ok(self.end_lease(&survey, request.server).await?.ok())
    }

    /// Returns once a server has no lease, and can get none while the result is held. Refuses if too few servers are up.
    pub(super) async fn end_lease(
        &self,
        survey: &ClusterSnapshot,
        leaver: ServerId,
    ) -> Result<Result<Exclusion<'_>, DrainError>, NotLeader> {
        let (up, all) = self.count_weakest_list(survey)?;
        let minority = minority(up, all);
        // Even to leave servers off the list for a moment could give a minority a list of its own.
        if up * 2 < all {
            return Ok(Err(minority));
        }
        self.leases.lock().leavers.push(leaver);
        let exclusion = Exclusion(self, leaver);
        self.list_bell.notify_one();
        let is_excluded = || {
            let leases = self.leases.lock();
            leases.is_only_list && leases.list.as_ref().is_some_and(|list| !list.runs.contains_key(&leaver))
        };
        let exclude = async {
            while !is_excluded() {
                sleep(COUNT_PERIOD).await;
            }
        };
        if timeout(EXCLUSION_TIMEOUT, exclude).await.is_err() {
            return Ok(Err(minority));
        }
        if !sabotaged(Sabotage::ForceWithoutWaiting) {
            sleep(FORCE_WAIT).await;
        }
        Ok(Ok(exclusion))
    }
}

fn minority(up: usize, all: usize) -> DrainError {
    DrainError::Minority { up, needed: all.div_ceil(2), all }
}

/// The servers that the list should have: those that a group names, and the others while they are up. One that died and
/// was rebuilt elsewhere is left out, or deaths that came one at a time would in the end leave no majority.
fn peers(survey: &ClusterSnapshot, listed: &Runs, is_barred: impl Fn(ServerId) -> bool) -> Runs {
    let belongs = |id: ServerId| {
        let may_be_up = listed.contains_key(&id) && !survey.is_overdue(id, Duration::ZERO);
        (survey.roster.needs(id) || survey.is_up(id) || may_be_up) && !survey.is_gone(id) && !is_barred(id)
    };
    let servers = survey.roster.servers.values().filter(|server| belongs(server.id));
    servers.map(|server| (server.id, (server.boot, server.address.clone()))).collect()
}
