//! An operator's mistakes with failure domains, directories and addresses are caught, and named.

use std::process::Command;

use harness::{Cluster, Node, Plan};
use serde_json::Value;

use super::{OLD_CHECKPOINT, await_status, servers};
use crate::fixture::{BINARY, Kept, Running, assert_refused, command, launch};

/// A daemon that is started by hand, on a directory and at an address that the plan does not use.
fn by_hand(cluster: &Cluster, verb: &str, number: usize) -> Command {
    let (dir, listen) = (cluster.home(Node::Store(number)), cluster.address(Node::Store(number)));
    command(cluster, &format!("{verb} --dir {} --listen {listen}", dir.display()))
}

fn copy_directory(cluster: &Cluster, node: Node, number: usize) {
    cluster.pause(node).unwrap();
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-a")
            .arg(cluster.home(node))
            .arg(cluster.home(Node::Store(number)))
            .status()
            .unwrap()
            .success()
    );
    cluster.resume(node);
}

pub(super) fn has_finding(status: &Value, words: &[&str]) -> bool {
    let mut findings = status["findings"].as_array().unwrap().iter().filter_map(Value::as_str);
    findings.any(|finding| words.iter().all(|word| finding.contains(word)))
}

#[test]
fn servers_on_one_host_are_one_failure_domain_and_format_says_what_it_chose() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(0)).unwrap();
    cluster.start(Node::Meta(0)).unwrap();
    let start = |number: usize| {
        // Twelve servers on four hosts, which are four loopback addresses.
        let address = cluster.address(Node::Store(number));
        let listen = format!("127.{}.{}", 1 + number % 4, address.splitn(3, '.').last().unwrap());
        let dir = cluster.home(Node::Store(number));
        Running::start(&mut command(&cluster, &format!("store --dir {} --listen {listen}", dir.display())))
    };
    let _servers: Vec<Running> = (0..12).map(start).collect();
    assert_refused(&mut command(&cluster, "format --servers 12 --code 8+2"), 1, "10 failure domains, not 4");
    let printed = cluster.run(&["format", "--servers", "12"]).unwrap();
    assert!(printed.contains("Code 2+2 over 4 failure domains") && printed.contains("survives"), "{printed}");
    assert!(printed.contains("the loss of a rack"), "{printed}");
}

#[test]
fn a_blank_domain_is_refused() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(0)).unwrap();
    for blank in ["", " "] {
        assert_refused(by_hand(&cluster, "store", 0).args(["--domain", blank]), 2, "the name is empty");
    }
}

#[test]
fn a_corrected_domain_moves_seats_so_that_the_domain_can_be_lost() {
    let plan = Plan { code: Some("2+2".into()), ..Plan::servers(12) };
    let cluster = launch(plan.clone());
    let old = Kept::write(&cluster, OLD_CHECKPOINT);
    let in_racks = Cluster::lasting(BINARY, cluster.dir(), Plan { domains: Some(4), ..plan }).unwrap();
    (0..12).for_each(|server| in_racks.restart(Node::Store(server)).unwrap());
    await_status(&cluster, "every group to have one member in each rack", |status| {
        let in_rack = |server: &&Value| server["domain"] == "domain-0";
        status["health"] == "ok"
            && servers(status).iter().filter(in_rack).count() == 3
            && !has_finding(status, &["in one failure domain"])
    });
    cluster.kill_all([0, 4, 8].map(Node::Store)).unwrap();
    await_status(&cluster, "the loss to leave every group writable", |status| status["health"] == "degraded");
    old.verify(&cluster);
}

#[test]
fn domains_that_are_too_few_for_the_code_are_reported_and_lost_servers_are_still_replaced() {
    let plan = Plan { daemon_flags: vec!["--grace=4s".into()], ..Plan::servers(7) };
    let cluster = launch(plan.clone());
    let on_four_hosts = Cluster::lasting(BINARY, cluster.dir(), Plan { domains: Some(4), ..plan }).unwrap();
    (0..7).for_each(|server| on_four_hosts.restart(Node::Store(server)).unwrap());
    await_status(&cluster, "a warning", |status| {
        status["health"] == "ok"
            && has_finding(status, &["4+2 needs 6 domains and there are 4", "stop writes"])
    });
    cluster.kill(Node::Store(6)).unwrap();
    await_status(&cluster, "the rebuild", |status| {
        servers(status).iter().any(|it| it["state"] == "replaced")
    });
}

#[test]
fn a_copied_directory_or_a_duplicate_address_is_refused_by_name() {
    let cluster = launch(Plan::servers(5));
    for (node, verb, spare) in [(Node::Meta(0), "meta", 8), (Node::Store(1), "store", 9)] {
        copy_directory(&cluster, node, spare);
        let original = cluster.address(node);
        assert_refused(&mut by_hand(&cluster, verb, spare), 1, &format!("already runs at {original}"));
        let mut newcomer = by_hand(&cluster, verb, spare + 2);
        assert_refused(
            newcomer.args(["--advertise", &original]),
            1,
            &format!("{original} is the address of"),
        );
    }
    cluster.wait_healthy().unwrap();
    assert_eq!(servers(&cluster.status().unwrap()).len(), 5);
}

#[test]
fn a_server_that_nobody_can_reach_is_refused_and_named() {
    let cluster = launch(Plan::servers(5));
    let nowhere = cluster.address(Node::Store(8));
    let _server = Running::start(by_hand(&cluster, "store", 9).args(["--advertise", &nowhere]));
    let status =
        await_status(&cluster, "the refusal", |status| has_finding(status, &[&nowhere, "cannot reach it"]));
    assert_eq!(servers(&status).len(), 5);
}
