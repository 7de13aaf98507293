//! What a path costs, and that nothing cached on it outlives a change.

use std::ffi::CStr;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use harness::{Cluster, Node};
use protocol::meta::Counters;

use super::odd_mounts::OddMount;
use super::{directories, errno, launch, on_both, syscalls};
use crate::fixture::meta_link;

const ROUNDS: u32 = 100;
const NOBODY: u32 = 65534;

async fn questions_served(cluster: &Cluster) -> u64 {
    let counters = meta_link(cluster).call(Counters).await.unwrap();
    ["FindLeased", "ConfirmCache", "List", "Find", "Describe"]
        .iter()
        .filter_map(|&kind| counters.get(kind))
        .sum()
}

/// The least of several tries, because the first fills the cache.
pub async fn questions_in(cluster: &Cluster, mut call: impl FnMut(u32)) -> u64 {
    let mut least = u64::MAX;
    for round in 0..ROUNDS {
        let before = questions_served(cluster).await;
        call(round);
        least = least.min(questions_served(cluster).await - before);
    }
    least
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
}

/// The same descriptor, now for another file.
fn redirected(descriptor: File, to: &File) -> File {
    let mut descriptor = descriptor.into();
    rustix::io::dup2(to, &mut descriptor).unwrap();
    descriptor.into()
}

#[tokio::test]
async fn a_call_on_a_deep_path_asks_nothing_with_trusted_clocks_and_otherwise_once_for_each_inode_on_it() {
    for (flags, each) in
        [(&["--trust-clocks"][..], 0), (&["--trust-clocks=no"], 1), (&[], u64::from(host::may_be_frozen()))]
    {
        let cluster = launch(flags);
        let deep = cluster.mount_points()[0].join("a/b/c/d");
        fs::create_dir_all(&deep).unwrap();
        let file = |round: u32| deep.join(round.to_string());

        assert_eq!(questions_in(&cluster, |round| assert!(!file(round).exists())).await, 5 * each);
        assert_eq!(questions_in(&cluster, |round| drop(File::create(file(round)).unwrap())).await, 6 * each);
        assert_eq!(questions_in(&cluster, |_| assert!(file(0).exists())).await, 6 * each);
        assert_eq!(questions_in(&cluster, |_| drop(File::open(file(0)).unwrap())).await, 6 * each);
    }
}

#[test]
fn the_kernel_of_a_paused_mount_gives_no_old_attributes_and_a_change_does_not_wait_for_it() {
    let cluster = launch(&["--trust-clocks"]);
    let [here, there] = on_both(&cluster, "d");
    fs::create_dir(&here).unwrap();
    let directory = File::options().read(true).custom_flags(libc::O_PATH).open(&there).unwrap();
    let mode = || directory.metadata().unwrap().mode() & 0o777;
    assert_ne!(mode(), 0o711);
    cluster.pause(Node::Mount(1)).unwrap();
    set_mode(&here, 0o711);
    std::thread::scope(|scope| {
        let look = scope.spawn(mode);
        std::thread::sleep(std::time::Duration::from_millis(200));
        cluster.resume(Node::Mount(1));
        assert_eq!(look.join().unwrap(), 0o711);
    });
}

/// Only by its alias can such a mount give the kernel a size, and learn that the truncate is over.
#[tokio::test]
async fn as_root_a_stat_of_a_closed_file_is_true_and_soon_cheap_again_after_an_unseen_truncate() {
    let cluster = launch(&[]);
    File::create(cluster.mount_points()[0].join("file")).unwrap();
    let blind = OddMount::blind_without_handles(&cluster);
    let file = File::options().read(true).custom_flags(libc::O_PATH).open(blind.join("file")).unwrap();
    let stat = |_| assert!(file.metadata().is_ok());
    assert_eq!(questions_in(&cluster, stat).await, 1);
    syscalls::truncate(&blind.join("file"), 10).unwrap();
    File::create(cluster.mount_points()[0].join("file")).unwrap().set_len(20).unwrap();
    assert_eq!(file.metadata().unwrap().len(), 20);
    assert_eq!(questions_in(&cluster, stat).await, 1);
}

#[test]
fn a_repeated_call_sees_each_change_that_another_mount_makes_along_its_path() {
    let [here, there] = directories("repeated");
    fs::create_dir_all(here.join("a/b")).unwrap();
    let (written, seen) = (here.join("a/b/f"), there.join("a/b/f"));
    let look = || fs::metadata(&seen).ok().map(|found| found.mode() & 0o777);
    for round in 0..ROUNDS {
        assert_eq!(look(), None);
        File::create(&written).unwrap();
        assert!(look().is_some());
        set_mode(&written, round);
        assert_eq!(look(), Some(round));
        fs::rename(here.join("a"), here.join("away")).unwrap();
        assert_eq!(look(), None);
        fs::rename(here.join("away"), here.join("a")).unwrap();
        assert_eq!(look(), Some(round));
        fs::remove_file(&written).unwrap();
    }
}

#[test]
fn a_repeated_call_that_passes_through_its_own_starting_point_sees_that_closed() {
    let [here, there] = directories("circular");
    fs::create_dir(here.join("a")).unwrap();
    std::os::unix::fs::symlink(there.join("a"), here.join("a/link")).unwrap();
    let start = File::open(there.join("a")).unwrap();
    for path in [c"../a", c"link"] {
        for round in 0..ROUNDS {
            let mode = if round % 2 == 0 { 0o755 } else { 0o700 };
            set_mode(&here.join("a"), mode);
            let found = syscalls::as_user(NOBODY, || syscalls::stat_at(&start, path));
            assert_eq!(errno(found), (mode == 0o700).then_some(libc::EACCES));
        }
    }
}

#[test]
fn a_repeated_call_whose_start_has_moved_down_its_path_sees_that_closed() {
    let [here, there] = directories("moved");
    fs::create_dir_all(here.join("a/a")).unwrap();
    let [upper, lower] = [there.clone(), there.join("a")].map(|path| File::open(path).unwrap());
    let mut start = upper.try_clone().unwrap();
    for _ in 0..ROUNDS {
        set_mode(&here.join("a"), 0o755);
        start = redirected(start, &upper);
        syscalls::as_user(NOBODY, || syscalls::stat_at(&start, c"a")).unwrap();
        start = redirected(start, &lower);
        set_mode(&here.join("a"), 0o700);
        let found = syscalls::as_user(NOBODY, || syscalls::stat_at(&start, c"a"));
        assert_eq!(errno(found), Some(libc::EACCES));
    }
}

#[test]
fn one_buffer_that_holds_a_new_path_is_a_new_call() {
    let [here, there] = directories("buffer");
    let start = File::open(&there).unwrap();
    let mut buffer = [0; 4096];
    for round in 0..ROUNDS {
        let path = if round % 2 == 0 { there.as_os_str().as_encoded_bytes() } else { b"." };
        buffer[..=path.len()].copy_from_slice(&[path, b"\0"].concat());
        set_mode(&here, round);
        let found = syscalls::stat_at(&start, CStr::from_bytes_until_nul(&buffer).unwrap());
        assert_eq!(found.unwrap() & 0o777, round);
    }
}

#[test]
fn a_moved_directory_lists_its_new_parent_on_the_mount_that_moved_it() {
    let [here, _] = directories("new-parent");
    let listed_parent = |path: &str| {
        let mut entries =
            rustix::fs::Dir::new(File::open(here.join(path)).unwrap()).unwrap().map(Result::unwrap);
        entries.find(|entry| entry.file_name() == c"..").unwrap().ino()
    };
    ["old/child", "new"].iter().for_each(|path| fs::create_dir_all(here.join(path)).unwrap());
    // A directory that has just been recalled is not cached, so it goes back and forth with pauses.
    for (from, to) in [("old", "new"), ("new", "old")].repeat(3) {
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert_eq!(listed_parent(&format!("{from}/child")), here.join(from).metadata().unwrap().ino());
        fs::rename(here.join(from).join("child"), here.join(to).join("child")).unwrap();
        assert_eq!(listed_parent(&format!("{to}/child")), here.join(to).metadata().unwrap().ino());
    }
}
