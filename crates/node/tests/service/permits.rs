//! Who may buffer writes, between clients on different machines.

use std::time::Duration;

use client::namespace::{Access, LEASE_TIME, OpenOptions, ROOT, Striping};
use client::{Buffering, Client, Handle};
use futures::future::{join_all, try_join_all};
use protocol::FileId;
use protocol::meta::Counters;
use tokio::time::{Instant, sleep, timeout};

use crate::site::{Site, await_leader, scenario, scenario_without_relays, seconds};

/// Clients of a cluster whose root directory is buffered.
async fn clients<const N: usize>(site: &mut Site) -> [Client; N] {
    clients_with(site, None).await
}

/// The same, and its files are disjoint.
async fn disjoint_clients<const N: usize>(site: &mut Site) -> [Client; N] {
    clients_with(site, Some(true)).await
}

async fn clients_with<const N: usize>(site: &mut Site, disjoint: Option<bool>) -> [Client; N] {
    let link = site.cluster(5).await;
    await_leader(&link, "m0").await;
    let names = Vec::from_iter((0..N).map(|number| format!("c{number}")));
    let clients = join_all(names.iter().map(|name| site.client(name))).await;
    let striping = Striping { buffered: Some(true), disjoint, ..Striping::default() };
    clients[0].set_default_striping(ROOT, striping).await.unwrap();
    clients.try_into().ok().unwrap()
}

async fn open(client: &Client, access: Access) -> Handle {
    client.create_path("f", OpenOptions { access, ..OpenOptions::default() }).await.unwrap()
}

async fn open_disjoint(client: &Client) -> Handle {
    let handle = open(client, Access::WRITE).await;
    handle.declare_disjoint().await.unwrap();
    handle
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
fn write_only_nodes_all_buffer_until_one_of_them_opens_the_file_to_read_or_appends() {
    scenario(async |site| {
        let [a, b] = disjoint_clients(site).await;
        let first = open(&a, Access::WRITE).await;
        buffer(&first, 0, b"aaaa");
        let second = open(&b, Access::WRITE).await;
        assert_eq!(second.measure().await.unwrap().size, 4, "the second node's open waits for the buffer");
        await_buffering(&first, Buffering::WriteOnly).await;
        buffer(&second, 4, b"bb");

        let reader = a.open_for(first.id(), Access::READ).await.unwrap();
        assert_eq!(reader.read(0, 100).await.unwrap(), "aaaabb");
        assert_eq!([first.buffering(), second.buffering()], [Buffering::None; 2]);
        drop(reader);
        await_buffering(&first, Buffering::WriteOnly).await;
        await_buffering(&second, Buffering::WriteOnly).await;

        buffer(&second, 6, b"cc");
        assert_eq!(first.append(b"!").await.unwrap(), 8);
    });
}

#[test]
fn descriptors_that_are_declared_disjoint_count_as_write_only() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let handles = [open(&a, Access::READ_WRITE).await, open(&b, Access::READ_WRITE).await];
        handles[0].declare_disjoint().await.unwrap();
        sleep(seconds(3)).await;
        assert_eq!(handles.each_ref().map(Handle::buffering), [Buffering::None; 2]);
        handles[1].declare_disjoint().await.unwrap();
        join_all(handles.iter().map(|handle| await_buffering(handle, Buffering::WriteOnly))).await;
    });
}

#[test]
fn a_disjoint_descriptor_does_not_read_buffered_bytes_that_another_node_has_overwritten() {
    scenario(async |site| {
        let [a, b] = clients(site).await;
        let (first, second) = (open(&a, Access::READ_WRITE).await, open_disjoint(&b).await);
        first.declare_disjoint().await.unwrap();
        await_buffering(&first, Buffering::WriteOnly).await;
        buffer(&first, 0, b"0000");
        first.sync().await.unwrap();

        // The first node's record reaches the servers, but stays in its buffer, because their answers are held up.
        let machine = site.world.node("c0");
        let servers = Vec::from_iter((0..5).map(|number| site.world.node(&format!("s{number}"))));
        servers.iter().for_each(|server| site.world.cut(server, &machine));
        buffer(&first, 0, b"aaaa");
        sleep(seconds(1)).await;
        second.write(0, b"bbbb").await.unwrap();
        second.sync().await.unwrap();
        servers.iter().for_each(|server| site.world.mend(server, &machine));

        assert_eq!(first.read(0, 4).await.unwrap(), "bbbb");
        first.sync().await.unwrap();
        assert_eq!(first.read(0, 4).await.unwrap(), "bbbb");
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
        assert_never_buffers(&open_disjoint(&a).await).await;
    });
}

#[test]
fn a_truncate_comes_after_the_buffered_writes_of_other_nodes() {
    scenario(async |site| {
        let [a, b] = disjoint_clients(site).await;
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
        await_buffering(&writer, Buffering::WriteOnly).await;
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
        assert_never_buffers(&open_disjoint(&b).await).await;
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
fn a_crowd_that_opens_one_file_write_only_costs_a_few_requests_for_each_node() {
    const NODES: usize = 256;
    scenario(async |site| {
        let clients: [Client; NODES] = disjoint_clients(site).await;
        // The close of this descriptor, which could read, is still on its way when the crowd arrives.
        let id: FileId = open(&clients[0], Access::READ).await.id();
        for truncate in [false, true] {
            let kinds = ["Open", "Exchange", "AwaitRecall", "AwaitNotices"];
            let (before, began) = (requests(&clients[0], &kinds).await, Instant::now());
            let open = async |client: &Client| match truncate {
                true => client.open_truncated_for(id, Access::WRITE).await,
                false => client.open_for(id, Access::WRITE).await,
            };
            let handles = try_join_all(clients.iter().chain(&clients).map(open)).await.unwrap();
            join_all(handles.iter().map(|handle| await_buffering(handle, Buffering::WriteOnly))).await;
            let (sent, took) = (requests(&clients[0], &kinds).await - before, began.elapsed());
            println!("truncate {truncate}: {sent} requests, {took:?}");
            assert!(
                (NODES..20 * NODES).contains(&(sent as usize)) && took < seconds(3),
                "{sent} in {took:?}"
            );
        }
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
fn disjoint_mounts_buffer_beside_each_other_but_not_beside_a_mount_that_made_no_promise() {
    scenario(async |site| {
        let [plain] = clients(site).await;
        let options = client::Options { buffered: true, disjoint: true, ..Default::default() };
        let (a, b) = (site.client_with("a", options.clone()).await, site.client_with("b", options).await);
        let handles = [open(&a, Access::WRITE).await, open(&b, Access::READ_WRITE).await];
        join_all(handles.iter().map(|handle| await_buffering(handle, Buffering::WriteOnly))).await;
        let _writer = open(&plain, Access::WRITE).await;
        join_all(handles.iter().map(assert_never_buffers)).await;
    });
}

#[test]
fn nobody_buffers_behind_the_back_of_a_node_whose_lease_lapsed_with_the_file_open() {
    for has_unannounced_reader in [false, true] {
        scenario_without_relays(async |site| {
            let [a, b] = clients(site).await;
            // With a disjoint descriptor first, the hold is write-only, and the exclusive permit covers the second.
            let first = if has_unannounced_reader { Some(open_disjoint(&a).await) } else { None };
            if let Some(first) = &first {
                await_buffering(first, Buffering::Exclusive).await;
            }
            let forgotten = open(&a, Access::READ_WRITE).await;
            site.world.cut(&site.world.node("c0"), &site.world.node("m0"));
            sleep(LEASE_TIME * 2).await;

            let other = open_disjoint(&b).await;
            sleep(seconds(3)).await;
            other.write(0, b"older").await.unwrap();
            assert_eq!(forgotten.read(0, 100).await.unwrap(), "older");
            assert_eq!(other.buffering(), Buffering::None);
            assert!(forgotten.write(0, b"newer").await.is_err(), "the other node has taken the file over");
            other.sync().await.unwrap();
            assert_eq!(forgotten.read(0, 100).await.unwrap(), "older");
        });
    }
}

#[test]
fn the_death_of_one_disjoint_writer_does_not_stop_the_others_from_buffering() {
    scenario(async |site| {
        let [a, b, c] = disjoint_clients(site).await;
        let handles = [open(&a, Access::WRITE).await, open(&b, Access::WRITE).await];
        join_all(handles.iter().map(|handle| await_buffering(handle, Buffering::WriteOnly))).await;
        site.power_off("c0");
        sleep(LEASE_TIME * 2).await;
        await_buffering(&open(&c, Access::WRITE).await, Buffering::WriteOnly).await;
    });
}
