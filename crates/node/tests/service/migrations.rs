//! `migrate` beside a node that is out of touch, and beside a restore. `upgrade/recoding.rs` has its ordinary cases.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use client::namespace::{Access, LEASE_TIME, Place, ROOT, Recode, Refusal};
use client::{Client, Error, MetaLink};
use tokio::time::{sleep, timeout};

use crate::checks::check;
use crate::evictions::{evict, mount};
use crate::forgotten::{add_second_code, cluster, go_back, load, save, second_code};
use crate::restores::download_backup;
use crate::site::{Site, scenario, seconds};

async fn begin(site: &mut Site) -> (MetaLink, Client) {
    let link = cluster(site, 5).await;
    add_second_code(&link).await;
    (link, site.client("operator").await)
}

async fn order(client: &Client) -> Recode {
    let names = vec![Place::new(ROOT, b"state")];
    Recode { id: client.resolve("state").await.unwrap(), names, code: second_code() }
}

async fn migrate(client: &Client) -> client::Result<bool> {
    client.recode(order(client).await, |_| {}).await
}

#[test]
fn a_writer_that_slept_through_the_swap_fails() {
    scenario(async |site| {
        let (_, operator) = begin(site).await;
        let file = save(&site.client("sleeper").await, "state", b"first").await;
        let meanwhile = async {
            sleep(LEASE_TIME * 2).await;
            assert!(migrate(&operator).await.unwrap());
        };
        site.world.node("sleeper").freeze(meanwhile).await;
        assert!(file.write_all(0, b"later").await.is_err(), "it has written to a file that has no name");
        assert_eq!(load(&operator, "state").await.unwrap(), b"first");
    });
}

#[test]
fn a_reader_that_slept_through_the_swap_never_gets_overwritten_bytes() {
    scenario(async |site| {
        let (_, operator) = begin(site).await;
        let id = save(&operator, "state", b"old").await.id();
        let file = site.client("sleeper").await.open_for(id, Access::READ).await.unwrap();
        let meanwhile = async {
            sleep(LEASE_TIME * 2).await;
            assert!(migrate(&operator).await.unwrap());
            save(&operator, "state", b"new").await;
        };
        site.world.node("sleeper").freeze(meanwhile).await;
        let read = file.read(0, 3).await;
        assert!(matches!(read, Err(Error::Stale)), "{read:?}");
    });
}

#[test]
fn a_file_that_a_silent_mount_has_open_is_left_until_that_mount_is_back_or_evicted() {
    for access in [Access::READ, Access::READ_WRITE] {
        scenario(async |site| {
            let (link, operator) = begin(site).await;
            let id = save(&operator, "state", b"old").await.id();
            let sleeper = mount(site, "sleeper", Default::default()).await;
            let file = sleeper.open_for(id, access).await.unwrap();
            let is_refused = async || {
                sleep(LEASE_TIME * 2).await;
                assert!(migrate(&operator).await.is_err_and(|it| it.to_string().contains("client evict")));
            };
            site.world.node("sleeper").freeze(is_refused()).await;
            if access == Access::READ_WRITE {
                file.write_all(3, b"er").await.unwrap();
            }
            assert_eq!(file.read(0, 3).await.unwrap(), "old");

            sleep(LEASE_TIME).await;
            site.power_off("sleeper");
            is_refused().await;
            evict(&link, &sleeper).await;
            assert!(migrate(&operator).await.unwrap());
        });
    }
}

#[test]
fn a_restore_that_forgets_the_swap_does_not_bring_back_overwritten_bytes() {
    scenario(async |site| {
        let (link, operator) = begin(site).await;
        save(&operator, "state", b"old").await;
        sleep(seconds(1)).await;
        let backup = download_backup(&link).await;
        assert!(migrate(&operator).await.unwrap());
        save(&operator, "state", b"new").await;
        go_back(site, &link, &backup).await;
        let read = load(&operator, "state").await;
        assert!(read.is_err(), "{read:?}");
        assert_eq!(load(&operator, &check(site).await.linked[0]).await.unwrap(), b"new");
    });
}

/// The node's first descriptor got no hold after the restore, because its file had no inode then.
#[test]
fn a_write_during_the_copy_is_kept_though_its_node_has_had_the_file_open_since_before_a_restore() {
    scenario(async |site| {
        let (link, operator) = begin(site).await;
        let (backup, job) = (download_backup(&link).await, site.client("job").await);
        let file = save(&operator, "state", b"old").await;
        file.write_all(file.layout().chunk.into(), b"tail").await.unwrap();
        let _reader = job.open_for(file.id(), Access::READ).await.unwrap();
        let id = file.id();
        drop(file);
        go_back(site, &link, &backup).await;
        check(site).await;
        let (found, name) = (operator.resolve("lost+found").await.unwrap(), id.to_string());
        let mode = client::namespace::RenameMode::Replace;
        operator.rename(found, name.as_bytes(), ROOT, b"state", mode).await.unwrap();

        let has_begun = AtomicBool::new(false);
        let mut copy = Box::pin(operator.recode(order(&operator).await, |_| has_begun.store(true, Relaxed)));
        while !has_begun.load(Relaxed) {
            assert!(timeout(Duration::from_millis(1), &mut copy).await.is_err());
        }
        job.open(id).await.unwrap().write_all(0, b"new").await.unwrap();
        sleep(seconds(1)).await;
        assert!(matches!(copy.await, Err(Error::Refused(Refusal::InUse))));
    });
}

#[test]
fn a_copy_has_the_holes_and_the_written_zeros_of_its_original() {
    scenario(async |site| {
        let (_, operator) = begin(site).await;
        let file = save(&operator, "state", &[0; 100_000]).await;
        let offsets = Vec::from_iter((2..40).map(|block| (block << 16) - 1).chain([1 << 50]));
        for &offset in &offsets {
            file.write_all(offset, b"x").await.unwrap();
        }
        let before = file.allocated_in(0..u64::MAX).await.unwrap();
        drop(file);
        assert!(migrate(&operator).await.unwrap());
        let copy = operator.open_path("state").await.unwrap();
        assert_eq!(copy.allocated_in(0..u64::MAX).await.unwrap(), before);
        for offset in offsets {
            assert_eq!(copy.read(offset - 1, 2).await.unwrap(), "\0x");
        }
    });
}
