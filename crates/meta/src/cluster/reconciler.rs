//! Decides how groups change: Replace, Move and growth. It only reads a survey, and proposes commands.
//!
//! Invariants:
//! - A seat changes hands only while the members that stay can unfence the newcomer and tell it of every
//!   complete record. With more servers down than that, waiting is the only thing that can help.
//! - A Move starts only when all the group's other seats are whole. Fragments that guests have withheld do not hold
//!   up a server that must leave, because a hostile guest can keep withholding more. Nor do those that a member has no
//!   room for, because only a Move can give it room.
//! - A former is let go only when its successor has all that it had, or is down and no other seat needs the former, or
//!   the former [gets the seat back](super::returns).
//! - A shard is freed only when its group is whole, or lacks a server or the room to become so and can do without it.
//! - A replacement is seated only where there is room for it, unless writes wait for one. So is the successor of a
//!   server that is being drained.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use layout::{Code, GroupId, Seat};
use protocol::cluster::SeatReport;
use protocol::placing::Absence;
use protocol::quorum::{MemberState, Tally, fence_quorum, has_core_majority, is_quorum, lifts_fence};
use protocol::{At, Group, Member, Seats, ServerId};
use tokio::time::Instant;

use super::command::{Command, GroupChange};
use super::graces::Grace;
use super::placement::{self, Appetite, Move, Site};
use super::tables::{AdminState, STAND_INS_MAX, Server};
use super::{deserted, founding, returns, short_groups};
use crate::cluster::rollback::restore;
use crate::cluster::snapshot::ClusterSnapshot;

/// Servers tend to be started in batches. Placing them together moves less data than placing each.
const ARRIVAL_PAUSE: Duration = Duration::from_secs(3);
/// A server that has had to give a seat back gets none to even out the load for this long, because the plan would send it the same.
const OVERFLOW_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Reconciler {
    /// The last rebalancing plan, and the revision and sites that it was made for.
    plan: (u64, Vec<Site>, Vec<Move>),
    /// The seats that were to be given back then. The plan begins with those.
    planned_returns: Vec<Move>,
    /// See [`returns::needless_rebuilds`].
    pub paused_rebuilds: BTreeSet<(GroupId, Seat)>,
    absences: BTreeMap<GroupId, Absence>,
    /// When a reader last said that it was blocked in each group.
    blocked: BTreeMap<GroupId, Instant>,
    /// When each server last had [more seats than it can hold](returns::overflows), and so had to give one of each group back.
    overflowed: BTreeMap<(ServerId, GroupId), Instant>,
    /// The groups that can do without the shards of servers that they no longer name.
    self_sufficient: BTreeSet<At>,
    /// The shards that are kept all the same, because their servers may get their seats back.
    kept: BTreeSet<(GroupId, ServerId)>,
}

/// What is to become of the seats whose members are given up on. Groups are named by their indexes in the roster.
struct Replacements {
    filled: BTreeMap<usize, Vec<(Seat, ServerId)>>,
    /// The seats of the groups that get no successor at all.
    unfilled: Vec<(usize, Seat)>,
}

impl Reconciler {
    pub fn note_blocked(&mut self, group: GroupId, now: Instant) {
        self.blocked.insert(group, now);
    }

    /// The absent members of these groups.
    pub fn absences_in(&self, groups: impl Iterator<Item = GroupId>) -> BTreeMap<GroupId, Absence> {
        groups.filter_map(|group| Some((group, *self.absences.get(&group)?))).collect()
    }

    /// Those of a server's left-over shards that it may free, unless their groups still name it.
    pub fn dispensable(&self, server: ServerId, shards: &[At]) -> Vec<At> {
        let is_dispensable =
            |at: &At| self.self_sufficient.contains(at) && !self.kept.contains(&(at.group, server));
        shards.iter().copied().filter(is_dispensable).collect()
    }

    /// What should be proposed now. At most one amendment names each group.
    pub fn decide(&mut self, survey: &ClusterSnapshot) -> Vec<Command> {
        self.blocked.retain(|_, &mut when| survey.now - when <= survey.tuning.short_grace());
        let overflows =
            returns::overflows(survey, |server, group| self.overflowed.contains_key(&(server, group)));
        self.overflowed.retain(|_, &mut when| survey.now - when <= OVERFLOW_PAUSE);
        let group_of = |step: Move| survey.roster.groups[step.group].id;
        self.overflowed.extend(overflows.iter().map(|&(taker, step)| ((taker, group_of(step)), survey.now)));
        let mut amendments = BTreeMap::new();
        let mut commands = Vec::from_iter(restore::confirmations(survey));
        commands.extend(deserted::update(&survey.roster));
        commands.extend(short_groups::update(survey));

        if survey.serving().all(|server| survey.is_steady(server.id, ARRIVAL_PAUSE)) {
            let codes = survey.roster.charter.map(|charter| charter.codes()).unwrap_or_default();
            match founding::more_spare_seats(survey)
                .or_else(|| founding::growth(survey, &codes).ok().flatten())
            {
                Some(growth) => commands.push(growth),
                None => amendments.extend(self.moves(survey)),
            }
        }
        amendments.extend(
            survey.roster.groups.iter().filter_map(|group| Some((group.id, release(survey, group)?))),
        );
        let returning = returns::pending(survey);
        self.paused_rebuilds = returns::needless_rebuilds(survey, &returning);
        self.absences = survey.absences(|group| can_replace(survey, group, survey.tuning.short_grace()));
        let ways_back = returning.iter().chain(overflows.iter().map(|(_, step)| step));
        let steady = ways_back.filter(|step| survey.is_steady(step.to, ARRIVAL_PAUSE));
        amendments
            .extend(steady.filter_map(|&step| returns::give_back(survey, step)).map(|it| (it.at.group, it)));
        let Replacements { filled, unfilled } = self.replacements(survey);
        let roster = &survey.roster;
        let is_self_sufficient = |&(index, group): &(usize, &Group)| {
            let needs_a_spare = unfilled.iter().any(|&(other, _)| other == index);
            let (whole, others): (Vec<_>, Vec<_>) =
                group.code.seats().partition(|&seat| lacks_no_fragment(survey, group, seat));
            whole.len() >= group.code.decodable_from()
                && (needs_a_spare || others.into_iter().all(|seat| lacks_only_room(survey, group, seat)))
        };
        self.self_sufficient =
            roster.groups.iter().enumerate().filter(is_self_sufficient).map(|(_, it)| it.at()).collect();
        // A server that is down may report its shards before the next decision. One that is the only spare must take another seat.
        let absent = roster.lost_seats.keys().copied().filter(|&(_, owner)| !survey.is_up(owner));
        let unneeded = returning.iter().filter(|step| unfilled.iter().all(|&(group, _)| group != step.group));
        self.kept = absent.chain(unneeded.map(|step| (roster.groups[step.group].id, step.to))).collect();
        let unbarred =
            unfilled.iter().filter_map(|&(group, seat)| unbar(survey, &roster.groups[group], seat));
        let replaced =
            filled.into_iter().map(|(group, seats)| survey.amendment(&roster.groups[group], seats));
        amendments.extend(unbarred.chain(replaced).map(|amendment| (amendment.at.group, amendment)));
        amendments
            .retain(|&id, _| roster.group(id).is_some_and(|group| restore::is_confirmed(group, roster.era)));
        if !amendments.is_empty() {
            commands.push(Command::Amend(amendments.into_values().collect()));
        }

        let ids = survey.roster.servers.keys().copied();
        let forgotten: Vec<_> = ids.filter(|&id| survey.is_gone(id) && !survey.roster.needs(id)).collect();
        // After a restore, a late server would tell of a forgotten one again, and the groups would wait for it anew.
        if !forgotten.is_empty() && survey.unconfirmed_groups().next().is_none() {
            commands.push(Command::Forget(forgotten));
        }
        commands
    }

    /// The moves that would balance the cluster. There are none while a member is down: it may return.
    ///
    /// A move that only evens out the load is left out while its taker has no room for the seat, which it could never fill.
    /// So are the group's later moves that it would have made way for.
    pub fn plan(&mut self, survey: &ClusterSnapshot) -> Vec<Move> {
        if !survey.all_members_up() {
            return Vec::new();
        }
        let (revision, sites, returning) = (survey.roster.revision, survey.sites(), returns::pending(survey));
        if (revision, &sites, &returning) != (self.plan.0, &self.plan.1, &self.planned_returns) {
            let mut moves = returning.clone();
            for (&code, indexes) in &survey.roster.by_code {
                let mut seatings = survey.seatings(code);
                for step in &returning {
                    if let Ok(index) = indexes.binary_search(&step.group) {
                        seatings[index].members[step.seat.index()] = step.to;
                    }
                }
                let of_code = placement::rebalance(code, &sites, &seatings);
                moves.extend(of_code.into_iter().map(|step| Move { group: indexes[step.group], ..step }));
            }
            (self.plan, self.planned_returns) = ((revision, sites, moves), returning);
        }
        let is_worth_making = |step: &Move| {
            let group = &survey.roster.groups[step.group];
            let leaver = group.member(step.seat).server;
            let has_room =
                || self.must_leave(leaver) || survey.has_room_for(step.to, survey.seat_bytes(group));
            self.appetite(leaver) == Some(Appetite::Nothing)
                || self.planned_returns.contains(step)
                || self.overflowed.keys().all(|&(server, _)| server != step.to) && has_room()
        };
        let is_possible_now = |step: &Move| {
            let (group, taker) = (&survey.roster.groups[step.group], &survey.roster.servers[&step.to]);
            group.seat_of(step.to).is_none() && !survey.clashes(group, step.seat, taker)
        };
        let (mut moves, mut interrupted) = (Vec::new(), BTreeSet::new());
        for step in &self.plan.2 {
            if is_worth_making(step) && (!interrupted.contains(&step.group) || is_possible_now(step)) {
                moves.push(*step);
            } else {
                interrupted.insert(step.group);
            }
        }
        moves
    }

    fn must_leave(&self, server: ServerId) -> bool {
        matches!(self.appetite(server), Some(Appetite::Shedding | Appetite::Nothing))
    }

    fn appetite(&self, server: ServerId) -> Option<Appetite> {
        Some(self.plan.1.iter().find(|site| site.id == server)?.appetite)
    }

    /// The first planned move of each group that is fit for it.
    fn moves(&mut self, survey: &ClusterSnapshot) -> Vec<(GroupId, GroupChange)> {
        let firsts: BTreeMap<usize, Move> =
            self.plan(survey).iter().rev().map(|step| (step.group, *step)).collect();
        let mut promised: BTreeMap<ServerId, u64> = BTreeMap::new();
        let start = |Move { group, seat, to }: Move| {
            let group = &survey.roster.groups[group];
            // A full or failing server may never heal its seat. That is why it is leaving.
            let leaver = group.member(seat).server;
            let is_group_ready = match self.must_leave(leaver) {
                true => others_ready(survey, group, seat) && survey.standing(group, seat).is_some(),
                false => group
                    .code
                    .seats()
                    .all(|seat| survey.is_whole(group, seat) || lacks_only_room(survey, group, seat)),
            };
            let fit = is_group_ready && !survey.has_leftovers(to, group);
            if fit && survey.is_draining(leaver) {
                let bytes = promised.get(&to).unwrap_or(&0).saturating_add(survey.seat_bytes(group));
                survey.has_room_for(to, bytes).then(|| promised.insert(to, bytes))?;
            }
            fit.then(|| (group.id, survey.amendment(group, vec![(seat, to)])))
        };
        firsts.into_values().filter_map(start).collect()
    }

    fn replacements(&self, survey: &ClusterSnapshot) -> Replacements {
        let groups = &survey.roster.groups;
        let lost = |(index, group)| self.lost_seats(survey, group).iter().map(move |seat| (index, seat));
        let mut unfilled: Vec<(usize, Seat)> = groups.iter().enumerate().flat_map(lost).collect();

        // Each successor was chosen as if it were the only one. Those that prove too many are chosen again next time.
        let mut filled: BTreeMap<usize, Vec<(Seat, ServerId)>> = BTreeMap::new();
        let mut promised: BTreeMap<ServerId, u64> = BTreeMap::new();
        for Move { group: index, seat, to } in successors_for(survey, &unfilled) {
            let (group, chosen) = (&groups[index], filled.get(&index).map_or(&[][..], Vec::as_slice));
            let seated = group.members.iter().map(|it| it.server).chain(chosen.iter().map(|it| it.1));
            let is_one_too_many = survey.is_stand_in(to)
                && seated.filter(|&id| survey.is_stand_in(id)).count() >= STAND_INS_MAX;
            let bytes = promised.get(&to).unwrap_or(&0).saturating_add(survey.seat_bytes(group));
            let is_needed = chosen.is_empty() && stalls_writes(survey, group);
            if !is_one_too_many && (is_needed || survey.has_room_for(to, bytes)) {
                promised.insert(to, bytes);
                filled.entry(index).or_default().push((seat, to));
            }
        }
        unfilled.retain(|(group, _)| !filled.contains_key(group));
        Replacements { filled, unfilled }
    }

    /// The seats of a group whose members are given up on, if it is safe to replace them.
    fn lost_seats(&self, survey: &ClusterSnapshot, group: &Group) -> Seats {
        let server = |seat| group.member(seat).server;
        let is_blocked = self.blocked.contains_key(&group.id);
        let grace = |seat| if is_blocked { Grace::Short } else { survey.grace_of(group, seat) };

        // After an outage, members return one by one. The last ones deserve some grace from then on.
        let steady = can_replace(survey, group, survey.tuning.short_grace());
        let possible = can_replace(survey, group, Duration::ZERO);
        let is_lost = |&seat: &Seat| {
            // One that keeps restarting is never silent for long, nor up for long enough to be moved.
            let flaps = survey.is_failing(server(seat)) && survey.report(group, seat).is_none();
            let is_out = group.member(seat).forced || survey.is_gone(server(seat));
            // Somebody has been at a displaced server, so it is not about to return by itself. But its disk may be
            // mounted yet. If the others cannot catch up without it, a successor would only be one more to wait for.
            let is_displaced = survey.is_displaced(server(seat)) && has_witnesses(survey, group);
            let is_planned = survey.maintenance_left(server(seat)).is_some();
            let is_late = steady && !survey.is_up(server(seat)) && survey.is_late(group, seat, grace(seat));
            possible && (is_out || is_displaced) || !is_planned && (possible && flaps || is_late)
        };
        group.code.seats().filter(is_lost).collect()
    }
}

/// Whether every seat of a server that is down could be given to another, if things stay as they are.
pub fn is_replaceable(survey: &ClusterSnapshot, server: ServerId) -> bool {
    survey.roster.groups_of(server).all(|group| {
        let is_spare = |it: &Server| {
            let has_own_domain = group.seat_of(server).is_some_and(|seat| !survey.clashes(group, seat, it));
            has_own_domain && group.seat_of(it.id).is_none()
        };
        restore::is_confirmed(group, survey.roster.era)
            && can_replace(survey, group, Duration::ZERO)
            && survey.serving().any(is_spare)
    })
}

/// Whether the members that have been up for this long could take in a replacement.
fn can_replace(survey: &ClusterSnapshot, group: &Group, span: Duration) -> bool {
    let steady = group.code.seats().filter(|&seat| survey.is_steady(group.member(seat).server, span));
    let tally: Tally = steady.filter_map(|seat| Some((seat, survey.standing(group, seat)?))).collect();
    // A member that was removed never acts again, so waiting for it cannot help. If a former of its seat lives, the seat
    // is not vacant, and only a successor can speak for it.
    let is_heirless = |member: &Member| (member.forced || member.address.is_empty()) && !member.is_vacant();
    let heirless: Seats = group.code.seats().filter(|&seat| is_heirless(group.member(seat))).collect();
    // One that is already seated speaks for its seat too, and may stay fenced until those seats have theirs.
    let is_fenced_heir = |&seat: &Seat| {
        let Member { server, formers, .. } = group.member(seat);
        survey.is_steady(*server, span)
            && survey.report(group, seat).is_some_and(|report| report.fenced)
            && formers.iter().all(|former| former.forced || survey.is_up(former.server))
    };
    let seated: Seats = group.code.seats().filter(is_fenced_heir).collect();
    let heirs = if heirless.is_empty() { heirless } else { heirless | seated };
    let unfences = tally.size() + group.forced_vacancies().len() + heirs.len() >= fence_quorum(group.code)
        && has_core_majority(group.code, tally.seats() | group.forced_vacancies() | heirs);
    // A witness set counts one blank member at most, so it does not matter which seat the successor takes.
    let (with_heirs, with_successor) = (tally.with_blanks(heirs), tally.with_blanks(Seats::all(group.code)));
    unfences && (with_successor.has_witness_set(group.code) || with_heirs.lets_catch_up(group))
}

/// Whether the members that are up can catch up with no word from any other server.
fn has_witnesses(survey: &ClusterSnapshot, group: &Group) -> bool {
    let standings = group.code.seats().filter_map(|seat| Some((seat, survey.report(group, seat)?.standing)));
    standings.collect::<Tally>().lets_catch_up(group)
}

/// Whether too few members are up to complete a write.
fn stalls_writes(survey: &ClusterSnapshot, group: &Group) -> bool {
    let is_up = |&seat: &Seat| !group.member(seat).forced && survey.is_up(group.member(seat).server);
    !is_quorum(group.code, group.code.seats().filter(is_up).collect())
}

fn lacks_no_fragment(survey: &ClusterSnapshot, group: &Group, seat: Seat) -> bool {
    survey.report(group, seat).is_some_and(|report| {
        report.at == group.at() && report.standing >= MemberState::Joining && report.wanted == report.withheld
    })
}

/// Whether a member would be whole, but for fragments that its disk has no room for. Each of those records is on k + 1 other
/// members, and a Move does not reduce that: a former stays until its successor has all that it had.
fn lacks_only_room(survey: &ClusterSnapshot, group: &Group, seat: Seat) -> bool {
    let Member { server, formers, .. } = group.member(seat);
    formers.is_empty()
        && survey.report(group, seat).is_some_and(|it| it.at == group.at() && it.lacks_only_fragments())
        && survey.live(*server).is_some_and(|pulse| pulse.report.space.free < pulse.debt())
}

/// The servers that are up and cannot take the seat of a lost member, whatever their domains and their room.
fn unfit_successors(survey: &ClusterSnapshot, group: &Group) -> Vec<ServerId> {
    // A stand-in is gone once the disk beneath it is mounted, and the group would then wait for the stand-in instead.
    let needs_lost_disk = !has_witnesses(survey, group);
    let is_unfit =
        |&id: &ServerId| survey.has_leftovers(id, group) || needs_lost_disk && survey.is_stand_in(id);
    survey.serving().map(|server| server.id).filter(is_unfit).collect()
}

/// The servers that are up, and that a seat of the group would leave too full.
fn cramped_successors(survey: &ClusterSnapshot, group: &Group) -> Vec<ServerId> {
    let bytes = survey.seat_bytes(group);
    survey.serving().map(|server| server.id).filter(|&id| !survey.has_room_for(id, bytes)).collect()
}

/// A seat goes to its earlier owner, or else to a server at the lost one's address. The other seats go to as many servers as possible.
fn successors_for(survey: &ClusterSnapshot, vacancies: &[(usize, Seat)]) -> Vec<Move> {
    survey.roster.by_code.keys().flat_map(|&code| successors_in_code(survey, code, vacancies)).collect()
}

fn successors_in_code(survey: &ClusterSnapshot, code: Code, vacancies: &[(usize, Seat)]) -> Vec<Move> {
    let indexes = &survey.roster.by_code[&code];
    let among_seatings = |&(group, seat): &(usize, Seat)| Some((indexes.binary_search(&group).ok()?, seat));
    let vacancies: Vec<_> = vacancies.iter().filter_map(among_seatings).collect();
    if vacancies.is_empty() {
        return Vec::new();
    }
    let (sites, mut seatings) = (survey.sites(), survey.seatings(code));
    let (mut inherited, mut open, returning) = (Vec::new(), Vec::new(), returns::pending(survey));
    for (index, seat) in vacancies {
        let group = &survey.roster.groups[indexes[index]];
        let barred = &mut seatings[index].formers;
        barred.extend(unfit_successors(survey, group));
        let cramped = cramped_successors(survey, group);
        let is_roomy = |id| !barred.contains(&id) && !cramped.contains(&id) && group.seat_of(id).is_none();
        if !stalls_writes(survey, group)
            || survey.serving().any(|it| is_roomy(it.id) && !survey.clashes(group, seat, it))
        {
            barred.extend(cramped);
        }
        let is_owner = |it: &&Move| (it.group, it.seat) == (indexes[index], seat) && !group.has_former(it.to);
        let owner = returning.iter().find(is_owner).map(|step| Heir::Ready(step.to));
        match owner.unwrap_or_else(|| heir(survey, group, seat, barred)) {
            Heir::Ready(to) => {
                seatings[index].members[seat.index()] = to;
                inherited.push(Move { group: index, seat, to });
            }
            Heir::Starting => {}
            Heir::None => open.push((index, seat)),
        }
    }
    inherited.extend(placement::replace(code, &sites, &seatings, &open));
    inherited.into_iter().map(|step| Move { group: indexes[step.group], ..step }).collect()
}

enum Heir {
    Ready(ServerId),
    /// It has registered, and its first heartbeat is due.
    Starting,
    None,
}

fn heir(survey: &ClusterSnapshot, group: &Group, seat: Seat, barred: &[ServerId]) -> Heir {
    let servers = &survey.roster.servers;
    let Some(address) = servers.get(&group.member(seat).server).and_then(|it| it.displaced_from.as_ref())
    else {
        return Heir::None;
    };
    let Some(heir) = servers.values().find(|it| it.address == *address && it.duty == AdminState::Serve)
    else {
        return Heir::None;
    };
    let is_fit = !barred.contains(&heir.id) && group.seat_of(heir.id).is_none();
    match survey.live(heir.id) {
        Some(pulse) if pulse.starting => Heir::Starting,
        Some(_) if is_fit && !survey.clashes(group, seat, heir) => Heir::Ready(heir.id),
        _ => Heir::None,
    }
}

/// Lets go of the formers of seats that have all that those could give.
///
/// A successor's undecided records usually keep its formers. But one kind of compaction is decided only after they have gone.
fn release(survey: &ClusterSnapshot, group: &Group) -> Option<GroupChange> {
    let report = |seat| survey.report(group, seat).filter(|report| report.at == group.at());
    let has_stuck_compaction = group.code.seats().filter_map(report).any(|it| it.has_stuck_compaction);
    // If it was ever complete, the other seats must suffice to decode it.
    let changing = group.members.iter().filter(|member| !member.formers.is_empty()).count();
    let spares_compactions = changing <= group.code.losses();
    let has_all_else = |report: &SeatReport| {
        report.standing == MemberState::CaughtUp
            && report.lacks_only_withheld()
            && (spares_compactions || !report.lacks_compaction)
    };
    let is_ready =
        |report: &SeatReport| report.is_ready_for_handoff() || has_stuck_compaction && has_all_else(report);
    // A former may have staged a write that its successor has not heard of. Other members then have a trace of it too.
    let reports = Vec::from_iter(group.code.seats().filter_map(|seat| survey.report(group, seat)));
    let may_need_staged = |seat| {
        let Member { since, formers, .. } = group.member(seat);
        let has_trace = |it: &&SeatReport| it.oldest_unfinished.unwrap_or(it.at.epoch) < *since;
        (reports.len() <= group.code.decodable_from() || reports.iter().any(has_trace))
            && formers.iter().any(|former| !former.is_lost())
    };
    let done = |&seat: &Seat| {
        !group.member(seat).formers.is_empty() && report(seat).is_some_and(is_ready) && !may_need_staged(seat)
    };
    let released: Seats = group.code.seats().filter(done).collect();
    (!released.is_empty()).then(|| GroupChange { released, ..survey.amendment(group, Vec::new()) })
}

/// A member is lost, and only a former could follow it. Let go of those that the group can do without: once
/// one has freed what it holds, it can be seated afresh.
fn unbar(survey: &ClusterSnapshot, group: &Group, lost: Seat) -> Option<GroupChange> {
    let is_barred = |seat: Seat| group.member(seat).formers.iter().any(|former| survey.is_up(former.server));
    // A compaction only repeats other records, and cannot be decided until the lost member is replaced. If it was ever
    // complete, the seats that are neither lost nor changing hands must suffice to decode it.
    let is_unsettled = |&seat: &Seat| seat == lost || !group.member(seat).formers.is_empty();
    let spares_compactions = group.code.seats().filter(is_unsettled).count() <= group.code.losses();
    // To catch up, or to decide their unmarked records, the others may need the lost member replaced first.
    let lacks_nothing = |seat| {
        let report = survey.report(group, seat).filter(|report| report.at == group.at());
        report
            .is_some_and(|report| report.lacks_nothing() && (spares_compactions || !report.lacks_compaction))
    };
    let others_sound = group.code.seats().all(|seat| seat == lost || lacks_nothing(seat));
    // A member that is only silent is no loss, so a disk may yet be lost, and the formers of its seat may hold the
    // fragment that is then needed. They are spare only if the other members alone can survive that.
    let is_complete = |seat| {
        survey.report(group, seat).is_some_and(|report| {
            report.standing == MemberState::CaughtUp
                && report.has_marked_earlier
                && report.oldest_unfinished.is_none_or(|epoch| epoch >= group.member(lost).since)
                && report.uninformed.iter().all(|it| it == lost)
        })
    };
    // The member may also be fenced still, and then they must be able to lift that fence though one of them is lost.
    let survive_a_loss = group.code.losses() > 1 && group.code.n() - 2 >= fence_quorum(group.code);
    let others_suffice = survive_a_loss && group.code.seats().all(|seat| seat == lost || is_complete(seat));
    let is_removed = group.member(lost).forced || survey.is_gone(group.member(lost).server);
    let spares_lost_seat = others_sound && (others_suffice || is_removed);
    let is_spare = |seat| if seat == lost { spares_lost_seat } else { lacks_nothing(seat) };
    let released: Seats = group.code.seats().filter(|&seat| is_barred(seat) && is_spare(seat)).collect();
    (!released.is_empty()).then(|| GroupChange { released, ..survey.amendment(group, Vec::new()) })
}

/// The servers that are down, and without which some group cannot recover. Each must return, or be removed.
pub fn awaited(survey: &ClusterSnapshot) -> BTreeSet<ServerId> {
    let groups = &survey.roster.groups;
    let mut awaited: BTreeSet<_> = groups.iter().flat_map(|group| awaited_formers(survey, group)).collect();
    awaited.extend(groups.iter().flat_map(|group| formers_behind_a_fence(survey, group)));

    for (index, seat) in Reconciler::default().replacements(survey).unfilled {
        let (group, member) = (&groups[index], groups[index].member(seat));
        // Its only possible successor may be a former of its own seat, which [`unbar`] will not let go.
        let bars_its_former =
            member.formers.iter().any(|it| survey.is_up(it.server)) && unbar(survey, group, seat).is_none();
        let bars_its_stand_in =
            survey.is_displaced(member.server) && survey.barred_stand_ins(group).next().is_some();
        let needs_its_word =
            group.code.seats().any(|other| survey.report(group, other).is_some_and(|it| it.needs_a_member));
        if bars_its_former || bars_its_stand_in || needs_its_word || !has_witnesses(survey, group) {
            awaited.insert(member.server);
        }
    }
    awaited.retain(|&server| !survey.is_up(server) && !survey.is_gone(server));
    awaited
}

/// The lost members that stay in their seats, because the servers that could follow them are too full.
pub fn unreplaced_for_lack_of_room(survey: &ClusterSnapshot) -> BTreeSet<ServerId> {
    BTreeSet::from_iter(
        blocked_successions(survey).into_iter().map(|(group, seat, _)| group.member(seat).server),
    )
}

/// Each seat of those, with each server that could take the seat if it had room.
pub fn blocked_successions(survey: &ClusterSnapshot) -> Vec<(&Group, Seat, ServerId)> {
    let successions = |(index, seat): (usize, Seat)| {
        let group = &survey.roster.groups[index];
        let cramped = cramped_successors(survey, group).into_iter().map(|id| &survey.roster.servers[&id]);
        let fit =
            cramped.filter(move |it| group.seat_of(it.id).is_none() && !survey.clashes(group, seat, it));
        fit.map(move |it| (group, seat, it.id))
    };
    Reconciler::default().replacements(survey).unfilled.into_iter().flat_map(successions).collect()
}

/// The formers whose word a group needs, either to have a witness set or to decide a record.
fn awaited_formers(survey: &ClusterSnapshot, group: &Group) -> Vec<ServerId> {
    let reports = || group.code.seats().filter_map(|seat| Some((seat, survey.report(group, seat)?)));
    // With every seat heard, nothing else can end the wait, even if it takes more than one forced removal.
    let is_all_heard = reports().count() + group.vacant_seats().len() == group.code.n();
    let with_blanks: Tally =
        reports().map(|(seat, it)| (seat, it.standing.max(MemberState::Blank))).collect();
    let lacks_witnesses = !has_witnesses(survey, group) && (is_all_heard || with_blanks.lets_catch_up(group));
    let has_record_in_doubt = reports().any(|(_, report)| report.needs_a_former);
    let waiting = reports().filter(|(_, report)| match report.standing {
        MemberState::Waiting => lacks_witnesses || has_record_in_doubt,
        _ => report.leans_on_formers && has_record_in_doubt,
    });
    let formers = waiting.flat_map(|(seat, _)| &group.member(seat).formers);
    formers.filter(|former| !former.is_lost()).map(|former| former.server).collect()
}

/// The silent formers that could still serve an earlier epoch, if so many could that their successors stay fenced.
fn formers_behind_a_fence(survey: &ClusterSnapshot, group: &Group) -> Vec<ServerId> {
    let is_silent = |server| survey.is_overdue(server, Duration::ZERO);
    let (mut have_left, mut blockers) = (group.forced_vacancies(), Vec::new());
    for seat in
        group.code.seats().filter(|&seat| !group.member(seat).forced && !is_silent(group.member(seat).server))
    {
        let is_fenced = survey.report(group, seat).is_some_and(|report| report.fenced);
        let formers =
            group.member(seat).formers.iter().filter(|it| is_fenced && !it.is_lost() && is_silent(it.server));
        match Vec::from_iter(formers.map(|former| former.server)) {
            formers if formers.is_empty() => have_left.insert(seat),
            formers => blockers.push((seat, formers)),
        }
    }
    let blocked: Seats = blockers.iter().map(|&(seat, _)| seat).collect();
    let are_needed = !lifts_fence(group.code, have_left) && lifts_fence(group.code, have_left | blocked);
    blockers.into_iter().filter(|_| are_needed).flat_map(|(_, formers)| formers).collect()
}

fn others_ready(survey: &ClusterSnapshot, group: &Group, seat: Seat) -> bool {
    let is_ready =
        |other| survey.is_ready_for_handoff(group, other) && group.member(other).formers.is_empty();
    group.code.seats().all(|other| other == seat || is_ready(other) || lacks_only_room(survey, group, other))
}
