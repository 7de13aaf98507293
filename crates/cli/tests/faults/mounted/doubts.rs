//! Every node dies in the middle of a checkpoint, and one server stays away. It may know that a write had returned.
//! With 4+2 a write is left in doubt only if another server also comes back with an old disk.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::ops::Range;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use checker::Outcome;
use client::Servers;
use harness::{Node, Plan};
use protocol::store::{Measure, Refusal};
use protocol::{FileId, Group, Header, Holding};
use rustix::event::{PollFd, PollFlags, poll};
use serde_json::Value;
use soak::Trial;

use crate::scene::*;

/// Keeps a copy of a server's disk, once its peers have nothing more to tell it.
fn save_disk(trial: &Trial, node: Node) -> Result<()> {
    await_stalled(trial)?;
    trial.cluster.pause(node)?;
    trial.save_idle_disk(node)?;
    trial.cluster.resume(node);
    Ok(())
}

/// Asks servers for their unmarked records of the interrupted file, in the groups that have every troubled server.
struct Observer {
    probe: Probe,
    troubled: [String; 3],
}

impl Observer {
    fn new(trial: &Trial, troubled: [Node; 3]) -> Result<Self> {
        let mut probe = Probe::new(trial, "interrupted")?;
        let troubled = troubled.map(|node| trial.cluster.address(node));
        probe.groups.retain(|group| troubled.iter().all(|address| group.server_at(address).is_some()));
        Ok(Self { probe, troubled })
    }

    /// The most untroubled members that hold any one record. Each of these groups has three.
    fn most_holders(&mut self) -> usize {
        let (Probe { runtime, servers, file, groups }, mut held) = (&mut self.probe, Vec::new());
        for group in groups {
            for member in group.members.clone().iter().filter(|it| !self.troubled.contains(&it.address)) {
                held.extend(runtime.block_on(unmarked(servers, group, &member.address, *file)));
            }
        }
        held.iter().map(|header| held.iter().filter(|&other| other == header).count()).max().unwrap_or(0)
    }
}

/// The unmarked records that a member holds firmly beyond the file's end. It follows the group into later epochs.
async fn unmarked(servers: &Servers, group: &mut Group, address: &str, file: FileId) -> Vec<Header> {
    loop {
        let measure = Measure::size(file, vec![group.at()]);
        let reply = servers.ask_at(group, address, measure, Bytes::new()).await;
        match reply.map(|(mut extents, _)| extents.remove(0)) {
            Ok(Ok(extent)) => {
                return extent
                    .beyond
                    .into_iter()
                    .filter(|it| it.holding == Holding::Fragment)
                    .map(|record| record.header)
                    .collect();
            }
            Ok(Err(Refusal::Ahead(later))) => *group = *later,
            _ => return Vec::new(),
        }
    }
}

/// Lets a write pass its first round on k + 1 members, and its second on only k. The two servers take turns to run until both
/// have had the first, which the second shows. The one that is frozen by then stays so, and the write cannot complete.
fn pass_the_first_round(trial: &Trial, observer: &mut Observer, forgetful: Node, absent: Node) -> Result<()> {
    const TURN: Duration = Duration::from_secs(3);
    let (mut running, mut frozen, mut turn_ends) = (forgetful, absent, Instant::now());
    harness::wait_until("a record on the k - 1 members that keep their disks", || {
        if Instant::now() >= turn_ends {
            trial.cluster.pause(running)?;
            if observer.most_holders() == 0 {
                (running, frozen) = (frozen, running);
            }
            trial.cluster.resume(running);
            turn_ends = Instant::now() + TURN;
        }
        Ok(observer.most_holders() == 3)
    })?;
    await_stalled(trial)
}

/// Kills every node under load, and starts all but one server, which it returns. Two servers are stopped first, so that the
/// last writes reach only k members.
///
/// With an old disk the spare server starts only after the crash. The service would otherwise seat it in place of a frozen one
/// after five seconds, and the writes would complete.
fn interrupt(code: &str, has_old_disk: bool) -> Result<(Trial, Node)> {
    let plan = Plan {
        servers: if has_old_disk { 6 } else { 7 },
        code: Some(code.into()),
        mount_flags: vec!["--deadline=40s".into()],
        ..plan(&["--grace=30s"])
    };
    let mut trial = Trial::start(binary(), plan, PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    Job::new(&mut trial, 16)?.checkpoint("finished")?;
    // A mount that opens the file afresh must tell its first group before it writes to any other. All ranks would
    // stall there, and that group may not include the absent server. So each mount keeps the file open.
    let mut holders = [trial.recorder(0)?, trial.recorder(1)?];
    let held = holders.iter_mut().map(|holder| holder.create("interrupted", false));
    let held = held.collect::<Result<Vec<_>>>()?;
    let mut first = Job::new(&mut trial, 32)?;
    first.checkpoint("interrupted")?;
    // These slabs lie beyond the first ones, so that the writes in doubt decide the size. And every
    // rank opens the file first, because an open waits for a stalled write that decides the size.
    let mut job = Job::new(&mut trial, 64)?;
    let (base, gate) = (first.bytes(), Barrier::new(job.ranks() + 1));
    let await_pause = || (0..2).for_each(|_| _ = gate.wait());
    let (absent, forgetful) = (voters[0], voters[1]);
    let mut observer = Observer::new(&trial, [absent, forgetful, others[0]])?;
    let frozen = if has_old_disk { vec![absent] } else { others.clone() };
    if has_old_disk {
        // Its truncates would move the header logs on. The peers would then see that a disk has gone back.
        trial.stop_load()?;
        // So would a compaction. None begins once the members miss a peer, and only a dead one is missed at once.
        trial.cluster.kill(others[0])?;
    }
    trial.excusing_errors(|trial| {
        thread::scope(|scope| {
            scope.spawn(|| job.checkpoint_at("interrupted", base, await_pause));
            gate.wait();
            let paused = frozen.iter().try_for_each(|&node| trial.cluster.pause(node));
            let saved = if has_old_disk { save_disk(trial, forgetful) } else { Ok(()) };
            gate.wait();
            paused?;
            let mut stalled = saved.and_then(|()| await_stalled(trial));
            if has_old_disk {
                stalled =
                    stalled.and_then(|()| pass_the_first_round(trial, &mut observer, forgetful, absent));
            }
            trial.cluster.kill_all(trial.cluster.plan().nodes())?;
            stalled
        })?;
        trial.kill_load()
    })?;
    drop((first, job, held, observer));
    if has_old_disk {
        trial.restore_disk(forgetful)?;
    }
    trial
        .cluster
        .plan()
        .nodes()
        .chain([Node::Store(6)])
        .filter(|&node| node != absent)
        .try_for_each(|node| trial.cluster.start(node))?;
    Ok((trial, absent))
}

/// The same, with what it takes to leave a write in doubt. It returns once `status` names the server as awaited.
fn crash(code: &str) -> Result<(Trial, Node)> {
    let (trial, absent) = interrupt(code, true)?;
    await_status(&trial, "the server to be awaited", |status| {
        server(&trial, status, absent)["awaited"] == true
            && has_finding(&trial, status, absent, "server remove")
    })?;
    ensure!(trial.cluster.run(&["status"])?.contains("AWAITED"));
    let is_logged =
        || Ok(trial.cluster.plan().daemons().any(|node| trial.cluster.log(node).contains("is awaited")));
    harness::wait_until("the leader to log it", is_logged)?;
    Ok((trial, absent))
}

/// The ranges of one file that `fsck` finds in doubt. It must find nothing else there.
fn ranges_in_doubt(trial: &Trial, name: &str) -> Result<Vec<Range<u64>>> {
    let fsck = trial.cluster.command().args(["fsck", "--json"]).arg(format!("/load/{name}")).output()?;
    let report: Value = serde_json::from_slice(&fsck.stdout)?;
    ensure!(report["awaited_servers"][0].is_string(), "{report}");
    let range = |problem: &Value| {
        ensure!(problem["kind"] == "in_doubt", "{problem}");
        Ok(serde_json::from_value(problem["range"].clone())?)
    };
    report["problems"].as_array().context("no list of problems")?.iter().map(range).collect()
}

fn await_the_rest(trial: &Trial, absent: Node) -> Result<()> {
    await_status(trial, "the rest of the rebuild", |status| {
        let is_joining = servers(status).any(|server| server["state"] == "joining");
        server(trial, status, absent)["seats"] == 0
            && status["rebuild"]["remaining_bytes"] == 0
            && !is_joining
    })?;
    Ok(())
}

/// With no operator, the rebuild finishes, and all works but reading the bytes in doubt.
fn use_all_the_rest(trial: &mut Trial, absent: Node) -> Result<()> {
    await_the_rest(trial, absent)?;
    for entry in fs::read_dir(trial.dir(0))? {
        entry?.metadata()?;
    }
    assert_eq!(ranges_in_doubt(trial, "finished")?, []);
    let doubts = ranges_in_doubt(trial, "interrupted")?;
    println!("{} writes are in doubt", doubts.len());
    let first = doubts.first().context("no write is in doubt")?.clone();

    let mut user = trial.recorder(1)?;
    for (name, doubts) in [("finished", &[][..]), ("interrupted", &doubts)] {
        let (file, size) =
            (user.open(name)?.context("it is gone")?, fs::metadata(trial.dir(1).join(name))?.len());
        let mut start = 0;
        for gap in doubts.iter().chain([&(size..size)]) {
            let outcome = user.read(&file, start, gap.start.saturating_sub(start))?;
            ensure!(matches!(outcome, Outcome::Data(_)), "{outcome}");
            start = gap.end;
        }
    }
    let file = user.open("interrupted")?.context("it is gone")?;
    let outcome = trial.excusing_errors(|_| user.read(&file, first.start, 1))?;
    ensure!(matches!(outcome, Outcome::Failed(_)), "a byte in doubt was read: {outcome}");
    succeeded(user.write(&file, first.start, 1000)?)?;
    ensure!(matches!(user.read(&file, first.start, 1000)?, Outcome::Data(_)));
    Job::new(trial, 16)?.checkpoint("next")?;
    ensure!(server(trial, &trial.cluster.status()?, absent)["awaited"] == true, "time alone ended the wait");
    Ok(())
}

/// A dropped write that `stat` had covered must fail to read, rather than give zeros, until it is made again.
fn redo_dropped_writes(trial: &mut Trial) -> Result<()> {
    redo(trial, &problems(trial)?, &["unwritten"])
}

fn problems(trial: &Trial) -> Result<Vec<Value>> {
    let fsck = trial.cluster.command().args(["fsck", "--json", "/load/interrupted"]).output()?;
    let report: Value = serde_json::from_slice(&fsck.stdout)?;
    Ok(report["problems"].as_array().context("no list of problems")?.clone())
}

/// Each range must be of one of these kinds, and fail to read. It is then written again.
fn redo(trial: &mut Trial, problems: &[Value], kinds: &[&str]) -> Result<()> {
    let mut user = trial.recorder(1)?;
    let file = user.open("interrupted")?.context("it is gone")?;
    let first_stranded = problems.iter().find(|problem| problem["kind"] == "stranded");
    for problem in problems {
        ensure!(kinds.iter().any(|kind| problem["kind"] == *kind), "{problem}");
        let Range::<u64> { start, end } = serde_json::from_value(problem["range"].clone())?;
        // A read of stranded bytes fails only at the deadline, so one such read stands for all.
        if problem["kind"] != "stranded" || Some(problem) == first_stranded {
            let outcome = trial.excusing_errors(|_| user.read(&file, start, end - start))?;
            ensure!(matches!(outcome, Outcome::Failed(_)), "bytes that nobody wrote were read: {outcome}");
        }
        succeeded(user.write(&file, start, end - start)?)?;
    }
    Ok(())
}

fn remove(mut trial: Trial, absent: Node) -> Result<()> {
    trial.cluster.run(&["server", "remove", &trial.cluster.address(absent), "--force", "--trust-clocks"])?;
    // If the service has recognised the old disk, then it and the removed server may both have acknowledged a write. Such
    // a write is stranded, and not dropped.
    let mut left = Vec::new();
    harness::wait_until("every write in doubt to be dropped or stranded", || {
        left = problems(&trial).expect("fsck reports");
        Ok(left.iter().all(|problem| problem["kind"] != "in_doubt"))
    })?;
    redo(&mut trial, &left, &["unwritten", "stranded"])?;
    await_rebuilt(&trial, absent)?;
    redo_dropped_writes(&mut trial)?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

fn bring_back(mut trial: Trial, absent: Node) -> Result<()> {
    trial.cluster.start(absent)?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

#[test]
fn with_no_old_disk_no_stalled_call_waits_for_the_dead_server() -> Result<()> {
    let (mut trial, absent) = interrupt("4+2", false)?;
    await_rebuilt(&trial, absent)?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

#[test]
fn only_the_bytes_in_doubt_wait_until_a_dead_server_is_removed() -> Result<()> {
    let (mut trial, absent) = crash("4+2")?;
    use_all_the_rest(&mut trial, absent)?;
    remove(trial, absent)
}

#[test]
fn writes_in_doubt_are_decided_when_the_server_returns() -> Result<()> {
    let (trial, absent) = crash("4+2")?;
    bring_back(trial, absent)
}

#[test]
fn with_the_narrowest_code_a_group_goes_on_without_a_dead_server() -> Result<()> {
    let (mut trial, absent) = interrupt("2+2", false)?;
    remove_if_awaited(&trial, absent)?;
    await_rebuilt(&trial, absent)?;
    redo_dropped_writes(&mut trial)?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

#[test]
fn with_the_narrowest_code_a_group_goes_on_when_the_server_returns() -> Result<()> {
    let (trial, absent) = interrupt("2+2", false)?;
    bring_back(trial, absent)
}

/// Cuts the interrupted file off where a write in doubt ends. Returns its size, and the server that is awaited.
fn end_in_doubt() -> Result<(Trial, u64, Node)> {
    let (mut trial, absent) = crash("4+2")?;
    await_the_rest(&trial, absent)?;
    let size = ranges_in_doubt(&trial, "interrupted")?.last().context("no write is in doubt")?.end;
    let mut user = trial.recorder(1)?;
    let file = user.open("interrupted")?.context("it is gone")?;
    succeeded(user.truncate(&file, size)?)?;
    Ok((trial, size, absent))
}

#[test]
fn a_seek_finds_the_end_of_a_file_whose_last_byte_is_in_doubt() -> Result<()> {
    let (trial, size, absent) = end_in_doubt()?;
    assert_eq!(File::open(trial.dir(0).join("interrupted"))?.seek(SeekFrom::End(0))?, size);
    bring_back(trial, absent)
}

#[test]
fn saved_bytes_can_be_copied_and_polled_in_a_file_whose_last_byte_is_in_doubt() -> Result<()> {
    let (trial, _, absent) = end_in_doubt()?;
    let (from, to) =
        (File::open(trial.dir(0).join("interrupted"))?, File::create(trial.dir(0).join("copy"))?);
    assert_eq!(rustix::fs::copy_file_range(&from, None, &to, None, 1000), Ok(1000));
    let mut polled = [PollFd::new(&from, PollFlags::IN)];
    poll(&mut polled, None)?;
    assert_eq!(polled[0].revents(), PollFlags::IN);
    drop((from, to));
    bring_back(trial, absent)
}
