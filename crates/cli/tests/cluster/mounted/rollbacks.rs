//! The kernel truncates a file when an asynchronous write fails. Nothing but a program's own truncate may shorten it.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, fgetxattr, fremovexattr, inotify};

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

/// `/proc` then shows the thread in an `ftruncate` that has nothing to do with the request.
#[test]
fn a_write_through_io_uring_that_fails_as_its_thread_leaves_an_ftruncate_truncates_nothing() {
    let ([here, there], other) =
        (on_both(&HEALTHY, "ring-rollback"), tempfile::NamedTempFile::new().unwrap());
    let (file, watcher) = (open(&here), inotify::init(inotify::CreateFlags::CLOEXEC).unwrap());
    inotify::add_watch(&watcher, other.path(), inotify::WatchFlags::MODIFY).unwrap();
    // The poll before the write raises the kernel's size, but does not lower it.
    file.set_len(100).unwrap();
    fs::write(&there, SLAB).unwrap();
    let truncate = || other.as_file().set_len(100).unwrap();
    assert_eq!(syscalls::write_by_ring_after(&watcher, truncate, &file, None, 1000), -libc::EFAULT);
    assert_eq!(fs::read(there).unwrap(), SLAB);
}

#[test]
#[should_panic(expected = "D1: a failed write truncated the file")]
fn known_bug_d1_as_root_a_spare_announcement_lets_an_unseen_callers_failed_write_truncate() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "spare-announcement"));
    let file = open(&mount.join("spare-announcement"));
    fremovexattr(&file, "security.capability").unwrap_err();
    fs::write(&there, SLAB).unwrap();
    syscalls::write_asynchronously_from_nowhere(&file, 1000).unwrap();
    assert!(fs::read(there).unwrap() == SLAB, "D1: a failed write truncated the file");
}
