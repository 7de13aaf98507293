//! A node that lacks a safeguard is refused, or is named by `status`.

use std::fs;
use std::process::Command;

use harness::{Cluster, Node, Plan};

use super::mistakes::has_finding;
use super::{await_status, row};
use crate::fixture::{BINARY, Running, assert_refused, launch};

/// The number of the storage server that these tests start by hand.
const EXTRA: usize = 4;

/// Starts it on `disk/node`, in a mount namespace of its own in which `setup` has run.
fn extra_server(cluster: &Cluster, setup: &str, flags: &str) -> Command {
    let script = format!(r#"mkdir -p disk; {setup}; exec "$0" store --dir disk/node --listen "$1" {flags}"#);
    let mut server = Command::new("unshare");
    server.args(["--mount", "sh", "-ec", &script, BINARY, &cluster.address(Node::Store(EXTRA))]);
    server.envs(cluster.command().get_envs().filter_map(|(name, value)| Some((name, value?))));
    server.current_dir(cluster.dir());
    server
}

/// Also checks that no other node is named for it.
fn await_warning(cluster: &Cluster, words: &str) {
    let address = cluster.address(Node::Store(EXTRA));
    let status = await_status(cluster, words, |status| {
        has_finding(status, &[&address, words]) && row(cluster, status, EXTRA)["state"] == "up"
    });
    assert!(!has_finding(&status, &[&cluster.address(Node::Store(0)), words]), "{status:#}");
}

#[test]
fn as_root_status_names_a_node_that_was_refused_direct_io() {
    let cluster = launch(Plan::servers(EXTRA));
    let setup = "mount -t ramfs none disk";
    let _server = Running::start(&mut extra_server(&cluster, setup, ""));
    await_warning(&cluster, "refuses O_DIRECT");
}

#[test]
fn as_root_status_names_a_node_that_cannot_open_its_anchors() {
    let cluster = launch(Plan::servers(EXTRA));
    let setup = "mkdir read-only; mount -t tmpfs -o ro none read-only";
    let _server = Running::start(&mut extra_server(&cluster, setup, "--anchor-dir read-only"));
    await_warning(&cluster, "cannot keep anchors");
}

#[test]
fn as_root_status_names_a_node_that_cannot_write_its_anchors() {
    let cluster = launch(Plan::servers(EXTRA));
    // The top and the node's folder take both inodes.
    let setup = "mkdir full; mount -t tmpfs -o nr_inodes=2 none full";
    let _server = Running::start(&mut extra_server(&cluster, setup, "--anchor-dir full"));
    await_warning(&cluster, "cannot keep anchors");
}

/// No loop device has physical sectors that are larger than its logical ones, so a file covers that figure in sysfs.
#[test]
fn as_root_large_physical_sectors_refuse_a_new_node_and_are_reported_for_an_old_one() {
    let cluster = launch(Plan::servers(EXTRA));
    fs::write(cluster.dir().join("sector"), "16384\n").unwrap();
    let sound = "[ -e image ] || { truncate -s 2G image; mkfs.ext4 -q image; }; mount -o loop image disk";
    let large = format!(
        "{sound}; mount --bind sector /sys/dev/block/$(mountpoint -d disk)/queue/physical_block_size"
    );
    assert_refused(&mut extra_server(&cluster, &large, ""), 1, "sectors of 16384 bytes");

    let first_run = Running::start(&mut extra_server(&cluster, sound, ""));
    await_status(&cluster, "the server to join", |status| row(&cluster, status, EXTRA)["state"] == "up");
    drop(first_run);
    let _second_run = Running::start(&mut extra_server(&cluster, &large, ""));
    await_warning(&cluster, "sectors of 16384 bytes");
}
