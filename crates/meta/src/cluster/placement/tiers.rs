//! Placement of groups that have [spare seats](Code::spares), whose seats are not all alike.
//!
//! A record fills the first seats unless their servers fail, so those carry nearly all the bytes. A server with 22 first seats and
//! 6 spare ones would slow every checkpoint by a tenth, though it had no more seats than the others. So the first seats and the spare
//! seats are two *tiers*, and each is placed by itself. While one tier is placed, the other only keeps its failure domains to itself.
//!
//! A group stops when five of its core of nine are down. With 8 of 64 servers down, that befalls one core in 1,260, and so some
//! core of 64 in one cluster of twenty. New groups therefore share a few disjoint cores: with seven, it is one cluster in 180.
//! Levelling leaves the cores alone for as long as other seats can move.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use layout::{Code, Seat};
use protocol::ServerId;

use crate::cluster::placement::draft::Draft;
use crate::cluster::placement::terms::{Appetite, Move, Seating, Site};
use crate::cluster::placement::uniform;

/// The seats of one tier.
#[derive(Clone)]
struct Tier {
    seats: Range<usize>,
    /// How many of them, from the first on, are in a core.
    core: usize,
}

fn tiers(code: Code) -> [Tier; 2] {
    let core = if code.core() == code { 0 } else { code.core().n() };
    [Tier { seats: 0..code.filled(), core }, Tier { seats: code.filled()..code.n(), core: 0 }]
}

impl Tier {
    /// Groups that have only this tier's seats, and that bar every server in the domain of another seat's member.
    fn view(&self, sites: &[Site], groups: &[Seating]) -> Vec<Seating> {
        let domains = BTreeMap::from_iter(sites.iter().map(|site| (site.id, &site.domain)));
        let mut neighbours = BTreeMap::<&String, Vec<ServerId>>::new();
        sites.iter().for_each(|site| neighbours.entry(&site.domain).or_default().push(site.id));
        let view = |group: &Seating| {
            let mut view = Seating { members: Vec::new(), ..group.clone() };
            for (seat, id) in group.members.iter().enumerate() {
                match self.seats.contains(&seat) {
                    true => view.members.push(*id),
                    false => view.barred.extend(domains.get(id).into_iter().flat_map(|it| &neighbours[it])),
                }
            }
            view
        };
        groups.iter().map(view).collect()
    }

    /// A move in a [view](Self::view), as a move in the whole group.
    fn in_group(&self, step: Move) -> Move {
        Move { seat: Seat(step.seat.0 + self.seats.start as u8), ..step }
    }
}

/// A plan, and the groups as they will be once it is carried out.
struct Plan {
    moves: Vec<Move>,
    groups: Vec<Seating>,
}

impl Plan {
    fn add(&mut self, moves: impl IntoIterator<Item = Move>) {
        for step in moves {
            self.groups[step.group].members[step.seat.index()] = step.to;
            self.moves.push(step);
        }
    }
}

pub fn grow(code: Code, sites: &[Site], groups: &[Seating], count: usize) -> Option<Vec<Vec<ServerId>>> {
    let [first, spare] = tiers(code);
    let cores = disjoint_cores(sites, groups, first.core, count);
    let with_core = |nth: usize| {
        let mut members = cores.get(nth % cores.len().max(1)).cloned().unwrap_or_default();
        // The first holder of a record announces it, so the members take turns in the first seat.
        let turn = nth / cores.len().max(1) % members.len().max(1);
        members.rotate_left(turn);
        Seating { members, ..Seating::default() }
    };
    let mut born = Vec::from_iter((0..count).map(with_core));
    for tier in [first, spare] {
        let (old, begun) = (tier.view(sites, groups), tier.view(sites, &born));
        let lists = uniform::grow(sites, &old, &begun, tier.seats.len(), tier.core)?;
        for (group, members) in born.iter_mut().zip(lists) {
            group.members.splice(tier.seats.start.., members);
        }
    }
    Some(born.into_iter().map(|group| group.members).collect())
}

/// Cores of `width` servers for `count` new groups, from the servers that are in the fewest cores. There are as few as can give
/// each new server its share.
fn disjoint_cores(sites: &[Site], groups: &[Seating], width: usize, count: usize) -> Vec<Vec<ServerId>> {
    let mut loads = BTreeMap::<ServerId, usize>::new();
    groups
        .iter()
        .flat_map(|group| &group.members[..width])
        .for_each(|&id| *loads.entry(id).or_default() += 1);
    let mut unused = Vec::from_iter(sites.iter().filter(|site| site.appetite == Appetite::Share));
    let mut cores = Vec::new();
    while width > 0 && cores.len() * width < count {
        // The largest domains go first, or the last cores would find too few domains left.
        let mut sizes = BTreeMap::<&String, usize>::new();
        unused.iter().for_each(|site| *sizes.entry(&site.domain).or_default() += 1);
        unused.sort_by_key(|site| (loads.get(&site.id), Reverse(sizes[&site.domain])));
        let mut domains = BTreeSet::new();
        let core = unused.extract_if(.., |site| domains.insert(&site.domain)).take(width);
        let core = Vec::from_iter(core.map(|site| site.id));
        if core.len() < width {
            break;
        }
        cores.push(core);
    }
    cores
}

pub fn rebalance(code: Code, sites: &[Site], groups: &[Seating]) -> Vec<Move> {
    let mut plan = Plan { moves: Vec::new(), groups: groups.to_vec() };
    plan.add(Draft::new(sites, groups).separate());
    for tier in tiers(code) {
        let moves = uniform::level(&mut Draft::new(sites, &tier.view(sites, &plan.groups)), tier.core);
        plan.add(moves.into_iter().map(|step| tier.in_group(step)));
    }
    // With few domains, a seat may have only one possible taker, which has its quota of that tier already.
    let leavers = sites.iter().filter(|site| site.appetite == Appetite::Nothing);
    let leavers = BTreeSet::from_iter(leavers.map(|site| site.id));
    let seats = (0..groups.len()).flat_map(|group| code.seats().map(move |seat| (group, seat)));
    let left =
        Vec::from_iter(seats.filter(|&(it, seat)| leavers.contains(&plan.groups[it].members[seat.index()])));
    if !left.is_empty() {
        plan.add(uniform::replace(sites, &plan.groups, &left));
    }
    plan.moves
}

pub fn replace(code: Code, sites: &[Site], groups: &[Seating], vacancies: &[(usize, Seat)]) -> Vec<Move> {
    let mut plan = Plan { moves: Vec::new(), groups: groups.to_vec() };
    for tier in tiers(code) {
        let own = vacancies.iter().filter(|(_, seat)| tier.seats.contains(&seat.index()));
        let own = Vec::from_iter(own.map(|&(group, seat)| (group, Seat(seat.0 - tier.seats.start as u8))));
        let moves = uniform::replace(sites, &tier.view(sites, &plan.groups), &own);
        plan.add(moves.into_iter().map(|step| tier.in_group(step)));
    }
    // Corrected domains can leave a group with several members in one, and then its tiers may have to share domains.
    let mut left = vacancies.to_vec();
    left.retain(|&vacancy| plan.moves.iter().all(|step| (step.group, step.seat) != vacancy));
    if !left.is_empty() {
        plan.add(uniform::replace(sites, &plan.groups, &left));
    }
    plan.moves
}
