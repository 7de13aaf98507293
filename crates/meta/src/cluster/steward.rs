//! Decides how groups change: Replace, Move and growth. It only reads a survey, and proposes commands.
//!
//! Invariants:
//! - A seat changes hands only while the members that stay can unfence the newcomer and tell it of every
//!   complete record. With more servers down than that, waiting is the only thing that can help.
//! - A Move starts only when all the group's other seats are whole. Fragments that guests have withheld do not hold
//!   up a server that must leave, because a hostile guest can keep withholding more.
//! - A former is let go only when its successor has all that it had, or is down and no other seat needs the former.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use layout::{Code, GroupId, Seat};
use protocol::quorum::{Standing, Tally, fence_quorum};
use protocol::{Former, Group, Seats, ServerId};
use tokio::time::Instant;

use super::command::{Amendment, Command};
use super::placement::{self, Appetite, Move, Site};
use super::survey::Survey;
use super::tables::Duty;
use super::{founding, restore};

/// Servers tend to be started in batches. Placing them together moves less data than placing each.
const ARRIVAL_PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Steward {
    /// The last rebalancing plan, and the revision and sites that it was made for.
    plan: (u64, Vec<Site>, Vec<Move>),
    /// When a reader last said that it was blocked in each group.
    blocked: BTreeMap<GroupId, Instant>,
}

impl Steward {
    pub fn note_blocked(&mut self, group: GroupId, now: Instant) {
        self.blocked.insert(group, now);
    }

    /// What should be proposed now. At most one amendment names each group.
    pub fn decide(&mut self, survey: &Survey) -> Vec<Command> {
        self.blocked.retain(|_, &mut when| survey.now - when <= survey.tuning.short_grace());
        let mut amendments = BTreeMap::new();
        let mut commands = Vec::from_iter(restore::confirmations(survey));

        if survey.serving().all(|server| survey.is_steady(server.id, ARRIVAL_PAUSE)) {
            let codes = survey.roster.charter.map(|charter| charter.codes()).unwrap_or_default();
            match founding::growth(survey, &codes).ok().flatten() {
                Some(growth) => commands.push(growth),
                None => amendments.extend(self.moves(survey)),
            }
        }
        amendments.extend(
            survey.roster.groups.iter().filter_map(|group| Some((group.id, release(survey, group)?))),
        );
        amendments.extend(self.replacements(survey));
        let roster = &survey.roster;
        amendments
            .retain(|&id, _| roster.group(id).is_some_and(|group| restore::is_confirmed(group, roster.era)));
        if !amendments.is_empty() {
            commands.push(Command::Amend(amendments.into_values().collect()));
        }

        let ids = survey.roster.servers.keys().copied();
        let forgotten: Vec<_> = ids.filter(|&id| survey.is_gone(id) && !survey.roster.needs(id)).collect();
        if !forgotten.is_empty() {
            commands.push(Command::Forget(forgotten));
        }
        commands
    }

    /// The moves that would balance the cluster. There are none while a member is down: it may return.
    pub fn plan(&mut self, survey: &Survey) -> &[Move] {
        if !survey.all_members_up() {
            return &[];
        }
        let (revision, sites) = (survey.roster.revision, survey.sites());
        if (revision, &sites) != (self.plan.0, &self.plan.1) {
            let mut moves = Vec::new();
            for (&code, indexes) in &survey.roster.by_code {
                let of_code = placement::rebalance(&sites, &survey.seatings(code));
                moves.extend(of_code.into_iter().map(|step| Move { group: indexes[step.group], ..step }));
            }
            self.plan = (revision, sites, moves);
        }
        &self.plan.2
    }

    /// The first planned move of each group that is fit for it.
    fn moves(&mut self, survey: &Survey) -> Vec<(GroupId, Amendment)> {
        let firsts: BTreeMap<usize, Move> =
            self.plan(survey).iter().rev().map(|step| (step.group, *step)).collect();
        let sites = &self.plan.1;
        let start = |Move { group, seat, to }: Move| {
            let group = &survey.roster.groups[group];
            // A full or failing server may never heal its seat. That is why it is leaving.
            let leaver = sites.iter().find(|site| site.id == group.member(seat).server)?;
            let must_leave = matches!(leaver.appetite, Appetite::Shedding | Appetite::Nothing);
            let is_group_ready = match must_leave {
                true => others_ready(survey, group, seat) && survey.standing(group, seat).is_some(),
                false => group.code.seats().all(|seat| survey.is_whole(group, seat)),
            };
            let fit = is_group_ready && !survey.has_leftovers(to, group);
            fit.then(|| (group.id, survey.amendment(group, vec![(seat, to)])))
        };
        firsts.into_values().filter_map(start).collect()
    }

    fn replacements(&self, survey: &Survey) -> Vec<(GroupId, Amendment)> {
        let groups = &survey.roster.groups;
        let lost = |(index, group)| self.lost_seats(survey, group).iter().map(move |seat| (index, seat));
        let vacancies: Vec<(usize, Seat)> = groups.iter().enumerate().flat_map(lost).collect();

        let mut successors: BTreeMap<usize, Vec<(Seat, ServerId)>> = BTreeMap::new();
        for Move { group, seat, to } in successors_for(survey, &vacancies) {
            successors.entry(group).or_default().push((seat, to));
        }
        let unfilled = vacancies.iter().filter(|(group, _)| !successors.contains_key(group));
        let mut amendments: Vec<_> =
            unfilled.filter_map(|&(group, seat)| unbar(survey, &groups[group], seat)).collect();
        amendments
            .extend(successors.into_iter().map(|(group, seats)| survey.amendment(&groups[group], seats)));
        amendments.into_iter().map(|amendment| (amendment.at.group, amendment)).collect()
    }

    /// The seats of a group whose members are given up on, if it is safe to replace them.
    fn lost_seats(&self, survey: &Survey, group: &Group) -> Seats {
        let server = |seat| group.member(seat).server;
        let lagging =
            group.code.seats().filter(|&seat| survey.standing(group, seat) != Some(Standing::CaughtUp));
        // With m members lacking, writes wait.
        let urgent = lagging.count() >= group.code.m().max(2) || self.blocked.contains_key(&group.id);
        let grace = if urgent { survey.tuning.short_grace() } else { survey.tuning.grace };

        // After an outage, members return one by one. The last ones deserve some grace from then on.
        let steady = can_replace(survey, group, survey.tuning.short_grace());
        let possible = can_replace(survey, group, Duration::ZERO);
        let is_lost = |&seat: &Seat| {
            // One that keeps restarting is never silent for long, nor up for long enough to be moved.
            let flaps = survey.is_failing(server(seat)) && survey.report(group, seat).is_none();
            possible && (flaps || survey.is_gone(server(seat)))
                || steady && survey.is_overdue(server(seat), grace)
        };
        group.code.seats().filter(is_lost).collect()
    }
}

/// Whether the members that have been up for this long could take in a replacement.
pub fn can_replace(survey: &Survey, group: &Group, span: Duration) -> bool {
    let steady = group.code.seats().filter(|&seat| survey.is_steady(group.member(seat).server, span));
    let mut tally: Tally = steady.filter_map(|seat| survey.standing(group, seat)).collect();
    let unfences = tally.size() >= fence_quorum(group.code);
    tally.add(Standing::Blank);
    unfences && tally.has_witness_set(group.code)
}

/// A server at a lost one's address inherits its seats. The other seats go to as many servers as possible.
fn successors_for(survey: &Survey, vacancies: &[(usize, Seat)]) -> Vec<Move> {
    survey.roster.by_code.keys().flat_map(|&code| successors_in_code(survey, code, vacancies)).collect()
}

fn successors_in_code(survey: &Survey, code: Code, vacancies: &[(usize, Seat)]) -> Vec<Move> {
    let indexes = &survey.roster.by_code[&code];
    let among_seatings = |&(group, seat): &(usize, Seat)| Some((indexes.binary_search(&group).ok()?, seat));
    let vacancies: Vec<_> = vacancies.iter().filter_map(among_seatings).collect();
    if vacancies.is_empty() {
        return Vec::new();
    }
    let (sites, mut seatings) = (survey.sites(), survey.seatings(code));
    let (mut inherited, mut open) = (Vec::new(), Vec::new());
    for (index, seat) in vacancies {
        let group = &survey.roster.groups[indexes[index]];
        let leftovers = sites.iter().map(|site| site.id).filter(|&id| survey.has_leftovers(id, group));
        seatings[index].formers.extend(leftovers);
        match heir(survey, group, seat) {
            Heir::Ready(to) => {
                seatings[index].members[seat.index()] = to;
                inherited.push(Move { group: index, seat, to });
            }
            Heir::Starting => {}
            Heir::None => open.push((index, seat)),
        }
    }
    inherited.extend(placement::replace(&sites, &seatings, &open));
    inherited.into_iter().map(|step| Move { group: indexes[step.group], ..step }).collect()
}

enum Heir {
    Ready(ServerId),
    /// It has registered, and its first heartbeat is due.
    Starting,
    None,
}

fn heir(survey: &Survey, group: &Group, seat: Seat) -> Heir {
    let servers = &survey.roster.servers;
    let Some(lost) = servers.get(&group.member(seat).server) else { return Heir::None };
    let mut neighbours =
        servers.values().filter(|server| server.address == lost.address && server.id != lost.id);
    let Some(heir) = neighbours.find(|server| server.duty == Duty::Serve) else { return Heir::None };

    let others = group.members.iter().filter(|member| member.server != lost.id);
    let clashes =
        others.filter_map(|member| servers.get(&member.server)).any(|other| other.shares_domain(heir));
    match survey.live(heir.id) {
        Some(pulse) if pulse.starting => Heir::Starting,
        Some(_) if !clashes && !group.has_former(heir.id) && !survey.has_leftovers(heir.id, group) => {
            Heir::Ready(heir.id)
        }
        _ => Heir::None,
    }
}

/// Lets go of the formers of seats that have all that those could give.
fn release(survey: &Survey, group: &Group) -> Option<Amendment> {
    let done =
        |&seat: &Seat| !group.member(seat).formers.is_empty() && survey.is_ready_for_handoff(group, seat);
    let released: Seats = group.code.seats().filter(done).collect();
    (!released.is_empty()).then(|| Amendment { released, ..survey.amendment(group, Vec::new()) })
}

/// A member is lost, and only a former could follow it. Let go of those that the group can do without: once
/// one has freed what it holds, it can be seated afresh.
fn unbar(survey: &Survey, group: &Group, lost: Seat) -> Option<Amendment> {
    let is_barred = |seat: Seat| group.member(seat).formers.iter().any(|former| survey.is_up(former.server));
    // A compaction only repeats other records, and cannot be decided until the lost member is replaced. If it was ever
    // complete, the seats that are neither lost nor changing hands must suffice to decode it.
    let is_unsettled = |&seat: &Seat| seat == lost || !group.member(seat).formers.is_empty();
    let spares_compactions = group.code.seats().filter(is_unsettled).count() <= group.code.m();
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
            report.standing == Standing::CaughtUp
                && report.has_marked_earlier
                && report.uninformed.iter().all(|it| it == lost)
        })
    };
    let others_suffice =
        group.code.m() > 1 && group.code.seats().all(|seat| seat == lost || is_complete(seat));
    let spares_lost_seat = others_sound && (others_suffice || survey.is_gone(group.member(lost).server));
    let is_spare = |seat| if seat == lost { spares_lost_seat } else { lacks_nothing(seat) };
    let released: Seats = group.code.seats().filter(|&seat| is_barred(seat) && is_spare(seat)).collect();
    (!released.is_empty()).then(|| Amendment { released, ..survey.amendment(group, Vec::new()) })
}

/// The servers that are down, and without which some group cannot recover. Each must return, or be removed.
pub fn awaited(survey: &Survey) -> BTreeSet<ServerId> {
    let groups = &survey.roster.groups;
    let mut awaited: BTreeSet<_> = groups.iter().flat_map(|group| awaited_formers(survey, group)).collect();

    // A lost member whose only possible successor is a former of its own seat, which [`unbar`] will not let go.
    let lost =
        |(index, group)| Steward::default().lost_seats(survey, group).iter().map(move |seat| (index, seat));
    let vacancies: Vec<(usize, Seat)> = groups.iter().enumerate().flat_map(lost).collect();
    let filled: BTreeSet<usize> = successors_for(survey, &vacancies).iter().map(|step| step.group).collect();
    for (index, seat) in vacancies.into_iter().filter(|(index, _)| !filled.contains(index)) {
        let member = groups[index].member(seat);
        if member.formers.iter().any(|it| survey.is_up(it.server))
            && unbar(survey, &groups[index], seat).is_none()
        {
            awaited.insert(member.server);
        }
    }
    awaited.retain(|&server| !survey.is_up(server) && !survey.is_gone(server));
    awaited
}

/// The formers whose word a group needs, either to have a witness set or to decide a record.
fn awaited_formers(survey: &Survey, group: &Group) -> Vec<ServerId> {
    let reports = || group.code.seats().filter_map(|seat| Some((seat, survey.report(group, seat)?)));
    let has_witnesses = |at_least: Standing| {
        reports().map(|(_, it)| it.standing.max(at_least)).collect::<Tally>().has_witness_set(group.code)
    };
    let lacks_witnesses = !has_witnesses(Standing::Waiting) && has_witnesses(Standing::Blank);
    let has_record_in_doubt = reports().any(|(_, report)| report.needs_a_former);
    let waiting = reports().filter(|(_, report)| match report.standing {
        Standing::Waiting => lacks_witnesses || has_record_in_doubt,
        _ => report.leans_on_formers && has_record_in_doubt,
    });
    let formers = waiting.map(|(seat, _)| &group.member(seat).formers);
    formers.filter(|formers| !formers.iter().any(Former::is_lost)).flatten().map(|it| it.server).collect()
}

fn others_ready(survey: &Survey, group: &Group, seat: Seat) -> bool {
    let is_ready =
        |other| survey.is_ready_for_handoff(group, other) && group.member(other).formers.is_empty();
    group.code.seats().all(|other| other == seat || is_ready(other))
}
