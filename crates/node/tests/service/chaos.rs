//! Random faults under a load of creates and lookups. Whatever was acknowledged is seen by every later
//! lookup, nothing is made twice, and once the faults stop the service mends itself.

use std::cell::Cell;
use std::collections::BTreeMap;

use client::MetaLink;
use futures::future::join_all;
use protocol::cluster::{GetStatus, Retire, Retirement};
use protocol::namespace::{Find, Place, ROOT};
use simhost::{Image, Latency, Stop, World};
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, await_voters, make, scenario, seconds};

const FAULTS: usize = 10;
const CLIENTS: u32 = 3;

#[test]
fn random_faults_lose_no_name_and_repeat_no_request() {
    scenario(async |site| {
        let servers = site.world.dice().range(4..=7);
        let admin = site.cluster(servers).await.with_deadline(None);
        let mut names: Vec<_> = (0..servers).map(|server| format!("s{server}")).collect();
        names.push("m0".into());
        site.world.set_latency(Latency { usual: 5, slow_share: 0.01, slow: 300 });
        let mut links = Vec::new();
        for _ in 0..CLIENTS {
            links.push(site.link(&names.join(" ")).with_deadline(None));
        }
        let (world, done) = (site.world.clone(), Cell::new(false));
        let loads = (0..CLIENTS).map(|client| load(&world, &links, client, &done));
        let faults = async {
            let mut images = BTreeMap::new();
            for _ in 0..FAULTS {
                strike(site, &admin, &names, &mut images).await;
            }
            done.set(true);
        };
        let (made, ()) = tokio::join!(join_all(loads), faults);
        // A second wiped server gets no vote until an operator has confirmed that one of the two disks is lost.
        let status = admin.call(GetStatus).await.unwrap();
        let displaced = status.servers.iter().filter(|server| server.displaced_from.is_some());
        for server in displaced.skip(1) {
            admin
                .call(Retire { server: server.id, how: Retirement::ForceTrustingClocks })
                .await
                .unwrap()
                .unwrap();
        }
        if servers > 4 {
            timeout(seconds(60), await_leader(&admin, "m0")).await.expect("the metadata node leads again");
        }
        for name in made.into_iter().flatten() {
            assert!(exists(&admin, name).await, "{name} was lost");
        }
    });
}

/// Makes names, and has another client look for each. Gives those that it made.
async fn load(world: &World, links: &[MetaLink], client: u32, done: &Cell<bool>) -> Vec<u32> {
    let mut made = Vec::new();
    while !done.get() {
        let name = made.len() as u32 * CLIENTS + client;
        make(&links[client as usize], name).await;
        assert!(exists(&world.dice().pick(links), name).await, "{name} was not seen");
        made.push(name);
        sleep(world.dice().millis(0..=800)).await;
    }
    made
}

async fn exists(link: &MetaLink, name: u32) -> bool {
    let found = link.call(Find(Place::new(ROOT, name.to_string().as_bytes()))).await;
    found.expect("it has no deadline").is_ok()
}

/// One fault, and its undoing.
async fn strike(site: &mut Site, admin: &MetaLink, names: &[String], images: &mut BTreeMap<String, Image>) {
    let dice = site.world.dice().fork();
    let leader = admin.leader().map(|address| address.replace(":1", "")).filter(|_| dice.chance(0.5));
    let name = leader.unwrap_or_else(|| dice.pick(names));
    let (node, outage) = (site.world.node(&name), sleep(dice.millis(0..=15_000)));
    let keepsake = dice.pick(names);
    images.entry(keepsake.clone()).or_insert_with(|| site.world.node(&keepsake).snapshot());
    match dice.range(0..7) {
        0 => {
            node.pause();
            outage.await;
            return node.resume();
        }
        1 => {
            let pairs = names.iter().flat_map(|from| names.iter().map(move |to| (from, to)));
            let cuts: Vec<_> = pairs.filter(|(from, to)| from != to && dice.chance(0.3)).collect();
            cuts.iter().for_each(|(from, to)| site.world.cut(&site.world.node(from), &site.world.node(to)));
            outage.await;
            return cuts
                .iter()
                .for_each(|(from, to)| site.world.mend(&site.world.node(from), &site.world.node(to)));
        }
        2 => {
            site.power_off(&names.join(" "));
            for name in names {
                site.start(name).await;
                sleep(dice.millis(0..=2000)).await;
            }
            return;
        }
        3 => node.stop_after_disk_changes(dice.range(0..40), Stop::PowerOff),
        4 => node.kill(),
        forgets => {
            // Disks are lost one at a time, and only once the last loss has been made good.
            sleep(seconds(20)).await;
            await_voters(admin, |voters| voters.len() >= 4).await;
            match images.remove(&name).filter(|_| forgets == 5) {
                Some(image) => node.restore(image),
                None => node.wipe(),
            }
            outage.await;
            site.start_knowing(&name, &names.join(" ")).await;
            return sleep(seconds(20)).await;
        }
    }
    outage.await;
    site.start(&name).await;
}
