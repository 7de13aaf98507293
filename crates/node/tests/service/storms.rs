//! A slow or silent part of the cluster does not make the rest multiply its dials and requests. Relays are on, as they are shipped.

use client::namespace::OpenOptions;
use client::{Client, MetaLink};
use cue::Cue;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, await_voters, make, scenario, seconds, voters};

async fn cluster(site: &mut Site, servers: u32) -> MetaLink {
    site.relays = true;
    let link = site.cluster(servers).await;
    await_leader(&link, "m0").await;
    link
}

fn dials(site: &Site, names: &[String]) -> u64 {
    names.iter().map(|name| site.world.count_dials(&site.world.node(name))).sum()
}

fn numbered(prefix: &str, count: u32) -> Vec<String> {
    (0..count).map(|number| format!("{prefix}{number}")).collect()
}

async fn connected_clients(site: &Site, names: &[String]) -> Vec<Client> {
    let clients = join_all(names.iter().map(|name| site.client(name))).await;
    for client in &clients {
        client.servers().fetch_all(client.meta()).await.unwrap();
        client.servers().connect_all().await;
    }
    clients
}

#[test]
fn a_pause_of_all_voters_costs_each_process_a_few_dials() {
    scenario(async |site| {
        let (link, servers, mounts) = (cluster(site, 24).await, numbered("s", 24), numbered("c", 8));
        await_voters(&link, |voters| voters.len() >= 8).await;
        let _clients = connected_clients(site, &mounts).await;
        sleep(seconds(5)).await;
        let (voting, before) = (voters(&link).await, [&servers, &mounts].map(|it| dials(site, it)));
        voting.iter().for_each(|name| site.world.node(name).pause());
        sleep(seconds(10)).await;
        voting.iter().for_each(|name| site.world.node(name).resume());
        make(&link, 0).await;
        sleep(seconds(5)).await;
        let each = [(dials(site, &servers) - before[0]) / 24, (dials(site, &mounts) - before[1]) / 8];
        println!("dials for each server and mount: {each:?}");
        assert!(each[0] <= 70 && each[1] <= 20, "dials for each server and mount: {each:?}");
    });
}

#[test]
fn calls_to_a_slow_leader_keep_their_links_to_the_voters() {
    scenario(async |site| {
        let link = cluster(site, 7).await;
        let (voting, caller) = (voters(&link).await, ["client2".to_owned()]);
        let before = dials(site, &caller);
        site.world.node(&caller[0]).set_link_delay(seconds(1) * 7 / 10);
        for name in 0..30 {
            // An answer at the very instant of the next call would vouch for the leader, and spare that call its search.
            sleep(seconds(1) / 10).await;
            make(&link, name).await;
        }
        let made = dials(site, &caller) - before;
        // A connection that takes over a second is attempted twice.
        assert!(made <= 2 * voting.len() as u64, "{made} dials");
    });
}

#[test]
fn stuck_writes_share_their_probes() {
    scenario(async |site| {
        let (_link, client) = (cluster(site, 5).await, site.client("a").await);
        let file = client.create_path("f", OpenOptions::default()).await.unwrap();
        file.write_all(8 << 20, b"end").await.unwrap();
        // With two of five servers left, no write can complete.
        let paused = numbered("s", 3).into_iter().map(|name| site.world.node(&name)).collect::<Vec<_>>();
        paused.iter().for_each(|server| server.pause());
        let bytes = vec![1; 100_000];
        let mut writes = std::pin::pin!(join_all((0..32).map(|rank| file.write_all(rank * 200_000, &bytes))));
        assert!(timeout(seconds(6), &mut writes).await.is_err());
        let probes = site.world.count_rare(Cue::StuckRoundProbesAServer);
        assert!((1..=40).contains(&probes), "{probes} probes");
        paused.iter().for_each(|server| server.resume());
        writes.await.into_iter().for_each(|written| written.unwrap());
    });
}
