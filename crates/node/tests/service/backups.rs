//! The backups that storage servers keep unasked follow the log, and so are never much older than the service.

use client::MetaLink;
use client::namespace::XattrMode;
use cue::Cue;
use protocol::cluster::GetStatus;
use simhost::Latency;
use tokio::time::sleep;

use crate::site::{Site, count, make, make_all, scenario, seconds};

pub const NODES: &str = "m0 s0 s1 s2 s3 s4";
const FULL_COPY: Cue = Cue::BackupCopiesTheTables;

/// The name of a server whose backup has every change, once three have one.
pub async fn await_backup(link: &MetaLink) -> String {
    loop {
        let backup = link.call(GetStatus).await.unwrap().backup;
        if let Some(backup) = backup.filter(|it| it.is_current && it.holders.len() == 3) {
            return backup.holders[0].replace(":1", "");
        }
        sleep(seconds(1) / 10).await;
    }
}

/// Loses every voter in a power cut, and recovers from a server's backup, less its last `torn` bytes. Counts the names.
pub async fn recover(site: &mut Site, keeper: &str, torn: usize) -> usize {
    site.power_off(NODES);
    let mut backup = site.world.node(keeper).contents("/node/backups/latest").unwrap();
    backup.truncate(backup.len() - torn);
    for name in NODES.split_whitespace() {
        site.world.node(name).restore_directory(&Default::default(), "/node/voter");
    }
    let host = site.world.node("m0").boot();
    stripeline_node::recovery::install_backup(&host, "/node".as_ref(), &backup, Default::default())
        .await
        .unwrap();
    site.power_off("m0");
    site.start(NODES).await;
    count(&site.link("m0")).await
}

#[test]
fn a_backup_follows_changes_with_no_new_copy_and_through_restarts_and_elections() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        sleep(seconds(20)).await;
        let keeper = await_backup(&link).await;
        let copies = site.world.count_rare(FULL_COPY);
        for name in 0..60 {
            make(&link, name).await;
            sleep(seconds(1) / 2).await;
        }
        assert_eq!(site.world.count_rare(FULL_COPY), copies);

        for (name, node) in [(60, "m0"), (61, &keeper)] {
            site.power_off(node);
            site.start(node).await;
            sleep(seconds(20)).await;
            make(&link, name).await;
        }
        let keeper = await_backup(&link).await;
        make(&link, 62).await;
        sleep(seconds(2)).await;
        assert_eq!(recover(site, &keeper, 0).await, 63);
    });
}

#[test]
fn a_torn_increment_costs_only_its_own_changes() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        sleep(seconds(20)).await;
        make_all(&link, 0..5).await;
        sleep(seconds(5)).await;
        make(&link, 5).await;
        let keeper = await_backup(&link).await;
        assert!(matches!(recover(site, &keeper, 1).await, 5 | 6));
    });
}

/// The log keeps 32 entries here. So a burst calls for a new copy, and the changes during that copy outlast the log too.
#[test]
fn a_slow_copy_of_the_tables_misses_no_change_that_is_made_meanwhile() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        sleep(seconds(20)).await;
        let (keeper, client) = (await_backup(&link).await, site.client("a").await);
        site.world.node(&keeper).set_link_latency(Some(Latency { usual: 150, ..Latency::QUICK }));
        for name in 0..100 {
            let file = client.create_path(&name.to_string(), Default::default()).await.unwrap();
            client.set_xattr(file.id(), b"user.large", &[7; 30_000], XattrMode::Create).await.unwrap();
        }
        for name in 100..200 {
            make(&link, name).await;
            sleep(seconds(1) / 8).await;
        }
        assert!(site.world.count_rare(Cue::BackupTakesEntriesAmongItsPages) > 0);
        await_backup(&link).await;
        assert_eq!(recover(site, &keeper, 0).await, 200);
    });
}
