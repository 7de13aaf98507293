//! Jobs that go on after ENOSPC. Whatever they do, no node stops, and files can be read, shortened and deleted.

use client::namespace::{Lock, LockFamily, LockMode, LockOwner, OpenOptions, ROOT, Refusal};
use client::{Client, Error, Handle};
use cue::Cue;
use futures::future::join_all;
use protocol::FileId;
use protocol::cluster::GetStatus;
use protocol::status::Health;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const SERVERS: &str = "s0 s1 s2 s3 s4";
const DISK_BYTES: u64 = 8 << 20;
/// Each step of a job is in a chunk of its own.
const STRIDE: u64 = 8 << 20;

async fn create(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.expect("the file opens")
}

/// Gives some servers small disks, and writes the file `big` until it no longer fits or has this many pieces.
async fn fill(site: &Site, client: &Client, servers: &str, disk_bytes: u64, pieces: u64) {
    servers.split_whitespace().for_each(|name| site.world.node(name).set_capacity(disk_bytes));
    let (big, mut offset) = (create(client, "big").await, 0);
    for length in [1 << 20, 64 << 10, 4 << 10, 256] {
        for _ in 0..pieces {
            match big.write(offset, &vec![7; length]).await {
                Err(Error::Full) => break,
                written => written.unwrap(),
            }
            offset += length as u64;
        }
        sleep(seconds(5)).await;
    }
}

fn assert_reserve_is_kept(site: &Site, servers: &str, disk_bytes: u64) {
    for name in servers.split_whitespace() {
        let free = disk_bytes - site.world.node(name).used();
        assert!(free > engine::Options::tiny().reserve_bytes / 4, "{name} has only {free} bytes left");
    }
    assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);
}

async fn restart_and_empty(site: &mut Site, client: &Client) {
    site.power_off(SERVERS);
    site.start(SERVERS).await;
    let big = create(client, "big").await;
    assert!(big.read(0, 1000).await.unwrap() == [7; 1000][..]);
    client.truncate(big.id(), 1 << 20).await.unwrap();
    drop(big);
    client.unlink(ROOT, b"big").await.unwrap();
    sleep(seconds(30)).await;
    create(client, "new").await.write(0, &vec![1; 1 << 20]).await.unwrap();
}

/// Each of so many files gets so many calls, which may fail for want of room.
fn a_job_goes_on(files: u32, calls: u64, call: impl AsyncFn(&Handle, u64) -> Result<(), Error>) {
    scenario(async |site| {
        site.cluster(5).await;
        let client = site.client("a").await;
        let files = join_all((0..files).map(async |name| create(&client, &name.to_string()).await)).await;
        // Each server's voter has rows for these files. Beside those, `big` must be able to free room for a new file.
        let disk_bytes = DISK_BYTES + files.len() as u64 * 1024;
        fill(site, &client, SERVERS, disk_bytes, u64::MAX).await;
        for some in files.chunks(16) {
            let job = async |file| {
                for nth in 1..=calls {
                    assert!(matches!(call(file, nth * STRIDE).await, Ok(()) | Err(Error::Full)));
                }
            };
            join_all(some.iter().map(job)).await;
        }
        sleep(seconds(30)).await;
        assert_reserve_is_kept(site, SERVERS, disk_bytes);
        restart_and_empty(site, &client).await;
    });
}

#[test]
fn writes_that_fail_do_not_eat_the_reserve() {
    a_job_goes_on(16, 200, async |file, offset| file.write(offset, b"x").await.map(drop));
}

#[test]
fn allocations_do_not_eat_the_reserve() {
    a_job_goes_on(16, 200, async |file, offset| file.extend(offset).await);
}

#[test]
fn first_writes_to_many_files_do_not_eat_the_reserve() {
    a_job_goes_on(2500, 1, async |file, offset| file.write(offset, b"x").await.map(drop));
}

/// Fills the disks, makes room with `free`, and writes into that room at once.
fn write_straight_after(free: impl AsyncFn(&Client, FileId)) {
    scenario(async |site| {
        site.cluster(5).await;
        let (client, other) = (site.client("a").await, site.client("b").await);
        let new = create(&other, "new").await;
        fill(site, &client, SERVERS, DISK_BYTES, u64::MAX).await;
        let (bytes, began) = (vec![1; 1 << 20], site.world.elapsed());
        assert!(matches!(new.write(0, &bytes).await, Err(Error::Full)));
        assert!(site.world.elapsed() - began < seconds(1), "with nothing to free, a write fails promptly");

        let big = create(&client, "big").await.id();
        free(&client, big).await;
        // The second needs room for a wider layout first.
        let written = join_all([0, STRIDE].map(|offset| new.write_all(offset, &bytes))).await;
        written.into_iter().for_each(Result::unwrap);
        assert!(new.read(0, bytes.len()).await.unwrap() == bytes);
    });
}

#[test]
fn a_write_waits_for_the_room_of_a_file_that_has_been_deleted() {
    write_straight_after(async |client, _| client.unlink(ROOT, b"big").await.unwrap());
}

#[test]
fn a_write_waits_for_the_room_of_a_file_that_has_been_emptied() {
    write_straight_after(async |client, big| client.truncate(big, 0).await.unwrap());
}

#[test]
fn an_allocation_waits_for_the_room_of_a_file_that_has_been_deleted() {
    write_straight_after(async |client, _| {
        let new = create(client, "new").await;
        assert!(matches!(
            client.allocate(new.id(), 0..2 << 20).await,
            Err(Error::Refused(Refusal::DoesNotFit))
        ));
        client.unlink(ROOT, b"big").await.unwrap();
        client.allocate(new.id(), 0..2 << 20).await.unwrap();
    });
}

/// Such a write has fragments for only five of the eight seats.
#[test]
fn a_narrow_write_fails_on_full_servers_and_waits_for_the_room_of_a_deleted_file() {
    const EIGHT: &str = "s0 s1 s2 s3 s4 s5 s6 s7";
    scenario(async |site| {
        site.start("m0").await;
        site.start(EIGHT).await;
        site.link("m0").format(8, "6+2".parse().ok(), |_| {}).await.unwrap();
        let client = site.client("a").await;
        let (new, mut offset) = (create(&client, "new").await, 0);
        fill(site, &client, EIGHT, DISK_BYTES, u64::MAX).await;
        let refusal = loop {
            match new.write_all(offset, &[1; 8192]).await {
                Ok(()) => offset += 8192,
                Err(error) => break error,
            }
        };
        assert!(matches!(refusal, Error::Full), "{refusal}");
        assert!(site.world.count_rare(Cue::NarrowRecord) > 0);
        client.unlink(ROOT, b"big").await.unwrap();
        new.write_all(offset, &[1; 8192]).await.unwrap();
    });
}

#[test]
fn endless_deletes_of_empty_files_do_not_keep_a_write_from_failing() {
    scenario(async |site| {
        site.cluster(5).await;
        let client = site.client("a").await;
        let (new, names) =
            (create(&client, "new").await, Vec::from_iter((0..60).map(|it: u32| it.to_string())));
        join_all(names.iter().map(|name| create(&client, name))).await;
        fill(site, &client, SERVERS, DISK_BYTES, u64::MAX).await;
        let deletes = async {
            for name in &names {
                client.unlink(ROOT, name.as_bytes()).await.unwrap();
                sleep(seconds(1) / 2).await;
            }
        };
        let write = async {
            sleep(seconds(1)).await;
            new.write(0, &vec![1; 1 << 20]).await
        };
        tokio::select! {
            biased;
            () = deletes => panic!("the write waits for deletes that came after it"),
            written = write => assert!(matches!(written, Err(Error::Full))),
        }
    });
}

#[test]
fn ten_queued_appends_all_hear_soon_that_the_servers_are_full() {
    scenario(async |site| {
        site.cluster(5).await;
        let client = site.client("a").await;
        let (log, names) =
            (create(&client, "log").await, Vec::from_iter((0..60).map(|it: u32| it.to_string())));
        join_all(names.iter().map(|name| create(&client, name))).await;
        fill(site, &client, SERVERS, DISK_BYTES, u64::MAX).await;
        for name in SERVERS.split_whitespace() {
            site.world.node(name).set_foreign_bytes(engine::Options::tiny().reserve_bytes / 4);
        }
        let bytes = [1; 16 << 10];
        while log.append_through(&bytes).await.is_ok() {}
        let deletes = async {
            for name in &names {
                client.unlink(ROOT, name.as_bytes()).await.unwrap();
                sleep(seconds(1) / 2).await;
            }
        };
        let appends = async {
            sleep(seconds(1)).await;
            join_all((0..10).map(|_| log.append_through(&bytes))).await
        };
        tokio::select! {
            biased;
            () = deletes => panic!("queued appends fail one after another"),
            all = appends => assert!(all.iter().all(|it| matches!(it, Err(Error::Full))), "{all:?}"),
        }
    });
}

/// A cut of an empty file frees nothing, so these use up all that the full server holds for cuts.
#[test]
fn truncates_go_around_one_exhausted_server_unless_another_is_down() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3 s4").await;
        site.link("m0").format(5, "3+2".parse().ok(), |_| {}).await.unwrap();
        let (client, full) = (site.client("a").await, site.world.node("s0"));
        let last = create(&client, "last").await;
        last.write_all(0, b"old").await.unwrap();
        full.set_capacity(DISK_BYTES / 2);
        let mut files = Vec::new();
        for first in (0..600).step_by(25) {
            files.extend(
                join_all((first..first + 25).map(async |name| create(&client, &name.to_string()).await.id()))
                    .await,
            );
        }
        sleep(seconds(30)).await;
        full.set_capacity(DISK_BYTES);
        full.set_foreign_bytes(DISK_BYTES - full.used() - engine::Options::tiny().reserve_bytes / 2);

        let mut batches = files.chunks(16);
        while site.world.count_rare(Cue::ExhaustedMemberMissesATruncate) < 200 {
            let cuts = batches
                .next()
                .expect("the server is never exhausted")
                .iter()
                .map(|&file| client.truncate(file, 0));
            join_all(cuts).await.into_iter().for_each(Result::unwrap);
        }
        site.power_off("s1");
        client.truncate(last.id(), 0).await.unwrap();
        assert_eq!(last.read(0, 3).await.unwrap(), "");
        assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);

        full.set_foreign_bytes(0);
        site.start("s1").await;
        while client.meta().call(GetStatus).await.unwrap().health != Health::Ok {
            sleep(seconds(1)).await;
        }
    });
}

#[test]
fn writes_that_go_around_a_full_server_do_not_eat_its_reserve() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3 s4").await;
        site.link("m0").format(5, "3+2".parse().ok(), |_| {}).await.unwrap();
        let client = site.client("a").await;
        let files = join_all((0..16).map(async |name| create(&client, &name.to_string()).await)).await;
        fill(site, &client, "s0", DISK_BYTES, 30).await;
        let job = async |file: &Handle| {
            for nth in 0..200 {
                file.write(nth * STRIDE, b"x").await.unwrap();
            }
        };
        join_all(files.iter().map(job)).await;
        sleep(seconds(60)).await;
        assert_reserve_is_kept(site, "s0", DISK_BYTES);
        restart_and_empty(site, &client).await;
        site.world.node("s0").set_capacity(8 * DISK_BYTES);
        while client.meta().call(GetStatus).await.unwrap().health != Health::Ok {
            sleep(seconds(1)).await;
        }
    });
}

/// Two members lack fragments that they have no room for, so no group is whole until seats have moved.
#[test]
fn full_servers_of_unequal_sizes_hand_seats_to_new_ones() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3 s4 s5").await;
        site.link("m0").format(6, "4+2".parse().ok(), |_| {}).await.unwrap();
        let (client, bytes) = (site.client("a").await, vec![7; 100_000]);
        let files = join_all((0..48).map(async |name| create(&client, &name.to_string()).await)).await;
        for (round, small) in ["s0", "s1"].into_iter().enumerate() {
            let node = site.world.node(small);
            node.set_capacity(node.used() + site.engine.reserve_bytes + (1 << 20));
            for nth in 0..3 {
                for file in &files {
                    let written = file.write((round * 3 + nth) as u64 * bytes.len() as u64, &bytes).await;
                    assert!(matches!(written, Ok(()) | Err(Error::Full)));
                }
            }
        }
        for name in ["s2", "s3", "s4", "s5"] {
            let node = site.world.node(name);
            node.set_capacity(node.used() + site.engine.reserve_bytes);
        }
        sleep(seconds(30)).await;
        let degraded = async || client.meta().call(GetStatus).await.unwrap().degraded_groups;
        assert!(degraded().await > 0);

        let added = "s6 s7 s8 s9 s10 s11 s12 s13 s14 s15 s16 s17";
        added.split(' ').for_each(|name| site.world.node(name).set_capacity(DISK_BYTES));
        site.start(added).await;
        while degraded().await > 0 {
            sleep(seconds(5)).await;
        }
        for file in &files {
            assert!(file.read(0, 3 * bytes.len()).await.unwrap() == bytes.repeat(3));
        }
        create(&client, "new").await.write(0, &bytes).await.unwrap();
    });
}

#[test]
fn emptying_many_small_files_does_not_eat_the_room_for_deletes() {
    scenario(async |site| {
        site.cluster(5).await;
        let client = site.client("a").await;
        let make = async |name: u32| {
            let file = create(&client, &name.to_string()).await;
            file.write(0, b"x").await.map(|_| file.id()).unwrap()
        };
        let files = join_all((0..700).map(make)).await;
        fill(site, &client, SERVERS, DISK_BYTES, u64::MAX).await;
        for some in files.chunks(16) {
            for emptied in join_all(some.iter().map(|&file| client.truncate(file, 0))).await {
                assert!(matches!(emptied, Ok(()) | Err(Error::Refused(Refusal::ServersFull))), "{emptied:?}");
            }
        }
        sleep(seconds(60)).await;
        assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);
        restart_and_empty(site, &client).await;
    });
}

/// Leaves the servers half of their reserve, beside 600 files of two bytes that take no blocks, and cuts each of those to
/// `size`. Returns how many were refused.
async fn shorten_small_files(site: &Site, client: &Client, were_emptied: bool, size: u64) -> usize {
    let make = async |name: u32| {
        let file = create(client, &name.to_string()).await;
        if were_emptied {
            client.truncate(file.id(), 0).await.unwrap();
        }
        file.extend(2).await.map(|()| file.id()).unwrap()
    };
    let (mut files, mut refused) = (Vec::<FileId>::new(), 0);
    for first in (0..600).step_by(25) {
        files.extend(join_all((first..first + 25).map(make)).await);
    }
    sleep(seconds(30)).await;
    for node in SERVERS.split_whitespace().map(|name| site.world.node(name)) {
        // The reserve is at most an eighth of the disk, so a disk that is merely made small would not be full.
        node.set_capacity(DISK_BYTES);
        node.set_foreign_bytes(DISK_BYTES - node.used() - engine::Options::tiny().reserve_bytes / 2);
    }
    sleep(seconds(5)).await;
    for some in files.chunks(16) {
        for cut in join_all(some.iter().map(|&file| client.truncate(file, size))).await {
            assert!(matches!(cut, Ok(()) | Err(Error::Refused(Refusal::ServersFull))), "{cut:?}");
            refused += usize::from(cut.is_err());
        }
    }
    refused
}

#[test]
fn shortening_many_small_files_that_have_been_cut_before_stops_no_node() {
    scenario(async |site| {
        site.cluster(5).await;
        let client = site.client("a").await;
        shorten_small_files(site, &client, true, 1).await;
        sleep(seconds(30)).await;
        assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);
        for name in 0..600 {
            client.unlink(ROOT, name.to_string().as_bytes()).await.unwrap();
        }
        sleep(seconds(60)).await;
        assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);
    });
}

#[test]
fn very_many_small_files_can_be_emptied_on_full_servers() {
    scenario(async |site| {
        site.cluster(5).await;
        let refused = shorten_small_files(site, &site.client("a").await, false, 0).await;
        assert_eq!(refused, 0);
        assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);
    });
}

/// These disks hold room for the cuts of fewer files than there are.
#[test]
fn more_small_files_than_full_servers_have_provided_for_can_be_emptied() {
    scenario(async |site| {
        site.cluster(5).await;
        SERVERS.split_whitespace().for_each(|name| site.world.node(name).set_capacity(DISK_BYTES));
        assert_eq!(shorten_small_files(site, &site.client("a").await, false, 0).await, 0);
    });
}

/// Another program takes all that is free on these nodes, which then restart.
fn empty_files_beside(full: &'static str, files: u32) {
    scenario(async |site| {
        site.cluster(5).await;
        let (client, mut ids) = (site.client("a").await, Vec::new());
        let make = async |name: u32| {
            let file = create(&client, &name.to_string()).await;
            file.extend(2).await.map(|()| file.id()).unwrap()
        };
        for first in (0..files).step_by(25) {
            ids.extend(join_all((first..first + 25).map(make)).await);
        }
        sleep(seconds(30)).await;
        for node in full.split_whitespace().map(|name| site.world.node(name)) {
            node.set_capacity(1 << 30);
            node.set_foreign_bytes((1 << 30) - node.used());
        }
        site.power_off(full);
        site.start(full).await;
        sleep(seconds(30)).await;
        let mut refused = 0;
        for some in ids.chunks(16) {
            let cuts = join_all(some.iter().map(|&file| client.truncate(file, 0))).await;
            refused += cuts.iter().filter(|cut| cut.is_err()).count();
        }
        sleep(seconds(30)).await;
        let stops = [Cue::StoreReopened, Cue::Abdication].map(|event| site.world.count_rare(event));
        assert_eq!((refused, stops), (0, [0, 0]));
    });
}

#[test]
fn very_many_small_files_can_be_emptied_on_servers_that_have_restarted_with_nothing_free() {
    empty_files_beside(SERVERS, 400);
}

#[test]
fn emptying_thousands_of_files_does_not_stop_a_metadata_node_that_has_nothing_free() {
    empty_files_beside("m0", 2500);
}

#[test]
fn a_client_that_dies_with_very_many_locks_does_not_eat_the_reserve() {
    scenario(async |site| {
        site.cluster(5).await;
        let (client, names) =
            (site.client("a").await, Vec::from_iter((0..2500).map(|it: u32| it.to_string())));
        for some in names.chunks(25) {
            join_all(some.iter().map(|name| create(&client, name))).await;
        }
        fill(site, &client, SERVERS, DISK_BYTES, u64::MAX).await;
        let (locker, mut held) = (site.client("b").await, Vec::new());
        let hold = async |name: &String| {
            let (family, owner, mode) = (LockFamily::Range, LockOwner(1), LockMode::Exclusive);
            let file = match locker.create_path(name, OpenOptions::default()).await {
                Err(Error::Refused(Refusal::NoSpace)) => return None,
                opened => opened.unwrap(),
            };
            file.lock(Lock { family, owner, mode, range: Lock::EVERYTHING, pid: 1, uid: 0 }).await.unwrap();
            Some(file)
        };
        let is_kept = |name| {
            DISK_BYTES.saturating_sub(site.world.node(name).used())
                > engine::Options::tiny().reserve_bytes / 4
        };
        let check = || {
            assert!(
                SERVERS.split_whitespace().all(is_kept),
                "open files and their locks have eaten the reserve"
            );
        };
        for some in names.chunks(25) {
            held.extend(join_all(some.iter().map(hold)).await);
            check();
        }
        assert!(held[..50].iter().all(Option::is_some));
        site.world.node("b").power_off();
        for _ in 0..120 {
            sleep(seconds(1)).await;
            check();
        }
        assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);
        for some in names.chunks(25) {
            let unlinks = some.iter().map(|name| client.unlink(ROOT, name.as_bytes()));
            join_all(unlinks).await.into_iter().for_each(Result::unwrap);
        }
        sleep(seconds(60)).await;
        restart_and_empty(site, &client).await;
    });
}

/// Makes so many empty files on a new cluster. Another program then leaves each disk so many bytes.
async fn crowd_every_node(site: &mut Site, files: u32, free: u64) -> (Client, Vec<String>) {
    const TOTAL: u64 = 100 << 30;
    site.cluster(5).await;
    let (client, names) = (site.client("a").await, Vec::from_iter((0..files).map(|it| it.to_string())));
    for some in names.chunks(50) {
        join_all(some.iter().map(async |name| create(&client, name).await.id())).await;
    }
    sleep(seconds(30)).await;
    for node in SERVERS.split_whitespace().chain(["m0"]).map(|name| site.world.node(name)) {
        node.set_capacity(TOTAL);
        node.set_foreign_bytes(TOTAL - node.used() - free);
    }
    sleep(seconds(5)).await;
    (client, names)
}

#[test]
fn a_client_opens_many_files_on_voters_that_have_half_of_the_shipped_reserve() {
    scenario(async |site| {
        site.engine = engine::Options::default();
        let (client, names) = crowd_every_node(site, 1536, site.engine.reserve_bytes / 2).await;
        let mut held = Vec::new();
        for some in names.chunks(512) {
            held.extend(join_all(some.iter().map(|name| create(&client, name))).await);
        }
    });
}

#[test]
fn backups_do_not_take_the_room_for_deletes_on_voters_that_have_none_free() {
    scenario(async |site| {
        site.engine = engine::Options::default();
        let (client, names) = crowd_every_node(site, 5000, 0).await;
        for name in &names {
            client.unlink(ROOT, name.as_bytes()).await.unwrap();
        }
        assert_eq!(site.world.count_rare(Cue::StoreReopened) + site.world.count_rare(Cue::Abdication), 0);
    });
}

/// Each open has the servers store a server list, which takes a block of their logs.
#[test]
fn opens_go_on_when_the_servers_are_down_to_half_of_their_reserve_but_write_there_only_once_a_second() {
    scenario(async |site| {
        site.cluster(5).await;
        let client = site.client("a").await;
        create(&client, "f").await.write(0, b"kept").await.unwrap();
        sleep(seconds(5)).await;
        for node in SERVERS.split_whitespace().map(|name| site.world.node(name)) {
            node.set_capacity(DISK_BYTES);
            node.set_foreign_bytes(DISK_BYTES - node.used() - engine::Options::tiny().reserve_bytes / 2);
        }
        sleep(seconds(5)).await;
        let began = site.world.elapsed();
        for _ in 0..30 {
            assert_eq!(client.open_path("f").await.unwrap().read(0, 4).await.unwrap(), "kept");
        }
        let took = site.world.elapsed() - began;
        assert!((seconds(15)..seconds(60)).contains(&took), "{took:?}");
        assert_eq!(site.world.count_rare(Cue::StoreReopened), 0);
        client.unlink(ROOT, b"f").await.unwrap();
    });
}
