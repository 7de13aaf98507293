//! Sparse files, as `du`, `cp` and `tar -S` see them.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use harness::wait_until;
use rustix::fs::{FallocateFlags, SeekFrom, seek};
use rustix::io::Errno;

use super::syscalls::with_map;
use super::{HEALTHY, directories, files, noise, on_both, open, shell, succeed};
use crate::fixture::BINARY;

const GIB: u64 = 1 << 30;

fn allocated(file: &File) -> u64 {
    file.metadata().unwrap().blocks() * 512
}

#[test]
fn seeks_find_the_data_that_another_mount_has_just_written() {
    let [writer, reader] = files("seeks");
    let found = |offset| [SeekFrom::Data(offset), SeekFrom::Hole(offset)].map(|to| seek(&reader, to));
    writer.write_all_at(b"end", 29_997).unwrap();
    assert_eq!(found(5), [Ok(28_672), Ok(5)]);
    writer.write_all_at(b"two blocks", 4_090).unwrap();
    assert_eq!(found(5), [Ok(5), Ok(8_192)]);
    assert_eq!(found(29_000), [Ok(29_000), Ok(30_000)]);
    for beyond in [30_000, i64::MAX as u64, u64::MAX] {
        assert_eq!(found(beyond), [Err(Errno::NXIO); 2]);
    }
    assert_eq!(rustix::fs::tell(&reader), Ok(30_000));
    rustix::fs::fallocate(&writer, FallocateFlags::empty(), 0, 90_000).unwrap();
    assert_eq!(found(40_000), [Err(Errno::NXIO), Ok(40_000)]);
    assert_eq!([&writer, &reader].map(allocated), [512; 2]);
}

#[test]
fn du_cp_and_tar_skip_the_holes_of_a_huge_file() {
    let ([here, there], bytes) = (directories("sparse"), noise(70_001));
    succeed(&mut shell(r#"cd "$1"; truncate -s 100G f; test "$(du -k f | cut -f1)" -le 1"#, &[&here]));
    let offsets = [3, 7 * GIB - 9, 99 * GIB + 4099];
    offsets.iter().for_each(|&offset| open(&here.join("f")).write_all_at(&bytes, offset).unwrap());
    assert!(fs::metadata(there.join("f")).unwrap().blocks() < 2048);
    succeed(&mut shell(r#"cd "$1"; cp f copy; mkdir out; tar -Scf - f | tar -C out -xf -"#, &[&there]));
    for name in ["f", "copy", "out/f"] {
        let (file, mut read) = (File::open(here.join(name)).unwrap(), vec![0; bytes.len()]);
        for offset in offsets {
            file.read_exact_at(&mut read, offset).unwrap();
            assert!(read == bytes, "{name} at {offset}");
        }
        assert_eq!(file.metadata().unwrap().len(), 100 * GIB);
        assert!(allocated(&file) >= 3 * 70_001, "{name}");
        wait_until("the file to be measured", || Ok(allocated(&file) <= 3 * 80_000)).unwrap();
    }
}

#[test]
fn buffered_writes_and_dirty_pages_are_data() {
    let [here, _] = directories("unstored");
    succeed(std::process::Command::new(BINARY).arg("setstripe").arg(&here).arg("--buffered"));
    let buffered = open(&here.join("f"));
    buffered.set_len(GIB).unwrap();
    buffered.write_all_at(&noise(4096), 1 << 20).unwrap();
    assert!(allocated(&buffered) >= 4096);
    assert_eq!(seek(&buffered, SeekFrom::Data(0)), Ok(1 << 20));

    let mapped = open(&on_both(&HEALTHY, "dirty")[0]);
    mapped.set_len(1 << 20).unwrap();
    let outcome = with_map(&mapped, 1 << 20, libc::MAP_SHARED, |bytes| {
        bytes[40_960..49_152].fill(1);
        assert!(allocated(&mapped) >= 8192);
        assert!(seek(&mapped, SeekFrom::Data(0)).unwrap() <= 40_960);
    });
    // An old kernel has no shared mappings.
    assert!(matches!(super::errno(outcome), None | Some(libc::ENODEV)));
}
