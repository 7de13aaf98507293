//! Mappings of files that change. Each is another process's, because a fault that waits can hold up a whole process.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use harness::{Cluster, Node, Plan, wait_until};
use protocol::watch::SERVER_TERM;
use protocol::watch::WATCHER_TERM;
use rustix::fs::{Access, AtFlags, StatxFlags};
use rustix::process::{Pid, Signal, kill_process};

use super::odd_mounts::OddMount;
use super::stalls::is_in_own_stat;
use super::trouble::{freeze, servers, thaw};
use super::{HEALTHY, launch, on_both, open, syscalls};

/// Far enough for the kernel not to read it in together with the first page.
pub(super) const FAR: u64 = 1 << 20;

/// A process that has mapped a file, and prints three bytes of it for each offset that it is given.
pub(super) struct Mapper {
    process: Child,
    /// When it was last asked.
    asked: Instant,
}

impl Mapper {
    pub(super) fn start(path: &Path, flags: i32) -> Self {
        let script = "
import ctypes, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
mmap = ctypes.CDLL(None).mmap
mmap.restype, mmap.argtypes = ctypes.c_void_p, [ctypes.c_long] * 6
file = os.open(sys.argv[1], os.O_RDONLY)
# Otherwise the first fault would lower a far size, and the kernel would then drop that page once, unasked.
os.lseek(file, 0, os.SEEK_END)
start = mmap(0, 2 << 20, 1, int(sys.argv[2]), file, 0)
for offset in sys.stdin: print(ctypes.string_at(start + int(offset), 3).decode(), flush=True)";
        Self::spawn(Command::new("python3").args(["-c", script]).arg(path).arg(flags.to_string()))
    }

    /// One that has mapped a page for writing. It stores an `s` at each offset, and answers whether `msync` has succeeded.
    pub(super) fn storing(path: &Path) -> Self {
        Self::spawn(Self::storer().arg(path))
    }

    /// The same through an open file, which it gets in place of its standard error.
    pub(super) fn storing_through(file: File) -> Self {
        Self::spawn(Self::storer().stderr(file))
    }

    fn storer() -> Command {
        let script = "
import ctypes, os, sys
from mapped_stores import libc
# Each is a job of its own.
os.setsid()
start = libc.mmap(0, 4096, 3, 1, os.open(sys.argv[1], os.O_RDWR) if sys.argv[1:] else 2, 0)
for offset in sys.stdin:
    ctypes.memset(start + int(offset), ord('s'), 1)
    print('failed' if libc.msync(start, 4096, 4) else 'synced', flush=True)";
        let mut python = super::mapped_stores::python();
        python.args(["-c", script]);
        python
    }

    /// One that stores to a whole file at each request, and never syncs.
    pub(super) fn dirtying(path: &Path) -> Self {
        let script = "
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
for _ in sys.stdin:
    pages[:] = b's' * len(pages)
    print('stored', flush=True)";
        Self::spawn(Command::new("python3").args(["-c", script]).arg(path))
    }

    pub(super) fn await_mapping_of(&self, path: &Path) {
        let maps = || fs::read_to_string(format!("/proc/{}/maps", self.process.id())).unwrap();
        wait_until("a mapping", || Ok(maps().contains(path.to_str().unwrap()))).unwrap();
    }

    fn spawn(python: &mut Command) -> Self {
        Self {
            process: python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(),
            asked: Instant::now(),
        }
    }

    pub(super) fn ask(&mut self, offset: u64) {
        self.asked = Instant::now();
        writeln!(self.process.stdin.as_mut().unwrap(), "{offset}").unwrap();
    }

    pub(super) fn answer(&mut self) -> String {
        let line = BufReader::new(self.process.stdout.as_mut().unwrap()).lines().next();
        line.expect("the mapper must not have had a SIGBUS").unwrap()
    }

    pub(super) fn look(&mut self, offset: u64) -> String {
        self.ask(offset);
        self.answer()
    }

    /// For the first look after a change.
    fn expect(&mut self, offset: u64, bytes: &str) {
        assert_current(self.asked, || self.look(offset) == bytes);
    }

    pub(super) fn kill(&mut self) {
        self.process.kill().unwrap();
    }

    /// Whether it dies of `SIGBUS` at this offset.
    pub(super) fn dies_at(mut self, offset: u64) -> bool {
        self.ask(offset);
        self.dies()
    }

    /// Whether it dies of `SIGBUS` at what it has been asked.
    pub(super) fn dies(mut self) -> bool {
        drop(self.process.stdin.take());
        self.process.wait().unwrap().signal() == Some(libc::SIGBUS)
    }

    /// Returns once the page that it was asked for is on its way, and so locked.
    pub(super) fn await_fault(&self) {
        let (process, is_in_no_call) = (self.process.id(), |call: String| call.starts_with("-1 "));
        wait_until("a fault", || {
            Ok(is_in_no_call(fs::read_to_string(format!("/proc/{process}/syscall")).unwrap()))
        })
        .unwrap();
    }

    /// Whether any page of the file is mapped.
    pub(super) fn has_pages_of(&self, path: &Path) -> bool {
        let maps = fs::read_to_string(format!("/proc/{}/smaps", self.process.id())).unwrap();
        let mut lines = maps.lines().skip_while(|line| !line.ends_with(path.to_str().unwrap()));
        !lines.find(|line| line.starts_with("Rss:")).unwrap().ends_with(" 0 kB")
    }
}

impl Drop for Mapper {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Checks a page that was read in at `read_in` or later. A mount that gets no CPU for longer than a watch's margin counts as
/// paused, and need only catch up.
#[track_caller]
fn assert_current(read_in: Instant, mut is_current: impl FnMut() -> bool) {
    if !is_current() {
        assert!(
            read_in.elapsed() >= SERVER_TERM - WATCHER_TERM,
            "a mapping missed a change that had returned"
        );
        wait_until("the mapping to catch up", || Ok(is_current())).unwrap();
    }
}

pub(super) fn with_old_bytes(path: &Path) -> File {
    let file = open(path);
    file.write_all_at(b"old", 0).unwrap();
    file
}

fn assert_follows(writer: &File, mapper: &mut Mapper) {
    assert_eq!(mapper.look(0), "old");
    for bytes in (100..120).map(|number| number.to_string()) {
        writer.write_all_at(bytes.as_bytes(), 0).unwrap();
        mapper.expect(0, &bytes);
    }
}

#[test]
fn a_mapping_sees_another_mounts_overwrite_append_and_truncate() {
    let [here, there] = on_both(&HEALTHY, "mapped-and-changed");
    let (writer, mut mapper) = (with_old_bytes(&here), Mapper::start(&there, libc::MAP_PRIVATE));
    assert_follows(&writer, &mut mapper);
    File::options().append(true).open(&here).unwrap().write_all(b"new").unwrap();
    mapper.expect(3, "new");
    writer.set_len(4).unwrap();
    mapper.expect(3, "n\0\0");
}

#[test]
fn a_mapping_sees_a_write_through_another_kernel_inode_of_its_own_mount() {
    let [path, _] = on_both(&HEALTHY, "mapped-beside-lanes");
    let (_first, mut mapper) = (with_old_bytes(&path), Mapper::start(&path, libc::MAP_PRIVATE));
    assert_eq!(mapper.look(0), "old");
    let second = thread::scope(|scope| scope.spawn(|| open(&path)).join().unwrap());
    assert_follows(&second, &mut mapper);
}

#[test]
fn a_shared_mapping_sees_another_mounts_writes_and_what_its_mappings_have_synced() {
    let cluster = launch(&["--no-read-gate"]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, mut mapper) = (with_old_bytes(&here), Mapper::start(&there, libc::MAP_SHARED));
    assert_follows(&writer, &mut mapper);
    syscalls::with_map(&writer, 3, libc::MAP_SHARED, |mapped| mapped.copy_from_slice(b"new")).unwrap();
    writer.sync_all().unwrap();
    mapper.expect(0, "new");
}

#[test]
fn dirty_pages_of_a_shared_mapping_do_not_undo_their_own_mounts_truncate() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let file = with_old_bytes(&here);
    let store_and_truncate = |mapped: &mut [u8]| {
        mapped.copy_from_slice(b"new");
        File::create(&here).unwrap();
    };
    syscalls::with_map(&file, 3, libc::MAP_SHARED, store_and_truncate).unwrap();
    file.sync_all().unwrap();
    assert_eq!(fs::read(there).unwrap(), b"");
}

#[test]
fn a_dirty_page_undoes_no_byte_that_another_mount_has_written_beside_its_stores() {
    // The second has too many runs to write one by one, if it had the file to itself.
    for stride in [3000, 50] {
        let [here, there] = on_both(&HEALTHY, &format!("stored-beside-{stride}")).map(|path| open(&path));
        let mut expected = vec![b'.'; 8000];
        here.write_all_at(&expected, 0).unwrap();
        let store = |bytes: &mut [u8]| bytes.iter_mut().step_by(stride).for_each(|byte| *byte = b's');
        let store_and_write = |mapped: &mut [u8]| {
            store(mapped);
            there.write_all_at(b"written", 10).unwrap();
        };
        syscalls::with_map(&here, 8000, libc::MAP_SHARED, store_and_write).unwrap();
        here.sync_all().unwrap();
        store(&mut expected);
        expected[10..17].copy_from_slice(b"written");
        assert!(std::io::read_to_string(there).unwrap().as_bytes() == expected);
    }
}

/// The other mount has come and gone by the time that the page is written back, so its stores are merged into one write.
#[test]
fn a_dirty_page_of_a_paused_mount_undoes_no_write_that_stopped_waiting_for_it() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [b'.'; 4096]).unwrap();
    let script = "
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
pages[::8] = b's' * 512
print(flush=True); sys.stdin.read(); pages.flush()";
    let mut python = Command::new("python3");
    python.args(["-c", script]).arg(&there).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut storer = Mapper { process: python.spawn().unwrap(), asked: Instant::now() };
    storer.answer();
    // An open during the pause would wait for the mount to lapse, and fence it.
    let writer = open(&here);
    cluster.pause(Node::Mount(1)).unwrap();
    writer.write_all_at(b"written", 1).unwrap();
    drop(writer);
    thread::sleep(Duration::from_secs(1));
    cluster.resume(Node::Mount(1));
    assert!(!storer.dies());
    assert_eq!(fs::read_to_string(here).unwrap(), format!("swritten{}", "s.......".repeat(511)));
}

#[test]
fn sqlite_keeps_a_write_ahead_log_and_an_array_is_filled_through_a_mapping() {
    let [here, there] = super::directories("mapping-programs");
    let write = "
import array, mmap, os, sqlite3
first, second = (sqlite3.connect('db', isolation_level=None) for _ in range(2))
assert first.execute('pragma journal_mode=wal').fetchone() == ('wal',)
first.execute('create table t(a)')
for row in range(20): (first, second)[row % 2].execute('insert into t values(?)', [row])
file = os.open('array', os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 8_000_008)
with mmap.mmap(file, 0) as pages: pages[:] = array.array('q', range(1_000_001)).tobytes(); pages.flush()";
    let read = "
import mmap, os, sqlite3
pages = mmap.mmap(os.open('array', os.O_RDONLY), 0, access=mmap.ACCESS_READ)
print(sum(memoryview(pages).cast('q')), *sqlite3.connect('db').execute('select sum(a) from t').fetchone())";
    super::succeed(Command::new("python3").args(["-c", write]).current_dir(here));
    assert_eq!(
        super::succeed(Command::new("python3").args(["-c", read]).current_dir(there)),
        "500000500000 190\n"
    );
}

#[test]
fn without_the_gate_a_mapping_keeps_no_page_that_a_splice_has_read_in() {
    let cluster = launch(&["--no-read-gate"]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader) = (with_old_bytes(&here), File::open(there).unwrap());
    let look = |mapped: &mut [u8]| {
        let read_in = Instant::now();
        assert_eq!(syscalls::read_by_sendfile(&reader).unwrap(), b"old");
        writer.write_all_at(b"new", 0).unwrap();
        assert_current(read_in, || std::hint::black_box(&mut *mapped) == b"new");
    };
    syscalls::with_map(&reader, 3, libc::MAP_PRIVATE, look).unwrap();
}

/// One fault waits all the while, with the lock of a page that comes before the one that must go.
#[test]
fn a_mount_that_hears_no_server_evicts_its_pages_and_their_programs_outwait_the_deadline() {
    let cluster = launch(&["--deadline", "10s"]);
    let [path, _] = on_both(&cluster, "file");
    let file = with_old_bytes(&path);
    file.write_all_at(b"far", FAR).unwrap();
    let [mut waiter, mut mapper] = [0; 2].map(|_| Mapper::start(&path, libc::MAP_PRIVATE));
    assert_eq!([waiter.look(FAR), mapper.look(FAR), mapper.look(FAR)], ["far"; 3]);
    freeze(&cluster);
    waiter.ask(0);
    let evicted = wait_until("the page to be evicted", || Ok(!mapper.has_pages_of(&path)));
    mapper.ask(FAR);
    let reads = [0; 2].map(|_| file.read_at(&mut [0], 0).is_ok());
    thaw(&cluster);
    evicted.unwrap();
    assert_eq!((reads, mapper.answer()), ([false; 2], "far".into()));
}

/// Holds a call up at the servers until the mount has evicted the mapper's pages.
fn across_an_eviction<T: Send>(
    cluster: &Cluster,
    (mapper, path): (&Mapper, &Path),
    call: impl FnOnce() -> T + Send,
) -> T {
    freeze(cluster);
    thread::scope(|scope| {
        let call = scope.spawn(call);
        let evicted = wait_until("the page to be evicted", || Ok(!mapper.has_pages_of(path)));
        thaw(cluster);
        evicted.unwrap();
        call.join().unwrap()
    })
}

#[test]
fn a_mapping_reaches_as_far_as_a_stat_has_said_though_an_eviction_came_between() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader) = (with_old_bytes(&here), File::open(&there).unwrap());
    writer.write_all_at(b"mid", FAR / 2).unwrap();
    let mut mapper = Mapper::start(&there, libc::MAP_PRIVATE);
    assert_eq!(mapper.look(0), "old");
    writer.write_all_at(b"far", FAR).unwrap();
    let size = across_an_eviction(&cluster, (&mapper, &there), || reader.metadata().unwrap().len());
    assert_eq!((size, mapper.look(FAR)), (FAR + 3, "far".into()));
}

/// A stall of the servers ends a mount's watch on a file's end. The mount then gives the kernel a far size, until it has caught up.
#[derive(Clone, Copy, Debug)]
enum Stall {
    /// There has been none, or the kernel has had a near size since it ended.
    Over,
    UnderWay,
    ThawedAt(Instant),
}

/// The kernel's size of a file. Only after a stall may that be the far size for a while, and then it is read again.
fn kept_size_after(stall: &Mutex<Stall>, file: &File) -> u64 {
    const FAR_SIZE: u64 = 3 << 61;
    const CATCHING_UP_MAX: Duration = Duration::from_secs(5);
    loop {
        let mut stall = stall.lock().unwrap();
        match (*stall, kept_size(file)) {
            (Stall::UnderWay, FAR_SIZE) => {}
            (Stall::ThawedAt(thawed), FAR_SIZE) if thawed.elapsed() < CATCHING_UP_MAX => {}
            (Stall::UnderWay, size) => return size,
            (_, size) => {
                *stall = Stall::Over;
                return size;
            }
        }
        drop(stall);
        thread::sleep(Duration::from_millis(1));
    }
}

/// The mount cannot see the mapper, so it keeps the kernel's size true. That takes a `stat` of its own when the file shrinks.
#[test]
fn as_root_the_kernel_keeps_the_size_of_a_mapped_file_though_the_servers_stall_at_the_mounts_own_stat() {
    let (cluster, done) = (launch(&["--deadline", "1h"]), AtomicBool::new(false));
    let blind =
        OddMount::start(&cluster, r#"exec unshare --pid --fork --kill-child "$2" mount --deadline 1h "$1""#);
    let (here, there, daemon) =
        (blind.join("file"), cluster.mount_points()[1].join("file"), blind.blind_daemon());
    let signal = |signal| kill_process(Pid::from_raw(daemon as i32).unwrap(), signal).unwrap();
    let (writer, reader) = (with_old_bytes(&there), File::open(&here).unwrap());
    writer.set_len(FAR).unwrap();
    let mut mapper = Mapper::start(&here, libc::MAP_PRIVATE);
    let last_stall = Mutex::new(Stall::Over);
    let sizes = || (reader.metadata().unwrap().len(), kept_size_after(&last_stall, &reader));
    thread::scope(|scope| {
        let stats = scope.spawn(|| {
            for size in (FAR + 1..).take_while(|_| !done.load(Relaxed)) {
                assert_eq!(mapper.look(0), "old");
                writer.write_all_at(b"x", size).unwrap();
                assert_eq!(sizes(), (size + 1, size + 1));
                writer.set_len(size).unwrap();
                assert_eq!(sizes(), (size, size));
            }
        });
        let is_caught = || {
            thread::sleep(Duration::from_micros(50));
            signal(Signal::STOP);
            thread::sleep(Duration::from_millis(1));
            let is_caught = is_in_own_stat(daemon);
            if is_caught {
                *last_stall.lock().unwrap() = Stall::UnderWay;
                freeze(&cluster);
            }
            signal(Signal::CONT);
            if is_caught {
                // Longer than the mount waits for one `stat`. The page is evicted meanwhile.
                thread::sleep(Duration::from_secs(6));
                thaw(&cluster);
                *last_stall.lock().unwrap() = Stall::ThawedAt(Instant::now());
            }
            is_caught
        };
        // The servers may already have answered the `stat` that is caught, so three are.
        let stall = || {
            wait_until("a pause at that step", || Ok((0..500).any(|_| is_caught()) || stats.is_finished()))
        };
        let caught = (0..3).try_for_each(|_| stall());
        done.store(true, Relaxed);
        caught.unwrap();
    });
}

pub(super) fn kept_size(file: &File) -> u64 {
    let unasked = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(file, "", unasked, StatxFlags::SIZE).unwrap().stx_size
}

/// A splice would give zeros up to the kernel's size.
#[test]
fn a_short_read_lowers_the_kernels_size_though_an_eviction_came_between() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader) = (with_old_bytes(&here), File::open(&there).unwrap());
    writer.write_all_at(b"far and beyond", FAR).unwrap();
    let [mut waiter, mut mapper] = [0; 2].map(|_| Mapper::start(&there, libc::MAP_PRIVATE));
    assert_eq!([waiter.look(0), mapper.look(0), mapper.look(0)], ["old"; 3]);
    writer.set_len(FAR + 3).unwrap();
    assert_eq!(across_an_eviction(&cluster, (&mapper, &there), || waiter.look(FAR)), "far");
    assert_eq!(kept_size(&reader), FAR + 3);
}

#[test]
fn as_root_an_unseen_callers_splice_gives_no_zeros_on_a_mount_that_has_moved() {
    let cluster = launch(&[]);
    let script = r#"exec unshare --pid --fork --kill-child "$2" mount --no-read-gate "$1""#;
    let blind = OddMount::start(&cluster, script);
    let home = blind.join("").parent().unwrap().to_owned();
    let away = home.with_extension("moved");
    let has_zeros = |name: String| {
        let writer = with_old_bytes(&cluster.mount_points()[0].join(&name));
        writer.write_all_at(b"far and beyond", FAR).unwrap();
        let (reader, copy) = (File::open(blind.join(&name)).unwrap(), tempfile::tempfile().unwrap());
        let mut mapper = Mapper::start(&blind.join(&name), libc::MAP_PRIVATE);
        assert_eq!(mapper.look(0), "old");
        writer.set_len(FAR + 3).unwrap();
        fs::rename(&home, &away).unwrap();
        let send = || rustix::fs::sendfile(&copy, &reader, Some(&mut { FAR }), 100);
        let sent = across_an_eviction(&cluster, (&mapper, &away.join("mount").join(name)), send);
        fs::rename(&away, &home).unwrap();
        sent.unwrap() > 3
    };
    // A round shows nothing if the eviction comes before the splice has begun.
    assert!(!(0..10).map(|round| round.to_string()).any(has_zeros));
}

/// The kernel empties the page cache at each open, and no signal ends its wait for a page.
#[test]
fn an_open_ends_at_the_deadline_beside_a_fault_that_outwaits_it() {
    let (code, mount_flags) = (Some("4+2".into()), vec!["--deadline".into(), "10s".into()]);
    // Servers that cannot trust their clocks give no size without as many answers as the bytes need.
    let plan = Plan { code, mount_flags, ..Plan::servers(6).mounts(1) }.trusting_clocks();
    let cluster = crate::fixture::launch(plan);
    let path = cluster.mount_points()[0].join("file");
    // While it is open for writing its size is far, and the kernel drops the first pages as that is lowered.
    fs::write(&path, vec![b'x'; 2 * FAR as usize]).unwrap();
    let file = File::open(&path).unwrap();
    let (voters, mut servers) =
        (cluster.status().unwrap()["voters"].to_string(), Vec::from_iter(servers(&cluster)));
    servers.sort_by_key(|&server| !voters.contains(&cluster.address(server)));
    // A write returns before every member knows that it is complete. Until then, three of them cannot give the size.
    wait_until("three servers to know the size", || {
        servers[3..].iter().for_each(|&server| cluster.pause(server).unwrap());
        let is_known = file.metadata().is_ok();
        servers[3..].iter().for_each(|&server| cluster.resume(server));
        Ok(is_known)
    })
    .unwrap();
    let mut mapper = Mapper::start(&path, libc::MAP_PRIVATE);
    assert_eq!([mapper.look(FAR), mapper.look(FAR)], ["xxx"; 2]);
    freeze(&cluster);
    wait_until("the page to be evicted", || Ok(!mapper.has_pages_of(&path))).unwrap();
    mapper.ask(FAR);
    assert!(file.read_at(&mut [0], 0).is_err());
    // They are enough for the metadata service and for a size, but not for the bytes.
    servers[..3].iter().for_each(|&server| cluster.resume(server));
    wait_until("a size", || Ok(file.metadata().is_ok())).unwrap();
    let ended = thread::scope(|scope| {
        let opener = scope.spawn(|| File::open(&path));
        let ended = wait_until("the open to end", || Ok(opener.is_finished()));
        thaw(&cluster);
        ended
    });
    ended.unwrap();
    assert_eq!(mapper.answer(), "xxx");
}

#[test]
fn a_permission_is_checked_by_another_mounts_new_mode_beside_seeks_and_writes() {
    for (name, seekers, writers) in [("mode-beside-seeks", 1, 0), ("mode-beside-writes", 0, 3)] {
        let [here, there] = on_both(&HEALTHY, name);
        let (changer, file, done) = (with_old_bytes(&here), open(&there), AtomicBool::new(false));
        let there = format!("/proc/self/fd/{}", file.as_raw_fd());
        let is_missed = |&mode: &u32| {
            let checked = changer
                .set_permissions(PermissionsExt::from_mode(mode))
                .map(|()| rustix::fs::access(&there, Access::EXEC_OK));
            checked.ok() != Some(if mode == 0o755 { Ok(()) } else { Err(rustix::io::Errno::ACCESS) })
        };
        let missed = thread::scope(|scope| {
            let (mut file, done) = (&file, &done);
            for nth in 0..seekers + writers {
                scope.spawn(move || {
                    while !done.load(Relaxed) {
                        match nth < seekers {
                            true => assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), 3),
                            false => file.write_all_at(b"x", nth).unwrap(),
                        }
                    }
                });
            }
            let missed = [0o755, 0o644].into_iter().cycle().take(100).filter(is_missed).count();
            done.store(true, Relaxed);
            missed
        });
        assert_eq!(missed, 0, "{name}");
    }
}

#[test]
fn a_mapping_reaches_the_pages_that_another_mount_adds_by_any_call() {
    let [here, there] = on_both(&HEALTHY, "mapped-and-grown");
    let (writer, mut mapper) = (with_old_bytes(&here), Mapper::start(&there, libc::MAP_PRIVATE));
    assert_eq!(mapper.look(0), "old");
    writer.write_all_at(b"far", FAR).unwrap();
    assert_eq!(mapper.look(FAR), "far");
    writer.set_len(FAR + 8192).unwrap();
    assert_eq!(mapper.look(FAR + 4096), "\0\0\0");
    rustix::fs::fallocate(&writer, rustix::fs::FallocateFlags::empty(), FAR, 16384).unwrap();
    assert_eq!(mapper.look(FAR + 12288), "\0\0\0");
    assert!(mapper.dies_at(FAR + 16384));
}

#[test]
fn a_first_fault_reaches_as_far_as_a_stat_has_just_said() {
    let [here, there] = on_both(&HEALTHY, "grown-before-the-first-fault");
    let (writer, reader) = (with_old_bytes(&here), File::open(&there).unwrap());
    let mut mapper = Mapper::start(&there, libc::MAP_PRIVATE);
    let maps = format!("/proc/{}/maps", mapper.process.id());
    wait_until("the mapping", || Ok(fs::read_to_string(&maps).unwrap().contains("first-fault"))).unwrap();
    writer.write_all_at(b"far", FAR).unwrap();
    assert_eq!((reader.metadata().unwrap().len(), mapper.look(FAR)), (FAR + 3, "far".into()));
}

/// The file outgrows its first group on the way.
#[test]
fn without_the_gate_no_read_of_a_mapped_file_stops_at_an_old_end() {
    let cluster = launch(&["--no-read-gate"]);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader, copy) =
        (with_old_bytes(&here), File::open(&there).unwrap(), open(&there.with_extension("copy")));
    let mut mapper = Mapper::start(&there, libc::MAP_PRIVATE);
    assert_eq!(mapper.look(0), "old");
    for offset in (0..20).map(|nth| 3 + nth * 3 * FAR) {
        writer.write_all_at(b"new", offset).unwrap();
        assert_eq!(syscalls::read_asynchronously(&reader, offset as i64).unwrap(), b"new");
        writer.write_all_at(b"more", offset + 3).unwrap();
        assert_eq!(rustix::fs::copy_file_range(&reader, Some(&mut (offset + 3)), &copy, None, 100), Ok(4));
    }
}

fn run_on_both(script: &str, paths: [std::path::PathBuf; 2]) -> bool {
    Command::new("python3").args(["-c", script]).args(paths).status().unwrap().success()
}

#[test]
fn a_mapping_follows_another_mounts_truncate_while_its_own_mount_truncates() {
    let script = "
import mmap, os, sys, threading, time
here, there = (os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[1:])
os.ftruncate(here, 4096)
mapping = mmap.mmap(here, 4096)
def keep_size():
    while not stop.wait(0.003): os.ftruncate(here, 4096)
for turn in range(20):
    os.pwrite(there, b'X' * 4096, 0)
    assert mapping[100]
    stop, keeper = threading.Event(), threading.Thread(target=keep_size)
    keeper.start(), time.sleep(turn / 1000), mapping[100]
    os.ftruncate(there, 10)
    stop.set(), keeper.join()
    os.ftruncate(there, 4096)
    assert os.fstat(here).st_size == 4096 and not mapping[100]";
    assert!(run_on_both(script, on_both(&launch(&[]), "file")));
}

/// Whichever of the two goes first, the other mount's may return while this mount's is still under way. In the later
/// rounds a process keeps the page dirty, and the kernel writes no page back during a truncate.
#[test]
fn a_mapping_follows_another_mounts_truncate_that_overtakes_its_own_mounts_deeper_one() {
    let script = "
import mmap, os, sys, threading
here, there = (os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[1:])
os.ftruncate(here, 4096)
mapping, flags = mmap.mmap(here, 4096), mmap.mmap(-1, 1)
for turn in range(60):
    os.pwrite(there, b'X' * 4096, 0)
    assert os.fstat(here).st_size == 4096 and mapping[100]
    flags[0] = turn >= 40
    if not (storer := os.fork()):
        while flags[0]: mapping[0] = turn
        os._exit(0)
    own = threading.Timer(turn % 10 / 2000, os.ftruncate, [here, 10])
    own.start(), os.ftruncate(there, 10 + turn % 2 * 10)
    seen = mapping[100]
    own.join()
    flags[0] = 0
    assert os.waitpid(storer, 0)[1] == 0 and not seen, turn";
    assert!(run_on_both(script, on_both(&launch(&[]), "file")));
}

/// If they waited for each other, their sessions would lapse after 20 s, and `msync` would have failed at the deadline.
#[test]
fn two_mounts_that_have_dirtied_one_page_do_not_wait_for_each_other() {
    let script = "
import mmap, os, sys
mappings = [mmap.mmap(os.open(path, os.O_RDWR), 2) for path in sys.argv[1:]]
for byte in range(1, 21):
    mappings[0][0] = mappings[1][1] = byte
    for nth in 0, 1:
        mappings[nth].flush()
        assert mappings[1 - nth][nth] == byte";
    let cluster = launch(&["--deadline", "18s"]);
    let paths = on_both(&cluster, "file");
    fs::write(&paths[0], [0, 0]).unwrap();
    assert!(run_on_both(script, paths.clone()));
    assert_eq!(fs::read(&paths[0]).unwrap(), [20, 20]);
}
