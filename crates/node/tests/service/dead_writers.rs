//! What a client still holds for a process that has gone must not land over the writes of its successor.

use client::namespace::{Access, OpenOptions};
use client::{Client, Handle, Liveness};
use futures::future::{join, join_all};
use host::Task;
use simhost::Latency;
use tokio::time::{sleep, timeout};

use crate::late_truncates::{OLD, Scene};
use crate::site::{Site, await_leader, scenario, seconds};

const SERVERS: [&str; 5] = ["s0", "s1", "s2", "s3", "s4"];

async fn two_clients(site: &mut Site) -> [Client; 2] {
    await_leader(&site.cluster(5).await, "m0").await;
    [site.client("dead").await, site.client("next").await]
}

async fn open(client: &Client, access: Access) -> Handle {
    client.create_path("f", OpenOptions { access, ..OpenOptions::default() }).await.unwrap()
}

/// Cuts or mends the paths from the first client to the servers.
fn set_paths(site: &Site, open: bool) {
    for server in SERVERS.map(|name| site.world.node(name)) {
        let dead = site.world.node("dead");
        if open { site.world.mend(&dead, &server) } else { site.world.cut(&dead, &server) }
    }
}

/// A client begins to write `DEAD` on condition that it overwrites nothing, and is stalled. Its clock is ahead. Returns both
/// clients, that write, and the other's handle.
async fn leave_a_write(site: &mut Site) -> ([Client; 2], Task<client::Result<()>>, Handle) {
    let clients = two_clients(site).await;
    let (dead, next) = (open(&clients[0], Access::WRITE).await, open(&clients[1], Access::WRITE).await);
    site.world.node("dead").set_clock_error(3_600_000);
    set_paths(site, false);
    let write =
        clients[0].host().spawn(Liveness::if_vacant().scope(async move { dead.write(0, b"DEAD").await }));
    sleep(seconds(5)).await;
    (clients, write, next)
}

/// The other node then writes at `offset`.
async fn leave_a_write_and_write_at(site: &mut Site, offset: u64) -> (client::Result<()>, Vec<u8>) {
    let (clients, dead, next) = leave_a_write(site).await;
    next.write(offset, b"next").await.unwrap();
    next.sync().await.unwrap();
    set_paths(site, true);
    let stored = dead.await;
    (stored, open(&clients[1], Access::READ).await.read(0, 100).await.unwrap().into())
}

#[test]
fn a_write_if_vacant_fails_rather_than_land_over_the_next_job() {
    scenario(async |site| {
        let (stored, bytes) = leave_a_write_and_write_at(site, 0).await;
        assert_eq!(bytes, b"next");
        assert!(stored.is_err(), "the loss is reported");
    });
}

#[test]
fn a_write_if_vacant_is_stored_if_it_overwrites_nothing() {
    scenario(async |site| {
        let (stored, bytes) = leave_a_write_and_write_at(site, 4).await;
        assert_eq!(bytes, b"DEADnext");
        stored.unwrap();
    });
}

/// The next job's record is not there yet when the stalled write's intent arrives, but its intent is.
#[test]
fn a_write_if_vacant_yields_to_a_write_that_is_between_its_rounds() {
    scenario(async |site| {
        let (clients, dead, next) = leave_a_write(site).await;
        let (machine, servers) = (site.world.node("next"), SERVERS.map(|name| site.world.node(name)));
        servers.iter().for_each(|server| site.world.cut(server, &machine));
        let write = async {
            next.write(0, b"next").await.unwrap();
            next.sync().await.unwrap();
        };
        let let_go = async {
            sleep(seconds(1)).await;
            set_paths(site, true);
            assert!(dead.await.is_err(), "the loss is reported");
            servers.iter().for_each(|server| site.world.mend(server, &machine));
        };
        join(write, let_go).await;
        assert_eq!(open(&clients[1], Access::READ).await.read(0, 100).await.unwrap(), "next");
    });
}

/// Its first round arrives, and the answers are lost. So it meets its own intent.
#[test]
fn a_write_if_vacant_is_stored_though_its_first_round_is_sent_again() {
    scenario(async |site| {
        let (clients, dead, _next) = leave_a_write(site).await;
        let (machine, servers) = (site.world.node("dead"), SERVERS.map(|name| site.world.node(name)));
        servers.iter().for_each(|server| site.world.cut(server, &machine));
        set_paths(site, true);
        sleep(seconds(1)).await;
        machine.reset_connections(1.0);
        servers.iter().for_each(|server| site.world.mend(server, &machine));
        dead.await.unwrap();
        assert_eq!(open(&clients[1], Access::READ).await.read(0, 100).await.unwrap(), "DEAD");
    });
}

#[test]
fn an_append_whose_caller_has_gone_does_not_land_over_a_later_write() {
    scenario(async |site| {
        let clients = two_clients(site).await;
        let (dead, next) =
            (open(&clients[0], Access::READ_WRITE).await, open(&clients[1], Access::READ_WRITE).await);
        dead.append(b"old ").await.unwrap();
        // The servers tell it the old size, but their answers are held up.
        let (machine, servers) = (site.world.node("dead"), SERVERS.map(|name| site.world.node(name)));
        servers.iter().for_each(|server| site.world.cut(server, &machine));
        assert!(timeout(seconds(1), dead.append(b"DEAD")).await.is_err());

        next.write(4, b"next").await.unwrap();
        servers.iter().for_each(|server| site.world.mend(server, &machine));
        sleep(seconds(30)).await;
        assert_eq!(next.read(0, 100).await.unwrap(), "old next");
    });
}

/// The dead writer's clock is ahead. Its intent is on the servers, and its record arrives after the append has returned.
#[test]
fn a_dead_write_does_not_replace_a_later_append_that_raced_with_a_truncate() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let (truncater, end) = (site.client("truncater").await, OLD.len() as u64);
        let servers = SERVERS.map(|name| site.world.node(name));
        site.world.node("b").set_link_latency(Some(Latency { usual: 30, slow_share: 0.0, slow: 0 }));
        let mut raced = 0;
        for millis in (0..800u64).step_by(20) {
            scene.empty(0).await.unwrap();
            scene.dying.write(0, OLD).await.unwrap();
            scene.machine.set_clock_error(3_600_000 * (millis as i64 + 1));
            servers.iter().for_each(|server| site.world.cut(server, &scene.machine));
            let hold_up_record = async {
                sleep(seconds(1) / 10).await;
                servers.iter().for_each(|server| site.world.cut(&scene.machine, server));
                servers.iter().for_each(|server| site.world.mend(server, &scene.machine));
            };
            let write = timeout(seconds(1) / 2, scene.dying.write(end, b"DEAD"));
            assert!(join(write, hold_up_record).await.0.is_err());

            let truncate = async {
                sleep(seconds(millis.saturating_sub(400)) / 1000).await;
                truncater.truncate(scene.dying.id(), 40).await.unwrap();
            };
            let append = async {
                sleep(seconds(400u64.saturating_sub(millis)) / 1000).await;
                scene.next.append(b"line").await
            };
            let offset = join(append, truncate).await.0.unwrap();
            servers.iter().for_each(|server| site.world.mend(&scene.machine, server));
            sleep(seconds(5)).await;
            assert_eq!(scene.next.read(offset, 4).await.unwrap(), "line", "after {millis} ms");
            raced += usize::from(offset == end);
        }
        assert!((1..40).contains(&raced), "the truncate must come before some appends, and after others");
    });
}

#[test]
fn intents_that_dead_writers_leave_behind_bring_a_new_epoch_before_they_stop_their_user() {
    scenario(async |site| {
        site.pile_limit = 8;
        let scene = Scene::set(site).await;
        let servers = SERVERS.map(|name| site.world.node(name));
        for round in 0..3 {
            for _ in 0..2 {
                timeout(seconds(5), scene.dying.write(0, OLD)).await.expect("it is at the limit").unwrap();
            }
            servers.iter().for_each(|server| site.world.cut(server, &scene.machine));
            let writes = join_all((0..5).map(|nth| scene.dying.write(100 + 10 * round + nth, b"D")));
            assert!(timeout(seconds(1), client::without_offers(writes)).await.is_err());
            servers.iter().for_each(|server| site.world.mend(server, &scene.machine));
            sleep(seconds(65)).await;
        }
        assert_eq!(scene.contents().await, OLD, "only intents were sent");
    });
}
