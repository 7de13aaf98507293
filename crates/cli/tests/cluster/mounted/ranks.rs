//! The ranks of a job on one node make the same call at the same moment, and share their requests.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node, wait_until};
use protocol::meta::Counters;
use rustix::fs::{AtFlags, StatxFlags};

use super::syscalls::{as_user_in, this_thread};
use super::{errno, launch, on_both, open, opened_to_users};
use crate::fixture::meta_link;

const USER: u32 = 61_001;
const RANKS: usize = 32;

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
}

/// A cluster with a directory `job` that belongs to [`USER`].
fn launch_for_job(flags: &[&str]) -> Cluster {
    let cluster = opened_to_users(launch(flags));
    let directory = cluster.mount_points()[0].join("job");
    fs::create_dir(&directory).unwrap();
    std::os::unix::fs::chown(directory, Some(USER), Some(USER)).unwrap();
    cluster
}

#[derive(Debug)]
struct Counts(BTreeMap<String, u64>);

impl Counts {
    fn of(&self, kinds: &[&str]) -> u64 {
        kinds.iter().filter_map(|&kind| self.0.get(kind)).sum()
    }
}

/// How many requests of each kind the leader serves during `work`.
async fn requests_in<T>(cluster: &Cluster, work: impl FnOnce() -> T) -> (Counts, T) {
    let before = meta_link(cluster).call(Counters).await.unwrap();
    let outcome = work();
    let mut counts = meta_link(cluster).call(Counters).await.unwrap();
    counts.iter_mut().for_each(|(kind, count)| *count -= before.get(kind).unwrap_or(&0));
    (Counts(counts), outcome)
}

/// Has every rank make a call on the first mount, which is paused until all are asleep in the system call with this number.
fn all_at_once<T: Send>(cluster: &Cluster, number: libc::c_long, call: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let (call, (started, threads)) = (&call, mpsc::channel());
    cluster.pause(Node::Mount(0)).unwrap();
    thread::scope(|scope| {
        let rank = |rank| {
            let started = started.clone();
            let work = move || started.send(this_thread()).map(|()| call(rank)).unwrap();
            scope.spawn(move || as_user_in(USER, &[], work))
        };
        let ranks = Vec::from_iter((0..RANKS).map(rank));
        for thread in threads.iter().take(RANKS) {
            let shown = || fs::read_to_string(format!("/proc/{thread}/syscall")).unwrap_or_default();
            wait_until("a call to begin", || Ok(shown().starts_with(&format!("{number} ")))).unwrap();
        }
        cluster.resume(Node::Mount(0));
        Vec::from_iter(ranks.into_iter().map(|rank| rank.join().unwrap()))
    })
}

#[tokio::test]
async fn as_root_a_rank_that_opens_a_shared_file_after_its_neighbour_needs_no_lookup() {
    for flags in [&["--trust-clocks"][..], &[]] {
        let cluster = launch_for_job(flags);
        let [here, there] = on_both(&cluster, "job/checkpoint");
        let _open = [&there, &here].map(|path| as_user_in(USER, &[], || open(path)));
        // The least of several tries, because a directory that has just been changed gets no lease for a moment.
        let mut lookups = u64::MAX;
        for _ in 0..100 {
            let (counts, _) = requests_in(&cluster, || as_user_in(USER, &[], || open(&here))).await;
            lookups = lookups.min(counts.of(&["FindLeased", "Find"]));
        }
        assert_eq!(lookups, 0);
    }
}

#[tokio::test]
async fn as_root_a_late_ranks_open_goes_by_the_inode_that_the_kernels_check_has_fetched() {
    for flags in [&["--trust-clocks"][..], &[]] {
        let cluster = launch_for_job(flags);
        let [here, there] = on_both(&cluster, "job/checkpoint");
        let _open = [&there, &here].map(|path| as_user_in(USER, &[], || open(path)));
        let mut least = u64::MAX;
        for _ in 0..100 {
            let (counts, _) = requests_in(&cluster, || as_user_in(USER, &[], || open(&here))).await;
            least = least.min(counts.of(&["Describe"]));
        }
        assert_eq!(least, 1);
    }
}

fn write_only(path: &Path) -> File {
    File::options().write(true).create(true).truncate(false).open(path).unwrap()
}

/// The kernel shows the size that it keeps to a `statx` that forbids it to ask.
fn kept_size(file: &File) -> u64 {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(file, "", flags, StatxFlags::SIZE).unwrap().stx_size
}

/// A file that holds "abc", and is open for writing on the second mount. Also gives its path on the first.
fn written_elsewhere(cluster: &Cluster, name: &str) -> (PathBuf, File) {
    let [here, there] = on_both(cluster, name);
    let elsewhere = write_only(&there);
    set_mode(&there, 0o644);
    elsewhere.write_all_at(b"abc", 0).and_then(|()| elsewhere.sync_all()).unwrap();
    (here, elsewhere)
}

#[test]
fn as_root_a_nodes_first_rank_opens_a_shared_file_to_write_it_without_measuring_it() {
    let cluster = launch(&["--ignore-syncfs"]);
    // The mount measures if it does not catch its caller asleep.
    let is_unmeasured = |round: u32| {
        let (here, _elsewhere) = written_elsewhere(&cluster, &format!("checkpoint.{round}"));
        let mut first = write_only(&here);
        let kept = kept_size(&first);
        assert_eq!((first.seek(SeekFrom::End(0)).unwrap(), first.metadata().unwrap().len()), (3, 3));
        kept == 0
    };
    assert!((0..100).any(is_unmeasured));
}

#[test]
fn as_root_a_reader_leaves_the_kernel_with_the_true_size_beside_opens_that_do_not_measure() {
    let cluster = opened_to_users(launch(&["--ignore-syncfs"]));
    for round in 0..50 {
        let (here, _elsewhere) = written_elsewhere(&cluster, &format!("file.{round}"));
        let is_done = AtomicBool::new(false);
        // These opens are refused, so the file never has a writer on this node, and only replies can give the kernel its size.
        let keep_trying = || {
            while !is_done.load(Relaxed) {
                assert_eq!(errno(File::options().write(true).open(&here)), Some(libc::EACCES));
            }
        };
        let kept = thread::scope(|scope| {
            (0..2).for_each(|_| drop(scope.spawn(|| as_user_in(USER, &[], keep_trying))));
            thread::sleep(Duration::from_millis(round % 10));
            let kept = File::open(&here).map(|reader| kept_size(&reader));
            is_done.store(true, Relaxed);
            kept.unwrap()
        });
        assert!(kept >= 3, "round {round}");
    }
}

#[test]
fn as_root_a_late_rank_opens_a_shared_file_to_write_it_without_measuring_it() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "checkpoint");
    let [elsewhere, _neighbour] = [&there, &here].map(|path| write_only(path));
    // A lookup measures the file while the directory has no lease, as just after its change.
    let is_unmeasured = |size: u64| {
        elsewhere.write_all_at(b"x", size - 1).unwrap();
        let late = write_only(&here);
        let kept = kept_size(&late);
        assert_eq!(late.metadata().unwrap().len(), size);
        kept < size
    };
    assert!((1..100).any(is_unmeasured));
}

#[tokio::test]
async fn as_root_ranks_that_open_one_file_for_writing_commit_one_open() {
    let cluster = launch_for_job(&[]);
    let [here, there] = on_both(&cluster, "job/checkpoint");
    let _elsewhere = as_user_in(USER, &[], || open(&there));
    let opens = || all_at_once(&cluster, libc::SYS_openat, |_| open(&here));
    let (counts, _files) = requests_in(&cluster, opens).await;
    assert_eq!(counts.of(&["Open", "Create"]), 1);
}

#[test]
fn as_root_an_open_of_a_file_that_is_open_here_sees_each_change_that_another_mount_has_made() {
    for flags in [&["--trust-clocks"][..], &[]] {
        let cluster = launch_for_job(flags);
        let ([here, there], [_, other]) = (on_both(&cluster, "job/file"), on_both(&cluster, "job/other"));
        let reopen = || as_user_in(USER, &[], || File::options().write(true).open(&here));
        for round in 0..20 {
            let _open = [&there, &here].map(|path| as_user_in(USER, &[], || open(path)));
            for (mode, refusal) in [(0o400, Some(libc::EACCES)), (0o600, None)] {
                set_mode(&there, mode);
                assert_eq!(errno(reopen()), refusal);
            }
            // Only the owner may change the mode, and the kernel judges that by what the lookup has told it.
            for (owner, refusal) in [(USER + 1, Some(libc::EPERM)), (USER, None)] {
                std::os::unix::fs::chown(&there, Some(owner), None).unwrap();
                let chmod = || fs::set_permissions(&here, PermissionsExt::from_mode(0o600));
                assert_eq!(errno(as_user_in(USER, &[], chmod)), refusal);
            }
            if round % 2 == 0 {
                let successor = as_user_in(USER, &[], || open(&other)).metadata().unwrap().ino();
                fs::rename(&other, &there).unwrap();
                assert_eq!(reopen().unwrap().metadata().unwrap().ino(), successor);
            } else {
                fs::remove_file(&there).unwrap();
                assert_eq!(errno(reopen()), Some(libc::ENOENT));
            }
        }
    }
}

#[tokio::test]
async fn as_root_a_create_in_a_directory_that_another_node_changes_does_not_look_the_directory_up_twice() {
    let cluster = launch_for_job(&[]);
    let [here, there] = on_both(&cluster, "job");
    let directory = File::open(&here).unwrap();
    let create = |round: usize| {
        File::create(there.join(format!("theirs.{round}"))).unwrap();
        let flags = rustix::fs::OFlags::CREATE | rustix::fs::OFlags::WRONLY;
        rustix::fs::openat(&directory, format!("ours.{round}"), flags, rustix::fs::Mode::RWXU).unwrap();
    };
    // The first fills the cache of the root, which has the directory's name.
    create(0);
    let (counts, ()) = requests_in(&cluster, || (1..=RANKS).for_each(create)).await;
    assert_eq!(counts.of(&["Create"]), 2 * RANKS as u64);
    assert!(counts.of(&["Find"]) <= 2, "{counts:?}");
}

#[tokio::test]
async fn as_root_ranks_that_wait_for_the_inodes_lock_share_an_ftruncate() {
    let cluster = launch_for_job(&[]);
    let [here, there] = on_both(&cluster, "job/checkpoint");
    let [elsewhere, file] = [&there, &here].map(|path| as_user_in(USER, &[], || open(path)));
    for size in [1 << 30, 1 << 30, 5] {
        elsewhere.write_all_at(b"beyond", 1 << 30).unwrap();
        let truncates = || all_at_once(&cluster, libc::SYS_ftruncate, |_| file.set_len(size).unwrap());
        let (counts, _) = requests_in(&cluster, truncates).await;
        // A rank shares nothing that began before the mount had heard from it.
        assert!((1..RANKS as u64).contains(&counts.of(&["AwaitCut"])), "{counts:?}");
        assert!(counts.of(&["Describe"]) < RANKS as u64, "{counts:?}");
        assert_eq!([&elsewhere, &file].map(|file| file.metadata().unwrap().len()), [size; 2]);
    }
    // Calls that follow one another share nothing.
    elsewhere.write_all_at(b"beyond", 100).unwrap();
    as_user_in(USER, &[], || file.set_len(5)).unwrap();
    assert_eq!(elsewhere.metadata().unwrap().len(), 5);
}

#[test]
fn as_root_ranks_that_write_as_soon_as_they_have_truncated_lose_no_byte() {
    const SLAB: usize = 70_001;
    let cluster = launch_for_job(&[]);
    let slab = |rank: usize| vec![rank as u8 + 1; SLAB];
    // Several rounds, because it is the scheduler that lets a write overtake the truncates that wait.
    for round in 0..5 {
        let [here, there] = on_both(&cluster, &format!("job/checkpoint.{round}"));
        let _elsewhere = as_user_in(USER, &[], || open(&there));
        let files = Vec::from_iter((0..RANKS).map(|_| as_user_in(USER, &[], || open(&here))));
        let work = |rank: usize| {
            files[rank].set_len((RANKS * SLAB) as u64).unwrap();
            files[rank].write_all_at(&slab(rank), (rank * SLAB) as u64).unwrap();
        };
        all_at_once(&cluster, libc::SYS_ftruncate, work);
        assert!(fs::read(there).unwrap() == (0..RANKS).flat_map(slab).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn a_lone_writer_that_lengthens_its_file_before_each_block_makes_no_cut() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let file = open(&here);
    let grow = |block: u8| {
        file.set_len(u64::from(block) * 10 + 10).unwrap();
        file.write_all_at(&[block; 5], u64::from(block) * 10).unwrap();
    };
    let (counts, ()) = requests_in(&cluster, || (0..20).for_each(grow)).await;
    assert_eq!(counts.of(&["RaiseBar"]), 0);
    let blocks = (0..20).flat_map(|block| [[block; 5], [0; 5]].concat());
    assert_eq!(fs::read(there).unwrap(), Vec::from_iter(blocks));
}
