//! One node's bad network or clock costs only time, and health says what a job would meet. Relays are on, as they are shipped.

use client::namespace::{LEASE_TIME, Lock, LockFamily, LockMode, LockOwner, OpenOptions, ROOT};
use client::{Client, Handle, MetaLink};
use cue::Cue;
use protocol::cluster::{GetStatus, Maintain};
use protocol::status::{Health, ServerState, ServerStatus};
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, count, make, make_all, scenario, seconds, voters};

async fn cluster(site: &mut Site, servers: u32) -> MetaLink {
    site.relays = true;
    let link = site.cluster(servers).await;
    await_leader(&link, "m0").await;
    link
}

fn names(servers: std::ops::Range<u32>) -> Vec<String> {
    servers.map(|server| format!("s{server}")).collect()
}

fn exclusive() -> Lock {
    let (family, mode) = (LockFamily::Whole, LockMode::Exclusive);
    Lock { family, owner: LockOwner(1), mode, range: Lock::EVERYTHING, pid: 0, uid: 0 }
}

async fn open(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.unwrap()
}

async fn locked(client: &Client, name: &str) -> Handle {
    let file = open(client, name).await;
    file.lock(exclusive()).await.unwrap();
    file
}

fn sever(site: &Site, one: &str, others: &[String]) {
    for other in others {
        site.world.cut(&site.world.node(one), &site.world.node(other));
        site.world.cut(&site.world.node(other), &site.world.node(one));
    }
}

fn narrow(site: &Site, one: &str, others: &[String]) {
    for other in others.iter().filter(|&other| other != one) {
        site.world.set_narrow(&site.world.node(one), &site.world.node(other), true);
    }
}

async fn row(link: &MetaLink, name: &str) -> ServerStatus {
    let servers = link.call(GetStatus).await.unwrap().servers;
    servers.into_iter().find(|server| server.address == format!("{name}:1")).unwrap()
}

async fn await_state(link: &MetaLink, name: &str, state: ServerState) {
    while row(link, name).await.state != state {
        sleep(seconds(1)).await;
    }
}

async fn await_health(link: &MetaLink) {
    while link.call(GetStatus).await.unwrap().health != Health::Ok {
        sleep(seconds(1)).await;
    }
}

async fn non_voters(link: &MetaLink, servers: u32) -> Vec<String> {
    let voting = voters(link).await;
    names(0..servers).into_iter().filter(|name| !voting.contains(name)).collect()
}

/// Restarts the metadata node again and again, until `goal` is reached. Fails after `limit` seconds.
async fn beside_elections(site: &mut Site, period: u64, limit: u64, goal: impl Future<Output = ()>) {
    let restarts = async {
        for _ in 0..limit / period {
            site.world.node("m0").kill();
            site.start("m0").await;
            sleep(seconds(period)).await;
        }
    };
    tokio::select! {
        biased;
        () = restarts => panic!("there was no progress while leaders changed"),
        () = goal => {}
    }
}

#[test]
fn a_leader_behind_a_firewall_gives_way_and_nobody_loses_a_lock_or_an_unlinked_file() {
    scenario(async |site| {
        let (link, client) = (cluster(site, 7).await, site.client("a").await);
        let file = locked(&client, "f").await;
        file.write_all(0, b"kept").await.unwrap();
        client.unlink(ROOT, b"f").await.unwrap();
        site.world.set_firewalled(&site.world.node("m0"), true);
        timeout(LEASE_TIME, make(&link, 0)).await.expect("another node leads");
        for name in 1..40 {
            sleep(seconds(1)).await;
            timeout(seconds(2), make(&link, name)).await.expect("the lead is not handed back");
        }
        site.world.set_firewalled(&site.world.node("m0"), false);
        await_leader(&link, "m0").await;
        file.write_all(4, b"!").await.unwrap();
        assert_eq!(file.read(0, 9).await.unwrap(), &b"kept!"[..]);
    });
}

/// With no relays, the voters can still call the leader, so it keeps the lead. Clients fare like most of the servers.
#[test]
fn no_lease_runs_down_while_the_leader_hears_only_a_few_servers() {
    scenario(async |site| {
        let link = site.cluster(16).await;
        await_leader(&link, "m0").await;
        let client = site.client("a").await;
        let file = locked(&client, "f").await;
        let (leader, far) = (site.world.node("m0"), [non_voters(&link, 16).await, vec!["a".into()]].concat());
        far.iter().for_each(|name| site.world.cut(&site.world.node(name), &leader));
        sleep(LEASE_TIME * 2).await;
        far.iter().for_each(|name| site.world.mend(&site.world.node(name), &leader));
        sleep(LEASE_TIME).await;
        file.write_all(0, b"still locked").await.unwrap();
    });
}

#[test]
fn a_leader_whose_port_loses_large_packets_gives_way() {
    scenario(async |site| {
        let (link, client) = (cluster(site, 7).await, site.client("a").await);
        make_all(&link, 0..200).await;
        narrow(site, "m0", &[names(0..7), vec!["a".into()]].concat());
        assert_eq!(count(client.meta()).await, 200);
        for _ in 0..30 {
            sleep(seconds(1)).await;
            assert_eq!(timeout(seconds(2), count(client.meta())).await, Ok(200));
        }
    });
}

#[test]
fn a_route_to_the_leader_that_loses_large_packets_is_relayed() {
    scenario(async |site| {
        let (link, client) = (cluster(site, 5).await, site.client("a").await);
        make_all(&link, 0..200).await;
        narrow(site, "m0", &["a".into()]);
        assert_eq!(count(client.meta()).await, 200);
    });
}

#[test]
fn servers_with_no_route_to_the_leader_stay_up_and_can_restart_even_if_they_are_most() {
    scenario(async |site| {
        let link = cluster(site, 16).await;
        let near = &voters(&link).await[..6];
        let far = Vec::from_iter(names(0..16).into_iter().filter(|name| !near.contains(name)));
        sever(site, "m0", &far);
        sleep(seconds(30)).await;
        make(&link, 0).await;
        site.stop(&far[0]).await;
        site.start(&far[0]).await;
        sleep(seconds(30)).await;
        for name in &far {
            assert_eq!(row(&link, name).await.state, ServerState::Up, "{name}");
        }
        open(&site.client("a").await, "f").await.write_all(0, &[1; 100_000]).await.unwrap();
    });
}

#[test]
fn clients_that_reach_neither_the_leader_nor_most_servers_keep_their_leases() {
    scenario(async |site| {
        cluster(site, 16).await;
        let mut held = Vec::new();
        for name in ["a", "b", "c", "d", "e", "f"] {
            let client = site.client(name).await;
            held.push((locked(&client, name).await, client));
            sever(site, name, &[names(0..14), vec!["m0".into()]].concat());
        }
        sleep(LEASE_TIME * 3).await;
        assert_eq!(site.world.count_rare(Cue::LeaseLapsed), 0);
    });
}

#[test]
fn a_dead_clients_lock_passes_on_while_leaders_keep_changing_and_a_live_ones_does_not() {
    scenario(async |site| {
        cluster(site, 5).await;
        let (dead, live) = (site.client("a").await, site.client("b").await);
        let (_lost, kept, wanted) =
            (locked(&dead, "f").await, locked(&live, "g").await, open(&live, "f").await);
        site.power_off("a");
        beside_elections(site, 10, 60, async { wanted.lock(exclusive()).await.unwrap() }).await;
        beside_elections(site, 5, 100, sleep(seconds(60))).await;
        kept.write_all(0, b"still locked").await.unwrap();
    });
}

#[test]
fn a_lease_that_is_heard_again_has_its_full_time_under_the_next_leader() {
    scenario(async |site| {
        let (link, client) = (cluster(site, 5).await, site.client("a").await);
        let begin = protocol::namespace::BeginLease { holds: Vec::new() };
        let lease = client.meta().call(begin).await.unwrap().unwrap();
        sleep(LEASE_TIME - seconds(2)).await;
        for is_last in [false, true] {
            assert!(
                link.call(protocol::namespace::ConfirmLease(lease)).await.unwrap().is_some(),
                "{is_last}"
            );
            site.power_off("m0");
            sleep(LEASE_TIME).await;
        }
    });
}

#[test]
fn a_dead_server_is_replaced_while_leaders_keep_changing() {
    scenario(async |site| {
        let link = cluster(site, 8).await;
        let dead = non_voters(&link, 8).await.remove(0);
        site.power_off(&dead);
        beside_elections(site, 30, 150, await_state(&link, &dead, ServerState::Replaced)).await;
    });
}

async fn two_servers_take_no_fragments(site: &mut Site, set_fault: impl Fn(&Site, &str, bool)) {
    let (link, client) = (cluster(site, 12).await, site.client("a").await);
    let (file, broken) = (open(&client, "f").await, &non_voters(&link, 12).await[..2]);
    broken.iter().for_each(|name| set_fault(site, name, true));
    sleep(seconds(90)).await;
    for name in broken {
        let row = row(&link, name).await;
        assert_eq!((row.state, row.seats), (ServerState::Unreachable, 0));
    }
    file.write_all(0, &[1; 200_000]).await.unwrap();
    broken.iter().for_each(|name| set_fault(site, name, false));
    await_state(&link, &broken[0], ServerState::Up).await;
    await_health(&link).await;
}

#[test]
fn servers_behind_a_firewall_are_replaced() {
    scenario(async |site| {
        two_servers_take_no_fragments(site, |site, name, is_on| {
            site.world.set_firewalled(&site.world.node(name), is_on);
        })
        .await;
    });
}

#[test]
fn servers_whose_ports_lose_large_packets_are_replaced() {
    scenario(async |site| {
        two_servers_take_no_fragments(site, |site, name, is_on| {
            for other in [names(0..12), vec!["m0".into(), "a".into()]].concat() {
                site.world.set_narrow(&site.world.node(name), &site.world.node(&other), is_on);
            }
        })
        .await;
    });
}

#[test]
fn a_client_whose_routes_lose_large_packets_fails_its_check_and_evicts_nobody() {
    scenario(async |site| {
        let (link, client) = (cluster(site, 5).await, site.client("a").await);
        await_health(&link).await;
        assert_eq!(client.obstacle_to_writes().await.unwrap(), None);
        narrow(site, "a", &names(0..5));
        assert!(client.obstacle_to_writes().await.unwrap().is_some_and(|it| it.contains("cannot reach")));
        sleep(seconds(30)).await;
        assert_eq!(link.call(GetStatus).await.unwrap().health, Health::Ok);
    });
}

#[test]
fn a_step_of_the_leaders_clock_does_not_end_a_maintenance() {
    scenario(async |site| {
        let link = cluster(site, 8).await;
        await_health(&link).await;
        let absent = non_voters(&link, 8).await.remove(0);
        let servers = Some(vec![row(&link, &absent).await.id]);
        link.call(Maintain { servers, length: seconds(1800) }).await.unwrap().unwrap();
        site.stop(&absent).await;
        sleep(site.grace * 2).await;
        for hours in 1..4 {
            site.world.node("m0").set_clock_error(hours * 3_600_000);
            sleep(seconds(12)).await;
        }
        assert_eq!(row(&link, &absent).await.state, ServerState::Down);
    });
}
