//! Directories that are copied, or put back from copies, and what their anchors show.

use client::namespace::OpenOptions;
use cue::Cue;
use simhost::{ANCHORS, Image, Node};
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const ALL: &str = "m0 s0 s1 s2 s3 s4";

fn machines(site: &Site) -> Vec<Node> {
    ALL.split(' ').map(|name| site.world.node(name)).collect()
}

async fn write(site: &Site, times: u64) {
    let client = site.client("a").await;
    let file = client.create_path("f", OpenOptions::default()).await.unwrap();
    for offset in 0..times {
        file.write_all(if offset < 3 { offset } else { offset << 22 }, b"x").await.unwrap();
    }
    sleep(seconds(3)).await;
}

#[test]
fn a_second_old_copy_is_noticed_though_it_is_newer_than_the_first() {
    scenario(async |site| {
        site.cluster(4).await;
        let (machine, mut days) = (site.world.node("s0"), Vec::new());
        for _ in 0..3 {
            write(site, 200).await;
            days.push(machine.snapshot());
        }
        site.power_off("m0 s1 s2 s3");
        for copy in &days[..2] {
            machine.restore_directory_alone(copy, "/node/records");
            for is_first_start in [true, false] {
                let before = site.world.count_rare(Cue::OldCopyNoticed);
                site.start("s0").await;
                sleep(seconds(3)).await;
                assert_eq!(site.world.count_rare(Cue::OldCopyNoticed) > before, is_first_start);
            }
        }
    });
}

#[test]
fn a_cluster_that_was_moved_without_its_anchors_serves_once_they_follow() {
    scenario(async |site| {
        site.cluster(5).await;
        write(site, 3).await;
        site.power_off(ALL);
        let originals = Vec::from_iter(machines(site).iter().map(Node::snapshot));
        for machine in machines(site) {
            machine.copy_files();
            machine.restore_directory_alone(&Image::default(), ANCHORS);
        }
        site.start(ALL).await;
        sleep(seconds(30)).await;
        machines(site).iter().zip(&originals).for_each(|(it, old)| it.restore_directory_alone(old, ANCHORS));
        site.start(ALL).await;
        let client = site.client("b").await;
        assert_eq!(client.open_path("f").await.unwrap().read(0, 9).await.unwrap(), &b"xxx"[..]);
    });
}

#[test]
fn one_server_that_was_moved_without_its_anchor_catches_up_by_itself() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        write(site, 3).await;
        site.world.node("s4").copy_files();
        site.world.node("s4").restore_directory_alone(&Image::default(), ANCHORS);
        site.start("s4").await;
        sleep(seconds(40)).await;
        let status = link.call(protocol::cluster::GetStatus).await.unwrap();
        assert_eq!(status.health, protocol::status::Health::Ok, "{:?}", status.findings);
    });
}

#[test]
fn the_newer_disks_are_old_once_their_older_copies_have_been_accepted() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let (servers, mut days) = (&ALL[3..], Vec::new());
        for writes in [1, 1000] {
            write(site, writes).await;
            days.push(Vec::from_iter(machines(site).iter().map(Node::snapshot)));
        }
        for (copies, is_accepted) in days.iter().zip([true, false]) {
            let before = site.world.count_rare(Cue::OldCopyNoticed);
            for (machine, copy) in machines(site).iter().zip(copies).skip(1) {
                machine.restore_directory_alone(copy, "/node/records");
            }
            site.start(servers).await;
            assert_eq!(site.world.count_rare(Cue::OldCopyNoticed) - before, 5, "{is_accepted}");
            if is_accepted {
                sleep(seconds(20)).await;
                let all = link.call(protocol::cluster::GetStatus).await.unwrap().servers;
                let accept = protocol::cluster::AcceptDisks(all.iter().map(|server| server.id).collect());
                link.call(accept).await.unwrap().unwrap();
                sleep(seconds(5)).await;
            }
        }
    });
}
