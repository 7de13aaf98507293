//! Migration from the previous format converts each row exactly once, wherever it is interrupted, or refuses beforehand.

use std::path::Path;

use simhost::{Node, Spoil, Stop};
use stripeline_engine::upgrade::{DROP, Step, Unconvertible, Upgrade};
use stripeline_engine::{Blob, DISK_VERSION, Engine, Error, Options, PREVIOUS_DISK_VERSION, Table};
use tokio::sync::watch;

use crate::machine::{DIRECTORY, disk, file, open, open_with, simulate, while_running};

const GROWN: Table<u32, (u32, Vec<u8>)> = Table::new(1);
/// The same table, with the field that the step adds.
const GROWN_NOW: Table<u32, (u8, u32, Vec<u8>)> = Table::new(1);
const KEPT: Table<(), Blob> = Table::new(2);
const DROPPED: Table<u32, u32> = Table::new(3);
const ROWS: u32 = 600;
const FORMAT_FILES: [&str; 2] = ["format", "format.spare"];

/// A row that went through this twice would read wrongly.
const STEP: Step = &[(3, DROP), (1, |value| Ok(Some([&[7], value].concat())))];

fn options(step: Step) -> Options {
    Options { upgrade: Some(Upgrade { step, progress: watch::Sender::default() }), ..Options::tiny() }
}

/// Leaves an engine of the previous format that was killed, with half of its rows only in its log.
fn make_old(node: &Node) {
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/engine/format9")).unwrap() {
        let entry = entry.unwrap();
        let file = file(node, entry.file_name().to_str().unwrap());
        file.write_at(0, &std::fs::read(entry.path()).unwrap()).and_then(|()| file.sync()).unwrap();
    }
    disk(node).sync().unwrap();
}

fn label_as_old(node: &Node, name: &str) {
    let mut bytes = contents(node, name)[..20].to_vec();
    bytes[8..12].copy_from_slice(&PREVIOUS_DISK_VERSION.to_be_bytes());
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_be_bytes());
    let file = file(node, name);
    file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
}

fn contents(node: &Node, name: &str) -> Vec<u8> {
    node.contents(&format!("{DIRECTORY}/{name}")).unwrap()
}

/// The old build refuses if either file has another version.
fn is_open_to_old_build(node: &Node) -> bool {
    FORMAT_FILES.iter().all(|name| contents(node, name)[8..12] == PREVIOUS_DISK_VERSION.to_be_bytes())
}

/// Looks at the rows as the old build would, and then puts the disk back.
async fn assert_rows_are_old(node: &Node) {
    let image = node.snapshot();
    let engine = open_with(node, options(&[])).await.unwrap();
    let rows: Vec<_> = engine.lock().range(GROWN, ..).map(Result::unwrap).collect();
    assert!(rows.into_iter().eq((0..ROWS).map(|key| (key, (key, vec![key as u8; 100])))));
    assert_eq!(engine.lock().range(DROPPED, ..).count(), ROWS as usize);
    node.restore(image);
}

async fn assert_migrates(node: &Node) {
    let engine = open_with(node, options(STEP)).await.unwrap();
    let rows: Vec<_> = engine.lock().range(GROWN_NOW, ..).map(Result::unwrap).collect();
    assert!(rows.into_iter().eq((0..ROWS).map(|key| (key, (7, key, vec![key as u8; 100])))));
    assert_eq!(engine.lock().range(DROPPED, ..).count(), 0);
    let blob = engine.lock().get(KEPT, &()).unwrap().unwrap();
    assert_eq!(engine.read_blob(blob, 0..8).await.unwrap(), b"fragment"[..]);
    assert!(FORMAT_FILES.iter().all(|name| contents(node, name)[8..12] == DISK_VERSION.to_be_bytes()));
}

#[test]
fn a_migration_may_be_stopped_at_any_disk_operation() {
    for (seed, how) in [(1, Stop::PowerOff), (2, Stop::PowerOff), (3, Stop::Kill)] {
        simulate(seed, async |node| {
            make_old(&node);
            let (old, mut half_done) = (node.snapshot(), 0);
            for changes in 0.. {
                node.restore(old.clone());
                let host = node.boot();
                node.stop_after_disk_changes(changes, how);
                let opening = Engine::open(&host, Path::new(DIRECTORY), options(STEP));
                let is_done = while_running(&node, opening).await.transpose().unwrap().is_some();
                node.stop(how);
                if is_open_to_old_build(&node) {
                    assert_rows_are_old(&node).await;
                } else if open(&node).await.is_err() {
                    half_done += 1;
                }
                assert_migrates(&node).await;
                if is_done {
                    break;
                }
            }
            assert!(half_done > 10, "only {half_done} crashes fell inside the migration");
        });
    }
}

#[test]
fn an_old_format_file_that_is_put_back_converts_no_row_again() {
    simulate(0, async |node| {
        make_old(&node);
        assert_migrates(&node).await;
        FORMAT_FILES.into_iter().for_each(|name| label_as_old(&node, name));
        assert_migrates(&node).await;
    });
}

#[test]
fn a_migration_is_refused_beforehand_unless_it_fits() {
    simulate(0, async |node| {
        make_old(&node);
        Engine::check_upgrade(&node.boot(), Path::new(DIRECTORY), options(STEP)).await.unwrap();
        let (old, used, mut refusals) = (node.snapshot(), node.used(), 0);
        for spare in (0..=1 << 20).step_by(32 << 10) {
            node.restore(old.clone());
            node.set_capacity(used + spare);
            match open_with(&node, options(STEP)).await {
                Ok(_) => assert_migrates(&node).await,
                Err(Error::NoRoomToMigrate { .. }) => {
                    assert!(is_open_to_old_build(&node) && spare < 1 << 20);
                    node.set_capacity(Node::DEFAULT_CAPACITY);
                    assert_rows_are_old(&node).await;
                    refusals += 1;
                }
                Err(error) => panic!("with {spare} bytes to spare: {error}"),
            }
        }
        assert!(refusals > 0);
    });
}

#[test]
fn a_migration_that_finds_the_disk_full_after_a_crash_goes_on_once_there_is_room() {
    simulate(0, async |node| {
        make_old(&node);
        let old = node.snapshot();
        for changes in (0..300).step_by(7) {
            node.restore(old.clone());
            let host = node.boot();
            node.stop_after_disk_changes(changes, Stop::PowerOff);
            while_running(&node, Engine::open(&host, Path::new(DIRECTORY), options(STEP))).await;
            node.power_off();
            node.set_capacity(node.used());
            let opened = open_with(&node, options(STEP)).await.map(drop);
            assert!(
                matches!(opened, Ok(()) | Err(Error::NoRoomToMigrate { .. } | Error::Full)),
                "{opened:?}"
            );
            node.set_capacity(Node::DEFAULT_CAPACITY);
            assert_migrates(&node).await;
        }
    });
}

#[test]
fn a_row_that_cannot_be_converted_is_found_before_any_changes() {
    const FAILS_LATE: Step = &[STEP[1], (3, |_| Err(Unconvertible("unknown".into())))];
    simulate(0, async |node| {
        make_old(&node);
        let opened = open_with(&node, options(FAILS_LATE)).await;
        assert!(matches!(opened, Err(Error::Unconvertible { table: 3, .. })));
        assert!(is_open_to_old_build(&node));
        assert_rows_are_old(&node).await;
    });
}

#[test]
fn an_old_engine_is_migrated_despite_any_bad_sector_or_a_lost_copy_of_its_tables() {
    simulate(0, async |node| {
        make_old(&node);
        let old = node.snapshot();
        for (path, _) in node.files() {
            node.restore(old.clone());
            for (offset, how) in node.used_blocks(&path).into_iter().zip(Spoil::ALL.into_iter().cycle()) {
                node.restore(old.clone());
                node.spoil(&path, offset, how);
                if path.ends_with("rows") {
                    disk(&node).remove("index").unwrap();
                }
                assert_migrates(&node).await;
            }
        }
        node.restore(old);
        disk(&node).remove("rows").unwrap();
        assert_migrates(&node).await;
    });
}
