//! The leader's side of the cluster module: its memory, its background work, and its requests.
//!
//! One of these lives for each term of leadership. What it remembers can always be heard again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use data::Servers;
use parking_lot::Mutex;
use protocol::ServerId;
use protocol::cluster::{FetchGroups, Request};
use protocol::meta::RequestId;
use protocol::status::awaited_advice;
use protocol::wire::encode;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::admission::Admission;
use super::command::{GroupChange, UNKNOWN_ADDRESS};
use super::heartbeats::Attendance;
use super::tables::{self, AdminState};
use super::{Command, Tuning};
use crate::cluster::map::ClusterMap;
use crate::cluster::reconciler::Reconciler;
use crate::cluster::report::status::Chronicle;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::truncate::delivery;
use crate::silences::Silences;
use crate::{Candidate, Leader, MemberState, NotLeader};

/// The reconciler looks at the cluster at least this often, and when reports change, but not without a rest.
const TICK: Duration = Duration::from_secs(1);
const REST: Duration = Duration::from_millis(100);
/// How often whoever waits for the servers' reports looks at them.
const POLL: Duration = Duration::from_millis(20);

/// Keeps the servers and groups, while this node leads.
pub struct Service {
    pub(super) leader: Leader,
    pub(super) tuning: Tuning,
    pub(super) servers: Servers,
    pub(super) started: Instant,
    silences: Silences<ServerId>,
    roster: Mutex<Arc<ClusterMap>>,
    pub(super) admission: Admission,
    pub(super) attendance: Mutex<Attendance>,
    pub(super) reconciler: Mutex<Reconciler>,
    pub(super) fence_pacer: Mutex<super::epochs::FencePacer>,
    pub(super) loss_dating: Mutex<super::losses::LossDating>,
    pub(super) chronicle: Mutex<Chronicle>,
    /// Wakes the heartbeats that are held: a group has changed, or the roll is called.
    pub(super) summons: watch::Sender<()>,
    /// Sent after each heartbeat arrives.
    pub(super) reports: watch::Sender<()>,
    pub(super) deliveries: Arc<crate::cluster::truncate::agenda::Agenda>,
    pub(super) bars: Mutex<crate::cluster::truncate::bars::Bars>,
    pub(super) server_lists: Mutex<crate::cluster::rollback::server_lists::ServerLists>,
    pub(super) stamp_keepers: super::Panel<data::Contact>,
    /// For each [`super::Doubt`].
    pub(super) is_sure: [AtomicBool; 2],
    /// When this tenure began.
    pub(super) began: tokio::time::Instant,
    /// The turn to wait until it is sure.
    pub(super) doubting: tokio::sync::Mutex<()>,
    /// For each [`super::Quorum`], the turn to wait for one.
    pub(super) testifying: [tokio::sync::Mutex<()>; 4],
    /// Keeps each user's proposals of bars as few as that user's other requests.
    pub(super) raising: crate::fair_queue::FairQueue,
    /// Held by each truncate that must go slowly, because a server is full.
    pub(super) cramped_truncates: tokio::sync::Mutex<()>,
    /// Held while a drain is checked and committed.
    pub(super) draining: tokio::sync::Mutex<()>,
    pub(super) planning_stops: tokio::sync::Mutex<()>,
    pub(super) leases: Mutex<super::serving::Leases>,
    pub(super) round_bell: Notify,
    pub(super) list_bell: Notify,
    pub(super) reconciler_bell: Notify,
}

impl Service {
    /// Takes over as leader. The caller must then drive [`Service::run`].
    pub fn start(leader: Leader, tuning: Tuning) -> Result<Arc<Self>, NotLeader> {
        let options = data::Options { deadline: delivery::ATTEMPT, ..data::Options::default() };
        Ok(Arc::new(Self {
            roster: Mutex::new(Arc::new(leader.peek(ClusterMap::load)?)),
            servers: Servers::new(leader.host(), leader.key().clone().into(), options),
            silences: Silences::of_servers(&leader)?,
            leader,
            tuning,
            started: Instant::now(),
            admission: Admission::default(),
            attendance: Mutex::default(),
            reconciler: Mutex::default(),
            fence_pacer: Mutex::default(),
            loss_dating: Mutex::default(),
            chronicle: Mutex::default(),
            summons: watch::Sender::new(()),
            reports: watch::Sender::new(()),
            deliveries: Arc::default(),
            bars: Mutex::default(),
            server_lists: Mutex::default(),
            stamp_keepers: super::Panel::new(consensus::SharedRounds::one_at_a_time()),
            is_sure: Default::default(),
            began: tokio::time::Instant::now(),
            doubting: Default::default(),
            testifying: Default::default(),
            raising: Default::default(),
            cramped_truncates: Default::default(),
            draining: Default::default(),
            planning_stops: Default::default(),
            leases: Mutex::default(),
            round_bell: Notify::new(),
            list_bell: Notify::new(),
            reconciler_bell: Notify::new(),
        }))
    }

    /// Replaces, moves and delivers, until this node no longer leads.
    pub async fn run(&self) {
        _ = futures::try_join!(
            self.keep_house(),
            self.keep_clock(),
            self.probe_servers(),
            self.keep_silences(),
            self.back_leases(),
            self.keep_peer_list(),
            self.deliver_cuts(),
            self.end_lost_bars(),
            self.keep_floors(),
            self.sweep_notes(),
            self.watch_voters_room()
        );
    }

    /// Answers a request with its encoded reply.
    pub async fn handle(&self, id: RequestId, request: Request) -> Result<Bytes, NotLeader> {
        Ok(match request {
            Request::Register(request) => encode(&self.register(id, request).await?),
            Request::Heartbeat(report) => encode(&self.heartbeat(report).await?),
            Request::RaiseFloors(request) => encode(&self.raise_synced_floors(request).await?),
            Request::SettleFiles(request) => encode(&self.settle_files(request).await?),
            Request::ListSettled(request) => encode(&self.list_settled(request).await?),
            Request::NewEpoch(request) => encode(&self.new_epoch(request).await?),
            Request::FetchGroups(FetchGroups(ids)) => {
                let ids = Vec::from_iter(BTreeSet::from_iter(ids));
                encode(&self.leader.read(|tables| tables::groups(tables, &ids)).await?)
            }
            Request::ReportFaults(report) => {
                self.chronicle.lock().faults.note(report);
                encode(&())
            }
            Request::GetStatus(_) => encode(&self.status().await?),
            Request::Retire(request) => encode(&self.retire(id, request).await?),
            Request::SwitchCapabilities(request) => {
                encode(&self.propose(Some(id), Command::SwitchCapabilities { off: request.off }).await?)
            }
            Request::AddCode(request) => encode(&self.add_codes(&[request.0]).await?),
            Request::RemoveCode(request) => encode(&self.remove_code(id, request.0).await?),
            Request::SetCode(request) => encode(&self.set_code(id, request).await?),
            Request::WantSpareSeats(wish) => {
                encode(&self.propose(Some(id), Command::WantSpareSeats(wish)).await?)
            }
            Request::AcceptLosses(_) => {
                let suspect = self.roster()?.groups.iter().filter(|it| it.suspicion.is_some()).count();
                self.propose(Some(id), Command::AcceptLosses).await?;
                let survey = self.survey()?;
                // A silent server may yet report them.
                let unreported = if survey.silent().next().is_none() { survey.roster.unreported } else { 0 };
                if unreported > 0 {
                    self.propose(None, Command::GiveUpUnreported).await?;
                }
                encode(&(suspect as u32 + unreported))
            }
            Request::Salvage(request) => encode(&self.propose(Some(id), Command::Salvage(request)).await?),
            Request::AcceptDisks(request) => encode(&self.accept_disks(request).await?),
            Request::Starting(request) => encode(&self.hear_start(request)),
            Request::Maintain(request) => encode(&self.maintain(request).await?),
            Request::Remind(request) => encode(&self.remind(request).await?),
            Request::RemindOfFiles(request) => {
                encode(&crate::namespace::learn_notes(&self.leader, request.0).await?)
            }
            Request::GetDeletions(_) => encode(&self.leader.peek(super::tombstones::deletions)?),
            Request::ListGroups(_) => {
                encode(&self.leader.read(crate::cluster::rollback::restore::list_groups).await?)
            }
        })
    }

    /// The storage servers, as possible voters.
    pub fn candidates(&self) -> Vec<Candidate> {
        let Ok(survey) = self.survey() else { return Vec::new() };
        // Stand-ins can all vanish at once, so the service relies on as few of them as a group does.
        let voting = Vec::from_iter(self.leader.voters().into_iter().filter_map(|voter| voter.server));
        let mut stand_ins =
            Vec::from_iter(survey.serving().map(|it| it.id).filter(|&id| survey.is_stand_in(id)));
        stand_ins.sort_by_key(|id| !voting.contains(id));
        let surplus = stand_ins.get(tables::STAND_INS_MAX..).unwrap_or_default();
        let candidate = |server: &tables::Server| {
            let standing = match server.duty {
                _ if self.is_too_full_to_vote(&survey, server.id) => MemberState::Leaving,
                _ if server.is_displaced() || surplus.contains(&server.id) => MemberState::Gone,
                AdminState::Serve if survey.is_up(server.id) => MemberState::Up,
                AdminState::Serve if !survey.is_overdue(server.id, self.tuning.grace) => MemberState::Silent,
                AdminState::Serve if survey.maintenance_left(server.id).is_some() => MemberState::Silent,
                AdminState::Gone => MemberState::Gone,
                _ => MemberState::Leaving,
            };
            Candidate {
                server: server.id,
                address: server.address.clone(),
                // One that is on the move must not lose its vote to the server that has taken its address and its domain.
                domain: match server.address == UNKNOWN_ADDRESS {
                    true => server.id.to_string(),
                    false => server.domain.clone(),
                },
                standing,
            }
        };
        survey.roster.servers.values().map(candidate).collect()
    }

    /// Whether any storage server is sending heartbeats to this leader.
    pub fn has_a_server_up(&self) -> bool {
        self.survey().is_ok_and(|survey| survey.roster.servers.keys().any(|&server| survey.is_up(server)))
    }

    async fn keep_house(&self) -> Result<(), NotLeader> {
        let mut awaited = BTreeSet::new();
        loop {
            let survey = self.survey()?;
            self.attendance.lock().prune(&survey.roster);
            log_awaited(self, &survey, &mut awaited)?;
            let balanced = self.reconciler.lock().plan(&survey).is_empty();
            self.chronicle.lock().record(&survey, balanced);
            self.chronicle.lock().users.count_requests(survey.now, || self.leader.requests_by_user());
            let paused = self.reconciler.lock().paused_rebuilds.clone();
            let commands = self.reconciler.lock().decide(&survey);
            if !self.reconciler.lock().paused_rebuilds.is_subset(&paused) {
                self.begin_roll_call();
            }
            for command in commands {
                narrate(&survey, &command);
                self.propose(None, command).await?;
            }
            self.clear_restarts().await?;
            sleep(REST).await;
            _ = timeout(TICK - REST, self.reconciler_bell.notified()).await;
        }
    }

    /// Commits how far the grace of each server that is down has run. That is not the server's fault if most are silent.
    async fn keep_silences(&self) -> Result<(), NotLeader> {
        loop {
            sleep_until(self.leader.next_second() + self.tuning.patience()).await;
            let survey = self.survey()?;
            let is_missed =
                |id: &ServerId| survey.roster.is_seated(*id) && survey.is_overdue(*id, Duration::ZERO);
            let missed =
                survey.roster.servers.keys().copied().filter(is_missed).filter(|_| self.hears_servers());
            let seconds =
                missed.map(|id| (id, survey.silence(id).min(survey.longest_grace(id)).as_secs())).collect();
            self.silences.commit(|| seconds).await?;
        }
    }

    /// Commits a change, and tells the servers.
    pub(super) async fn propose(&self, id: Option<RequestId>, command: Command) -> Result<(), NotLeader> {
        let summons = self.summons.clone();
        self.leader.propose_then(id, command, move |_| summons.send_replace(())).await.map(drop)
    }

    /// The servers and groups as committed.
    pub(super) fn roster(&self) -> Result<Arc<ClusterMap>, NotLeader> {
        let mut roster = self.roster.lock();
        let known = roster.revision;
        let reload = |tables: &engine::Tables| {
            (tables::revision(tables)? != known).then(|| ClusterMap::load(tables)).transpose()
        };
        if let Some(newer) = self.leader.peek(reload)? {
            *roster = Arc::new(newer);
        }
        Ok(roster.clone())
    }

    pub(super) fn survey(&self) -> Result<ClusterSnapshot, NotLeader> {
        let (roster, pulses) = (self.roster()?, self.attendance.lock().pulses.clone());
        let hung = self.attendance.lock().hung.clone();
        let (starts, time) = (self.attendance.lock().starts.clone(), self.leader.now());
        let (tuning, started, now) = (self.tuning.clone(), self.started, Instant::now());
        Ok(ClusterSnapshot {
            roster,
            pulses,
            absent: Vec::new(),
            unreachable: self.attendance.lock().unreachable(),
            earlier_silences: self.silences.inherited().clone(),
            hung,
            starts,
            refuses_force: false,
            tuning,
            started,
            now,
            time,
        })
    }

    /// The first survey that will do.
    pub(super) async fn await_survey(
        &self,
        will_do: impl Fn(&ClusterSnapshot) -> bool,
    ) -> Result<ClusterSnapshot, NotLeader> {
        loop {
            let survey = self.survey()?;
            if will_do(&survey) {
                return Ok(survey);
            }
            sleep(POLL).await;
        }
    }
}

/// Logs each server that has come to be awaited, or has ceased to be.
fn log_awaited(
    service: &Service,
    survey: &ClusterSnapshot,
    logged: &mut BTreeSet<ServerId>,
) -> Result<(), NotLeader> {
    let awaited = crate::cluster::reconciler::awaited(survey);
    for server in awaited.difference(logged).filter_map(|id| survey.roster.servers.get(id)) {
        let force = service.for_advice(service.survey()?)?.force();
        tracing::warn!("{}", awaited_advice(server.id, &server.address, force));
    }
    logged.difference(&awaited).for_each(|server| tracing::info!(%server, "a server is no longer awaited"));
    *logged = awaited;
    Ok(())
}

fn narrate(survey: &ClusterSnapshot, command: &Command) {
    match command {
        Command::Grow { first, groups } => {
            tracing::info!(%first, count = groups.len(), "making groups for new servers")
        }
        Command::Amend(amendments) => {
            amendments.iter().for_each(|amendment| narrate_amendment(survey, amendment))
        }
        _ => {}
    }
}

fn narrate_amendment(survey: &ClusterSnapshot, GroupChange { at, released, successors, .. }: &GroupChange) {
    let Some(group) = survey.roster.group(at.group) else { return };
    for seat in released.iter() {
        tracing::debug!(rare = Cue::FormersReleased.text(), group = %group.id, epoch = %at.epoch.next(), %seat);
    }
    for &(seat, to) in successors {
        let from = group.member(seat).server;
        if survey.roster.lost_seats.get(&(group.id, to)) == Some(&seat) {
            tracing::info!(rare = Cue::SeatGivenBack.text(), group = %group.id, epoch = %at.epoch.next(), %seat, %from, %to, "giving a seat back");
        } else if survey.is_up(from) {
            tracing::info!(rare = Cue::Move.text(), group = %group.id, epoch = %at.epoch.next(), %seat, %from, %to, "moving a seat");
        } else {
            tracing::warn!(rare = Cue::Replace.text(), group = %group.id, epoch = %at.epoch.next(), %seat, %from, %to, "rebuilding a seat");
        }
    }
}
