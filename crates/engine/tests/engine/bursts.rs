//! Space comes back only after a burst of writes, unless the disk is short of it or too much has died.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use simhost::Node;
use stripeline_engine::Options;
use tokio::time::sleep;

use crate::machine::{allocated, commit, open_with, settle, simulate};

const MIB: u64 = 1 << 20;
const LIVE_MIB: u64 = 40;

/// Fills an engine at 8 MiB/s, and overwrites so many MiB. Returns the most MiB that the log took, and what it takes afterwards.
async fn overwrite(node: &Node, capacity: u64, mib: u64, is_hurried: bool) -> (u64, u64) {
    node.wipe();
    node.set_capacity(capacity);
    let engine = open_with(node, Options { replay_bytes: 4 * MIB, ..Options::default() }).await.unwrap();
    let (mut blobs, mut most) = (VecDeque::new(), 0);
    for nth in 0..LIVE_MIB + mib {
        blobs.push_back(engine.lock().append_blob(Bytes::from(vec![1; MIB as usize])).unwrap());
        if nth >= LIVE_MIB {
            engine.lock().free_blob(blobs.pop_front().unwrap());
        }
        if is_hurried {
            engine.hurry_sweep();
        }
        commit(&engine).await.unwrap();
        sleep(Duration::from_millis(125)).await;
        most = most.max(allocated(node, ".log"));
    }
    settle().await;
    (most / MIB, allocated(node, ".log") / MIB)
}

#[test]
fn an_overwrite_is_swept_afterwards_only_if_there_is_ample_room_and_no_hurry() {
    simulate(0, async |node| {
        assert_eq!(overwrite(&node, 1 << 40, 30, false).await, (LIVE_MIB + 30, LIVE_MIB));
        for (capacity, is_hurried) in [(1 << 30, false), (1 << 40, true)] {
            let (most, left) = overwrite(&node, capacity, 30, is_hurried).await;
            assert!(most < LIVE_MIB + 10 && left == LIVE_MIB, "{most} and {left} MiB");
        }
    });
}

#[test]
fn a_burst_at_most_doubles_the_log() {
    simulate(0, async |node| {
        let (most, left) = overwrite(&node, 1 << 40, 3 * LIVE_MIB, false).await;
        assert!(most < 2 * LIVE_MIB + 10 && left == LIVE_MIB, "{most} and {left} MiB");
    });
}
