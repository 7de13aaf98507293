//! Weighs servers by their capacity, and tells how full a number of seats makes one.

use crate::cluster::placement::terms::Site;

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
