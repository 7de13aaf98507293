//! What the kernel answers by itself once the mount's daemon has been paused or killed.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use harness::{Cluster, Node, wait_until};
use rustix::mount::UnmountFlags;
use rustix::process::{Pid, Signal, kill_process};

use super::mappings::{FAR, Mapper, with_old_bytes};
use super::trouble::{freeze, thaw};
use super::{errno, launch, on_both, open, syscalls};
use crate::fixture::Running;

/// Waits until the second mount has one that has left its session, and is not `former`.
pub(super) fn watchdog_after(cluster: &Cluster, former: Option<Pid>) -> Pid {
    let look = || {
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(Node::Mount(1))?)).ok()?;
        let children = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("children")).ok());
        let child = Pid::from_raw(String::from_iter(children).trim().parse().ok()?)?;
        (Some(child) != former && leads_a_session(child)).then_some(child)
    };
    let mut found = None;
    wait_until("a watchdog", || Ok(look().map(|child| found = Some(child)).is_some())).unwrap();
    found.unwrap()
}

/// Not by rustix's `getsid`, which panics on the session 0 that a process inherits from outside its pid namespace.
fn leads_a_session(process: Pid) -> bool {
    let id = process.as_raw_nonzero().to_string();
    let stat = fs::read_to_string(format!("/proc/{id}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").and_then(|(_, fields)| fields.split(' ').nth(3)) == Some(&id)
}

fn has_ended(process: Pid) -> bool {
    fs::read_link(format!("/proc/{}/exe", process.as_raw_nonzero())).is_err()
}

/// Pauses the second mount while it has a page mapped. One that is short of CPU may have let its watch lapse just before.
fn pause_with_page(cluster: &Cluster, mapper: &mut Mapper, path: &Path) {
    let try_once = || {
        cluster.resume(Node::Mount(1));
        assert_eq!(mapper.look(FAR), "old");
        cluster.pause(Node::Mount(1))?;
        Ok(mapper.has_pages_of(path))
    };
    wait_until("a pause with a page mapped", try_once).unwrap();
}

/// Another fault waits all the while, with the locks of pages that come before the one that must go.
fn assert_paused_mount_shows_no_old_page(cluster: &Cluster) {
    let [here, there] = on_both(cluster, "file");
    let writer = open(&here);
    writer.write_all_at(b"old", FAR).unwrap();
    let [mut waiter, mut mapper] = [0; 2].map(|_| Mapper::start(&there, libc::MAP_PRIVATE));
    assert_eq!([waiter.look(FAR), mapper.look(FAR)], ["old"; 2]);
    pause_with_page(cluster, &mut mapper, &there);
    waiter.ask(0);
    waiter.await_fault();
    writer.write_all_at(b"new", FAR).unwrap();
    let evicted = wait_until("the page to be evicted", || Ok(!mapper.has_pages_of(&there)));
    mapper.ask(FAR);
    cluster.resume(Node::Mount(1));
    evicted.unwrap();
    assert_eq!([mapper.answer(), waiter.answer()], ["new", "\0\0\0"]);
}

#[test]
fn a_paused_mount_loses_its_pages_even_behind_a_locked_one() {
    assert_paused_mount_shows_no_old_page(&launch(&[]));
}

/// The fault reaches the daemon before that has noticed its own lapse.
#[test]
fn a_page_that_the_watchdog_has_taken_is_waited_for_beyond_the_deadline() {
    let cluster = launch(&["--deadline", "10s"]);
    let [elsewhere, path] = on_both(&cluster, "file");
    open(&elsewhere).write_all_at(b"old", FAR).unwrap();
    let file = File::open(&path).unwrap();
    let mut mapper = Mapper::start(&path, libc::MAP_PRIVATE);
    pause_with_page(&cluster, &mut mapper, &path);
    freeze(&cluster);
    let evicted = wait_until("the page to be evicted", || Ok(!mapper.has_pages_of(&path)));
    mapper.ask(FAR);
    mapper.await_fault();
    cluster.resume(Node::Mount(1));
    let reads = [0; 3].map(|_| file.read_at(&mut [0], 0).is_ok());
    thaw(&cluster);
    evicted.unwrap();
    assert_eq!((reads, mapper.answer()), ([false; 3], "old".into()));
}

#[test]
fn a_watchdog_outlasts_signals_is_replaced_if_killed_and_ends_with_its_mount() {
    let cluster = launch(&[]);
    let first = watchdog_after(&cluster, None);
    [Signal::TERM, Signal::INT, Signal::HUP].into_iter().for_each(|it| kill_process(first, it).unwrap());
    with_old_bytes(&on_both(&cluster, "other")[1]);
    assert!(!has_ended(first));
    kill_process(first, Signal::KILL).unwrap();
    let second = watchdog_after(&cluster, Some(first));
    assert_paused_mount_shows_no_old_page(&cluster);
    cluster.detach(1).unwrap();
    wait_until("the watchdog to end", || Ok(has_ended(second))).unwrap();
}

#[test]
fn a_watchdog_is_not_woken_by_the_mounts_requests() {
    let cluster = launch(&[]);
    let (file, watchdog) = (open(&on_both(&cluster, "file")[1]), watchdog_after(&cluster, None));
    let sleeps = || {
        let status = fs::read_to_string(format!("/proc/{}/status", watchdog.as_raw_pid())).unwrap();
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u128>().unwrap()
    };
    let (began, before) = (std::time::Instant::now(), sleeps());
    (0..500).for_each(|nth| file.write_all_at(b"a", nth).unwrap());
    // It looks at the ledger ten times a second in any case.
    let (woken, by_the_clock) = (sleeps() - before, began.elapsed().as_millis() / 100);
    assert!(woken < 2 * by_the_clock + 100, "it was woken {woken} times in {:?}", began.elapsed());
}

#[test]
fn an_append_to_a_killed_mount_fails_as_any_other_call_does() {
    let cluster = launch(&[]);
    let mut log = File::options().create(true).append(true).open(&on_both(&cluster, "log")[1]).unwrap();
    log.write_all(b"a").unwrap();
    let watchdog = watchdog_after(&cluster, None);
    kill_process(daemon_of(&cluster), Signal::KILL).unwrap();
    wait_until("the watchdog to end", || Ok(has_ended(watchdog))).unwrap();
    // The second is for a call that is under way as the connection ends.
    let error = errno(log.write(b"b"));
    assert!(matches!(error, Some(libc::ENOTCONN | libc::ECONNABORTED)), "{error:?}");
}

#[test]
fn a_killed_mount_gives_no_old_page_and_no_false_end() {
    let cluster = launch(&[]);
    let ([here, there], [empty, other]) = (on_both(&cluster, "file"), on_both(&cluster, "empty"));
    let (writer, grower) = (with_old_bytes(&here), open(&empty));
    let ([reader, grown], target) = ([&there, &other].map(|it| File::open(it).unwrap()), open(&other));
    let (mut mapper, watchdog) = (Mapper::start(&there, libc::MAP_PRIVATE), watchdog_after(&cluster, None));
    assert_eq!(mapper.look(0), "old");
    cluster.kill(Node::Mount(1)).unwrap();
    wait_until("the watchdog to end", || Ok(has_ended(watchdog))).unwrap();
    [writer, grower].iter().for_each(|file| file.write_all_at(b"new", 0).unwrap());
    assert!(mapper.dies_at(0));
    for file in [&reader, &grown] {
        assert!(syscalls::read_by_sendfile(file).is_err() && syscalls::read_asynchronously(file, 0).is_err());
        assert!(rustix::fs::copy_file_range(file, Some(&mut 0), &target, Some(&mut 10), 3).is_err());
    }
}

/// The kernel lets every held read go on once nobody has the gate open.
#[test]
fn as_root_reads_that_wait_at_the_gate_fail_when_the_mount_is_killed() {
    let cluster = launch(&[]);
    let ([here, there], [_, copy]) = (on_both(&cluster, "file"), on_both(&cluster, "copy"));
    let (writer, reader, target) = (open(&here), File::open(there).unwrap(), open(&copy));
    writer.write_all_at(b"new", 0).unwrap();
    let has_failed = |call| match call {
        libc::SYS_io_submit => syscalls::read_asynchronously(&reader, 0).is_err(),
        _ => rustix::fs::copy_file_range(&reader, Some(&mut 0), &target, Some(&mut 0), 3).is_err(),
    };
    let outcomes = thread::scope(|scope| {
        let start = |call| {
            let (introduce, introduced) = mpsc::channel();
            let caller = scope.spawn(move || (introduce.send(syscalls::this_thread()), has_failed(call)).1);
            syscalls::wait_until_in_or_at_gate(call, introduced.recv().unwrap());
            caller
        };
        // The daemon takes the first two, and waits for the servers. The others stay in the queue.
        let calls = [libc::SYS_io_submit, libc::SYS_copy_file_range];
        freeze(&cluster);
        let taken = calls.map(start);
        let is_measuring = || Ok(open_events(&cluster) >= taken.len());
        let were_taken = wait_until("the daemon to take the reads", is_measuring);
        cluster.pause(Node::Mount(1)).unwrap();
        let queued = calls.map(start);
        cluster.kill(Node::Mount(1)).unwrap();
        were_taken.unwrap();
        [taken, queued].map(|callers| callers.map(|caller| caller.join().unwrap()))
    });
    assert_eq!(outcomes, [[true; 2]; 2]);
}

/// The gate's threads keep `/dev/null` open once, and once more for each read that they have passed on.
fn open_events(cluster: &Cluster) -> usize {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(Node::Mount(1)).unwrap())).unwrap();
    let is_listener =
        |thread: &PathBuf| fs::read(thread.join("comm")).is_ok_and(|name| name == b"fanotify\n");
    let listener = threads.map(|thread| thread.unwrap().path()).find(is_listener);
    let table =
        listener.and_then(|thread| fs::read_dir(thread.join("fd")).ok()).into_iter().flatten().flatten();
    let is_beyond_streams = |entry: &fs::DirEntry| !["0", "1", "2"].iter().any(|&it| entry.file_name() == it);
    let targets = table.filter(is_beyond_streams).filter_map(|entry| fs::read_link(entry.path()).ok());
    targets.filter(|target| target == Path::new("/dev/null")).count().saturating_sub(1)
}

/// The watchdog's threads are waiting for those pages, and hold the connection open.
#[test]
fn a_fault_that_waits_for_a_paused_mount_ends_when_that_is_killed() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    open(&here).write_all_at(b"old", FAR).unwrap();
    let [mut waiter, mut mapper] = [0; 2].map(|_| Mapper::start(&there, libc::MAP_PRIVATE));
    assert_eq!([waiter.look(FAR), mapper.look(FAR)], ["old"; 2]);
    let watchdog = watchdog_after(&cluster, None);
    pause_with_page(&cluster, &mut mapper, &there);
    waiter.ask(0);
    waiter.await_fault();
    let evicted = wait_until("the page to be evicted", || Ok(!mapper.has_pages_of(&there)));
    cluster.kill(Node::Mount(1)).unwrap();
    evicted.unwrap();
    assert!(waiter.dies());
    wait_until("the watchdog to end", || Ok(has_ended(watchdog))).unwrap();
}

/// Whether any thread of a process waits for a page, where no signal reaches it.
fn waits_for_a_page(process: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", process.as_raw_nonzero())).into_iter().flatten();
    threads
        .flatten()
        .any(|it| fs::read_to_string(it.path().join("wchan")).is_ok_and(|at| at.contains("folio")))
}

fn daemon_of(cluster: &Cluster) -> Pid {
    Pid::from_raw(cluster.pid(Node::Mount(1)).unwrap() as i32).unwrap()
}

/// Kills the second mount and its watchdog while a raise of the kernel's size waits for a page, whose fault waits for the
/// mount. Returns the daemon, and the process that has made the fault.
fn kill_both_during_a_raise(cluster: &Cluster) -> (Pid, Mapper) {
    let both = [daemon_of(cluster), watchdog_after(cluster, None)];
    let signal = |signal| both.into_iter().for_each(|process| kill_process(process, signal).unwrap());
    let try_once = |round: u32| {
        let [here, there] = on_both(cluster, &round.to_string());
        let (writer, mut storer) = (with_old_bytes(&here), Mapper::storing(&there));
        assert_eq!(storer.look(0), "synced");
        // The mount takes this for the start of a truncate, and holds faults back for a while.
        rustix::fs::removexattr(&there, "security.capability").unwrap_err();
        storer.ask(0);
        thread::sleep(Duration::from_millis(300));
        writer.write_all_at(b"new", 3).unwrap();
        signal(Signal::STOP);
        thread::sleep(Duration::from_millis(300));
        let is_staged = waits_for_a_page(both[0]);
        signal(if is_staged { Signal::KILL } else { Signal::CONT });
        is_staged.then_some(storer)
    };
    (both[0], (0..20).find_map(try_once).unwrap())
}

/// Frees whatever waits for the second mount.
fn abort_connection(cluster: &Cluster) {
    let _is_busy = rustix::mount::unmount(&cluster.mount_points()[1], UnmountFlags::FORCE);
}

#[test]
fn as_root_a_mount_that_waits_for_a_page_exits_when_it_is_killed_with_its_watchdog_and_its_programs() {
    let cluster = launch(&[]);
    let (daemon, mut storer) = kill_both_during_a_raise(&cluster);
    storer.kill();
    let exited = wait_until("the mount to exit", || Ok(!waits_for_a_page(daemon)));
    abort_connection(&cluster);
    exited.unwrap();
}

#[test]
#[should_panic(expected = "KE13: a killed mount waits for a page that is being asked for again")]
fn known_bug_ke13_as_root_a_mount_that_waits_for_a_page_exits_when_it_is_killed_with_its_watchdog() {
    for cluster in (0..10).map(|_| launch(&[])) {
        let (daemon, _storer) = kill_both_during_a_raise(&cluster);
        thread::sleep(Duration::from_secs(2));
        let is_stuck = waits_for_a_page(daemon);
        abort_connection(&cluster);
        assert!(!is_stuck, "KE13: a killed mount waits for a page that is being asked for again");
    }
}

#[test]
fn a_dirty_page_of_a_mount_that_is_cut_off_keeps_no_other_page() {
    let cluster = launch(&["--shared-maps"]);
    let [path, _] = on_both(&cluster, "file");
    let script = "
import mmap, os, sys, time
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
while True: pages[0] = ord('x'); time.sleep(0.001)";
    open(&path).write_all_at(b"old", FAR).unwrap();
    let _storer =
        Running::start(Command::new("python3").args(["-c", script]).arg(&path).stdin(Stdio::null()));
    let [mut witness, mut mapper] = [0; 2].map(|_| Mapper::start(&path, libc::MAP_SHARED));
    assert_eq!(mapper.look(FAR), "old");
    wait_until("a store", || Ok(witness.look(0).starts_with('x'))).unwrap();
    assert_eq!(mapper.look(FAR), "old");
    freeze(&cluster);
    let evicted = wait_until("the clean page to be evicted", || Ok(!mapper.has_pages_of(&path)));
    thaw(&cluster);
    evicted.unwrap();
}

#[test]
fn a_page_that_another_mount_has_cut_off_gives_sigbus() {
    let cluster = launch(&[]);
    for (name, touched, size) in
        [("mapped", FAR, 3), ("unread", 0, 3), ("beside", 0, 4096), ("emptied", FAR, 0)]
    {
        let [here, there] = on_both(&cluster, name);
        let (writer, mut mapper) = (with_old_bytes(&here), Mapper::start(&there, libc::MAP_PRIVATE));
        writer.write_all_at(b"old", FAR).unwrap();
        File::open(&there).unwrap().metadata().unwrap();
        assert_eq!(mapper.look(touched), "old");
        writer.set_len(size).unwrap();
        assert!(mapper.dies_at(if name == "beside" { 4096 } else { FAR }), "{name}");
    }
}
