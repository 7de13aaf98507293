//! One cluster: making it, and finding its parts. `nodes` starts and breaks them, and `questions` asks.
//!
//! Every call returns once what it did has taken effect: a killed node is gone and its port is free,
//! a paused one is stopped, a started mount is mounted. Calls on different nodes may run in parallel.

mod nodes;
mod questions;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::directory::{Directory, Saved};
use crate::janitor::Janitor;
use crate::plan::Loopback;
use crate::{Error, Network, Node, Plan, Result, at, wait_until};
use questions::printed_by;

/// Storage servers that are listed as ways in, so that losing the metadata nodes and a server leaves some.
const LISTED_SERVERS: usize = 3;

/// A cluster on this machine.
pub struct Cluster {
    binary: PathBuf,
    directory: Directory,
    plan: Plan,
    network: Box<dyn Network>,
    /// Only a scratch cluster has one.
    janitor: Option<Janitor>,
}

/// Making a cluster.
impl Cluster {
    /// A scratch cluster that is running, formatted, healthy and mounted.
    pub fn launch(binary: impl AsRef<Path>, plan: Plan) -> Result<Cluster> {
        let cluster = Cluster::scratch(binary, plan)?;
        cluster.up()?;
        Ok(cluster)
    }

    /// The same, with its data in memory if there is room. This is for tests with a deadline of a few seconds, which one
    /// sync can outlast on a busy disk.
    pub fn launch_in_memory(binary: impl AsRef<Path>, plan: Plan) -> Result<Cluster> {
        let memory = Path::new("/dev/shm");
        if !rustix::fs::statvfs(memory).is_ok_and(|space| space.f_bavail * space.f_frsize > 2 << 30) {
            return Cluster::launch(binary, plan);
        }
        let cluster = Cluster::scratch_in(binary, memory, plan)?;
        cluster.up()?;
        Ok(cluster)
    }

    /// A cluster with nothing running yet, in a new directory under `$TMPDIR` or `/var/tmp`. Its
    /// processes, mounts and data go when it is dropped, or when this process dies.
    pub fn scratch(binary: impl AsRef<Path>, plan: Plan) -> Result<Cluster> {
        // Not /tmp, which is often in memory.
        let parent = std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
        Cluster::scratch_in(binary, parent.as_ref(), plan)
    }

    fn scratch_in(binary: impl AsRef<Path>, parent: &Path, plan: Plan) -> Result<Cluster> {
        let dir = tempfile::Builder::new().prefix("stripeline-").tempdir_in(parent).map_err(at(parent))?;
        let mut cluster = Cluster::lasting(binary, dir.path(), plan)?;
        cluster.janitor = Some(Janitor::hire(&cluster.binary, &dir.keep())?);
        Ok(cluster)
    }

    /// The cluster in `dir`, which is made if it is not there. It outlives this process. One that
    /// exists keeps its addresses and its code, and may be given more servers but not fewer.
    pub fn lasting(binary: impl AsRef<Path>, dir: &Path, plan: Plan) -> Result<Cluster> {
        let directory = Directory::open(dir)?;
        let loopback = match directory.saved() {
            None => Loopback::choose(&plan)?,
            Some(saved) if plan.servers < saved.plan.servers => {
                return Err(Error::Directory(dir.into(), "holds a cluster with more servers than that"));
            }
            Some(saved) => saved.loopback,
        };
        directory.save(&Saved { plan: plan.clone(), loopback })?;
        directory.forget_dead_mounts()?;
        let binary = binary.as_ref().to_owned();
        let cluster = Cluster { binary, directory, plan, network: Box::new(loopback), janitor: None };
        cluster.write_config()?;
        if !cluster.key_file().exists() {
            cluster.run(&["keygen", &cluster.key_file().to_string_lossy()])?;
        }
        Ok(cluster)
    }

    /// The plan of the cluster in `dir`, if there is one.
    pub fn plan_in(dir: &Path) -> Option<Plan> {
        Directory::existing(dir).ok()?.saved().map(|saved| saved.plan)
    }

    /// Moves a cluster that has not been started to another network.
    pub fn on_network(mut self, network: impl Network + 'static) -> Result<Cluster> {
        self.network = Box::new(network);
        self.write_config()?;
        Ok(self)
    }

    /// Starts whatever of the plan is not running, formats it if it is new, and waits until it is usable.
    pub fn up(&self) -> Result<()> {
        self.plan.daemons().try_for_each(|node| self.spawn(node))?;
        self.format_once()?;
        self.wait_healthy()?;
        let mounts = || (0..self.plan.mounts).map(Node::Mount);
        mounts().try_for_each(|node| self.spawn(node))?;
        mounts().try_for_each(|node| self.wait_mounted(node))
    }

    fn format_once(&self) -> Result<()> {
        let marker = self.dir().join("formatted");
        if marker.exists() {
            return Ok(());
        }
        let servers = self.plan.servers.to_string();
        let mut arguments = vec!["format", "--servers", &servers];
        arguments.extend(self.plan.code.iter().flat_map(|code| ["--code", code]));
        let mut command = self.command();
        command.args(&arguments).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut format = command.spawn().map_err(at(&self.binary))?;
        // It would wait for ever for a daemon that has died.
        let ended = wait_until("the cluster to be formatted", || {
            self.check_alive()?;
            Ok(format.try_wait().map_err(at(&self.binary))?.is_some())
        });
        let _ = format.kill();
        let output = format.wait_with_output().map_err(at(&self.binary))?;
        ended.and(printed_by(&arguments, output))?;
        fs::write(&marker, "").map_err(at(marker))
    }

    fn write_config(&self) -> Result<()> {
        let config = format!("meta = {}\nkey = \"key\"\n", Value::from(self.meta_addresses()));
        fs::write(self.config_file(), config).map_err(at(self.config_file()))
    }
}

/// Finding its parts.
impl Cluster {
    /// What it was made from.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The directory that holds everything.
    pub fn dir(&self) -> &Path {
        &self.directory.0
    }

    /// Where all its daemons keep their anchors.
    pub fn anchor_dir(&self) -> PathBuf {
        self.dir().join("anchors")
    }

    /// Erases all that could show a stopped daemon that its directory is a copy, as if its whole machine had gone back in
    /// time. The other daemons lose their anchors too, and make them again.
    pub fn disguise_copy(&self, node: Node) -> Result<()> {
        let entries =
            |dir: PathBuf| std::fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
        let files = [self.anchor_dir(), self.home(node)].into_iter().flat_map(entries).flat_map(entries);
        for path in files {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            match (name.starts_with("anchor-") || name.starts_with("born-"))
                .then(|| std::fs::remove_file(&path))
            {
                Some(Err(error)) if error.kind() != std::io::ErrorKind::NotFound => {
                    return Err(at(&path)(error));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The cluster key.
    pub fn key_file(&self) -> PathBuf {
        self.dir().join("key")
    }

    /// A config file that leads to the cluster.
    pub fn config_file(&self) -> PathBuf {
        self.dir().join("stripeline.toml")
    }

    /// Where others reach a daemon.
    pub fn address(&self, node: Node) -> String {
        self.network.advertise(node)
    }

    /// The ways in: what `--meta` takes.
    pub fn meta_addresses(&self) -> Vec<String> {
        self.plan.daemons().take(self.plan.metas + LISTED_SERVERS).map(|node| self.address(node)).collect()
    }

    /// A daemon's data directory, or a mount's mount point.
    pub fn home(&self, node: Node) -> PathBuf {
        self.directory.home(node)
    }

    /// The mount points of the plan.
    pub fn mount_points(&self) -> Vec<PathBuf> {
        (0..self.plan.mounts).map(|index| self.home(Node::Mount(index))).collect()
    }

    /// All that a node has logged, over all its lives.
    pub fn log(&self, node: Node) -> String {
        String::from_utf8_lossy(&fs::read(self.directory.log(node)).unwrap_or_default()).into_owned()
    }

    /// A node's process id, while it runs.
    pub fn pid(&self, node: Node) -> Option<u32> {
        self.directory.process(node).filter(|process| process.is_running()).map(|process| process.id)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.janitor.is_none() {
            return;
        }
        if std::thread::panicking() {
            for node in self.plan.nodes() {
                eprintln!("---- {} ----\n{}", self.directory.log(node).display(), self.last_words(node, 12));
            }
        }
        // Quicker than the janitor's clean stop, and the data is about to go anyway.
        let _ = self.directory.end_everything(Signal::KILL);
    }
}
