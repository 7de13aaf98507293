//! More goes wrong at once than work can go on through.

use std::fs;
use std::process::{Command, Stdio};
use std::thread;

use anyhow::Result;
use checker::{Call, Outcome};
use harness::{Node, Plan, wait_until};
use soak::Trial;

use crate::scene::*;

fn with_deadline(deadline: &str) -> Plan {
    Plan { mount_flags: vec![format!("--deadline={deadline}")], servers: 6, ..plan(&[PATIENT]) }
}

/// Three of the six, so that every group lacks three members while the metadata service lives.
fn too_many(trial: &Trial) -> Result<[Node; 3]> {
    let (voters, others) = voters_and_others(trial)?;
    Ok([voters[0], others[0], voters[4]])
}

fn is_eio(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(why) if why.contains("os error 5)"))
}

#[test]
fn every_write_that_returned_survives_a_power_cut_from_which_a_server_never_returns_as_root() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[HASTY]), DISKS)?;
    let (voters, _) = voters_and_others(&trial)?;
    let daemons: Vec<_> = trial.cluster.plan().daemons().collect();
    Job::new(&mut trial, 32)?.checkpoint("checkpoint")?;
    trial.excusing_errors(|trial| {
        trial.cluster.kill_all(trial.cluster.plan().nodes())?;
        trial.cut_power(&daemons)?;
        trial.kill_load()
    })?;
    trial
        .cluster
        .plan()
        .nodes()
        .filter(|&node| node != voters[0])
        .try_for_each(|node| trial.cluster.start(node))?;
    remove_if_awaited(&trial, voters[0])?;
    await_rebuilt(&trial, voters[0])?;
    trial.verify()?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

#[test]
fn with_too_many_servers_down_calls_fail_at_the_deadline() -> Result<()> {
    calls_fail_at_the_deadline(with_deadline("3s"))
}

/// Three servers then tell a size, so the truncate gets as far as its bar.
#[test]
fn with_too_many_servers_down_calls_fail_at_the_deadline_if_clocks_are_trusted() -> Result<()> {
    calls_fail_at_the_deadline(Plan { store_flags: vec!["--trust-clocks".into()], ..with_deadline("3s") })
}

fn calls_fail_at_the_deadline(plan: Plan) -> Result<()> {
    let mut trial = Trial::start(binary(), plan, PLAIN)?;
    let down = too_many(&trial)?;
    Job::new(&mut trial, 16)?.checkpoint("checkpoint")?;
    let (mut user, mut truncater) = (trial.recorder(0)?, trial.recorder(1)?);
    let (used, truncated) = (
        user.open("checkpoint")?.expect("all is well"),
        truncater.create("short", true)?.expect("all is well"),
    );
    succeeded(truncater.write(&truncated, 0, 1000)?)?;

    trial.excusing_errors(|trial| {
        trial.cluster.kill_all(down)?;
        thread::scope(|scope| {
            let truncate = scope.spawn(|| truncater.truncate(&truncated, 10));
            let outcomes = [user.read(&used, 0, MIB)?, user.write(&used, 0, MIB)?];
            let ended = wait_until("the truncate's end", || Ok(truncate.is_finished()));
            down.into_iter().try_for_each(|node| trial.cluster.start(node))?;
            let truncate = truncate.join().expect("it does not panic")?;
            assert!(outcomes.iter().chain([&truncate]).all(is_eio), "{outcomes:?}, {truncate:?}");
            anyhow::Ok(ended?)
        })?;
        trial.await_recovery()
    })?;
    // The failed truncate must not cut this off.
    succeeded(truncater.write(&truncated, 500, 100)?)?;
    trial.conclude().map(drop)
}

#[test]
fn a_process_that_waits_for_servers_can_be_killed() -> Result<()> {
    // At 4+2, three servers could still tell a size.
    let mut trial = Trial::start(binary(), Plan { code: Some("3+3".into()), ..with_deadline("1h") }, PLAIN)?;
    let down = too_many(&trial)?;
    Job::new(&mut trial, 8)?.checkpoint("checkpoint")?;
    // Only a file that has a writer needs its servers for a `stat`.
    let mut writer = Command::new("sh");
    writer.args(["-c", "exec 3<> \"$0\"/checkpoint; echo; exec cat"]).arg(trial.dir(1));
    let mut writer = writer.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    std::io::Read::read_exact(writer.stdout.as_mut().expect("it is piped"), &mut [0])?;
    trial.cluster.kill_all(down)?;
    // Not through a recorder, so these must change no file that is judged.
    let scripts = [
        "exec cat checkpoint",
        "exec stat checkpoint",
        "exec dd if=/dev/zero of=a bs=1M count=1 conv=notrunc",
        "exec truncate -s 5 b",
    ];
    let start =
        |script| Command::new("sh").args(["-c", &format!("cd \"$0\"; {script}")]).arg(trial.dir(0)).spawn();
    let mut waiting = scripts.into_iter().map(start).collect::<Result<Vec<_>, _>>()?;
    await_stalled(&trial)?;

    for (process, script) in waiting.iter_mut().zip(scripts) {
        assert!(process.try_wait()?.is_none(), "`{script}` did not wait");
        process.kill()?;
        wait_until(&format!("`{script}` to die"), || Ok(matches!(process.try_wait(), Ok(Some(_)))))?;
    }
    trial.kill_load()?;
    down.into_iter().try_for_each(|node| trial.cluster.start(node))?;
    writer.wait()?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

#[test]
fn a_stat_that_waits_for_servers_does_not_keep_its_directory_locked() -> Result<()> {
    let mut trial = Trial::start(binary(), Plan { code: Some("3+3".into()), ..with_deadline("1h") }, PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    // The three servers that are left keep the metadata service going, and are too few for a size.
    let down = [&voters[..2], &others].concat();
    let [here, there] = [0, 1].map(|mount| trial.cluster.home(Node::Mount(mount)));
    // The size of a file that has no writer needs no server.
    let _writer = fs::File::create(there.join("unseen"))?;
    fs::write(there.join("unseen"), "seven b")?;
    down.iter().try_for_each(|&node| trial.cluster.pause(node))?;

    let mut stat =
        Command::new("stat").arg("-c%s").arg(here.join("unseen")).stdout(Stdio::piped()).spawn()?;
    await_stalled(&trial)?;
    let mut mkdir = Command::new("mkdir").arg(here.join("beside")).spawn()?;
    let made = wait_until("a new name beside it", || Ok(matches!(mkdir.try_wait(), Ok(Some(_)))));
    let answered_early = stat.try_wait()?;
    down.iter().for_each(|&node| trial.cluster.resume(node));
    made?;
    assert_eq!(answered_early, None);
    assert!(mkdir.wait()?.success());
    assert_eq!(stat.wait_with_output()?.stdout, b"7\n");
    trial.conclude().map(drop)
}

#[test]
fn data_that_is_lost_for_good_is_never_read_as_zeros() -> Result<()> {
    let mut trial = Trial::start(binary(), with_deadline("2s"), PLAIN)?;
    let lost = too_many(&trial)?;
    let mut job = Job::new(&mut trial, 32)?;
    job.checkpoint("checkpoint")?;
    let file = job.leader().open("checkpoint")?.unwrap();

    trial.excusing_errors(|trial| {
        trial.cluster.kill_all(lost)?;
        lost.into_iter()
            .try_for_each(|node| trial.wipe(node).and_then(|()| Ok(trial.cluster.start(node)?)))?;
        for offset in (0..job.bytes()).step_by(8 * MIB as usize) {
            let outcome = job.leader().read(&file, offset, MIB)?;
            assert!(is_eio(&outcome) || matches!(outcome, Outcome::Data(_)), "{outcome}");
        }
        trial.kill_load()
    })?;
    let history = trial.history()?;
    assert!(history.failures().any(|event| matches!(event.call, Call::Read { .. })), "nothing was lost");
    assert_ne!(trial.cluster.status()?["health"], "ok");
    trial.judge().map(drop)
}
