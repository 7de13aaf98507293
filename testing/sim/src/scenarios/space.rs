//! Staged troubles in which `ENOSPC` must be given, or must not be.

use futures::future::join;
use simhost::{Dice, Tracing};
use tokio::time::sleep;

use crate::Plan;
use crate::cluster::Cluster;
use crate::scenario::stage;
use crate::traps::{SECOND, members_then_spares};
use crate::workload::Workload;

fn passes(trouble: impl AsyncFn(&Cluster, &Workload)) {
    for seed in 0..3 {
        let scene = async |cluster: &Cluster, workload: &Workload| {
            trouble(cluster, workload).await;
            Ok(())
        };
        let report = stage(
            seed,
            Tracing::Off,
            |dice: &Dice| Plan { buffered: false, ..Plan::quiet(dice, "2+2", 4) },
            scene,
        );
        assert!(report.outcome.is_ok(), "{}", report.outcome.as_ref().err().unwrap());
    }
}

#[test]
fn members_that_are_full_at_different_times_fail_no_write() {
    passes(async |cluster, workload| {
        let (world, machine) = (&cluster.world, cluster.world.node("writer"));
        let mut worker = workload.worker_on(cluster, &machine).await;
        worker.create("a", false).await.expect("all is well");
        worker.write(0, 10).await.expect("all is well");
        let members = members_then_spares(cluster, &worker);
        let [first, second, slow, ..] = &members[..] else { panic!("a group has four members") };
        let reserve = cluster.plan.tuning().store.engine.reserve_bytes;
        for member in [first, second] {
            member.set_capacity(1 << 30);
            // That leaves room for all but fragments.
            member.set_foreign_bytes((1 << 30) - member.used() - reserve * 7 / 8);
        }
        sleep(SECOND * 10).await;
        [second, slow].into_iter().for_each(|member| world.cut(&machine, member));
        let turns = async {
            sleep(SECOND / 10).await;
            first.set_foreign_bytes(0);
            sleep(SECOND / 2).await;
            world.mend(&machine, second);
            sleep(SECOND / 5).await;
            world.mend(&machine, slow);
        };
        let (written, ()) = join(worker.write(0, 100), turns).await;
        second.set_foreign_bytes(0);
        written.expect("only one member was full at the end");
    });
}
