//! Servers die in a run of small writes, when their logs are written ahead of the last batch.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use anyhow::{Context, Result, ensure};
use harness::{Node, wait_until};
use soak::{Recorder, Trial};

use crate::scene::*;

const SECTOR: u64 = 512;
const BLOCK: u64 = 4096;

/// The last segment of a server's log that has anything in it.
struct Tail {
    file: File,
    receipts: PathBuf,
    /// Where the first copy of the last batch ends. Its second copy, its parity and an end marker may follow.
    batch_end: u64,
    /// Only padding follows this.
    end: u64,
}

impl Tail {
    fn of(trial: &Trial, node: Node) -> Result<Tail> {
        let dir = trial.cluster.home(node).join("records");
        let entries = fs::read_dir(&dir)?.flatten();
        let is_segment = |path: &PathBuf| path.extension().is_some_and(|it| it == "log");
        let filled = entries.filter(|entry| entry.metadata().is_ok_and(|it| it.len() > 0));
        let path = filled.map(|entry| entry.path()).filter(is_segment).max().context("no log")?;
        let (log, format) = (fs::read(&path)?, fs::read(dir.join("format"))?);
        let end_before =
            |at: usize| log[..at].iter().rposition(|&byte| byte != 0).map_or(0, |at| at as u64 + 1);
        // A header begins with the engine's identity, a segment and its batch's offset. The second copy begins a block.
        let is_second_copy = |&at: &usize| {
            log[at..].starts_with(&format[12..20]) && !log[at + 12..].starts_with(&(at as u64).to_be_bytes())
        };
        let copy = (0..log.len()).step_by(BLOCK as usize).rfind(is_second_copy).context("no batch")?;
        // A sector of padding has only a stamp, in its last 8 bytes.
        let is_used = |sector: &[u8]| sector.iter().rev().skip(8).any(|&byte| byte != 0);
        let file = File::options().write(true).open(path)?;
        Ok(Tail {
            file,
            receipts: dir.join("receipts"),
            batch_end: end_before(copy),
            end: (log.chunks(SECTOR as usize).rposition(is_used).unwrap_or(0) as u64 + 1) * SECTOR,
        })
    }

    fn is_written_ahead(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.len() > self.end + 2 * BLOCK)
    }

    /// As if a sector of one more batch had reached the disk, but not its header.
    fn add_a_stray_sector(&self) -> Result<()> {
        Ok(self.file.write_all_at(&[0xA5; SECTOR as usize], self.end.next_multiple_of(BLOCK) + BLOCK)?)
    }

    /// As if the end of the last batch had not, nor the length that it added, nor any receipt. Each half of that file has the
    /// engine's identity, and then the number of a batch.
    fn tear(&self) -> Result<()> {
        let receipts = fs::read(&self.receipts)?;
        let older = receipts.chunks(2 * BLOCK as usize).min().context("no receipt")?;
        fs::write(&self.receipts, older.repeat(2))?;
        Ok(self.file.set_len(self.batch_end - 16)?)
    }
}

/// Grows a file by small writes, until one fails.
fn scribble(writer: &mut Recorder, name: &str, count: &AtomicU64) -> Result<()> {
    let file = writer.create(name, true)?.context("cannot create")?;
    for offset in (0..).step_by(301) {
        if succeeded(writer.write(&file, offset, 301)?).is_err() {
            break;
        }
        count.fetch_add(1, SeqCst);
    }
    Ok(())
}

/// Kills every node at once, in the middle of a write on each mount.
fn crash_in_small_writes(trial: &mut Trial, round: usize) -> Result<()> {
    let (writers, count) = ([trial.recorder(0)?, trial.recorder(1)?], &AtomicU64::new(0));
    thread::scope(|scope| {
        let start = |(mut writer, index)| {
            scope.spawn(move || scribble(&mut writer, &format!("{round}-{index}"), count))
        };
        let writers = Vec::from_iter(writers.into_iter().zip(0..).map(start));
        let under_way = wait_until("a run of small writes", || Ok(count.load(SeqCst) > 200));
        trial.cluster.kill_all(trial.cluster.plan().nodes())?;
        writers.into_iter().try_for_each(|writer| writer.join().expect("a writer panicked"))?;
        Ok(under_way?)
    })
}

/// Only one server a round loses a batch that it may have acknowledged. None may take its tail for corruption.
#[test]
fn small_writes_survive_power_cuts_that_tear_every_log_as_root() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[PATIENT]), DISKS)?;
    voters_and_others(&trial)?;
    let plan = trial.cluster.plan().clone();
    let servers = Vec::from_iter((0..plan.servers).map(Node::Store));
    for round in 0..4 {
        trial.excusing_errors(|trial| crash_in_small_writes(trial, round))?;
        if round % 2 == 1 {
            trial.cut_power(&Vec::from_iter(plan.daemons()))?;
        }
        let tails = servers.iter().map(|&node| Tail::of(&trial, node)).collect::<Result<Vec<_>>>()?;
        ensure!(tails.iter().any(Tail::is_written_ahead), "no log was written ahead");
        for (index, tail) in tails.into_iter().enumerate() {
            if index == round { tail.tear() } else { tail.add_a_stray_sector() }?;
        }
        plan.nodes().try_for_each(|node| trial.cluster.start(node))?;
        trial.verify()?;
        trial.cluster.wait_healthy()?;
    }
    for node in servers {
        let log = trial.cluster.log(node);
        ensure!(!log.contains("is corrupt") && !log.contains("both copies of the batch"), "{node}: {log}");
    }
    verify_without(&mut trial, [Node::Store(5), Node::Store(6)])
}
