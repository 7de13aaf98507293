//! `server drain` and `server remove`: the checks that come first. The reconciler does the work.
//!
//! An objection is committed just as a new duty is. A retry is checked against a cluster that its first attempt
//! may have changed, so only the log can say which answer came first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use protocol::cluster::{DrainError, Retire, Retirement, SeatReport};
use protocol::meta::{MIN_DOMAINS, RequestId};
use protocol::quorum::{MemberState, fence_quorum};
use protocol::{At, Group, GroupId, Seat, ServerId};
use tokio::time::{Instant, sleep};

use super::placement::{self, Appetite, Move};
use super::suspicion::may_hide_a_loss;
use super::tables::{AdminState, Server};
use super::{Command, Service};
use crate::NotLeader;
use crate::cluster::rollback::restore;
use crate::cluster::snapshot::ClusterSnapshot;

/// How long members that are up get to show that they can do without a server, before its removal is refused.
const PROOF_WAIT: Duration = Duration::from_secs(6);
const PROOF_POLL: Duration = Duration::from_millis(200);

impl Service {
    pub(super) async fn retire(
        &self,
        id: RequestId,
        request: Retire,
    ) -> Result<Result<(), DrainError>, NotLeader> {
        // Otherwise two drains could each count on the same room.
        let _turn = if request.how == Retirement::Drain { Some(self.draining.lock().await) } else { None };
        let mut survey = self.call_the_roll().await?;
        let server = request.server;
        let is_removal = !matches!(request.how, Retirement::Drain | Retirement::Cancel)
            && survey.roster.servers.contains_key(&server)
            && !survey.is_up(server);
        // One that lacks the cluster key can serve nobody.
        let may_be_serving = is_removal && !self.outsiders()?.contains(&server);
        let mut consent = if may_be_serving { self.check_turnout(&survey)?.map(|()| None) } else { Ok(None) };
        if may_be_serving && request.how != Retirement::ForceTrustingClocks && consent.is_ok() {
            consent = super::freezes::check_old_leader(&survey, &self.outsiders()?).and(consent);
        }
        let mut ended = Vec::new();
        if is_removal && consent.is_ok() {
            ended = self.end_epochs_of(&survey, server).await?;
            if request.how == Retirement::Remove && !ended.is_empty() {
                survey = self.await_proof(survey, server).await?;
            } else if request.how != Retirement::Remove {
                if may_be_serving {
                    consent = self.end_lease(&survey, server).await?.map(Some);
                }
                let before = std::mem::replace(&mut survey, self.call_the_roll().await?);
                if may_be_serving {
                    // One that has restarted since may have gone over to the old voters while they still had their half.
                    let has_stayed =
                        |it: &&Server| survey.is_up(it.id) && survey.roster.is_latest_run(it.id, it.boot);
                    let gone = before.roster.servers.values().filter(|it| !has_stayed(it)).map(|it| it.id);
                    let absent = gone.chain(before.absent.iter().copied()).collect();
                    consent = self.check_turnout(&ClusterSnapshot { absent, ..before })?.and(consent);
                }
            }
        }
        // The exclusion is held until the removal is committed.
        let mut command =
            consent.as_ref().map_err(Clone::clone).and_then(|_exclusion| decide(&survey, &request));
        if let (Ok(Command::Force(_, needy)), Retirement::Force) = (&command, request.how) {
            let ended = ended.into_iter().filter(|at| needy.contains(&at.group));
            command = self.check_freezes(&survey, ended)?.and(command);
        }
        match &command {
            Ok(command) => tracing::info!(?command, "an administrator gives a server a new duty"),
            Err(objection) => tracing::info!(server = %request.server, %objection, "a server keeps its duty"),
        }
        if let Ok(Command::Force(leaver, needy)) = &command {
            let groups = needy.iter().filter_map(|&id| survey.roster.group(id));
            let suspect =
                Vec::from_iter(groups.filter(|it| may_hide_a_loss(&survey, it, *leaver)).map(|it| it.id));
            if !suspect.is_empty() {
                crate::namespace::disown_old_ids(&self.leader).await?;
                self.leader.propose(None, Command::Suspect(suspect)).await?;
            }
        }
        let objection = self.leader.propose(Some(id), command.unwrap_or_else(Command::Object)).await?;
        self.renew_server_list()?;
        self.reconciler_bell.notify_one();
        Ok(objection.map_or(Ok(()), Err))
    }

    /// Ends the epochs of a server's groups, so that the other members decide every write that it may have taken part
    /// in. Returns those epochs.
    async fn end_epochs_of(&self, survey: &ClusterSnapshot, leaver: ServerId) -> Result<Vec<At>, NotLeader> {
        let amendments: Vec<_> =
            groups_naming(survey, leaver).map(|group| survey.amendment(group, Vec::new())).collect();
        let ended = Vec::from_iter(amendments.iter().map(|amendment| amendment.at));
        if !ended.is_empty() {
            self.propose(None, Command::Amend(amendments)).await?;
        }
        Ok(ended)
    }

    /// Returns a survey of later epochs, once that shows the server to be needless or has had time to.
    async fn await_proof(
        &self,
        before: ClusterSnapshot,
        leaver: ServerId,
    ) -> Result<ClusterSnapshot, NotLeader> {
        let deadline = Instant::now() + PROOF_WAIT;
        loop {
            // A server that has missed the roll call is down until it is heard again.
            let mut survey = self.survey()?;
            let is_still_silent = |&id: &ServerId| survey.silence(id) >= survey.now - before.now;
            survey.absent = before.absent.iter().copied().filter(is_still_silent).collect();
            if check_needless(&survey, leaver).is_ok() {
                let first = self.attendance.lock().last_roll() + 1;
                let later = self.call_the_roll().await?;
                survey = confirmed(&survey, later, first..=self.attendance.lock().last_roll());
            }
            if check_needless(&survey, leaver).is_ok() || survey.now >= deadline {
                return Ok(survey);
            }
            self.summons.send_replace(());
            sleep(PROOF_POLL).await;
        }
    }
}

/// A survey less what its reports did not say in `earlier` too. The `rolls` are the roll calls since then.
///
/// A member may report that it lacks nothing, and then hear of a write, and its peer then report that it has told it
/// everything. So the member's word counts only if it follows the peer's. The report that arrived last need not
/// be the one that was made last, so it must itself answer one of those calls.
pub fn confirmed(
    earlier: &ClusterSnapshot,
    mut later: ClusterSnapshot,
    rolls: RangeInclusive<u64>,
) -> ClusterSnapshot {
    for (&server, pulse) in &mut later.pulses {
        let is_fresh = rolls.contains(&pulse.report.roll_call);
        for report in &mut Arc::make_mut(&mut pulse.report).seats {
            let before = earlier.live(server).and_then(|pulse| pulse.seat(report.at.group));
            match before.filter(|before| is_fresh && before.at == report.at && is_witness(before)) {
                Some(before) => before.uninformed.iter().for_each(|seat| report.uninformed.insert(seat)),
                None => report.has_marked_earlier = false,
            }
        }
    }
    later
}

fn is_witness(report: &SeatReport) -> bool {
    report.standing == MemberState::CaughtUp && !report.fenced && report.has_marked_earlier
}

/// The command for a request, unless that would lose data or could never finish.
pub fn decide(survey: &ClusterSnapshot, request: &Retire) -> Result<Command, DrainError> {
    let server = survey.roster.servers.get(&request.server).ok_or(DrainError::Unknown)?;
    let duty = match (request.how, survey.is_up(server.id)) {
        (Retirement::Cancel | Retirement::Drain, false) => return Err(DrainError::Down),
        (Retirement::Remove | Retirement::Force | Retirement::ForceTrustingClocks, true) => {
            return Err(DrainError::Running);
        }
        (Retirement::Cancel, true) => return Ok(Command::Assign(server.id, AdminState::Serve)),
        (Retirement::Force | Retirement::ForceTrustingClocks, false) => {
            let needy = groups_naming(survey, server.id).filter(|it| {
                shortfall(survey, it, server.id).is_some() && has_survivor(survey, it, server.id)
            });
            return Ok(Command::Force(server.id, needy.map(|group| group.id).collect()));
        }
        (Retirement::Drain, true) => AdminState::Drain,
        (Retirement::Remove, false) => AdminState::Gone,
    };
    // Even on a repeat, because the answer tells the operator that the disk can be thrown away.
    if duty == AdminState::Gone {
        check_needless(survey, server.id)?;
    }
    if duty != server.duty {
        for group in survey.roster.groups_of(server.id) {
            if duty == AdminState::Drain {
                check_sources(survey, group, server.id)?;
            }
            check_spare(survey, group, server)?;
        }
        if let Some(group) = needs_as_spare(survey, server).filter(|_| duty == AdminState::Drain) {
            return Err(DrainError::NoSpare { group: group.id, width: group.code.n() });
        }
        check_room(survey, server.id)?;
        if duty == AdminState::Drain {
            check_successors_room(survey, server.id)?;
        }
        let others =
            survey.roster.servers.values().filter(|it| it.id != server.id && it.duty == AdminState::Serve);
        if duty == AdminState::Drain && others.filter(|it| !it.is_displaced()).count() < MIN_DOMAINS {
            return Err(DrainError::TooFewVoters);
        }
    }
    Ok(Command::Assign(server.id, duty))
}

/// The command that `status` may advise for a server that is down: one that would be accepted now.
pub fn advice(survey: &ClusterSnapshot, server: ServerId) -> String {
    match decide(survey, &Retire { server, how: Retirement::Remove }) {
        Ok(_)
            if !survey.refuses_force
                && super::freezes::check_old_leader(survey, &BTreeSet::new()).is_ok() =>
        {
            format!("`stripeline server remove {server}`")
        }
        _ => survey.force().command(Some(server)),
    }
}

fn groups_naming(survey: &ClusterSnapshot, server: ServerId) -> impl Iterator<Item = &Group> {
    survey.roster.groups_of(server).chain(survey.roster.former_groups_of(server))
}

/// Whether a group may have another member to go on from. If not, force would gain nothing, and would keep the group
/// from going on with the leaver, should that return.
fn has_survivor(survey: &ClusterSnapshot, group: &Group, leaver: ServerId) -> bool {
    group.code.seats().any(|seat| {
        let member = group.member(seat);
        let is_empty = survey.report(group, seat).is_some_and(|report| report.standing <= MemberState::Blank);
        let is_out = member.server == leaver || member.forced || survey.is_gone(member.server);
        !is_out && !is_empty || member.formers.iter().any(|it| it.server != leaver && !it.is_lost())
    })
}

/// After a restore, the leaver may have a seat that the service has yet to hear of.
fn check_groups_known(survey: &ClusterSnapshot) -> Result<(), DrainError> {
    let roster = &survey.roster;
    let unconfirmed =
        Vec::from_iter(roster.groups.iter().filter(|it| !restore::is_confirmed(it, roster.era)));
    let groups = unconfirmed.len() + roster.unreported as usize;
    if groups == 0 {
        return Ok(());
    }
    let unreported = || (0..).map(GroupId).find(|&id| roster.group(id).is_none());
    let group = unconfirmed.first().map(|group| group.id).or_else(unreported).unwrap_or_default();
    let needed = roster.charter.map_or(1, |charter| charter.code.losses());
    Err(DrainError::MayHoldLastCopy { groups, undecodable: 0, group, sound: 0, needed })
}

/// Whether the other servers have shown that they have every write that this one may have acknowledged.
pub fn check_needless(survey: &ClusterSnapshot, leaver: ServerId) -> Result<(), DrainError> {
    let needy = groups_naming(survey, leaver).filter_map(|it| Some((it, shortfall(survey, it, leaver)?)));
    let needy: Vec<_> = needy.collect();
    let Some(&(group, (sound, needed))) = needy.first() else { return check_groups_known(survey) };
    let is_undecodable = |group: &Group| {
        // A replacement has the headers long before it has the fragments.
        let has_shard = |&seat: &Seat| {
            let is_filled = |report: &SeatReport| group.member(seat).formers.is_empty() || report.wanted == 0;
            survey.report(group, seat).is_some_and(|it| it.standing >= MemberState::Joining && is_filled(it))
        };
        group.code.seats().filter(has_shard).count() < group.code.decodable_from()
    };
    let undecodable = needy.iter().filter(|(group, _)| is_undecodable(group)).count();
    Err(DrainError::MayHoldLastCopy { groups: needy.len(), undecodable, group: group.id, sound, needed })
}

/// How many members vouch that a group can do without a server, and how many it takes, if they are too few.
///
/// A *witness* has caught up, and has marked every write of an earlier epoch that it knows of. Any m of them know of
/// every acknowledged write between them. If k of those have all their fragments, and have heard all that the other
/// witnesses have to tell, then each such write can be decoded from those k.
///
/// With s spare seats it takes k + s, because s may be excused from any record. One that has volunteered for a record is among those s.
fn shortfall(survey: &ClusterSnapshot, group: &Group, leaver: ServerId) -> Option<(usize, usize)> {
    let is_witness = |report: &&SeatReport| report.at == group.at() && is_witness(report);
    let others = group.code.seats().filter(|&seat| group.member(seat).server != leaver);
    let witnesses: Vec<_> =
        others.filter_map(|seat| Some((seat, survey.report(group, seat).filter(is_witness)?))).collect();
    let is_whole = |&&(seat, report): &&(Seat, &SeatReport)| {
        report.wanted == report.volunteered
            && witnesses.iter().all(|(_, other)| !other.uninformed.contains(seat))
    };
    let whole = witnesses.iter().filter(is_whole).count();
    [(witnesses.len(), group.code.m()), (whole, group.code.decodable_from())]
        .into_iter()
        .find(|(have, need)| have < need)
}

fn check_sources(survey: &ClusterSnapshot, group: &Group, leaver: ServerId) -> Result<(), DrainError> {
    let others = group.code.seats().filter(|&seat| group.member(seat).server != leaver);
    let sound = others.filter(|&seat| survey.standing(group, seat) == Some(MemberState::CaughtUp)).count();
    let needed = fence_quorum(group.code) + group.code.spares();
    if sound < needed { Err(DrainError::WouldLoseData { group: group.id, sound, needed }) } else { Ok(()) }
}

/// Servers that are being drained count for nothing, or two drains could each rely on the same spare.
fn check_spare(survey: &ClusterSnapshot, group: &Group, leaver: &Server) -> Result<(), DrainError> {
    let staying = survey.serving().filter(|server| server.id != leaver.id);
    let domains: BTreeSet<&String> = staying.map(|server| &server.domain).collect();
    let others = group.members.iter().filter_map(|member| survey.roster.servers.get(&member.server));
    let kept: BTreeSet<&String> = others
        .filter(|other| other.id != leaver.id && other.duty == AdminState::Serve)
        .map(|server| &server.domain)
        .collect();
    let width = group.code.n();
    if domains.union(&kept).count() < width {
        Err(DrainError::NoSpare { group: group.id, width })
    } else {
        Ok(())
    }
}

/// A group with a member that is down, and too few failure domains to rebuild it in unless this server takes a seat.
pub fn needs_as_spare<'a>(survey: &'a ClusterSnapshot, spare: &Server) -> Option<&'a Group> {
    let others = survey.serving().filter(|server| server.id != spare.id);
    let domains: BTreeSet<&String> = others.map(|server| &server.domain).collect();
    let needs_it = |group: &&Group| {
        let up = group.members.iter().filter(|member| !member.forced && survey.is_up(member.server));
        let kept = Vec::from_iter(up.map(|member| &survey.roster.servers[&member.server].domain));
        let usable = domains.len() + kept.iter().filter(|it| !domains.contains(*it)).count();
        kept.len() < group.code.n()
            && usable < group.code.n()
            && !kept.contains(&&spare.domain)
            && group.seat_of(spare.id).is_none()
    };
    survey.roster.groups.iter().find(needs_it).filter(|_| !domains.contains(&spare.domain))
}

/// Room in total is not enough: a server takes one seat of a group at most, and other drains may count on the same room. So this
/// plans all the drains, and judges each server that would get a seat.
fn check_successors_room(survey: &ClusterSnapshot, leaver: ServerId) -> Result<(), DrainError> {
    let (roster, mut sites) = (&survey.roster, survey.sites());
    sites.iter_mut().filter(|site| site.id == leaver).for_each(|site| site.appetite = Appetite::Nothing);
    let (mut gains, mut needed) = (BTreeMap::<ServerId, i128>::new(), 0_u64);
    for (&code, indexes) in roster.by_code.iter().filter(|_| roster.is_seated(leaver)) {
        let mut seatings = survey.seatings(code);
        for Move { group, seat, to } in placement::rebalance(code, &sites, &seatings) {
            let bytes = survey.seat_bytes(&roster.groups[indexes[group]]);
            let from = std::mem::replace(&mut seatings[group].members[seat.index()], to);
            *gains.entry(from).or_default() -= i128::from(bytes);
            *gains.entry(to).or_default() += i128::from(bytes);
            needed = needed.saturating_add(if from == leaver { bytes } else { 0 });
        }
    }
    let lack = |(server, gain)| {
        let gain = u64::try_from(gain).ok()?;
        let space = survey.live(server)?.report.space;
        Some(space.lack_to_rebuild(gain.saturating_add(survey.bytes_to_heal(server))).min(gain))
    };
    match gains.into_iter().filter_map(lack).fold(0, u64::saturating_add) {
        0 => Ok(()),
        lack => Err(DrainError::NoRoom { needed, room: needed.saturating_sub(lack) }),
    }
}

fn check_room(survey: &ClusterSnapshot, leaver: ServerId) -> Result<(), DrainError> {
    let space = |id| survey.pulses.get(&id).map(|pulse| pulse.report.space);
    let needed = space(leaver).filter(|_| survey.roster.is_seated(leaver)).map_or(0, |space| space.used);
    let others = survey.serving().filter(|server| server.id != leaver).filter_map(|server| space(server.id));
    let room = others.map(|space| space.free).fold(0, u64::saturating_add);
    if needed > room { Err(DrainError::NoRoom { needed, room }) } else { Ok(()) }
}
