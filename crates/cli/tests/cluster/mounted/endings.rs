//! Mounts that end at a bad moment.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::{Child, ExitStatus, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node, Plan, wait_until};
use rustix::fs::fgetxattr;
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, Signal, kill_process};

use super::applications::library;
use super::stalls::{go_on, start_caller};
use super::syscalls::{attach_debugger, this_thread, wait_until_in, with_map};
use super::trouble::{freeze, servers, thaw};
use super::{errno, launch, noise, on_both, open, shell};

/// Ends the first mount's connection, as `umount -f` does. A file must be open, so that it stays mounted.
fn abort(cluster: &Cluster) {
    assert_eq!(unmount(&cluster.mount_points()[0], UnmountFlags::FORCE), Err(Errno::BUSY));
}

/// The mount answers this by itself, and reads requests in order.
fn await_earlier_requests(file: &File) {
    assert_eq!(fgetxattr(file, "security.none", &mut [0; 0]), Err(Errno::OPNOTSUPP));
}

/// The first mount loses its connection with an overwrite in hand. It goes on only once the second mount has written the same bytes.
#[test]
fn as_root_a_write_that_failed_with_its_connection_does_not_land_over_a_later_one() {
    let cluster = launch(&["--buffered"]);
    let paths = on_both(&cluster, "file");
    fs::write(&paths[1], "first").unwrap();
    let there = File::options().write(true).open(&paths[1]).unwrap();
    let here = &File::options().write(true).custom_flags(libc::O_SYNC).open(&paths[0]).unwrap();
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
        wait_until_in(libc::SYS_pwrite64, writer.recv().unwrap());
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

/// The mount reads the rest of a large append from its caller's memory, and so becomes its own caller. Returns
/// the file's bytes and the appender, once the mount waits for a page that the frozen servers have.
fn stall_append_from_mapping(cluster: &Cluster) -> (Vec<u8>, Child) {
    let ([path, _], bytes) = (on_both(cluster, "file"), noise(24 << 20));
    fs::write(&path, &bytes).unwrap();
    let (file, mut appender) = (open(&path), start_caller("copy", &path));
    freeze(cluster);
    go_on(&mut appender);
    let mount = cluster.pid(Node::Mount(0)).unwrap();
    wait_until("a page fault", || Ok(has_thread_in(libc::SYS_pread64, mount))).unwrap();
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

fn has_thread_in(call: i64, process: u32) -> bool {
    let is_in_call = |thread: fs::DirEntry| {
        let doing = fs::read_to_string(thread.path().join("syscall"));
        doing.is_ok_and(|doing| doing.starts_with(&format!("{call} ")))
    };
    fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten().any(is_in_call)
}

/// Has `end` end the mount after an append has landed, while the seek that corrects its position waits. Another write on the
/// same descriptor keeps that seek out, and itself waits for a page of a paused mount. Returns how the appender
/// exited, or `None` if the seek came first.
fn end_before_position_is_corrected(
    cluster: &Cluster,
    is_preloaded: bool,
    end: fn(&Cluster),
) -> Option<ExitStatus> {
    let [here, there] = on_both(cluster, &format!("log-{}", rand::random::<u64>()));
    let log = File::options().create(true).append(true).open(&here).unwrap();
    let source = open(&cluster.mount_points()[2].join(here.file_name().unwrap()).with_extension("page"));
    source.write_all_at(b"page", 0).unwrap();
    let preload = is_preloaded.then(|| ("LD_PRELOAD", library("libstripeline_preload.so")));
    let mut outcome = None;
    let stage = |page: &mut [u8]| {
        let mut appender = shell("read go; printf a", &[]);
        appender.envs(preload).stdin(Stdio::piped()).stdout(log.try_clone().unwrap());
        let mut appender = appender.spawn().unwrap();
        // Its `exec` closes this process's files, which a paused mount would hold up.
        wait_until("the shell", || Ok(has_thread_in(libc::SYS_read, appender.id()))).unwrap();
        if is_preloaded {
            // Or the mount would hold it, and leave nothing for the library to do.
            attach_debugger(appender.id()).unwrap();
        }
        fs::write(&there, "BBBB").unwrap();
        cluster.pause(Node::Mount(2)).unwrap();
        freeze(cluster);
        appender.stdin.take().unwrap().write_all(b"\n").unwrap();
        wait_until_in(libc::SYS_write, appender.id());
        let seeker = if is_preloaded { appender.id() } else { cluster.pid(Node::Mount(0)).unwrap() };
        let is_staged = thread::scope(|scope| {
            let (started, blocker) = mpsc::channel();
            let mut log = &log;
            scope.spawn(move || started.send(this_thread()).map(|()| log.write(page)));
            let stack = format!("/proc/{}/stack", blocker.recv().unwrap());
            let is_faulting = || Ok(fs::read_to_string(&stack).unwrap().contains("handle_mm_fault"));
            let mut has_ended = false;
            let is_decided = || {
                has_ended = appender.try_wait().unwrap().is_some();
                Ok(has_ended || has_thread_in(libc::SYS_lseek, seeker))
            };
            thaw(cluster);
            let waited =
                wait_until("a page fault", is_faulting).and_then(|()| wait_until("the seek", is_decided));
            if !has_ended {
                end(cluster);
            }
            cluster.resume(Node::Mount(2));
            waited.map(|()| !has_ended).unwrap()
        });
        let status = appender.wait().unwrap();
        outcome = is_staged.then_some(status);
    };
    with_map(&source, 4, libc::MAP_PRIVATE, stage).unwrap();
    outcome
}

/// D70.
#[test]
fn as_root_an_append_does_not_succeed_if_an_abort_leaves_its_position_wrong() {
    let ends = [false, true].map(|is_preloaded| {
        let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
        (0..20).find_map(|_| end_before_position_is_corrected(&cluster, is_preloaded, abort))
    });
    assert_eq!(ends.map(|end| end.unwrap().code()), [Some(1); 2]);
}

/// WA1.
#[test]
fn as_root_an_appender_outlives_a_mount_that_is_killed_while_it_corrects_the_position() {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    // The mount cannot exit until the other write has its page, so this does not wait.
    let kill = |cluster: &Cluster| {
        let mount = Pid::from_raw(cluster.pid(Node::Mount(0)).unwrap() as i32).unwrap();
        kill_process(mount, Signal::KILL).unwrap();
    };
    let end = (0..20).find_map(|_| end_before_position_is_corrected(&cluster, false, kill));
    assert_eq!(end.unwrap().code(), Some(1), "{end:?}");
}
