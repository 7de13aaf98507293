//! A last batch that nothing follows: it is dropped in silence only if a tear explains its damage.

use std::path::Path;

use bytes::Bytes;
use host::BLOCK;
use simhost::{Node, Spoil, Stop};
use stripeline_vault::{Error, Options, Vault};

use crate::machine::{DIRECTORY, commit, open, simulate, while_running};
use crate::model::FILES;

const LOG: &str = "vault/0000000000.log";

async fn add(vault: &Vault, key: u16, bytes: Vec<u8>) -> Result<(), Error> {
    let blob = vault.lock().append_blob(Bytes::from(bytes))?;
    vault.lock().put(FILES, &key, &blob);
    commit(vault).await
}

/// A third of its sectors are zeros, as in a field with a land mask.
fn sparse(length: usize) -> Vec<u8> {
    (0..length).map(|at| u8::from(at / 2000 % 3 > 0) * 9).collect()
}

/// Spoils some blocks of a synced batch, counting from its first, which has no end marker. Returns whether the batch is
/// still there, and whether the vault says that it has lost something.
async fn after_damage(node: &Node, length: usize, blocks: &[u64], how: Spoil) -> (bool, bool) {
    node.wipe();
    let vault = open(node).await.unwrap();
    add(&vault, 0, vec![1; 100]).await.unwrap();
    add(&vault, 1, sparse(length)).await.unwrap();
    node.kill();
    blocks.iter().for_each(|block| node.spoil(LOG, (1 + block) * BLOCK as u64, how));
    let vault = Vault::salvage(&node.boot(), Path::new(DIRECTORY), Options::tiny()).await.unwrap();
    let is_there = vault.lock().get(FILES, &1).unwrap().is_some();
    (is_there, vault.is_incomplete().await.unwrap())
}

#[test]
fn a_last_batch_that_has_rotted_is_kept_or_reported_lost_whichever_blocks_are_struck() {
    simulate(0, async |node| {
        // The batch fills blocks 0 to 6. Its second copy is in block 7, and its parity in 8.
        for set in 0..1 << 9 {
            let blocks = Vec::from_iter((0..9).filter(|block| set >> block & 1 == 1));
            let (is_there, is_lost) = after_damage(&node, 6 * BLOCK, &blocks, Spoil::Garbage).await;
            let has_lost_both_copies = blocks.contains(&7) && (blocks.contains(&0) || blocks.contains(&6));
            // A small batch may have lain in these two.
            let may_have_lost_another = blocks.ends_with(&[7, 8]);
            assert_eq!(
                (is_there, is_lost),
                (!has_lost_both_copies, has_lost_both_copies || may_have_lost_another),
                "{blocks:?}"
            );
        }
        for length in [0, 100] {
            assert_eq!(after_damage(&node, length, &[0, 1], Spoil::Garbage).await, (false, true));
        }
    });
}

#[test]
fn no_tear_is_taken_for_rot() {
    for seed in 0..1500 {
        simulate(seed, async |node| {
            let length = |nth: u64| [0, 100, 3900, 9000, 30_000][(seed / nth % 5) as usize];
            let vault = open(&node).await.unwrap();
            add(&vault, 0, vec![1; length(1) + seed as usize % 512]).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(seed % 2 * 10)).await;
            node.stop_after_disk_changes(1, Stop::PowerOff);
            while_running(&node, add(&vault, 1, sparse(length(5)))).await;
            node.power_off();
            let vault = Vault::salvage(&node.boot(), Path::new(DIRECTORY), Options::tiny()).await.unwrap();
            assert!(!vault.is_incomplete().await.unwrap(), "seed {seed}");
            let blob = vault.lock().get(FILES, &1).unwrap();
            if let Some(blob) = blob {
                assert!(
                    vault.read_blob(blob, 0..blob.len()).await.unwrap() == sparse(length(5)),
                    "seed {seed}"
                );
            }
        });
    }
}

/// Byte for byte, this is what a tear leaves. See `journal/bugs/E6-rot-in-the-last-batch.md`.
#[test]
#[should_panic(expected = "E6: a synced batch is dropped in silence")]
fn known_bug_e6_two_blocks_that_rot_to_zeros_before_the_end_marker_is_on_disk_pass_for_a_tear() {
    let outcome = simulate(0, async |node| after_damage(&node, 6 * BLOCK, &[2, 3], Spoil::Zeros).await);
    assert!(outcome != (false, false), "E6: a synced batch is dropped in silence");
}
