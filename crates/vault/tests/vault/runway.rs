//! The zeros ahead of small batches spare most of them a change of length, and never mislead recovery.

use bytes::Bytes;
use host::BLOCK;
use simhost::{Node, Stop};
use stripeline_vault::{Error, Options, Vault};

use crate::machine::{commit, file, open_with, simulate, while_running};
use crate::model::{Contents, FILES};

const SEGMENT: &str = "0000000000.log";

async fn open(node: &Node) -> Result<Vault, Error> {
    open_with(node, Options { runway_bytes: 8 * BLOCK as u64, ..Options::default() }).await
}

/// Commits a batch with one blob, which begins at its byte 65.
async fn add(vault: &Vault, key: u16, length: usize) -> Result<(), Error> {
    let blob = vault.lock().append_blob(Bytes::from(vec![9; length]))?;
    vault.lock().put(FILES, &key, &blob);
    commit(vault).await
}

/// The log's length in blocks, after so many batches that each have a blob of this length.
async fn blocks_after(node: &Node, batches: u16, length: usize) -> u64 {
    node.wipe();
    let vault = open(node).await.unwrap();
    for key in 0..batches {
        add(&vault, key, length).await.unwrap();
    }
    file(node, SEGMENT).length().unwrap() / BLOCK as u64
}

#[test]
fn only_a_run_of_small_batches_gets_zeros_ahead_of_it() {
    simulate(0, async |node| {
        assert_eq!(blocks_after(&node, 15, 1000).await, 15);
        assert_eq!(blocks_after(&node, 16, 1000).await, 24);
        assert_eq!(blocks_after(&node, 23, 1000).await, 24);
        assert_eq!(blocks_after(&node, 20, 9 * BLOCK).await, 200);
    });
}

#[test]
fn zeros_after_it_make_no_torn_batch_corrupt_and_excuse_no_earlier_one() {
    simulate(0, async |node| {
        let damage = async |batch: usize, byte: usize| {
            blocks_after(&node, 20, 1000).await;
            file(&node, SEGMENT).write_at((batch * BLOCK + byte) as u64, b"rot").unwrap();
            Ok(Contents::of(&open(&node).await?).await?.files.len())
        };
        for byte in [10, 500, 1070] {
            assert!(matches!(damage(19, byte).await, Ok(19)));
        }
        for byte in [10, 1070] {
            assert!(matches!(damage(18, byte).await, Err(Error::Corrupt(_))));
        }
    });
}

#[test]
fn a_batch_was_once_whole_if_anything_is_left_of_the_next() {
    simulate(0, async |node| {
        let damage = async |byte: usize| {
            blocks_after(&node, 20, 1000).await;
            let segment = file(&node, SEGMENT);
            segment.write_at((18 * BLOCK + byte) as u64, b"rot").unwrap();
            segment.write_at(19 * BLOCK as u64, &[0; 512]).unwrap();
            Ok(Contents::of(&open(&node).await?).await?.files.len())
        };
        assert!(matches!(damage(1070).await, Err(Error::Corrupt(_))));
        assert!(matches!(damage(500).await, Ok(19)), "rot in a blob is its owner's business");
    });
}

#[test]
fn power_may_be_lost_anywhere_in_a_run_of_small_batches() {
    for changes in 0..400 {
        simulate(changes.into(), async |node| {
            let (vault, mut durable) = (open(&node).await.unwrap(), 0);
            node.stop_after_disk_changes(changes % 100, Stop::PowerOff);
            let run = async {
                while add(&vault, durable, 6000).await.is_ok() && node.is_running() {
                    durable += 1;
                }
            };
            while_running(&node, run).await;
            let files = Contents::of(&open(&node).await.unwrap()).await.unwrap().files;
            assert!(files.len() >= usize::from(durable));
            assert!(files.values().all(|bytes| bytes[..] == [9; 6000]));
        });
    }
}
