//! Folders that turn up under the wrong node, or in one another's place.

use std::collections::BTreeMap;
use std::path::Path;

use client::MetaLink;
use client::namespace::OpenOptions;
use host::{Access, Host};
use protocol::cluster::GetStatus;
use protocol::status::Health;
use stripeline_node::{Config, Daemon, Error, Tuning};
use tokio::time::{sleep, timeout};
use transport::ClusterKey;

use crate::site::{Site, scenario, seconds};

type Files = BTreeMap<String, Vec<u8>>;

fn files_in(site: &Site, node: &str, folder: &str) -> Files {
    let (node, prefix) = (site.world.node(node), format!("/node/{folder}/"));
    let read = |(path, _): (String, u64)| Some((path.strip_prefix(&prefix)?.into(), node.contents(&path)?));
    node.files().into_iter().filter_map(read).collect()
}

/// Gives a folder of a stopped node these files, and no others.
fn mount(site: &Site, node: &str, folder: &str, files: &Files) {
    let node = site.world.node(node);
    let disk = node.boot().open_disk(&Path::new("/node").join(folder)).unwrap();
    disk.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
    for (name, bytes) in files {
        let file = disk.open(name, Access::Cached).unwrap();
        file.write_at(0, bytes).and_then(|()| file.sync()).unwrap();
    }
    disk.sync().unwrap();
    node.kill();
}

async fn await_finding(link: &MetaLink, parts: &[&str]) {
    let is_it = |finding: &String| parts.iter().all(|part| finding.contains(part));
    while !link.call(GetStatus).await.is_ok_and(|status| status.findings.iter().any(is_it)) {
        sleep(seconds(1)).await;
    }
}

async fn await_health(link: &MetaLink) {
    while !link.call(GetStatus).await.is_ok_and(|status| status.health == Health::Ok) {
        sleep(seconds(1)).await;
    }
}

static BYTES: [u8; 30_000] = [7; 30_000];

async fn cluster_with_a_file(site: &mut Site) -> MetaLink {
    let link = site.cluster(5).await;
    let client = site.client("writer").await;
    client.create_path("f", OpenOptions::default()).await.unwrap().write(0, &BYTES).await.unwrap();
    sleep(seconds(15)).await;
    link
}

async fn assert_file_is_whole(site: &Site) {
    let file = site.client("reader").await.create_path("f", OpenOptions::default()).await.unwrap();
    assert!(file.read(0, 100_000).await.unwrap() == BYTES[..]);
}

#[test]
fn servers_leave_one_anothers_records_untouched_and_status_says_whose_they_are() {
    scenario(async |site| {
        let (link, servers) = (cluster_with_a_file(site).await, ["s0", "s1", "s2", "s3", "s4"]);
        let (ids, all) = (servers.map(|name| site.nodes[name].id()), servers.join(" "));
        site.power_off(&all);
        let records = servers.map(|name| files_in(site, name, "records"));
        (0..5).for_each(|nth| mount(site, servers[nth], "records", &records[(nth + 1) % 5]));
        site.start(&all).await;
        sleep(seconds(30)).await;
        link.call(GetStatus).await.unwrap();
        let cluster = link.directory().borrow().as_ref().unwrap().cluster;
        for (nth, name) in servers.into_iter().enumerate() {
            assert!(files_in(site, name, "records") == records[(nth + 1) % 5], "{name} has changed them");
            let owner =
                format!("it is the `records` folder of node {} in file system {cluster}", ids[(nth + 1) % 5]);
            await_finding(&link, &[&format!("{name}:1 cannot use /node/records"), &owner]).await;
        }

        site.power_off(&all);
        (0..5).for_each(|nth| mount(site, servers[nth], "records", &records[nth]));
        site.start(&all).await;
        await_health(&link).await;
        assert_file_is_whole(site).await;
    });
}

#[test]
fn no_folder_is_used_by_another_node_or_in_another_place_or_without_its_owner() {
    let misplace = |(owner, source): (&str, &str), target: &str, keeps_owner: bool| {
        scenario(async |site| {
            let link = cluster_with_a_file(site).await;
            site.power_off("s0 s1");
            let (mut files, own) = (files_in(site, owner, source), files_in(site, "s0", target));
            files.retain(|name, _| keeps_owner || !name.starts_with("owner-"));
            mount(site, "s0", target, &files);
            site.start("s0 s1").await;
            sleep(seconds(45)).await;
            assert!(files_in(site, "s0", target) == files, "{source} of {owner} was changed as {target}");
            let why = if keeps_owner {
                format!("it is the `{source}` folder")
            } else {
                "does not name its owner".into()
            };
            await_finding(&link, &[&format!("s0:1 cannot use /node/{target}"), &why]).await;

            site.power_off("s0");
            mount(site, "s0", target, &own);
            site.start("s0").await;
            await_health(&link).await;
            assert_file_is_whole(site).await;
        });
    };
    misplace(("s1", "voter"), "voter", true);
    misplace(("s1", "backups"), "backups", true);
    misplace(("s0", "records"), "voter", true);
    misplace(("s0", "voter"), "records", true);
    misplace(("s1", "records"), "records", false);
}

async fn start_on(dir: &Path) -> Result<Daemon, Error> {
    let config = Config {
        dir: dir.into(),
        anchors: dir.join("anchors"),
        listen: "127.0.0.1:0".into(),
        advertise: "127.0.0.1:0".into(),
        meta: Vec::new(),
        key: ClusterKey::from_bytes([1; 32]),
        build: "test".into(),
        tuning: Tuning::default(),
    };
    Daemon::storage(&Host::real(), config, None).await
}

fn real_files_in(dir: &Path) -> Files {
    let read = |entry: std::fs::DirEntry| {
        Some((entry.file_name().into_string().ok()?, std::fs::read(entry.path()).ok()?))
    };
    std::fs::read_dir(dir).unwrap().flatten().filter_map(read).collect()
}

/// A rename changes what a path leads to just as a mount does, and needs no privilege.
#[tokio::test]
async fn a_server_whose_disk_comes_late_leaves_it_untouched_and_stops_so_that_a_restart_finds_it() {
    for part in ["", "records"] {
        let scratch = tempfile::tempdir().unwrap();
        let [dir, disk, hidden] = ["node", "disk", "hidden"].map(|name| scratch.path().join(name));
        start_on(&disk).await.unwrap().stop().await;
        let (records, mut early) = (real_files_in(&disk.join("records")), start_on(&dir).await.unwrap());
        std::fs::rename(dir.join(part), &hidden).unwrap();
        std::fs::rename(disk.join(part), dir.join(part)).unwrap();

        let error = timeout(seconds(60), early.failed()).await.expect("it notices");
        assert!(matches!(&error, Error::Displaced(path) if *path == dir.join(part)), "{error}");
        early.stop().await;
        assert!(real_files_in(&dir.join("records")) == records);
    }
}

#[tokio::test]
async fn a_folder_is_not_taken_for_a_whole_directory() {
    let dir = tempfile::tempdir().unwrap();
    start_on(dir.path()).await.unwrap().stop().await;
    let (records, files) = (dir.path().join("records"), real_files_in(&dir.path().join("records")));
    assert!(matches!(start_on(&records).await, Err(Error::Folder { .. })));
    assert!(real_files_in(&records) == files);
}
