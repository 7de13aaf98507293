//! An append lands once, whole and at the end, however it is asked for.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, SeekFrom, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::process::Command;
use std::sync::{LazyLock, OnceLock, mpsc};
use std::time::Duration;
use std::{mem, thread};

use harness::{Cluster, Node, Plan, wait_until};
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::odd_mounts::OddMount;
use super::syscalls::{self, AsyncWrite};
use super::{HEALTHY, launch, noise, on_both, open, shell, succeed};

const BUFFERS: usize = 1024;

fn appender(path: &Path) -> File {
    File::options().create(true).append(true).open(path).unwrap()
}

fn write_with(file: &File, bytes: &[u8], offset: u64, flags: i32) {
    let flags = ReadWriteFlags::from_bits_retain(flags as u32);
    assert_eq!(pwritev2(file, &[IoSlice::new(bytes)], offset, flags), Ok(bytes.len()));
}

fn submit_with(file: &File, bytes: &[u8], offset: u64, flags: i32) {
    assert_eq!(
        syscalls::write_asynchronously(&[AsyncWrite { file, bytes, offset, flags }]),
        [bytes.len() as i64]
    );
}

/// The descriptor's own writes come between the other node's, so that each starts where its last one ended.
fn log_in_turn(here: &Path, there: &Path, write: fn(&File, &[u8], u64, i32)) -> String {
    let (own, mut other) = (open(here), appender(there));
    own.write_all_at(b"a", 0).unwrap();
    for _ in 0..3 {
        other.write_all(b"BB").unwrap();
        write(&own, b"a", 0, libc::RWF_APPEND);
    }
    fs::read_to_string(there).unwrap()
}

#[test]
fn a_write_with_rwf_append_goes_after_what_another_mount_has_appended() {
    let ways = [
        ("pwritev2", write_with as fn(&_, &_, _, _)),
        ("aio", submit_with),
        ("ring", syscalls::write_by_ring),
        ("unpolled", syscalls::write_unpolled),
        ("linked", syscalls::write_behind_fsync),
    ];
    for (name, write) in ways {
        let [here, there] = on_both(&HEALTHY, &format!("append-flag-{name}"));
        assert_eq!(log_in_turn(&here, &there, write), "aBBaBBaBBa", "{name}");
    }
}

/// The mount has the kernel repeat each of these, in case it is an append.
#[test]
fn an_unpolled_write_through_io_uring_at_the_kernels_size_stays_at_its_offset() {
    let [here, there] = on_both(&HEALTHY, "unpolled-overwrite");
    let (own, mut other, mut expected) = (open(&here), appender(&there), Vec::<u8>::new());
    for length in [1, 300, 9 << 20] {
        let (offset, bytes) = (expected.len() as u64, super::noise(length));
        other.write_all(&vec![b'B'; length + 2]).unwrap();
        syscalls::write_unpolled(&own, &bytes, offset, 0);
        expected.extend(bytes.iter().chain(b"BB"));
    }
    assert!(fs::read(there).unwrap() == expected);
}

#[test]
fn a_write_with_rwf_noappend_goes_to_its_offset() {
    for (name, write) in [("pwritev2", write_with as fn(&_, &_, _, _)), ("aio", submit_with)] {
        let [here, there] = on_both(&HEALTHY, &format!("noappend-{name}"));
        let own = appender(&here);
        fs::write(&there, "BBBB").unwrap();
        write(&own, b"a", 0, libc::RWF_NOAPPEND);
        write(&own, b"c", 2, libc::RWF_NOAPPEND);
        write(&own, b"d", 0, 0);
        assert_eq!(fs::read_to_string(there).unwrap(), "aBcBd", "{name}");
    }
}

#[test]
fn each_write_of_one_submission_keeps_its_own_flags() {
    let ([here, there], [elsewhere, _]) =
        (on_both(&HEALTHY, "mixed-flags"), on_both(&HEALTHY, "mixed-flags-2"));
    let (file, other) = (&open(&here), &open(&elsewhere));
    fs::write(&there, "BBBBBB").unwrap();
    let writes = [
        AsyncWrite { file: other, bytes: b"other", offset: 0, flags: 0 },
        AsyncWrite { file, bytes: b"a", offset: 0, flags: libc::RWF_APPEND },
    ];
    assert_eq!(syscalls::write_asynchronously(&writes), [5, 1]);
    assert_eq!(fs::read_to_string(there).unwrap(), "BBBBBBa");
    assert_eq!(fs::read_to_string(elsewhere).unwrap(), "other");
}

/// `/proc` then shows the thread in a write that has nothing to do with the request.
#[test]
fn a_write_through_io_uring_takes_neither_bytes_nor_flags_from_the_call_that_its_thread_is_leaving() {
    let [here, there] = on_both(&HEALTHY, "write-after-another");
    for (file, flags, offset, expected) in [
        (appender(&here), 0, 0, "BBBBa"),
        (appender(&here), libc::RWF_NOAPPEND, 0, "BBBBa"),
        (open(&here), libc::RWF_APPEND, 1, "BaBB"),
    ] {
        fs::write(&there, "BBBB").unwrap();
        let (exit, entrance) = std::io::pipe().unwrap();
        let entrance = File::from(OwnedFd::from(entrance));
        let call = || write_with(&entrance, b"a message for a pipe", u64::MAX, flags);
        assert_eq!(syscalls::write_by_ring_after(&exit, call, &file, Some(b"a"), offset), 1);
        assert_eq!(fs::read_to_string(&there).unwrap(), expected, "flags {flags}");
    }
}

#[test]
fn a_large_asynchronous_append_lands_in_order() {
    let [here, there] = on_both(&HEALTHY, "large-append");
    // The second is too large to be appended in one step.
    let (file, bytes) = (appender(&here), noise(48 << 20));
    submit_with(&file, &bytes[..12 << 20], 0, 0);
    submit_with(&file, &bytes[12 << 20..], 0, 0);
    assert!(fs::read(there).unwrap() == bytes);
}

/// Each buffer straddles two pages, so that the call spans more than any request can.
pub(super) fn torn_lines(paths: [&Path; 2]) -> usize {
    torn_lines_by(paths, |mut file, buffers| assert_eq!(file.write_vectored(buffers).unwrap(), 8 * BUFFERS))
}

fn torn_lines_by(paths: [&Path; 2], append: fn(&File, &[IoSlice])) -> usize {
    thread::scope(|scope| {
        for (path, letter) in paths.into_iter().zip(*b"ab") {
            scope.spawn(move || {
                let (file, memory) = (appender(path), vec![letter; 3 * 4096]);
                let across = memory.as_ptr().align_offset(4096) + 4096 - 4;
                let buffers = [IoSlice::new(&memory[across..across + 8]); BUFFERS];
                (0..30).for_each(|_| append(&file, &buffers));
            });
        }
    });
    let log = fs::read(paths[1]).unwrap();
    assert_eq!(log.len(), 60 * 8 * BUFFERS);
    log.chunks(8 * BUFFERS).filter(|line| line.iter().any(|&letter| letter != line[0])).count()
}

#[test]
fn an_append_of_many_buffers_is_not_torn_by_another_mounts() {
    let [here, there] = on_both(&HEALTHY, "many-buffers");
    assert_eq!(torn_lines([&here, &there]), 0);
}

#[test]
fn a_buffered_append_of_many_buffers_lands_once() {
    let cluster = launch(&["--buffered"]);
    let [here, _] = on_both(&cluster, "file");
    assert_eq!(torn_lines([&here, &here]), 0);
}

#[test]
fn an_append_in_pieces_stops_at_the_limit_on_the_size_of_files() {
    let [here, there] = on_both(&HEALTHY, "limited-append");
    let script = r#"trap '' XFSZ; ulimit -f 12000; dd if=/dev/zero bs=8M count=1 >> "$1""#;
    assert!(!shell(script, &[&here]).output().unwrap().status.success());
    assert_eq!(fs::metadata(there).unwrap().len(), 12_000 * 512);
}

#[test]
fn an_append_of_many_buffers_through_io_uring_is_not_torn() {
    let [here, there] = on_both(&HEALTHY, "ring-buffers");
    let append =
        |file: &File, buffers: &[IoSlice]| assert_eq!(syscalls::writev_by_ring(file, buffers), 8 * BUFFERS);
    assert_eq!(torn_lines_by([&here, &there], append), 0);
}

#[test]
fn as_root_an_append_of_many_buffers_is_not_torn_if_the_mount_cannot_see_its_caller() {
    let mounts = [(); 2].map(|()| OddMount::blind(&HEALTHY));
    for attempt in 0..3 {
        let [here, there] = mounts.each_ref().map(|mount| mount.join(&format!("blind-buffers-{attempt}")));
        assert_eq!(torn_lines([&here, &there]), 0);
    }
}

/// Runs `append` here while another mount appends single dots, and returns what lies between the dots.
fn runs_beside_dots(name: &str, append: impl FnOnce(&File) + Send) -> Vec<usize> {
    let [here, there] = on_both(&HEALTHY, name);
    let (own, mut other) = (appender(&here), appender(&there));
    thread::scope(|scope| {
        let appending = scope.spawn(|| append(&own));
        while !appending.is_finished() {
            other.write_all(b".").unwrap();
        }
    });
    fs::read(there).unwrap().split(|&byte| byte == b'.').map(<[u8]>::len).filter(|&run| run > 0).collect()
}

#[test]
fn large_appends_of_one_submission_are_not_torn() {
    let bytes = &vec![b'a'; 9 << 20];
    let runs = runs_beside_dots("large-submission", |file| {
        let writes = [(); 3].map(|()| AsyncWrite { file, bytes, offset: 0, flags: 0 });
        assert_eq!(syscalls::write_asynchronously(&writes), [bytes.len() as i64; 3]);
    });
    assert!(runs.iter().all(|run| run % bytes.len() == 0), "{runs:?}");
    assert_eq!(runs.iter().sum::<usize>(), 3 * bytes.len());
}

#[test]
fn an_append_that_is_too_large_for_one_step_is_not_torn() {
    let runs = runs_beside_dots("huge-append", |mut file| file.write_all(&vec![b'a'; 40 << 20]).unwrap());
    assert_eq!(runs, [40 << 20]);
}

#[test]
fn as_root_an_unseen_appender_that_keeps_its_file_open_holds_up_no_other() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "idle-appender"));
    let (mut own, mut other) = (appender(&mount.join("idle-appender")), appender(&there));
    for _ in 0..3 {
        own.write_all(&[b'a'; 5000]).unwrap();
        other.write_all(b"B").unwrap();
    }
    assert_eq!(fs::read(there).unwrap(), [&[b'a'; 5000][..], b"B"].concat().repeat(3));
}

/// The mount's thread is then waiting for the inode's lock, which the append holds while it waits for the mount.
#[test]
fn as_root_a_mount_can_be_killed_while_it_keeps_an_appends_turn() {
    let cluster = launch(&[]);
    let (mut file, bytes) = (appender(&on_both(&cluster, "file")[0]), vec![b'a'; 40 << 20]);
    let mount = cluster.pid(Node::Mount(0)).unwrap();
    let is_in_removal = |thread: fs::DirEntry| {
        let call = fs::read_to_string(thread.path().join("syscall")).unwrap_or_default();
        call.starts_with(&format!("{} ", libc::SYS_removexattr))
    };
    let is_queued = || Ok(fs::read_dir(format!("/proc/{mount}/task")).unwrap().flatten().any(is_in_removal));
    thread::scope(|scope| {
        scope.spawn(|| while file.set_len(0).and_then(|()| file.write_all(&bytes)).is_ok() {});
        let queued = wait_until("the mount to queue for the lock", is_queued);
        cluster.kill(Node::Mount(0)).unwrap();
        queued.unwrap();
    });
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_32_bit_programs_flags_and_buffers_are_seen() {
    let workshop = tempfile::tempdir().unwrap();
    let program = super::compile_32_bit("appender32.c", workshop.path());
    for opening in [open, appender] {
        let [here, there] = on_both(&HEALTHY, "32-bit");
        fs::write(&there, "").unwrap();
        let file = opening(&here);
        fs::write(&there, "BBBB").unwrap();
        assert!(Command::new(&program).stdout(file).status().unwrap().success());
        assert_eq!(fs::read_to_string(there).unwrap(), "ntBBabcd");
    }
}

/// Each of these writes is at the kernel's size, as an append would be. Open MPI does not repeat one that fails.
#[test]
fn as_root_an_unseen_caller_overwrites_what_another_mount_has_put_at_the_old_end() {
    let (mount, [here, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "filled"));
    for (path, write) in
        [(mount.join("filled"), write_with as fn(&_, &_, _, _)), (here, syscalls::write_unpolled)]
    {
        fs::write(&there, "").unwrap();
        let own = open(&path);
        fs::write(&there, "BBBB").unwrap();
        write(&own, b"aa", 0, 0);
        assert_eq!(fs::read_to_string(&there).unwrap(), "aaBB");
    }
}

/// Each line is long enough to be a piece, and may come before the turn of the last has ended.
#[test]
fn as_root_an_unseen_callers_appends_succeed_while_another_mount_empties_the_log() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "rotated"));
    let (mut own, other) = (appender(&mount.join("rotated")), open(&there));
    thread::scope(|scope| {
        let emptying = scope.spawn(|| (0..200).for_each(|_| other.set_len(0).unwrap()));
        while !emptying.is_finished() {
            assert_eq!(own.write(&[b'a'; 300]).unwrap(), 300);
        }
    });
}

/// Appends [`HELD_APPEND`], and runs `meanwhile` before its last piece. That has a page of a paused mount's file, so the kernel
/// cannot send it sooner. Returns what the call has returned, and the file's bytes.
fn append_around(
    cluster: &Cluster,
    [here, there]: [&Path; 2],
    append: fn(&File, &[IoSlice]) -> usize,
    meanwhile: impl FnOnce(&File, &File),
) -> (usize, Vec<u8>) {
    /// Two of the largest requests.
    const LATE: usize = 2 * ((8 << 20) + 4096);
    let (other, bytes) = (open(there), &HELD_APPEND[..]);
    other.set_len(0).unwrap();
    let (own, (early, last)) = (appender(here), bytes.split_at(bytes.len() - 4096));
    let (source, mut written) = (open(&cluster.mount_points()[2].join("page")), 0);
    source.write_all_at(last, 0).unwrap();
    let append_beside = |page: &mut [u8]| {
        cluster.pause(Node::Mount(2)).unwrap();
        thread::scope(|scope| {
            let appending = scope.spawn(|| append(&own, &[early, page].map(IoSlice::new)));
            let mut before = 0;
            let is_held_up = || {
                let length = other.metadata().map_or(0, |log| log.len() as usize);
                Ok(mem::replace(&mut before, length) == length && length + LATE > bytes.len())
            };
            let held_up = wait_until("the append to be held up", is_held_up);
            let done = catch_unwind(AssertUnwindSafe(|| held_up.map(|()| meanwhile(&own, &other))));
            cluster.resume(Node::Mount(2));
            done.unwrap().unwrap();
            written = appending.join().unwrap();
        });
    };
    syscalls::with_map(&source, 4096, libc::MAP_PRIVATE, append_beside).unwrap();
    (written, fs::read(there).unwrap())
}

/// It is too large to be appended in one step.
static HELD_APPEND: LazyLock<Vec<u8>> = LazyLock::new(|| noise(33 << 20));

fn writev(mut file: &File, buffers: &[IoSlice]) -> usize {
    file.write_vectored(buffers).unwrap()
}

/// Each change is ordered after the whole append.
fn check_changes_between_pieces(
    cluster: &Cluster,
    paths: [&Path; 2],
    append: fn(&File, &[IoSlice]) -> usize,
) {
    let whole = &HELD_APPEND[..];
    let end = whole.len() as u64;
    let check = |what: &str, expected: &[u8], change: &dyn Fn(&File)| {
        let (written, log) = append_around(cluster, paths, append, |_, other| change(other));
        assert!(written == whole.len() && log == expected, "{what}: {written} written, {} left", log.len());
    };
    check("emptied and written", b"new", &|other| {
        other.set_len(0).and_then(|()| other.write_all_at(b"new", 0)).unwrap()
    });
    check("cut in the last piece", &whole[..whole.len() - 9], &|other| other.set_len(end - 9).unwrap());
    check("written beyond", &[whole, b"\0new"].concat(), &|other| {
        other.write_all_at(b"new", end + 1).unwrap()
    });
}

#[test]
fn an_append_that_is_too_large_for_one_step_is_not_cut_short_by_a_truncate_or_a_write() {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    let [here, there] = on_both(&cluster, "log");
    check_changes_between_pieces(&cluster, [&here, &there], writev);
}

#[test]
fn as_root_an_unseen_callers_append_is_not_cut_short_by_a_truncate_or_a_write() {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    let (mount, [_, there]) = (OddMount::blind(&cluster), on_both(&cluster, "log"));
    check_changes_between_pieces(&cluster, [&mount.join("log"), &there], writev);
}

/// Another mount writes the last three bytes of the append's range, and syncs. Returns as [`append_around`] does.
fn append_around_write_in_its_way() -> (usize, Vec<u8>) {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    let [here, there] = on_both(&cluster, "log");
    append_around(&cluster, [&here, &there], writev, |_, other| {
        other.write_all_at(b"new", HELD_APPEND.len() as u64 - 3).and_then(|()| other.sync_all()).unwrap()
    })
}

#[test]
fn a_later_piece_of_an_append_does_not_overwrite_a_write_that_has_returned() {
    let (written, log) = append_around_write_in_its_way();
    assert!(log.ends_with(b"new"), "the write is lost");
    assert!(written < HELD_APPEND.len(), "the count must say where the append stopped");
    let appended = written.min(HELD_APPEND.len() - 3);
    assert!(log.len() == HELD_APPEND.len() && log[..appended] == HELD_APPEND[..appended]);
}

/// As on a local file system, a kill can stop a call part way.
#[test]
fn a_killed_caller_leaves_the_start_of_an_append_in_pieces_and_holds_up_no_other() {
    let [here, there] = on_both(&HEALTHY, "killed-append");
    let (mut other, script) =
        (appender(&there), r#"exec dd if=/dev/zero bs=256M count=1 status=none >> "$1""#);
    let mut appending = shell(script, &[&here]).spawn().unwrap();
    wait_until("the first piece", || Ok(other.metadata().unwrap().len() > 0)).unwrap();
    appending.kill().and_then(|()| appending.wait()).unwrap();
    other.write_all(b"next").unwrap();
    let log = fs::read(there).unwrap();
    assert!(log.strip_suffix(b"next").is_some_and(|start| start.iter().all(|&byte| byte == 0)));
}

/// The kernel's size then no longer shows that the call has gone on.
fn empty_and_look(own: &File, other: &File) {
    other.set_len(0).unwrap();
    own.metadata().unwrap();
}

#[test]
fn an_append_in_pieces_is_not_split_by_a_truncate_and_a_stat() {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    let [here, there] = on_both(&cluster, "log");
    for append in [writev, syscalls::writev_by_ring] {
        let (written, log) = append_around(&cluster, [&here, &there], append, empty_and_look);
        assert_eq!((written, log.len()), (HELD_APPEND.len(), 0));
    }
}

#[test]
fn as_root_an_unseen_callers_rwf_noappend_is_refused_where_its_offset_shows_it() {
    let mount = OddMount::blind(&HEALTHY);
    let mut own = appender(&mount.join("blind-noappend"));
    own.write_all(b"aaaa").unwrap();
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    assert_eq!(pwritev2(&own, &[IoSlice::new(b"c")], 0, flags), Err(Errno::OPNOTSUPP));
    assert_eq!(own.metadata().unwrap().len(), 4);
}

#[test]
fn as_root_rwf_append_goes_to_the_end_if_the_mount_cannot_see_its_caller() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "blind-append"));
    assert_eq!(log_in_turn(&mount.join("blind-append"), &there, write_with), "aBBaBBaBBa");
}

/// The other descriptor keeps the kernel's size near, so the request is the same to the bit as a plain write's.
#[test]
fn as_root_an_unseen_rwf_append_beside_an_appender_overwrites_nothing() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "near-append"));
    let (_log, own) = (appender(&mount.join("near-append")), open(&mount.join("near-append")));
    write_with(&own, b"a", 0, libc::RWF_APPEND);
    for other in [b"BB", b"\0\0"] {
        appender(&there).write_all(other).unwrap();
        write_with(&own, b"a", 0, libc::RWF_APPEND);
    }
    assert_eq!(fs::read_to_string(there).unwrap(), "aBBa\0\0a");
}

/// As a rank does, while something else on its node keeps the kernel's size near.
#[test]
fn as_root_an_unseen_writer_fills_its_slab_in_order_over_a_hole_or_over_fill_values() {
    let mount = OddMount::blind(&HEALTHY);
    for (name, start, fill) in
        [("slab-hole", 5, &b"B"[..]), ("slab-zeros", 0, b"\0\0\0\0\0B"), ("slab-fill", 2, b"BBBB")]
    {
        let (_log, own) = (appender(&mount.join(name)), open(&mount.join(name)));
        let [_, there] = on_both(&HEALTHY, name);
        open(&there).write_all_at(fill, start).unwrap();
        (2..5).for_each(|offset| write_with(&own, b"a", offset, 0));
        assert_eq!(fs::read_to_string(there).unwrap(), "\0\0aaaB");
    }
}

/// As MPI-IO does when it asks for a file's size or sets it, before its ranks overwrite each other's fill values.
#[test]
fn as_root_an_unseen_writers_size_is_far_again_after_a_seek_or_a_truncate() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "far-again"));
    let (own, other) = (open(&mount.join("far-again")), open(&there));
    let calls: [fn(&File); 2] =
        [|mut file| assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), 0), |file| file.set_len(0).unwrap()];
    for call in calls {
        call(&own);
        wait_until("the size to be far", || Ok(kept_size(&own) > 1 << 62)).unwrap();
        other.write_all_at(b"BBBB", 0).unwrap();
        write_with(&own, b"aa", 0, 0);
        write_with(&own, b"c", 0, libc::RWF_APPEND);
        assert_eq!(fs::read_to_string(&there).unwrap(), "aaBBc");
        assert_eq!(own.metadata().unwrap().len(), 5);
    }
}

/// Beside another thread's open for writing, it makes the kernel's size far.
fn second_writer(path: &Path) -> File {
    let file = thread::scope(|scope| scope.spawn(|| open(path)).join()).unwrap();
    assert!(kept_size(&file) > 1 << 62);
    file
}

fn kept_size(file: &File) -> u64 {
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap().stx_size
}

#[test]
fn as_root_an_unseen_callers_append_is_not_split_by_a_truncate_and_a_stat() {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    let (mount, [_, there]) = (OddMount::blind(&cluster), on_both(&cluster, "log"));
    for _ in 0..20 {
        let (_, log) = append_around(&cluster, [&mount.join("log"), &there], writev, empty_and_look);
        assert_eq!(log.len(), 0);
    }
}

#[test]
fn the_position_after_an_append_is_at_its_end_whatever_another_mount_has_done() {
    let [here, there] = on_both(&HEALTHY, "append-position");
    let (mut own, mut other) = (appender(&here), appender(&there));
    for (bytes, position) in [(&b"a"[..], 5), (&[b'a'; 9 << 20], 9 + (9 << 20))] {
        other.write_all(b"BBBB").unwrap();
        own.write_all(bytes).unwrap();
        assert_eq!(own.stream_position().unwrap(), position);
    }
    other.set_len(1).unwrap();
    own.write_all(b"a").unwrap();
    assert_eq!(own.stream_position().unwrap(), 2);
}

/// As `make` does with its output. The first append finds the kernel's size far.
#[test]
fn a_descriptor_that_turns_to_appending_has_true_positions() {
    let [here, _] = on_both(&HEALTHY, "late-append");
    let mut own = open(&here);
    own.write_all(b"a").unwrap();
    let _second = second_writer(&here);
    rustix::fs::fcntl_setfl(&own, OFlags::APPEND).unwrap();
    for position in 2..5 {
        own.write_all(b"a").unwrap();
        assert_eq!(own.stream_position().unwrap(), position);
    }
    wait_until("the size to be near", || Ok(kept_size(&own) == 4)).unwrap();
}

#[test]
fn a_limit_on_the_size_of_files_stops_no_small_append_after_a_plain_write() {
    let [here, there] = on_both(&HEALTHY, "limited-log");
    let script =
        r#"ulimit -f 100; exec > "$1"; echo one; echo two | dd oflag=append status=none; echo three >> "$1""#;
    succeed(&mut shell(script, &[&here]));
    assert_eq!(fs::read_to_string(there).unwrap(), "one\ntwo\nthree\n");
}

#[test]
fn a_limit_on_the_size_of_files_stops_a_fallocate_of_a_file_that_is_being_written() {
    let [here, _] = on_both(&HEALTHY, "limited-fallocate");
    let mut own = open(&here);
    own.write_all(&[0; 100_000]).unwrap();
    let _second = second_writer(&here);
    let script = r#"ulimit -f 1; ! fallocate -l 100001 "$1" && fallocate -l 100000 "$1""#;
    succeed(&mut shell(script, &[&here]));
    assert_eq!(own.metadata().unwrap().len(), 100_000);
}

/// `dd` sets `O_APPEND` on the output that it inherits, as `make` does.
#[test]
fn as_root_a_limit_that_is_set_late_or_beside_a_second_open_stops_no_small_append() {
    let [here, there] = on_both(&HEALTHY, "late-limit");
    for start in [
        r#"exec > "$1"; echo one; ulimit -f 100"#,
        r#"exec > "$1"; /bin/echo -n o; /bin/echo ne; ulimit -f 100"#,
        r#"ulimit -f 100; exec > "$1" 2> "$1"; echo one"#,
        r#"ulimit -f 100; exec > "$1"; echo one; (echo one 1<> "$1")"#,
    ] {
        succeed(&mut shell(
            &format!("ulimit -c 0; {start}; echo two | dd oflag=append conv=notrunc status=none"),
            &[&here],
        ));
        assert_eq!(fs::read_to_string(&there).unwrap(), "one\ntwo\n");
    }
}

/// FF2.
#[test]
fn as_root_a_mount_that_may_not_ask_for_a_callers_limit_still_sees_it() {
    let start = r#"exec setpriv --regid 4711 --keep-groups --bounding-set -sys_resource "$2" mount "$1""#;
    let mount = OddMount::start(&HEALTHY, start);
    let script = r#"ulimit -c 0; ulimit -f 100; exec > "$1" 2> "$1"; /bin/echo one
        echo two | dd oflag=append conv=notrunc status=none"#;
    let path = mount.join("unasked-limit");
    let _other_writer = open(&path);
    succeed(&mut shell(script, &[&path]));
    assert_eq!(fs::read_to_string(path).unwrap(), "one\ntwo\n");
}

#[test]
fn as_root_ranks_that_write_in_turn_do_not_have_their_limits_read_at_each_write() {
    const TURNS: u64 = 200;
    let start = r#"exec setpriv --regid 4711 --keep-groups --bounding-set -sys_resource "$2" mount "$1""#;
    let mount = OddMount::start(&HEALTHY, start);
    let (path, barrier) = (mount.join("ranks-in-turn"), std::sync::Barrier::new(2));
    let traffic = |ranks: u64| {
        let before = super::applications::kernel_traffic(mount.pid());
        let write = |rank: u64| {
            let file = open(&path);
            for turn in 0..TURNS {
                if turn % ranks == rank {
                    file.write_all_at(b"x", ((ranks * 2 + rank) << 16) + turn * 2).unwrap();
                }
                barrier.wait();
            }
        };
        thread::scope(|scope| [0, 1].map(|rank| scope.spawn(move || write(rank))).map(drop));
        super::applications::kernel_traffic(mount.pid()) - before
    };
    let (alone, in_turn, limits) =
        (traffic(1), traffic(2), fs::read("/proc/self/limits").unwrap().len() as u64);
    assert!(in_turn < alone + TURNS * limits / 2, "{alone} bytes for one rank, and {in_turn} for two");
}

/// Two writers that have each written a line at the file's start. The second's open has made the size far for a while.
fn begin_log_twice(path: &Path) -> [File; 2] {
    let writers = [b"one\n", b"two\n"].map(|line| {
        let mut file = thread::scope(|scope| scope.spawn(|| open(path)).join()).unwrap();
        thread::scope(|scope| scope.spawn(|| file.write_all(line)).join()).unwrap().unwrap();
        file
    });
    wait_until("a near size", || Ok(kept_size(&writers[0]) == 4)).unwrap();
    writers
}

/// D90.
#[test]
fn as_root_a_log_that_several_writers_have_begun_takes_an_append_under_a_late_limit() {
    let [here, there] = on_both(&HEALTHY, "begun-twice");
    let _writers = begin_log_twice(&here);
    let script = r#"ulimit -c 0; exec 1<> "$1"; echo six; ulimit -f 100
        echo ten | dd oflag=append conv=notrunc status=none"#;
    succeed(&mut shell(script, &[&here]));
    assert_eq!(fs::read_to_string(there).unwrap(), "six\nten\n");
}

#[test]
fn as_root_ranks_that_have_each_written_a_header_get_a_far_size_for_their_slabs() {
    let [rank, _other] = begin_log_twice(&on_both(&HEALTHY, "headed-twice")[0]);
    rank.write_all_at(b"slab", 1 << 20).unwrap();
    assert!(kept_size(&rank) > 1 << 62);
}

#[test]
fn as_root_a_lone_writers_file_has_its_true_size_in_the_kernel() {
    let [here, _] = on_both(&HEALTHY, "cached-size");
    let mut own = open(&here);
    for size in [3, 6] {
        own.write_all(b"new").unwrap();
        assert_eq!(kept_size(&File::open(&here).unwrap()), size);
    }
}

#[test]
fn as_root_fionread_counts_what_this_node_has_written_though_the_size_is_far() {
    let (blind, [here, _]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "unread"));
    for path in [here, blind.join("unread-unseen")] {
        fs::write(&path, "old").unwrap();
        let (own, _second, mut reader) = (open(&path), second_writer(&path), File::open(&path).unwrap());
        reader.seek(SeekFrom::Start(1)).unwrap();
        let unread = || rustix::io::ioctl_fionread(&reader).unwrap();
        assert_eq!(unread(), 2);
        for (offset, expected) in [(3, 5), (0, 5), (1 << 30, (1 << 30) + 2)] {
            own.write_all_at(b"new", offset).unwrap();
            assert_eq!((unread(), kept_size(&reader) > 1 << 62), (expected, true));
        }
        write_with(&own, b"a", 0, libc::RWF_APPEND);
        own.write_all_at(b"new", 0).unwrap();
        assert_eq!(unread(), (1 << 30) + 3);
    }
}

/// The fault model's case: an ordinary append to a shared log is the same request, to the bit.
#[test]
fn as_root_an_unseen_callers_rwf_noappend_appends_at_an_old_end_and_is_refused_elsewhere() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "old-end-noappend"));
    let own = appender(&mount.join("old-end-noappend"));
    fs::write(&there, "BBBB").unwrap();
    own.metadata().unwrap();
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    assert_eq!(pwritev2(&own, &[IoSlice::new(b"c")], 2, flags), Err(Errno::OPNOTSUPP));
    appender(&there).write_all(b"BB").unwrap();
    write_with(&own, b"a", 4, libc::RWF_NOAPPEND);
    assert_eq!(fs::read_to_string(there).unwrap(), "BBBBBBa");
}

/// The read would raise the kernel's size, so it waits for the append.
#[test]
fn as_root_an_unseen_callers_append_is_not_split_by_a_read_and_a_truncate() {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    let (mount, [_, there]) = (OddMount::blind(&cluster), on_both(&cluster, "log"));
    for _ in 0..20 {
        let log = open(&mount.join("log"));
        thread::scope(|scope| {
            let read_and_empty = |_: &File, other: &File| {
                let (reading, read) = mpsc::channel::<()>();
                scope.spawn(move || (log.read_at(&mut [0], 0).unwrap(), drop(reading)));
                let _is_done_or_waits = read.recv_timeout(Duration::from_millis(300));
                other.set_len(0).unwrap();
            };
            let (written, left) =
                append_around(&cluster, [&mount.join("log"), &there], writev, read_and_empty);
            assert_eq!((written, left.len()), (HELD_APPEND.len(), 0));
        });
    }
}

/// A short read into the page cache lowers the kernel's size, which then cannot tell a later piece from a new call.
#[test]
fn as_root_an_unseen_callers_append_is_cut_short_by_a_truncate_and_a_page_fault() {
    let cluster = crate::fixture::launch(Plan::servers(5).mounts(3));
    let (mount, [_, there]) = (OddMount::blind(&cluster), on_both(&cluster, "log"));
    static APPENDER: OnceLock<u32> = OnceLock::new();
    let cut_and_touch = |_: &File, other: &File| {
        // An earlier piece that is still under way would see the lowered size, and the call could then go on.
        let stack = format!("/proc/{}/stack", APPENDER.wait());
        let is_faulting = || Ok(fs::read_to_string(&stack).unwrap().contains("handle_mm_fault"));
        wait_until("the last piece to wait for its page", is_faulting).unwrap();
        other.set_len(1).unwrap();
        let touch = |page: &mut [u8]| assert_eq!(page[0], b'a');
        syscalls::with_map(&open(&mount.join("log")), 4096, libc::MAP_PRIVATE, touch).unwrap();
    };
    // The first write gives the kernel a size that covers the page.
    let append = |mut file: &File, buffers: &[IoSlice]| {
        APPENDER.get_or_init(syscalls::this_thread);
        file.write_all(b"aa").map(|()| writev(file, buffers)).unwrap()
    };
    let (written, log) = append_around(&cluster, [&mount.join("log"), &there], append, cut_and_touch);
    assert!(written < HELD_APPEND.len() && log == b"a", "{written} written, {} left", log.len());
}

/// D70. The mount cannot hold this caller.
#[test]
fn as_root_the_position_of_an_unseen_appender_counts_what_another_mount_has_appended() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "unseen-position"));
    let (mut own, mut end) = (appender(&mount.join("unseen-position")), 0);
    for length in [1, 300] {
        appender(&there).write_all(b"BBBB").unwrap();
        for position in [end + 4 + length, end + 4 + 2 * length] {
            own.write_all(&vec![b'a'; length as usize]).unwrap();
            end = own.stream_position().unwrap();
            assert_eq!(end, position);
        }
    }
    assert_eq!(fs::read_to_string(there).unwrap(), "BBBBaaBBBB".to_owned() + &"a".repeat(600));
}
