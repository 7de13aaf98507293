//! Sectors that give EIO, in the fragments of one record at 8+2.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use harness::{Node, Plan, wait_until};
use protocol::store::Lookup;
use protocol::{Group, Holding, Seats};
use serde_json::Value;
use soak::Trial;

use crate::bad_drive::BadDrives;
use crate::scene::*;

const FILE_BYTES: usize = 1 << 20;
const BLOCK: usize = 4096;

struct Scene {
    trial: Trial,
    drives: BadDrives,
    path: PathBuf,
}

/// Each word holds its own offset, so any block can be found on the disks.
fn contents() -> Vec<u8> {
    (0..FILE_BYTES as u64).step_by(8).flat_map(|offset| (offset | 0xabcd << 48).to_le_bytes()).collect()
}

/// Waits until every member of its group holds the file's record, and has marked it.
///
/// A write returns before its slowest member has the record, and `status` is healthy meanwhile. That member may have no
/// fragment yet, or only a staged one, which the scrubber does not read.
fn await_stored_everywhere(trial: &Trial) -> Result<()> {
    let is_stored_in = |Probe { runtime, servers, file, .. }: &Probe, group: &Group| {
        let (at, file, range, columns) = (group.at(), *file, 0..FILE_BYTES as u32, Seats::default());
        let lookup = Lookup { at, file, chunk: 0, range, columns, floor: None };
        group.members.iter().all(|member| {
            let reply =
                runtime.block_on(servers.ask_at(group, &member.address, lookup.clone(), Bytes::new()));
            reply.is_ok_and(|(found, _)| {
                matches!(&found.records[..], [only] if only.marked && only.holding == Holding::Fragment)
            })
        })
    };
    Ok(wait_until("every member to hold the record", || {
        let probe = Probe::new(trial, "file");
        Ok(probe.is_ok_and(|probe| probe.groups.iter().any(|group| is_stored_in(&probe, group))))
    })?)
}

impl Scene {
    /// Ten servers, and a file that is one record with a stripe unit on each of eight of them.
    fn new(scrub_rest: &str) -> Result<Self> {
        let drives = BadDrives::new()?;
        let store_flags = vec![format!("--scrub-rest={scrub_rest}")];
        let plan = Plan { code: Some("8+2".into()), servers: 10, mounts: 1, store_flags, ..plan(&[PATIENT]) };
        let trial = Trial::idle(&drives.binary(), plan, PLAIN)?;
        let path = trial.dir(0).join("file");
        trial.cluster.run(&["setstripe", &path.to_string_lossy(), "--unit=128KiB"])?;
        fs::write(&path, contents())?;
        await_stored_everywhere(&trial)?;
        trial.cluster.wait_healthy()?;
        Ok(Self { trial, drives, path })
    }

    /// The server that has one block of one data column, and each place on its disk that has the middle of that block. A
    /// fragment that was both staged and healed is there twice, until the spare copy's room is given back.
    fn find(&self, column: usize, block: usize) -> Result<(Node, Vec<(PathBuf, usize)>)> {
        let wanted = &contents()[column * FILE_BYTES / 8 + block * BLOCK + BLOCK / 2..][..64];
        for node in (0..10).map(Node::Store) {
            let mut places = Vec::new();
            for entry in fs::read_dir(self.trial.cluster.home(node).join("records"))? {
                let path = entry?.path();
                if path.extension().is_some_and(|extension| extension == "log") {
                    let log = fs::read(&path)?;
                    let copies = log.windows(64).enumerate().filter(|(_, bytes)| *bytes == wanted);
                    places.extend(copies.map(|(offset, _)| (path.clone(), offset)));
                }
            }
            if !places.is_empty() {
                return Ok((node, places));
            }
        }
        None.context("no server has that block")
    }

    /// Spoils a sector in the given block of each of the first data columns, and returns the servers that have them. All
    /// go bad at once, because a scrubber could otherwise heal one before the next is spoiled.
    fn spoil(&self, blocks: &[usize]) -> Result<Vec<Node>> {
        let found = blocks.iter().enumerate().map(|(column, &block)| self.find(column, block));
        let (victims, places): (Vec<_>, Vec<_>) = found.collect::<Result<_>>()?;
        self.drives.spoil_sectors(&places.concat())?;
        Ok(victims)
    }

    fn spoil_four_different_blocks(&self) -> Result<Vec<Node>> {
        self.spoil(&[0, 4, 8, 12])
    }

    fn await_healing(&self, victims: &[Node]) -> Result<()> {
        let trial = &self.trial;
        await_status(trial, "each bad sector to be found, named and healed", |status| {
            let is_mended = |&node: &Node| {
                ["unreadable", "healed"].iter().all(|counter| traffic(trial, status, node, counter) > 0)
                    && has_finding(trial, status, node, "(1 unreadable), and 0 await healing")
            };
            status["health"] == "ok" && victims.iter().all(is_mended)
        })?;
        let report: Value = serde_json::from_str(&trial.cluster.run(&["fsck", "--json"])?)?;
        ensure!(report["weakened_records"] == 0, "{report}");
        self.check()
    }

    fn check(&self) -> Result<()> {
        ensure!(fs::read(&self.path)? == contents(), "the file has changed");
        Ok(())
    }
}

#[test]
fn a_reader_gets_past_bad_sectors_on_four_servers_and_they_heal() -> Result<()> {
    let scene = Scene::new("1h")?;
    let victims = scene.spoil_four_different_blocks()?;
    scene.check()?;
    scene.await_healing(&victims)
}

#[test]
fn the_scrubber_has_bad_sectors_on_four_servers_healed() -> Result<()> {
    let scene = Scene::new("1s")?;
    scene.await_healing(&scene.spoil_four_different_blocks()?)
}

#[test]
fn fsck_calls_nothing_lost_for_bad_sectors_on_four_servers_and_they_heal() -> Result<()> {
    let scene = Scene::new("1h")?;
    let victims = scene.spoil_four_different_blocks()?;
    let report = scene.trial.cluster.run(&["fsck"])?;
    ensure!(report.contains("Nothing is lost"), "{report}");
    scene.await_healing(&victims)
}

#[test]
fn a_block_that_is_lost_costs_no_other_block_and_keeps_health_from_being_ok() -> Result<()> {
    use std::os::unix::fs::FileExt;
    let scene = Scene::new("1s")?;
    let victims = scene.spoil(&[0, 0, 0])?;
    await_status(&scene.trial, "three damaged fragments", |status| {
        let is_damaged = |&node: &Node| server(&scene.trial, status, node)["damaged_fragments"] == 1;
        status["health"] == "degraded" && victims.iter().all(is_damaged)
    })?;
    let mut rest = vec![0; FILE_BYTES / 8 - 2 * BLOCK];
    fs::File::open(&scene.path)?.read_exact_at(&mut rest, 2 * BLOCK as u64)?;
    ensure!(rest == contents()[2 * BLOCK..FILE_BYTES / 8], "the rest of the fragment has changed");
    Ok(())
}
