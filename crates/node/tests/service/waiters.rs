//! Crowds at a lock harm nobody else. No number of waiters keeps a lease from being renewed, or an unlock from arriving (S1).

use client::Handle;
use client::namespace::LockMode::Exclusive;
use client::namespace::{LEASE_TIME, Lock, LockFamily, LockOwner, OpenOptions};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::cluster::FetchGroups;
use tokio::time::{Instant, timeout};

use crate::site::{Site, scenario, seconds};

fn whole_file(owner: u64) -> Lock {
    let (family, range) = (LockFamily::Whole, Lock::EVERYTHING);
    Lock { family, owner: LockOwner(owner), mode: Exclusive, range, pid: 1, uid: 0 }
}

/// Each of `nodes` has `waiters` calls wait on each of `files`, for longer than a lease and through an election.
async fn crowd(site: &mut Site, nodes: usize, files: usize, waiters: u64) {
    site.cluster(5).await;
    let mut opened: Vec<Vec<Handle>> = Vec::new();
    for node in 0..=nodes {
        let client = site.client(&format!("node{node}")).await;
        let mut handles = Vec::new();
        for file in 0..files {
            handles.push(client.create_path(&format!("f{file}"), OpenOptions::default()).await.unwrap());
        }
        opened.push(handles);
    }
    let holders = opened.pop().unwrap();
    for holder in &holders {
        holder.lock(whole_file(0)).await.unwrap();
    }
    // It shares a connection with some of the waiters.
    let bystander = &opened[0][0];
    bystander.lock(Lock { family: LockFamily::Range, ..whole_file(0) }).await.unwrap();

    let handles = opened.iter().flatten();
    let waits = handles.flat_map(|handle| (1..=waiters).map(move |owner| handle.lock(whole_file(owner))));
    let mut waits = FuturesUnordered::from_iter(waits);
    assert!(timeout(LEASE_TIME * 2, waits.next()).await.is_err(), "a wait ended while the lock was held");
    site.power_off("m0");
    assert!(timeout(LEASE_TIME * 2, waits.next()).await.is_err(), "a wait ended after the election");

    bystander.write(0, b"still locked").await.expect("the bystander has its lease");
    let pass_on = async {
        let unlocked = holders[0].unlock(LockFamily::Whole, LockOwner(0), Lock::EVERYTHING).await;
        unlocked.expect("the unlock arrives");
        waits.next().await.unwrap().expect("a waiter gets the lock");
    };
    timeout(seconds(5), pass_on).await.expect("the lock passes on at once");
}

#[test]
fn many_waiters_on_one_file_cost_nobody_a_lease() {
    scenario(async |site| crowd(site, 1, 1, 2000).await);
}

/// Their requests are small, but there are more than the port has room for.
#[test]
fn many_waiters_on_many_files_and_nodes_cost_nobody_a_lease() {
    scenario(async |site| crowd(site, 3, 60, 100).await);
}

/// S7. Each new epoch restarts every user's writes to the group.
#[test]
fn writers_that_keep_being_killed_under_locks_bring_few_new_epochs_and_their_locks_still_pass_on() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        let client = site.client("a").await;
        let mut handles = Vec::new();
        for file in 0..20 {
            handles.push(client.create_path(&format!("f{file}"), OpenOptions::default()).await.unwrap());
        }
        let group = handles[0].layout().piece_at(0).group;
        let epoch = async || link.call(FetchGroups(vec![group])).await.unwrap()[0].epoch.0;
        let (before, began) = (epoch().await, Instant::now());
        let keep_dying = async |handle: &Handle| {
            while began.elapsed() < seconds(30) {
                handle.lock(whole_file(1)).await.unwrap();
                assert!(handle.write(0, b"x").now_or_never().is_none());
                let unlock = handle.unlock(LockFamily::Whole, LockOwner(1), Lock::EVERYTHING);
                timeout(seconds(10), unlock).await.expect("the lock passes on").unwrap();
            }
        };
        join_all(handles.iter().map(keep_dying)).await;
        let epochs = u64::from(epoch().await - before);
        assert!(
            (10..=began.elapsed().as_secs()).contains(&epochs),
            "{epochs} epochs in {:?}",
            began.elapsed()
        );
    });
}
