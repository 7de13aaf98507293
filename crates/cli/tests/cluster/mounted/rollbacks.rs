//! The kernel truncates a file when an asynchronous write fails. Nothing but a program's own truncate may shorten it.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, fgetxattr};

use super::odd_mounts::OddMount;
use super::{HEALTHY, on_both, open, syscalls};

const SLAB: &[u8] = b"another node's slab";

/// Each way in which a program can make the kernel ask what it asks before an `ftruncate`.
fn assert_only_wanted_truncates_happen(here: &Path, there: &Path) {
    let openings: [fn(&Path) -> File; 5] = [
        open,
        |path| File::create(path).unwrap(),
        |path| after(open(path), |file| fgetxattr(file, "security.capability", &mut [0; 64]).unwrap_err()),
        |path| after(open(path), |file| fgetxattr(file, "security.capability", &mut [0; 0]).unwrap_err()),
        |path| after(open(path), |file| fallocate(file, FallocateFlags::empty(), 0, 1).unwrap()),
    ];
    for (nth, opening) in openings.into_iter().enumerate() {
        fs::write(there, "").unwrap();
        let file = opening(here);
        fs::write(there, SLAB).unwrap();
        let outcome = syscalls::write_asynchronously_from_nowhere(&file, 1000).unwrap();
        assert_eq!(outcome, -i64::from(libc::EFAULT));
        assert_eq!(fs::read(there).unwrap(), SLAB, "opening {nth}");

        file.set_len(7).unwrap();
        assert_eq!(fs::read(there).unwrap(), SLAB[..7]);
        syscalls::truncate_by_ring(&file, 3).unwrap();
        assert_eq!(fs::read(there).unwrap(), SLAB[..3]);
    }
}

fn after<T>(file: File, call: impl FnOnce(&File) -> T) -> File {
    call(&file);
    file
}

#[test]
fn a_failed_asynchronous_write_truncates_nothing_whatever_call_came_before() {
    let [here, there] = on_both(&HEALTHY, "rollbacks");
    assert_only_wanted_truncates_happen(&here, &there);
}

#[test]
fn as_root_a_mount_that_cannot_see_its_callers_tells_their_truncates_from_the_kernels() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "blind-rollbacks"));
    assert_only_wanted_truncates_happen(&mount.join("blind-rollbacks"), &there);
}
