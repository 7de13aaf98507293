//! Staged like the [`crate::scenarios::doubts`], but with no old disk. The fragments of the write that is cut short were staged first, so
//! with one server lost and no operator it is decided, the saved bytes can be read, and its writer's lock passes on.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use client::namespace::{Lock, LockFamily, LockMode};
use cue::Cue;
use protocol::Seats;
use protocol::cluster::{FetchGroups, NewEpoch, Retire, Retirement};
use protocol::store::{CheckSettled, IfSettled, Learn};
use simhost::{Dice, Node};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Daemon};
use crate::scenarios::props;
use crate::scenarios::regressions::passes;
use crate::traps::{SECOND, after_intent, members_then_spares, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Plan, inspection};

fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { deadline: SECOND * 30, buffered: false, ..Plan::quiet(dice, code, servers) }
}

fn daemon(cluster: &Cluster, node: &Node) -> Rc<Daemon> {
    cluster.daemons().into_iter().find(|daemon| daemon.node == *node).expect("it is a server")
}

/// A writer on a machine of its own, who has saved the first `saved` bytes of a file, and has locked it.
struct Scene<'a> {
    cluster: &'a Cluster,
    machine: Node,
    writer: Worker,
    /// The members of the file's first group, and then the other servers.
    all: Vec<Node>,
}

impl<'a> Scene<'a> {
    async fn set(cluster: &'a Cluster, workload: &Workload, saved: u64) -> Self {
        let machine = cluster.world.node("writer");
        let mut writer = workload.worker_on(cluster, &machine).await;
        writer.create("a", false).await.expect("all is well");
        writer.write(0, saved).await.expect("all is well");
        // This connects it to every member, which a narrow record does not.
        let file = writer.open.as_ref().expect("it is open");
        writer.client.servers().width(file.id(), file.layout().first_group()).await.expect("all is well");
        // By then the metadata node leads.
        sleep(SECOND * 30).await;
        let lock = writer.new_lock(LockFamily::Whole, LockMode::Exclusive, Lock::EVERYTHING);
        writer.open.as_ref().expect("it is open").lock(lock).await.expect("all is well");
        let all = members_then_spares(cluster, &writer);
        Self { cluster, machine, writer, all }
    }

    /// The writer dies in a write whose record has reached only the first `reached` servers.
    async fn die_in_write(&self, range: Range<u64>, reached: usize) {
        let cut =
            || self.all[reached..].iter().for_each(|server| self.cluster.world.cut(&self.machine, server));
        let write = self.writer.write(range.start, range.end - range.start);
        let write = after_intent(self.cluster, &self.machine, write, cut);
        assert!(timeout(SECOND / 2, write).await.is_err(), "it reaches too few members");
        assert!(self.cluster.world.count_rare(Cue::RecordSentAfterItsIntent) > 0);
        self.die();
    }

    fn die(&self) {
        self.machine.power_off();
        self.machine.reset_connections(1.0);
    }

    fn destroy(&self, nth: usize) {
        self.cluster.scrap(&daemon(self.cluster, &self.all[nth]));
    }

    fn cut_power(&self) {
        self.cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
    }
}

/// Checks that nothing of the file waits. The checker judges the bytes.
async fn use_unaided(cluster: &Cluster, workload: &Workload, saved: u64) {
    sleep(SECOND * 120).await;
    let mut worker = workload.worker(cluster).await;
    worker.create("a", false).await.expect("it opens");
    worker.read(0, saved).await.expect("the saved bytes wait for an operator");
    let lock = worker.new_lock(LockFamily::Whole, LockMode::Exclusive, Lock::EVERYTHING);
    let locked = timeout(SECOND * 30, worker.open.as_ref().expect("it is open").lock(lock)).await;
    locked.expect("the dead writer's lock waits for an operator").expect("the service is up");
    let status = inspection::status(cluster).await.expect("the service is up");
    assert!(status.servers.iter().all(|server| !server.awaited), "{:?}", status.findings);
}

/// One of the k holders is lost, and one of the others restarts.
#[test]
fn saved_bytes_can_be_read_under_a_dead_overwrite_after_a_loss_and_a_restart() {
    for (code, count) in [("2+2", 6), ("4+2", 7), ("8+2", 12), ("3+3", 7), ("2+1", 5)] {
        passes(2, plan(code, count), async |cluster, workload| {
            let (k, chunk) = (cluster.plan.code.k(), cluster.plan.chunk.into());
            let scene = Scene::set(cluster, workload, chunk).await;
            scene.die_in_write(0..chunk, k).await;
            scene.all[k].power_off();
            scene.destroy(0);
            use_unaided(cluster, workload, chunk).await;
            Ok(())
        });
    }
}

#[test]
fn a_power_cut_that_destroys_a_server_during_an_overwrite_needs_no_operator() {
    for (code, count) in [("2+2", 5), ("8+2", 12)] {
        // All of a record, its middle, its end and beyond, and several chunks.
        for (start, end, saved) in [(0, 4, 4), (1, 3, 4), (1, 4, 2), (1, 11, 12)] {
            let plan = |dice: &Dice| Plan { span: 8000, ..plan(code, count)(dice) };
            passes(1, plan, async |cluster, workload| {
                let quarter = u64::from(cluster.plan.chunk) / 4;
                let scene = Scene::set(cluster, workload, saved * quarter).await;
                scene.die_in_write(start * quarter..end * quarter, cluster.plan.code.k()).await;
                scene.cut_power();
                scene.destroy(0);
                use_unaided(cluster, workload, saved * quarter).await;
                Ok(())
            });
        }
    }
}

/// The writer is not held up, so each seed stops its records at other points.
#[test]
fn a_power_cut_at_any_moment_of_a_stream_of_overwrites_needs_no_operator() {
    for (code, count, seeds) in [("2+2", 6, 24), ("8+2", 12, 6)] {
        let plan = |dice: &Dice| Plan { span: 8000, ..plan(code, count)(dice) };
        passes(seeds, plan, async |cluster, workload| {
            let (dice, span) = (cluster.world.dice().fork(), cluster.plan.span);
            let scene = Scene::set(cluster, workload, span).await;
            let rank = async |nth: u64| while scene.writer.write(nth * span / 8, span / 8).await.is_some() {};
            let ranks = futures::future::join_all((0..8).map(rank));
            assert!(timeout(dice.millis(20..=60), ranks).await.is_err(), "all is well");
            scene.die();
            scene.cut_power();
            scene.destroy(0);
            use_unaided(cluster, workload, span).await;
            Ok(())
        });
    }
}

#[test]
fn saved_bytes_can_be_read_under_a_dead_overwrite_after_a_loss_during_a_drain() {
    for (code, count) in [("2+2", 6), ("4+2", 8)] {
        passes(3, plan(code, count), async |cluster, workload| {
            let (k, chunk) = (cluster.plan.code.k(), cluster.plan.chunk.into());
            let scene = Scene::set(cluster, workload, chunk).await;
            let status = inspection::status(cluster).await.expect("the service is up");
            let address = daemon(cluster, &scene.all[k]).address();
            let server =
                status.servers.iter().find(|it| it.address == address).expect("it has registered").id;
            // Only the drained member has a fragment to add to those of the holders.
            set_paths(cluster, false, &scene.all[k + 1..k + 2], std::slice::from_ref(&scene.machine));
            scene.die_in_write(0..chunk, k).await;
            set_paths(cluster, false, &scene.all[..1], &scene.all[1..]);
            assert_eq!(cluster.service().call(Retire { server, how: Retirement::Drain }).await, Ok(Ok(())));
            sleep(SECOND * 2).await;
            scene.all[k + 1].power_off();
            scene.destroy(0);
            use_unaided(cluster, workload, chunk).await;
            assert_eq!(cluster.service().call(Retire { server, how: Retirement::Cancel }).await, Ok(Ok(())));
            Ok(())
        });
    }
}

/// A member has restarted, and has read the shard of the record's one holder, when that is lost.
#[test]
fn with_three_copies_a_dead_overwrite_outlives_its_only_holder() {
    passes(3, plan("1+2", 5), async |cluster, workload| {
        let scene = Scene::set(cluster, workload, 200).await;
        scene.die_in_write(0..200, 1).await;
        set_paths(cluster, false, &scene.all[..2], &scene.all[2..3]);
        scene.all[1].power_off();
        cluster.world.next_rare(Cue::InheritedAHeader).await;
        sleep(SECOND / 2).await;
        scene.destroy(0);
        set_paths(cluster, true, &scene.all[1..2], &scene.all[2..3]);
        use_unaided(cluster, workload, 200).await;
        Ok(())
    });
}

#[test]
fn fragments_that_were_only_staged_never_take_effect_and_are_freed() {
    for (code, count) in [("1+2", 4), ("2+2", 4), ("4+2", 6)] {
        passes(2, plan(code, count), async |cluster, workload| {
            let chunk = cluster.plan.chunk.into();
            let scene = Scene::set(cluster, workload, chunk).await;
            let mut reader = workload.worker(cluster).await;
            reader.create("a", false).await.expect("all is well");
            let read = async || reader.open.as_ref().expect("it is open").read(0, chunk as usize).await;
            let saved = read().await.expect("all is well");
            scene.die_in_write(0..chunk, 0).await;
            sleep(SECOND * 120).await;
            let freed = cluster.world.count_rare(Cue::FreedAnAbandonedStagedFragment);
            assert_eq!(freed, cluster.plan.code.n() as u64);
            assert_eq!(read().await.expect("all is well"), saved);
            Ok(())
        });
    }
}

/// The writer lives on, so that no lapse brings a new epoch.
#[test]
fn staged_fragments_are_freed_though_nothing_else_ends_their_epoch() {
    passes(2, plan("2+2", 4), async |cluster, workload| {
        let Scene { machine, writer, all, .. } = Scene::set(cluster, workload, 500).await;
        let cut = || all.iter().for_each(|server| cluster.world.cut(&machine, server));
        assert!(
            after_intent(cluster, &machine, timeout(SECOND / 4, writer.write(0, 500)), cut).await.is_err()
        );
        machine.reset_connections(1.0);
        all.iter().for_each(|server| cluster.world.mend(&machine, server));
        sleep(SECOND * 120).await;
        assert_eq!(cluster.world.count_rare(Cue::FreedAnAbandonedStagedFragment), 4);
        writer.client.shutdown().await;
        Ok(())
    });
}

/// The holder is away while the others find that they lack the record. The writer lives on and keeps its
/// lock, so no fence settles the file. The holder returns in a power cut that destroys another member.
#[test]
fn staged_fragments_are_freed_beside_a_silent_holder_only_once_their_record_can_be_dropped() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 180, ..plan("2+2", 6)(dice) };
    passes(2, plan, async |cluster, workload| {
        let Scene { machine, writer, all, .. } = Scene::set(cluster, workload, 500).await;
        let cut = || all[1..].iter().for_each(|server| cluster.world.cut(&machine, server));
        assert!(
            after_intent(cluster, &machine, timeout(SECOND / 4, writer.write(0, 500)), cut).await.is_err()
        );
        all[0].pause();
        machine.reset_connections(1.0);
        all[1..].iter().for_each(|server| cluster.world.mend(&machine, server));
        sleep(SECOND * 120).await;
        assert_eq!(cluster.world.count_rare(Cue::FreedAnAbandonedStagedFragment), 3);
        cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
        cluster.scrap(&daemon(cluster, &all[1]));
        writer.client.shutdown().await;
        use_unaided(cluster, workload, 500).await;
        Ok(())
    });
}

/// The file is opened before the write is decided, so its size covers that. The checker judges the bytes.
#[test]
fn a_first_write_that_a_loss_and_a_power_cut_interrupt_leaves_its_bytes_or_nothing() {
    for (code, count) in [("2+2", 5), ("4+2", 7), ("8+2", 12), ("3+3", 7), ("2+1", 5)] {
        passes(2, plan(code, count), async |cluster, workload| {
            let (k, chunk) = (cluster.plan.code.k(), cluster.plan.chunk.into());
            let scene = Scene::set(cluster, workload, 1).await;
            scene.die_in_write(1..chunk, k).await;
            scene.cut_power();
            scene.destroy(0);
            use_unaided(cluster, workload, chunk).await;
            Ok(())
        });
    }
}

#[test]
fn a_power_cut_at_any_moment_of_a_stream_of_first_writes_needs_no_operator() {
    for (code, count, seeds) in [("2+2", 6, 16), ("8+2", 12, 4)] {
        let plan = |dice: &Dice| Plan { span: 8000, ..plan(code, count)(dice) };
        passes(seeds, plan, async |cluster, workload| {
            let (dice, span) = (cluster.world.dice().fork(), cluster.plan.span);
            let scene = Scene::set(cluster, workload, 1).await;
            let rank = async |nth: u64| {
                for offset in (nth * span / 4..(nth + 1) * span / 4).step_by(250) {
                    scene.writer.write(offset + 1, 249).await.expect("all is well");
                }
            };
            let ranks = futures::future::join_all((0..4).map(rank));
            _ = timeout(dice.millis(1..=12), ranks).await;
            scene.die();
            scene.cut_power();
            scene.destroy(0);
            use_unaided(cluster, workload, span).await;
            Ok(())
        });
    }
}

/// One member has missed the saved write, so it finds the range vacant. Only that member hears of the overwrite.
async fn overwrite_on_a_member_that_lags(cluster: &Cluster, workload: &Workload) -> Option<()> {
    let scene = Scene::set(cluster, workload, 1).await;
    let (machine, len) = (std::slice::from_ref(&scene.machine), u64::from(cluster.plan.chunk) - 1);
    let (laggard, others) = (&scene.all[1..2], [&scene.all[..1], &scene.all[2..]].concat());
    let mut saver = workload.worker(cluster).await;
    saver.create("a", false).await.expect("all is well");
    let informers = [&others[..], &[cluster.world.node("admin")]].concat();
    set_paths(cluster, false, laggard, &informers);
    saver.write(1, len).await.expect("one server may be silent");
    set_paths(cluster, false, &others, machine);
    assert!(timeout(SECOND / 2, scene.writer.write(1, len)).await.is_err(), "it reaches one member");
    scene.die();
    scene.cut_power();
    scene.destroy(0);
    set_paths(cluster, true, laggard, &informers);
    sleep(SECOND * 120).await;
    saver.read(1, len).await
}

#[test]
fn a_first_round_that_reaches_only_a_member_that_lags_is_ruled_out() {
    for (code, count) in [("2+2", 6), ("4+2", 7), ("3+3", 7)] {
        passes(2, plan(code, count), async |cluster, workload| {
            overwrite_on_a_member_that_lags(cluster, workload)
                .await
                .expect("the saved bytes wait for an operator");
            Ok(())
        });
    }
}

/// The record's k - 1 holders stand still while the dead writer's lock passes on. The others free
/// what they have staged. The power then fails, and one of those is lost.
#[test]
fn a_record_that_a_fence_has_passed_by_is_dropped_beside_a_loss() {
    for (code, count) in [("2+2", 6), ("3+3", 8), ("2+3", 8)] {
        let plan = |dice: &Dice| Plan { grace: SECOND * 90, ..plan(code, count)(dice) };
        passes(2, plan, async |cluster, workload| {
            let (scene, holders) = (Scene::set(cluster, workload, 500).await, cluster.plan.code.k() - 1);
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            scene.die_in_write(0..500, holders).await;
            scene.all[..holders].iter().for_each(Node::pause);
            let lock = worker.new_lock(LockFamily::Whole, LockMode::Exclusive, Lock::EVERYTHING);
            worker.open.as_ref().expect("it is open").lock(lock).await.expect("enough servers answer");
            scene.cut_power();
            scene.destroy(holders);
            sleep(SECOND * 240).await;
            worker.read(0, 500).await.expect("the saved bytes wait for an operator");
            Ok(())
        });
    }
}

/// The same, but the power fails midway: when some members have sealed the file, when all have, or when the service has its note.
#[test]
fn a_record_is_decided_beside_a_loss_that_interrupts_its_fence() {
    const NOTED: Cue = Cue::SettlementCommitted;
    for step in [None, Some(Cue::StagedFragmentsSealed), Some(NOTED)] {
        let plan = |dice: &Dice| Plan { grace: SECOND * 90, ..plan("2+2", 6)(dice) };
        passes(2, plan, async |cluster, workload| {
            let scene = Scene::set(cluster, workload, 500).await;
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            scene.die_in_write(0..500, 1).await;
            scene.all[0].pause();
            match step {
                Some(step) => drop(cluster.world.next_rare(step).await),
                None => begin_fence(cluster, &worker, &scene.all[2..4], IfSettled::Seal).await,
            }
            scene.cut_power();
            scene.destroy(1);
            sleep(SECOND * 240).await;
            worker.read(0, 500).await.expect("the saved bytes wait for an operator");
            let fills = cluster.world.count_rare(Cue::SettledByFillingIn);
            assert!(step != Some(NOTED) || fills == 0, "it was filled in against the service's note");
            Ok(())
        });
    }
}

/// The third member misses the staging, and the record reaches only the first, which its peers cannot reach. The second is
/// down until it has been replaced. The power then fails and destroys the fourth, which had the only other fragment.
#[test]
fn a_record_is_decided_beside_a_loss_after_a_member_that_had_staged_it_was_replaced() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 8, ..plan("2+2", 7)(dice) };
    passes(2, plan, async |cluster, workload| {
        let scene = Scene::set(cluster, workload, 500).await;
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        let group = worker.open.as_ref().expect("it is open").layout().first_group();
        let server = props::row(cluster, &scene.all[1]).await.id;
        set_paths(cluster, false, &scene.all[..1], &scene.all[1..]);
        cluster.world.cut(&scene.machine, &scene.all[2]);
        scene.die_in_write(0..500, 1).await;
        scene.all[1].kill();
        let names_it = async || {
            let group = cluster.service().call(FetchGroups(vec![group])).await.expect("it is up").remove(0);
            group.seat_of(server).is_some() || group.has_former(server)
        };
        let let_go = async {
            while names_it().await {
                sleep(SECOND / 10).await;
            }
        };
        let unless_it_is_kept = async { _ = timeout(SECOND * 60, let_go).await };
        cluster.hold_down_while(&daemon(cluster, &scene.all[1]), unless_it_is_kept).await;
        scene.cut_power();
        scene.destroy(3);
        set_paths(cluster, true, &scene.all[..1], &scene.all[1..]);
        sleep(SECOND * 300).await;
        worker.read(0, 500).await.expect("the saved bytes wait for an operator");
        Ok(())
    });
}

/// Takes these members to a new epoch, in which they report the old one as settled.
async fn begin_fence(cluster: &Cluster, fencer: &Worker, members: &[Node], then: IfSettled) {
    let (file, servers) = (fencer.open.as_ref().expect("it is open").file(), fencer.client.servers());
    let old = servers.group(file.layout().first_group()).expect("it came with the open");
    let request = NewEpoch { at: old.at(), silent: Seats::default(), blocking: false };
    let group = cluster.service().call(request).await.expect("the service is up").expect("it exists");
    for server in members {
        let check = CheckSettled { items: vec![(group.at(), file.id(), old.epoch)], then };
        let address = daemon(cluster, server).address();
        _ = servers.ask_at(&group, &address, Learn(group.clone()), Bytes::new()).await;
        let (answers, _) = servers.ask_at(&group, &address, check, Bytes::new()).await.expect("it is up");
        assert!(answers[0].as_ref().is_ok_and(|it| it.is_settled));
    }
}

/// A call's record reaches one member, which is then cut off. The other three free their staged fragments, and report its
/// epoch as settled. One of them restarts and inherits the header, and one falls silent.
async fn revive_after_a_fence_has_begun(cluster: &Cluster, workload: &Workload, is_fallocate: bool) {
    let Scene { machine, writer, all, .. } = Scene::set(cluster, workload, 1).await;
    let mut fencer = workload.worker(cluster).await;
    fencer.create("a", false).await.expect("all is well");
    let call = async { if is_fallocate { writer.allocate(2).await } else { writer.write(1, 1).await } };
    let cut = || {
        set_paths(cluster, false, &all[..1], &all[1..]);
        all[1..].iter().for_each(|server| cluster.world.cut(&machine, server));
    };
    assert!(after_intent(cluster, &machine, timeout(SECOND / 2, call), cut).await.is_err());
    machine.reset_connections(1.0);
    begin_fence(cluster, &fencer, &all[1..], IfSettled::FreeStaged).await;

    all[3].pause();
    all[1].power_off();
    if !is_fallocate {
        // It comes back blank, and may then be counted as a source.
        all[1].restore_directory(&Default::default(), &format!("{}/records", crate::cluster::DIR));
    }
    set_paths(cluster, true, &all[..1], &all[1..]);
    sleep(SECOND * 60).await;
    all[3].resume();
    sleep(SECOND * 60).await;
    assert_eq!(fencer.stat().await, Some(1), "it has landed after its epoch was reported as settled");
    all[1..].iter().for_each(|server| cluster.world.mend(&machine, server));
    writer.client.shutdown().await;
}

#[test]
fn a_fallocate_is_not_filled_in_once_a_fence_has_passed_it_by() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 600, ..plan("2+2", 4)(dice) };
    passes(4, plan, async |cluster, workload| {
        revive_after_a_fence_has_begun(cluster, workload, true).await;
        Ok(())
    });
}

#[test]
fn a_short_write_is_not_decoded_from_empty_fragments_once_a_fence_has_passed_it_by() {
    let plan = |dice: &Dice| Plan { grace: SECOND * 600, ..plan("2+2", 4)(dice) };
    passes(4, plan, async |cluster, workload| {
        revive_after_a_fence_has_begun(cluster, workload, false).await;
        Ok(())
    });
}
