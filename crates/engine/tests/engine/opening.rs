//! How much an engine reads as it opens.

use crate::machine::{commit, open, settle, simulate};
use crate::model::ROWS;

/// What opening an engine with so many rows of 1,000 bytes reads. Its cache holds about 250 of them.
fn bytes_read_by_opening(rows: u16) -> u64 {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        for key in 0..rows {
            engine.room().await;
            engine.lock().put(ROWS, &key, &vec![1; 1000]);
        }
        commit(&engine).await.unwrap();
        settle().await;
        engine.close().await.unwrap();
        let before = node.bytes_read();
        open(&node).await.unwrap();
        node.bytes_read() - before
    })
}

/// How often opening reads each of 4,000 further rows.
fn passes() -> f64 {
    (bytes_read_by_opening(8000).saturating_sub(bytes_read_by_opening(4000))) as f64 / 4e6
}

#[test]
fn opening_checks_the_index_in_one_pass() {
    // A debug build of redb makes another for its own assertions.
    let (passes, most) = (passes(), if cfg!(debug_assertions) { 2.5 } else { 1.5 });
    assert!(passes < most, "the rows were read {passes:.1} times");
}

#[test]
#[should_panic(expected = "A20: opening reads more")]
fn known_bug_a20_opening_reads_no_more_of_a_larger_engine() {
    assert!(passes() < 0.25, "A20: opening reads more, the more that the vault holds");
}
