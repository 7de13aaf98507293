//! Progress beside writers that never rest. Drawn seeds cannot show starvation, because their calls come in bursts.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use simhost::{Dice, Latency};
use tokio::time::{sleep, timeout};

use crate::Plan;
use crate::scenarios::regressions::passes;
use crate::traps::{SECOND, members_then_spares};

/// About forty of the far reader's round trips.
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
const ROW: u64 = 8;

/// Each rank keeps writing the range that `place` gives for its number and turn. Meanwhile a near node and a far one read
/// the file and ask for its size, first with every server up and then with one down. The checker judges all that they see.
fn readers_progress(ranks: u64, writers_latency: u64, place: impl Fn(u64, u64) -> (u64, u64)) {
    for (code, servers) in [("2+2", 4), ("4+2", 6)] {
        let plan = |dice: &Dice| Plan {
            chunk: 4096,
            page: 1024,
            compact_slack: 0,
            bloat_budget: 32 << 10,
            buffered: false,
            ..Plan::quiet(dice, code, servers)
        };
        passes(2, plan, async |cluster, workload| {
            let open_on = async |name: &str, usual| {
                let mut worker = workload.worker_on(cluster, &cluster.world.node(name)).await;
                worker.create("a", false).await.expect("all is well");
                cluster.world.node(name).set_link_latency(Some(Latency { usual, ..Latency::QUICK }));
                worker
            };
            // The writes of one machine arrive in bunches, and a reader finds the gaps between those.
            let mut writers = Vec::new();
            for nth in 0..ranks.div_ceil(4) {
                writers.push(open_on(&format!("writer{nth}"), writers_latency).await);
            }
            let (near, far) = (open_on("near", 1).await, open_on("far", 60).await);
            let is_over = Cell::new(false);
            let rank = async |rank| {
                let writer = &writers[rank as usize % writers.len()];
                for (offset, len) in (0..).map(|turn| place(rank, turn)).take_while(|_| !is_over.get()) {
                    writer.write(offset, len).await.expect("one server may be down");
                }
            };
            let look = async || {
                sleep(SECOND / 2).await;
                for reader in [&far, &near, &far, &near, &far] {
                    let calls =
                        timeout(CALL_TIME_MAX, join(reader.read(0, cluster.plan.span), reader.stat()));
                    let (read, size) = calls.await.expect("a reader starves");
                    read.and(size).expect("one server may be down");
                }
            };
            let read = async {
                look().await;
                let down = super::props::daemon(cluster, &members_then_spares(cluster, &near)[1]);
                down.node.power_off();
                cluster.hold_down_while(&down, look()).await;
                is_over.set(true);
            };
            join(join_all((0..ranks).map(rank)), read).await;
            Ok(())
        });
    }
}

#[test]
fn readers_progress_beside_an_overwriter() {
    readers_progress(1, 2, |_, _| (0, 2000));
}

#[test]
fn readers_progress_beside_many_writers_of_separate_rows() {
    readers_progress(192, 200, |rank, turn| (rank * ROW + turn % ROW, 1));
}

#[test]
fn readers_progress_beside_logs_with_footers() {
    readers_progress(2, 10, |rank, turn| (rank * 1000 + turn % 700, 300));
}
