//! Writers go around several slow servers and a silent one. Then another is lost, before anything has healed.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use harness::{Node, Plan};
use soak::Trial;

use crate::scene::*;

const SLOW: [Node; 3] = [Node::Store(0), Node::Store(1), Node::Store(2)];
const SILENT: Node = Node::Store(3);

fn slow_down(trial: &Trial) -> Result<()> {
    SLOW.into_iter()
        .zip([10, 20, 40])
        .try_for_each(|(node, megabits)| trial.wiring().throttle(node, megabits))
}

/// Everything is killed as the last write returns, so nothing more is sent, marked or healed. From that one
/// state the cluster is restarted once for each server, with that server's disk empty.
fn lose_each_in_turn(plan: Plan, silent: Option<Node>) -> Result<()> {
    let mut trial = Trial::idle(binary(), plan, LINKS)?;
    voters_and_others(&trial)?;
    let (plan, mut job) = (trial.cluster.plan().clone(), Job::new(&mut trial, 48)?);
    job.checkpoint("checkpoint")?;
    slow_down(&trial)?;
    job.checkpoint("first")?;
    silent.into_iter().try_for_each(|node| trial.cluster.pause(node))?;
    job.checkpoint("checkpoint")?;
    trial.cluster.kill_all(plan.nodes())?;
    plan.daemons().try_for_each(|node| trial.save_disk(node))?;
    throttle_all(&trial, 10_000)?;

    let mut healed = 0;
    for lost in (0..plan.servers).map(Node::Store) {
        trial.cluster.kill_all(plan.nodes())?;
        plan.daemons().try_for_each(|node| trial.restore_disk(node))?;
        trial.wipe(lost)?;
        plan.daemons()
            .chain((0..plan.mounts).map(Node::Mount))
            .try_for_each(|node| trial.cluster.start(node))?;
        trial.verify().map_err(|error| error.context(format!("without {lost}")))?;
        trial.cluster.wait_healthy()?;
        let status = trial.cluster.status()?;
        let skipped = SLOW.into_iter().chain(silent).filter(|&node| node != lost);
        healed += skipped.map(|node| traffic(&trial, &status, node, "healed_bytes")).sum::<u64>();
    }
    ensure!(healed > 0, "no write had skipped a server");
    verify_without(&mut trial, [Node::Store(4), Node::Store(5)])
}

#[test]
#[ignore = "long: cargo test --release -p stripeline --test faults -- --ignored"]
fn writes_that_went_around_slow_servers_survive_the_loss_of_each_server_as_root() -> Result<()> {
    lose_each_in_turn(plan(&[PATIENT]), None)
}

#[test]
fn writes_around_slow_servers_and_a_stopped_one_survive_the_loss_of_each_server_as_root() -> Result<()> {
    lose_each_in_turn(plan(&[PATIENT]), Some(SILENT))
}

#[test]
#[ignore = "long: cargo test --release -p stripeline --test faults -- --ignored"]
fn writes_around_slow_servers_and_a_stopped_one_survive_each_loss_at_the_default_code_as_root() -> Result<()>
{
    lose_each_in_turn(Plan { servers: 12, code: None, ..plan(&[PATIENT]) }, Some(SILENT))
}

/// The load goes on throughout, and the slow servers stay slow until the lost one has been replaced.
#[test]
fn a_server_is_lost_for_good_while_three_are_slow_and_one_is_dead_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), Plan { servers: 9, ..plan(&["--grace=20s"]) }, LINKS)?;
    let (_, others) = voters_and_others(&trial)?;
    let lost = others.into_iter().rfind(|node| !SLOW.contains(node) && *node != SILENT).unwrap();
    let mut job = Job::new(&mut trial, 16)?;
    slow_down(&trial)?;
    job.checkpoint("checkpoint")?;
    trial.cluster.kill(SILENT)?;
    job.checkpoint("checkpoint")?;
    trial.wipe(lost)?;
    trial.cluster.start(SILENT)?;
    job.leader().read_whole("checkpoint")?;
    await_status(&trial, "a replacement", |status| server(&trial, status, lost)["state"] == "replaced")?;
    throttle_all(&trial, 10_000)?;
    await_rebuilt(&trial, lost)?;
    trial.conclude()?;
    verify_without(&mut trial, [SLOW[0], SILENT])
}

/// As many servers as there are parities are slow or stopped, so each write defers fragments and still needs one of
/// those servers. The mounts die as `fsync` returns, with what they had deferred, and a prompt server is lost with them.
///
/// Slow servers may happen to catch up just before the kill. Such a scene must pass too, but another is then played.
fn lose_the_deferred_fragments(plan: Plan, slow: usize, stopped: usize) -> Result<()> {
    for _ in 0..3 {
        if kill_as_fsync_returns(plan.clone(), slow, stopped)? > 0 {
            return Ok(());
        }
    }
    bail!("no fragment was ever lost with the mounts")
}

/// Returns the bytes that the stragglers had to heal.
fn kill_as_fsync_returns(plan: Plan, slow: usize, stopped: usize) -> Result<u64> {
    let mut trial = Trial::start(binary(), plan, LINKS)?;
    let (voters, others) = voters_and_others(&trial)?;
    let (lost, stragglers) = (voters[0], &others[..slow + stopped]);
    let mounts = [0, 1].map(Node::Mount);
    let (mut job, mut writer) = (Job::new(&mut trial, 32)?, trial.recorder(0)?);
    job.checkpoint("checkpoint")?;
    stragglers[..slow].iter().try_for_each(|&node| trial.wiring().throttle(node, 10))?;
    stragglers[slow..].iter().try_for_each(|&node| trial.cluster.pause(node))?;
    job.checkpoint("first")?;
    trial.stop_load()?;

    // This file has one writer, who may buffer it, and is still open when its mount dies.
    let log = writer.create_write_only("log")?.context("it cannot be created")?;
    thread::scope(|scope| {
        let checkpoint = scope.spawn(|| job.checkpoint("checkpoint"));
        for offset in (0..).step_by(50_001).take_while(|_| !checkpoint.is_finished()) {
            succeeded(writer.write(&log, offset % (16 * MIB), 50_001)?)?;
            thread::sleep(Duration::from_millis(5));
        }
        checkpoint.join().expect("the job panicked")?;
        succeeded(writer.sync(&log)?)
    })?;
    // The stragglers die too, and so lose what was waiting in their sockets.
    trial.cluster.kill_all(mounts.into_iter().chain([lost]).chain(stragglers.iter().copied()))?;
    drop((job, writer, log));
    trial.wipe(lost)?;
    throttle_all(&trial, 10_000)?;
    stragglers.iter().copied().chain(mounts).try_for_each(|node| trial.cluster.start(node))?;
    trial.verify()?;

    trial.cluster.start(lost)?;
    trial.cluster.wait_healthy()?;
    let status = trial.cluster.status()?;
    let healed = stragglers.iter().map(|&node| traffic(&trial, &status, node, "healed_bytes")).sum();
    verify_without(&mut trial, [voters[1], voters[2]])?;
    Ok(healed)
}

#[test]
fn synced_writes_survive_their_deferred_fragments_and_a_server_as_root() -> Result<()> {
    lose_the_deferred_fragments(plan(&[PATIENT]), 1, 1)
}

#[test]
fn synced_writes_survive_their_deferred_fragments_and_a_server_when_buffered_as_root() -> Result<()> {
    lose_the_deferred_fragments(Plan { mount_flags: vec!["--buffered".into()], ..plan(&[PATIENT]) }, 2, 0)
}

#[test]
fn synced_writes_survive_their_deferred_fragments_and_a_server_at_16_and_4_as_root() -> Result<()> {
    lose_the_deferred_fragments(Plan { servers: 21, code: Some("16+4".into()), ..plan(&[PATIENT]) }, 2, 2)
}
