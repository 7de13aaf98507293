//! What many nodes cost one another, in counts: when all ask for a size at once, and when none asks for anything.

use std::cell::Cell;

use client::namespace::{OpenOptions, Permissions, ROOT};
use cue::Cue;
use futures::future::{join, join_all};
use simhost::{Dice, Latency, Node};
use tokio::time::{sleep, timeout};

use crate::Plan;
use crate::cluster::Cluster;
use crate::scenarios::regressions::{SECOND, passes, passes_without_relays, servers};
use crate::workload::{Worker, Workload};

const SERVERS: usize = 24;
const CROWD: usize = 40;
const SIZE: u64 = 100_000;

fn wide(dice: &Dice) -> Plan {
    Plan { proxy_above: SERVERS - 1, page: 1024, span: SIZE, ..Plan::quiet(dice, "4+2", SERVERS) }
}

/// Clients that each have a file open, which has bytes in every group.
async fn crowd(cluster: &Cluster, workload: &Workload, clients: usize) -> Vec<Worker> {
    let mut crowd = join_all((0..clients).map(|_| workload.worker(cluster))).await;
    let client = &crowd[0].client;
    client.create(ROOT, b"a", Permissions::default(), OpenOptions::default()).await.expect("all is well");
    for worker in &mut crowd {
        worker.create("a", false).await.expect("all is well");
    }
    crowd[0].write(0, SIZE).await.expect("all is well");
    crowd
}

async fn all_see_the_size(crowd: &[Worker]) {
    assert_eq!(join_all(crowd.iter().map(Worker::stat)).await, vec![Some(SIZE); crowd.len()]);
}

fn proxies(cluster: &Cluster, worker: &Worker) -> [Node; 2] {
    let first = worker.open.as_ref().expect("it has the file open").layout().first_group();
    let group = worker.client.servers().group(first).expect("it has written there");
    [0, 1].map(|seat| cluster.world.node(group.members[seat].address.trim_end_matches(":1")))
}

#[test]
fn a_crowd_shares_a_few_surveys() {
    passes(2, wide, async |cluster, workload| {
        all_see_the_size(&crowd(cluster, workload, CROWD).await).await;
        assert!((1..=6).contains(&cluster.world.count_rare(Cue::SurveyByAProxy)));
        assert_eq!(cluster.world.count_rare(Cue::NoProxyAnswered), 0);
        Ok(())
    });
}

#[test]
fn clients_ask_the_groups_themselves_only_if_both_proxies_are_silent() {
    passes_without_relays(2, wide, async |cluster, workload| {
        let crowd = crowd(cluster, workload, 3).await;
        let (proxies, clients) = (proxies(cluster, &crowd[0]), cluster.world.node("admin"));
        sleep(SECOND).await;
        for (proxy, unanswered) in proxies.iter().zip([0, 3]) {
            cluster.world.cut(proxy, &clients);
            all_see_the_size(&crowd).await;
            assert_eq!(cluster.world.count_rare(Cue::NoProxyAnswered), unanswered);
        }
        proxies.iter().for_each(|proxy| cluster.world.mend(proxy, &clients));
        Ok(())
    });
}

#[test]
fn a_size_is_asked_on_another_connection_only_while_fragments_are_under_way() {
    passes(
        1,
        |dice| Plan { proxy_above: usize::MAX, ..wide(dice) },
        async |cluster, workload| {
            let bypassed = || cluster.world.count_rare(Cue::SizeAskedPastABusyLink);
            let crowd = crowd(cluster, workload, 1).await;
            sleep(SECOND).await;
            all_see_the_size(&crowd).await;
            assert_eq!(bypassed(), 0);
            join(crowd[0].write(0, SIZE), all_see_the_size(&crowd)).await.0.expect("all is well");
            assert!(bypassed() > 0);
            Ok(())
        },
    );
}

#[test]
fn a_size_waits_for_no_disk_and_counts_no_write_that_is_not_on_one() {
    passes(4, wide, async |cluster, workload| {
        let crowd = crowd(cluster, workload, 2).await;
        let set_disks = |latency| servers(cluster).iter().for_each(|server| server.set_disk_latency(latency));
        sleep(SECOND).await;
        set_disks(Latency { usual: 10_000, ..Latency::QUICK });
        let look = async {
            sleep(SECOND / 10).await;
            let size = timeout(SECOND / 5, crowd[1].stat()).await;
            set_disks(Latency::QUICK);
            size
        };
        assert_eq!(join(crowd[0].write(SIZE, 1), look).await, (Some(()), Ok(Some(SIZE))));
        Ok(())
    });
}

/// With one member dead, a record that only the slowest lacks is undecided. There is nearly always such a record.
#[test]
fn a_size_does_not_chase_a_writer_while_a_server_is_dead() {
    passes(
        4,
        |dice| Plan::quiet(dice, "4+2", 6),
        async |cluster, workload| {
            let (crowd, servers) = (crowd(cluster, workload, 2).await, servers(cluster));
            servers[0].pause();
            servers[1].set_disk_latency(Latency { usual: 300, ..Latency::QUICK });
            let end = Cell::new(SIZE);
            let append = async {
                while crowd[0].write(end.get(), 1).await.is_some() && end.replace(end.get() + 1) < SIZE + 150
                {
                }
            };
            let look = async {
                while end.get() < SIZE + 100 {
                    let size = end.get();
                    assert!(crowd[1].stat().await >= Some(size));
                    assert!(end.get() - size <= 15, "it waited for {} writes", end.get() - size);
                }
            };
            join(append, look).await;
            servers[0].resume();
            servers[1].set_disk_latency(Latency::QUICK);
            Ok(())
        },
    );
}

/// Each server follows about 20 others and is followed by as many. With a timer for each, it would wake 56 times.
#[test]
fn an_idle_server_wakes_a_few_times_a_second() {
    const SECONDS: u32 = 90;
    passes(2, wide, async |cluster, workload| {
        let (world, servers) = (&cluster.world, servers(cluster));
        crowd(cluster, workload, 1).await;
        // Connections that are made at one instant would tick together by themselves.
        for server in &servers {
            server.reset_connections(1.0);
            sleep(world.dice().millis(0..=1000)).await;
        }
        sleep(SECOND * 30).await;
        let wakes = || servers.iter().map(|server| world.count_wakes(server)).sum::<u64>();
        let before = wakes();
        sleep(SECOND * SECONDS).await;
        let each_second = (wakes() - before) / u64::from(SECONDS) / SERVERS as u64;
        assert!(each_second <= 25, "{each_second} wakes a second");
        Ok(())
    });
}
