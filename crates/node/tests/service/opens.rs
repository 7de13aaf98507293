//! Opens, leases and attributes, between clients on different machines.

use std::pin::pin;

use client::namespace::{Changes, OpenOptions, Permissions, ROOT, Refusal, SetTime, Time};
use client::{Client, Error, Handle, MetaError};
use cue::Cue;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::FileId;
use protocol::meta::Counters;
use protocol::namespace::LEASE_TIME;
use simhost::Latency;
use tokio::time::{sleep, timeout};

use crate::site::{Site, scenario, seconds, voters};

async fn await_burial(client: &Client, id: FileId) {
    while !matches!(client.describe(id).await, Err(Error::Refused(Refusal::NotFound))) {
        sleep(seconds(1) / 4).await;
    }
}

#[test]
fn a_file_unlinked_elsewhere_lives_through_a_failover_until_it_is_closed() {
    scenario(async |site| {
        site.cluster(5).await;
        let (opener, remover) = (site.client("a").await, site.client("b").await);
        let handle = opener.create_path("f", OpenOptions::default()).await.unwrap();
        handle.write(0, b"still here").await.unwrap();
        remover.remove_path("f").await.unwrap();

        site.power_off("m0");
        sleep(LEASE_TIME * 3).await;
        assert_eq!(handle.read(0, 100).await.unwrap(), "still here");
        let id = handle.id();
        assert_eq!(remover.stat(id).await.map(|stat| (stat.links, stat.size)).unwrap(), (0, 10));
        drop(handle);
        await_burial(&remover, id).await;
    });
}

#[test]
fn a_client_that_outlives_its_lease_keeps_the_files_that_still_have_names() {
    scenario(async |site| {
        site.cluster(5).await;
        let (sleeper, other) = (site.client("a").await, site.client("b").await);
        let doomed = sleeper.create_path("doomed", OpenOptions::default()).await.unwrap();
        let kept = sleeper.create_path("kept", OpenOptions::default()).await.unwrap();
        other.remove_path("doomed").await.unwrap();
        site.world.node("a").pause();
        await_burial(&other, doomed.id()).await;

        site.world.node("a").resume();
        sleeper.create_path("new", OpenOptions::default()).await.unwrap();
        other.remove_path("kept").await.unwrap();
        sleep(LEASE_TIME * 2).await;
        kept.write(0, b"held again").await.unwrap();
        assert_eq!(other.stat(kept.id()).await.unwrap().size, 10);
        assert!(matches!(doomed.write(0, b"x").await, Err(Error::Stale)));
    });
}

#[test]
fn a_client_that_outlives_its_lease_takes_its_holds_again_page_by_page() {
    outlive_a_lease_with(9_000, None);
}

#[test]
#[ignore = "long: cargo test -p stripeline-node --test service -- --ignored"]
fn a_new_lease_does_not_lapse_while_its_pages_come_over_a_slow_link() {
    outlive_a_lease_with(36_000, Some(Latency { usual: 3000, ..Latency::QUICK }));
}

#[test]
#[ignore = "long: cargo test -p stripeline-node --test service -- --ignored"]
fn a_client_that_outlives_its_lease_keeps_more_files_than_one_request_could_name() {
    outlive_a_lease_with(360_000, None);
}

fn outlive_a_lease_with(files: u32, link: Option<Latency>) {
    scenario(async |site| {
        site.cluster(5).await;
        let (sleeper, other) = (site.client("a").await, site.client("b").await);
        let create = async |name: u32| sleeper.create_path(&name.to_string(), OpenOptions::default()).await;
        let handles: Vec<_> = stream::iter(0..files).map(create).buffered(1000).try_collect().await.unwrap();
        other.remove_path("0").await.unwrap();
        site.world.node("a").pause();
        await_burial(&other, handles[0].id()).await;

        site.world.node("a").set_link_latency(link);
        site.world.node("a").resume();
        sleeper.create_path("new", OpenOptions::default()).await.unwrap();
        let sample = [1, handles.len() / 2, handles.len() - 1];
        try_join_all(sample.map(async |name| other.remove_path(&name.to_string()).await)).await.unwrap();
        sleep(LEASE_TIME * 2).await;
        try_join_all(sample.map(|name| handles[name].write(0, b"held again"))).await.unwrap();
    });
}

#[test]
fn many_ranks_create_one_file_at_once_and_one_of_them_makes_it() {
    scenario(async |site| {
        site.cluster(5).await;
        let clients = [site.client("a").await, site.client("b").await, site.client("c").await];
        let options = OpenOptions { truncate: true, ..OpenOptions::default() };
        let ranks = clients.iter().cycle().take(96);
        let created =
            try_join_all(ranks.map(|client| client.create(ROOT, b"f", Default::default(), options)));
        let created = created.await.unwrap();
        assert_eq!(created.iter().filter(|created| !created.existed).count(), 1);

        let writes = created.iter().zip(0..).map(|(created, rank)| created.handle.write(rank, b"x"));
        try_join_all(writes).await.unwrap();
        assert_eq!(clients[0].lookup(ROOT, b"f").await.unwrap().size, 96);
    });
}

#[test]
fn the_service_hears_nothing_of_reads_writes_or_a_second_open() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let client = site.client("a").await;
        let first = client.create_path("f", OpenOptions::default()).await.unwrap();
        let requests = async || {
            let mut counts = link.call(Counters).await.unwrap();
            counts.retain(|kind, _| !["RenewLease", "Heartbeat", "Counters"].contains(&kind.as_str()));
            counts
        };
        let before = requests().await;
        let second = client.open(first.id()).await.unwrap();
        second.write(1 << 30, b"far").await.unwrap();
        second.sync().await.unwrap();
        assert_eq!(first.read((1 << 30) - 1, 9).await.unwrap(), "\0far");
        drop(second);
        sleep(seconds(5)).await;
        assert_eq!(requests().await, before);
    });
}

#[test]
fn the_latest_of_a_write_and_a_utimens_sets_the_mtime_whatever_the_clocks_say() {
    scenario(async |site| {
        site.cluster(5).await;
        site.world.node("ahead").set_clock_error(3_600_000);
        site.world.node("behind").set_clock_error(-3_600_000);
        let (ahead, behind) = (site.client("ahead").await, site.client("behind").await);
        let handle = ahead.create_path("f", OpenOptions::default()).await.unwrap();
        handle.write(0, b"x").await.unwrap();

        let (id, old) = (handle.id(), Time { seconds: 1000, nanos: 1 });
        behind
            .set_attributes(id, Changes { mtime: Some(SetTime::At(old)), ..Changes::default() })
            .await
            .unwrap();
        assert_eq!(ahead.stat(id).await.unwrap().mtime, old);
        behind.open(id).await.unwrap().write(1, b"y").await.unwrap();
        assert!(ahead.stat(id).await.unwrap().mtime > old);
    });
}

/// A file that holds "too long", and the three of its six servers that the metadata service can do without.
async fn file_and_half_of_its_servers(site: &mut Site) -> (Client, Handle, String) {
    site.cluster(6).await;
    let client = site.client("a").await;
    let handle = client.create_path("f", OpenOptions::default()).await.unwrap();
    handle.write(0, b"too long").await.unwrap();
    let voters = voters(client.meta()).await;
    let idle =
        ["s0", "s1", "s2", "s3", "s4", "s5"].into_iter().find(|name| !voters.contains(&name.to_string()));
    let down = format!("{} {} {}", idle.unwrap(), voters[1], voters[2]);
    (client, handle, down)
}

#[test]
fn a_truncate_waits_for_its_servers_until_the_deadline() {
    scenario(async |site| {
        let (client, handle, down) = file_and_half_of_its_servers(site).await;
        site.power_off(&down);
        let mut truncate = pin!(client.truncate(handle.id(), 3));
        assert!(timeout(client::Options::default().deadline - seconds(10), &mut truncate).await.is_err());
        site.start(&down).await;
        truncate.await.unwrap();
        assert_eq!(handle.read(0, 100).await.unwrap(), "too");
    });
}

/// EX11.
#[test]
fn the_round_trips_of_a_slow_network_count_toward_a_truncates_deadline() {
    scenario(async |site| {
        let (client, handle, down) = file_and_half_of_its_servers(site).await;
        site.power_off(&down);
        site.world.set_latency(simhost::Latency { usual: 500, ..simhost::Latency::QUICK });
        let truncate =
            timeout(client::Options::default().deadline + seconds(30), client.truncate(handle.id(), 3));
        assert!(truncate.await.expect("it has a deadline").is_err());
    });
}

/// EX11.
#[test]
fn a_truncate_that_must_first_fence_a_lapsed_writer_has_a_deadline_too() {
    scenario(async |site| {
        let (_writer, handle, down) = file_and_half_of_its_servers(site).await;
        let successor = site.client("b").await;
        let truncate = async {
            sleep(client::namespace::LEASE_TIME * 2).await;
            site.power_off(&down);
            timeout(client::Options::default().deadline * 2, successor.truncate(handle.id(), 3)).await
        };
        assert!(site.world.node("a").suspend(truncate).await.expect("it has a deadline").is_err());
    });
}

#[test]
fn a_committed_truncate_that_failed_at_the_deadline_takes_effect_before_a_later_write() {
    scenario(async |site| {
        let (client, handle, down) = file_and_half_of_its_servers(site).await;
        let truncate =
            timeout(client::Options::default().deadline + seconds(10), client.truncate(handle.id(), 3));
        let (outcome, ()) = tokio::join!(truncate, async {
            site.world.next_rare(Cue::BarComplete).await;
            site.power_off(&down);
        });
        assert!(outcome.unwrap().is_err());
        let successor = site.client("b").await;
        let write = async { successor.open(handle.id()).await.unwrap().write(5, b"late").await.unwrap() };
        tokio::join!(write, async {
            sleep(seconds(5)).await;
            site.start(&down).await;
        });
        sleep(seconds(60)).await;
        assert_eq!(handle.read(0, 100).await.unwrap(), "too\0\0late");
    });
}

/// A client whose lease has lapsed, and whose renewal waits on a connection that it does not yet know to be dead.
async fn unaware_of_its_lapse(site: &mut Site) -> Client {
    site.cluster(5).await;
    let (sleeper, everyone) = (site.client("a").await, "m0 s0 s1 s2 s3 s4");
    sleep(seconds(30)).await;
    site.power_off(everyone);
    sleep(seconds(5)).await;
    site.world.node("a").pause();
    site.start(everyone).await;
    site.world.next_rare(Cue::LeaseLapsed).await;
    sleep(seconds(30)).await;
    site.world.node("a").resume();
    sleeper
}

#[test]
fn an_open_that_hears_of_a_lapse_does_not_wait_for_the_renewal_to_hear_of_it() {
    scenario(async |site| {
        let sleeper = unaware_of_its_lapse(site).await;
        sleep(seconds(1)).await;
        let open = timeout(seconds(1) / 2, sleeper.create_path("f", OpenOptions::default())).await;
        open.expect("it waited for the dead connection").unwrap();
    });
}

#[test]
fn an_open_that_can_get_no_new_lease_blames_the_service_and_not_the_old_lease() {
    scenario(async |site| {
        let sleeper = unaware_of_its_lapse(site).await;
        site.world.next_rare(Cue::ClientOutlivedItsLease).await;
        site.power_off("m0 s0 s1 s2 s3 s4");
        let open = sleeper.create(ROOT, b"f", Permissions::default(), OpenOptions::default()).await;
        assert!(matches!(open, Err(Error::Meta(MetaError::Unreachable(_)))));
    });
}
