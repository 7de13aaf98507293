//! An administrator grows, shrinks, watches and checks a cluster while jobs run.

mod checking;
mod hazards;
mod maintenance;
mod mistakes;
mod resizing;
pub mod watching;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use harness::{Cluster, Node, Plan, wait_until};
use serde_json::Value;

use crate::fixture::bench;

/// A checkpoint with a few chunks in each of a dozen groups.
const OLD_CHECKPOINT: &str = "--path old --ranks 8 --slab 24MiB+13";

fn with_grace(servers: usize, grace: &str) -> Plan {
    Plan { daemon_flags: vec![format!("--grace={grace}")], ..Plan::servers(servers) }
}

/// Runs `worker` while checkpoints are written, read back and deleted. Any error or wrong byte fails the test.
fn under_load(cluster: &Cluster, worker: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let (stopped, checkpoints) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let job = scope.spawn(|| {
            while !stopped.load(SeqCst) {
                bench(cluster, "--path load --ranks 4 --slab 8MiB+13 --call 256KiB");
                checkpoints.fetch_add(1, SeqCst);
            }
        });
        let _stop = Stop(&stopped);
        wait_until("the job to run", || Ok(checkpoints.load(SeqCst) > 0 || job.is_finished())).unwrap();
        worker();
    });
}

/// Waits for a status of which `condition` holds.
fn await_status(cluster: &Cluster, what: &str, condition: impl Fn(&Value) -> bool) -> Value {
    let mut status = Value::Null;
    let waited = wait_until(what, || {
        cluster.check_alive()?;
        status = cluster.status().unwrap_or_default();
        Ok(status["leader"].is_string() && condition(&status))
    });
    waited.unwrap_or_else(|error| panic!("{error}: {status:#}"));
    status
}

fn servers(status: &Value) -> &[Value] {
    status["servers"].as_array().unwrap()
}

/// A storage server's row in a status, or null.
fn row<'a>(cluster: &Cluster, status: &'a Value, server: usize) -> &'a Value {
    let address = cluster.address(Node::Store(server));
    servers(status).iter().find(|row| row["address"] == address).unwrap_or(&Value::Null)
}

/// Kills servers, and as few voters as can be, so that the metadata service stays up.
fn kill_servers(cluster: &Cluster, count: usize) -> Vec<usize> {
    let status = cluster.status().unwrap();
    let mut victims: Vec<usize> = (0..cluster.plan().servers).rev().collect();
    victims.sort_by_key(|&server| row(cluster, &status, server)["votes"] == true);
    victims.truncate(count);
    cluster.kill_all(victims.iter().copied().map(Node::Store)).unwrap();
    victims
}
