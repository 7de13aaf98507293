//! A test for each bug that the simulator has found: see `journal/bugs.md`.
//!
//! A seed's run changes with any change to the code, so each of these stages its bug's conditions instead.
//! All end in the same calm, with the same demands, as any seed.

use std::time::Duration;

use simhost::{Dice, Latency, Node, Tracing};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::faults::Fault;
use crate::scenario::{stage, storm};
use crate::workload::{Deed, Workload};
use crate::{Failure, Plan};

const SECOND: Duration = Duration::from_secs(1);

fn passes(
    seeds: u64,
    plan: impl Fn(&Dice) -> Plan,
    trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>,
) {
    for seed in 0..seeds {
        if let Err(failure) = stage(seed, Tracing::Off, &plan, &trouble).outcome {
            panic!("seed {seed}: {failure}");
        }
    }
}

/// Has the clients write something, and gives it time to reach the index.
async fn fill(workload: &Workload) {
    for _ in 0..4 {
        sleep(SECOND).await;
        workload.burst();
    }
    sleep(SECOND * 3).await;
}

/// Leaves records on all the servers but the `unreached`, with no writer to finish them.
async fn abandon_a_write(cluster: &Cluster, workload: &Workload, unreached: &[Node]) {
    let (writer, mut worker) = (cluster.world.node("admin"), workload.worker(cluster).await);
    worker.create("a", false).await.expect("all is well");
    worker.write(0, cluster.plan.span).await.expect("all is well");
    unreached.iter().for_each(|server| cluster.world.cut(&writer, server));
    drop(timeout(SECOND, worker.write(0, cluster.plan.span)).await);
    writer.reset_connections(1.0);
    unreached.iter().for_each(|server| cluster.world.mend(&writer, server));
}

fn servers(cluster: &Cluster) -> Vec<Node> {
    cluster.with_role(Role::Store).iter().map(|daemon| daemon.node.clone()).collect()
}

#[test]
fn a_mark_that_outlives_its_file_brings_back_no_record() {
    let plan = |dice: &Dice| Plan {
        deeds: vec![(4, Deed::Write), (2, Deed::Reopen), (1, Deed::Unlink)],
        faults: vec![(1, Fault::Pause), (1, Fault::ClientDeath), (1, Fault::SlowLink)],
        fault_share: 0.9,
        ..Plan::quiet(dice, "2+2", 4)
    };
    passes(40, plan, storm);
}

#[test]
fn an_index_that_rots_under_a_running_server_is_erased_and_rebuilt() {
    passes(
        20,
        |dice| Plan::quiet(dice, "1+2", 3),
        async |cluster, workload| {
            fill(workload).await;
            (0..3).for_each(|_| drop(servers(cluster)[0].rot(|path| path.ends_with("records/index"))));
            sleep(SECOND * 60).await;
            Ok(())
        },
    );
}

#[test]
fn the_scrubber_mends_the_format_file() {
    passes(
        1,
        |dice| Plan::quiet(dice, "1+2", 3),
        async |cluster, _| {
            servers(cluster)[0].rot(|path| path.ends_with("records/format")).expect("there is one");
            Ok(())
        },
    );
}

#[test]
fn the_leader_stays_put_when_the_fourth_of_four_servers_is_lost() {
    passes(
        2,
        |dice| Plan::quiet(dice, "1+2", 4),
        async |cluster, workload| {
            cluster.scrap(&cluster.with_role(Role::Store)[0]);
            fill(workload).await;
            sleep(SECOND * 60).await;
            let leader = async || cluster.service().call(protocol::cluster::GetStatus).await.unwrap().leader;
            let first = leader().await;
            for _ in 0..40 {
                sleep(SECOND).await;
                assert_eq!(leader().await, first);
            }
            Ok(())
        },
    );
}

#[test]
fn a_record_that_only_a_lost_former_could_have_completed_is_dropped() {
    passes(
        4,
        |dice| Plan::quiet(dice, "4+2", 6),
        async |cluster, workload| {
            let (world, servers) = (&cluster.world, servers(cluster));
            abandon_a_write(cluster, workload, &servers[3..]).await;
            servers[5].pause();
            servers[4].wipe();
            drop(timeout(SECOND * 30, world.next_rare("settled by filling in")).await);
            servers[5].resume();
            Ok(())
        },
    );
}

#[test]
fn a_header_that_a_former_only_inherited_does_not_keep_its_successor_blank() {
    passes(
        4,
        |dice| Plan::quiet(dice, "4+2", 6),
        async |cluster, workload| {
            let (world, servers) = (&cluster.world, servers(cluster));
            // The sixth is kept away, so that the record stays undecided while the other two seats change hands.
            abandon_a_write(cluster, workload, &servers[3..]).await;
            servers[5].pause();
            servers[4].kill();
            sleep(SECOND * 2).await;
            servers[4].pause();
            servers[3].wipe();
            cluster.add(Role::Store);
            drop(timeout(SECOND * 30, world.next_rare("replace")).await);
            sleep(SECOND * 20).await;
            servers[4..].iter().for_each(Node::resume);
            Ok(())
        },
    );
}

#[test]
fn two_servers_lost_in_the_middle_of_a_compaction_lose_nothing() {
    let plan = |dice: &Dice| Plan {
        compact_after: SECOND * 5,
        compact_slack: 0,
        latency: Latency { usual: 10, ..Latency::QUICK },
        twin_loss: true,
        ..Plan::quiet(dice, "4+2", 6)
    };
    passes(20, plan, async |_, workload| {
        sleep(SECOND).await;
        workload.burst();
        sleep(SECOND).await;
        Ok(())
    });
}

#[test]
fn a_former_can_follow_its_lost_successor_though_records_await_a_third_member() {
    passes(
        6,
        |dice| Plan::quiet(dice, "2+1", 4),
        async |cluster, workload| {
            let (world, servers) = (&cluster.world, servers(cluster));
            abandon_a_write(cluster, workload, &servers[..1]).await;
            servers[0].pause();
            world.next_rare("replace").await;
            cluster.scrap(&cluster.with_role(Role::Store)[world.dice().range(1..4)]);
            servers[0].resume();
            Ok(())
        },
    );
}

#[test]
fn a_former_can_follow_its_lost_successor_though_another_member_has_restarted() {
    passes(
        6,
        |dice| Plan::quiet(dice, "1+2", 4),
        async |cluster, workload| {
            let (world, servers) = (&cluster.world, servers(cluster));
            fill(workload).await;
            servers[0].pause();
            world.next_rare("replace").await;
            cluster.scrap(&cluster.with_role(Role::Store)[1]);
            servers[2].kill();
            servers[0].resume();
            Ok(())
        },
    );
}

#[test]
fn a_move_that_begins_as_another_member_is_lost_leaves_the_group_available() {
    for code in ["1+2", "2+1"] {
        passes(
            6,
            |dice| Plan::quiet(dice, code, 3),
            async |cluster, workload| {
                fill(workload).await;
                cluster.add(Role::Store);
                sleep(SECOND * 2).await;
                cluster.scrap(&cluster.with_role(Role::Store)[cluster.world.dice().range(0..3)]);
                sleep(SECOND * 5).await;
                Ok(())
            },
        );
    }
}
