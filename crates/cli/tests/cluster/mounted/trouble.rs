//! A mount whose cluster is stuck, and a mount that is stopped or killed.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Stdio};
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node};

use super::syscalls::{this_thread, wait_until_in};
use super::{errno, launch, launch_in_memory, noise, on_both, open, shell};

pub(super) fn servers(cluster: &Cluster) -> impl Iterator<Item = Node> {
    (0..cluster.plan().servers).map(Node::Store)
}

pub(super) fn freeze(cluster: &Cluster) {
    servers(cluster).for_each(|server| cluster.pause(server).unwrap());
}

pub(super) fn thaw(cluster: &Cluster) {
    servers(cluster).for_each(|server| cluster.resume(server));
}

pub(super) fn can_be_killed_in(call: i64, mut process: Child) -> bool {
    wait_until_in(call, process.id());
    process.kill().unwrap();
    let ended = harness::wait_until("a process to die", || Ok(process.try_wait().unwrap().is_some()));
    ended.is_ok() && process.wait().unwrap().signal() == Some(libc::SIGKILL)
}

pub(super) fn peak_memory(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    1024 * peak.trim_end_matches("kB").trim().parse::<u64>().unwrap()
}

#[test]
fn calls_fail_at_the_deadline_and_work_again_when_the_servers_return() {
    let cluster = launch_in_memory(&["--deadline", "3s"]);
    let file = open(&on_both(&cluster, "file")[0]);
    let mut seen = [0; 4];
    file.write_all_at(b"kept", 0).unwrap();

    freeze(&cluster);
    assert_eq!(errno(file.write_at(b"late", 100)), Some(libc::EIO));
    assert_eq!(errno(file.read_at(&mut seen, 0)), Some(libc::EIO));

    thaw(&cluster);
    cluster.wait_healthy().unwrap();
    file.read_exact_at(&mut seen, 0).unwrap();
    assert_eq!(&seen, b"kept");
}

#[test]
fn a_process_that_waits_for_the_cluster_can_be_killed() {
    let cluster = launch(&["--deadline", "1h"]);
    let [path, _] = on_both(&cluster, "file");
    let file = open(&path);
    freeze(&cluster);
    let calls = [
        ("exec dd if=/dev/zero", libc::SYS_write),
        ("exec dd of=/dev/null <&1", libc::SYS_read),
        (r#"exec dd of=/dev/null if="$1""#, libc::SYS_openat),
    ];
    for (script, call) in calls {
        let waiter = shell(script, &[&path]).stdout(file.try_clone().unwrap()).spawn().unwrap();
        assert!(can_be_killed_in(call, waiter), "{script}");
    }
}

/// The fsync needs the inode's lock, which the write has until the mount answers it. It does so early only for others' sake.
#[test]
fn as_root_a_stuck_writer_holds_up_no_other_descriptor_of_its_file_while_several_users_are_active() {
    let stat_as_another =
        |file: &File| assert!(super::syscalls::as_user_in(1000, &[], || file.metadata().is_ok()));
    assert!(syncs_beside_stuck_write(stat_as_another, harness::PATIENCE));
}

#[test]
#[should_panic(expected = "D17: an fsync waited for another descriptor's write")]
fn known_bug_d17_a_lone_users_stuck_writer_holds_up_no_other_descriptor_of_its_file() {
    let has_synced = syncs_beside_stuck_write(|_| {}, Duration::from_secs(5));
    assert!(has_synced, "D17: an fsync waited for another descriptor's write");
}

fn syncs_beside_stuck_write(prepare: fn(&File), patience: Duration) -> bool {
    let cluster = launch(&["--deadline", "1h"]);
    let [path, _] = on_both(&cluster, "file");
    let (own, other) = (open(&path), thread::scope(|scope| scope.spawn(|| open(&path)).join().unwrap()));
    prepare(&own);
    freeze(&cluster);
    thread::scope(|scope| {
        let (started, writer) = mpsc::channel();
        scope.spawn(move || {
            started.send(this_thread()).unwrap();
            other.write_all_at(b"grows the file", 0).unwrap();
        });
        wait_until_in(libc::SYS_pwrite64, writer.recv().unwrap());
        let (report, reported) = mpsc::channel();
        scope.spawn(move || report.send(own.sync_all()));
        let synced = reported.recv_timeout(patience);
        thaw(&cluster);
        synced.map(Result::unwrap).is_ok()
    })
}

#[test]
fn a_mount_stays_small_and_lets_processes_die_however_many_writers_wait() {
    const WRITERS: usize = 96;
    let cluster = launch(&["--synchronous", "--deadline", "1h"]);
    let [here, there] = on_both(&cluster, "file");
    let (slab, opened, frozen) = (noise(2 << 20), Barrier::new(WRITERS + 1), Barrier::new(WRITERS + 1));
    let (started, writers) = mpsc::channel();
    let write = |rank: usize| {
        let file = open(&here);
        started.send(this_thread()).unwrap();
        opened.wait();
        frozen.wait();
        file.write_all_at(&slab, (rank * slab.len()) as u64).unwrap();
    };
    thread::scope(|scope| {
        (0..WRITERS).for_each(|rank| drop(scope.spawn(move || write(rank))));
        opened.wait();
        let mut last = shell("read -r _; exec dd if=/dev/zero", &[]);
        let mut last = last.stdin(Stdio::piped()).stdout(open(&here.with_extension("2"))).spawn().unwrap();
        freeze(&cluster);
        frozen.wait();
        writers.iter().take(WRITERS).for_each(|writer| wait_until_in(libc::SYS_pwrite64, writer));
        last.stdin.take().unwrap().write_all(b"go\n").unwrap();
        let died = can_be_killed_in(libc::SYS_write, last);
        thaw(&cluster);
        assert!(died);
    });
    assert!(fs::read(there).unwrap().chunks(slab.len()).filter(|&seen| seen == slab).count() == WRITERS);
    let peak = peak_memory(cluster.pid(Node::Mount(0)).unwrap());
    assert!(peak < 256 << 20, "the mount grew to {} MiB", peak >> 20);
}

#[test]
fn a_frozen_node_that_lost_its_lock_cannot_truncate_what_the_next_holder_wrote() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let (holder, successor) = (open(&here), open(&there));
    holder.lock().unwrap();
    holder.set_len(1).unwrap();
    cluster.pause(Node::Mount(0)).unwrap();
    let succeeded = successor.lock().and_then(|()| successor.write_all_at(b"fresh", 0));
    cluster.resume(Node::Mount(0));
    succeeded.unwrap();
    assert_eq!(errno(holder.set_len(0)), Some(libc::EIO));
    assert_eq!(fs::read(there).unwrap(), b"fresh");
}

#[test]
fn a_mount_unmounts_when_it_is_stopped_even_with_a_file_open() {
    let cluster = launch(&[]);
    let _open = File::create(&on_both(&cluster, "file")[0]).unwrap();
    cluster.stop(Node::Mount(0)).unwrap();
    assert_eq!(fs::read_dir(&cluster.mount_points()[0]).unwrap().count(), 0);
}

#[test]
fn a_new_mount_takes_the_place_of_a_dead_one_but_not_of_a_live_one() {
    let cluster = launch(&[]);
    let ([path, _], points) = (on_both(&cluster, "file"), cluster.mount_points());
    fs::write(&path, "kept").unwrap();
    let refused = cluster.run(&["mount", points[0].to_str().unwrap()]).unwrap_err();
    assert!(refused.to_string().contains("already a mount"), "{refused}");

    cluster.kill(Node::Mount(0)).unwrap();
    // The kernel aborts a call that is under way as the watchdog ends the connection.
    let mut errors = (0..2).map(|_| errno(fs::read(&path)));
    assert_eq!(errors.find(|&error| error != Some(libc::ECONNABORTED)), Some(Some(libc::ENOTCONN)));
    let mut mount = cluster.command().arg("mount").arg(&points[0]).stderr(Stdio::null()).spawn().unwrap();
    let revived =
        harness::wait_until("the new mount", || Ok(fs::read(&path).is_ok_and(|seen| seen == b"kept")));
    mount.kill().unwrap();
    mount.wait().unwrap();
    revived.unwrap();
}
