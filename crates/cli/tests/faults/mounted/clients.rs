//! Clients die or freeze in the middle of their writes.

use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Result, ensure};
use checker::Call;
use harness::{Node, wait_until};
use soak::Trial;

use crate::scene::*;

const MOUNTS: [Node; 2] = [Node::Mount(0), Node::Mount(1)];

/// Kills every mount while each is in the middle of a checkpoint.
fn kill_in_a_checkpoint(trial: &mut Trial) -> Result<()> {
    let mut job = Job::new(trial, 512)?;
    let written = |trial: &Trial| {
        trial.history().map_or(0, |history| {
            history.events().iter().filter(|event| matches!(event.call, Call::Write { len: MIB, .. })).count()
        })
    };
    let before = written(trial);
    thread::scope(|scope| {
        let job = scope.spawn(move || job.checkpoint("unfinished"));
        let under_way = wait_until("the checkpoint to begin", || Ok(written(trial) > before + 32));
        trial.cluster.kill_all(MOUNTS)?;
        ensure!(job.join().expect("the job panicked").is_err(), "the checkpoint ended before it was killed");
        Ok(under_way?)
    })
}

#[test]
fn a_job_killed_with_its_nodes_leaves_the_last_checkpoint_and_readers_that_agree() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    let (_, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 32)?.checkpoint("previous")?;
    trial.excusing_errors(|trial| {
        kill_in_a_checkpoint(trial)?;
        trial.kill_load()?;
        MOUNTS.into_iter().try_for_each(|mount| Ok(trial.cluster.start(mount)?))
    })?;
    trial.verify()?;
    trial.start_load()?;
    trial.conclude()?;
    verify_without(&mut trial, [others[0], others[1]])
}

/// Cuts hold fragments back, so that the client dies with records that k members have, and with fewer.
#[test]
fn a_client_that_dies_with_records_half_sent_blocks_nobody_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), LINKS)?;
    let (voters, others) = voters_and_others(&trial)?;
    trial.excusing_errors(|trial| {
        for silent in [others.clone(), [&others, &voters[4..]].concat()] {
            silent.iter().try_for_each(|&node| trial.wiring().cut(node, soak::Partition::FromMounts))?;
            await_stalled(trial)?;
            trial.cluster.kill(MOUNTS[0])?;
            trial.wiring().mend()?;
            trial.await_progress_on([1])?;
            trial.cluster.start(MOUNTS[0])?;
            trial.await_recovery()?;
        }
        Ok(())
    })?;
    trial.conclude()?;
    verify_without(&mut trial, [voters[0], voters[4]])
}

#[test]
fn a_frozen_client_blocks_nobody_and_harms_nothing_when_it_wakes() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    for _ in 0..3 {
        trial.cluster.pause(MOUNTS[0])?;
        trial.await_progress_on([1])?;
        trial.cluster.resume(MOUNTS[0]);
        trial.await_progress()?;
    }
    trial.conclude().map(drop)
}

#[test]
fn applications_killed_in_their_calls_leave_readers_that_agree() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[PATIENT]), PLAIN)?;
    for _ in 0..3 {
        trial.start_load()?;
        trial.kill_load()?;
    }
    trial.start_load()?;
    trial.conclude().map(drop)
}

/// Its lease has lapsed once the other mount is given a lock that it held.
#[test]
fn a_client_that_is_cut_off_past_its_lease_harms_nothing_when_it_returns_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), LINKS)?;
    let locks = [0, 1].map(|mount| trial.dir(mount).join("lock"));
    let mut holder = Command::new("flock").arg(&locks[0]).arg("cat").stdin(Stdio::piped()).spawn()?;
    let is_free =
        || Command::new("flock").arg("-n").arg(&locks[1]).arg("true").status().is_ok_and(|it| it.success());
    wait_until("the lock to be taken", || Ok(!is_free()))?;

    trial.excusing_errors(|trial| {
        trial.wiring().cut(MOUNTS[0], soak::Partition::Both)?;
        wait_until("the lease to lapse", || Ok(is_free()))?;
        trial.await_progress_on([1])?;
        trial.wiring().mend()?;
        // The load is the same user's, and can change nothing until the holder of the lost lock has gone.
        holder.wait()?;
        trial.await_recovery()
    })?;
    trial.conclude().map(drop)
}
