//! The parts of POSIX that simulation codes and their scripts lean on.

use std::collections::BTreeSet;
use std::fs::{self, File, FileTimes};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown, symlink};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use client::namespace::{Kind, Permissions, ROOT};
use futures::{StreamExt, TryStreamExt, stream};
use host::Host;
use rustix::fs::{FallocateFlags, XattrFlags};
use rustix::io::Errno;

use super::syscalls::with_map;
use super::{HEALTHY, directories, errno, files, launch, noise, on_both, open, shell, succeed};
use crate::fixture::connect;

#[test]
fn exclusive_and_truncating_opens_work_across_mounts() {
    let [here, there] = on_both(&HEALTHY, "flags");
    fs::write(&here, "old and long").unwrap();
    assert_eq!(errno(File::create_new(&there)), Some(libc::EEXIST));
    fs::write(&there, "new").unwrap();
    assert_eq!(fs::read(&here).unwrap(), b"new");
}

#[test]
fn links_lead_to_the_same_file() {
    let [here, there] = directories("links");
    fs::write(here.join("file"), "content").unwrap();
    fs::hard_link(here.join("file"), here.join("hard")).unwrap();
    symlink("hard", here.join("soft")).unwrap();
    assert_eq!(fs::metadata(there.join("file")).unwrap().nlink(), 2);
    fs::remove_file(here.join("file")).unwrap();
    assert_eq!(fs::read(there.join("soft")).unwrap(), b"content");
}

#[test]
fn extended_attributes_are_stored_but_security_labels_are_refused() {
    let [here, there] = directories("xattrs");
    let mut value = [0; 64];
    rustix::fs::setxattr(&here, "user.run", b"42", XattrFlags::CREATE).unwrap();
    assert_eq!(rustix::fs::setxattr(&there, "user.run", b"43", XattrFlags::CREATE), Err(Errno::EXIST));
    assert_eq!(rustix::fs::getxattr(&there, "user.run", &mut value[..1]), Err(Errno::RANGE));
    let length = rustix::fs::getxattr(&there, "user.run", &mut value[..]).unwrap();
    assert_eq!(&value[..length], b"42");
    let length = rustix::fs::listxattr(&there, &mut value[..]).unwrap();
    assert_eq!(&value[..length], b"user.run\0");
    rustix::fs::removexattr(&there, "user.run").unwrap();
    assert_eq!(rustix::fs::getxattr(&here, "user.run", &mut value[..]), Err(Errno::NODATA));
    assert_eq!(rustix::fs::getxattr(&here, "security.selinux", &mut value[..]), Err(Errno::OPNOTSUPP));
}

#[test]
fn a_time_that_was_set_holds_until_the_next_write() {
    let [here, there] = files("times");
    let long_ago = UNIX_EPOCH - Duration::new(86_400, 123);
    here.write_all_at(b"before", 0).unwrap();
    here.set_times(FileTimes::new().set_modified(long_ago)).unwrap();
    assert_eq!(there.metadata().unwrap().modified().unwrap(), long_ago);
    there.write_all_at(b"after", 0).unwrap();
    assert!(here.metadata().unwrap().modified().unwrap() > UNIX_EPOCH);
}

#[test]
fn fallocate_of_more_than_the_capacity_is_refused_and_leaves_the_size() {
    let [here, there] = files("too-large");
    let space = rustix::fs::fstatvfs(&here).unwrap();
    for mode in [FallocateFlags::empty(), FallocateFlags::KEEP_SIZE] {
        let outcome = rustix::fs::fallocate(&here, mode, 0, 100 * space.f_blocks * space.f_frsize);
        assert_eq!((outcome, there.metadata().unwrap().len()), (Err(rustix::io::Errno::NOSPC), 0));
    }
}

#[test]
fn fallocate_grows_a_file_with_zeros_and_never_shrinks_it() {
    let [here, there] = files("fallocate");
    here.write_all_at(b"data", 0).unwrap();
    rustix::fs::fallocate(&here, FallocateFlags::empty(), 0, 5 << 30).unwrap();
    rustix::fs::fallocate(&there, FallocateFlags::empty(), 0, 2).unwrap();
    assert_eq!(there.metadata().unwrap().len(), 5 << 30);

    let mut bytes = [1; 6];
    assert_eq!((there.read_at(&mut bytes, 0).unwrap(), &bytes), (6, b"data\0\0"));
    assert_eq!((there.read_at(&mut bytes, (5 << 30) - 2).unwrap(), &bytes[..2]), (2, &[0, 0][..]));
}

#[test]
fn statfs_reports_the_clusters_space() {
    let space = rustix::fs::statvfs(&HEALTHY.mount_points()[0]).unwrap();
    assert!(0 < space.f_bavail && space.f_bavail <= space.f_blocks);
}

#[test]
fn a_directory_of_many_pages_lists_each_name_once_while_it_is_emptied() {
    let [here, there] = directories("many");
    let mut names: BTreeSet<_> = (0..400).map(|number| format!("{number:0>200}")).collect();
    names.iter().for_each(|name| drop(File::create(here.join(name)).unwrap()));
    for entry in fs::read_dir(&there).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(names.remove(&name));
        fs::remove_file(here.join(name)).unwrap();
    }
    assert!(names.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_directory_of_a_hundred_thousand_files_lists_each_once() {
    let cluster = launch(&[]);
    let client = &connect(&cluster, &Host::real()).await;
    let names: BTreeSet<_> = (0..100_000).map(|number| number.to_string()).collect();
    let made = stream::iter(&names).map(Ok).try_for_each_concurrent(256, |name| async move {
        client.mknod(ROOT, name.as_bytes(), Kind::File, Permissions::default(), 0).await.map(drop)
    });
    made.await.unwrap();

    let mount = &cluster.mount_points()[0];
    let listing = fs::read_dir(mount).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut listed: Vec<_> = listing.collect();
    listed.sort();
    assert!(listed.iter().eq(&names));
    assert!(mount.join("54321").is_file());
}

#[test]
fn a_program_runs_from_the_mount() {
    let [here, there] = directories("program").map(|directory| directory.join("echo"));
    succeed(Command::new("cp").arg("/bin/echo").arg(&here));
    assert_eq!(succeed(Command::new(&there).arg("hello")), "hello\n");
}

#[test]
fn a_private_mapping_reads_the_file_and_keeps_its_changes_to_itself() {
    let [here, there] = files("private-map");
    for _ in 0..2 {
        let (bytes, mut seen) = (noise(300_000), vec![0; 300_000]);
        here.write_all_at(&bytes, 0).unwrap();
        there.metadata().unwrap();
        let scribble = |map: &mut [u8]| {
            assert!(map == bytes);
            map.fill(0);
        };
        with_map(&there, bytes.len(), libc::MAP_PRIVATE, scribble).unwrap();
        here.read_exact_at(&mut seen, 0).unwrap();
        assert!(seen == bytes);
    }
}

#[test]
fn a_shared_mapping_is_written_back_in_whole_pages_if_the_mount_asks_for_that() {
    let cluster = launch(&["--shared-maps"]);
    let [here, there] = on_both(&cluster, "map");
    fs::write(&here, "old bytes").unwrap();
    with_map(&open(&here), 3, libc::MAP_SHARED, |map| map.copy_from_slice(b"new")).unwrap();
    assert_eq!(fs::read(&there).unwrap(), b"new bytes");
}

#[test]
fn as_root_mounts_it_holds_other_users_to_modes_and_sticky_and_set_id_bits() {
    const USER: u32 = 12_345;
    let [here, there] = directories("users");
    chown(&here, None, Some(777)).unwrap();
    fs::set_permissions(&here, PermissionsExt::from_mode(0o3777)).unwrap();
    for (name, mode) in [("secret", 0o600), ("written", 0o4777), ("emptied", 0o4777)] {
        fs::write(here.join(name), "root's").unwrap();
        fs::set_permissions(here.join(name), PermissionsExt::from_mode(mode)).unwrap();
    }

    // The cluster's own directory is closed to others, so the user comes in through a descriptor.
    let as_user = |script: &str| {
        let mut user = shell(&format!("cd /proc/self/fd/0; {script}"), &[]);
        user.stdin(File::open(&there).unwrap()).uid(USER).gid(USER).output().unwrap().status.success()
    };
    assert!(as_user("echo mine > mine; echo more >> written; : > emptied"));
    assert!(!as_user("cat secret"));
    assert!(!as_user("rm -f written"));

    let [mine, written, emptied] =
        ["mine", "written", "emptied"].map(|name| here.join(name).metadata().unwrap());
    assert_eq!((mine.uid(), mine.gid()), (USER, 777));
    assert_eq!([written.mode() & 0o7777, emptied.mode() & 0o7777], [0o777; 2]);
}
