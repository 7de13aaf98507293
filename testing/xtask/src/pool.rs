//! Runs the tests of all binaries from one pool.
//!
//! Most of the long tests wait for real timers, and `cargo test` would run one binary at a time. Here the longest
//! jobs start first, and each reserves the cores that it is known to keep busy, so that waiting tests overlap
//! and busy ones do not starve each other.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::costs::{self, Cost};
use crate::jobs::{self, Job, Success};

/// A job reserves this multiple of its average use of the CPU, because the use comes in bursts.
const HEADROOM: f64 = 1.25;
/// Even a job that only waits reserves this many cores, because its cluster has to start and to answer in time.
const RESERVED_CORES_MIN: f64 = 0.5;
/// No more jobs with real clusters than this run at once, however many cores there are, because they all sync to one disk.
/// It also keeps their mounts, up to four for a test, below the 128 `fanotify` groups that the kernel allows.
const RUNNING_CLUSTERS_MAX: usize = 16;
/// The names of those jobs begin with this. The others need only cores.
const WITH_CLUSTERS: &str = "cli/";
/// A test that has no recorded cost may be a long one with a busy cluster.
const UNKNOWN_COST: Cost = Cost { seconds: 30.0, cores: 1.5 };
/// These tests compare rates, which other tests would set by taking the client's core or by filling the disk's queue. They
/// run alone.
const RUN_ALONE: [&str; 2] = [
    "a_user_with_many_connections_gets_no_more_of_a_server_than_a_user_with_one",
    "a_rebuild_gives_way_to_a_checkpoint_as_root",
];
/// After this long with no job ending, the running ones are named, so that a hung test can be found.
const SILENCE_MAX: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    /// A file with the output of `cargo test --no-run --message-format=json`.
    built: PathBuf,
    /// The directory for each job's output, for `not-run.txt`, and for the measured `costs.txt`.
    #[arg(long)]
    logs: PathBuf,
    /// How many cores the jobs may reserve between them. A job that needs more runs alone.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// Leave out the tests whose names contain this, and list them in `not-run.txt`.
    #[arg(long)]
    skip: Vec<String>,
    /// Likewise for all tests of this binary, such as `cli/faults`.
    #[arg(long)]
    skip_binary: Vec<String>,
    /// Leave out every test unless its binary and name, such as `cli/cluster checkpoint::x`, begin with one of these.
    #[arg(long)]
    only: Vec<String>,
    /// Seconds after which a job is killed, and fails. The longest test takes about 400.
    #[arg(long, default_value_t = 1200)]
    time_limit: u64,
}

struct Planned {
    job: Job,
    seconds: f64,
    threads: usize,
    reserved_cores: f64,
}

pub fn run_tests(options: &Options) -> Result<ExitCode> {
    let start = Instant::now();
    let built = fs::read_to_string(&options.built).context("cannot read cargo's output")?;
    let (mut jobs, mut not_run, mut listed) = (Vec::new(), Vec::new(), 0);
    for binary in jobs::binaries(&built)? {
        let tests = binary.list().with_context(|| format!("cannot list the tests of {}", binary.name))?;
        listed += tests.len();
        let (skipped, wanted): (Vec<_>, _) = tests.into_iter().partition(|test| {
            let name = format!("{} {test}", binary.name);
            let is_chosen =
                options.only.is_empty() || options.only.iter().any(|start| name.starts_with(start));
            !is_chosen
                || options.skip_binary.contains(&binary.name)
                || options.skip.iter().any(|word| test.contains(word))
        });
        not_run.extend(skipped.iter().map(|test| format!("{} {test}\n", binary.name)));
        jobs.extend(binary.jobs(wanted));
    }
    ensure!(!jobs.is_empty(), "there is no test to run");
    fs::create_dir_all(&options.logs)?;
    fs::write(options.logs.join("not-run.txt"), not_run.concat())?;

    let (mut passed, mut failed, mut ignored, mut measured) = (0, Vec::new(), Vec::new(), String::new());
    let mut known_bugs = Vec::new();
    let mut outcomes = run_all(plan(jobs, options.cores)?, options);
    outcomes.sort_by(|a, b| a.0.name.cmp(&b.0.name));
    for (job, outcome) in outcomes {
        match outcome {
            Ok(success) => {
                passed += success.passed;
                ignored.extend(success.ignored);
                known_bugs.extend(success.known_bugs);
                measured += &success.cost.line(&job.name);
            }
            Err(error) => {
                println!("\n---- {} ----\n{error:#}", job.name);
                failed.push(job);
            }
        }
    }
    fs::write(options.logs.join("costs.txt"), measured)?;

    println!("\n{}", ignored.join("\n"));
    known_bugs.iter().for_each(|test| println!("EXPECTED FAILURE {test}"));
    failed.iter().for_each(|job| println!("FAILED {}", job.name));
    let failed: usize = failed.iter().map(|job| job.tests.len()).sum();
    let (ignored, not_run) = (ignored.len(), not_run.len());
    ensure!(
        passed + failed + ignored + not_run == listed,
        "not all of the {listed} tests were accounted for"
    );
    println!(
        "test result: {}. {passed} passed; {failed} failed; {ignored} ignored; 0 measured; {not_run} filtered out; \
         finished in {:.2}s",
        if failed == 0 { "ok" } else { "FAILED" },
        start.elapsed().as_secs_f64()
    );
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Decides what each job reserves, and puts the longest first.
fn plan(jobs: Vec<Job>, cores: u16) -> Result<Vec<Planned>> {
    let recorded = costs::recorded()?;
    let plan_one = |job: Job| {
        let cost = recorded.get(job.name.as_str()).unwrap_or(&UNKNOWN_COST);
        let threads = job.tests.len().min(cores.div_ceil(4).into());
        // The CPU time of a shared cluster is not measured, because nothing reaps its daemons.
        let least = if job.tests.len() > 1 { threads as f64 } else { RESERVED_CORES_MIN };
        let is_alone = RUN_ALONE.iter().any(|test| job.name.ends_with(test));
        let wanted = if is_alone { f64::INFINITY } else { cost.cores * HEADROOM };
        let reserved_cores = wanted.clamp(least, cores.into());
        Planned { job, seconds: cost.seconds, threads, reserved_cores }
    };
    let mut planned: Vec<Planned> = jobs.into_iter().map(plan_one).collect();
    planned.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
    Ok(planned)
}

/// Starts the first waiting job that fits, whenever there is one, until all have ended.
fn run_all(mut waiting: Vec<Planned>, options: &Options) -> Vec<(Job, Result<Success>)> {
    let total = waiting.len();
    let (sender, ended) = mpsc::channel();
    let mut running = Vec::<(String, f64)>::new();
    let mut outcomes = Vec::new();
    while outcomes.len() < total {
        let free = f64::from(options.cores) - running.iter().map(|(_, cores)| cores).sum::<f64>();
        let clusters = running.iter().filter(|(name, _)| name.starts_with(WITH_CLUSTERS)).count();
        let fits = |Planned { job, reserved_cores, .. }: &Planned| {
            *reserved_cores <= free
                && (clusters < RUNNING_CLUSTERS_MAX || !job.name.starts_with(WITH_CLUSTERS))
        };
        if let Some(index) = waiting.iter().position(fits) {
            let Planned { job, threads, reserved_cores, .. } = waiting.remove(index);
            running.push((job.name.clone(), reserved_cores));
            let log = options.logs.join(job.name.replace(['/', ' '], "-") + ".log");
            let (sender, time_limit) = (sender.clone(), Duration::from_secs(options.time_limit));
            thread::spawn(move || {
                let outcome = job.run(threads, time_limit, &log).with_context(|| log.display().to_string());
                sender.send((job, outcome)).expect("the pool waits for every job");
            });
        } else if let Ok((job, outcome)) = ended.recv_timeout(SILENCE_MAX) {
            running.retain(|(name, _)| *name != job.name);
            let verdict = match &outcome {
                Ok(Success { passed: 0, .. }) => "ignored".into(),
                Ok(Success { cost, .. }) => format!("ok {:5.1} s", cost.seconds),
                Err(_) => "FAILED".into(),
            };
            println!("[{:4}/{total}] {verdict:10} {}", outcomes.len() + 1, job.name);
            outcomes.push((job, outcome));
        } else {
            running.iter().for_each(|(name, _)| println!("still running: {name}"));
        }
    }
    outcomes
}
