//! A cluster's directory. It is the only record of the cluster, so any process can take one over.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::plan::Loopback;
use crate::process::{self, Process};
use crate::{Error, Node, Plan, Result, at, mountpoint, trust};

/// Unmounts and stops the cluster in `dir`, whoever started it. The data stays.
pub fn shut_down(dir: &Path) -> Result<()> {
    let directory = Directory::existing(dir)?;
    if directory.saved().is_none() {
        return Err(Error::Directory(dir.into(), "holds no local cluster"));
    }
    directory.end_everything(Signal::TERM)
}

/// Whether any process of the cluster in `dir` is running.
pub fn is_running(dir: &Path) -> bool {
    Directory::existing(dir).is_ok_and(|it| it.started().iter().any(|(_, process)| process.is_running()))
}

/// What must stay the same when a cluster starts again.
#[derive(Serialize, serde::Deserialize)]
pub(crate) struct Saved {
    pub plan: Plan,
    pub loopback: Loopback,
}

/// A canonical path that no other user can tamper with. Its files name the processes to start and to kill.
pub(crate) struct Directory(pub PathBuf);

impl Directory {
    /// Lays out a new cluster in an empty or missing directory, or finds the one that is there.
    pub fn open(path: &Path) -> Result<Directory> {
        trust::check_private(path)?;
        fs::DirBuilder::new().recursive(true).mode(0o755).create(path).map_err(at(path))?;
        let directory = Directory::existing(path)?;
        if directory.saved().is_none() && fs::read_dir(path).map_err(at(path))?.next().is_some() {
            return Err(Error::Directory(path.into(), "is neither empty nor a local cluster"));
        }
        Ok(directory)
    }

    pub fn existing(path: &Path) -> Result<Directory> {
        let canonical = path.canonicalize().map_err(at(path))?;
        trust::check_private(path).and_then(|()| trust::check_private(&canonical))?;
        Ok(Directory(canonical))
    }

    pub fn saved(&self) -> Option<Saved> {
        load(&self.0.join("plan.json"))
    }

    pub fn save(&self, saved: &Saved) -> Result<()> {
        store(&self.0.join("plan.json"), saved)?;
        ["logs", "run"].iter().try_for_each(|name| fs::create_dir_all(self.0.join(name)).map_err(at(name)))
    }

    /// A daemon's data, or a mount's mount point.
    pub fn home(&self, node: Node) -> PathBuf {
        match node {
            Node::Mount(index) => self.0.join(format!("mnt/{index}")),
            daemon => self.0.join(daemon.to_string()),
        }
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.0.join(format!("logs/{node}.log"))
    }

    /// The process that was last started as this node, unless it was ended on purpose.
    pub fn process(&self, node: Node) -> Option<Process> {
        load::<(Node, Process)>(&self.run_file(node)).map(|(_, process)| process)
    }

    pub fn note_started(&self, node: Node, process: Process) -> Result<()> {
        store(&self.run_file(node), &(node, process))
    }

    /// Every node that was started and not ended on purpose: mounts first.
    pub fn started(&self) -> Vec<(Node, Process)> {
        let files = fs::read_dir(self.0.join("run")).into_iter().flatten().flatten();
        let mut started: Vec<(Node, Process)> = files.filter_map(|file| load(&file.path())).collect();
        started.sort_by_key(|&(node, _)| node);
        started
    }

    /// Takes the mounts that have died, as at a reboot, for ones that were ended on purpose.
    pub fn forget_dead_mounts(&self) -> Result<()> {
        let dead = self.started().into_iter().filter(|(_, process)| !process.is_alive());
        let mounts = dead.map(|(node, _)| node).filter(|node| matches!(node, Node::Mount(_)));
        self.end(&Vec::from_iter(mounts), Signal::KILL)
    }

    /// Ends these nodes at the same moment. A killed mount stays mounted, and dead, as it would in life.
    pub fn end(&self, nodes: &[Node], signal: Signal) -> Result<()> {
        let processes: Vec<Process> = nodes.iter().filter_map(|&node| self.process(node)).collect();
        for &node in nodes {
            // The file is missing if the node was not running, which is no error.
            let _ = fs::remove_file(self.run_file(node));
        }
        process::end_all(&processes, signal)
    }

    /// Ends the mounts while they still have servers to finish with, and then the servers.
    pub fn end_everything(&self, signal: Signal) -> Result<()> {
        let nodes = self.started().into_iter().map(|(node, _)| node);
        let (mounts, daemons): (Vec<_>, Vec<_>) = nodes.partition(|node| matches!(node, Node::Mount(_)));
        self.end(&mounts, signal)?;
        self.end(&daemons, signal)?;
        let mut mount_points = fs::read_dir(self.0.join("mnt")).into_iter().flatten().flatten();
        mount_points.try_for_each(|entry| mountpoint::clear(&entry.path()))
    }

    fn run_file(&self, node: Node) -> PathBuf {
        self.0.join(format!("run/{node}"))
    }
}

fn load<T: DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn store(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_vec_pretty(value).expect("plain data has a JSON form");
    fs::write(path, json).map_err(at(path))
}
