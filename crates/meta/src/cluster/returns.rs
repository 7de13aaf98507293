//! A server that was replaced while it was down gets its own seats back, so that it need heal only what it has missed. So does
//! one whose drain is cancelled, because its successors may have no room to finish, and one whose successor [has none](overflows).
//!
//! It takes each as any replacement does: blank and fenced, with the present member as its former. Its earlier shard has no
//! say in anything. That only supplies fragments, which never change.
//!
//! So it need not wait for the rebuild. A former is kept for what it knows and for its fragments. Once the present member
//! lacks only fragments, the former is let go and seated in one step, and those fragments never leave the seat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use engine::{Error, Table, Tables};
use layout::{GroupId, Seat};
use protocol::{Group, ServerId};

use super::command::GroupChange;
use super::placement::Move;
use super::snapshot::ClusterSnapshot;
use super::tables::AdminState;

/// By group and server: the seat that the server lost while it was down or being drained.
const LOST_SEATS: Table<(u32, u64), Seat> = Table::new(36);

/// If a seat has not gone back this long after its owner has registered, something is stuck, and the rebuild goes on.
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

pub type LostSeats = BTreeMap<(GroupId, ServerId), Seat>;

pub fn load(tables: &Tables) -> Result<LostSeats, Error> {
    let rows = tables.range(LOST_SEATS, ..);
    rows.map(|row| row.map(|((group, server), seat)| ((GroupId(group), ServerId(server)), seat))).collect()
}

/// Notes that a seat changes hands. A seat that is given back is owed to nobody else, so it cannot pass to and fro.
pub fn note_succession(tables: &mut Tables, group: &Group, seat: Seat, was_down: bool) -> Result<(), Error> {
    let (id, member) = (group.id.0, group.member(seat));
    let owed = tables.range(LOST_SEATS, (id, 0)..=(id, u64::MAX)).collect::<Result<Vec<_>, _>>()?;
    let is_given_back = owed.contains(&((id, member.server.0), seat));
    for (key @ (_, server), lost) in owed {
        if server == member.server.0 || is_given_back && lost == seat {
            tables.delete(LOST_SEATS, &key);
        }
    }
    if let Some(leaver) =
        member.formers.last().filter(|leaver| was_down && !leaver.is_lost() && !is_given_back)
    {
        tables.put(LOST_SEATS, &(id, leaver.server.0), &seat);
    }
    Ok(())
}

/// A server that an operator has removed is owed nothing.
pub fn forget(tables: &mut Tables, server: ServerId) -> Result<(), Error> {
    for (group, _) in load(tables)?.into_keys().filter(|&(_, owner)| owner == server) {
        tables.delete(LOST_SEATS, &(group.0, server.0));
    }
    Ok(())
}

/// The seats whose owners are back with their shards, and are fit to have them.
pub fn pending(survey: &ClusterSnapshot) -> Vec<Move> {
    let ways =
        survey.roster.lost_seats.iter().filter_map(|(&(id, to), &seat)| way_back(survey, id, seat, to));
    let has_room = |to| survey.live(to).is_some_and(|it| it.report.space.has_room_to_rebuild(0));
    ways.filter(|step| has_room(step.to) && !crowds_a_domain(survey, step)).collect()
}

/// For each server that has been given more than it can hold: the seat of which it lacks most, if that can go back to its former.
///
/// The service can only guess a seat's size, and the taker learns it as it catches up. A seat goes back to more room, so it
/// cannot pass to and fro. But a taker that is full will never finish, while the former needs no room for the fragments that it has
/// kept. So then the seat goes back even to a full former, or to one whose failure domain it was meant to leave, unless that one
/// `has_overflowed` in this group itself.
pub fn overflows(
    survey: &ClusterSnapshot,
    has_overflowed: impl Fn(ServerId, GroupId) -> bool,
) -> Vec<(ServerId, Move)> {
    let overflow = |taker: ServerId| {
        let report = &survey.live(taker).filter(|pulse| !pulse.report.freeing)?.report;
        let debts = Vec::from_iter(survey.roster.groups_of(taker).filter_map(|group| {
            let seat = group.seat_of(taker).filter(|&seat| !group.member(seat).formers.is_empty())?;
            let owed = survey.report(group, seat).filter(|it| it.wanted > it.withheld)?;
            Some((owed, group, seat))
        }));
        let is_full = !report.space.has_room_to_rebuild(0) || debts.iter().any(|it| it.0.lacks_room_to_heal);
        let owed_bytes = debts.iter().map(|it| it.0.wanted_bytes).fold(0, u64::saturating_add);
        if !is_full && report.space.has_room_to_rebuild(owed_bytes) {
            return None;
        }
        let ways = debts.into_iter().filter_map(|(owed, group, seat)| {
            let [former] = &group.member(seat).formers[..] else { return None };
            let space = survey.live(former.server)?.report.space;
            let step = way_back(survey, group.id, seat, former.server)?;
            let has_more_room = space.free > report.space.free && space.has_room_to_rebuild(0);
            let is_last_resort = is_full && !has_overflowed(former.server, group.id);
            (has_more_room && !crowds_a_domain(survey, &step) || is_last_resort)
                .then_some((owed.wanted_bytes, step))
        });
        Some((taker, ways.max_by_key(|&(bytes, _)| bytes)?.1))
    };
    survey.serving().filter_map(|server| overflow(server.id)).collect()
}

fn crowds_a_domain(survey: &ClusterSnapshot, step: &Move) -> bool {
    survey.clashes(&survey.roster.groups[step.group], step.seat, &survey.roster.servers[&step.to])
}

/// The move of a seat to an earlier holder, if that still has its shard and is fit to have it, room and domain aside.
fn way_back(survey: &ClusterSnapshot, id: GroupId, seat: Seat, to: ServerId) -> Option<Move> {
    let roster = &survey.roster;
    let server = survey.live(to).and(roster.servers.get(&to))?;
    let index = roster.groups.binary_search_by_key(&id, |group| group.id).ok()?;
    let group = &roster.groups[index];
    let is_sound = server.duty == AdminState::Serve && !survey.is_failing(to) && !survey.is_stand_in(to);
    (is_sound && group.seat_of(to).is_none() && survey.has_leftovers(to, group)).then_some(Move {
        group: index,
        seat,
        to,
    })
}

/// The change for a seat that is to go back, if its group is ready. Every member must be, because the owner begins blank.
pub fn give_back(survey: &ClusterSnapshot, Move { group, seat, to }: Move) -> Option<GroupChange> {
    let group = &survey.roster.groups[group];
    let is_ready =
        |seat| survey.report(group, seat).is_some_and(|it| it.at == group.at() && it.lacks_only_fragments());
    let has_left = survey.live(to)?.report.former_seats.contains(&group.at());
    (has_left && has_no_other_former(group, seat, to) && group.code.seats().all(is_ready)).then(|| {
        GroupChange { released: [seat].into_iter().collect(), ..survey.amendment(group, vec![(seat, to)]) }
    })
}

/// Another former may have fragments that neither the member nor the owner has. The seat then goes back only once it is rebuilt.
fn has_no_other_former(group: &Group, seat: Seat, owner: ServerId) -> bool {
    group.member(seat).formers.iter().all(|former| former.server == owner)
}

/// The seats whose rebuilds would be wasted because their owners are on the way back.
pub fn needless_rebuilds(survey: &ClusterSnapshot, pending: &[Move]) -> BTreeSet<(GroupId, Seat)> {
    let needless = |(&(id, owner), &seat): (&(GroupId, ServerId), &Seat)| {
        let group = survey.roster.group(id)?;
        let is_back = || {
            !survey.is_steady(owner, LONGEST_PAUSE)
                && pending.iter().any(|it| it.to == owner && survey.roster.groups[it.group].id == id)
        };
        let is_needless = group.has_former(owner)
            && has_no_other_former(group, seat, owner)
            && (survey.is_starting(owner) || is_back())
            && group.members.iter().all(|member| survey.is_up(member.server));
        is_needless.then_some((id, seat))
    };
    survey.roster.lost_seats.iter().filter_map(needless).collect()
}
