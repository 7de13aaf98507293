//! The trash: who may restore what, and that it gives way to every call that needs its space.

use std::time::Duration;

use client::namespace::trash::{
    DiscardTrash, FindTrash, ListTrash, RestoreTrash, SetTrash, TrashEntry, TrashId,
};
use client::namespace::{
    Answer, Credentials, OpenOptions, Permissions, ROOT, Refusal, RenameMode, XattrMode,
};
use client::{Client, Error};
use protocol::FileId;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const DAY: Duration = seconds(86_400);
const DISK_BYTES: u64 = 8 << 20;
const MIB: usize = 1 << 20;

/// A cluster whose root keeps deleted files for a day.
async fn begin(site: &mut Site, servers: u32) -> Client {
    site.cluster(servers).await;
    let client = site.client("a").await;
    keep(&client, ROOT, Some(DAY)).await;
    client
}

async fn begin_on_small_disks(site: &mut Site, servers: u32) -> Client {
    let client = begin(site, servers).await;
    (0..servers).for_each(|nth| site.world.node(&format!("s{nth}")).set_capacity(DISK_BYTES));
    sleep(seconds(5)).await;
    client
}

async fn keep(client: &Client, top: FileId, keep: Option<Duration>) {
    client.ask(SetTrash { top, keep }).await.unwrap();
}

async fn write(client: &Client, path: &str, length: usize) -> client::Result<FileId> {
    let file = client.create_path(path, OpenOptions::default()).await?;
    for offset in (0..length).step_by(MIB / 4) {
        file.write_all(offset as u64, &vec![7; (MIB / 4).min(length - offset)]).await?;
    }
    Ok(file.id())
}

async fn throw_away(client: &Client, path: &str, length: usize) {
    write(client, path, length).await.unwrap();
    client.remove_path(path).await.unwrap();
}

async fn entries(client: &Client, directory: FileId) -> Vec<TrashEntry> {
    client.ask(ListTrash { top: ROOT, directory, ..Default::default() }).await.unwrap().entries
}

async fn names(client: &Client, directory: FileId) -> Vec<String> {
    entries(client, directory).await.into_iter().map(|entry| String::from_utf8(entry.name).unwrap()).collect()
}

async fn restore(client: &Client, top: FileId, id: TrashId, into: FileId, name: &str) -> Answer<FileId> {
    let call = RestoreTrash { top, into, entries: vec![(id, name.into())] };
    client.meta().call_as(client.credentials(), call).await.unwrap()?.remove(0)
}

#[test]
fn checkpoints_of_several_times_the_capacity_pass_through_the_trash_and_the_newest_stay() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 5).await;
        let mut versions = Vec::new();
        for round in 0..16 {
            versions.push(write(&client, "new", 2 * MIB).await.unwrap());
            client.rename(ROOT, b"new", ROOT, b"last", client::namespace::RenameMode::Replace).await.unwrap();
            assert!(entries(&client, ROOT).await.len() >= round.min(2), "more has gone than was needed");
        }
        sleep(seconds(30)).await;
        let kept = Vec::from_iter(entries(&client, ROOT).await.iter().map(|entry| entry.inode));
        assert!(kept.len() >= 3 && versions[..15].ends_with(&kept), "{kept:?} of {versions:?}");
    });
}

#[test]
fn a_write_that_cannot_fit_fails_once_the_trash_is_empty_even_beside_endless_deletes() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 5).await;
        throw_away(&client, "old", 4 * MIB).await;
        for name in 0..300 {
            write(&client, &name.to_string(), 0).await.unwrap();
        }
        let deletes = async {
            for name in 0..300 {
                client.remove_path(&name.to_string()).await.unwrap();
                sleep(seconds(1) / 2).await;
            }
        };
        tokio::select! {
            biased;
            () = deletes => panic!("the write waits for deletes that came after it"),
            written = write(&client, "huge", 100 * MIB) => assert!(matches!(written, Err(Error::Full))),
        }
        assert!(!names(&client, ROOT).await.contains(&"old".into()));
    });
}

#[test]
fn fallocate_counts_the_trash_as_room_and_only_the_writes_take_from_it() {
    scenario(async |site| {
        // With four servers, every file is on the fullest one, which decides what is free.
        let client = begin_on_small_disks(site, 4).await;
        for name in ["1", "2", "3"] {
            throw_away(&client, name, 2 * MIB).await;
        }
        write(&client, "live", 4 * MIB).await.unwrap();
        sleep(seconds(30)).await;
        let (new, free) = (write(&client, "new", 0).await.unwrap(), client.statfs().await.unwrap().free);
        let refused = client.allocate(new, 0..free + 7 * MIB as u64).await;
        assert!(matches!(refused, Err(Error::Refused(Refusal::DoesNotFit))));
        assert_eq!(names(&client, ROOT).await, ["1", "2", "3"]);
        client.allocate(new, 0..free + MIB as u64).await.unwrap();
        sleep(seconds(30)).await;
        assert_eq!(names(&client, ROOT).await, ["1", "2", "3"]);
        write(&client, "new", free as usize + MIB).await.unwrap();
        let left = names(&client, ROOT).await;
        assert!(!left.contains(&"1".into()) && left.contains(&"3".into()), "{left:?}");
    });
}

#[test]
fn a_file_can_be_lengthened_on_servers_that_the_trash_has_filled() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 5).await;
        let new = write(&client, "new", 0).await.unwrap();
        write(&client, "old", 6 * MIB).await.unwrap();
        sleep(seconds(10)).await;
        for node in (0..5).map(|nth| site.world.node(&format!("s{nth}"))) {
            node.set_foreign_bytes(DISK_BYTES - node.used() - site.engine.reserve_bytes * 7 / 8);
        }
        sleep(seconds(5)).await;
        assert!(matches!(client.truncate(new, 100).await, Err(Error::Refused(Refusal::ServersFull))));
        client.remove_path("old").await.unwrap();
        client.truncate(new, 100).await.unwrap();
    });
}

#[test]
fn one_disk_that_another_program_has_filled_does_not_empty_the_trash() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 5).await;
        throw_away(&client, "old", MIB).await;
        let node = site.world.node("s0");
        node.set_foreign_bytes(DISK_BYTES - node.used() - site.engine.reserve_bytes * 7 / 8);
        write(&client, "new", MIB).await.unwrap();
        sleep(seconds(120)).await;
        assert_eq!(names(&client, ROOT).await, ["old"]);
    });
}

#[test]
fn a_program_that_takes_every_freed_block_does_not_drain_the_trash_while_no_call_needs_room() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 4).await;
        for name in 0..16 {
            throw_away(&client, &name.to_string(), MIB / 2).await;
        }
        sleep(seconds(10)).await;
        assert_eq!(names(&client, ROOT).await.len(), 16);
        let nodes = Vec::from_iter((0..4).map(|nth| site.world.node(&format!("s{nth}"))));
        let mut taken = [0; 4];
        for _ in 0..60 {
            for (node, taken) in nodes.iter().zip(&mut taken) {
                *taken += DISK_BYTES.saturating_sub(node.used() + site.engine.reserve_bytes);
                node.set_foreign_bytes(*taken);
            }
            sleep(seconds(10)).await;
        }
        let left = names(&client, ROOT).await.len();
        assert!((12..16).contains(&left), "{left} of 16 entries are left");
        write(&client, "new", MIB).await.unwrap();
    });
}

/// Another program fills these nodes' disks, and takes most of their reserves.
async fn fill_from_outside(site: &Site, names: &str) {
    for node in names.split_whitespace().map(|name| site.world.node(name)) {
        node.set_capacity(DISK_BYTES);
        node.set_foreign_bytes(DISK_BYTES - node.used() - site.engine.reserve_bytes / 4);
    }
    sleep(seconds(3)).await;
}

/// They hold far less than a disk that [`fill_from_outside`] has filled must get back.
async fn throw_crumbs_away(client: &Client) -> Vec<String> {
    for name in 0..8 {
        throw_away(client, &name.to_string(), 100).await;
    }
    sleep(seconds(10)).await;
    names(client, ROOT).await
}

#[test]
fn a_new_name_that_the_trash_cannot_make_room_for_fails_and_takes_nothing() {
    // With four servers, a full one cannot give its vote away.
    for (servers, full) in [(5, "m0"), (4, "s0")] {
        scenario(async |site| {
            let client = begin(site, servers).await;
            let kept = throw_crumbs_away(&client).await;
            fill_from_outside(site, full).await;
            let made = client.mkdir_path("new").await;
            assert_eq!(names(&client, ROOT).await, kept);
            assert!(matches!(made, Err(Error::Refused(Refusal::NoSpace))), "{made:?}");
        });
    }
}

#[test]
fn calls_on_full_servers_that_the_trash_cannot_relieve_fail_and_take_nothing() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 5).await;
        let file = client.create_path("new", OpenOptions::default()).await.unwrap();
        file.write_all(0, b"first").await.unwrap();
        let kept = throw_crumbs_away(&client).await;
        fill_from_outside(site, "s0 s1 s2 s3 s4").await;
        assert!(client.allocate(file.id(), 1 << 20..(1 << 20) + 100).await.is_err());
        assert!(matches!(file.write_all(0, &[7; 1000]).await, Err(Error::Full)));
        assert!(matches!(client.truncate(file.id(), 9000).await, Err(Error::Refused(Refusal::ServersFull))));
        sleep(seconds(120)).await;
        assert_eq!(names(&client, ROOT).await, kept);
    });
}

#[test]
fn an_open_file_stays_in_the_trash_because_it_would_give_no_room() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 4).await;
        write(&client, "open", MIB).await.unwrap();
        let _open = client.open_path("open").await.unwrap();
        client.remove_path("open").await.unwrap();
        throw_away(&client, "empty", 0).await;
        throw_away(&client, "closed", MIB).await;
        assert!(matches!(write(&client, "huge", 100 * MIB).await, Err(Error::Full)));
        assert_eq!(names(&client, ROOT).await, ["empty", "open"]);
    });
}

#[test]
fn a_directory_remembers_what_was_evicted_from_it() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 4).await;
        let directory = client.mkdir_path("run").await.unwrap();
        for path in ["run/1", "run/1", "run/2"] {
            throw_away(&client, path, MIB).await;
        }
        assert!(matches!(write(&client, "huge", 100 * MIB).await, Err(Error::Full)));
        assert_eq!(client.ask(FindTrash { top: ROOT, from: 0 }).await.unwrap().directories[0].0, directory);
        let gap = client
            .ask(ListTrash { top: ROOT, directory, ..Default::default() })
            .await
            .unwrap()
            .gaps
            .remove(0);
        assert_eq!((gap.count, gap.name, gap.is_early), (2, Some(b"2".into()), true));
    });
}

#[test]
fn a_rebuild_takes_nothing_from_the_trash_for_a_server_that_holds_none_of_it() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 7).await;
        fill_from_outside(site, "s4").await;
        sleep(seconds(120)).await;
        for name in ["1", "2", "3"] {
            throw_away(&client, name, MIB).await;
        }
        site.power_off("s0");
        sleep(seconds(900)).await;
        assert_eq!(names(&client, ROOT).await, ["1", "2", "3"]);
    });
}

#[test]
fn a_shorter_setting_leaves_earlier_entries_their_time() {
    scenario(async |site| {
        let client = begin(site, 5).await;
        for (name, time) in [("long", 200), ("none", 0), ("middle", 100), ("short", 10)] {
            keep(&client, ROOT, Some(seconds(time))).await;
            throw_away(&client, name, 10).await;
        }
        for (wait, kept) in [(20, &["long", "middle"][..]), (100, &["long"]), (100, &[])] {
            sleep(seconds(wait)).await;
            assert_eq!(names(&client, ROOT).await, kept);
        }
        throw_away(&client, "last", 10).await;
        keep(&client, ROOT, None).await;
        throw_away(&client, "unkept", 10).await;
        assert_eq!(names(&client, ROOT).await, ["last"]);
    });
}

#[test]
fn a_longer_setting_on_a_subdirectory_keeps_what_was_deleted_there_before() {
    scenario(async |site| {
        let client = begin(site, 5).await;
        keep(&client, ROOT, Some(seconds(10))).await;
        let run = client.mkdir_path("run").await.unwrap();
        let step = client.mkdir_path("run/step").await.unwrap();
        for path in ["outside", "run/result", "run/step/result"] {
            throw_away(&client, path, 10).await;
        }
        client.rmdir(run, b"step").await.unwrap();
        keep(&client, run, Some(seconds(200))).await;
        sleep(seconds(150)).await;
        assert!(names(&client, ROOT).await.is_empty());
        assert_eq!(names(&client, run).await, ["result", "step"]);
        assert_eq!(names(&client, step).await, ["result"]);
        sleep(seconds(150)).await;
        assert!(names(&client, run).await.is_empty());
    });
}

/// FE3.
#[test]
fn entries_keep_an_inherited_time_when_their_directory_gets_a_setting_or_another_place() {
    scenario(async |site| {
        let client = begin(site, 5).await;
        keep(&client, ROOT, Some(seconds(10))).await;
        let run = client.mkdir_path("run").await.unwrap();
        let mut below = Vec::new();
        for name in ["shortened", "moved", "restored"] {
            client.mkdir_path(&format!("run/{name}")).await.unwrap();
            below.push(client.mkdir_path(&format!("run/{name}/step")).await.unwrap());
            throw_away(&client, &format!("run/{name}/step/early"), 10).await;
        }
        let restored = client.find(run, b"restored").await.unwrap().id;
        client.rmdir(restored, b"step").await.unwrap();
        keep(&client, run, Some(seconds(200))).await;

        keep(&client, client.find(run, b"shortened").await.unwrap().id, Some(seconds(5))).await;
        client.rename(run, b"moved", ROOT, b"moved", RenameMode::NoReplace).await.unwrap();
        let step = entries(&client, restored).await[0].id;
        below[2] = restore(&client, ROOT, step, ROOT, "step").await.unwrap();
        for directory in ["run/shortened/step", "moved/step", "step"] {
            throw_away(&client, &format!("{directory}/late"), 10).await;
        }

        for expected in [&["early"][..], &[]] {
            sleep(seconds(150)).await;
            for &directory in &below {
                assert_eq!(names(&client, directory).await, expected);
            }
        }
    });
}

#[test]
fn a_full_voter_makes_room_from_the_trash() {
    scenario(async |site| {
        let client = begin(site, 5).await;
        site.world.node("m0").set_capacity(DISK_BYTES);
        for _ in 0..150 {
            let file = write(&client, "f", 0).await.unwrap();
            client.set_xattr(file, b"user.large", &[7; 40_000], XattrMode::Any).await.unwrap();
            client.remove_path("f").await.unwrap();
        }
        assert!(entries(&client, ROOT).await.len() < 150);
    });
}

#[test]
fn a_rebuild_gets_its_room_from_the_trash() {
    scenario(async |site| {
        let client = begin_on_small_disks(site, 5).await;
        let count = client.statfs().await.unwrap().free as usize * 9 / 10 / (MIB / 2);
        for name in 0..count {
            throw_away(&client, &name.to_string(), MIB / 2).await;
        }
        sleep(seconds(60)).await;
        let before = entries(&client, ROOT).await.len();
        site.power_off("s4");
        sleep(seconds(900)).await;
        let groups = client.meta().call(protocol::cluster::ListGroups).await.unwrap().ids;
        let groups = client.meta().call(protocol::cluster::FetchGroups(groups)).await.unwrap();
        assert!(groups.iter().flat_map(|group| &group.members).all(|member| member.address != "s4:1"));
        assert!((before / 2..before).contains(&entries(&client, ROOT).await.len()));
    });
}

#[test]
fn the_nearest_setting_counts_and_directories_stay_as_long_as_their_entries() {
    scenario(async |site| {
        let client = begin(site, 5).await;
        let inodes = client.statfs().await.unwrap().files;
        keep(&client, ROOT, Some(seconds(10))).await;
        keep(&client, client.mkdir_path("a/long").await.unwrap(), Some(seconds(100))).await;
        keep(&client, client.mkdir_path("a/none").await.unwrap(), Some(Duration::ZERO)).await;
        let (a, long) = (client.resolve("a").await.unwrap(), client.resolve("a/long").await.unwrap());
        for path in ["a/long/f", "a/none/f", "a/f"] {
            throw_away(&client, path, 10).await;
        }
        keep(&client, ROOT, None).await;
        throw_away(&client, "a/late", 10).await;
        for path in ["a/long", "a/none", "a"] {
            client.remove_path(path).await.unwrap();
        }
        let made = client.mkdir(a, b"x", Permissions::default()).await;
        assert!(matches!(made, Err(Error::Refused(Refusal::NotFound))));

        sleep(seconds(8)).await;
        assert_eq!(names(&client, a).await, ["f", "long"]);
        sleep(seconds(6)).await;
        assert_eq!(names(&client, a).await, ["long"]);
        sleep(seconds(80)).await;
        assert_eq!([names(&client, ROOT).await, names(&client, long).await], [["a"], ["f"]]);
        sleep(seconds(200)).await;
        assert_eq!(client.statfs().await.unwrap().files, inodes);
    });
}

#[test]
fn an_open_file_is_written_in_the_trash_and_outlives_its_entry() {
    scenario(async |site| {
        let client = begin(site, 5).await;
        let file = client.create_path("f", OpenOptions::default()).await.unwrap();
        client.remove_path("f").await.unwrap();
        assert_eq!(client.stat(file.id()).await.unwrap().links, 0);
        file.write_all(0, b"late").await.unwrap();
        let other = site.client("b").await;
        restore(&other, ROOT, entries(&other, ROOT).await[0].id, ROOT, "f").await.unwrap();
        assert_eq!(other.open_path("f").await.unwrap().read(0, 9).await.unwrap(), "late");

        other.remove_path("f").await.unwrap();
        let entries = vec![entries(&other, ROOT).await[0].id];
        assert_eq!(other.ask(DiscardTrash { top: ROOT, entries }).await.unwrap(), 1);
        sleep(seconds(60)).await;
        assert_eq!(file.read(0, 9).await.unwrap(), "late");
        let id = file.id();
        drop(file);
        sleep(seconds(30)).await;
        assert!(matches!(other.stat(id).await, Err(Error::Refused(Refusal::NotFound))));
    });
}

#[test]
fn the_trash_gives_nobody_access_to_anything() {
    scenario(async |site| {
        let root = begin(site, 5).await;
        let [ann, bob, eve] = [1, 2, 3].map(|uid| root.as_user(Credentials::new(uid, uid, [])));
        let owned = |uid, mode| Permissions { mode, uid, ..Permissions::default() };
        let mkdir = async |name: &str, uid, mode| {
            root.mkdir(ROOT, name.as_bytes(), owned(uid, mode)).await.unwrap().id
        };
        let (shared, closed) = (mkdir("shared", 0, 0o777).await, mkdir("closed", 0, 0o700).await);
        for directory in [shared, closed] {
            root.create(directory, b"anns", owned(1, 0o4755), OpenOptions::default()).await.unwrap();
        }
        bob.unlink(shared, b"anns").await.unwrap();
        root.unlink(closed, b"anns").await.unwrap();
        root.rmdir(ROOT, b"closed").await.unwrap();
        let (open, hidden) = (entries(&root, shared).await[0].id, entries(&root, closed).await[0].id);

        assert!(eve.ask(SetTrash { top: shared, keep: None }).await.is_err());
        assert!(entries(&eve, shared).await.is_empty() && entries(&ann, closed).await.is_empty());
        assert_eq!(restore(&eve, ROOT, open, shared, "x").await, Err(Refusal::NotPermitted));
        assert_eq!(restore(&ann, ROOT, hidden, shared, "x").await, Err(Refusal::Denied));
        assert_eq!(restore(&ann, ROOT, open, ROOT, "x").await, Err(Refusal::Denied));
        assert_eq!(restore(&root, shared, hidden, shared, "x").await, Err(Refusal::NotFound));
        assert_eq!(restore(&root, shared, open, ROOT, "x").await, Err(Refusal::NotFound));
        assert_eq!(restore(&root, ROOT, open, closed, "x").await, Err(Refusal::NotFound));
        assert_eq!(restore(&root, ROOT, open, ROOT, "shared").await, Err(Refusal::Exists));
        assert_eq!(restore(&root, ROOT, open, ROOT, "../x").await, Err(Refusal::Invalid));
        let found = root.ask(FindTrash { top: shared, from: 0 }).await.unwrap();
        assert_eq!(found.directories, [(shared, Some(Vec::new()))]);
        assert_eq!(bob.ask(DiscardTrash { top: ROOT, entries: vec![open, hidden] }).await.unwrap(), 0);
        root.set_immutable(shared, true).await.unwrap();
        assert_eq!(restore(&root, ROOT, open, shared, "x").await, Err(Refusal::Immutable));
        root.set_immutable(shared, false).await.unwrap();

        let back = root.stat(restore(&bob, ROOT, open, shared, "anns").await.unwrap()).await.unwrap();
        assert_eq!((back.uid, back.mode, back.links), (1, 0o755, 1));
    });
}
