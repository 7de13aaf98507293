//! Partial partitions: a client has no route to some nodes, which everyone else still reaches.

use std::slice;
use std::sync::Arc;

use cue::Cue;
use simhost::{Dice, Node};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use transport::{Link, Message, Relays, Service};

use crate::Plan;
use crate::cluster::{Cluster, Role};
use crate::scenarios::props::{self, status};
use crate::scenarios::regressions::passes;
use crate::traps::{SECOND, members_then_spares, set_paths};
use crate::workload::{Worker, Workload};

fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { relays: true, ..props::plan(code, servers)(dice) }
}

/// A client that has written a file, its machine, and the servers with the members of the file's group first.
async fn writer(cluster: &Cluster, workload: &Workload) -> (Worker, Node, Vec<Node>) {
    let machine = cluster.world.node("rank0");
    let mut worker = workload.worker_on(cluster, &machine).await;
    worker.create("a", false).await.expect("all is well");
    worker.write(0, cluster.plan.span).await.expect("all is well");
    sleep(SECOND * 30).await;
    let servers = members_then_spares(cluster, &worker);
    (worker, machine, servers)
}

async fn broken_routes(cluster: &Cluster) -> Vec<String> {
    status(cluster).await.findings.into_iter().filter(|it| it.contains("cannot be reached from")).collect()
}

async fn write_within(seconds: u32, cluster: &Cluster, worker: &Worker) {
    let write = timeout(SECOND * seconds, worker.write(0, cluster.plan.span));
    write.await.expect("the write goes through a relay").expect("and succeeds");
}

#[test]
fn a_client_with_no_route_to_m_members_writes_through_others_and_status_names_the_pairs() {
    for (code, servers) in [("2+2", 5), ("8+2", 12), ("4+3", 8)] {
        passes(3, plan(code, servers), async |cluster, workload| {
            let (worker, machine, servers) = writer(cluster, workload).await;
            let (cut_off, began) = (&servers[..cluster.plan.code.m()], Instant::now());
            set_paths(cluster, false, slice::from_ref(&machine), cut_off);
            write_within(9, cluster, &worker).await;

            sleep_until(began + SECOND * 9).await;
            let findings = broken_routes(cluster).await;
            assert_eq!(findings.len(), cut_off.len(), "{findings:?}");
            for server in cut_off {
                let pair = format!("({}:1) cannot be reached from rank0,", server.name());
                assert!(findings.iter().any(|it| it.contains(&pair)), "{findings:?}");
            }

            while began.elapsed() < cluster.plan.grace * 3 {
                write_within(1, cluster, &worker).await;
                worker.read(0, cluster.plan.span).await.expect("reads are relayed too");
                sleep(SECOND).await;
            }
            assert_eq!(cluster.world.count_rare(Cue::Replace) + cluster.world.count_rare(Cue::Move), 0);

            set_paths(cluster, true, slice::from_ref(&machine), cut_off);
            sleep(SECOND * 5).await;
            assert_eq!(broken_routes(cluster).await, [""; 0], "the client has gone back to the direct route");
            Ok(())
        });
    }
}

#[test]
fn a_client_finds_another_relay_when_it_loses_its_route_to_the_first() {
    passes(3, plan("2+2", 7), async |cluster, workload| {
        let (worker, machine, servers) = writer(cluster, workload).await;
        // In the end no member is in reach.
        for server in &servers[..4] {
            cluster.world.cut(server, &machine);
            write_within(15, cluster, &worker).await;
            sleep(SECOND * 20).await;
        }
        worker.read(0, cluster.plan.span).await.expect("reads are relayed too");
        servers[..4].iter().for_each(|server| cluster.world.mend(server, &machine));
        Ok(())
    });
}

#[test]
fn a_client_with_no_route_to_the_leader_still_makes_files() {
    passes(3, plan("2+2", 5), async |cluster, workload| {
        let (mut worker, machine, _) = writer(cluster, workload).await;
        let (machine, leader) = ([machine], [cluster.with_role(Role::Meta)[0].node.clone()]);
        set_paths(cluster, false, &machine, &leader);
        timeout(SECOND * 12, worker.create("b", false)).await.expect("it is relayed").expect("and succeeds");
        sleep(SECOND * 2).await;
        let findings = broken_routes(cluster).await;
        assert!(findings.iter().any(|it| it.starts_with("the metadata node meta0:1")), "{findings:?}");
        set_paths(cluster, true, &machine, &leader);
        worker.unlink("b").await.expect("all is well");
        Ok(())
    });
}

#[test]
fn a_server_that_is_paused_or_restarted_is_not_taken_for_a_broken_route() {
    passes(3, plan("2+2", 5), async |cluster, workload| {
        let (worker, _, servers) = writer(cluster, workload).await;
        let write_on = async || {
            for _ in 0..8 {
                worker.write(0, cluster.plan.span).await.expect("one fault stops no write");
                sleep(SECOND).await;
            }
        };
        servers[0].pause();
        write_on().await;
        servers[0].resume();
        write_on().await;
        servers[0].kill();
        cluster.hold_down_while(&props::daemon(cluster, &servers[0]), write_on()).await;
        write_on().await;
        assert_eq!(cluster.world.count_rare(Cue::Relayed), 0);
        Ok(())
    });
}

#[test]
fn a_server_relays_to_no_address_outside_its_cluster() {
    passes(1, plan("2+2", 5), async |cluster, _| {
        let (outsider, caller) = (cluster.world.node("outsider"), cluster.world.node("admin"));
        let mut port = outsider.boot().listen("outsider:1").await.expect("the port is free");
        cluster.world.cut(&caller, &outsider);
        let relay = cluster.with_role(Role::Store)[0].address();
        let relays: Relays = Arc::new(move || vec![relay.clone()]);
        let link = Link::with_relays(
            &cluster.console,
            "outsider:1",
            Service::Store,
            cluster.key.clone().into(),
            Some(relays),
        );
        tokio::select! { biased;
            _ = port.accept() => panic!("the relay has connected"),
            reply = link.call(Message::default()) => assert!(reply.is_err()),
        }
        Ok(())
    });
}
