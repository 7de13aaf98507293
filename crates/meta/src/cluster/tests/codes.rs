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
