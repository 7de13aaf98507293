//! Calls that go by the kernel's size, on mounts that cannot see their callers or have no read gate.

use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use harness::Cluster;
use protocol::watch::WATCHER_TERM;
use rustix::fs::{copy_file_range, sendfile};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::odd_mounts::OddMount;
use super::{HEALTHY, on_both, open, shell, succeed, syscalls};

/// A cause for which the kernel's size is near. It lasts while `work` runs.
type Cause = fn(&Path, &File, &mut dyn FnMut());

const CAUSES: [(&str, Cause); 4] = [
    ("appender", |path, _, work| {
        let _log = appender(path);
        work()
    }),
    ("mapping", |_, file, work| {
        let touch = |page: &mut [u8]| {
            assert_ne!(page[0], 0);
            work()
        };
        syscalls::with_map(file, 1, libc::MAP_PRIVATE, touch).unwrap()
    }),
    ("seek", |_, mut file, work| file.seek(SeekFrom::End(0)).map(|_| work()).unwrap()),
    ("resize", |_, file, work| file.set_len(4).map(|()| work()).unwrap()),
];

fn appender(path: &Path) -> File {
    File::options().create(true).append(true).open(path).unwrap()
}

fn append_by_flag(file: &File, bytes: &[u8]) -> Result<usize, Errno> {
    pwritev2(file, &[IoSlice::new(bytes)], 0, ReadWriteFlags::APPEND)
}

fn ungated(cluster: &Cluster) -> OddMount {
    OddMount::start(cluster, r#"exec "$2" mount "$1" --no-read-gate"#)
}

/// A mount takes an unseen caller to have its own `ulimit -f`.
fn limited(cluster: &Cluster) -> OddMount {
    OddMount::start(cluster, r#"ulimit -f 100000000; exec unshare --pid --fork --kill-child "$2" mount "$1""#)
}

/// Gives `check` a file of four bytes, as opened on this mount and on another, once for each cause.
fn with_near_size(mount: &OddMount, test: &str, check: impl Fn(&str, &File, &File)) {
    for (cause, keep_near) in CAUSES {
        let name = format!("{test}-{cause}");
        let other = open(&on_both(&HEALTHY, &name)[1]);
        other.write_all_at(b"aaaa", 0).unwrap();
        let own = open(&mount.join(&name));
        keep_near(&mount.join(&name), &own, &mut || check(&name, &own, &other));
    }
}

fn contents(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; 100];
    let length = file.read_at(&mut bytes, 0).unwrap();
    bytes[..length].to_vec()
}

/// EX5.
#[test]
fn as_root_an_unseen_append_lands_after_what_another_mount_has_written_beyond_a_gap() {
    for (test, mount) in [("gap", OddMount::blind(&HEALTHY)), ("limited-gap", limited(&HEALTHY))] {
        with_near_size(&mount, test, |name, own, other| {
            other.write_all_at(b"cc", 6).unwrap();
            assert_eq!(append_by_flag(own, b"r"), Ok(1), "{name}");
            assert_eq!(contents(other), b"aaaa\0\0ccr", "{name}");
        });
    }
}

/// Another mount makes a `change` to a file of four bytes while a blind one, on which it has an appender, is paused. The
/// first `call` begins before that resumes. Returns the outcomes and the file's contents.
fn call_twice_after_a_pause<T: Send>(
    name: &str,
    change: fn(&File),
    number: i64,
    call: impl Fn(&File) -> T + Sync,
) -> ([T; 2], Vec<u8>) {
    let (mount, other) = (OddMount::blind(&HEALTHY), open(&on_both(&HEALTHY, name)[1]));
    other.write_all_at(b"aaaa", 0).unwrap();
    let (_log, own, (report, reported)) =
        (appender(&mount.join(name)), open(&mount.join(name)), mpsc::channel());
    let first = thread::scope(|scope| {
        let caller = mount.while_blind_is_paused(|| {
            change(&other);
            let caller = scope.spawn(|| (report.send(syscalls::this_thread()), call(&own)).1);
            syscalls::wait_until_in_or_at_gate(number, reported.recv().unwrap());
            caller
        });
        caller.join().unwrap()
    });
    ([first, call(&own)], contents(&other))
}

/// EX5.
#[test]
fn as_root_an_unseen_append_that_was_placed_during_a_pause_is_refused_once() {
    let leave_gap = |other: &File| other.write_all_at(b"cc", 6).unwrap();
    let append = |own: &File| append_by_flag(own, b"r");
    let (outcomes, bytes) = call_twice_after_a_pause("paused-gap", leave_gap, libc::SYS_pwritev2, append);
    assert_eq!((outcomes, &bytes[..]), ([Err(Errno::BUSY), Ok(1)], &b"aaaa\0\0ccr"[..]));
}

/// As ranks do with each other's fill values. Open MPI repeats no write that fails.
#[test]
fn as_root_a_limited_rank_overwrites_at_every_size_that_another_has_given_the_file() {
    let (mount, [_, there]) = (limited(&HEALTHY), on_both(&HEALTHY, "limited-fill"));
    let (own, other) = (open(&mount.join("limited-fill")), open(&there));
    (0..20).for_each(|offset| other.write_all_at(b"B", offset).unwrap());
    (0..20).rev().for_each(|offset| own.write_all_at(b"a", offset).unwrap());
    assert_eq!(contents(&other), [b'a'; 20]);
}

/// FB6.
#[test]
fn as_root_an_unseen_writer_leaves_gaps_in_a_file_that_it_has_created_with_a_near_size() {
    for (appends, mount) in [(false, limited(&HEALTHY)), (true, OddMount::blind(&HEALTHY))] {
        let path = mount.join(&format!("created-near-{appends}"));
        let _log = appends.then(|| File::options().create(true).read(true).append(true).open(&path).unwrap());
        let own = open(&path);
        (0..3).for_each(|row| own.write_all_at(b"aa", 3 * row).unwrap());
        assert_eq!(contents(&own), b"aa\0aa\0aa");
    }
}

/// FB7. A rank that stalled would do so until its mount's session had lapsed, in every round.
#[test]
fn as_root_limited_ranks_on_several_mounts_do_not_wait_for_lapses() {
    const ROW: u64 = 1_100_001;
    let mounts = [(); 3].map(|()| limited(&HEALTHY));
    let slowest_write = |round: u32| {
        let name = format!("limited-rows-{round}");
        fs::write(mounts[0].join(&name), "").unwrap();
        let files =
            mounts.each_ref().map(|mount| File::options().write(true).open(mount.join(&name)).unwrap());
        let write = |file: &File, row: u64| {
            let began = Instant::now();
            file.write_all_at(&vec![row as u8; ROW as usize], row * ROW).unwrap();
            began.elapsed()
        };
        let slowest = thread::scope(|scope| {
            let rank =
                |(first, file)| scope.spawn(move || (first..12).step_by(3).map(|row| write(file, row)).max());
            Vec::from_iter((0..).zip(&files).map(rank)).into_iter().flat_map(|it| it.join().unwrap()).max()
        });
        let rows = fs::read(mounts[0].join(&name)).unwrap();
        assert!(rows == (0..12).map(|row| vec![row; ROW as usize]).collect::<Vec<_>>().concat());
        slowest.unwrap()
    };
    let mut quick_in_a_row = (0..30).scan(0, |count, round| {
        *count = if slowest_write(round) < WATCHER_TERM { *count + 1 } else { 0 };
        Some(*count)
    });
    assert!(quick_in_a_row.any(|count| count == 5));
}

/// BX1. `dd` sets `O_APPEND` on the output that it inherits, as `make` does.
#[test]
fn as_root_a_lone_limited_writer_turns_to_appending_beside_readers_and_other_mounts_writers() {
    let mount = limited(&HEALTHY);
    for (case, before, between) in [
        ("grown", ":", r#"echo two >> "$2""#),
        ("followed", ":", r#"exec 3< "$1"; echo two"#),
        ("followed-first", r#": > "$2"; exec 3< "$1""#, "echo two"),
    ] {
        let name = format!("limited-{case}");
        let [_, there] = on_both(&HEALTHY, &name);
        let script = format!(
            r#"set -e; ulimit -c 0; ulimit -f 100; {before}; exec > "$1"; echo one; {between}
            echo three | dd oflag=append conv=notrunc status=none"#
        );
        succeed(&mut shell(&script, &[&mount.join(&name), &there]));
        assert_eq!(fs::read_to_string(there).unwrap(), "one\ntwo\nthree\n", "{case}");
    }
}

/// AP7.
#[test]
fn as_root_an_unseen_writer_overwrites_at_a_size_from_before_its_open() {
    let (mount, other) = (OddMount::blind(&HEALTHY), open(&on_both(&HEALTHY, "late-writer")[1]));
    let _log = appender(&mount.join("late-writer"));
    other.write_all_at(b"aaaa", 0).unwrap();
    open(&mount.join("late-writer")).write_all_at(b"bb", 0).unwrap();
    assert_eq!(contents(&other), b"bbaa");
}

/// Two blind mounts each have an appender, and make `call` on a plain descriptor of the same file. Returns the outcomes, and
/// the file's length.
fn race_beside_appenders(
    name: &str,
    call: fn(&File) -> Result<usize, Errno>,
) -> (Vec<Result<usize, Errno>>, u64) {
    let mounts = [(); 2].map(|()| OddMount::blind(&HEALTHY));
    let outcomes = thread::scope(|scope| {
        let racers = mounts.each_ref().map(|mount| {
            let (log, own) = (appender(&mount.join(name)), open(&mount.join(name)));
            scope.spawn(move || (Vec::from_iter((0..100).map(|_| call(&own))), log).0)
        });
        racers.map(|racer| racer.join().unwrap()).concat()
    });
    (outcomes, fs::metadata(mounts[0].join(name)).unwrap().len())
}

/// The mount gets the same requests here as in the next test.
#[test]
fn as_root_unseen_appends_that_race_are_kept_or_refused() {
    let (outcomes, length) = race_beside_appenders("racing-flags", |own| append_by_flag(own, b"r"));
    assert!(outcomes.iter().all(|outcome| [Ok(1), Err(Errno::BUSY)].contains(outcome)), "{outcomes:?}");
    assert_eq!(outcomes.iter().flatten().count() as u64, length);
}

#[test]
#[should_panic(expected = "BX2: a plain write was refused")]
fn known_bug_bx2_as_root_unseen_writes_that_race_at_the_end_succeed_beside_an_appender() {
    let write_at_end = |own: &File| rustix::io::pwrite(own, b"w", own.metadata().unwrap().len());
    for round in 0..10 {
        let (outcomes, _) = race_beside_appenders(&format!("racing-writes-{round}"), write_at_end);
        assert!(!outcomes.contains(&Err(Errno::BUSY)), "BX2: a plain write was refused");
    }
}

/// Locks the byte that lies three before the end.
#[allow(unsafe_code, reason = "no library of ours counts a lock from the end")]
fn lock_from_end(file: &File) -> Result<(), Errno> {
    let (l_type, l_whence) = (libc::F_WRLCK as i16, libc::SEEK_END as i16);
    let lock = libc::flock { l_type, l_whence, l_start: -3, l_len: 1, l_pid: 0 };
    // SAFETY: the kernel reads one `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const lock) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap()),
    }
}

/// KE8.
#[test]
fn as_root_an_unseen_lock_from_the_end_meets_that_of_a_mount_which_has_moved_the_end() {
    let mount = OddMount::blind(&HEALTHY);
    for size in [3, 100] {
        with_near_size(&mount, &format!("end-lock-{size}"), |name, own, other| {
            other.set_len(size).unwrap();
            assert_eq!([other, own].map(lock_from_end), [Ok(()), Err(Errno::AGAIN)], "{name}");
        });
    }
}

/// KE8.
#[test]
fn as_root_an_unseen_lock_that_was_placed_during_a_pause_is_refused_once() {
    let grow_and_lock = |other: &File| other.set_len(100).map(|()| lock_from_end(other).unwrap()).unwrap();
    let (outcomes, _) =
        call_twice_after_a_pause("paused-lock", grow_and_lock, libc::SYS_fcntl, lock_from_end);
    assert_eq!(outcomes, [Err(Errno::NOLCK), Err(Errno::AGAIN)]);
}

/// EX7.
#[test]
fn as_root_a_copy_from_the_old_end_gives_what_another_mount_has_added() {
    for (test, mount) in [("unseen-end", OddMount::blind(&HEALTHY)), ("ungated-end", ungated(&HEALTHY))] {
        let target = open(&mount.join(test));
        with_near_size(&mount, test, |name, own, other| {
            other.write_all_at(b"bbb", 4).unwrap();
            assert_eq!(copy_file_range(own, Some(&mut 4), &target, None, 100), Ok(3), "{name}");
            other.write_all_at(b"cc", 7).unwrap();
            assert_eq!(sendfile(&target, own, Some(&mut 7), 100), Ok(2), "{name}");
        });
        assert_eq!(contents(&target), b"bbbcc".repeat(CAUSES.len()));
    }
}

#[test]
#[should_panic(expected = "EX7: a copy stopped at the old end")]
fn known_bug_ex7_as_root_a_copy_beside_an_appender_gives_what_was_added_during_a_pause() {
    let add = |other: &File| other.write_all_at(b"bb", 4).unwrap();
    let copy = |own: &File| copy_file_range(own, Some(&mut 4), own, Some(&mut 0), 2);
    let (outcomes, _) = call_twice_after_a_pause("paused-copy", add, libc::SYS_copy_file_range, copy);
    assert!(!outcomes.contains(&Ok(0)), "EX7: a copy stopped at the old end");
}

#[test]
#[should_panic(expected = "D70: the position")]
fn known_bug_d70_as_root_an_unseen_rwf_append_leaves_the_position_at_its_end() {
    let mount = OddMount::blind(&HEALTHY);
    let mut file = open(&mount.join("far-position"));
    assert_eq!(pwritev2(&file, &[IoSlice::new(b"a")], u64::MAX, ReadWriteFlags::APPEND), Ok(1));
    assert!(file.stream_position().unwrap() == 1, "D70: the position is not at the append's end");
}

/// Sends the file's tail to a pipe until `is_over`. Returns how many zeros came, and where the last splice ended.
fn follow_by_splices(file: &File, is_over: &AtomicBool) -> (usize, u64) {
    let ((mut exit, entrance), mut zeros, mut end) = (io::pipe().unwrap(), 0, 1);
    loop {
        let is_last = is_over.load(Relaxed);
        end -= 1;
        let mut bytes = vec![0; sendfile(&entrance, file, Some(&mut end), 1 << 15).unwrap()];
        exit.read_exact(&mut bytes).unwrap();
        zeros += bytes.iter().filter(|&&byte| byte == 0).count();
        if is_last {
            return (zeros, end);
        }
    }
}

/// EX6. A file's first splice meets the race most often.
#[test]
fn as_root_an_unseen_splice_gives_no_zeros_beside_an_appender_and_stats() {
    let mount = OddMount::blind(&HEALTHY);
    for round in 0..12 {
        let (name, is_over) = (format!("spliced-{round}"), &AtomicBool::new(false));
        let [_, there] = on_both(&HEALTHY, &name);
        fs::write(&there, [b'x'; 100]).unwrap();
        let (mut log, file) = (appender(&there), &File::open(mount.join(&name)).unwrap());
        let followed = thread::scope(|scope| {
            let stat = || while !is_over.load(Relaxed) && file.metadata().is_ok() {};
            let (_stats, follower) =
                ([scope.spawn(stat), scope.spawn(stat)], scope.spawn(|| follow_by_splices(file, is_over)));
            let appended = (0..8).try_for_each(|_| log.write_all(&[b'x'; 37]));
            is_over.store(true, Relaxed);
            appended.map(|()| follower.join().unwrap())
        });
        assert_eq!(followed.unwrap(), (0, 100 + 8 * 37), "round {round}");
    }
}
