//! Background work gives way to a checkpoint, but neither a trickle nor an endless load holds it up.
//!
//! The tests of checkpoints weigh the bytes of one kind of work against those of the other. Clients are held to a top speed,
//! by their links or by rests, so the proportions do not depend on how fast the machine is.

use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use harness::{Node, wait_until};
use soak::{Recorder, Trial};

use crate::scene::*;

/// One of the servers' counters, summed.
fn total(trial: &Trial, counter: &str) -> Result<u64> {
    Ok(servers(&trial.cluster.status()?).filter_map(|server| server["traffic"][counter].as_u64()).sum())
}

/// Wipes a server, and writes a checkpoint once its rebuild has begun. Returns the bytes that were healed before that.
///
/// A rebuild rightly runs at full speed in any lull, such as while ranks open a file or `status` is asked, and that would
/// be counted against the checkpoint. So the ranks open first, and a small job goes on until they are writing.
fn checkpoint_beside_rebuild(trial: &Trial, lost: Node, job: &mut Job, small_job: &mut Job) -> Result<u64> {
    let (gate, has_begun) = (Barrier::new(job.ranks() + 1), AtomicBool::new(false));
    let is_rebuilding = || Ok(trial.cluster.status()?["rebuild"]["seats_filling"].as_u64() > Some(0));
    thread::scope(|scope| {
        let checkpoint =
            scope.spawn(|| job.checkpoint_at("next", 0, || (0..2).for_each(|_| _ = gate.wait())));
        gate.wait();
        let meanwhile = scope.spawn(|| {
            while !has_begun.load(Ordering::Relaxed) {
                small_job.checkpoint("meanwhile")?;
            }
            small_job.checkpoint("meanwhile")
        });
        let begun = trial.wipe(lost).and_then(|()| Ok(wait_until("a rebuild to begin", is_rebuilding)?));
        gate.wait();
        has_begun.store(true, Ordering::Relaxed);
        let before = begun.and_then(|()| total(trial, "healed_bytes"));
        meanwhile.join().expect("the small job panicked")?;
        checkpoint.join().expect("the job panicked").and(before)
    })
}

/// Reads here and there, at most 1.4 MiB/s from each of six servers: just more than counts as quiet.
fn trickle(reader: &mut Recorder, length: u64, stop: &AtomicBool) -> Result<()> {
    const READ: u64 = 128 << 10;
    let file = reader.open("checkpoint")?.context("cannot open")?;
    let mut offset = 0;
    while !stop.load(Ordering::Relaxed) {
        offset = (offset + 37 * READ) % (length - READ);
        reader.read(&file, offset, READ)?;
        thread::sleep(Duration::from_millis(15));
    }
    Ok(())
}

/// How long it may take is judged on a simulated clock, in `node/tests/service/pacing.rs`.
#[test]
fn a_rebuild_finishes_beside_a_trickle_of_reads() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[HASTY]), PLAIN)?;
    let (_, others) = voters_and_others(&trial)?;
    let mut job = Job::new(&mut trial, 128)?;
    job.checkpoint("checkpoint")?;
    // Servers that have seen no checkpoint have nothing to compare a trickle with.
    for node in (0..trial.cluster.plan().servers).map(Node::Store) {
        trial.cluster.wait_healthy()?;
        trial.cluster.restart(node)?;
        await_status(&trial, "a restart", |status| traffic(&trial, status, node, "writes") == 0)?;
    }
    trial.cluster.wait_healthy()?;

    let (length, stop) = (job.bytes(), AtomicBool::new(false));
    thread::scope(|scope| {
        let reader = scope.spawn(|| trickle(job.leader(), length, &stop));
        let rebuilt = trial.wipe(others[0]).and_then(|()| await_rebuilt(&trial, others[0]));
        stop.store(true, Ordering::Relaxed);
        reader.join().expect("the reader panicked").and(rebuilt)
    })?;
    ensure!(total(&trial, "healed_bytes")? > 0, "nothing was rebuilt");
    trial.conclude().map(drop)
}

#[test]
fn a_rebuild_gives_way_to_a_checkpoint_as_root() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[HASTY]), LINKS)?;
    let (_, others) = voters_and_others(&trial)?;
    throttle_all(&trial, 100)?;
    let (mut job, mut small_job) = (Job::new(&mut trial, 384)?, Job::new(&mut trial, 8)?);
    job.checkpoint("previous")?;
    trial.cluster.wait_healthy()?;

    let before = checkpoint_beside_rebuild(&trial, others[0], &mut job, &mut small_job)?;
    let beside = total(&trial, "healed_bytes")? - before;
    throttle_all(&trial, 10_000)?;
    await_rebuilt(&trial, others[0])?;
    let afterwards = total(&trial, "healed_bytes")? - before - beside;
    println!("{} MiB were rebuilt beside the checkpoint, and {} afterwards", beside / MIB, afterwards / MIB);
    ensure!(beside < afterwards / 4, "{beside} bytes were rebuilt beside it, and {afterwards} afterwards");
    trial.conclude().map(drop)
}

#[test]
fn checkpoints_with_no_lull_between_them_still_give_their_space_back_as_root() -> Result<()> {
    const WRITTEN: u64 = 20;
    let mut trial = Trial::idle(binary(), plan(&[]), LINKS)?;
    voters_and_others(&trial)?;
    throttle_all(&trial, 50)?;
    let mut job = Job::new(&mut trial, 48)?;
    (0..WRITTEN as usize).try_for_each(|number| job.rotate(number))?;
    let held = stored(&trial) / (job.bytes() * 3 / 2);
    println!("the disks hold {held} checkpoints");
    ensure!(held <= WRITTEN / 2, "the disks hold {held} of {WRITTEN} checkpoints");
    throttle_all(&trial, 10_000)?;
    trial.conclude().map(drop)
}
