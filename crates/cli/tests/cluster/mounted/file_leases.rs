//! Leases of the kernel's (`F_SETLEASE`), of which it tells the mount nothing.

use std::path::PathBuf;
use std::process::Command;

use super::odd_mounts::{OddMount, without_call};
use super::{HEALTHY, on_both, succeed};

/// Runs statements that know one new file as `here` and, on another mount, as `there`. `lease` says whether it got one.
/// A thread then waits for its break, dawdles, runs `flush`, adds the descriptor to `broken`, and gives the lease up.
fn check(name: &str, statements: &str) {
    check_at(on_both(&HEALTHY, name), statements);
}

fn check_at(paths: [PathBuf; 2], statements: &str) {
    let script = format!(
        "
import fcntl, os, signal, subprocess, sys, threading, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
here, there = sys.argv[1:]
os.mknod(there, 0o700)
broken = []
def give_up(file, flush):
    signal.sigwait([signal.SIGIO]), time.sleep(0.1), flush(), broken.append(file)
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
def lease(file, kind=fcntl.F_RDLCK, flush=list):
    try: fcntl.fcntl(file, fcntl.F_SETLEASE, kind)
    except BlockingIOError: return False
    threading.Thread(target=give_up, args=(file, flush), daemon=True).start()
    return True
{statements}"
    );
    succeed(Command::new("python3").args(["-c", &script]).args(paths));
}

#[test]
fn a_read_lease_is_given_up_before_another_mounts_open_to_write_or_truncate_returns() {
    for (name, change) in [
        ("leased-open", "os.open(there, os.O_WRONLY)"),
        ("leased-emptied", "os.open(there, os.O_WRONLY | os.O_TRUNC)"),
        ("leased-reopened", "os.open(there, os.O_RDONLY); assert not broken; os.open(there, os.O_RDWR)"),
        ("leased-cut", "os.truncate(there, 9)"),
    ] {
        check(name, &format!("assert lease(os.open(here, os.O_RDONLY))\n{change}\nassert broken"));
    }
}

#[test]
fn a_write_leases_holder_flushes_before_another_mounts_open_to_write_returns() {
    let statements = "
file = os.open(here, os.O_WRONLY)
assert lease(file, fcntl.F_WRLCK, lambda: os.write(file, b'cached'))
assert os.read(os.open(there, os.O_RDWR), 9) == b'cached'";
    check("leased-to-write", statements);
}

#[test]
fn a_reader_gets_no_lease_beside_another_mounts_writer_whichever_opened_first() {
    let (reader, writer) = ("file = os.open(here, os.O_RDONLY)", "os.open(there, os.O_WRONLY)");
    let refused = "assert not lease(file) and not lease(file, fcntl.F_WRLCK)";
    check("leased-late", &[writer, reader, refused].join("\n"));
    check("leased-early", &[reader, writer, refused].join("\n"));
    let own = ["own = os.open(here, os.O_WRONLY)", "os.close(own)"];
    check("leased-after-writing", &[writer, own[0], reader, own[1], refused].join("\n"));
    check("leased-after-writing-first", &[own[0], reader, writer, own[1], refused].join("\n"));
}

#[test]
fn a_file_that_was_read_while_another_mount_wrote_it_can_be_run() {
    let statements = "
reader = os.open(here, os.O_RDONLY)
with open(there, 'wb') as program: program.write(open('/bin/true', 'rb').read())
subprocess.run([here], check=True)";
    check("leased-program", statements);
}

#[test]
fn leases_are_granted_again_once_the_file_has_been_closed_everywhere() {
    let statements = "
for file in [os.open(here, os.O_RDONLY), os.open(there, os.O_WRONLY)]: os.close(file)
def is_granted():
    time.sleep(0.1)
    with open(here) as file: return lease(file)
assert any(is_granted() for _ in range(600))";
    check("leased-again", statements);
}

/// KE12. A lease is granted only once the mount has ended its own open for writing.
#[test]
fn a_reader_beside_another_mounts_writer_sets_off_no_close_write_event() {
    let statements = "
import ctypes, select
libc, IN_CLOSE_WRITE = ctypes.CDLL(None), 8
watch = libc.inotify_init()
assert libc.inotify_add_watch(watch, here.encode(), IN_CLOSE_WRITE) > 0
with open(there, 'w'), open(here) as file: assert not lease(file)
def is_granted():
    time.sleep(0.1)
    with open(here) as file: return lease(file)
assert any(is_granted() for _ in range(600))
assert not select.select([watch], [], [], 0)[0]
open(here, 'w').close()
assert select.select([watch], [], [], 60)[0]";
    check("leased-watched", statements);
}

/// The last file's mirror has no thread. It too must bar leases, and end with the reader's close.
const MANY_FILES: &str = "
import ctypes, select
libc, IN_CLOSE_WRITE = ctypes.CDLL(None), 8
watch, others = libc.inotify_init(), [f'-{number}' for number in range(256)] + ['']
writers = [open(there + other, 'w') for other in others]
readers = [open(here + other) for other in others]
assert libc.inotify_add_watch(watch, here.encode(), IN_CLOSE_WRITE) > 0
assert not lease(readers[-1])
readers.pop().close(), writers.pop().close()
def is_granted():
    time.sleep(0.1)
    with open(here) as file: return lease(file)
assert any(is_granted() for _ in range(600))
assert not select.select([watch], [], [], 0)[0], 'PG' + '7: a reader set off IN_CLOSE_WRITE'";

#[test]
fn as_root_nor_does_a_reader_of_many_such_files() {
    check("leased-many", MANY_FILES);
}

/// Only root on the host may use `fanotify` so.
#[test]
#[should_panic(expected = "PG7: a reader set off IN_CLOSE_WRITE")]
fn known_bug_pg7_nor_does_one_on_a_mount_without_fanotify() {
    let script = format!(r#"exec {} "$2" mount "$1""#, without_call(libc::SYS_fanotify_init, libc::EPERM));
    let (mount, [_, there]) = (OddMount::start(&HEALTHY, &script), on_both(&HEALTHY, "leased-plainly"));
    check_at([mount.join("leased-plainly"), there], MANY_FILES);
}
