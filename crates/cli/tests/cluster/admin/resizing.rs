use harness::{Node, Plan};

use super::{OLD_CHECKPOINT, await_status, kill_servers, row, servers, under_load, with_grace};
use crate::fixture::{Kept, assert_refused, bench, command, json, launch};

#[test]
fn new_servers_take_an_even_share_of_old_files_and_of_new_ones() {
    let cluster = launch(Plan::servers(12));
    // Spare seats would bring a second code, with groups of its own.
    cluster.run(&["code", "spare-seats", "off"]).unwrap();
    let old = Kept::write(&cluster, OLD_CHECKPOINT);
    under_load(&cluster, || {
        (12..24).for_each(|server| cluster.start(Node::Store(server)).unwrap());
        await_status(&cluster, "the cluster to grow", |status| {
            status["groups"] == 24 && status["health"] == "ok"
        });
    });
    let status = cluster.status().unwrap();
    assert!(servers(&status).iter().all(|row| row["seats"] == 10), "{status:#}");

    let new = bench(&cluster, "--ranks 24 --read-ranks 0 --slab 32MiB");
    let shares = new["checkpoint"]["servers"].as_array().unwrap();
    let even = new["bytes"].as_f64().unwrap() * 1.25 / 24.0;
    assert!(shares.iter().all(|share| share["bytes"].as_f64().unwrap() <= 1.1 * even), "{shares:#?}");

    let served =
        |status: &serde_json::Value, server| row(&cluster, status, server)["traffic"]["read_bytes"].as_u64();
    let before = cluster.status().unwrap();
    old.verify(&cluster);
    let after = cluster.status().unwrap();
    assert!((12..24).all(|server| served(&after, server) > served(&before, server)));
}

#[test]
fn drained_servers_can_be_switched_off_and_two_more_be_lost() {
    let cluster = launch(Plan { code: Some("2+2".into()), ..Plan::servers(7) });
    let old = Kept::write(&cluster, OLD_CHECKPOINT);
    under_load(&cluster, || {
        for server in [6, 5] {
            let id = row(&cluster, &cluster.status().unwrap(), server)["id"].as_str().unwrap().to_owned();
            assert_eq!(json(&cluster, &format!("server drain {id}"))["result"], "drained");
            cluster.wipe(Node::Store(server)).unwrap();
            json(&cluster, &format!("server remove {id}"));
        }
    });
    await_status(&cluster, "five sound servers", |status| {
        servers(status).len() == 5 && status["health"] == "ok"
    });
    cluster.kill_all([Node::Store(3), Node::Store(4)]).unwrap();
    old.verify(&cluster);
}

#[test]
fn a_removed_server_is_rebuilt_without_waiting_for_its_grace() {
    let cluster = launch(with_grace(7, "1h"));
    let old = Kept::write(&cluster, OLD_CHECKPOINT);
    under_load(&cluster, || {
        cluster.wipe(Node::Store(6)).unwrap();
        json(&cluster, &format!("server remove {}", cluster.address(Node::Store(6))));
        await_status(&cluster, "the rebuild", |status| {
            servers(status).len() == 6 && status["health"] == "ok"
        });
    });
    cluster.wait_healthy().unwrap();
    cluster.kill_all([Node::Store(4), Node::Store(5)]).unwrap();
    old.verify(&cluster);
}

#[test]
fn drain_and_remove_refuse_with_the_reason() {
    let cluster = launch(Plan { code: Some("4+2".into()), ..with_grace(6, "1h") });
    let ask =
        |verb, server| command(&cluster, &format!("server {verb} {}", cluster.address(Node::Store(server))));
    assert_refused(&mut command(&cluster, "server drain 1234"), 1, "no server has the id");
    assert_refused(&mut ask("drain", 0), 1, "add a server first");
    assert_refused(&mut ask("remove", 0), 1, "it is running");
    assert_refused(&mut ask("remove --force", 0), 1, "it is running; switch it off first");

    let dead = kill_servers(&cluster, 3);
    assert_refused(&mut ask("drain", dead[0]), 1, "it is down");
    assert_refused(&mut ask("remove", dead[0]), 1, "would lose data");
    assert_eq!(cluster.status().unwrap()["health"], "unavailable");
}

#[test]
fn losing_a_whole_domain_is_like_losing_one_server() {
    let cluster = launch(Plan { domains: Some(5), ..with_grace(15, "4s") });
    let domain = |first: usize| (first..15).step_by(5).map(Node::Store);
    let old = Kept::write(&cluster, OLD_CHECKPOINT);
    under_load(&cluster, || {
        cluster.kill_all(domain(4)).unwrap();
        assert_eq!(cluster.status().unwrap()["health"], "degraded");
        cluster.wait_healthy().unwrap();
    });
    cluster.kill_all(domain(3)).unwrap();
    old.verify(&cluster);
}

#[test]
fn every_daemon_can_be_restarted_in_turn_with_no_error_reaching_a_job() {
    let cluster = launch(Plan::servers(7));
    let old = Kept::write(&cluster, OLD_CHECKPOINT);
    under_load(&cluster, || {
        for node in cluster.plan().daemons() {
            cluster.stop(node).unwrap();
            cluster.start(node).unwrap();
            cluster.wait_healthy().unwrap();
        }
    });
    old.verify(&cluster);
    assert!(servers(&cluster.status().unwrap()).iter().all(|row| row["seats"] == 6));
}

#[test]
fn a_replaced_server_no_longer_spoils_health_and_gets_its_share_back_when_it_returns() {
    let cluster = launch(with_grace(7, "3s"));
    let old = Kept::write(&cluster, OLD_CHECKPOINT);
    cluster.kill(Node::Store(6)).unwrap();
    let status = await_status(&cluster, "the rebuild", |status| status["health"] == "ok");
    assert_eq!(row(&cluster, &status, 6)["state"], "replaced");

    cluster.start(Node::Store(6)).unwrap();
    await_status(&cluster, "its return", |status| {
        row(&cluster, status, 6)["seats"] == 6 && status["health"] == "ok"
    });
    cluster.kill_all([Node::Store(4), Node::Store(5)]).unwrap();
    old.verify(&cluster);
}
