//! Servers that are down for a known reason: a planned stop, or a start that takes long. They are not replaced meanwhile.
//!
//! Both only put a rebuild off, so no answer depends on them, nor on the wall clock by which a planned stop ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::cluster::{Maintain, MaintenanceError, Starting};
use protocol::quorum::Tally;
use protocol::{ProcessId, ServerId, Timestamp};
use tokio::time::Instant;

use super::snapshot::ClusterSnapshot;
use super::{Command, Service};
use crate::NotLeader;

/// By server: when its planned stop ends. It is replicated, so that it outlasts a stop of the whole cluster.
const PLANNED_STOPS: Table<u64, Timestamp> = Table::new(37);

/// A server has this long to register after its last [`Starting`].
const REGISTRATION_WAIT: Duration = Duration::from_secs(10);
/// A start is waited for during this many graces.
const GRACES_OF_STARTING: u32 = 10;

pub fn load(tables: &Tables) -> Result<BTreeMap<ServerId, Timestamp>, Error> {
    tables.range(PLANNED_STOPS, ..).map(|row| row.map(|(server, end)| (ServerId(server), end))).collect()
}

pub fn set(tables: &mut Tables, server: ServerId, end: Option<Timestamp>) {
    match end {
        Some(end) => tables.put(PLANNED_STOPS, &server.0, &end),
        None => tables.delete(PLANNED_STOPS, &server.0),
    }
}

/// The first process that has said [`Starting`] since its server's last heartbeat.
#[derive(Clone, Copy)]
pub struct Start {
    process: ProcessId,
    began: Instant,
    heard: Instant,
}

pub fn note_start(
    starts: &mut BTreeMap<ServerId, Start>,
    Starting { server, process }: Starting,
    now: Instant,
) {
    let start = starts.entry(server).or_insert(Start { process, began: now, heard: now });
    if start.process == process {
        start.heard = now;
    }
}

impl ClusterSnapshot {
    /// How much is left of a server's planned stop.
    pub fn maintenance_left(&self, server: ServerId) -> Option<Duration> {
        Some(Duration::from_nanos(self.roster.planned_stops.get(&server)?.0.checked_sub(self.time.0)?))
    }

    /// Whether a server is down, and has said that it is about to register.
    pub fn is_starting(&self, server: ServerId) -> bool {
        let is_fresh = |start: &Start| {
            self.now - start.heard <= REGISTRATION_WAIT
                && self.now - start.began <= self.tuning.grace * GRACES_OF_STARTING
        };
        self.starts.get(&server).is_some_and(is_fresh) && !self.is_up(server)
    }
}

/// Refuses to let `stopping` go if calls would then wait. Servers in maintenance count as down, since they may be at any moment.
pub fn check(
    survey: &ClusterSnapshot,
    stopping: &BTreeSet<ServerId>,
    voters: &[Option<ServerId>],
) -> Result<(), MaintenanceError> {
    let stays = |server| {
        survey.is_up(server) && !stopping.contains(&server) && survey.maintenance_left(server).is_none()
    };
    let mut added = stopping.iter().filter(|&&server| survey.maintenance_left(server).is_none()).peekable();
    let is_only_extended = added.peek().is_none();
    for group in added.flat_map(|&server| survey.roster.groups_of(server)) {
        let standing = |seat| survey.standing(group, seat).filter(|_| stays(group.member(seat).server));
        if !group
            .code
            .seats()
            .filter_map(|seat| Some((seat, standing(seat)?)))
            .collect::<Tally>()
            .completes_write(group.code)
        {
            let missing = group.code.seats().filter(|&seat| standing(seat).is_none());
            let missing = missing.map(|seat| group.member(seat).address.clone()).collect();
            return Err(MaintenanceError::WouldStopWrites { group: group.id, missing });
        }
    }
    let (left, all) = (voters.iter().filter(|voter| voter.is_none_or(stays)).count(), voters.len());
    if left * 2 <= all && !is_only_extended {
        return Err(MaintenanceError::WouldStopVoters { left, all });
    }
    let witnesses = &survey.roster.witness_addresses;
    let staying = survey.roster.servers.values().filter(|it| stays(it.id) && witnesses.contains(&it.address));
    let (left, all) = (staying.count(), witnesses.len());
    if left * 2 < all && !is_only_extended {
        return Err(MaintenanceError::WouldStopLeases { left, all });
    }
    Ok(())
}

impl Service {
    pub(super) async fn maintain(
        &self,
        Maintain { servers, length }: Maintain,
    ) -> Result<Result<(), MaintenanceError>, NotLeader> {
        // Two stops that were checked at the same time could each count on the other's servers.
        let _turn = self.planning_stops.lock().await;
        let survey = self.call_the_roll().await?;
        let (known, is_all) = (&survey.roster.servers, servers.is_none());
        let servers = servers.map_or_else(|| known.keys().copied().collect(), BTreeSet::from_iter);
        if let Some(&stranger) = servers.iter().find(|server| !known.contains_key(server)) {
            return Ok(Err(MaintenanceError::Unknown(stranger)));
        }
        let nanos = u64::try_from(length.as_nanos()).unwrap_or(u64::MAX);
        let end = (nanos > 0).then(|| Timestamp(survey.time.0.saturating_add(nanos)));
        let voters = Vec::from_iter(self.leader.voters().into_iter().map(|voter| voter.server));
        if end.is_some()
            && !is_all
            && let Err(objection) = check(&survey, &servers, &voters)
        {
            return Ok(Err(objection));
        }
        tracing::info!(?servers, ?length, "an administrator plans a stop");
        self.propose(None, Command::PlanStop(servers, end)).await.map(Ok)
    }

    pub(super) fn hear_start(&self, request: Starting) {
        note_start(&mut self.attendance.lock().starts, request, Instant::now());
        self.reconciler_bell.notify_one();
    }
}
