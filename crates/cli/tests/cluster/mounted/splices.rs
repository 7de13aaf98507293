//! `sendfile` and its kin, which the kernel would serve from the page cache.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags};

use super::{HEALTHY, files, noise, on_both, open, syscalls};

#[test]
fn sendfile_and_splice_see_every_overwrite_append_and_truncate() {
    for (name, read) in
        [("sent", syscalls::read_by_sendfile as fn(&_) -> _), ("spliced", syscalls::read_by_splice)]
    {
        let [here, there] = files(name);
        there.write_all_at(b"first", 0).unwrap();
        assert_eq!(read(&there).unwrap(), b"first");
        for length in [5, 6, 4096, 4097, 20_000, 20_000, 10, 0, 9000] {
            let bytes = noise(length);
            here.write_all_at(&bytes, 0).unwrap();
            here.set_len(length as u64).unwrap();
            assert!(read(&there).unwrap() == bytes, "wrong bytes {name} at size {length}");
        }
    }
}

#[test]
fn a_first_sendfile_goes_on_to_the_end_that_another_mount_has_made() {
    let ([here, there], copy) = (files("sent-on"), tempfile::NamedTempFile::new().unwrap());
    let bytes = noise(1 << 20);
    there.write_all_at(&bytes[..100], 0).unwrap();
    here.write_all_at(&bytes[100..], 100).unwrap();
    assert_eq!(rustix::fs::sendfile(&copy, &there, None, 1 << 30).unwrap(), bytes.len());
    assert!(fs::read(&copy).unwrap() == bytes);
}

#[test]
fn a_first_sendfile_stops_where_another_mount_has_cut_the_file() {
    let ([here, there], bytes) = (on_both(&HEALTHY, "sent-short"), noise(30_000));
    let writer = open(&here);
    for _ in 0..100 {
        writer.write_all_at(&bytes, 0).unwrap();
        let reader = File::open(&there).unwrap();
        writer.set_len(10_000).unwrap();
        assert_eq!(syscalls::read_by_sendfile(&reader).unwrap().len(), 10_000);
    }
}

#[test]
fn a_copy_from_one_mount_to_another_sees_overwritten_bytes() {
    let ([here, there], [target, _]) = (files("crossing"), files("crossed"));
    there.write_all_at(b"old", 0).unwrap();
    for bytes in [b"one", b"two"] {
        here.write_all_at(bytes, 0).unwrap();
        assert_eq!(rustix::fs::copy_file_range(&there, Some(&mut 0), &target, Some(&mut 0), 3).unwrap(), 3);
        assert_eq!(
            std::io::read_to_string(open(&on_both(&HEALTHY, "crossed")[0])).unwrap().as_bytes(),
            bytes
        );
    }
}

#[test]
fn neither_a_sendfile_nor_advice_leaves_pages_for_another_descriptor() {
    let send = |file: &File| drop(syscalls::read_by_sendfile(file).unwrap());
    let advise = |file: &File| rustix::fs::fadvise(file, 0, None, Advice::WillNeed).unwrap();
    for (name, fetch) in [("left-by-sendfile", send as fn(&File)), ("left-by-advice", advise)] {
        let [here, there] = on_both(&HEALTHY, name);
        fs::write(&here, "old").unwrap();
        let [first, second] = [0; 2].map(|_| File::open(&there).unwrap());
        fetch(&first);
        assert_eq!(std::io::read_to_string(&first).unwrap(), "old");
        open(&here).write_all_at(b"new", 0).unwrap();
        harness::wait_until("the eviction", || Ok(syscalls::read_by_sendfile(&second).unwrap() == b"new"))
            .unwrap();
    }
}

/// The mode that an open leaves in the kernel is the one that its permissions were checked against.
#[test]
fn an_open_goes_by_the_latest_mode_while_others_on_its_mount_send_the_file() {
    let ([here, there], done) = (on_both(&HEALTHY, "served"), AtomicBool::new(false));
    fs::write(&here, noise(20_000)).unwrap();
    let is_wrong = |round: &u32| {
        let mode = 0o400 | round;
        fs::set_permissions(&here, PermissionsExt::from_mode(mode)).unwrap();
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let kept = rustix::fs::statx(File::open(&there).unwrap(), "", flags, StatxFlags::MODE).unwrap();
        u32::from(kept.stx_mode) & 0o777 != mode
    };
    let wrong = thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while !done.load(Relaxed) {
                    syscalls::read_by_sendfile(&File::open(&there).unwrap()).unwrap();
                }
            });
        }
        let rounds = scope.spawn(|| (0..200).filter(is_wrong).count()).join();
        done.store(true, Relaxed);
        rounds.unwrap()
    });
    assert_eq!(wrong, 0);
}

#[test]
fn a_page_fault_changes_the_flags_of_no_file_even_in_the_middle_of_a_sendfile() {
    let ([_, mapped], local) = (files("offsets"), tempfile::tempfile().unwrap());
    mapped.write_all_at(&[0; 8], 0).unwrap();
    local.write_all_at(b"local", 0).unwrap();
    let send = |offset: &mut [u8]| assert_eq!(syscalls::send_from(&local, offset).unwrap(), 5);
    syscalls::with_map(&mapped, 8, libc::MAP_PRIVATE, send).unwrap();
    for file in [mapped, local] {
        assert!(!rustix::fs::fcntl_getfl(file).unwrap().contains(OFlags::DIRECT));
    }
}
