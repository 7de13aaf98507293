//! An operator lists the mounts, and evicts one that may be busy, paused or cut off.

use std::cell::Cell;
use std::time::Duration;

use client::namespace::{LEASE_TIME, Lock, LockFamily, LockMode, LockOwner, OpenOptions, ROOT};
use client::{Buffering, Client, Error, File, Handle, MetaError, MetaLink, Options};
use cue::Cue;
use futures::future::{join, join_all};
use protocol::ClientId;
use protocol::cluster::FetchGroups;
use protocol::mounts::{Evict, Eviction, ListMounts, MountName};
use simhost::Node;
use tokio::time::{Instant, sleep};

use crate::capabilities::guest;
use crate::site::{Site, await_leader, scenario, seconds};

const DAEMONS: &str = "m0 s0 s1 s2 s3 s4 s5";

async fn cluster(site: &mut Site) -> MetaLink {
    let link = site.cluster(6).await.with_deadline(None);
    await_leader(&link, "m0").await;
    link
}

pub async fn mount(site: &Site, host: &str, options: Options) -> Client {
    let name = MountName { host: host.into(), directory: "/mnt".into() };
    let client = site.client_with(host, Options { mount: Some(name), trusts_clocks: true, ..options }).await;
    client.name_cache().enable(Box::new(|_| None));
    client
}

async fn open(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.unwrap()
}

fn lock() -> Lock {
    let (family, mode) = (LockFamily::Range, LockMode::Exclusive);
    Lock { family, owner: LockOwner(1), mode, range: Lock::EVERYTHING, pid: 1, uid: 0 }
}

pub async fn evict(link: &MetaLink, mount: &Client) {
    while link.call(Evict(mount.identity().id())).await.unwrap() != Eviction::Complete {}
}

fn nodes(site: &Site, names: &str) -> Vec<Node> {
    names.split(' ').map(|name| site.world.node(name)).collect()
}

/// Holds up all that `senders` send to `receivers` while `meanwhile` runs. It arrives afterwards.
pub async fn cut<T>(site: &Site, senders: &str, receivers: &str, meanwhile: impl Future<Output = T>) -> T {
    let (senders, receivers) = (nodes(site, senders), nodes(site, receivers));
    let paths = || senders.iter().flat_map(|from| receivers.iter().map(move |to| (from, to)));
    paths().for_each(|(from, to)| site.world.cut(from, to));
    let outcome = meanwhile.await;
    paths().for_each(|(from, to)| site.world.mend(from, to));
    outcome
}

#[track_caller]
fn assert_shut_out<T>(outcome: client::Result<T>) {
    assert_eq!(outcome.err().map(|error| error.to_string()), Some(MetaError::Evicted.to_string()));
}

#[test]
fn a_mount_is_listed_while_idle_or_silent_and_until_it_is_unmounted() {
    scenario(async |site| {
        let link = cluster(site).await;
        let list = async || {
            let mut mounts = link.call(ListMounts).await.unwrap();
            mounts.sort_by_key(|it| it.name.clone());
            Vec::from_iter(mounts.iter().map(|it| (it.id, it.open_files, it.locks, it.lapsed.is_some())))
        };
        let (busy, idle) =
            (mount(site, "a", Options::default()).await, mount(site, "b", Options::default()).await);
        let (a, b, _no_mount) = (busy.identity().id(), idle.identity().id(), site.client("c").await);
        let files = [open(&busy, "f").await, open(&busy, "g").await];
        files[0].lock(lock()).await.unwrap();
        site.power_off("m0");
        sleep(LEASE_TIME).await;
        assert_eq!(list().await, [(a, Some(2), 1, false), (b, Some(0), 0, false)]);

        site.world.node("a").pause();
        idle.shutdown().await;
        sleep(2 * LEASE_TIME).await;
        assert_eq!(list().await, [(a, Some(2), 0, true)]);
        site.world.node("a").resume();
        sleep(LEASE_TIME).await;
        assert_eq!(list().await, [(a, Some(2), 1, false)], "nobody wanted the lock, so it is held again");
        for id in [b, ClientId(7)] {
            assert_eq!(link.call(Evict(id)).await.unwrap(), Eviction::Unknown);
        }
    });
}

#[test]
fn a_mount_that_answers_loses_its_lock_before_its_lease_is_over_and_must_be_mounted_again() {
    scenario(async |site| {
        let link = cluster(site).await;
        let (old, other) =
            (mount(site, "a", Options::default()).await, mount(site, "b", Options::default()).await);
        let (held, wanted) = (open(&old, "f").await, open(&other, "f").await);
        held.lock(lock()).await.unwrap();
        held.write(0, b"saved").await.unwrap();
        let began = Instant::now();
        let bystander = async {
            loop {
                let write = tokio::time::timeout(seconds(1), wanted.write(0, b"saved"));
                write.await.expect("the eviction holds up nobody else").unwrap();
            }
        };
        tokio::select! {
            biased;
            () = evict(&link, &old) => {}
            () = bystander => {}
        }
        assert!(began.elapsed() < LEASE_TIME / 3, "{:?}", began.elapsed());
        wanted.try_lock(lock()).await.unwrap();
        assert_eq!(wanted.read(0, 99).await.unwrap(), "saved");

        sleep(2 * LEASE_TIME).await;
        assert_shut_out(old.lookup(ROOT, b"f").await);
        assert_shut_out(old.create_path("g", OpenOptions::default()).await);
        assert_eq!(link.call(ListMounts).await.unwrap().len(), 1);
        old.shutdown().await;
        open(&mount(site, "a", Options::default()).await, "f").await.write(0, b"again").await.unwrap();
    });
}

#[test]
fn a_mount_that_has_not_heard_and_its_guest_are_refused_by_restarted_servers_and_by_a_new_leader() {
    for (has_lapsed, asks_leader_first) in [(false, false), (true, false), (true, true)] {
        scenario(async |site| {
            let link = cluster(site).await;
            let old = mount(site, "a", Options::default()).await;
            let file = open(&old, "f").await;
            let guest = guest(site, &old, &file).await;
            let machine = site.world.node("a");
            let meanwhile = async {
                sleep(2 * LEASE_TIME * has_lapsed.into()).await;
                evict(&link, &old).await;
                site.power_off(DAEMONS);
                site.start(DAEMONS).await;
                await_leader(&link, "m0").await;
            };
            machine.freeze(meanwhile).await;
            if asks_leader_first {
                assert_shut_out(old.unlink(ROOT, b"f").await);
            }
            assert_shut_out(cut(site, "a", "m0", file.write(0, b"late")).await);
            assert_shut_out(guest.write(0, b"late").await);
            assert_eq!(open(&site.client("b").await, "f").await.read(0, 99).await.unwrap(), "allowed");
        });
    }
}

#[test]
fn servers_that_the_leader_cannot_reach_are_waited_for() {
    scenario(async |site| {
        let link = cluster(site).await;
        let old = mount(site, "a", Options::default()).await;
        let file = open(&old, "f").await;
        file.write(0, b"saved").await.unwrap();
        let reader = old.open_for(file.id(), client::namespace::Access::READ).await.unwrap();
        drop(file);
        sleep(seconds(1)).await;
        let evict_and_read = async {
            sleep(2 * LEASE_TIME).await;
            cut(site, "m0", "s0", evict(&link, &old)).await;
            let group = old.servers().group(reader.layout().first_group()).unwrap();
            let ask = |it: &protocol::Member| {
                let server = old.servers().contact(it.server, &it.address);
                async move { server.ask(protocol::store::ReadClock).await }
            };
            cut(site, "m0", "s0", join_all(group.members.iter().map(ask))).await
        };
        for answer in cut(site, "a", "m0", evict_and_read).await {
            assert!(
                matches!(answer, Err(client::RpcError::Refused(protocol::store::Refusal::Evicted))),
                "{answer:?}"
            );
        }
    });
}

#[test]
fn a_mount_that_is_cut_off_answers_nothing_stale_from_its_buffer_or_its_cache_of_names() {
    scenario(async |site| {
        let link = cluster(site).await;
        let old =
            mount(site, "a", Options { buffered: true, deadline: seconds(30), ..Options::default() }).await;
        let (other, file) = (site.client("b").await, open(&old, "f").await);
        assert_ne!(file.buffering(), Buffering::None);
        file.write(0, b"synced").await.unwrap();
        file.sync().await.unwrap();
        old.lookup(ROOT, b"f").await.unwrap();
        let meanwhile = async {
            file.write(0, b"buffer").await.unwrap();
            evict(&link, &old).await;
            let new = open(&other, "f").await;
            assert_eq!(new.read(0, 99).await.unwrap(), "synced");
            new.write(0, b"newest").await.unwrap();
            other.unlink(ROOT, b"f").await.unwrap();
            let (read, found) = join(file.read(0, 6), old.lookup(ROOT, b"f")).await;
            assert!(read.is_err() && found.is_err(), "{read:?} {found:?}");
            new
        };
        let new = cut(site, "a", DAEMONS, cut(site, DAEMONS, "a", meanwhile)).await;
        sleep(2 * LEASE_TIME).await;
        assert!(file.sync().await.is_err());
        assert_eq!(new.read(0, 99).await.unwrap(), "newest");
    });
}

/// Writes rising numbers to one place until that fails, and notes the last that was acknowledged.
async fn count_up(file: &File, offset: u64, acknowledged: &Cell<u64>) {
    loop {
        if let Err(error) = file.write(offset, &(acknowledged.get() + 1).to_le_bytes()).await {
            return assert!(matches!(error, Error::Meta(MetaError::Evicted) | Error::Denied), "{error}");
        }
        acknowledged.update(|count| count + 1);
        sleep(Duration::from_millis(20)).await;
    }
}

#[test]
fn whatever_fails_meanwhile_no_acknowledged_write_is_lost_and_none_lands_after_the_eviction() {
    for (lost, unreached) in
        [("", "m0"), ("m0", "s0"), ("s1", "m0"), ("m0 s1", "s2 s3"), ("", "m0 s0 s1 s2"), ("m0", DAEMONS)]
    {
        scenario(async |site| {
            let link = cluster(site).await;
            let (old, other) = (mount(site, "a", Options::default()).await, site.client("b").await);
            let (file, seen) = (open(&old, "f").await, open(&other, "f").await);
            let (guest, counts) = (guest(site, &old, &file).await, [Cell::new(0), Cell::new(0)]);
            let fail_and_evict = async {
                assert!(matches!(link.call(Evict(old.identity().id())).await, Ok(Eviction::UnderWay(_))));
                site.power_off(lost);
                evict(&link, &old).await;
                seen.read(8, 16).await.unwrap()
            };
            let operator = async {
                sleep(seconds(1)).await;
                cut(site, "a guest", unreached, cut(site, unreached, "a", fail_and_evict)).await
            };
            let writers = join(count_up(file.file(), 8, &counts[0]), count_up(&guest, 16, &counts[1]));
            let (_, bytes) = join(writers, operator).await;
            for (stored, acknowledged) in bytes.chunks(8).zip(&counts) {
                let stored = u64::from_le_bytes(stored.try_into().unwrap());
                assert!(
                    acknowledged.get() > 0 && (acknowledged.get()..=acknowledged.get() + 1).contains(&stored)
                );
            }
            sleep(2 * LEASE_TIME).await;
            assert_eq!((bytes.len(), seen.read(8, 16).await.unwrap()), (16, bytes));
        });
    }
}

#[test]
fn a_silent_mounts_write_that_too_few_servers_have_taken_is_settled_before_its_eviction_is_complete() {
    scenario(async |site| {
        let link = cluster(site).await;
        let (old, other) = (mount(site, "a", Options::default()).await, site.client("b").await);
        let (file, seen) = (open(&old, "f").await, open(&other, "f").await);
        let group = old.servers().group(file.layout().first_group()).unwrap();
        let unreached =
            Vec::from_iter(group.members[..group.code.m()].iter().map(|it| it.address.replace(":1", "")));
        let operator = async {
            sleep(Duration::from_millis(100)).await;
            let unsettled =
                async || other.servers().unsettled_files(&[(group.id, file.id(), group.epoch)]).await;
            assert!(!unsettled().await.is_empty());
            evict(&link, &old).await;
            link.call(FetchGroups(vec![group.id]))
                .await
                .unwrap()
                .into_iter()
                .for_each(|it| other.servers().learn(it));
            assert!(unsettled().await.is_empty());
            seen.read(0, 99).await.unwrap()
        };
        let while_silent = async {
            sleep(2 * LEASE_TIME).await;
            file.write(0, b"saved").await.unwrap();
            cut(site, "a", &unreached.join(" "), join(file.write(0, b"doubt"), operator)).await
        };
        let (written, bytes) = cut(site, "a", "m0", while_silent).await;
        assert_shut_out(written);
        sleep(2 * LEASE_TIME).await;
        assert_eq!(seen.read(0, 99).await.unwrap(), bytes);
    });
}

/// No leader lasts as long as a lease, so none would see this one lapse by itself.
#[test]
fn a_paused_mount_is_evicted_though_leaders_keep_dying_but_not_before_its_lease_is_over() {
    scenario(async |site| {
        let link = cluster(site).await;
        let (old, other) = (mount(site, "a", Options::default()).await, site.client("b").await);
        let (held, wanted) = (open(&old, "f").await, open(&other, "f").await);
        held.lock(lock()).await.unwrap();
        site.world.node("a").pause();
        let began = Instant::now();
        while tokio::time::timeout(LEASE_TIME / 2, evict(&link, &old)).await.is_err() {
            assert!(began.elapsed() < 6 * LEASE_TIME, "each leader begins the wait again");
            let leader = link.leader().unwrap().replace(":1", "");
            site.power_off(&leader);
            site.start(&leader).await;
        }
        assert!(began.elapsed() > LEASE_TIME);
        wanted.lock(lock()).await.unwrap();
        site.world.node("a").resume();
        assert!(held.write(0, b"late").await.is_err());
    });
}

#[test]
fn a_dead_mounts_notice_passes_its_lock_on_at_once_and_its_delayed_write_does_not_land() {
    scenario(async |site| {
        cluster(site).await;
        let (dead, successor) =
            (mount(site, "a", Options::default()).await, mount(site, "b", Options::default()).await);
        let (old, notice) = (open(&dead, "f").await, dead.meta().death_notice());
        old.lock(lock()).await.unwrap();
        old.write_all(0, b"first").await.unwrap();
        let (machine, daemons) = (site.world.node("a"), nodes(site, DAEMONS));
        daemons.iter().for_each(|daemon| site.world.cut(&machine, daemon));
        assert!(tokio::time::timeout(seconds(1), old.write_all(0, b"stale")).await.is_err());
        machine.kill();

        let died = Instant::now();
        notice.send(&site.world.node("watchdog").boot(), seconds(1)).await.unwrap();
        let new = open(&successor, "f").await;
        new.lock(lock()).await.unwrap();
        new.write_all(0, b"newer").await.unwrap();
        assert!(died.elapsed() < LEASE_TIME / 3, "{:?}", died.elapsed());
        daemons.iter().for_each(|daemon| site.world.mend(&machine, daemon));
        sleep(LEASE_TIME).await;
        assert_eq!(new.read(0, 9).await.unwrap(), &b"newer"[..]);
        assert_eq!(site.world.count_rare(Cue::ClientOutlivedItsLease), 0);
    });
}
