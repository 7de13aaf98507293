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

mod draft;
mod quota;
mod terms;
#[cfg(test)]
mod tests;
mod weights;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::Seat;
use protocol::ServerId;

use crate::cluster::placement::draft::Draft;
pub use terms::{Appetite, Move, Seating, Site, most_in_one_domain};

/// Members for `count` more groups of `width` seats, or `None` if too few domains have room.
///
/// They are chosen as if the existing groups were already spread over all the servers, so that once
/// [`rebalance`] has done that, old files and new ones both load every server evenly.
pub fn grow(sites: &[Site], groups: &[Seating], count: usize, width: usize) -> Option<Vec<Vec<ServerId>>> {
    let mut draft = Draft::new(sites, groups);
    draft.level(&quota::of(&draft, 0, width)?);

    draft.expect_seats(count * width);
    let quotas = quota::of(&draft, count, width)?;
    draft.pin_all_but(&[]);
    for _ in 0..count {
        draft.add_group(width, &quotas)?;
    }
    draft.level(&quotas);
    let born = groups.len()..groups.len() + count;
    draft.mingle(born.clone());
    Some(born.map(|group| draft.members(group)).collect())
}

/// Orders the first `among` members of new groups so that each server has its share of their `first` seats. Those are busier than
/// the rest: a core takes the small writes, and spare seats take only what others cannot.
pub fn spread_first_seats(groups: &mut [Vec<ServerId>], among: usize, first: usize) {
    let mut credits = BTreeMap::<ServerId, isize>::new();
    for members in groups.iter_mut().map(|members| &mut members[..among]).filter(|_| among > first) {
        members.iter().for_each(|&id| *credits.entry(id).or_default() += first as isize);
        members.sort_by_key(|id| Reverse(credits[id]));
        members[..first].iter().for_each(|&id| *credits.entry(id).or_default() -= among as isize);
    }
}

/// The moves that separate members in one domain, and then bring every server to its quota. Those of one group
/// must be made in order.
pub fn rebalance(sites: &[Site], groups: &[Seating]) -> Vec<Move> {
    let mut draft = Draft::new(sites, groups);
    let mut moves = draft.separate();
    moves.extend(quota::of(&draft, 0, 0).map(|quotas| draft.level(&quotas)).unwrap_or_default());
    moves
}

/// Replacements for the given seats, on as many different servers as possible, so that all of them
/// share the rebuild. A seat that no server can take is left out.
pub fn replace(sites: &[Site], groups: &[Seating], vacancies: &[(usize, Seat)]) -> Vec<Move> {
    let mut draft = Draft::new(sites, groups);
    draft.pin_all_but(vacancies);
    let takers = sites.iter().filter(|site| site.appetite == Appetite::Share).count();
    let before = draft.loads();
    let most: Vec<usize> = before.iter().map(|load| load + vacancies.len().div_ceil(takers.max(1))).collect();

    let mut filled = Vec::new();
    for &(group, seat) in vacancies {
        let taker = draft.takers(group, seat).min_by_key(|&site| {
            let busy = (sites[site].appetite != Appetite::Share, draft.load(site) >= most[site]);
            (
                draft.neighbours(group, seat, site),
                busy,
                draft.burden(site),
                draft.overlap(group, seat, site),
                Reverse(sites[site].id),
            )
        });
        if let Some(site) = taker {
            draft.assign(group, seat, site);
            filled.push((group, seat));
        }
    }
    // Choosing one seat at a time can strand the last ones on servers that have already taken one.
    draft.pin_all_but(&filled);
    draft.level(&most);
    let chosen = |(group, seat): (usize, Seat)| Move { group, seat, to: draft.member(group, seat) };
    filled.into_iter().map(chosen).collect()
}
