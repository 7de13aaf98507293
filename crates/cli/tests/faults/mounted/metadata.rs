//! The metadata service loses its leader, its nodes or a voter's disk.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use harness::{Node, Plan};
use soak::Trial;

use crate::scene::*;

fn leader(trial: &Trial) -> Result<Node> {
    let address = trial.cluster.status()?["leader"].clone();
    trial.cluster.plan().daemons().find(|&node| address == trial.cluster.address(node)).context("no leader")
}

/// Calls on names and truncates, back to back, so that a leader always dies in the middle of some.
fn churn(recorder: &mut soak::Recorder, name: &str) -> Result<()> {
    let (moved, file) = (format!("{name}-moved"), recorder.create(name, true)?.context("a create failed")?);
    succeeded(recorder.write(&file, 0, 100)?)?;
    succeeded(recorder.write(&file, 20 * MIB, 100)?)?;
    succeeded(recorder.truncate(&file, 50)?)?;
    recorder.stat(&file)?;
    succeeded(recorder.rename(name, &moved)?)?;
    succeeded(recorder.truncate(&file, 20 * MIB + 50)?)?;
    recorder.read(&file, 20 * MIB, 100)?;
    succeeded(recorder.unlink(&moved)?)
}

#[test]
fn creates_renames_and_truncates_happen_once_though_leaders_die() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    voters_and_others(&trial)?;
    let mut recorders = (0..4).map(|index| trial.recorder(index % 2)).collect::<Result<Vec<_>>>()?;
    let kill_leaders = || {
        for _ in 0..2 {
            trial.cluster.kill(META)?;
            trial.await_progress()?;
            trial.cluster.start(META)?;
            trial.await_recovery()?;
        }
        // Without the metadata node a storage server leads, and dies in its turn.
        trial.cluster.kill(META)?;
        trial.await_progress()?;
        let successor = leader(&trial)?;
        trial.cluster.kill(successor)?;
        trial.await_progress()?;
        [META, successor].into_iter().try_for_each(|node| anyhow::Ok(trial.cluster.start(node)?))
    };
    let killing = AtomicBool::new(true);
    thread::scope(|scope| {
        let killing = &killing;
        let churners = recorders.iter_mut().enumerate().map(|(index, recorder)| {
            scope.spawn(move || {
                while killing.load(Ordering::Relaxed) {
                    churn(recorder, &format!("churn-{index}"))?;
                }
                anyhow::Ok(())
            })
        });
        let churners: Vec<_> = churners.collect();
        let killed = kill_leaders();
        killing.store(false, Ordering::Relaxed);
        churners.into_iter().try_for_each(|churner| churner.join().unwrap()).and(killed)
    })?;
    trial.conclude().map(drop)
}

fn lose_every_metadata_node_and_a_voter(metas: usize) -> Result<()> {
    let mut trial = Trial::start(binary(), Plan { metas, ..plan(&[HASTY]) }, PLAIN)?;
    let count_voters = |status: &serde_json::Value| status["voters"].as_array().map_or(0, Vec::len);
    await_status(&trial, "every voter", |status| count_voters(status) == 8)?;
    let status = trial.cluster.status()?;
    let victim = (0..7).map(Node::Store).find(|&node| votes(&trial, &status, node)).context("no voter")?;
    Job::new(&mut trial, 32)?.checkpoint("checkpoint")?;

    let lost: Vec<_> = (0..metas).map(Node::Meta).chain([victim]).collect();
    trial.cluster.kill_all(lost.iter().copied())?;
    let since = Instant::now();
    trial.recorder(0)?.create("afterwards", true)?;
    println!("the first create took {:.1?}", since.elapsed());
    lost.iter().try_for_each(|&node| trial.wipe(node))?;
    await_rebuilt(&trial, victim)?;
    trial.await_progress()?;

    trial.cluster.start(META)?;
    await_status(&trial, "the empty metadata node to lead", |status| {
        status["leader"] == trial.cluster.address(META)
    })?;
    trial.conclude().map(drop)
}

#[test]
fn nothing_is_lost_with_the_metadata_node_and_a_server() -> Result<()> {
    lose_every_metadata_node_and_a_voter(1)
}

#[test]
fn nothing_is_lost_with_two_metadata_nodes_and_a_server() -> Result<()> {
    lose_every_metadata_node_and_a_voter(2)
}

#[test]
fn one_wiped_voter_does_not_make_the_others_wait_when_they_restart() -> Result<()> {
    let impatient = Plan { mount_flags: vec!["--deadline=25s".into()], ..plan(&[PATIENT]) };
    let mut trial = Trial::idle(binary(), impatient, PLAIN)?;
    let (voters, _) = voters_and_others(&trial)?;
    let mut recorder = trial.recorder(0)?;
    recorder.create("before", true)?;
    let all: Vec<_> = trial.cluster.plan().daemons().collect();
    trial.cluster.kill_all(all.iter().copied())?;
    trial.wipe(voters[0])?;
    all.into_iter().try_for_each(|node| trial.cluster.start(node))?;
    succeeded(recorder.rename("before", "after")?)?;
    trial.cluster.wait_healthy()?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

/// A bare majority commits a rename. One of them forgets it, and the other four fall silent. If the
/// forgetful one and the three that missed the rename could elect a leader, that leader would lack it.
fn forget_a_commit(forget: fn(&Trial, Node) -> Result<()>) -> Result<()> {
    const SEVERAL_ELECTIONS: Duration = Duration::from_secs(8);
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    let (forgetful, knowing, left_out) =
        (voters[0], [&[META, others[1]], &voters[3..]].concat(), [voters[1], voters[2], others[0]]);
    let mut recorder = trial.recorder(0)?;
    recorder.create("before", true)?;
    trial.copy_disk(forgetful)?;
    trial.conclude()?;

    trial.cluster.kill_all(left_out)?;
    succeeded(recorder.rename("before", "after")?)?;
    trial.cluster.kill_all(knowing.iter().copied())?;
    forget(&trial, forgetful)?;
    [forgetful].into_iter().chain(left_out).try_for_each(|node| trial.cluster.start(node))?;
    // What must not happen gives no condition to wait for.
    thread::sleep(SEVERAL_ELECTIONS);
    knowing.into_iter().try_for_each(|node| trial.cluster.start(node))?;
    trial.cluster.wait_healthy()?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

#[test]
fn a_voter_with_an_old_disk_helps_elect_no_leader_that_lacks_a_commit() -> Result<()> {
    forget_a_commit(Trial::restore_disk)
}

#[test]
fn a_voter_with_an_empty_disk_catches_up_before_it_votes() -> Result<()> {
    forget_a_commit(Trial::wipe)
}
