//! Freed space comes back, and a full disk stops blobs but nothing else.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use host::{Access, BLOCK, Host};
use simhost::{Latency, Node, Stop};
use stripeline_engine::{Blob, Engine, Error, Growth, Options};

use crate::machine::{DIRECTORY, allocated, commit, disk, open, open_with, settle, simulate, while_running};
use crate::model::{ROWS, noise};

const BLOB: usize = 40_000;

/// Appends blobs until there are `most` or the engine is full.
async fn fill(engine: &Engine, most: usize) -> Vec<Blob> {
    let mut blobs = Vec::new();
    while blobs.len() < most {
        engine.room().await;
        match engine.lock().append_blob(Bytes::from(vec![1; BLOB])) {
            Err(Error::Full) => break,
            blob => blobs.push(blob.unwrap()),
        }
    }
    commit(engine).await.unwrap();
    blobs
}

async fn await_checkpoint(node: &Node) {
    let header = || node.contents(&format!("{DIRECTORY}/rows")).unwrap()[..BLOCK].to_vec();
    let before = header();
    while header() == before {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

fn keeps_a_block_of_a_blob(node: &Node) -> bool {
    let disk = disk(node);
    disk.list().unwrap().iter().filter(|name| name.ends_with(".log")).any(|name| {
        let file = disk.open(name, Access::Cached).unwrap();
        let mut bytes = vec![0; file.length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        bytes.chunks(BLOCK).any(|block| block == [1; BLOCK])
    })
}

/// Takes all the room that is left, as another program might.
fn crowd(node: &Node, host: &Host) {
    let file = host.open_disk(Path::new("other")).unwrap().open("hog", Access::Cached).unwrap();
    let mut offsets = (file.length().unwrap()..).step_by(BLOCK);
    offsets.find(|&offset| file.write_at(offset, &[1; BLOCK]).is_err());
    assert!(allocated(node, "hog") > 0);
}

#[test]
fn an_engine_that_was_begun_on_a_full_disk_opens_once_there_is_room() {
    for blocks in 0..12 {
        simulate(0, async |node| {
            node.set_capacity(blocks * BLOCK as u64);
            let refusal = open(&node).await.err();
            assert!(matches!(refusal, None | Some(Error::Full)), "{refusal:?}");
            node.set_capacity(64 << 20);
            fill(&open(&node).await.unwrap(), 1).await;
        });
    }
}

#[test]
fn freed_blobs_give_their_space_back() {
    for segment_bytes in [200_000, 64 << 20] {
        simulate(0, async |node| {
            let engine = open_with(&node, Options { segment_bytes, ..Options::tiny() }).await.unwrap();
            let blobs = fill(&engine, 200).await;
            blobs.iter().step_by(2).for_each(|&blob| engine.lock().free_blob(blob));
            settle().await;
            assert!(allocated(&node, ".log") <= 100 * (BLOB + 2 * BLOCK) as u64);
            for &blob in blobs.iter().skip(1).step_by(2) {
                assert_eq!(engine.read_blob(blob, 0..BLOB).await.unwrap(), vec![1; BLOB]);
            }
            blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
            settle().await;
            assert!(allocated(&node, ".log") < 16 * BLOCK as u64, "more is left than is not worth a hole");
            assert_eq!(engine.space().used, 0);
            assert_eq!(
                node.files().len(),
                7,
                "only two formats, the index, rows, receipts, ballast and one segment remain"
            );
            assert!(!keeps_a_block_of_a_blob(&node), "what is left could hide a whole blob");
        });
    }
}

#[test]
fn a_crash_leaks_no_freed_space() {
    for changes in 0..120 {
        simulate(changes.into(), async |node| {
            let engine = open(&node).await.unwrap();
            let blobs = fill(&engine, 30).await;
            settle().await;
            blobs[1..].iter().for_each(|&blob| engine.lock().free_blob(blob));
            commit(&engine).await.unwrap();
            node.stop_after_disk_changes(changes, Stop::PowerOff);
            settle().await;
            node.power_off();
            let _engine = open(&node).await.unwrap();
            settle().await;
            // The live blob's blocks, and one for each copy of the last batch.
            assert!(allocated(&node, ".log") <= (BLOB.next_multiple_of(BLOCK) + 2 * BLOCK) as u64);
        });
    }
}

#[test]
fn the_index_shrinks_after_mass_deletes() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        (0..20_000).for_each(|key| engine.lock().put(ROWS, &key, &vec![1; 100]));
        settle().await;
        let before = allocated(&node, "index");
        (100..20_000).for_each(|key| engine.lock().delete(ROWS, &key));
        settle().await;
        assert!(allocated(&node, "index") < before / 10);
        assert_eq!(open(&node).await.unwrap().lock().range(ROWS, ..).count(), 100);
    });
}

#[test]
fn writers_go_on_while_the_index_is_copied_and_a_crash_loses_none_of_their_changes() {
    const KEPT: u16 = 2000;
    for rounds in [1, 4, 8, 1000] {
        simulate(rounds.into(), async |node| {
            let engine = open(&node).await.unwrap();
            let mut expected: BTreeMap<_, _> = (0..KEPT).map(|key| (key, noise(key.into(), 100))).collect();
            // Those that are kept lie at the end of the files.
            for keys in [KEPT..10 * KEPT, 0..KEPT] {
                keys.for_each(|key| engine.lock().put(ROWS, &key, &noise(key.into(), 100)));
                settle().await;
            }
            node.set_disk_latency(Latency { usual: 50, slow_share: 0.0, slow: 50 });
            (KEPT..10 * KEPT).for_each(|key| engine.lock().delete(ROWS, &key));
            let before = allocated(&node, "index");
            await_checkpoint(&node).await;
            let mut round = 0;
            while round < rounds && allocated(&node, "index") > before / 2 {
                engine.room().await;
                round += 1;
                // More than the memtable has room for, on both sides of the place that the copy has reached.
                for key in (0..200).chain(KEPT - 200..KEPT) {
                    let value = noise(u64::from(round) << 16 | u64::from(key), 100);
                    engine.lock().put(ROWS, &key, &value);
                    expected.insert(key, value);
                }
                for key in [round, KEPT - round] {
                    engine.lock().delete(ROWS, &key);
                    expected.remove(&key);
                }
                commit(&engine).await.unwrap();
            }
            assert!((rounds.min(8)..1000).contains(&round), "writers had {round} turns");
            node.power_off();
            let engine = open(&node).await.unwrap();
            assert!(engine.lock().range(ROWS, ..).map(Result::unwrap).eq(expected));
        });
    }
}

#[test]
fn segments_that_keep_getting_holes_do_not_hold_up_the_rest() {
    const OLD: usize = 30;
    const HOLES: usize = 10;
    simulate(0, async |node| {
        let options =
            Options { segment_bytes: 1, batch_bytes: 1 << 20, replay_bytes: 1 << 30, ..Options::tiny() };
        let engine = open_with(&node, options).await.unwrap();
        let mut old = Vec::new();
        for _ in 0..OLD {
            old.push(fill(&engine, HOLES + 1).await);
        }
        let newest = fill(&engine, 1).await[0];
        settle().await;
        node.set_disk_latency(Latency { usual: 1000, slow_share: 0.0, slow: 1000 });
        engine.lock().free_blob(newest);
        for hole in 0..HOLES {
            old.iter().for_each(|blobs| engine.lock().free_blob(blobs[hole]));
            settle().await;
        }
        assert!(matches!(engine.read_blob(newest, 0..BLOB).await, Err(Error::Gone)));
    });
}

#[test]
fn a_segment_with_many_holes_does_not_hold_up_the_rest_and_gets_them_all_in_the_end() {
    const HOLES: usize = 500;
    simulate(0, async |node| {
        let options = Options { segment_bytes: 1, batch_bytes: 1 << 30, ..Options::default() };
        let engine = open_with(&node, options).await.unwrap();
        let riddled = fill(&engine, 2 * HOLES).await;
        let whole = fill(&engine, 1).await[0];
        settle().await;
        let engine = {
            engine.close().await.unwrap();
            open_with(&node, Options::default()).await.unwrap()
        };
        let files = node.files().len();
        riddled.iter().step_by(2).chain([&whole]).for_each(|&blob| engine.lock().free_blob(blob));
        node.stop_after_disk_changes(HOLES as u32 / 2, Stop::PowerOff);
        settle().await;
        assert_eq!(node.files().len(), files - 1, "the free segment waited for the other's holes");
        let _engine = open(&node).await.unwrap();
        settle().await;
        assert!(allocated(&node, ".log") <= (HOLES * (BLOB + 2 * BLOCK)) as u64);
    });
}

#[test]
fn a_full_engine_still_takes_table_changes_and_frees() {
    for (disk, capacity) in [(4 << 20, None), (1 << 30, Some(4 << 20))] {
        simulate(0, async |node| {
            node.set_capacity(disk);
            let engine = open_with(&node, Options { capacity, ..Options::tiny() }).await.unwrap();
            let blobs = fill(&engine, usize::MAX).await;
            assert!((70..105).contains(&blobs.len()), "{} blobs fitted", blobs.len());
            for round in 0..2000 {
                engine.lock().put(ROWS, &(round % 50), &vec![1; 100]);
                commit(&engine).await.unwrap();
            }
            blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
            settle().await;
            assert_eq!(fill(&engine, 60).await.len(), 60);
        });
    }
}

#[test]
fn the_ballast_lets_frees_through_when_others_fill_the_disk() {
    simulate(0, async |node| {
        node.set_capacity(8 << 20);
        let host = node.boot();
        let engine = Engine::open(&host, Path::new(DIRECTORY), Options::tiny()).await.unwrap();
        let blobs = fill(&engine, 50).await;
        settle().await;
        crowd(&node, &host);
        assert_eq!(engine.space().free, 0);
        blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
        commit(&engine).await.unwrap();
        settle().await;
        assert_eq!(fill(&engine, 20).await.len(), 20);
    });
}

#[test]
fn a_disk_with_no_room_at_all_fails_as_full_and_not_as_corrupt() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        let blobs = fill(&engine, 5).await;
        node.set_capacity(0);
        // A shorter row would fit in the block that holds the last batch's parity.
        engine.lock().put(ROWS, &0, &vec![1; 2 * BLOCK]);
        assert!(matches!(commit(&engine).await, Err(Error::Full)));
        node.power_off();
        node.set_capacity(1 << 30);
        let engine = open(&node).await.unwrap();
        assert_eq!(engine.read_blob(blobs[4], 0..BLOB).await.unwrap(), vec![1; BLOB]);
    });
}

#[test]
fn a_full_disk_opens_if_a_crash_left_freed_space_to_give_back() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        let blobs = fill(&engine, 50).await;
        settle().await;
        node.set_disk_latency(Latency { usual: 100, slow_share: 0.0, slow: 100 });
        blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
        await_checkpoint(&node).await;
        // A batch that is left to replay makes the opening checkpoint.
        engine.lock().put(ROWS, &0, &vec![1]);
        commit(&engine).await.unwrap();
        disk(&node).remove("ballast").unwrap();
        // The simulated disk frees no file that the dead process still has open.
        drop(engine);
        settle().await;
        assert!(allocated(&node, ".log") > 20 * BLOB as u64, "the sweep has finished");
        node.set_capacity(node.used());
        open(&node).await.unwrap();
    });
}

#[test]
fn an_idle_engine_leaves_its_disk_alone() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        fill(&engine, 5).await;
        settle().await;
        node.stop_after_disk_changes(0, Stop::Kill);
        settle().await;
        assert!(node.is_running());
    });
}

#[test]
fn blobs_alone_start_a_checkpoint_without_waiting_for_its_timer() {
    simulate(0, async |node| {
        let hour = Duration::from_secs(3600);
        let options = Options { checkpoint_delay: 2 * hour, batch_bytes: 1 << 20, ..Options::tiny() };
        let engine = open_with(&node, options).await.unwrap();
        for _ in 0..50 {
            tokio::time::timeout(hour, fill(&engine, 4)).await.expect("a writer waited for the timer");
        }
    });
}

#[test]
fn a_neighbour_that_takes_all_the_room_again_and_again_gets_little_of_the_ballast() {
    simulate(0, async |node| {
        node.set_capacity(64 << 20);
        let host = node.boot();
        let engine = Engine::open(&host, Path::new(DIRECTORY), Options::default()).await.unwrap();
        let blobs = fill(&engine, 100).await;
        settle().await;
        for key in 0..8 {
            crowd(&node, &host);
            engine.lock().put(ROWS, &key, &vec![1; 2 * BLOCK]);
            commit(&engine).await.unwrap();
        }
        crowd(&node, &host);
        blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
        commit(&engine).await.unwrap();
        settle().await;
        assert!(allocated(&node, ".log") < 10 * BLOB as u64);
    });
}

#[test]
#[should_panic(expected = "E4: nothing can be freed")]
fn known_bug_e4_a_neighbour_that_takes_every_free_block_for_long_enough_outlasts_the_ballast() {
    simulate(0, async |node| {
        node.set_capacity(8 << 20);
        let host = node.boot();
        let engine = Engine::open(&host, Path::new(DIRECTORY), Options::tiny()).await.unwrap();
        let blobs = fill(&engine, 100).await;
        settle().await;
        for key in 0..100 {
            crowd(&node, &host);
            engine.lock().put(ROWS, &key, &vec![1; BLOCK]);
            if commit(&engine).await.is_err() {
                break;
            }
        }
        crowd(&node, &host);
        let free_all = async {
            let host = node.boot();
            let engine = Engine::open(&host, Path::new(DIRECTORY), Options::tiny()).await?;
            crowd(&node, &host);
            blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
            commit(&engine).await
        };
        assert!(!matches!(free_all.await, Err(Error::Full)), "E4: nothing can be freed");
    });
}

/// Leaves a full disk, blobs in the index, and more rows in the log than the ballast could checkpoint.
async fn crash_with_no_room_for_a_checkpoint(node: &Node) -> Vec<Blob> {
    let options = Options { memtable_bytes: 8 << 20, replay_bytes: 8 << 20, ..Options::tiny() };
    let engine = open_with(node, options).await.unwrap();
    let blobs = fill(&engine, 100).await;
    settle().await;
    (0..400).for_each(|key| engine.lock().put(ROWS, &key, &noise(key.into(), 500)));
    commit(&engine).await.unwrap();
    node.power_off();
    drop(engine);
    settle().await;
    node.set_capacity(node.used());
    blobs
}

#[test]
fn a_disk_with_no_room_for_a_checkpoint_opens_and_can_be_read_and_emptied() {
    simulate(0, async |node| {
        let blobs = crash_with_no_room_for_a_checkpoint(&node).await;
        for _ in 0..3 {
            let engine = open(&node).await.unwrap();
            settle().await;
            assert_eq!(engine.lock().range(ROWS, ..).count(), 400);
            assert_eq!(engine.read_blob(blobs[99], 0..BLOB).await.unwrap(), vec![1; BLOB]);
            assert!(fill(&engine, 1).await.is_empty());
            engine.close().await.unwrap();
        }
        let engine = open(&node).await.unwrap();
        engine.ample_room().await;
        blobs[1..].iter().for_each(|&blob| engine.lock().free_blob(blob));
        commit(&engine).await.unwrap();
        settle().await;
        assert_eq!(fill(&engine, 20).await.len(), 20);
        assert_eq!(engine.read_blob(blobs[0], 0..BLOB).await.unwrap(), vec![1; BLOB]);
    });
}

#[test]
fn a_power_cut_while_there_is_no_room_for_a_checkpoint_loses_nothing() {
    for changes in 0..150 {
        simulate(changes.into(), async |node| {
            let blobs = crash_with_no_room_for_a_checkpoint(&node).await;
            let host = node.boot();
            node.stop_after_disk_changes(changes, Stop::PowerOff);
            let free_most = async {
                let engine = Engine::open(&host, Path::new(DIRECTORY), Options::tiny()).await?;
                {
                    let mut tables = engine.lock();
                    blobs[1..].iter().for_each(|&blob| tables.free_blob(blob));
                    tables.put(ROWS, &400, &Vec::new());
                }
                settle().await;
                commit(&engine).await
            };
            let is_committed = matches!(while_running(&node, free_most).await, Some(Ok(())));
            node.power_off();
            let engine = open(&node).await.unwrap();
            let rows = engine.lock().range(ROWS, ..).count();
            assert!(rows == 401 || rows == 400 && !is_committed);
            for &blob in if rows == 400 { &blobs[..] } else { &blobs[..1] } {
                assert_eq!(engine.read_blob(blob, 0..BLOB).await.unwrap(), vec![1; BLOB]);
            }
        });
    }
}

/// Expects more rows than any disk could hold, and checkpoints until the provision has stopped growing.
async fn provide_without_limit(engines: &[Engine]) {
    for round in 0..40 {
        for engine in engines {
            engine.lock().provide_for(u64::MAX);
            engine.lock().put(ROWS, &0, &vec![round]);
        }
        settle().await;
    }
}

#[test]
fn many_engines_that_share_a_disk_do_not_fill_it_with_their_provisions() {
    simulate(0, async |node| {
        const DISK_BYTES: u64 = 256 << 20;
        node.set_capacity(DISK_BYTES);
        let (host, mut engines) = (node.boot(), Vec::new());
        for name in 0..16 {
            engines.push(Engine::open(&host, Path::new(&name.to_string()), Options::tiny()).await.unwrap());
        }
        provide_without_limit(&engines).await;
        assert!(allocated(&node, "ballast") < DISK_BYTES / 16, "{}", allocated(&node, "ballast"));
    });
}

#[test]
fn an_engine_that_fills_its_own_disk_provides_about_a_64th_of_it_and_keeps_that_over_a_restart() {
    simulate(0, async |node| {
        const DISK_BYTES: u64 = 128 << 20;
        node.set_capacity(DISK_BYTES);
        let engine = open(&node).await.unwrap();
        engine.lock().provide_for(u64::MAX);
        fill(&engine, usize::MAX).await;
        settle().await;
        assert!(allocated(&node, "ballast") > DISK_BYTES / 64);
        node.power_off();
        let engine = open(&node).await.unwrap();
        provide_without_limit(std::slice::from_ref(&engine)).await;
        assert!(allocated(&node, "ballast") > DISK_BYTES / 64);

        engine.lock().provide_for(0);
        engine.lock().delete(ROWS, &0);
        settle().await;
        assert!(allocated(&node, "ballast") < DISK_BYTES / 256);
    });
}

#[test]
fn a_full_disk_refuses_even_the_last_kind_of_rows_before_it_stops_the_engine() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        engine.lock().provide_for(u64::MAX);
        let blobs = fill(&engine, 150).await;
        settle().await;
        let mut rows = 0;
        while engine.lock().has_room(Growth::Last) {
            assert!(rows < 5000, "rows are never refused");
            node.set_capacity(node.used() + Options::tiny().reserve_bytes / 8);
            (rows..rows + 10).for_each(|key| engine.lock().put(ROWS, &key, &noise(key.into(), 100)));
            rows += 10;
            settle().await;
        }
        assert!(rows > 100, "only {rows} rows were taken");
        blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
        settle().await;
        assert_eq!(fill(&engine, 20).await.len(), 20);
    });
}
