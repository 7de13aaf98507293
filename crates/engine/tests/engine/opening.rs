//! How much an engine reads as it opens.

use crate::machine::{commit, open, settle, simulate};
use crate::model::{ROWS, noise};

/// What opening an engine with so many rows of 1,000 bytes reads. Its cache holds about 250 of them.
fn bytes_read_by_opening(rows: u16) -> u64 {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        for key in 0..rows {
            engine.room().await;
            engine.lock().put(ROWS, &key, &noise(key.into(), 1000));
        }
        commit(&engine).await.unwrap();
        settle().await;
        engine.close().await.unwrap();
        let before = node.bytes_read();
        open(&node).await.unwrap();
        node.bytes_read() - before
    })
}

#[test]
fn opening_reads_hardly_more_of_a_larger_engine() {
    let (small, large) = (bytes_read_by_opening(400), bytes_read_by_opening(8000));
    assert!(large < small + 16 * host::BLOCK as u64, "it read {small} and {large} bytes");
}

#[test]
fn rows_that_were_prefetched_are_read_without_the_disk() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        (0..2000).for_each(|key| engine.lock().put(ROWS, &key, &noise(key.into(), 1000)));
        engine.close().await.unwrap();
        let engine = open(&node).await.unwrap();
        let wanted = || engine.prefetch().and(ROWS, 700..740).and(ROWS, 1999..=1999);
        assert!(!wanted().is_done());
        wanted().finish().await;
        let before = node.bytes_read();
        assert_eq!(engine.lock().range(ROWS, 700..740).count(), 40);
        assert!(engine.lock().get(ROWS, &1999).unwrap().is_some());
        assert!(wanted().is_done() && node.bytes_read() == before);
    });
}
