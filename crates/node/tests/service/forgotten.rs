//! What happens to the files that were made, deleted or changed after the backup from which the metadata is restored.

use client::namespace::trash::{ListTrash, RestoreTrash, SetTrash, TrashEntry};
use client::namespace::{Access, OpenOptions, ROOT, Striping};
use client::{Client, Error, Handle, MetaLink};
use protocol::cluster::{AddCode, RemoveCode};
use tokio::time::sleep;

use crate::checks::check;
use crate::restores::{download_backup, recover_on_m0};
use crate::site::{Site, scenario, seconds};
use crate::voters::{await_health, everyone};

/// A cluster whose default code is 2+2.
pub async fn cluster(site: &mut Site, servers: u32) -> MetaLink {
    site.start(&format!("m0 {}", Vec::from_iter((0..servers).map(|it| format!("s{it}"))).join(" "))).await;
    let link = site.link("m0").with_deadline(None);
    link.format(servers, "2+2".parse().ok(), |_| {}).await.unwrap();
    await_health(&link).await;
    link
}

pub async fn add_second_code(link: &MetaLink) {
    link.call(AddCode(second_code())).await.unwrap().unwrap();
    await_health(link).await;
}

pub fn second_code() -> layout::Code {
    "3+2".parse().unwrap()
}

/// Restores a backup, and waits until the leases from before have lapsed.
pub async fn go_back(site: &mut Site, link: &MetaLink, backup: &[u8]) {
    recover_on_m0(site, backup).await;
    site.start(&everyone(site).join(" ")).await;
    await_health(link).await;
    sleep(seconds(60)).await;
}

pub async fn save(client: &Client, path: &str, bytes: &[u8]) -> Handle {
    save_striped(client, path, Striping::default(), bytes).await
}

pub async fn save_striped(client: &Client, path: &str, striping: Striping, bytes: &[u8]) -> Handle {
    let file = client.create_path(path, OpenOptions { striping, ..Default::default() }).await.unwrap();
    file.write_all(0, bytes).await.unwrap();
    file
}

pub async fn load(client: &Client, path: &str) -> client::Result<Vec<u8>> {
    Ok(client.open_for(client.resolve(path).await?, Access::READ).await?.read(0, 100).await?.into())
}

#[test]
fn a_descriptor_of_a_forgotten_file_cannot_change_it_once_it_is_in_lost_and_found() {
    scenario(async |site| {
        let link = cluster(site, 4).await;
        let (backup, job) = (download_backup(&link).await, site.client("job").await);
        let file = save(&job, "state", b"first").await;
        go_back(site, &link, &backup).await;
        let linked = check(site).await.linked;
        assert!(matches!(file.write_all(0, b"later").await, Err(Error::Stale)));
        let emptying = client::namespace::Changes { size: Some(0), ..Default::default() };
        assert!(matches!(file.set_attributes(emptying).await, Err(Error::Stale)));

        job.open_path(&linked[0]).await.unwrap().write_all(5, b" again").await.unwrap();
        assert_eq!(load(&site.client("other").await, &linked[0]).await.unwrap(), b"first again");
    });
}

async fn trash(client: &Client) -> Vec<TrashEntry> {
    client.ask(ListTrash { top: ROOT, directory: ROOT, ..Default::default() }).await.unwrap().entries
}

#[test]
fn the_trash_deletes_no_file_that_had_left_it_since_the_backup() {
    scenario(async |site| {
        let (link, keep) = (cluster(site, 4).await, seconds(100));
        let client = site.client("user").await;
        client.ask(SetTrash { top: ROOT, keep: Some(keep) }).await.unwrap();
        for name in ["deleted", "kept", "written"] {
            drop(save(&client, name, b"old").await);
            client.remove_path(name).await.unwrap();
        }
        sleep(seconds(5)).await;
        let (backup, taken_out) = (download_backup(&link).await, trash(&client).await.split_off(1));
        let entries = taken_out.iter().map(|entry| (entry.id, entry.name.clone())).collect();
        client.ask(RestoreTrash { top: ROOT, into: ROOT, entries }).await.unwrap();
        drop(save(&client, "written", b"new").await);

        go_back(site, &link, &backup).await;
        sleep(keep * 2).await;
        assert_eq!(trash(&client).await.len(), 3, "entries have expired before the check");
        assert_eq!(check(site).await.problems, []);
        sleep(keep / 2).await;
        assert_eq!(Vec::from_iter(trash(&client).await.into_iter().map(|it| it.name)), [b"deleted"]);
        sleep(keep * 2).await;
        assert!(trash(&client).await.is_empty());
        for (entry, bytes) in taken_out.iter().zip([b"old", b"new"]) {
            assert_eq!(load(&client, &format!("/lost+found/{}", entry.inode)).await.unwrap(), bytes);
        }
    });
}

#[test]
fn a_code_is_not_removed_from_under_files_that_have_yet_to_be_linked() {
    scenario(async |site| {
        let link = cluster(site, 5).await;
        add_second_code(&link).await;
        let (backup, client) = (download_backup(&link).await, site.client("user").await);
        let striping = Striping { code: Some(second_code()), ..Default::default() };
        drop(save_striped(&client, "state", striping, b"saved").await);
        go_back(site, &link, &backup).await;
        assert!(link.call(RemoveCode(second_code())).await.unwrap().is_err());
        assert_eq!(load(&client, &check(site).await.linked[0]).await.unwrap(), b"saved");
    });
}

#[test]
fn the_name_of_a_deleted_file_is_removed_though_it_or_its_directory_was_immutable() {
    scenario(async |site| {
        let link = cluster(site, 4).await;
        let client = site.client("user").await;
        let inodes =
            [client.mkdir_path("inputs").await.unwrap(), save(&client, "inputs/grid", b"x").await.id()];
        for id in inodes {
            client.set_immutable(id, true).await.unwrap();
        }
        let backup = download_backup(&link).await;
        for id in inodes {
            client.set_immutable(id, false).await.unwrap();
        }
        client.remove_path("inputs/grid").await.unwrap();
        sleep(seconds(10)).await;
        go_back(site, &link, &backup).await;
        let of_file = fsck::check(&client, "/inputs/grid", |_| {}).await.unwrap();
        assert_eq!(check(site).await.removed, ["/inputs/grid"]);
        assert_eq!(of_file.problems.len(), 1, "a check of the file alone has passed it");
    });
}

#[test]
fn a_file_that_grew_in_lost_and_found_is_whole_after_a_restore_that_knows_its_first_layout() {
    scenario(async |site| {
        let link = cluster(site, 6).await;
        let (older, client) = (download_backup(&link).await, site.client("user").await);
        let striping = Striping { count: Some(1), ..Default::default() };
        drop(save_striped(&client, "state", striping, b"saved").await);
        let better = download_backup(&link).await;
        go_back(site, &link, &older).await;
        let file = client.open_path(&check(site).await.linked[0]).await.unwrap();
        let offsets = Vec::from_iter((0..10).map(|chunk| chunk * u64::from(file.layout().chunk)));
        for &offset in &offsets[1..] {
            file.write_all(offset, b"saved").await.unwrap();
        }
        drop(file);

        go_back(site, &link, &better).await;
        let file = site.client("reader").await.open_path("state").await.unwrap();
        for offset in offsets {
            assert_eq!(file.read(offset, 5).await.unwrap(), "saved", "at {offset}");
        }
        assert_eq!(check(site).await.problems, []);
    });
}
