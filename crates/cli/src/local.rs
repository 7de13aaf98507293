//! `local up` and `local down`: a cluster on this machine that outlives the command.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use harness::{Cluster, Plan};
use layout::Code;

use crate::{Usage, format, progress};

#[derive(clap::Subcommand)]
pub enum Local {
    /// Start a cluster, formatting it if it is new, and return when it is usable
    Up(Up),
    /// Unmount and stop a cluster. Its data stays
    Down {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline local up --dir /var/tmp/fs --servers 6 --mounts 1
  stripeline local down --dir /var/tmp/fs")]
pub struct Up {
    /// Holds the cluster's data, logs and mount points
    #[arg(long)]
    dir: PathBuf,
    /// Storage servers, at least 4 [default: as before]
    #[arg(long, value_name = "N")]
    servers: Option<usize>,
    /// Mounts, at DIR/mnt/0 and on [default: as before, or none]
    #[arg(long, value_name = "M")]
    mounts: Option<usize>,
    /// Data and parity fragments, for a new cluster
    #[arg(long, value_name = "K+M", value_parser = crate::values::new_code)]
    code: Option<Code>,
}

impl Local {
    pub fn run(self) -> Result<()> {
        match self {
            Local::Up(up) => up.run(),
            Local::Down { dir } => Ok(harness::shut_down(&dir)?),
        }
    }
}

impl Up {
    fn run(self) -> Result<()> {
        harness::check_owners(&self.dir)?;
        let plan = self.plan()?;
        let was_running = harness::is_running(&self.dir);
        let cluster = Cluster::lasting(this_program()?, &self.dir, plan)?;
        let spinner = progress::spinner(format!("starting {} storage servers", cluster.plan().servers));
        if let Err(error) = cluster.up() {
            if !was_running {
                harness::shut_down(&self.dir)?;
            }
            return Err(error)
                .with_context(|| format!("no cluster came up (see {}/logs)", self.dir.display()));
        }
        drop(spinner);
        describe(&cluster, &self.dir);
        Ok(())
    }

    fn plan(&self) -> Result<Plan, Usage> {
        let code = self.code.map(|code| code.to_string());
        let before = match (Cluster::plan_in(&self.dir), self.servers) {
            (Some(before), _) if code.is_some() && code != before.code => {
                return Err(Usage("a cluster keeps the code that it was made with; leave out --code".into()));
            }
            (Some(before), _) => before,
            (None, Some(servers)) => Plan { code, ..Plan::servers(servers) },
            (None, None) => return Err(Usage("a new cluster needs --servers N".into())),
        };
        let servers = self.servers.unwrap_or(before.servers);
        format::check_shape(servers, self.code)?;
        Ok(Plan { servers, mounts: self.mounts.unwrap_or(before.mounts), ..before }.trusting_clocks())
    }
}

/// The binary that is running, for the harness to start more of.
pub fn this_program() -> Result<PathBuf> {
    std::env::current_exe().context("cannot find the stripeline binary")
}

fn describe(cluster: &Cluster, dir: &Path) {
    println!("A cluster of {} storage servers is up.", cluster.plan().servers);
    for mount_point in cluster.mount_points() {
        println!("  mounted at  {}", mount_point.display());
    }
    println!("  look at it  stripeline status --config {}", cluster.config_file().display());
    println!("  stop it     stripeline local down --dir {}", dir.display());
}
