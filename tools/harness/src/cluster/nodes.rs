//! Starting and breaking nodes.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::process::Signal;

use super::Cluster;
use crate::process::Process;
use crate::{Node, Result, at, mountpoint, wait_until};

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

    /// Detaches a mount, so that its daemon ends by itself once the last file is closed.
    ///
    /// Any mount namespace that was made meanwhile has a copy of the mount, which would keep the daemon running. Removing
    /// the mount point detaches those copies too.
    pub fn detach(&self, mount: usize) -> Result<()> {
        let home = self.home(Node::Mount(mount));
        fuse::unmount(&home)?;
        fs::remove_dir(&home).map_err(at(home))
    }

    pub(super) fn spawn(&self, node: Node) -> Result<()> {
        match self.directory.process(node) {
            Some(process) if process.is_alive() => return Ok(()),
            // It may still be on its way out.
            Some(_) => self.kill(node)?,
            None => {}
        }
        let (home, log) = (self.home(node), self.directory.log(node));
        // What is mounted on a daemon's directory is its disk.
        if let Node::Mount(_) = node {
            mountpoint::clear(&home)?;
        }
        fs::DirBuilder::new().recursive(true).mode(0o755).create(&home).map_err(at(home))?;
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
        // The servers may all share one host, so each is told to act as a machine of its own.
        if let Node::Store(index) = node {
            flags.push(format!("--domain=domain-{}", self.plan.domains.map_or(index, |count| index % count)));
        }
        flags
    }

    pub(super) fn wait_mounted(&self, node: Node) -> Result<()> {
        wait_until(&format!("{node} to be mounted"), || match self.pid(node) {
            Some(_) => mountpoint::is_mounted(&self.home(node)),
            None => Err(self.obituary(node)),
        })
    }
}
