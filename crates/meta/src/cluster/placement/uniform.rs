//! Placement of seats that all carry the same load: those of a dense code, or one [tier](super::tiers) of a code with spare seats.

use std::cmp::Reverse;

use layout::Seat;
use protocol::ServerId;

use crate::cluster::placement::draft::Draft;
use crate::cluster::placement::quota;
use crate::cluster::placement::terms::{Appetite, Move, Seating, Site};

/// Fills each group that has been `begun` up to `width` seats. The members that it has already stay. `core` is as for [`level`].
pub fn grow(
    sites: &[Site],
    groups: &[Seating],
    begun: &[Seating],
    width: usize,
    core: usize,
) -> Option<Vec<Vec<ServerId>>> {
    let mut draft = Draft::new(sites, groups);
    level(&mut draft, core);

    draft.expect_seats(begun.len() * width);
    let quotas = quota::of(&draft, begun.len(), width)?;
    draft.pin_all_but(&[]);
    begun.iter().for_each(|seating| draft.begin_group(seating));
    let born = groups.len()..groups.len() + begun.len();
    born.clone().try_for_each(|group| draft.fill_group(group, width, &quotas))?;
    draft.level(&quotas);
    draft.mingle(born.clone());
    Some(born.map(|group| draft.members(group)).collect())
}

/// The moves that bring every server to its quota. The first `core` seats of each group move only if the others do not suffice.
pub fn level(draft: &mut Draft, core: usize) -> Vec<Move> {
    let Some(quotas) = quota::of(draft, 0, 0) else { return Vec::new() };
    let mut moves = Vec::new();
    if core > 0 {
        draft.pin_first(core);
        moves = draft.level(&quotas);
        draft.pin_first(0);
    }
    moves.extend(draft.level(&quotas));
    moves
}

/// See [`super::replace`].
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
