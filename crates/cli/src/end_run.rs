//! `end-run`: tells the file system that runs of a batch job are over. It needs no key, because the mount vouches for the caller.

use std::env;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::builder::{OsStringValueParser, TypedValueParser};
use fuse::control::Channel;
use protocol::namespace::{EndRuns, JobRun, RunRank};

use crate::{Usage, accounts, check, output, values};

/// It has no start time, because this machine's clock need not agree with Slurm's.
const AFTER_EVERY_RUN: RunRank = RunRank { restarts: u64::MAX, started: None };

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("runs").required(true), after_help = "\
Once it has succeeded, no process of those runs can change anything, even through a file that it has open.
It waits up to about 20 s for a silent node that writes one of their files. If it fails, run it again.

Examples:
  stripeline end-run /mnt/scratch --earlier         (in Slurm's prolog, or first in a batch script)
  stripeline end-run /mnt/scratch --job 4711        (in the job that replaces job 4711)
  stripeline end-run /mnt/scratch --name ocean-17   (outside Slurm, for STRIPELINE_RUN=ocean-17)")]
pub struct EndRun {
    /// The mount point, or a directory inside it
    mount: PathBuf,
    /// End the earlier runs of the Slurm job that this command runs for, and leave its present run alone
    #[arg(long, group = "runs")]
    earlier: bool,
    /// End every run of this Slurm job, even one that Slurm requeues in the next 24 hours
    #[arg(long, group = "runs", value_name = "ID", value_parser = job_number)]
    job: Option<u64>,
    /// End the run whose processes have this name in STRIPELINE_RUN. It misses those that also have SLURM_JOB_ID
    #[arg(long, group = "runs", value_parser = OsStringValueParser::new().try_map(run_name))]
    name: Option<OsString>,
    /// The Slurm cluster of --job, or '' if its jobs have no SLURM_CLUSTER_NAME [default: $SLURM_CLUSTER_NAME]
    #[arg(long, value_name = "NAME", conflicts_with_all = ["earlier", "name"])]
    cluster: Option<OsString>,
    /// The job's owner. Only root may name another user [default: yourself, or for root with --earlier, $SLURM_JOB_UID]
    #[arg(long, value_parser = accounts::uid)]
    user: Option<u32>,
    /// Fail if there is no answer within this time
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = values::duration)]
    timeout: Duration,
}

impl EndRun {
    pub fn run(self) -> Result<()> {
        let call = self.request(rustix::process::geteuid().as_raw())?;
        let files =
            check::ask_in_time(&self.mount, self.timeout, move |path| Channel::open(path)?.call(call))?;
        let noun = if files == 1 { "file" } else { "files" };
        output::emit(&format!("ended; the job had {files} {noun} open for writing\n"))
    }

    fn request(&self, caller: u32) -> Result<EndRuns, Usage> {
        let (id, before) = match (&self.name, self.job) {
            (Some(name), _) => (id_of_name(name)?, AFTER_EVERY_RUN),
            (_, Some(job)) => (self.id_of_job(job)?, AFTER_EVERY_RUN),
            _ => own_run()?,
        };
        let prologs_user = if self.earlier && caller == 0 { number("SLURM_JOB_UID")? } else { None };
        let user = self.user.or(prologs_user).unwrap_or(caller);
        if caller != 0 && user != caller {
            return Err(Usage(format!("only root may end the runs of {}", accounts::user_name(user))));
        }
        Ok(EndRuns { user, id, before })
    }

    /// A wrong cluster would end nothing, and nothing would show that. So it has no default outside a job.
    fn id_of_job(&self, job: u64) -> Result<u64, Usage> {
        let cluster = self.cluster.clone().or_else(|| env::var_os("SLURM_CLUSTER_NAME")).ok_or_else(|| {
            Usage("SLURM_CLUSTER_NAME is not set, so give --cluster; `scontrol show config` has the ClusterName".into())
        })?;
        Ok(JobRun::slurm_id(job, Some(cluster.as_bytes())))
    }
}

fn id_of_name(name: &OsString) -> Result<u64, Usage> {
    if env::var_os("SLURM_JOB_ID").is_some() {
        return Err(Usage(format!(
            "{} has no effect in a Slurm job, so --name would end nothing there; use --earlier or --job",
            JobRun::NAME_VARIABLE
        )));
    }
    Ok(JobRun::named_id(name.as_bytes()))
}

/// A prolog and a batch script get the restart count under different names.
fn own_run() -> Result<(u64, RunRank), Usage> {
    let job = number("SLURM_JOB_ID")?.ok_or_else(|| {
        Usage("--earlier needs SLURM_JOB_ID, so run it in Slurm's prolog or in a batch script".into())
    })?;
    let cluster = env::var_os("SLURM_CLUSTER_NAME");
    let restarts = number("SLURM_JOB_RESTART_COUNT")?.or(number("SLURM_RESTART_COUNT")?).unwrap_or(0);
    let before = RunRank { restarts, started: number("SLURM_JOB_START_TIME")? };
    Ok((JobRun::slurm_id(job, cluster.as_deref().map(OsStrExt::as_bytes)), before))
}

fn number<T: std::str::FromStr>(variable: &str) -> Result<Option<T>, Usage> {
    let Some(text) = env::var_os(variable).filter(|text| !text.is_empty()) else { return Ok(None) };
    let parsed = text.to_str().and_then(|text| text.trim().parse().ok());
    parsed.map(Some).ok_or_else(|| Usage(format!("{variable} is {text:?}, which is not a number")))
}

fn job_number(text: &str) -> Result<u64, String> {
    let number = text.trim().parse::<u32>().map_err(|_| {
        "give the job's SLURM_JOB_ID, a plain number; for an array's task, `scontrol show job` has it as JobId"
    })?;
    Ok(number.into())
}

fn run_name(name: OsString) -> Result<OsString, &'static str> {
    if name.is_empty() { Err("a run's name cannot be empty") } else { Ok(name) }
}
