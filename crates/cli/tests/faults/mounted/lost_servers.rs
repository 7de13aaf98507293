//! A server is lost for good, or returns with less than it had.

use anyhow::{Context, Result};
use harness::{Node, Plan, wait_until};
use soak::Trial;

use crate::scene::*;

#[test]
fn a_lost_servers_share_is_rebuilt_from_many_onto_many_and_then_any_two_can_be_lost() -> Result<()> {
    let unscrubbed = Plan { servers: 10, store_flags: vec!["--scrub-rest=1h".into()], ..plan(&[HASTY]) };
    let mut trial = Trial::start(binary(), unscrubbed, PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 128)?.checkpoint("checkpoint")?;
    trial.wipe(voters[0])?;
    await_rebuilt(&trial, voters[0])?;

    let status = trial.cluster.status()?;
    let filled = servers(&status).filter(|server| server["traffic"]["healed_bytes"].as_u64() > Some(MIB));
    assert!(filled.count() >= 3, "too few servers took a share: {status}");
    trial.conclude()?;

    // With the load and the scrubber at rest, what the survivors read is for the rebuild.
    let survivors = || voters[1..].iter().chain(&others[2..]);
    let read = |trial: &Trial| survivors().map(|&node| bytes_read(trial, node)).collect::<Result<Vec<_>>>();
    let before = read(&trial)?;
    trial.cluster.kill_all([others[0], others[1]])?;
    await_rebuilt(&trial, others[0])?;
    await_rebuilt(&trial, others[1])?;
    let sources = read(&trial)?
        .into_iter()
        .zip(before)
        .filter(|(after, before)| after.iter().zip(before).any(|(after, before)| *after > before + MIB));
    assert!(sources.count() >= 6, "too few of the seven survivors were sources");
    trial.start_load()?;
    trial.conclude()?;
    verify_without(&mut trial, [others[2], others[3]])
}

#[test]
fn work_goes_on_after_two_servers_of_a_healed_cluster_are_lost_together() -> Result<()> {
    let mut trial = Trial::start(binary(), Plan { servers: 8, ..plan(&[HASTY]) }, PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 64)?.checkpoint("checkpoint")?;
    // A write that is under way has not healed, so the load pauses for the instant of the loss.
    trial.stop_load()?;
    wait_until("everything to heal", || Ok(trial.cluster.run(&["fsck"]).is_ok()))?;
    trial.cluster.wait_healthy()?;
    let lost = [voters[0], others[0]];
    trial.cluster.kill_all(lost)?;
    trial.start_load()?;
    lost.into_iter().try_for_each(|node| await_rebuilt(&trial, node))?;
    trial.conclude()?;
    verify_without(&mut trial, [others[1], voters[4]])
}

#[test]
fn a_rebuild_shows_progress_and_survives_a_restart_of_everything_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[HASTY]), LINKS)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 192)?.checkpoint("checkpoint")?;
    // Slow links make the rebuild last long enough to be watched.
    throttle_all(&trial, 40)?;
    trial.wipe(others[0])?;
    await_status(&trial, "a rebuild that is part done", |status| {
        let positive = |figure: &str| status["rebuild"][figure].as_u64() > Some(0);
        positive("seats_filling") && positive("done_bytes") && positive("remaining_bytes")
    })?;

    let survivors: Vec<_> = trial.cluster.plan().daemons().filter(|&node| node != others[0]).collect();
    trial.cluster.kill_all(survivors.iter().copied())?;
    throttle_all(&trial, 10_000)?;
    survivors.iter().try_for_each(|&node| trial.cluster.start(node))?;
    await_rebuilt(&trial, others[0])?;
    trial.conclude()?;
    verify_without(&mut trial, [voters[0], others[1]])
}

#[test]
fn a_server_that_returns_with_an_empty_disk_causes_no_stale_read() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 32)?.checkpoint("checkpoint")?;
    for node in [voters[0], others[0]] {
        trial.wipe(node)?;
        trial.cluster.start(node)?;
        trial.await_progress()?;
        trial.await_recovery()?;
    }
    trial.conclude()?;
    verify_without(&mut trial, [others[1], voters[4]])
}

#[test]
fn a_server_that_returns_with_an_old_disk_causes_no_stale_read() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    let mut job = Job::new(&mut trial, 32)?;
    job.checkpoint("checkpoint")?;
    trial.copy_disk(voters[0])?;
    trial.await_recovery()?;
    job.checkpoint("checkpoint")?;

    trial.restore_disk(voters[0])?;
    trial.cluster.start(voters[0])?;
    job.leader().read_whole("checkpoint")?;
    trial.conclude()?;
    verify_without(&mut trial, [others[0], others[1]])
}

fn return_after_replacement(leave: fn(&Trial, Node) -> harness::Result<()>) -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[HASTY]), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    let mut job = Job::new(&mut trial, 32)?;
    job.checkpoint("checkpoint")?;
    let mut reader = trial.recorder(1)?;
    let opened_before = reader.open("checkpoint")?.context("cannot open")?;
    leave(&trial, voters[0])?;
    await_rebuilt(&trial, voters[0])?;
    job.checkpoint("checkpoint")?;

    trial.cluster.resume(voters[0]);
    trial.cluster.start(voters[0])?;
    reader.read(&opened_before, 0, job.bytes())?;
    trial.await_progress()?;
    trial.conclude()?;
    verify_without(&mut trial, [others[0], others[1]])
}

#[test]
fn a_replaced_server_that_wakes_up_causes_no_stale_read() -> Result<()> {
    return_after_replacement(|trial, node| trial.cluster.pause(node))
}

#[test]
fn a_replaced_server_that_restarts_causes_no_stale_read() -> Result<()> {
    return_after_replacement(|trial, node| trial.cluster.kill(node))
}
