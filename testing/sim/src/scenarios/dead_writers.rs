//! Staged troubles in which a write is held up until its caller is dead, and another has written the same bytes.
//!
//! Nobody takes a lock. The dead writer's clock is an hour ahead, and the checker demands that its write lose.

use simhost::{Dice, Node};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::faults::HOUR_MILLIS;
use crate::scenarios::late_calls;
use crate::traps::{SECOND, after_intent, members_then_spares, servers, set_paths};
use crate::workload::{Kill, Worker, Workload};
use crate::{Failure, Plan};

/// It has bytes in every column, and all in the first chunk.
const SIZE: u64 = 250;

pub(crate) fn plan(dice: &Dice, code: &str) -> Plan {
    Plan { grace: SECOND * 600, ..late_calls::plan_with_code(dice, code) }
}

/// Two writers on machines of their own, who both have the file open.
struct Scene<'a> {
    cluster: &'a Cluster,
    machine: Node,
    dead: Worker,
    next: Worker,
}

impl<'a> Scene<'a> {
    /// The first `written` bytes are there already.
    async fn set(cluster: &'a Cluster, workload: &Workload, written: u64) -> Self {
        let machine = cluster.world.node("dead");
        let (mut dead, mut next) =
            (workload.worker_on(cluster, &machine).await, workload.worker(cluster).await);
        dead.create("a", false).await.expect("all is well");
        next.create("a", false).await.expect("all is well");
        // By then the metadata node leads.
        sleep(SECOND * 30).await;
        if written > 0 {
            next.write(0, written).await.expect("all is well");
        }
        // This makes its connections.
        dead.write(SIZE, 1).await.expect("all is well");
        sleep(SECOND).await;
        machine.set_clock_error(HOUR_MILLIS);
        Self { cluster, machine, dead, next }
    }

    fn hold_up(&self, receivers: &[Node]) {
        receivers.iter().for_each(|receiver| self.cluster.world.cut(&self.machine, receiver));
    }

    fn let_go(&self, receivers: &[Node]) {
        receivers.iter().for_each(|receiver| self.cluster.world.mend(&self.machine, receiver));
    }

    async fn die_in_write(&self) {
        assert!(timeout(SECOND / 4, self.dead.write(0, SIZE)).await.is_err(), "it is held up");
    }

    /// Writes some of the dead writer's bytes, lets its messages go, and reads once all has settled.
    async fn write_and_watch(&self, held_up: &[Node]) -> Result<(), Failure> {
        self.next.write(10, 100).await.expect("the servers are up");
        self.let_go(held_up);
        sleep(SECOND * 60).await;
        self.next.read(0, SIZE).await.expect("the servers are up");
        Ok(())
    }
}

/// Nothing of the dead write has arrived. The first `written` bytes were there before it.
pub(crate) async fn first_round_arrives_late(
    cluster: &Cluster,
    workload: &Workload,
    written: u64,
) -> Result<(), Failure> {
    let (scene, servers) = (Scene::set(cluster, workload, written).await, servers(cluster));
    scene.hold_up(&servers);
    scene.die_in_write().await;
    scene.write_and_watch(&servers).await
}

/// The dead writer's intent has arrived, and its record is in the network.
pub(crate) async fn overwrite_arrives_late(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (scene, servers) = (Scene::set(cluster, workload, 5).await, servers(cluster));
    after_intent(cluster, &scene.machine, scene.die_in_write(), || scene.hold_up(&servers)).await;
    scene.write_and_watch(&servers).await
}

/// The process is reaped with an asynchronous write under way, and its client goes on. The next job empties the file.
pub(crate) async fn client_goes_on(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (mut scene, servers) = (Scene::set(cluster, workload, SIZE).await, servers(cluster));
    scene.dead.kill = Some(Kill { after: SECOND / 4, unnoticed: SECOND * 30 });
    scene.hold_up(&servers);
    let next_job = async {
        sleep(SECOND / 2).await;
        scene.next.truncate(0).await.expect("the servers are up");
        scene.write_and_watch(&servers).await
    };
    futures::future::join(scene.dead.write(0, SIZE), next_job).await.1
}

/// At 1+2, the dead write's record is on one member, which its peers cannot reach. A reader hears that member, and then
/// only the other two.
pub(crate) async fn one_holder_comes_and_goes(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let scene = Scene::set(cluster, workload, SIZE).await;
    let (all, reader) = (members_then_spares(cluster, &scene.next), [cluster.world.node("admin")]);
    let (holder, others) = all.split_at(1);
    set_paths(cluster, false, holder, others);
    after_intent(cluster, &scene.machine, scene.die_in_write(), || scene.hold_up(others)).await;
    scene.machine.reset_connections(1.0);
    for unheard in [&others[..1], holder] {
        set_paths(cluster, false, unheard, &reader);
        // It may rightly wait, for a member that can rule the record out.
        _ = timeout(SECOND * 2, scene.next.read(0, SIZE)).await;
        set_paths(cluster, true, unheard, &reader);
    }
    set_paths(cluster, true, holder, others);
    scene.let_go(others);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::passes;
    use cue::Cue;

    fn passes_with_each_code(trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>) {
        for code in ["1+2", "2+2", "4+2", "2+1", "2+3"] {
            passes(2, |dice| plan(dice, code), &trouble);
        }
    }

    #[test]
    fn a_dead_write_whose_first_round_arrives_late_does_not_replace_a_later_one() {
        for written in [0, SIZE] {
            passes_with_each_code(async |cluster, workload| {
                first_round_arrives_late(cluster, workload, written).await
            });
        }
    }

    #[test]
    fn a_dead_overwrite_whose_record_arrives_late_does_not_replace_a_later_write() {
        passes_with_each_code(overwrite_arrives_late);
    }

    #[test]
    fn a_client_that_has_not_noticed_its_callers_death_does_not_write_over_the_next_job() {
        passes_with_each_code(client_goes_on);
    }

    #[test]
    fn a_dead_write_on_one_member_is_not_read_and_then_missed() {
        passes(3, |dice| plan(dice, "1+2"), one_holder_comes_and_goes);
    }

    #[test]
    fn a_dead_write_of_a_newer_generation_does_not_replace_a_later_one() {
        passes_with_each_code(async |cluster, workload| {
            let (scene, servers) = (Scene::set(cluster, workload, SIZE).await, servers(cluster));
            scene.machine.set_clock_error(0);
            scene.dead.truncate(SIZE * 2).await.expect("all is well");
            scene.hold_up(&servers);
            scene.die_in_write().await;
            scene.write_and_watch(&servers).await
        });
    }

    /// The later write misses the dead one's only holder. The settler hears that holder, and only one of the others.
    #[test]
    fn a_dead_write_that_a_settler_fills_in_does_not_replace_a_later_one() {
        for written in [0, SIZE] {
            passes(
                4,
                |dice| plan(dice, "1+2"),
                async |cluster, workload| {
                    let scene = Scene::set(cluster, workload, written).await;
                    let (all, next) =
                        (members_then_spares(cluster, &scene.next), [cluster.world.node("admin")]);
                    let (holder, others, silent) = (&all[..1], &all[1..3], &all[2]);
                    after_intent(cluster, &scene.machine, scene.die_in_write(), || scene.hold_up(others))
                        .await;
                    scene.machine.reset_connections(1.0);
                    set_paths(cluster, false, holder, &next);
                    scene.next.write(10, 100).await.expect("one server may be silent");
                    silent.pause();
                    cluster.world.next_rare(Cue::SettledByFillingIn).await;
                    sleep(SECOND * 10).await;
                    silent.resume();
                    set_paths(cluster, true, holder, &next);
                    scene.next.read(0, SIZE).await.expect("the servers are up");
                    Ok(())
                },
            );
        }
    }

    #[test]
    fn first_writes_that_do_not_overlap_are_staged_once_even_in_one_chunk_and_after_a_truncate() {
        passes(
            2,
            |dice| plan(dice, "4+2"),
            async |cluster, workload| {
                let mut scene = Scene::set(cluster, workload, 0).await;
                for _ in 0..2 {
                    let writes =
                        (0..20).map(|nth| [&scene.dead, &scene.next][nth % 2].write(nth as u64 * 5, 5));
                    assert!(futures::future::join_all(writes).await.iter().all(Option::is_some));
                    assert_eq!(cluster.world.count_rare(Cue::SecondRound), 0);
                    scene.next.truncate(0).await.expect("all is well");
                    scene.dead.create("a", false).await.expect("it learns of the truncate");
                }
                Ok(())
            },
        );
    }
}
