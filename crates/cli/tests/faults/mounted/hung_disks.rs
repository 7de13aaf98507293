//! Disks stop answering, and later return.

use anyhow::{Context, Result};
use harness::{Node, wait_until};
use soak::Trial;

use crate::bad_drive::BadDrives;
use crate::scene::*;

fn await_logged_hang(trial: &Trial, node: Node) -> Result<()> {
    Ok(wait_until(&format!("{node} to log the hang"), || {
        Ok(trial.cluster.log(node).contains("the disk hangs"))
    })?)
}

fn await_named_and_replaced(trial: &Trial, node: Node) -> Result<()> {
    await_status(trial, "the hung disk to be named", |status| {
        has_finding(trial, status, node, "a disk that hangs")
    })?;
    await_logged_hang(trial, node)?;
    await_rebuilt(trial, node)
}

fn await_return(trial: &Trial, node: Node) -> Result<()> {
    await_status(trial, "the server to be up again", |status| server(trial, status, node)["state"] == "up")
}

#[test]
fn a_busy_voter_whose_file_system_freezes_is_named_and_replaced_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[HASTY]), DISKS)?;
    let (voters, _) = voters_and_others(&trial)?;
    let frozen = trial.disk(voters[0]).freeze()?;
    await_named_and_replaced(&trial, voters[0])?;
    trial.await_progress()?;
    drop(frozen);
    await_return(&trial, voters[0])?;
    trial.conclude().map(drop)
}

#[test]
fn an_idle_server_whose_reads_hang_is_named_and_replaced() -> Result<()> {
    let drives = BadDrives::new()?;
    let mut trial = Trial::idle(&drives.binary(), plan(&[HASTY]), PLAIN)?;
    let (_, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 8)?.checkpoint("checkpoint")?;
    trial.cluster.wait_healthy()?;
    let pid = trial.cluster.pid(others[0]).context("it is not running")?;
    drives.set_reads_hung(pid, true)?;
    await_named_and_replaced(&trial, others[0])?;
    drives.set_reads_hung(pid, false)?;
    await_return(&trial, others[0])?;
    trial.verify().map(drop)
}

#[test]
fn an_idle_metadata_node_whose_file_system_freezes_gives_up_its_lead_and_its_vote_as_root() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[HASTY]), DISKS)?;
    voters_and_others(&trial)?;
    let frozen = trial.disk(META).freeze()?;
    await_logged_hang(&trial, META)?;
    await_status(&trial, "the metadata node to lose its vote", |status| !votes(&trial, status, META))?;
    trial.start_load()?;
    drop(frozen);
    trial.conclude().map(drop)
}

#[test]
fn nothing_is_lost_when_every_file_system_freezes_at_once_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[HASTY]), DISKS)?;
    let daemons: Vec<_> = trial.cluster.plan().daemons().collect();
    let frozen = daemons.iter().map(|&node| trial.disk(node).freeze()).collect::<Result<Vec<_>>>()?;
    daemons.iter().try_for_each(|&node| await_logged_hang(&trial, node))?;
    drop(frozen);
    trial.conclude().map(drop)
}
