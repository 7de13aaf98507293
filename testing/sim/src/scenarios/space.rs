//! Staged troubles in which `ENOSPC` must be given, or must not be.

use std::ops::Range;

use client::Error;
use client::namespace::{OpenOptions, Refusal, Striping};
use futures::future::join;
use simhost::{Dice, Tracing};
use tokio::time::sleep;

use crate::Plan;
use crate::cluster::Cluster;
use crate::scenario::stage;
use crate::traps::{SECOND, members_then_spares, servers};
use crate::workload::Workload;

fn passes(trouble: impl AsyncFn(&Cluster, &Workload)) {
    for seed in 0..3 {
        let scene = async |cluster: &Cluster, workload: &Workload| {
            trouble(cluster, workload).await;
            Ok(())
        };
        let report = stage(
            seed,
            Tracing::Off,
            |dice: &Dice| Plan { buffered: false, ..Plan::quiet(dice, "2+2", 4) },
            scene,
        );
        assert!(report.outcome.is_ok(), "{}", report.outcome.as_ref().err().unwrap());
    }
}

#[test]
fn members_that_are_full_at_different_times_fail_no_write() {
    passes(async |cluster, workload| {
        let (world, machine) = (&cluster.world, cluster.world.node("writer"));
        let mut worker = workload.worker_on(cluster, &machine).await;
        worker.create("a", false).await.expect("all is well");
        worker.write(0, 10).await.expect("all is well");
        let members = members_then_spares(cluster, &worker);
        let [first, second, slow, ..] = &members[..] else { panic!("a group has four members") };
        let reserve = cluster.plan.tuning().store.engine.reserve_bytes;
        for member in [first, second] {
            member.set_capacity(1 << 30);
            // That leaves room for all but fragments.
            member.set_foreign_bytes((1 << 30) - member.used() - reserve * 7 / 8);
        }
        sleep(SECOND * 10).await;
        [second, slow].into_iter().for_each(|member| world.cut(&machine, member));
        let turns = async {
            sleep(SECOND / 10).await;
            first.set_foreign_bytes(0);
            sleep(SECOND / 2).await;
            world.mend(&machine, second);
            sleep(SECOND / 5).await;
            world.mend(&machine, slow);
        };
        let (written, ()) = join(worker.write(0, 100), turns).await;
        second.set_foreign_bytes(0);
        written.expect("only one member was full at the end");
    });
}

#[test]
fn room_is_promised_once_and_comes_back_when_it_is_cut_off_or_deleted_but_stops_no_write() {
    passes(async |cluster, workload| {
        let client = workload.worker(cluster).await.client;
        let create = async |name| client.create_path(name, Default::default()).await.unwrap();
        let (one, other, free) =
            (create("one").await, create("other").await, client.statfs().await.unwrap().free);
        let fits = async |id, tenths: Range<u64>| match client
            .allocate(id, free / 10 * tenths.start..free / 10 * tenths.end)
            .await
        {
            Err(Error::Refused(Refusal::DoesNotFit)) => false,
            outcome => outcome.map(|()| true).unwrap(),
        };
        assert!(!fits(one.id(), 0..1000).await);
        for tenths in [0..3, 3..6, 0..6, 0..6] {
            assert!(fits(one.id(), tenths).await);
        }
        assert!(client.statfs().await.unwrap().free < free / 2);
        cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
        sleep(SECOND * 60).await;
        assert!(!fits(other.id(), 0..6).await);
        assert!(fits(other.id(), 500..503).await, "a hole before the range takes no room");
        other.write_all(0, b"not promised").await.unwrap();

        client.truncate(other.id(), 0).await.unwrap();
        client.truncate(one.id(), free / 10 * 3).await.unwrap();
        assert!(fits(other.id(), 0..6).await && !fits(other.id(), 0..9).await);
        drop(one);
        client.remove_path("one").await.unwrap();
        sleep(SECOND * 30).await;
        assert!(fits(other.id(), 0..9).await);
        client.remove_path("other").await.unwrap();
    });
}

#[test]
fn bytes_that_are_written_no_longer_count_as_promised() {
    passes(async |cluster, workload| {
        servers(cluster).iter().for_each(|server| server.set_capacity(32 << 20));
        sleep(SECOND * 5).await;
        let client = workload.worker(cluster).await.client;
        let striping = Striping { unit: Some(64 << 10), ..Striping::default() };
        let create = async |name| {
            client.create_path(name, OpenOptions { striping, ..Default::default() }).await.unwrap()
        };
        let (one, other) = (create("one").await, create("other").await);
        let part = client.statfs().await.unwrap().free * 2 / 5;
        client.allocate(one.id(), 0..part).await.unwrap();
        one.write_all(0, &vec![7; part as usize]).await.unwrap();
        sleep(SECOND * 2).await;
        client.allocate(other.id(), 0..part).await.expect("two fifths are used, and none is promised");
        client.allocate(one.id(), 0..part).await.expect("those bytes are stored already");
        assert!(client.allocate(one.id(), part..2 * part).await.is_err());
        for name in ["one", "other"] {
            client.remove_path(name).await.unwrap();
        }
    });
}
