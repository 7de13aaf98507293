//! Locks and appends, between clients on different machines.

use std::ops::RangeInclusive;
use std::pin::pin;

use client::namespace::LockMode::{self, Exclusive, Shared};
use client::namespace::{
    Changes, Declaration, LEASE_TIME, Lock, LockFamily, LockOwner, OpenOptions, Refusal,
};
use client::{Error, Handle};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::site::{Site, scenario, scenario_without_relays, seconds};

const OWNER: LockOwner = LockOwner(1);

fn lock(mode: LockMode, range: RangeInclusive<u64>) -> Lock {
    Lock { family: LockFamily::Range, owner: OWNER, mode, range, pid: 42, uid: 0 }
}

fn everything() -> Lock {
    lock(Exclusive, Lock::EVERYTHING)
}

async fn unlock(handle: &Handle) {
    handle.unlock(LockFamily::Range, OWNER, Lock::EVERYTHING).await.expect("the holder unlocks");
}

/// One file, open on three machines named `a`, `b` and `c`.
async fn shared_file(site: &mut Site) -> [Handle; 3] {
    site.cluster(5).await;
    let open = async |name| {
        site.client(name).await.create_path("f", OpenOptions::default()).await.expect("the file opens")
    };
    [open("a").await, open("b").await, open("c").await]
}

/// Keeps breaking connections and changing the leader.
async fn unsettle(site: &mut Site) {
    let dice = site.world.dice().fork();
    loop {
        for _ in 0..5 {
            sleep(dice.millis(1..=100)).await;
            site.world.node(dice.pick(&["a", "b", "c"])).reset_connections(0.5);
        }
        let leader = site.world.node("m0");
        if dice.chance(0.5) {
            leader.pause();
            sleep(dice.millis(500..=5000)).await;
            leader.resume();
        } else {
            leader.kill();
            sleep(dice.millis(1..=5000)).await;
            site.start("m0").await;
        }
    }
}

#[test]
fn a_lock_excludes_others_until_it_is_weakened_unlocked_or_closed() {
    scenario(async |site| {
        let [a, b, c] = shared_file(site).await;
        a.try_lock(lock(Exclusive, 0..=99)).await.unwrap();
        assert!(matches!(b.try_lock(lock(Shared, 99..=200)).await, Err(Error::Refused(Refusal::WouldBlock))));
        assert_eq!(
            b.test_lock(everything()).await.unwrap(),
            Some(Lock { pid: 0, ..lock(Exclusive, 0..=99) })
        );
        assert!(timeout(seconds(30), c.lock(everything())).await.is_err());

        a.lock(lock(Shared, 50..=99)).await.unwrap();
        b.try_lock(lock(Shared, 99..=200)).await.unwrap();
        unlock(&b).await;
        assert_eq!(c.test_lock(lock(Exclusive, 100..=200)).await.unwrap(), None);
        drop(a);
        b.lock(everything()).await.expect("the wait that was given up took nothing");
    });
}

#[test]
fn the_last_close_passes_a_lock_on_without_waiting_for_a_tick() {
    scenario(async |site| {
        let [_, next, _] = shared_file(site).await;
        let client = site.client("holder").await;
        let holder = client.open_path("f").await.unwrap();
        holder.lock(everything()).await.unwrap();
        drop(holder);
        timeout(seconds(1) / 20, next.lock(everything())).await.expect("it is prompt").unwrap();
    });
}

#[test]
fn a_lock_and_its_waiter_are_kept_through_an_outage_longer_than_a_lease() {
    scenario(async |site| {
        let [holder, waiter, _] = shared_file(site).await;
        holder.lock(everything()).await.unwrap();
        let mut waiting = pin!(waiter.lock(everything()));
        assert!(timeout(seconds(1), &mut waiting).await.is_err());

        site.power_off("m0 s0 s1 s2 s3 s4");
        assert!(timeout(LEASE_TIME * 2, &mut waiting).await.is_err());
        site.start("m0 s0 s1 s2 s3 s4").await;
        assert!(timeout(LEASE_TIME * 4, &mut waiting).await.is_err());
        holder.write(0, b"mine").await.unwrap();
        unlock(&holder).await;
        waiting.await.unwrap();
    });
}

#[test]
fn a_dead_holders_lock_is_granted_again_even_by_a_leader_that_never_knew_of_it() {
    scenario(async |site| {
        let [holder, waiter, _] = shared_file(site).await;
        holder.lock(everything()).await.unwrap();
        site.power_off("a m0");
        let mut waiting = pin!(waiter.lock(everything()));
        assert!(timeout(LEASE_TIME, &mut waiting).await.is_err());
        waiting.await.unwrap();
    });
}

#[test]
fn a_write_that_was_held_up_while_its_lock_lapsed_fails_and_changes_nothing() {
    scenario(async |site| {
        let [holder, successor, _] = shared_file(site).await;
        holder.lock(everything()).await.unwrap();
        holder.write(0, b"first").await.unwrap();
        let others = ["m0", "s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name));
        let machine = site.world.node("a");
        others.iter().for_each(|other| site.world.cut(&machine, other));
        let mut late = pin!(holder.write(0, b"stale"));
        assert!(timeout(seconds(1), &mut late).await.is_err());
        machine.pause();

        successor.lock(everything()).await.unwrap();
        successor.write(0, b"fresh").await.unwrap();
        others.iter().for_each(|other| site.world.mend(&machine, other));
        machine.resume();
        assert_eq!(late.await.unwrap_err().errno(), Refusal::Lapsed.errno());
        assert!(matches!(holder.read(0, 5).await, Err(Error::Refused(Refusal::Lapsed))));
        assert_eq!(successor.read(0, 5).await.unwrap(), "fresh");
    });
}

#[test]
fn a_truncate_that_was_held_up_while_its_lock_lapsed_fails_and_changes_nothing() {
    scenario_without_relays(async |site| {
        let [holder, successor, _] = shared_file(site).await;
        let truncate = |size| holder.set_attributes(Changes { size: Some(size), ..Changes::default() });
        holder.lock(everything()).await.unwrap();
        assert_eq!(truncate(1).await.unwrap().size, 1);
        let (machine, leader) = (site.world.node("a"), site.world.node("m0"));
        site.world.cut(&machine, &leader);
        let mut late = pin!(truncate(0));
        assert!(timeout(seconds(1), &mut late).await.is_err());

        successor.lock(everything()).await.unwrap();
        successor.write(0, b"fresh").await.unwrap();
        site.world.mend(&machine, &leader);
        assert!(matches!(late.await, Err(Error::Refused(Refusal::LockLost))));
        assert!(matches!(truncate(0).await, Err(Error::Refused(Refusal::Lapsed))));
        assert_eq!(successor.read(0, 5).await.unwrap(), "fresh");
    });
}

#[test]
fn a_grant_that_waited_out_a_pause_is_not_taken_once_the_lock_has_gone_to_another() {
    scenario(async |site| {
        let [a, b, c] = shared_file(site).await;
        a.lock(everything()).await.unwrap();
        let mut waiting = pin!(b.lock(everything()));
        assert!(timeout(seconds(1), &mut waiting).await.is_err());
        site.world.node("b").pause();
        unlock(&a).await;
        c.lock(everything()).await.unwrap();
        site.world.node("b").resume();
        assert!(timeout(seconds(10), &mut waiting).await.is_err(), "it has the lock too");
        unlock(&c).await;
        waiting.await.unwrap();
    });
}

#[test]
fn a_counter_under_a_lock_loses_no_increment_while_leaders_change() {
    const ROUNDS: u8 = 60;
    scenario(async |site| {
        let handles = shared_file(site).await;
        handles[0].write(0, &[0]).await.unwrap();
        let counting = join_all(handles.iter().map(async |handle| {
            for _ in 0..ROUNDS {
                while timeout(seconds(1) / 5, handle.lock(everything())).await.map(Result::unwrap).is_err() {}
                let count = handle.read(0, 1).await.unwrap()[0];
                sleep(seconds(1) / 10).await;
                handle.write(0, &[count + 1]).await.unwrap();
                unlock(handle).await;
            }
        }));
        tokio::select! { biased; _ = counting => {}, () = unsettle(site) => {} }
        assert_eq!(handles[0].read(0, 1).await.unwrap()[0], 3 * ROUNDS);
    });
}

#[test]
fn appends_from_many_clients_never_overlap_while_leaders_change() {
    scenario(async |site| {
        let handles = shared_file(site).await;
        let appending = join_all(handles.iter().cycle().zip(1..=6u8).map(async |(handle, writer)| {
            let mut offsets = Vec::new();
            for _ in 0..30 {
                offsets.push((handle.append(&[writer; 7]).await.unwrap() as usize, writer));
                sleep(seconds(1) / 10).await;
            }
            offsets
        }));
        let appends =
            tokio::select! { biased; all = appending => all.concat(), () = unsettle(site) => return };
        let bytes = handles[0].read(0, 10_000).await.unwrap();
        assert_eq!(bytes.len(), appends.len() * 7);
        assert!(appends.iter().all(|&(offset, writer)| bytes[offset..][..7] == [writer; 7]));
    });
}

#[test]
fn a_client_is_refused_more_locks_than_it_could_declare_to_a_new_leader() {
    scenario(async |site| {
        site.cluster(5).await;
        let (hoarder, other) = (site.client("a").await, site.client("b").await);
        let widest = |owner: u64| Lock { owner: LockOwner(!owner), pid: u32::MAX, ..lock(Shared, !1..=!0) };
        let mut handles = Vec::new();
        'hoarding: for name in 0..600 {
            handles.push(hoarder.create_path(&name.to_string(), OpenOptions::default()).await.unwrap());
            for owner in 0..128 {
                match handles[name].try_lock(widest(owner)).await {
                    Err(Error::Refused(Refusal::TooManyLocks)) => break 'hoarding,
                    taken => taken.unwrap(),
                }
            }
        }
        site.power_off("m0");
        sleep(3 * LEASE_TIME).await;
        let rival = other.open_path("0").await.unwrap();
        assert!(rival.test_lock(everything()).await.unwrap().is_some(), "the locks were lost");
        hoarder.create_path("later", OpenOptions::default()).await.unwrap();
    });
}

#[test]
fn unlocks_cannot_split_a_lock_into_more_than_the_limit() {
    scenario(async |site| {
        let [a, ..] = shared_file(site).await;
        a.lock(everything()).await.unwrap();
        let unlock_byte = |nth: usize| a.unlock(LockFamily::Range, OWNER, 2 * nth as u64..=2 * nth as u64);
        for nth in 1..Declaration::MAX_LOCKS {
            unlock_byte(nth).await.unwrap();
        }
        assert!(matches!(
            unlock_byte(Declaration::MAX_LOCKS).await,
            Err(Error::Refused(Refusal::TooManyLocks))
        ));
        unlock(&a).await;
    });
}
