//! A mount reaches its files in the kernel wherever it has gone, or else refuses the calls that might go by an old size or mode.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node, wait_until};
use rustix::fs::Access;
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use super::odd_mounts::{OddMount, without_call};
use super::{HEALTHY, errno, launch, on_both, open, shell, syscalls};
use crate::fixture::{BINARY, assert_refused};

fn end_of(mut file: &File) -> std::io::Result<u64> {
    file.seek(SeekFrom::End(0))
}

/// Runs `work` on a file of a mount that has been moved, and that sees no caller. It is also given the file on another mount.
fn on_moved_mount<T>(name: &str, (prefix, flags): (&str, &str), work: impl FnOnce(&File, &File) -> T) -> T {
    let script = format!(r#"exec unshare --pid --fork --kill-child {prefix} "$2" mount {flags} "$1""#);
    let (elsewhere, mount) = (open(&on_both(&HEALTHY, name)[0]), OddMount::start(&HEALTHY, &script));
    let file = open(&mount.join(name));
    let outcome = mount.while_moved(|| work(&file, &elsewhere));
    // Whatever it has refused meanwhile, it is right again once it is back.
    let truth = elsewhere.metadata().unwrap();
    assert_eq!(
        (end_of(&file).unwrap(), may_run(&file).is_ok()),
        (truth.len(), truth.permissions().mode() & 0o111 != 0)
    );
    outcome
}

fn end_after_truncate(file: &File, elsewhere: &File) -> std::io::Result<u64> {
    let end_after = |size| elsewhere.set_len(size).and_then(|()| end_of(file));
    end_after(100).and_then(|end| Ok((assert_eq!(end, 100), end_after(10)?).1))
}

fn may_run(file: &File) -> Result<(), Errno> {
    rustix::fs::access(format!("/proc/self/fd/{}", file.as_raw_fd()), Access::EXEC_OK)
}

fn access_after_chmod(file: &File, elsewhere: &File) -> Result<(), Errno> {
    assert_eq!(may_run(file), Err(Errno::ACCESS));
    elsewhere.set_permissions(PermissionsExt::from_mode(0o755)).unwrap();
    may_run(file)
}

#[test]
fn as_root_a_mount_that_has_moved_still_gives_the_kernel_a_smaller_size_and_a_new_mode() {
    for flags in ["", "--no-block-device"] {
        assert_eq!(
            on_moved_mount(&format!("moved-seek{flags}"), ("", flags), end_after_truncate).unwrap(),
            10
        );
        assert_eq!(on_moved_mount(&format!("moved-mode{flags}"), ("", flags), access_after_chmod), Ok(()));
    }
}

/// Like a user's own mount, it may not mount itself again.
#[test]
fn as_root_a_mount_that_has_moved_and_may_not_mount_refuses_those_calls() {
    let how = (&*without_call(libc::SYS_fsopen, libc::EPERM), "");
    assert_eq!(errno(on_moved_mount("lost-seek", how, end_after_truncate)), Some(libc::ENOTCONN));
    assert_eq!(on_moved_mount("lost-mode", how, access_after_chmod), Err(Errno::NOTCONN));
}

#[test]
fn as_root_a_detached_mount_reaches_itself_and_ends_with_its_last_file() {
    let cluster = launch(&[]);
    let [file, elsewhere] = on_both(&cluster, "file").map(|path| open(&path));
    let daemon = format!("/proc/{}/fd/0", cluster.pid(Node::Mount(0)).unwrap());
    cluster.detach(0).unwrap();
    assert_eq!(access_after_chmod(&file, &elsewhere), Ok(()));
    drop(file);
    wait_until("the daemon to end", || Ok(std::fs::read_link(&daemon).is_err())).unwrap();
}

#[test]
fn as_root_a_mount_is_refused_where_a_system_call_is_missing() {
    let point = tempfile::tempdir().unwrap();
    for (number, name) in [(libc::SYS_close_range, "close_range"), (libc::SYS_pidfd_getfd, "pidfd_getfd")] {
        let script = format!(r#"exec {} "$2" mount "$1""#, without_call(number, libc::ENOSYS));
        let mut mount = shell(&script, &[point.path(), BINARY.as_ref()]);
        mount.envs(HEALTHY.command().get_envs().filter_map(|(name, value)| Some((name, value?))));
        assert_refused(&mut mount, 1, &format!("the system call {name} fails"));
    }
}

/// Leaves the first mount unable to open anything for the length of `work`.
fn without_descriptors<T>(cluster: &Cluster, work: impl FnOnce() -> T) -> T {
    let mount = Pid::from_raw(cluster.pid(Node::Mount(0)).unwrap() as i32);
    let none = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(mount, Resource::Nofile, none).unwrap();
    let outcome = work();
    prlimit(mount, Resource::Nofile, usual).unwrap();
    outcome
}

#[test]
fn a_mount_that_can_open_nothing_refuses_a_seek_to_the_end() {
    let cluster = launch(&[]);
    let file = open(&on_both(&cluster, "file")[0]);
    assert_eq!(end_of(&file).unwrap(), 0);
    assert_eq!(errno(without_descriptors(&cluster, || end_of(&file))), Some(libc::EIO));
    assert_eq!(end_of(&file).unwrap(), 0);
}

/// The mount can neither see that the resize is over, nor refresh the kernel's size. The second resize has a path that
/// leads the mount elsewhere.
#[test]
fn a_mount_that_can_open_nothing_lets_no_stat_through_after_a_resize() {
    let cluster = launch(&[]);
    let by_descriptor: fn(&File) -> std::io::Result<()> = |file| file.set_len(10);
    let by_link =
        |file: &File| syscalls::truncate(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref(), 10);
    for (name, resize) in [("descriptor", by_descriptor), ("link", by_link)] {
        let [here, there] = on_both(&cluster, name).map(|path| open(&path));
        resize(&here).unwrap();
        there.set_len(100).unwrap();
        let (stat, was_held) = without_descriptors(&cluster, || {
            let stat = thread::spawn(move || here.metadata().map(|found| found.len()));
            thread::sleep(Duration::from_secs(1));
            let was_held = !stat.is_finished();
            (stat, was_held)
        });
        match stat.join().unwrap() {
            Ok(size) => assert_eq!((size, was_held), (100, true), "{name}"),
            Err(error) => assert_eq!(error.raw_os_error(), Some(libc::EIO), "{name}"),
        }
    }
}
