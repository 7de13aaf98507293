//! `bench checkpoint`: the flags of the benchmark, and the progress and server counters around it.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use bench::{Job, Library, Mounts, Observer, Pattern, Phase, Place, Report};
use client::MetaLink;
use indicatif::ProgressBar;
use protocol::cluster::GetStatus;
use protocol::status::ServerState;
use tokio::runtime::Runtime;

use crate::access::{Access, Entrance};
use crate::output::emit;
use crate::process::{self, Threads};
use crate::{Usage, progress, values};

/// These carry the network traffic of all of a process's ranks.
const USUAL_THREADS: usize = 8;

const EXAMPLES: &str = "\
Examples:
  stripeline bench checkpoint --ranks 64 --read-ranks 48 --slab 64MiB+13
  stripeline bench checkpoint --mounts /mnt/a,/mnt/b --pattern strided --call 47008 --json
  srun -N 64 stripeline bench checkpoint --mounts /mnt/scratch --ranks 512 --read-ranks 384 --slab 1GiB+13

Under Slurm or mpirun, the processes share the ranks and meet through the file system. The first reports.";

#[derive(clap::Subcommand)]
pub enum Bench {
    /// Write one shared file from many ranks, read it back with others, and check every byte
    #[command(after_help = EXAMPLES)]
    Checkpoint(Checkpoint),
}

#[derive(clap::Args)]
pub struct Checkpoint {
    #[command(flatten)]
    job: JobFlags,
    /// Go through these directories inside mounts, instead of the client library
    #[arg(long, value_name = "DIR,..", value_delimiter = ',')]
    mounts: Vec<PathBuf>,
    /// Library clients in each process, each with connections of its own
    #[arg(long, value_name = "N", default_value = "1", conflicts_with = "mounts")]
    clients: NonZeroUsize,
    /// This process's number, from 0 [default: from Slurm or MPI]
    #[arg(long, value_name = "I", requires = "processes")]
    process: Option<usize>,
    /// How many processes run the benchmark together
    #[arg(long, value_name = "N", requires = "process")]
    processes: Option<usize>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    threads: Threads,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
struct JobFlags {
    /// Ranks that write, over all processes
    #[arg(long, value_name = "N", default_value_t = 16)]
    ranks: usize,
    /// Ranks that read it back; 0 only writes [default: three quarters of --ranks]
    #[arg(long, value_name = "N")]
    read_ranks: Option<usize>,
    /// The bytes that each rank writes
    #[arg(long, value_name = "SIZE", default_value = "16MiB+13", value_parser = values::size::<u64>)]
    slab: u64,
    /// The bytes in each write
    #[arg(long, value_name = "SIZE", default_value = "1MiB", value_parser = values::size::<u64>)]
    call: u64,
    /// The bytes in each read [default: as --call]
    #[arg(long, value_name = "SIZE", value_parser = values::size::<u64>)]
    read_call: Option<u64>,
    /// One slab for each rank, or the ranks' calls interleaved
    #[arg(long, default_value = "slab", value_parser = ["slab", "strided"])]
    pattern: String,
    /// Each rank calls ftruncate with the final size before it writes
    #[arg(long)]
    presize: bool,
    /// The file, from the root of the file system or from each of --mounts
    #[arg(long, default_value = "bench-checkpoint")]
    path: String,
    /// Remove the file first, if it exists
    #[arg(long)]
    replace: bool,
    /// Leave the file afterwards
    #[arg(long)]
    keep: bool,
    /// Only read: check the file that the run with this seed kept
    #[arg(long, value_name = "SEED", conflicts_with = "replace")]
    restart_from: Option<u64>,
}

impl JobFlags {
    fn job(self) -> Job {
        let JobFlags { ranks, slab, call, presize, path, replace, keep, restart_from, .. } = self;
        let read_ranks = self.read_ranks.unwrap_or(ranks - ranks / 4);
        let read_call = self.read_call.unwrap_or(call);
        let pattern = if self.pattern == "strided" { Pattern::Strided } else { Pattern::Slab };
        Job { path, ranks, read_ranks, slab, call, read_call, pattern, presize, restart_from, replace, keep }
    }
}

impl Bench {
    pub fn run(self) -> Result<()> {
        let Bench::Checkpoint(Checkpoint { job, mounts, clients, process, processes, json, threads, access }) =
            self;
        let usage = |error: bench::Error| Usage(error.to_string());
        let job = job.job();
        job.check().map_err(usage)?;
        let place =
            process.zip(processes).map_or_else(Place::from_launcher, |(own, all)| Place::new(own, all));
        let place = place.map_err(usage)?;
        let report = if mounts.is_empty() {
            let entrance = access.resolve()?;
            let stand = Stand::new(threads, Some(&entrance))?;
            stand.through_library(&entrance, clients, &job, place, &stand)?
        } else {
            for file in mounts.iter().map(|mount| mount.join(job.path.trim_start_matches('/'))) {
                file.parent().map_or(Ok(()), process::check_owners)?;
            }
            // Mounts need no key. With one, the report has the servers' shares too.
            let stand = Stand::new(threads, access.resolve().ok().as_ref())?;
            bench::run(&job, place, &Mounts(mounts), &stand)?
        };
        match report {
            Some(report) if json => emit(&format!("{}\n", serde_json::to_string_pretty(&report)?)),
            Some(report) => emit(&format!("{report}\n")),
            None => Ok(()),
        }
    }
}

/// What a benchmark runs on: a runtime, a progress bar, and a way to the servers' counters.
pub struct Stand {
    pub bar: ProgressBar,
    meta: Option<MetaLink>,
    runtime: Runtime,
}

impl Stand {
    pub fn new(threads: Threads, entrance: Option<&Entrance>) -> Result<Stand> {
        process::log_to_stderr("error");
        let runtime = threads.runtime(USUAL_THREADS)?;
        let meta = runtime.block_on(async { entrance.map(Entrance::meta_link) });
        Ok(Stand { bar: progress::bytes(), meta, runtime })
    }

    /// Runs a job on new clients of the library, and closes them whatever the outcome.
    pub fn through_library(
        &self,
        entrance: &Entrance,
        clients: NonZeroUsize,
        job: &Job,
        place: Place,
        observer: &dyn Observer,
    ) -> Result<Option<Report>> {
        let connect = |_| self.runtime.block_on(entrance.connect(client::Options::default()));
        let clients = (0..clients.get()).map(connect).collect::<Result<_, _>>()?;
        let library = Library { runtime: self.runtime.handle().clone(), clients };
        let outcome = bench::run(job, place, &library, observer);
        self.bar.finish_and_clear();
        library.clients.iter().for_each(|client| self.runtime.block_on(client.shutdown()));
        Ok(outcome?)
    }
}

impl Observer for Stand {
    fn begin(&self, phase: Phase, bytes: u64) {
        self.bar.reset();
        self.bar.set_length(bytes);
        self.bar.set_message(phase.to_string());
    }

    fn moved(&self, bytes: u64) {
        self.bar.inc(bytes);
    }

    fn served(&self, phase: Phase) -> BTreeMap<String, u64> {
        let status = self.meta.as_ref().and_then(|meta| self.runtime.block_on(meta.call(GetStatus)).ok());
        let servers = status.into_iter().flat_map(|status| status.servers);
        // The counts of one that does not answer are old.
        let answering =
            servers.filter(|server| !matches!(server.state, ServerState::Down | ServerState::Replaced));
        let counts = answering.map(|server| match phase {
            Phase::Checkpoint => (server.address, server.traffic.written_bytes),
            Phase::Restart => (server.address, server.traffic.read_bytes),
        });
        counts.collect()
    }
}
