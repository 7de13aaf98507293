//! `fcntl` locks and `flock` hold across mounts.

use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;

use harness::Node;
use libc::{F_GETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_UNLCK, F_WRLCK};

use super::odd_mounts::OddMount;
use super::syscalls::{lock, wait_until_in};
use super::{HEALTHY, errno, files, launch, on_both, open, shell, succeed};

/// A process that holds a `flock` until it is killed.
fn holder(path: &Path) -> Child {
    let mut holder = shell(r#"exec 3>>"$1"; flock 3; echo locked; read -r _"#, &[path]);
    let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(holder.stdout.take().unwrap()).lines().next();
    assert_eq!(said.unwrap().unwrap(), "locked");
    holder
}

/// A process that is waiting in `fcntl` to lock a whole file. It catches `SIGUSR1`, and exits with the call's errno.
fn range_waiter(file: File) -> Child {
    let script =
        r#"$SIG{USR1} = sub {}; $all = pack("s x30", F_WRLCK); exit(fcntl(STDIN, F_SETLKW, $all) ? 0 : $!)"#;
    let waiter = Command::new("perl").args(["-MFcntl", "-e", script]).stdin(file).spawn().unwrap();
    wait_until_in(libc::SYS_fcntl, waiter.id());
    waiter
}

fn is_locked(file: &File) -> bool {
    matches!(file.try_lock(), Err(TryLockError::WouldBlock))
}

#[test]
fn range_locks_conflict_only_where_they_overlap_and_one_is_exclusive() {
    let [here, there] = files("ranges");
    lock(&here, F_SETLK, F_WRLCK, 0..100).unwrap();
    lock(&here, F_SETLK, F_RDLCK, 200..300).unwrap();

    assert_eq!(errno(lock(&there, F_SETLK, F_RDLCK, 99..101)), Some(libc::EAGAIN));
    let obstacle = lock(&there, F_GETLK, F_WRLCK, 150..1000).unwrap();
    assert_eq!((obstacle.l_type.into(), obstacle.l_start, obstacle.l_len), (F_RDLCK, 200, 100));
    lock(&there, F_SETLK, F_WRLCK, 100..200).unwrap();
    lock(&there, F_SETLK, F_RDLCK, 200..300).unwrap();
    there.try_lock().unwrap();

    lock(&here, F_SETLK, F_UNLCK, 50..60).unwrap();
    lock(&there, F_SETLK, F_WRLCK, 50..60).unwrap();
}

/// The kernel's size is far after the write.
#[test]
fn a_range_that_is_counted_from_the_end_of_a_written_file_is_locked_at_its_true_end() {
    let [here, there] = on_both(&HEALTHY, "from-end");
    let script = r#"
import fcntl, os, struct, sys
own, other = (os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[1:])
os.write(own, bytes(200))
def obstacle():
    everything = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
    print(*struct.unpack("hhqqi4x", fcntl.fcntl(other, fcntl.F_OFD_GETLK, everything))[2:4])
fcntl.lockf(own, fcntl.LOCK_EX, 10, -30, os.SEEK_END); obstacle()
fcntl.lockf(own, fcntl.LOCK_UN, 0, -25, os.SEEK_END); obstacle()
fcntl.lockf(own, fcntl.LOCK_UN)
fcntl.lockf(own, fcntl.LOCK_EX, 0, -40, os.SEEK_END); obstacle()"#;
    let shown = succeed(Command::new("python3").args(["-c", script]).args([here, there]));
    assert_eq!(shown, "170 10\n170 5\n160 0\n");
}

/// Before each request, the other mount changes the size. Prints the refusals, and where each lock lies.
fn lock_from_a_moved_end(here: &Path, there: &Path, flags: i32) -> String {
    let script = r#"
import errno, fcntl, os, struct, sys
other = os.open(sys.argv[2], os.O_RDWR | os.O_CREAT)
os.ftruncate(other, 100)
own = os.open(sys.argv[1], os.O_RDWR | int(sys.argv[3]))
def ask(file, command, kind, whence, start, length):
    try:
        return struct.unpack("hhqqi4x", fcntl.fcntl(file, command, struct.pack("hhqqi4x", kind, whence, start, length, 0)))[2:4]
    except OSError as error:
        print(errno.errorcode[error.errno], end=" ")
def at_end(size, command, kind, start, length):
    os.ftruncate(other, size)
    return ask(own, command, kind, os.SEEK_END, start, length) or ask(own, command, kind, os.SEEK_END, start, length)
for size, command, kind, start, length in [
    (200, fcntl.F_SETLK, fcntl.F_WRLCK, -10, 10), (195, fcntl.F_SETLK, fcntl.F_RDLCK, -15, -5), (50, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, 0, 7)]:
    fcntl.lockf(own, fcntl.LOCK_UN)
    at_end(size, command, kind, start, length)
    print(*ask(other, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, 0, 0, 0))
fcntl.lockf(other, fcntl.LOCK_EX, 3, 300)
print(*at_end(300, fcntl.F_GETLK, fcntl.F_WRLCK, 0, 1))"#;
    succeed(Command::new("python3").args(["-c", script]).args([here, there]).arg(flags.to_string()))
}

const AT_TRUE_ENDS: &str = "190 10\n175 5\n50 7\n300 3\n";

/// KE8.
#[test]
fn a_range_is_counted_from_the_true_end_after_another_mount_has_moved_that() {
    for flags in [0, libc::O_APPEND] {
        let [here, there] = on_both(&HEALTHY, &format!("moved-end-{flags}"));
        assert_eq!(lock_from_a_moved_end(&here, &there, flags), AT_TRUE_ENDS);
    }
}

/// KE8.
#[test]
fn as_root_so_it_is_for_an_untraced_caller() {
    let cluster = launch(&[]);
    let blind = OddMount::blind(&cluster);
    let lock = |name, flags| lock_from_a_moved_end(&blind.join(name), &on_both(&cluster, name)[1], flags);
    assert_eq!([lock("plain", 0), lock("log", libc::O_APPEND)], [AT_TRUE_ENDS; 2]);
}

/// PG6.
#[test]
#[cfg(target_arch = "x86_64")]
fn as_root_so_it_is_for_a_32_bit_program() {
    let (workshop, [own, other]) = (tempfile::tempdir().unwrap(), files("moved-end-32"));
    let mut locker = Command::new(super::compile_32_bit("locker32.c", workshop.path()));
    own.set_len(10).unwrap();
    other.set_len(100).unwrap();
    let mut locker = locker.stdin(Stdio::piped()).stdout(own).stderr(Stdio::piped()).spawn().unwrap();
    let mut answer = [0];
    std::io::Read::read_exact(locker.stderr.as_mut().unwrap(), &mut answer).unwrap();
    let obstacles = [0..100, 100..200].map(|range| lock(&other, F_GETLK, F_WRLCK, range).unwrap());
    locker.wait().unwrap();
    assert_eq!((&answer, obstacles.map(|it| (it.l_start, it.l_len))), (b"y", [(93, 3), (120, 2)]));
}

/// PG13. No 32-bit ARM call is decoded. On x86, nor is a 32-bit call that a 64-bit program makes.
#[test]
#[cfg(target_arch = "x86_64")]
fn as_root_a_lock_that_the_mount_cannot_decode_is_refused_until_the_size_is_right() {
    let script = "
import ctypes, errno, fcntl, mmap, os, struct
MAP_32BIT, FCNTL64, SEEK_END = 0x40, 221, 2
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE | MAP_32BIT, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
start = ctypes.addressof(ctypes.c_char.from_buffer(page))
# push rbx; mov to eax, ebx, ecx and edx; int 0x80; pop rbx; ret
moves = zip((0xb8, 0xbb, 0xb9, 0xba), (FCNTL64, 0, fcntl.F_OFD_SETLK, start + 100))
code = bytes([0x53]) + b''.join(struct.pack('<BI', *move) for move in moves) + bytes([0xcd, 0x80, 0x5b, 0xc3])
page[:124] = code.ljust(100) + struct.pack('<hhqqi', fcntl.F_WRLCK, SEEK_END, -7, 3, 0)
os.ftruncate(1, 100)
lock = ctypes.CFUNCTYPE(ctypes.c_int)(start)
assert [lock(), lock()] == [-errno.ENOLCK, 0]";
    let [own, other] = files("moved-end-undecoded");
    own.set_len(10).unwrap();
    let [input, output] = [&own, &other].map(|file| file.try_clone().unwrap());
    let locked = Command::new("python3").args(["-c", script]).stdin(input).stdout(output).status();
    assert!(locked.unwrap().success());
    let obstacle = lock(&other, F_GETLK, F_WRLCK, 0..100).unwrap();
    assert_eq!(obstacle.l_start, 93);
}

/// DI5.
#[test]
fn as_root_an_untraced_callers_fixed_range_of_a_shared_log_is_never_refused() {
    let cluster = launch(&[]);
    let (blind, other) = (OddMount::blind(&cluster), open(&on_both(&cluster, "log")[1]));
    let log = File::options().append(true).open(blind.join("log")).unwrap();
    for (turn, range) in (1..).zip([0..1, 0..i32::MAX.into(), 1..2, 1 << 30..(1 << 30) + 1]) {
        other.set_len(100 * turn).unwrap();
        lock(&log, F_SETLK, F_WRLCK, range).unwrap();
    }
}

#[test]
fn closing_any_descriptor_releases_a_processs_range_locks() {
    let [here, there] = on_both(&HEALTHY, "close");
    let (holder, other) = (open(&here), open(&there));
    lock(&holder, F_SETLK, F_WRLCK, 0..1).unwrap();
    drop(File::open(&here).unwrap());
    lock(&other, F_SETLK, F_WRLCK, 0..1).unwrap();
}

#[test]
fn a_flock_is_free_on_another_node_once_its_last_close_has_returned_and_not_before() {
    let [here, there] = on_both(&HEALTHY, "last-close");
    open(&here);
    // In a process of its own, because a child that another test starts would share this one's descriptors for a moment.
    let script = r#"
        open(THERE, "+<", $ARGV[1]) or die;
        for $round (1..300) {
            open(HERE, "+<", $ARGV[0]) && flock(HERE, 2) or die;
            if ($round % 100 == 0) { POSIX::close(POSIX::dup(fileno HERE)); flock(THERE, 6) and die "it is free too soon" }
            close(HERE);
            flock(THERE, 6) or die "it outlived close $round";
            flock(THERE, 8);
        }"#;
    succeed(Command::new("perl").args(["-MPOSIX", "-e", script]).args([here, there]));
}

#[test]
fn a_lock_of_either_kind_is_free_once_the_call_that_dropped_its_last_reference_has_returned() {
    let [here, there] = on_both(&HEALTHY, "last-reference");
    open(&here);
    let script = r#"
        ($mmap, $munmap, $ofd_setlk) = map $_ + 0, @ARGV[2..4];
        sub try { my ($file, $kind) = @_; my $all = pack("s x30", F_WRLCK); $kind ? flock($file, 6) : fcntl($file, $ofd_setlk, $all) }
        for $round (1..400) {
            ($kind, $is_mapped) = ($round & 1, $round & 2);
            open(THERE, "+<", $ARGV[1]) && open(HERE, "+<", $ARGV[0]) && try(\*HERE, $kind) or die "it outlived close $round";
            ($start = syscall($mmap, 0, 1, 1, 2, fileno(HERE), 0)) != -1 or die if $is_mapped;
            close(HERE);
            if ($is_mapped) { try(\*THERE, $kind) and die "it is free too soon"; syscall($munmap, $start, 1) == 0 or die }
            try(\*THERE, $kind) or die "it outlived round $round";
            close(THERE);
        }"#;
    let numbers = [libc::SYS_mmap, libc::SYS_munmap, libc::F_OFD_SETLK.into()].map(|it| it.to_string());
    succeed(Command::new("perl").args(["-MFcntl", "-e", script]).args([here, there]).args(numbers));
}

/// The mount is stopped so that it loses the race every time. The try then waits for its lease to lapse.
#[test]
fn a_flock_does_not_outlive_the_unmapping_of_its_file() {
    let cluster = launch(&["--no-block-device"]);
    let [here, there] = on_both(&cluster, "file");
    let other = open(&there);
    let script = r#"
        ($path, $mmap, $munmap) = @ARGV;
        open(HERE, "+<", $path) && flock(HERE, 2) or die;
        ($start = syscall($mmap + 0, 0, 1, 1, 2, fileno(HERE), 0)) != -1 or die;
        close(HERE); syswrite(STDOUT, "\n"); <STDIN>;
        syscall($munmap + 0, $start, 1) == 0 or die"#;
    let mut perl = Command::new("perl");
    perl.args(["-e", script]).arg(here).args([libc::SYS_mmap, libc::SYS_munmap].map(|call| call.to_string()));
    let mut holder = perl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(holder.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(is_locked(&other), "the mapping keeps the lock");
    cluster.pause(Node::Mount(0)).unwrap();
    assert!(holder.wait().unwrap().success());
    assert!(!is_locked(&other), "a flock outlived its file's last reference");
}

#[test]
fn a_counter_that_is_updated_under_a_lock_loses_nothing() {
    let paths = on_both(&HEALTHY, "counter");
    open(&paths[0]).set_len(8).unwrap();
    let count = |file: &File| {
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, 0).unwrap();
        u64::from_le_bytes(bytes)
    };
    let add = |file: &File| {
        lock(file, F_OFD_SETLKW, F_WRLCK, 0..8).unwrap();
        file.write_all_at(&(count(file) + 1).to_le_bytes(), 0).unwrap();
        lock(file, F_OFD_SETLKW, F_UNLCK, 0..8).unwrap();
    };
    thread::scope(|scope| {
        for path in paths.iter().cycle().take(6) {
            scope.spawn(|| {
                let file = open(path);
                (0..30).for_each(|_| add(&file));
            });
        }
    });
    assert_eq!(count(&open(&paths[1])), 6 * 30);
}

#[test]
fn a_waiter_gets_the_lock_when_its_holder_is_killed() {
    let [here, there] = on_both(&HEALTHY, "inherit");
    let mut holder = holder(&here);
    let mut waiter = Command::new("flock").arg(&there).arg("true").spawn().unwrap();
    wait_until_in(libc::SYS_flock, waiter.id());
    assert!(is_locked(&open(&there)));
    holder.kill().unwrap();
    holder.wait().unwrap();
    assert!(waiter.wait().unwrap().success());
}

#[test]
fn a_signal_ends_a_wait_and_leaves_no_claim_behind() {
    let [here, there] = on_both(&HEALTHY, "alarm");
    let held = open(&here);
    held.lock().unwrap();
    let mut impatient = Command::new("flock");
    impatient.args(["--timeout", "0.2", "--conflict-exit-code", "42"]).arg(&there).arg("true");
    assert_eq!(impatient.status().unwrap().code(), Some(42));
    held.unlock().unwrap();
    held.lock().unwrap();
}

#[test]
fn a_lock_outlives_the_metadata_node_but_not_its_mount() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "failover");
    let (mut holder, other) = (holder(&here), open(&there));
    cluster.kill(Node::Meta(0)).unwrap();
    assert!(is_locked(&other));

    cluster.kill(Node::Mount(0)).unwrap();
    other.lock().unwrap();
    holder.kill().unwrap();
    holder.wait().unwrap();
}

#[test]
fn a_range_lock_outlives_the_metadata_node_and_goes_to_a_waiter_when_its_holder_is_killed() {
    let cluster = launch(&[]);
    let [held, other] = on_both(&cluster, "range-failover").map(|path| open(&path));
    lock(&held, F_OFD_SETLKW, F_WRLCK, 10..20).unwrap();
    let mut holder = Command::new("cat").stdin(Stdio::piped()).stdout(held).spawn().unwrap();
    cluster.kill(Node::Meta(0)).unwrap();
    let refusal = errno(lock(&other, F_SETLK, F_RDLCK, 19..30));

    let mut waiter = range_waiter(other);
    holder.kill().unwrap();
    holder.wait().unwrap();
    assert_eq!(refusal, Some(libc::EAGAIN));
    assert_eq!(waiter.wait().unwrap().code(), Some(0));
}

#[test]
fn a_signal_ends_a_wait_for_a_range() {
    let [here, there] = files("range-signal");
    lock(&here, F_SETLK, F_WRLCK, 10..20).unwrap();
    let mut waiter = range_waiter(there);
    succeed(&mut shell(&format!("kill -USR1 {}", waiter.id()), &[]));
    assert_eq!(waiter.wait().unwrap().code(), Some(libc::EINTR));
}
