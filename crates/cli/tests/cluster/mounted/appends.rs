//! An append lands once, whole and at the end, however it is asked for.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;

use rustix::io::{ReadWriteFlags, pwritev2};

use super::odd_mounts::OddMount;
use super::syscalls::{self, AsyncWrite};
use super::{HEALTHY, launch, noise, on_both, open, shell};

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
    ];
    for (name, write) in ways {
        let [here, there] = on_both(&HEALTHY, &format!("append-flag-{name}"));
        assert_eq!(log_in_turn(&here, &there, write), "aBBaBBaBBa", "{name}");
    }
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
fn torn_lines(paths: [&Path; 2]) -> usize {
    const BUFFERS: usize = 1024;
    thread::scope(|scope| {
        for (path, letter) in paths.into_iter().zip(*b"ab") {
            scope.spawn(move || {
                let (mut file, memory) = (appender(path), vec![letter; 3 * 4096]);
                let across = memory.as_ptr().align_offset(4096) + 4096 - 4;
                let buffers = [IoSlice::new(&memory[across..across + 8]); BUFFERS];
                (0..30).for_each(|_| assert_eq!(file.write_vectored(&buffers).unwrap(), 8 * BUFFERS));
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
#[should_panic(expected = "D4: an append overwrote another node's bytes")]
fn known_bug_d4_as_root_rwf_append_overwrites_if_the_mount_cannot_see_its_caller() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "blind-append"));
    let log = log_in_turn(&mount.join("blind-append"), &there, write_with);
    assert_eq!(log, "aBBaBBaBBa", "D4: an append overwrote another node's bytes");
}

#[test]
#[should_panic(expected = "D5: an append was torn")]
fn known_bug_d5_as_root_an_append_of_many_buffers_is_torn_if_the_mount_cannot_see_its_caller() {
    let mounts = [(); 2].map(|()| OddMount::blind(&HEALTHY));
    let is_torn = |attempt| {
        let [here, there] = mounts.each_ref().map(|mount| mount.join(&format!("blind-buffers-{attempt}")));
        torn_lines([&here, &there]) > 0
    };
    assert!(!(0..20).any(is_torn), "D5: an append was torn");
}
