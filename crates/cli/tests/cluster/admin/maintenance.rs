//! How an operator names the servers of a planned stop. The simulator checks what follows from one.

use harness::{Cluster, Node, Plan};

use super::{await_status, row};
use crate::fixture::{assert_refused, command, json, launch};

fn in_maintenance(cluster: &Cluster) -> Vec<usize> {
    let status = await_status(cluster, "an answer", |_| true);
    (0..8).filter(|&server| row(cluster, &status, server)["maintenance_seconds"].is_u64()).collect()
}

#[test]
fn maintenance_takes_an_id_an_address_a_host_a_domain_or_all() {
    let cluster = launch(Plan { code: Some("2+2".into()), domains: Some(4), ..Plan::servers(8) });
    let status = await_status(&cluster, "an answer", |_| true);
    let field = |server, name: &str| row(&cluster, &status, server)[name].as_str().unwrap().to_owned();
    let (rack, others): (Vec<_>, Vec<_>) = (0..8).partition(|&it| field(it, "domain") == field(0, "domain"));

    let two_racks =
        format!("maintenance start {},{} --for 1h", field(0, "domain"), field(others[0], "domain"));
    assert_refused(&mut command(&cluster, &two_racks), 1, "would stop writes");
    assert_refused(&mut command(&cluster, "maintenance start oss99 --for 1h"), 1, "\"oss99\"");
    assert_refused(&mut command(&cluster, "maintenance start --all --for 0"), 2, "maintenance end");
    assert!(in_maintenance(&cluster).is_empty());

    json(&cluster, "maintenance start --all --for 24h");
    json(&cluster, &format!("maintenance end {}", field(rack[1], "domain")));
    assert_eq!(in_maintenance(&cluster), others);
    json(&cluster, &format!("maintenance end {} {}", field(others[0], "id"), field(others[1], "address")));
    assert_eq!(in_maintenance(&cluster), others[2..]);
    // They are all on one host.
    let address = cluster.address(Node::Store(0));
    json(&cluster, &format!("maintenance end {}", address.rsplit_once(':').unwrap().0));
    assert!(in_maintenance(&cluster).is_empty());
}
