//! Nodes come back at other addresses. Here an address is a machine's name, so a node moves when its disk does.

use client::MetaLink;
use client::namespace::OpenOptions;
use cue::Cue;
use protocol::cluster::GetStatus;
use protocol::status::Health;
use tokio::time::{sleep, timeout};

use crate::site::{Site, count, make_all, scenario, seconds, voters};

/// Stops the nodes on the machines `from`, and puts each one's disk in the machine at the same place in `to`.
fn move_disks(site: &Site, from: &str, to: &str) {
    site.power_off(from);
    let images = Vec::from_iter(from.split(' ').map(|name| site.world.node(name).snapshot()));
    to.split(' ').zip(images).for_each(|(name, image)| site.world.node(name).restore(image));
    // A node that starts looks for a copy of itself at its old address, which takes seconds if that machine is off.
    from.split(' ').for_each(|name| drop(site.world.node(name).boot()));
}

/// Waits for full health, and demands that no seat and no vote changed hands on the way.
async fn await_health_with_nothing_rebuilt(site: &Site, link: &MetaLink, changes_before: u64) {
    let is_whole = async || {
        link.call(GetStatus).await.is_ok_and(|status| status.health == Health::Ok && status.voters_whole)
    };
    let healed = async {
        while !is_whole().await {
            sleep(seconds(1)).await;
        }
    };
    timeout(seconds(30), healed).await.expect("the cluster finds itself");
    sleep(seconds(120)).await;
    assert!(is_whole().await);
    assert_eq!(changes_of_hands(site), changes_before);
}

fn changes_of_hands(site: &Site) -> u64 {
    [Cue::Replace, Cue::Move, Cue::VotersChanged].map(|path| site.world.count_rare(path)).iter().sum()
}

#[test]
fn every_node_comes_back_at_a_new_address_and_knows_only_the_metadata_node() {
    // With four servers the metadata node does not vote, and only passes the addresses on.
    for servers in [4, 8] {
        scenario(async |site| {
            make_all(&site.cluster(servers).await, 0..20).await;
            let names = |meta: &str, server| {
                (0..servers).fold(meta.to_owned(), |all, n| format!("{all} {server}{n}"))
            };
            let before = changes_of_hands(site);
            move_disks(site, &names("m0", "s"), &names("m1", "t"));
            site.start_knowing(&names("m1", "t"), "m1").await;
            let link = site.link("m1");
            await_health_with_nothing_rebuilt(site, &link, before).await;
            assert_eq!(count(&link).await, 20);
            assert!(voters(&link).await.iter().all(|name| name == "m1" || name.starts_with('t')));
        });
    }
}

#[test]
fn servers_swap_addresses_under_a_client_with_an_open_file() {
    let swaps = [
        ("s0 s1 s2 s3 s4 s5 s6 s7", "s1 s0 s3 s2 s5 s4 s7 s6"),
        ("s0 s1 s2 s3 s4 s5 s6 s7", "s1 s2 s3 s4 s5 s6 s7 s0"),
        ("s2 s5", "s5 s2"),
    ];
    for (from, to) in swaps {
        scenario(async |site| {
            let link = site.cluster(8).await;
            let file = site.client("mount").await.create_path("f", OpenOptions::default()).await.unwrap();
            file.write_all(0, &[1; 300_000]).await.unwrap();
            let before = changes_of_hands(site);
            move_disks(site, from, to);
            let start = async {
                for name in to.split(' ') {
                    site.start(name).await;
                    sleep(site.world.dice().millis(0..=700)).await;
                }
            };
            tokio::join!(file.write_all(100_000, &[2; 100_000]), start).0.unwrap();
            await_health_with_nothing_rebuilt(site, &link, before).await;
            let expected = [[1; 100_000], [2; 100_000], [1; 100_000]].concat();
            assert!(file.read(0, 1 << 20).await.unwrap() == expected);
        });
    }
}

#[test]
fn voters_that_have_swapped_addresses_find_one_another_with_no_metadata_node() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        make_all(&link, 0..20).await;
        site.power_off("m0");
        move_disks(site, "s0 s1 s2 s3 s4", "s1 s2 s3 s4 s0");
        site.start("s0 s1 s2 s3 s4").await;
        assert_eq!(timeout(seconds(30), count(&link)).await, Ok(20));
    });
}

#[test]
fn a_client_follows_the_voters_by_way_of_a_server_that_has_stayed() {
    scenario(async |site| {
        let link = site.cluster(8).await;
        let client = site.client("mount").await;
        client.create_path("before", OpenOptions::default()).await.unwrap();
        let from = voters(&link).await.join(" ");
        let to = from.replace("m0", "m1").replace('s', "t");
        move_disks(site, &from, &to);
        site.start_knowing(&to, "m1").await;
        client.create_path("after", OpenOptions::default()).await.unwrap();
    });
}
