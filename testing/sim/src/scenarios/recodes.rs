//! A file is being copied to another code when something rare strikes. The swap frees the original, so the copy must last.

use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use client::namespace::{OpenOptions, Place, ROOT, Recode, Refusal};
use client::{Client, Error};
use protocol::cluster::{AddCode, FetchGroups, ListGroups, Retirement};
use simhost::Dice;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::scenarios::props::{accept_losses, retire};
use crate::scenarios::regressions::passes;
use crate::scenarios::restores::{recover, take_backup};
use crate::traps::SECOND;
use crate::{Plan, inspection};

const SIZE: usize = 32 << 10;

/// The file has chunks in every group.
fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { unit: 256, chunk: 1024, buffered: false, ..Plan::quiet(dice, code, servers) }
}

fn contents() -> Vec<u8> {
    (1..=251).cycle().take(SIZE).collect()
}

/// Writes the file `f`, and returns the order to move it to a new code.
async fn prepare(cluster: &Cluster, client: &Client, code: &str) -> Recode {
    let code = code.parse().expect("it is a code");
    cluster.service().call(AddCode(code)).await.expect("the service is up").expect("the code fits");
    let file = client.create_path("f", OpenOptions::default()).await.expect("all is well");
    file.write_all(0, &contents()).await.expect("all is well");
    let id = file.id();
    drop(file);
    sleep(SECOND * 30).await;
    Recode { id, names: vec![Place::new(ROOT, b"f")], code }
}

/// Drives a copy until all its bytes are written, and leaves it just short of the swap.
async fn copy_every_byte(mut copy: Pin<&mut impl Future>, copied: &AtomicU64) {
    while copied.load(Relaxed) < SIZE as u64 {
        assert!(timeout(SECOND / 1000, &mut copy).await.is_err(), "it has ended too soon");
    }
}

async fn assert_whole_and_remove(client: &Client, path: &str) {
    let file = client.open_path(path).await.expect("it exists");
    assert!(file.read(0, SIZE + 1).await.expect("it is readable") == contents());
    client.remove_path(path).await.expect("it exists");
}

/// In the backup the copy has no name yet, and the servers remember that the original was deleted.
#[test]
fn a_file_is_in_lost_and_found_after_a_restore_from_during_its_copy() {
    passes(2, plan("2+2", 6), async |cluster, workload| {
        let (client, copied) = (workload.worker(cluster).await.client.clone(), AtomicU64::new(0));
        let order = prepare(cluster, &client, "3+2").await;
        let mut copy = Box::pin(client.recode(order, |bytes| _ = copied.fetch_add(bytes, Relaxed)));
        copy_every_byte(copy.as_mut(), &copied).await;
        let backup = take_backup(cluster).await.expect("the service is up");
        assert!(copy.await.expect("all is well"));
        client.shutdown().await;
        sleep(SECOND * 5).await;

        cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
        recover(cluster, &cluster.with_role(Role::Meta)[0], &backup).await;
        sleep(SECOND * 120).await;
        inspection::await_health(cluster).await?;
        let client = workload.worker(cluster).await.client.clone();
        let report = fsck::check(&client, "/", |_| {}).await.expect("the service is up");
        assert!(report.removed == ["/f"] && report.linked.len() == 1, "{report:?}");
        assert_whole_and_remove(&client, &report.linked[0]).await;
        Ok(())
    });
}

/// The original's code survives the loss of two servers, and the copy's does not.
#[test]
fn a_copy_is_not_swapped_in_after_a_forced_removal() {
    passes(2, plan("3+3", 8), async |cluster, workload| {
        let (client, copied) = (workload.worker(cluster).await.client.clone(), AtomicU64::new(0));
        let order = prepare(cluster, &client, "2+1").await;
        let ids = cluster.service().call(ListGroups).await.expect("the service is up").ids;
        let groups = cluster.service().call(FetchGroups(ids)).await.expect("the service is up");
        let group = groups.iter().find(|group| group.code == order.code).expect("it was added");
        let mut copy = Box::pin(client.recode(order, |bytes| _ = copied.fetch_add(bytes, Relaxed)));
        copy_every_byte(copy.as_mut(), &copied).await;

        let is_lost = |address| group.members[..2].iter().any(|member| member.address == address);
        cluster.daemons().iter().filter(|it| is_lost(it.address())).for_each(|it| cluster.scrap(it));
        sleep(SECOND * 10).await;
        for member in &group.members[..2] {
            assert_eq!(retire(cluster, member.server, Retirement::ForceTrustingClocks).await, Ok(()));
        }
        let outcome = copy.await;
        assert!(matches!(outcome, Err(Error::Refused(Refusal::InUse))), "{outcome:?}");
        accept_losses(cluster).await;
        assert_whole_and_remove(&client, "f").await;
        Ok(())
    });
}
