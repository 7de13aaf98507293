//! `meta` and `store`: the two daemons that keep data. They stay in the foreground until SIGTERM.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use host::Host;
use node::{Config, Tuning};

use crate::access::{Access, Entrance};
use crate::process::{self, Threads};
use crate::web::Web;
use crate::{Usage, values};

/// A storage server uses a thread for each core while it is busy, up to this many. Beyond that the steps that it must take
/// one at a time are the limit (journal/lanes.md).
const STORE_LANES: usize = 8;
/// A leader spends half its time in sockets, and a job's nodes all call it at once.
const META_THREADS: usize = 4;

pub const META_EXAMPLES: &str = "\
Examples:
  stripeline meta --dir /srv/meta --listen mds1:7400 --http mds1:7480";

pub const STORE_EXAMPLES: &str = "\
Examples:
  stripeline store --dir /srv/store --listen oss07:7400
  stripeline store --dir /srv/store-7401 --listen 0.0.0.0:7401 --advertise oss07:7401 --domain rack3";

#[derive(clap::Args)]
pub struct Daemon {
    /// Where it keeps its data. An empty directory makes a new node
    #[arg(long)]
    dir: PathBuf,
    /// Where it notes how far --dir has come, so that it notices an old copy. Choose another disk. Nodes may share it
    /// [default: /var/lib/stripeline-anchors for root, else ~/.local/state/stripeline-anchors]
    #[arg(long, value_name = "DIR", env = "STRIPELINE_ANCHOR_DIR")]
    anchor_dir: Option<PathBuf>,
    /// Where it listens
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
    listen: String,
    /// Where others reach it [default: where it listens]
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
    advertise: Option<String>,
    /// How long a storage server may be silent before it is rebuilt elsewhere. Give every daemon the
    /// same, for any may come to lead [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    grace: Option<Duration>,
    /// How long it keeps its seats where there are spare seats, which take over its data after the grace. If it returns within
    /// this time, it catches up only on what it has missed [default: 15 times the grace]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    long_grace: Option<Duration>,
    /// Promise that this virtual machine is never paused with its clocks stopped, so that reads and names need ask fewer
    /// storage servers. A physical x86 machine trusts its clock anyway: give `no` on a virtual machine that passes for one
    #[arg(long, value_name = "yes|no", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "yes", value_parser = values::yes_or_no)]
    trust_clocks: Option<bool>,
    #[command(flatten)]
    web: Web,
    #[command(flatten)]
    threads: Threads,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
pub struct Store {
    /// Its failure domain, such as a rack: servers that may fail together [default: the host that it advertises]
    #[arg(long, value_name = "NAME", value_parser = values::name)]
    domain: Option<String>,
    /// The longest that the scrubber should take to read all that is stored. It reads at least 4 MiB/s [default: 7d]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    scrub_period: Option<Duration>,
    /// How long the scrubber rests between passes over the disk [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    scrub_rest: Option<Duration>,
    /// Serve only mounts and daemons: `stripeline run` and the C API then go through the kernel. Give every
    /// storage server the same
    #[arg(long)]
    no_capabilities: bool,
    #[command(flatten)]
    daemon: Daemon,
}

impl Daemon {
    /// Runs a metadata node.
    pub fn run(self) -> Result<()> {
        let config = self.config()?;
        self.threads
            .serve(META_THREADS, async { self.serve(Host::real(), config, node::Daemon::metadata).await })
    }

    async fn serve(
        &self,
        host: Host,
        config: Config,
        start: impl AsyncFnOnce(&Host, Config) -> Result<node::Daemon, node::Error>,
    ) -> Result<()> {
        let mut terminated = std::pin::pin!(process::termination()?);
        let site = self.web.listen().await?;
        // A recovered node can wait for the others for a long time.
        let mut node = tokio::select! {
            node = start(&host, config) => node?,
            () = &mut terminated => return Ok(()),
        };
        site.serve_node(node.meta_link(), node.meter());
        tokio::select! {
            error = node.failed() => return Err(error.into()),
            () = terminated => node.stop().await,
        }
        Ok(())
    }

    fn config(&self) -> Result<Config> {
        let advertise = self.advertise.clone().unwrap_or_else(|| self.listen.clone());
        if advertise.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified()) {
            return Err(Usage(format!("others cannot reach {advertise}; give --advertise HOST:PORT")).into());
        }
        let anchors = self.anchor_dir.clone().unwrap_or_else(default_anchor_dir);
        [&self.dir, &anchors].into_iter().try_for_each(|dir| process::check_directory(dir))?;
        let Entrance { meta, key } = self.access.resolve()?;
        let mut tuning = Tuning::default();
        tuning.cluster.long_grace = self.long_grace;
        tuning.cluster.grace = self.grace.unwrap_or(tuning.cluster.grace);
        tuning.store.trusts_clock = self.trust_clocks.unwrap_or_else(|| !host::may_be_frozen());
        tuning.cluster.trusts_clock = tuning.store.trusts_clock;
        Ok(Config {
            dir: self.dir.clone(),
            anchors,
            listen: self.listen.clone(),
            advertise,
            meta,
            key,
            build: crate::build().into(),
            tuning,
        })
    }
}

/// It outlasts a reboot, and is seldom on a disk that holds a node's data.
fn default_anchor_dir() -> PathBuf {
    let home = std::env::home_dir().filter(|_| !rustix::process::geteuid().is_root());
    home.map_or("/var/lib".into(), |home| home.join(".local/state")).join("stripeline-anchors")
}

impl Store {
    pub fn run(self) -> Result<()> {
        let mut config = self.daemon.config()?;
        config.tuning.store.scrub_period = self.scrub_period.unwrap_or(config.tuning.store.scrub_period);
        config.tuning.store.scrub_rest = self.scrub_rest.unwrap_or(config.tuning.store.scrub_rest);
        config.tuning.store.takes_capabilities = !self.no_capabilities;
        let start = async |host: &Host, config| node::Daemon::storage(host, config, self.domain).await;
        self.daemon
            .threads
            .serve_on_lanes(STORE_LANES, async |host| self.daemon.serve(host, config, start).await)
    }
}
