//! Staged like the [`crate::scenarios::regressions`]: a power cut in the middle of a write, from which one server does not return,
//! and another returns with an old disk. It takes both, since the write was staged: see [`crate::scenarios::overwrites`].
//!
//! The write is on k - 1 of the survivors. The silent server and the old disk could have completed it, so it is *in
//! doubt*. Only its bytes and its writer's lock may wait, and everything must heal once the server is back or has been removed.

use std::ops::Range;
use std::rc::Rc;

use client::namespace::{Lock, LockFamily, LockMode, OpenOptions, Permissions, ROOT, Striping};
use cue::Cue;
use futures::future::join;
use protocol::cluster::{DrainError, Retire, Retirement};
use protocol::status::Health;
use simhost::{Dice, Image, Node};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Daemon, Role};
use crate::excuses::Target;
use crate::scenarios::regressions::{pass_seed, passes, with_old_disks_unnoticed};
use crate::traps::{SECOND, after_intent, members_then_spares, servers, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan, inspection};

/// The file is this long, and the write in doubt covers `IN_DOUBT` bytes from there on. All lie in the first chunk.
const SIZE: u64 = 100;
/// It has bytes in every column.
const IN_DOUBT: u64 = 300;

fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { deadline: SECOND * 30, buffered: false, ..Plan::quiet(dice, code, servers) }
}

/// For scenes in which the write is ruled out once the silent server is removed. That needs the old disk to pass for current.
fn passes_unnoticed(
    seeds: u64,
    plan: impl Fn(&Dice) -> Plan,
    trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>,
) {
    with_old_disks_unnoticed(|| passes(seeds, plan, trouble));
}

/// Cuts the power of every server and of a writer who holds a lock. Returns the server that is to stay off.
async fn cut_power_during_a_write(cluster: &Cluster, workload: &Workload) -> Rc<Daemon> {
    let machine = cluster.world.node("writer");
    let mut writer = workload.worker_on(cluster, &machine).await;
    writer.create("a", false).await.expect("all is well");
    writer.write(0, SIZE).await.expect("all is well");
    sleep(SECOND * 30).await;
    let lock = writer.new_lock(LockFamily::Whole, LockMode::Exclusive, Lock::EVERYTHING);
    writer.open.as_ref().expect("it is open").lock(lock).await.expect("all is well");

    let all = members_then_spares(cluster, &writer);
    let image = reach_k_members(cluster, &writer, &machine, &all).await;
    let absent = cut_power(cluster, &machine, &all[0]);
    all[cluster.plan.code.k()].restore(image);
    absent
}

/// Makes a write that the first k servers hold, and that only the next one has staged. Returns that one's disk as it was before.
async fn reach_k_members(cluster: &Cluster, writer: &Worker, machine: &Node, all: &[Node]) -> Image {
    let k = cluster.plan.code.k();
    let image = all[k].snapshot();
    set_paths(cluster, false, &all[k + 1..], std::slice::from_ref(machine));
    let write = timeout(SECOND / 2, writer.write(SIZE, IN_DOUBT));
    let write = after_intent(cluster, machine, write, || cluster.world.cut(machine, &all[k]));
    assert!(write.await.is_err(), "it reaches only k members");
    image
}

fn cut_power(cluster: &Cluster, writer: &Node, absent: &Node) -> Rc<Daemon> {
    writer.power_off();
    writer.reset_connections(1.0);
    servers(cluster).iter().for_each(Node::power_off);
    cluster.daemons().into_iter().find(|daemon| daemon.node == *absent).expect("it is a server")
}

/// The servers that `status` names as awaited, by address.
async fn awaited(cluster: &Cluster) -> Vec<String> {
    let status = inspection::status(cluster).await.expect("the service is up");
    status.servers.into_iter().filter(|server| server.awaited).map(|server| server.address).collect()
}

/// Whether the dead writer's lock passes on within half a minute.
async fn gets_lock(worker: &mut Worker) -> bool {
    let lock = worker.new_lock(LockFamily::Whole, LockMode::Exclusive, Lock::EVERYTHING);
    let locked = timeout(SECOND * 30, worker.open.as_ref().expect("it is open").lock(lock)).await;
    locked.map(|locked| locked.expect("the service is up")).is_ok()
}

/// The first bytes that a failed write has left unreadable. The rest of the file must be readable at once.
async fn unwritten(worker: &Worker) -> Option<Range<u64>> {
    match worker.open.as_ref().expect("it is open").read(0, 100_000).await {
        Ok(_) => None,
        Err(client::Error::Unwritten(range)) => Some(range),
        Err(error) => panic!("{error}"),
    }
}

/// Checks that ten minutes decide nothing, and that only reads of the bytes in doubt, and the lock, wait.
async fn use_all_the_rest(cluster: &Cluster, workload: &Workload, silent: &Daemon) -> Worker {
    sleep(SECOND * 600).await;
    assert_eq!(awaited(cluster).await, [silent.address()]);
    let status = inspection::status(cluster).await.expect("the service is up");
    assert_eq!((status.health, status.rebuild.remaining_bytes), (Health::Degraded, 0));
    assert!(status.findings[0].contains("stripeline server remove"), "{:?}", status.findings);

    let mut worker = workload.worker(cluster).await;
    worker.create("a", false).await.expect("it opens");
    assert_eq!(worker.stat().await, Some(SIZE + IN_DOUBT));
    worker.read(0, SIZE).await.expect("these bytes are not in doubt");
    worker.write(0, SIZE).await.expect("nor are these");
    assert!(worker.read(SIZE, 1).await.is_none(), "the write may have returned");
    assert!(!gets_lock(&mut worker).await, "the write may yet be filled in");

    let report = fsck::check(&worker.client, "/", |_| {}).await.expect("the servers are up");
    let range = SIZE..SIZE + IN_DOUBT;
    assert_eq!(report.problems, [fsck::Problem::InDoubt { path: "/a".into(), range }]);
    assert!(report.awaited_servers[0].contains(&silent.address()));
    worker
}

#[test]
fn a_write_in_doubt_holds_up_only_its_bytes_and_its_lock_and_is_dropped_once_its_server_is_removed() {
    for (code, count) in [("2+2", 5), ("4+2", 7), ("2+1", 5), ("3+3", 7)] {
        passes_unnoticed(2, plan(code, count), async |cluster, workload| {
            let dead = cut_power_during_a_write(cluster, workload).await;
            cluster.scrap(&dead);
            let mut worker = use_all_the_rest(cluster, workload, &dead).await;

            let status = inspection::status(cluster).await.expect("the service is up");
            let server = status.servers.iter().find(|server| server.awaited).expect("it is awaited").id;
            let retire = async |how| cluster.service().call(Retire { server, how }).await;
            assert!(matches!(retire(Retirement::Remove).await, Ok(Err(DrainError::MayHoldLastCopy { .. }))));
            assert_eq!(retire(Retirement::ForceTrustingClocks).await, Ok(Ok(())));
            inspection::await_health(cluster).await?;
            assert_eq!(worker.stat().await, Some(SIZE + IN_DOUBT), "a size does not shrink");
            assert_eq!(unwritten(&worker).await, Some(SIZE..SIZE + IN_DOUBT), "the write is ruled out");
            worker.read(0, SIZE).await.expect("these bytes were written");
            assert!(gets_lock(&mut worker).await);
            Ok(())
        });
    }
}

/// The removed server and the old disk may both have acknowledged the write, so it must not pass for one that never was.
#[test]
fn a_write_in_doubt_is_not_ruled_out_by_a_removal_if_the_other_disk_is_known_to_be_old() {
    let trouble = async |cluster: &Cluster, workload: &Workload| {
        let dead = cut_power_during_a_write(cluster, workload).await;
        cluster.scrap(&dead);
        let worker = use_all_the_rest(cluster, workload, &dead).await;
        remove_awaited(cluster).await;
        sleep(SECOND * 120).await;
        let findings = inspection::status(cluster).await.expect("the service is up").findings;
        assert!(findings.iter().any(|it| it.contains("lost two members during a write")), "{findings:?}");
        assert!(worker.read(SIZE, IN_DOUBT).await.is_none(), "the write may have returned");
        worker.write(0, SIZE + IN_DOUBT).await.expect("that ends the doubt");
        Ok(())
    };
    (0..2).for_each(|seed| drop(pass_seed(seed, &plan("2+2", 5), &trouble)));
}

#[test]
fn a_write_in_doubt_is_decided_once_its_server_is_back() {
    passes(3, plan("2+2", 5), async |cluster, workload| {
        let silent = cut_power_during_a_write(cluster, workload).await;
        let outage = cluster.hold_down(&silent, SECOND * 900);
        let (_, mut worker) = join(outage, use_all_the_rest(cluster, workload, &silent)).await;
        inspection::await_health(cluster).await?;
        worker.read(0, SIZE + IN_DOUBT).await.expect("the write is decided");
        let bytes = worker.open.as_ref().expect("it is open").read(SIZE, IN_DOUBT as usize).await;
        assert!(
            bytes.expect("all is well").iter().any(|&byte| byte != 0),
            "it may have returned, so it is filled in"
        );
        assert!(gets_lock(&mut worker).await);
        Ok(())
    });
}

/// The calm that follows demands full health, and there is no operator.
#[test]
fn a_write_in_doubt_needs_no_operator_once_it_is_overwritten_cut_off_or_deleted() {
    for way in 0..3 {
        passes(2, plan("2+2", 5), async |cluster, workload| {
            let dead = cut_power_during_a_write(cluster, workload).await;
            cluster.scrap(&dead);
            let mut worker = use_all_the_rest(cluster, workload, &dead).await;
            let done = match way {
                0 => worker.write(SIZE, IN_DOUBT).await,
                1 => worker.truncate(SIZE).await,
                _ => worker.unlink("a").await,
            };
            done.expect("it does not wait");
            assert!(way == 2 || gets_lock(&mut worker).await);
            Ok(())
        });
    }
}

/// The record stands for an extension that was cut short, which is also made while the lock waits.
#[test]
fn a_lock_that_waited_for_a_write_in_doubt_also_waits_for_a_record_that_was_made_meanwhile() {
    passes(2, plan("2+2", 5), async |cluster, workload| {
        let dead = cut_power_during_a_write(cluster, workload).await;
        cluster.scrap(&dead);
        let mut worker = use_all_the_rest(cluster, workload, &dead).await;

        let machines = [cluster.world.node("late")];
        let mut late = workload.worker_on(cluster, &machines[0]).await;
        late.create("a", false).await.expect("it opens");
        late.write(0, 1).await.expect("this makes its connections");
        let unreached = members_then_spares(cluster, &late).split_off(2);
        let hold_up = || unreached.iter().for_each(|server| cluster.world.cut(&machines[0], server));
        let write = after_intent(cluster, &machines[0], timeout(SECOND / 2, late.write(0, SIZE)), hold_up);
        assert!(write.await.is_err(), "it reaches only k members");
        machines[0].power_off();
        machines[0].reset_connections(1.0);

        worker.write(SIZE, IN_DOUBT).await.expect("this ends the doubt, and no epoch");
        tokio::select! {
            biased;
            _ = cluster.world.next_rare(Cue::SettledByDropping) => {}
            _ = gets_lock(&mut worker) => panic!("the record is not settled"),
        }
        assert!(gets_lock(&mut worker).await);
        Ok(())
    });
}

#[test]
fn a_write_in_doubt_does_not_hold_up_stat_where_no_server_is_spare() {
    passes(2, plan("4+2", 6), async |cluster, workload| {
        let silent = cut_power_during_a_write(cluster, workload).await;
        let calls = async {
            sleep(SECOND * 120).await;
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("it opens");
            assert_eq!(worker.stat().await, Some(SIZE + IN_DOUBT));
            worker.read(0, SIZE).await.expect("these bytes are not in doubt");
        };
        join(cluster.hold_down(&silent, SECOND * 300), calls).await;
        Ok(())
    });
}

/// No server is spare, so no seat has a former that could pass for a source.
#[test]
fn a_fallocate_in_doubt_is_filled_in_with_no_operator() {
    for (code, count) in [("2+2", 4), ("4+2", 6)] {
        passes(2, plan(code, count), async |cluster, workload| {
            let machines = [cluster.world.node("writer")];
            let mut writer = workload.worker_on(cluster, &machines[0]).await;
            writer.create("a", false).await.expect("all is well");
            writer.write(0, SIZE).await.expect("all is well");
            sleep(SECOND * 30).await;

            // Its question about the size gets through, as an intent would.
            let all = members_then_spares(cluster, &writer);
            let (unreached, call) = (&all[cluster.plan.code.k()..], writer.allocate(SIZE + IN_DOUBT));
            let call = after_intent(cluster, &machines[0], call, || {
                unreached.iter().for_each(|server| cluster.world.cut(&machines[0], server))
            });
            assert!(timeout(SECOND / 2, call).await.is_err(), "it reaches only k members");
            let silent = cut_power(cluster, &machines[0], &all[0]);

            let calls = async {
                sleep(SECOND * 120).await;
                let mut worker = workload.worker(cluster).await;
                worker.create("a", false).await.expect("it opens");
                assert_eq!(worker.stat().await, Some(SIZE + IN_DOUBT));
                worker.read(0, SIZE + IN_DOUBT).await.expect("no byte is in doubt");
            };
            join(cluster.hold_down(&silent, SECOND * 300), calls).await;
            Ok(())
        });
    }
}

/// Before a file's first write to another group, its first group is told so. The power fails when that has reached some members.
#[test]
fn a_crash_while_a_spill_is_announced_holds_up_nothing_and_hides_no_later_write() {
    for (code, count, reached) in [("2+2", 5, 1), ("2+2", 5, 2), ("4+2", 6, 1), ("4+2", 7, 2), ("4+2", 7, 4)]
    {
        let plan = |dice: &Dice| Plan { span: 20_000, ..plan(code, count)(dice) };
        passes(8, plan, async |cluster, workload| {
            let machines = [cluster.world.node("writer")];
            let mut writer = workload.worker_on(cluster, &machines[0]).await;
            writer.stripes_widely = true;
            writer.create("a", false).await.expect("all is well");
            writer.write(0, SIZE).await.expect("all is well");
            sleep(SECOND * 30).await;
            let file = writer.open.as_ref().expect("it is open").file();
            let is_far = |&offset: &u64| file.layout().piece_at(offset).group != file.layout().first_group();
            let far = (0..cluster.plan.span).find(is_far).expect("the span has several groups");

            let all = members_then_spares(cluster, &writer);
            set_paths(cluster, false, &all[reached..], &machines);
            assert!(timeout(SECOND / 2, writer.write(far, 1)).await.is_err(), "it reaches at most k members");
            let silent = cut_power(cluster, &machines[0], &all[0]);

            let calls = async {
                sleep(SECOND * 120).await;
                for size in [SIZE, far + 1] {
                    let mut worker = workload.worker(cluster).await;
                    worker.create("a", false).await.expect("it opens");
                    assert_eq!(worker.stat().await, Some(size));
                    worker.read(0, far + 1).await.expect("no byte is in doubt");
                    worker.write(far, 1).await.expect("one server may be silent");
                }
            };
            join(cluster.hold_down(&silent, SECOND * 300), calls).await;
            Ok(())
        });
    }
}

/// A dead client has a write in doubt in one file. It was also buffering a second, and had a shared lock on a third.
#[test]
fn a_write_in_doubt_holds_up_no_other_file_of_its_dead_writer() {
    passes(2, plan("2+2", 6), async |cluster, workload| {
        let machine = cluster.world.node("writer");
        let mut writer = workload.worker_on(cluster, &machine).await;
        writer.create("a", false).await.expect("all is well");
        writer.write(0, SIZE).await.expect("all is well");
        sleep(SECOND * 30).await;
        let create = async |client: &client::Client, name: &str| {
            let striping = Striping { buffered: Some(name == "buffered"), ..Striping::default() };
            let options = OpenOptions { striping, ..OpenOptions::default() };
            client.create(ROOT, name.as_bytes(), Permissions::default(), options).await.map(|it| it.handle)
        };
        let buffered = create(&writer.client, "buffered").await.expect("all is well");
        buffered.write(0, b"saved").await.expect("all is well");
        buffered.sync().await.expect("all is well");
        let (shared, guard) = (create(&writer.client, "shared").await, create(&writer.client, "guard").await);
        let (shared, guard) = (shared.expect("all is well"), guard.expect("all is well"));
        let lock = |worker: &Worker, mode| worker.new_lock(LockFamily::Whole, mode, Lock::EVERYTHING);
        shared.lock(lock(&writer, LockMode::Shared)).await.expect("all is well");
        guard.lock(lock(&writer, LockMode::Exclusive)).await.expect("all is well");

        // One member goes back in time and another is lost. The leader stays, and so knows the locks.
        let (all, writers) = (members_then_spares(cluster, &writer), [machine]);
        let image = reach_k_members(cluster, &writer, &writers[0], &all).await;
        writers[0].power_off();
        writers[0].reset_connections(1.0);
        let silent = cluster.daemons().into_iter().find(|it| it.node == all[0]).expect("it is a server");
        all[0].power_off();
        all[2].restore(image);
        // The hold begins at the first poll, which must come before the supervisor's next turn.
        let mut held_down = std::pin::pin!(cluster.hold_down(&silent, SECOND * 300));
        assert!(futures::poll!(&mut held_down).is_pending());

        let next = workload.worker(cluster).await;
        let locks = async |name| {
            let file = create(&next.client, name).await.expect("it opens");
            timeout(SECOND * 20, file.lock(lock(&next, LockMode::Exclusive))).await.is_ok_and(|it| it.is_ok())
        };
        let calls = async {
            sleep(SECOND * 120).await;
            assert_eq!(awaited(cluster).await, [silent.address()]);
            let file = timeout(SECOND * 20, create(&next.client, "buffered")).await.expect("the open waits");
            assert_eq!(file.expect("it opens").read(0, 9).await.expect("it is readable"), "saved");
            assert!(locks("shared").await);
            assert!(!locks("guard").await, "this lock may have guarded the write in doubt");
        };
        join(held_down, calls).await;
        inspection::await_health(cluster).await?;
        assert!(locks("guard").await);
        for name in ["buffered", "shared", "guard"] {
            next.client.unlink(ROOT, name.as_bytes()).await.expect("all is well");
        }
        next.client.shutdown().await;
        Ok(())
    });
}

/// Does what `status` advises for the awaited server.
async fn remove_awaited(cluster: &Cluster) {
    let status = inspection::status(cluster).await.expect("the service is up");
    let server = status.servers.iter().find(|server| server.awaited).expect("it is awaited").id;
    assert!(
        status.findings[0].contains(&format!("stripeline server remove {server} --force")),
        "{:?}",
        status.findings
    );
    assert_eq!(
        cluster.service().call(Retire { server, how: Retirement::ForceTrustingClocks }).await,
        Ok(Ok(()))
    );
}

#[test]
fn the_bytes_of_a_dropped_write_that_a_size_has_covered_never_read_as_zeros() {
    passes_unnoticed(2, plan("2+2", 5), async |cluster, workload| {
        let dead = cut_power_during_a_write(cluster, workload).await;
        cluster.scrap(&dead);
        let worker = use_all_the_rest(cluster, workload, &dead).await;
        remove_awaited(cluster).await;
        inspection::await_health(cluster).await?;
        let end = SIZE + IN_DOUBT;
        assert!(worker.read(0, end).await.is_none(), "zeros that nobody wrote were read");
        let report = fsck::check(&worker.client, "/", |_| {}).await.expect("the servers are up");
        assert_eq!(report.problems, [fsck::Problem::Unwritten { path: "/a".into(), range: SIZE..end }]);

        // Small records on both sides of the range invite a compaction, which would fill it with zeros.
        for offset in (0..SIZE + 10).chain(end - 10..end + 50) {
            worker.write(offset, 1).await.expect("all is well");
        }
        sleep(SECOND * 600).await;
        servers(cluster).iter().for_each(Node::power_off);
        inspection::await_health(cluster).await?;
        assert_eq!(unwritten(&worker).await, Some(SIZE + 10..end - 10));

        worker.truncate(SIZE + 50).await.expect("all is well");
        worker.truncate(end).await.expect("all is well");
        assert_eq!(unwritten(&worker).await, Some(SIZE + 10..SIZE + 50));
        worker.read(SIZE + 50, IN_DOUBT).await.expect("a truncate has made these zeros");
        worker.write(SIZE + 10, 40).await.expect("all is well");
        assert_eq!(unwritten(&worker).await, None);
        Ok(())
    });
}

#[test]
fn a_dropped_write_that_no_size_has_covered_leaves_nothing_behind() {
    passes_unnoticed(2, plan("2+2", 5), async |cluster, workload| {
        // An open asks for the size.
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        let dead = cut_power_during_a_write(cluster, workload).await;
        cluster.scrap(&dead);
        sleep(SECOND * 120).await;
        worker.write(cluster.plan.span - 1, 1).await.expect("this byte is not in doubt");
        assert!(worker.read(SIZE, 1).await.is_none(), "the write may have returned");
        remove_awaited(cluster).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("the write has left a hole");
        Ok(())
    });
}

/// Something else has taken most of the reserve on one disk, and another member goes down between an append's rounds. The
/// append then reaches k members, and can be neither filled in nor ruled out.
#[test]
fn a_file_whose_last_write_awaits_room_can_be_measured_read_shortened_and_deleted() {
    let plan = |dice: &Dice| Plan { shrunken: true, ..plan("2+2", 4)(dice) };
    passes(2, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        worker.write(0, SIZE).await.expect("all is well");
        sleep(SECOND * 30).await;
        let all = members_then_spares(cluster, &worker);
        let _full = workload.excuses().disturb(Target::Space);
        all[0].set_foreign_bytes(1 << 30);
        let down =
            cluster.daemons().into_iter().find(|daemon| daemon.node == all[1]).expect("it is a server");
        // It also takes whatever the server gives up.
        for _ in 0..40 {
            all[0].set_capacity(all[0].used() + engine::Options::tiny().reserve_bytes * 3 / 8);
            sleep(SECOND).await;
        }
        let outage = async {
            cluster.world.next_rare(Cue::RecordSentAfterItsIntent).await;
            down.node.power_off();
            cluster.hold_down(&down, SECOND * 360).await;
        };
        let calls = async {
            assert!(
                client::without_offers(worker.write(SIZE, IN_DOUBT)).await.is_none(),
                "only k members can take it"
            );
            sleep(SECOND * 60).await;
            assert_eq!(worker.stat().await, Some(SIZE + IN_DOUBT), "the size waits for room");
            let findings = inspection::status(cluster).await.expect("the service is up").findings;
            assert!(findings.iter().any(|finding| finding.contains("awaits room")), "{findings:?}");
            worker.read(0, SIZE).await.expect("these bytes are not in doubt");
            worker.truncate(SIZE / 2).await.expect("that needs no room");
            worker.read(0, SIZE + IN_DOUBT).await.expect("the write is cut off");
            worker.unlink("a").await.expect("that needs no room");
        };
        join(outage, calls).await;
        all[0].set_capacity(Node::DEFAULT_CAPACITY);
        Ok(())
    });
}

#[test]
fn a_member_that_no_spare_can_replace_is_awaited_and_its_removal_ends_the_doubt() {
    passes_unnoticed(2, plan("4+2", 6), async |cluster, workload| {
        let dead = cut_power_during_a_write(cluster, workload).await;
        cluster.scrap(&dead);
        sleep(SECOND * 120).await;
        assert_eq!(awaited(cluster).await, [dead.address()]);
        remove_awaited(cluster).await;
        sleep(SECOND * 30).await;
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("it opens");
        assert_eq!(worker.stat().await, Some(SIZE), "the write is ruled out");
        assert!(gets_lock(&mut worker).await);
        cluster.add(Role::Store);
        Ok(())
    });
}
