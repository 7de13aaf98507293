//! Calls that go by the kernel's own idea of a file, while another mount changes the file.

use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use super::{files, launch, noise, on_both, open, syscalls};

#[test]
fn a_read_through_io_uring_sees_what_another_mount_has_appended() {
    let [here, there] = files("ring");
    for offset in (0..200).step_by(10) {
        let bytes = noise(10);
        here.write_all_at(&bytes, offset).unwrap();
        assert_eq!(syscalls::read_by_ring(&there, offset).unwrap(), bytes);
        assert_eq!(syscalls::read_by_ring(&there, offset + 10).unwrap(), b"");
    }
}

#[test]
fn a_read_through_io_uring_sees_a_file_grow_back_to_a_size_that_it_had() {
    let [here, mut there] = files("regrown");
    here.write_all_at(b"before", 0).unwrap();
    assert_eq!(there.seek(SeekFrom::End(0)).unwrap(), 6);
    here.set_len(0).unwrap();
    assert_eq!(there.metadata().unwrap().len(), 0);
    here.write_all_at(b"after!", 0).unwrap();
    assert_eq!(syscalls::read_by_ring(&there, 0).unwrap(), b"after!");
}

#[test]
fn a_copy_goes_on_to_the_end_that_another_mount_has_made() {
    let ([here, there], [copy, target]) = (files("original"), files("copy"));
    let (bytes, mut seen) = (noise(9 << 20), vec![0; 9 << 20]);
    there.write_all_at(&bytes[..100], 0).unwrap();
    here.write_all_at(&bytes[100..], 100).unwrap();
    syscalls::copy_to_end(&there, &target).unwrap();
    assert_eq!(copy.metadata().unwrap().len(), bytes.len() as u64);
    copy.read_exact_at(&mut seen, 0).unwrap();
    assert!(seen == bytes);
}

#[test]
fn a_read_through_libaio_that_starts_inside_the_old_size_goes_on_past_it() {
    let [here, there] = files("straddle");
    there.write_all_at(b"old", 0).unwrap();
    here.write_all_at(b" and new", 3).unwrap();
    assert_eq!(syscalls::read_asynchronously(&there, 0).unwrap(), b"old and new");
}

#[test]
fn a_read_through_libaio_sees_appended_bytes_after_an_fstat() {
    let [here, there] = files("fstat-first");
    here.write_all_at(b"new", 0).unwrap();
    there.metadata().unwrap();
    assert_eq!(syscalls::read_asynchronously(&there, 0).unwrap(), b"new");
}

/// `sendfile` reads through the page cache, where the last page is padded with zeros.
#[test]
fn sendfile_gives_no_padding_after_a_seek_has_found_a_new_end() {
    let [here, mut there] = files("padding");
    let bytes = noise(10_000);
    for (old, new) in [(0, 1), (1, 10), (10, 20), (20, 30), (30, 10_000)] {
        here.write_all_at(&bytes[old..new], old as u64).unwrap();
        assert_eq!(there.seek(SeekFrom::End(0)).unwrap(), new as u64);
        assert!(syscalls::read_by_sendfile(&there).unwrap() == bytes[..new], "wrong bytes at size {new}");
    }
}

#[test]
fn sendfile_sees_overwritten_bytes_after_an_fstat() {
    let [here, there] = files("overwritten");
    for bytes in [b"one", b"two"] {
        here.write_all_at(bytes, 0).unwrap();
        there.metadata().unwrap();
        assert_eq!(syscalls::read_by_sendfile(&there).unwrap(), bytes);
    }
}

#[test]
fn a_seek_keeps_what_a_shared_mapping_has_stored_in_the_last_byte() {
    let cluster = launch(&["--shared-maps"]);
    let [here, there] = on_both(&cluster, "file").map(|path| open(&path));
    there.write_all_at(b"old", 0).unwrap();
    let store = |mapped: &mut [u8]| {
        mapped[2] = b'!';
        assert_eq!((&there).seek(SeekFrom::End(0)).unwrap(), 3);
        here.write_all_at(b" and new", 3).unwrap();
        assert_eq!((&there).seek(SeekFrom::End(0)).unwrap(), 11);
        assert_eq!(mapped, b"ol! and new");
    };
    syscalls::with_map(&there, 11, libc::MAP_SHARED, store).unwrap();
}

#[test]
fn a_mapping_gives_no_padding_after_a_seek_has_found_a_new_end() {
    let [here, there] = files("mapped-padding");
    let bytes = noise(10_000);
    let grow = |mapped: &mut [u8]| {
        for (old, new) in [(0, 1), (1, 10), (10, 20), (20, 4097), (4097, 4100), (4100, 10_000)] {
            here.write_all_at(&bytes[old..new], old as u64).unwrap();
            assert_eq!((&there).seek(SeekFrom::End(0)).unwrap(), new as u64);
            assert!(mapped[..new] == bytes[..new], "wrong bytes at size {new}");
        }
    };
    syscalls::with_map(&there, bytes.len(), libc::MAP_PRIVATE, grow).unwrap();
}
