//! Staged like the [`crate::regressions`]: what must hold while a seat changes hands.

use futures::future::{join_all, join3};
use protocol::cluster::{Retire, Retirement};
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::regressions::{SECOND, fill, passes, servers};
use crate::scenario::demand;
use crate::workload::Workload;
use crate::{Plan, inspection};

/// Cuts or mends every path between two sets of machines, both ways.
fn set_paths(cluster: &Cluster, open: bool, these: &[Node], those: &[Node]) {
    let set = |from, to| if open { cluster.world.mend(from, to) } else { cluster.world.cut(from, to) };
    for this in these {
        for that in those {
            set(this, that);
            set(that, this);
        }
    }
}

/// The first server acknowledges a write and then goes back in time. The second misses the write. The last is the
/// spare of their group, and `unseat` gives it the seat of one of the others, who alone remember.
fn forget_while(unseat: impl AsyncFn(&Cluster, &[Node])) {
    for (code, count) in [("1+2", 4), ("2+2", 5)] {
        let plan = |dice: &Dice| Plan { span: 20_000, ..Plan::quiet(dice, code, count) };
        passes(3, plan, async |cluster: &Cluster, workload: &Workload| {
            let (client, all) = ([cluster.world.node("admin")], servers(cluster));
            let (traitor, absent, spare) = (&all[..1], &all[1..2], &all[count - 1..]);
            let (keepers, span) = (&all[2..count - 1], cluster.plan.span);
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            worker.write(0, span).await.expect("all is well");
            // By then the metadata node leads, so the cuts below leave the service at work.
            sleep(SECOND * 30).await;

            let image = traitor[0].snapshot();
            let informers = [traitor, keepers, spare, &client].concat();
            set_paths(cluster, false, absent, &informers);
            worker.write(0, span).await.expect("one server may be silent");
            client[0].reset_connections(1.0);
            set_paths(cluster, false, &[traitor, spare].concat(), keepers);
            set_paths(cluster, false, traitor, spare);

            let faults = async {
                sleep(SECOND).await;
                traitor[0].restore(image);
                sleep(SECOND * 2).await;
                set_paths(cluster, false, &client, keepers);
                set_paths(cluster, true, absent, &[traitor, spare, &client].concat());
                set_paths(cluster, true, traitor, spare);
                sleep(SECOND * 30).await;
                let machines: Vec<_> = cluster.daemons().iter().map(|daemon| daemon.node.clone()).collect();
                set_paths(cluster, true, &[&machines[..], &client].concat(), keepers);
            };
            let read = async {
                sleep(SECOND * 20).await;
                worker.read(0, span).await.expect("it outwaits the partition");
            };
            join3(unseat(cluster, keepers), faults, read).await;
            Ok(())
        });
    }
}

#[test]
fn an_old_disk_loses_no_write_while_a_server_that_is_only_out_of_reach_is_replaced() {
    forget_while(async |cluster, keepers| {
        set_paths(cluster, false, &keepers[..1], &[cluster.with_role(Role::Meta)[0].node.clone()]);
    });
}

#[test]
fn an_old_disk_loses_no_write_while_a_server_is_drained() {
    forget_while(async |cluster, keepers| {
        let status = inspection::status(cluster).await.expect("the service is up");
        let address = format!("{}:1", keepers[0].name());
        let server = status.servers.iter().find(|it| it.address == address).expect("it has registered").id;
        let retire = async |how| cluster.service().call(Retire { server, how }).await;
        assert_eq!(retire(Retirement::Drain).await, Ok(Ok(())));
        sleep(SECOND * 40).await;
        assert_eq!(retire(Retirement::Cancel).await, Ok(Ok(())));
    });
}

#[test]
fn a_server_that_is_lost_while_all_the_others_restart_is_rebuilt_unaided() {
    for (code, count) in [("1+2", 4), ("2+2", 5)] {
        passes(
            3,
            |dice| Plan::quiet(dice, code, count),
            async |cluster, workload| {
                fill(workload).await;
                workload.burst();
                sleep(SECOND / 200).await;
                cluster.scrap(&cluster.with_role(Role::Store)[0]);
                servers(cluster).iter().for_each(Node::power_off);
                workload.burst();
                Ok(())
            },
        );
    }
}

#[test]
fn a_former_can_follow_a_lost_member_though_pages_of_records_await_a_third() {
    let plan = |dice: &Dice| Plan { page: 2, settle_after: SECOND * 3, ..Plan::quiet(dice, "2+1", 3) };
    passes(6, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        cluster.add(Role::Store);
        sleep(SECOND * 2).await;
        cluster.scrap(&cluster.with_role(Role::Store)[cluster.world.dice().range(0..3)]);
        // A seat is about to move. These stall, and leave new records in each epoch.
        let chunks = (0..3).map(|nth| nth * u64::from(cluster.plan.chunk));
        let offsets = chunks.flat_map(|chunk| (0..12).map(move |byte| chunk + byte));
        let writes = join_all(offsets.map(|offset| worker.write(offset, 1)));
        demand(cluster, "the stalled writes", writes).await.map(drop)
    });
}

#[test]
fn a_former_can_follow_a_lost_member_though_a_compaction_awaits_that_member() {
    for (code, count) in [("1+2", 3), ("2+1", 3), ("2+2", 4)] {
        let plan =
            |dice: &Dice| Plan { compact_after: SECOND, compact_slack: 0, ..Plan::quiet(dice, code, count) };
        passes(8, plan, async |cluster, workload| {
            let (world, old) = (&cluster.world, cluster.with_role(Role::Store));
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            for offset in 0..40 {
                worker.write(offset, 1).await.expect("all is well");
            }
            // Seats begin to move to the newcomer before the service has noticed the loss.
            cluster.add(Role::Store);
            let compactor = world.next_rare("compaction sent").await.expect("a server logs that");
            let others: Vec<_> = old.into_iter().filter(|server| server.node != compactor).collect();
            cluster.scrap(&world.dice().pick(&others));
            Ok(())
        });
    }
}
