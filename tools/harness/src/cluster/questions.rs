//! Asking a cluster things: by the `stripeline` command, and by looking at its processes.

use std::ffi::OsString;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::Cluster;
use crate::process::Process;
use crate::{Error, Node, Result, at, wait_until};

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

    /// Takes the operator's step after a change of disk: removes each server in whose place a new directory runs.
    pub fn remove_displaced(&self, flags: &[&str]) -> Result<()> {
        let status = self.status()?;
        let servers = status["servers"].as_array().into_iter().flatten();
        let mut ids =
            servers.filter(|it| it["displaced_from"].is_string()).filter_map(|it| it["id"].as_str());
        ids.try_for_each(|id| self.run(&[&["server", "remove", id], flags].concat()).map(drop))
    }

    /// Fails if any node has ended that was not told to.
    pub fn check_alive(&self) -> Result<()> {
        let died = |&(node, process): &(Node, Process)| {
            // Another thread may have ended it on purpose since it was listed.
            !process.is_running() && self.directory.process(node) == Some(process)
        };
        self.directory.started().into_iter().find(died).map_or(Ok(()), |(node, _)| Err(self.obituary(node)))
    }

    pub(super) fn command_as(&self, node: Option<Node>) -> Command {
        let mut words =
            self.network.launcher(node).into_iter().map(OsString::from).chain([(&self.binary).into()]);
        let mut command = Command::new(words.next().expect("the binary, at least"));
        command.args(words).stdin(Stdio::null()).env("STRIPELINE_CONFIG", self.config_file());
        command.env("STRIPELINE_ANCHOR_DIR", self.anchor_dir());
        command.env_remove("STRIPELINE_META").env_remove("STRIPELINE_KEY").env_remove("STRIPELINE_HTTP");
        command
    }

    pub(super) fn obituary(&self, node: Node) -> Error {
        Error::Died { node, last_words: self.last_words(node, 4) }
    }

    pub(super) fn last_words(&self, node: Node, lines: usize) -> String {
        let log = self.log(node);
        let all: Vec<&str> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }
}

pub(super) fn printed_by(arguments: &[&str], output: std::process::Output) -> Result<String> {
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let complaint = String::from_utf8_lossy(&output.stderr).trim().to_owned();
    Err(Error::Command { command: arguments.join(" "), complaint })
}
