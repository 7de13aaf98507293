//! A member gives a size without waiting for its disk. No power cut may take back what it has said.

use std::cell::Cell;

use futures::future::{join, join3};
use simhost::{Latency, Node};
use tokio::time::{sleep, timeout};

use crate::Plan;
use crate::cluster::Cluster;
use crate::scenarios::regressions::{SECOND, passes, servers};
use crate::workload::Worker;

const SEEDS: u64 = 8;
const ROUNDS: usize = 12;
const CODES: [(&str, usize); 4] = [("1+2", 3), ("2+1", 3), ("2+2", 4), ("4+2", 6)];

/// Slows the disks for a moment, and then cuts the power of some or all. They may still be joining at the next call.
async fn crawl_and_lose_power(cluster: &Cluster, writer_gives_up: impl Future) {
    let (servers, dice) = (servers(cluster), cluster.world.dice());
    servers.iter().for_each(|server| server.set_disk_latency(Latency { usual: 600, ..Latency::QUICK }));
    writer_gives_up.await;
    let share = dice.pick(&[0.3, 0.6, 1.0]);
    servers.iter().filter(|_| dice.chance(share)).for_each(Node::power_off);
    cluster.world.node("admin").reset_connections(1.0);
    servers.iter().for_each(|server| server.set_disk_latency(Latency::QUICK));
}

/// Takes the size, which must be no less than any that was `seen` before, and reads the last byte.
async fn look(reader: &Worker, seen: &Cell<u64>) {
    let before = seen.get();
    let size = reader.stat().await.expect("it outwaits the restarts");
    assert!(size >= before, "the size fell from {before} to {size}");
    seen.set(seen.get().max(size));
    reader.read(size.saturating_sub(1), 2).await.expect("it outwaits the restarts");
}

#[test]
fn a_size_that_was_seen_outlasts_a_power_cut_under_slow_disks() {
    for (code, count) in CODES {
        let plan = |dice: &_| Plan::quiet(dice, code, count);
        passes(SEEDS, plan, async |cluster, workload| {
            let (mut writer, mut reader) = join(workload.worker(cluster), workload.worker(cluster)).await;
            writer.create("a", false).await.expect("all is well");
            reader.create("a", false).await.expect("all is well");
            let (dice, seen, end) = (cluster.world.dice(), Cell::new(0), Cell::new(0));
            for _ in 0..ROUNDS {
                let moment = dice.millis(50..=2500);
                let append = async { while writer.write(end.replace(end.get() + 10), 10).await.is_some() {} };
                let watch = async {
                    while let Some(size) = reader.stat().await {
                        assert!(size >= seen.replace(size), "the size fell to {size}");
                        sleep(SECOND / 50).await;
                    }
                };
                crawl_and_lose_power(cluster, timeout(moment, join(append, watch))).await;
                look(&reader, &seen).await;
            }
            Ok(())
        });
    }
}

/// The checker judges these sizes and reads.
#[test]
fn a_power_cut_under_slow_disks_tears_no_truncate() {
    for (code, count) in CODES {
        let plan = |dice: &_| Plan::quiet(dice, code, count);
        passes(SEEDS, plan, async |cluster, workload| {
            let (mut writer, mut reader) = join(workload.worker(cluster), workload.worker(cluster)).await;
            writer.create("a", false).await.expect("all is well");
            reader.create("a", false).await.expect("all is well");
            let (dice, span) = (cluster.world.dice(), cluster.plan.span);
            for _ in 0..ROUNDS {
                let is_over = Cell::new(false);
                let resize = async {
                    writer.truncate(dice.range(0..=span)).await.expect("it outwaits the restarts");
                    writer.write(dice.range(0..=span), 10).await.expect("it outwaits the restarts");
                    is_over.set(true);
                };
                let watch = async {
                    while !is_over.get() {
                        look(&reader, &Cell::new(0)).await;
                        sleep(SECOND / 10).await;
                    }
                };
                join3(crawl_and_lose_power(cluster, sleep(dice.millis(50..=2500))), resize, watch).await;
            }
            Ok(())
        });
    }
}
