//! `stripeline check`, as a node's health check runs it, and the other ways to see the health with no key.

use std::path::Path;
use std::process::Command;

use harness::{Node, Plan, wait_until};

use super::succeed;
use crate::fixture::{BINARY, assert_refused, launch};

fn check(path: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.env_clear().arg("check").arg(path);
    command
}

#[test]
fn check_passes_only_on_a_live_mount_that_can_write() {
    let cluster = launch(Plan { daemon_flags: vec!["--grace=1h".into()], ..Plan::servers(12).mounts(1) });
    let mount = cluster.home(Node::Mount(0));
    succeed(&mut check(&mount));
    assert_refused(&mut check(cluster.dir()), 1, "not a file or directory inside a Stripeline mount");

    cluster.pause(Node::Mount(0)).unwrap();
    assert_refused(check(&mount).arg("--timeout=1s"), 1, "gave no answer");
    cluster.resume(Node::Mount(0));

    // At 8+2 writes go on without one server. Among three of twelve, two share a group.
    cluster.kill(Node::Store(0)).unwrap();
    wait_until("the check to pass", || Ok(check(&mount).output().unwrap().status.success())).unwrap();
    cluster.kill_all([1, 2].map(Node::Store)).unwrap();
    assert_refused(&mut check(&mount), 1, "cannot be written");

    cluster.kill(Node::Mount(0)).unwrap();
    // "Not connected", or "connection abort" if the watchdog is ending the connection just then.
    assert_refused(&mut check(&mount), 1, "connect");
}

#[test]
fn an_ordinary_user_sees_health_and_space_through_a_mount() {
    let plan = Plan { daemon_flags: vec!["--grace=1h".into()], ..Plan::servers(5).mounts(1) };
    let cluster = super::opened_to_users(launch(plan));
    cluster.kill(Node::Store(4)).unwrap();
    // The user may not be allowed to reach the binary by its path.
    let ask = |verb: &str| {
        let script =
            "cd $3; setpriv --reuid 1000 --regid 1000 --clear-groups /dev/fd/3 $2 --json --timeout 5m 3<$1";
        let said = succeed(&mut super::shell(
            script,
            &[BINARY.as_ref(), verb.as_ref(), &cluster.home(Node::Mount(0))],
        ));
        serde_json::from_str::<serde_json::Value>(&said).unwrap()
    };
    wait_until("the loss to show", || Ok(ask("status")["health"] == "degraded")).unwrap();
    assert!(ask("df ./")["free_for_files_bytes"].as_u64() > Some(0));
    assert_refused(Command::new(BINARY).arg("df").arg(cluster.dir()), 1, "inside a Stripeline mount");
}
