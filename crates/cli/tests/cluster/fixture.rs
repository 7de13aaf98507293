//! The ways in which tests reach a cluster: the binary, the benchmark, and the client library.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use client::{Client, MetaLink};
use harness::{Cluster, Plan};
use host::Host;
use serde_json::Value;
use transport::ClusterKey;

pub const BINARY: &str = env!("CARGO_BIN_EXE_stripeline");

/// A cluster that is up and healthy.
pub fn launch(plan: Plan) -> Cluster {
    Cluster::launch(BINARY, plan).unwrap()
}

/// The binary with these words as its arguments, set up to reach the cluster.
pub fn command(cluster: &Cluster, words: &str) -> Command {
    let mut command = cluster.command();
    command.args(words.split_whitespace());
    command
}

/// Runs a command that must succeed, and returns the JSON that it prints.
pub fn json(cluster: &Cluster, words: &str) -> Value {
    let words: Vec<&str> = words.split_whitespace().chain(["--json"]).collect();
    serde_json::from_str(&cluster.run(&words).unwrap()).unwrap()
}

/// Runs the benchmark, which fails unless the size and every byte that it reads are right.
pub fn bench(cluster: &Cluster, flags: &str) -> Value {
    json(cluster, &format!("bench checkpoint {flags}"))
}

/// A checkpoint that was written and kept.
pub struct Kept(String);

impl Kept {
    pub fn write(cluster: &Cluster, flags: &str) -> Kept {
        let report = bench(cluster, &format!("{flags} --read-ranks 0 --keep"));
        Kept(format!("{flags} --restart-from {}", report["seed"]))
    }

    /// Checks its size and every byte, with new clients.
    pub fn verify(&self, cluster: &Cluster) {
        assert!(bench(cluster, &self.0)["restart"].is_object());
    }
}

/// A child whose output is collected, and which is killed if the test ends first.
pub struct Running(Option<Child>);

/// How a command ended.
#[derive(Debug)]
pub struct Ended {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Running {
    pub fn start(command: &mut Command) -> Running {
        Running(Some(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()))
    }

    /// For a daemon, whose stderr is to be read while it runs.
    pub fn logging_to(command: &mut Command, log: &Path) -> Running {
        Running(Some(command.stderr(File::create(log).unwrap()).spawn().unwrap()))
    }

    pub fn id(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.as_mut().unwrap().try_wait().unwrap().is_none()
    }

    pub fn finish(mut self) -> Ended {
        let child = self.0.as_mut().unwrap();
        harness::wait_until("a command to end", || Ok(child.try_wait().unwrap().is_some())).unwrap();
        let output = self.0.take().unwrap().wait_with_output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ended { status: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(child) = &mut self.0 {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Runs a command that must exit with this status, and end with an error that has these words.
#[track_caller]
pub fn assert_refused(command: &mut Command, status: i32, words: &str) {
    let ended = Running::start(command).finish();
    let error = ended.stderr.lines().rfind(|line| line.starts_with("error: ")).unwrap_or_default();
    assert!(ended.status == Some(status) && error.contains(words), "{command:?} gave {ended:#?}");
}

pub fn key(cluster: &Cluster) -> ClusterKey {
    ClusterKey::from_hex(&std::fs::read_to_string(cluster.key_file()).unwrap()).unwrap()
}

pub fn meta_link(cluster: &Cluster) -> MetaLink {
    MetaLink::new(&Host::real(), cluster.meta_addresses(), key(cluster))
}

pub async fn connect(cluster: &Cluster, host: &Host) -> Client {
    Client::connect(host, &cluster.meta_addresses(), key(cluster), Default::default()).await.unwrap()
}
