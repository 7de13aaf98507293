//! How many seats each server should hold.
//!
//! Seats are handed out one at a time, each to the server that it would burden least, so equal servers
//! differ by at most one. A domain gets at most one seat for each group, unless it has more already and they
//! cannot be moved out. Ties go to the server that holds the seat already, so a balanced cluster is left alone.
//!
//! A large disk has no faster link than a small one, so all servers hold equally many seats while they have room. Only a
//! seat that would fill a disk beyond [`ROOMY_PERCENT`] goes by capacity. In the end the disks are all equally full.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::draft::{Burden, Draft};
use super::{Appetite, Site};

/// The weight of a server of the median capacity.
const TYPICAL: u64 = 64;
/// A disk gives seats to larger ones when it gets fuller than this. The rest is for what is written while those seats move.
const ROOMY_PERCENT: u128 = 60;
/// It takes them back when it is down to this. In between no seat moves, so checkpoints that come and go move no data.
const EMPTIED_PERCENT: u128 = 35;

/// How full so many seats make a disk of this weight, on a scale that is the same for all sites.
pub fn fill(seats: usize, weight: u64) -> u64 {
    ((seats as u64) << 24) / weight
}

fn median_capacity(sites: &[Site]) -> u64 {
    let mut capacities: Vec<u64> = sites.iter().map(|site| site.capacity.max(1)).collect();
    capacities.sort_unstable();
    capacities.get(sites.len() / 2).copied().unwrap_or(1)
}

/// The [`fill`] up to which a disk has room, if the sites' data were in so many seats. `fullest` is the highest fill that
/// a site has now, which is kept if it will do.
pub fn roomy_fill(sites: &[Site], seats: usize, fullest: u64) -> u64 {
    let stored: u128 = sites.iter().map(|site| u128::from(site.stored)).sum();
    let fill_at = |percent: u128| {
        let scaled = u128::from(fill(seats, TYPICAL)) * u128::from(median_capacity(sites)) * percent / 100;
        scaled.checked_div(stored).and_then(|fill| u64::try_from(fill).ok()).unwrap_or(u64::MAX)
    };
    fullest.clamp(fill_at(EMPTIED_PERCENT), fill_at(ROOMY_PERCENT))
}

/// Each site's weight. Disks of one model differ a little in size, and a seat more on one server slows
/// every checkpoint by a tenth, so capacities near the median count as equal.
pub fn weights(sites: &[Site]) -> Vec<u64> {
    let median = u128::from(median_capacity(sites));
    let weigh = |site: &Site| match u128::from(site.capacity) * 100 / median {
        80..=125 => TYPICAL,
        percent => ((percent.min(100_000) as u64 * TYPICAL + 50) / 100).max(1),
    };
    sites.iter().map(weigh).collect()
}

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
