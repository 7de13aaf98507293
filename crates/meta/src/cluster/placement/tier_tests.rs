use std::collections::BTreeSet;
use std::ops::Range;

use super::*;

struct Cluster {
    code: Code,
    sites: Vec<Site>,
    groups: Vec<Seating>,
}

impl Cluster {
    fn new(code: &str, servers: usize, domains: usize) -> Self {
        let mut cluster = Self { code: code.parse().unwrap(), sites: Vec::new(), groups: Vec::new() };
        cluster.add(servers, domains);
        cluster
    }

    fn add(&mut self, servers: usize, domains: usize) {
        for id in self.sites.len()..self.sites.len() + servers {
            let (id, domain) = (ServerId(id as u64), format!("rack{}", id % domains));
            self.sites.push(Site { id, domain, capacity: 1 << 40, stored: 0, appetite: Appetite::Share });
        }
        let born = grow(self.code, &self.sites, &self.groups, servers).unwrap();
        self.groups.extend(born.into_iter().map(|members| Seating { members, ..Seating::default() }));
        self.make(&[]);
    }

    fn make(&mut self, moves: &[Move]) {
        moves.iter().for_each(|step| self.groups[step.group].members[step.seat.index()] = step.to);
        for group in &self.groups {
            let domains = group.members.iter().map(|id| &self.sites[id.0 as usize].domain);
            assert_eq!(BTreeSet::from_iter(domains).len(), self.code.n());
        }
    }

    /// Makes one move in each group at a time, as the service does. Returns how many it has made.
    fn settle(&mut self) -> usize {
        let mut moved = 0;
        for _ in 0..100 {
            let (mut moves, mut busy) = (rebalance(self.code, &self.sites, &self.groups), BTreeSet::new());
            if moves.is_empty() {
                return moved;
            }
            moves.retain(|step| busy.insert(step.group));
            moved += moves.len();
            self.make(&moves);
        }
        panic!("rebalancing never ends");
    }

    fn seats_of(&self, id: ServerId) -> Vec<(usize, Seat)> {
        let seat = |group: &Seating| group.members.iter().position(|&it| it == id);
        self.groups.iter().enumerate().filter_map(|(nth, it)| Some((nth, Seat(seat(it)? as u8)))).collect()
    }

    /// The fewest and the most of these seats that a serving site has.
    fn shares(&self, seats: Range<usize>) -> (usize, usize) {
        let count = |id| self.seats_of(id).iter().filter(|(_, seat)| seats.contains(&seat.index())).count();
        let serving = self.sites.iter().filter(|site| site.appetite == Appetite::Share);
        let counts = Vec::from_iter(serving.map(|site| count(site.id)));
        (*counts.iter().min().unwrap(), *counts.iter().max().unwrap())
    }

    fn cores(&self) -> BTreeSet<BTreeSet<ServerId>> {
        self.groups.iter().map(|it| it.members[..self.code.core().n()].iter().copied().collect()).collect()
    }
}

#[test]
fn new_groups_give_each_server_its_share_of_each_tier_and_share_a_few_disjoint_cores() {
    for (servers, domains, cores) in [(64, 64, 7), (64, 32, 7), (128, 128, 14), (40, 40, 4)] {
        let mut cluster = Cluster::new("16+4+8", servers, domains);
        assert_eq!([cluster.shares(0..20), cluster.shares(20..28)], [(20, 20), (8, 8)], "{servers}");
        assert_eq!(cluster.cores().len(), cores);
        assert_eq!(BTreeSet::from_iter(cluster.cores().into_iter().flatten()).len(), cores * 9);
        assert_eq!(cluster.settle(), 0);
    }
}

#[test]
fn every_size_of_cluster_loads_the_first_seats_evenly() {
    for code in ["16+4", "12+3", "8+2", "6+2"].map(|code| code.parse::<Code>().unwrap()) {
        for servers in code.n() + 2..45 {
            let mut cluster = Cluster::new(&code.with_spares_for(servers).to_string(), servers, servers);
            cluster.settle();
            assert_eq!(cluster.shares(0..code.n()), (code.n(), code.n()), "{code} on {servers}");
        }
    }
}

#[test]
fn replacements_keep_the_shares_of_first_seats_even() {
    let mut cluster = Cluster::new("16+4+8", 64, 64);
    for lost in 0..8 {
        cluster.sites[lost * 7].appetite = Appetite::Nothing;
        let vacancies = cluster.seats_of(cluster.sites[lost * 7].id);
        let moves = replace(cluster.code, &cluster.sites, &cluster.groups, &vacancies);
        assert_eq!(moves.len(), vacancies.len());
        cluster.make(&moves);
    }
    let (fewest, most) = cluster.shares(0..20);
    assert!(fewest >= 22 && most <= 24, "{fewest} to {most}");
    cluster.settle();
    assert_eq!(cluster.shares(0..20), (22, 23));
}

#[test]
fn growth_spreads_the_first_seats_and_keeps_the_cores_together() {
    let mut cluster = Cluster::new("16+4+8", 64, 1000);
    cluster.add(64, 1000);
    cluster.settle();
    assert_eq!([cluster.shares(0..20), cluster.shares(20..28)], [(20, 20), (8, 8)]);
    assert!(cluster.cores().len() <= 15, "{} cores", cluster.cores().len());
}

#[test]
fn a_server_is_drained_though_each_of_its_seats_has_only_one_taker() {
    let mut cluster = Cluster::new("16+4+8", 29, 29);
    cluster.sites[3].appetite = Appetite::Nothing;
    cluster.settle();
    assert_eq!(cluster.seats_of(ServerId(3)), []);
}
