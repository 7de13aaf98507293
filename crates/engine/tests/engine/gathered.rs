//! Long blobs, which are written from where they lie and summed before their commit.

use std::path::Path;

use bytes::Bytes;
use host::{BLOCK, Host};
use simhost::{Spoil, Stop};
use stripeline_engine::{Engine, Error, Options, Payload};

use crate::machine::{DIRECTORY, commit, open_with, simulate, while_running};
use crate::model::{FILES, noise};

/// Long blobs that end anywhere in a sector, with a short one between them.
const LENGTHS: [usize; 4] = [65_600, 700, 32 << 10, 262_400];

/// One batch must not start a checkpoint, after which it would not be replayed.
fn options() -> Options {
    Options { replay_bytes: 4 << 20, ..Options::tiny() }
}

/// As a storage server has it: on a block of memory, and summed.
fn received(bytes: &[u8]) -> Payload {
    let mut memory = vec![0; bytes.len() + BLOCK];
    let start = memory.as_ptr().addr().wrapping_neg() % BLOCK;
    memory[start..][..bytes.len()].copy_from_slice(bytes);
    Payload::summed(Bytes::from(memory).slice(start..start + bytes.len()), crc_fast::crc32_iscsi(bytes))
}

fn blobs(batch: u16) -> impl Iterator<Item = (u16, Vec<u8>)> {
    (4 * batch..).zip(LENGTHS).map(|(key, length)| (key, noise(key.into(), length)))
}

async fn add(engine: &Engine, batch: u16) -> Result<(), Error> {
    {
        let mut tables = engine.lock();
        for (key, bytes) in blobs(batch) {
            let blob = tables.append_blob(received(&bytes))?;
            tables.put(FILES, &key, &blob);
        }
    }
    commit(engine).await
}

/// Whether the batch is there. If it is, every byte must be right.
async fn has(engine: &Engine, batch: u16) -> bool {
    for (key, bytes) in blobs(batch) {
        let Some(blob) = engine.lock().get(FILES, &key).unwrap() else { return false };
        assert!(engine.read_blob(blob, 0..usize::MAX).await.unwrap() == bytes, "blob {key}");
    }
    true
}

#[test]
fn a_power_cut_keeps_a_gathered_batch_whole_or_drops_it_as_torn() {
    let keeps = |seed: &u64| {
        simulate(*seed, async |node| {
            node.set_ordered(seed.is_multiple_of(2));
            let engine = open_with(&node, options()).await.unwrap();
            add(&engine, 0).await.unwrap();
            node.stop_after_disk_changes((seed / 2 % 8) as u32, Stop::PowerOff);
            let is_durable = matches!(while_running(&node, add(&engine, 1)).await, Some(Ok(())));
            node.power_off();
            let engine = Engine::salvage(&node.boot(), Path::new(DIRECTORY), options()).await.unwrap();
            assert!(!engine.is_incomplete().await.unwrap() && has(&engine, 0).await, "seed {seed}");
            let is_kept = has(&engine, 1).await;
            assert!(is_kept || !is_durable, "seed {seed}");
            is_kept
        })
    };
    assert!((1..160).contains(&(0..160).filter(keeps).count()), "both outcomes are met");
}

#[test]
fn the_sums_that_were_made_on_arrival_repair_a_bad_block_of_the_last_batch() {
    simulate(0, async |node| {
        for block in (2..90).step_by(3) {
            node.wipe();
            let engine = open_with(&node, options()).await.unwrap();
            add(&engine, 0).await.unwrap();
            node.kill();
            node.spoil("vault/0000000000.log", block * BLOCK as u64, Spoil::Garbage);
            assert!(has(&open_with(&node, options()).await.unwrap(), 0).await, "block {block}");
        }
    });
}

#[tokio::test]
async fn a_real_file_system_takes_gathered_batches() {
    let (host, directory) = (Host::real(), tempfile::tempdir().unwrap());
    for batch in 0..3 {
        let engine = Engine::open(&host, directory.path(), Options::default()).await.unwrap();
        add(&engine, batch).await.unwrap();
        assert!(has(&engine, 0).await && has(&engine, batch).await);
        engine.close().await.unwrap();
    }
}
