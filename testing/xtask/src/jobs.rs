//! Finds the tests that cargo has built, and runs them. A job is one process of a test binary, most often for one test.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;

use crate::costs::Cost;

/// These modules of the `cluster` binary share a cluster in a static. They stay in one process, so that
/// the cluster starts once and their tests meet each other's load.
const SHARED_CLUSTER_MODULES: [&str; 10] = [
    "coherence",
    "growth",
    "locks",
    "permissions",
    "posix",
    "read_ahead",
    "splices",
    "tools",
    "ungated",
    "walks",
];

/// These tests must make many calls in a limited time, on loop devices. Each sync there is several of the disk that all tests
/// share, so the images are kept in memory if there is room. A power cut loses the same bytes either way.
const IMAGES_IN_MEMORY: [&str; 2] = ["a_short_storm_of_overlapping_faults", "random_faults_break_no_promise"];
const MEMORY: &str = "/dev/shm";
/// Each of those tests takes under 1 GiB.
const FREE_MEMORY_MIN: u64 = 8 << 30;

/// A test whose own name starts with this shows a bug that is still open. It must be marked
/// `#[should_panic(expected = "ID: ...")]`, so it fails if the bug is gone, and if it fails for any other reason.
const KNOWN_BUG: &str = "known_bug_";

/// The unit of the CPU times in `/proc` (`USER_HZ`).
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone)]
pub struct Binary {
    /// The crate's directory and the target, such as `cli/faults`.
    pub name: String,
    path: PathBuf,
    /// Where cargo would run it.
    directory: PathBuf,
}

/// The test binaries that the output of `cargo test --no-run --message-format=json` names.
pub fn binaries(cargo_output: &str) -> Result<Vec<Binary>> {
    let mut binaries = Vec::new();
    for line in cargo_output.lines() {
        let message: Value = serde_json::from_str(line).context("cargo's output is not JSON")?;
        if message["profile"]["test"] == true {
            binaries.push(Binary::from_message(&message).with_context(|| format!("no binary in {line}"))?);
        }
    }
    Ok(binaries)
}

impl Binary {
    fn from_message(message: &Value) -> Option<Binary> {
        let directory = Path::new(message["manifest_path"].as_str()?).parent()?;
        let target = &message["target"];
        let target = if target["kind"][0] == "lib" { "lib" } else { target["name"].as_str()? };
        let name = format!("{}/{target}", directory.file_name()?.display());
        Some(Binary { name, path: message["executable"].as_str()?.into(), directory: directory.into() })
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.path);
        command.current_dir(&self.directory).stdin(Stdio::null());
        command
    }

    /// The names of all its tests, the ignored ones too.
    pub fn list(&self) -> Result<Vec<String>> {
        let output = self.command().args(["--list", "--format=terse"]).stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "it ended with {}", output.status);
        let name =
            |line: &str| line.strip_suffix(": test").map(String::from).context(format!("it said {line:?}"));
        String::from_utf8(output.stdout)?.lines().map(name).collect()
    }

    /// Puts each of these tests in exactly one job.
    pub fn jobs(&self, tests: Vec<String>) -> impl Iterator<Item = Job> {
        let mut by_job = BTreeMap::<String, Vec<String>>::new();
        for test in tests {
            let is_in = |module| test.starts_with(&format!("mounted::{module}::"));
            let is_shared = self.name == "cli/cluster" && SHARED_CLUSTER_MODULES.iter().any(is_in);
            let name = if is_shared { "shared-cluster" } else { &test };
            by_job.entry(format!("{} {name}", self.name)).or_default().push(test);
        }
        by_job.into_iter().map(|(name, tests)| Job { name, tests, binary: self.clone() })
    }
}

pub struct Job {
    pub name: String,
    pub tests: Vec<String>,
    binary: Binary,
}

/// What a job that succeeded has to report.
pub struct Success {
    pub passed: usize,
    /// The line of each ignored test, which gives the reason.
    pub ignored: Vec<String>,
    /// Those of the passed tests that failed as they were expected to.
    pub known_bugs: Vec<String>,
    pub cost: Cost,
}

impl Job {
    /// Succeeds only if the process does, and says of every test that it passed or is marked `#[ignore]`.
    /// An exit status is not enough, because a binary also exits with 0 when a name matches no test.
    /// A process that is still running after `time_limit` is killed.
    pub fn run(&self, threads: usize, time_limit: Duration, log: &Path) -> Result<Success> {
        // A file and not a pipe, because a daemon that outlived the test would hold a pipe open.
        let file = File::create(log)?;
        let mut command = self.binary.command();
        command.arg(format!("--test-threads={threads}")).arg("--exact").args(&self.tests);
        if IMAGES_IN_MEMORY.iter().any(|test| self.name.contains(test))
            && rustix::fs::statvfs(MEMORY)
                .is_ok_and(|space| space.f_bavail * space.f_frsize > FREE_MEMORY_MIN)
        {
            command.env("TMPDIR", MEMORY);
        }
        let start = Instant::now();
        let mut child = command.stdout(file.try_clone()?).stderr(file).spawn()?;
        let pid = Pid::from_child(&child);
        let (exited, exit) = mpsc::channel::<()>();
        let watchdog = thread::spawn(move || {
            let is_late = exit.recv_timeout(time_limit) == Err(RecvTimeoutError::Timeout);
            is_late.then(|| kill_tree(pid)).is_some()
        });
        let cpu_seconds = cpu_seconds_at_exit(pid);
        drop(exited);
        // The child is reaped only after this, so the watchdog cannot meet a pid that has been used again.
        let timed_out = watchdog.join().expect("the watchdog does not panic");
        let status = child.wait()?;
        let seconds = start.elapsed().as_secs_f64();

        let output = String::from_utf8_lossy(&fs::read(log)?).into_owned();
        ensure!(!timed_out, "{output}\n{} TIMED OUT after {time_limit:?}, and was killed.", self.name);
        ensure!(status.success(), "{output}\nIt ended with {status}.");
        let is_ignored = |line: &&str| line.starts_with("test ") && line.contains(" ... ignored");
        let ignored: Vec<String> = output.lines().filter(is_ignored).map(String::from).collect();
        let passed = self.tests.len().saturating_sub(ignored.len());
        let expected = format!("ok. {passed} passed; 0 failed; {} ignored;", ignored.len());
        let result = output.rsplit_once("test result: ").map_or("", |(_, result)| result);
        ensure!(result.starts_with(&expected), "{output}\nIt should have ended with {expected:?}.");
        let is_known_bug =
            |test: &&String| test.rsplit("::").next().is_some_and(|it| it.starts_with(KNOWN_BUG));
        let known_bugs = Vec::from_iter(self.tests.iter().filter(is_known_bug).cloned());
        for test in &known_bugs {
            let has_failed = output.contains(&format!("test {test} - should panic ... "));
            ensure!(has_failed, "{output}\n{test} must run, and be marked #[should_panic(expected = ...)].");
        }
        Ok(Success { passed, ignored, known_bugs, cost: Cost { seconds, cores: cpu_seconds? / seconds } })
    }
}

/// Kills a process and its descendants. A test's mounts must go too, because a thread that waits for one cannot die.
fn kill_tree(root: Pid) {
    let parent_of = |entry: std::io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let stat = String::from_utf8_lossy(&fs::read(entry.path().join("stat")).ok()?).into_owned();
        Some((pid, Pid::from_raw(stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()?)?))
    };
    let parents = Vec::from_iter(fs::read_dir("/proc").into_iter().flatten().filter_map(parent_of));
    let mut doomed = vec![root];
    while let Some(pid) = doomed.pop() {
        doomed.extend(parents.iter().filter(|(_, parent)| *parent == pid).map(|(child, _)| *child));
        let _has_ended_already = kill_process(pid, Signal::KILL);
    }
}

/// Waits for a child to exit, without reaping it. Returns the CPU time of it and of the children that it reaped.
fn cpu_seconds_at_exit(pid: Pid) -> Result<f64> {
    waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero()))?;
    let (_, after_name) = stat.rsplit_once(") ").context("/proc/PID/stat has no name")?;
    // utime, stime, cutime and cstime: fields 14 to 17 in proc(5).
    let ticks = after_name.split(' ').skip(11).take(4).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / TICKS_PER_SECOND)
}
