//! `demo`: the main job on a cluster of real processes, with a storage server killed in the middle.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use bench::{Job, Observer, Phase, Place};
use harness::{Cluster, Node, Plan};
use layout::Code;

use crate::access::Entrance;
use crate::benchmark::Stand;
use crate::process::Threads;
use crate::{Usage, format, key, local, progress, values};

const WRITERS: usize = 64;
const READERS: usize = 48;
/// Stands in for the compute nodes.
const CLIENTS: NonZeroUsize = NonZeroUsize::new(4).expect("not zero");
const VICTIM: Node = Node::Store(1);

#[derive(clap::Args)]
pub struct Demo {
    /// Storage servers
    #[arg(long, value_name = "N", default_value_t = 12)]
    servers: usize,
    /// The bytes that each of 64 ranks writes. The data goes under $TMPDIR, or /var/tmp
    #[arg(long, value_name = "SIZE", default_value = "16MiB+13", value_parser = values::size::<u64>)]
    slab: u64,
}

impl Demo {
    pub fn run(self) -> Result<()> {
        format::check_shape(self.servers, None)?;
        let job = Job::new("checkpoint", WRITERS, READERS, self.slab);
        job.check().map_err(|error| Usage(error.to_string()))?;

        let spinner = progress::spinner("starting the cluster");
        let cluster = Cluster::launch(local::this_program()?, Plan::servers(self.servers).trusting_clocks())?;
        drop(spinner);
        let (servers, code) = (self.servers, Code::default_for(self.servers, self.servers)?);
        println!(
            "A metadata node and {servers} storage servers are up, with code {code}, in {}.",
            cluster.dir().display()
        );

        let entrance = Entrance { meta: cluster.meta_addresses(), key: key::read(&cluster.key_file())? };
        let stand = Stand::new(Threads::default(), Some(&entrance))?;
        let (left, killed) = (AtomicU64::new(job.bytes() / 2), OnceLock::new());
        let saboteur = Saboteur { stand: &stand, cluster: &cluster, left, killed };
        let report = stand.through_library(&entrance, CLIENTS, &job, Place::ALONE, &saboteur)?;
        saboteur.killed.into_inner().context("no server was killed")??;
        cluster.check_alive()?;
        println!("\n{}", report.context("the only process gave no report")?);
        Ok(())
    }
}

/// Kills a server once half of the checkpoint is written. It stays dead through the restart.
struct Saboteur<'a> {
    stand: &'a Stand,
    cluster: &'a Cluster,
    /// The bytes to go until then.
    left: AtomicU64,
    killed: OnceLock<harness::Result<()>>,
}

impl Observer for Saboteur<'_> {
    fn begin(&self, phase: Phase, bytes: u64) {
        self.stand.bar.suspend(|| match phase {
            Phase::Checkpoint => println!("{WRITERS} ranks write unaligned slabs of one file."),
            Phase::Restart => println!("{READERS} ranks read it back, with {VICTIM} still dead."),
        });
        self.stand.begin(phase, bytes);
    }

    fn moved(&self, bytes: u64) {
        self.stand.moved(bytes);
        if (1..=bytes).contains(&self.left.fetch_sub(bytes, Ordering::Relaxed)) {
            self.killed.get_or_init(|| self.cluster.kill(VICTIM));
            self.stand.bar.suspend(|| println!("Half way through, {VICTIM} gets kill -9."));
        }
    }

    fn served(&self, phase: Phase) -> BTreeMap<String, u64> {
        self.stand.served(phase)
    }
}
