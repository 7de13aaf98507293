//! Who may buffer writes, between clients on different machines.

use std::time::Duration;

use client::namespace::{Access, LEASE_TIME, OpenOptions, ROOT, Striping};
use client::{Buffering, Client, Handle};
use futures::future::join_all;
use protocol::meta::Counters;
use tokio::time::{Instant, sleep, timeout};

use crate::site::{Site, await_leader, scenario, scenario_without_relays, seconds};

/// Clients of a cluster whose root directory is buffered.
async fn clients<const N: usize>(site: &mut Site) -> [Client; N] {
    let link = site.cluster(5).await;
    await_leader(&link, "m0").await;
    let names = Vec::from_iter((0..N).map(|number| format!("c{number}")));
    let clients = join_all(names.iter().map(|name| site.client(name))).await;
    let striping = Striping { buffered: Some(true), ..Striping::default() };
    clients[0].set_default_striping(ROOT, striping).await.unwrap();
    clients.try_into().ok().unwrap()
}

async fn open(client: &Client, access: Access) -> Handle {
    client.create_path("f", OpenOptions { access, ..OpenOptions::default() }).await.unwrap()
}

async fn await_buffering(handle: &Handle, buffering: Buffering) {
    let reached = async {
        while handle.buffering() != buffering {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(seconds(60), reached).await.unwrap_or_else(|_| panic!("it never became {buffering:?}"));
}

async fn assert_never_buffers(handle: &Handle) {
    for _ in 0..500 {
        assert_eq!(handle.buffering(), Buffering::None);
        sleep(Duration::from_millis(10)).await;
    }
}

#[track_caller]
fn buffer(handle: &Handle, offset: u64, bytes: &[u8]) {
    assert!(handle.try_buffer(Some(offset), bytes).unwrap(), "the write was not buffered");
}

async fn requests(client: &Client, kinds: &[&str]) -> u64 {
    let counters = client.meta().call(Counters).await.unwrap();
    counters
        .iter()
        .filter(|(name, _)| kinds.iter().any(|kind| name.ends_with(kind)))
        .map(|(_, count)| count)
        .sum()
}

#[test]
fn a_reader_on_another_node_sees_buffered_bytes_and_stops_the_buffering_until_it_closes() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let writer = open(&a, Access::READ_WRITE).await;
        assert_eq!(writer.buffering(), Buffering::Exclusive);
        buffer(&writer, 0, b"first");
        let reader = open(&b, Access::READ).await;
        assert_eq!(reader.read(0, 100).await.unwrap(), "first");
        assert_eq!(writer.buffering(), Buffering::None);
        drop(reader);
        await_buffering(&writer, Buffering::Exclusive).await;
    });
}

#[test]
fn an_append_does_not_overwrite_what_a_node_wrote_after_its_lease_had_lapsed() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let (appender, writer) = (open(&a, Access::READ_WRITE).await, open(&b, Access::READ_WRITE).await);
        site.world.cut(&site.world.node("c1"), &site.world.node("m0"));
        sleep(LEASE_TIME * 3).await;
        assert_eq!(appender.append(b"one").await.unwrap(), 0);
        appender.sync().await.unwrap();
        writer.write(3, b"two").await.unwrap();
        assert_eq!(appender.append(b"three").await.unwrap(), 6);
        assert_eq!(appender.read(0, 100).await.unwrap(), "onetwothree");

        drop(appender);
        assert_never_buffers(&open(&a, Access::WRITE).await).await;
    });
}

#[test]
fn a_truncate_comes_after_the_buffered_writes_of_other_nodes() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let writer = open(&a, Access::WRITE).await;
        buffer(&writer, 0, b"by name");
        b.truncate(writer.id(), 2).await.unwrap();
        writer.sync().await.unwrap();
        assert_eq!(b.stat(writer.id()).await.unwrap().size, 2);

        await_buffering(&writer, Buffering::Exclusive).await;
        buffer(&writer, 0, b"by an open");
        let _other = b.open_truncated_for(writer.id(), Access::WRITE).await.unwrap();
        writer.sync().await.unwrap();
        assert_eq!(b.stat(writer.id()).await.unwrap().size, 0);
        assert_eq!(writer.buffering(), Buffering::None);
    });
}

#[test]
fn a_permit_survives_a_change_of_leader_and_the_new_leader_recalls_it() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let writer = open(&a, Access::WRITE).await;
        site.power_off("m0");
        sleep(LEASE_TIME * 2).await;
        buffer(&writer, 0, b"kept");
        assert_eq!(open(&b, Access::READ).await.read(0, 100).await.unwrap(), "kept");
    });
}

#[test]
fn a_dead_holder_delays_only_the_opens_of_its_own_file() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let writer = open(&a, Access::WRITE).await;
        buffer(&writer, 0, b"lost");
        site.power_off("c0");
        let began = Instant::now();
        let stuck = join_all((0..100).map(|_| b.open(writer.id())));
        let other = async {
            sleep(seconds(1)).await;
            b.create_path("other", OpenOptions::default()).await.unwrap();
            assert!(began.elapsed() < seconds(2));
        };
        let (handles, ()) = futures::join!(stuck, other);
        assert!(began.elapsed() > LEASE_TIME / 2);
        // The service cannot tell that the holder is dead, so from now on it grants no permit.
        assert!(handles.into_iter().all(|handle| handle.unwrap().buffering() == Buffering::None));
        assert_never_buffers(&open(&b, Access::WRITE).await).await;
    });
}

#[test]
fn unbuffered_files_cost_no_request_for_permits_and_a_node_that_does_not_buffer_ends_them() {
    scenario(async |site| {
        site.cluster(5).await;
        let (plain, other) = (site.client("plain").await, site.client("other").await);
        let writer = open(&plain, Access::WRITE).await;
        let handles =
            [open(&other, Access::WRITE).await, plain.open_for(writer.id(), Access::READ).await.unwrap()];
        other.truncate(writer.id(), 1).await.unwrap();
        assert_eq!(writer.buffering(), Buffering::None);
        assert_eq!(requests(&plain, &["Exchange", "AwaitRecall", "AwaitNotices"]).await, 0);
        drop(handles);

        let mount =
            site.client_with("buffered", client::Options { buffered: true, ..Default::default() }).await;
        let buffered = open(&mount, Access::WRITE).await;
        sleep(seconds(3)).await;
        assert_eq!(buffered.buffering(), Buffering::None);
        drop(writer);
        await_buffering(&buffered, Buffering::Exclusive).await;
    });
}

#[test]
fn a_write_only_open_does_not_buffer_over_a_later_write_that_another_node_has_synced() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let (first, second) = (open(&a, Access::WRITE).await, open(&b, Access::WRITE).await);
        sleep(seconds(3)).await;
        first.write(0, b"older").await.unwrap();
        second.write(0, b"newer").await.unwrap();
        second.sync().await.unwrap();
        first.sync().await.unwrap();
        assert_eq!(open(&b, Access::READ).await.read(0, 100).await.unwrap(), "newer");
    });
}

#[test]
fn nobody_buffers_behind_the_back_of_a_node_whose_lease_lapsed_with_the_file_open() {
    scenario_without_relays(async |site| {
        let [a, b] = clients(site).await;
        let forgotten = open(&a, Access::READ_WRITE).await;
        site.world.cut(&site.world.node("c0"), &site.world.node("m0"));
        sleep(LEASE_TIME * 2).await;

        let other = open(&b, Access::WRITE).await;
        sleep(seconds(3)).await;
        other.write(0, b"older").await.unwrap();
        assert_eq!(forgotten.read(0, 100).await.unwrap(), "older");
        assert_eq!(other.buffering(), Buffering::None);
        assert!(forgotten.write(0, b"newer").await.is_err(), "the other node has taken the file over");
        other.sync().await.unwrap();
        assert_eq!(forgotten.read(0, 100).await.unwrap(), "older");
    });
}

#[test]
fn the_files_of_a_directory_that_an_earlier_version_made_disjoint_are_written_behind_by_every_node() {
    scenario(async |site| {
        let [old] = clients(site).await;
        let striping = Striping { buffered: Some(true), disjoint: Some(true), ..Striping::default() };
        old.set_default_striping(ROOT, striping).await.unwrap();
        let id = open(&old, Access::WRITE).await.id();
        let options = client::Options { write_behind: Some(64 << 20), ..Default::default() };
        let (a, b) = (site.client_with("a", options.clone()).await, site.client_with("b", options).await);
        let handles = [open(&a, Access::WRITE).await, open(&b, Access::WRITE).await];
        for (handle, start) in handles.iter().zip([0, 64 << 20]) {
            handle.write(start, &[1; 64 << 10]).await.unwrap();
            assert!(handle.stream(start + (64 << 10), b"behind").await.unwrap());
        }
        let reader = old.open_for(id, Access::READ).await.unwrap();
        assert_eq!(reader.read(64 << 10, 6).await.unwrap(), "behind");
    });
}
