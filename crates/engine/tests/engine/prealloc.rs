//! The blocks that are written ahead of small batches spare most of them a change of length, and never mislead recovery.

use std::ops::Range;

use bytes::Bytes;
use host::BLOCK;
use simhost::{Node, Stop};
use stripeline_engine::{Engine, Error, Options};

use crate::machine::{DIRECTORY, commit, file, open_with, simulate, while_running};
use crate::model::{Contents, FILES};

const SEGMENT: &str = "0000000000.log";

async fn open(node: &Node) -> Result<Engine, Error> {
    open_with(node, Options { prealloc_bytes: 8 * BLOCK as u64, ..Options::default() }).await
}

/// Commits a batch with one blob.
async fn add(engine: &Engine, key: u16, length: usize) -> Result<(), Error> {
    let blob = engine.lock().append_blob(Bytes::from(vec![9; length]))?;
    engine.lock().put(FILES, &key, &blob);
    commit(engine).await
}

/// The log's length in blocks, after so many batches that each have a blob of this length.
async fn blocks_after(node: &Node, batches: u16, length: usize) -> u64 {
    node.wipe();
    let engine = open(node).await.unwrap();
    for key in 0..batches {
        add(&engine, key, length).await.unwrap();
    }
    file(node, SEGMENT).length().unwrap() / BLOCK as u64
}

#[test]
fn only_a_run_of_small_batches_gets_blocks_ahead_of_it() {
    simulate(0, async |node| {
        assert_eq!(blocks_after(&node, 15, 1000).await, 17);
        assert_eq!(blocks_after(&node, 16, 1000).await, 26);
        assert_eq!(blocks_after(&node, 23, 1000).await, 26);
        assert_eq!(blocks_after(&node, 20, 9 * BLOCK).await, 222);
    });
}

/// How many of twenty small batches are left after damage to these bytes of these blocks. Block n holds the second
/// copy of batch n - 1 in its first sector, and then batch n, whose blob begins at byte 649. Block 21 holds the parity of the last.
async fn left_after(node: &Node, damage: &[(usize, Range<usize>)]) -> Result<usize, Error> {
    blocks_after(node, 20, 1000).await;
    spoil(node, damage);
    count(node).await
}

/// The same, if the power failed before the last sector of the last batch was written.
async fn left_after_tear(node: &Node, damage: &[(usize, Range<usize>)]) -> Result<usize, Error> {
    const LAST_SECTOR: usize = 22 * BLOCK - 512;
    node.wipe();
    let (engine, mut before) = (open(node).await?, Vec::new());
    for key in 0..20 {
        before = node.contents(&format!("{DIRECTORY}/{SEGMENT}")).unwrap();
        add(&engine, key, 1000).await?;
    }
    spoil(node, damage);
    file(node, SEGMENT).write_at(LAST_SECTOR as u64, &before[LAST_SECTOR..][..512]).unwrap();
    count(node).await
}

fn spoil(node: &Node, damage: &[(usize, Range<usize>)]) {
    for (block, bytes) in damage {
        let fill = if bytes.len() > 3 { 0 } else { b'x' };
        file(node, SEGMENT).write_at((block * BLOCK + bytes.start) as u64, &vec![fill; bytes.len()]).unwrap();
    }
}

async fn count(node: &Node) -> Result<usize, Error> {
    Ok(Contents::of(&open(node).await?).await?.files.len())
}

#[test]
fn blocks_after_it_make_no_torn_batch_corrupt_and_excuse_no_earlier_one() {
    simulate(0, async |node| {
        assert!(matches!(left_after(&node, &[(19, 700..703)]).await, Ok(20)), "its parity repairs it");
        for on_parity in [0..BLOCK, 800..803] {
            let damage = [(19, 700..703), (21, on_parity)];
            assert!(matches!(left_after_tear(&node, &damage).await, Ok(19)));
            assert!(matches!(left_after(&node, &damage).await, Ok(20)), "it has a receipt");
        }
        assert!(matches!(left_after_tear(&node, &[(19, 700..BLOCK), (20, 0..BLOCK)]).await, Ok(19)));
        assert!(matches!(left_after(&node, &[(18, 700..BLOCK), (19, 0..512)]).await, Err(Error::Corrupt(_))));
    });
}

#[test]
fn a_batch_was_once_whole_if_anything_is_left_of_the_next() {
    simulate(0, async |node| {
        let left = left_after(&node, &[(18, 700..703), (19, 700..BLOCK), (20, 0..512)]).await;
        assert!(matches!(left, Ok(19)), "rot in a blob is its owner's business");
    });
}

#[test]
fn power_may_be_lost_anywhere_in_a_run_of_small_batches() {
    for changes in 0..400 {
        simulate(changes.into(), async |node| {
            let (engine, mut durable) = (open(&node).await.unwrap(), 0);
            node.stop_after_disk_changes(changes % 100, Stop::PowerOff);
            let run = async {
                while add(&engine, durable, 6000).await.is_ok() && node.is_running() {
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

#[test]
fn unreadable_blocks_ahead_of_the_log_do_not_keep_it_from_opening() {
    simulate(0, async |node| {
        blocks_after(&node, 20, 1000).await;
        for block in [23, 24] {
            assert!(node.make_unreadable(&format!("{DIRECTORY}/{SEGMENT}"), block * BLOCK as u64));
        }
        assert_eq!(count(&node).await.unwrap(), 20);
    });
}
