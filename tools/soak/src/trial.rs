//! A local cluster under a recorded load, and the verdict on it.
//!
//! The load runs in processes of its own, one for each mount. So it can be killed, and a frozen mount
//! never blocks this process. A trial passes only if the checker accepts its history, no call failed
//! outside [`Trial::excusing_errors`], no node died unasked, and the cluster came back to full health.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::{fs, iter};

use anyhow::{Context, Result, bail, ensure};
use checker::{Event, History, Outcome, Summary};
use harness::{Cluster, Node, Plan, wait_until};

use crate::journal::Journal;
use crate::{Clock, Disk, Recorder, Wiring, shell};

const CLIENTS_PER_MOUNT: u32 = 3;
/// A journal grows by about this much in 50 calls.
const PROGRESS: u64 = 12 << 10;

/// What the nodes run on. Anything but the default needs root.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hardware {
    /// Give each node a link that can be cut and throttled.
    pub links: bool,
    /// Give each daemon a disk of this many bytes, that can fail and lose power.
    pub disks: Option<u64>,
}

impl Hardware {
    /// Why it cannot be had on this machine, if it cannot.
    pub fn obstacle(self) -> Option<&'static str> {
        let lacks = |script| shell::run(script).is_err();
        if self.links
            && lacks("unshare --net sh -ec 'ip link add type veth; tc qdisc; nft add table bridge probe'")
        {
            Some("cutting links needs root, network namespaces, iproute2 and nftables")
        } else if self.disks.is_some() && lacks("test -w \"$(losetup --find)\"; command -v mkfs.ext4") {
            Some("failing disks need root, loop devices and mkfs.ext4")
        } else {
            None
        }
    }
}

fn is_buffered(plan: &Plan) -> bool {
    plan.mount_flags.iter().any(|flag| flag == "--buffered")
}

/// One process of the load.
struct Job {
    process: Child,
    first_client: u32,
}

impl Job {
    fn clients(&self) -> Range<u32> {
        self.first_client..self.first_client + CLIENTS_PER_MOUNT
    }

    fn has_ended(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None))
    }
}

/// A cluster on trial.
pub struct Trial {
    jobs: Vec<Job>,
    // Disks go before the cluster's directory, which holds them.
    disks: BTreeMap<Node, Disk>,
    /// The nodes, to be broken at will.
    pub cluster: Cluster,
    wiring: Option<Wiring>,
    clients: u32,
    /// Clients that were killed, whose last calls never return.
    killed: Vec<u32>,
    excused: Vec<RangeInclusive<u64>>,
}

/// Setting up.
impl Trial {
    /// Starts a cluster and its load, and returns once the load has stored something to lose.
    pub fn start(binary: &Path, plan: Plan, hardware: Hardware) -> Result<Trial> {
        let mut trial = Trial::idle(binary, plan, hardware)?;
        trial.start_load()?;
        Ok(trial)
    }

    /// Starts a cluster, with no load yet. Unless its mounts are `--buffered` they are synchronous, so that the trial shows
    /// that a write is on disk when it returns.
    pub fn idle(binary: &Path, mut plan: Plan, hardware: Hardware) -> Result<Trial> {
        if !is_buffered(&plan) {
            plan.mount_flags.push("--synchronous".into());
        }
        Trial::writing_behind(binary, plan, hardware)
    }

    /// Like [`Trial::idle`], on mounts that write behind. The judge allows for no loss, so no mount may fail.
    pub fn writing_behind(binary: &Path, plan: Plan, hardware: Hardware) -> Result<Trial> {
        if let Some(obstacle) = hardware.obstacle() {
            bail!(obstacle);
        }
        let wiring = hardware.links.then(|| Wiring::new(plan.nodes())).transpose()?;
        let mut cluster = Cluster::scratch(binary, plan)?;
        if let Some(wiring) = &wiring {
            cluster = cluster.on_network(wiring.clone())?;
        }
        let daemons = cluster.plan().daemons();
        let disks = daemons.filter_map(|node| Some((node, hardware.disks?)));
        let disks = disks.map(|(node, bytes)| Ok((node, Disk::new(&cluster.home(node), bytes)?)));
        let disks = disks.collect::<Result<_>>()?;
        let trial = Trial {
            jobs: Vec::new(),
            disks,
            cluster,
            wiring,
            clients: 0,
            killed: Vec::new(),
            excused: Vec::new(),
        };
        trial.cluster.up()?;
        fs::create_dir(trial.dir(0))?;
        fs::create_dir(trial.journals())?;
        Ok(trial)
    }

    /// The load's directory, as one mount sees it.
    pub fn dir(&self, mount: usize) -> PathBuf {
        self.cluster.home(Node::Mount(mount)).join("load")
    }

    pub(crate) fn is_buffered(&self) -> bool {
        is_buffered(self.cluster.plan())
    }

    fn journals(&self) -> PathBuf {
        self.cluster.dir().join("journals")
    }

    /// A new client in this process, whose calls are judged with the rest.
    pub fn recorder(&mut self, mount: usize) -> Result<Recorder> {
        self.clients += 1;
        Recorder::new(&self.dir(mount), &self.journals(), self.clients - 1, Clock::Monotonic)
    }
}

/// The load.
impl Trial {
    /// Starts a job on each mount, and waits for progress.
    pub fn start_load(&mut self) -> Result<()> {
        for mount in 0..self.cluster.plan().mounts {
            let mut command = self.cluster.command();
            command.args(["soak", "record", "--until-stdin-closes"]).arg(self.dir(mount));
            command.arg("--journals").arg(self.journals());
            command.arg(format!("--first-client={}", self.clients));
            command.arg(format!("--clients={CLIENTS_PER_MOUNT}"));
            command.args(self.is_buffered().then_some("--buffered"));
            let process = command.stdin(Stdio::piped()).spawn()?;
            self.jobs.push(Job { process, first_client: self.clients });
            self.clients += CLIENTS_PER_MOUNT;
        }
        self.await_progress()
    }

    /// Waits until every client of the load has made some fifty more calls.
    pub fn await_progress(&self) -> Result<()> {
        self.await_progress_on(0..self.jobs.len())
    }

    /// The same, for the clients on some mounts.
    pub fn await_progress_on(&self, mounts: impl IntoIterator<Item = usize>) -> Result<()> {
        let clients = mounts.into_iter().flat_map(|mount| self.jobs[mount].clients());
        let length =
            |client| fs::metadata(Journal::path(&self.journals(), client)).map_or(0, |file| file.len());
        let goals: Vec<_> = clients.map(|client| (client, length(client) + PROGRESS)).collect();
        wait_until("the load to go on", || Ok(goals.iter().all(|&(client, goal)| length(client) >= goal)))
            .with_context(|| self.calls_in_flight())
    }

    /// Lets the calls in flight return, and ends the load.
    pub fn stop_load(&mut self) -> Result<()> {
        self.jobs.iter_mut().for_each(|job| drop(job.process.stdin.take()));
        wait_until("the load to end", || Ok(self.jobs.iter_mut().all(Job::has_ended)))
            .with_context(|| self.calls_in_flight())?;
        for mut job in self.jobs.drain(..) {
            ensure!(job.process.wait()?.success(), "the recorder failed");
        }
        Ok(())
    }

    /// Ends the load with SIGKILL, in the middle of its calls, and waits until it is gone.
    pub fn kill_load(&mut self) -> Result<()> {
        self.jobs.iter_mut().try_for_each(|job| job.process.kill())?;
        wait_until("the killed load to die", || Ok(self.jobs.iter_mut().all(Job::has_ended)))?;
        self.killed.extend(self.jobs.drain(..).flat_map(|job| job.clients()));
        Ok(())
    }

    /// Every call so far.
    pub fn history(&self) -> Result<History> {
        crate::merge(&self.journals())
    }

    fn calls_in_flight(&self) -> String {
        let history = self.history().unwrap_or_default();
        let pending = history.failures().filter(|event| event.end == u64::MAX).map(Event::to_string);
        iter::once("calls in flight:".into()).chain(pending).collect::<Vec<_>>().join("\n  ")
    }
}

/// Faults, beyond those of [`Cluster`].
impl Trial {
    /// The network. The trial must have been given links.
    pub fn wiring(&self) -> &Wiring {
        self.wiring.as_ref().expect("a trial with links")
    }

    /// A daemon's disk. The trial must have been given disks.
    pub fn disk(&self, node: Node) -> &Disk {
        &self.disks[&node]
    }

    /// Kills a daemon and empties its directory.
    pub fn wipe(&self, node: Node) -> Result<()> {
        self.cluster.kill(node)?;
        shell::run(&format!("find '{}/' -mindepth 1 -delete", self.cluster.home(node).display()))
    }

    /// Kills a daemon, and keeps a copy of its directory.
    pub fn save_disk(&self, node: Node) -> Result<()> {
        self.cluster.kill(node)?;
        self.save_idle_disk(node)
    }

    /// Keeps a copy of the directory of a daemon that is dead or paused.
    pub fn save_idle_disk(&self, node: Node) -> Result<()> {
        let home = self.cluster.home(node);
        shell::run(&format!("rm -rf '{0}.old'; cp -a --sparse=always '{0}/.' '{0}.old'", home.display()))
    }

    /// Kills a daemon, keeps a copy of its directory, and starts it again.
    pub fn copy_disk(&self, node: Node) -> Result<()> {
        self.save_disk(node)?;
        Ok(self.cluster.start(node)?)
    }

    /// Kills a daemon, and puts back the copy that [`Trial::save_disk`] made. Nothing on its machine shows that.
    pub fn restore_disk(&self, node: Node) -> Result<()> {
        self.wipe(node)?;
        // Each file by itself: to sync a file system that others keep writing to can take many minutes.
        let home = self.cluster.home(node);
        shell::run(&format!(
            "cp -a '{0}.old/.' '{0}/'; find '{0}/' -exec sync '{0}/..' {{}} +",
            home.display()
        ))?;
        Ok(self.cluster.disguise_copy(node)?)
    }

    /// Ends these daemons at one instant, and loses all that they had not synced.
    pub fn cut_power(&self, nodes: &[Node]) -> Result<()> {
        self.cluster.kill_all(nodes.iter().copied())?;
        nodes.iter().try_for_each(|&node| self.disk(node).fail())?;
        Disk::power_on(nodes.iter().map(|&node| self.disk(node)))
    }

    /// Calls may fail while `fault` runs. They must still break no promise.
    pub fn excusing_errors<T>(&mut self, fault: impl FnOnce(&mut Trial) -> Result<T>) -> Result<T> {
        let start = Clock::Monotonic.now();
        let result = fault(self);
        self.excused.push(start..=Clock::Monotonic.now());
        result
    }
}

/// The verdict.
impl Trial {
    /// Waits for full health, and for the load to go on.
    pub fn await_recovery(&self) -> Result<()> {
        self.cluster
            .wait_healthy()
            .with_context(|| self.cluster.run(&["status"]).unwrap_or_else(|it| it.to_string()))?;
        self.await_progress()
    }

    /// Ends the load, reads everything back through every mount, and judges the history so far.
    pub fn verify(&mut self) -> Result<Summary> {
        self.stop_load()?;
        let history = self.history()?;
        let sweeps = (0..self.cluster.plan().mounts).map(|mount| self.recorder(mount)?.sweep(&history));
        let sweeps = sweeps.collect::<Result<Vec<_>>>()?;
        let summary = self.judge()?;
        for (mine, theirs) in sweeps.iter().flat_map(|sweep| sweep.iter().zip(&sweeps[0])) {
            ensure!(mine == theirs, "two mounts disagree about {}", mine.0);
        }
        Ok(summary)
    }

    /// Judges the history so far. The load must have ended.
    pub fn judge(&self) -> Result<Summary> {
        let history = self.history()?;
        let summary = match self.is_buffered() {
            true => crate::check_buffered(&history, Some(&self.excused))?,
            false => checker::check(&history)?,
        };
        let mut errors: Vec<_> = history.failures().filter(|call| !self.is_excused(call)).collect();
        errors.sort_by_key(|call| call.end);
        if let Some(first) = errors.first() {
            bail!("the application saw {} errors, first: {first}", errors.len());
        }
        self.cluster.check_alive()?;
        Ok(summary)
    }

    fn is_excused(&self, call: &Event) -> bool {
        match call.outcome {
            Outcome::Pending => self.killed.contains(&call.client),
            _ => self.excused.iter().any(|window| window.contains(&call.end)),
        }
    }

    /// The end of every trial: full health with no operator, and then nothing lost and nothing wrong.
    pub fn conclude(&mut self) -> Result<Summary> {
        self.await_recovery()?;
        self.verify()
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        // With the mounts gone, no job can be stuck in a call.
        let _ = self.cluster.kill_all(self.cluster.plan().nodes());
        let _ = self.kill_load();
    }
}
