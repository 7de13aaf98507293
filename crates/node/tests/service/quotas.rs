//! Limits on files and bytes.

use client::namespace::{
    Account, Changes, Credentials, ListQuotas, OpenOptions, Permissions, ROOT, Refusal, RenameMode, SetQuota,
};
use client::{Client, Error, Handle, Options};
use protocol::FileId;
use protocol::meta::Counters;
use tokio::time::{Instant, sleep};

use crate::site::{Site, scenario, seconds};

const PIECE: u64 = 1000;

fn is_over<T>(outcome: client::Result<T>) -> bool {
    match outcome {
        Ok(_) => false,
        Err(Error::Refused(Refusal::OverQuota { .. })) => true,
        Err(error) => panic!("{error}"),
    }
}

async fn limit(client: &Client, account: Account, pieces: u64, files: u64) {
    client.ask(SetQuota { account, bytes: Some(pieces * PIECE), files: Some(files) }).await.unwrap();
}

/// A client, and the directory `d` with these limits.
async fn limited(site: &mut Site, pieces: u64, files: u64) -> (Client, FileId) {
    site.cluster(7).await;
    let client = site.client("a").await;
    let directory = client.mkdir(ROOT, b"d", Permissions::default()).await.unwrap().id;
    limit(&client, Account::Directory(directory), pieces, files).await;
    (client, directory)
}

async fn create(client: &Client, path: &str) -> client::Result<Handle> {
    client.create_path(path, OpenOptions::default()).await
}

/// Writes these pieces as a mount does, and returns how many went through.
async fn write(file: &Handle, pieces: std::ops::Range<u64>) -> u64 {
    for nth in pieces.clone() {
        if is_over(file.admit(Some(nth * PIECE), PIECE).await) {
            return nth - pieces.start;
        }
        file.write(nth * PIECE, &[7; PIECE as usize]).await.unwrap();
    }
    pieces.end - pieces.start
}

async fn write_file(client: &Client, path: &str, pieces: u64) -> u64 {
    write(&create(client, path).await.unwrap(), 0..pieces).await
}

#[test]
fn an_account_is_promised_no_more_room_than_its_limit_leaves() {
    scenario(async |site| {
        let (client, _) = limited(site, 10_000, 0).await;
        (0..7).for_each(|nth| site.world.node(&format!("s{nth}")).set_capacity(1 << 30));
        sleep(seconds(5)).await;
        let allocate = async |path| client.allocate(create(&client, path).await?.id(), 0..4000 * PIECE).await;
        let outcomes = futures::future::join_all(["d/a", "d/b", "d/c", "d/d"].map(allocate)).await;
        assert_eq!(outcomes.into_iter().map(is_over).filter(|&it| it).count(), 2);
        for path in ["d/a", "d/b", "d/c", "d/d"] {
            client.truncate(client.resolve(path).await.unwrap(), 0).await.unwrap();
        }

        // What is written does not count twice, and neither does a promise that is repeated.
        allocate("d/a").await.unwrap();
        create(&client, "d/a").await.unwrap().write_all(0, &vec![7; 4000 * PIECE as usize]).await.unwrap();
        sleep(seconds(3)).await;
        for path in ["d/b", "d/b", "d/a", "outside"] {
            allocate(path).await.unwrap();
        }
        assert!(is_over(allocate("d/c").await));
    });
}

#[test]
fn a_range_that_is_promised_again_counts_once_even_beside_distant_ones() {
    scenario(async |site| {
        let (client, _) = limited(site, 10_000, 0).await;
        (0..7).for_each(|nth| site.world.node(&format!("s{nth}")).set_capacity(1 << 30));
        sleep(seconds(5)).await;
        let [sparse, other] =
            [create(&client, "d/a").await, create(&client, "d/b").await].map(|it| it.unwrap().id());
        for start in [0, 100_000, 50_000, 500].repeat(5) {
            client.allocate(sparse, start * PIECE..(start + 2000) * PIECE).await.unwrap();
        }
        assert!(is_over(client.allocate(other, 0..3501 * PIECE).await));
        client.allocate(other, 0..3500 * PIECE).await.unwrap();
        client.truncate(sparse, 60_000 * PIECE).await.unwrap();
        client.allocate(other, 0..5500 * PIECE).await.unwrap();
        assert!(is_over(client.allocate(sparse, 100_000 * PIECE..102_000 * PIECE).await));
    });
}

#[test]
fn a_limit_on_files_is_exact_and_a_delete_makes_room_at_once() {
    scenario(async |site| {
        let (client, d) = limited(site, 0, 3).await;
        client.mkdir(d, b"sub", Permissions::default()).await.unwrap();
        let outside = create(&client, "outside").await.unwrap().id();
        for path in ["d/a", "d/sub/b", "d/a"] {
            create(&client, path).await.unwrap();
        }
        assert!(is_over(create(&client, "d/sub/c").await));
        assert!(is_over(client.mkdir(d, b"c", Permissions::default()).await));
        assert!(is_over(client.link(outside, d, b"c").await));
        assert!(is_over(client.rename(ROOT, b"outside", d, b"c", RenameMode::Replace).await));
        client.rename(d, b"a", d, b"c", RenameMode::Replace).await.unwrap();
        client.rename(ROOT, b"outside", d, b"c", RenameMode::Exchange).await.unwrap();
        client.rename(ROOT, b"outside", d, b"c", RenameMode::Replace).await.unwrap();
        for _ in 0..3 {
            client.remove_path("d/c").await.unwrap();
            create(&client, "d/c").await.unwrap();
        }
        assert!(is_over(create(&client, "d/e").await));
        limit(&client, Account::Directory(d), 0, 0).await;
        create(&client, "d/e").await.unwrap();
    });
}

#[test]
fn a_file_that_was_just_written_cannot_be_moved_or_given_into_too_small_a_quota() {
    scenario(async |site| {
        let (client, d) = limited(site, 5, 0).await;
        limit(&client, Account::User(7), 5, 0).await;
        limit(&client, Account::Group(8), 5, 0).await;
        for (name, uid, gid) in [("u", Some(7), None), ("g", None, Some(8))] {
            let file = create(&client, name).await.unwrap();
            write(&file, 0..10).await;
            assert!(is_over(
                client.set_attributes(file.id(), Changes { uid, gid, ..Changes::default() }).await
            ));
        }
        write_file(&client, "f", 10).await;
        assert!(is_over(client.rename(ROOT, b"f", d, b"f", RenameMode::Replace).await));
    });
}

#[test]
fn a_full_account_can_overwrite_and_gets_its_room_back_at_once() {
    scenario(async |site| {
        limited(site, 20, 0).await;
        for (name, buffered) in [("direct", false), ("buffered", true)] {
            let client = site.client_with(name, Options { buffered, ..Options::default() }).await;
            let file = create(&client, "d/old").await.unwrap();
            let written = write(&file, 0..100).await;
            assert_eq!(written, 20);
            assert_eq!(file.read(0, 1 << 20).await.unwrap(), vec![7; (written * PIECE) as usize]);
            assert_eq!(write(&file, 0..written).await, written);
            assert!(is_over(file.admit(None, 1).await));

            client.truncate(file.id(), 0).await.unwrap();
            assert_eq!(write(&file, 0..100).await, 20);
            drop(file);
            client.remove_path("d/old").await.unwrap();
            for _ in 0..3 {
                assert_eq!(write_file(&client, "d/new", 20).await, 20);
                client.remove_path("d/new").await.unwrap();
            }
        }
    });
}

#[test]
fn closing_a_file_that_was_deleted_long_ago_makes_room_at_once() {
    for (pieces, files) in [(20, 0), (0, 1)] {
        scenario(async |site| {
            let (root, d) = limited(site, 0, 0).await;
            root.set_attributes(d, Changes { mode: Some(0o777), ..Changes::default() }).await.unwrap();
            limit(&root, Account::User(7), pieces, files).await;
            let user = root.as_user(Credentials::new(7, 7, []));
            let scratch = create(&user, "d/scratch").await.unwrap();
            user.remove_path("d/scratch").await.unwrap();
            assert_eq!(write(&scratch, 0..20).await, 20);
            sleep(seconds(10)).await;
            drop(scratch);
            assert_eq!(write_file(&user, "d/result", 20).await, 20);
        });
    }
}

#[test]
fn a_write_counts_though_its_file_is_measured_before_it_lands() {
    scenario(async |site| {
        let ((client, _), mut open) = (limited(site, 20, 0).await, Vec::new());
        for nth in 0..12 {
            let file = create(&client, &format!("d/{nth}")).await.unwrap();
            let Ok(_admitted) = file.admit(Some(0), 5 * PIECE).await else { break };
            sleep(seconds(4)).await;
            file.write(0, &[7; 5 * PIECE as usize]).await.unwrap();
            open.push(file);
        }
        assert_eq!(open.len(), 4);
    });
}

#[test]
fn writes_in_flight_together_share_what_is_left() {
    scenario(async |site| {
        let (client, _) = limited(site, 20, 0).await;
        let file = &create(&client, "d/f").await.unwrap();
        let writes = (0..40).map(|nth| async move {
            let _admitted = file.admit(Some(nth * PIECE), PIECE).await.ok()?;
            sleep(seconds(1)).await;
            file.write(nth * PIECE, &[7; PIECE as usize]).await.ok()
        });
        assert_eq!(futures::future::join_all(writes).await.into_iter().flatten().count(), 20);
    });
}

#[test]
fn a_files_names_stay_on_one_side_of_a_limited_directorys_edge() {
    scenario(async |site| {
        let (client, d) = limited(site, 20, 20).await;
        let crosses = |error: Option<Error>| matches!(error, Some(Error::Refused(it)) if it.errno() == 18);
        let rename = async |from, name: &str, to| {
            client.rename(from, name.as_bytes(), to, name.as_bytes(), RenameMode::Replace).await.err()
        };
        let deep = client.mkdir_path("run/deep").await.unwrap();
        let file = create(&client, "f").await.unwrap().id();
        assert!(crosses(client.link(file, d, b"f").await.err()));
        client.link(file, deep, b"f").await.unwrap();
        assert!(crosses(rename(ROOT, "f", d).await) && crosses(rename(ROOT, "run", d).await));

        let run = client.resolve("run").await.unwrap();
        assert!(rename(ROOT, "f", run).await.is_none() && rename(ROOT, "run", d).await.is_none());
        client.link(file, d, b"g").await.unwrap();
        assert!(crosses(client.link(file, ROOT, b"g").await.err()) && crosses(rename(d, "run", ROOT).await));
    });
}

#[test]
fn an_open_file_is_measured_by_whichever_way_it_enters_a_quota() {
    use client::namespace::trash::{RestoreTrash, SetTrash, TrashId};
    for way in ["restore", "exchange", "tree"] {
        scenario(async |site| {
            let (client, d) = limited(site, 5, 0).await;
            client.ask(SetTrash { top: ROOT, keep: Some(seconds(1000)) }).await.unwrap();
            let run = client.mkdir_path("run").await.unwrap();
            create(&client, "d/small").await.unwrap();
            let file = create(&client, "run/f").await.unwrap();
            write(&file, 0..10).await;
            let entered = match way {
                "exchange" => client.rename(d, b"small", run, b"f", RenameMode::Exchange).await.map(drop),
                "tree" => client.rename(ROOT, b"run", d, b"run", RenameMode::Replace).await.map(drop),
                _ => {
                    client.remove_path("run/f").await.unwrap();
                    let call = RestoreTrash { top: ROOT, into: d, entries: vec![(TrashId(1), b"f".into())] };
                    client.ask(call).await.unwrap().remove(0).map(drop).map_err(Error::from)
                }
            };
            assert!(is_over(entered), "{way}");
        });
    }
}

#[test]
fn room_that_a_truncate_frees_in_a_sparse_file_can_be_used_at_once_on_any_node() {
    scenario(async |site| {
        let ((client, _), other) = (limited(site, 20, 0).await, site.client("b").await);
        let slab = create(&client, "d/slab").await.unwrap();
        assert_eq!(write(&slab, 1000..1020).await, 20);
        sleep(seconds(10)).await;
        client.truncate(slab.id(), 1005 * PIECE).await.unwrap();
        assert_eq!(write_file(&other, "d/new", 5).await, 5);
    });
}

#[test]
fn small_files_in_a_row_are_stopped_too() {
    scenario(async |site| {
        let ((client, _), mut written) = (limited(site, 20, 0).await, 0);
        for nth in 0..40 {
            written += write_file(&client, &format!("d/{nth}"), 1).await;
        }
        assert_eq!(written, 20);
    });
}

#[test]
fn a_writer_that_was_idle_or_cut_off_gets_no_room_that_others_have_used_meanwhile() {
    for is_cut_off in [false, true] {
        scenario(async |site| {
            let ((client, _), other) = (limited(site, 1000, 0).await, site.client("b").await);
            let file = create(&client, "d/f").await.unwrap();
            assert_eq!(write(&file, 0..1).await, 1);
            sleep(seconds(10)).await;
            assert_eq!(write(&file, 1..2).await, 1);
            sleep(seconds(2)).await;
            let [node, leader] = ["a", "m0"].map(|name| site.world.node(name));
            if is_cut_off {
                site.world.cut(&node, &leader);
            }
            assert_eq!(write_file(&other, "d/other", 1000).await, 998);
            sleep(seconds(20)).await;
            site.world.mend(&node, &leader);
            sleep(seconds(10)).await;
            assert_eq!(write(&file, 2..20).await, 0);
        });
    }
}

#[test]
fn an_open_file_follows_a_new_quota_a_move_and_a_lift() {
    scenario(async |site| {
        let (admin, d) = limited(site, 5, 0).await;
        let (client, link) = (site.client("b").await, site.link("m0"));
        let (set, moved) = (create(&client, "f").await.unwrap(), create(&client, "g").await.unwrap());
        assert_eq!(write(&set, 0..10).await, 10);
        sleep(seconds(5)).await;
        let asked = async || link.call(Counters).await.unwrap().remove("GetHeadroom");
        let before = asked().await;
        assert_eq!(write(&set, 0..10).await, 10);
        sleep(seconds(5)).await;
        assert_eq!(asked().await, before, "a file under no quota costs nothing");

        admin.rename(ROOT, b"g", d, b"g", RenameMode::Replace).await.unwrap();
        sleep(seconds(5)).await;
        assert_eq!(write(&moved, 0..10).await, 5);
        limit(&admin, Account::User(0), 10, 0).await;
        sleep(seconds(5)).await;
        assert_eq!(write(&set, 10..20).await, 0);
        limit(&admin, Account::User(0), 0, 0).await;
        assert_eq!(write(&set, 10..20).await, 10);
    });
}

#[test]
fn while_the_service_is_out_of_reach_writes_go_on_unless_their_account_was_full() {
    scenario(async |site| {
        let (client, _) = limited(site, 20, 0).await;
        let small = client.mkdir(ROOT, b"small", Permissions::default()).await.unwrap().id;
        limit(&client, Account::Directory(small), 1, 0).await;
        let (roomy, full) =
            (create(&client, "d/f").await.unwrap(), create(&client, "small/f").await.unwrap());
        assert_eq!(write(&full, 0..5).await, 1);
        let [node, leader] = ["a", "m0"].map(|name| site.world.node(name));
        site.world.cut(&node, &leader);
        let began = Instant::now();
        assert_eq!(write(&roomy, 0..60).await, 60);
        assert!(began.elapsed() < seconds(6), "only one write waits");
        assert_eq!(write(&full, 5..10).await, 0);
        site.world.mend(&node, &leader);
        sleep(seconds(10)).await;
        assert_eq!(write(&roomy, 60..70).await, 0);
    });
}

#[test]
fn only_root_sets_and_lists_quotas_and_a_directorys_goes_with_it() {
    scenario(async |site| {
        let (root, d) = limited(site, 1, 1).await;
        let (user, list) =
            (root.as_user(Credentials::new(7, 7, [])), ListQuotas { directory: ROOT, after: None });
        let lift = SetQuota { account: Account::Directory(d), bytes: Some(0), files: None };
        assert!(user.ask(lift.clone()).await.is_err() && user.ask(list.clone()).await.is_err());
        let left = root.ask(lift).await.unwrap();
        assert_eq!((left.limits.bytes, left.limits.files), (None, Some(1)));
        assert_eq!(root.ask(list.clone()).await.unwrap(), [(left, Some(b"d".to_vec()))]);
        root.rmdir(ROOT, b"d").await.unwrap();
        assert_eq!(root.ask(list).await.unwrap(), []);
    });
}
