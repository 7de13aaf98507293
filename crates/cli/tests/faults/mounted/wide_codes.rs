//! The codes of large clusters, with faults that use their extra parity.

use std::thread;

use anyhow::Result;
use harness::{Node, Plan, wait_until};
use soak::Trial;

use crate::scene::*;

/// A cluster with that code. A large one must choose it by default.
fn start(servers: usize, domains: usize, grace: &str, code: &str) -> Result<Trial> {
    let asked = (servers < 32).then(|| code.to_owned());
    let plan = Plan { servers, domains: Some(domains), code: asked, ..plan(&[grace]) };
    let trial = Trial::start(binary(), plan, PLAIN)?;
    assert_eq!(trial.cluster.status()?["code"], code);
    Ok(trial)
}

/// Writes checkpoints back to back, from before the fault until one has begun and ended after it.
fn strike_during_checkpoints(trial: &mut Trial, fault: impl FnOnce(&Trial) -> Result<()>) -> Result<()> {
    let mut job = Job::new(trial, 64)?;
    let (struck, when_struck) = std::sync::mpsc::channel::<()>();
    let before = stored(trial);
    thread::scope(|scope| {
        let writing = scope.spawn(move || {
            let mut number = 0;
            while when_struck.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                job.rotate(number)?;
                number += 1;
            }
            job.rotate(number)
        });
        let under_way = wait_until("a checkpoint to be under way", || Ok(stored(trial) > before + 16 * MIB));
        let outcome = under_way.map_err(Into::into).and_then(|()| fault(trial));
        drop(struck);
        writing.join().expect("the job panicked").and(outcome)
    })
}

#[test]
fn a_rack_of_four_of_64_servers_is_lost_during_a_checkpoint_and_rebuilt_at_the_defaults() -> Result<()> {
    let mut trial = start(64, 16, HASTY, "12+3")?;
    let (voters, others) = voters_and_others(&trial)?;
    let Node::Store(voter) = voters[0] else { unreachable!() };
    let rack = [0, 16, 32, 48].map(|first| Node::Store(first + voter % 16));
    strike_during_checkpoints(&mut trial, |trial| {
        trial.cluster.kill_all(rack)?;
        rack.into_iter().try_for_each(|node| trial.wipe(node))
    })?;
    rack.into_iter().try_for_each(|node| await_rebuilt(&trial, node))?;
    trial.conclude()?;

    let others: Vec<_> = others.into_iter().filter(|node| !rack.contains(node)).collect();
    verify_without(&mut trial, [others[0], others[1], others[2]])
}

#[test]
fn at_16_and_4_checkpoints_go_on_beside_three_frozen_servers_which_then_heal() -> Result<()> {
    go_on_beside_three_frozen_servers(start(21, 21, PATIENT, "16+4")?)
}

#[test]
fn so_do_checkpoints_that_are_written_behind_onto_spare_seats() -> Result<()> {
    let plan = Plan { servers: 29, domains: Some(29), code: Some("16+4+8".into()), ..plan(&[PATIENT]) };
    let mut trial = Trial::writing_behind(binary(), plan, PLAIN)?;
    trial.start_load()?;
    go_on_beside_three_frozen_servers(trial)
}

/// The grace is never over, so a call that waited for one of the three would fail.
fn go_on_beside_three_frozen_servers(mut trial: Trial) -> Result<()> {
    let (voters, others) = voters_and_others(&trial)?;
    let frozen = [voters[0], others[0], others[1]];
    strike_during_checkpoints(&mut trial, |trial| {
        Ok(frozen.into_iter().try_for_each(|node| trial.cluster.pause(node))?)
    })?;
    trial.await_progress()?;
    frozen.into_iter().for_each(|node| trial.cluster.resume(node));
    trial.conclude()?;
    // Every group has at least three of these among its seats, so what the frozen ones skipped is needed now.
    verify_without(&mut trial, [others[2], others[3], others[4], others[5]])
}

#[test]
fn at_16_and_4_work_goes_on_after_four_servers_of_a_healed_cluster_are_lost_together() -> Result<()> {
    let mut trial = start(24, 24, HASTY, "16+4")?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 128)?.checkpoint("checkpoint")?;
    // A write that is under way has not healed, so the load pauses for the instant of the loss.
    trial.stop_load()?;
    wait_until("everything to heal", || Ok(trial.cluster.run(&["fsck"]).is_ok()))?;
    trial.cluster.wait_healthy()?;
    let lost = [voters[0], voters[1], others[0], others[1]];
    trial.cluster.kill_all(lost)?;
    trial.start_load()?;
    lost.into_iter().try_for_each(|node| await_rebuilt(&trial, node))?;
    trial.conclude()?;
    // Two more servers vote now, and the metadata service rides out only two voters down.
    let (voters, mut others) = voters_and_others(&trial)?;
    assert!(!voters.iter().any(|voter| lost.contains(voter)), "a lost server still votes");
    others.retain(|other| !lost.contains(other));
    verify_without(&mut trial, [voters[0], voters[1], others[0], others[1]])
}

#[test]
fn the_code_is_widened_under_load_and_a_lost_server_is_rebuilt_in_the_groups_of_every_code() -> Result<()> {
    let mut trial = Trial::start(binary(), Plan { servers: 22, ..plan(&[HASTY]) }, PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 64)?.checkpoint("old")?;
    strike_during_checkpoints(&mut trial, |trial| {
        trial.cluster.run(&["code", "set", "16+4"])?;
        trial.cluster.wait_healthy()?;
        trial.wipe(voters[0])
    })?;
    await_rebuilt(&trial, voters[0])?;
    trial.conclude()?;

    Job::new(&mut trial, 64)?.checkpoint("new")?;
    let stripes = |name| trial.cluster.run(&["getstripe", &trial.dir(0).join(name).display().to_string()]);
    assert!(stripes("old")?.contains("code   4+2\n"));
    assert!(stripes("new")?.contains("code   16+4, and 5+4 for the first chunk\n"));
    verify_without(&mut trial, [others[0], others[1]])
}
