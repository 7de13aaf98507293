//! The cluster that the tests break, the checkpoints that they write, and what they ask of `status`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use checker::Outcome;
use client::{Client, Servers};
use harness::{Node, Plan, wait_until};
use host::Host;
use protocol::cluster::{FetchGroups, ListGroups};
use protocol::{FileId, Group};
use serde_json::Value;
use soak::{Hardware, Recorder, Trial};
use tokio::runtime::Runtime;
use transport::ClusterKey;

pub const MIB: u64 = 1 << 20;
pub const META: Node = Node::Meta(0);
pub const PLAIN: Hardware = Hardware { links: false, disks: None };
pub const LINKS: Hardware = Hardware { links: true, disks: None };
pub const DISKS: Hardware = Hardware { links: false, disks: Some(2048 * MIB) };

/// A grace time that no test outlasts, and one that every fault does.
pub const PATIENT: &str = "--grace=1h";
pub const HASTY: &str = "--grace=3s";

pub fn binary() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_stripeline"))
}

/// Seven servers at 4+2, so that one is spare, and two mounts.
pub fn plan(daemon_flags: &[&str]) -> Plan {
    let daemon_flags = daemon_flags.iter().map(|flag| flag.to_string()).collect();
    Plan { code: Some("4+2".into()), daemon_flags, ..Plan::servers(7).mounts(2) }
}

/// Ranks, spread over the mounts, that each write one unaligned slab in calls of 1 MiB.
pub struct Job {
    ranks: Vec<Recorder>,
    slab: u64,
}

impl Job {
    pub fn new(trial: &mut Trial, mebibytes: u64) -> Result<Job> {
        const RANKS: usize = 8;
        let mounts = trial.cluster.plan().mounts;
        let ranks = (0..RANKS).map(|rank| trial.recorder(rank % mounts)).collect::<Result<_>>()?;
        Ok(Job { ranks, slab: mebibytes * MIB / RANKS as u64 + 4099 })
    }

    pub fn ranks(&self) -> usize {
        self.ranks.len()
    }

    pub fn bytes(&self) -> u64 {
        self.slab * self.ranks.len() as u64
    }

    pub fn leader(&mut self) -> &mut Recorder {
        &mut self.ranks[0]
    }

    /// Fails with the first error that any rank meets.
    pub fn checkpoint(&mut self, name: &str) -> Result<()> {
        self.checkpoint_at(name, 0, || {})
    }

    /// The same, with the first slab at `base`. Each rank calls `opened` before its first write.
    pub fn checkpoint_at(&mut self, name: &str, base: u64, opened: impl Fn() + Sync) -> Result<()> {
        let slab = self.slab;
        let write_slab = |rank: &mut Recorder, start: u64| {
            let file = rank.create(name, false);
            opened();
            let file = file?.context("a rank cannot open the checkpoint")?;
            for offset in (0..slab).step_by(MIB as usize) {
                succeeded(rank.write(&file, start + offset, MIB.min(slab - offset))?)?;
            }
            succeeded(rank.sync(&file)?)
        };
        thread::scope(|scope| {
            let ranks = self.ranks.iter_mut().zip(0..);
            let ranks: Vec<_> = ranks
                .map(|(rank, index)| scope.spawn(move || write_slab(rank, base + index * slab)))
                .collect();
            ranks.into_iter().try_for_each(|rank| rank.join().expect("a rank panicked"))
        })
    }

    /// Writes a checkpoint under another name, renames it, and deletes all but the last two.
    pub fn rotate(&mut self, number: usize) -> Result<()> {
        self.checkpoint("partial")?;
        succeeded(self.leader().rename("partial", &format!("checkpoint-{number}"))?)?;
        let Some(old) = number.checked_sub(2) else { return Ok(()) };
        succeeded(self.leader().unlink(&format!("checkpoint-{old}"))?)
    }
}

pub fn succeeded(outcome: Outcome) -> Result<()> {
    ensure!(outcome == Outcome::Done, "a call {outcome}");
    Ok(())
}

/// Waits until `status` answers, and satisfies `condition`.
pub fn await_status(trial: &Trial, what: &str, mut condition: impl FnMut(&Value) -> bool) -> Result<()> {
    wait_until(what, || Ok(trial.cluster.status().is_ok_and(|status| condition(&status))))
        .with_context(|| trial.cluster.run(&["status"]).unwrap_or_else(|error| error.to_string()))
}

/// What it takes to ask each storage server directly about one file.
pub struct Probe {
    pub runtime: Runtime,
    pub servers: Servers,
    pub file: FileId,
    /// All the cluster's groups.
    pub groups: Vec<Group>,
}

impl Probe {
    /// `name` is in the load's directory.
    pub fn new(trial: &Trial, name: &str) -> Result<Self> {
        let (runtime, meta) = (Runtime::new()?, trial.cluster.meta_addresses());
        let key =
            ClusterKey::from_hex(&fs::read_to_string(trial.cluster.key_file())?).context("a bad key")?;
        let (servers, file, groups) = runtime.block_on(async {
            let client = Client::connect(&Host::real(), &meta, key, Default::default()).await?;
            let file = client.resolve(&format!("/load/{name}")).await?;
            let groups = client.meta().call(FetchGroups(client.meta().call(ListGroups).await?.ids)).await?;
            let servers = client.servers().clone();
            client.shutdown().await;
            anyhow::Ok((servers, file, groups))
        })?;
        Ok(Self { runtime, servers, file, groups })
    }
}

pub fn servers(status: &Value) -> impl Iterator<Item = &Value> {
    status["servers"].as_array().into_iter().flatten()
}

/// What `status` says of the server at a node's address; null if there is none.
pub fn server<'a>(trial: &Trial, status: &'a Value, node: Node) -> &'a Value {
    servers(status).find(|server| server["address"] == trial.cluster.address(node)).unwrap_or(&Value::Null)
}

/// One of a server's counters, since it started.
pub fn traffic(trial: &Trial, status: &Value, node: Node, counter: &str) -> u64 {
    server(trial, status, node)["traffic"][counter].as_u64().unwrap_or(0)
}

/// Whether `status` has a finding that names a node and contains `text`.
pub fn has_finding(trial: &Trial, status: &Value, node: Node, text: &str) -> bool {
    let mut findings = status["findings"].as_array().into_iter().flatten().filter_map(Value::as_str);
    findings.any(|finding| finding.contains(&trial.cluster.address(node)) && finding.contains(text))
}

/// Waits until other servers have all of this one's seats, and are filled.
pub fn await_rebuilt(trial: &Trial, node: Node) -> Result<()> {
    await_status(trial, &format!("{node} to be replaced"), |status| {
        status["health"] == "ok" && server(trial, status, node)["seats"].as_u64().unwrap_or(0) == 0
    })
}

/// Acts as an operator who knows that a server is destroyed: removes it if `status` comes to name it as awaited, and
/// does nothing if the cluster heals without that.
pub fn remove_if_awaited(trial: &Trial, node: Node) -> Result<()> {
    let mut is_awaited = false;
    await_status(trial, &format!("{node} to be rebuilt or awaited"), |status| {
        is_awaited = server(trial, status, node)["awaited"] == true;
        is_awaited || status["health"] == "ok" && server(trial, status, node)["seats"] == 0
    })?;
    if is_awaited {
        trial.cluster.run(&[
            "server",
            "remove",
            &trial.cluster.address(node),
            "--force",
            "--trust-clocks",
        ])?;
        // The history must show every acknowledged write all the same.
        trial.cluster.run(&["accept-losses"])?;
    }
    Ok(())
}

pub fn votes(trial: &Trial, status: &Value, node: Node) -> bool {
    status["voters"].as_array().is_some_and(|voters| voters.contains(&trial.cluster.address(node).into()))
}

/// Once the metadata node leads and has all its fellow voters: five of those, and the other storage servers. The others
/// begin with the servers that do not vote, and end with the voters beyond the fifth, which seven servers or more have.
pub fn voters_and_others(trial: &Trial) -> Result<(Vec<Node>, Vec<Node>)> {
    let (mut parts, least) = (Default::default(), if trial.cluster.plan().servers < 7 { 5 } else { 7 });
    await_status(trial, "every voter, led by the metadata node", |status| {
        parts =
            (0..trial.cluster.plan().servers).map(Node::Store).partition(|&node| votes(trial, status, node));
        let (voters, _): &(Vec<_>, Vec<_>) = &parts;
        voters.len() >= least && status["leader"] == trial.cluster.address(META)
    })?;
    let (mut voters, mut others) = parts;
    others.extend(voters.split_off(5));
    Ok((voters, others))
}

/// Proves that healing was real: with as many servers gone as there are parities, all must be read.
pub fn verify_without<const M: usize>(trial: &mut Trial, gone: [Node; M]) -> Result<()> {
    trial.stop_load()?;
    trial.cluster.wait_healthy()?;
    trial.cluster.kill_all(gone)?;
    trial.verify().map(drop)
}

/// Caps every daemon's link.
pub fn throttle_all(trial: &Trial, megabits: u32) -> Result<()> {
    trial.cluster.plan().daemons().try_for_each(|node| trial.wiring().throttle(node, megabits))
}

/// The blocks that are taken at or below `path`, in bytes.
pub fn disk_use(path: &Path) -> u64 {
    let below = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| disk_use(&entry.path()));
    below.sum::<u64>() + fs::metadata(path).map_or(0, |metadata| metadata.blocks() * 512)
}

/// What all the storage servers take.
pub fn stored(trial: &Trial) -> u64 {
    (0..trial.cluster.plan().servers).map(|index| disk_use(&trial.cluster.home(Node::Store(index)))).sum()
}

/// A number from one of a node's files in `/proc`, such as `VmHWM` in `status`.
pub fn process_figure(trial: &Trial, node: Node, file: &str, key: &str) -> Result<u64> {
    let pid = trial.cluster.pid(node).with_context(|| format!("{node} is not running"))?;
    let text = fs::read_to_string(format!("/proc/{pid}/{file}"))?;
    let figure =
        text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':')?.split_whitespace().next());
    Ok(figure.with_context(|| format!("no {key}"))?.parse()?)
}

/// Two counts of the bytes that a node has read. One leaves out `io_uring`, and the other whatever was in memory.
pub fn bytes_read(trial: &Trial, node: Node) -> Result<[u64; 2]> {
    Ok([process_figure(trial, node, "io", "rchar")?, process_figure(trial, node, "io", "read_bytes")?])
}

/// Waits until every client of the load is stuck in a call.
pub fn await_stalled(trial: &Trial) -> Result<()> {
    let mut last = (0, Instant::now());
    Ok(wait_until("the load to stall", || {
        let calls = trial.history().map_or(0, |history| history.events().len());
        if calls != last.0 {
            last = (calls, Instant::now());
        }
        Ok(last.1.elapsed() > Duration::from_secs(1))
    })?)
}
