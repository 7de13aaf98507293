//! Staged like the [`crate::scenarios::regressions`]: disks that are unmounted, servers that are removed, and the dead ends that
//! only force gets out of.

use std::rc::Rc;

use cue::Cue;
use futures::future::{join, join_all};
use protocol::ServerId;
use protocol::cluster::{DrainError, FetchGroups, Retire, Retirement};
use protocol::status::{ServerState, Status};
use simhost::{Dice, Node};
use tokio::time::{sleep, timeout};

use super::old_disks::{log_blocks, zero_the_end_of_the_log};
use crate::cluster::{Cluster, Daemon, Role};
use crate::scenarios::props::{accept_losses, daemon, plan, retire, row, start_a_copy, status, write_a_file};
use crate::scenarios::regressions::passes;
use crate::traps::{SECOND, members_then_spares, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Plan, inspection};

/// No machine is frozen where these scenarios use force.
const FORCE: Retirement = Retirement::ForceTrustingClocks;

async fn assert_not_removable(cluster: &Cluster, server: ServerId) {
    let answer = retire(cluster, server, Retirement::Remove).await;
    assert!(matches!(answer, Err(DrainError::MayHoldLastCopy { .. })), "{answer:?}");
}

/// Overwrites the file on the first and the third member alone. Then the first goes back in time, the second restarts,
/// and the third, which alone has the write, is switched off.
async fn leave_a_write_on_one_disk(cluster: &Cluster, worker: &Worker, all: &[Node]) {
    let others = [&all[..1], &all[2..], &[cluster.world.node("admin")]].concat();
    let image = all[0].snapshot();
    set_paths(cluster, false, &all[1..2], &others);
    worker.write(0, cluster.plan.span).await.expect("one server may be silent");
    cluster.world.node("admin").reset_connections(1.0);
    all[..3].iter().for_each(Node::power_off);
    all[0].restore(image);
    set_paths(cluster, true, &all[1..2], &others);
}

#[test]
fn the_narrowest_code_can_be_read_after_a_power_cut_that_destroys_a_server() {
    passes(1, plan("2+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        all.iter().for_each(Node::power_off);
        cluster.scrap(&daemon(cluster, &all[0]));
        sleep(SECOND * 600).await;
        let read = worker.read(0, cluster.plan.span).await;
        assert!(read.is_some(), "three sound members wait for an operator");
        Ok(())
    });
}

/// One or both of the others restart, and the last write may have missed one of them.
#[test]
fn the_narrowest_code_goes_on_within_the_deadline_when_one_is_destroyed_beside_restarts() {
    for (restarted, missed) in [(1..2, 0..0), (1..2, 1..2), (1..2, 2..3), (1..3, 2..3)] {
        passes(2, plan("2+2", 5), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let (writer, missed) = ([cluster.world.node("admin")], &all[missed.clone()]);
            set_paths(cluster, false, missed, &writer);
            worker.write(0, cluster.plan.span).await.expect("one server may be silent");
            writer[0].reset_connections(1.0);
            cluster.scrap(&daemon(cluster, &all[0]));
            all[restarted.clone()].iter().for_each(Node::power_off);
            set_paths(cluster, true, missed, &writer);
            worker.read(0, cluster.plan.span).await.expect("no disk is old");
            worker.write(0, cluster.plan.span).await.expect("no disk is old");
            Ok(())
        });
    }
}

/// The other two look just as they would if one had gone back in time, and only the lost server had the last write.
#[test]
fn three_copies_stay_whole_and_go_on_once_a_server_that_is_lost_beside_a_restart_is_forced_out() {
    passes(2, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let lost = row(cluster, &all[0]).await.id;
        cluster.scrap(&daemon(cluster, &all[0]));
        all[1].power_off();
        sleep(SECOND * 120).await;
        assert!(status(cluster).await.servers.iter().any(|it| it.id == lost && it.awaited));
        assert_eq!(retire(cluster, lost, FORCE).await, Ok(()));
        accept_losses(cluster).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("two copies are left");
        Ok(())
    });
}

#[test]
fn four_servers_go_on_after_a_partition_a_restart_and_a_loss() {
    passes(4, plan("2+2", 4), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let others = [&all[..1], &all[2..]].concat();
        set_paths(cluster, false, &all[1..2], &others);
        worker.write(0, cluster.plan.span).await.expect("one server may be silent");
        sleep(SECOND * 10).await;
        cluster.scrap(&daemon(cluster, &all[0]));
        all[1].power_off();
        set_paths(cluster, true, &all[1..2], &all[2..]);
        worker.read(0, cluster.plan.span).await.expect("one server is lost");
        worker.write(0, cluster.plan.span).await.expect("one server is lost");
        cluster.add(Role::Store);
        Ok(())
    });
}

#[test]
#[should_panic(expected = "A12: three copies wait for an operator after a loss beside a restart")]
fn known_bug_a12_three_copies_can_be_read_after_a_partition_a_restart_and_a_loss() {
    passes(1, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        set_paths(cluster, false, &all[..1], &all[1..]);
        worker.write(0, cluster.plan.span).await.expect("one server may be silent");
        sleep(SECOND * 20).await;
        all[0].power_off();
        cluster.scrap(&daemon(cluster, &all[1]));
        set_paths(cluster, true, &all[..1], &all[1..]);
        sleep(SECOND * 120).await;
        let read = worker.read(0, cluster.plan.span).await;
        assert!(read.is_some(), "A12: three copies wait for an operator after a loss beside a restart");
        Ok(())
    });
}

#[test]
fn an_old_disk_is_not_trusted_after_another_restart() {
    passes(2, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        leave_a_write_on_one_disk(cluster, &worker, &all).await;
        let restarts = async {
            for _ in 0..2 {
                assert!(worker.read(0, cluster.plan.span).await.is_none(), "only the silent disk has it");
                all[0].power_off();
            }
        };
        cluster.hold_down_while(&daemon(cluster, &all[2]), restarts).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("the disk is back");
        Ok(())
    });
}

/// The member reaches no other storage server, so only the service can know that it has acknowledged a write.
#[test]
fn an_old_disk_is_not_trusted_if_it_took_a_write_while_it_reached_no_peer() {
    passes(2, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        set_paths(cluster, false, &all[..1], &all[1..]);
        leave_a_write_on_one_disk(cluster, &worker, &all).await;
        all.iter().for_each(|server| server.reset_connections(1.0));
        set_paths(cluster, true, &all[..1], &all[1..]);
        let reads = async {
            sleep(SECOND * 60).await;
            assert!(worker.read(0, cluster.plan.span).await.is_none(), "only the silent disk has it");
        };
        cluster.hold_down_while(&daemon(cluster, &all[2]), reads).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("the disk is back");
        Ok(())
    });
}

/// The original and a second member are a read quorum of the old epoch, so the copy and the third must not go on.
#[test]
fn a_copy_takes_no_write_while_the_original_runs_behind_a_partition() {
    passes(2, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let reading = [cluster.world.node("reader")];
        let mut reader = workload.worker_on(cluster, &reading[0]).await;
        reader.create("a", false).await.expect("all is well");
        sleep(SECOND * 5).await;
        let island = [&all[..2], &reading].concat();
        let copy = start_a_copy(cluster, &all[0]);
        let others = [cluster.with_role(Role::Meta)[0].node.clone(), cluster.world.node("admin"), copy];
        let mainland = [&all[2..], &others].concat();
        set_paths(cluster, false, &island, &mainland);
        sleep(SECOND * 60).await;
        assert!(worker.write(0, cluster.plan.span).await.is_none(), "the copy has been trusted");
        reader.read(0, cluster.plan.span).await;
        cluster.scrap(&daemon(cluster, &all[0]));
        set_paths(cluster, true, &island, &mainland);
        Ok(())
    });
}

/// What the original's machine does while its copy takes over.
#[derive(Clone, Copy)]
enum Original {
    Runs,
    IsSuspended,
    IsFrozen,
}

/// The original and a second member can still serve reads, so the copy and the third must not complete a write.
async fn read_from_an_original(cluster: &Cluster, workload: &Workload, original: Original) {
    let (worker, all) = write_a_file(cluster, workload).await;
    let reading = [cluster.world.node("reader")];
    let mut reader = workload.worker_on(cluster, &reading[0]).await;
    reader.create("a", false).await.expect("all is well");
    sleep(SECOND * 5).await;
    let island = [&all[..2], &reading].concat();
    let copy = start_a_copy(cluster, &all[0]);
    daemon(cluster, &copy).twin_of.replace(Some(all[0].clone()));
    cluster.world.share_name(&all[0], &copy);
    let others = [cluster.with_role(Role::Meta)[0].node.clone(), cluster.world.node("admin"), copy];
    let mainland = [&all[2..], &others].concat();
    set_paths(cluster, false, &island, &mainland);
    mainland.iter().for_each(|node| node.reset_connections(1.0));
    let write =
        async { assert!(worker.write(0, cluster.plan.span).await.is_none(), "the copy has been trusted") };
    match original {
        Original::Runs => write.await,
        Original::IsSuspended => all[0].suspend(all[1].suspend(write)).await,
        Original::IsFrozen => all[0].freeze(all[1].freeze(write)).await,
    };
    reader.read(0, cluster.plan.span).await;
    cluster.scrap(&daemon(cluster, &all[0]));
    set_paths(cluster, true, &island, &mainland);
}

#[test]
fn an_original_serves_no_old_bytes_while_its_copy_runs_at_the_same_address() {
    for (servers, original) in [(4, Original::Runs), (5, Original::Runs), (5, Original::IsSuspended)] {
        passes(2, plan("1+2", servers), async |cluster, workload| {
            read_from_an_original(cluster, workload, original).await;
            Ok(())
        });
    }
}

#[test]
fn a_frozen_original_serves_no_old_bytes_beside_its_copy() {
    passes(4, plan("1+2", 5), async |cluster, workload| {
        read_from_an_original(cluster, workload, Original::IsFrozen).await;
        Ok(())
    });
}

#[test]
fn an_original_catches_up_if_it_returns_after_its_copy_has_run() {
    passes(3, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let copy = start_a_copy(cluster, &all[0]);
        let others =
            [cluster.with_role(Role::Meta)[0].node.clone(), cluster.world.node("admin"), copy.clone()];
        let rest = [&all[1..], &others].concat();
        set_paths(cluster, false, &all[..1], &rest);
        sleep(SECOND * 15).await;
        let writers = [all[2].clone(), copy.clone(), cluster.world.node("admin")];
        set_paths(cluster, false, &all[1..2], &writers);
        worker.write(0, cluster.plan.span).await.expect("one server may be silent");
        cluster.scrap(&daemon(cluster, &copy));
        all[2].power_off();
        writers[2].reset_connections(1.0);
        // It registers again before any peer can tell it of the copy's epoch.
        all[0].reset_connections(1.0);
        set_paths(cluster, true, &all[..1], &others[..1]);
        let reads = async {
            sleep(SECOND * 15).await;
            all[0].reset_connections(1.0);
            set_paths(cluster, true, &all[1..2], &writers);
            set_paths(cluster, true, &all[..1], &rest);
            assert!(worker.read(0, cluster.plan.span).await.is_none(), "only the silent disk has it");
        };
        cluster.hold_down_while(&daemon(cluster, &all[2]), reads).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("the disk is back");
        Ok(())
    });
}

/// The first member writes while it reaches only the third member and `told` spares. Those spares and the first then go back
/// in time, and the third falls silent. They do so in turn, because the service would wait if many voters restarted at once.
async fn read_beside_old_disks(cluster: &Cluster, workload: &Workload, told: usize) -> Worker {
    let (worker, all) = write_a_file(cluster, workload).await;
    let (told, untold) = all[3..].split_at(told);
    let (own, images) = (all[0].snapshot(), Vec::from_iter(told.iter().map(Node::snapshot)));
    let mut reader = workload.worker_on(cluster, &cluster.world.node("reader")).await;
    reader.create("a", false).await.expect("all is well");
    let (informers, untold) = ([all[2].clone(), cluster.world.node("admin")], [&all[1..2], untold].concat());
    set_paths(cluster, false, &all[..1], &untold);
    set_paths(cluster, false, &all[1..2], &informers);
    worker.write(0, cluster.plan.span).await.expect("the members that have it reach the service");
    set_paths(cluster, false, &all[..1], told);
    for (spare, image) in told.iter().zip(images) {
        spare.power_off();
        spare.restore(image);
    }
    sleep(SECOND * 12).await;
    all[0].power_off();
    all[0].restore(own);
    set_paths(cluster, false, &all[..1], &informers);
    all[2].power_off();
    all.iter().for_each(|server| server.reset_connections(1.0));
    set_paths(cluster, true, &all[..1], &[told, &untold].concat());
    let reads = async {
        sleep(SECOND * 60).await;
        reader.read(0, cluster.plan.span).await;
    };
    cluster.hold_down_while(&daemon(cluster, &all[2]), reads).await;
    set_paths(cluster, true, &all[..2], &informers);
    reader
}

#[test]
fn two_old_disks_beside_a_silent_member_give_no_old_bytes() {
    for servers in [4, 5] {
        passes(3, plan("1+2", servers), async |cluster, workload| {
            let reader = read_beside_old_disks(cluster, workload, 1).await;
            inspection::await_health(cluster).await?;
            reader.read(0, cluster.plan.span).await.expect("the disk is back");
            Ok(())
        });
    }
}

#[test]
fn three_old_disks_beside_a_silent_member_give_no_old_bytes() {
    passes(4, plan("1+2", 5), async |cluster, workload| {
        read_beside_old_disks(cluster, workload, 2).await;
        Ok(())
    });
}

#[test]
fn four_servers_go_on_when_one_is_destroyed_beside_a_restart() {
    passes(3, plan("2+2", 4), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        all[3].power_off();
        sleep(SECOND * 15).await;
        cluster.scrap(&daemon(cluster, &all[0]));
        all[1].power_off();
        worker.read(0, cluster.plan.span).await.expect("no disk is old");
        worker.write(0, cluster.plan.span).await.expect("no disk is old");
        cluster.add(Role::Store);
        Ok(())
    });
}

#[test]
fn three_copies_serve_at_once_while_only_clients_reach_a_member() {
    passes(2, plan("1+2", 4), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let rest = [&all[1..], &[cluster.with_role(Role::Meta)[0].node.clone()]].concat();
        set_paths(cluster, false, &all[..1], &rest);
        for _ in 0..20 {
            let written = timeout(SECOND, worker.write(0, cluster.plan.span)).await;
            assert!(matches!(written, Ok(Some(_))), "a write waits");
            let read = timeout(SECOND, worker.read(0, cluster.plan.span)).await;
            assert!(matches!(read, Ok(Some(_))), "a read waits");
            sleep(SECOND).await;
        }
        set_paths(cluster, true, &all[..1], &rest);
        Ok(())
    });
}

#[test]
fn three_copies_take_writes_at_once_while_a_member_and_the_service_are_down() {
    passes(2, plan("1+2", 4), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let writes = async {
            all[0].power_off();
            cluster.with_role(Role::Meta)[0].node.power_off();
            for _ in 0..20 {
                let written = timeout(SECOND, worker.write(0, cluster.plan.span)).await;
                assert!(matches!(written, Ok(Some(_))), "a write waits");
                sleep(SECOND).await;
            }
        };
        let (member, service) = (daemon(cluster, &all[0]), &cluster.with_role(Role::Meta)[0]);
        cluster.hold_down_while(service, cluster.hold_down_while(&member, writes)).await;
        Ok(())
    });
}

/// The voters that stop are not members. A seed that has too few such voters leaves the service up.
#[test]
fn three_copies_go_on_long_after_the_service_and_a_member_are_down() {
    let was_staged = std::cell::Cell::new(false);
    let trouble = async |cluster: &Cluster, workload: &Workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let voters = status(cluster).await.voters;
        let needed = [1, 2].map(|nth| daemon(cluster, &all[nth]).address());
        let may_stop = |it: &Rc<Daemon>| voters.contains(&it.address()) && !needed.contains(&it.address());
        let mut silent = Vec::from_iter(cluster.daemons().into_iter().filter(may_stop));
        if silent.len() * 2 < voters.len() {
            return Ok(());
        }
        silent.push(daemon(cluster, &all[0]));
        silent.iter().for_each(|it| it.node.pause());
        for sleep_time in [0, 20] {
            sleep(SECOND * 20).await;
            all[1].suspend(sleep(SECOND * sleep_time)).await;
            let read = timeout(SECOND * 5, worker.read(0, cluster.plan.span)).await;
            assert!(matches!(read, Ok(Some(_))), "a read waits");
            let written = timeout(SECOND * 5, worker.write(0, cluster.plan.span)).await;
            assert!(matches!(written, Ok(Some(_))), "a write waits");
        }
        assert!(!matches!(timeout(SECOND * 5, inspection::status(cluster)).await, Ok(Ok(_))));
        silent.iter().for_each(|it| it.node.resume());
        was_staged.set(true);
        Ok(())
    };
    let stages = |seed| {
        let outcome = crate::scenario::stage(seed, simhost::Tracing::Off, plan("1+2", 24), trouble).outcome;
        outcome.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        was_staged.get()
    };
    assert!((0..30).any(stages), "no seed has enough voters that may stop");
}

#[test]
fn an_empty_directory_beside_an_old_disk_gives_no_old_bytes() {
    passes(3, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        leave_a_write_on_one_disk(cluster, &worker, &all).await;
        let keeper = daemon(cluster, &all[2]);
        let unmounted = async {
            sleep(SECOND * 60).await;
            assert!(worker.read(0, cluster.plan.span).await.is_none(), "only the unmounted disk has it");
        };
        join(cluster.hold_down(&keeper, SECOND * 10), cluster.unmount_while(&keeper, unmounted)).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("the disk is back");
        Ok(())
    });
}

/// A write reaches three members of four, and the power fails. On one of them it rots to zeros, and a second loses it
/// too. No operator is needed for either of these losses, and reads may then fail, but must not give the old bytes.
#[test]
fn a_write_that_rots_to_zeros_in_a_power_cut_is_not_denied_beside_a_second_loss() {
    for is_second_emptied in [false, true] {
        let plan =
            |dice: &Dice| Plan { unit: 16 << 10, chunk: 32 << 10, span: 32 << 10, ..plan("2+2", 6)(dice) };
        passes(4, plan, async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let others = [&all[..3], &all[4..], &[cluster.world.node("admin")]].concat();
            let earlier = [log_blocks(&all[0]), log_blocks(&all[1])];
            set_paths(cluster, false, &all[3..4], &others);
            worker.write(0, cluster.plan.span).await.expect("one server may be silent");
            cluster.world.node("admin").reset_connections(1.0);
            all.iter().for_each(Node::power_off);
            set_paths(cluster, true, &all[3..4], &others);
            all[..2].iter().for_each(|node| daemon(cluster, node).rots.set(true));
            zero_the_end_of_the_log(&all[0], &earlier[0]);
            match is_second_emptied {
                true => {
                    all[1].restore_directory(&Default::default(), &format!("{}/records", crate::cluster::DIR))
                }
                false => zero_the_end_of_the_log(&all[1], &earlier[1]),
            }
            sleep(SECOND * 60).await;
            worker.read(0, cluster.plan.span).await;
            worker.write(0, cluster.plan.span).await;
            Ok(())
        });
    }
}

#[test]
fn a_server_is_not_removed_while_the_others_may_include_an_old_disk() {
    passes(3, plan("1+2", 5), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let keeper = row(cluster, &all[2]).await.id;
        leave_a_write_on_one_disk(cluster, &worker, &all).await;
        let removals = async {
            // While it is still a member, and when it is a former.
            for _ in 0..2 {
                sleep(SECOND * 10).await;
                assert_not_removable(cluster, keeper).await;
            }
        };
        join(cluster.hold_down(&daemon(cluster, &all[2]), SECOND * 90), removals).await;
        Ok(())
    });
}

#[test]
fn a_server_is_not_removed_while_a_write_cannot_be_decoded_without_it() {
    for wait in [SECOND * 4, SECOND * 60] {
        passes(2, plan("4+2", 9), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let leaver = row(cluster, &all[1]).await.id;
            let write = async {
                all[0].power_off();
                worker.write(0, cluster.plan.span).await.expect("one server may be silent");
                sleep(SECOND).await;
                all[1..3].iter().for_each(Node::power_off);
            };
            let holders = [1, 2].map(|nth| daemon(cluster, &all[nth]));
            let outage = join_all(holders.iter().map(|holder| cluster.hold_down(holder, SECOND * 120)));
            let removal = async {
                join(cluster.hold_down(&daemon(cluster, &all[0]), SECOND * 3), write).await;
                sleep(wait).await;
                assert_not_removable(cluster, leaver).await;
            };
            join(outage, removal).await;
            Ok(())
        });
    }
}

/// The member that missed a write hears of it during the check, and its report of that is held up.
#[test]
fn a_server_is_not_removed_on_a_report_from_before_a_member_heard_of_a_write() {
    for millis in [1600, 2000, 2500, 3000] {
        passes(2, plan("2+2", 9), async |cluster, workload| {
            // With an empty log, that member owes the others no news.
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            sleep(SECOND * 30).await;
            let all = members_then_spares(cluster, &worker);
            let (leaver, service) = (row(cluster, &all[1]).await.id, &cluster.with_role(Role::Meta)[0].node);
            let (behind, others) = (&all[..1], [&all[1..4], &[cluster.world.node("admin")]].concat());
            set_paths(cluster, false, behind, &others);
            worker.write(0, cluster.plan.span).await.expect("one server may be silent");
            sleep(SECOND * 4).await;
            cluster.world.node("admin").reset_connections(1.0);
            all[1..3].iter().for_each(Node::power_off);
            let holders = [1, 2].map(|nth| daemon(cluster, &all[nth]));
            let outage = join_all(holders.iter().map(|holder| cluster.hold_down(holder, SECOND * 60)));
            let hear = async {
                sleep(SECOND * millis / 1000).await;
                cluster.world.cut(&all[0], service);
                set_paths(cluster, true, behind, &others);
                sleep(SECOND * 10).await;
                cluster.world.mend(&all[0], service);
            };
            join(outage, join(hear, assert_not_removable(cluster, leaver))).await;
            Ok(())
        });
    }
}

#[test]
fn servers_that_start_without_their_disks_in_turn_lose_nothing_that_is_written_meanwhile() {
    for (code, count) in [("4+2", 8), ("2+2", 7), ("1+2", 6)] {
        passes(2, plan(code, count), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let [first, second, third] = [0, 1, 2].map(|nth| daemon(cluster, &all[nth]));
            let write = async {
                sleep(SECOND * 60).await;
                worker.write(0, cluster.plan.span / 2).await.expect("the group has enough members");
            };
            // All three disks are mounted again at the same instant.
            let after = async |seconds, daemon: &Daemon| {
                sleep(SECOND * seconds).await;
                cluster.unmount_while(daemon, sleep(SECOND * (200 - seconds))).await;
            };
            let late_write = async {
                sleep(SECOND * 130).await;
                write.await;
            };
            join(join_all([after(0, &first), after(60, &second), after(120, &third)]), late_write).await;
            inspection::await_health(cluster).await?;
            worker.read(0, cluster.plan.span).await.expect("the disks are back");
            Ok(())
        });
    }
}

#[test]
fn a_server_that_comes_back_keeps_its_shard_until_the_group_is_whole() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 60, ..plan("2+2", 7)(dice) };
    passes(2, plan, async |cluster, workload| {
        let (_, all) = write_a_file(cluster, workload).await;
        let (returner, absentee) = (daemon(cluster, &all[0]), daemon(cluster, &all[1]));
        let held = row(cluster, &all[0]).await.seats as u64;
        all[0].power_off();
        let outage = async {
            sleep(SECOND * 100).await;
            let freed_before = cluster.world.count_rare(Cue::SeatGivenUp);
            all[1].power_off();
            cluster.hold_down(&absentee, SECOND * 50).await;
            let freed = cluster.world.count_rare(Cue::SeatGivenUp) - freed_before;
            assert!(freed < held, "it has freed all its shards, though a member of one group is down");
        };
        join(cluster.hold_down(&returner, SECOND * 120), outage).await;
        Ok(())
    });
}

#[test]
fn the_last_copy_is_served_once_the_other_two_are_forced_out() {
    for has_restarted in [false, true] {
        passes(3, plan("1+2", 8), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            let lost = [row(cluster, &all[0]).await.id, row(cluster, &all[1]).await.id];
            all[..2].iter().for_each(|node| cluster.scrap(&daemon(cluster, node)));
            has_restarted.then(|| all[2].power_off());
            sleep(SECOND * 120).await;
            assert!(worker.read(0, 1).await.is_none(), "time alone decides nothing");
            for server in lost {
                assert_not_removable(cluster, server).await;
                assert_eq!(retire(cluster, server, FORCE).await, Ok(()));
            }
            assert!(worker.read(0, 1).await.is_none(), "it may have missed a write");
            accept_losses(cluster).await;
            inspection::await_health(cluster).await?;
            worker.read(0, cluster.plan.span).await.expect("one copy is enough");
            Ok(())
        });
    }
}

#[test]
fn servers_that_are_forced_out_while_they_are_paused_serve_no_old_read_when_they_wake() {
    passes(3, plan("1+2", 8), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let mut reader = workload.worker_on(cluster, &cluster.world.node("reader")).await;
        reader.create("a", false).await.expect("all is well");
        reader.read(0, cluster.plan.span).await.expect("all is well");
        let castaways = [row(cluster, &all[0]).await.id, row(cluster, &all[1]).await.id];
        all[..2].iter().for_each(Node::pause);
        sleep(SECOND * 60).await;
        for server in castaways {
            assert_eq!(retire(cluster, server, FORCE).await, Ok(()));
        }
        accept_losses(cluster).await;
        sleep(SECOND * 30).await;
        worker.write(0, cluster.plan.span).await.expect("the group has new members");
        // The reader hears from them before it hears from the member that knows of the new epoch.
        let reading = [cluster.world.node("reader")];
        set_paths(cluster, false, &all[2..3], &reading);
        all[..2].iter().for_each(Node::resume);
        reader.read(0, cluster.plan.span).await.expect("the group has new members");
        set_paths(cluster, true, &all[2..3], &reading);
        Ok(())
    });
}

/// Each of these is a read quorum. None could decode the file.
#[test]
fn fewer_than_k_servers_that_are_forced_out_serve_no_old_bytes_behind_a_partition() {
    for (code, servers, cut_off) in [("4+2", 9, 3), ("8+2", 13, 3), ("8+2", 14, 4)] {
        let plan = |dice: &Dice| Plan { unit: 16, chunk: 256, ..plan(code, servers)(dice) };
        passes(2, plan, async |cluster, workload| {
            let (worker, mut all) = write_a_file(cluster, workload).await;
            // With half of the voters on the island, nobody could force anything. Any other members of the core will do as well.
            let voters = status(cluster).await.voters;
            let votes = |node: &Node| voters.contains(&format!("{}:1", node.name()));
            if 2 * all[..cut_off].iter().filter(|node| votes(node)).count() >= voters.len() {
                all[..cluster.plan.code.core().n()].sort_by_key(votes);
            }
            let reading = [cluster.world.node("reader")];
            let mut reader = workload.worker_on(cluster, &reading[0]).await;
            reader.create("a", false).await.expect("all is well");
            let castaways =
                join_all(all[..cut_off].iter().map(async |node| row(cluster, node).await.id)).await;
            let island = [&all[..cut_off], &reading].concat();
            let others = [cluster.with_role(Role::Meta)[0].node.clone(), cluster.world.node("admin")];
            let mainland = [&all[cut_off..], &others].concat();
            set_paths(cluster, false, &island, &mainland);
            sleep(SECOND * 60).await;
            for server in castaways {
                assert_eq!(retire(cluster, server, FORCE).await, Ok(()));
            }
            sleep(SECOND * 60).await;
            worker.write(0, cluster.plan.span).await.expect("the group has new members");
            // Some of these units are on the island.
            join_all((0..8).map(|unit| reader.read(unit * 16, 16))).await;
            set_paths(cluster, true, &island, &mainland);
            if cut_off == 4 {
                // One member of the core is no witness set.
                super::props::accept_losses(cluster).await;
            }
            Ok(())
        });
    }
}

#[test]
fn force_ends_the_wait_for_a_server_that_no_spare_can_replace() {
    passes(3, plan("1+2", 3), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let lost = row(cluster, &all[0]).await.id;
        cluster.scrap(&daemon(cluster, &all[0]));
        all.iter().for_each(Node::power_off);
        sleep(SECOND * 60).await;
        // It was one of four voters too.
        let _ = cluster.service().give_up_voters(&[format!("{}:1", all[0].name())], true).await;
        sleep(SECOND * 60).await;
        assert!(worker.read(0, 1).await.is_none(), "one of the other two may have an old disk");
        assert!(row(cluster, &all[0]).await.awaited);
        assert_eq!(retire(cluster, lost, FORCE).await, Ok(()));
        accept_losses(cluster).await;
        worker.read(0, cluster.plan.span).await.expect("two copies are left");
        worker.write(0, cluster.plan.span).await.expect("two members are left");
        cluster.add(Role::Store);
        Ok(())
    });
}

/// The calm that follows demands full health, and there is no operator.
#[test]
fn at_three_copies_a_death_just_before_seats_move_needs_no_operator() {
    passes(6, plan("1+2", 4), async |cluster, workload| {
        let (_, all) = write_a_file(cluster, workload).await;
        (0..4).for_each(|_| cluster.add(Role::Store));
        sleep(SECOND * 2).await;
        cluster.scrap(&daemon(cluster, &all[0]));
        Ok(())
    });
}

/// A member is drained. Its successor restarts before it has caught up, with the other spares, and another member is destroyed.
#[test]
#[should_panic(expected = "O4: a death beside a move and a restart waits for an operator")]
fn known_bug_o4_three_copies_can_be_read_after_a_death_beside_a_move_and_a_successors_restart() {
    passes(1, plan("1+2", 6), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
        let group = async || cluster.service().call(FetchGroups(vec![id])).await.expect("it is up").remove(0);
        let leaver = row(cluster, &all[1]).await.id;
        set_paths(cluster, false, &all[3..], &all[..2]);
        assert_eq!(retire(cluster, leaver, Retirement::Drain).await, Ok(()));
        let handover = async {
            while !group().await.has_former(leaver) {
                sleep(SECOND / 10).await;
            }
        };
        timeout(SECOND * 60, handover).await.expect("its seat moves");
        cluster.scrap(&daemon(cluster, &all[0]));
        all[3..].iter().for_each(Node::power_off);
        set_paths(cluster, true, &all[3..], &all[..2]);
        sleep(SECOND * 120).await;
        let read = worker.read(0, cluster.plan.span).await;
        assert!(read.is_some(), "O4: a death beside a move and a restart waits for an operator");
        Ok(())
    });
}

/// A seat goes to the only spare, which is cut off before it hears of that, and the seat's former comes back. If the
/// former were let go, the loss of one more member would leave the successor fenced for good.
#[test]
fn at_three_copies_a_successor_that_was_cut_off_is_unfenced_though_another_member_is_lost() {
    passes(6, plan("1+2", 4), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
        let group = async || cluster.service().call(FetchGroups(vec![id])).await.map(|mut it| it.remove(0));
        let (former, successor) = (row(cluster, &all[0]).await.id, &all[3..]);

        all[0].pause();
        cluster.world.next_rare(Cue::Replace).await;
        set_paths(cluster, false, successor, &all[..3]);
        all[0].resume();
        sleep(SECOND * 5).await;
        let release = async {
            while !group().await.is_ok_and(|it| !it.has_former(former)) {
                sleep(SECOND / 100).await;
            }
        };
        let _ = timeout(SECOND * 60, release).await;
        cluster.scrap(&daemon(cluster, &all[1]));
        set_paths(cluster, true, successor, &all[..3]);
        // The former has freed its shard if it was let go, but is too late to be seated again.
        set_paths(cluster, false, &all[..1], &all[1..]);
        sleep(SECOND * 10).await;
        set_paths(cluster, true, &all[..1], &all[1..]);
        cluster.add(Role::Store);
        Ok(())
    });
}

/// Two of twelve servers are spare in a group of the default code, and it takes one stand-in.
#[test]
fn twelve_servers_heal_three_wipes_unaided_and_a_fourth_once_it_is_confirmed() {
    passes(2, plan("8+2", 12), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        for (nth, server) in all[..4].iter().enumerate() {
            server.wipe();
            sleep(SECOND * 60).await;
            if nth == 3 {
                worker.write(0, cluster.plan.span).await.expect("one member may be missing");
                let displaced = status(cluster).await.servers.into_iter();
                let awaited = displaced.filter(|it| it.awaited).map(|it| it.id).next();
                let awaited = awaited.expect("no group takes a second stand-in");
                assert_eq!(retire(cluster, awaited, Retirement::Remove).await, Ok(()));
            }
            inspection::await_health(cluster).await?;
            worker.read(0, cluster.plan.span).await.expect("it has healed");
        }
        Ok(())
    });
}

/// Switches servers off, forces them out, and starts them again with their disks.
async fn force_out_by_mistake(cluster: &Cluster, servers: &[Node]) {
    let (mut ids, daemons) = (Vec::new(), Vec::from_iter(servers.iter().map(|node| daemon(cluster, node))));
    for node in servers {
        ids.push(row(cluster, node).await.id);
    }
    servers.iter().for_each(Node::power_off);
    let removals = async {
        sleep(SECOND * 30).await;
        for server in ids {
            assert_eq!(retire(cluster, server, FORCE).await, Ok(()));
        }
    };
    join(join_all(daemons.iter().map(|it| cluster.hold_down(it, SECOND * 90))), removals).await;
    accept_losses(cluster).await;
    sleep(SECOND * 30).await;
}

#[test]
fn a_group_whose_members_were_all_forced_out_is_served_when_they_return() {
    for code in ["1+2", "2+1"] {
        passes(2, plan(code, 9), async |cluster, workload| {
            let (worker, all) = write_a_file(cluster, workload).await;
            force_out_by_mistake(cluster, &all[..3]).await;
            inspection::await_health(cluster).await?;
            worker.read(0, cluster.plan.span).await.expect("every disk is intact");
            Ok(())
        });
    }
}

/// Two seats go to successors just as the third member stops, so those never learn anything.
#[test]
fn a_group_with_only_empty_successors_is_served_when_its_forced_out_members_return() {
    passes(2, plan("2+1", 10), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let ids = join_all([0, 2, 1].map(async |nth| row(cluster, &all[nth]).await.id)).await;
        let daemons = [0, 1, 2].map(|nth| daemon(cluster, &all[nth]));
        all[..2].iter().for_each(Node::power_off);
        let removals = async {
            sleep(SECOND * 30).await;
            all[2].power_off();
            for server in ids {
                assert_eq!(retire(cluster, server, FORCE).await, Ok(()));
            }
        };
        join(join_all(daemons.iter().map(|it| cluster.hold_down(it, SECOND * 90))), removals).await;
        accept_losses(cluster).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("every disk is intact");
        Ok(())
    });
}

#[test]
fn nobody_is_told_to_empty_a_forced_out_server_whose_fragments_are_needed() {
    passes(2, plan("8+2", 10), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        force_out_by_mistake(cluster, &all[..3]).await;
        let findings = status(cluster).await.findings.join("\n");
        assert!(findings.contains("add a server") && !findings.contains("empty its directory"), "{findings}");
        (0..3).for_each(|_| cluster.add(Role::Store));
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("every disk is intact");
        Ok(())
    });
}

/// No disk is lost and nothing is written, so whatever the operator does, all must be there once every server is back.
#[test]
fn servers_that_are_forced_out_at_any_moment_lose_nothing_if_they_return() {
    let plan = |dice: &Dice| plan(dice.pick(&["1+2", "2+1", "2+2", "4+2"]), 10)(dice);
    passes(8, plan, async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let dice = cluster.world.dice();
        let copies = Vec::from_iter(cluster.daemons().into_iter().map(|it| (it.node.snapshot(), it)));
        let absence = async |node: &Node| {
            let server = row(cluster, node).await.id;
            sleep(dice.millis(1000..=25_000)).await;
            node.power_off();
            let removal = async {
                sleep(dice.millis(0..=30_000)).await;
                let how = dice.pick(&[Retirement::Remove, FORCE, FORCE]);
                let _ = cluster.service().call(Retire { server, how }).await;
            };
            join(cluster.hold_down(&daemon(cluster, node), dice.millis(10_000..=80_000)), removal).await;
        };
        let restore = async {
            if dice.chance(0.5) {
                sleep(dice.millis(20_000..=100_000)).await;
                let voter = format!("{}/voter", crate::cluster::DIR);
                copies.iter().for_each(|(image, daemon)| daemon.node.restore_directory(image, &voter));
            }
        };
        let victims = all[..cluster.plan.code.n() + 1].iter().filter(|_| dice.chance(0.7)).take(4);
        join(join_all(victims.map(absence)), restore).await;
        (0..4).for_each(|_| cluster.add(Role::Store));
        sleep(SECOND * 30).await;
        accept_losses(cluster).await;
        inspection::await_health(cluster).await?;
        let mut reader = workload.worker(cluster).await;
        drop(worker);
        reader.create("a", false).await.expect("all is well");
        reader.read(0, cluster.plan.span).await.expect("every disk is intact");
        Ok(())
    });
}

/// A seat goes to a server that has just stopped, and that is then forced out, as are two more members. The seat's former
/// is only silent, so the seat is not vacant, and the one member that is left cannot do without a successor in it.
#[test]
fn a_forced_out_member_is_replaced_though_a_former_of_its_seat_lives() {
    passes(3, plan("2+2", 10), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
        let group = async || cluster.service().call(FetchGroups(vec![id])).await.expect("it is up").remove(0);
        let former = daemon(cluster, &all[0]);
        let seat = group().await.members.iter().position(|it| it.address == former.address());
        let seat = seat.expect("it is a member");
        // The successor never hears from the members.
        set_paths(cluster, false, &all[4..], &all[1..4]);
        all[0].power_off();
        let removals = async {
            sleep(SECOND * 30).await;
            let members = group().await.members;
            assert_eq!(members[seat].formers.len(), 1, "the successor waits for its former");
            let victims = [0, 1, 2].map(|nth| &members[(seat + nth) % 4]);
            let is_victim = |it: &Rc<Daemon>| victims.iter().any(|member| member.address == it.address());
            let daemons = Vec::from_iter(cluster.daemons().into_iter().filter(is_victim));
            daemons.iter().for_each(|it| it.node.power_off());
            set_paths(cluster, true, &all[4..], &all[1..4]);
            let force = async {
                for member in victims {
                    assert_eq!(retire(cluster, member.server, FORCE).await, Ok(()));
                }
            };
            join(join_all(daemons.iter().map(|it| cluster.hold_down(it, SECOND * 120))), force).await;
        };
        join(cluster.hold_down(&former, SECOND * 90), removals).await;
        accept_losses(cluster).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("every disk is intact");
        Ok(())
    });
}

/// The same with two seats. The two other members that are left are silent, so each successor needs the other's seat to lift
/// its fence.
#[test]
fn two_forced_out_members_are_replaced_though_formers_of_their_seats_live() {
    passes(3, plan("4+2", 16), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
        let group = async || cluster.service().call(FetchGroups(vec![id])).await.expect("it is up").remove(0);
        let formers = [0, 1].map(|nth| daemon(cluster, &all[nth]));
        // The successors never hear from the members.
        set_paths(cluster, false, &all[6..], &all[2..6]);
        all[..2].iter().for_each(Node::power_off);
        let removals = async {
            sleep(SECOND * 30).await;
            let mut successors = group().await.members;
            successors.retain(|member| !member.formers.is_empty());
            assert_eq!(successors.len(), 2);
            let is_successor =
                |it: &Rc<Daemon>| successors.iter().any(|member| member.address == it.address());
            let mut absent = Vec::from_iter(cluster.daemons().into_iter().filter(is_successor));
            absent.extend([2, 3].map(|nth| daemon(cluster, &all[nth])));
            absent.iter().for_each(|it| it.node.power_off());
            set_paths(cluster, true, &all[6..], &all[2..6]);
            let recovery = async {
                for member in &successors {
                    assert_eq!(retire(cluster, member.server, FORCE).await, Ok(()));
                }
                sleep(SECOND * 150).await;
                worker.write(0, cluster.plan.span).await.expect("four seats were enough to go on from");
            };
            join(join_all(absent.iter().map(|it| cluster.hold_down(it, SECOND * 240))), recovery).await;
        };
        join(join_all(formers.iter().map(|it| cluster.hold_down(it, SECOND * 90))), removals).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("every disk is intact");
        Ok(())
    });
}

/// The same, but one after the other. The first seat's new successor is still fenced when the second seat needs one.
#[test]
fn a_forced_out_member_is_replaced_beside_a_successor_that_is_fenced_until_then() {
    passes(3, plan("4+2", 16), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
        let group = async || cluster.service().call(FetchGroups(vec![id])).await.expect("it is up").remove(0);
        let outage = async |nodes: &[Node], seconds| {
            nodes.iter().for_each(Node::power_off);
            let daemons = Vec::from_iter(nodes.iter().map(|node| daemon(cluster, node)));
            join_all(daemons.iter().map(|it| cluster.hold_down(it, SECOND * seconds))).await;
        };
        let force_out = async |member: &protocol::Member| {
            let successor = cluster.daemons().into_iter().find(|it| it.address() == member.address);
            let force = async { assert_eq!(retire(cluster, member.server, FORCE).await, Ok(())) };
            join(outage(&[successor.expect("it is a server").node.clone()], 300), force).await;
        };
        // The successors never hear from the members.
        set_paths(cluster, false, &all[6..], &all[2..6]);
        let removals = async {
            sleep(SECOND * 30).await;
            let mut successors = group().await.members;
            successors.retain(|member| !member.formers.is_empty());
            assert_eq!(successors.len(), 2);
            let second = async {
                sleep(SECOND * 20).await;
                set_paths(cluster, true, &all[6..], &all[2..6]);
                let recovery = async {
                    sleep(SECOND * 150).await;
                    assert!(
                        group().await.seat_of(successors[1].server).is_none(),
                        "its seat is not refilled"
                    );
                    worker.write(0, cluster.plan.span).await.expect("four seats were enough to go on from");
                };
                join(force_out(&successors[1]), recovery).await;
            };
            let silence = async {
                sleep(SECOND * 30).await;
                assert!(group().await.seat_of(successors[0].server).is_none(), "three members are up");
                join(outage(&all[3..4], 300), second).await;
            };
            // With one more member silent, the removal does need force.
            let first = async {
                sleep(SECOND * 10).await;
                join(force_out(&successors[0]), silence).await;
            };
            join(outage(&all[2..3], 340), first).await;
        };
        join(outage(&all[..2], 120), removals).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("every disk is intact");
        Ok(())
    });
}

/// The same, but one of the two formers stays silent. With the two silent members it could serve reads, so writes must wait.
#[test]
fn status_says_that_a_fence_waits_for_silent_formers() {
    passes(3, plan("4+2", 16), async |cluster, workload| {
        let (worker, all) = write_a_file(cluster, workload).await;
        let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
        let group = async || cluster.service().call(FetchGroups(vec![id])).await.expect("it is up").remove(0);
        let outage = async |nodes: &[Node], seconds| {
            nodes.iter().for_each(Node::power_off);
            let daemons = Vec::from_iter(nodes.iter().map(|node| daemon(cluster, node)));
            join_all(daemons.iter().map(|it| cluster.hold_down(it, SECOND * seconds))).await;
        };
        let force_out = async |member: &protocol::Member| {
            let successor = cluster.daemons().into_iter().find(|it| it.address() == member.address);
            let force = async { assert_eq!(retire(cluster, member.server, FORCE).await, Ok(())) };
            join(outage(&[successor.expect("it is a server").node.clone()], 300), force).await;
        };
        // The successors never hear from the members.
        set_paths(cluster, false, &all[6..], &all[2..6]);
        let removals = async {
            sleep(SECOND * 30).await;
            let mut successors = group().await.members;
            successors.retain(|member| !member.formers.is_empty());
            assert_eq!(successors.len(), 2);
            let second = async {
                sleep(SECOND * 20).await;
                set_paths(cluster, true, &all[6..], &all[2..6]);
                let recovery = async {
                    sleep(SECOND * 150).await;
                    let Status { findings, servers, .. } = status(cluster).await;
                    assert!(worker.write(0, cluster.plan.span).await.is_none(), "the fence has lifted");
                    let former = row(cluster, &all[0]).await.id;
                    assert_eq!(retire(cluster, former, FORCE).await, Ok(()));
                    sleep(SECOND * 40).await;
                    worker.write(0, cluster.plan.span).await.expect("force ends the wait");
                    assert!(servers.iter().any(|it| it.id == former && it.awaited), "{findings:?}");
                    let command = format!("`stripeline server remove {former} --force");
                    assert!(findings.iter().any(|it| it.contains(&command)), "{findings:?}");
                };
                join(force_out(&successors[1]), recovery).await;
            };
            let silence = async {
                sleep(SECOND * 30).await;
                assert!(group().await.seat_of(successors[0].server).is_none(), "three members are up");
                join(outage(&all[3..4], 360), second).await;
            };
            // With one more member silent, the removal does need force.
            let first = async {
                sleep(SECOND * 10).await;
                join(force_out(&successors[0]), silence).await;
            };
            join(outage(&all[2..3], 400), first).await;
        };
        join(join(outage(&all[..1], 420), outage(&all[1..2], 120)), removals).await;
        inspection::await_health(cluster).await?;
        worker.read(0, cluster.plan.span).await.expect("every disk is intact");
        Ok(())
    });
}

/// Four servers have seats when all restart, so a leader is sure of its opens only once it has heard from all four.
#[test]
fn a_new_leader_holds_up_no_open_for_a_lost_server() {
    for (is_lost, keeps_its_seats) in [(false, false), (true, false), (true, true)] {
        let plan = |dice: &Dice| {
            let plan = Plan { deadline: SECOND * 2, ..plan("2+2", 4)(dice) };
            if keeps_its_seats { Plan { grace: SECOND * 3600, ..plan } } else { plan }
        };
        passes(1, plan, async |cluster, workload| {
            let (_, all) = write_a_file(cluster, workload).await;
            let first = row(cluster, &all[0]).await.id;
            if is_lost {
                cluster.scrap(&daemon(cluster, &all[0]));
            }
            cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
            sleep(SECOND * 60).await;
            if is_lost {
                // It was one of four voters too.
                let _ = cluster.service().give_up_voters(&[format!("{}:1", all[0].name())], true).await;
            }
            sleep(SECOND * 60).await;
            // With five servers the metadata node leads, so an election silences none of them.
            (0..2).for_each(|_| cluster.add(Role::Store));
            sleep(SECOND * 60).await;
            if keeps_its_seats {
                assert!(row(cluster, &all[0]).await.seats > 0);
            } else {
                inspection::await_health(cluster).await?;
            }
            workload.worker(cluster).await.create("b", false).await.expect("one loss stops nothing");

            let election = async {
                cluster.service().call(FetchGroups(Vec::new())).await.expect("another voter takes over");
                let created = workload.worker(cluster).await.create("c", false).await;
                created.expect("the leader waits only for servers that are about to report");
            };
            let service = cluster.service();
            service.call(FetchGroups(Vec::new())).await.expect("the service is up");
            let mut nodes = cluster.with_role(Role::Meta).into_iter();
            let leader = nodes.find(|it| Some(it.address()) == service.leader()).expect("it leads");
            leader.node.power_off();
            cluster.hold_down_while(&leader, election).await;
            // Their makers' leases lapse, and the fence leaves a row for each file that still exists.
            for name in ["b", "c"] {
                workload.worker(cluster).await.unlink(name).await.expect("the service is up");
            }
            if keeps_its_seats {
                assert_eq!(retire(cluster, first, Retirement::Remove).await, Ok(()));
            }
            Ok(())
        });
    }
}

#[test]
fn the_only_spare_is_not_drained_while_a_member_is_lost() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 60, ..plan("2+3", 5)(dice) };
    passes(1, plan, async |cluster, workload| {
        let (_, all) = write_a_file(cluster, workload).await;
        let members = Vec::from_iter(status(cluster).await.servers.iter().map(|it| it.id));
        cluster.scrap(&daemon(cluster, &all[0]));
        sleep(SECOND * 20).await;
        cluster.add(Role::Store);
        let answer = loop {
            if let Some(spare) = status(cluster).await.servers.iter().find(|it| !members.contains(&it.id)) {
                let answer = retire(cluster, spare.id, Retirement::Drain).await;
                if answer != Err(DrainError::Down) {
                    break answer;
                }
            }
            sleep(SECOND / 100).await;
        };
        assert!(matches!(answer, Err(DrainError::NoSpare { .. })), "{answer:?}");
        inspection::await_health(cluster).await
    });
}

#[test]
fn status_names_a_drained_server_that_could_take_a_lost_ones_place() {
    passes(1, plan("2+3", 6), async |cluster, workload| {
        let (_, all) = write_a_file(cluster, workload).await;
        let spare = row(cluster, &all[0]).await.id;
        assert_eq!(retire(cluster, spare, Retirement::Drain).await, Ok(()));
        while row(cluster, &all[0]).await.state != ServerState::Drained {
            sleep(SECOND).await;
        }
        let command = format!("`stripeline server drain {spare} --cancel`");
        let is_advised = async || status(cluster).await.findings.iter().any(|it| it.contains(&command));
        assert!(!is_advised().await);

        cluster.scrap(&daemon(cluster, &all[1]));
        sleep(SECOND * 60).await;
        assert!(is_advised().await);
        assert_eq!(retire(cluster, spare, Retirement::Cancel).await, Ok(()));
        inspection::await_health(cluster).await
    });
}
