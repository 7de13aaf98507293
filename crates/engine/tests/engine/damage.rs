//! One bad sector costs at most the blob bytes in it. Worse damage is repaired or refused, and nothing is deleted for it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use host::{BLOCK, DiskFile};
use rand::Rng;
use simhost::{Node, Spoil, Stop};
use stripeline_engine::{DISK_VERSION, Engine, Error, Options, Table};

use crate::machine::{DIRECTORY, commit, disk, file, open, open_with, settle, simulate, while_running};
use crate::model::{Contents, FILES, Model, ROWS, noise};

const FIRST_SEGMENT: &str = "0000000000.log";
/// Longer than the log waits before it writes an end marker, and shorter than a checkpoint's delay.
const MOMENT: Duration = Duration::from_millis(100);

fn path(name: &str) -> String {
    format!("{DIRECTORY}/{name}")
}

fn flip(file: &dyn DiskFile, offset: u64) {
    let mut byte = [0];
    assert_eq!(file.read_at(offset, &mut byte).unwrap(), 1);
    file.write_at(offset, &[byte[0] ^ 1 << (offset % 8)]).unwrap();
}

fn replace(node: &Node, name: &str, bytes: &[u8]) {
    let file = file(node, name);
    file.set_length(0).and_then(|()| file.write_at(0, bytes)).unwrap();
}

/// The bytes of every file that holds what nothing else does.
fn originals(node: &Node) -> BTreeMap<String, Vec<u8>> {
    let paths = node.files().into_iter().map(|(path, _)| path);
    let paths = paths.filter(|path| path.ends_with(".log") || path.ends_with("rows"));
    paths.map(|path| (path.clone(), node.contents(&path).unwrap())).collect()
}

/// Leaves rows in the index, most of whose log has been swept, and batches with rows and blobs after it.
async fn populate(node: &Node, seed: u64) -> Contents {
    let (engine, mut model) = (open(node).await.unwrap(), Model::new(seed));
    model.run(&engine, 60).await.unwrap();
    settle().await;
    let filler = engine.lock().append_blob(Bytes::from(vec![0; 100_000])).unwrap();
    engine.lock().free_blob(filler);
    settle().await;
    let mut contents = model.latest().clone();
    for (key, blob_bytes, row_bytes) in [(1000, 10, 50), (1001, 9000, 9000), (1002, 0, 50), (1003, 5000, 50)]
    {
        let bytes = Bytes::from(vec![key as u8; blob_bytes]);
        let blob = engine.lock().append_blob(bytes.clone()).unwrap();
        engine.lock().put(FILES, &key, &blob);
        engine.lock().put(ROWS, &key, &vec![7; row_bytes]);
        contents.files.insert(key, bytes);
        contents.rows.insert(key, vec![7; row_bytes]);
        commit(&engine).await.unwrap();
    }
    tokio::time::sleep(MOMENT).await;
    node.kill();
    contents
}

/// Opens the engine as its owners do: if the scrubber stops it, it is closed and opened again.
async fn open_and_scrub(node: &Node) -> Result<Engine, Error> {
    let engine = open(node).await?;
    if engine.scrub().await.is_ok() && engine.close().await.is_ok() {
        return open(node).await;
    }
    engine.close().await.unwrap_err();
    let engine = open(node).await?;
    engine.scrub().await.map(|()| engine)
}

/// Checks every row, and returns how many bytes of blobs are wrong or unreadable.
async fn bytes_lost(engine: &Engine, expected: &Contents) -> usize {
    let rows: BTreeMap<_, _> = engine.lock().range(ROWS, ..).map(Result::unwrap).collect();
    let blobs: BTreeMap<_, _> = engine.lock().range(FILES, ..).map(Result::unwrap).collect();
    assert!(rows == expected.rows && blobs.keys().eq(expected.files.keys()));
    let mut lost = 0;
    for (blob, bytes) in blobs.into_values().zip(expected.files.values()) {
        let differences =
            |found: Bytes, bytes: &[u8]| found.iter().zip(bytes).filter(|(a, b)| a != b).count();
        match engine.read_blob(blob, 0..blob.len()).await {
            Ok(found) => lost += differences(found, bytes),
            Err(_) => {
                // A block is unreadable as a whole, so only a piece that fails is read byte by byte.
                for start in (0..blob.len()).step_by(64) {
                    let piece = start..blob.len().min(start + 64);
                    if let Ok(found) = engine.read_blob(blob, piece.clone()).await {
                        lost += differences(found, &bytes[start..]);
                        continue;
                    }
                    for at in piece {
                        let found = engine.read_blob(blob, at..at + 1).await;
                        lost += found.map_or(1, |found| differences(found, &bytes[at..]));
                    }
                }
            }
        }
    }
    lost
}

async fn assert_whole(node: &Node, expected: &Contents) {
    assert!(Contents::of(&open_and_scrub(node).await.unwrap()).await.unwrap() == *expected);
}

#[test]
fn any_one_bad_sector_costs_at_most_the_blob_bytes_in_it() {
    for (seed, how) in (5..).zip(Spoil::ALL) {
        simulate(seed, async |node| {
            let expected = populate(&node, seed).await;
            sync_every_file(&node);
            let image = node.snapshot();
            for (path, _) in node.files() {
                node.restore(image.clone());
                for offset in (0..node.contents(&path).unwrap().len() as u64).step_by(BLOCK) {
                    node.restore(image.clone());
                    node.spoil(&path, offset, how);
                    let opened = open_and_scrub(&node).await;
                    let engine =
                        opened.unwrap_or_else(|error| panic!("{how:?} at {offset} of {path}: {error}"));
                    let allowed = if path.ends_with(".log") { BLOCK } else { 0 };
                    assert!(bytes_lost(&engine, &expected).await <= allowed, "{how:?} at {offset} of {path}");
                }
            }
        });
    }
}

#[test]
fn a_bad_sector_in_the_last_batch_loses_nothing_though_no_end_marker_was_written() {
    for (seed, how) in (0..).zip(Spoil::ALL) {
        for length in [10, BLOCK, 5 * BLOCK + 7] {
            simulate(seed, async |node| {
                let engine = open_with(&node, Options::default()).await.unwrap();
                let bytes = Bytes::from_iter((0..length).map(|at| (at % 251) as u8 + 1));
                let blob = engine.lock().append_blob(bytes.clone()).unwrap();
                engine.lock().put(FILES, &0, &blob);
                commit(&engine).await.unwrap();
                node.power_off();
                let (image, log) = (node.snapshot(), path(FIRST_SEGMENT));
                for offset in node.used_blocks(&log) {
                    node.restore(image.clone());
                    node.spoil(&log, offset, how);
                    // The second opening finds the repair on the disk.
                    for _ in 0..2 {
                        let engine = open_with(&node, Options::default()).await.unwrap();
                        let files = Contents::of(&engine).await.unwrap().files;
                        assert!(files.get(&0) == Some(&bytes), "{how:?} at {offset}, of {length} bytes");
                        node.power_off();
                    }
                }
            });
        }
    }
}

/// Lets the disk finish writing the end marker, which nothing syncs.
fn sync_every_file(node: &Node) {
    let names = disk(node).list().unwrap();
    names.iter().for_each(|name| file(node, name).sync().unwrap());
}

#[test]
fn a_flipped_bit_in_any_file_is_harmless() {
    simulate(0, async |node| {
        let expected = populate(&node, 5).await;
        sync_every_file(&node);
        let image = node.snapshot();
        for suffix in ["format", "index", "rows", ".log"] {
            for _ in 0..600 {
                node.restore(image.clone());
                node.rot(|path| path.ends_with(suffix)).unwrap();
                let lost = bytes_lost(&open_and_scrub(&node).await.unwrap(), &expected).await;
                assert!(lost <= usize::from(suffix == ".log"));
            }
        }
    });
}

#[test]
fn a_lost_index_is_rebuilt_even_with_a_bad_sector_in_the_row_log() {
    simulate(0, async |node| {
        let expected = populate(&node, 5).await;
        let image = node.snapshot();
        for (offset, how) in node.used_blocks(&path("rows")).into_iter().zip(Spoil::ALL.into_iter().cycle()) {
            node.restore(image.clone());
            disk(&node).remove("index").unwrap();
            node.spoil(&path("rows"), offset, how);
            assert_whole(&node, &expected).await;
        }
    });
}

/// The tree is three nodes deep, some take several pages, and their parity has been updated many times.
#[test]
fn either_file_of_a_deep_index_is_enough_even_with_a_bad_sector() {
    const WIDE: Table<Vec<u8>, Vec<u8>> = Table::new(9);
    simulate(0, async |node| {
        let (engine, mut random, mut rows) =
            (open(&node).await.unwrap(), Model::new(0).random, BTreeMap::new());
        for round in 0..3000 {
            let key = noise(random.random_range(0..500), 120);
            if random.random_bool(if round / 500 == 3 { 0.9 } else { 0.3 }) {
                engine.lock().delete(WIDE, &key);
                rows.remove(&key);
            } else {
                let value = noise(round, if round % 40 == 0 { 9000 } else { round as usize % 700 });
                engine.lock().put(WIDE, &key, &value);
                rows.insert(key, value);
            }
            if round % 10 == 9 {
                settle().await;
            }
        }
        let image = node.snapshot();
        for (nth, offset) in node.used_blocks(&path("rows")).into_iter().enumerate() {
            let [lost, spoilt] = if nth % 2 == 0 { ["index", "rows"] } else { ["rows", "index"] };
            node.restore(image.clone());
            node.spoil(&path(spoilt), offset, Spoil::ALL[nth % Spoil::ALL.len()]);
            for name in [lost, spoilt] {
                disk(&node).remove(name).unwrap();
                let engine = open(&node).await.unwrap();
                assert!(
                    engine
                        .lock()
                        .range(WIDE, ..)
                        .rev()
                        .map(Result::unwrap)
                        .eq(rows.clone().into_iter().rev())
                );
                settle().await;
            }
        }
    });
}

#[test]
fn damage_that_opening_does_not_meet_stops_the_engine_and_is_then_refused() {
    let lose_pages = |node: &Node| {
        for (name, page) in
            ["index", "rows"].into_iter().flat_map(|name| (20..30).map(move |page| (name, page)))
        {
            node.spoil(&path(name), page * BLOCK as u64, Spoil::Garbage);
        }
    };
    let lose_segment = |node: &Node| disk(node).remove(FIRST_SEGMENT).unwrap();
    for (damage, culprit) in [(lose_pages as fn(&Node), "index"), (lose_segment, FIRST_SEGMENT)] {
        simulate(0, async |node| {
            let engine = open_with(&node, Options { segment_bytes: 1, ..Options::tiny() }).await.unwrap();
            for key in 0..300 {
                engine.lock().append_blob(Bytes::from(vec![1])).unwrap();
                engine.lock().put(ROWS, &key, &noise(key.into(), 1000));
                commit(&engine).await.unwrap();
            }
            engine.close().await.unwrap();
            damage(&node);
            let engine = open(&node).await.unwrap();
            engine
                .lock()
                .range(ROWS, ..)
                .flatten()
                .for_each(|(key, row)| assert!(row == noise(key.into(), 1000)));
            settle().await;
            assert!(matches!(engine.close().await, Err(Error::Corrupt(_))));
            assert_refused_untouched(&node, culprit).await;
        });
    }
}

/// Seed 22098409 at `c5f6033`. A voter is set aside for good if its engine says that it is damaged.
#[test]
fn a_suspect_index_on_a_disk_that_is_full_and_failing_is_not_called_beyond_repair() {
    for seed in 0..60 {
        simulate(seed, async |node| {
            let expected = populate(&node, seed).await;
            file(&node, "index.suspect");
            node.set_capacity(node.used() + seed % 6 * BLOCK as u64);
            node.fail_writes(0.1);
            if let Err(error @ (Error::Corrupt(_) | Error::Unreadable(_))) = open(&node).await {
                panic!("seed {seed}: {error}");
            }
            node.set_capacity(Node::DEFAULT_CAPACITY);
            node.fail_writes(0.0);
            assert_whole(&node, &expected).await;
        });
    }
}

#[test]
fn the_index_is_rebuilt_after_any_power_cut() {
    for seed in 0..12 {
        simulate(seed, async |node| {
            let mut model = Model::new(seed);
            for _ in 0..20 {
                let engine = open(&node).await.unwrap();
                model.resume(&engine).await.unwrap();
                node.stop_after_disk_changes(model.random.random_range(0..300), Stop::PowerOff);
                while_running(&node, model.run(&engine, 100)).await;
                node.power_off();
                disk(&node).remove("index").unwrap();
            }
        });
    }
}

#[test]
fn rot_in_the_index_header_never_rolls_back_a_checkpoint() {
    simulate(0, async |node| {
        let expected = populate(&node, 5).await;
        // Without the row log, only the other copy of the header can help.
        let (image, copies) = (node.snapshot(), [0, BLOCK as u64]);
        for offset in 0..512 {
            for copy in copies {
                node.restore(image.clone());
                disk(&node).remove("rows").unwrap();
                flip(&*file(&node, "index"), copy + offset);
                assert_whole(&node, &expected).await;
            }
            node.restore(image.clone());
            copies.into_iter().for_each(|copy| flip(&*file(&node, "index"), copy + offset));
            assert_whole(&node, &expected).await;
        }
    });
}

#[test]
fn an_index_or_a_row_log_that_is_cut_short_or_old_or_foreign_is_made_from_the_other() {
    for (name, other) in [("index", "rows"), ("rows", "index")] {
        simulate(0, async |node| {
            populate(&node, 6).await;
            let foreign = node.contents(&path(name)).unwrap();
            node.wipe();
            populate(&node, 5).await;
            let mut versions = vec![foreign, node.contents(&path(name)).unwrap()];
            let engine = open(&node).await.unwrap();
            for key in 0..3 {
                let blob = engine.lock().get(FILES, &key).unwrap().unwrap();
                engine.lock().free_blob(blob);
                engine.lock().delete(FILES, &key);
                settle().await;
                versions.push(node.contents(&path(name)).unwrap());
            }
            let (expected, image) = (Contents::of(&engine).await.unwrap(), node.snapshot());
            let latest = versions.pop().unwrap();
            versions
                .extend((0..latest.len()).step_by(3 * BLOCK + 100).map(|length| latest[..length].to_vec()));
            for version in versions {
                node.restore(image.clone());
                replace(&node, name, &version);
                assert_whole(&node, &expected).await;
                settle().await;
                disk(&node).remove(other).unwrap();
                assert_whole(&node, &expected).await;
            }
        });
    }
}

#[test]
fn a_missing_file_is_made_again_or_refused_until_it_is_put_back() {
    simulate(0, async |node| {
        let expected = populate(&node, 5).await;
        let (image, names) = (node.snapshot(), disk(&node).list().unwrap());
        let pairs = [vec!["index", "rows"], vec!["format", "format.spare"]];
        for lost in names.iter().map(|name| vec![name.as_str()]).chain(pairs) {
            node.restore(image.clone());
            lost.iter().for_each(|name| disk(&node).rename(name, &format!("moved-{name}")).unwrap());
            if lost.len() == 2 || lost[0].ends_with(".log") {
                assert_refused_untouched(&node, lost[0]).await;
                lost.iter().for_each(|name| disk(&node).rename(&format!("moved-{name}"), name).unwrap());
            }
            assert_whole(&node, &expected).await;
        }
    });
}

async fn salvage(node: &Node) -> Result<Engine, Error> {
    Engine::salvage(&node.boot(), Path::new(DIRECTORY), Options::tiny()).await
}

async fn assert_refused_untouched(node: &Node, culprit: &str) {
    let before = originals(node);
    let Err(error) = salvage(node).await else { panic!("`{culprit}` was not missed") };
    assert!(error.to_string().contains(culprit), "`{culprit}` is not named in: {error}");
    assert!(originals(node) == before);
}

#[test]
fn a_segment_that_has_lost_a_blob_with_its_end_is_refused_until_it_is_put_back() {
    simulate(0, async |node| {
        let expected = populate(&node, 5).await;
        let name = disk(&node).list().unwrap().remove(0);
        let bytes = node.contents(&path(&name)).unwrap();
        replace(&node, &name, &bytes[..100]);
        assert_refused_untouched(&node, &name).await;
        replace(&node, &name, &bytes);
        assert_whole(&node, &expected).await;
    });
}

#[test]
fn old_copies_of_both_the_index_and_the_row_log_are_refused_until_the_new_are_put_back() {
    simulate(0, async |node| {
        let options = Options { segment_bytes: 1 << 30, ..Options::tiny() };
        let engine = open_with(&node, options).await.unwrap();
        let copies = || ["index", "rows"].map(|name| (name, node.contents(&path(name)).unwrap()));
        let mut model = Model::new(0);
        model.run(&engine, 20).await.unwrap();
        settle().await;
        let old = copies();
        model.run(&engine, 60).await.unwrap();
        settle().await;
        let new = copies();
        old.iter().for_each(|(name, bytes)| replace(&node, name, bytes));
        assert_refused_untouched(&node, "older than the log").await;
        new.iter().for_each(|(name, bytes)| replace(&node, name, bytes));
        assert_whole(&node, model.latest()).await;
    });
}

#[test]
fn a_stray_file_called_void_erases_nothing() {
    simulate(0, async |node| {
        let expected = populate(&node, 5).await;
        replace(&node, "void", &node.contents(&path("format")).unwrap());
        assert_whole(&node, &expected).await;
    });
}

#[test]
fn the_scrubber_has_damage_to_one_copy_of_the_tables_repaired_before_the_other_is_lost() {
    for (name, other) in [("index", "rows"), ("rows", "index")] {
        simulate(0, async |node| {
            let expected = populate(&node, 5).await;
            let engine = open(&node).await.unwrap();
            settle().await;
            for (offset, how) in node.used_blocks(&path(name)).into_iter().zip(Spoil::ALL.into_iter().cycle())
            {
                node.spoil(&path(name), offset, how);
            }
            engine.scrub().await.unwrap();
            node.power_off();
            disk(&node).remove(other).unwrap();
            assert_whole(&node, &expected).await;
        });
    }
}

/// Three batches, each with a blob of three blocks. Returns the blocks in which they begin: batch n has its header in the
/// nth and in the block after that, and its second copy in the next of them.
async fn three_batches(node: &Node, pause: Duration) -> Vec<u64> {
    node.wipe();
    let engine = open(node).await.unwrap();
    for key in 0..3 {
        let blob = engine.lock().append_blob(Bytes::from(vec![9; 3 * BLOCK])).unwrap();
        engine.lock().put(FILES, &key, &blob);
        commit(&engine).await.unwrap();
    }
    if !pause.is_zero() {
        tokio::time::sleep(pause).await;
    }
    node.kill();
    (0..4).map(|batch| batch * 5 * BLOCK as u64).collect()
}

fn count_files(engine: &Engine) -> usize {
    engine.lock().range(FILES, ..).count()
}

#[test]
fn two_bad_blocks_do_not_make_a_synced_batch_torn() {
    simulate(0, async |node| {
        for (batch, pause) in [(2, Duration::ZERO), (2, MOMENT), (1, Duration::ZERO)] {
            let headers = three_batches(&node, pause).await;
            for block in [0, BLOCK as u64] {
                node.spoil(&path(FIRST_SEGMENT), headers[batch] + 2 * BLOCK as u64 + block, Spoil::Zeros);
            }
            assert_eq!(count_files(&open(&node).await.unwrap()), 3);
        }
    });
}

#[test]
fn a_batch_that_has_lost_both_copies_is_refused_or_salvaged_with_every_byte_kept() {
    simulate(0, async |node| {
        let headers = three_batches(&node, MOMENT).await;
        [headers[1], headers[1] + BLOCK as u64, headers[2]]
            .iter()
            .for_each(|&offset| node.spoil(&path(FIRST_SEGMENT), offset, Spoil::Garbage));
        let before = originals(&node);
        assert!(matches!(open(&node).await, Err(Error::Corrupt(_))));
        assert!(originals(&node) == before);

        sync_every_file(&node);
        let image = node.snapshot();
        for changes in 0..100 {
            node.restore(image.clone());
            let host = node.boot();
            node.stop_after_disk_changes(changes, Stop::PowerOff);
            let interrupted = Engine::salvage(&host, Path::new(DIRECTORY), Options::tiny());
            while_running(&node, interrupted).await;
            let engine = salvage(&node).await.unwrap();
            assert!(count_files(&engine) == 1 && engine.is_incomplete().await.unwrap());
            let (log, from) = (&before[&path(FIRST_SEGMENT)], headers[1] as usize);
            let mut kept = originals(&node).into_iter().filter(|(path, _)| path.contains("damaged-"));
            assert!(kept.any(|(_, bytes)| bytes.get(from..) == Some(&log[from..])));
            engine.accept_loss().await.unwrap();
            node.power_off();
            assert!(!open(&node).await.unwrap().is_incomplete().await.unwrap());
        }
    });
}

#[test]
fn a_last_batch_that_has_lost_its_second_copy_with_the_end_of_the_file_is_kept_through_further_crashes() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        engine.lock().put(ROWS, &0, &vec![1; 2 * BLOCK]);
        commit(&engine).await.unwrap();
        file(&node, FIRST_SEGMENT).set_length(4 * BLOCK as u64).unwrap();
        sync_every_file(&node);
        let image = node.snapshot();
        for changes in 0..80 {
            node.restore(image.clone());
            let host = node.boot();
            node.stop_after_disk_changes(changes, Stop::PowerOff);
            while_running(&node, Engine::open(&host, Path::new(DIRECTORY), Options::tiny())).await;
            assert_eq!(open(&node).await.unwrap().lock().get(ROWS, &0).unwrap(), Some(vec![1; 2 * BLOCK]));
        }
    });
}

#[test]
fn a_log_whose_end_cannot_be_read_is_not_cut_off() {
    simulate(0, async |node| {
        let headers = three_batches(&node, MOMENT).await;
        [headers[2], headers[2] + BLOCK as u64, headers[3]]
            .iter()
            .for_each(|&offset| node.spoil(&path(FIRST_SEGMENT), offset, Spoil::Unreadable));
        assert_refused_untouched(&node, FIRST_SEGMENT).await;
    });
}

#[test]
fn a_log_with_a_long_run_of_unreadable_blocks_is_named_and_refused_as_unreadable() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        engine.lock().append_blob(Bytes::from(vec![9; 20 * BLOCK])).unwrap();
        commit(&engine).await.unwrap();
        node.kill();
        sync_every_file(&node);
        for offset in node.used_blocks(&path(FIRST_SEGMENT)) {
            node.spoil(&path(FIRST_SEGMENT), offset, Spoil::Unreadable);
        }
        assert!(matches!(open(&node).await, Err(Error::Unreadable(_))));
        assert_refused_untouched(&node, FIRST_SEGMENT).await;
    });
}

#[test]
fn a_copy_of_a_batch_in_another_place_is_not_replayed() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        for value in 0..2 {
            engine.lock().put(ROWS, &0, &vec![value]);
            commit(&engine).await.unwrap();
        }
        let (segment, mut first) = (file(&node, FIRST_SEGMENT), [0; 2 * BLOCK]);
        segment.read_at(0, &mut first).unwrap();
        segment.write_at(3 * BLOCK as u64, &first).unwrap();
        assert_eq!(open(&node).await.unwrap().lock().get(ROWS, &0).unwrap(), Some(vec![1]));
    });
}

#[test]
fn an_older_or_a_newer_format_is_refused_untouched() {
    for version in [stripeline_engine::PREVIOUS_DISK_VERSION - 1, DISK_VERSION + 1] {
        simulate(0, async |node| {
            populate(&node, 5).await;
            let mut format =
                [b"SLVAULT\n", &version.to_be_bytes()[..], b"whatever that build put here"].concat();
            format.extend(
                (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &format) as u32).to_be_bytes(),
            );
            file(&node, "format").write_at(0, &format).unwrap();
            let before = node.files();
            assert!(matches!(open(&node).await, Err(Error::OtherFormat { found }) if found == version));
            assert_eq!(node.files(), before);
        });
    }
}
