//! Starts, signals and questions the nodes of one cluster.
//!
//! Every call returns once what it did has taken effect: a killed node is gone and its port is free,
//! a paused one is stopped, a started mount is mounted. Calls on different nodes may run in parallel.

use std::ffi::OsString;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::directory::{Directory, Saved};
use crate::janitor::Janitor;
use crate::plan::Loopback;
use crate::process::Process;
use crate::{Error, Network, Node, Plan, Result, at, mountpoint, wait_until};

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

    /// A cluster with nothing running yet, in a new directory under `$TMPDIR` or `/var/tmp`. Its
    /// processes, mounts and data go when it is dropped, or when this process dies.
    pub fn scratch(binary: impl AsRef<Path>, plan: Plan) -> Result<Cluster> {
        // Not /tmp, which is often in memory.
        let parent = std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
        let dir = tempfile::Builder::new().prefix("stripeline-").tempdir_in(&parent).map_err(at(parent))?;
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
        Directory(dir.into()).saved().map(|saved| saved.plan)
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

/// Starting and breaking nodes.
impl Cluster {
    /// Starts a node, unless it runs. It may be one beyond the plan: a new server, or another mount.
    pub fn start(&self, node: Node) -> Result<()> {
        self.spawn(node)?;
        if let Node::Mount(_) = node { self.wait_mounted(node) } else { Ok(()) }
    }

    /// Stops a node cleanly, with SIGTERM.
    pub fn stop(&self, node: Node) -> Result<()> {
        self.directory.end(&[node], Signal::TERM)
    }

    /// Ends a node with SIGKILL.
    pub fn kill(&self, node: Node) -> Result<()> {
        self.kill_all([node])
    }

    /// Ends several nodes with SIGKILL, at the same moment.
    pub fn kill_all(&self, nodes: impl IntoIterator<Item = Node>) -> Result<()> {
        self.directory.end(&Vec::from_iter(nodes), Signal::KILL)
    }

    /// Kills a node, and starts it again.
    pub fn restart(&self, node: Node) -> Result<()> {
        self.kill(node)?;
        self.start(node)
    }

    /// Freezes a node with SIGSTOP.
    pub fn pause(&self, node: Node) -> Result<()> {
        let Some(process) = self.directory.process(node) else { return Ok(()) };
        process.signal(Signal::STOP);
        wait_until(&format!("{node} to freeze"), || Ok(process.is_paused() || !process.is_running()))
    }

    /// Lets a frozen node go on.
    pub fn resume(&self, node: Node) {
        if let Some(process) = self.directory.process(node) {
            process.signal(Signal::CONT);
        }
    }

    /// Kills a node, and destroys its data. A mount has none, and is unmounted.
    pub fn wipe(&self, node: Node) -> Result<()> {
        self.kill(node)?;
        let home = self.home(node);
        match node {
            Node::Mount(_) => mountpoint::clear(&home),
            _ if home.exists() => fs::remove_dir_all(&home).map_err(at(home)),
            _ => Ok(()),
        }
    }

    fn spawn(&self, node: Node) -> Result<()> {
        if self.pid(node).is_some() {
            return Ok(());
        }
        let (home, log) = (self.home(node), self.directory.log(node));
        mountpoint::clear(&home)?;
        fs::create_dir_all(&home).map_err(at(home))?;
        let log = fs::File::options().create(true).append(true).open(&log).map_err(at(log))?;
        let mut command = self.command_as(Some(node));
        command.args(self.arguments(node)).process_group(0).stdout(Stdio::null()).stderr(log);
        let child = command.spawn().map_err(at(&self.binary))?;
        let process = Process::with_id(child.id()).ok_or_else(|| self.obituary(node))?;
        self.directory.note_started(node, process)
    }

    fn arguments(&self, node: Node) -> Vec<OsString> {
        let (command, flags) = match node {
            Node::Mount(_) => (vec!["mount"], self.plan.mount_flags.clone()),
            Node::Meta(_) => (vec!["meta", "--dir"], self.daemon_flags(node)),
            Node::Store(_) => {
                (vec!["store", "--dir"], [self.daemon_flags(node), self.plan.store_flags.clone()].concat())
            }
        };
        let command = command.into_iter().map(OsString::from);
        command.chain([self.home(node).into()]).chain(flags.into_iter().map(OsString::from)).collect()
    }

    fn daemon_flags(&self, node: Node) -> Vec<String> {
        let mut flags = self.plan.daemon_flags.clone();
        flags.push(format!("--listen={}", self.network.listen(node)));
        flags.push(format!("--advertise={}", self.network.advertise(node)));
        if let (Node::Store(index), Some(domains)) = (node, self.plan.domains) {
            flags.push(format!("--domain=domain-{}", index % domains));
        }
        flags
    }

    fn wait_mounted(&self, node: Node) -> Result<()> {
        wait_until(&format!("{node} to be mounted"), || match self.pid(node) {
            Some(_) => mountpoint::is_mounted(&self.home(node)),
            None => Err(self.obituary(node)),
        })
    }
}

/// Asking it things.
impl Cluster {
    /// The `stripeline` binary, set up to reach this cluster.
    pub fn command(&self) -> Command {
        self.command_as(None)
    }

    /// Runs `stripeline` with these arguments, and returns what it printed.
    pub fn run(&self, arguments: &[&str]) -> Result<String> {
        printed_by(arguments, self.command().args(arguments).output().map_err(at(&self.binary))?)
    }

    /// What `status --json` says.
    pub fn status(&self) -> Result<Value> {
        let printed = self.run(&["status", "--json"])?;
        serde_json::from_str(&printed)
            .map_err(|error| Error::Command { command: "status --json".into(), complaint: error.to_string() })
    }

    /// Waits until every server is caught up and nothing awaits healing.
    pub fn wait_healthy(&self) -> Result<()> {
        wait_until("the cluster to be healthy", || {
            self.check_alive()?;
            Ok(self.status().is_ok_and(|status| status["health"] == "ok"))
        })
    }

    /// Fails if any node has ended that was not told to.
    pub fn check_alive(&self) -> Result<()> {
        let died = |&(node, process): &(Node, Process)| {
            // Another thread may have ended it on purpose since it was listed.
            !process.is_running() && self.directory.process(node) == Some(process)
        };
        self.directory.started().into_iter().find(died).map_or(Ok(()), |(node, _)| Err(self.obituary(node)))
    }

    fn command_as(&self, node: Option<Node>) -> Command {
        let mut words =
            self.network.launcher(node).into_iter().map(OsString::from).chain([(&self.binary).into()]);
        let mut command = Command::new(words.next().expect("the binary, at least"));
        command.args(words).stdin(Stdio::null()).env("STRIPELINE_CONFIG", self.config_file());
        command.env_remove("STRIPELINE_META").env_remove("STRIPELINE_KEY").env_remove("STRIPELINE_HTTP");
        command
    }

    fn obituary(&self, node: Node) -> Error {
        Error::Died { node, last_words: self.last_words(node, 4) }
    }

    fn last_words(&self, node: Node, lines: usize) -> String {
        let log = self.log(node);
        let all: Vec<&str> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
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

fn printed_by(arguments: &[&str], output: std::process::Output) -> Result<String> {
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let complaint = String::from_utf8_lossy(&output.stderr).trim().to_owned();
    Err(Error::Command { command: arguments.join(" "), complaint })
}
