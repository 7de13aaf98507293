//! What one bad server may cost, in simulated time.

use std::time::Duration;

use checker::Call;
use futures::future::join;
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::Plan;
use crate::cluster::Cluster;
use crate::regressions::{SECOND, passes, servers};
use crate::workload::{Deed, Workload};

/// A new client's first hedge, and a little for the work.
const LONGEST_LOOK: Duration = Duration::from_millis(350);
/// Writers wait for a straggler until it has proved to be an outlier, which takes 800 ms.
const LONGEST_WRITE: Duration = Duration::from_millis(900);

/// Keeps readers and writers busy on the same bytes while one server is harmed for 12 s.
fn no_call_waits_long(harm: impl Fn(&Cluster, &Workload, &Node, bool)) {
    let plan = |dice: &Dice| {
        let (code, servers) = dice.pick(&[("1+2", 4), ("2+2", 5), ("4+2", 7), ("8+2", 11)]);
        Plan { deeds: Deed::USUAL.into(), page: 1024, burst_calls: 5, ..Plan::quiet(dice, code, servers) }
    };
    passes(8, plan, async |cluster, workload| {
        let victim = cluster.world.dice().pick(&servers(cluster));
        let fault = async {
            sleep(SECOND * 2).await;
            harm(cluster, workload, &victim, true);
            sleep(SECOND * 12).await;
            harm(cluster, workload, &victim, false);
        };
        join(keep_busy(workload, 15), fault).await;
        for event in workload.history().events().iter().filter(|event| event.is_definite()) {
            let limit = if matches!(event.call, Call::Write { .. }) { LONGEST_WRITE } else { LONGEST_LOOK };
            let took = Duration::from_nanos(event.end - event.start);
            assert!(took <= limit, "{} took {took:?}", event.call);
        }
        Ok(())
    });
}

async fn keep_busy(workload: &Workload, seconds: u32) {
    for _ in 0..seconds * 4 {
        workload.burst();
        sleep(SECOND / 4).await;
    }
}

#[test]
fn no_call_waits_long_for_a_frozen_server() {
    no_call_waits_long(|_, _, victim, begin| if begin { victim.pause() } else { victim.resume() });
}

#[test]
fn no_call_waits_long_for_a_server_whose_answers_are_lost() {
    no_call_waits_long(|cluster, workload, victim, begin| {
        for client in workload.machines() {
            if begin { cluster.world.cut(victim, &client) } else { cluster.world.mend(victim, &client) }
        }
    });
}
