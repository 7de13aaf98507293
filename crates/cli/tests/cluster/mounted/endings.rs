//! Mounts that end at a bad moment.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::Child;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node, wait_until};
use rustix::fs::fgetxattr;
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, Signal, kill_process};

use super::stalls::{go_on, start_caller};
use super::syscalls::{this_thread, wait_until_in};
use super::trouble::{freeze, servers, thaw};
use super::{errno, launch, noise, on_both, open};

/// Ends the first mount's connection, as `umount -f` does. A file must be open, so that it stays mounted.
fn abort(cluster: &Cluster) {
    assert_eq!(unmount(&cluster.mount_points()[0], UnmountFlags::FORCE), Err(Errno::BUSY));
}

/// The mount answers this by itself, and reads requests in order.
fn await_earlier_requests(file: &File) {
    assert_eq!(fgetxattr(file, "security.none", &mut [0; 0]), Err(Errno::OPNOTSUPP));
}

/// A permit may be offered some time after the open. Only a buffered write returns while the servers are frozen.
fn await_buffering(cluster: &Cluster, file: &File) {
    let is_buffered = || {
        freeze(cluster);
        thread::scope(|scope| {
            let (done, has_returned) = mpsc::channel();
            scope.spawn(move || file.write_all_at(b"first", 0).map(|()| done.send(())).unwrap());
            let has_returned = has_returned.recv_timeout(Duration::from_secs(1)).is_ok();
            thaw(cluster);
            has_returned
        })
    };
    wait_until("a permit to buffer", || Ok(is_buffered())).unwrap();
    file.sync_all().unwrap();
}

/// The first mount loses its connection with an overwrite in hand, which it has buffered or else is still working on.
/// It goes on only once the second mount has written the same bytes.
fn assert_later_write_outlasts_an_abort(flag: &str, is_buffered: bool) {
    let (how, last_call) =
        if is_buffered { (0, libc::SYS_fsync) } else { (libc::O_SYNC, libc::SYS_pwrite64) };
    let cluster = launch(&[flag]);
    let paths = on_both(&cluster, "file");
    fs::write(&paths[1], "first").unwrap();
    let there = File::options().write(true).open(&paths[1]).unwrap();
    let here = &File::options().write(true).custom_flags(how).open(&paths[0]).unwrap();
    if is_buffered {
        await_buffering(&cluster, here);
    }
    let other = open(&on_both(&cluster, "other")[0]);
    other.write_all_at(b"x", 0).unwrap();
    freeze(&cluster);
    // A mount that has a buffer to drain does not exit at once.
    other.write_all_at(&noise(8 << 20), 0).unwrap();
    // Frozen servers would have the overwrite before the later one.
    cluster.kill_all(servers(&cluster)).unwrap();
    thread::scope(|scope| {
        let (started, writer) = mpsc::channel();
        let write = scope.spawn(move || {
            started.send(this_thread()).unwrap();
            here.write_all_at(b"stale", 0).and_then(|()| here.sync_all())
        });
        wait_until_in(last_call, writer.recv().unwrap());
        await_earlier_requests(&other);
        cluster.pause(Node::Mount(0)).unwrap();
        abort(&cluster);
        assert_eq!(errno(write.join().unwrap()), Some(libc::ECONNABORTED));
    });
    servers(&cluster).for_each(|server| cluster.start(server).unwrap());
    there.write_all_at(b"fresh", 0).unwrap();
    there.sync_all().unwrap();
    cluster.resume(Node::Mount(0));
    wait_until("the mount to end", || Ok(cluster.pid(Node::Mount(0)).is_none())).unwrap();
    assert_eq!(fs::read_to_string(&paths[1]).unwrap(), "fresh");
}

#[test]
fn as_root_a_write_that_failed_with_its_connection_does_not_land_over_a_later_one() {
    assert_later_write_outlasts_an_abort("--buffered", false);
}

#[test]
fn as_root_a_disjoint_buffer_that_has_lost_its_connection_does_not_land_over_a_later_write() {
    assert_later_write_outlasts_an_abort("--disjoint", true);
}

/// The mount reads the rest of a large append from its caller's memory, and so becomes its own caller. Returns
/// the file's bytes and the appender, once the mount waits for a page that the frozen servers have.
fn stall_append_from_mapping(cluster: &Cluster) -> (Vec<u8>, Child) {
    let ([path, _], bytes) = (on_both(cluster, "file"), noise(24 << 20));
    fs::write(&path, &bytes).unwrap();
    let (file, mut appender) = (open(&path), start_caller("copy", &path));
    freeze(cluster);
    go_on(&mut appender);
    let threads = format!("/proc/{}/task", cluster.pid(Node::Mount(0)).unwrap());
    let is_reading = |thread: fs::DirEntry| {
        let doing = fs::read_to_string(thread.path().join("syscall"));
        doing.is_ok_and(|doing| doing.starts_with(&format!("{} ", libc::SYS_pread64)))
    };
    wait_until("a page fault", || Ok(fs::read_dir(&threads).unwrap().flatten().any(is_reading))).unwrap();
    await_earlier_requests(&file);
    (bytes, appender)
}

#[test]
fn as_root_a_mount_can_be_killed_while_it_reads_an_append_from_a_mapping_of_its_own_file() {
    let cluster = launch(&["--no-read-ahead"]);
    let (_, mut appender) = stall_append_from_mapping(&cluster);
    let killed = cluster.kill(Node::Mount(0));
    // Nothing else would end the mount's wait for itself.
    let _ = unmount(&cluster.mount_points()[0], UnmountFlags::FORCE);
    assert!(!appender.wait().unwrap().success());
    killed.unwrap();
}

#[test]
fn as_root_an_append_from_a_mapping_outlasts_a_stall() {
    let cluster = launch(&["--no-read-ahead"]);
    let (bytes, mut appender) = stall_append_from_mapping(&cluster);
    // Longer than the mount waits for a look at a caller.
    thread::sleep(Duration::from_secs(6));
    thaw(&cluster);
    assert!(appender.wait().unwrap().success());
    assert!(fs::read(&on_both(&cluster, "file")[1]).unwrap() == bytes.repeat(2));
}

/// Whoever unmounts a mount on a block device waits for its process to agree, and no signal ends that wait.
#[test]
fn as_root_a_mount_can_be_killed_while_it_unmounts() {
    let cluster = launch(&[]);
    let point = format!(" {} ", cluster.mount_points()[0].display());
    for _ in 0..20 {
        let mount = Pid::from_raw(cluster.pid(Node::Mount(0)).unwrap() as i32).unwrap();
        kill_process(mount, Signal::TERM).unwrap();
        // The moment is too short for a wait that sleeps.
        while fs::read_to_string("/proc/self/mounts").unwrap().contains(&point)
            && cluster.pid(Node::Mount(0)).is_some()
        {}
        cluster.restart(Node::Mount(0)).unwrap();
    }
}
