//! Staged troubles in which a lock passes on while its holder's last call is held up.
//!
//! In each, the next holder reads the file, the call is let go, and the next holder must find the same again.

use client::namespace::{LEASE_TIME, Lock, LockFamily, LockMode};
use cue::Cue;
use futures::future::join;
use protocol::namespace::Fence;
use simhost::{Dice, Node};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::traps::{SECOND, after_intent, members_then_spares, servers, set_paths};
use crate::workload::{Edit, LOCKED, Worker, Workload};
use crate::{Failure, Plan};

/// The data fragments of the plan's code.
const K: usize = 3;
const SIZE: u64 = 100;
const OVERWRITE: Edit = Edit::Write { offset: 0, len: SIZE };

/// Every server is in every group, and there are enough of them for the metadata node to lead.
pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan::quiet(dice, "3+2", 5)
}

/// A holder with its lock and its turn, and one who has the file open on another machine.
struct Scene<'a> {
    cluster: &'a Cluster,
    holder: Worker,
    machine: Node,
    lock: Lock,
    turn: checker::Turn,
    next: Worker,
}

impl<'a> Scene<'a> {
    async fn set(cluster: &'a Cluster, workload: &Workload, family: LockFamily) -> Self {
        let machine = cluster.world.node("holder");
        let (mut holder, mut next) =
            (workload.worker_on(cluster, &machine).await, workload.worker(cluster).await);
        holder.create(LOCKED, false).await.expect("all is well");
        next.create(LOCKED, false).await.expect("all is well");
        // By then the metadata node leads.
        sleep(SECOND * 30).await;
        let lock = holder.new_lock(family, LockMode::Exclusive, Lock::EVERYTHING);
        let turn = holder.begin_turn(&lock).await.expect("all is well");
        holder.edit_in_turn(turn, OVERWRITE).await.expect("all is well");
        Self { cluster, holder, machine, lock, turn, next }
    }

    fn leader(&self) -> Vec<Node> {
        vec![self.cluster.with_role(Role::Meta)[0].node.clone()]
    }

    fn hold_up(&self, receivers: &[Node]) {
        receivers.iter().for_each(|receiver| self.cluster.world.cut(&self.machine, receiver));
    }

    /// Runs an overwrite, whose record is held up on its way to `receivers`.
    async fn hold_up_record<T>(&self, receivers: &[Node], write: impl Future<Output = T>) -> T {
        after_intent(self.cluster, &self.machine, write, || self.hold_up(receivers)).await
    }

    async fn kill_in_overwrite(&self, unreached: &[Node]) {
        self.hold_up_record(unreached, self.kill_in(OVERWRITE)).await;
    }

    async fn kill_in(&self, edit: Edit) {
        assert!(
            timeout(SECOND / 4, self.holder.edit_in_turn(self.turn, edit)).await.is_err(),
            "it is held up"
        );
    }
}

/// Takes a shared lock on the first bytes, and reads before and after `meanwhile`.
async fn watch(next: &Worker, family: LockFamily, meanwhile: impl Future<Output = ()>) {
    let range = if family == LockFamily::Range { 0..=9 } else { Lock::EVERYTHING };
    let turn = next.begin_turn(&next.new_lock(family, LockMode::Shared, range)).await.expect("it waits");
    next.read_in_turn(turn).await.expect("the servers are up");
    meanwhile.await;
    sleep(SECOND * 60).await;
    next.read_in_turn(turn).await.expect(READ_AGAIN);
}

const READ_AGAIN: &str = "what could be read before can be read again";

async fn let_go(cluster: &Cluster, machine: &Node, receivers: &[Node]) {
    receivers.iter().for_each(|receiver| cluster.world.mend(machine, receiver));
}

/// The holder is killed while its write is in the network.
pub(crate) async fn write_after_unlock(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (mut scene, servers) = (Scene::set(cluster, workload, LockFamily::Whole).await, servers(cluster));
    scene.kill_in_overwrite(&servers).await;
    scene.holder.open = None;
    watch(&scene.next, LockFamily::Whole, let_go(cluster, &scene.machine, &servers)).await;
    Ok(())
}

/// The killed holder's record is on k members. A reader that hears both others passes over it, and a settler that
/// hears only one of them fills it in.
pub(crate) async fn fill_after_unlock(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (mut scene, servers) = (Scene::set(cluster, workload, LockFamily::Range).await, servers(cluster));
    scene.kill_in_overwrite(&servers[K..]).await;
    scene.machine.reset_connections(1.0);
    (1..5).for_each(|last| set_paths(cluster, false, &servers[..last], &servers[last..=last]));
    scene.holder.open = None;
    let mend = async {
        for last in 1..5 {
            sleep(SECOND * [0, 2, 0, 0, 55][last]).await;
            set_paths(cluster, true, &servers[..last], &servers[last..=last]);
        }
    };
    join(watch(&scene.next, LockFamily::Range, async {}), mend).await;
    Ok(())
}

/// A cluster in which the metadata node leads, and no seat changes hands.
pub(crate) fn plan_with_code(dice: &Dice, code: &str) -> Plan {
    let servers = code.parse::<layout::Code>().expect("a valid code").n().max(5);
    let plan = Plan::quiet(dice, code, servers);
    // The scenes' writes must be wide.
    Plan { unit: if plan.code == plan.code.core() { plan.unit } else { 8 }, ..plan }
}

/// The killed holder's record is on k members. One of them drops it while the others are cut off, so the lock passes
/// on. Then that one's disk goes back in time while a member that lacks the record is silent.
pub(crate) async fn revive_after_unlock(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let mut scene = Scene::set(cluster, workload, LockFamily::Range).await;
    let (mut all, code) = (members_then_spares(cluster, &scene.holder), cluster.plan.code);
    let is_narrow = SIZE <= code.k() as u64 * u64::from(cluster.plan.unit);
    let code = if is_narrow { code.core() } else { code };
    if code != code.core() {
        // The m + 1 members that let the lock pass on must be of the core.
        all[..code.n()].rotate_left(code.m());
    }
    let (dropper, other_holders, lackers) = (&all[..1], &all[1..code.k()], &all[code.k()..code.n()]);
    let (silent, heard) = lackers.split_at(1);
    scene.kill_in_overwrite(lackers).await;
    scene.machine.reset_connections(1.0);
    let image = dropper[0].snapshot();
    set_paths(cluster, false, other_holders, &[dropper, lackers].concat());
    scene.holder.open = None;
    let revive = async {
        assert_ne!(cluster.world.count_rare(Cue::SettledByDropping), 0);
        let others = [dropper, other_holders, heard].concat();
        set_paths(cluster, false, silent, &others);
        dropper[0].restore(image);
        set_paths(cluster, true, other_holders, &[dropper, lackers].concat());
        sleep(SECOND * 60).await;
        // A member that restarts now inherits the header, and can no longer help to show that the record is absent.
        heard.iter().for_each(Node::kill);
        sleep(SECOND * 20).await;
        set_paths(cluster, true, silent, &others);
        let_go(cluster, &scene.machine, lackers).await;
    };
    watch(&scene.next, LockFamily::Range, revive).await;
    Ok(())
}

/// The holder's lease lapses while its truncate is on the way to the service.
pub(crate) async fn truncate_after_lapse(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let scene = Scene::set(cluster, workload, LockFamily::Range).await;
    let leader = scene.leader();
    scene.hold_up(&leader);
    let late = timeout(LEASE_TIME * 4, scene.holder.edit_in_turn(scene.turn, Edit::Truncate(0)));
    let (late, ()) =
        join(late, watch(&scene.next, LockFamily::Range, let_go(cluster, &scene.machine, &leader))).await;
    late.map(drop).map_err(|_| Failure::Stalled("the late truncate never returned".into()))
}

/// The holder is killed in a truncate. Its unlock goes to a new leader, and the truncate reaches the old one when that
/// leads again.
#[cfg(test)]
async fn truncate_after_unlock(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let mut scene = Scene::set(cluster, workload, LockFamily::Range).await;
    let (leader, file) = (scene.leader(), scene.holder.open.as_ref().expect("it is open").id());
    // Without this, the file's close would take the truncate's request slot, and the service would drop it as a stray.
    let _bystander = scene.holder.client.open(file).await;
    scene.hold_up(&leader);
    scene.kill_in(Edit::Truncate(0)).await;
    scene.holder.open = None;
    leader[0].pause();
    let return_of_the_leader = async {
        leader[0].resume();
        while crate::inspection::status(cluster)
            .await
            .map_or(true, |status| !status.leader.starts_with("meta"))
        {
            sleep(SECOND / 10).await;
        }
        let_go(cluster, &scene.machine, &leader).await;
    };
    watch(&scene.next, LockFamily::Range, return_of_the_leader).await;
    Ok(())
}

/// The holder is killed while its truncate is being committed, which takes longer than its unlock does.
pub(crate) async fn unlock_during_commit(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let scene = Scene::set(cluster, workload, LockFamily::Range).await;
    let voters = [servers(cluster), scene.leader()].concat();
    let kill_in_the_commit = async {
        cluster.world.next_rare(Cue::BarComplete).await;
        let slow = simhost::Latency { usual: 300, slow_share: 0.0, slow: 0 };
        voters.iter().for_each(|voter| voter.set_disk_latency(slow));
        sleep(SECOND / 50).await;
    };
    tokio::select! {
        biased;
        () = kill_in_the_commit => {}
        _ = scene.holder.edit_in_turn(scene.turn, Edit::Truncate(0)) => panic!("a commit takes longer"),
    }
    scene.holder.unlock(&scene.lock).await.expect("the service is up");
    watch(&scene.next, LockFamily::Range, async {}).await;
    voters.iter().for_each(|voter| voter.set_disk_latency(cluster.plan.disk_latency));
    Ok(())
}

/// A caller with no lock is killed while its truncate is on the way to the service, and the next job writes.
pub(crate) async fn truncate_after_death(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let machine = cluster.world.node("holder");
    let (mut dying, mut next) = (workload.worker_on(cluster, &machine).await, workload.worker(cluster).await);
    dying.create("a", false).await.expect("all is well");
    next.create("a", false).await.expect("all is well");
    sleep(SECOND * 30).await;
    let leader = [cluster.with_role(Role::Meta)[0].node.clone()];
    let hold_up = hold_up_after_the_bar(cluster, &machine, &leader);
    assert!(join(hold_up, timeout(SECOND / 4, dying.truncate(0))).await.1.is_err(), "it is held up");
    let arrive = async {
        sleep(SECOND / 2).await;
        let_go(cluster, &machine, &leader).await;
    };
    join(next.write(0, SIZE), arrive).await;
    sleep(SECOND * 10).await;
    next.read(0, SIZE).await.expect("the servers are up");
    Ok(())
}

/// Holds up the second request of the next truncate, which is the one that commits.
async fn hold_up_after_the_bar(cluster: &Cluster, machine: &Node, receivers: &[Node]) {
    cluster.world.next_rare(Cue::BarComplete).await;
    receivers.iter().for_each(|receiver| cluster.world.cut(machine, receiver));
}

/// When the images were taken that two disks go back to.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Images {
    AtKill,
    BeforeDrop,
    AfterDrop,
}

/// The killed holder's record is on two members of four. One of them is cut off while the other three settle its epoch.
/// Two of those then go back in time, and the third falls silent.
///
/// If they go back only to the time of the drop, the leader dies too, with all that heartbeats have told it.
pub(crate) async fn revive_on_two_old_disks(
    cluster: &Cluster,
    workload: &Workload,
    taken: Images,
) -> Result<(), Failure> {
    let is_recent = taken != Images::AtKill;
    let mut scene = Scene::set(cluster, workload, LockFamily::Range).await;
    let all = members_then_spares(cluster, &scene.holder);
    let outsiders = [scene.leader(), vec![cluster.world.node("admin")]].concat();
    let connect = |nth: usize, is_open| {
        let others = [&all[..nth], &all[nth + 1..], &outsiders].concat();
        set_paths(cluster, is_open, &all[nth..=nth], &others);
    };
    if is_recent {
        // The leader commits floors once a second, and some seeds must end the fence between two of those commits.
        sleep(cluster.world.dice().millis(0..=999)).await;
    }
    scene.kill_in_overwrite(&all[2..4]).await;
    scene.machine.reset_connections(1.0);
    let copy = || [1, 2].map(|nth| (&all[nth], all[nth].snapshot()));
    let images = std::cell::RefCell::new(copy());
    let copy_until_the_drop = async {
        while is_recent && cluster.world.count_rare(Cue::SettledByDropping) == 0 {
            images.replace(copy());
            sleep(SECOND / 50).await;
        }
        if taken == Images::AfterDrop {
            sleep(cluster.world.dice().millis(0..=100)).await;
            images.replace(copy());
        }
    };
    connect(0, false);
    scene.holder.open = None;
    let revive = async {
        assert_ne!(cluster.world.count_rare(Cue::SettledByDropping), 0);
        images.borrow().iter().for_each(|(node, image)| node.restore(image.clone()));
        if is_recent {
            outsiders[0].power_off();
        }
        all[0].reset_connections(1.0);
        connect(0, true);
        set_paths(cluster, false, &all[3..4], &all[..3]);
        sleep(SECOND * 60).await;
        connect(3, true);
        let_go(cluster, &scene.machine, &all).await;
    };
    join(copy_until_the_drop, watch(&scene.next, LockFamily::Range, revive)).await;
    Ok(())
}

/// The other outcome that those three members must allow for. The write has returned, only the two that go back in time
/// had its mark, and the fourth has heard nothing from its peers. To know that the epoch is settled would lose it.
pub(crate) async fn lose_marks_on_two_old_disks(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let mut scene = Scene::set(cluster, workload, LockFamily::Range).await;
    let (all, machine) = (members_then_spares(cluster, &scene.holder), [scene.machine.clone()]);
    let outsiders = [scene.leader(), vec![cluster.world.node("admin")]].concat();
    let strangers = [&all[1..3], &all[4..], &outsiders].concat();
    // By then every member has marked the first write.
    sleep(SECOND * 10).await;
    let (lacking_image, is_sent) = (std::cell::OnceCell::new(), tokio::sync::Notify::new());
    let write = scene.holder.edit_in_turn(scene.turn, OVERWRITE);
    let write = after_intent(cluster, &scene.machine, write, || {
        set_paths(cluster, false, &all[3..4], &[&all[..3], &machine].concat());
        all[..3].iter().for_each(|server| cluster.world.cut(server, &scene.machine));
        lacking_image.get_or_init(|| all[2].snapshot());
        is_sent.notify_one();
    });
    let let_it_return = async {
        is_sent.notified().await;
        sleep(SECOND / 10).await;
        let unmarked_image = all[1].snapshot();
        scene.hold_up(&all[..1]);
        set_paths(cluster, false, &all[..1], &strangers);
        all[..3].iter().for_each(|server| cluster.world.mend(server, &scene.machine));
        unmarked_image
    };
    let (written, unmarked_image) = join(write, let_it_return).await;
    written.expect("three members have it");
    // Its marks go out. Then the file is fenced, as after another write that fails.
    sleep(SECOND).await;
    scene.machine.reset_connections(1.0);
    let open = scene.holder.open.take().expect("it is open");
    let fence = Fence { file: open.id(), groups: vec![open.file().layout().first_group()] };
    cluster.service().with_deadline(None).call(fence).await.expect("the service is up");
    drop(open);
    let revive = async {
        all[1].restore(unmarked_image);
        all[2].restore(lacking_image.into_inner().expect("it was sent"));
        all[0].reset_connections(1.0);
        set_paths(cluster, true, &all[..1], &strangers);
        sleep(SECOND * 60).await;
        set_paths(cluster, true, &all[3..4], &all[..3]);
    };
    watch(&scene.next, LockFamily::Range, revive).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::{passes, passes_without_relays};

    #[test]
    fn a_killed_holders_write_does_not_land_under_the_next_holder() {
        passes(3, plan, write_after_unlock);
    }

    #[test]
    fn a_killed_holders_half_sent_write_is_not_filled_in_under_the_next_holder() {
        passes(6, plan, fill_after_unlock);
    }

    #[test]
    fn a_dropped_write_that_returns_on_an_old_disk_is_not_filled_in_under_the_next_holder() {
        for code in ["1+2", "2+2", "4+2", "8+2", "2+3"] {
            passes(3, |dice| plan_with_code(dice, code), revive_after_unlock);
        }
    }

    #[test]
    fn a_killed_holders_narrow_record_does_not_land_under_the_next_holder() {
        let plan = |dice: &Dice| Plan::quiet(dice, "6+2", 8);
        passes_without_relays(1, plan, write_after_unlock);
        passes_without_relays(2, plan, revive_after_unlock);
    }

    #[test]
    fn a_dropped_write_stays_dropped_beside_two_old_disks() {
        for taken in [Images::AtKill, Images::BeforeDrop] {
            passes(
                8,
                |dice| plan_with_code(dice, "2+2"),
                async |cluster, workload| revive_on_two_old_disks(cluster, workload, taken).await,
            );
        }
    }

    #[test]
    fn a_dropped_write_is_decided_though_two_disks_go_back_to_just_after_the_drop() {
        passes(
            16,
            |dice| plan_with_code(dice, "2+2"),
            async |cluster, workload| revive_on_two_old_disks(cluster, workload, Images::AfterDrop).await,
        );
    }

    #[test]
    fn a_write_that_returned_is_filled_in_though_two_old_disks_have_lost_its_marks() {
        passes(3, |dice| plan_with_code(dice, "2+2"), lose_marks_on_two_old_disks);
    }

    #[test]
    fn a_killed_holders_truncate_does_not_land_under_the_next_holder() {
        passes(4, plan, truncate_after_unlock);
        passes(2, plan, unlock_during_commit);
    }

    #[test]
    fn a_killed_truncate_does_not_erase_the_next_jobs_write() {
        passes(3, plan, truncate_after_death);
    }

    #[test]
    fn a_truncate_does_not_land_after_its_lease_has_lapsed() {
        passes_without_relays(3, plan, truncate_after_lapse);
    }

    #[test]
    fn a_downgrade_and_a_partial_unlock_wait_for_a_killed_write_too() {
        for downgrades in [true, false] {
            passes(2, plan, async |cluster, workload| {
                let (scene, servers) =
                    (Scene::set(cluster, workload, LockFamily::Range).await, servers(cluster));
                scene.kill_in_overwrite(&servers).await;
                let part = Lock { range: 0..=9, ..scene.lock.clone() };
                let released = if downgrades {
                    scene.holder.downgrade(&part).await
                } else {
                    scene.holder.unlock(&part).await
                };
                released.expect("the service is up");
                watch(&scene.next, LockFamily::Range, let_go(cluster, &scene.machine, &servers)).await;
                Ok(())
            });
        }
    }

    #[test]
    fn a_write_that_timed_out_does_not_land_under_the_next_holder_though_the_leader_changes() {
        let impatient = |dice: &Dice| Plan { deadline: SECOND * 5, ..plan(dice) };
        passes(4, impatient, async |cluster, workload| {
            let (mut scene, servers) =
                (Scene::set(cluster, workload, LockFamily::Range).await, servers(cluster));
            // Its record is on k members, and it can still reach whoever leads.
            let write = scene.holder.edit_in_turn(scene.turn, OVERWRITE);
            assert!(scene.hold_up_record(&servers[K..], write).await.is_none());
            scene.holder.open = None;
            cluster.world.next_rare(Cue::GroupsFencedForALock).await.expect("the leader logs that").kill();
            watch(&scene.next, LockFamily::Range, let_go(cluster, &scene.machine, &servers[K..])).await;
            Ok(())
        });
    }

    #[test]
    fn an_fallocate_does_not_land_under_the_next_holder() {
        passes(2, plan, async |cluster, workload| {
            let (mut scene, servers) =
                (Scene::set(cluster, workload, LockFamily::Range).await, servers(cluster));
            sleep(SECOND).await;
            // The members give it the size, and then none gets its record in time.
            servers.iter().for_each(|server| cluster.world.cut(server, &scene.machine));
            let mut allocating = Box::pin(scene.holder.edit_in_turn(scene.turn, Edit::Allocate(SIZE + 50)));
            assert!(timeout(SECOND / 4, &mut allocating).await.is_err(), "the size is held up");
            scene.hold_up(&servers);
            servers.iter().for_each(|server| cluster.world.mend(server, &scene.machine));
            assert!(timeout(SECOND, allocating).await.is_err(), "the record is held up");
            scene.holder.open = None;
            watch(&scene.next, LockFamily::Range, let_go(cluster, &scene.machine, &servers)).await;
            assert_ne!(cluster.world.count_rare(Cue::WriteFencedForAnUnlock), 0, "it had sent its record");
            Ok(())
        });
    }

    #[test]
    fn the_next_holder_on_the_same_client_waits_even_with_the_same_owner_id() {
        passes(2, plan, async |cluster, workload| {
            let (mut scene, servers) =
                (Scene::set(cluster, workload, LockFamily::Whole).await, servers(cluster));
            scene.kill_in_overwrite(&servers[K..]).await;
            let file = scene.holder.open.as_ref().expect("it is open").id();
            scene.holder.open = scene.holder.client.open(file).await.ok();
            let turn = scene.holder.begin_turn(&scene.lock).await.expect("it waits");
            let settled =
                [Cue::SettledByDropping, Cue::SettledByFillingIn].map(|path| cluster.world.count_rare(path));
            assert_ne!(settled, [0, 0], "it was granted with the record undecided");
            scene.next.read_in_turn(turn).await.expect("the servers are up");
            let_go(cluster, &scene.machine, &servers[K..]).await;
            sleep(SECOND * 30).await;
            scene.holder.read_in_turn(turn).await.expect("the servers are up");
            Ok(())
        });
    }

    #[test]
    fn a_holder_whose_lease_has_lapsed_cannot_write_through_another_descriptor() {
        passes(2, plan, async |cluster, workload| {
            let mut scene = Scene::set(cluster, workload, LockFamily::Whole).await;
            let _locked_through = scene.holder.open.take();
            scene.holder.create(LOCKED, false).await.expect("all is well");
            let daemons = [servers(cluster), scene.leader()].concat();
            let writes = async {
                let write = scene.holder.edit_in_turn(scene.turn, OVERWRITE);
                assert!(scene.hold_up_record(&daemons, write).await.is_none(), "it was under way");
                assert!(scene.holder.edit_in_turn(scene.turn, OVERWRITE).await.is_none(), "it began later");
            };
            join(writes, watch(&scene.next, LockFamily::Whole, let_go(cluster, &scene.machine, &daemons)))
                .await;
            Ok(())
        });
    }

    #[test]
    fn a_client_that_shuts_down_with_a_write_in_doubt_does_not_give_its_lock_away() {
        passes(2, plan, async |cluster, workload| {
            let (scene, servers) = (Scene::set(cluster, workload, LockFamily::Whole).await, servers(cluster));
            scene.kill_in_overwrite(&servers[K..]).await;
            scene.holder.client.shutdown().await;
            let fenced = async { assert_ne!(cluster.world.count_rare(Cue::GroupsFencedForALock), 0) };
            watch(&scene.next, LockFamily::Whole, fenced).await;
            Ok(())
        });
    }

    #[test]
    fn an_append_that_timed_out_is_not_mixed_with_the_next() {
        let impatient = |dice: &Dice| Plan { deadline: SECOND * 5, ..plan(dice) };
        passes(2, impatient, async |cluster, workload| {
            let (machine, servers) = (cluster.world.node("holder"), servers(cluster));
            let (first, second) =
                (workload.worker_on(cluster, &machine).await, workload.worker(cluster).await);
            let open = async |worker: &Worker| {
                worker.client.create_path("log", Default::default()).await.expect("all is well")
            };
            let (late, next) = (open(&first).await, open(&second).await);
            sleep(SECOND * 30).await;
            // The clock would put its record above the next one. It gets the size, but only k members take the write.
            machine.set_clock_error(60_000);
            late.append(b"one ").await.expect("all is well");
            cluster.world.cut(&machine, &servers[4]);
            servers[3].set_disk_latency(simhost::Latency { usual: 1_000_000, slow_share: 0.0, slow: 0 });
            assert!(late.append(b"lost").await.is_err());
            servers[3].kill();
            servers[3].set_disk_latency(cluster.plan.disk_latency);
            while next.append(b"two ").await.is_err() {}
            assert_ne!(cluster.world.count_rare(Cue::WriteFencedForAnUnlock), 0);
            let before = next.read(0, 100).await.expect("the servers are up");
            cluster.world.mend(&machine, &servers[4]);
            sleep(SECOND * 60).await;
            assert_eq!(next.read(0, 100).await.expect("the servers are up"), before);
            assert!(before.ends_with(b"two "), "{before:?}");
            second.client.unlink(client::namespace::ROOT, b"log").await.expect("all is well");
            Ok(())
        });
    }

    #[test]
    fn an_unlock_after_calls_that_succeeded_waits_for_nothing() {
        passes(1, plan, async |cluster, workload| {
            let scene = Scene::set(cluster, workload, LockFamily::Range).await;
            for edit in [Edit::Truncate(10), Edit::Allocate(SIZE), OVERWRITE] {
                scene.holder.edit_in_turn(scene.turn, edit).await.expect("all is well");
            }
            scene.holder.unlock(&scene.lock).await.expect("all is well");
            assert_eq!(cluster.world.count_rare(Cue::LockWaitsForItsChanges), 0);
            Ok(())
        });
    }
}
