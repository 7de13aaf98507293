//! Damage and operators' slips that strike the directories of many servers and voters at once.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use harness::{Node, wait_until};
use soak::Trial;

use crate::scene::*;

const BLOCK: usize = 4096;

/// The directory of every node's records and of every voter.
fn engines(trial: &Trial) -> Vec<PathBuf> {
    let homes = trial.cluster.plan().daemons().map(|node| trial.cluster.home(node));
    let dirs = homes.flat_map(|home| [home.join("records"), home.join("voter")]);
    dirs.filter(|dir| dir.join("format").exists()).collect()
}

fn files_in(dir: &Path, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<PathBuf>> {
    let entries =
        fs::read_dir(dir)?.flatten().filter(|entry| is_wanted(&entry.file_name().to_string_lossy()));
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    Ok(paths)
}

fn last_segment(dir: &Path) -> Result<PathBuf> {
    files_in(dir, |name| name.starts_with('0'))?.pop().context("no log")
}

/// The offsets of the blocks that are not all zeros.
fn used_blocks(path: &Path) -> Result<Vec<usize>> {
    let bytes = fs::read(path)?;
    // The log's padding has a stamp in the last 8 bytes of each sector.
    let is_used =
        |&offset: &usize| (offset..bytes.len()).take(BLOCK).any(|at| bytes[at] != 0 && at % 512 < 504);
    Ok((0..bytes.len()).step_by(BLOCK).filter(is_used).collect())
}

fn spoil(path: &Path, offset: usize, byte: u8) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    Ok(file.write_all_at(&vec![byte; BLOCK.min(file.metadata()?.len() as usize - offset)], offset as u64)?)
}

/// A cluster with a checkpoint that is healed, and a load that is running.
fn loaded() -> Result<Trial> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    voters_and_others(&trial)?;
    Job::new(&mut trial, 32)?.checkpoint("checkpoint")?;
    trial.await_recovery()?;
    Ok(trial)
}

/// Kills every node under load, does the damage, and starts them all again.
fn crash_and(trial: &mut Trial, damage: impl FnOnce(&Trial) -> Result<()>) -> Result<()> {
    trial.await_progress()?;
    trial.kill_load()?;
    trial.cluster.kill_all(trial.cluster.plan().nodes())?;
    damage(trial)?;
    Ok(trial.cluster.plan().daemons().try_for_each(|node| trial.cluster.start(node))?)
}

/// Requires full health and every acknowledged byte, and starts the load again.
fn recover(trial: &mut Trial) -> Result<()> {
    trial.cluster.plan().nodes().try_for_each(|node| trial.cluster.start(node))?;
    trial.cluster.wait_healthy()?;
    trial.verify()?;
    trial.start_load()
}

fn ensure_nothing_was_set_aside(trial: &Trial) -> Result<()> {
    for dir in engines(trial) {
        let aside = files_in(&dir, |name| name.starts_with("damaged-"))?;
        ensure!(aside.is_empty(), "{aside:?}");
    }
    Ok(())
}

#[test]
fn a_crash_that_spoils_a_sector_on_every_server_and_voter_loses_nothing() -> Result<()> {
    let mut trial = loaded()?;
    // The file, and which of its used blocks, counting back from the last. No acknowledged fragment is in any of them.
    for (name, from_last, byte) in
        [("log", 0, 0), ("index", usize::MAX, 0), ("log", 0, 0xa5), ("rows", 1, 0xa5), ("format", 0, 0)]
    {
        crash_and(&mut trial, |trial| {
            engines(trial).iter().try_for_each(|dir| {
                let path = if name == "log" { last_segment(dir)? } else { dir.join(name) };
                let blocks = used_blocks(&path)?;
                let block = blocks.get(blocks.len().saturating_sub(1).saturating_sub(from_last));
                block.map_or(Ok(()), |&offset| spoil(&path, offset, byte))
            })
        })?;
        recover(&mut trial)?;
    }
    trial.conclude()?;
    ensure_nothing_was_set_aside(&trial)
}

#[test]
fn every_index_may_be_moved_behind_a_link_or_deleted_or_swapped() -> Result<()> {
    let mut trial = loaded()?;
    let elsewhere = |dir: &Path| dir.with_extension("index");
    crash_and(&mut trial, |trial| {
        engines(trial).iter().try_for_each(|dir| {
            fs::rename(dir.join("index"), elsewhere(dir))?;
            Ok(symlink(elsewhere(dir), dir.join("index"))?)
        })
    })?;
    recover(&mut trial)?;
    let rebuilds = |trial: &Trial| trial.cluster.log(Node::Store(0)).matches("rebuilt the index").count();
    ensure!(rebuilds(&trial) == 0, "an index behind a link was not used");

    crash_and(&mut trial, |trial| {
        engines(trial).iter().try_for_each(|dir| Ok(fs::remove_file(dir.join("index"))?))
    })?;
    recover(&mut trial)?;
    ensure!(rebuilds(&trial) > 0);

    // Every other one gets its own old copy, and the rest that of a neighbour.
    crash_and(&mut trial, |trial| {
        let dirs = engines(trial);
        (0..dirs.len())
            .try_for_each(|nth| Ok(fs::copy(elsewhere(&dirs[nth & !1]), dirs[nth].join("index")).map(drop)?))
    })?;
    recover(&mut trial)?;
    trial.conclude()?;
    ensure_nothing_was_set_aside(&trial)
}

#[test]
fn servers_that_miss_a_file_say_so_and_are_right_again_once_it_is_back() -> Result<()> {
    let mut trial = loaded()?;
    let records = |trial: &Trial, index| trial.cluster.home(Node::Store(index)).join("records");
    let away = |path: &Path| path.with_extension("away");
    let mut moved = Vec::new();
    crash_and(&mut trial, |trial| {
        moved = vec![last_segment(&records(trial, 0))?, last_segment(&records(trial, 1))?];
        moved.extend([2, 3].map(|index| records(trial, index).join("index")));
        moved.iter().try_for_each(|path| fs::rename(path, away(path)))?;
        Ok(moved[2..].iter().try_for_each(|path| symlink(path.with_extension("unmounted"), path))?)
    })?;
    let reasons = [
        ".log` is missing",
        ".log` is missing",
        "`index`: it is a symbolic link",
        "`index`: it is a symbolic link",
    ];
    await_status(&trial, "four servers to say what they miss", |status| {
        (0..).zip(reasons).all(|(index, reason)| has_finding(&trial, status, Node::Store(index), reason))
    })?;
    moved.iter().try_for_each(|path| fs::rename(away(path), path))?;
    recover(&mut trial)?;
    await_status(&trial, "the complaints to end", |status| {
        !status["findings"].to_string().contains("cannot use")
    })?;
    trial.conclude()?;
    ensure_nothing_was_set_aside(&trial)
}

#[test]
fn voters_that_miss_their_logs_wait_for_them_and_only_a_leader_has_one_set_aside() -> Result<()> {
    let mut trial = loaded()?;
    let (voters, _) = voters_and_others(&trial)?;
    let voter = |trial: &Trial, node| trial.cluster.home(node).join("voter");
    let mut moved = Vec::new();
    crash_and(&mut trial, |trial| {
        moved = voters[..4].iter().map(|&node| last_segment(&voter(trial, node))).collect::<Result<_>>()?;
        Ok(moved.iter().try_for_each(|path| fs::rename(path, path.with_extension("away")))?)
    })?;
    let has_tried_twice = |&node: &Node| trial.cluster.log(node).matches(".log` is missing").count() >= 2;
    wait_until("four voters to refuse their directories", || Ok(voters[..4].iter().all(has_tried_twice)))?;
    ensure_nothing_was_set_aside(&trial)?;
    moved.iter().try_for_each(|path| fs::rename(path.with_extension("away"), path))?;
    recover(&mut trial)?;

    trial.cluster.kill(META)?;
    let dir = voter(&trial, META);
    ["index", "rows"].iter().try_for_each(|name| fs::remove_file(dir.join(name)))?;
    let segment = last_segment(&dir)?;
    let bytes = fs::read(&segment)?;
    trial.cluster.start(META)?;
    voters_and_others(&trial)?;
    let kept = files_in(&dir, |name| name.starts_with("damaged-") && name.ends_with(".log"))?;
    ensure!(fs::read(kept.last().context("the log was not kept")?)? == bytes);
    trial.conclude().map(drop)
}

#[test]
fn a_server_that_has_lost_both_copies_of_a_batch_keeps_the_rest_and_is_healed() -> Result<()> {
    let mut trial = loaded()?;
    let (_, others) = voters_and_others(&trial)?;
    let dir = trial.cluster.home(others[0]).join("records");
    // A checkpoint may have just covered the batches that are struck, and then the damage is to no effect.
    wait_until("the server to meet the damage", || {
        let strike = || {
            trial.await_progress()?;
            trial.cluster.kill(others[0])?;
            let (path, identity) = (last_segment(&dir)?, fs::read(dir.join("format"))?[12..20].to_vec());
            let (bytes, mut copies) = (fs::read(&path)?, used_blocks(&path)?);
            copies.retain(|&offset| bytes[offset..].starts_with(&identity));
            copies.iter().rev().skip(1).take(4).try_for_each(|&offset| spoil(&path, offset, 0))?;
            trial.cluster.start(others[0])?;
            trial.await_recovery()?;
            anyhow::Ok(!files_in(&dir, |name| name.starts_with("damaged-"))?.is_empty())
        };
        Ok(strike().expect("the cluster rides it out"))
    })?;
    ensure!(trial.cluster.log(others[0]).contains("as a blank member"));
    trial.conclude()?;
    wait_until("fsck to find nothing wrong", || Ok(trial.cluster.run(&["fsck"]).is_ok()))
        .map_err(anyhow::Error::from)
}
