//! Placement: which servers sit in which groups. Pure and deterministic.
//!
//! Every chunk of a large file goes to each group equally often, so a checkpoint is as slow as the server
//! that sits in the most groups. In order of importance:
//!
//! 1. The members of a group are in distinct failure domains. If corrected domains have made that impossible,
//!    they are spread over the domains as evenly as they can be.
//! 2. Each server holds exactly its quota of seats (see [`quota`]).
//! 3. As few seats as possible change hands.
//! 4. Any two servers share as few groups as possible, so that a rebuild reads from many.
//!
//! A code with spare seats has two kinds of seat, and these rules hold for each kind by itself (see [`tiers`]).

mod draft;
mod quota;
mod terms;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tier_tests;
mod tiers;
mod uniform;
mod weights;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::{Code, Seat};
use protocol::ServerId;

use crate::cluster::placement::draft::Draft;
pub use terms::{Appetite, Move, Seating, Site, most_in_one_domain};

/// Members for `count` more groups of a code, or `None` if too few domains have room.
///
/// They are chosen as if the existing groups were already spread over all the servers, so that once
/// [`rebalance`] has done that, old files and new ones both load every server evenly.
pub fn grow(code: Code, sites: &[Site], groups: &[Seating], count: usize) -> Option<Vec<Vec<ServerId>>> {
    if code.spares() > 0 {
        return tiers::grow(code, sites, groups, count);
    }
    let mut lists = uniform::grow(sites, groups, &vec![Seating::default(); count], code.n(), 0)?;
    spread_cores(&mut lists, code.n(), code.core().n());
    Some(lists)
}

/// Orders the members of new groups so that each server has its share of the cores, which take the small writes.
fn spread_cores(groups: &mut [Vec<ServerId>], width: usize, core: usize) {
    let mut credits = BTreeMap::<ServerId, isize>::new();
    for members in groups.iter_mut().filter(|_| width > core) {
        members.iter().for_each(|&id| *credits.entry(id).or_default() += core as isize);
        members.sort_by_key(|id| Reverse(credits[id]));
        members[..core].iter().for_each(|&id| *credits.entry(id).or_default() -= width as isize);
    }
}

/// The moves that separate members in one domain, and then bring every server to its quota. Those of one group
/// must be made in order.
pub fn rebalance(code: Code, sites: &[Site], groups: &[Seating]) -> Vec<Move> {
    if code.spares() > 0 {
        return tiers::rebalance(code, sites, groups);
    }
    let mut draft = Draft::new(sites, groups);
    let mut moves = draft.separate();
    moves.extend(uniform::level(&mut draft, 0));
    moves
}

/// Replacements for the given seats, on as many different servers as possible, so that all of them
/// share the rebuild. A seat that no server can take is left out.
pub fn replace(code: Code, sites: &[Site], groups: &[Seating], vacancies: &[(usize, Seat)]) -> Vec<Move> {
    match code.spares() {
        0 => uniform::replace(sites, groups, vacancies),
        _ => tiers::replace(code, sites, groups, vacancies),
    }
}
