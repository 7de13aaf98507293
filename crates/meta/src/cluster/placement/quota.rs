//! How many seats each server should hold.
//!
//! Seats are handed out one at a time, each to the server that it would burden least, so equal servers
//! differ by at most one. A domain gets at most one seat for each group, unless it has more already and they
//! cannot be moved out. Ties go to the server that holds the seat already, so a balanced cluster is left alone.
//!
//! A large disk has no faster link than a small one, so all servers hold equally many seats while they have room. Only a
//! seat that would fill a disk beyond `weights::ROOMY_PERCENT` goes by capacity. In the end the disks are all equally full.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::cluster::placement::draft::{Burden, Draft};
use crate::cluster::placement::terms::Appetite;

/// Each site's quota, once `more` groups of `width` seats are added. `None` if they do not fit.
pub fn of(draft: &Draft, more: usize, width: usize) -> Option<Vec<usize>> {
    let groups = draft.group_count() + more;
    let loads = draft.loads();
    let mut quotas = vec![0; loads.len()];
    let mut room = vec![0; loads.len()];
    loads.iter().enumerate().for_each(|(site, load)| room[draft.domain(site)] += load);
    room.iter_mut().for_each(|held| *held = groups.max(*held));
    let mut claims: BinaryHeap<_> = (0..loads.len()).filter_map(|site| claim(draft, site, 1)).collect();

    let mut seats = loads.iter().sum::<usize>() + more * width;
    while seats > 0 {
        let Reverse(Claim { site, .. }) = claims.pop()?;
        let left = &mut room[draft.domain(site)];
        if *left > 0 {
            *left -= 1;
            quotas[site] += 1;
            seats -= 1;
            claims.extend(claim(draft, site, quotas[site] + 1));
        }
    }
    Some(quotas)
}

/// A site's claim on one more seat. The least claim is met first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    unwanted: bool,
    burden: Burden,
    must_move: bool,
    site: usize,
}

fn claim(draft: &Draft, site: usize, nth: usize) -> Option<Reverse<Claim>> {
    let held = draft.load(site);
    let must_move = nth > held;
    let unwanted = match draft.appetite(site) {
        Appetite::Share => false,
        _ if must_move => return None,
        Appetite::Sated => false,
        Appetite::Shedding => nth == held,
        Appetite::Nothing => true,
    };
    Some(Reverse(Claim { unwanted, burden: draft.burden_of(site, nth), must_move, site }))
}
