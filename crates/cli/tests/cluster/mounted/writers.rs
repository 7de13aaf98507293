//! A file has one inode in the kernel however many write it, and they still write side by side.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node, wait_until};
use rustix::fs::copy_file_range;

use super::syscalls::{as_user_in, wait_until_in};
use super::trouble::{freeze, thaw};
use super::{HEALTHY, launch, on_both, open, shell, succeed};

#[test]
fn an_open_file_keeps_its_path_when_another_process_writes_it() {
    let [here, _] = on_both(&HEALTHY, "two-writers");
    let file = open(&here);
    succeed(&mut shell(r#"echo x 1<> "$1"; cat "$1""#, &[&here]));
    assert_eq!(fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap(), here);
}

#[test]
fn as_root_a_file_stays_covered_in_a_container_while_two_processes_write_it_outside() {
    let ([here, there], cover) = (on_both(&HEALTHY, "covered"), tempfile::NamedTempFile::new().unwrap());
    fs::write(&here, "real").unwrap();
    let outside = r#"nsenter -t $PPID -m sh -c 'exec 3<> "$0"; (: 4<> "$0")' "$1""#;
    let inside = format!(r#"mount --bind "$2" "$1"; {outside}; echo mine > "$1""#);
    succeed(Command::new("unshare").args(["-m", "sh", "-ec", &inside, "sh"]).args([&here, cover.path()]));
    assert_eq!([&there, cover.path()].map(|path| fs::read_to_string(path).unwrap()), ["real", "mine\n"]);
}

/// Writers that took turns would wait for the inode's lock, and only one would be in a request.
#[test]
fn writers_that_grow_one_file_are_all_in_the_mount_at_once() {
    const WRITERS: u64 = 16;
    let cluster = launch(&[]);
    let file = open(&on_both(&cluster, "file")[0]);
    file.write_all_at(b"header", 0).unwrap();
    thread::scope(|scope| scope.spawn(|| file.write_all_at(b"a second writer", 100)).join())
        .unwrap()
        .unwrap();
    let in_request = |thread: &fs::DirEntry| {
        let shown = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        shown("comm") == "grower\n" && shown("wchan") == "request_wait_answer"
    };
    let count = || fs::read_dir("/proc/self/task").unwrap().flatten().filter(in_request).count() as u64;
    cluster.pause(Node::Mount(0)).unwrap();
    thread::scope(|scope| {
        for rank in 1..=WRITERS {
            let write = {
                let file = &file;
                move || file.write_all_at(b"slab", rank << 20).unwrap()
            };
            thread::Builder::new().name("grower".into()).spawn_scoped(scope, write).unwrap();
        }
        let outcome = wait_until("every writer to send its request", || Ok(count() == WRITERS));
        cluster.resume(Node::Mount(0));
        outcome.unwrap();
    });
    assert_eq!(file.metadata().unwrap().len(), (WRITERS << 20) + 4);
}

/// A descriptor with `O_APPEND` keeps the kernel's size near. The kernel then makes writers take turns, as before Linux 6.2.
/// With a second user active, the mount holds a writer that is stuck.
fn beside_an_appender(cluster: &Cluster) -> (PathBuf, File) {
    let [path, _] = on_both(cluster, "file");
    let appender = File::options().create(true).append(true).open(&path).unwrap();
    as_user_in(1000, &[], || appender.metadata().unwrap());
    (path, appender)
}

/// When it is told to, it writes 9 MiB, which is several requests. It prints the call's outcome and its position.
fn start_writer(path: &Path, rank: u64) -> Child {
    start_writer_of(9, path, rank)
}

fn start_writer_of(mebibytes: u64, path: &Path, rank: u64) -> Child {
    let script = "
import os, sys
file, rank, length = os.open(sys.argv[1], os.O_WRONLY), int(sys.argv[2]), int(sys.argv[3]) << 20
start = os.lseek(file, rank * length, os.SEEK_SET)
print(flush=True), input()
try: print(os.write(file, bytes([rank + 1]) * length), end=' ')
except OSError as error: print(-error.errno, end=' ')
print(os.lseek(file, 0, os.SEEK_CUR) - start)";
    let mut writer = Command::new("python3");
    writer.args(["-c", script]).arg(path).args([rank, mebibytes].map(|it| it.to_string()));
    writer.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut writer = writer.spawn().unwrap();
    writer.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    writer
}

/// Freezes the servers, and returns once every writer has left the kernel and is held.
fn hold_all(cluster: &Cluster, writers: &mut [Child]) {
    freeze(cluster);
    for writer in writers {
        writer.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        wait_until("a writer to be held", || Ok(is_held(writer))).unwrap();
    }
}

fn printed(writer: Child) -> String {
    String::from_utf8(writer.wait_with_output().unwrap().stdout).unwrap()
}

#[test]
fn as_root_writers_that_the_kernel_makes_take_turns_wait_for_the_servers_together() {
    let cluster = launch(&[]);
    let (path, _appender) = beside_an_appender(&cluster);
    let mut writers = [0, 1, 2].map(|rank| start_writer(&path, rank));
    hold_all(&cluster, &mut writers);
    let [first, second, mut killed] = writers;
    killed.kill().and_then(|()| killed.wait()).unwrap();
    thaw(&cluster);
    assert_eq!([first, second].map(printed), ["9437184 9437184\n"; 2]);
    assert!(
        fs::read(&on_both(&cluster, "file")[1]).unwrap()[..18 << 20]
            == [vec![1; 9 << 20], vec![2; 9 << 20]].concat()
    );
}

#[test]
fn as_root_writers_with_a_limit_on_the_size_of_files_wait_for_the_servers_together() {
    let cluster = launch(&[]);
    let [path, _] = on_both(&cluster, "file");
    let _open = open(&path);
    succeed(&mut shell(r#"ulimit -f 100000; : <> "$1""#, &[&path]));
    let mut writers = [0, 1].map(|rank| start_writer(&path, rank));
    hold_all(&cluster, &mut writers);
    thaw(&cluster);
    assert_eq!(writers.map(printed), ["9437184 9437184\n"; 2]);
}

#[test]
fn as_root_a_held_write_that_fails_gives_its_error_and_leaves_the_position() {
    let cluster = launch(&["--deadline", "15s"]);
    let (path, _appender) = beside_an_appender(&cluster);
    let mut writers = [start_writer(&path, 1)];
    hold_all(&cluster, &mut writers);
    let outcomes = writers.map(printed);
    thaw(&cluster);
    assert_eq!(outcomes, ["-5 0\n"]);
    let log = fs::read_to_string(cluster.dir().join("logs/mount-0.log")).unwrap();
    let is_named = |line: &str| {
        ["a call failed", "operation=\"write\" file=", "user=0"].iter().all(|it| line.contains(it))
    };
    assert!(log.lines().any(is_named), "{log}");
}

/// EX9. The second call has too many requests to leave the kernel while the servers are frozen.
#[test]
fn as_root_a_held_write_fails_if_its_mount_is_killed() {
    let cluster = launch(&[]);
    let (path, _appender) = beside_an_appender(&cluster);
    let [other, _] = on_both(&cluster, "other");
    fs::write(&other, "").unwrap();
    let mut writers = [start_writer(&path, 1), start_writer_of(100, &other, 0)];
    freeze(&cluster);
    writers[1].stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    wait_until_in(libc::SYS_write, writers[1].id());
    hold_all(&cluster, &mut writers[..1]);
    cluster.kill(Node::Mount(0)).unwrap();
    for said in writers.map(printed) {
        assert!(said.starts_with(&format!("{} ", -libc::ECONNABORTED)), "a writer said {said:?}");
    }
}

/// The second starts from the position that the first has left, before the first has failed.
#[test]
fn as_root_a_write_after_a_held_one_that_fails_leaves_no_gap() {
    let cluster = launch(&["--deadline", "15s"]);
    let (path, _appender) = beside_an_appender(&cluster);
    let file = open(&path);
    freeze(&cluster);
    let start = || shell("printf x", &[]).stdout(file.try_clone().unwrap()).spawn().unwrap();
    let mut first = start();
    wait_until("a writer to be held", || Ok(is_held(&first))).unwrap();
    let mut second = start();
    wait_until_in(libc::SYS_write, second.id());
    assert!(!first.wait().unwrap().success());
    thaw(&cluster);
    assert!(!second.wait().unwrap().success());
    assert_eq!((&file).stream_position().unwrap(), 0);
}

fn is_held(writer: &Child) -> bool {
    fs::read_to_string(format!("/proc/{}/status", writer.id())).unwrap().contains("tracing stop")
}

/// A copy holds its target's lock, and the mount needs a source's lock to make its size far again after a resize.
#[test]
fn copies_within_a_file_and_both_ways_between_two_do_not_wait_for_each_other() {
    let cluster = launch(&["--deadline", "1h"]);
    let files = ["one", "two"].map(|name| open(&on_both(&cluster, name)[0]));
    let copy = |from: usize, to: usize| {
        for _ in 0..20 {
            files[from].set_len(100).unwrap();
            assert_eq!(copy_file_range(&files[from], Some(&mut 0), &files[to], Some(&mut 50), 10), Ok(10));
        }
    };
    thread::scope(|scope| {
        for pairs in [[(0, 0), (1, 1)], [(0, 1), (1, 0)]] {
            let copies = pairs.map(|(from, to)| scope.spawn(move || copy(from, to)));
            if wait_until("the copies", || Ok(copies.iter().all(|copy| copy.is_finished()))).is_err() {
                cluster.kill(Node::Mount(0)).unwrap();
            }
        }
    });
}

/// The write makes the kernel's size far, so the kernel asks for a page that the file does not have.
#[test]
fn the_first_fault_after_a_write_gives_the_files_bytes_or_sigbus_beyond_its_end() {
    let script = "
import ctypes, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
mmap = ctypes.CDLL(None).mmap
mmap.restype, mmap.argtypes = ctypes.c_void_p, [ctypes.c_long] * 6
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(file, b'new')
print(ctypes.string_at(mmap(0, 8192, 1, 2, file, 0) + int(sys.argv[2]), 3).decode())";
    let look = |offset: &str| {
        let [here, _] = on_both(&HEALTHY, &format!("far-fault-{offset}"));
        Command::new("python3").args(["-c", script]).arg(here).arg(offset).output().unwrap()
    };
    assert_eq!(look("0").stdout, b"new\n");
    assert_eq!(look("4096").status.signal(), Some(libc::SIGBUS));
}

/// An open that finds a seek under way helps to lower the kernel's size, which the next write raises again.
#[test]
fn opens_return_beside_a_seek_to_the_end_and_a_write() {
    let cluster = launch(&["--deadline", "1h"]);
    let [path, _] = on_both(&cluster, "file");
    let mut file = open(&path);
    for round in 0..50 {
        file.write_all(b"x").unwrap();
        thread::scope(|scope| {
            let opens = [(); 4].map(|()| scope.spawn(|| open(&path)));
            thread::sleep(Duration::from_micros(60 * round));
            file.seek(SeekFrom::End(0)).and_then(|_| file.write_all(b"x")).unwrap();
            if wait_until("the opens", || Ok(opens.iter().all(|open| open.is_finished()))).is_err() {
                cluster.kill(Node::Mount(0)).unwrap();
            }
        });
    }
}
