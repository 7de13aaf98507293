//! The usage counters equal a walk of the tree after elections, power cuts and a recovery, also in the middle of a recount.

use client::Client;
use protocol::namespace::{
    AccountKind, Amount, Changes, GetUsage, OpenOptions, Permissions, ROOT, Recount, RenameMode,
};
use simhost::Dice;
use tokio::time::sleep;

use crate::backups::{NODES, await_backup, recover};
use crate::site::{scenario, seconds};
use crate::walk::assert_usage_equals_a_walk;

/// Many of these changes are refused, and some are cut short by a fault. Any outcome will do.
async fn churn(client: &Client, dice: &Dice, changes: usize) {
    let place = async || {
        let path = Vec::from_iter((0..dice.range(0..3)).map(|_| dice.pick(&["a", "b"]))).join("/");
        client::Result::Ok((client.mkdir_path(&path).await?, dice.pick(&[b"1", b"2", b"3"])))
    };
    let change = async || {
        let ((parent, name), (other, new_name)) = (place().await?, place().await?);
        let (uid, gid, size) = (dice.range(0..3), dice.range(0..3), dice.range(0..20_000));
        match dice.range(0..8) {
            0..3 => {
                let options = OpenOptions { truncate: dice.chance(0.5), ..OpenOptions::default() };
                let file = client.create(parent, name, Permissions::new(0o644, uid, gid), options).await?;
                file.handle.write(0, &vec![7; size]).await
            }
            3 => client.unlink(parent, name).await,
            4 => client.rename(parent, name, other, new_name, RenameMode::Replace).await.map(drop),
            5 => client.rename(parent, b"a", other, b"b", RenameMode::Replace).await.map(drop),
            6 => client.link(client.find(parent, name).await?.id, parent, new_name).await.map(drop),
            _ => {
                let chown = Changes { uid: Some(uid), gid: Some(gid), ..Changes::default() };
                client.set_attributes(client.find(parent, name).await?.id, chown).await.map(drop)
            }
        }
    };
    for _ in 0..changes {
        let _any_outcome = change().await;
    }
}

#[test]
fn counters_are_right_after_leaders_and_whole_clusters_lose_power_in_a_recount() {
    scenario(async |site| {
        site.cluster(5).await;
        let (client, dice) = (site.client("a").await, site.world.dice().fork());
        // With these, a recount takes six steps, and so is still under way at the fault.
        for number in 0..300 {
            client
                .symlink(ROOT, format!("link {number}").as_bytes(), b"a", Permissions::default())
                .await
                .unwrap();
        }
        for round in 0..4 {
            sleep(seconds(20)).await;
            churn(&client, &dice, 30).await;
            client.ask(Recount).await.unwrap();
            let leader = client.meta().leader().unwrap().replace(":1", "");
            let victims = if round % 2 == 0 { &leader } else { NODES };
            let fault = async {
                sleep(dice.millis(0..=8)).await;
                site.power_off(victims);
                sleep(seconds(5)).await;
                site.start(victims).await;
            };
            tokio::join!(fault, churn(&client, &dice, 30));
            assert_usage_equals_a_walk(&client).await;
        }
    });
}

#[test]
fn counters_are_right_after_a_recovery_from_a_backup() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let (client, dice) = (site.client("a").await, site.world.dice().fork());
        sleep(seconds(20)).await;
        churn(&client, &dice, 60).await;
        client.shutdown().await;
        let keeper = await_backup(&link).await;
        recover(site, &keeper, 0).await;

        let client = site.client("b").await;
        assert_usage_equals_a_walk(&client).await;
        churn(&client, &dice, 60).await;
        assert_usage_equals_a_walk(&client).await;
    });
}

#[test]
fn a_client_can_have_its_latest_close_counted_at_once() {
    scenario(async |site| {
        site.cluster(4).await;
        let client = site.client("a").await;
        client.create_path("new", OpenOptions::default()).await.unwrap().write(0, &[7; 9000]).await.unwrap();
        client.report_closes().await;
        let page =
            client.ask(GetUsage { kind: AccountKind::Directory, directory: ROOT, from: 0 }).await.unwrap();
        assert_eq!(page.rows[0].used, Amount { bytes: 9000, files: 1 });
    });
}
