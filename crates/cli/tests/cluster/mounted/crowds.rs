//! A node whose ranks write more at once than its mount has memory for.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;

use harness::{Cluster, Node, Plan, wait_until};

use super::open;
use super::syscalls::this_thread;

const CALL: usize = 8 << 20;

/// Has each rank make one write, and runs `meanwhile` once all have begun. That is given the number of writes that have ended.
fn checkpoint<T>(file: &File, ranks: usize, meanwhile: impl FnOnce(&AtomicUsize) -> T) -> T {
    let (bytes, ended, (started, threads)) = (vec![7; CALL], AtomicUsize::new(0), mpsc::channel());
    let write = || {
        started.send(this_thread()).unwrap();
        let written = file.write_at(&bytes, 0);
        ended.fetch_add(1, SeqCst);
        assert_eq!(written.unwrap(), CALL);
    };
    thread::scope(|scope| {
        (0..ranks).for_each(|_| drop(scope.spawn(write)));
        for thread in threads.iter().take(ranks) {
            let call = || fs::read_to_string(format!("/proc/{thread}/syscall")).ok();
            let has_begun =
                || Ok(call().is_none_or(|call| call.starts_with(&format!("{} ", libc::SYS_pwrite64))));
            wait_until("a write to begin", has_begun).unwrap();
        }
        meanwhile(&ended)
    })
}

/// A file that ranks can write in parallel, and one whose `fsync` is answered as soon as the mount reads the request.
fn prepare(mount_flags: &[&str]) -> (Cluster, File, File) {
    let plan = Plan { code: Some("4+2".into()), servers: 6, mounts: 1, ..super::plan(mount_flags) };
    let cluster = crate::fixture::launch(plan);
    let [file, idle] = ["file", "idle"].map(|name| open(&cluster.mount_points()[0].join(name)));
    file.set_len(2 * CALL as u64).unwrap();
    file.write_all_at(b"first", 0).unwrap();
    // The `fsync` of a file that this node has not written would ask the servers for other nodes' claims.
    idle.write_all_at(b"first", 0).unwrap();
    (cluster, file, idle)
}

/// CL1.
#[test]
fn as_root_other_calls_overtake_the_writes_of_a_checkpoint() {
    const RANKS: usize = 120;
    let (cluster, file, idle) = prepare(&["--synchronous"]);
    cluster.pause(Node::Mount(0)).unwrap();
    let ended_first = checkpoint(&file, RANKS, |ended| {
        cluster.resume(Node::Mount(0));
        wait_until("a write to end", || Ok(ended.load(SeqCst) > 0)).unwrap();
        idle.sync_all().unwrap();
        ended.load(SeqCst)
    });
    // The mount's budget and its readers hold ten writes.
    assert!(ended_first < RANKS - 15, "the fsync waited for {ended_first} writes");
}

/// CL5.
#[test]
fn as_root_the_writes_of_hundreds_of_ranks_outlast_a_stall() {
    outlast_a_stall(&["--synchronous"]);
}

#[test]
fn as_root_they_do_on_a_mount_that_writes_behind() {
    outlast_a_stall(&[]);
}

fn outlast_a_stall(mount_flags: &[&str]) {
    let (cluster, file, idle) = prepare(mount_flags);
    let servers = || (0..cluster.plan().servers).map(Node::Store);
    servers().for_each(|server| cluster.pause(server).unwrap());
    checkpoint(&file, 290, |_| {
        // Each write may be preceded by a request for the file's capabilities.
        (0..2).for_each(|_| idle.sync_all().unwrap());
        servers().for_each(|server| cluster.resume(server));
    });
}
