//! A client that has outlived its lease without knowing it.
//!
//! It wakes with the servers in reach and the metadata service out of reach, so that it cannot hear of the lapse first.

use client::namespace::{Lock, LockFamily, LockMode, LockOwner, OpenOptions};
use client::{Buffering, Client, Handle, Options};
use futures::future::join;
use tokio::time::sleep;

use crate::site::{Site, await_leader, scenario, seconds};

const OWNER: LockOwner = LockOwner(1);

fn exclusive() -> Lock {
    let (family, mode) = (LockFamily::Whole, LockMode::Exclusive);
    Lock { family, owner: OWNER, mode, range: Lock::EVERYTHING, pid: 0, uid: 0 }
}

/// Clients on the machines `a` and `b`.
async fn clients(site: &mut Site, buffered: bool) -> (Client, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    (site.client_with("a", Options { buffered, ..Options::default() }).await, site.client("b").await)
}

async fn open(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.unwrap()
}

/// How a machine stands still.
#[derive(Clone, Copy, Debug)]
enum Halt {
    Suspend,
    Freeze,
}

/// Halts `a` while `meanwhile` runs. Then it makes the `late` call, five seconds before `a` can reach the service.
async fn halt<T>(site: &Site, how: Halt, meanwhile: impl Future, late: impl Future<Output = T>) -> T {
    let (machine, leader) = (site.world.node("a"), site.world.node("m0"));
    site.world.cut(&leader, &machine);
    match how {
        Halt::Suspend => drop(machine.suspend(meanwhile).await),
        Halt::Freeze => drop(machine.freeze(meanwhile).await),
    }
    let mend = async {
        sleep(seconds(5)).await;
        site.world.mend(&leader, &machine);
    };
    join(late, mend).await.0
}

async fn overwrite(client: &Client, name: &str) -> Handle {
    let file = open(client, name).await;
    file.lock(exclusive()).await.unwrap();
    file.write(0, b"fresh").await.unwrap();
    file
}

#[test]
fn a_woken_holder_neither_writes_nor_reads_under_a_lock_that_has_passed_on() {
    for how in [Halt::Suspend, Halt::Freeze] {
        scenario(async |site| {
            let (a, b) = clients(site, false).await;
            let holder = open(&a, "f").await;
            holder.lock(exclusive()).await.unwrap();
            holder.write(0, b"first").await.unwrap();
            let late = join(async { holder.write(0, b"stale").await }, holder.read(0, 5));
            let (written, read) = halt(site, how, overwrite(&b, "f"), late).await;
            assert_eq!(open(&b, "f").await.read(0, 5).await.unwrap(), "fresh", "{how:?}");
            assert!(written.is_err() && read.is_err(), "{how:?}");
        });
    }
}

#[test]
fn a_woken_node_does_not_send_its_buffer() {
    for how in [Halt::Suspend, Halt::Freeze] {
        scenario(async |site| {
            let (a, b) = clients(site, true).await;
            let file = open(&a, "f").await;
            assert_eq!(file.buffering(), Buffering::Exclusive);
            file.write(0, b"stale").await.unwrap();
            let synced = halt(site, how, overwrite(&b, "f"), file.sync()).await;
            assert_eq!(open(&b, "f").await.read(0, 5).await.unwrap(), "fresh", "{how:?}");
            assert!(synced.is_err(), "{how:?}");
        });
    }
}

#[test]
fn a_woken_node_answers_nothing_from_its_dead_buffer() {
    scenario(async |site| {
        let (a, b) = clients(site, true).await;
        let file = open(&a, "f").await;
        file.measure().await.unwrap();
        file.write(0, b"stale and long").await.unwrap();
        let late = futures::future::join3(file.read(0, 5), file.measure(), a.stat(file.id()));
        let (read, measure, stat) = halt(site, Halt::Suspend, overwrite(&b, "f"), late).await;
        assert!(read.is_err() && measure.is_err(), "{read:?} {measure:?}");
        assert_eq!(stat.unwrap().size, 5);
    });
}

#[test]
fn a_suspended_node_buffers_no_more_writes_when_it_wakes() {
    scenario(async |site| {
        let (a, b) = clients(site, true).await;
        let file = open(&a, "f").await;
        let late = async { file.try_buffer(Some(0), b"stale").unwrap() };
        assert!(!halt(site, Halt::Suspend, overwrite(&b, "f"), late).await);
    });
}

#[test]
fn a_new_epoch_delays_a_write_under_a_lock_by_less_than_a_renewal() {
    scenario(async |site| {
        let (a, _) = clients(site, false).await;
        let holder = overwrite(&a, "f").await;
        site.power_off("s0");
        site.start("s0").await;
        sleep(seconds(30)).await;
        let began = site.world.elapsed();
        holder.write(0, b"again").await.unwrap();
        assert!(site.world.elapsed() - began < seconds(1));
    });
}
