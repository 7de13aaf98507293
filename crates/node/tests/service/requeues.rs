//! A job is started again while one of its nodes is paused, with the checkpoint open.

use std::pin::pin;

use client::namespace::{Access, Changes, LEASE_TIME, OpenOptions};
use client::{Client, Error, Handle};
use cue::Cue;
use futures::future::{join, join_all};
use protocol::cluster::{FetchGroups, GetStatus, Retire, Retirement};
use protocol::guest::Right;
use simhost::{Image, Node};
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, scenario, scenario_without_relays, seconds};
use crate::voters::await_health;

const DAEMONS: &str = "m0 s0 s1 s2 s3 s4";

pub fn daemons(site: &Site) -> Vec<Node> {
    DAEMONS.split(' ').map(|name| site.world.node(name)).collect()
}

/// Starts a cluster, and a job on the machine `old`.
async fn old_job(site: &mut Site) -> (Client, Handle) {
    await_leader(&site.cluster(5).await, "m0").await;
    let client = site.client("old").await;
    let file = open(&client, false).await;
    file.write(0, b"old job, first step").await.unwrap();
    (client, file)
}

async fn open(client: &Client, truncate: bool) -> Handle {
    client.create_path("checkpoint", OpenOptions { truncate, ..OpenOptions::default() }).await.unwrap()
}

/// Freezes the machine `old` with its clocks. `meanwhile` runs once its lease has lapsed.
async fn after_lapse<T>(site: &Site, meanwhile: impl Future<Output = T>) -> T {
    let later = async {
        sleep(LEASE_TIME + seconds(5)).await;
        meanwhile.await
    };
    site.world.node("old").freeze(later).await
}

/// Demands that a descriptor changes its file in no way.
async fn assert_fenced(old: &Handle) {
    let before = old.read(0, 1000).await.unwrap();
    let (write, far_write, append, extend, truncate) = futures::join!(
        old.write(0, b"stale"),
        old.write(1 << 30, b"stale"),
        old.append(b"stale"),
        old.extend(999),
        old.set_attributes(Changes { size: Some(1), ..Changes::default() }),
    );
    for outcome in [write, far_write, append.map(drop), extend, truncate.map(drop)] {
        assert!(matches!(outcome, Err(Error::Fenced)), "{outcome:?}");
    }
    assert!(old.pass(0, Right::Write).is_none());
    assert_eq!(old.read(0, 1000).await.unwrap(), before);
}

#[test]
fn a_woken_job_changes_nothing_that_its_successor_has_opened_and_a_new_open_on_its_node_works() {
    for truncate in [false, true] {
        scenario(async |site| {
            let (client, old) = old_job(site).await;
            let next = site.client("next").await;
            let new = after_lapse(site, open(&next, truncate)).await;
            assert_fenced(&old).await;
            sleep(LEASE_TIME).await;
            assert_fenced(&old).await;

            open(&client, false).await.write(0, b"again").await.unwrap();
            new.write(5, b"!").await.unwrap();
            after_lapse(site, async {}).await;
            sleep(LEASE_TIME).await;
            assert_fenced(&old).await;
            assert_eq!(new.read(0, 6).await.unwrap(), "again!");
        });
    }
}

#[test]
fn a_paused_job_carries_on_if_others_have_only_read_its_file() {
    scenario(async |site| {
        let (_client, old) = old_job(site).await;
        let reader = site.client("reader").await;
        after_lapse(site, reader.open_for(old.id(), Access::READ)).await.unwrap();
        old.write(0, b"before its new lease").await.unwrap();
        sleep(LEASE_TIME).await;
        // It is a live writer again, so this fences nothing.
        open(&reader, false).await;
        old.write(0, b"after").await.unwrap();
        assert_eq!(site.world.count_rare(Cue::WritersFenced), 0);
    });
}

#[test]
fn a_successor_that_opened_within_the_lease_fences_by_truncating_and_an_outage_then_stops_none_of_its_ranks()
{
    scenario(async |site| {
        let (_client, old) = old_job(site).await;
        let (first, second) = (site.client("first").await, site.client("second").await);
        let (truncater, rank) = (open(&first, false).await, open(&second, false).await);
        let empty = Changes { size: Some(0), ..Changes::default() };
        after_lapse(site, truncater.set_attributes(empty)).await.unwrap();
        assert_fenced(&old).await;

        sleep(seconds(5)).await;
        site.world.cut(&site.world.node("second"), &site.world.node("m0"));
        sleep(LEASE_TIME * 4).await;
        timeout(seconds(1), rank.write(0, b"new")).await.expect("it asks the service nothing").unwrap();
    });
}

#[test]
fn an_outage_just_after_a_fence_stops_no_live_writer() {
    scenario(async |site| {
        let _old = old_job(site).await;
        let (first, second) = (site.client("first").await, site.client("second").await);
        let (truncater, rank) = (open(&first, false).await, open(&second, false).await);
        let empty = Changes { size: Some(0), ..Changes::default() };
        let fence = async {
            // The service's history moves on, so that the token is newer than the rank's last renewal.
            drop(open(&site.client("third").await, false).await);
            truncater.set_attributes(empty).await.unwrap();
        };
        after_lapse(site, fence).await;
        site.world.cut(&site.world.node("m0"), &site.world.node("second"));
        site.world.cut(&site.world.node("second"), &site.world.node("m0"));
        let write = timeout(seconds(60), rank.write(0, b"new")).await;
        write.expect("a live writer waited for the metadata service").unwrap();
    });
}

#[test]
fn a_live_writer_goes_on_though_it_is_cut_off_from_the_service_during_a_fence() {
    scenario(async |site| {
        let _old = old_job(site).await;
        let (first, second) = (site.client("first").await, site.client("second").await);
        let (truncater, rank) = (open(&first, false).await, open(&second, false).await);
        let empty = Changes { size: Some(0), ..Changes::default() };
        let fence = async {
            site.world.cut(&site.world.node("second"), &site.world.node("m0"));
            site.world.cut(&site.world.node("m0"), &site.world.node("second"));
            // The service's history moves on, so that the token is newer than the rank's last renewal.
            drop(open(&site.client("third").await, false).await);
            truncater.set_attributes(empty).await.unwrap();
        };
        // If the fence waits for it, the rank gets through until the fence is over.
        let links =
            [("second", "m0"), ("m0", "second")].map(|(a, b)| (site.world.node(a), site.world.node(b)));
        let mend = async {
            sleep(seconds(3)).await;
            let write = timeout(seconds(1), rank.write(0, b"cut off")).await;
            write.expect("a live writer waited for a fence that it has not heard of").unwrap();
            links.iter().for_each(|(from, to)| site.world.mend(from, to));
            std::future::pending::<()>().await
        };
        after_lapse(site, futures::future::select(pin!(fence), pin!(mend))).await;
        links.iter().for_each(|(from, to)| site.world.cut(from, to));
        let write = timeout(seconds(1), rank.write(0, b"new")).await;
        write.expect("a live writer waited for the metadata service").unwrap();
    });
}

/// The old job's rank on that node has just been killed, and `tail -f` keeps the file open there.
#[test]
fn a_successor_fences_from_a_node_that_had_a_live_rank_and_still_has_a_reader() {
    for is_elsewhere in [false, true] {
        scenario(async |site| {
            let (_client, old) = old_job(site).await;
            let (survivor, other) = (site.client("survivor").await, site.client("other").await);
            let rank = open(&survivor, false).await;
            let _tail = survivor.open_for(old.id(), Access::READ).await.unwrap();
            let requeue = async {
                drop(rank);
                if is_elsewhere { &other } else { &survivor }.open(old.id()).await.unwrap()
            };
            let _new = after_lapse(site, requeue).await;
            assert_fenced(&old).await;
        });
    }
}

#[test]
fn all_ranks_of_a_successor_share_one_fence_and_wait_for_it_across_a_change_of_leader() {
    scenario(async |site| {
        let (client, old) = old_job(site).await;
        let ranks = join_all(["a", "b", "c", "d"].map(|name| site.client(name))).await;
        let id = old.id();
        let requeue = async {
            let (leader, group) =
                (site.world.node("m0"), client.servers().group(old.layout().first_group()).unwrap());
            let mut opens = pin!(join_all(ranks.iter().map(|rank| rank.open(id))));
            // Two members are enough to stop the fence, and not the service.
            let silent =
                [0, 1].map(|seat| site.world.node(group.members[seat].address.trim_end_matches(":1")));
            silent.iter().for_each(Node::pause);
            let any = async {
                tokio::select! { biased; _ = &mut opens => {}, _ = ranks[0].open(id) => {} }
            };
            assert!(timeout(seconds(3), any).await.is_err());
            ranks[1].open_for(id, Access::READ).await.unwrap();
            leader.power_off();
            silent.iter().for_each(Node::resume);
            opens.await
        };
        let new = Vec::from_iter(after_lapse(site, requeue).await.into_iter().map(Result::unwrap));
        assert_fenced(&old).await;
        for rank in &new {
            rank.write(0, b"new").await.unwrap();
        }
    });
}

#[test]
fn a_write_that_was_under_way_never_lands_over_the_successors() {
    for round in [Cue::FragmentsSentToBeStaged, Cue::RecordSentAfterItsIntent] {
        scenario(async |site| {
            let (_client, old) = old_job(site).await;
            let (machine, next) = (site.world.node("old"), site.client("next").await);
            machine.set_clock_error(3_600_000);
            // With quick links, a whole round can arrive in no time at all, and so before the cut.
            site.world.set_latency(simhost::Latency { usual: 40, ..simhost::Latency::QUICK });
            let mut late = pin!(old.write(0, b"stale"));
            let cut_off = async {
                site.world.next_rare(round).await;
                daemons(site).iter().for_each(|daemon| site.world.cut(&machine, daemon));
            };
            assert!(join(cut_off, timeout(seconds(1), &mut late)).await.1.is_err());
            site.world.set_latency(simhost::Latency::QUICK);
            let new = after_lapse(site, open(&next, false)).await;
            new.write(0, b"fresh").await.unwrap();
            daemons(site).iter().for_each(|daemon| site.world.mend(&machine, daemon));
            assert!(matches!(late.await, Err(Error::Fenced)));
            sleep(seconds(60)).await;
            assert_eq!(new.read(0, 5).await.unwrap(), "fresh");
        });
    }
}

#[test]
fn a_fence_outlives_the_replacement_of_every_member() {
    scenario_without_relays(async |site| {
        let (client, old) = old_job(site).await;
        let (machine, next, link) = (site.world.node("old"), site.client("next").await, site.link("m0"));
        site.world.cut(&machine, &site.world.node("m0"));
        sleep(LEASE_TIME * 2).await;
        let new = open(&next, false).await;
        let leavers = link.call(GetStatus).await.unwrap().servers;
        site.start("s5 s6 s7 s8 s9").await;
        sleep(seconds(10)).await;
        for leaver in leavers {
            link.call(Retire { server: leaver.id, how: Retirement::Drain }).await.unwrap().unwrap();
        }
        sleep(seconds(300)).await;
        await_health(&link).await;
        let group = link.call(FetchGroups(vec![new.layout().first_group()])).await.unwrap().remove(0);
        assert!(group.members.iter().all(|member| member.address.as_str() >= "s5"), "{group:?}");
        // The servers alone must refuse it, because it still cannot reach the service.
        client.servers().learn(group);
        assert!(!matches!(timeout(seconds(60), old.write(0, b"stale")).await, Ok(Ok(()))));
        assert_eq!(new.read(0, 7).await.unwrap(), "old job");
    });
}

/// Cuts the power of the daemons, and starts them with these copies of their voters.
async fn put_back(site: &mut Site, copies: &[Image]) {
    site.power_off(DAEMONS);
    daemons(site).iter().zip(copies).for_each(|(daemon, copy)| daemon.restore_directory(copy, "/node/voter"));
    site.start(DAEMONS).await;
}

#[test]
fn a_restore_that_forgets_the_writer_or_its_fence_does_not_revive_it() {
    for (is_fenced_before, first_call) in
        [(true, "write"), (true, "truncate"), (true, "open"), (false, "write")]
    {
        scenario(async |site| {
            let (client, first) = old_job(site).await;
            drop(first);
            sleep(seconds(5)).await;
            let copies = Vec::from_iter(daemons(site).iter().map(Node::snapshot));
            let (old, next) = (open(&client, false).await, site.client("next").await);
            let machine = site.world.node("old");
            let requeue = async {
                sleep(LEASE_TIME * 2).await;
                let before = if is_fenced_before { Some(open(&next, false).await) } else { None };
                put_back(site, &copies).await;
                sleep(LEASE_TIME * 3).await;
                match before {
                    Some(new) => new,
                    None => open(&next, false).await,
                }
            };
            let new = machine.freeze(requeue).await;
            sleep(LEASE_TIME * 2).await;
            if first_call == "truncate" {
                assert!(old.set_attributes(Changes { size: Some(0), ..Changes::default() }).await.is_err());
            } else if first_call == "open" {
                open(&client, false).await.write(0, b"a new descriptor is not fenced").await.unwrap();
            }
            assert_fenced(&old).await;
            new.write(0, b"new").await.unwrap();
        });
    }
}

#[test]
fn a_successor_that_comes_before_the_lapse_waits_for_it_and_fences() {
    for truncate in [false, true] {
        scenario(async |site| {
            let (_client, old) = old_job(site).await;
            let next = site.client("next").await;
            let requeue = async {
                sleep(seconds(1)).await;
                open(&next, truncate).await.write(0, b"new").await.unwrap();
                sleep(LEASE_TIME * 2).await;
            };
            site.world.node("old").freeze(requeue).await;
            assert_fenced(&old).await;
        });
    }
}

#[test]
fn a_truncate_that_keeps_the_size_and_makes_no_cut_fences_too() {
    scenario(async |site| {
        let (_client, old) = old_job(site).await;
        let next = site.client("next").await;
        let new = open(&next, false).await;
        let same = Changes { size: Some(new.measure().await.unwrap().size), ..Changes::default() };
        let truncate =
            new.set_attributes_at_same_size(next.credentials().clone(), same, client::Movers::Live);
        after_lapse(site, truncate).await.unwrap();
        assert_fenced(&old).await;
    });
}
