//! What happens to the files that were made, deleted or changed after the backup from which the metadata is restored.

use client::namespace::trash::{DiscardTrash, ListTrash, RestoreTrash, SetTrash, TrashEntry};
use client::namespace::{Access, Account, OpenOptions, ROOT, SetQuota, Striping};
use client::{Client, Error, Handle, MetaLink};
use protocol::FileId;
use protocol::cluster::{AddCode, RemoveCode};
use tokio::time::sleep;

use crate::checks::check;
use crate::restores::{download_backup, recover_on_m0};
use crate::site::{Site, scenario, seconds};
use crate::voters::{await_health, cold_copies, everyone};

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
        assert_eq!(trash(&client).await.len(), 3, "the time has not started afresh");
        sleep(keep * 5).await;
        assert!(trash(&client).await.iter().map(|it| it.id).eq(taken_out.iter().map(|it| it.id)));
        restore_all(&client, ROOT).await;
        for (name, bytes) in [("kept", b"old"), ("written", b"new")] {
            assert_eq!(load(&client, name).await.unwrap(), bytes);
        }
    });
}

/// Restores the entries of one directory, and returns their inodes.
async fn restore_all(client: &Client, directory: FileId) -> Vec<FileId> {
    let page = client.ask(ListTrash { top: ROOT, directory, ..Default::default() }).await.unwrap();
    let entries = page.entries.into_iter().map(|entry| (entry.id, entry.name)).collect();
    let answers = client.ask(RestoreTrash { top: ROOT, into: directory, entries }).await.unwrap();
    answers.into_iter().map(Result::unwrap).collect()
}

async fn empty_trash(client: &Client) -> usize {
    let entries = trash(client).await.iter().map(|entry| entry.id).collect();
    client.ask(DiscardTrash { top: ROOT, entries }).await.unwrap()
}

/// A cluster with the file `state` in a trash that keeps things for 100 s.
async fn cluster_with_trash(site: &mut Site, bytes: &[u8]) -> (MetaLink, Client) {
    let (link, client) = (cluster(site, 4).await, site.client("user").await);
    client.ask(SetTrash { top: ROOT, keep: Some(seconds(100)) }).await.unwrap();
    drop(save(&client, "state", bytes).await);
    client.remove_path("state").await.unwrap();
    sleep(seconds(5)).await;
    (link, client)
}

#[test]
fn a_tree_that_had_left_the_trash_keeps_its_names_through_a_check() {
    scenario(async |site| {
        let (link, client) = cluster_with_trash(site, b"old").await;
        client.mkdir_path("run").await.unwrap();
        drop(save(&client, "run/rank", b"slab").await);
        for path in ["run/rank", "run"] {
            client.remove_path(path).await.unwrap();
        }
        let restore_tree = async || restore_all(&client, restore_all(&client, ROOT).await[0]).await;
        let backup = download_backup(&link).await;
        restore_tree().await;
        go_back(site, &link, &backup).await;
        let named = check(site).await.rescued;
        assert_eq!(named, ["/state", "/run/rank"]);
        sleep(seconds(500)).await;
        restore_tree().await;
        assert_eq!(load(&client, "run/rank").await.unwrap(), b"slab");
    });
}

#[test]
fn a_file_that_was_written_after_its_deletion_stays_in_the_trash_through_a_check() {
    scenario(async |site| {
        let (link, client) = cluster_with_trash(site, b"old").await;
        let file = save(&client, "log", b"1").await;
        client.remove_path("log").await.unwrap();
        sleep(seconds(5)).await;
        file.write_all(1, b"2").await.unwrap();
        drop(file);
        go_back(site, &link, &download_backup(&link).await).await;
        assert_eq!(check(site).await.problems, []);
        sleep(seconds(500)).await;
        assert_eq!(restore_all(&client, ROOT).await.len(), 1);
        assert_eq!(load(&client, "log").await.unwrap(), b"12");
    });
}

#[test]
fn a_used_up_quota_does_not_stop_the_check_after_a_restore() {
    scenario(async |site| {
        let (link, client) = cluster_with_trash(site, b"old").await;
        drop(save(&client, "other", b"x").await);
        let backup = download_backup(&link).await;
        restore_all(&client, ROOT).await;
        go_back(site, &link, &backup).await;
        client.ask(SetQuota { account: Account::User(0), bytes: None, files: Some(1) }).await.unwrap();
        assert_eq!(check(site).await.rescued, ["/state"]);
    });
}

#[test]
fn emptying_the_trash_spares_a_file_that_had_left_it_until_that_is_deleted_again() {
    scenario(async |site| {
        let (link, client) = cluster_with_trash(site, b"old").await;
        let backup = download_backup(&link).await;
        // So the servers' note has a number that the restored trash has yet to give out.
        restore_all(&client, ROOT).await;
        client.remove_path("state").await.unwrap();
        restore_all(&client, ROOT).await;
        drop(save(&client, "state", b"new").await);
        go_back(site, &link, &backup).await;
        assert_eq!(empty_trash(&client).await, 0);
        assert_eq!(check(site).await.problems, []);
        assert_eq!(empty_trash(&client).await, 0);
        restore_all(&client, ROOT).await;
        assert_eq!(load(&client, "state").await.unwrap(), b"new");
        client.remove_path("state").await.unwrap();
        assert_eq!(empty_trash(&client).await, 1);
    });
}

#[test]
fn a_full_cluster_evicts_the_rest_of_the_trash_and_spares_a_file_that_had_left_it() {
    scenario(async |site| {
        let bytes = vec![7; 2 << 20];
        let (link, client) = cluster_with_trash(site, &bytes).await;
        client.ask(SetTrash { top: ROOT, keep: Some(seconds(86_400)) }).await.unwrap();
        let backup = download_backup(&link).await;
        restore_all(&client, ROOT).await;
        go_back(site, &link, &backup).await;
        assert_eq!(check(site).await.problems, []);
        (0..4).for_each(|nth| site.world.node(&format!("s{nth}")).set_capacity(10 << 20));
        sleep(seconds(5)).await;
        for _ in 0..12 {
            drop(save(&client, "temporary", &bytes).await);
            client.remove_path("temporary").await.unwrap();
        }
        let left = trash(&client).await;
        assert!(left.len() < 13 && left[0].name == b"state", "{left:?}");
    });
}

/// Up to disk format 11, `trash restore` wrote nothing on the storage servers. Copies of their disks from just before it stand for that,
/// with tables that lack the row which adopts the later rules.
#[test]
fn the_trash_of_an_earlier_releases_backup_is_kept_until_it_is_released() {
    scenario(async |site| {
        let (link, client) = cluster_with_trash(site, b"old").await;
        let (backup, all) = (download_backup(&link).await, everyone(site));
        let copies = cold_copies(site, &all);
        site.start(&all.join(" ")).await;
        await_health(&link).await;
        assert_eq!(restore_all(&client, ROOT).await.len(), 1);
        site.power_off(&all.join(" "));
        copies.into_iter().for_each(|(name, image)| site.world.node(&name).restore(image));
        recover_on_m0(site, &backup).await;
        let (m0, options) = (site.world.node("m0"), stripeline_node::Tuning::default().voter.engine);
        let voter = engine::Engine::open(&m0.boot(), "/node/voter".as_ref(), options).await.unwrap();
        voter.lock().delete(engine::Table::<(), ()>::new(141), &());
        voter.close().await.unwrap();
        m0.kill();
        site.start(&all.join(" ")).await;
        await_health(&link).await;
        sleep(seconds(60)).await;

        let (report, client) = (check(site).await, site.client("other").await);
        sleep(seconds(500)).await;
        assert_eq!(trash(&client).await.len(), 1, "a live file has expired");
        assert!(report.problems.is_empty() && report.trash_held, "{report:?}");
        assert_eq!(empty_trash(&client).await, 0);
        client.ask(protocol::namespace::ReleaseTrash).await.unwrap();
        sleep(seconds(500)).await;
        assert!(trash(&client).await.is_empty());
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
