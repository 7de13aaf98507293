//! Calls that the kernel would answer without asking the mount.

use std::ffi::CString;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use harness::{Cluster, Node, wait_until};
use rustix::fs::{AtFlags, Mode, OFlags, openat, syncfs, unlinkat};

use super::odd_mounts::{OddMount, without_call};
use super::trouble::freeze;
use super::{
    directories, errno, launch, launch_for_users, launch_in_memory, on_both, open, shell, succeed, syscalls,
};
use crate::fixture::{BINARY, Running};

#[test]
fn as_root_syncfs_saves_buffered_writes_or_fails() {
    let cluster = launch_in_memory(&["--buffered", "--deadline", "3s"]);
    let [here, there] = on_both(&cluster, "file");
    let mut file = open(&here);
    file.write_all(b"saved").unwrap();
    syncfs(&file).unwrap();
    assert_eq!(fs::metadata(there).unwrap().len(), 5);
    freeze(&cluster);
    file.write_all(b"only buffered").unwrap();
    assert_eq!(syncfs(&file), Err(rustix::io::Errno::IO));
}

/// The end of its namespace unmounts it, and the kernel waits for a mount on a block device to agree to that.
#[test]
fn as_root_a_mount_that_is_alone_in_its_mount_namespace_can_be_killed() {
    let (cluster, point) = (launch(&[]), tempfile::tempdir().unwrap());
    let script = r#"exec unshare --mount "$2" mount "$1""#;
    let mut command = shell(script, &[point.path(), BINARY.as_ref()]);
    command.envs(cluster.command().get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mount = Running::start(command.stdin(Stdio::null()));
    let table = format!("/proc/{}/mounts", mount.id());
    let line = format!("{} fuseblk.stripeline", point.path().display());
    wait_until("a mount on a block device", || Ok(fs::read_to_string(&table).unwrap().contains(&line)))
        .unwrap();
    succeed(&mut shell(&format!("kill -9 {}", mount.id()), &[]));
    assert_eq!(mount.finish().status, None);
}

#[test]
fn as_root_what_syncfs_confirms_on_a_mount_with_no_block_device_outlives_that_mount() {
    let cluster = launch(&["--no-block-device", "--buffered"]);
    let [here, there] = on_both(&cluster, "file");
    let mut file = open(&here);
    file.write_all(b"saved").unwrap();
    syncfs(&file).unwrap();
    cluster.kill(Node::Mount(0)).unwrap();
    assert_eq!(fs::metadata(there).unwrap().len(), 5);
}

/// The filter has `syncfs` succeed with no request, as Linux before 6.18 does even on a loop device.
#[test]
fn as_root_a_mount_that_syncfs_does_not_reach_buffers_nothing_and_says_so() {
    let cluster = launch(&[]);
    for (name, flags, is_buffered) in [("safe", "", false), ("fast", "--ignore-syncfs", true)] {
        let script = format!(r#"exec {} "$2" mount {flags} "$1""#, without_call(libc::SYS_syncfs, 0));
        let mount = OddMount::start(&cluster, &format!("unset STRIPELINE_IGNORE_SYNCFS; {script}"));
        let script = r#""$1" setstripe --buffered "$2"; "$1" getstripe "$2""#;
        let shown = succeed(&mut shell(script, &[BINARY.as_ref(), &mount.join(name)]));
        assert_eq!(shown.contains("on disk at once, but only on this mount"), !is_buffered, "{shown}");
        let log = fs::read_to_string(mount.join("../log")).unwrap();
        assert_eq!(log.contains("no write will be buffered"), !is_buffered, "{log}");
        let mut file = open(&mount.join(name));
        file.write_all(b"saved").unwrap();
        // A `stat` on another node does not see into a buffer.
        assert!(is_buffered || fs::metadata(&on_both(&cluster, name)[0]).unwrap().len() == 5);
    }
}

/// `sync_file_range` promises no durability, here or anywhere. It must not weaken the calls that do.
#[test]
fn as_root_fsync_still_reports_a_buffered_write_that_sync_file_range_has_passed_over() {
    let cluster = launch_in_memory(&["--buffered", "--deadline", "3s"]);
    let [here, there] = on_both(&cluster, "file");
    let mut file = open(&here);
    file.write_all(b"saved").unwrap();
    syscalls::sync_file_range(&file).and_then(|()| file.sync_all()).unwrap();
    assert_eq!(fs::metadata(there).unwrap().len(), 5);
    freeze(&cluster);
    file.write_all(b"only buffered").unwrap();
    syscalls::sync_file_range(&file).unwrap();
    assert_eq!(errno(file.sync_all()), Some(libc::EIO));
    cluster.kill(Node::Mount(0)).unwrap();
}

#[test]
fn dot_dot_leads_to_the_new_parent_after_another_mount_moves_a_directory() {
    let [here, there] = directories("moves");
    succeed(
        shell("mkdir -p old/job/step new/deep; echo old > old/x; echo new > new/deep/x", &[])
            .current_dir(&there),
    );
    let [job, step] = ["old/job", "old/job/step"].map(|path| File::open(here.join(path)).unwrap());
    let read = |from: &File, path: &str| {
        io::read_to_string(File::from(openat(from, path, OFlags::RDONLY, Mode::empty()).unwrap())).unwrap()
    };
    fs::rename(there.join("old/job"), there.join("new/deep/renamed")).unwrap();
    assert_eq!(read(&step, "../../x"), "new\n");
    fs::rename(there.join("new/deep/renamed"), there.join("old/job")).unwrap();
    assert_eq!(read(&job, "../x"), "old\n");

    fs::rename(there.join("old/job"), there.join("new/deep/job")).unwrap();
    unlinkat(&job, "../x", AtFlags::empty()).unwrap();
    assert!(there.join("old/x").exists() && !there.join("new/deep/x").exists());
}

/// The kernel moves a directory in its tree only if it finds the old parent's lock free.
#[test]
fn dot_dot_waits_to_follow_a_move_while_the_old_parent_is_busy() {
    let [here, there] = directories("busy-moves");
    succeed(shell("mkdir -p old/job new; touch new/x", &[]).current_dir(&there));
    let (job, began) = (File::open(here.join("old/job")).unwrap(), Instant::now());
    thread::scope(|scope| {
        for name in ["old/a", "old/b", "old/c", "old/d"].map(|name| here.join(name)) {
            scope.spawn(move || {
                while began.elapsed() < Duration::from_secs(1) {
                    fs::create_dir(&name).and_then(|()| fs::remove_dir(&name)).unwrap();
                }
            });
        }
        fs::rename(there.join("old/job"), there.join("new/job")).unwrap();
        openat(&job, "../x", OFlags::RDONLY, Mode::empty()).unwrap();
    });
}

/// The kernel cannot move it in its tree under the rename's own lock. Its one retry is then not free for buffered writes.
#[test]
fn a_directory_that_another_mount_has_moved_can_be_moved_on() {
    let [here, there] = directories("moved-on");
    succeed(shell("mkdir -p old/idle old/busy new last", &[]).current_dir(&there));
    succeed(shell(r#""$1" setstripe --buffered old/busy"#, &[BINARY.as_ref()]).current_dir(&there));
    let mut log = open(&here.join("old/busy/log"));
    for name in ["idle", "busy"] {
        fs::metadata(here.join("old").join(name)).unwrap();
        fs::rename(there.join("old").join(name), there.join("new").join(name)).unwrap();
        log.write_all(if name == "busy" { b"line" } else { b"" }).unwrap();
        fs::rename(here.join("new").join(name), here.join("last").join(name)).unwrap();
    }
    assert_eq!(fs::metadata(there.join("last/busy/log")).unwrap().len(), 4);
}

#[test]
fn a_path_through_a_directory_that_another_mount_has_moved_works_beside_other_renames() {
    let [here, there] = directories("moved-beside");
    succeed(shell("mkdir old new left right; touch left/x", &[]).current_dir(&there));
    thread::scope(|scope| {
        let visitor = scope.spawn(|| {
            for name in (0..20).map(|nth| nth.to_string()) {
                fs::create_dir(here.join("old").join(&name)).unwrap();
                fs::rename(there.join("old").join(&name), there.join("new").join(&name)).unwrap();
                fs::write(here.join("new").join(&name).join("file"), "").unwrap();
            }
        });
        while !visitor.is_finished() {
            fs::rename(here.join("left/x"), here.join("right/x")).unwrap();
            fs::rename(here.join("right/x"), here.join("left/x")).unwrap();
        }
    });
}

/// Moves a directory into each of these parents on one mount, and then all of them onwards at once on a mount that cannot
/// see its callers. Returns whether any of those calls gave `ESTALE`.
fn is_stale_in_some(here: &OddMount, there: &Path, parents: [&str; 4]) -> bool {
    let move_on = |(name, parent): (usize, &str)| {
        let [old, new, last] = ["old", parent, "last"].map(|directory| format!("{directory}/{name}"));
        fs::create_dir(here.join(&old)).unwrap();
        fs::create_dir_all(there.join(parent)).unwrap();
        fs::rename(there.join(old), there.join(&new)).unwrap();
        move || {
            let failure = errno(fs::rename(here.join(&new), here.join(&last)));
            fs::remove_dir(there.join(if failure.is_some() { new } else { last })).unwrap();
            failure.inspect(|&errno| assert_eq!(errno, libc::ESTALE)).is_some()
        }
    };
    ["old", "last"].into_iter().for_each(|name| fs::create_dir_all(there.join(name)).unwrap());
    let moves = Vec::from_iter(parents.into_iter().enumerate().map(move_on));
    thread::scope(|scope| {
        let movers = Vec::from_iter(moves.into_iter().map(|work| scope.spawn(work)));
        movers.into_iter().any(|mover| mover.join().unwrap())
    })
}

#[test]
fn as_root_unseen_callers_can_move_on_directories_of_any_parents_at_once() {
    let cluster = launch(&[]);
    let (here, there) = (OddMount::blind(&cluster), &cluster.mount_points()[1]);
    for parents in [["a", "b", "c", "d"], ["a"; 4]] {
        assert!(!(0..10).any(|_| is_stale_in_some(&here, there, parents)));
    }
}

#[test]
fn getcwd_gives_the_new_path_once_another_mount_has_moved_the_directory_or_one_above() {
    let [here, there] = directories("moved-cwd");
    fs::create_dir_all(there.join("old/job")).unwrap();
    let script =
        r#"mv "$1/old" "$1/new"; readlink /proc/$$/cwd; mv "$1/new/job" "$1/out"; readlink /proc/$$/cwd"#;
    let paths = succeed(shell(script, &[&there]).current_dir(here.join("old/job")));
    assert_eq!(paths, format!("{0}/new/job\n{0}/out\n", here.display()));
}

/// Each rename holds its kernel's lock on the parent, which its mount needs to follow the other's.
#[test]
fn two_mounts_can_rename_in_one_parent_at_once_and_each_follows_the_other() {
    let tops = directories("rival-moves");
    succeed(shell("mkdir 0.0 1.0", &[]).current_dir(&tops[0]));
    let watched = [0, 1].map(|mover| File::open(tops[1 - mover].join(format!("{mover}.0"))).unwrap());
    thread::scope(|scope| {
        for (mover, (top, watched)) in tops.iter().zip(&watched).enumerate() {
            scope.spawn(move || {
                for step in 0..20 {
                    let [from, to] = [step, step + 1].map(|step| format!("{mover}.{step}"));
                    fs::rename(top.join(from), top.join(&to)).unwrap();
                    let path = fs::read_link(format!("/proc/self/fd/{}", watched.as_raw_fd())).unwrap();
                    assert!(path.ends_with(&to), "{path:?} after a rename to {to}");
                }
            });
        }
    });
}

#[test]
fn as_root_a_repeated_call_that_a_link_outside_leads_further_in_sees_a_new_mode() {
    const USER: u32 = 61_003;
    let [here, there] = directories("repeated-call");
    fs::create_dir_all(there.join("d/d/d")).unwrap();
    let top = File::open("/").unwrap();
    let mut entrance = OwnedFd::from(File::open(&here).unwrap());
    let inner = File::open(here.join("d")).unwrap();
    let path = CString::new(format!("/proc/self/fd/{}/d/d", entrance.as_raw_fd())).unwrap();
    for (mode, is_allowed) in [(0o700, false), (0o755, true)] {
        fs::set_permissions(there.join("d"), Permissions::from_mode(mode)).unwrap();
        assert_eq!(syscalls::as_user(USER, || syscalls::stat_at(&top, &path)).is_ok(), is_allowed);
        rustix::io::dup2(&inner, &mut entrance).unwrap();
    }
}

/// A user makes a call twice, and loses the right to search `closed` in between. `swap(true)` leads the second call straight
/// to that directory, and `swap(false)` undoes that before the mount has looked. The mount keeps what it has fetched for a
/// second only, so a slow attempt shows nothing, and five are made.
fn assert_repeated_call_is_refused(
    cluster: &Cluster,
    closed: &Path,
    call: impl Fn() -> io::Result<u32> + Sync,
    swap: impl Fn(bool),
) {
    const USER: u32 = 61_004;
    let set_mode = |mode| fs::set_permissions(closed, Permissions::from_mode(mode)).unwrap();
    let is_let_in = || {
        set_mode(0o755);
        thread::scope(|scope| {
            let ((order, orders), (report, reports), call) = (mpsc::channel(), mpsc::channel(), &call);
            scope.spawn(move || {
                for () in orders {
                    report.send((syscalls::this_thread(), syscalls::as_user(USER, call).is_ok())).unwrap();
                }
            });
            order.send(()).unwrap();
            let (caller, is_allowed) = reports.recv().unwrap();
            assert!(is_allowed);
            set_mode(0o700);
            cluster.pause(Node::Mount(0)).unwrap();
            swap(true);
            order.send(()).unwrap();
            syscalls::wait_until_in(libc::SYS_newfstatat, caller);
            swap(false);
            cluster.resume(Node::Mount(0));
            reports.recv().unwrap().1
        })
    };
    assert!(!(0..5).any(|_| is_let_in()), "a call went by a directory's old mode");
}

/// A directory `top` on both mounts, with `d/d` in it.
fn nested(cluster: &Cluster) -> [PathBuf; 2] {
    let [here, there] = on_both(cluster, "top");
    fs::create_dir_all(there.join("d/d")).unwrap();
    fs::set_permissions(&there, Permissions::from_mode(0o755)).unwrap();
    [here, there]
}

#[test]
fn as_root_a_repeated_call_whose_start_is_moved_there_and_back_sees_a_new_mode() {
    let cluster = launch(&[]);
    let [here, there] = nested(&cluster);
    let [start, top, inner] = [".", ".", "d"].map(|path| File::open(here.join(path)).unwrap());
    let swap = |is_inner| syscalls::redirect(&start, if is_inner { &inner } else { &top });
    assert_repeated_call_is_refused(&cluster, &there.join("d"), || syscalls::stat_at(&start, c"d"), swap);
}

#[test]
fn as_root_a_repeated_call_whose_absolute_path_is_rewritten_and_restored_sees_a_new_mode() {
    let cluster = launch_for_users();
    let [here, there] = nested(&cluster);
    let inner = File::open(here.join("d")).unwrap();
    let absolute = CString::new(here.join("d").as_os_str().as_encoded_bytes()).unwrap();
    let path = Vec::from_iter(absolute.to_bytes_with_nul().iter().copied().map(AtomicU8::new));
    let swap = |is_inner| {
        let bytes = if is_inner { c"d" } else { &absolute }.to_bytes_with_nul();
        path.iter().zip(bytes).for_each(|(place, &byte)| place.store(byte, Ordering::SeqCst));
    };
    let call = || syscalls::stat_at_shared(&inner, &path);
    assert_repeated_call_is_refused(&cluster, &there.join("d"), call, swap);
}

/// The first `stat` looks the directory up, but leaves for the mount that covers it. A link then leads the second straight to
/// that inode. The mount keeps what it has fetched for a second only, so a slow attempt shows nothing, and five are made.
#[test]
fn as_root_a_repeated_stat_gives_no_old_mode_of_a_removed_directory() {
    let (cluster, outside) = (launch(&[]), tempfile::tempdir().unwrap());
    let (start, link) = (File::open(outside.path()).unwrap(), outside.path().join("link"));
    for attempt in 0..5 {
        let [here, there] = on_both(&cluster, &attempt.to_string());
        let set_mode = |mode| fs::set_permissions(&there, Permissions::from_mode(mode)).unwrap();
        fs::create_dir(&there).unwrap();
        set_mode(0o751);
        let held = openat(&start, &here, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
        succeed(&mut shell(r#"mount -t tmpfs cover "$1""#, &[&here]));
        let mut mode = None;
        for target in [here.clone(), format!("/proc/self/fd/{}", held.as_raw_fd()).into()] {
            symlink(target, &link).unwrap();
            mode = syscalls::stat_at(&start, c"link").ok().map(|mode| mode & 0o777);
            fs::remove_file(&link).unwrap();
            if there.exists() {
                set_mode(0o700);
                fs::remove_dir(&there).unwrap();
            }
        }
        // This lookup also has the kernel drop the cover.
        assert!(!here.exists());
        assert_ne!(mode, Some(0o751), "a stat has given a removed directory's old mode");
    }
}
