//! A server is stopped, slow, cut off or restarted. Writers and readers go on, and it is healed afterwards.

use anyhow::Result;
use harness::Node;
use soak::{Hardware, Partition, Trial};

use crate::scene::*;

/// The victim is a voter, which is the harder case. It is never replaced, so the work must go around it.
fn straggle(
    hardware: Hardware,
    begin: impl FnOnce(&Trial, Node) -> Result<()>,
    end: impl FnOnce(&Trial, Node) -> Result<()>,
) -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), hardware)?;
    let (voters, others) = voters_and_others(&trial)?;
    begin(&trial, voters[0])?;
    Job::new(&mut trial, 16)?.checkpoint("missed")?;
    trial.await_progress()?;
    end(&trial, voters[0])?;
    trial.conclude()?;
    verify_without(&mut trial, [others[0], others[1]])
}

fn cut_off(cut: Partition) -> Result<()> {
    straggle(LINKS, |trial, node| trial.wiring().cut(node, cut), |trial, _| trial.wiring().mend())
}

#[test]
fn work_goes_on_past_a_stopped_server() -> Result<()> {
    let resume = |trial: &Trial, node| {
        trial.cluster.resume(node);
        Ok(())
    };
    straggle(PLAIN, |trial, node| Ok(trial.cluster.pause(node)?), resume)
}

#[test]
fn work_goes_on_past_a_server_that_is_killed_and_restarted() -> Result<()> {
    straggle(PLAIN, |trial, node| Ok(trial.cluster.kill(node)?), |trial, node| Ok(trial.cluster.start(node)?))
}

#[test]
fn work_goes_on_past_a_server_that_is_ten_times_slower_as_root() -> Result<()> {
    let slow_down = |trial: &Trial, victim| {
        let throttle = |node| trial.wiring().throttle(node, if node == victim { 10 } else { 100 });
        trial.cluster.plan().daemons().try_for_each(throttle)
    };
    straggle(LINKS, slow_down, |trial, _| throttle_all(trial, 10_000))
}

#[test]
fn work_goes_on_past_a_server_that_is_cut_off_both_ways_as_root() -> Result<()> {
    cut_off(Partition::Both)
}

#[test]
fn work_goes_on_past_a_server_that_hears_nothing_as_root() -> Result<()> {
    cut_off(Partition::Deaf)
}

#[test]
fn work_goes_on_past_a_server_that_is_not_heard_as_root() -> Result<()> {
    cut_off(Partition::Mute)
}

#[test]
fn work_goes_on_past_a_server_that_nobody_can_call_as_root() -> Result<()> {
    cut_off(Partition::NoCallsIn)
}

#[test]
fn work_goes_on_past_a_server_that_can_call_nobody_as_root() -> Result<()> {
    cut_off(Partition::NoCallsOut)
}

#[test]
fn work_goes_on_past_a_server_that_only_the_mounts_cannot_reach_as_root() -> Result<()> {
    cut_off(Partition::FromMounts)
}

#[test]
fn open_files_need_no_metadata_service_even_with_a_server_down() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[PATIENT]), PLAIN)?;
    let (voters, _) = voters_and_others(&trial)?;
    let (mut writer, mut reader) = (trial.recorder(0)?, trial.recorder(1)?);
    let (written, read) = (writer.create("file", true)?.unwrap(), reader.open("file")?.unwrap());
    let mut work = |start: u64| {
        (start..start + 40).try_for_each(|step| {
            succeeded(writer.write(&written, step * (MIB + 1), MIB)?)?;
            succeeded(writer.sync(&written)?)?;
            reader.read(&read, step * (MIB + 1), 2 * MIB).map(drop)
        })
    };
    let requests = |trial: &Trial| -> Result<_> {
        let mut counts = trial.cluster.status()?["requests"].as_object().cloned().unwrap();
        counts.retain(|kind, _| !["Heartbeat", "RenewLease", "GetStatus"].contains(&kind.as_str()));
        Ok(counts)
    };

    // The recorders have opened their directory. The last request that follows from that is each mount's close of the
    // file that stands for directories in locks, ten seconds later.
    harness::wait_until("the lock file to be closed", || {
        let status = trial.cluster.status()?;
        let count = |kind| status["requests"][kind].as_u64().unwrap_or(0);
        Ok(count("CloseAndReport") >= count("OpenLockFile").min(2))
    })?;
    let before = requests(&trial)?;
    work(0)?;
    trial.cluster.kill(voters[0])?;
    work(40)?;
    let mut degraded = requests(&trial)?;
    assert!(
        degraded.remove("RaiseFloors").and_then(|it| it.as_u64()) <= Some(40),
        "one at most for each fsync"
    );
    assert_eq!(degraded, before);

    trial.cluster.kill(META)?;
    work(80)?;
    trial.judge().map(drop)
}
