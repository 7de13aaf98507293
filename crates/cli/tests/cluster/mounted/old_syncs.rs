//! `syncfs` as Linux before 6.18 makes it, with no request to the mount. `testing/old-kernel` runs it on such a kernel.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::thread;

use harness::{Cluster, Node, wait_until};
use rustix::fs::syncfs;
use rustix::io::Errno;

use super::odd_mounts::{OddMount, without_call};
use super::syscalls::{this_thread, wait_until_in_write_back};
use super::trouble::{freeze, thaw};
use super::{launch, launch_in_memory, on_both, open, shell, succeed};
use crate::fixture::{BINARY, Running};

/// Returns a file with a write that only the first mount's memory has, because the servers are frozen.
fn buffer_while_frozen(cluster: &Cluster, path: &Path) -> File {
    let mut file = open(path);
    file.write_all(b"saved").unwrap();
    syncfs(&file).unwrap();
    freeze(cluster);
    file.write_all(b" later").unwrap();
    file
}

#[test]
fn as_root_syncfs_waits_for_buffered_writes_though_the_mount_gets_no_request() {
    let cluster = launch_in_memory(&["--old-syncfs", "--buffered"]);
    let [here, there] = on_both(&cluster, "file");
    let file = buffer_while_frozen(&cluster, &here);
    thread::scope(|scope| {
        let (caller, cluster) = (this_thread(), &cluster);
        scope.spawn(move || {
            wait_until_in_write_back(libc::SYS_syncfs, caller);
            thaw(cluster);
        });
        syncfs(&file).unwrap();
        cluster.kill(Node::Mount(0)).unwrap();
    });
    assert_eq!(fs::read(there).unwrap(), b"saved later");
}

#[test]
fn as_root_a_loss_fails_every_syncfs_until_it_is_mended_though_the_mount_gets_no_request() {
    let cluster = launch_in_memory(&["--old-syncfs", "--buffered", "--deadline", "3s"]);
    let [here, _] = on_both(&cluster, "file");
    let tops = [(); 4].map(|()| File::open(&cluster.mount_points()[0]).unwrap());
    let file = buffer_while_frozen(&cluster, &here);
    assert_eq!(syncfs(&file), Err(Errno::IO));
    thaw(&cluster);
    thread::scope(|scope| {
        for top in &tops {
            scope.spawn(move || (0..10).for_each(|_| assert_eq!(syncfs(top), Err(Errno::IO))));
        }
    });
    // The kernel reports each error once to each descriptor, even after its cause has gone.
    wait_until("the emptied file to sync", || Ok(File::create(&here).is_ok() && syncfs(&tops[0]).is_ok()))
        .unwrap();
}

/// The filter has `syncfs` succeed without writing the loop device back.
#[test]
fn as_root_a_mount_that_syncfs_does_not_reach_through_its_device_either_buffers_nothing() {
    let cluster = launch(&[]);
    let script = format!(r#"exec {} "$2" mount --old-syncfs "$1""#, without_call(libc::SYS_syncfs, 0));
    let mount = OddMount::start(&cluster, &format!("unset STRIPELINE_IGNORE_SYNCFS; {script}"));
    let script = r#""$1" setstripe --buffered "$2"; "$1" getstripe "$2""#;
    let shown = succeed(&mut shell(script, &[BINARY.as_ref(), &mount.join("file")]));
    assert!(shown.contains("on disk at once, but only on this mount"), "{shown}");
}

/// The end of its namespace writes the device back, and that waits for the dying mount unless its connections end first.
#[test]
fn as_root_a_mount_that_is_alone_in_its_mount_namespace_can_be_killed_while_its_device_is_dirty() {
    let (cluster, point) = (launch(&[]), tempfile::tempdir().unwrap());
    let script = r#"exec unshare --mount "$2" mount --old-syncfs --buffered "$1""#;
    let mut command = shell(script, &[point.path(), BINARY.as_ref()]);
    command.envs(cluster.command().get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mount = Running::start(command.stdin(Stdio::null()));
    let table = format!("/proc/{}/mounts", mount.id());
    let line = format!("{} fuseblk.stripeline", point.path().display());
    wait_until("a mount on a block device", || Ok(fs::read_to_string(&table).unwrap().contains(&line)))
        .unwrap();
    fs::write(format!("/proc/{}/root{}/file", mount.id(), point.path().display()), "dirty").unwrap();
    succeed(&mut shell(&format!("kill -9 {}", mount.id()), &[]));
    assert_eq!(mount.finish().status, None);
}
