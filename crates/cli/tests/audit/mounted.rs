//! Hearings on real mounts, each with faults that overlap.

use std::process::{Child, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use harness::{Cluster, Node, Plan, wait_until};
use soak::{Hardware, Partition};

use crate::hearing::Hearing;
use crate::storm::Storm;

const META: Node = Node::Meta(0);
const PLAIN: Hardware = Hardware { links: false, disks: None };

/// The default code for so many servers.
fn plan(servers: usize, grace: &str) -> Plan {
    Plan { daemon_flags: vec![format!("--grace={grace}")], ..Plan::servers(servers) }
}

pub fn leader(cluster: &Cluster) -> Result<Node> {
    let address = cluster.status()?["leader"].clone();
    cluster.plan().daemons().find(|&node| address == cluster.address(node)).context("no leader")
}

fn storage_voter(cluster: &Cluster) -> Result<Node> {
    let voters = cluster.status()?["voters"].as_array().cloned().unwrap_or_default();
    let mut servers = (0..cluster.plan().servers).map(Node::Store);
    servers.find(|&node| voters.contains(&cluster.address(node).into())).context("no server votes")
}

fn await_voters(cluster: &Cluster, count: usize) -> Result<()> {
    let voters = || cluster.status().ok().and_then(|status| status["voters"].as_array().map(Vec::len));
    Ok(wait_until("every voter", || Ok(voters() == Some(count)))?)
}

/// Returns once the drain has begun, or was refused. The command ends when the server is drained.
pub fn drain(cluster: &Cluster, node: Node) -> Result<Child> {
    let mut command = cluster.command();
    let mut draining =
        command.args(["server", "drain", &cluster.address(node)]).stdout(Stdio::null()).spawn()?;
    let has_begun = || cluster.run(&["status"]).is_ok_and(|status| status.contains("drain"));
    wait_until("the drain to begin", || Ok(has_begun() || !matches!(draining.try_wait(), Ok(None))))?;
    Ok(draining)
}

pub fn cancel_drain(cluster: &Cluster, node: Node, mut draining: Child) -> Result<()> {
    draining.kill().and(draining.wait())?;
    Ok(cluster.run(&["server", "drain", "--cancel", &cluster.address(node)]).map(drop)?)
}

fn await_drained(mut draining: Child) -> Result<()> {
    wait_until("the drain", || Ok(!matches!(draining.try_wait(), Ok(None))))?;
    ensure!(draining.wait()?.success(), "the drain failed");
    Ok(())
}

#[test]
fn the_default_code_outlives_its_metadata_node_and_a_voter_and_then_the_next_leader() -> Result<()> {
    let hearing = Hearing::open(plan(12, "3s"), PLAIN)?;
    let (trial, cluster) = (&hearing.trial, &hearing.trial.cluster);
    hearing.hold(|| {
        await_voters(cluster, 8)?;
        let lost = [META, storage_voter(cluster)?];
        cluster.kill_all(lost)?;
        lost.into_iter().try_for_each(|node| trial.wipe(node))?;
        hearing.await_progress()?;
        cluster.restart(leader(cluster)?)?;
        hearing.await_progress()?;
        Ok(cluster.start(META)?)
    })?;
    hearing.close_without(&[10, 11])
}

#[test]
fn four_servers_outlive_a_frozen_leader_and_then_a_crash_of_all_with_an_old_disk() -> Result<()> {
    let hearing = Hearing::open(plan(4, "1h"), PLAIN)?;
    let (trial, cluster) = (&hearing.trial, &hearing.trial.cluster);
    hearing.hold(|| {
        trial.copy_disk(Node::Store(0))?;
        hearing.await_progress()?;
        let frozen = leader(cluster)?;
        cluster.pause(frozen)?;
        hearing.await_progress()?;
        cluster.resume(frozen);
        Ok(())
    })?;
    cluster.wait_healthy()?;
    hearing.hold(|| {
        cluster.kill_all(cluster.plan().daemons())?;
        trial.restore_disk(Node::Store(0))?;
        Ok(cluster.plan().daemons().try_for_each(|node| cluster.start(node))?)
    })?;
    hearing.close_without(&[1])
}

#[test]
fn growth_and_a_drain_meet_an_old_disk_and_a_dead_leader() -> Result<()> {
    let hearing = Hearing::open(plan(6, "1h"), PLAIN)?;
    let (trial, cluster) = (&hearing.trial, &hearing.trial.cluster);
    let (forgetful, leaver) = (Node::Store(1), Node::Store(4));
    hearing.hold(|| trial.copy_disk(forgetful))?;
    cluster.wait_healthy()?;
    let draining = hearing.hold(|| {
        [6, 7].into_iter().try_for_each(|server| cluster.start(Node::Store(server)))?;
        let draining = drain(cluster, leaver)?;
        trial.restore_disk(forgetful)?;
        cluster.restart(META)?;
        cluster.start(forgetful)?;
        hearing.await_progress().map(|()| draining)
    })?;
    await_drained(draining)?;
    trial.wipe(leaver)?;
    cluster.run(&["server", "remove", &cluster.address(leaver)])?;
    hearing.close_without(&[2, 3])
}

#[test]
fn a_leader_that_is_cut_off_during_a_drain_gives_no_stale_answer_as_root() -> Result<()> {
    let hearing = Hearing::open(plan(7, "3s"), Hardware { links: true, disks: None })?;
    let (cluster, wiring) = (&hearing.trial.cluster, hearing.trial.wiring());
    await_voters(cluster, 8)?;
    let draining = hearing.hold(|| {
        let draining = drain(cluster, Node::Store(6))?;
        for cut in [Partition::Both, Partition::Deaf] {
            wiring.cut(leader(cluster)?, cut)?;
            hearing.await_progress()?;
            wiring.mend()?;
            hearing.await_progress()?;
        }
        Ok(draining)
    })?;
    await_drained(draining)?;
    hearing.close_without(&[5, 6])
}

#[test]
fn three_slow_servers_and_a_frozen_one_meet_the_loss_of_a_fifth_as_root() -> Result<()> {
    let hearing = Hearing::open(plan(12, "1h"), Hardware { links: true, disks: None })?;
    let (trial, cluster) = (&hearing.trial, &hearing.trial.cluster);
    let ([frozen, lost], slow) = ([3, 4].map(Node::Store), [0, 1, 2].map(Node::Store));
    let throttle = |megabits| slow.into_iter().try_for_each(|node| trial.wiring().throttle(node, megabits));
    await_voters(cluster, 8)?;
    hearing.hold(|| {
        throttle(10)?;
        (0..3).try_for_each(|_| hearing.await_progress())?;
        cluster.pause(frozen)?;
        hearing.await_progress()?;
        trial.wipe(lost)?;
        cluster.resume(frozen);
        cluster.start(lost)?;
        hearing.await_progress()?;
        throttle(10_000)
    })?;
    hearing.close_without(&[5, 6])
}

#[test]
#[ignore = "long: cargo test --release -p stripeline --test audit -- --ignored --nocapture"]
fn outages_that_outlast_a_lease_cost_no_lock_and_no_open_file() -> Result<()> {
    const OUTAGE: Duration = Duration::from_secs(25);
    let hearing = Hearing::open(plan(5, "1h"), PLAIN)?;
    let cluster = &hearing.trial.cluster;
    hearing.hold(|| {
        cluster.kill_all(cluster.plan().daemons())?;
        thread::sleep(OUTAGE);
        cluster.plan().daemons().try_for_each(|node| cluster.start(node))?;
        hearing.await_progress()?;
        cluster.plan().daemons().try_for_each(|node| cluster.pause(node))?;
        thread::sleep(OUTAGE);
        cluster.plan().daemons().for_each(|node| cluster.resume(node));
        Ok(())
    })?;
    hearing.close_without(&[3, 4])
}

fn setting(name: &str, default: u64) -> Result<u64> {
    Ok(env::var(name).map_or(Ok(default), |text| text.parse())?)
}

/// A round or two of the next test.
#[test]
fn a_short_storm_of_overlapping_faults_breaks_no_promise_as_root() -> Result<()> {
    storm_for(Duration::from_secs(30))
}

/// `MINUTES` may be set.
#[test]
#[ignore = "long: cargo test --release -p stripeline --test audit -- --ignored --nocapture"]
fn faults_that_overlap_at_random_break_no_promise_as_root() -> Result<()> {
    storm_for(Duration::from_secs(60 * setting("MINUTES", 10)?))
}

/// Begins rounds for this long. `SERVERS`, `CODE` and `SEED` may be set, and `BUFFERED=1` and `TRUST_CLOCKS=1` mount with those flags.
fn storm_for(time: Duration) -> Result<()> {
    let (servers, seed) = (setting("SERVERS", 12)?, setting("SEED", rand::random())?);
    let mut plan = Plan { code: env::var("CODE").ok(), ..plan(servers as usize, "4s") };
    plan.mount_flags.extend((setting("BUFFERED", 0)? == 1).then(|| "--buffered".into()));
    plan.mount_flags.extend((setting("TRUST_CLOCKS", 0)? == 1).then(|| "--trust-clocks".into()));
    let hearing = Hearing::open(plan, Hardware { links: true, disks: Some(2 << 30) })?;
    hearing.note(format!("seed {seed}, in {}", hearing.trial.cluster.dir().display()));
    let (mut storm, end) = (Storm::new(&hearing, seed), Instant::now() + time);
    while Instant::now() < end {
        hearing.hold(|| storm.round())?;
    }
    Ok(())
}
