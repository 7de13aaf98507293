//! Leases of the kernel's (`F_SETLEASE`), of which it tells the mount nothing.

use std::path::Path;
use std::process::Command;

use super::{HEALTHY, on_both, succeed};

/// Runs `before`, takes a read lease on the first path, and runs `after`. Returns whether the lease is then broken within
/// so many seconds, or was refused. The statements know the second path as `there`.
fn is_broken([here, there]: [&Path; 2], before: &str, after: &str, seconds: u32) -> bool {
    let script = format!(
        "
import fcntl, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
here, there = sys.argv[1:]
os.mknod(there)
{before}
try: fcntl.fcntl(os.open(here, os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)
except BlockingIOError: sys.exit(print(True))
{after}
print(signal.sigtimedwait([signal.SIGIO], {seconds}) is not None)"
    );
    succeed(Command::new("python3").args(["-c", &script]).args([here, there])) == "True\n"
}

#[test]
fn a_read_lease_is_broken_when_another_mount_opens_the_file_to_write_or_truncates_it() {
    for (name, change) in
        [("leased-open", "os.open(there, os.O_WRONLY)"), ("leased-cut", "os.truncate(there, 9)")]
    {
        let [here, there] = on_both(&HEALTHY, name);
        assert!(is_broken([&here, &there], "", change, 60), "{change}");
    }
}

#[test]
#[should_panic(expected = "N4: a read lease stands after another node's write")]
fn known_bug_n4_a_read_lease_is_granted_beside_another_mounts_writer() {
    let [here, there] = on_both(&HEALTHY, "leased-late");
    let is_broken =
        is_broken([&here, &there], "writer = os.open(there, os.O_WRONLY)", "os.write(writer, b'new')", 1);
    assert!(is_broken, "N4: a read lease stands after another node's write");
}
