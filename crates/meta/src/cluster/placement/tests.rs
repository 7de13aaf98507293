use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::uniform::replace;
use super::*;

/// A dense code's width does not matter once its groups exist.
fn rebalance(sites: &[Site], groups: &[Seating]) -> Vec<Move> {
    super::rebalance(Code::COPIES, sites, groups)
}

fn grow(sites: &[Site], groups: &[Seating], count: usize, width: usize) -> Option<Vec<Vec<ServerId>>> {
    uniform::grow(sites, groups, &vec![Seating::default(); count], width, 0)
}

const TIB: u64 = 1 << 40;

/// A cluster that takes placement's advice as the service does: one move in a group at a time.
struct Cluster {
    sites: Vec<Site>,
    groups: Vec<Seating>,
    width: usize,
}

impl Cluster {
    fn of(servers: usize, width: usize) -> Self {
        Self::in_domains(&(0..servers).collect::<Vec<_>>(), width)
    }

    fn in_domains(domains: &[usize], width: usize) -> Self {
        let mut cluster = Self { sites: Vec::new(), groups: Vec::new(), width };
        cluster.add(domains.iter().copied());
        cluster
    }

    fn add(&mut self, domains: impl Iterator<Item = usize>) {
        for domain in domains {
            let (id, domain) = (ServerId(self.sites.len() as u64), format!("rack{domain}"));
            self.sites.push(Site { id, domain, capacity: TIB, stored: 0, appetite: Appetite::Share });
        }
        self.grow();
    }

    fn grow(&mut self) {
        self.groups.iter_mut().for_each(|group| group.newest = false);
        let born = grow(&self.sites, &self.groups, self.sites.len() - self.groups.len(), self.width).unwrap();
        self.groups.extend(born.into_iter().map(|members| Seating {
            members,
            formers: vec![],
            barred: vec![],
            newest: true,
        }));
        self.check_domains();
    }

    fn make(&mut self, moves: &[Move]) {
        moves.iter().for_each(|step| self.groups[step.group].members[usize::from(step.seat.0)] = step.to);
        self.check_domains();
    }

    /// Returns how many seats moved.
    fn settle(&mut self) -> usize {
        let mut moved = 0;
        for _ in 0..100 {
            let mut moves = rebalance(&self.sites, &self.groups);
            if moves.is_empty() {
                return moved;
            }
            let mut busy = BTreeSet::new();
            moves.retain(|step| busy.insert(step.group));
            moved += moves.len();
            self.make(&moves);
        }
        panic!("rebalancing never ends");
    }

    /// Spreads so many bytes over the seats, and returns how many seats that moves.
    fn store(&mut self, bytes: u64) -> usize {
        let (loads, seats) = (self.loads(), (self.groups.len() * self.width) as u64);
        self.sites.iter_mut().zip(loads).for_each(|(site, load)| site.stored = bytes / seats * load as u64);
        self.settle()
    }

    fn lose(&mut self, site: usize) -> Vec<Move> {
        self.sites[site].appetite = Appetite::Nothing;
        let seat_in = |group: &Seating| group.members.iter().position(|&id| id == self.sites[site].id);
        let seats = self.groups.iter().enumerate();
        let vacancies: Vec<_> =
            seats.filter_map(|(at, group)| Some((at, Seat(seat_in(group)? as u8)))).collect();
        let moves = replace(&self.sites, &self.groups, &vacancies);
        self.make(&moves);
        moves
    }

    fn check_domains(&self) {
        for group in &self.groups {
            let domains: BTreeSet<_> =
                group.members.iter().map(|id| &self.sites[id.0 as usize].domain).collect();
            assert_eq!(domains.len(), self.width, "{group:?}");
        }
    }

    fn loads_in(&self, groups: &[Seating]) -> Vec<usize> {
        let mut loads = vec![0; self.sites.len()];
        groups.iter().flat_map(|group| &group.members).for_each(|id| loads[id.0 as usize] += 1);
        loads
    }

    fn loads(&self) -> Vec<usize> {
        self.loads_in(&self.groups)
    }

    fn most_shared(&self) -> usize {
        let mut shared = BTreeMap::new();
        for members in self.groups.iter().map(|group| &group.members) {
            for pair in
                members.iter().flat_map(|a| members.iter().filter(move |b| a < *b).map(move |b| (a, b)))
            {
                *shared.entry(pair).or_insert(0) += 1;
            }
        }
        shared.into_values().max().unwrap()
    }
}

#[test]
fn equal_servers_sit_in_exactly_as_many_groups_as_a_group_has_seats() {
    for width in [3, 4, 6, 10, 18] {
        for servers in (width..=40).chain([64, 128, 1000]) {
            let mut cluster = Cluster::of(servers, width);
            assert_eq!(cluster.loads(), vec![width; servers], "{servers} servers");
            assert_eq!(cluster.settle(), 0);
        }
    }
}

#[test]
fn two_servers_share_few_groups() {
    for (servers, most) in [(12, 9), (20, 6), (32, 5), (64, 4), (128, 3), (1000, 1)] {
        assert!(Cluster::of(servers, 10).most_shared() <= most, "{servers} servers");
    }
}

#[test]
fn nearly_equal_disks_count_as_equal_and_a_double_disk_as_double_once_they_fill() {
    let mut cluster = Cluster::of(40, 10);
    cluster.sites.iter_mut().zip(0..).for_each(|(site, nth)| site.capacity += nth * TIB / 200);
    assert_eq!(cluster.store(35 * TIB), 0);

    cluster.sites[20].capacity *= 2;
    cluster.settle();
    assert!((19..=20).contains(&cluster.loads()[20]), "{:?}", cluster.loads());
}

#[test]
fn larger_disks_take_more_seats_only_as_the_small_ones_fill_and_rotating_checkpoints_move_none() {
    let mut cluster = Cluster::of(40, 20);
    cluster.sites[32..].iter_mut().for_each(|site| site.capacity *= 8);
    assert_eq!((cluster.settle(), cluster.store(23 * TIB)), (0, 0));

    let mut moved = 0;
    for tib in 24..=50 {
        moved += cluster.store(tib * TIB);
        let (most, fewest_possible) = (*cluster.loads()[..32].iter().max().unwrap() as u64, 15);
        assert_eq!(most, (800 * 60 / 100 / tib).max(fewest_possible), "with {tib} TiB");
    }
    assert_eq!(cluster.loads()[32..], [40; 8]);
    assert!(moved <= 8 * 21, "{moved} seats moved, and each large disk has gained 20");

    for tib in [20, 30, 20, 50] {
        assert_eq!(cluster.store(tib * TIB), 0, "with {tib} TiB");
    }
    cluster.store(10 * TIB);
    assert_eq!(cluster.loads(), vec![20; 40]);
}

#[test]
fn larger_disks_that_join_full_ones_relieve_them() {
    let mut cluster = Cluster::of(20, 10);
    cluster.store(19 * TIB);
    let new = (20..24).map(|id| Site {
        id: ServerId(id),
        domain: format!("rack{id}"),
        capacity: 8 * TIB,
        stored: 0,
        appetite: Appetite::Share,
    });
    cluster.sites.extend(new);
    cluster.grow();
    cluster.settle();
    let old_seats = cluster.loads_in(&cluster.groups[..20]);
    assert!(old_seats[..20].iter().all(|&seats| seats <= 7), "{old_seats:?}");
}

#[test]
fn doubling_spreads_old_and_new_groups_evenly_and_moves_only_half_the_data() {
    let mut cluster = Cluster::of(12, 10);
    cluster.add(12..24);
    assert_eq!(cluster.settle(), 60);
    assert_eq!(cluster.loads(), vec![10; 24]);
    assert_eq!(cluster.loads_in(&cluster.groups[..12]), vec![5; 24]);
}

#[test]
fn one_more_server_costs_at_most_its_own_share_of_moves() {
    let mut cluster = Cluster::of(12, 10);
    for servers in 13..=40 {
        cluster.add(servers - 1..servers);
        assert!(cluster.settle() <= 10, "{servers} servers");
        assert_eq!(cluster.loads(), vec![10; servers]);
    }
}

#[test]
fn each_group_of_a_lost_server_gets_a_different_replacement() {
    for servers in [11, 12, 13, 20, 64] {
        for lost in 0..servers {
            let mut cluster = Cluster::of(servers, 10);
            let takers: BTreeSet<_> = cluster.lose(lost).iter().map(|step| step.to).collect();
            assert_eq!(takers.len(), 10, "server {lost} of {servers}");
            assert_eq!(cluster.settle(), 0);
        }
    }
}

#[test]
fn a_seat_stays_empty_rather_than_go_to_a_former_or_a_domain_in_the_group() {
    assert_eq!(Cluster::of(3, 3).lose(0), []);

    let mut cluster = Cluster::of(4, 3);
    for group in &mut cluster.groups {
        group.formers = (0..4).map(ServerId).filter(|id| !group.members.contains(id)).collect();
    }
    assert_eq!(cluster.lose(0), []);
}

#[test]
fn a_server_that_returns_gets_its_share_back() {
    let mut cluster = Cluster::of(20, 10);
    cluster.lose(7);
    cluster.sites[7].appetite = Appetite::Share;
    assert_eq!(cluster.settle(), 10);
    assert_eq!(cluster.loads(), vec![10; 20]);
}

#[test]
fn a_shedding_server_gives_up_one_seat_and_a_sated_one_takes_none() {
    let mut cluster = Cluster::of(20, 10);
    cluster.sites[0].appetite = Appetite::Shedding;
    cluster.sites[1..19].iter_mut().for_each(|site| site.appetite = Appetite::Sated);
    let moves = rebalance(&cluster.sites, &cluster.groups);
    cluster.make(&moves);
    assert_eq!((moves.len(), cluster.loads()[0], cluster.loads()[19]), (1, 9, 11));
}

#[test]
fn too_few_domains_make_no_groups() {
    let cluster = Cluster::in_domains(&[0, 0, 1, 1, 2, 2], 3);
    assert_eq!(grow(&cluster.sites, &[], 6, 4), None);
}

proptest! {
    #[test]
    fn any_cluster_settles_at_its_quotas_after_growing_and_draining(
        width in 3usize..=10,
        first in prop::collection::vec(0usize..14, 0..30),
        later in prop::collection::vec(0usize..16, 1..20),
        drained in 0usize..3,
    ) {
        let mut cluster = Cluster::in_domains(&(0..=width).chain(first).collect::<Vec<_>>(), width);
        prop_assert_eq!(cluster.settle(), 0);
        cluster.add(later.into_iter());
        cluster.settle();
        cluster.sites[drained].appetite = Appetite::Nothing;
        cluster.settle();

        let quotas = quota::of(&Draft::new(&cluster.sites, &cluster.groups), 0, 0).unwrap();
        prop_assert_eq!(quotas[drained], 0);
        prop_assert_eq!(cluster.loads(), quotas);
    }
}

proptest! {
    /// The groups were formed with every server in its own domain, and then the true domains are given.
    #[test]
    fn corrected_domains_are_separated_as_far_as_they_can_be(racks in 3..14_usize, size in 4..7_usize) {
        let mut cluster = Cluster::of(racks * size, 10);
        cluster.sites.iter_mut().for_each(|site| site.domain = format!("rack{}", site.id.0 as usize % racks));
        for round in 0.. {
            prop_assert!(round < 100, "rebalancing never ends");
            let mut moves = rebalance(&cluster.sites, &cluster.groups);
            if moves.is_empty() {
                break;
            }
            let mut busy = BTreeSet::new();
            moves.retain(|step| busy.insert(step.group));
            moves.iter().for_each(|step| cluster.groups[step.group].members[step.seat.index()] = step.to);
        }
        for group in &cluster.groups {
            let domains = group.members.iter().map(|id| &cluster.sites[id.0 as usize].domain);
            prop_assert_eq!(most_in_one_domain(domains), 10_usize.div_ceil(racks));
        }
    }
}

#[test]
fn servers_share_the_seats_of_the_cores_even_after_losses() {
    for servers in [20, 21, 24, 32, 64, 128] {
        let mut cluster = Cluster::of(servers, 20);
        let most = |cluster: &Cluster| {
            let seats =
                |site: &Site| cluster.groups.iter().filter(|it| it.members[..9].contains(&site.id)).count();
            cluster.sites.iter().map(seats).max().unwrap()
        };
        let mut lists = Vec::from_iter(cluster.groups.iter().map(|group| group.members.clone()));
        spread_cores(&mut lists, 20, 9);
        cluster.groups.iter_mut().zip(lists).for_each(|(group, list)| group.members = list);
        assert!(most(&cluster) <= 10, "{} seats of {servers} groups", most(&cluster));
        (0..(servers - 20).min(4)).for_each(|site| drop(cluster.lose(site)));
        assert!(most(&cluster) <= 13, "{} seats of {servers} groups", most(&cluster));
    }
}
