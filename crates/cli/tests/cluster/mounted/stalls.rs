//! Callers that are signalled, and mounts that are paused or short of room, while the cluster is stuck.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Barrier, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use harness::{Cluster, Node, Plan, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::odd_mounts::OddMount;
use super::syscalls::{as_user_in, this_thread, wait_until_in};
use super::trouble::{can_be_killed_in, freeze, servers, thaw};
use super::{errno, launch, noise, on_both, open, shell, succeed};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mounted/callers.c");

/// Longer than the mount takes to give up a request whose caller has a signal.
const STALL: Duration = Duration::from_secs(3);

/// A scene of `callers.c`, once it is ready.
pub(super) fn start_caller(scene: &str, file: &Path) -> Child {
    let workshop = TempDir::new().unwrap();
    let program = workshop.path().join("program");
    succeed(Command::new("cc").args(["-O", SOURCE, "-o"]).arg(&program));
    let mut caller = Command::new(program)
        .arg(scene)
        .arg(file)
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    assert_eq!(BufReader::new(caller.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap(), "ready");
    caller
}

pub(super) fn go_on(caller: &mut Child) {
    caller.stdin.as_mut().unwrap().write_all(b"!").unwrap();
}

#[test]
fn the_mapped_pages_of_a_process_that_is_killed_in_a_stall_are_written() {
    let cluster = launch(&["--shared-maps"]);
    let [here, there] = on_both(&cluster, "file");
    let mut mapper = start_caller("map", &here);
    freeze(&cluster);
    mapper.kill().unwrap();
    thread::sleep(STALL);
    thaw(&cluster);
    mapper.wait().unwrap();
    open(&here).sync_all().unwrap();
    assert!(fs::read(there).unwrap() == vec![1; 32 << 20]);
}

#[test]
fn as_root_a_caught_signal_does_not_interrupt_an_append_whose_caller_the_mount_cannot_see() {
    let cluster = launch(&[]);
    let mount = OddMount::blind(&cluster);
    let mut appender = start_caller("append", &mount.join("log"));
    freeze(&cluster);
    go_on(&mut appender);
    wait_until_in(libc::SYS_write, appender.id());
    kill_process(Pid::from_child(&appender), Signal::USR1).unwrap();
    thread::sleep(STALL);
    thaw(&cluster);
    assert!(appender.wait().unwrap().success());
    assert_eq!(fs::read_to_string(mount.join("log")).unwrap(), "line\n");
}

#[test]
fn a_waiting_process_whose_name_is_not_utf8_can_be_killed() {
    let cluster = launch(&["--deadline", "1h"]);
    let file = open(&on_both(&cluster, "file")[0]);
    freeze(&cluster);
    let writer = shell(r"printf '\377' > /proc/$$/comm; echo waits", &[]).stdout(file).spawn().unwrap();
    assert!(can_be_killed_in(libc::SYS_write, writer));
}

#[test]
#[should_panic(expected = "D17: a process outlived SIGKILL")]
fn known_bug_d17_an_appender_that_waits_behind_another_cannot_be_killed() {
    let cluster = launch(&["--deadline", "1h"]);
    let [path, _] = on_both(&cluster, "log");
    let [mut first, mut second] = [(); 2].map(|()| start_caller("append", &path));
    freeze(&cluster);
    go_on(&mut first);
    wait_until_in(libc::SYS_write, first.id());
    go_on(&mut second);
    let doing = format!("/proc/{}/syscall", second.id());
    let is_writing = || Ok(fs::read_to_string(&doing).unwrap().starts_with(&format!("{} ", libc::SYS_write)));
    wait_until("a second append", is_writing).unwrap();
    second.kill().unwrap();
    thread::sleep(STALL);
    let has_died = second.try_wait().unwrap().is_some();
    thaw(&cluster);
    assert!(first.wait().unwrap().success() && !second.wait().unwrap().success());
    assert!(has_died, "D17: a process outlived SIGKILL");
}

/// Each of these calls takes one of the kernel's locks before it asks the mount anything, or soon after, so they queue. With a deadline for
/// each in turn, they would take four times as long as is allowed here.
#[test]
fn calls_that_queue_in_the_kernel_do_not_wait_for_one_deadline_after_another() {
    const DEADLINE: Duration = Duration::from_secs(3);
    const CALLS: u32 = 80;
    let cluster = launch(&[&format!("--deadline={}s", DEADLINE.as_secs())]);
    let (root, mut opened) = (&cluster.mount_points()[0], None);
    wait_until("opens within the deadline", || {
        let log = File::options().append(true).create(true).open(root.join("log"));
        opened = File::open(root).ok().zip(log.ok());
        Ok(opened.is_some())
    })
    .unwrap();
    let (directory, log) = opened.unwrap();
    let call = |nth: u32| match nth % 4 {
        0 => File::create(root.join(nth.to_string())).map(drop),
        1 => log.write_at(b"line", 0).map(drop),
        _ => directory.set_permissions(PermissionsExt::from_mode(0o700)),
    };
    let time_to_fail = |nth| {
        let began = Instant::now();
        assert_eq!(call(nth).unwrap_err().raw_os_error(), Some(libc::EIO));
        began.elapsed()
    };
    freeze(&cluster);
    let times = thread::scope(|scope| {
        let calls = Vec::from_iter((0..CALLS).map(|nth| scope.spawn(move || time_to_fail(nth))));
        Vec::from_iter(calls.into_iter().map(|call| call.join().unwrap()))
    });
    let fresh = time_to_fail(2);
    thaw(&cluster);
    assert!(times.iter().all(|took| (DEADLINE..DEADLINE * CALLS / 4).contains(took)), "{times:?}");
    assert!(fresh >= DEADLINE, "a call that had not queued failed after {fresh:?}");
    eprintln!("the last failed after {:?}", times.iter().max());
}

/// Whether a thread of the mount is waiting for the mount itself to answer a `stat`.
pub(super) fn is_in_own_stat(mount: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{mount}/task")).unwrap();
    threads.flatten().any(|thread| {
        let [doing, place] =
            ["syscall", "wchan"].map(|file| fs::read_to_string(thread.path().join(file)).unwrap_or_default());
        doing.starts_with(&format!("{} ", libc::SYS_statx)) && !place.contains("signal")
    })
}

#[test]
fn a_seek_finds_a_truncated_end_though_the_mount_is_paused_while_it_tells_the_kernel() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let (mut seeker, writer, done) = (open(&here), open(&there), AtomicBool::new(false));
    thread::scope(|scope| {
        let seeks = scope.spawn(|| {
            for size in [100, 0].into_iter().cycle().take_while(|_| !done.load(Relaxed)) {
                writer.set_len(size).unwrap();
                assert_eq!(seeker.seek(SeekFrom::End(0)).unwrap(), size);
            }
        });
        let is_caught = |_| {
            // The step is short, so the mount runs for only a moment between two pauses.
            thread::sleep(Duration::from_micros(50));
            cluster.pause(Node::Mount(0)).unwrap();
            let is_caught = is_in_own_stat(cluster.pid(Node::Mount(0)).unwrap());
            if is_caught {
                // Longer than the mount waits for a look at a caller.
                thread::sleep(Duration::from_secs(6));
            }
            cluster.resume(Node::Mount(0));
            is_caught
        };
        let caught =
            wait_until("a pause at that step", || Ok((0..500).any(is_caught) || seeks.is_finished()));
        done.store(true, Relaxed);
        caught.unwrap();
    });
}

#[test]
fn as_root_a_stat_sees_another_mounts_write_during_a_truncate_whose_caller_the_mount_cannot_see() {
    let cluster = launch(&[]);
    let (mount, [_, there]) = (OddMount::blind(&cluster), on_both(&cluster, "file"));
    let (here, there) = (&open(&mount.join("file")), open(&there));
    there.write_all_at(b"x", 99).unwrap();
    freeze(&cluster);
    thread::scope(|scope| {
        scope.spawn(|| here.set_len(101).unwrap());
        thread::sleep(STALL);
        let (started, asker) = mpsc::channel();
        let size = scope.spawn(move || {
            started.send(this_thread()).unwrap();
            here.metadata().unwrap().len()
        });
        wait_until_in(libc::SYS_statx, asker.recv().unwrap());
        thaw(&cluster);
        assert!(size.join().unwrap() >= 100);
    });
}

/// Freezes the servers, and starts more writes than the mount holds in memory. They go on after `meanwhile`.
fn overfill(cluster: &Cluster, path: &Path, meanwhile: impl FnOnce()) -> Vec<Option<i32>> {
    const WRITERS: usize = 64;
    let (slab, opened, frozen) = (noise(2 << 20), Barrier::new(WRITERS + 1), Barrier::new(WRITERS + 1));
    let (started, threads) = mpsc::channel();
    let write = |rank: usize| {
        let file = open(path);
        started.send((rank, this_thread())).unwrap();
        opened.wait();
        frozen.wait();
        errno(file.write_all_at(&slab, (rank * slab.len()) as u64))
    };
    thread::scope(|scope| {
        let writers: Vec<_> = (0..WRITERS).map(|rank| scope.spawn(move || write(rank))).collect();
        opened.wait();
        freeze(cluster);
        frozen.wait();
        for (rank, thread) in threads.iter().take(WRITERS) {
            let doing = || fs::read_to_string(format!("/proc/{thread}/syscall")).unwrap_or_default();
            let has_begun = || {
                Ok(writers[rank].is_finished() || doing().starts_with(&format!("{} ", libc::SYS_pwrite64)))
            };
            wait_until("a write to begin", has_begun).unwrap();
        }
        meanwhile();
        thaw(cluster);
        writers.into_iter().map(|writer| writer.join().unwrap()).collect()
    })
}

/// A file whose `fsync` has nothing to wait for. That of one which this node has not written would ask for other nodes' claims.
fn idle_file(mount: &OddMount) -> File {
    let file = open(&mount.join("idle"));
    file.write_all_at(b"first", 0).unwrap();
    file
}

/// An `fsync` with nothing to wait for is answered as soon as the mount reads it. If it never is, this ends the wait.
fn is_answering(mount: &OddMount, idle: &File) -> bool {
    let idle = idle.try_clone().unwrap();
    let sync = thread::spawn(move || idle.sync_all());
    let is_answered = wait_until("an fsync", || Ok(sync.is_finished())).is_ok();
    if !is_answered {
        rustix::mount::unmount(mount.join(""), rustix::mount::UnmountFlags::FORCE).unwrap_err();
    }
    is_answered
}

#[test]
fn a_mount_whose_tmpdir_is_on_itself_outlasts_a_stall() {
    let cluster = launch(&[]);
    let mount = OddMount::start(&cluster, r#"TMPDIR="$1" exec "$2" mount --synchronous "$1""#);
    let (idle, mut was_answering) = (idle_file(&mount), false);
    let failures = overfill(&cluster, &mount.join("file"), || was_answering = is_answering(&mount, &idle));
    assert!(was_answering && failures.iter().all(Option::is_none), "{failures:?}");
}

#[test]
fn as_root_stuck_writes_that_find_the_tmpdir_full_hold_up_no_other_call() {
    let (cluster, small) = (launch(&[]), TempDir::new().unwrap());
    succeed(&mut shell(r#"mount -t tmpfs -o size=4k tmpfs "$1""#, &[small.path()]));
    let mount = OddMount::start(
        &cluster,
        &format!(r#"TMPDIR={} exec "$2" mount --synchronous "$1""#, small.path().display()),
    );
    let (idle, mut was_answering) = (idle_file(&mount), false);
    let failures = overfill(&cluster, &mount.join("file"), || was_answering = is_answering(&mount, &idle));
    fuse::unmount(small.path()).unwrap();
    assert!(was_answering && failures.iter().flatten().all(|&errno| errno == libc::ENOBUFS), "{failures:?}");
}

/// The kernel holds one lock for the whole mount through such a rename. A lookup waits 5 s for a file's size.
#[test]
fn a_rename_between_directories_does_not_wait_for_the_size_of_its_file() {
    const FILES: usize = 40;
    let cluster = crate::fixture::launch(Plan { code: Some("2+1".into()), ..Plan::servers(14).mounts(1) });
    let [from, to] = ["from", "to"].map(|name| cluster.mount_points()[0].join(name));
    [&from, &to].into_iter().for_each(|directory| fs::create_dir(directory).unwrap());
    (0..FILES).for_each(|file| fs::write(from.join(file.to_string()), "bytes").unwrap());
    // Some of the files have all their servers among these, and the metadata service goes on.
    let voters = cluster.status().unwrap()["voters"].to_string();
    let others = servers(&cluster).filter(|&server| !voters.contains(&cluster.address(server)));
    others.for_each(|server| cluster.pause(server).unwrap());
    for name in (0..FILES).map(|file| file.to_string()) {
        let began = Instant::now();
        fs::rename(from.join(&name), to.join(&name)).unwrap();
        assert!(began.elapsed() < Duration::from_secs(5));
    }
}

#[test]
fn the_rename_of_a_file_with_stuck_buffered_writes_holds_up_no_other_rename() {
    assert_eq!(rename_beside_stuck_writes(r#"exec "$2" mount --buffered "$1""#, 0), [0; 0]);
}

#[test]
fn as_root_such_a_rename_fails_rather_than_hold_up_another_user_if_the_mount_cannot_see_its_caller() {
    let blind = r#"exec unshare --pid --fork --kill-child "$2" mount --buffered "$1""#;
    assert!(rename_beside_stuck_writes(blind, 61_001).iter().all(|&errno| errno == libc::EIO));
}

/// Asserts that `bystander` can rename meanwhile. Returns the errors of the renames whose writes may have been stuck.
fn rename_beside_stuck_writes(mount_script: &str, bystander: u32) -> Vec<i32> {
    const FILES: usize = 40;
    let cluster = crate::fixture::launch(Plan { code: Some("2+2".into()), ..Plan::servers(14).mounts(1) });
    let mount = OddMount::start(&cluster, mount_script);
    let [from, to, mut here, mut there] = ["from", "to", "here", "there"].map(|name| mount.join(name));
    for directory in [&from, &to, &here, &there, &here.join("unrelated")] {
        fs::create_dir(directory).unwrap();
        fs::set_permissions(directory, PermissionsExt::from_mode(0o777)).unwrap();
    }
    fs::set_permissions(mount.join("").parent().unwrap(), PermissionsExt::from_mode(0o711)).unwrap();
    let files = Vec::from_iter((0..FILES).map(|file| open(&from.join(file.to_string()))));
    files.iter().for_each(|file| file.write_all_at(b"bytes", 0).and_then(|()| file.sync_all()).unwrap());
    // Some of the files have all their servers among these, and the metadata service goes on.
    let voters = cluster.status().unwrap()["voters"].to_string();
    let others =
        Vec::from_iter(servers(&cluster).filter(|&server| !voters.contains(&cluster.address(server))));
    others.iter().for_each(|&server| cluster.pause(server).unwrap());
    let last_success = Mutex::new(Instant::now());
    let (has_waited, errors) = thread::scope(|scope| {
        let publisher = scope.spawn(|| {
            let publish = |(name, file): (String, &File)| {
                file.write_all_at(b"more", 5).unwrap();
                let renamed = fs::rename(from.join(&name), to.join(&name));
                errno(renamed.inspect(|()| *last_success.lock().unwrap() = Instant::now()))
            };
            Vec::from_iter((0..FILES).map(|file| file.to_string()).zip(&files).filter_map(publish))
        });
        let (mut has_waited, began) = (false, Instant::now());
        // The bystander's next rename after a stuck one began has had its 10 s by then.
        let is_long_stuck = || last_success.lock().unwrap().elapsed() > Duration::from_secs(20);
        while !has_waited
            && !publisher.is_finished()
            && !is_long_stuck()
            && began.elapsed() < Duration::from_secs(120)
        {
            let (paths, (done, outcome)) = ([&here, &there].map(|it| it.join("unrelated")), mpsc::channel());
            let rename = move || fs::rename(&paths[0], &paths[1]);
            scope.spawn(move || {
                _ = done.send(if bystander == 0 { rename() } else { as_user_in(bystander, &[], rename) })
            });
            has_waited = outcome.recv_timeout(Duration::from_secs(10)).map(Result::unwrap).is_err();
            (here, there) = (there, here);
        }
        others.iter().for_each(|&server| cluster.resume(server));
        (has_waited, publisher.join().unwrap())
    });
    assert!(!has_waited, "an unrelated rename waited");
    errors
}

/// Six servers at 4+2. With two of them stopped, files can be measured and renamed, and none can be written.
fn launch_six(mount_flags: &[&str]) -> (Cluster, [Node; 2]) {
    let mount_flags = mount_flags.iter().chain(&["--deadline=1h"]).map(|&flag| flag.into()).collect();
    let plan = Plan { code: Some("4+2".into()), mount_flags, ..Plan::servers(6).mounts(2) };
    (crate::fixture::launch(plan), [Node::Store(0), Node::Store(1)])
}

/// Runs `work` while a write to a new file at `path` waits for the `stopped` servers, with that file's lock held.
fn beside_stuck_write<'scope, T>(
    scope: &'scope thread::Scope<'scope, '_>,
    (cluster, stopped): &(Cluster, [Node; 2]),
    path: &Path,
    work: impl FnOnce() -> T,
) -> T {
    let (file, (started, writer)) = (open(path), mpsc::channel());
    // Paused ones could make the file slow to measure.
    stopped.iter().for_each(|&server| cluster.kill(server).unwrap());
    scope.spawn(move || {
        started.send(this_thread()).unwrap();
        file.write_all_at(b"stuck", 0).unwrap()
    });
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        wait_until_in(libc::SYS_pwrite64, writer.recv().unwrap());
        work()
    }));
    stopped.iter().for_each(|&server| cluster.start(server).unwrap());
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

/// Moves something from one path to the other and back, until `done`.
fn shuttle([here, there]: [PathBuf; 2], done: &AtomicBool, mut after_each: impl FnMut()) {
    for (from, to) in [(&here, &there), (&there, &here)].into_iter().cycle() {
        if done.load(Relaxed) {
            break;
        }
        fs::rename(from, to).unwrap();
        after_each();
    }
}

#[test]
#[should_panic(expected = "S21: an unrelated rename waited for a stuck write")]
fn known_bug_s21_the_rename_of_a_file_whose_write_is_stuck_holds_up_no_other_rename() {
    let six = launch_six(&[]);
    let place = |name: &str| six.0.mount_points()[0].join(name);
    for name in ["from", "to", "here", "there"] {
        fs::create_dir(place(name)).unwrap();
    }
    let (done, last_success) = (&AtomicBool::new(false), Mutex::new(Instant::now()));
    let note = || *last_success.lock().unwrap() = Instant::now();
    let has_waited = thread::scope(|scope| {
        beside_stuck_write(scope, &six, &place("from/file"), || {
            // This outlasts an election, which must not pass for the bug.
            fs::create_dir(place("here/own")).unwrap();
            note();
            scope.spawn(|| shuttle(["from/file", "to/file"].map(place), done, || {}));
            scope.spawn(|| shuttle(["here/own", "there/own"].map(place), done, note));
            let is_held_up = || Ok(last_success.lock().unwrap().elapsed() > 3 * STALL);
            let has_waited = wait_until("a rename to be held up", is_held_up).is_ok();
            done.store(true, Relaxed);
            has_waited
        })
    });
    assert!(!has_waited, "S21: an unrelated rename waited for a stuck write");
}

/// An attempt at S21 gave such a directory a second kernel inode, which also detaches whatever is mounted beneath it.
#[test]
fn a_directory_keeps_its_path_through_renames_that_meet_its_chmod_and_a_stuck_write() {
    let six = launch_six(&[]);
    let place = |name: &str| six.0.mount_points()[0].join(name);
    for name in ["busy", "other"] {
        fs::create_dir(place(name)).unwrap();
    }
    let (directory, done) = (File::open(place("busy")).unwrap(), AtomicBool::new(false));
    let path = || fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap();
    let before = path();
    thread::scope(|scope| {
        beside_stuck_write(scope, &six, &place("other/file"), || {
            fs::create_dir(place("busy/here")).unwrap();
            // This may wait until the servers are back. If not, the user's next renames have no patience.
            let mover = scope.spawn(|| fs::rename(place("other/file"), place("other/moved")).unwrap());
            let began = Instant::now();
            _ = wait_until("a rename", || Ok(mover.is_finished() || began.elapsed() > STALL));
            scope.spawn(|| {
                let outcome =
                    (0..100).try_for_each(|_| directory.set_permissions(PermissionsExt::from_mode(0o755)));
                done.store(true, Relaxed);
                outcome.unwrap();
            });
            shuttle(["busy/here", "busy/there"].map(place), &done, || {});
        });
    });
    assert_eq!(path(), before);
}

/// A Perl program that says when it has done each step, and waits for a line before the next.
struct Steps(Child);

impl Steps {
    fn start(script: &str, paths: &[&Path]) -> Self {
        let script = format!(r#"sub step {{ syswrite(STDOUT, "\n"); <STDIN> }} {script}"#);
        let mut perl = Command::new("perl");
        perl.args(["-e", &script]).args(paths).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut steps = Self(perl.spawn().unwrap());
        steps.await_step();
        steps
    }

    fn await_step(&mut self) {
        self.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    }

    fn take_step(&mut self) {
        writeln!(self.0.stdin.as_mut().unwrap()).unwrap();
        self.await_step();
    }

    fn finish(mut self) {
        assert!(self.0.wait().unwrap().success());
    }
}

const LOCK_THEN_CLOSE: &str =
    r#"open(LOCK, "+<", $ARGV[0]) && flock(LOCK, 2) or die; step; close(LOCK); step"#;

/// Whether another node gets a `flock` just after its last close on a detached mount. The threads that read the kernel's
/// requests are stopped before that close, while the rest of the mount runs. `delay` is the Perl that keeps them so.
fn is_free_after_unread_close(delay: &str) -> bool {
    // On a block device, some kernels make the last close wait for those threads.
    let cluster = launch(&["--no-block-device"]);
    let ([here, there], top) = (on_both(&cluster, "file"), &cluster.mount_points()[0]);
    let other = open(&there);
    // A mapping outlasts its descriptor, and `munmap` waits for no answer.
    let script = format!(
        r#"open(FILE, "+<", $ARGV[0]) && flock(FILE, 2) or die;
        ($map = syscall({mmap}, 0, 1, 0, 2, fileno(FILE), 0)) != -1 && close(FILE) or die; step;
        for (glob "/proc/{mount}/task/*") {{
            open(NAME, "$_/comm") && <NAME> =~ /^fuser-\d/ && /(\d+)$/ or next;
            $reader = 0 + $1;
            syscall({ptrace}, $_, $reader, 0, 0) == 0 or die for {seize}, {interrupt};
            waitpid($reader, {threads_too}) == $reader or die;
        }}
        $reader && syscall({munmap}, $map, 1) == 0 or die; syswrite(STDOUT, "\n"); {delay}"#,
        mount = cluster.pid(Node::Mount(0)).unwrap(),
        mmap = libc::SYS_mmap,
        munmap = libc::SYS_munmap,
        ptrace = libc::SYS_ptrace,
        seize = libc::PTRACE_SEIZE,
        interrupt = libc::PTRACE_INTERRUPT,
        threads_too = libc::__WALL,
    );
    let mut holder = Steps::start(&script, &[&here]);
    // This keeps the mount running. Another test's child can close its copy without waiting for the stopped threads.
    let _kept = File::options().read(true).custom_flags(libc::O_PATH).open(top).unwrap();
    fuse::unmount(top).unwrap();
    assert!(other.try_lock().is_err());
    holder.take_step();
    let is_free = other.try_lock().is_ok();
    holder.finish();
    is_free
}

#[test]
fn as_root_a_flock_on_a_detached_mount_is_free_once_its_last_close_has_returned() {
    assert!(is_free_after_unread_close("select(undef, undef, undef, 0.5)"));
}

/// The mount once gave up after 5 s.
#[test]
fn as_root_a_flock_on_a_detached_mount_is_free_however_late_its_last_close_is_read() {
    assert!(is_free_after_unread_close("sleep(10)"));
}

/// Every other page is dirty, so each is a request of its own. The mapper's `msync` returns once all are on the servers.
#[test]
fn stuck_mapped_pages_do_not_keep_another_files_flock() {
    const PAGES: usize = 600;
    let (cluster, stopped) = launch_six(&["--shared-maps"]);
    let ([here, there], [mapped, copy]) = (on_both(&cluster, "lock"), on_both(&cluster, "mapped"));
    let (other, page) = (open(&there), rustix::param::page_size());
    let script = format!(
        r#"open(FILE, "+>", $ARGV[0]) && truncate(FILE, {size}) or die;
        ($pages = syscall({mmap}, 0, {size}, 3, 1, fileno(FILE), 0)) != -1 or die;
        syscall({getcwd}, $pages + 2 * $_ * {page}, {page}) > 0 or die for 0 .. {PAGES} / 2 - 1; step;
        syscall({msync}, $pages, {size}, {sync}) == 0 or die"#,
        size = PAGES * page,
        mmap = libc::SYS_mmap,
        getcwd = libc::SYS_getcwd,
        msync = libc::SYS_msync,
        sync = libc::MS_SYNC,
    );
    let (mut mapper, mut holder) =
        (Steps::start(&script, &[&mapped]), Steps::start(LOCK_THEN_CLOSE, &[&here]));
    stopped.iter().for_each(|&server| cluster.pause(server).unwrap());
    writeln!(mapper.0.stdin.as_mut().unwrap()).unwrap();
    let was_free = thread::scope(|scope| {
        thread::sleep(STALL);
        let waiter = scope.spawn(|| {
            holder.take_step();
            other.lock().unwrap()
        });
        let was_free = wait_until("the lock", || Ok(waiter.is_finished())).is_ok();
        stopped.iter().for_each(|&server| cluster.resume(server));
        was_free
    });
    [mapper, holder].into_iter().for_each(Steps::finish);
    assert!(was_free, "a last close waited for another file's mapped pages");
    assert!(fs::read(copy).unwrap().chunks(2 * page).all(|pair| pair[0] == b'/'));
}

#[test]
fn a_file_that_is_renamed_while_its_servers_are_slow_keeps_a_path() {
    let cluster = crate::fixture::launch(Plan {
        code: Some("2+1".into()),
        mount_flags: vec!["--deadline=1h".into()],
        ..Plan::servers(14).mounts(1)
    });
    let place = |file: usize| cluster.mount_points()[0].join(file.to_string());
    let files = Vec::from_iter((0..40).map(|file| open(&place(file))));
    files.iter().for_each(|file| file.write_all_at(b"bytes", 0).unwrap());
    // Some of the files have all their servers among these, and the metadata service goes on.
    let voters = cluster.status().unwrap()["voters"].to_string();
    let others =
        Vec::from_iter(servers(&cluster).filter(|&server| !voters.contains(&cluster.address(server))));
    others.iter().for_each(|&server| cluster.pause(server).unwrap());
    (0..files.len()).for_each(|file| fs::rename(place(file), place(100 + file)).unwrap());
    others.iter().for_each(|&server| cluster.resume(server));
    let path = |file: &File| fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
    let is_deleted = |file| path(file).to_string_lossy().ends_with("(deleted)");
    assert!(!files.iter().any(is_deleted), "a renamed file is shown as deleted");
}

/// CO2. The mount reaches the file through its root, whose mode the kernel asks for.
#[test]
fn as_root_a_files_first_write_through_io_uring_needs_no_metadata_service() {
    let cluster = crate::fixture::launch(Plan { code: Some("2+3".into()), ..Plan::servers(5).mounts(1) });
    let file = open(&cluster.mount_points()[0].join("file"));
    let all_vote = || Ok(cluster.status()?["voters"].as_array().is_some_and(|voters| voters.len() == 6));
    wait_until("every node to vote", all_vote).unwrap();
    cluster.kill_all([Node::Meta(0), Node::Store(0), Node::Store(1)]).unwrap();
    thread::sleep(protocol::namespace::LEASE_TIME);
    let write = thread::spawn(move || super::syscalls::write_by_ring(&file, b"bytes", 0, 0));
    let has_ended = wait_until("the write", || Ok(write.is_finished()));
    cluster.up().unwrap();
    has_ended.unwrap();
    write.join().unwrap();
}
