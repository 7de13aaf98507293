//! The bugs that the simulator has found, but for those that a unit test pins better: see `journal/bugs.md`.
//!
//! A seed's run changes with any change to the code, so each of these stages its bug's conditions instead.
//! All end in the same calm, with the same demands, as any seed.

use cue::Cue;
use futures::future::{join, join_all};
use protocol::cluster::{FetchGroups, NewEpoch};
use protocol::namespace::{Permissions, ROOT};
use protocol::status::Health;
use protocol::{SABOTAGE, Sabotage};
use simhost::{Dice, Latency, Node, Spoil, Tracing};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::scenario::stage;
use crate::scenarios::old_disks::FOUND_OLD;
use crate::traps::members_then_spares;
pub(crate) use crate::traps::{SECOND, servers};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan, Report, inspection, traps};

/// A seed in which the service has recognised one old disk is run again with that disk unnoticed, as it would be if it had
/// gone back by only a second. The quorum rules must hold either way. `SEEDS=N` runs another number of seeds.
pub(crate) fn passes_without_relays(
    seeds: u64,
    plan: impl Fn(&Dice) -> Plan,
    trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>,
) {
    let seeds = std::env::var("SEEDS").map_or(seeds, |seeds| seeds.parse().expect("a number of seeds"));
    for seed in 0..seeds {
        if pass_seed(seed, &plan, &trouble).rare.get(&FOUND_OLD) == Some(&1) {
            with_old_disks_unnoticed(|| drop(pass_seed(seed, &plan, &trouble)));
        }
    }
}

/// The same, and one more seed with relays, as shipped. Most plans have none, so that their cuts hold.
pub(crate) fn passes(
    seeds: u64,
    plan: impl Fn(&Dice) -> Plan,
    trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>,
) {
    passes_without_relays(seeds, &plan, &trouble);
    println!("with relays");
    pass_seed(seeds, &|dice| Plan { relays: true, ..plan(dice) }, &trouble);
}

pub(crate) fn pass_seed(
    seed: u64,
    plan: &impl Fn(&Dice) -> Plan,
    trouble: &impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>,
) -> Report {
    let report = stage(seed, Tracing::Off, plan, trouble);
    if let Err(failure) = &report.outcome {
        stage(seed, Tracing::Debug, plan, trouble);
        panic!("seed {seed}, with the sabotage {:?}: {failure}", SABOTAGE.get());
    }
    report
}

/// Runs scenes as if each old disk had gone back by less than the service had heard of.
pub(crate) fn with_old_disks_unnoticed(scenes: impl FnOnce()) {
    let before = SABOTAGE.replace(Some(Sabotage::IgnoreDiskFloor));
    scenes();
    SABOTAGE.set(before);
}

/// Has the clients write something, and gives it time to reach the index.
pub(crate) async fn fill(workload: &Workload) {
    for _ in 0..4 {
        sleep(SECOND).await;
        workload.burst();
    }
    sleep(SECOND * 3).await;
}

/// Leaves records on all the servers but the `unreached`, with no writer to finish them.
pub(crate) async fn abandon_a_write(cluster: &Cluster, workload: &Workload, unreached: &[Node]) {
    abandon(cluster, workload, unreached, async |writer, worker, hold_up| {
        traps::after_intent(cluster, writer, timeout(SECOND, worker.write(0, cluster.plan.span)), hold_up)
            .await
            .is_err()
    })
    .await;
}

/// The same from a writer that stages nothing, as a guest may. The others then have no fragment, as after an old disk.
async fn abandon_an_unstaged_write(cluster: &Cluster, workload: &Workload, unreached: &[Node]) {
    abandon(cluster, workload, unreached, async |_, worker, hold_up| {
        hold_up();
        protocol::SABOTAGE.set(Some(protocol::Sabotage::SkipIntent));
        let stalled = timeout(SECOND, worker.write(0, cluster.plan.span)).await.is_err();
        protocol::SABOTAGE.set(None);
        stalled
    })
    .await;
}

async fn abandon(
    cluster: &Cluster,
    workload: &Workload,
    unreached: &[Node],
    stalls: impl AsyncFn(&Node, &Worker, &dyn Fn()) -> bool,
) {
    let (writer, mut worker) = (cluster.world.node("admin"), workload.worker(cluster).await);
    worker.create("a", false).await.expect("all is well");
    worker.write(0, cluster.plan.span).await.expect("all is well");
    let hold_up = || unreached.iter().for_each(|server| cluster.world.cut(&writer, server));
    let stalled = stalls(&writer, &worker, &hold_up).await;
    // With more servers than that within reach, the file's groups may have none of the unreached.
    let too_few = cluster.plan.servers - unreached.len() <= cluster.plan.code.k();
    assert!(stalled || !too_few, "a write returned without k + 1 servers");
    writer.reset_connections(1.0);
    unreached.iter().for_each(|server| cluster.world.mend(&writer, server));
}

#[test]
fn an_index_that_rots_under_a_running_server_is_rebuilt() {
    passes(
        40,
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
fn an_index_that_rots_under_a_stopped_server_is_rebuilt() {
    passes(
        40,
        |dice| Plan::quiet(dice, "1+2", 3),
        async |cluster, workload| {
            fill(workload).await;
            let victim = &servers(cluster)[0];
            victim.kill();
            (0..3).for_each(|_| drop(victim.rot(|path| path.ends_with("records/index"))));
            sleep(SECOND * 2).await;
            Ok(())
        },
    );
}

/// Seeds 21015506 and 21000821. Every failed opening counted against the disk, so the node never asked to vote again.
#[test]
fn a_metadata_nodes_voter_that_is_damaged_while_it_runs_is_replaced() {
    passes(
        2,
        |dice| Plan::quiet(dice, "2+2", 5),
        async |cluster, workload| {
            fill(workload).await;
            let daemon = &cluster.with_role(Role::Meta)[0];
            daemon.rots.set(true);
            let victim = &daemon.node;
            let client = workload.worker(cluster).await.client;
            victim.fail_writes(1.0);
            // Only a change of metadata makes the voter write, and so fail.
            client
                .mkdir(ROOT, b"directory", Permissions::default())
                .await
                .expect("the other voters are a majority");
            client.rmdir(ROOT, b"directory").await.expect("the other voters are a majority");
            sleep(SECOND * 10).await;
            for path in ["data/voter/format", "data/voter/format.spare"] {
                victim.spoil(path, 0, Spoil::Garbage);
            }
            victim.fail_writes(0.0);
            sleep(SECOND * 90).await;
            assert_eq!(cluster.world.count_rare(Cue::DamagedVoterSetAside), 1);
            Ok(())
        },
    );
}

#[test]
fn a_power_cut_that_spoils_the_end_of_every_log_and_every_index_header_loses_nothing() {
    passes(
        12,
        |dice| Plan::quiet(dice, "4+2", 6),
        async |cluster, workload| {
            let dice = cluster.world.dice();
            fill(workload).await;
            workload.burst();
            sleep(dice.millis(0..=200)).await;
            for node in cluster.daemons().iter().map(|daemon| &daemon.node) {
                node.power_off();
                for engine in ["data/records/", "data/voter/"] {
                    let mut paths = node.files().into_iter().map(|(path, _)| path);
                    let Some(log) = paths.rfind(|path| path.starts_with(engine) && path.ends_with(".log"))
                    else {
                        continue;
                    };
                    node.used_blocks(&log)
                        .pop()
                        .inspect(|&last| node.spoil(&log, last, dice.pick(&Spoil::ALL)));
                    [0, 4096].into_iter().for_each(|header| {
                        node.spoil(&format!("{engine}index"), header, dice.pick(&Spoil::ALL))
                    });
                }
            }
            sleep(SECOND * 5).await;
            assert!(cluster.world.count_rare(Cue::IndexRebuilt) >= 10);
            assert_eq!(
                [Cue::LogSalvaged, Cue::DamagedVoterSetAside].map(|it| cluster.world.count_rare(it)),
                [0, 0]
            );
            Ok(())
        },
    );
}

#[test]
fn a_page_full_of_covered_records_does_not_hide_the_record_that_covers_them() {
    let plan = |dice: &Dice| Plan { page: 2, ..Plan::quiet(dice, "2+2", 4) };
    passes(2, plan, async |cluster, workload| {
        let (writer, mut worker) = (cluster.world.node("admin"), workload.worker(cluster).await);
        let unmarked = &servers(cluster)[0];
        worker.create("a", false).await.expect("all is well");
        // Marks ride on later writes, so these go together. Short records sort first.
        join_all([(0, 1), (1, 1), (2, 1), (0, 100)].map(|(offset, len)| worker.write(offset, len))).await;
        sleep(SECOND / 20).await;
        cluster.world.cut(&writer, unmarked);
        sleep(SECOND).await;
        writer.reset_connections(1.0);
        cluster.world.mend(&writer, unmarked);
        Ok(())
    });
}

#[test]
fn a_record_that_many_writes_and_a_truncate_cover_together_is_reclaimed() {
    let plan = |dice: &Dice| Plan { page: 2, compact_after: SECOND * 3600, ..Plan::quiet(dice, "2+2", 4) };
    passes(2, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        worker.write(0, 100).await.expect("all is well");
        for offset in (0..50).step_by(5) {
            worker.write(offset, 5).await.expect("all is well");
        }
        // By then the servers have nothing left to reclaim, and only the truncate can wake them.
        sleep(SECOND * 10).await;
        worker.truncate(50).await.expect("all is well");
        sleep(SECOND * 60).await;
        let (file, client) = (worker.open.as_ref().expect("it is open").id(), &worker.client);
        inspection::inspect_file(cluster, client, file).await?;
        assert_ne!(cluster.world.count_rare(Cue::ReclaimedInTheBackground), 0);
        Ok(())
    });
}

#[test]
fn a_failed_write_that_was_read_is_not_undone_by_a_compaction() {
    passes(4, |dice| traps::compacting(dice, "2+2"), traps::write_late);
}

#[test]
fn a_failed_write_that_a_settler_could_fill_in_is_not_read_and_then_undone_by_a_compaction() {
    passes(6, traps::compacting_at_once, traps::fill_in_late);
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
fn a_record_that_only_a_lost_former_could_have_completed_is_dropped() {
    passes(
        4,
        |dice| Plan::quiet(dice, "4+2", 6),
        async |cluster, workload| {
            let (world, servers) = (&cluster.world, servers(cluster));
            abandon_an_unstaged_write(cluster, workload, &servers[3..]).await;
            servers[5].pause();
            servers[4].wipe();
            drop(timeout(SECOND * 30, world.next_rare(Cue::SettledByFillingIn)).await);
            servers[5].resume();
            inspection::await_health(cluster).await?;
            assert_ne!(world.count_rare(Cue::NewEpochToDecideAfresh), 0);
            Ok(())
        },
    );
}

#[test]
fn a_write_that_two_losses_leave_in_doubt_is_reported_and_unreadable_until_it_is_overwritten() {
    let plan = |dice: &Dice| Plan { deadline: SECOND * 20, ..Plan::quiet(dice, "4+2", 6) };
    passes(2, plan, async |cluster, workload| {
        let (servers, span) = (servers(cluster), cluster.plan.span);
        // The last server does not even stage its fragments, so the two losses leave three.
        cluster.world.cut(&cluster.world.node("admin"), &servers[5]);
        abandon_a_write(cluster, workload, &servers[4..]).await;
        cluster.world.mend(&cluster.world.node("admin"), &servers[5]);
        servers[3..5].iter().for_each(Node::wipe);
        cluster.has_operator.set(true);
        sleep(SECOND * 120).await;

        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("its size is known");
        assert!(worker.read(0, span).await.is_none(), "the lost servers may have completed the write");
        let findings = inspection::status(cluster).await.expect("the service is up").findings;
        assert!(findings[0].contains("lost two members during a write"), "{findings:?}");
        let report = fsck::check(&worker.client, "/", |_| {}).await.expect("the servers are up");
        let stranded = |problem| match problem {
            fsck::Problem::Stranded { range, .. } => range.end - range.start,
            other => panic!("{other}"),
        };
        assert_eq!(report.problems.into_iter().map(stranded).sum::<u64>(), span);
        worker.write(0, span).await.expect("the group is whole");
        Ok(())
    });
}

#[test]
fn a_truncate_that_two_losses_take_away_is_reported_until_the_file_is_truncated_again() {
    let plan = |dice: &Dice| Plan { span: 200, ..Plan::quiet(dice, "1+2", 5) };
    passes(2, plan, async |cluster, workload| {
        let (mut worker, span) = (workload.worker(cluster).await, cluster.plan.span);
        worker.create("a", false).await.expect("all is well");
        worker.write(0, span).await.expect("all is well");
        let (all, meta) =
            (members_then_spares(cluster, &worker), [cluster.with_role(Role::Meta)[0].node.clone()]);
        sleep(SECOND * 30).await;

        let (image, informers) = (all[1].snapshot(), [&all[1..], &meta].concat());
        traps::set_paths(cluster, false, &all[..1], &informers);
        // No peer that survives may see that the disk has gone back.
        traps::set_paths(cluster, false, &all[1..2], &all[3..]);
        worker.truncate(span).await.expect("one server may be silent");
        // A bar that still stood anywhere would have the service send the cut again.
        sleep(SECOND * 2).await;
        all[1].restore(image);
        all[2].wipe();
        cluster.has_operator.set(true);
        all.iter().for_each(|server| server.reset_connections(1.0));
        traps::set_paths(cluster, true, &all[..1], &informers);
        traps::set_paths(cluster, true, &all[1..2], &all[3..]);
        sleep(SECOND * 120).await;
        let report = fsck::check(&worker.client, "/", |_| {}).await.expect("the servers are up");
        assert_eq!(report.problems, [fsck::Problem::LostTruncate { path: "/a".into() }]);

        worker.write(0, span).await.expect("the group is whole");
        sleep(SECOND * 10).await;
        let status = inspection::status(cluster).await.expect("the service is up");
        assert_eq!(status.health, Health::Degraded);
        assert!(status.findings[0].contains("missed a truncate"), "{:?}", status.findings);
        worker.truncate(0).await.expect("the group is whole");
        Ok(())
    });
}

#[test]
fn a_dropped_record_does_not_keep_coming_back_from_a_former_whose_own_former_is_gone() {
    passes(
        4,
        |dice| Plan { page: 2, span: 30_000, ..Plan::quiet(dice, "2+2", 4) },
        async |cluster, workload| {
            let (world, first) = (&cluster.world, servers(cluster));
            cluster.has_operator.set(true);
            // With one member lost and one restarted, the record is undecided until the lost one is replaced.
            abandon_an_unstaged_write(cluster, workload, &first[1..]).await;
            cluster.scrap(&cluster.with_role(Role::Store)[3]);
            first[2].kill();
            sleep(SECOND * 3).await;
            cluster.add(Role::Store);
            let middle = world.next_rare(Cue::InheritedAHeader).await.expect("a server logs that");
            sleep(SECOND / 10).await;
            middle.pause();
            cluster.add(Role::Store);
            world.next_rare(Cue::Replace).await;
            middle.resume();
            Ok(())
        },
    );
}

/// A second reading would bring back the headers that the settler had dropped since the first.
#[test]
fn a_successor_that_cannot_catch_up_reads_its_formers_shard_only_once() {
    passes_without_relays(
        4,
        |dice| Plan::quiet(dice, "2+2", 5),
        async |cluster, workload| {
            let (world, mut worker) = (&cluster.world, workload.worker(cluster).await);
            worker.create("a", false).await.expect("all is well");
            sleep(SECOND * 30).await;
            let all = members_then_spares(cluster, &worker);
            let id = worker.open.as_ref().expect("it is open").file().layout().first_group();
            traps::set_paths(cluster, false, &all[4..], &all[1..3]);
            all[0].pause();
            world.next_rare(Cue::Replace).await;
            all[0].resume();
            world.next_rare(Cue::TookOverFromAFormer).await;
            sleep(SECOND * 20).await;

            let groups = cluster.service().call(FetchGroups(vec![id])).await.expect("the service is up");
            let request = NewEpoch { at: groups[0].at(), silent: Default::default(), blocking: false };
            cluster.service().call(request).await.expect("the service is up");
            assert!(timeout(SECOND * 20, world.next_rare(Cue::TookOverFromAFormer)).await.is_err());
            traps::set_paths(cluster, true, &all[4..], &all[1..3]);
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
            let servers = servers(cluster);
            // One server is always away, so that the record stays undecided while two seats change hands.
            abandon_an_unstaged_write(cluster, workload, &servers[3..]).await;
            servers[5].pause();
            servers[4].kill();
            sleep(SECOND * 3).await;
            servers[3].wipe();
            cluster.has_operator.set(true);
            sleep(SECOND * 10).await;
            servers[4].pause();
            servers[5].resume();
            cluster.add(Role::Store);
            sleep(SECOND * 30).await;
            servers[4].resume();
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
        ..Plan::quiet(dice, "4+2", 6)
    };
    passes(4, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        for offset in 0..40 {
            worker.write(offset, 1).await.expect("all is well");
        }
        let compactor = cluster.world.next_rare(Cue::CompactionSent).await.expect("a server logs that");
        // Three of the four that survive get the record: too few to decode, too many to call it absent.
        let others: Vec<_> = servers(cluster).into_iter().filter(|server| *server != compactor).collect();
        others[4..].iter().for_each(|unreached| cluster.world.cut(&compactor, unreached));
        sleep(SECOND / 10).await;
        compactor.reset_connections(1.0);
        others[4..].iter().for_each(|unreached| cluster.world.mend(&compactor, unreached));
        compactor.wipe();
        others[0].wipe();
        cluster.has_operator.set(true);
        Ok(())
    });
}

#[test]
fn a_former_can_follow_its_lost_successor_though_records_await_a_third_member() {
    passes(
        6,
        |dice| Plan::quiet(dice, "2+1", 4),
        async |cluster, workload| {
            cluster.has_operator.set(true);
            let (world, servers) = (&cluster.world, servers(cluster));
            abandon_a_write(cluster, workload, &servers[..1]).await;
            servers[0].pause();
            world.next_rare(Cue::Replace).await;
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
            cluster.has_operator.set(true);
            fill(workload).await;
            servers[0].pause();
            world.next_rare(Cue::Replace).await;
            cluster.scrap(&cluster.with_role(Role::Store)[1]);
            servers[2].kill();
            servers[0].resume();
            Ok(())
        },
    );
}

#[test]
fn a_former_that_never_heard_of_its_seat_passes_its_successor_on() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 3, ..Plan::quiet(dice, "2+1", 5) };
    passes(12, plan, async |cluster, workload| {
        let world = &cluster.world;
        fill(workload).await;
        cluster.add(Role::Store);
        world.next_rare(Cue::Move).await;
        let newcomer = servers(cluster).pop().expect("there are six");
        newcomer.kill();
        let away = async {
            world.next_rare(Cue::Replace).await;
            cluster.scrap(&cluster.with_role(Role::Store)[world.dice().range(0..5)]);
        };
        join(cluster.hold_down(&cluster.with_role(Role::Store)[5], SECOND * 8), away).await;
        Ok(())
    });
}

#[test]
fn a_replacement_that_loses_power_as_its_former_is_let_go_is_not_fenced_for_ever() {
    passes(
        4,
        |dice| Plan::quiet(dice, "2+1", 3),
        async |cluster, _| {
            let (world, old) = (&cluster.world, cluster.with_role(Role::Store));
            cluster.add(Role::Store);
            let newcomer = servers(cluster).pop().expect("there are four");
            world.next_rare(Cue::Move).await;
            newcomer.set_disk_latency(Latency { usual: 2000, ..Latency::QUICK });
            world.next_rare(Cue::FormersReleased).await;
            newcomer.power_off();
            cluster.scrap(&old[world.dice().range(0..3)]);
            Ok(())
        },
    );
}

#[test]
fn no_group_is_born_on_a_server_that_could_still_forget_that_it_registered() {
    passes(
        6,
        |dice| Plan::quiet(dice, "1+2", 3),
        async |cluster, _| {
            cluster.has_operator.set(true);
            let old = cluster.with_role(Role::Store);
            cluster.add(Role::Store);
            let newcomer = servers(cluster).pop().expect("there are four");
            cluster.world.next_rare(Cue::Registration).await;
            newcomer.pause();
            sleep(SECOND * 2).await;
            cluster.scrap(&old[0]);
            sleep(SECOND * 2).await;
            old[1..].iter().for_each(|server| server.node.kill());
            newcomer.power_off();
            newcomer.resume();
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

#[test]
fn a_read_that_keeps_advancing_outlasts_the_deadline() {
    let plan = |dice: &Dice| Plan {
        page: 2,
        deadline: SECOND * 2,
        compact_after: SECOND * 60,
        ..Plan::quiet(dice, "2+2", 4)
    };
    passes(2, plan, async |cluster, workload| {
        let (reader, mut worker) = (cluster.world.node("admin"), workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        for offset in 0..100 {
            worker.write(offset, 1).await.expect("all is well");
        }
        reader.set_link_latency(Some(Latency { usual: 100, ..Latency::QUICK }));
        let read = worker.read(0, 100).await;
        reader.set_link_latency(None);
        read.ok_or_else(|| Failure::Error("every server answered, yet the read failed".into()))
    });
}

/// Seed 15204538, bent. All that the disk had forgotten was deleted, so it logged nothing in its place.
#[test]
fn a_disk_that_went_back_once_is_not_called_old_at_its_next_restart() {
    passes(
        2,
        |dice| Plan::quiet(dice, "1+2", 3),
        async |cluster, workload| {
            let (victim, mut worker) = (&servers(cluster)[0], workload.worker(cluster).await);
            let image = victim.snapshot();
            worker.create("a", false).await.expect("all is well");
            worker.write(0, cluster.plan.span).await.expect("all is well");
            sleep(SECOND * 10).await;
            worker.open = None;
            worker.unlink("a").await.expect("all is well");
            sleep(SECOND * 60).await;

            victim.restore(image);
            sleep(SECOND * 60).await;
            let count = || cluster.world.count_rare(Cue::DiskWentBack) + cluster.world.count_rare(FOUND_OLD);
            let accusations = count();
            assert!(accusations > 0);
            victim.kill();
            sleep(SECOND * 60).await;
            assert_eq!(count(), accusations);
            Ok(())
        },
    );
}

/// Bent seeds 22100296 and 22100677 at `c5f6033`. With one parity a write needs the new member, which first outwaits
/// the read leases of its predecessor.
#[test]
fn a_write_that_waits_for_the_leases_of_a_moved_seat_outlasts_a_short_deadline() {
    let plan = |dice: &Dice| Plan { deadline: SECOND * 2, ..Plan::quiet(dice, "2+1", 3) };
    passes(4, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        cluster.add(Role::Store);
        cluster.world.next_rare(Cue::FenceLifted).await;
        let written = worker.write(0, cluster.plan.span).await;
        written.ok_or_else(|| Failure::Error("a write failed, with no fault".into()))
    });
}

#[test]
fn fsck_finds_no_problem_in_files_that_are_overwritten_truncated_and_deleted_meanwhile() {
    let plan = |dice: &Dice| Plan { compact_after: SECOND, compact_slack: 0, ..Plan::quiet(dice, "2+2", 5) };
    passes(3, plan, async |cluster, workload| {
        let machine = cluster.world.node("checker");
        let (checker, mut writer) =
            (workload.worker_on(cluster, &machine).await, workload.worker(cluster).await);
        machine.set_link_latency(Some(Latency { usual: 40, ..Latency::QUICK }));
        writer.create("a", false).await.expect("all is well");
        let overwrite = async {
            loop {
                writer.write(0, 100).await;
                sleep(SECOND / 50).await;
            }
        };
        let check = async {
            for _ in 0..10 {
                workload.burst();
                let report = fsck::check(&checker.client, "/", |_| {}).await.expect("the servers are up");
                if let Some(problem) = report.problems.first() {
                    return Err(Failure::Error(format!("a false alarm: {problem}")));
                }
            }
            Ok(())
        };
        tokio::select! {
            biased;
            checked = check => checked,
            never = overwrite => never,
        }
    });
}
