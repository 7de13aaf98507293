//! Old disks aimed at the metadata service's voters, at the moment when they do the most harm.

use std::rc::Rc;
use std::time::Duration;

use cue::Cue;
use futures::future::{join, join_all};
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::cluster::{Cluster, DIR, Daemon};
use crate::traps::set_paths;
use crate::workload::Workload;
use crate::{Failure, Plan, inspection};

/// Long enough for many elections, and for the leader that may come of them to change the voters.
const OUTAGE: Duration = Duration::from_secs(45);

/// Has a bare majority of the voters commit what `work` does, and `old_disks` of them forget it. The others who remember
/// then fall silent, and `work` runs again. With an odd number of voters, one forgetful voter and those that were away would
/// be a majority. With an even number it takes two. Any voter may play any part, the leader included.
pub(crate) async fn roll_back(cluster: &Cluster, dice: &Dice, old_disks: usize, mut work: impl AsyncFnMut()) {
    let Ok(status) = inspection::status(cluster).await else { return };
    let (mut voters, daemons) = (cluster.daemons(), cluster.daemons());
    voters.retain(|daemon| status.voters.contains(&daemon.address()));
    voters.sort_by_cached_key(|_| dice.word());
    let (absent, present) = voters.split_at(voters.len().saturating_sub(1) / 2);
    let Some((forgetful, remembering)) = present.split_at_checked(old_disks) else { return };

    // Clients still reach the absent voters, or few writes could return.
    let nodes =
        |daemons: &[Rc<Daemon>]| -> Vec<Node> { daemons.iter().map(|daemon| daemon.node.clone()).collect() };
    tracing::debug!(rare = Cue::OldDiskAimedAtAVoter.text(), "rolls back {:?}", nodes(forgetful));
    let images: Vec<_> = forgetful.iter().map(|voter| voter.node.snapshot()).collect();
    set_paths(cluster, false, &nodes(absent), &nodes(&daemons));
    join(work(), sleep(dice.millis(100..=6000))).await;

    // Everything restarts, so that no message from before is still on its way.
    voters.iter().for_each(|voter| voter.node.kill());
    for (nth, (voter, image)) in forgetful.iter().zip(images).enumerate() {
        // The files' data is promised to survive one old disk, so the others lose only what their voters knew.
        match nth {
            0 => voter.node.restore(image),
            _ => voter.node.restore_directory(&image, &format!("{DIR}/voter")),
        }
    }
    set_paths(cluster, true, &nodes(absent), &nodes(&daemons));
    let outage = join_all(remembering.iter().map(|voter| cluster.hold_down(voter, OUTAGE)));
    join(outage, async {
        sleep(OUTAGE / 4).await;
        work().await;
    })
    .await;
}

/// Enough servers that a file can be made and written while two voters are away. With three copies, a member that reaches
/// no other daemon would acknowledge nothing.
pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan::quiet(dice, "2+2", 7)
}

/// A file is created and written before the disk goes back, and must still hold its bytes afterwards.
pub(crate) async fn forget_a_create(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    forget(cluster, workload, 1).await
}

/// The same, with two old disks.
pub(crate) async fn forget_a_create_twice(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    forget(cluster, workload, 2).await
}

async fn forget(cluster: &Cluster, workload: &Workload, old_disks: usize) -> Result<(), Failure> {
    let (mut worker, mut name) = (workload.worker(cluster).await, "a");
    let create = async || {
        worker.create(name, true).await.expect("it outwaits the outage");
        worker.read(0, 100).await.expect("it outwaits the outage");
        worker.write(0, 100).await.expect("it outwaits the outage");
        name = "b";
    };
    roll_back(cluster, cluster.world.dice(), old_disks, create).await;
    worker.unlink("b").await.expect("all is well");
    worker.create("a", false).await.expect("all is well");
    worker.read(0, 100).await.expect("all is well");
    Ok(())
}

#[test]
fn a_voters_old_disk_loses_no_name_though_two_other_voters_missed_it() {
    crate::scenarios::regressions::passes(12, plan, forget_a_create);
}

#[test]
fn two_old_disks_lose_no_name_though_they_make_a_majority_with_those_that_missed_it() {
    crate::scenarios::regressions::passes(12, plan, forget_a_create_twice);
}
