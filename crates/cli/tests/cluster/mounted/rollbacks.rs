//! The kernel truncates a file when an asynchronous write fails. Nothing but a program's own truncate may shorten it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fgetxattr, fremovexattr, inotify};

use super::odd_mounts::OddMount;
use super::trouble::{can_be_killed_in, freeze, thaw};
use super::write_behind::records;
use super::{HEALTHY, launch, on_both, open, syscalls};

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
fn a_write_through_io_uring_that_fails_as_its_thread_leaves_an_ftruncate_does_not_repeat_that() {
    let [here, there] = on_both(&HEALTHY, "repeated-truncate");
    let (file, other, watcher) =
        (open(&here), open(&there), inotify::init(inotify::CreateFlags::CLOEXEC).unwrap());
    inotify::add_watch(&watcher, &here, inotify::WatchFlags::MODIFY).unwrap();
    // The kernel then does not poll, which would raise its size.
    rustix::fs::fcntl_setfl(&file, OFlags::NONBLOCK).unwrap();
    let writes = [(&other, Some(SLAB), 0), (&file, None, 1000)];
    assert_eq!(syscalls::writes_by_ring_after(&watcher, || file.set_len(0).unwrap(), &writes), -libc::EFAULT);
    assert_eq!(fs::read(there).unwrap(), SLAB);
}

/// Root's own removal of a file's capabilities looks like the kernel's, but no change follows it.
fn assert_spare_announcements_change_no_size(here: &Path, there: &Path) {
    let preludes: [fn(&File); 2] =
        [|_| {}, |file| assert!(fgetxattr(file, "security.capability", &mut [0; 0]).is_err())];
    let rewrite = |bytes: &[u8]| fs::write(there, bytes).unwrap();
    for (nth, prelude) in preludes.into_iter().enumerate() {
        // What the other node leaves before the announcement and after it, and whether a `stat` comes in between.
        for (before, has_stat, after) in
            [(3, false, 19), (12, false, 19), (3, false, 3), (12, false, 12), (12, false, 2), (12, true, 19)]
        {
            rewrite(&SLAB[..7]);
            let file = open(here);
            rewrite(&SLAB[..before]);
            prelude(&file);
            fremovexattr(&file, "security.capability").unwrap_err();
            if has_stat {
                rewrite(&SLAB[..5]);
                assert_eq!(file.metadata().unwrap().len(), 5);
            }
            rewrite(&SLAB[..after]);
            syscalls::write_asynchronously_from_nowhere(&file, 1000).unwrap();
            assert_eq!(fs::read(there).unwrap(), SLAB[..after], "prelude {nth}, from {before} bytes");
        }
    }
}

#[test]
fn as_root_a_spare_announcement_lets_no_unseen_callers_failed_write_change_the_size() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "spare-announcement"));
    assert_spare_announcements_change_no_size(&mount.join("spare-announcement"), &there);
}

#[test]
fn as_root_removing_capabilities_lets_no_write_through_io_uring_truncate() {
    let [here, there] = on_both(&HEALTHY, "ring-after-removal");
    let (file, (exit, mut entrance)) = (open(&here), std::io::pipe().unwrap());
    // The poll before each write through a ring would come between the two steps.
    rustix::fs::fcntl_setfl(&file, OFlags::NONBLOCK).unwrap();
    fs::write(&there, SLAB).unwrap();
    fremovexattr(&file, "security.capability").unwrap_err();
    let trigger = || entrance.write_all(b"now").unwrap();
    assert!(syscalls::write_by_ring_after(&exit, trigger, &file, None, 1000) < 0);
    assert_eq!(fs::read(there).unwrap(), SLAB);
}

/// Those are the truncates that look like the kernel's.
#[test]
fn as_root_an_unseen_caller_can_truncate_to_the_size_that_the_kernel_keeps() {
    let (mount, [_, there]) = (OddMount::blind(&HEALTHY), on_both(&HEALTHY, "kept-size"));
    let file = open(&mount.join("kept-size"));
    file.set_len(7).unwrap();
    for length in [19, 2, 7] {
        fs::write(&there, &SLAB[..length]).unwrap();
        file.set_len(7).unwrap();
        let mut expected = SLAB[..length].to_vec();
        expected.resize(7, 0);
        assert_eq!(fs::read(&there).unwrap(), expected);
    }
}

#[test]
fn as_root_an_unseen_callers_truncate_cuts_what_another_mount_has_buffered() {
    let cluster = launch(&[]);
    let mount = OddMount::blind(&cluster);
    for (name, kept_calls) in [("emptied", 0), ("shortened", 48)] {
        let [_, there] = on_both(&cluster, name);
        let (file, mut other) = (open(&mount.join(name)), open(&there));
        (0..64).for_each(|_| other.write_all(&[7; 8192]).unwrap());
        file.set_len(kept_calls as u64 * 8192).unwrap();
        other.sync_all().unwrap();
        assert!(fs::read(there).unwrap() == vec![7; kept_calls * 8192], "{name}");
    }
    // Only the first eight calls are synchronous, and each of those leaves a record.
    assert!(records(&cluster, "/shortened") < 24, "the writes were not buffered");
}

#[test]
fn as_root_an_unseen_callers_truncates_succeed_beside_truncating_opens_links_and_reads() {
    let mount = OddMount::blind(&HEALTHY);
    let (path, other_name) = (mount.join("raced"), mount.join("raced-link"));
    let (file, done) = (open(&path), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                File::create(&path).unwrap();
            }
        });
        scope.spawn(|| {
            while !done.load(Relaxed) {
                file.read_at(&mut [0; 2], 0).unwrap();
            }
        });
        // These hold the root's lock while they wait for the file's.
        scope.spawn(|| {
            while !done.load(Relaxed) {
                fs::hard_link(&path, &other_name).and_then(|()| fs::remove_file(&other_name)).unwrap();
            }
        });
        let refused = (0..100).filter(|nth| file.set_len(nth % 3).is_err()).count();
        done.store(true, Relaxed);
        assert_eq!(refused, 0);
    });
}

/// A writer is killed while its bytes wait at paused servers. These resume during a truncate to the size that the file
/// still has. Returns whether the file is longer after that. The pauses only make it likely that the two meet.
fn dead_write_outlives(cluster: &Cluster, mount: &OddMount, truncate: fn(&File), attempt: usize) -> bool {
    const MOMENT: Duration = Duration::from_millis(100);
    let name = format!("file-{attempt}");
    let (file, mut other) = (open(&mount.join(&name)), open(&on_both(cluster, &name)[0]));
    let bystander = open(&mount.join("bystander"));
    other.write_all(b"a").unwrap();
    freeze(cluster);
    let writer = Command::new("dd").args(["if=/dev/zero", "bs=4000000"]).stdout(other).spawn().unwrap();
    syscalls::wait_until_in(libc::SYS_write, writer.id());
    thread::sleep(MOMENT);
    // That was its first round. It is the second that has to wait.
    cluster.pause(Node::Mount(0)).unwrap();
    thaw(cluster);
    thread::sleep(MOMENT);
    freeze(cluster);
    thread::scope(|scope| {
        // A server that wakes turns first to the connection that spoke first, which will also carry the truncate's measure.
        scope.spawn(|| bystander.metadata().unwrap());
        thread::sleep(MOMENT);
        cluster.resume(Node::Mount(0));
        thread::sleep(MOMENT);
        assert!(can_be_killed_in(libc::SYS_write, writer));
        scope.spawn(|| truncate(&file));
        thread::sleep(MOMENT);
        thaw(cluster);
    });
    file.metadata().unwrap().len() != 1
}

/// The mount knows the caller's thread, as under Yama.
#[test]
fn as_root_an_untraced_users_truncate_to_the_same_size_ends_a_killed_write() {
    let cluster = launch(&[]);
    let mount = OddMount::start(&cluster, r#"exec setpriv --bounding-set -sys_ptrace "$2" mount "$1""#);
    let truncate = |file: &File| syscalls::as_user_in(1000, &[], || file.set_len(1).unwrap());
    assert!(!(0..30).any(|attempt| dead_write_outlives(&cluster, &mount, truncate, attempt)));
}

/// The mount refuses the call if the write takes long to land, and then does so just before the truncate.
#[test]
fn as_root_an_unseen_callers_truncate_to_the_same_size_ends_a_killed_write() {
    let cluster = launch(&[]);
    let mount = OddMount::blind(&cluster);
    let truncate = |file: &File| file.set_len(1).or_else(|_| file.set_len(1)).unwrap();
    assert!(!(0..30).any(|attempt| dead_write_outlives(&cluster, &mount, truncate, attempt)));
}
