//! Rebuilds onto disks that cannot take them, which stop while applications still have room, and over slow links.

use std::cell::Cell;

use client::Client;
use client::namespace::OpenOptions;
use cue::Cue;
use futures::future::join_all;
use protocol::cluster::GetStatus;
use simhost::Latency;
use tokio::time::{sleep, timeout};

use crate::site::{Site, scenario, seconds, voters};
use crate::voters::await_health;

/// Six servers at 2+2, each with about 8 MiB of one file.
async fn loaded(site: &mut Site) -> Client {
    site.start("m0 s0 s1 s2 s3 s4 s5").await;
    site.link("m0").format(6, "2+2".parse().ok(), |_| {}).await.unwrap();
    let client = site.client("a").await;
    for name in 0..192 {
        write(&client, &name.to_string(), 128 << 10).await;
    }
    sleep(seconds(30)).await;
    client
}

async fn write(client: &Client, name: &str, bytes: usize) {
    let file = client.create_path(name, OpenOptions::default()).await.unwrap();
    file.write(0, &vec![7; bytes]).await.unwrap();
}

/// Leaves room on each disk for a ninth as much again as it holds.
async fn shrink_disks(site: &Site, client: &Client) {
    for server in client.meta().call(GetStatus).await.unwrap().servers {
        let node = site.world.node(server.address.trim_end_matches(":1"));
        node.set_capacity(server.space.total - server.space.free + server.space.used / 9);
    }
}

/// How full the fullest disk is, in percent, once rebuilding has gone as far as it will.
async fn fullest_in_the_end(client: &Client) -> u64 {
    sleep(seconds(200)).await;
    let servers = client.meta().call(GetStatus).await.unwrap().servers;
    servers.iter().map(|server| server.space.percent_full()).max().unwrap()
}

#[test]
fn a_rebuild_stops_short_of_the_last_room_though_there_was_enough_when_it_began() {
    scenario(async |site| {
        let client = loaded(site).await;
        site.power_off("s5");
        site.world.next_rare(Cue::Replace).await;
        shrink_disks(site, &client).await;
        let fullest = fullest_in_the_end(&client).await;
        assert!((94..=96).contains(&fullest), "a disk is {fullest}% full");
        write(&client, "new", 16 << 10).await;
    });
}

#[test]
fn rescues_leave_room_too() {
    scenario(async |site| {
        let client = loaded(site).await;
        shrink_disks(site, &client).await;
        sleep(seconds(5)).await;
        // The one server that does not vote is among the two. Otherwise it would get a voter, whose files are no rescue's.
        let voters = client.meta().call(GetStatus).await.unwrap().voters;
        let (mut lost, voting): (Vec<_>, Vec<_>) = ["s0", "s1", "s2", "s3", "s4", "s5"]
            .into_iter()
            .partition(|name| !voters.contains(&format!("{name}:1")));
        lost.extend(voting.last());
        assert_eq!(lost.len(), 2);
        site.power_off(&lost.join(" "));
        let fullest = fullest_in_the_end(&client).await;
        assert!((96..=98).contains(&fullest), "a disk is {fullest}% full");
        write(&client, "new", 16 << 10).await;
    });
}

/// The one server that does not vote must take a lost voter's place, while rescues use up the room on its disk.
/// On so small a disk the voter needs more than the fortieth that rescues leave, so that disk alone may end up full.
#[test]
fn a_new_voter_fits_on_a_disk_that_rescues_are_filling() {
    scenario(async |site| {
        let (client, link) = (loaded(site).await, site.link("m0"));
        shrink_disks(site, &client).await;
        sleep(seconds(5)).await;
        let seated = voters(&link).await;
        let newcomer = site.nodes.keys().find(|name| !seated.contains(name)).unwrap().clone();
        let before = client.meta().call(GetStatus).await.unwrap().servers;
        site.power_off(&seated[4..].join(" "));
        let fullest = fullest_in_the_end(&client).await;
        assert!(fullest >= 96, "no disk is over {fullest}% full");
        for server in client.meta().call(GetStatus).await.unwrap().servers {
            let (name, space) = (server.address.trim_end_matches(":1"), server.space);
            if name == newcomer {
                let old = before.iter().find(|it| it.id == server.id).unwrap().space;
                assert!(old.has_room_to_rescue(space.used - old.used), "from {old:?} to {space:?}");
            } else {
                assert!(space.percent_full() <= 99, "{name} has {space:?}");
            }
        }
        assert!(voters(&link).await.contains(&newcomer));
        assert!(client.meta().call(GetStatus).await.unwrap().voters_whole);
        for name in (0..192).map(|name| name.to_string()) {
            let bytes = client.open_path(&name).await.unwrap().read(0, 128 << 10).await.unwrap();
            assert!(Vec::from(bytes) == [7; 128 << 10]);
            client.remove_path(&name).await.unwrap();
        }
        sleep(seconds(60)).await;
        write(&client, "new", 128 << 10).await;
    });
}

/// Beside clients, a decoder on a slow link rests after each run, so its queue grows about as long as its peers wait.
#[test]
fn a_decoder_refuses_the_runs_that_it_cannot_begin_in_time_and_they_are_healed_later() {
    let refused = Cell::new(0);
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3").await;
        site.link("m0").format(4, "2+2".parse().ok(), |_| {}).await.unwrap();
        let client = site.client("a").await;
        for name in 0..40 {
            write(&client, &name.to_string(), 1 << 20).await;
            // So that no link is seen to be fast.
            sleep(seconds(1) / 4).await;
        }
        site.power_off("s3");
        site.wipe("s3");
        site.start("s3").await;
        // That leaves two decoders.
        let (wiped, unreached) = (site.world.node("s3"), site.world.node("s2"));
        site.world.cut(&wiped, &unreached);
        let read_on = async |name: u32| {
            let file = client.open_path(&name.to_string()).await.unwrap();
            loop {
                let (bytes, ()) = tokio::join!(file.read(0, 100), sleep(seconds(1) / 2));
                assert_eq!(bytes.unwrap(), [7; 100][..]);
            }
        };
        site.world.set_latency(Latency { usual: 600, ..Latency::QUICK });
        timeout(seconds(120), join_all((0..40).map(read_on))).await.unwrap_err();
        assert_eq!(site.world.count_rare(Cue::DecodeTimedOut), 0);
        refused.set(refused.get() + site.world.count_rare(Cue::NoTimeToDecode));

        site.world.set_latency(Latency::QUICK);
        site.world.mend(&wiped, &unreached);
        await_health(client.meta()).await;
    });
    assert!(refused.get() > 0, "no queue grew long");
}
