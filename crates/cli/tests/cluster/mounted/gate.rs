//! Reads that the kernel would answer from its own size or pages, and that root's mount has it hold first.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Barrier, mpsc};
use std::thread;

use harness::{Node, wait_until};

use super::odd_mounts::OddMount;
use super::trouble::{freeze, thaw};
use super::{HEALTHY, errno, files, launch, noise, on_both, open, shell, succeed, syscalls};
use crate::fixture::Running;

type Reader = fn(&File) -> io::Result<Vec<u8>>;

/// Each reads the start of a file.
const READERS: [(&str, Reader); 3] = [
    ("libaio", |file| syscalls::read_asynchronously(file, 0)),
    ("sendfile", syscalls::read_by_sendfile),
    ("splice", syscalls::read_by_splice),
];

/// One name on the healthy cluster's first mount, and on another.
fn beside(mount: &OddMount, name: &str) -> [PathBuf; 2] {
    [HEALTHY.mount_points()[0].join(name), mount.join(name)]
}

/// The readers that miss a file's first bytes, which are written after it was opened.
fn missing_growth(paths: impl Fn(&str) -> [PathBuf; 2]) -> Vec<&'static str> {
    let misses = |(name, read): &(&str, Reader)| {
        let [here, there] = paths(name).map(|path| open(&path));
        assert_eq!(read(&there).unwrap(), b"");
        here.write_all_at(b"new", 0).unwrap();
        read(&there).unwrap() != b"new"
    };
    READERS.into_iter().filter(misses).map(|(name, _)| name).collect()
}

/// The readers that give the bytes which a mapping has read, after they were overwritten.
fn missing_overwrite(paths: impl Fn(&str) -> [PathBuf; 2]) -> Vec<&'static str> {
    let misses = |(name, read): &(&str, Reader)| {
        let [here, there] = paths(name).map(|path| open(&path));
        there.write_all_at(b"old", 0).unwrap();
        syscalls::with_map(&there, 3, libc::MAP_PRIVATE, |mapped| assert_eq!(mapped, b"old")).unwrap();
        here.write_all_at(b"new", 0).unwrap();
        read(&there).unwrap() != b"new"
    };
    READERS.into_iter().filter(misses).map(|(name, _)| name).collect()
}

#[test]
fn as_root_a_read_that_starts_at_the_old_end_sees_another_mounts_write() {
    assert_eq!(missing_growth(|name| on_both(&HEALTHY, &format!("grown-{name}"))), [""; 0]);
}

#[test]
fn as_root_a_splice_takes_no_old_page_from_a_mapping() {
    assert_eq!(missing_overwrite(|name| on_both(&HEALTHY, &format!("mapped-{name}"))), [""; 0]);
}

#[test]
fn as_root_the_reads_of_unseen_callers_see_another_mounts_writes() {
    let blind = OddMount::blind(&HEALTHY);
    assert_eq!(missing_growth(|name| beside(&blind, &format!("unseen-grown-{name}"))), [""; 0]);
    assert_eq!(missing_overwrite(|name| beside(&blind, &format!("unseen-mapped-{name}"))), [""; 0]);
}

/// The gate cannot tell that read from a plain one, so only a far size helps.
#[test]
fn as_root_an_unseen_callers_copy_goes_beyond_the_old_end() {
    let blind = OddMount::blind(&HEALTHY);
    let [here, there] = beside(&blind, "unseen-copied");
    let (writer, source, target) =
        (open(&here), File::open(there).unwrap(), open(&blind.join("unseen-copy")));
    writer.write_all_at(b"new", 0).unwrap();
    assert_eq!(rustix::fs::copy_file_range(&source, None, &target, None, 100), Ok(3));
}

#[test]
fn as_root_libaio_follows_a_growing_file_on_each_lane_while_others_stat_it() {
    let ([here, there], done) = (on_both(&HEALTHY, "followed"), AtomicBool::new(false));
    let writer = open(&here);
    let lanes = [0; 2].map(|_| thread::scope(|scope| scope.spawn(|| open(&there)).join().unwrap()));
    let is_missed = |&offset: &u64| {
        let bytes = noise(10);
        writer.write_all_at(&bytes, offset).unwrap();
        lanes.iter().any(|lane| syscalls::read_asynchronously(lane, offset as i64).unwrap() != bytes)
    };
    let missed = thread::scope(|scope| {
        for lane in &lanes {
            scope.spawn(|| {
                while !done.load(Relaxed) {
                    lane.metadata().unwrap();
                }
            });
        }
        let missed = scope.spawn(|| Vec::from_iter((0..1000).step_by(10).filter(is_missed))).join();
        done.store(true, Relaxed);
        missed.unwrap()
    });
    assert_eq!(missed, [0; 0]);
}

#[test]
fn as_root_a_read_waits_for_a_mount_that_was_paused_through_the_write() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file").map(|path| open(&path));
    cluster.pause(Node::Mount(1)).unwrap();
    here.write_all_at(b"new", 0).unwrap();
    let (introduce, introduced) = mpsc::channel();
    let seen = thread::scope(|scope| {
        let reader = scope.spawn(|| {
            introduce.send(syscalls::this_thread()).unwrap();
            syscalls::read_asynchronously(&there, 0).unwrap()
        });
        let shown = format!("/proc/{}/syscall", introduced.recv().unwrap());
        let is_held = || {
            fs::read_to_string(&shown).is_ok_and(|it| it.starts_with(&format!("{} ", libc::SYS_io_submit)))
        };
        wait_until("the read to wait or end", || Ok(is_held() || reader.is_finished())).unwrap();
        cluster.resume(Node::Mount(1));
        reader.join().unwrap()
    });
    assert_eq!(seen, b"new");
}

/// Reads a file on the second mount until the gate lets its reads pass.
fn have_exempted(cluster: &harness::Cluster, file: &File) {
    let descriptors = format!("/proc/{}/fdinfo", cluster.pid(Node::Mount(1)).unwrap());
    wait_until("an exemption", || {
        (0..300).for_each(|_| _ = file.read_at(&mut [0], 0).unwrap());
        let mut all =
            fs::read_dir(&descriptors).unwrap().filter_map(|it| fs::read_to_string(it.ok()?.path()).ok());
        Ok(all.any(|it| it.contains("fanotify ino:")))
    })
    .unwrap();
}

#[test]
fn as_root_an_exempt_file_is_gated_again_before_it_grows_even_if_its_mount_is_paused() {
    let cluster = launch(&["--trust-clocks"]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader) = (open(&here), open(&there));
    writer.write_all_at(b"old", 0).unwrap();
    for (offset, pauses) in [(3, false), (40 << 20, false), (80 << 20, true)] {
        have_exempted(&cluster, &reader);
        let opened_since = open(&there);
        if pauses {
            cluster.pause(Node::Mount(1)).unwrap();
        }
        writer.write_all_at(b"new", offset).unwrap();
        thread::scope(|scope| {
            let read = scope.spawn(|| syscalls::read_asynchronously(&opened_since, offset as i64).unwrap());
            // Time for a read that passes the gate to end.
            thread::sleep(std::time::Duration::from_millis(200));
            cluster.resume(Node::Mount(1));
            assert_eq!(read.join().unwrap(), b"new");
        });
    }
}

#[test]
fn as_root_a_copy_that_the_kernel_has_cut_off_at_the_old_end_starts_again() {
    let ([here, there], [copy, target]) = (files("cut-off"), files("cut-off-copy"));
    let at_position = || rustix::fs::copy_file_range(&there, None, &target, None, 100);
    let at_offset = |mut offset| rustix::fs::copy_file_range(&there, Some(&mut offset), &target, None, 100);
    assert_eq!(at_position(), Ok(0));
    here.write_all_at(b"one", 0).unwrap();
    assert_eq!([0; 2].map(|_| at_position()), [Ok(3), Ok(0)]);
    there.metadata().unwrap();
    here.write_all_at(b"two", 3).unwrap();
    assert_eq!(at_offset(3), Ok(3));
    here.write_all_at(b"!", 6).unwrap();
    assert_eq!([6, 7].map(at_offset), [Ok(1), Ok(0)]);
    assert_eq!(io::read_to_string(copy).unwrap(), "onetwo!");
}

#[test]
fn as_root_a_copy_finds_no_early_end_while_other_threads_raise_the_size() {
    let ([here, there], [target, _], done) = (files("raced"), files("raced-copy"), AtomicBool::new(false));
    let ends_early = |&offset: &u64| {
        here.write_all_at(b"x", offset).unwrap();
        rustix::fs::copy_file_range(&there, Some(&mut { offset }), &target, None, 1) != Ok(1)
    };
    let early = thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while !done.load(Relaxed) {
                    syscalls::read_asynchronously(&there, 1 << 20).unwrap();
                }
            });
        }
        let early = scope.spawn(|| Vec::from_iter((0..300).filter(ends_early))).join();
        done.store(true, Relaxed);
        early.unwrap()
    });
    assert_eq!(early, [0; 0]);
}

/// What two copies give, if they start 3 s after another thread's rise of the size. To the gate, the first looks the same as
/// one that was cut off before the rise and has stalled since.
fn copy_late_in_a_rise(caller: &str) -> String {
    let script = "
import ctypes, os, sys, time
here, there = (os.open(path, os.O_CREAT | os.O_RDWR) for path in sys.argv[1:3])
target = os.open(sys.argv[3], os.O_CREAT | os.O_WRONLY)
os.write(here, b'new'), os.fstat(there), time.sleep(3)
if os.fork(): sys.exit(os.wait()[1])
PTRACE_TRACEME = 0
if sys.argv[4] == 'debugged': assert ctypes.CDLL(None).ptrace(PTRACE_TRACEME, 0, 0, 0) == 0
for _ in range(2):
    try: print(os.copy_file_range(there, target, 100, 0))
    except PermissionError: print('refused')";
    let [_, target] = on_both(&HEALTHY, &format!("risen-{caller}-copy"));
    let mut python = Command::new("python3");
    python.args(["-c", script]).args(on_both(&HEALTHY, &format!("risen-{caller}"))).arg(target).arg(caller);
    Running::start(&mut python).finish().stdout
}

#[test]
fn as_root_a_copy_that_starts_late_in_another_threads_rise_is_whole() {
    assert_eq!(copy_late_in_a_rise("plain"), "3\n3\n");
}

/// A caller that has a debugger cannot be made to start again.
#[test]
fn as_root_a_debugged_copy_that_starts_in_another_threads_rise_is_refused_however_late_it_comes() {
    assert_eq!(copy_late_in_a_rise("debugged"), "refused\n3\n");
}

/// PG11. The write must end between the kernel's look at its size and the gate's.
#[test]
fn as_root_a_copy_finds_no_early_end_if_a_write_on_its_own_mount_raises_the_size() {
    let ([here, there], [_, target]) = (files("outwritten"), files("outwritten-copy"));
    let copy_beside_write = |offset: u64| {
        here.write_all_at(b"x", offset).unwrap();
        let start = Barrier::new(2);
        thread::scope(|scope| {
            scope.spawn(|| (start.wait(), there.write_all_at(b"y", offset + 1).unwrap()));
            start.wait();
            thread::sleep(std::time::Duration::from_micros(offset * 7 % 3000));
            rustix::fs::copy_file_range(&there, Some(&mut { offset }), &target, None, 1)
        })
    };
    let _keeps_the_size_near =
        File::options().append(true).open(&on_both(&HEALTHY, "outwritten")[1]).unwrap();
    assert_eq!((0..2000).step_by(2).map(copy_beside_write).find(|outcome| *outcome != Ok(1)), None);
}

/// The outcomes of three copies in a row, with another mount's appends between them, and of those that finish the file.
/// `between` is given the source's path before each append.
fn copy_between_appends(
    name: &str,
    target_mount: usize,
    between: fn(&Path),
) -> Vec<rustix::io::Result<usize>> {
    let [here, there] = on_both(&HEALTHY, name);
    let (writer, target) = (open(&here), open(&on_both(&HEALTHY, &format!("{name}-copy"))[target_mount]));
    writer.write_all_at(b"one", 0).unwrap();
    let source = File::open(&there).unwrap();
    let copy = || rustix::fs::copy_file_range(&source, None, &target, None, 1 << 30);
    let mut outcomes = vec![copy()];
    for (bytes, offset) in [(&b"two"[..], 3), (b"!", 6)] {
        between(&there);
        writer.write_all_at(bytes, offset).unwrap();
        outcomes.push(copy());
    }
    outcomes.extend([0; 4].map(|_| copy()));
    let mut copied = [0; 100];
    let length = target.read_at(&mut copied, 0).unwrap();
    assert_eq!(&copied[..length], b"onetwo!");
    assert_eq!((&source).seek(SeekFrom::End(0)).unwrap(), 7);
    outcomes
}

#[test]
fn as_root_a_copy_goes_on_to_the_end_of_a_file_that_another_mount_appends_to() {
    for target_mount in [0, 1] {
        let outcomes = copy_between_appends(&format!("appended-{target_mount}"), target_mount, |_| {});
        assert!(
            outcomes.iter().all(Result::is_ok) && outcomes[..3].iter().all(|it| *it != Ok(0)),
            "{outcomes:?}"
        );
    }
}

#[test]
fn as_root_a_copy_goes_on_though_a_stat_and_an_append_come_between_two_calls() {
    let outcomes = copy_between_appends("appended-beside-stat", 1, |path| assert!(path.exists()));
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
}

/// D50. The kernel's size cannot be far beside a descriptor with `O_APPEND`.
#[test]
fn as_root_a_copy_goes_on_beside_an_appender_on_its_own_mount() {
    let _log =
        File::options().create(true).append(true).open(&on_both(&HEALTHY, "appended-here")[1]).unwrap();
    let outcomes = copy_between_appends("appended-here", 1, |_| {});
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
}

#[test]
fn as_root_no_seek_stat_or_read_beside_copies_finds_a_byte_too_many() {
    let ([_, there], [_, target], done) =
        (on_both(&HEALTHY, "still"), files("still-copy"), AtomicBool::new(false));
    fs::write(&there, "abc").unwrap();
    let source = File::open(&there).unwrap();
    let look = |_| {
        let mut own = File::open(&there).unwrap();
        let ends = [(&source).seek(SeekFrom::End(0)), own.seek(SeekFrom::End(0))].map(Result::unwrap);
        let read =
            [syscalls::read_asynchronously(&source, 0), syscalls::read_by_sendfile(&own)].map(Result::unwrap);
        (ends, source.metadata().unwrap().len()) == ([3, 3], 3) && read == [b"abc"; 2]
    };
    let is_right = thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                assert_eq!(
                    rustix::fs::copy_file_range(&source, Some(&mut 0), &target, Some(&mut 0), 100),
                    Ok(3)
                );
            }
        });
        let is_right = scope.spawn(|| (0..300).all(look)).join();
        done.store(true, Relaxed);
        is_right.unwrap()
    });
    assert!(is_right);
}

/// Reads a new file under a write lease, and prints the outcome. It ends with an open that fails while the lease stands.
fn leased_read(path: &Path) -> Running {
    let script = "
import fcntl, os, signal, sys
signal.signal(signal.SIGIO, signal.SIG_IGN)
file = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
try: print(os.read(file, 1))
except OSError as error: print(error)
os.close(os.open(sys.argv[1], os.O_RDONLY | os.O_NONBLOCK))";
    Running::start(Command::new("python3").args(["-c", script]).arg(path))
}

/// A read that waited for its own lease would hold one of the gate's few threads, and outlast that lease.
#[test]
fn as_root_a_read_under_a_write_lease_does_not_wait_for_the_lease_to_end() {
    let ended = leased_read(&on_both(&HEALTHY, "leased")[0]).finish();
    assert!(ended.stderr.contains("BlockingIOError"), "the lease must still stand: {ended:?}");
}

#[test]
#[should_panic(expected = "D51: a read under a write lease failed")]
fn known_bug_d51_as_root_the_holder_of_a_write_lease_cannot_read() {
    let ended = leased_read(&on_both(&HEALTHY, "leased-and-read")[0]).finish();
    assert!(!ended.stdout.contains("not permitted"), "D51: a read under a write lease failed");
}

#[test]
fn as_root_one_users_held_reads_take_only_a_quarter_of_the_gates_descriptors() {
    let cluster = launch(&[]);
    let mount = OddMount::start(&cluster, r#"ulimit -n 600; exec "$2" mount "$1""#);
    let [source, target] = ["empty", "copy"].map(|name| open(&mount.join(name)));
    let copy = || rustix::fs::copy_file_range(&source, Some(&mut 0), &target, Some(&mut 0), 1);
    freeze(&cluster);
    let outcomes = thread::scope(|scope| {
        let copiers = Vec::from_iter((0..170).map(|_| scope.spawn(copy)));
        let ended = || copiers.iter().filter(|copier| copier.is_finished()).count();
        let refused = wait_until("the last copies to be refused", || Ok(ended() >= 20));
        thaw(&cluster);
        refused.map(|()| Vec::from_iter(copiers.into_iter().map(|copier| copier.join().unwrap())))
    });
    let outcomes = outcomes.unwrap();
    let count = |wanted| outcomes.iter().filter(|&&outcome| outcome == wanted).count();
    assert_eq!([Ok(0), Err(rustix::io::Errno::IO)].map(count), [150, 20]);
}

/// A signal's handler writes to a descriptor that those threads do not have, so the mount would not end.
#[test]
fn as_root_no_thread_of_the_gate_can_take_a_sigterm() {
    files("heard")[0].read_at(&mut [0], 0).unwrap();
    let threads = fs::read_dir(format!("/proc/{}/task", HEALTHY.pid(Node::Mount(0)).unwrap())).unwrap();
    let statuses =
        threads.filter_map(|thread| fs::read_to_string(thread.unwrap().path().join("status")).ok());
    let blocks = |status: String| {
        let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:\t")).unwrap();
        u64::from_str_radix(mask, 16).unwrap() & 1 << (libc::SIGTERM - 1) != 0
    };
    let is_listener =
        |status: &String| status.starts_with("Name:\tfanotify\n") && status.contains("State:\tS");
    let listeners = Vec::from_iter(statuses.filter(is_listener).map(blocks));
    assert!(!listeners.is_empty() && !listeners.contains(&false));
}

#[test]
fn as_root_a_running_program_cannot_be_written_nor_one_run_that_is_open_for_writing() {
    for (name, writing_mount) in [("cat", 0), ("remote-cat", 1)] {
        let paths = on_both(&HEALTHY, name);
        let (program, written) = (&paths[0], &paths[writing_mount]);
        // By another process, because this one's children would inherit the descriptor for a moment.
        succeed(&mut shell(r#"cp /bin/cat "$1""#, &[written]));
        let mut running = Command::new(program).stdin(Stdio::piped()).spawn().unwrap();
        assert_eq!(errno(File::create(written)), Some(libc::ETXTBSY));
        assert_eq!(errno(syscalls::truncate(written, 0)), Some(libc::ETXTBSY));
        let _reader = File::open(written).unwrap();
        assert_eq!(errno(File::options().write(true).open(written)), Some(libc::ETXTBSY));
        assert!(running.wait().unwrap().success());
        let _writer = open(written);
        assert_eq!(errno(Command::new(program).arg("/dev/null").status()), Some(libc::ETXTBSY));
    }
}

/// The splice's read is answered short, and the size rises before the kernel has taken that answer.
fn a_first_splice_gives_zeros(paths: [PathBuf; 2], mut rounds: impl Iterator<Item = u32>) -> bool {
    let (writer, done) = (open(&paths[0]), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                writer.set_len(0).unwrap();
                (0..30).for_each(|nth| writer.write_all_at(&[1; 100], nth * 100).unwrap());
            }
        });
        for _ in 0..3 {
            scope.spawn(|| {
                let mut file = File::open(&paths[1]).unwrap();
                while !done.load(Relaxed) {
                    file.seek(SeekFrom::End(0)).unwrap();
                }
            });
        }
        let has_zeros = |_| {
            let bytes = syscalls::read_by_sendfile(&File::open(&paths[1]).unwrap()).unwrap_or_default();
            bytes.contains(&0)
        };
        let has_zeros = rounds.any(has_zeros);
        done.store(true, Relaxed);
        has_zeros
    })
}

#[test]
fn as_root_a_first_splice_gives_no_zeros_beside_a_seek() {
    assert!(!a_first_splice_gives_zeros(on_both(&HEALTHY, "no-zeros"), 0..1000));
}

#[test]
fn without_the_gate_a_first_splice_gives_no_zeros_beside_a_seek() {
    let cluster = launch(&["--no-read-gate"]);
    assert!(!a_first_splice_gives_zeros(on_both(&cluster, "file"), 0..1000));
}

#[test]
fn without_the_gate_a_splice_leaves_no_other_descriptor_with_an_old_end() {
    let cluster = launch(&["--no-read-gate"]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, spliced, other) = (open(&here), open(&there), open(&there));
    writer.write_all_at(b"old", 0).unwrap();
    assert_eq!(syscalls::read_by_splice(&spliced).unwrap(), b"old");
    writer.write_all_at(b"new", 3).unwrap();
    assert_eq!(syscalls::read_asynchronously(&other, 3).unwrap(), b"new");
}

#[test]
fn without_the_gate_a_read_that_starts_at_the_old_end_sees_another_mounts_write() {
    let cluster = launch(&["--no-read-gate"]);
    let missing = missing_growth(|name| on_both(&cluster, name));
    assert_eq!(missing, [""; 0]);
}

#[test]
fn without_the_gate_a_splice_misses_nothing_after_the_first() {
    let cluster = launch(&["--no-read-gate"]);
    for (name, read) in &READERS[1..] {
        let [here, there] = on_both(&cluster, name).map(|path| open(&path));
        there.write_all_at(b"first", 0).unwrap();
        assert_eq!(read(&there).unwrap(), b"first");
        here.write_all_at(b"the second", 0).unwrap();
        assert_eq!(read(&there).unwrap(), b"the second");
    }
}

#[test]
fn as_root_a_touch_ends_no_asynchronous_read_or_copy_inside_the_file() {
    let [here, there] = on_both(&HEALTHY, "touched-and-read");
    let (writer, reader, copy) =
        (open(&there), File::open(&here).unwrap(), open(&here.with_extension("copy")));
    // It keeps the kernel's size near.
    let _appender = File::options().append(true).open(&here).unwrap();
    thread::scope(|scope| {
        let follower = scope.spawn(|| {
            for offset in (0..1000).map(|nth| nth * 6) {
                writer.write_all_at(b"one", offset).unwrap();
                assert_eq!(syscalls::read_asynchronously(&reader, offset as i64).unwrap(), b"one");
                writer.write_all_at(b"two", offset + 3).unwrap();
                assert_eq!(reader.metadata().unwrap().len(), offset + 6);
                let try_copy =
                    || rustix::fs::copy_file_range(&reader, Some(&mut (offset + 3)), &copy, Some(&mut 0), 3);
                assert_eq!((0..1000).find_map(|_| try_copy().ok()), Some(3));
            }
        });
        while !follower.is_finished() {
            reader.set_modified(std::time::UNIX_EPOCH).unwrap();
        }
    });
}
