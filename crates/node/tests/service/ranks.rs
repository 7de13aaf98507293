//! The ranks of a job on one node make the same call at the same moment, and share their requests.

use client::namespace::{Changes, Credentials, OpenOptions, Permissions, ROOT};
use client::{Client, Handle, MetaLink};
use futures::future::try_join_all;
use protocol::meta::Counters;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const USER: u32 = 1000;
const RANKS: usize = 16;

/// An ordinary user's view of a new client that caches names, as a mount does.
async fn node(site: &Site, name: &str) -> Client {
    let client = site.client(name).await;
    client.name_cache().enable(Box::new(|_| None));
    sleep(seconds(1)).await;
    client.as_user(Credentials::new(USER, USER, []))
}

/// A file `f` of the user's, which a node of its own has open for writing.
async fn written_elsewhere(site: &Site) -> (Client, Handle) {
    let (writer, permissions) = (site.client("writer").await, Permissions::new(0o644, USER, USER));
    let handle = writer.create(ROOT, b"f", permissions, OpenOptions::default()).await.unwrap().handle;
    (writer, handle)
}

/// How many requests of each of these kinds the leader serves during `work`.
async fn requests_in<const N: usize, T>(
    link: &MetaLink,
    kinds: [&str; N],
    work: impl Future<Output = T>,
) -> ([u64; N], T) {
    let before = link.call(Counters).await.unwrap();
    let outcome = work.await;
    let after = link.call(Counters).await.unwrap();
    (kinds.map(|kind| after.get(kind).unwrap_or(&0) - before.get(kind).unwrap_or(&0)), outcome)
}

#[test]
fn ranks_that_open_a_file_which_has_writers_share_their_lookups_and_one_commit() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let (_writer, client) = (written_elsewhere(site).await, node(site, "a").await);
        let lookups = try_join_all((0..RANKS).map(|_| client.lookup(ROOT, b"f")));
        let (counts, found) = requests_in(&link, ["Find"], lookups).await;
        assert_eq!(counts, [2]);

        let id = found.unwrap()[0].id;
        let opens = try_join_all((0..RANKS).map(|_| client.open(id)));
        let (counts, handles) = requests_in(&link, ["Open", "BeginWriting", "Describe"], opens).await;
        assert!(matches!(counts, [1, 0, ..=3]), "{counts:?}");
        assert_eq!(handles.unwrap().len(), RANKS);
    });
}

#[test]
fn a_rank_shares_no_answer_that_was_asked_for_before_its_call() {
    scenario(async |site| {
        site.cluster(5).await;
        let ((writer, handle), client) = (written_elsewhere(site).await, node(site, "a").await);
        // A reply is then on its way for long enough to be overtaken by the other node's change.
        site.world
            .node("a")
            .set_link_latency(Some(simhost::Latency { usual: 200, ..simhost::Latency::QUICK }));
        let keep_asking = async {
            loop {
                client.stat(handle.id()).await.unwrap();
            }
        };
        let change_and_look = async {
            for round in 1..20 {
                sleep(seconds(1) * u32::from(round) / 20).await;
                let mode = 0o600 + round;
                writer
                    .set_attributes(handle.id(), Changes { mode: Some(mode), ..Changes::default() })
                    .await
                    .unwrap();
                handle.write(u64::from(round) - 1, b"x").await.unwrap();
                let seen = client.stat(handle.id()).await.unwrap();
                assert_eq!((seen.mode, seen.size), (mode, u64::from(round)));
            }
        };
        tokio::select! {
            biased;
            () = change_and_look => {}
            () = keep_asking => {}
        }
    });
}
