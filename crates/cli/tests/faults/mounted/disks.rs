//! Disks rot, fill up and fail.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use checker::Outcome;
use harness::{Node, Plan, wait_until};
use soak::{Hardware, Trial};

use crate::scene::*;

const NO_SPACE: &str = "os error 28)";

fn scrubbed_often() -> Plan {
    Plan { store_flags: vec!["--scrub-rest=1s".into()], ..plan(&[PATIENT]) }
}

/// A storage server's files whose names contain `part`.
fn files(trial: &Trial, node: Node, part: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(trial.cluster.home(node).join("records"))?.flatten();
    Ok(entries
        .filter(|entry| entry.file_name().to_string_lossy().contains(part))
        .map(|it| it.path())
        .collect())
}

/// Flips a bit at each offset that `choose` picks from a file's bytes, and counts them.
fn rot(paths: &[PathBuf], choose: impl Fn(&[u8]) -> Vec<usize>) -> Result<u64> {
    let mut flipped = 0;
    for path in paths {
        let (bytes, file) = (fs::read(path)?, File::options().write(true).open(path)?);
        for offset in choose(&bytes) {
            file.write_all_at(&[bytes[offset] ^ 4], offset as u64)?;
            flipped += 1;
        }
        file.sync_all()?;
    }
    ensure!(flipped > 0, "found nothing to rot in {paths:?}");
    Ok(flipped)
}

/// The load's bytes all have their top bit set. These are too far apart to share a fragment.
fn in_fragments(bytes: &[u8]) -> Vec<usize> {
    let is_data =
        |&offset: &usize| bytes[offset..].iter().take(64).filter(|&&byte| byte >= 0x80).count() == 64;
    (0..bytes.len()).step_by(MIB as usize / 2).filter(is_data).collect()
}

/// A batch of the log begins a block with its header, and its records' headers end it, before the padding.
fn in_headers(bytes: &[u8]) -> Vec<usize> {
    let blocks = bytes.chunks_exact(4096).enumerate().filter(|(_, block)| block.ends_with(&[0; 64]));
    let last_of =
        |(index, block): (usize, &[u8])| Some(index * 4096 + block.iter().rposition(|&byte| byte != 0)?);
    blocks.filter_map(last_of).chain((!bytes.is_empty()).then_some(8)).collect()
}

fn in_every_page(bytes: &[u8]) -> Vec<usize> {
    (5000..bytes.len()).step_by(4096).collect()
}

#[test]
fn reads_go_around_rotten_fragments() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[PATIENT]), PLAIN)?;
    let (voters, _) = voters_and_others(&trial)?;
    let mut job = Job::new(&mut trial, 64)?;
    job.checkpoint("checkpoint")?;
    trial.cluster.wait_healthy()?;
    for node in [voters[0], voters[1]] {
        rot(&files(&trial, node, ".log")?, in_fragments)?;
    }
    trial.start_load()?;
    job.leader().read_whole("checkpoint")?;
    trial.conclude().map(drop)
}

#[test]
fn the_scrubber_mends_rotten_fragments_that_nobody_reads() -> Result<()> {
    let mut trial = Trial::idle(binary(), scrubbed_often(), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 64)?.checkpoint("checkpoint")?;
    trial.cluster.wait_healthy()?;
    let flipped = rot(&files(&trial, voters[0], ".log")?, in_fragments)?;
    trial.start_load()?;
    await_status(&trial, &format!("the scrubber to find {flipped} fragments"), |status| {
        traffic(&trial, status, voters[0], "rotten") >= flipped
    })?;
    verify_without(&mut trial, [others[0], others[1]])
}

/// Rots a server's files once while it is down, and once under its feet.
fn survive_rot(part: &str, choose: fn(&[u8]) -> Vec<usize>) -> Result<()> {
    let mut trial = Trial::start(binary(), scrubbed_often(), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 32)?.checkpoint("checkpoint")?;
    trial.await_recovery()?;
    trial.cluster.kill(voters[0])?;
    rot(&files(&trial, voters[0], part)?, choose)?;
    trial.cluster.start(voters[0])?;
    trial.await_progress()?;
    trial.await_recovery()?;

    trial.cluster.pause(others[0])?;
    rot(&files(&trial, others[0], part)?, choose)?;
    trial.cluster.resume(others[0]);
    trial.await_progress()?;
    trial.conclude()?;
    wait_until("fsck to find nothing wrong", || Ok(trial.cluster.run(&["fsck"]).is_ok()))?;
    verify_without(&mut trial, [others[1], voters[4]])
}

#[test]
fn a_server_with_rotten_headers_is_mended() -> Result<()> {
    survive_rot(".log", in_headers)
}

#[test]
fn a_server_with_a_rotten_index_is_mended() -> Result<()> {
    survive_rot("index", in_every_page)
}

#[test]
fn data_moves_away_from_a_disk_that_fails_its_writes_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[HASTY]), DISKS)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 32)?.checkpoint("checkpoint")?;
    trial.disk(voters[0]).fail()?;
    await_rebuilt(&trial, voters[0])?;
    // It may have stopped by itself, which here is right.
    trial.cluster.kill(voters[0])?;
    trial.conclude()?;
    verify_without(&mut trial, [others[0], others[1]])
}

fn only_lacked_space(trial: &Trial) -> Result<()> {
    let history = trial.history()?;
    let other = history
        .failures()
        .find(|event| matches!(&event.outcome, Outcome::Failed(why) if !why.contains(NO_SPACE)));
    other.map_or(Ok(()), |event| anyhow::bail!("an error other than ENOSPC: {event}"))
}

#[test]
fn a_disk_that_someone_else_fills_corrupts_nothing_as_root() -> Result<()> {
    let hardware = Hardware { disks: Some(512 * MIB), ..PLAIN };
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), hardware)?;
    let (voters, others) = voters_and_others(&trial)?;
    trial.excusing_errors(|trial| {
        trial.disk(voters[0]).fill()?;
        let _may_lack_space = Job::new(trial, 128)?.checkpoint("checkpoint");
        trial.await_progress()?;
        trial.disk(voters[0]).unclutter()?;
        trial.await_recovery()
    })?;
    trial.conclude()?;
    only_lacked_space(&trial)?;
    verify_without(&mut trial, [others[0], others[1]])
}

#[test]
fn a_full_cluster_gives_enospc_and_deleting_frees_space_as_root() -> Result<()> {
    let hardware = Hardware { disks: Some(256 * MIB), ..PLAIN };
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), hardware)?;
    let mut job = Job::new(&mut trial, 128)?;
    job.checkpoint("kept")?;
    trial.excusing_errors(|trial| {
        let refusal = Job::new(trial, 2048)?.checkpoint("too-large").expect_err("2 GiB cannot fit");
        ensure!(refusal.to_string().contains(NO_SPACE), "{refusal}");
        trial.await_progress()?;
        succeeded(job.leader().unlink("too-large")?)?;
        wait_until("space to come back", || Ok(job.checkpoint("next").is_ok()))?;
        trial.await_recovery()
    })?;
    job.checkpoint("last")?;
    trial.conclude()?;
    only_lacked_space(&trial)
}

/// The last write reaches only the k servers with room. After a restart it can no longer be shown to be absent.
#[test]
fn a_file_whose_last_write_met_full_disks_can_be_truncated_after_a_restart_as_root() -> Result<()> {
    let hardware = Hardware { disks: Some(160 * MIB), ..PLAIN };
    let trial = Trial::idle(binary(), Plan { servers: 6, ..plan(&[PATIENT]) }, hardware)?;
    let fuller = [Node::Store(0), Node::Store(1)];
    for node in fuller {
        let mut filler = File::create(trial.cluster.home(node).join("filler"))?;
        std::io::copy(&mut std::io::Read::take(std::io::repeat(1), 70 * MIB), &mut filler)?;
        filler.sync_all()?;
    }
    let (path, block) = (trial.dir(0).join("large"), vec![7; MIB as usize]);
    let file = File::create(&path)?;
    let refusal = (0..1024).find_map(|nth| file.write_all_at(&block, nth * MIB).err());
    ensure!(refusal.is_some_and(|error| error.to_string().contains(NO_SPACE)), "1 GiB cannot fit");
    trial.cluster.kill(fuller[0])?;
    trial.cluster.start(fuller[0])?;

    ensure!(fs::metadata(trial.dir(1).join("large"))?.len() > 0);
    File::options().write(true).open(trial.dir(1).join("large"))?.set_len(0)?;
    Ok(wait_until("space to come back", || Ok(file.write_all_at(&block, 0).is_ok()))?)
}
