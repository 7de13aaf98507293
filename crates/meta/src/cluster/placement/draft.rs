//! A seating plan that is being worked on. Sites, domains and groups are indexes here.
//!
//! No change puts more of a group's members in one domain than any domain had, so each step is itself a valid plan.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use layout::Seat;
use protocol::ServerId;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::placement::terms::{Appetite, Move, Seating, Site, most_in_one_domain};
use crate::cluster::placement::weights;

/// How many exchanges [`Draft::mingle`] considers for each seat.
const EXCHANGES_PER_SEAT: usize = 40;

/// How heavily seats weigh on a site: how full they make it, unless it has room, and then how many they are.
pub type Burden = (u64, usize);

pub struct Draft<'a> {
    sites: &'a [Site],
    by_id: BTreeMap<ServerId, usize>,
    domains: Vec<usize>,
    weights: Vec<u64>,
    /// See [`weights::roomy_fill`].
    roomy_fill: u64,
    loads: Vec<usize>,
    /// How many groups each pair of sites shares.
    shared: Vec<Vec<u16>>,
    groups: Vec<Bench>,
}

/// One group's seats.
#[derive(Default)]
struct Bench {
    members: Vec<usize>,
    formers: Vec<usize>,
    /// A bit for each seat that must not change hands.
    pinned: u64,
    newest: bool,
    /// The moves that are under way or planned. A group makes them one at a time.
    moves: usize,
}

/// A site takes a seat.
#[derive(Clone, Copy)]
struct Step {
    group: usize,
    seat: Seat,
    site: usize,
}

impl<'a> Draft<'a> {
    pub fn new(sites: &'a [Site], groups: &[Seating]) -> Self {
        let by_domain: BTreeMap<_, _> =
            sites.iter().enumerate().map(|(index, site)| (&site.domain, index)).collect();
        let mut draft = Self {
            sites,
            by_id: sites.iter().enumerate().map(|(index, site)| (site.id, index)).collect(),
            domains: sites.iter().map(|site| by_domain[&site.domain]).collect(),
            weights: weights::weights(sites),
            roomy_fill: u64::MAX,
            loads: vec![0; sites.len()],
            shared: vec![vec![0; sites.len()]; sites.len()],
            groups: Vec::new(),
        };
        groups.iter().for_each(|seating| draft.begin_group(seating));
        draft.pin_first(0);
        draft.expect_seats(0);
        draft
    }

    /// Adds a group, whose present members are pinned.
    pub fn begin_group(&mut self, seating: &Seating) {
        let indexes =
            |ids: &[ServerId]| Vec::from_iter(ids.iter().filter_map(|id| self.by_id.get(id).copied()));
        let (members, formers) = (indexes(&seating.members), indexes(&seating.formers));
        let (moves, pinned) = (formers.len(), (1 << members.len()) - 1);
        let formers = formers.into_iter().chain(indexes(&seating.barred)).collect();
        self.groups.push(Bench { members: Vec::new(), formers, pinned, newest: seating.newest, moves });
        members.into_iter().for_each(|site| self.add_member(self.groups.len() - 1, site));
    }

    /// Judges the sites' room as if their data were spread over so many more seats.
    pub fn expect_seats(&mut self, more: usize) {
        let fills = self.loads.iter().zip(&self.weights).map(|(&load, &weight)| weights::fill(load, weight));
        let seats = self.loads.iter().sum::<usize>() + more;
        self.roomy_fill = weights::roomy_fill(self.sites, seats, fills.max().unwrap_or(0));
    }

    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    pub fn member(&self, group: usize, seat: Seat) -> ServerId {
        self.sites[self.holder(group, seat)].id
    }

    pub fn members(&self, group: usize) -> Vec<ServerId> {
        self.groups[group].members.iter().map(|&site| self.sites[site].id).collect()
    }

    pub fn domain(&self, site: usize) -> usize {
        self.domains[site]
    }

    pub fn appetite(&self, site: usize) -> Appetite {
        self.sites[site].appetite
    }

    pub fn load(&self, site: usize) -> usize {
        self.loads[site]
    }

    pub fn loads(&self) -> Vec<usize> {
        self.loads.clone()
    }

    /// How heavily one more seat would weigh on a site.
    pub fn burden(&self, site: usize) -> Burden {
        self.burden_of(site, self.loads[site] + 1)
    }

    /// How heavily this many seats weigh on a site.
    pub fn burden_of(&self, site: usize, seats: usize) -> Burden {
        (weights::fill(seats, self.weights[site]).max(self.roomy_fill), seats)
    }

    /// How many groups a site already shares with the members of the other seats.
    pub fn overlap(&self, group: usize, seat: Seat, site: usize) -> usize {
        let others = self.seats(group).filter(|&other| other != seat);
        others.map(|other| usize::from(self.shared[site][self.holder(group, other)])).sum()
    }

    /// How many members of the other seats are in a site's domain.
    pub fn neighbours(&self, group: usize, seat: Seat, site: usize) -> usize {
        let others = self.seats(group).filter(|&other| other != seat);
        others.filter(|&other| self.domains[self.holder(group, other)] == self.domains[site]).count()
    }

    /// The most members that a group has in one domain.
    pub fn crowding(&self, group: usize) -> usize {
        most_in_one_domain(self.groups[group].members.iter().map(|&site| self.domains[site]))
    }

    /// The sites that could take a seat, without making the group more crowded than it is.
    pub fn takers(&self, group: usize, seat: Seat) -> impl Iterator<Item = usize> {
        let (Bench { members, formers, .. }, crowding) = (&self.groups[group], self.crowding(group));
        (0..self.sites.len()).filter(move |site| {
            matches!(self.appetite(*site), Appetite::Share | Appetite::Sated)
                && !members.contains(site)
                && !formers.contains(site)
                && self.neighbours(group, seat, *site) < crowding
        })
    }

    /// Moves members that share a domain to domains that have fewer of their group, until none can move.
    pub fn separate(&mut self) -> Vec<Move> {
        let mut moves = Vec::new();
        for group in 0..self.groups.len() {
            while let Some(step) = self.separating_step(group) {
                moves.push(self.take(step));
            }
        }
        moves
    }

    /// The busiest member of the group's most crowded domain gives its seat to the least busy site of the emptiest.
    fn separating_step(&self, group: usize) -> Option<Step> {
        let company = |seat| self.neighbours(group, seat, self.holder(group, seat));
        let shared = self.seats(group).filter(|&seat| company(seat) > 0);
        let seat = shared.max_by_key(|&seat| (company(seat), self.burden(self.holder(group, seat))))?;
        let better =
            self.takers(group, seat).filter(|&site| self.neighbours(group, seat, site) < company(seat));
        let site = better.min_by_key(|&site| (self.neighbours(group, seat, site), self.burden(site)))?;
        Some(Step { group, seat, site })
    }

    fn take(&mut self, Step { group, seat, site }: Step) -> Move {
        self.assign(group, seat, site);
        self.groups[group].moves += 1;
        Move { group, seat, to: self.sites[site].id }
    }

    /// From now on only these of the existing seats may change hands.
    pub fn pin_all_but(&mut self, seats: &[(usize, Seat)]) {
        self.groups.iter_mut().for_each(|bench| bench.pinned = u64::MAX);
        seats.iter().for_each(|&(group, seat)| self.groups[group].pinned &= !(1 << seat.0));
    }

    /// From now on only the first `count` seats of each group may not change hands.
    pub fn pin_first(&mut self, count: usize) {
        self.groups.iter_mut().for_each(|bench| bench.pinned = (1 << count) - 1);
    }

    pub fn assign(&mut self, group: usize, seat: Seat, site: usize) {
        let leaver = std::mem::replace(&mut self.groups[group].members[usize::from(seat.0)], site);
        self.loads[leaver] -= 1;
        self.loads[site] += 1;
        for &partner in self.groups[group].members.iter().filter(|&&partner| partner != site) {
            self.shared[leaver][partner] -= 1;
            self.shared[partner][leaver] -= 1;
            self.shared[site][partner] += 1;
            self.shared[partner][site] += 1;
        }
    }

    /// Fills a group up with the sites that are furthest below their quotas, and least acquainted.
    pub fn fill_group(&mut self, group: usize, width: usize, quotas: &[usize]) -> Option<()> {
        let mut overlaps: Vec<_> =
            self.sites.iter().map(|site| (site.appetite == Appetite::Share).then_some(0)).collect();
        self.groups[group].formers.iter().for_each(|&site| overlaps[site] = None);
        for seat in 0..width {
            if seat == self.groups[group].members.len() {
                let open =
                    overlaps.iter().enumerate().filter_map(|(site, overlap)| Some((site, (*overlap)?)));
                let (site, _) = open.min_by_key(|&(site, overlap)| (self.surplus(site, quotas), overlap))?;
                self.add_member(group, site);
            }
            let chosen = self.groups[group].members[seat];
            for (site, overlap) in overlaps.iter_mut().enumerate() {
                let apart = self.domains[site] != self.domains[chosen];
                *overlap = overlap.filter(|_| apart).map(|sum| sum + usize::from(self.shared[chosen][site]));
            }
        }
        Some(())
    }

    /// Passes seats from sites above their quotas to sites below, until no more can be passed.
    pub fn level(&mut self, quotas: &[usize]) -> Vec<Move> {
        let mut moves = Vec::new();
        // Sites take turns, the shortest first, so that the moves made at one time go to different sites.
        let mut short: VecDeque<usize> = (0..self.sites.len()).collect();
        short.make_contiguous().sort_by_key(|&site| self.surplus(site, quotas));
        while let Some(site) = short.pop_front() {
            if self.surplus(site, quotas) >= 0 || self.appetite(site) != Appetite::Share {
                continue;
            }
            if (0..self.sites.len()).all(|site| self.surplus(site, quotas) <= 0) {
                break;
            }
            let Some(chain) = self.chain_to(site, quotas) else { continue };
            for step in chain {
                if self.can_take(step.group, step.seat, step.site) {
                    moves.push(self.take(step));
                }
            }
            short.push_back(site);
        }
        moves
    }

    /// Exchanges members between these groups wherever that evens out who shares groups with whom.
    pub fn mingle(&mut self, groups: Range<usize>) {
        let seats: Vec<_> =
            groups.flat_map(|group| self.seats(group).map(move |seat| (group, seat))).collect();
        for attempt in 0..seats.len() * EXCHANGES_PER_SEAT {
            let (here, seat) = seats[attempt % seats.len()];
            let (there, other) =
                seats[(xxh3_64(&(attempt as u64).to_le_bytes()) % seats.len() as u64) as usize];
            let (first, second) = (self.holder(here, seat), self.holder(there, other));
            if here == there || !self.can_take(here, seat, second) || !self.can_take(there, other, first) {
                continue;
            }
            let before = self.overlap(here, seat, first) + self.overlap(there, other, second);
            self.assign(here, seat, second);
            self.assign(there, other, first);
            if self.overlap(here, seat, second) + self.overlap(there, other, first) > before {
                self.assign(there, other, second);
                self.assign(here, seat, first);
            }
        }
    }

    /// The shortest chain of moves that gives `short` a seat at the cost of a site above its quota. Where
    /// domains forbid the direct move, `short` takes a seat from a site that then takes another's.
    fn chain_to(&self, short: usize, quotas: &[usize]) -> Option<Vec<Step>> {
        let mut loses: BTreeMap<usize, Step> = BTreeMap::new();
        let mut frontier = VecDeque::from([short]);
        while let Some(site) = frontier.pop_front() {
            if let Some(last) = self.best_seat_for(site, quotas) {
                return Some(
                    std::iter::successors(Some(last), |step| loses.get(&step.site).copied()).collect(),
                );
            }
            for step in self.steps(site) {
                let holder = self.holder(step.group, step.seat);
                if holder != short && self.appetite(holder) == Appetite::Share && !loses.contains_key(&holder)
                {
                    loses.insert(holder, step);
                    frontier.push_back(holder);
                }
            }
        }
        None
    }

    fn best_seat_for(&self, site: usize, quotas: &[usize]) -> Option<Step> {
        let surplus = |step: &Step| self.surplus(self.holder(step.group, step.seat), quotas);
        let rank = |step: &Step| {
            let bench = &self.groups[step.group];
            (bench.newest, bench.moves, Reverse(surplus(step)))
        };
        let steps: Vec<Step> = self.steps(site).filter(|step| surplus(step) > 0).collect();
        let best = steps.iter().map(rank).min()?;
        let tied = steps.into_iter().filter(|step| rank(step) == best);
        tied.min_by_key(|step| self.overlap(step.group, step.seat, site))
    }

    /// Every seat that a site could take.
    fn steps(&self, site: usize) -> impl Iterator<Item = Step> {
        (0..self.groups.len()).flat_map(move |group| {
            let open = self.open_seats(group, site);
            self.seats(group).filter(move |seat| open & (1 << seat.0) != 0).map(move |seat| Step {
                group,
                seat,
                site,
            })
        })
    }

    fn can_take(&self, group: usize, seat: Seat, site: usize) -> bool {
        self.open_seats(group, site) & (1 << seat.0) != 0
    }

    /// A bit for each seat of a group that a site could take: if its domain has seats, only those.
    fn open_seats(&self, group: usize, site: usize) -> u64 {
        let bench = &self.groups[group];
        if bench.formers.contains(&site) || bench.members.contains(&site) {
            return 0;
        }
        let same_domain =
            self.seats(group).filter(|&seat| self.domains[self.holder(group, seat)] == self.domains[site]);
        same_domain.map(|seat| 1 << seat.0).reduce(|a, b| a | b).unwrap_or(u64::MAX) & !bench.pinned
    }

    fn add_member(&mut self, group: usize, site: usize) {
        for &partner in &self.groups[group].members {
            self.shared[site][partner] += 1;
            self.shared[partner][site] += 1;
        }
        self.groups[group].members.push(site);
        self.loads[site] += 1;
    }

    fn seats(&self, group: usize) -> impl Iterator<Item = Seat> + use<> {
        (0..self.groups[group].members.len() as u8).map(Seat)
    }

    fn holder(&self, group: usize, seat: Seat) -> usize {
        self.groups[group].members[usize::from(seat.0)]
    }

    fn surplus(&self, site: usize, quotas: &[usize]) -> isize {
        self.loads[site] as isize - quotas[site] as isize
    }
}
