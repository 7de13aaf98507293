//! The ranks of a job on one node make the same call at the same moment, and share their requests.

use client::namespace::{Access, Changes, Cookie, Credentials, Describe, OpenOptions, Permissions, ROOT};
use client::{Client, Handle, MetaLink};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use protocol::meta::Counters;
use tokio::time::{Instant, sleep, timeout};

use crate::site::{Site, scenario, seconds};

const USER: u32 = 1000;
const RANKS: usize = 16;

/// An ordinary user's view of a new client that caches names, as a mount does.
async fn node(site: &Site, name: &str) -> Client {
    let client = site.client(name).await;
    client.name_cache().enable(Box::new(|_| None));
    sleep(seconds(1)).await;
    client.as_user(Credentials::new(USER, USER, []))
}

/// A file `f` of the user's, which a node of its own has open for writing.
async fn written_elsewhere(site: &Site) -> (Client, Handle) {
    let (writer, permissions) = (site.client("writer").await, Permissions::new(0o644, USER, USER));
    let handle = writer.create(ROOT, b"f", permissions, OpenOptions::default()).await.unwrap().handle;
    (writer, handle)
}

/// How many requests of each of these kinds the leader serves during `work`.
async fn requests_in<const N: usize, T>(
    link: &MetaLink,
    kinds: [&str; N],
    work: impl Future<Output = T>,
) -> ([u64; N], T) {
    let before = link.call(Counters).await.unwrap();
    let outcome = work.await;
    let after = link.call(Counters).await.unwrap();
    (kinds.map(|kind| after.get(kind).unwrap_or(&0) - before.get(kind).unwrap_or(&0)), outcome)
}

#[test]
fn ranks_that_open_a_file_which_has_writers_share_their_lookups_and_one_commit() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let (_writer, client) = (written_elsewhere(site).await, node(site, "a").await);
        let lookups = try_join_all((0..RANKS).map(|_| client.lookup(ROOT, b"f")));
        let (counts, found) = requests_in(&link, ["Find"], lookups).await;
        assert_eq!(counts, [2]);

        let id = found.unwrap()[0].id;
        let opens = try_join_all((0..RANKS).map(|_| client.open(id)));
        let (counts, handles) = requests_in(&link, ["Open", "BeginWriting", "Describe"], opens).await;
        assert!(matches!(counts, [1, 0, ..=3]), "{counts:?}");
        assert_eq!(handles.unwrap().len(), RANKS);
    });
}

#[test]
fn ranks_share_one_new_writer_when_the_files_other_writer_is_slow_to_answer() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let ((_writer, handle), client) = (written_elsewhere(site).await, node(site, "a").await);
        site.world.node("writer").set_link_delay(seconds(1));
        let opens = try_join_all((0..RANKS).map(|_| client.open(handle.id())));
        let (counts, handles) = requests_in(&link, ["Open", "BeginWriting"], opens).await;
        assert_eq!(counts, [1, 1]);
        let handles = handles.unwrap();
        try_join_all(handles.iter().zip(0..).map(|(handle, rank)| handle.write(rank, b"x"))).await.unwrap();
        assert_eq!(handle.read(0, 100).await.unwrap(), "x".repeat(RANKS));
    });
}

#[test]
fn a_rank_shares_no_answer_that_was_asked_for_before_its_call() {
    scenario(async |site| {
        site.cluster(5).await;
        let ((writer, handle), client) = (written_elsewhere(site).await, node(site, "a").await);
        // A reply is then on its way for long enough to be overtaken by the other node's change.
        site.world
            .node("a")
            .set_link_latency(Some(simhost::Latency { usual: 200, ..simhost::Latency::QUICK }));
        let keep_asking = async {
            loop {
                client.stat(handle.id()).await.unwrap();
            }
        };
        let change_and_look = async {
            for round in 1..20 {
                sleep(seconds(1) * u32::from(round) / 20).await;
                let mode = 0o600 + round;
                writer
                    .set_attributes(handle.id(), Changes { mode: Some(mode), ..Changes::default() })
                    .await
                    .unwrap();
                handle.write(u64::from(round) - 1, b"x").await.unwrap();
                let seen = client.stat(handle.id()).await.unwrap();
                assert_eq!((seen.mode, seen.size), (mode, u64::from(round)));
            }
        };
        tokio::select! {
            biased;
            () = change_and_look => {}
            () = keep_asking => {}
        }
    });
}

#[test]
fn ranks_that_each_open_their_own_file_share_lookups_and_commits_only_while_the_service_is_slow() {
    for (delay, counts_expected) in
        [(seconds(1) / 50, [1, 1, 2]), (seconds(0), [RANKS as u64, RANKS as u64, 0])]
    {
        scenario(async |site| {
            let link = site.cluster(5).await;
            let (writer, permissions) = (site.client("writer").await, Permissions::new(0o644, USER, USER));
            let names = Vec::from_iter((0..RANKS).map(|rank| format!("rank.{rank}")));
            for name in &names {
                let made = writer.create(ROOT, name.as_bytes(), permissions, OpenOptions::default()).await;
                made.unwrap().handle.write(0, name.as_bytes()).await.unwrap();
            }
            let client = node(site, "a").await;
            site.world.set_latency(simhost::Latency { usual: 0, ..simhost::Latency::QUICK });
            site.world.set_steady_delay(delay);
            client.stat(ROOT).await.unwrap();
            let opens = async {
                let found =
                    try_join_all(names.iter().map(|name| client.lookup(ROOT, name.as_bytes()))).await?;
                // In reverse, so that no open takes holds ahead.
                try_join_all(found.iter().rev().map(|file| client.open_for(file.id, Access::READ))).await
            };
            let (counts, handles) = requests_in(&link, ["Find", "Open", "Retake"], opens).await;
            assert_eq!(counts, counts_expected);
            for (name, handle) in names.iter().rev().zip(handles.unwrap()) {
                writer.unlink(ROOT, name.as_bytes()).await.unwrap();
                sleep(seconds(2)).await;
                assert_eq!(handle.read(0, 100).await.unwrap(), name);
                assert!(client.lookup(ROOT, name.as_bytes()).await.is_err());
            }
        });
    }
}

#[test]
fn lookups_in_the_order_of_a_listing_fetch_its_recalled_inodes_by_the_page() {
    const FILES: usize = 300;
    scenario(async |site| {
        let link = site.cluster(5).await;
        let (other, client) = (site.client("other").await, node(site, "a").await);
        let make = async |index: usize| {
            let name = index.to_string();
            other
                .create(ROOT, name.as_bytes(), Permissions::default(), OpenOptions::default())
                .await
                .map(drop)
        };
        try_join_all((0..FILES).map(make)).await.unwrap();
        sleep(seconds(2)).await;
        let mut entries = client.readdir(ROOT, Cookie::START, 1024).await.unwrap();
        entries.retain(|entry| entry.cookie > Cookie::DOT_DOT);
        let chmod = Changes { mode: Some(0o604), ..Changes::default() };
        try_join_all(entries.iter().map(|entry| other.set_attributes(entry.id, chmod))).await.unwrap();
        sleep(seconds(2)).await;
        let look_at_each = async {
            for entry in &entries {
                assert_eq!(client.lookup(ROOT, &entry.name).await.unwrap().mode, 0o604);
            }
        };
        let (counts, ()) = requests_in(&link, ["Find"], look_at_each).await;
        assert_eq!((entries.len(), counts), (FILES, [3]));
    });
}

fn to_size(size: u64) -> Changes {
    Changes { size: Some(size), ..Changes::default() }
}

#[test]
fn ranks_that_open_a_file_to_empty_it_share_their_truncates() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let ((_writer, handle), client) = (written_elsewhere(site).await, node(site, "a").await);
        handle.write(0, b"old").await.unwrap();
        let opens = try_join_all((0..RANKS).map(|_| client.open_truncated(handle.id())));
        let (counts, handles) = requests_in(&link, ["Open", "AwaitCut"], opens).await;
        assert_eq!(counts, [2, 2]);
        assert_eq!(handle.measure().await.unwrap().size, 0);
        let handles = handles.unwrap();
        try_join_all(handles.iter().zip(0..).map(|(handle, rank)| handle.write(rank, b"x"))).await.unwrap();
        assert_eq!(handle.read(0, 100).await.unwrap(), "x".repeat(RANKS));
    });
}

#[test]
fn nodes_that_truncate_a_file_together_ask_for_one_bar_each_and_commit_no_fence() {
    const NODES: u64 = 24;
    scenario(async |site| {
        let link = site.cluster(5).await;
        let (_writer, elsewhere) = written_elsewhere(site).await;
        let open = async |index| node(site, &format!("n{index}")).await.open(elsewhere.id()).await.unwrap();
        let handles = join_all((0..NODES).map(open)).await;
        elsewhere.write(100, b"beyond").await.unwrap();
        let position =
            async || link.call(Describe(ROOT)).await.map(|_| link.last_heard().position.0).unwrap();
        let before = position().await;
        let truncates = try_join_all(handles.iter().map(|handle| handle.set_attributes(to_size(10))));
        let (counts, truncated) = requests_in(&link, ["RaiseBar", "FenceWriters"], truncates).await;
        truncated.unwrap();
        assert_eq!(counts, [NODES, 0]);
        // Each node commits its own truncate. A bar, its cut's completion and a witness are committed once for all that share them.
        let commits = position().await - before;
        assert!((NODES..NODES + 12).contains(&commits), "{commits}");
        assert_eq!(elsewhere.measure().await.unwrap().size, 10);
    });
}

#[test]
fn a_rank_joins_only_a_like_truncate_that_began_after_its_call() {
    scenario(async |site| {
        site.cluster(5).await;
        let ((_writer, elsewhere), client) = (written_elsewhere(site).await, node(site, "a").await);
        let (id, first) = (elsewhere.id(), client.open(elsewhere.id()).await.unwrap());
        let (second, before) = (client.open(id).await.unwrap(), Instant::now());
        sleep(seconds(1)).await;
        let meanwhile = sleep(seconds(1) / 1000).map(|()| Instant::now());
        let (truncated, during) = tokio::join!(first.set_attributes(to_size(10)), meanwhile);
        truncated.unwrap();
        let joins = async |client: &Client, size, began: Instant| {
            client.join_truncate(id, to_size(size), Some(&second), began.elapsed()).await.unwrap()
        };
        assert!(joins(&client, 10, before).await);
        assert!(!joins(&client, 10, during).await);
        assert!(!joins(&client, 11, before).await);
        assert!(!joins(&client.as_user(Credentials::new(USER + 1, USER, [])), 10, before).await);
        first.write(20, b"x").await.unwrap();
        assert!(joins(&client, 10, before).await);
        assert_eq!(elsewhere.measure().await.unwrap().size, 21);
    });
}

/// A new file of the user's that holds "head".
async fn own_file(site: &Site) -> (Client, Handle) {
    let client = node(site, "a").await;
    let (root, permissions) = (client.as_user(Credentials::ROOT), Permissions::new(0o644, USER, USER));
    let handle = root.create(ROOT, b"f", permissions, OpenOptions::default()).await.unwrap().handle;
    handle.write(0, b"head").await.unwrap();
    (client, handle)
}

/// How many cuts an `ftruncate` makes.
async fn cuts_to_resize(link: &MetaLink, (client, handle): &(Client, Handle), size: u64) -> u64 {
    // The mount does this before each, which takes the lease if that can be had.
    sleep(seconds(2)).await;
    let before = client.stat(handle.id()).await.unwrap();
    let resize = handle.resize_as(client.credentials().clone(), to_size(size));
    let ([cuts], resized) = requests_in(link, ["AwaitCut"], resize).await;
    let (resized, after) = (resized.unwrap(), client.stat(handle.id()).await.unwrap());
    assert_eq!((resized.size, after.size, resized.mtime), (size, size, after.mtime));
    assert!(after.mtime > before.mtime && after.ctime > before.ctime);
    cuts
}

#[test]
fn the_only_writer_lengthens_a_file_with_no_cut() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let file = own_file(site).await;
        for (size, cuts) in [(6, 0), (5 << 30, 0), (3, 1), (3, 1), (5, 0)] {
            assert_eq!(cuts_to_resize(&link, &file, size).await, cuts, "to {size}");
        }
        let (id, other) = (file.1.id(), site.client("b").await);
        drop(file.1);
        sleep(seconds(2)).await;
        assert_eq!(other.stat(id).await.unwrap().size, 5);
        assert_eq!(other.open(id).await.unwrap().read(0, 100).await.unwrap(), "hea\0\0");
    });
}

#[test]
fn a_truncate_that_lengthens_still_covers_the_delayed_write_of_a_dead_process() {
    for is_remote in [false, true] {
        scenario(async |site| {
            let link = site.cluster(5).await;
            let file = own_file(site).await;
            let (machine, dying) = match is_remote {
                true => ("b", site.client("b").await.open(file.1.id()).await.unwrap()),
                false => ("a", file.1.clone()),
            };
            dying.write(0, b"head").await.unwrap();
            let machine = site.world.node(machine);
            machine.set_link_delay(seconds(4));
            assert!(timeout(seconds(1) / 10, dying.write(100, b"late")).await.is_err());
            machine.set_link_delay(seconds(0));
            assert_eq!(cuts_to_resize(&link, &file, 6).await, 1);
            sleep(seconds(30)).await;
            assert_eq!(file.1.read(0, 200).await.unwrap(), "head\0\0");
        });
    }
}

#[test]
fn a_users_job_needs_no_more_rounds_of_commits_than_roots() {
    scenario(async |site| {
        site.cluster(5).await;
        let names = Vec::from_iter((0..32).map(|node| format!("n{node}")));
        let nodes = join_all(names.iter().map(|name| site.client(name))).await;
        let everyones = Permissions::new(0o777, 0, 0);
        let directory = nodes[0].mkdir(ROOT, b"job", everyones).await.unwrap().id;
        site.world.set_steady_delay(seconds(1) / 50);
        let time_for = async |user: u32| {
            let user = Credentials::new(user, user, []);
            let make = async |rank: usize| {
                let (client, name) =
                    (nodes[rank % nodes.len()].as_user(user.clone()), format!("{}.{rank}", user.uid));
                client.mkdir(directory, name.as_bytes(), everyones).await
            };
            let began = Instant::now();
            try_join_all((0..RANKS * nodes.len()).map(make)).await.unwrap();
            began.elapsed()
        };
        let (root, user) = (time_for(0).await, time_for(USER).await);
        // Simulated time counts round trips here. With 32 requests at a time, the user's job would take 16 rounds of commits.
        assert!(user < root * 2, "{user:?} against {root:?}");
    });
}
