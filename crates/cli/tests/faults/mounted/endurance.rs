//! Months of checkpoints, in small: space comes back, and memory and restarts do not grow with the data.
//!
//! Times are printed (`--nocapture`), never asserted.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use harness::{Node, wait_until};
use soak::Trial;

use crate::scene::*;

const CHECKPOINTS: usize = 50;
const MEMORY_LIMIT: u64 = 256 * MIB;

/// Waits until the servers hold at most 1.15 times what `live` bytes take at 4+2, beyond what they did `empty`.
fn await_space(trial: &Trial, empty: u64, live: u64) -> Result<()> {
    let ratio = || stored(trial).saturating_sub(empty) as f64 / (live as f64 * 1.5);
    wait_until("space to come back", || Ok(ratio() <= 1.15))
        .with_context(|| format!("disk use is {:.2} times the need", ratio()))?;
    println!("disk use is {:.3} times the need, beyond {} MiB when empty", ratio(), empty / MIB);
    Ok(())
}

/// The memory of the largest node: `VmRSS` for now, `VmHWM` for its peak.
fn largest(trial: &Trial, key: &str) -> Result<(u64, Node)> {
    let sizes = trial
        .cluster
        .plan()
        .nodes()
        .map(|node| Ok((process_figure(trial, node, "status", key)? << 10, node)));
    sizes.collect::<Result<Vec<_>>>()?.into_iter().max().context("no nodes")
}

fn memory_stayed_in_bounds(trial: &Trial) -> Result<()> {
    let (peak, node) = largest(trial, "VmHWM")?;
    println!("the most memory was {} MiB, in {node}", peak / MIB);
    ensure!(peak < MEMORY_LIMIT, "{node} took {} MiB", peak / MIB);
    Ok(())
}

/// `next` writes one checkpoint, and leaves two.
fn fifty_checkpoints(next: fn(&mut Job, usize) -> Result<()>) -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[]), PLAIN)?;
    voters_and_others(&trial)?;
    let (empty, mut job) = (stored(&trial), Job::new(&mut trial, 48)?);
    let (mut times, mut memory, mut space) = (Vec::new(), Vec::new(), Vec::new());
    for number in 0..CHECKPOINTS {
        let start = Instant::now();
        next(&mut job, number)?;
        times.push(start.elapsed());
        memory.push(largest(&trial, "VmRSS")?.0 / MIB);
        space.push(stored(&trial) / MIB);
    }
    let by_tens: Vec<_> = times.chunks(10).map(|ten| ten.iter().sum::<Duration>() / 10).collect();
    println!("mean times by tens: {by_tens:.2?}\nMiB of memory: {memory:?}\nMiB on disk: {space:?}");

    let (early, late) = (
        memory[10..20].iter().max().context("no figures")?,
        memory[40..].iter().min().context("no figures")?,
    );
    ensure!(*late <= early + 16, "memory drifts upward: {memory:?}");
    memory_stayed_in_bounds(&trial)?;
    await_space(&trial, empty, 2 * job.bytes())?;
    trial.conclude().map(drop)
}

#[test]
fn checkpoints_rotated_by_rename_and_delete_leave_nothing_behind() -> Result<()> {
    fifty_checkpoints(Job::rotate)
}

#[test]
fn checkpoints_that_overwrite_two_files_in_turn_leave_nothing_behind() -> Result<()> {
    fifty_checkpoints(|job, number| job.checkpoint(&format!("checkpoint-{}", number % 2)))
}

#[test]
fn data_that_is_truncated_or_overwritten_askew_gives_its_space_back() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[]), PLAIN)?;
    voters_and_others(&trial)?;
    let (empty, mut job) = (stored(&trial), Job::new(&mut trial, 192)?);
    job.checkpoint("file")?;
    let file = job.leader().open("file")?.unwrap();
    succeeded(job.leader().truncate(&file, 64 * MIB)?)?;
    await_space(&trial, empty, 64 * MIB)?;
    for offset in (0..64 * MIB).step_by(MIB as usize) {
        succeeded(job.leader().write(&file, offset + 1000, MIB / 2)?)?;
    }
    await_space(&trial, empty, 64 * MIB)?;
    trial.conclude().map(drop)
}

#[test]
fn memory_stays_bounded_while_a_peer_is_stuck_and_a_restart_reads_little() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    trial.cluster.pause(voters[0])?;
    // Each mount sends more than it may hold, and owes the stuck server a fifth of that.
    Job::new(&mut trial, 768)?.checkpoint("checkpoint")?;
    trial.cluster.resume(voters[0]);
    trial.conclude()?;
    memory_stayed_in_bounds(&trial)?;

    let start = Instant::now();
    trial.cluster.restart(others[0])?;
    await_status(&trial, "the restarted server to catch up", |status| {
        status["health"] == "ok" && traffic(&trial, status, others[0], "writes") == 0
    })?;
    let [by_calls, from_disk] = bytes_read(&trial, others[0])?;
    let (read, held) = (by_calls + from_disk, disk_use(&trial.cluster.home(others[0])));
    println!("caught up in {:.1?}, having read {} of its {} MiB", start.elapsed(), read / MIB, held / MIB);
    ensure!(read < held / 4, "a restart read {read} of {held} bytes");
    Ok(())
}
