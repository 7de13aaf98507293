//! Directories and backups of format 9 are served whole, however the old cluster ended and whatever interrupts the migration.

use std::path::Path;
use std::time::Duration;

use client::Client;
use cue::Cue;
use engine::upgrade::Upgrade;
use engine::{Engine, PREVIOUS_DISK_VERSION};
use host::Host;
use protocol::backup::Row;
use protocol::cluster::GetStatus;
use protocol::namespace::OpenOptions;
use simhost::{Latency, Node, Stop};
use stripeline_node::Error;
use tokio::time::{sleep, timeout};

use crate::archive::{Archive, DIRECTORY, META, await_health, scenario};
use crate::walk::assert_usage_equals_a_walk;

const ARCHIVES: [&str; 6] =
    ["1+2-stopped", "1+2-killed", "8+2-stopped", "8+2-killed", "16+4-stopped", "16+4-killed"];

async fn assert_takes_writes(client: &Client, path: &str) {
    let file = client.create_path(path, OpenOptions::default()).await.unwrap();
    file.write(0, path.as_bytes()).await.unwrap();
    assert_eq!(file.read(0, path.len()).await.unwrap(), path.as_bytes());
}

fn serves_everything(name: &str) {
    scenario(name, async |old| {
        old.start(&old.hosts).await;
        let client = old.client("client").await;
        old.assert_all_is_there(&client).await;
        // The killed mount had this one open, and its lease has yet to lapse.
        assert_takes_writes(&client, "/unfinished").await;
        await_health(&client).await;
        assert!(old.world.count_rare(Cue::Migrated) > old.hosts.len() as u64);
        for damage in [
            Cue::IndexRebuilt,
            Cue::LogSalvaged,
            Cue::RecordsRefused,
            Cue::DamagedVoterSetAside,
            Cue::DiskBelowItsFloor,
            Cue::OldCopyNoticed,
        ] {
            assert_eq!(old.world.count_rare(damage), 0, "{damage}");
        }

        sleep(Duration::from_secs(60)).await;
        old.hosts.iter().for_each(|host| old.world.node(host).power_off());
        old.start(&old.hosts).await;
        await_health(&client).await;
        assert_usage_equals_a_walk(&client).await;
        old.world.node(&old.hosts[2]).power_off();
        old.assert_all_is_there(&client).await;
        assert_takes_writes(&client, "/unfinished").await;
    });
}

#[test]
fn three_copies_are_served() {
    ARCHIVES[..2].iter().for_each(|name| serves_everything(name));
}

#[test]
fn a_common_code_is_served() {
    ARCHIVES[2..4].iter().for_each(|name| serves_everything(name));
}

#[test]
fn a_wide_code_is_served() {
    ARCHIVES[4..].iter().for_each(|name| serves_everything(name));
}

/// The late node has a voter too, which the leader has replaced by the time that it returns.
#[test]
fn a_server_that_was_down_migrates_when_it_returns() {
    scenario("8+2-killed", async |old| {
        let late = first_voting_server(old);
        old.start(&Vec::from_iter(old.hosts.iter().filter(|host| *host != late).cloned())).await;
        let client = old.client("client").await;
        old.assert_all_is_there(&client).await;
        assert_takes_writes(&client, "/meanwhile").await;
        sleep(Duration::from_secs(20)).await;
        old.start(std::slice::from_ref(late)).await;
        await_health(&client).await;
        old.assert_all_is_there(&client).await;
    });
}

#[test]
fn status_shows_a_migration_for_as_long_as_it_lasts() {
    scenario("8+2-stopped", async |old| {
        let (late, others) = old.hosts.split_last().unwrap();
        old.start(others).await;
        let (client, node) = (old.client("client").await, old.world.node(late));
        let is_shown = async || {
            let findings = client.meta().call(GetStatus).await.unwrap().findings;
            findings.iter().any(|it| {
                it.starts_with(&format!(
                    "{late}:7400 is migrating /node/records from format 9 to {}",
                    engine::DISK_VERSION
                ))
            })
        };
        node.set_disk_latency(Latency { usual: 5000, ..Latency::QUICK });
        let watch = async {
            while !is_shown().await {
                sleep(Duration::from_millis(200)).await;
            }
        };
        let watch = timeout(Duration::from_secs(120), watch);
        // The migration is one job of the disk, whose drawn latency may be less than the time between two looks.
        let let_one_job_pass_at_a_time = async {
            for (is_hung, millis) in [(true, 3000), (false, 1)].into_iter().cycle() {
                node.set_disk_hung(is_hung);
                sleep(Duration::from_millis(millis)).await;
            }
        };
        let start = futures::future::join(old.start(std::slice::from_ref(late)), watch);
        tokio::select! { biased;
            () = let_one_job_pass_at_a_time => unreachable!("it is a cycle"),
            ((), shown) = start => shown.expect("it is shown"),
        }
        node.set_disk_hung(false);
        node.set_disk_latency(Latency::QUICK);
        await_health(&client).await;
        assert!(!is_shown().await);
    });
}

fn first_voting_server(old: &Archive) -> &String {
    let votes =
        |host: &&String| old.world.node(host).contents(&format!("{DIRECTORY}/voter/format")).is_some();
    old.hosts[1..].iter().find(votes).unwrap()
}

#[test]
fn every_node_may_lose_power_at_any_step_of_its_migration() {
    scenario("1+2-killed", async |old| {
        let images = Vec::from_iter(old.hosts.iter().map(|host| old.world.node(host).snapshot()));
        for changes in 0.. {
            let migrated = old.world.count_rare(Cue::Migrated);
            for (name, image) in old.hosts.iter().zip(&images) {
                let node = old.world.node(name);
                node.restore(image.clone());
                let host = node.boot();
                node.stop_after_disk_changes(changes, Stop::PowerOff);
                // Whether it gets as far as starting depends on where it is stopped.
                drop(timeout(Duration::from_secs(1), old.run(name, &host)).await);
                sleep(Duration::from_millis(200)).await;
                node.power_off();
            }
            let were_all_done = old.world.count_rare(Cue::Migrated) - migrated == 8;
            old.start(&old.hosts).await;
            let client = old.client("client").await;
            for path in ["cut", "small/4097"] {
                let file = client.open_path(&format!("/kept/{path}")).await.unwrap();
                assert!(
                    file.read(0, 1 << 16).await.unwrap()
                        == std::fs::read(old.path("expected").join(path)).unwrap()
                );
            }
            old.hosts.iter().for_each(|host| old.world.node(host).power_off());
            if were_all_done {
                assert!(changes > 30);
                break;
            }
        }
    });
}

#[test]
fn a_node_with_too_little_room_leaves_all_of_its_folders_in_the_old_format() {
    scenario("1+2-stopped", async |old| {
        let (name, node) = (&old.hosts[1], old.world.node(&old.hosts[1]));
        node.set_capacity(node.used() + (64 << 10));
        let refusal = old.run(name, &node.boot()).await.unwrap_err();
        assert!(
            matches!(refusal, Error::Migration { error: engine::Error::NoRoomToMigrate { .. }, .. }),
            "{refusal}"
        );
        for folder in ["voter", "records"] {
            let found = Engine::other_format(&node.boot(), &Path::new(DIRECTORY).join(folder)).await;
            assert_eq!(found, Some(PREVIOUS_DISK_VERSION));
        }
        node.set_capacity(Node::DEFAULT_CAPACITY);
        old.start(&old.hosts).await;
        old.assert_all_is_there(&old.client("client").await).await;
    });
}

#[test]
fn the_metadata_is_recovered_from_an_old_backup() {
    scenario("8+2-stopped", async |old| {
        let host = old.world.node(META);
        host.wipe();
        for name in &old.hosts[1..] {
            Engine::set_aside(&old.world.node(name).boot(), &Path::new(DIRECTORY).join("voter"))
                .await
                .unwrap();
        }
        let backup = std::fs::read(old.path("backup")).unwrap();
        stripeline_node::recovery::install_backup(
            &host.boot(),
            DIRECTORY.as_ref(),
            &backup,
            Default::default(),
        )
        .await
        .unwrap();
        old.start(&old.hosts).await;
        let client = old.client("client").await;
        old.assert_all_is_there(&client).await;
        assert_usage_equals_a_walk(&client).await;
    });
}

/// One voter has applied an entry before it migrates, and another applies it afterwards. If this fails, a rule in `apply` has
/// changed for a command of format 9, and those two voters would differ for good. See `meta/src/upgrade/format9/mod.rs`.
#[test]
fn an_old_log_leads_to_the_same_tables_under_todays_rules() {
    for name in ARCHIVES {
        scenario(name, async |old| {
            let (migrated, replayed) = tables_both_ways(old).await;
            assert!(migrated.len() > 50, "only {} rows", migrated.len());
            let describe = |row: &Row| format!("table {}, key {:?}: {:?}", row.table, row.key, row.value);
            let [migrated, replayed] =
                [migrated, replayed].map(|rows| Vec::from_iter(rows.iter().map(describe)));
            let only = |ours: &[String], theirs: &[String]| {
                Vec::from_iter(ours.iter().filter(|row| !theirs.contains(row)).cloned())
            };
            let (lost, gained) = (only(&migrated, &replayed), only(&replayed, &migrated));
            assert!(
                lost.is_empty() && gained.is_empty(),
                "{name}: the old rules gave {lost:#?}, and today's {gained:#?}"
            );
        });
    }
}

/// A voter's tables as the migration leaves them, and as its whole log makes them from nothing.
async fn tables_both_ways(old: &Archive) -> (Vec<Row>, Vec<Row>) {
    let host = old.world.node(first_voting_server(old)).boot();
    let upgrade = Some(Upgrade { step: meta::upgrade::STEP, progress: Default::default() });
    let options = engine::Options { upgrade, ..engine::Options::tiny() };
    let voter = Engine::open(&host, &Path::new(DIRECTORY).join("voter"), options).await.unwrap();
    let log_alone = Engine::open(&host, "/log".as_ref(), engine::Options::tiny()).await.unwrap();
    for (key, value) in voter.lock().raw_range(consensus::upgrade::LOG, None).map(Result::unwrap) {
        log_alone.lock().raw_put(consensus::upgrade::LOG, &key, &value);
    }
    (at_end_of_log(&host, &voter, "/migrated").await, at_end_of_log(&host, &log_alone, "/replayed").await)
}

async fn at_end_of_log(host: &Host, voter: &Engine, scratch: &str) -> Vec<Row> {
    /// Replies that are kept for retries. They are in a wire format, and no client of the old one can ask again.
    const ANSWERS: u8 = 9;
    let copy = Engine::open(host, scratch.as_ref(), engine::Options::tiny()).await.unwrap();
    consensus::recovery::copy_voter(voter, &copy, meta::apply).await.unwrap();
    let mut rows = consensus::recovery::rows(&copy.lock().freeze(), None, usize::MAX).unwrap();
    rows.retain(|row| row.table != ANSWERS);
    rows
}

#[tokio::test]
async fn a_recovery_that_is_only_planned_leaves_an_old_directory_in_its_format() {
    let (unpacked, host) = (crate::archive::unpack("1+2-stopped"), host::Host::real());
    let dir = unpacked.path().join(crate::archive::META);
    let format = || std::fs::read(dir.join("voter/format")).unwrap();
    let link = client::MetaLink::new(&host, Vec::new(), transport::ClusterKey::from_bytes([9; 32]));
    let before = format();
    let planned = stripeline_node::recovery::Recovery::plan(&host, &dir, None, &link).await;
    assert_eq!(format(), before);
    assert!(planned.is_err_and(|refusal| refusal.to_string().contains("earlier release")));
}
