//! `soak`: tries the promises under a recorded load, with random faults here or with yours anywhere.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, ensure};
use harness::Plan;
use layout::Code;
use soak::{Clock, Load, Recorder, Schedule};

use crate::{format, local, values};

const EXAMPLES: &str = "\
Examples:
  stripeline soak run --for 30m

  On several machines, while you break the cluster (--first-client differs on each):
  stripeline setstripe /mnt/fs/soak --no-buffered
  stripeline soak record /mnt/fs/soak --journals /var/tmp/j --first-client 100 --for 10m --wall-clock
  Then, with every machine's journals copied below /var/tmp/all:
  stripeline soak judge /var/tmp/all --read-back /mnt/fs/soak --clock-error 20ms";

/// Clients from here up are kept for reading back.
const READERS: u32 = 1_000_000;

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Soak {
    /// Start a local cluster, break it at random under load, and judge what its clients saw
    Run(Run),
    /// Put a random load on a directory of a mount, and record every call
    Record(Record),
    /// Merge recorded journals, and judge them against the promises
    Judge(Judge),
}

#[derive(clap::Args)]
pub struct Run {
    /// How long to go on. Every kind of fault strikes at least once
    #[arg(long = "for", value_name = "TIME", default_value = "30m", value_parser = values::duration)]
    duration: Duration,
    /// Picks the faults [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Storage servers
    #[arg(long, value_name = "N", default_value_t = 8)]
    servers: usize,
    /// Data and parity fragments
    #[arg(long, value_name = "K+M", value_parser = crate::values::new_code)]
    code: Option<Code>,
    /// How long a fault may last. A server is replaced after half of this
    #[arg(long, value_name = "TIME", default_value = "16s", value_parser = values::duration)]
    longest_fault: Duration,
    /// Mount with --buffered, and judge by the contract of buffered writes
    #[arg(long)]
    buffered: bool,
}

#[derive(clap::Args)]
pub struct Record {
    /// The directory that all recorders share; empty when the first one starts. Give it `setstripe --no-buffered`, because the
    /// judge takes a write that has returned to be on disk
    dir: PathBuf,
    /// Where to keep journals: outside the mount, on a disk that keeps its power
    #[arg(long, value_name = "DIR")]
    journals: PathBuf,
    /// The number of this recorder's first client. No two clients may share a number
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..i64::from(READERS) / 2))]
    first_client: u32,
    /// Clients, each a thread
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1024))]
    clients: u32,
    /// How long to go on
    #[arg(long = "for", value_name = "TIME", value_parser = values::duration, required_unless_present = "until_stdin_closes")]
    duration: Option<Duration>,
    /// Go on until standard input ends
    #[arg(long, conflicts_with = "duration")]
    until_stdin_closes: bool,
    /// How long a client rests between calls, at most
    #[arg(long, value_name = "TIME", default_value = "30ms", value_parser = values::duration)]
    rest: Duration,
    /// Time calls by the time of day, as recorders on several machines must
    #[arg(long)]
    wall_clock: bool,
    /// The files are buffered: sync each before closing it, and open some only to write
    #[arg(long)]
    buffered: bool,
}

#[derive(clap::Args)]
pub struct Judge {
    /// Holds the journals, at any depth
    journals: PathBuf,
    /// First read every file back from the load's directory. The recorders must have ended
    #[arg(long, value_name = "DIR")]
    read_back: Option<PathBuf>,
    /// For journals recorded with --wall-clock: how wrong any machine's clock may be
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    clock_error: Option<Duration>,
    /// For journals recorded with --buffered, on mounts that kept their leases
    #[arg(long)]
    buffered: bool,
}

impl Soak {
    pub fn run(self) -> Result<()> {
        match self {
            Soak::Run(run) => run.run(),
            Soak::Record(record) => record.run(),
            Soak::Judge(judge) => judge.run(),
        }
    }
}

impl Run {
    fn run(self) -> Result<()> {
        let Run { duration, seed, servers, code, longest_fault, buffered } = self;
        format::check_shape(servers, code)?;
        let daemon_flags = vec![format!("--grace={}ms", longest_fault.as_millis() / 2)];
        let plan = Plan {
            code: code.map(|code| code.to_string()),
            daemon_flags,
            mount_flags: Vec::from_iter(buffered.then(|| "--buffered".into())),
            ..Plan::servers(servers).mounts(3)
        };
        let schedule =
            Schedule { seed: seed.unwrap_or_else(|| std::process::id().into()), duration, longest_fault };
        let summary = soak::run(&local::this_program()?, plan, schedule, |news| eprintln!("{news}"))?;
        println!("No promise was broken in {summary}.");
        Ok(())
    }
}

impl Record {
    fn run(self) -> Result<()> {
        let Record { dir, journals, first_client, clients, duration, rest, wall_clock, buffered, .. } = self;
        ensure!(dir.is_dir(), "{} is not a directory; make it first", dir.display());
        [&dir, &journals].into_iter().try_for_each(|dir| crate::process::check_owners(dir))?;
        let stop = Arc::new(AtomicBool::new(false));
        let stopper = stop.clone();
        thread::spawn(move || {
            match duration {
                Some(duration) => thread::sleep(duration),
                None => drop(io::copy(&mut io::stdin(), &mut io::sink())),
            }
            stopper.store(true, Ordering::Relaxed);
        });
        let clock = if wall_clock { Clock::Wall } else { Clock::Monotonic };
        Load { dir, journals, clients: first_client..first_client + clients, rest, clock, buffered }
            .run(&stop)
    }
}

impl Judge {
    fn run(self) -> Result<()> {
        let mut history = soak::merge(&self.journals)?;
        ensure!(!history.events().is_empty(), "there are no journals below {}", self.journals.display());
        if let Some(dir) = &self.read_back {
            let client = history.events().iter().map(|event| event.client + 1).fold(READERS, u32::max);
            let clock = if self.clock_error.is_some() { Clock::Wall } else { Clock::Monotonic };
            let mut reader = Recorder::new(dir, &self.journals, client, clock)?;
            reader.sweep(&history)?;
            ensure!(reader.failures() == 0, "{} calls failed in reading back", reader.failures());
            history = soak::merge(&self.journals)?;
        }
        history.widen(self.clock_error.map_or(0, |error| error.as_nanos() as u64));
        history.failures().take(10).for_each(|event| eprintln!("{event}"));
        let summary =
            if self.buffered { soak::check_buffered(&history, None) } else { checker::check(&history) };
        println!("No promise was broken in {}.", summary?);
        Ok(())
    }
}
