//! The answer to `stripeline status`.
//!
//! Health is "ok" only if two roll calls in a row find nothing wrong. One is not enough: news of a missed
//! write passes from its holders to the member that lacks it, and could slip between their two reports.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::ServerId;
use protocol::cluster::Traffic;
use protocol::quorum::MemberState;
use protocol::status::{Bandwidth, ClientStatus, Health, Rates, Rebuild, ServerState, ServerStatus, Status};
use tokio::time::Instant;

use super::faults::Faults;
use super::findings::{self, Laggards};
use super::misconfiguration::{Refused, is_unreachable};
use super::users::UserHistory;
use crate::NotLeader;
use crate::cluster::Service;
use crate::cluster::health;
use crate::cluster::health::ServerHealth;
use crate::cluster::placement::Move;
use crate::cluster::sites::NEARLY_FULL;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tables::{AdminState, Server};

/// How many seconds of bandwidth are kept.
const HISTORY: usize = 600;

const MOST_CLIENTS: usize = 100;

/// What the leader remembers of the recent past.
#[derive(Default)]
pub struct Chronicle {
    history: VecDeque<Bandwidth>,
    next_sample: Option<Instant>,
    /// What the servers had healed when the cluster was last whole.
    healed_before: u64,
    laggards: Laggards,
    pub users: UserHistory,
    pub refused: Refused,
    pub faults: Faults,
}

impl Chronicle {
    pub fn record(&mut self, survey: &ClusterSnapshot, balanced: bool) {
        let due = self.next_sample.get_or_insert(survey.now);
        if *due > survey.now {
            return;
        }
        *due = (*due + Duration::from_secs(1)).max(survey.now);
        if self.history.len() == HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(bandwidth(survey));

        if balanced && survey.roster.groups.iter().all(|group| survey.health(group) == Health::Ok) {
            self.healed_before = healed(survey);
        }
        self.laggards.sample(survey);
        self.users.sample(survey);
    }
}

impl Service {
    pub async fn status(&self) -> Result<Status, NotLeader> {
        self.leader.confirm().await?;
        let status = self.describe(&self.for_advice(self.call_the_roll().await?)?)?;
        if status.health != Health::Ok {
            return Ok(status);
        }
        self.describe(&self.for_advice(self.call_the_roll().await?)?)
    }

    fn describe(&self, survey: &ClusterSnapshot) -> Result<Status, NotLeader> {
        let voters = self.leader.voters();
        let voting: Vec<ServerId> = voters.iter().filter_map(|voter| voter.server).collect();
        let plan = self.reconciler.lock().plan(survey);
        let mut status = Status {
            leader: self.leader.address().to_owned(),
            voters: voters.into_iter().map(|voter| voter.address).collect(),
            metadata_builds: self.leader.metadata_builds(),
            voters_whole: self.leader.voters_whole(),
            requests: self.leader.requests(),
            ..describe(survey, &self.chronicle.lock(), &plan, &voting)
        };
        // A server whose seats are rebuilt may still be a voter, and until it is not, the next loss counts as a second.
        if voting.iter().any(|&server| !survey.is_up(server)) {
            status.health = status.health.max(Health::Degraded);
        }
        if self.leader.is_alone() {
            status.health = status.health.max(Health::Degraded);
            status.findings.insert(
                0,
                "the recovered metadata is on one disk only; start more nodes, so that they can vote".into(),
            );
        }
        status.findings.extend(findings::of_voters(&status, survey));
        status.findings.extend(findings::of_full_voters(&self.admission.short_voters()));
        status.findings.extend(self.minority_finding(survey)?);
        status.findings.extend(self.leader.peek(crate::namespace::unchecked_era)?.map(|_| {
            "the metadata was restored; until `stripeline fsck` has checked all of it, newer files have no names, and \
             the trash neither expires nor makes room".into()
        }));
        Ok(status)
    }
}

/// The status, but for what only the metadata service knows of itself.
pub fn describe(
    survey: &ClusterSnapshot,
    chronicle: &Chronicle,
    plan: &[Move],
    voters: &[ServerId],
) -> Status {
    let healths: Vec<Health> = survey.roster.groups.iter().map(|group| survey.health(group)).collect();
    let groups_that_are = |health| healths.iter().filter(|&&other| other == health).count();
    let moving = if plan.is_empty() { Health::Ok } else { Health::Degraded };

    let awaited = crate::cluster::reconciler::awaited(survey);
    let row = |server: &Server| ServerStatus {
        awaited: awaited.contains(&server.id),
        ..server_status(survey, server, voters.contains(&server.id), chronicle.laggards.is_slow(server.id))
    };
    let mut servers: Vec<ServerStatus> = survey.roster.servers.values().map(row).collect();
    servers.sort_by(|a, b| (a.address.len(), &a.address).cmp(&(b.address.len(), &b.address)));

    let mut status = Status {
        health: healths.iter().copied().max().unwrap_or(Health::Unavailable).max(moving),
        findings: Vec::new(),
        may_be_frozen: survey.may_be_frozen(),
        refuses_force: survey.refuses_force,
        code: survey.roster.charter.map(|charter| charter.code),
        first_code: survey.roster.charter.and_then(|charter| charter.first_code),
        groups_by_code: survey.roster.by_code.iter().map(|(&code, groups)| (code, groups.len())).collect(),
        groups: healths.len(),
        degraded_groups: groups_that_are(Health::Degraded),
        unavailable_groups: groups_that_are(Health::Unavailable),
        rebuild: rebuild(survey, chronicle, plan),
        servers,
        clients: busiest_clients(survey),
        users: chronicle.users.list(survey),
        history: chronicle.history.iter().copied().collect(),
        leader: String::new(),
        voters: Vec::new(),
        metadata_builds: BTreeMap::new(),
        voters_whole: false,
        backup: None,
        requests: BTreeMap::new(),
    };
    if status.servers.iter().any(|server| server.state == ServerState::Unreachable) {
        status.health = status.health.max(Health::Degraded);
    }
    status.findings = findings::of(&status, survey, &chronicle.laggards);
    // Only now, because these have a finding of their own.
    let awaited = crate::cluster::rollback::restore::awaited(survey);
    status.servers.iter_mut().for_each(|server| server.awaited |= awaited.contains(&server.id));
    status.findings.splice(0..0, chronicle.faults.findings());
    status.findings.extend(chronicle.users.findings(&status.users, survey.now));
    if survey.roster.capabilities_off {
        status.findings.push("capabilities are switched off; `stripeline capabilities on` ends that".into());
    }
    status.findings.extend(chronicle.refused.findings());
    // A mistake in a site's configuration is usually on all its nodes.
    status.findings.extend(findings::first_few(chronicle.faults.warnings()));
    if let Some(finding) = crate::cluster::suspicion::finding(survey) {
        status.findings.insert(0, finding);
        status.health = status.health.max(Health::Degraded);
    }
    status.findings.splice(0..0, crate::cluster::rollback::restore::findings(survey));
    if survey.roster.unreported > 0 {
        status.health = status.health.max(Health::Degraded);
    }
    status
}

fn server_status(survey: &ClusterSnapshot, server: &Server, votes: bool, slow: bool) -> ServerStatus {
    let (last, live) = (survey.pulses.get(&server.id), survey.live(server.id));
    let space = last.map(|pulse| pulse.report.space).unwrap_or_default();
    ServerStatus {
        id: server.id,
        address: server.address.clone(),
        domain: server.domain.clone(),
        build: server.build.clone(),
        state: state(survey, server, votes),
        seats: survey.roster.groups_of(server.id).len(),
        former_seats: survey.roster.former_groups_of(server.id).len(),
        awaited: false,
        removed: server.duty == AdminState::Gone,
        starting: survey.is_starting(server.id),
        maintenance_seconds: survey.maintenance_left(server.id).map(|left| left.as_secs()),
        votes,
        space,
        full: space.percent_full() >= NEARLY_FULL,
        hung: survey.is_hung(server.id),
        slow,
        freeing: live.is_some_and(|pulse| pulse.report.freeing),
        wanted_bytes: live.map_or(0, ServerHealth::debt),
        damaged_fragments: live.map_or(0, ServerHealth::damaged_fragments),
        rates: live.map(|pulse| pulse.rates).unwrap_or_default(),
        traffic: last.map(|pulse| pulse.report.traffic).unwrap_or_default(),
        displaced_from: server.displaced_from.clone().filter(|_| server.is_displaced()),
    }
}

fn state(survey: &ClusterSnapshot, server: &Server, votes: bool) -> ServerState {
    let (roster, id) = (&survey.roster, server.id);
    let seats = || roster.groups_of(id).filter_map(|group| Some((group, group.seat_of(id)?)));
    match (survey.is_up(id), server.duty) {
        (_, AdminState::Drain) if !roster.needs(id) && !votes => ServerState::Drained,
        _ if survey.unreachable.contains(&id) => ServerState::Unreachable,
        (false, _) if roster.is_seated(id) => ServerState::Down,
        (false, _) => ServerState::Replaced,
        _ if is_unreachable(survey, id) => ServerState::Unreachable,
        (true, AdminState::Drain) => ServerState::Draining,
        _ if seats().any(|(group, seat)| survey.standing(group, seat) != Some(MemberState::CaughtUp)) => {
            ServerState::Joining
        }
        _ if seats().any(|(group, seat)| !survey.is_healed(group, seat)) => ServerState::Healing,
        _ => ServerState::Up,
    }
}

fn rebuild(survey: &ClusterSnapshot, chronicle: &Chronicle, plan: &[Move]) -> Rebuild {
    let members = survey.roster.groups.iter().flat_map(|group| &group.members);
    // A seat is taken to hold an even share of its server's bytes.
    let to_move = |step: &Move| {
        let (roster, holder) = (&survey.roster, survey.roster.groups[step.group].member(step.seat).server);
        let seats = roster.groups_of(holder).len() + roster.former_groups_of(holder).len();
        survey.live(holder).map_or(0, |pulse| pulse.report.space.used / seats as u64)
    };
    Rebuild {
        seats_filling: members.filter(|member| !member.formers.is_empty()).count(),
        seats_waiting: plan.len(),
        done_bytes: healed(survey).saturating_sub(chronicle.healed_before),
        remaining_bytes: live(survey)
            .map(ServerHealth::debt)
            .chain(plan.iter().map(to_move))
            .fold(0, u64::saturating_add),
        bytes_per_second: bandwidth(survey).heal_bytes,
    }
}

fn bandwidth(survey: &ClusterSnapshot) -> Bandwidth {
    let sum =
        |rate: fn(&Rates) -> u64| live(survey).map(|pulse| rate(&pulse.rates)).fold(0, u64::saturating_add);
    Bandwidth {
        write_bytes: sum(|rates| rates.write_bytes),
        read_bytes: sum(|rates| rates.read_bytes),
        heal_bytes: sum(|rates| rates.heal_bytes),
    }
}

/// Each server measures over a window of its own. They differ little, so the mean window stands for all.
fn busiest_clients(survey: &ClusterSnapshot) -> Vec<ClientStatus> {
    let (mut totals, mut windows) = (BTreeMap::<&str, Traffic>::new(), Vec::new());
    for (window, clients) in
        live(survey).map(|pulse| &*pulse.clients).filter(|(_, clients)| !clients.is_empty())
    {
        windows.push(*window);
        clients.iter().for_each(|(address, traffic)| *totals.entry(address).or_default() += *traffic);
    }
    let window = windows.iter().sum::<Duration>() / windows.len().max(1) as u32;
    let client = |(address, traffic): (&str, Traffic)| ClientStatus {
        address: address.to_owned(),
        rates: health::rates(&Traffic::default(), &traffic, window),
    };
    let mut clients: Vec<ClientStatus> = totals.into_iter().map(client).collect();
    clients.sort_by_key(|client| Reverse(client.rates.write_bytes.saturating_add(client.rates.read_bytes)));
    clients.truncate(MOST_CLIENTS);
    clients
}

fn healed(survey: &ClusterSnapshot) -> u64 {
    survey.pulses.values().map(|pulse| pulse.healed_bytes).fold(0, u64::saturating_add)
}

fn live(survey: &ClusterSnapshot) -> impl Iterator<Item = &ServerHealth> {
    survey.pulses.keys().filter_map(|&id| survey.live(id))
}
