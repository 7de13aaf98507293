//! When a caller and its session began, and which batch job it belongs to: see [`Process`].

use std::time::Duration;

use client::namespace::{JobRun, Process};
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT, OPTIONAL_JOB_TIMEOUT};
use crate::caller::jobs::{JOB_ID, environment_of, variable_in};
use crate::caller::last_request::Caller;
use crate::caller::thread::Thread;

/// Places in `/proc/TID/stat`, counted from the field after the name.
const PARENT: usize = 1;
const SESSION: usize = 3;
const START: usize = 19;
/// The unit of [`START`], on every architecture that the mount runs on.
const TICK: Duration = Duration::from_millis(10);
const START_TIME: &str = "SLURM_JOB_START_TIME";
/// A caller that could not be read in time may be any old job. Its mount's other callers do not share its session.
const TIMED_OUT: Process = Process { session_age: Duration::from_hours(100_000), ..Process::UNSEEN };

impl Caller {
    /// Runs `work` so that the changes which it sends name this caller's process.
    pub(crate) fn sign<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        client::on_behalf_of(move || -> BoxFuture<'static, Process> { Box::pin(self.process()) }, work)
    }

    async fn process(self) -> Process {
        let Some(thread) = self.thread else { return Process::UNSEEN };
        if thread.is_ours() {
            return Process::default();
        }
        // Reading an environment can wait for a page fault, and the rule is safe without it.
        let (process, job) = futures::join!(
            blocking_pool::run(self.uid, JOB_TIMEOUT, move || describe(thread)),
            blocking_pool::run(self.uid, OPTIONAL_JOB_TIMEOUT, move || job_run(self.uid, thread)),
        );
        Process { job: job.flatten(), ..process.map_or(TIMED_OUT, |it| it.unwrap_or(Process::UNSEEN)) }
    }
}

fn describe(thread: Thread) -> Option<Process> {
    let process = Thread(thread.process().ok()?.as_raw_pid().unsigned_abs());
    let (session, start) = (process.stat_field(SESSION)?, process.stat_field(START)?);
    let member =
        |id: u64| Some(Thread(id.try_into().ok()?)).filter(|it| it.stat_field(SESSION) == Some(session));
    // If the session's leader has gone, as after `nohup`, the caller's oldest ancestor in the session stands for it.
    let ancestors = || std::iter::successors(Some(process), |child| member(child.stat_field(PARENT)?));
    let session_start = member(session).or_else(|| ancestors().last())?.stat_field(START).unwrap_or(start);
    Some(Process {
        session: session_start << 24 ^ session,
        session_age: age(session_start)?,
        age: age(start)?,
        job: None,
    })
}

fn age(start: u64) -> Option<Duration> {
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
    // A start is rounded down, so it may have been up to a tick later.
    Some(now.saturating_sub(Duration::from_millis((start + 1) * TICK.as_millis() as u64)))
}

fn job_run(user: u32, thread: Thread) -> Option<JobRun> {
    let environment = &environment_of(thread)?;
    let id = variable_in(environment, JOB_ID)?;
    let parent_in_job = |child: &Thread| {
        let parent = parent_of(*child)?;
        (variable_in(&environment_of(parent)?, JOB_ID)? == id).then_some(parent)
    };
    let process = Thread(thread.process().ok()?.as_raw_pid().unsigned_abs());
    let lineage = Vec::from_iter(std::iter::successors(Some(process), parent_in_job));
    let start = lineage.iter().filter_map(|it| it.stat_field(START)).min()?;
    let launcher = parent_of(*lineage.last()?).and_then(environment_of).unwrap_or_default();
    let number = |name| str::from_utf8(variable_in(environment, name)?).ok()?.parse::<u64>().ok();
    // Two clusters can share the file system, and each counts its own jobs.
    let cluster = variable_in(environment, "SLURM_CLUSTER_NAME").map_or(0, layout::fingerprint);
    Some(JobRun {
        user,
        id: number(JOB_ID)? ^ cluster << 32,
        restarts: number("SLURM_RESTART_COUNT").unwrap_or(0),
        started: number(START_TIME).filter(|_| has_own_start_time(environment, &launcher)),
        step: number("SLURM_STEP_ID"),
        age: age(start)?,
    })
}

fn parent_of(child: Thread) -> Option<Thread> {
    Some(Thread(child.stat_field(PARENT)?.try_into().ok()?))
}

/// Whether a process's start time is that of its whole run. A wrong one would make a live process look like an earlier run's.
///
/// The parts of a heterogeneous job share an id, but each has its own start time. And `salloc` sets none, so its shell keeps that of
/// the job in which `salloc` was called. `launcher` is the environment of the process's nearest ancestor outside its job.
fn has_own_start_time(environment: &[u8], launcher: &[u8]) -> bool {
    variable_in(environment, "SLURM_HET_SIZE").is_none()
        && variable_in(environment, START_TIME) != variable_in(launcher, START_TIME)
}

#[test]
fn a_child_is_younger_than_its_parent_and_shares_its_session() {
    let mut child = std::process::Command::new("sleep").arg("1000").spawn().unwrap();
    let [young, old] = [Thread(child.id()), Thread::current()].map(describe);
    child.kill().and(child.wait()).unwrap();
    let (young, old) = (young.unwrap(), old.unwrap());
    assert!(young.session == old.session && young.age <= old.age && old.age <= old.session_age);
}
