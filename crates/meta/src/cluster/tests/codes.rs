use std::collections::BTreeSet;

use layout::{Code, Layout};
use protocol::ServerId;
use protocol::cluster::CodeError;
use protocol::namespace::Striping;
use protocol::status::Health;

use super::super::layouts::BadLayout;
use super::super::{Command, choose_layout, founding, groups_fit_layout};
use super::Cluster;

fn code(text: &str) -> Code {
    text.parse().unwrap()
}

impl Cluster {
    fn set_code(&mut self, code: Code) -> Result<(), CodeError> {
        let first_code = code.for_first_chunk();
        let codes = Vec::from_iter(first_code.into_iter().chain([code]));
        founding::growth(&self.survey(), &codes)?.into_iter().for_each(|command| self.apply(command));
        self.apply(Command::SetCode { code, first_code });
        Ok(())
    }

    fn layout(&self, seed: u64, code: Option<Code>) -> Result<Layout, BadLayout> {
        choose_layout(&self.engine.lock(), seed, Striping { code, ..Striping::default() }).unwrap()
    }

    /// The fewest and the most seats that a running server has in the groups of one code.
    fn seats_in(&self, code: Code) -> (usize, usize) {
        let roster = self.roster();
        let seats = |&id: &u64| roster.groups_of(ServerId(id)).filter(|group| group.code == code).count();
        (self.running.iter().map(seats).min().unwrap(), self.running.iter().map(seats).max().unwrap())
    }
}

#[tokio::test]
async fn first_chunks_spread_over_narrow_groups_unless_a_code_is_asked_for() {
    let cluster = Cluster::with_code(32, code("16+4")).await;
    let layouts = Vec::from_iter((0..200).map(|seed| cluster.layout(seed, None).unwrap()));
    for layout in &layouts {
        assert_eq!(
            (layout.code, layout.first_code, layout.groups.len()),
            (code("16+4"), Some(code("5+4")), 33)
        );
        assert!(groups_fit_layout(&cluster.engine.lock(), layout).unwrap());
    }
    assert!(BTreeSet::from_iter(layouts.iter().map(Layout::first_group)).len() > 28);

    for asked in ["16+4", "5+4"].map(code) {
        let layout = cluster.layout(1, Some(asked)).unwrap();
        assert_eq!((layout.code, layout.first_code, layout.groups.len()), (asked, None, 32));
    }
    assert_eq!(cluster.layout(1, Some(code("8+2"))), Err(BadLayout::NoSuchCode(code("8+2"))));
}

#[tokio::test]
async fn each_code_loads_the_servers_evenly_after_growth_a_new_code_and_a_loss() {
    let mut cluster = Cluster::formatted(12).await;
    let too_few = CodeError::TooFewDomains { code: code("16+4"), domains: 12 };
    assert_eq!(cluster.set_code(code("16+4")), Err(too_few));

    (12..24).for_each(|server| cluster.start(server));
    cluster.pass(60);
    cluster.set_code(code("16+4")).unwrap();
    (24..48).for_each(|server| cluster.start(server));
    cluster.pass(100);
    // The old code gets no more groups, but those that it has spread over the new servers too.
    let codes = ["8+2", "5+4", "16+4"].map(code);
    assert_eq!(codes.map(|code| cluster.seats_in(code)), [(5, 5), (9, 9), (20, 20)]);

    cluster.stop([7]);
    cluster.pass(10);
    assert_eq!(cluster.set_code(code("12+3")), Err(CodeError::ServersDown));
    cluster.pass(100);
    assert_eq!(codes.map(|code| cluster.seats_in(code)), [(5, 6), (9, 10), (20, 21)]);
    assert_eq!(cluster.status().health, Health::Ok);
}

#[tokio::test]
async fn the_grace_is_cut_short_only_once_writes_must_wait() {
    let mut cluster = Cluster::with_code(24, code("16+4")).await;
    cluster.stop([1, 2, 3]);
    cluster.pass(30);
    assert_eq!([1, 2, 3].map(|server| cluster.seats(server)), [29; 3]);
    cluster.stop([4]);
    cluster.pass(15);
    assert!(cluster.seats(1) < 29);
}

#[tokio::test]
async fn a_cluster_that_wants_spare_seats_gains_them_in_a_few_steps_as_it_grows() {
    let mut cluster = Cluster::with_code(21, code("16+4")).await;
    cluster.start(21);
    cluster.pass(30);
    assert_eq!(cluster.layout(0, None).unwrap().code, code("16+4"));

    cluster.apply(Command::WantSpareSeats(protocol::cluster::WantSpareSeats(true)));
    let mut codes = Vec::new();
    for server in 22..31 {
        cluster.pass(30);
        codes.push(cluster.layout(0, None).unwrap().code.spares());
        cluster.start(server);
    }
    assert_eq!(codes, [0, 1, 2, 2, 4, 4, 4, 4, 8]);
    assert_eq!(cluster.layout(0, None).unwrap().first_code, Some(code("5+4")));
}

#[tokio::test]
async fn with_spare_seats_no_new_file_begins_in_a_group_that_is_short_of_members() {
    let mut cluster = Cluster::with_code(64, code("16+4+8")).await;
    let usual = cluster.layout(0, None).unwrap().first_group();
    let members = Vec::from_iter(cluster.roster().group(usual).unwrap().members.iter().map(|it| it.server.0));
    cluster.stop(members[..4].iter().copied());
    cluster.pass(7);
    assert!((0..500).all(|seed| cluster.layout(seed, None).unwrap().first_group() != usual));
    members[..4].iter().for_each(|&server| cluster.start(server));
    cluster.pass(2);
    assert_eq!(cluster.layout(0, None).unwrap().first_group(), usual);
}

#[tokio::test]
async fn with_spare_seats_servers_that_are_down_keep_their_seats_for_as_long_as_no_record_is_at_stake() {
    let mut cluster = Cluster::with_code(64, code("16+4+8")).await;
    let group = cluster.roster().groups[0].clone();
    let now =
        |cluster: &Cluster| Vec::from_iter(cluster.roster().groups[0].members.iter().map(|it| it.server));
    let (before, absence) =
        (now(&cluster), |it: &Cluster| it.reconciler.absences_in([group.id].into_iter())[&group.id]);
    cluster.stop([1, 10, 11, 21, 22].map(|seat| before[seat].0));
    cluster.pass(30);
    assert_eq!((absence(&cluster).down.len(), absence(&cluster).overdue.len()), (5, 0));
    cluster.pass(850);
    assert_eq!((now(&cluster), absence(&cluster).overdue.len()), (before.clone(), 5));
    cluster.pass(30);
    assert_eq!(now(&cluster).iter().zip(&before).filter(|(now, before)| now != before).count(), 5);

    let before = now(&cluster);
    cluster.stop([2, 3, 4, 5, 25].map(|seat| before[seat].0));
    cluster.pass(15);
    let replaced = (0..28).filter(|&seat| now(&cluster)[seat] != before[seat]);
    assert_eq!(Vec::from_iter(replaced), [2, 3, 4, 5]);
}

#[tokio::test]
async fn a_server_that_is_down_loses_its_seat_once_writers_wait_for_a_compaction() {
    let mut cluster = Cluster::with_code(16, code("8+3+3")).await;
    let member = |cluster: &Cluster, seat: usize| cluster.roster().groups[0].members[seat].server.0;
    let (down, bloated) = (member(&cluster, 9), member(&cluster, 0));
    cluster.stop([down]);
    cluster.pass(100);
    assert_eq!(member(&cluster, 9), down);
    cluster.bloated.insert(bloated);
    cluster.pass(2);
    assert_ne!(member(&cluster, 9), down);
}
