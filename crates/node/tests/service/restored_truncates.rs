//! Truncates across a restore: old copies of every voter's directory are put back, and the service is told nothing.

use std::pin::pin;

use client::namespace::Refusal;
use client::{Error, Handle};
use cue::Cue;
use futures::future::join;
use simhost::Image;
use tokio::time::{sleep, timeout};

use crate::late_truncates::{OLD, Scene};
use crate::site::{Site, scenario, seconds};

const DAEMONS: &str = "m0 s0 s1 s2 s3 s4";

fn copy_voters(site: &Site) -> Vec<Image> {
    DAEMONS.split(' ').map(|name| site.world.node(name).snapshot()).collect()
}

/// Cuts the power, puts the copies back, and starts these daemons.
async fn put_back(site: &mut Site, copies: &[Image], started: &str) {
    site.power_off(DAEMONS);
    for (name, copy) in DAEMONS.split(' ').zip(copies) {
        site.world.node(name).restore_directory(copy, "/node/voter");
    }
    site.start(started).await;
}

/// Writes, and checks that the file then stays as it is.
async fn write_and_watch(file: &Handle) -> Vec<u8> {
    timeout(seconds(60), file.write(0, b"new")).await.expect("it stayed barred").unwrap();
    let bytes = file.read(0, 1000).await.unwrap();
    sleep(seconds(60)).await;
    assert_eq!(file.read(0, 1000).await.unwrap(), bytes);
    assert!(bytes == b"new"[..] || bytes == [b"new", &OLD[3..]].concat(), "{bytes:?}");
    bytes.to_vec()
}

#[test]
fn a_truncate_that_a_restore_forgot_is_not_acknowledged() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let copies = copy_voters(site);
        let mut truncate = pin!(scene.empty(0));
        let stop_before_the_cut = async {
            site.world.next_rare(Cue::BarComplete).await;
            site.power_off("s0 s1");
        };
        assert!(join(stop_before_the_cut, timeout(seconds(3), &mut truncate)).await.1.is_err());
        put_back(site, &copies, DAEMONS).await;
        assert!(matches!(truncate.await, Err(Error::Refused(Refusal::Forgotten))));
        assert_eq!(write_and_watch(&scene.next).await.len(), OLD.len());
    });
}

#[test]
fn a_restore_within_a_heartbeat_of_a_truncate_does_not_give_its_number_to_the_next() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let copies = copy_voters(site);
        scene.client.truncate(scene.dying.id(), 10).await.unwrap();
        put_back(site, &copies, DAEMONS).await;
        scene.next.write(0, OLD).await.unwrap();
        while scene.empty(0).await.is_err() {}
        assert_eq!(scene.contents().await, b"");
    });
}

#[test]
fn truncates_that_were_under_way_in_the_copy_are_not_made_again() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let truncate = async |size, delay| {
            sleep(seconds(delay)).await;
            scene.client.truncate(scene.dying.id(), size).await.unwrap();
        };
        let paused = ["s0", "s1"].map(|name| site.world.node(name));
        paused.iter().for_each(|node| node.pause());
        let copy = async {
            sleep(seconds(2)).await;
            let copies = copy_voters(site);
            sleep(seconds(2)).await;
            paused.iter().for_each(|node| node.resume());
            copies
        };
        let (copies, ..) = futures::join!(copy, truncate(20, 0), truncate(15, 1), truncate(10, 3));
        let before = scene.contents().await;
        sleep(seconds(5)).await;
        put_back(site, &copies, DAEMONS).await;
        sleep(seconds(60)).await;
        assert_eq!(scene.contents().await, before);
    });
}

/// The copy is from before the bar, or from between the bar and the commit. The power fails at any later moment, and
/// the one server that may have the cut comes back last.
#[test]
fn a_cut_that_a_restore_forgot_erases_no_later_write() {
    for copies_the_bar in [false, true] {
        for millis in (0..60).step_by(6) {
            scenario(async |site| {
                let scene = Scene::set(site).await;
                let mut copies = copy_voters(site);
                let disaster = async {
                    site.world.next_rare(Cue::BarComplete).await;
                    if copies_the_bar {
                        copies = copy_voters(site);
                    }
                    let slow = simhost::Latency { usual: 8, slow_share: 0.0, slow: 0 };
                    for name in ["s0", "s1", "s2", "s3"] {
                        site.world.node(name).set_link_latency(Some(slow));
                    }
                    sleep(seconds(millis) / 1000).await;
                };
                tokio::select! {
                    biased;
                    () = disaster => {}
                    _ = scene.empty(0) => {}
                }
                site.power_off("a");
                put_back(site, &copies, "m0 s0 s1 s2 s3").await;
                let early = timeout(seconds(30), scene.next.write(0, b"early")).await.is_ok();
                site.start("s4").await;
                sleep(seconds(30)).await;
                assert!(!early || scene.contents().await.starts_with(b"early"), "{copies_the_bar} {millis}");
                scene.next.write(3, &OLD[3..5]).await.unwrap();
                scene.next.write(0, b"new").await.unwrap();
                sleep(seconds(30)).await;
                assert!(scene.contents().await.starts_with(b"new b"), "{copies_the_bar} {millis}");
            });
        }
    }
}

#[test]
fn status_says_that_a_forgotten_bar_waits_for_a_server() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let copies = copy_voters(site);
        scene.kill_with_request_held_up(site, 0).await;
        site.power_off("a");
        put_back(site, &copies, "m0 s0 s1 s2 s3").await;
        assert!(timeout(seconds(40), scene.next.write(0, b"new")).await.is_err());
        let status = site.link("m0").call(protocol::cluster::GetStatus).await.unwrap();
        assert!(
            status.findings.iter().any(|it| it.contains("a truncate was under way")),
            "{:?}",
            status.findings
        );
        site.start("s4").await;
        assert_eq!(write_and_watch(&scene.next).await.len(), OLD.len());
    });
}

#[test]
fn a_truncate_that_waits_for_a_forgotten_bar_holds_up_no_other_files() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let other = site.client("c").await;
        let mut files = Vec::new();
        for name in 0..60 {
            files.push(other.create_path(&name.to_string(), Default::default()).await.unwrap().id());
        }
        sleep(seconds(5)).await;
        let copies = copy_voters(site);
        scene.kill_with_request_held_up(site, 0).await;
        site.power_off("a");
        put_back(site, &copies, "m0 s0 s1 s2 s3").await;
        sleep(seconds(30)).await;
        let others = futures::future::try_join_all(files.iter().map(|&id| other.truncate(id, 1)));
        tokio::select! {
            biased;
            outcome = timeout(seconds(5), others) => drop(outcome.expect("they waited too").unwrap()),
            outcome = other.truncate(scene.next.id(), 1) => panic!("it passed the bar: {outcome:?}"),
        }
    });
}

/// A small file's chunks do not show all of its groups, so `fsck` may link it with others than those that have its bar.
#[test]
fn a_file_that_is_linked_into_lost_and_found_keeps_no_forgotten_bar() {
    scenario(async |site| {
        let mut scene = Scene::set(site).await;
        let copies = copy_voters(site);
        scene.dying = scene.client.create_path("newer", Default::default()).await.unwrap();
        scene.dying.write(0, OLD).await.unwrap();
        let (id, mut layout) = (scene.dying.id(), scene.dying.layout().clone());
        scene.kill_with_request_held_up(site, 0).await;
        site.power_off("a");
        put_back(site, &copies, "m0 s0 s1 s2 s3").await;
        sleep(seconds(30)).await;

        let link = site.link("m0");
        layout.groups = vec![layout.first_group()];
        let path = link.call(protocol::namespace::LinkOrphan { id, layout }).await.unwrap().unwrap();
        // By then the attempt that was under way has been given up.
        sleep(seconds(60)).await;
        site.start("s4").await;
        let file = site.client("c").await.open_path(&path).await.unwrap();
        assert_eq!(write_and_watch(&file).await.len(), OLD.len());
        let findings = link.call(protocol::cluster::GetStatus).await.unwrap().findings;
        assert!(!findings.iter().any(|it| it.contains("a truncate was under way")), "{findings:?}");
    });
}
