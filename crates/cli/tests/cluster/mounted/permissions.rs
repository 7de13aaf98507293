//! The service judges each change and open by its caller, whatever a mount's kernel still believes.

use std::fs::{self, File, FileTimes};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, fchown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::UNIX_EPOCH;

use client::namespace::{Access, Credentials};
use fuse::striping::{self, Striping};
use harness::Cluster;
use host::Host;
use rustix::fs::FallocateFlags;

use super::odd_mounts::OddMount;
use super::syscalls::as_user_in;
use super::{errno, launch_for_users, on_both, open, succeed};
use crate::fixture::connect;

const ANN: u32 = 61_001;
const BOB: u32 = 61_002;
const TEAM: u32 = 61_100;

static CLUSTER: LazyLock<Cluster> = LazyLock::new(launch_for_users);

fn as_user<T: Send>(user: u32, work: impl FnOnce() -> T + Send) -> T {
    as_user_in(user, &[], work)
}

fn give(path: &Path, (uid, gid): (u32, u32), mode: u32) {
    chown(path, Some(uid), Some(gid)).unwrap();
    fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
}

fn new_file(name: &str, owner: (u32, u32), mode: u32) -> [PathBuf; 2] {
    let paths = on_both(&CLUSTER, name);
    fs::write(&paths[0], "content").unwrap();
    give(&paths[0], owner, mode);
    paths
}

fn new_directory(name: &str, owner: (u32, u32), mode: u32) -> [PathBuf; 2] {
    let paths = on_both(&CLUSTER, name);
    fs::create_dir(&paths[0]).unwrap();
    give(&paths[0], owner, mode);
    paths
}

fn owner_and_mode(path: &Path) -> (u32, u32) {
    path.metadata().map(|found| (found.uid(), found.mode() & 0o7777)).unwrap()
}

fn assert_no_longer_anns(file: &File) {
    let attempts = as_user(ANN, || {
        [
            file.set_permissions(PermissionsExt::from_mode(0o4777)),
            fchown(file, Some(ANN), Some(ANN)),
            file.set_times(FileTimes::new().set_modified(UNIX_EPOCH)),
        ]
    });
    assert_eq!(attempts.map(errno), [Some(libc::EPERM); 3]);
}

#[test]
fn a_former_owner_cannot_undo_a_chown_through_an_old_descriptor() {
    let [here, there] = new_directory("handed over", (ANN, ANN), 0o755);
    let kept = as_user(ANN, || File::open(&here).unwrap());
    give(&there, (BOB, BOB), 0o700);
    assert_no_longer_anns(&kept);
    assert_eq!(owner_and_mode(&there), (BOB, 0o700));
}

#[test]
fn a_former_owner_cannot_chmod_through_a_second_writers_lane_but_can_still_truncate() {
    let [path, _] = new_file("lane", (ANN, ANN), 0o644);
    let first = as_user(ANN, || open(&path));
    let second = as_user(ANN, || open(&path));
    drop(first);
    give(&path, (0, 0), 0o600);
    assert_no_longer_anns(&second);
    as_user(ANN, || second.set_len(1).unwrap());
    assert_eq!(owner_and_mode(&path), (0, 0o600));
}

#[test]
fn nobody_replaces_or_removes_anothers_new_file_in_a_sticky_directory() {
    let [here, there] = new_directory("sticky", (0, 0), 0o1777);
    let done = AtomicBool::new(false);
    let attack = || {
        fs::write(here.join("bait"), "").unwrap();
        while !done.load(Relaxed) {
            let _ = fs::hard_link(here.join("bait"), here.join("next"));
            if fs::rename(here.join("next"), here.join("job")).is_ok() {
                let _ = fs::remove_file(here.join("job"));
            }
        }
    };
    let is_lost = |file: File| {
        file.set_len(1).is_err()
            || file.metadata().unwrap().nlink() == 0
            || fs::remove_file(there.join("job")).is_err()
    };
    let victim = || {
        let made = std::iter::repeat_with(|| File::create_new(there.join("job"))).flatten();
        made.take(100).map(is_lost).filter(|&lost| lost).count()
    };
    let lost = thread::scope(|scope| {
        scope.spawn(|| as_user(ANN, attack));
        let lost = scope.spawn(|| as_user(BOB, victim)).join();
        done.store(true, Relaxed);
        lost.unwrap()
    });
    assert_eq!(lost, 0);
}

#[test]
fn supplementary_groups_count_whatever_the_callers_name() {
    let [here, _] = new_directory("team", (0, TEAM), 0o770);
    as_user_in(ANN, &[1, TEAM], || {
        rustix::thread::set_name(c"\xff\nGroups:\t0").unwrap();
        fs::write(here.join("file"), "").unwrap();
        chown(here.join("file"), None, Some(TEAM)).unwrap();
        assert_eq!(fs::read_dir(&here).unwrap().count(), 1);
    });
}

#[test]
fn an_open_needs_only_the_right_that_it_asks_for() {
    let [program, _] = on_both(&CLUSTER, "true");
    succeed(Command::new("cp").arg("/bin/true").arg(&program));
    give(&program, (0, 0), 0o711);
    succeed(Command::new(&program).uid(ANN).gid(ANN));
    for (mode, read) in [(0o604, true), (0o602, false)] {
        let [path, _] = new_file(&format!("mode {mode:o}"), (0, 0), mode);
        as_user(ANN, || File::options().read(read).write(!read).open(&path).unwrap());
    }
}

#[tokio::test]
async fn an_open_is_judged_even_if_another_user_has_the_file_open_on_that_node() {
    new_file("secret", (BOB, BOB), 0o600);
    let client = connect(&CLUSTER, &Host::real()).await;
    let [ann, bob] = [ANN, BOB].map(|user| client.as_user(Credentials::new(user, user, [])));
    let id = client.resolve("secret").await.unwrap();
    let anns_open = async || ann.open_for(id, Access::READ).await.err().map(|error| error.errno());
    assert_eq!(anns_open().await, Some(libc::EACCES));
    let _held = bob.open(id).await.unwrap();
    assert_eq!(anns_open().await, Some(libc::EACCES));
}

#[test]
fn a_layout_makes_no_file_in_a_directory_that_may_not_be_searched() {
    let [here, _] = new_directory("unsearchable", (0, 0), 0o776);
    let order =
        striping::Order::Create { name: b"file".to_vec(), mode: 0o644, striping: Striping::default() };
    let order = protocol::wire::encode(&order);
    let set = as_user(ANN, || {
        rustix::fs::setxattr(&here, "stripeline.layout", &order, rustix::fs::XattrFlags::empty())
    });
    assert_eq!(set, Err(rustix::io::Errno::ACCESS));
}

#[test]
fn each_way_to_change_a_files_bytes_clears_its_set_id_bits() {
    let [source, _] = new_file("source", (0, 0), 0o644);
    let ways: [&(dyn Fn(&mut File) + Sync); 4] = [
        &|file| file.write_all(b"new").unwrap(),
        &|file| file.set_len(1).unwrap(),
        &|file| rustix::fs::fallocate(file, FallocateFlags::empty(), 0, 100).unwrap(),
        &|file| {
            assert_eq!(rustix::fs::copy_file_range(File::open(&source).unwrap(), None, file, None, 3), Ok(3))
        },
    ];
    for (index, way) in ways.iter().enumerate() {
        for (mode, groups, left) in
            [(0o6777, &[TEAM][..], 0o777), (0o2666, &[], 0o666), (0o2666, &[TEAM], 0o2666)]
        {
            let [here, there] = new_file(&format!("set-id {index} {left:o}"), (BOB, TEAM), mode);
            as_user_in(ANN, groups, || way(&mut open(&here)));
            assert_eq!(owner_and_mode(&there), (BOB, left), "way {index}");
        }
    }
}

/// Such a truncate makes no cut, and reaches the service as a change of the mtime alone.
#[test]
fn as_root_an_unseen_truncate_to_the_same_size_clears_set_id_bits_and_gives_no_right_to_set_times() {
    let (mount, [_, there]) = (OddMount::blind(&CLUSTER), new_file("same size", (BOB, BOB), 0o666));
    let (file, before) = (open(&mount.join("same size")), fs::metadata(&there).unwrap());
    for (user, left) in [(ANN, 0o777), (0, 0o6777)] {
        give(&mount.join("same size"), (BOB, BOB), 0o6777);
        as_user(user, || file.set_len(before.len()).unwrap());
        assert_eq!(owner_and_mode(&there), (BOB, left));
    }
    assert!(fs::metadata(&there).unwrap().modified().unwrap() > before.modified().unwrap());

    let time = |tv_nsec| rustix::fs::Timespec { tv_sec: 0, tv_nsec };
    for mtime in [0, rustix::fs::UTIME_NOW] {
        let times = rustix::fs::Timestamps {
            last_access: time(rustix::fs::UTIME_OMIT),
            last_modification: time(mtime),
        };
        assert_eq!(as_user(ANN, || rustix::fs::futimens(&file, &times)), Err(rustix::io::Errno::PERM));
    }
}

#[test]
fn clearing_set_id_bits_goes_by_the_mode_that_another_mount_has_just_set() {
    let [here, there] = new_file("set-id later", (ANN, ANN), 0o666);
    let file = as_user(ANN, || open(&here));
    give(&here, (0, 0), 0o6777);
    fs::set_permissions(&there, PermissionsExt::from_mode(0o6755)).unwrap();
    as_user(ANN, || file.set_len(1).unwrap());
    assert_eq!(owner_and_mode(&there), (0, 0o755));
    give(&here, (0, 0), 0o6777);
    fs::set_permissions(&there, PermissionsExt::from_mode(0o6750)).unwrap();
    as_user(ANN, || rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 100).unwrap());
    assert_eq!(owner_and_mode(&there), (0, 0o750));
}

#[test]
fn as_root_only_the_writers_mount_can_set_a_set_uid_bit_since_the_open_and_a_write_clears_it() {
    let [here, there] = super::on_both(&super::HEALTHY, "late-set-uid");
    let file = super::open(&here);
    for _ in 0..2 {
        let set_uid = |path| fs::set_permissions(path, PermissionsExt::from_mode(0o4777));
        assert_eq!(errno(set_uid(&there)), Some(libc::ETXTBSY));
        set_uid(&here).unwrap();
        super::syscalls::as_user(61_002, || std::os::unix::fs::FileExt::write_all_at(&file, b"changed", 0))
            .unwrap();
        assert_eq!(std::os::unix::fs::MetadataExt::mode(&there.metadata().unwrap()) & 0o7777, 0o777);
    }
}
