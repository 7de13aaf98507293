//! Finds the run of a batch job that a process belongs to, and binds the process to it until its next `execve`.
//!
//! A process belongs to the run that its environment names. If that names none, as after `env -i`, it belongs to the run of its
//! nearest ancestor in its session. The binding is by process and not by session, because one session can hold several jobs: a
//! login shell outlives the job that its `salloc` began.
//!
//! Only the first look reads the process's memory, so later ones wait for no lock that a `fork` holds. A look that fails binds nothing.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::{fs, io};

use client::namespace::{JobRun, RunRank};
use parking_lot::Mutex;

use crate::caller::environment::{Environment, unless_hidden};
use crate::caller::process_stat::ProcessStat;
use crate::caller::thread::Thread;

pub(crate) const JOB_ID: &str = "SLURM_JOB_ID";
const START_TIME: &str = "SLURM_JOB_START_TIME";
/// Slurm keeps the ids from here on for what is no launch, such as a login or the shell of `salloc`. They are later than no step.
const FIRST_SPECIAL_STEP: u64 = 0xffff_fff0;

/// By process id.
static BINDINGS: LazyLock<Mutex<HashMap<Thread, Binding>>> = LazyLock::new(Mutex::default);

/// A process as it was when its run was found, and that run.
type Binding = (ProcessStat, Option<Run>);

/// The parts of a [`JobRun`] that never change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Run {
    pub id: u64,
    pub rank: RunRank,
    pub step: Option<u64>,
    /// The [start](ProcessStat::start) of the process's oldest ancestor in the job.
    pub start: u64,
}

/// The run of a `process`, of which `thread` is a live thread. This can block.
pub(crate) fn run_of(process: ProcessStat, thread: Thread) -> io::Result<Option<Run>> {
    if let Some(run) = bound(process) {
        return Ok(run);
    }
    let run = find(process, thread)?;
    let mut bindings = BINDINGS.lock();
    if bindings.len() == bindings.capacity() {
        bindings.retain(|process, _| process.exists());
        let live = bindings.len();
        bindings.reserve(live);
    }
    bindings.insert(process.id, (process, run));
    Ok(run)
}

fn bound(process: ProcessStat) -> Option<Option<Run>> {
    BINDINGS
        .lock()
        .get(&process.id)
        .filter(|(then, _)| process.runs_same_program_as(then))
        .map(|&(_, run)| run)
}

fn find(process: ProcessStat, thread: Thread) -> io::Result<Option<Run>> {
    if let Some(run) = named_by(process, &Environment::of(thread)?)? {
        return Ok(Some(run));
    }
    for ancestor in process.ancestors_in_session()? {
        if let Some(run) = bound(ancestor) {
            return Ok(run);
        }
        if let Some(run) = named_by(ancestor, &Environment::of(ancestor.id)?)? {
            return Ok(Some(run));
        }
    }
    Ok(None)
}

fn job_id(environment: &Environment) -> Option<u64> {
    match environment.number(JOB_ID) {
        Some(number) => Some(JobRun::slurm_id(number, environment.get("SLURM_CLUSTER_NAME"))),
        None => environment.get(JobRun::NAME_VARIABLE).filter(|name| !name.is_empty()).map(JobRun::named_id),
    }
}

/// The run that a process's own environment names.
fn named_by(process: ProcessStat, environment: &Environment) -> io::Result<Option<Run>> {
    let Some(id) = job_id(environment) else { return Ok(None) };
    // The launcher is the nearest ancestor outside the job.
    let (mut oldest, mut launcher) = (process, None);
    while let Some(parent) = oldest.parent()? {
        let parents_environment = Environment::of(parent.id)?;
        let names_same_job = match environment.get(JOB_ID) {
            Some(number) => parents_environment.get(JOB_ID) == Some(number),
            None => job_id(&parents_environment) == Some(id),
        };
        if !names_same_job {
            launcher = Some((parent.id, parents_environment));
            break;
        }
        oldest = parent;
    }
    let (launcher, launchers_environment) = launcher.unzip();
    let rank = RunRank {
        restarts: environment.number("SLURM_RESTART_COUNT").unwrap_or(0),
        started: environment
            .number(START_TIME)
            .filter(|_| has_own_start_time(environment, &launchers_environment.unwrap_or_default())),
    };
    let mut step = environment.number("SLURM_STEP_ID").filter(|&step| step < FIRST_SPECIAL_STEP);
    if let Some(launcher) = launcher
        && step.is_some()
        && launches_batch_script(launcher)?
    {
        step = None;
    }
    Ok(Some(Run { id, rank, step, start: oldest.start }))
}

/// Whether a process's start time is that of its whole run. A wrong one would make a live process look like an earlier run's.
///
/// The parts of a heterogeneous job share an id, but each has its own start time. And `salloc` sets none, so its shell keeps that of
/// the job in which `salloc` was called.
fn has_own_start_time(environment: &Environment, launcher: &Environment) -> bool {
    environment.get("SLURM_HET_SIZE").is_none() && environment.get(START_TIME) != launcher.get(START_TIME)
}

/// A batch script is in no step, but `sbatch` passes on the `SLURM_STEP_ID` of the shell that it was called from. The daemon that
/// Slurm starts the script from says what it is in its title, as in `slurmstepd: [1234.batch]`.
fn launches_batch_script(launcher: Thread) -> io::Result<bool> {
    let title = unless_hidden(fs::read(format!("/proc/{}/cmdline", launcher.0)))?.unwrap_or_default();
    let step = title.strip_prefix(b"slurmstepd: [").and_then(|rest| rest.split(|&byte| byte == b'.').nth(1));
    Ok(step.is_some_and(|step| step.starts_with(b"batch")))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Child, Command, Stdio};

    use super::*;

    /// A script that prints a process's id whenever that is to be looked at, and then reads a line.
    struct Script(Child);

    impl Script {
        fn start(text: &str) -> Self {
            let mut bash = Command::new("setsid");
            bash.args(["bash", "-c", text]).env_clear().env("PATH", std::env::var_os("PATH").unwrap());
            Self(bash.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
        }

        fn next_run(&mut self) -> Option<(u64, Option<u64>)> {
            let mut line = String::new();
            BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
            let process = ProcessStat::of(Thread(line.trim().parse().unwrap())).unwrap().unwrap();
            let run = run_of(process, process.id).unwrap();
            writeln!(self.0.stdin.as_mut().unwrap()).unwrap();
            run.map(|run| (run.id, run.step))
        }
    }

    impl Drop for Script {
        fn drop(&mut self) {
            self.0.wait().unwrap();
        }
    }

    const PAUSE: &str = "echo $$; read";

    #[test]
    fn a_program_that_has_set_its_title_is_still_in_its_run() {
        let perl = r#"perl -e '$| = 1; $0 = "model"; print "$$\n"; <STDIN>'"#;
        let mut script = Script::start(&format!("SLURM_JOB_ID=7 SLURM_STEP_ID=2 exec {perl}"));
        assert_eq!(script.next_run(), Some((7, Some(2))));
    }

    #[test]
    fn a_binding_outlasts_the_variables() {
        let perl =
            r#"perl -e '$| = 1; print "$$\n"; <STDIN>; $0 = "model"; %ENV = (); print "$$\n"; <STDIN>'"#;
        let mut script = Script::start(&format!("SLURM_JOB_ID=7 exec {perl}"));
        assert_eq!([script.next_run(), script.next_run()], [Some((7, None)); 2]);
    }

    #[test]
    fn a_process_is_bound_again_when_it_starts_another_program() {
        let mut script = Script::start(&format!("{PAUSE}; SLURM_JOB_ID=7 exec bash -c '{PAUSE}'"));
        assert_eq!([script.next_run(), script.next_run()], [None, Some((7, None))]);
    }

    #[test]
    fn a_child_with_an_empty_environment_is_in_its_parents_run_but_the_shell_that_began_the_job_is_not() {
        let job = r#"env -i bash -c "echo \$\$; read"; true"#;
        let mut script = Script::start(&format!("SLURM_JOB_ID=7 bash -c '{job}'; {PAUSE}"));
        assert_eq!([script.next_run(), script.next_run()], [Some((7, None)), None]);
    }

    #[test]
    fn a_batch_script_is_in_no_step_whatever_it_has_inherited() {
        for (title, step) in [("7.batch", None), ("7.0", Some(0))] {
            let launch = r#"SLURM_JOB_ID=7 SLURM_STEP_ID=0 bash -c "echo \$\$; read"; true"#;
            let mut script = Script::start(&format!("exec -a 'slurmstepd: [{title}]' bash -c '{launch}'"));
            assert_eq!(script.next_run(), Some((7, step)), "{title}");
        }
    }

    #[test]
    fn an_interactive_shell_is_in_no_step() {
        let mut script = Script::start(&format!("SLURM_JOB_ID=7 SLURM_STEP_ID=4294967290 bash -c '{PAUSE}'"));
        assert_eq!(script.next_run(), Some((7, None)));
    }

    #[test]
    fn a_name_stands_for_a_job_outside_slurm_only() {
        let named = format!("STRIPELINE_RUN=a bash -c '{PAUSE}'");
        let mut script = Script::start(&format!("{named}; SLURM_JOB_ID=7 {named}"));
        assert_eq!(script.next_run(), Some((JobRun::named_id(b"a"), None)));
        assert_eq!(script.next_run(), Some((7, None)));
    }
}
