use std::collections::BTreeSet;

use protocol::FileId;
use protocol::cluster::TombstoneCursor;
use protocol::namespace::Striping;

use super::super::layouts::BadLayout;
use super::super::tables::groups;
use super::super::{bury, choose_layout};
use super::Cluster;
use crate::cluster::tombstones;

#[tokio::test]
async fn a_layout_has_every_group_unless_a_count_asks_for_the_fewest_that_span_it() {
    let cluster = Cluster::formatted(64).await;
    let tables = cluster.engine.lock();
    let shape = |count| {
        let layout = choose_layout(&tables, 1, Striping { count, ..Striping::default() }).unwrap().unwrap();
        let members = groups(&tables, &layout.groups).unwrap().into_iter().flat_map(|group| group.members);
        (layout.groups.len(), members.map(|member| member.server).collect::<BTreeSet<_>>().len())
    };
    assert_eq!([None, Some(64), Some(1000), Some(1)].map(shape), [(64, 64), (64, 64), (64, 64), (1, 10)]);
    assert!(matches!(shape(Some(16)), (2, 16..)));

    let firsts = (0..200).map(|seed| {
        choose_layout(&tables, seed, Striping { count: Some(1), ..Striping::default() })
            .unwrap()
            .unwrap()
            .groups[0]
    });
    assert!(firsts.collect::<BTreeSet<_>>().len() > 48);
}

#[tokio::test]
async fn an_impossible_unit_is_refused() {
    let cluster = Cluster::formatted(12).await;
    for unit in [0, 1 << 30, u32::MAX] {
        let chosen =
            choose_layout(&cluster.engine.lock(), 1, Striping { unit: Some(unit), ..Striping::default() })
                .unwrap();
        assert!(matches!(chosen, Err(BadLayout::Impossible(_))), "{unit}");
    }
}

#[tokio::test]
async fn after_a_restore_a_group_may_be_written_as_soon_as_it_is_confirmed() {
    let mut cluster = Cluster::with_code(3, layout::Code::COPIES).await;
    let (recovery, (stamps, announced)) = (protocol::history::RecoveryId(1), Default::default());
    let restore = crate::rollback::history::Command::TakeOver { leadership: 7, recovery, stamps, announced };
    crate::rollback::history::apply(&mut cluster.engine.lock(), restore).unwrap();
    (0..3).for_each(|server| cluster.start(server));
    let (id, mut tables) = (layout::GroupId(0), cluster.engine.lock());
    let group = |tables: &engine::Tables| super::super::tables::groups(tables, &[id]).unwrap().remove(0);
    let may_be_written =
        |tables: &engine::Tables| crate::cluster::rollback::restore::may_be_written(tables, &[id]).unwrap();
    assert!(group(&tables).unconfirmed && !may_be_written(&tables));
    let last_change = group(&tables).lineage.last();
    crate::cluster::rollback::restore::confirm(&mut tables, &[(id, last_change)]).unwrap();
    assert!(!group(&tables).unconfirmed && may_be_written(&tables));
}

#[tokio::test]
async fn a_server_that_follows_the_tombstones_learns_of_exactly_the_dead_ids_and_neighbours_merge() {
    let cluster = Cluster::with_code(3, layout::Code::COPIES).await;
    let mut tables = cluster.engine.lock();
    let (mut cursor, mut known, mut dead) = (TombstoneCursor::default(), BTreeSet::new(), BTreeSet::new());
    let evens_then_odds = [(0..10_000).step_by(2), (1..5000).step_by(2), (4001..10_000).step_by(2)];
    for ids in evens_then_odds {
        for id in ids {
            bury(&mut tables, FileId(id)).unwrap();
            dead.insert(id);
        }
        loop {
            let orders = tombstones::after(&tables, cursor).unwrap();
            known.extend(orders.tombstones.iter().flat_map(|tombstone| tombstone.first.0..=tombstone.last.0));
            cursor = orders.cursor;
            if !orders.more {
                break;
            }
        }
        assert_eq!(known, dead);
    }
    assert_eq!(tombstones::after(&tables, TombstoneCursor::default()).unwrap().tombstones.len(), 1);
}
