//! Truncates that wait: for their commit, or for a group that is down.

use std::pin::pin;

use client::namespace::{
    Changes, LEASE_TIME, Lock, LockFamily, LockMode, LockOwner, OpenOptions, ROOT, Striping,
};
use client::{Client, Handle, Stripes};
use cue::Cue;
use futures::future::{join, try_join_all};
use layout::Code;
use protocol::Group;
use simhost::Latency;
use tokio::time::{sleep, timeout};

use crate::site::{Site, scenario, seconds, voters};

const OWNER: LockOwner = LockOwner(1);

fn everything() -> Lock {
    Lock {
        family: LockFamily::Range,
        owner: OWNER,
        mode: LockMode::Exclusive,
        range: Lock::EVERYTHING,
        pid: 42,
        uid: 0,
    }
}

fn emptying() -> Changes {
    Changes { size: Some(0), ..Changes::default() }
}

async fn create(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.expect("the file opens")
}

async fn format(site: &mut Site, servers: u32, (k, m): (usize, usize)) {
    site.start(&(0..servers).fold("m0".to_string(), |names, server| format!("{names} s{server}"))).await;
    site.link("m0").format(servers, Code::new(k, m).ok(), |_| {}).await.expect("it formats");
}

/// The holder on `a` locks a file and truncates it, and `s0` and `s1` go down before the cut. Then `lose` takes its lock.
fn the_next_holder_waits_for_the_cut(lose: impl AsyncFn(&mut Site, &Handle)) {
    scenario(async |site| {
        format(site, 5, (3, 2)).await;
        let (holder, successor) = (site.client("a").await, site.client("b").await);
        let (holder, successor) = (create(&holder, "f").await, create(&successor, "f").await);
        holder.lock(everything()).await.unwrap();
        holder.write(0, b"long and stale").await.unwrap();
        let stop_before_the_cut = async {
            site.world.next_rare(Cue::BarComplete).await;
            site.power_off("s0 s1");
        };
        let truncate = timeout(seconds(5), holder.set_attributes(emptying()));
        assert!(join(stop_before_the_cut, truncate).await.1.is_err());
        lose(site, &holder).await;

        let mut locking = pin!(successor.lock(everything()));
        assert!(timeout(LEASE_TIME * 8, &mut locking).await.is_err(), "it was granted ahead of the cut");
        site.start("s0 s1").await;
        locking.await.unwrap();
        successor.write(0, b"fresh").await.unwrap();
        sleep(LEASE_TIME).await;
        assert_eq!(successor.read(0, 100).await.unwrap(), "fresh");
    });
}

#[test]
fn a_lock_that_lapsed_is_not_granted_before_its_holders_truncate_is_complete() {
    the_next_holder_waits_for_the_cut(async |site, _| site.power_off("a"));
}

#[test]
fn a_new_leader_grants_no_lock_before_an_old_ones_truncate_is_complete() {
    the_next_holder_waits_for_the_cut(async |site, _| {
        site.power_off("a m0");
        site.start("m0").await;
    });
}

#[test]
fn a_lock_that_a_killed_process_gave_up_is_not_granted_before_its_truncate_is_complete() {
    the_next_holder_waits_for_the_cut(async |_, holder| {
        holder.unlock(LockFamily::Range, OWNER, Lock::EVERYTHING).await.unwrap();
    });
}

#[test]
fn a_lock_does_not_overtake_a_killed_holders_truncate_that_is_not_yet_committed() {
    scenario(async |site| {
        format(site, 4, (2, 2)).await;
        let (holder, successor) = (site.client("a").await, site.client("b").await);
        let (holder, successor) = (create(&holder, "f").await, create(&successor, "f").await);
        holder.lock(everything()).await.unwrap();
        for name in ["m0", "s0", "s1", "s2", "s3"] {
            site.world.node(name).set_disk_latency(Latency { usual: 300, slow_share: 0.0, slow: 0 });
        }
        let kill_in_the_commit = async {
            site.world.next_rare(Cue::BarComplete).await;
            sleep(seconds(1) / 50).await;
        };
        tokio::select! {
            biased;
            () = kill_in_the_commit => {}
            _ = holder.set_attributes(emptying()) => panic!("a commit takes longer"),
        }
        holder.unlock(LockFamily::Range, OWNER, Lock::EVERYTHING).await.unwrap();

        successor.lock(everything()).await.unwrap();
        successor.write(0, b"fresh").await.unwrap();
        sleep(LEASE_TIME).await;
        assert_eq!(successor.read(0, 100).await.unwrap(), "fresh");
    });
}

/// The names of the servers in a file's groups.
async fn members(client: &Client, file: &Handle) -> Vec<Vec<String>> {
    let Ok(Stripes::File { groups, .. }) = client.get_stripes(file.id()).await else {
        panic!("it is a file")
    };
    let names = |group: Group| group.members.iter().map(|it| it.address.replace(":1", "")).collect();
    groups.into_iter().map(names).collect()
}

#[test]
fn thousands_of_truncates_that_wait_for_one_group_hold_up_no_other_file() {
    scenario(async |site| {
        format(site, 9, (1, 2)).await;
        let client = site.client("a").await;
        let wide = (0..4200).map(async |name| create(&client, &name.to_string()).await);
        let wide = futures::future::join_all(wide).await;
        try_join_all(wide.iter().map(|file| file.widen(layout::MAX_FILE_SIZE))).await.unwrap();
        client
            .set_default_striping(ROOT, Striping { unit: None, count: Some(1), ..Striping::default() })
            .await
            .unwrap();
        let narrow = create(&client, "narrow").await;

        let (voters, needed) = (voters(client.meta()).await, members(&client, &narrow).await.concat());
        let among = |group: &[String], names: &[String]| group.iter().filter(|it| names.contains(it)).count();
        let can_go = |group: &Vec<String>| among(group, &voters) <= 2 && among(group, &needed) <= 1;
        site.power_off(&members(&client, &wide[0]).await.into_iter().find(can_go).unwrap().join(" "));
        let mut waiting = pin!(try_join_all(wide.iter().map(|file| file.set_attributes(emptying()))));
        assert!(timeout(seconds(5), &mut waiting).await.is_err());

        timeout(seconds(2), client.truncate(narrow.id(), 1)).await.expect("it was held up").unwrap();
    });
}

#[test]
fn a_stat_that_meets_a_truncate_shows_no_mtime_from_before_the_last_write() {
    scenario(async |site| {
        site.cluster(5).await;
        let (writer, reader) = (site.client("a").await, site.client("b").await);
        let file = create(&writer, "f").await;
        sleep(seconds(60)).await;
        file.write_all(0, b"new").await.unwrap();
        let written = reader.stat(file.id()).await.unwrap().mtime;
        let inode = reader.meta().call(protocol::namespace::Describe(file.id())).await.unwrap().unwrap();
        writer.truncate(file.id(), 9).await.unwrap();
        let shown = reader.measured(inode).await.unwrap();
        assert!(shown.size == 9 && shown.mtime >= written, "{shown:?}");
    });
}

#[test]
fn holes_are_read_while_another_node_keeps_lengthening_the_file() {
    scenario(async |site| {
        site.cluster(5).await;
        let (writer, reader) = (site.client("a").await, site.client("b").await);
        let file = create(&writer, "f").await;
        file.write_all(7, b"end").await.unwrap();
        let far = reader.open_path("f").await.unwrap();
        site.world.node("b").set_link_latency(Some(Latency { usual: 300, slow_share: 0.0, slow: 0 }));
        let lengthen = async {
            for size in 11..400 {
                writer.truncate(file.id(), size).await.unwrap();
            }
        };
        let read = async {
            sleep(seconds(1) / 2).await;
            far.read(0, 10).await.unwrap()
        };
        tokio::select! {
            biased;
            () = lengthen => panic!("the read waited for the last truncate"),
            bytes = read => assert_eq!(bytes, &b"\0\0\0\0\0\0\0end"[..]),
        }
    });
}
