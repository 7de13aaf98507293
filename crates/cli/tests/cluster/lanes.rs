//! Storage servers whose connections are spread over several threads.

use std::fs;

use harness::{Node, Plan};

use crate::fixture::{Kept, launch};

const SERVERS: usize = 5;

#[test]
fn what_servers_stored_on_three_lanes_outlasts_a_kill_of_them_all() {
    let cluster = launch(Plan { store_flags: vec!["--threads=3".into()], ..Plan::servers(SERVERS) });
    let kept = Kept::write(&cluster, "--clients 4 --ranks 8 --slab 6MiB");

    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(Node::Store(0)).unwrap())).unwrap();
    // A disk thread may end meanwhile.
    let names = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("comm")).ok());
    assert_eq!(names.filter(|name| name.starts_with("lane-")).count(), 3);

    cluster.kill_all((0..SERVERS).map(Node::Store)).unwrap();
    (0..SERVERS).for_each(|server| cluster.start(Node::Store(server)).unwrap());
    cluster.wait_healthy().unwrap();
    kept.verify(&cluster);
}
