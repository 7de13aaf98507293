//! A checkpoint is slowed in one way at a time, and `stripeline explain` must name that way.
//!
//! Each fault lasts far longer than the healthy checkpoint, so that a busy machine cannot hide it. Such a machine may add causes of
//! its own, so the tests ask that the cause is named, and not that it comes first.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use harness::{Cluster, Node, wait_until};
use serde_json::Value;
use soak::Trial;

use crate::bad_drive::BadDrives;
use crate::scene::*;

const CALL: usize = (1 << 20) + 13;
const CALLS: usize = 12;
/// How long a lock is held, or the metadata service is stopped. It is shorter than any lease.
const HOLD_UP: Duration = Duration::from_secs(3);

fn open(cluster: &Cluster, mount: usize, flags: i32) -> Result<File> {
    let path = cluster.mount_points()[mount].join("checkpoint");
    Ok(File::options().write(true).create(true).truncate(false).custom_flags(flags).open(path)?)
}

fn write_slab(file: &File, rank: usize, call: usize, calls: usize) -> Result<()> {
    let bytes = vec![7; call];
    (0..calls).try_for_each(|nth| file.write_all_at(&bytes, ((rank * calls + nth) * call) as u64))?;
    Ok(file.sync_all()?)
}

/// Opens the file on both mounts, and has a rank on each do its part.
fn checkpoint(cluster: &Cluster, flags: i32, rank: impl Fn(usize, &File) -> Result<()> + Sync) -> Result<()> {
    let (files, rank) = ([open(cluster, 0, flags)?, open(cluster, 1, flags)?], &rank);
    scope(|ranks| {
        let ranks = Vec::from_iter(
            files.into_iter().enumerate().map(|(nth, file)| ranks.spawn(move || rank(nth, &file))),
        );
        ranks.into_iter().try_for_each(|rank| rank.join().expect("a rank does not panic"))
    })
}

fn slab(rank: usize, file: &File) -> Result<()> {
    write_slab(file, rank, CALL, CALLS)
}

/// The file's newest checkpoint, once `count` of them are known and that one has so many nodes.
fn explained(cluster: &Cluster, count: usize, nodes: u64) -> Result<Value> {
    let mut newest = Value::Null;
    wait_until("the mounts' reports", || {
        let text = cluster.run(&["explain", "--no-wait", "--json", "/checkpoint"]).unwrap_or_default();
        let all = serde_json::from_str::<Value>(&text).unwrap_or_default();
        newest = all["checkpoints"][0].clone();
        Ok(all["checkpoints"].as_array().map(Vec::len) == Some(count) && newest["node_count"] == nodes)
    })?;
    Ok(newest)
}

fn finding<'a>(checkpoint: &'a Value, cause: &str) -> Result<&'a Value> {
    let mut findings = checkpoint["findings"].as_array().into_iter().flatten();
    findings.find(|it| it["cause"] == cause).with_context(|| format!("no {cause} in {checkpoint:#}"))
}

fn assert_last_is(cluster: &Cluster, checkpoint: &Value, mount: usize) -> Result<()> {
    let (mounts, place) = (cluster.run(&["client", "list"])?, cluster.mount_points()[mount].canonicalize()?);
    let id = checkpoint["nodes"][1]["mount"].as_str().context("no last node")?;
    let row = mounts.lines().find(|row| row.contains(id)).context("it is not listed")?;
    assert!(row.contains(&*place.to_string_lossy()), "{row} in {checkpoint:#}");
    Ok(())
}

#[test]
fn a_starved_mount_is_named_and_a_new_leader_still_knows_of_it() -> Result<()> {
    let trial = Trial::writing_behind(binary(), plan(&[PATIENT]), PLAIN)?;
    let cluster = &trial.cluster;
    checkpoint(cluster, 0, |rank, file| {
        let bytes = vec![7; CALL];
        for nth in 0..CALLS {
            file.write_all_at(&bytes, ((rank * CALLS + nth) * CALL) as u64)?;
            if rank == 1 {
                cluster.pause(Node::Mount(1))?;
                sleep(HOLD_UP / 8);
                cluster.resume(Node::Mount(1));
            }
        }
        Ok(())
    })?;
    let before = explained(cluster, 1, 2)?;
    finding(&before, "starved_client")?;
    assert_last_is(cluster, &before, 1)?;
    assert_eq!(before["bytes"], 2 * CALLS * CALL);

    let leader = cluster.status()?["leader"].clone();
    cluster
        .kill(cluster.plan().daemons().find(|&node| leader == cluster.address(node)).context("no leader")?)?;
    assert_eq!(explained(cluster, 1, 2)?["nodes"], before["nodes"]);
    Ok(())
}

#[test]
fn a_slow_disk_is_named() -> Result<()> {
    let drives = BadDrives::new()?;
    let trial = Trial::writing_behind(&drives.binary(), plan(&[PATIENT]), PLAIN)?;
    let victim = voters_and_others(&trial)?.1[0];
    drives.slow_syncs(trial.cluster.pid(victim).context("it is not running")?)?;
    // Writes go around the slow disk, so they must go on until it has surely answered some of them.
    let began = Instant::now();
    let rounds = |rank: usize, file: &File| {
        let mut rounds = (0..).take_while(|_| began.elapsed() < 4 * HOLD_UP);
        rounds.try_for_each(|round| write_slab(file, 2 * round + rank, CALL / 8, 1))
    };
    checkpoint(&trial.cluster, 0, rounds)?;
    assert_eq!(
        finding(&explained(&trial.cluster, 1, 2)?, "slow_disk")?["server"],
        trial.cluster.address(victim)
    );
    Ok(())
}

#[test]
fn a_slow_link_is_named_at_a_server_and_at_a_client_as_root() -> Result<()> {
    let trial = Trial::writing_behind(binary(), plan(&[PATIENT]), LINKS)?;
    let (cluster, victim) = (&trial.cluster, voters_and_others(&trial)?.1[0]);
    trial.wiring().throttle(Node::Mount(1), 20)?;
    checkpoint(cluster, 0, slab)?;
    let at_client = explained(cluster, 1, 2)?;
    assert_eq!(finding(&at_client, "slow_link")?["server"], Value::Null);
    assert_last_is(cluster, &at_client, 1)?;

    trial.wiring().throttle(Node::Mount(1), 10_000)?;
    trial.wiring().throttle(victim, 4)?;
    fs::remove_file(cluster.mount_points()[0].join("checkpoint"))?;
    checkpoint(cluster, 0, |rank, file| write_slab(file, rank, CALL, 4 * CALLS))?;
    assert_eq!(finding(&explained(cluster, 1, 2)?, "slow_link")?["server"], cluster.address(victim));
    Ok(())
}

#[test]
fn tiny_calls_are_named() -> Result<()> {
    let trial = Trial::writing_behind(binary(), plan(&[PATIENT]), PLAIN)?;
    checkpoint(&trial.cluster, libc::O_DSYNC, |rank, file| write_slab(file, rank, 480, 500))?;
    let explained = explained(&trial.cluster, 1, 2)?;
    let evidence = &finding(&explained, "tiny_calls")?["evidence"];
    assert!(evidence.as_str().is_some_and(|text| text.contains("500 writes of 480 B")), "{evidence}");
    Ok(())
}

#[test]
fn a_wait_for_a_lock_is_named() -> Result<()> {
    let trial = Trial::writing_behind(binary(), plan(&[PATIENT]), PLAIN)?;
    let is_locked = AtomicBool::new(false);
    checkpoint(&trial.cluster, 0, |rank, file| {
        wait_until("the first lock", || Ok(rank == 0 || is_locked.load(SeqCst)))?;
        file.lock()?;
        is_locked.store(true, SeqCst);
        write_slab(file, rank, CALL, 1)?;
        sleep(if rank == 0 { HOLD_UP } else { Duration::ZERO });
        Ok(file.unlock()?)
    })?;
    let explained = explained(&trial.cluster, 1, 2)?;
    finding(&explained, "lock")?;
    assert_last_is(&trial.cluster, &explained, 1)
}

#[test]
fn an_open_that_waits_for_the_metadata_service_is_named() -> Result<()> {
    let trial = Trial::writing_behind(binary(), plan(&[PATIENT]), PLAIN)?;
    let (cluster, daemons) = (&trial.cluster, || trial.cluster.plan().daemons());
    daemons().try_for_each(|node| cluster.pause(node))?;
    scope(|threads| {
        threads.spawn(|| {
            sleep(HOLD_UP);
            daemons().for_each(|node| cluster.resume(node));
        });
        write_slab(&open(cluster, 0, 0)?, 0, CALL, 1)
    })?;
    finding(&explained(cluster, 1, 1)?, "slow_open").map(drop)
}

#[test]
fn synchronous_writes_are_counted_by_their_reason() -> Result<()> {
    let plan = harness::Plan { mount_flags: vec!["--ignore-syncfs".into()], ..plan(&[PATIENT]) };
    let trial = Trial::writing_behind(binary(), plan, PLAIN)?;
    let (cluster, all) = (&trial.cluster, (2 * CALLS * CALL) as u64);
    let synchronous = |count, reason: &str| {
        let explained = explained(cluster, count, 2)?;
        explained["synchronous_bytes"][reason].as_u64().with_context(|| format!("{explained:#}"))
    };
    checkpoint(cluster, libc::O_SYNC, slab)?;
    assert_eq!((synchronous(1, "sync_flag")?, synchronous(1, "overwrite")?), (all, 0));
    checkpoint(cluster, 0, slab)?;
    assert_eq!((synchronous(2, "sync_flag")?, synchronous(2, "overwrite")?), (0, all));
    let text = cluster.run(&["explain", "--no-wait", "/checkpoint"])?;
    assert!(
        text.contains("100% of the bytes were written synchronously, because the writes overwrote"),
        "{text}"
    );

    fs::remove_file(cluster.mount_points()[0].join("checkpoint"))?;
    checkpoint(cluster, 0, slab)?;
    assert!(
        synchronous(1, "stream_start")? + synchronous(1, "scattered")? < all,
        "no write counts as written behind"
    );
    Ok(())
}
