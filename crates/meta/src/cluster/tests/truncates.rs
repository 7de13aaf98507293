//! Bars, cuts and lifts, as the state machine orders them.

use std::time::Duration;

use engine::Tables;
use protocol::history::RecoveryId;
use protocol::namespace::{Refusal, WriteBarrier};
use protocol::{FileEvent, FileId, Generation, Truncation};

use super::super::bury;
use super::super::tables::CUTS;
use super::Cluster;
use crate::cluster::truncate::cuts;
use crate::rollback::history;

const FILE: FileId = FileId(7);

/// Completes the file's last cut, and gives the bar that stands or a new one.
pub(crate) fn next_bar(tables: &mut Tables, file: FileId, size: u64) -> Option<WriteBarrier> {
    if let Some(cut) = cuts::pending(tables, file).unwrap() {
        cuts::complete(tables, &[(file, cut)]).unwrap();
    }
    cuts::raise(tables, file, Vec::new(), size, Duration::ZERO).unwrap();
    tables.get(CUTS, &file.0).unwrap()?.bar(file)
}

fn fact(tables: &Tables) -> Option<FileEvent> {
    tables.get(CUTS, &FILE.0).unwrap().map(|pending| pending.fact())
}

fn take_over(tables: &mut Tables, leadership: u64, recovery: u64) {
    let (recovery, (stamps, announced)) = (RecoveryId(recovery), Default::default());
    history::apply(tables, history::Command::TakeOver { leadership, recovery, stamps, announced }).unwrap();
}

#[tokio::test]
async fn a_cut_never_changes_and_only_callers_that_want_its_length_share_it() {
    let cluster = Cluster::with_code(3, layout::Code::COPIES).await;
    let tables = &mut cluster.engine.lock();
    let bar = next_bar(tables, FILE, 500);
    assert_eq!(cuts::truncate(tables, FILE, bar, 900).unwrap(), Err(Refusal::Unbarred(FILE)));
    assert_eq!(cuts::shared_cut(tables, FILE, bar, 500).unwrap(), None);
    assert_eq!(cuts::truncate(tables, FILE, bar, 500).unwrap(), Ok(Generation(1)));
    let shared = [500, 100].map(|size| cuts::shared_cut(tables, FILE, bar, size).unwrap());
    assert_eq!(shared, [Some(Generation(1)), None]);
    assert_eq!(cuts::truncate(tables, FILE, bar, 500).unwrap(), Err(Refusal::Unbarred(FILE)));

    cuts::lift(tables, &[(FILE, Generation(1))]).unwrap();
    cuts::raise(tables, FILE, Vec::new(), 100, Duration::ZERO).unwrap();
    assert_eq!(
        fact(tables),
        Some(FileEvent::Truncation(Truncation { generation: Generation(1), from: 500, size: 500 }))
    );
    assert!(!cuts::is_complete(tables, FILE, Generation(1)).unwrap());

    let next = next_bar(tables, FILE, 500);
    assert_eq!(cuts::shared_cut(tables, FILE, next, 500).unwrap(), None, "that cut came before this call");
    assert_eq!(cuts::truncate(tables, FILE, next, 500).unwrap(), Ok(Generation(2)));
    // A repeat, by a leader that did not see the first commit.
    cuts::complete(tables, &[(FILE, Generation(1))]).unwrap();
    assert_eq!([1, 2].map(|cut| cuts::is_complete(tables, FILE, Generation(cut)).unwrap()), [true, false]);
    bury(tables, FILE).unwrap();
    assert!(cuts::is_complete(tables, FILE, Generation(2)).unwrap());
}

#[tokio::test]
async fn a_bar_cannot_be_used_after_its_lift_or_an_election() {
    let cluster = Cluster::with_code(3, layout::Code::COPIES).await;
    let tables = &mut cluster.engine.lock();
    let lifted = next_bar(tables, FILE, 0);
    cuts::lift(tables, &[(FILE, Generation(1))]).unwrap();
    assert_eq!(cuts::truncate(tables, FILE, lifted, 0).unwrap(), Err(Refusal::Unbarred(FILE)));
    cuts::complete(tables, &[(FILE, Generation(1))]).unwrap();

    let inherited = next_bar(tables, FILE, 0);
    assert_eq!(cuts::truncate(tables, FILE, lifted, 0).unwrap(), Err(Refusal::Unbarred(FILE)));
    take_over(tables, 7, 0);
    assert_eq!(cuts::truncate(tables, FILE, inherited, 0).unwrap(), Err(Refusal::Unbarred(FILE)));
    assert_eq!(cuts::generation(tables, FILE).unwrap(), Generation(0));
}

#[tokio::test]
async fn a_restore_repeats_no_truncate_that_was_under_way_and_calls_none_complete() {
    let cluster = Cluster::with_code(3, layout::Code::COPIES).await;
    let tables = &mut cluster.engine.lock();
    let bar = next_bar(tables, FILE, 0);
    let in_flight = cuts::truncate(tables, FILE, bar, 0).unwrap().unwrap();
    take_over(tables, 7, 1);
    assert_eq!(fact(tables), None);
    assert_eq!(cuts::shared_cut(tables, FILE, bar, 0).unwrap(), None);
    assert_eq!(cuts::truncate(tables, FILE, bar, 0).unwrap(), Err(Refusal::Forgotten));

    let bar = next_bar(tables, FILE, 900);
    let generation = cuts::truncate(tables, FILE, bar, 900).unwrap().unwrap();
    assert_eq!(fact(tables), Some(FileEvent::Truncation(Truncation { generation, from: 900, size: 900 })));
    cuts::complete(tables, &[(FILE, generation)]).unwrap();
    assert!(generation > in_flight && !cuts::is_complete(tables, FILE, in_flight).unwrap());
}
