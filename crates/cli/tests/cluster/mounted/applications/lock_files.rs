//! Which commands a lost lock file stops.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use harness::Node;

use super::super::open;
use super::{PROGRAMS, Site};

#[test]
fn as_root_a_lost_lock_stops_a_stranger_until_its_holder_is_killed() {
    let site = Site::synchronous();
    fs::set_permissions(site.mount(0), Permissions::from_mode(0o777)).unwrap();
    for name in ["lock", "data"] {
        open(&site.mount(1).join(name)).set_permissions(Permissions::from_mode(0o666)).unwrap();
    }
    let [(mut holder, _), (mut neighbour, _), (mut stranger, mut said)] = ["holder", "neighbour", "stranger"]
        .map(|role| {
            let mut perl = site.run("perl");
            perl.arg(format!("{PROGRAMS}/guarded.pl")).arg(role);
            let mut process = perl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            let mut said = BufReader::new(process.stdout.take().unwrap()).lines();
            assert_eq!(said.next().unwrap().unwrap(), "ready");
            (process, said)
        });
    let mut changes = || {
        writeln!(stranger.stdin.as_ref().unwrap()).unwrap();
        said.next().unwrap().unwrap()
    };

    site.cluster.pause(Node::Mount(0)).unwrap();
    open(&site.mount(1).join("lock")).lock().unwrap();
    site.cluster.resume(Node::Mount(0));
    assert_eq!(changes(), "");

    // `wait` would close its input.
    let _input = holder.stdin.take();
    assert_eq!(holder.wait().unwrap().signal(), Some(libc::SIGKILL));
    while !changes().contains("rename") {}
    assert_eq!(changes(), "small write, large write, truncate, ");
    assert!(neighbour.wait().unwrap().success() && stranger.wait().unwrap().success());
}
