//! One user takes all that they can of something that a mount's users share, and another user goes on.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;

use harness::{Cluster, Node, wait_until};

use super::syscalls::{as_user, lock, this_thread, wait_until_in};
use super::{errno, launch_for_users, open};

const HOARDER: u32 = 61_001;
const VICTIM: u32 = 61_002;

fn shared_directory(cluster: &Cluster) -> PathBuf {
    let directory = cluster.mount_points()[0].join("shared");
    fs::create_dir(&directory).unwrap();
    fs::set_permissions(&directory, PermissionsExt::from_mode(0o1777)).unwrap();
    directory
}

#[test]
fn a_user_who_takes_every_lock_they_can_leaves_others_their_locks_and_appends() {
    let cluster = launch_for_users();
    let directory = shared_directory(&cluster);
    let common = directory.join("common");
    fs::write(&common, "").unwrap();
    fs::set_permissions(&common, PermissionsExt::from_mode(0o666)).unwrap();
    let hoard = |path: PathBuf| {
        let file = as_user(HOARDER, || open(&path));
        let take = |nth: i64| errno(lock(&file, libc::F_SETLK, libc::F_RDLCK, 2 * nth..2 * nth + 1));
        assert_eq!((0..).find_map(take), Some(libc::ENOLCK));
        file
    };
    let others_go_on = |path: &Path| {
        let mut file = as_user(VICTIM, || File::options().create(true).append(true).open(path)).unwrap();
        file.try_lock().unwrap();
        file.write_all(b"a line\n").unwrap();
    };

    let _of_one_file = hoard(common.clone());
    others_go_on(&common);

    // On many files at once, because a lock costs more the more its file has.
    let _of_the_mount = thread::scope(|scope| {
        let paths = (0..64).map(|name| directory.join(name.to_string()));
        let threads = Vec::from_iter(paths.map(|path| scope.spawn(move || hoard(path))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let _to_the_last = hoard(directory.join("last"));
    others_go_on(&directory.join("own"));
    assert!(cluster.log(Node::Mount(0)).contains("user=61001"));
}

#[test]
fn parked_writes_are_bounded_by_user() {
    const LARGE: usize = 80;
    const SMALL: usize = 2100;
    let cluster = super::opened_to_users(super::launch(&["--synchronous"]));
    let directory = shared_directory(&cluster);
    let [hoarded, victims] =
        [HOARDER, VICTIM].map(|user| as_user(user, || open(&directory.join(user.to_string()))));
    let idle = open(&directory.join("idle"));
    // Writes that do not extend a file go to the mount in parallel.
    hoarded.set_len(1 << 30).unwrap();
    let parked = || {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", cluster.pid(Node::Mount(0)).unwrap())).unwrap();
        let targets = descriptors.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        targets.filter(|target| target.to_string_lossy().ends_with("(deleted)")).count()
    };
    let servers = || (0..cluster.plan().servers).map(Node::Store);
    servers().for_each(|server| cluster.pause(server).unwrap());

    let (refused, bytes) = (AtomicUsize::new(0), vec![7; 1 << 20]);
    let write = |nth: usize, length: usize| {
        let outcome = as_user(HOARDER, || hoarded.write_all_at(&bytes[..length], (nth * length) as u64));
        if outcome.is_err() {
            assert_eq!(errno(outcome), Some(libc::ENOBUFS));
            refused.fetch_add(1, Relaxed);
        }
    };
    let most_parked = thread::scope(|scope| {
        (0..LARGE).for_each(|nth| drop(scope.spawn(move || write(nth, 1 << 20))));
        let is_stuck = wait_until("a write to be parked", || Ok(parked() > 0));
        (0..SMALL).for_each(|nth| drop(scope.spawn(move || write(nth, 1))));
        let is_bounded = wait_until("a write to be refused", || Ok(refused.load(Relaxed) > 0));

        let (started, victim) = mpsc::channel();
        scope.spawn(move || {
            started.send(this_thread()).unwrap();
            as_user(VICTIM, || victims.write_all_at(b"kept", 0)).unwrap();
        });
        wait_until_in(libc::SYS_pwrite64, victim.recv().unwrap());
        // The kernel's queue is in order, so the mount has taken every write once it has answered this.
        idle.sync_all().unwrap();
        let most_parked = parked();
        servers().for_each(|server| cluster.resume(server));
        is_stuck.and(is_bounded).unwrap();
        most_parked
    });
    assert!(most_parked <= 2048, "{most_parked} writes were parked");
    assert_eq!(fs::read(directory.join(VICTIM.to_string())).unwrap(), b"kept");
    assert!(cluster.log(Node::Mount(0)).contains("user=61001"));
}

#[test]
fn a_user_with_many_writes_waiting_does_not_keep_another_users_calls_behind_them() {
    const WRITERS: usize = 400;
    let cluster = launch_for_users();
    let directory = shared_directory(&cluster);
    let victims = as_user(VICTIM, || open(&directory.join("victim")));
    let (block, written, stop) = (vec![7; 1 << 20], AtomicUsize::new(0), AtomicUsize::new(0));
    let all_open = std::sync::Barrier::new(WRITERS);
    let write = |nth: usize| {
        as_user(HOARDER, || {
            let file = open(&directory.join(nth.to_string()));
            all_open.wait();
            while stop.load(Relaxed) == 0 {
                file.write_all_at(&block, 0).unwrap();
                written.fetch_add(1, Relaxed);
            }
        });
    };
    let mut overtaken_by = thread::scope(|scope| {
        (0..WRITERS).for_each(|nth| drop(scope.spawn(move || write(nth))));
        let is_crowded = wait_until("every writer to be at work", || Ok(written.load(Relaxed) > WRITERS));
        let count_during_a_write = |_| {
            let before = written.load(Relaxed);
            as_user(VICTIM, || victims.write_all_at(b"slab", 0)).map(|()| written.load(Relaxed) - before)
        };
        let counts: std::io::Result<Vec<_>> = (0..9).map(count_during_a_write).collect();
        stop.store(1, Relaxed);
        is_crowded.unwrap();
        counts.unwrap()
    });
    // In the kernel's queue, a call would wait for all the writes that the hoarder's budget has no room for.
    overtaken_by.sort_unstable();
    assert!(overtaken_by[4] < WRITERS / 2, "{overtaken_by:?}");
}

#[test]
fn open_files_are_bounded_by_user() {
    const PROCESSES: usize = 16;
    let cluster = launch_for_users();
    let path = shared_directory(&cluster).join("file");
    fs::write(&path, "").unwrap();
    // A mapping keeps its file open, and counts against no limit on descriptors.
    let script = r#"$| = 1; open(my $own, "<", $ARGV[0]); $error = 0;
        for (1..8500) {
            open(my $file, "<", "/proc/self/fd/" . fileno($own)) or $error = $! + 0, last;
            syscall($ARGV[1], 0, 4096, 0, 2, fileno($file), 0) != -1 or die "mmap: $!";
        }
        print "$error\n"; <STDIN>"#;
    let hoard = |_| {
        let mut perl = Command::new("perl");
        perl.args(["-e", &script.replace("$ARGV[1]", &libc::SYS_mmap.to_string())]).arg(&path).uid(HOARDER);
        perl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut hoarders = Vec::from_iter((0..PROCESSES).map(hoard));
    let errors = Vec::from_iter(hoarders.iter_mut().map(|hoarder| {
        BufReader::new(hoarder.stdout.take().unwrap())
            .lines()
            .next()
            .unwrap()
            .unwrap()
            .parse::<i32>()
            .unwrap()
    }));
    assert!(errors.contains(&libc::ENFILE), "{errors:?}");
    as_user(VICTIM, || File::open(&path)).unwrap();

    for mut hoarder in hoarders {
        hoarder.stdin.take().unwrap().write_all(b"\n").unwrap();
        assert!(hoarder.wait().unwrap().success());
    }
    wait_until("closed files to count no more", || Ok(as_user(HOARDER, || File::open(&path)).is_ok()))
        .unwrap();
}
