//! A full disk fails a write, and not only the sync. See [`protocol::room`] for the promises that see to this.

use client::namespace::{OpenOptions, ROOT, Striping};
use client::{Error, Handle};
use tokio::time::sleep;

use super::faults::{with_bytes_free, with_full_disks};
use super::{CALL, MIB, assert_same, buffer, open, pattern, read_all, start, with_two_clients, write_behind};
use crate::site::{Site, scenario, seconds};

async fn leave_room(site: &Site, servers: impl IntoIterator<Item = usize>, bytes: u64) {
    for server in servers.into_iter().map(|server| site.world.node(&format!("s{server}"))) {
        server.set_capacity(server.used() + bytes);
    }
    sleep(seconds(30)).await;
}

/// Writes until the servers are full. Returns how far it has come, and how many of its calls found a stream.
async fn fill(file: &Handle) -> (u64, u64) {
    let (mut end, mut buffered) = (0, 0);
    loop {
        buffered += u64::from(file.has_stream_at(end));
        match file.write(end, &pattern(0, end..end + MIB)).await {
            Ok(()) => end += MIB,
            Err(Error::Full) => return (end, buffered),
            Err(error) => panic!("{error}"),
        }
    }
}

async fn assert_saved(file: &Handle, end: u64) {
    file.sync().await.unwrap();
    assert_same(&file.read(0, end as usize).await.unwrap(), &pattern(0, 0..end));
}

#[test]
fn a_disk_that_is_nearly_full_grants_no_claim_so_the_write_fails_and_not_the_sync() {
    scenario(async |site| {
        start(site, "2+2").await;
        let file = open(&site.client_with("holder", write_behind()).await).await;
        leave_room(site, 0..5, 24 * MIB).await;
        let (end, buffered) = fill(&file).await;
        assert!(buffered > 0);
        assert_saved(&file, end).await;
    });
}

#[test]
fn so_it_does_if_only_disks_outside_the_core_fill_up() {
    scenario(async |site| {
        start(site, "8+2").await;
        let holder = site.client_with("holder", write_behind()).await;
        holder.set_default_striping(ROOT, Striping { count: Some(1), ..Striping::default() }).await.unwrap();
        let file = open(&holder).await;
        let group = holder.servers().group(file.layout().first_group()).unwrap();
        let outer = group.members[group.code.core().n()..].iter().take(2);
        let number = |address: &str| address[1..].split(':').next().unwrap().parse().unwrap();
        leave_room(site, outer.map(|member| number(&member.address.to_string())), 12 * MIB).await;
        let (end, buffered) = fill(&file).await;
        assert!(buffered > 0);
        assert_saved(&file, end).await;
    });
}

#[test]
fn a_synchronous_writer_does_not_take_the_room_of_a_slow_streams_buffered_bytes() {
    scenario(async |site| {
        start(site, "2+2").await;
        let file = open(&site.client_with("holder", write_behind()).await).await;
        let filler = site.client("filler").await.create_path("filler", OpenOptions::default()).await.unwrap();
        leave_room(site, 0..5, 24 * MIB).await;
        let mut end = MIB / 8;
        buffer(&file, 0..end).await;
        // The disks fill long after the claim was granted.
        let trickle = async {
            for _ in 0..30 {
                match file.write(end, &pattern(0, end..end + 16 * CALL)).await {
                    Err(Error::Full) => break,
                    outcome => outcome.unwrap(),
                }
                end += 16 * CALL;
                sleep(seconds(1)).await;
            }
        };
        let fill_later = async {
            sleep(seconds(16)).await;
            assert!(file.has_streams());
            let (mut filled, _) = fill(&filler).await;
            while filler.write(filled, &[7; 8 * CALL as usize]).await.is_ok() {
                filled += 8 * CALL;
            }
        };
        futures::join!(trickle, fill_later);
        assert_saved(&file, end).await;
    });
}

#[test]
fn the_room_that_was_promised_to_a_short_stream_can_be_used_by_others() {
    let capacity = |has_streamed: bool| {
        let end = std::cell::Cell::new(0);
        scenario(async |site| {
            start(site, "2+2").await;
            let holder = site.client_with("holder", write_behind()).await;
            let filler =
                site.client("filler").await.create_path("filler", OpenOptions::default()).await.unwrap();
            leave_room(site, 0..5, 24 * MIB).await;
            for name in ["a", "b", "c"].into_iter().filter(|_| has_streamed) {
                let file = holder.create_path(name, OpenOptions::default()).await.unwrap();
                buffer(&file, 0..MIB / 8).await;
                file.sync().await.unwrap();
            }
            end.set(fill(&filler).await.0);
        });
        end.get()
    };
    assert!(capacity(true) + MIB >= capacity(false));
}

/// Only another program on the servers' disks can take room that has been promised.
#[test]
fn a_write_that_waits_for_a_flush_on_full_disks_fails_as_the_sync_does() {
    with_two_clients(async |site, holder, other| {
        let (file, end) = (open(&holder).await, 3 * MIB / 2);
        buffer(&file, 0..end).await;
        // With so little the stream's releases wait too, and the write waits for those.
        let write = async { file.write(end, &pattern(0, end..end + MIB)).await };
        let outcome = with_bytes_free(site, "holder", 200 << 10, write).await;
        assert!(matches!(outcome, Err(Error::Full)), "{outcome:?}");
        file.sync().await.unwrap();
        assert_same(&read_all(&open(&other).await).await, &pattern(0, 0..end));
    });
}

#[test]
#[should_panic(expected = "RM1: ")]
fn known_bug_rm1_writes_that_have_returned_can_be_synced_though_another_program_fills_the_disks() {
    with_two_clients(async |site, holder, _| {
        let file = open(&holder).await;
        buffer(&file, 0..MIB).await;
        let synced = with_full_disks(site, "holder", file.sync()).await;
        assert!(!matches!(synced, Err(Error::Full)), "RM1: a full disk fails the sync, and no write");
        synced.unwrap();
    });
}
