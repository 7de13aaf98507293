//! A last batch that nothing follows: it is dropped in silence only if nobody was told that it was durable.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use host::BLOCK;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use simhost::{Node, Spoil, Stop};
use stripeline_engine::{Engine, Error, Options};
use tokio::time::sleep;

use crate::machine::{DIRECTORY, commit, file, open, open_with, simulate, while_running};
use crate::model::FILES;

const LOG: &str = "vault/0000000000.log";
const RECEIPTS: &str = "vault/receipts";

async fn add(engine: &Engine, key: u16, bytes: Vec<u8>) -> Result<(), Error> {
    let blob = engine.lock().append_blob(Bytes::from(bytes))?;
    engine.lock().put(FILES, &key, &blob);
    commit(engine).await
}

/// A third of its sectors are zeros, as in a field with a land mask.
fn sparse(length: usize) -> Vec<u8> {
    (0..length).map(|at| u8::from(at / 2000 % 3 > 0) * 9).collect()
}

/// Spoils some blocks of a synced batch, counting from its first, which has no end marker, and some of the
/// receipts. Returns whether the batch is still there, and whether the engine says that it has lost something.
async fn after_damage(
    node: &Node,
    length: usize,
    blocks: &[u64],
    receipts: &[u64],
    how: Spoil,
) -> (bool, bool) {
    node.wipe();
    let engine = open(node).await.unwrap();
    add(&engine, 0, vec![1; 100]).await.unwrap();
    add(&engine, 1, sparse(length)).await.unwrap();
    node.kill();
    blocks.iter().for_each(|block| node.spoil(LOG, (1 + block) * BLOCK as u64, how));
    receipts.iter().for_each(|block| node.spoil(RECEIPTS, block * BLOCK as u64, how));
    let engine = Engine::salvage(&node.boot(), Path::new(DIRECTORY), Options::tiny()).await.unwrap();
    let is_there = engine.lock().get(FILES, &1).unwrap().is_some();
    (is_there, engine.is_incomplete().await.unwrap())
}

#[test]
fn a_last_batch_that_has_rotted_is_kept_or_reported_lost_whichever_blocks_are_struck() {
    simulate(0, async |node| {
        // The batch fills blocks 0 to 6, and has its header in 0 and 1. Its second copy is in block 7, and its parity in 8.
        for (set, is_ordered) in (0..1 << 9).flat_map(|set| [(set, false), (set, true)]) {
            node.set_ordered(is_ordered);
            let blocks = Vec::from_iter((0..9).filter(|block| set >> block & 1 == 1));
            let is_lost = blocks.contains(&7) && (blocks.starts_with(&[0, 1]) || blocks.contains(&6));
            // A small batch after it would have filled just those two blocks, and might have had no receipt.
            let may_hide_another = blocks.ends_with(&[7, 8]);
            for how in [Spoil::Garbage, Spoil::Zeros] {
                let outcome = after_damage(&node, 5 * BLOCK, &blocks, &[], how).await;
                assert_eq!(outcome, (!is_lost, is_lost || may_hide_another), "{how:?} in {blocks:?}");
            }
        }
        for (length, how) in [0, 100].into_iter().flat_map(|it| [(it, Spoil::Garbage), (it, Spoil::Zeros)]) {
            assert_eq!(after_damage(&node, length, &[0, 1], &[], how).await, (false, true));
        }
    });
}

#[test]
fn no_tear_is_taken_for_rot() {
    for seed in 0..1500 {
        simulate(seed, async |node| {
            let length = |nth: u64| [0, 100, 3900, 9000, 30_000][(seed / nth % 5) as usize];
            let engine = open(&node).await.unwrap();
            add(&engine, 0, vec![1; length(1) + seed as usize % 512]).await.unwrap();
            sleep(Duration::from_millis(seed % 2 * 10)).await;
            node.stop_after_disk_changes(1, Stop::PowerOff);
            while_running(&node, add(&engine, 1, sparse(length(5)))).await;
            node.power_off();
            let engine = Engine::salvage(&node.boot(), Path::new(DIRECTORY), Options::tiny()).await.unwrap();
            assert!(!engine.is_incomplete().await.unwrap(), "seed {seed}");
            let blob = engine.lock().get(FILES, &1).unwrap();
            if let Some(blob) = blob {
                assert!(
                    engine.read_blob(blob, 0..blob.len()).await.unwrap() == sparse(length(5)),
                    "seed {seed}"
                );
            }
        });
    }
}

/// Cuts the power in the middle of a batch, and fills one of a file's blocks that are in use with garbage. Returns
/// whether the engine then says that it has lost something, and whether it has kept the batch with wrong bytes.
fn after_tear_and_garbage(seed: u64, file: &str, choose: impl Fn(&[u64]) -> u64) -> (bool, bool) {
    simulate(seed, async |node| {
        let mut random = StdRng::seed_from_u64(seed);
        let [first, second] = [(); 2].map(|()| {
            let most = [1, 300, 4500, 9000, 30_000][random.random_range(0..5)];
            Vec::from_iter((0..random.random_range(0..most)).map(|_| random.random::<u8>()))
        });
        let engine = open(&node).await.unwrap();
        add(&engine, 0, first).await.unwrap();
        // The batch before has no end marker, or has one, or is checkpointed too.
        sleep(Duration::from_millis([0, 10, 5000][seed as usize % 3])).await;
        node.stop_after_disk_changes(1, Stop::PowerOff);
        while_running(&node, add(&engine, 1, second.clone())).await;
        node.power_off();
        node.spoil(file, choose(&node.used_blocks(file)), Spoil::Garbage);
        let engine = Engine::salvage(&node.boot(), Path::new(DIRECTORY), Options::tiny()).await.unwrap();
        let blob = engine.lock().get(FILES, &1).unwrap();
        let is_wrong = match blob {
            Some(blob) => engine.read_blob(blob, 0..blob.len()).await.unwrap() != second,
            None => false,
        };
        (engine.is_incomplete().await.unwrap(), is_wrong)
    })
}

/// One power cut can do both to every server, and a group whose members are all blank serves nothing.
#[test]
fn no_tear_is_taken_for_a_loss_though_the_last_block_that_was_written_is_spoilt_too() {
    for seed in 0..3000 {
        let (is_lost, _) = after_tear_and_garbage(seed, LOG, |blocks| blocks[blocks.len() - 1]);
        assert!(!is_lost, "seed {seed}");
    }
}

/// The last block but two is most often the one in which the blobs end, and padding follows them.
#[test]
fn garbage_where_zeros_were_written_hides_no_tear() {
    for seed in 0..1500 {
        let (_, is_wrong) =
            after_tear_and_garbage(seed, LOG, |blocks| blocks[blocks.len().saturating_sub(3)]);
        assert!(!is_wrong, "seed {seed}");
    }
}

#[test]
fn no_tear_is_taken_for_a_loss_whichever_block_is_spoilt_too() {
    for seed in 0..3000 {
        let file = [LOG, RECEIPTS][seed as usize % 2];
        let choose = |blocks: &[u64]| blocks[seed as usize / 6 % blocks.len()];
        let (is_lost, is_wrong) = after_tear_and_garbage(seed, file, choose);
        assert!(!is_lost && !is_wrong, "seed {seed}");
    }
}

/// In the log, this is byte for byte what a tear leaves.
#[test]
fn a_last_batch_that_rots_to_zeros_is_not_dropped_in_silence_whichever_receipts_rot_with_it() {
    simulate(0, async |node| {
        for (set, how) in (0..1 << 4).flat_map(|set| [(set, Spoil::Zeros), (set, Spoil::Garbage)]) {
            let receipts = Vec::from_iter((0..4).filter(|block| set >> block & 1 == 1));
            let (is_there, _) = after_damage(&node, 5 * BLOCK, &[2, 3], &receipts, how).await;
            assert!(is_there, "{how:?} in {receipts:?}");
            let all = Vec::from_iter(0..9);
            assert_eq!(after_damage(&node, 5 * BLOCK, &all, &receipts, how).await, (false, true));
        }
    });
}

/// Every case of `testing/model/tears.cc`, on the real layout: each block of a batch that took one sync is new, as it was
/// before, zeros or garbage.
#[test]
fn a_batch_on_written_blocks_is_dropped_if_it_shows_their_earlier_contents_and_never_otherwise() {
    let options = || Options { segment_bytes: 1 << 20, prealloc_bytes: 16 * BLOCK as u64, ..Options::tiny() };
    for (length, is_ordered) in [0, 100, 3900, 9000].into_iter().zip([true, false].into_iter().cycle()) {
        simulate(0, async |node| {
            node.set_ordered(is_ordered);
            let engine = open_with(&node, options()).await.unwrap();
            for _ in 0..18 {
                add(&engine, 0, vec![1; 100]).await.unwrap();
            }
            let (before, syncs) = (node.contents(LOG).unwrap(), node.syncs());
            add(&engine, 1, sparse(length)).await.unwrap();
            assert_eq!(node.syncs(), syncs + 1);
            let (after, image) = (node.contents(LOG).unwrap(), node.snapshot());
            let changed =
                (0..after.len()).step_by(BLOCK).filter(|&at| before[at..][..BLOCK] != after[at..][..BLOCK]);
            let blocks = Vec::from_iter(changed);
            for case in 0..1 << (2 * blocks.len()) {
                node.restore(image.clone());
                let states =
                    Vec::from_iter((0..blocks.len()).map(|nth| b"ne0?"[case >> (2 * nth) & 3] as char));
                for (&at, state) in blocks.iter().zip(&states) {
                    match state {
                        'e' => {
                            file(&node, "0000000000.log").write_at(at as u64, &before[at..][..BLOCK]).unwrap()
                        }
                        '0' => node.spoil(LOG, at as u64, Spoil::Zeros),
                        '?' => node.spoil(LOG, at as u64, Spoil::Garbage),
                        _ => {}
                    }
                }
                let engine = Engine::salvage(&node.boot(), Path::new(DIRECTORY), options()).await.unwrap();
                let (is_lost, blob) =
                    (engine.is_incomplete().await.unwrap(), engine.lock().get(FILES, &1).unwrap());
                assert!(
                    states.contains(&'e') || is_lost || blob.is_some(),
                    "{states:?} was dropped in silence"
                );
                if states.iter().filter(|state| "0?".contains(**state)).count() <= 1 {
                    assert!(!is_lost, "{states:?} was taken for a loss");
                    if let Some(blob) = blob {
                        assert!(
                            engine.read_blob(blob, 0..length).await.unwrap() == sparse(length),
                            "{states:?}"
                        );
                    }
                }
            }
        });
    }
}

#[test]
fn a_batch_that_lengthens_the_log_takes_a_second_sync_only_if_the_file_system_needs_it() {
    simulate(0, async |node| {
        for (is_ordered, syncs) in [(true, 1), (false, 2)] {
            node.set_ordered(is_ordered);
            let engine = open(&node).await.unwrap();
            let before = node.syncs();
            add(&engine, 0, sparse(9000)).await.unwrap();
            assert_eq!(node.syncs() - before, syncs);
        }
    });
}

/// From the making of the engine on, each life ends at some change to the disk. A power cut also spoils one block.
#[test]
fn no_run_of_crashes_in_commits_and_openings_is_taken_for_a_loss() {
    for seed in 0..600 {
        simulate(seed, async |node| {
            let (mut random, mut durable) = (StdRng::seed_from_u64(seed), 0);
            for life in 0..12 {
                let (host, mut has_opened) = (node.boot(), false);
                let how = if random.random_bool(0.75) { Stop::PowerOff } else { Stop::Kill };
                node.stop_after_disk_changes(random.random_range(0..if life == 0 { 70 } else { 45 }), how);
                let work = async {
                    let engine = Engine::salvage(&host, Path::new(DIRECTORY), Options::tiny()).await?;
                    has_opened = node.is_running();
                    assert!(!engine.is_incomplete().await?, "seed {seed}");
                    let kept = engine.lock().range(FILES, ..).count() as u16;
                    assert!(!node.is_running() || kept >= durable, "seed {seed}");
                    for key in kept.. {
                        add(&engine, key, sparse([0, 100, 3900, 30_000][random.random_range(0..4)])).await?;
                        durable = if node.is_running() { key + 1 } else { durable };
                    }
                    Ok::<_, Error>(())
                };
                let outcome = while_running(&node, work).await;
                assert!(outcome.is_none(), "seed {seed}: {outcome:?}");
                // Only an opening mends a spoilt block, and two of them are more than one power cut does.
                let logs = node.files().into_iter().map(|it| it.0).filter(|path| path.ends_with(".log"));
                let log = logs.filter(|path| !node.used_blocks(path).is_empty()).max();
                if let Some(log) = log.filter(|_| has_opened && matches!(how, Stop::PowerOff)) {
                    let file = if random.random() { RECEIPTS } else { &log };
                    let blocks = node.used_blocks(file);
                    let block = blocks[blocks.len() - 1 - random.random_range(0..blocks.len().min(12))];
                    node.spoil(file, block, if random.random() { Spoil::Garbage } else { Spoil::Zeros });
                }
            }
        });
    }
}
