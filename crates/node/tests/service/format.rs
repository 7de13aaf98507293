//! How a cluster is formed, and how it is not.

use client::MetaError;
use futures::future::join_all;
use protocol::meta::{Counters, FormatError};
use simhost::{Latency, Node, Stop};
use stripeline_node::Error;
use tokio::time::{sleep, timeout};
use transport::ClusterKey;

use crate::site::{await_leader, count, has_voter_files, make, scenario, seconds, voters};

fn belongs<T>(outcome: Result<T, MetaError>) -> bool {
    matches!(outcome, Err(MetaError::Format(FormatError::Belongs { .. })))
}

#[test]
fn a_format_waits_for_nodes_that_start_in_any_order() {
    scenario(async |site| {
        let link = site.link("m0");
        let start = async {
            for name in ["s0", "s1", "s2", "m0", "s3", "s4"] {
                sleep(seconds(7)).await;
                site.start(name).await;
            }
        };
        let (formatted, ()) = tokio::join!(link.format(5, None, |_| {}), start);
        assert_eq!(formatted.unwrap().voters.len(), 6);
        make(&link, 0).await;
        assert_eq!(link.leader().unwrap(), "m0:1");
    });
}

#[test]
fn nodes_that_know_only_a_storage_server_find_the_metadata_nodes() {
    scenario(async |site| {
        site.start_knowing("m1 m0 s0 s1 s2 s3 s4 s5", "s0").await;
        site.format("s0", 6).await.unwrap();
        let link = site.link("s4");
        crate::site::await_voters(&link, |voters| voters.len() == 8).await;
    });
}

#[test]
fn four_storage_servers_vote_alone() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        assert_eq!(voters(&link).await, ["s0", "s1", "s2", "s3"]);
        site.power_off("m0 s0");
        make(&link, 0).await;
    });
}

#[test]
fn a_second_format_is_refused_at_any_node() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        make(&link, 0).await;
        for name in ["m0", "s0", "s4"] {
            assert!(belongs(site.format(name, 4).await));
        }
        assert_eq!(count(&link).await, 1);
    });
}

#[test]
fn of_two_formats_at_once_one_is_refused() {
    scenario(async |site| {
        site.start_knowing("m0 m1 s0 s1 s2 s3 s4", "m0 m1").await;
        let (first, second) = (site.link("m0"), site.link("m1"));
        let (first, second) = tokio::join!(first.format(5, None, |_| {}), second.format(5, None, |_| {}));
        assert!((first.is_ok() && belongs(second.clone())) || (second.is_ok() && belongs(first)));
    });
}

#[test]
fn a_format_survives_a_loss_of_power_at_any_moment() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3").await;
        let link = site.link("m0");
        let interrupt = async {
            for _ in 0..4 {
                sleep(site.world.dice().millis(1400..=2200)).await;
                site.power_off("m0");
                site.start("m0").await;
            }
        };
        tokio::join!(link.format(4, None, |_| {}), interrupt).0.unwrap();
        make(&link, 0).await;
    });
}

#[test]
fn a_format_survives_a_power_cut_of_every_node_as_the_first_voters_are_seated() {
    for changes in (0..60).step_by(4) {
        scenario(async |site| {
            let names = "m0 s0 s1 s2 s3 s4";
            site.start(names).await;
            let (link, founder) = (site.link("m0"), site.world.node("m0"));
            founder.stop_after_disk_changes(changes, Stop::PowerOff);
            let interrupt = async {
                while founder.is_running() {
                    sleep(seconds(1) / 1000).await;
                }
                site.power_off(names);
                site.start(names).await;
            };
            tokio::join!(link.format(5, None, |_| {}), interrupt).0.unwrap();
            make(&link, 0).await;
        });
    }
}

#[test]
fn a_copy_of_the_founders_disk_from_any_moment_of_the_format_is_no_quorum() {
    for moment in (0..400).step_by(25) {
        scenario(async |site| {
            site.start("m0 s0 s1 s2 s3 s4").await;
            let (link, founder) = (site.link("m0"), site.world.node("m0"));
            let copy = async {
                while !has_voter_files(&founder) {
                    sleep(seconds(1) / 1000).await;
                }
                sleep(seconds(moment) / 1000).await;
                founder.snapshot()
            };
            let (formatted, image) = tokio::join!(link.format(5, None, |_| {}), copy);
            formatted.unwrap();
            make(&link, 0).await;
            site.power_off("s0 s1 s2 s3 s4");
            founder.restore(image);
            site.start("m0").await;
            sleep(seconds(20)).await;
            site.start("s0 s1 s2 s3 s4").await;
            await_leader(&link, "m0").await;
            assert_eq!(count(&link).await, 1);
        });
    }
}

#[test]
fn a_wiped_metadata_node_forms_no_second_cluster_even_with_new_servers_at_hand() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        make(&link, 0).await;
        site.wipe("m0");
        sleep(seconds(60)).await;
        site.start("s5 s6 s7 s8 m0").await;
        assert!(belongs(site.format("m0", 4).await));
        await_leader(&link, "m0").await;
        assert_eq!(count(&link).await, 1);
    });
}

#[test]
fn a_server_of_a_cluster_that_has_no_leader_still_forbids_a_format() {
    scenario(async |site| {
        site.cluster(5).await;
        site.wipe("m0 s0 s1 s2 s3");
        site.start("m0 s0 s1 s2 s3").await;
        assert!(belongs(site.format("m0", 4).await));
        site.wipe("m0 s0 s1 s2 s3 s4");
        site.start("m0 s0 s1 s2 s3").await;
        site.format("m0", 4).await.unwrap();
    });
}

#[test]
fn a_directory_of_another_cluster_is_refused() {
    scenario(async |site| {
        site.start_knowing("m1 t0 t1 t2 t3", "m1").await;
        site.format("m1", 4).await.unwrap();
        let link = site.cluster(4).await;
        site.start_knowing("t0", "m0").await;
        assert!(matches!(site.stopped("t0").await, Error::WrongCluster(_)));
        assert!(timeout(seconds(30), site.stopped("m0")).await.is_err());
        assert_eq!(voters(&link).await, ["s0", "s1", "s2", "s3"]);
    });
}

#[test]
fn each_way_of_missing_the_service_has_its_own_error() {
    scenario(async |site| {
        let link = site.link("m0");
        assert!(matches!(link.call(Counters).await, Err(MetaError::Unreachable(_))));
        site.start("m0 s0 s1 s2").await;
        assert!(matches!(link.call(Counters).await, Err(MetaError::Unformatted(_))));
        let impossible = site.format("m0", 3).await;
        assert!(matches!(impossible, Err(MetaError::Format(FormatError::Impossible(_)))));
        let stranger = site.link_with("m0", ClusterKey::from_bytes([2; 32]));
        assert!(matches!(stranger.call(Counters).await, Err(MetaError::Refused(_))));
        assert!(matches!(stranger.format(4, None, |_| {}).await, Err(MetaError::Refused(_))));
    });
}

#[test]
fn a_format_finishes_on_machines_that_stall() {
    scenario(async |site| {
        let (names, dice) = ("m0 s0 s1 s2 s3 s4", site.world.dice().fork());
        site.start(names).await;
        let nodes = Vec::from_iter(names.split(' ').map(|name| site.world.node(name)));
        let stall = async |node: &Node| {
            node.set_disk_latency(Latency { usual: dice.pick(&[3, 100]), slow_share: 0.05, slow: 3000 });
            for _ in 0..dice.range(0..12) {
                sleep(dice.millis(1..=2000)).await;
                node.pause();
                sleep(dice.millis(1..=dice.pick(&[1000, 6000, 15_000]))).await;
                node.resume();
            }
            node.set_disk_latency(Latency::QUICK);
        };
        let deadline = async {
            join_all(nodes.iter().map(stall)).await;
            sleep(seconds(30)).await;
        };
        tokio::select! {
            biased;
            formatted = site.format("m0", 5) => drop(formatted.unwrap()),
            () = deadline => panic!("the format is stuck"),
        }
    });
}

/// L8.
#[test]
fn the_documents_offer_no_cluster_that_format_refuses() {
    let refused = format!("\n| 1 to {} | none: `format` refuses", protocol::meta::MIN_DOMAINS - 1);
    assert!(include_str!("../../../../docs/INSTALL.md").contains(&refused));
}
