//! A client that buffers a file believes that it knows the size, so no truncate may surprise it, not even its own.

use client::namespace::OpenOptions;
use client::{Buffering, Client, Options};
use futures::future::join;
use protocol::FileId;
use protocol::namespace::{
    AwaitCut, BeginLease, Changes, Credentials, LeaseId, RaiseBar, SetAttributes, WriteBarrier,
};
use tokio::time::sleep;

use crate::late_truncates::OLD;
use crate::site::{Site, await_leader, scenario, seconds};

/// A client that buffers, and a file that nobody has open.
async fn closed_file(site: &mut Site) -> (Client, FileId) {
    await_leader(&site.cluster(5).await, "m0").await;
    let client = site.client_with("a", Options { buffered: true, ..Options::default() }).await;
    let id = client.create_path("f", OpenOptions::default()).await.unwrap().id();
    refill(&client, id).await;
    (client, id)
}

async fn refill(client: &Client, id: FileId) {
    let file = client.open_truncated(id).await.unwrap();
    file.write(0, OLD).await.unwrap();
    file.sync().await.unwrap();
    drop(file);
    sleep(seconds(5)).await;
}

async fn contents(client: &Client, id: FileId) -> Vec<u8> {
    client.open(id).await.unwrap().read(0, 1000).await.unwrap().to_vec()
}

#[test]
fn a_buffered_append_leaves_no_hole_if_its_file_was_opened_while_this_client_truncated_it() {
    scenario(async |site| {
        let (client, id) = closed_file(site).await;
        for (by_open, millis) in (0..30).flat_map(|millis| [(false, millis), (true, millis)]) {
            let empty = async {
                match by_open {
                    true => client.open_truncated(id).await.map(drop).unwrap(),
                    false => client.truncate(id, 0).await.unwrap(),
                }
            };
            let append = async {
                sleep(seconds(millis) / 1000).await;
                let file = client.open(id).await.unwrap();
                file.append(b"line").await.unwrap();
                file.sync().await.unwrap();
            };
            join(empty, append).await;
            let bytes = contents(&client, id).await;
            assert!(bytes.is_empty() || bytes == b"line", "{by_open}, after {millis} ms: {bytes:?}");
            refill(&client, id).await;
        }
    });
}

#[test]
fn a_buffered_append_leaves_no_hole_beside_this_clients_create_that_truncates() {
    scenario(async |site| {
        let (client, id) = closed_file(site).await;
        for millis in 0..60 {
            let file = client.open(id).await.unwrap();
            file.append(b"more").await.unwrap();
            let options = OpenOptions { truncate: true, ..OpenOptions::default() };
            let append = async {
                sleep(seconds(millis) / 1000).await;
                file.append(b"line").await.unwrap();
            };
            join(client.create_path("f", options), append).await.0.unwrap();
            file.sync().await.unwrap();
            let bytes = contents(&client, id).await;
            assert!(bytes.is_empty() || bytes == b"line", "after {millis} ms: {bytes:?}");
            drop(file);
            refill(&client, id).await;
        }
    });
}

/// The request is sent by hand, as one of a dead caller that has been held up on its way.
#[test]
fn a_buffered_append_leaves_no_hole_if_this_clients_dead_truncate_arrives_after_the_open() {
    scenario(async |site| {
        let (client, id) = closed_file(site).await;
        // Leases are numbered in order, and the client has the only one so far.
        let next_lease = client.meta().call(BeginLease { holds: Vec::new() }).await.unwrap().unwrap();
        let lease = Some(LeaseId(next_lease.0 - 1));
        for has_reader in [false, true] {
            // A second descriptor asks for its permit in an exchange, and not in an open.
            let reader = match has_reader {
                true => Some(client.open_for(id, client::namespace::Access::READ).await.unwrap()),
                false => None,
            };
            let caller = Credentials::ROOT;
            let raise = RaiseBar {
                id,
                size: 0,
                caller,
                open_for_writing: true,
                lease,
                missed: 0,
                has_fenced: true,
                shortens_by: None,
            };
            let bar: Option<WriteBarrier> = client.meta().call(raise).await.unwrap().unwrap();
            let arrive_late = async {
                sleep(seconds(1) / 4).await;
                let (changes, written) =
                    (Changes { size: Some(0), ..Changes::default() }, Default::default());
                let commit =
                    SetAttributes { id, changes, written, open_for_writing: true, lease, bar, token: None };
                client.meta().call(commit).await.unwrap().unwrap();
                let cut = AwaitCut { id, generation: bar.unwrap().generation };
                client.meta().call(cut).await.unwrap().unwrap();
            };
            let next_job = async {
                let file = client.open(id).await.unwrap();
                file.append(b"line").await.unwrap();
                file
            };
            let ((), file) = join(arrive_late, next_job).await;
            file.sync().await.unwrap();
            assert_eq!(contents(&client, id).await, b"line", "{has_reader}");
            sleep(seconds(5)).await;
            assert_eq!(file.buffering(), Buffering::Exclusive);
            drop((file, reader));
            refill(&client, id).await;
        }
    });
}
