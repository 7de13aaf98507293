//! Months of checkpoints, in small: space comes back, and memory and restarts do not grow with the data.
//!
//! Times are printed (`--nocapture`), never asserted.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use harness::{Node, Plan, wait_until};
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

    a_restart_reads_little(&trial, others[0])
}

fn a_restart_reads_little(trial: &Trial, node: Node) -> Result<()> {
    let start = Instant::now();
    trial.cluster.restart(node)?;
    await_status(trial, "the restarted server to catch up", |status| {
        status["health"] == "ok" && traffic(trial, status, node, "writes") == 0
    })?;
    let [by_calls, from_disk] = bytes_read(trial, node)?;
    let (read, held) = (by_calls + from_disk, disk_use(&trial.cluster.home(node)));
    println!("caught up in {:.1?}, having read {} of its {} MiB", start.elapsed(), read / MIB, held / MIB);
    ensure!(read < held / 4, "a restart read {read} of {held} bytes");
    Ok(())
}

/// Records of 64 bytes, too far apart to be worth compacting. They go unrecorded, being too many to judge.
fn scatter(path: &Path, records: u64) -> io::Result<()> {
    let file = File::create(path)?;
    (0..records).try_for_each(|record| file.write_all_at(&[1; 64], record * 4096))
}

/// Each server has as many records as 128 GiB of checkpoints would give it: three in four of those written.
#[test]
#[ignore = "takes minutes, 8 GB of disk, and --release"]
fn memory_stays_bounded_while_a_million_records_are_written_and_deleted() -> Result<()> {
    const FILES: u64 = 64;
    let narrowest = Plan { servers: 4, code: None, store_flags: vec!["--scrub-rest=5s".into()], ..plan(&[]) };
    let mut trial = Trial::idle(binary(), narrowest, PLAIN)?;
    let mount = trial.cluster.home(Node::Mount(0));
    let paths: Vec<_> = (0..FILES).map(|file| mount.join(format!("scattered-{file}"))).collect();
    thread::scope(|scope| {
        let writers: Vec<_> =
            paths.iter().map(|path| scope.spawn(|| scatter(path, (1 << 20) * 4 / 3 / FILES))).collect();
        writers.into_iter().try_for_each(|writer| writer.join().expect("a writer panicked"))
    })?;
    memory_stayed_in_bounds(&trial)?;
    a_restart_reads_little(&trial, Node::Store(0))?;

    let full = stored(&trial);
    paths.iter().try_for_each(fs::remove_file)?;
    trial.start_load()?;
    // In two stages, each with the harness's patience.
    for left in [full * 3 / 4, full / 4] {
        wait_until("space to come back", || Ok(stored(&trial) < left))?;
    }
    memory_stayed_in_bounds(&trial)?;
    trial.conclude().map(drop)
}
