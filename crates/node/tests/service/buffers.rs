//! What one client sees of its own buffered writes, and when they reach the servers.

use std::pin::pin;
use std::time::Duration;

use client::namespace::{
    Changes, Credentials, Lock, LockFamily, LockMode, LockOwner, OpenOptions, ROOT, RenameMode, SetTime,
};
use client::{Buffering, Client, Handle, Options};
use cue::Cue;
use futures::FutureExt;
use tokio::time::sleep;

use crate::site::{Site, await_leader, scenario, seconds};

const SERVERS: &str = "s0 s1 s2 s3 s4";

async fn buffering_client(site: &mut Site) -> Client {
    buffering_client_with(site, false).await
}

async fn buffering_client_with(site: &mut Site, trusts_clocks: bool) -> Client {
    site.cluster(5).await;
    site.client_with(
        "a",
        Options { buffered: true, trusts_clocks, deadline: seconds(20), ..Options::default() },
    )
    .await
}

fn with_and_without_trust(test: impl AsyncFn(&mut Site, bool)) {
    for trusts_clocks in [true, false] {
        scenario(async |site| test(site, trusts_clocks).await);
    }
}

async fn create(client: &Client, name: &str) -> Handle {
    let file = client.create_path(name, OpenOptions::default()).await.unwrap();
    assert_eq!(file.buffering(), Buffering::Exclusive);
    file
}

/// The size on the servers, without the buffer.
async fn stored_size(file: &Handle) -> u64 {
    file.file().measure().await.unwrap().size
}

fn overwrite(model: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    model.resize(model.len().max(offset + bytes.len()), 0);
    model[offset..][..bytes.len()].copy_from_slice(bytes);
}

#[test]
fn any_series_of_calls_sees_what_it_would_on_a_local_file() {
    // Offsets lie on both sides of the edge of the first run's window.
    const NEAR_EDGE: std::ops::Range<usize> = (1 << 20) - 30_000..(1 << 20) + 30_000;
    with_and_without_trust(async |site, trusts_clocks| {
        let client = buffering_client_with(site, trusts_clocks).await;
        let (file, dice, mut model) = (create(&client, "f").await, site.world.dice().fork(), Vec::new());
        let mut next = 0;
        for step in 0..600 {
            let offset =
                if dice.chance(0.7) && NEAR_EDGE.contains(&next) { next } else { dice.range(NEAR_EDGE) };
            let bytes: Vec<u8> =
                (0..dice.range(1..9000)).map(|place: usize| (place * 7 + step) as u8).collect();
            next = offset + bytes.len();
            let expected = &model[offset.min(model.len())..next.min(model.len())];
            assert!(file.read(offset as u64, bytes.len()).await.unwrap() == expected, "step {step}");
            match dice.range(0..40) {
                0 => {
                    client.truncate(file.id(), offset as u64).await.unwrap();
                    model.resize(offset, 0);
                }
                1 => {
                    file.extend(offset as u64).await.unwrap();
                    model.resize(model.len().max(offset), 0);
                }
                2 => {
                    file.write_through(offset as u64, &bytes).await.unwrap();
                    overwrite(&mut model, offset, &bytes);
                }
                3 | 4 => {
                    assert_eq!(file.append(&bytes).await.unwrap(), model.len() as u64);
                    model.extend(bytes);
                }
                5 | 6 => assert_eq!(client.stat(file.id()).await.unwrap().size, model.len() as u64),
                7..=9 => sleep(dice.millis(400..=600)).await,
                10 | 11 => file.sync().await.unwrap(),
                // This sends what is buffered, so that later calls meet records in flight.
                12..=16 => drop(file.sync().now_or_never()),
                _ => {
                    file.write(offset as u64, &bytes).await.unwrap();
                    overwrite(&mut model, offset, &bytes);
                }
            }
        }
        let other = site.client("b").await.open_path("f").await.unwrap();
        assert!(other.read(0, model.len() + 1).await.unwrap() == model);
    });
}

#[test]
fn a_read_never_sees_half_of_a_concurrent_write() {
    // A large read asks for this part only after earlier parts have come, and so after the write has landed.
    const FAR: usize = 40 << 20;
    with_and_without_trust(async |site, trusts_clocks| {
        let file = create(&buffering_client_with(site, trusts_clocks).await, "f").await;
        for is_buffered in [true, false] {
            file.write(FAR as u64, &[1; 200]).await.unwrap();
            file.sync().await.unwrap();
            file.write(FAR as u64, &[1; 100]).await.unwrap();
            let mut read = pin!(file.read(0, FAR + 200));
            assert!(read.as_mut().now_or_never().is_none());
            let write = if is_buffered { Handle::write } else { Handle::write_through };
            write(&file, FAR as u64, &[2; 200]).await.unwrap();
            file.sync().await.unwrap();
            let seen = read.await.unwrap();
            assert!(seen[FAR..] == [1; 200] || seen[FAR..] == [2; 200], "{:?}", &seen[FAR..]);
        }
    });
}

#[test]
fn a_read_that_outlasts_its_permit_does_not_pad_a_truncated_file_with_zeros() {
    // A large read asks for this part only after earlier parts have come, and so after the truncate.
    const FAR: usize = 40 << 20;
    with_and_without_trust(async |site, trusts_clocks| {
        let file = create(&buffering_client_with(site, trusts_clocks).await, "f").await;
        let other = site.client_with("b", Options::default()).await;
        file.write(FAR as u64, &[1; 200]).await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(file.measure().await.unwrap().size, FAR as u64 + 200);
        let mut read = pin!(file.read(0, FAR + 200));
        assert!(read.as_mut().now_or_never().is_none());
        other.truncate(file.id(), 100).await.unwrap();
        assert_eq!(read.await.unwrap().len(), 100);
    });
}

#[test]
fn a_record_that_must_be_sent_again_does_not_undo_a_later_write() {
    scenario(async |site| {
        let file = create(&buffering_client(site).await, "f").await;
        for _ in 0..20 {
            file.write(0, b"older").await.unwrap();
            assert!(file.sync().now_or_never().is_none());
            sleep(Duration::from_micros(site.world.dice().range(0..2000))).await;
            site.world.node("a").reset_connections(1.0);
            sleep(site.world.dice().millis(0..=90)).await;
            file.write(1, b"NEW").await.unwrap();
            file.sync().await.unwrap();
            assert_eq!(file.file().read(0, 5).await.unwrap(), &b"oNEWr"[..]);
        }
    });
}

#[test]
fn the_only_opener_appends_measures_and_rewrites_without_waiting() {
    scenario(async |site| {
        let client = buffering_client_with(site, true).await;
        let file = create(&client, "f").await;
        file.write_through(0, &vec![1; 100_000]).await.unwrap();
        let mut waits = 0;
        for offset in (0..100_000).step_by(1000) {
            let began = site.world.elapsed();
            assert!(file.read(offset, 1000).await.unwrap() == [1; 1000][..]);
            file.write(offset, &[2; 1000]).await.unwrap();
            waits += usize::from(site.world.elapsed() > began);
        }
        assert_eq!(waits, 2, "one read of a block, and one of its window");
        assert_eq!(file.append(b"end").now_or_never().unwrap().unwrap(), 100_000);
        assert_eq!(file.measure().now_or_never().unwrap().unwrap().size, 100_003);
        assert_eq!(file.read(99_999, 100).now_or_never().unwrap().unwrap(), &b"\x02end"[..]);
    });
}

#[test]
fn writes_reach_the_servers_within_a_second_or_before_any_call_that_publishes_them() {
    scenario(async |site| {
        let client = buffering_client(site).await;
        let file = create(&client, "f").await;
        let (family, owner) = (LockFamily::Range, LockOwner(1));
        let lock = |mode| Lock { family, owner, mode, range: Lock::EVERYTHING, pid: 0, uid: 0 };
        let touch = Changes { mtime: Some(SetTime::Now), ..Changes::default() };
        file.lock(lock(LockMode::Exclusive)).await.unwrap();
        let calls = [
            file.lock(lock(LockMode::Shared)).boxed_local(),
            file.unlock(family, owner, Lock::EVERYTHING).boxed_local(),
            sleep(seconds(1)).map(Ok).boxed_local(),
            file.sync().boxed_local(),
            async { file.write_through(0, b"y").await }.boxed_local(),
            client.rename(ROOT, b"f", ROOT, b"g", RenameMode::Replace).boxed_local(),
            client.link(file.id(), ROOT, b"h").map(|linked| linked.map(drop)).boxed_local(),
            file.set_attributes(touch).map(|set| set.map(drop)).boxed_local(),
            client.shutdown().map(Ok).boxed_local(),
        ];
        for (size, call) in (0..).zip(calls) {
            file.write(size, b"x").await.unwrap();
            assert_eq!(stored_size(&file).await, size, "write {size} is buffered");
            call.await.unwrap();
            assert_eq!(stored_size(&file).await, size + 1, "after call {size}");
        }
    });
}

#[test]
fn a_loss_fails_every_open_descriptor_or_else_the_next_one() {
    scenario(async |site| {
        let client = buffering_client(site).await;
        let (first, closed) = (create(&client, "open").await, create(&client, "closed").await);
        let second = client.open_path("open").await.unwrap();
        first.write(0, b"lost").await.unwrap();
        closed.write(0, b"lost").await.unwrap();
        drop(closed);
        SERVERS.split(' ').for_each(|server| site.world.cut(&site.world.node("a"), &site.world.node(server)));
        assert!(first.sync().await.is_err());
        sleep(seconds(5)).await;
        SERVERS
            .split(' ')
            .for_each(|server| site.world.mend(&site.world.node("a"), &site.world.node(server)));

        for file in [&first, &second] {
            assert!(file.write(0, b"more").await.is_err() && file.sync().await.is_err());
        }
        assert!(client.open_path("closed").await.unwrap().sync().await.is_err());
        for name in ["open", "closed"] {
            let later = client.open_path(name).await.unwrap();
            assert!(later.sync().await.is_err());
            later.write(0, b"back").await.expect("the loss has been reported");
            later.sync().await.expect("it has been written again");
        }
    });
}

#[test]
fn writes_that_are_unsent_when_the_lease_lapses_are_reported_lost_and_never_land() {
    scenario(async |site| {
        await_leader(&site.cluster(5).await, "m0").await;
        let options = Options { buffered: true, deadline: seconds(600), ..Options::default() };
        let client = site.client_with("a", options).await;
        let (file, second) = (create(&client, "f").await, client.open_path("f").await.unwrap());
        file.write(0, b"synced").await.unwrap();
        file.sync().await.unwrap();

        let (machine, leader) = (site.world.node("a"), site.world.node("m0"));
        let servers = Vec::from_iter(SERVERS.split(' ').map(|name| site.world.node(name)));
        servers.iter().chain([&leader]).for_each(|daemon| site.world.cut(&machine, daemon));
        file.write(0, b"in flight").await.unwrap();
        sleep(seconds(1)).await;
        // This write stays unsent, because it overlaps a record that is in flight.
        file.write(0, b"never sent at all").await.unwrap();

        // This open returns once the lease has lapsed.
        let other = site.client("b").await.open_path("f").await.unwrap();
        other.write(0, b"S").await.unwrap();
        // The client hears of the lapse before its record in flight can fail.
        site.world.mend(&machine, &leader);
        sleep(seconds(30)).await;
        assert_eq!(site.world.count_rare(Cue::BufferLostWithItsLease), 1);
        servers.iter().for_each(|server| site.world.mend(&machine, server));

        for descriptor in [&file, &file, &second] {
            assert!(descriptor.sync().await.is_err());
        }
        drop((file, second));
        sleep(seconds(60)).await;
        assert!(client.open_path("f").await.unwrap().read(0, 100).await.is_err());
        assert_eq!(other.read(0, 100).await.unwrap(), "Synced");
        client.shutdown().await;
        assert_eq!(other.read(0, 100).await.unwrap(), "Synced");
    });
}

#[test]
fn a_user_who_has_filled_their_share_waits_and_others_do_not() {
    scenario(async |site| {
        let client = buffering_client(site).await;
        let file = create(&client, "f").await;
        client.set_attributes(file.id(), Changes { mode: Some(0o666), ..Changes::default() }).await.unwrap();
        let user = client.as_user(Credentials { uid: 1000, ..Credentials::ROOT });
        let others = user.open(file.id()).await.unwrap();
        let block = vec![1; 1 << 20];
        let accepted = (0..100).take_while(|mib| file.try_buffer(Some(mib << 20), &block).unwrap()).count();
        assert!((16..=32).contains(&accepted), "{accepted} MiB");
        assert!(others.try_buffer(Some(1 << 30), &block).unwrap());
    });
}
