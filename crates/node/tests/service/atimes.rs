//! Access times, as clients with caches set and see them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use client::namespace::{Access, Changes, Credentials, OpenOptions, SetTime, Time};
use client::{Client, Options};
use futures::future::join_all;
use protocol::FileId;
use protocol::meta::Counters;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const LONG_AGO: Time = Time { seconds: 1000, nanos: 0 };

/// It adds the inodes that it is told to drop to `recalls`.
async fn caching(site: &Site, name: &str, recalls: Arc<AtomicUsize>) -> Client {
    let client = site.client_with(name, Options { trusts_clocks: true, ..Options::default() }).await;
    client.name_cache().enable(Box::new(move |inodes| {
        recalls.fetch_add(inodes.map_or(0, <[_]>::len), Relaxed);
        None
    }));
    client
}

async fn write(client: &Client, name: &str) -> FileId {
    let file = client.create_path(name, OpenOptions::default()).await.unwrap();
    file.write(0, b"input").await.unwrap();
    file.id()
}

async fn read(client: &Client, id: FileId) {
    let _open = client.open_for(id, Access::READ).await.unwrap();
    client.note_read(id);
}

async fn set_atime(client: &Client, id: FileId, atime: Time) {
    let changes = Changes { atime: Some(SetTime::At(atime)), ..Changes::default() };
    client.set_attributes(id, changes).await.unwrap();
}

#[test]
fn only_the_first_read_after_a_change_sets_the_atime_and_it_needs_no_right_to_write() {
    scenario(async |site| {
        site.cluster(5).await;
        let (owner, reader) = (site.client("a").await, caching(site, "b", Arc::default()).await);
        let reader = reader.as_user(Credentials { uid: 7, gid: 7, ..Credentials::default() });
        for _ in 0..2 {
            let id = write(&owner, "f").await;
            sleep(seconds(2)).await;
            let before = owner.stat(id).await.unwrap();
            read(&reader, id).await;
            let shown = reader.stat(id).await.unwrap().atime;
            assert!(shown > before.ctime, "its own node shows it at once");
            for _ in 0..2 {
                sleep(seconds(2)).await;
                for client in [&owner, &reader] {
                    let after = client.stat(id).await.unwrap();
                    assert_eq!((after.atime, after.mtime, after.ctime), (shown, before.mtime, before.ctime));
                }
                read(&reader, id).await;
            }
        }
    });
}

#[test]
fn many_readers_of_the_same_files_agree_on_one_atime_with_no_recall() {
    scenario(async |site| {
        let (link, recalls) = (site.cluster(5).await, Arc::<AtomicUsize>::default());
        let (owner, names) = (site.client("a").await, Vec::from_iter((0..16).map(|n| format!("r{n}"))));
        let files = join_all(names.iter().map(|name| write(&owner, name))).await;
        let readers = join_all(names.iter().map(|name| caching(site, name, recalls.clone()))).await;
        let atimes = async |client: &Client| {
            join_all(files.iter().map(async |&id| client.stat(id).await.unwrap().atime)).await
        };
        sleep(seconds(5)).await;
        let before = join_all(readers.iter().map(&atimes)).await.remove(0);
        // The first only looks, as a purge does.
        join_all(readers[1..].iter().flat_map(|reader| files.iter().map(|&id| read(reader, id)))).await;
        sleep(seconds(2)).await;
        let after = atimes(&owner).await;
        assert!(after.iter().zip(&before).all(|(after, before)| after > before));
        let asked = link.call(Counters).await.unwrap();
        for reader in &readers {
            assert_eq!(atimes(reader).await, after);
        }
        assert_eq!(link.call(Counters).await.unwrap()["Describe"], asked["Describe"], "the caches answer");
        assert_eq!((asked["NoteReads"], recalls.load(Relaxed)), (15, 0));
    });
}

#[test]
fn a_time_that_is_set_after_a_read_stays() {
    scenario(async |site| {
        site.cluster(5).await;
        let (other, reader) = (site.client("a").await, caching(site, "b", Arc::default()).await);
        let id = write(&other, "f").await;
        for setter in [&other, &reader] {
            read(&reader, id).await;
            set_atime(setter, id, LONG_AGO).await;
            sleep(seconds(2)).await;
            assert_eq!(reader.stat(id).await.unwrap().atime, LONG_AGO);
        }
    });
}

#[test]
fn a_read_is_recorded_despite_a_failover_or_a_shutdown_just_after_it() {
    scenario(async |site| {
        site.cluster(5).await;
        let (other, reader) = (site.client("a").await, caching(site, "b", Arc::default()).await);
        let files = [write(&other, "f").await, write(&other, "g").await];
        let was_read = async |id| other.stat(id).await.map(|it| it.atime > it.ctime).unwrap();
        sleep(seconds(2)).await;
        read(&reader, files[0]).await;
        site.power_off("m0");
        sleep(seconds(30)).await;
        assert!(was_read(files[0]).await && !was_read(files[1]).await);
        read(&reader, files[1]).await;
        reader.shutdown().await;
        assert!(was_read(files[1]).await);
    });
}
