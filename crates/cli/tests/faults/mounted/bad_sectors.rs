//! Sectors that give EIO, in the fragments of one record at 8+2.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harness::{Node, Plan};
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
        trial.cluster.wait_healthy()?;
        Ok(Self { trial, drives, path })
    }

    /// Spoils a sector in one block of one data column, and returns the server that has it.
    fn spoil(&self, column: usize, block: usize) -> Result<Node> {
        let wanted = &contents()[column * FILE_BYTES / 8 + block * BLOCK + BLOCK / 2..][..64];
        for node in (0..10).map(Node::Store) {
            for entry in fs::read_dir(self.trial.cluster.home(node).join("records"))? {
                let path = entry?.path();
                if let Some(offset) = fs::read(&path)?.windows(64).position(|bytes| bytes == wanted) {
                    self.drives.spoil_sector(&path, offset)?;
                    return Ok(node);
                }
            }
        }
        None.context("no server has that block")
    }

    fn spoil_four_different_blocks(&self) -> Result<Vec<Node>> {
        (0..4).map(|column| self.spoil(column, column * 4)).collect()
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
    let victims = (0..3).map(|column| scene.spoil(column, 0)).collect::<Result<Vec<_>>>()?;
    await_status(&scene.trial, "three damaged fragments", |status| {
        let is_damaged = |&node: &Node| server(&scene.trial, status, node)["damaged_fragments"] == 1;
        status["health"] == "degraded" && victims.iter().all(is_damaged)
    })?;
    let mut rest = vec![0; FILE_BYTES / 8 - 2 * BLOCK];
    fs::File::open(&scene.path)?.read_exact_at(&mut rest, 2 * BLOCK as u64)?;
    ensure!(rest == contents()[2 * BLOCK..FILE_BYTES / 8], "the rest of the fragment has changed");
    Ok(())
}
