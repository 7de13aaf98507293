//! Registration, heartbeats and roll calls.
//!
//! A heartbeat's reply is held, so the leader always has a way to reach each server at once: with a new
//! epoch, or to ask for a fresh report. None of this touches Raft, except to register.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use protocol::cluster::{Heartbeat, HeartbeatReply, Register, Registered, SeatReport};
use protocol::meta::{AddressError, Process, RequestId};
use protocol::quorum::MemberState;
use protocol::{At, Group, Seats, ServerId};
use tokio::time::{Instant, sleep_until, timeout};

use super::tables::AdminState;
use super::{Command, Service, Tuning, old_disks, positions};
use crate::NotLeader;
use crate::bootstrap::addresses::check_registration;
use crate::cluster::health::ServerHealth;
use crate::cluster::map::ClusterMap;
use crate::cluster::rollback::restore;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tombstones;
use crate::rollback::history;

/// The longest that a heartbeat's reply is held.
pub const HOLD: Duration = Duration::from_secs(1);

/// How long a roll call waits for a server that seemed to be up.
const ROLL_CALL_WAIT: Duration = Duration::from_millis(1500);

/// What the leader has heard from each server, and said to it.
#[derive(Default)]
pub struct Attendance {
    pub pulses: BTreeMap<ServerId, ServerHealth>,
    /// When each server last said that its disk hangs, unless it has since said otherwise.
    pub hung: BTreeMap<ServerId, Instant>,
    pub starts: BTreeMap<ServerId, super::maintenance::Start>,
    /// The servers that [cannot be reached](super::reachability), and when each last sent a heartbeat all the same.
    unreachable: BTreeMap<ServerId, Instant>,
    exchanges: BTreeMap<ServerId, Exchange>,
    /// Counts roll calls, from a random number, so that an answer to another leader's is not taken for one.
    roll: u64,
}

#[derive(Default)]
struct Exchange {
    /// The latest roll call when the server was last replied to.
    called: u64,
    /// The latest roll call that came before its report was made.
    answered: u64,
    /// The epochs in the last reply. The same news is not rushed out twice, which would spin.
    told: Vec<At>,
}

impl Attendance {
    /// Takes in a report, and says whether it may let a group's next step begin.
    pub fn hear(&mut self, report: Arc<Heartbeat>, now: Instant, tuning: &Tuning) -> bool {
        let exchange = self.exchanges.entry(report.server).or_default();
        // If the last reply was lost, this may be the same report again.
        if report.roll_call == exchange.called {
            exchange.answered = exchange.called;
        }
        self.starts.remove(&report.server);
        if let Some(heard) = self.unreachable.get_mut(&report.server) {
            *heard = now;
            return false;
        }
        if report.disk_hung {
            // Its pulse is left to age, so that it goes down and is replaced exactly as a dead server is.
            if self.hung.insert(report.server, now).is_none() {
                tracing::warn!(server = %report.server, "a storage server's disk hangs");
            }
            return false;
        }
        if self.hung.remove(&report.server).is_some() {
            tracing::info!(server = %report.server, "a storage server's disk answers again");
        }
        let pulse =
            self.pulses.entry(report.server).or_insert_with(|| ServerHealth::new(report.clone(), now));
        let gist = |seat: &SeatReport| (seat.at, seat.is_healed(), seat.is_ready_for_handoff());
        let news = pulse.starting || !pulse.report.seats.iter().map(gist).eq(report.seats.iter().map(gist));
        pulse.update(report, now, tuning);
        news
    }

    /// Takes in the verdict of a probe, and says whether it is news. A server that has fallen silent is simply down.
    pub fn note_probe(&mut self, server: ServerId, is_reachable: bool, now: Instant) -> bool {
        if is_reachable {
            return self.unreachable.remove(&server).is_some();
        }
        self.pulses.get(&server).is_some_and(|pulse| now - pulse.heard < HOLD * 2)
            && self.unreachable.insert(server, now).is_none()
    }

    /// The servers that send heartbeats, but cannot be reached.
    pub fn unreachable(&self) -> Vec<ServerId> {
        self.unreachable.keys().copied().collect()
    }

    /// Forgets the servers that the roster has forgotten.
    pub fn prune(&mut self, roster: &ClusterMap) {
        self.unreachable.retain(|_, heard| heard.elapsed() < HOLD * 5);
        self.pulses.retain(|id, pulse| pulse.starting || roster.servers.contains_key(id));
        self.hung.retain(|id, _| roster.servers.contains_key(id));
        self.starts.retain(|id, _| roster.servers.contains_key(id));
        self.exchanges.retain(|id, _| roster.servers.contains_key(id));
    }

    /// The number of the latest roll call.
    pub fn last_roll(&self) -> u64 {
        self.roll
    }

    fn has_answered(&self, server: ServerId, roll: u64) -> bool {
        self.exchanges.get(&server).is_some_and(|exchange| exchange.answered >= roll)
    }

    /// If it is time to reply with these groups, notes that it is done, and returns the latest roll call.
    fn may_reply(&mut self, server: ServerId, groups: &[Group], overdue: bool) -> Option<u64> {
        let exchange = self.exchanges.entry(server).or_default();
        let news = groups.iter().any(|group| !exchange.told.contains(&group.at()));
        let reply = overdue || news || exchange.answered < self.roll;
        if reply {
            (exchange.called, exchange.told) = (self.roll, groups.iter().map(Group::at).collect());
        }
        reply.then_some(self.roll)
    }
}

impl Service {
    pub(super) async fn register(
        &self,
        id: RequestId,
        request: Register,
    ) -> Result<Result<Option<Registered>, AddressError>, NotLeader> {
        if self.leader.peek(|tables| restore::must_remind(tables, &request))? {
            return Ok(Ok(None));
        }
        let held: Vec<_> = request.shards.iter().map(|at| at.group).collect();
        let Register { server, boot, space, .. } = request;
        if let Err(error) = self.check_address(&request).await? {
            return Ok(Err(error));
        }
        self.introduce(&request).await?;
        let _exclusion = self.end_lease_of_original(&request).await?;
        self.review_doubts()?;
        // The run that has just ended may have reported a position since the floors last rose.
        self.raise_reported_floors().await?;
        let address = request.address.clone();
        tracing::info!(rare = Cue::Registration.text(), %server, address = request.address, "a storage server registers");
        {
            let mut attendance = self.attendance.lock();
            let report = Arc::new(Heartbeat { server, boot, space, ..Heartbeat::default() });
            attendance.note_probe(server, true, Instant::now());
            attendance.hear(report, Instant::now(), &self.tuning);
            attendance.pulses.entry(server).and_modify(|pulse| pulse.starting = true);
        }
        let survey = self.survey()?;
        let settler =
            |group: &Group| (group.id, survey.settler(group, Seats::from_iter(group.seat_of(server))));
        let settlers = survey.roster.groups_of(server).map(settler).collect();
        self.propose(Some(id), Command::Register { request, settlers }).await?;
        self.end_introduction(&address);

        let roster = self.roster()?;
        let held = held.into_iter().filter_map(|id| roster.group(id));
        let groups = roster.groups_of(server).chain(roster.former_groups_of(server)).chain(held);
        let groups =
            BTreeMap::from_iter(groups.map(|group| (group.id, group))).into_values().cloned().collect();
        let stamp = self.leader.peek(history::stamp)?;
        let account = self.leader.peek(|tables| positions::account(tables, server))?;
        Ok(Ok(Some(Registered { groups, stamp, capabilities_off: roster.capabilities_off, account })))
    }

    /// Checks that a server is the only one with its directory and its address, and notes a refusal for `status`.
    async fn check_address(&self, request: &Register) -> Result<Result<(), AddressError>, NotLeader> {
        let (roster, address) = (self.roster()?, &request.address);
        let previous = roster.servers.get(&request.server).map_or(address, |known| &known.address);
        let process = Process { node: request.server, id: request.process };
        let relays = self.survey()?.serving().map(|server| server.address.clone()).collect();
        let checked =
            check_registration(self.leader.host(), self.leader.key(), process, address, previous, relays)
                .await;
        self.chronicle.lock().refused.note(request, &checked);
        Ok(checked)
    }

    pub(crate) async fn heartbeat(&self, report: Heartbeat) -> Result<Option<HeartbeatReply>, NotLeader> {
        let (report, deadline) = (Arc::new(report), Instant::now() + HOLD);
        let mut summons = self.summons.subscribe();
        if !is_current(&*self.roster()?, &report)
            || !self.leader.peek(|tables| history::covers(tables, report.seen))?
        {
            // Only a leader may send a server off to register again.
            self.leader.confirm().await?;
            return Ok(None);
        }
        for &seen in report.peer_stamps.iter().filter(|it| it.era >= self.leader.era()) {
            if !self.leader.peek(|tables| history::covers(tables, seen))? {
                // That begins a new era, and so ends this leadership.
                self.show_stamp(seen).await?;
                return Ok(None);
            }
        }
        if self.attendance.lock().hear(report.clone(), Instant::now(), &self.tuning) {
            self.reconciler_bell.notify_one();
        }
        let arrived_in = self.hear_lease_request(&report);
        self.reports.send_replace(());

        // Tombstones wait for the end of the hold, or every unlink would wake every server. But a joiner needs them.
        let joining = report.seats.iter().any(|seat| seat.standing != MemberState::CaughtUp);
        let behind = self.leader.peek(tombstones::latest)?.0.saturating_sub(report.tombstones.0);
        let mut overdue = behind > if joining { 0 } else { tombstones::PAGE as u64 };
        // A server takes bars and cuts only from the leader whose stamp it has.
        overdue |=
            !self.leader.peek(history::stamp)?.has_leader_of(&report.seen) || !report.peer_stamps.is_empty();
        loop {
            // Before the groups are read, so that a lease never comes without the epochs that it vouches for.
            let (lease, is_lease_due) = self.lease_reply(&report, arrived_in);
            let groups = news_for(&*self.roster()?, &report);
            let server_list = self.server_list_after(report.stored)?;
            let reply = self.attendance.lock().may_reply(
                report.server,
                &groups,
                overdue || is_lease_due || server_list.is_some(),
            );
            if let Some(roll_call) = reply {
                let free = self.reconciler.lock().dispensable(report.server, &report.former_seats);
                let absences = self.reconciler.lock().absences_in(report.seats.iter().map(|it| it.at.group));
                let paused_rebuilds = self.reconciler.lock().paused_rebuilds.clone();
                return Ok(Some(HeartbeatReply {
                    groups,
                    free,
                    paused_rebuilds,
                    absences,
                    dissolved: self.leader.peek(super::code_removal::dissolved)?,
                    roll_call,
                    server_list,
                    lease,
                    capabilities_off: self.roster()?.capabilities_off,
                    accepted: self.leader.peek(|tables| old_disks::accepted(tables, &report))?,
                    inodes: self.leader.peek(crate::namespace::count_files)?,
                    ..self.leader.peek(|tables| tombstones::after(tables, report.tombstones))?
                }));
            }
            tokio::select! { biased;
                () = sleep_until(deadline) => overdue = true,
                _ = summons.changed() => {}
            }
        }
    }

    /// Answers every heartbeat that is held, which brings fresh reports. Returns the number of this roll call.
    pub(super) fn begin_roll_call(&self) -> u64 {
        let roll = {
            let mut attendance = self.attendance.lock();
            attendance.roll =
                1 + if attendance.roll == 0 { self.leader.host().random() / 2 } else { attendance.roll };
            attendance.roll
        };
        self.summons.send_replace(());
        roll
    }

    /// A survey in which every server that is up has reported since this was called.
    pub(super) async fn call_the_roll(&self) -> Result<ClusterSnapshot, NotLeader> {
        let mut reports = self.reports.subscribe();
        let survey = self.survey()?;
        let expected = |&id: &ServerId| {
            !survey.is_gone(id) && !survey.is_displaced(id) && !survey.is_overdue(id, Duration::ZERO)
        };
        let mut absent: Vec<ServerId> = survey.roster.servers.keys().copied().filter(expected).collect();
        let roll = self.begin_roll_call();

        let answers = async {
            while !absent.is_empty() && reports.changed().await.is_ok() {
                let attendance = self.attendance.lock();
                absent.retain(|&server| !attendance.has_answered(server, roll));
            }
        };
        _ = timeout(ROLL_CALL_WAIT, answers).await;
        Ok(ClusterSnapshot { absent, ..self.survey()? })
    }
}

fn is_current(roster: &ClusterMap, report: &Heartbeat) -> bool {
    roster.servers.get(&report.server).is_some_and(|known| {
        known.boot == report.boot && known.duty != AdminState::Gone && !known.is_displaced()
    })
}

/// The groups that a server reports in an old epoch, and those that it has yet to hear that it is in.
fn news_for(roster: &ClusterMap, report: &Heartbeat) -> Vec<Group> {
    let reported = report.seats.iter().map(|seat| seat.at).chain(report.former_seats.iter().copied());
    let known: BTreeMap<_, _> = reported.map(|at| (at.group, at.epoch)).collect();
    let outdated =
        known.iter().filter_map(|(&id, &epoch)| roster.group(id).filter(|group| group.epoch > epoch));
    let unheard_of = roster.groups_of(report.server).filter(|group| !known.contains_key(&group.id));
    outdated.chain(unheard_of).cloned().collect()
}
