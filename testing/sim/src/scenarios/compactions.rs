//! A power cut strikes in the middle of a compaction, and the compactor never comes back.

use std::cell::Cell;
use std::rc::Rc;

use cue::Cue;
use protocol::cluster::{FetchGroups, Retire, Retirement};
use protocol::status::Health;
use protocol::watch::SERVER_TERM;
use protocol::{FileEvent, Seat, Version};
use simhost::{Dice, Node};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Daemon, Role};
use crate::scenarios::props::{daemon, retire, row};
use crate::scenarios::regressions::passes;
use crate::traps::{SECOND, after_intent, compacting_at_once, estrange, members_then_spares, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Plan, inspection};

fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| {
        let plan = Plan::quiet(dice, code, servers);
        // With more slack, so few records would never be compacted.
        Plan { buffered: false, compact_slack: plan.compact_slack.min(4 << 10), ..plan }
    }
}

async fn await_compactor(cluster: &Cluster) -> Node {
    let sent = timeout(SECOND * 300, cluster.world.next_rare(Cue::CompactionSent)).await;
    sent.unwrap_or_else(|_| panic!("no compaction at {}", cluster.plan.code)).expect("a server logs that")
}

/// The compaction's record has missed one member. Returns whether the lost server is awaited in the end.
async fn lose_the_compactor(cluster: &Cluster, workload: &Workload) -> bool {
    let (world, mut worker) = (&cluster.world, workload.worker(cluster).await);
    worker.create("a", false).await.expect("all is well");
    // By then the metadata node leads.
    sleep(SECOND * 30).await;
    for offset in 0..40 {
        worker.write(offset * 2, 1).await.expect("all is well");
    }
    let compactor = await_compactor(cluster).await;
    let unreached = members_then_spares(cluster, &worker).into_iter().find(|member| *member != compactor);
    world.cut(&compactor, &unreached.expect("a group has several members"));
    sleep(SECOND / 10).await;
    cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
    cluster.scrap(&cluster.daemons().into_iter().find(|it| it.node == compactor).expect("it is a server"));
    sleep(SECOND * 120).await;
    worker.read(0, 79).await.expect("what lies beneath can be read");
    inspection::status(cluster).await.expect("the service is up").servers.iter().any(|server| server.awaited)
}

#[test]
fn with_two_parities_a_compaction_is_decided_without_its_lost_compactor() {
    for code in ["2+2", "4+2"] {
        passes(2, plan(code, 7), async |cluster, workload| {
            assert!(!lose_the_compactor(cluster, workload).await);
            Ok(())
        });
    }
}

#[test]
fn with_one_parity_a_compaction_is_decided_without_its_lost_compactor() {
    for code in ["4+1", "2+1", "3+1"] {
        passes(3, plan(code, 7), async |cluster, workload| {
            assert!(!lose_the_compactor(cluster, workload).await, "a compaction waits for an operator");
            Ok(())
        });
    }
}

/// Each member misses the record or not, and any one is lost.
#[test]
fn with_one_parity_a_compaction_is_decided_whoever_has_its_record_and_whoever_is_lost() {
    for code in ["4+1", "2+1"] {
        let plan = |dice: &Dice| Plan { compact_after: SECOND * 5, ..plan(code, 7)(dice) };
        passes(12, plan, async |cluster, workload| {
            let (world, mut worker) = (&cluster.world, workload.worker(cluster).await);
            let dice = world.dice().fork();
            worker.create("a", false).await.expect("all is well");
            sleep(SECOND * 30).await;
            for offset in 0..40 {
                worker.write(offset * 2, 1).await.expect("all is well");
            }
            let compactor = await_compactor(cluster).await;
            let members = &members_then_spares(cluster, &worker)[..cluster.plan.code.n()];
            let unreached = Vec::from_iter(members.iter().filter(|&it| *it != compactor && dice.chance(0.4)));
            unreached.iter().for_each(|member| world.cut(&compactor, member));
            // This one goes above the compaction, and must not be hidden by it.
            worker.write(7, 3).await.expect("all is well");
            cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
            unreached.iter().for_each(|member| world.mend(&compactor, member));
            let lost = dice.pick(members);
            cluster.scrap(&cluster.daemons().into_iter().find(|it| it.node == lost).expect("it is a server"));
            sleep(SECOND * 120).await;
            worker.read(0, 79).await.expect("what lies beneath can be read");
            inspection::await_health(cluster).await
        });
    }
}

/// The compactor has only staged its own fragment when it goes down. It is replaced, a holder is destroyed, and it returns.
#[test]
fn with_one_parity_a_compaction_is_decided_from_what_a_former_has_staged() {
    for code in ["2+1", "4+1"] {
        let plan = |dice: &Dice| Plan { grace: SECOND * 3, compact_after: SECOND * 5, ..plan(code, 9)(dice) };
        passes(4, plan, async |cluster, workload| {
            let (world, (worker, compactor)) = (&cluster.world, create_a_file(cluster, workload).await);
            let holder = members_then_spares(cluster, &worker).into_iter().find(|it| *it != compactor.node);
            for offset in 0..40 {
                worker.write(offset * 2, 1).await.expect("all is well");
            }
            await_compactor(cluster).await;
            world.cut(&compactor.node, &compactor.node);
            sleep(SECOND / 10).await;
            compactor.node.power_off();
            world.mend(&compactor.node, &compactor.node);
            let loss = async {
                world.next_rare(Cue::InheritedAHeader).await;
                cluster.scrap(&daemon(cluster, &holder.expect("a group has several members")));
            };
            cluster.hold_down_while(&compactor, loss).await;
            inspection::await_health(cluster).await?;
            worker.read(0, 79).await.expect("one disk was lost");
            Ok(())
        });
    }
}

/// One member has missed the compaction's record. After the power cut, one of its two surviving holders is away for so
/// long that it is replaced.
#[test]
fn a_compaction_is_decided_though_its_compactor_is_lost_and_a_holder_is_replaced() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 3, ..plan("2+2", 9)(dice) };
    passes(40, plan, async |cluster, workload| {
        let (world, mut worker) = (&cluster.world, workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        sleep(SECOND * 30).await;
        for offset in 0..40 {
            worker.write(offset * 2, 1).await.expect("all is well");
        }
        let compactor = await_compactor(cluster).await;
        let mut others = members_then_spares(cluster, &worker);
        others.retain(|server| *server != compactor);
        world.cut(&compactor, &others[0]);
        sleep(SECOND / 10).await;
        let late = [others.remove(1)];
        let mut rest = Vec::from_iter(cluster.daemons().iter().map(|daemon| daemon.node.clone()));
        rest.iter().for_each(Node::power_off);
        rest.retain(|node| *node != late[0]);
        set_paths(cluster, false, &late, &rest);
        cluster
            .scrap(&cluster.daemons().into_iter().find(|it| it.node == compactor).expect("it is a server"));
        sleep(SECOND * 60).await;
        set_paths(cluster, true, &late, &rest);
        sleep(SECOND * 120).await;
        worker.read(0, 79).await.expect("what lies beneath can be read");
        let status = inspection::status(cluster).await.expect("the service is up");
        assert!(status.servers.iter().all(|server| !server.awaited), "a compaction waits for an operator");
        Ok(())
    });
}

/// A failed write is filled in beneath a compaction that was dropped, and is read. The compactor has missed the drop, and
/// the compaction's other holder then goes back to a disk that has it.
#[test]
fn a_compaction_that_an_old_disk_brings_back_hides_no_write_that_was_read() {
    let plan = |dice: &Dice| Plan {
        buffered: false,
        compact_after: SECOND * 100,
        grace: SECOND * 600,
        ..compacting_at_once(dice)
    };
    let staged = Cell::new(0);
    passes(8, plan, async |cluster, workload| {
        let (world, mut worker) = (&cluster.world, workload.worker(cluster).await);
        let writer = world.node("late");
        let mut late = workload.worker_on(cluster, &writer).await;
        worker.create("a", false).await.expect("all is well");
        late.create("a", false).await.expect("all is well");
        sleep(SECOND * 30).await;
        late.write(0, 1).await.expect("all is well");
        let piece = worker.open.as_ref().expect("it is open").file().layout().piece_at(0);
        let group = worker.client.servers().group(piece.group).expect("it came with the open");
        let [compactor, lacker, holder] = [0, 1, 2].map(|nth| {
            let address = &group.member(Seat((piece.chunk.rotation + nth) % 3)).address;
            cluster.daemons().into_iter().find(|it| it.address() == *address).expect("it is a server")
        });
        let pair = [compactor.node.clone(), holder.node.clone()];

        let hold_up = || pair.iter().for_each(|member| world.cut(&writer, member));
        let write = after_intent(cluster, &writer, timeout(SECOND / 4, late.write(0, 40)), hold_up);
        assert!(write.await.is_err(), "it reaches one member");
        let with_write = lacker.node.snapshot();
        writer.reset_connections(1.0);
        pair.iter().for_each(|member| world.mend(&writer, member));
        world.next_rare(Cue::SettledByDropping).await;
        sleep(SECOND).await;
        for offset in 0..40 {
            worker.write(offset * 2, 1).await.expect("all is well");
        }

        assert!(await_compactor(cluster).await == compactor.node);
        world.cut(&compactor.node, &lacker.node);
        sleep(SECOND / 10).await;
        let with_compaction = holder.node.snapshot();
        compactor.node.power_off();
        cluster.hold_down(&compactor, SECOND * 40).await;
        world.mend(&compactor.node, &lacker.node);

        // The old disk catches up from both, but the settler does not hear that the compactor lacks the write.
        // That depends on who the settler is, so some seeds drop the write again.
        set_paths(cluster, false, &pair[..1], &pair[1..]);
        lacker.node.restore(with_write);
        let filled = timeout(SECOND * 60, world.next_rare(Cue::FilledInUnderAFloor)).await;
        staged.update(|count| count + u32::from(filled.is_ok()));
        compactor.node.power_off();
        let read = async {
            sleep(SECOND * 5).await;
            worker.read(0, 40).await.expect("one server may be down");
            set_paths(cluster, true, &pair[..1], &pair[1..]);
            holder.node.restore(with_compaction);
            lacker.node.power_off();
        };
        cluster.hold_down_while(&compactor, read).await;
        sleep(SECOND * 60).await;
        worker.read(0, 40).await.expect("all is well");
        Ok(())
    });
    assert!(staged.get() > 0, "no seed filled the write in");
}

/// A client with an empty file, and the server that compacts its first chunk.
async fn create_a_file(cluster: &Cluster, workload: &Workload) -> (Worker, Rc<Daemon>) {
    let mut worker = workload.worker(cluster).await;
    worker.create("a", false).await.expect("all is well");
    sleep(SECOND * 30).await;
    let piece = worker.open.as_ref().expect("it is open").file().layout().piece_at(0);
    let group = worker.client.servers().group(piece.group).expect("it came with the open");
    let address = &group.member(Seat(piece.chunk.rotation)).address;
    (worker, cluster.daemons().into_iter().find(|it| it.address() == *address).expect("it is a server"))
}

fn eager(dice: &Dice) -> Plan {
    Plan { buffered: false, compact_after: SECOND / 4, grace: SECOND * 15, ..compacting_at_once(dice) }
}

/// For a lease's term after its fence has lifted, it would refuse the record that it sends.
#[test]
fn a_successor_compacts_only_once_it_takes_records() {
    passes(3, eager, async |cluster, workload| {
        let (world, (worker, compactor)) = (&cluster.world, create_a_file(cluster, workload).await);
        cluster.scrap(&compactor);
        for offset in 0..40 {
            worker.write(offset * 2, 1).await.expect("one server may be down");
        }
        world.next_rare(Cue::FenceLifted).await;
        let lifted = world.elapsed();
        timeout(SECOND * 60, world.next_rare(Cue::FloorSet)).await.expect("it compacts in the end");
        assert!(world.elapsed() - lifted >= SERVER_TERM, "the compactor would refuse its own record");
        Ok(())
    });
}

/// The compactor misses its own record, and lives on.
async fn miss_a_compaction(cluster: &Cluster, worker: &Worker) {
    for offset in 0..40 {
        worker.write(offset * 2, 1).await.expect("all is well");
    }
    let compactor = await_compactor(cluster).await;
    cluster.world.cut(&compactor, &compactor);
    sleep(SECOND / 10).await;
    compactor.reset_connections(1.0);
    cluster.world.mend(&compactor, &compactor);
}

/// Lays a floor above any compaction of the file's first chunk so far, as a failed write does that is filled in beneath one.
async fn raise_the_floor(cluster: &Cluster, worker: &Worker) {
    let file = worker.open.as_ref().expect("it is open").file();
    let piece = file.layout().piece_at(0);
    let group = cluster.service().call(FetchGroups(vec![piece.group])).await.expect("it is up").remove(0);
    let version = Version { epoch: group.epoch, counter: u64::MAX / 4, ..Version::default() };
    let floor = (piece.group, file.id(), FileEvent::Floor { chunk: piece.chunk.start, version });
    worker.client.servers().announce(vec![floor]).await.expect("one server may be down");
}

fn slow_to_settle(dice: &Dice) -> Plan {
    Plan { compact_after: SECOND * 5, settle_after: SECOND * 30, ..eager(dice) }
}

fn slow_to_settle_at(code: &str) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { code: code.parse().expect("it is a code"), servers: 7, ..slow_to_settle(dice) }
}

/// W2. The compactor's seat moves before its record is decided, and then it is back in touch.
#[test]
fn a_group_heals_though_a_seat_moves_beside_a_compaction_beneath_a_raised_floor() {
    let trouble = async |cluster: &Cluster, workload: &Workload| {
        let (worker, compactor) = create_a_file(cluster, workload).await;
        let (node, service) = ([compactor.node.clone()], [cluster.with_role(Role::Meta)[0].node.clone()]);
        miss_a_compaction(cluster, &worker).await;
        raise_the_floor(cluster, &worker).await;
        estrange(cluster, &node).await;
        sleep(SECOND * 60).await;
        set_paths(cluster, true, &node, &service);
        sleep(SECOND * 120).await;
        worker.read(0, 79).await.expect("what lies beneath can be read");
        let health = inspection::status(cluster).await.expect("the service is up").health;
        assert!(health == Health::Ok, "a compaction and a former wait for each other");
        Ok(())
    };
    passes(8, slow_to_settle, trouble);
    ["2+2", "2+1"].into_iter().for_each(|code| passes(2, slow_to_settle_at(code), trouble));
}

/// The lost server may have the compaction's only mark, so somebody must say that it is lost. That takes no force.
#[test]
fn removing_a_lost_former_ends_the_wait_of_a_compaction_beneath_a_raised_floor() {
    for code in ["1+2", "2+2", "2+1"] {
        passes(2, slow_to_settle_at(code), async |cluster, workload| {
            let (worker, compactor) = create_a_file(cluster, workload).await;
            miss_a_compaction(cluster, &worker).await;
            raise_the_floor(cluster, &worker).await;
            cluster.scrap(&compactor);
            sleep(SECOND * 120).await;
            let lost = row(cluster, &compactor.node).await;
            assert!(lost.awaited, "status does not name the server at {code}");
            assert_eq!(retire(cluster, lost.id, Retirement::Remove).await, Ok(()));
            inspection::await_health(cluster).await?;
            worker.read(0, 79).await.expect("one disk was lost");
            Ok(())
        });
    }
}

/// It has two more passes before it is lost. A floor from either would keep the record from being filled in.
#[test]
fn a_compactor_that_has_missed_its_record_lays_no_floor_above_it() {
    for code in ["1+2", "2+2", "2+1"] {
        passes(2, slow_to_settle_at(code), async |cluster, workload| {
            let (worker, compactor) = create_a_file(cluster, workload).await;
            miss_a_compaction(cluster, &worker).await;
            sleep(SECOND * 12).await;
            cluster.scrap(&compactor);
            sleep(SECOND * 30).await;
            inspection::await_health(cluster).await?;
            worker.read(0, 79).await.expect("one disk was lost");
            Ok(())
        });
    }
}

/// The compactor stores its record on every member and marks it, but goes down before the others hear of that.
async fn leave_a_mark_on_the_compactor(cluster: &Cluster, worker: &Worker, others: &[Node]) {
    for offset in 0..40 {
        worker.write(offset * 2, 1).await.expect("all is well");
    }
    let (world, compactor) = (&cluster.world, await_compactor(cluster).await);
    others.iter().for_each(|member| world.cut(member, &compactor));
    sleep(SECOND / 4).await;
    others.iter().for_each(|member| world.cut(&compactor, member));
    others.iter().for_each(|member| world.mend(member, &compactor));
    sleep(SECOND * 2).await;
    compactor.power_off();
    compactor.reset_connections(1.0);
    others.iter().for_each(|member| world.mend(&compactor, member));
}

/// The compactor is replaced, removed without force, and started again. Its successor restarts, and reads its shard.
#[test]
fn a_removed_former_that_returns_with_the_mark_of_a_compaction_costs_no_data() {
    passes(4, slow_to_settle_at("2+2"), async |cluster, workload| {
        let (worker, former) = create_a_file(cluster, workload).await;
        let mut others = members_then_spares(cluster, &worker);
        others.truncate(cluster.plan.code.n());
        others.retain(|member| *member != former.node);
        let file = worker.open.as_ref().expect("it is open").file();
        let (piece, service) = (file.layout().piece_at(0), cluster.service());
        let group = async || service.call(FetchGroups(vec![piece.group])).await.expect("it is up").remove(0);
        let (seat, meta) = (Seat(piece.chunk.rotation), [cluster.with_role(Role::Meta)[0].node.clone()]);
        let server = group().await.member(seat).server;
        leave_a_mark_on_the_compactor(cluster, &worker, &others).await;

        let mut successor = Vec::new();
        let removal = async {
            raise_the_floor(cluster, &worker).await;
            sleep(SECOND * 90).await;
            let member = group().await.member(seat).clone();
            assert!(!member.formers.is_empty(), "the compaction is not stranded");
            let heir = cluster.daemons().into_iter().find(|it| it.address() == member.address);
            successor.push(heir.expect("it is a server").node.clone());
            assert_eq!(service.call(Retire { server, how: Retirement::Remove }).await, Ok(Ok(())));
            _ = timeout(SECOND * 30, cluster.world.next_rare(Cue::SettledByDropping)).await;
            sleep(SECOND / 20).await;
            // It must neither compact afresh nor have its former let go.
            set_paths(cluster, false, &successor, &[&others[..], &meta].concat());
        };
        cluster.hold_down_while(&former, removal).await;
        sleep(SECOND * 5).await;
        successor[0].power_off();
        successor[0].reset_connections(1.0);
        set_paths(cluster, true, &successor, &meta);
        sleep(SECOND * 8).await;
        set_paths(cluster, true, &successor, &others);
        sleep(SECOND * 120).await;
        worker.read(0, 79).await.expect("no disk was lost");
        inspection::await_health(cluster).await
    });
}
