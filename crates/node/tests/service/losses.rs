//! What a client answers after it has lost buffered writes.

use client::namespace::{
    Credentials, Kind, LEASE_TIME, Lock, LockFamily, LockMode, LockOwner, OpenOptions, Permissions, ROOT,
    RenameMode,
};
use client::{Buffering, Client, Handle, Options};
use cue::Cue;
use protocol::Seats;
use protocol::cluster::NewEpoch;
use protocol::guest::Right;
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, scenario, seconds};

/// A buffering client, and its descriptor on `directory/new`, which holds "saved".
async fn writer(site: &mut Site) -> (Client, Handle) {
    writer_with(site, false).await
}

async fn writer_with(site: &mut Site, trusts_clocks: bool) -> (Client, Handle) {
    await_leader(&site.cluster(5).await, "m0").await;
    let client = site.client_with("a", Options { buffered: true, trusts_clocks, ..Options::default() }).await;
    client.mkdir(ROOT, b"top", Permissions::default()).await.unwrap();
    let top = client.find(ROOT, b"top").await.unwrap().id;
    client.mkdir(top, b"directory", Permissions::default()).await.unwrap();
    let file = client.create_path("top/directory/new", OpenOptions::default()).await.unwrap();
    file.write(0, b"saved").await.unwrap();
    file.sync().await.unwrap();
    (client, file)
}

/// Loses the four bytes after "saved", by a cut that outlasts the lease.
async fn lose_a_write(site: &Site, file: &Handle) {
    let (machine, daemons) = (site.world.node("a"), ["m0", "s0", "s1", "s2", "s3", "s4"]);
    daemons.iter().for_each(|daemon| site.world.cut(&machine, &site.world.node(daemon)));
    file.write(5, b"lost").await.unwrap();
    sleep(LEASE_TIME * 2).await;
    daemons.iter().for_each(|daemon| site.world.mend(&machine, &site.world.node(daemon)));
    sleep(seconds(30)).await;
}

async fn reopen(client: &Client) -> Handle {
    client.open_path("top/directory/new").await.unwrap()
}

/// Whether the file, and the directory two levels above it, can be given other names. It takes them back.
async fn can_publish(client: &Client) -> bool {
    let top = client.find(ROOT, b"top").await.unwrap().id;
    let directory = client.find(top, b"directory").await.unwrap().id;
    let rename = async |parent, from: &[u8], to: &[u8]| {
        client.rename(parent, from, parent, to, RenameMode::Replace).await.is_ok()
            && client.rename(parent, to, parent, from, RenameMode::Replace).await.is_ok()
    };
    let file = client.find(directory, b"new").await.unwrap().id;
    let linked = client.link(file, ROOT, b"link").await.is_ok() && client.unlink(ROOT, b"link").await.is_ok();
    let outcomes = [rename(directory, b"new", b"good").await, rename(ROOT, b"top", b"moved").await];
    assert_eq!(outcomes, [linked; 2]);
    linked
}

#[test]
fn no_users_syncfs_passes_over_a_loss_in_a_file_that_another_has_written() {
    scenario(async |site| {
        let (root, _) = writer(site).await;
        let [owner, helper, stranger] =
            [1000, 2000, 3000].map(|uid| root.as_user(Credentials::new(uid, uid, [])));
        let anyones = Permissions::new(0o666, 1000, 1000);
        let file = root.mknod(ROOT, b"file", Kind::File, anyones, 0).await.unwrap();
        let file = helper.open(file.id).await.unwrap();
        let meanwhile = async {
            sleep(seconds(1)).await;
            stranger.sync_all().await
        };
        assert!(futures::join!(lose_a_write(site, &file), meanwhile).1.is_err());
        for user in [helper, root, owner, stranger] {
            assert!(user.sync_all().await.is_err(), "{}", user.credentials().uid);
        }
    });
}

#[test]
#[should_panic(expected = "S21: one user's loss fails another's syncfs")]
fn known_bug_s21_a_loss_in_a_private_file_fails_everybodys_syncfs() {
    scenario(async |site| {
        let (root, _) = writer(site).await;
        let [owner, stranger] = [1000, 2000].map(|uid| root.as_user(Credentials::new(uid, uid, [])));
        let private = Permissions::new(0o600, 1000, 1000);
        let file = root.mknod(ROOT, b"file", Kind::File, private, 0).await.unwrap();
        lose_a_write(site, &owner.open(file.id).await.unwrap()).await;
        stranger.sync_all().await.expect("S21: one user's loss fails another's syncfs");
    });
}

#[test]
fn errors_that_may_be_ignored_do_not_use_up_the_report_of_a_loss() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        lose_a_write(site, &file).await;
        assert!(file.write(9, b"more").await.is_err() && file.write_through(9, b"more").await.is_err());
        assert!(file.append(b"more").await.is_err() && file.extend(99).await.is_err());
        assert!(file.drain().await.is_err());
        drop(file);
        assert!(reopen(&client).await.drain().await.is_err() && client.sync_all().await.is_err());
        assert!(reopen(&client).await.sync().await.is_err());
        assert!(reopen(&client).await.sync().await.is_err() && client.sync_all().await.is_err());
        reopen(&client).await.write(5, b"back").await.unwrap();
        reopen(&client).await.sync().await.expect("it has been written again");
        client.sync_all().await.expect("it has been written again");
    });
}

#[test]
fn a_file_that_lacks_writes_gets_no_new_name_until_they_are_written_again() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        assert!(can_publish(&client).await);
        lose_a_write(site, &file).await;
        assert!(!can_publish(&client).await);
        assert!(file.sync().await.is_err());
        drop(file);
        assert!(!can_publish(&client).await, "the error of the sync may have been ignored");
        reopen(&client).await.write(0, b"savedlo").await.unwrap();
        assert!(!can_publish(&client).await);
        reopen(&client).await.write(7, b"st").await.unwrap();
        assert!(can_publish(&client).await);
    });
}

#[test]
fn a_second_attempt_that_empties_or_deletes_the_file_starts_afresh() {
    for how in ["open", "truncate", "unlink"] {
        scenario(async |site| {
            let (client, file) = writer(site).await;
            lose_a_write(site, &file).await;
            let id = file.id();
            drop(file);
            let again = match how {
                "open" => client.open_truncated(id).await.unwrap(),
                "truncate" => {
                    let again = reopen(&client).await;
                    client.truncate(id, 0).await.unwrap();
                    again
                }
                _ => {
                    let directory = client.resolve("top/directory").await.unwrap();
                    client.unlink(directory, b"new").await.unwrap();
                    client.create_path("top/directory/new", OpenOptions::default()).await.unwrap()
                }
            };
            again.write(0, b"new").await.unwrap();
            client.sync_all().await.unwrap();
            again.sync().await.unwrap();
            assert!(can_publish(&client).await, "{how}");
        });
    }
}

#[test]
fn no_read_passes_over_lost_bytes_but_the_rest_can_be_read() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        lose_a_write(site, &file).await;
        assert!(file.read(0, 100).await.is_err() && file.read_into(5, &mut [0; 4]).await.is_err());
        assert!(file.measure().await.is_err());
        let later = reopen(&client).await;
        assert_eq!(later.read(0, 5).await.unwrap(), "saved");
        assert!(later.read(0, 100).await.is_err());
        assert!(later.sync().await.is_err(), "a read does not use up the report");
        assert!(reopen(&client).await.read(0, 100).await.is_err(), "nor does a sync");
        assert_eq!(file.read(0, 5).await.unwrap(), "saved");
    });
}

#[test]
fn an_unlock_fails_if_the_writes_under_the_lock_were_lost() {
    for family in [LockFamily::Whole, LockFamily::Range] {
        scenario(async |site| {
            let ((client, file), owner) = (writer(site).await, LockOwner(1));
            let lock =
                Lock { family, owner, mode: LockMode::Exclusive, range: Lock::EVERYTHING, pid: 0, uid: 0 };
            file.lock(lock).await.unwrap();
            let other = reopen(&client).await;
            lose_a_write(site, &file).await;
            for descriptor in [file, other] {
                assert!(descriptor.unlock(family, owner, Lock::EVERYTHING).await.is_err());
            }
        });
    }
}

/// Whether a new descriptor can read the whole file, sync it, unlock it and bypass the mount, and the file can be moved.
async fn is_sound(client: &Client) -> bool {
    let (file, family, owner) = (reopen(client).await, LockFamily::Whole, LockOwner(1));
    let mode = LockMode::Exclusive;
    file.lock(Lock { family, owner, mode, range: Lock::EVERYTHING, pid: 0, uid: 0 }).await.unwrap();
    let outcomes = [
        file.unlock(family, owner, Lock::EVERYTHING).await.is_ok(),
        file.pass(0, Right::Read).is_some(),
        file.read(0, 100).await.is_ok(),
        file.sync().await.is_ok(),
        client.sync_all().await.is_ok(),
    ];
    let is_published = can_publish(client).await;
    assert_eq!(outcomes, [is_published; 5]);
    is_published
}

#[test]
fn a_loss_outlasts_failed_syncs_appends_and_truncates_that_leave_its_bytes() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        lose_a_write(site, &file).await;
        let id = file.id();
        assert!(file.sync().await.is_err());
        drop(file);
        assert!(!is_sound(&client).await);
        reopen(&client).await.append(b"a later line").await.unwrap();
        assert!(!is_sound(&client).await, "an append is no second attempt");
        client.truncate(id, 50).await.unwrap();
        let other = site.client("b").await;
        other.truncate(id, 40).await.unwrap();
        assert!(!is_sound(&client).await);
        client.truncate(id, 7).await.unwrap();
        assert!(!is_sound(&client).await);
        reopen(&client).await.write(5, b"lo").await.unwrap();
        assert!(is_sound(&client).await);
    });
}

#[test]
fn a_second_attempt_on_another_node_that_empties_the_file_starts_afresh() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        lose_a_write(site, &file).await;
        let (id, early) = (file.id(), reopen(&client).await);
        drop(file);
        let again = site.client("b").await.open_truncated(id).await.unwrap();
        again.write(0, b"all of it again").await.unwrap();
        assert_eq!(early.read(0, 100).await.unwrap(), "all of it again");
        assert!(is_sound(&client).await);
    });
}

/// Has another client write and sync.
async fn overwrite(site: &Site, offset: u64, bytes: &[u8]) {
    let again = reopen(&site.client("b").await).await;
    again.write(offset, bytes).await.unwrap();
    again.sync().await.unwrap();
}

#[test]
fn a_second_attempt_on_another_node_that_overwrites_the_file_can_be_read() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        lose_a_write(site, &file).await;
        assert!(file.sync().await.is_err());
        drop(file);
        overwrite(site, 0, b"all of it again").await;
        assert_eq!(reopen(&client).await.read(0, 100).await.unwrap(), "all of it again");
        assert!(reopen(&client).await.sync().await.is_err() && !can_publish(&client).await);
    });
}

/// The write is lost at its deadline, while the lease stands. A full disk loses one in the same way.
#[test]
fn an_overwrite_can_be_read_after_a_loss_that_no_lapse_has_fenced() {
    scenario(async |site| {
        await_leader(&site.cluster(5).await, "m0").await;
        let options = Options { buffered: true, deadline: seconds(5), ..Options::default() };
        let client = site.client_with("c", options).await;
        let file = client.create_path("second", OpenOptions::default()).await.unwrap();
        let (machine, servers) = (site.world.node("c"), ["s0", "s1", "s2", "s3", "s4"]);
        servers.iter().for_each(|server| site.world.cut(&machine, &site.world.node(server)));
        file.write(0, b"lost!").await.unwrap();
        assert!(file.sync().await.is_err());
        machine.reset_connections(1.0);
        servers.iter().for_each(|server| site.world.mend(&machine, &site.world.node(server)));
        sleep(seconds(5)).await;
        let again = site.client("b").await.open_path("second").await.unwrap();
        again.write(1, b"new").await.unwrap();
        let later = client.open_path("second").await.unwrap();
        assert_eq!(later.read(1, 3).await.unwrap(), "new");
        assert!(later.read(0, 4).await.is_err());
    });
}

#[test]
fn an_overwrite_can_be_read_though_the_leader_that_knew_the_time_of_the_loss_has_gone() {
    scenario(async |site| {
        let ((client, file), machine) = (writer(site).await, site.world.node("a"));
        file.write(0, b"lost!").await.unwrap();
        machine.pause();
        sleep(LEASE_TIME * 2).await;
        site.power_off("m0");
        site.start("m0").await;
        sleep(seconds(30)).await;
        machine.resume();
        assert!(file.sync().await.is_err());
        sleep(seconds(5)).await;
        overwrite(site, 1, b"new").await;
        assert_eq!(reopen(&client).await.read(1, 3).await.unwrap(), "new");
        assert!(reopen(&client).await.read(0, 4).await.is_err());
    });
}

#[test]
fn lost_bytes_that_were_overwritten_while_their_node_was_away_can_be_read_if_a_clock_is_trusted() {
    for is_the_nodes in [true, false] {
        scenario(async |site| {
            site.leader_trusts_clock = !is_the_nodes;
            let ((_client, file), machine) = (writer_with(site, is_the_nodes).await, site.world.node("a"));
            file.write(0, b"lost!").await.unwrap();
            machine.pause();
            overwrite(site, 1, b"new").await;
            sleep(seconds(20)).await;
            machine.resume();
            assert_eq!(file.read(1, 3).await.unwrap(), "new");
            assert!(file.read(0, 4).await.is_err() && file.read_into(1, &mut [0; 4]).await.is_err());
            assert!(file.check_end(5).await.is_err() && file.sync().await.is_err());
        });
    }
}

#[test]
fn a_leader_that_trusts_its_clock_sees_that_a_frozen_node_accepted_its_write_after_the_lapse() {
    scenario(async |site| {
        site.leader_trusts_clock = true;
        let machine = site.world.node("a");
        machine.set_clock_rate(110);
        let (client, file) = writer(site).await;
        machine.freeze(overwrite(site, 5, b"old!")).await;
        lose_a_write(site, &file).await;
        let read = reopen(&client).await.read(5, 4).await;
        assert!(read.is_err(), "{read:?}");
    });
}

/// Only a trusted clock could tell such an overwrite from one that came before the lost write.
#[test]
fn lost_bytes_that_were_overwritten_while_their_node_was_away_are_refused_there_until_they_are_written_again()
{
    for is_suspended in [false, true] {
        scenario(async |site| {
            let ((_client, file), machine) = (writer(site).await, site.world.node("a"));
            file.write(0, b"lost!").await.unwrap();
            let meanwhile = async {
                overwrite(site, 1, b"new").await;
                sleep(seconds(20)).await;
            };
            if is_suspended {
                machine.suspend(meanwhile).await;
            } else {
                machine.pause();
                meanwhile.await;
                machine.resume();
            }
            assert!(file.read(1, 3).await.is_err());
            overwrite(site, 1, b"new").await;
            assert_eq!(file.read(1, 3).await.unwrap(), "new");
            assert!(file.read(0, 4).await.is_err() && file.read_into(1, &mut [0; 4]).await.is_err());
            assert!(file.check_end(5).await.is_err() && file.sync().await.is_err());
        });
    }
}

/// The node's clocks do not show that its lease has lapsed, so it buffers a write above the other node's.
#[test]
fn what_another_node_wrote_during_a_freeze_is_not_read_in_place_of_a_later_write_that_was_lost() {
    scenario(async |site| {
        let ((client, file), machine) = (writer(site).await, site.world.node("a"));
        let meanwhile = async {
            overwrite(site, 0, b"older").await;
            sleep(seconds(1)).await;
        };
        machine.freeze(meanwhile).await;
        assert!(file.try_buffer(Some(0), b"newer").unwrap());
        assert!(file.sync().await.is_err());
        sleep(seconds(60)).await;
        assert!(reopen(&client).await.read(0, 5).await.is_err());
    });
}

/// Another node writes in a new epoch, just before the write that is lost. To a leader whose clock is slower than the
/// client's, as when it has been frozen, that epoch seems to have begun after the lost write.
#[test]
fn an_earlier_write_is_not_read_in_place_of_a_lost_one_though_the_clocks_run_at_different_rates() {
    for (machine, percent, trusts_clocks) in
        [("a", 110, false), ("a", 110, true), ("m0", 90, false), ("m0", 10, false)]
    {
        scenario(async |site| {
            site.world.node(machine).set_clock_rate(percent);
            let (client, file) = writer_with(site, trusts_clocks).await;
            let group = file.layout().first_group();
            drop(file);
            sleep(seconds(10)).await;
            let at = client.servers().group(group).unwrap().at();
            let request = NewEpoch { at, silent: Seats::default(), blocking: false };
            assert!(client.meta().call(request).await.unwrap().unwrap().epoch > at.epoch);
            let other = site.client("c").await;
            let theirs = reopen(&other).await;
            theirs.write(5, b"old!").await.unwrap();
            theirs.sync().await.unwrap();
            drop(theirs);
            other.shutdown().await;
            let file = reopen(&client).await;
            assert_eq!(file.buffering(), Buffering::Exclusive);
            lose_a_write(site, &file).await;
            let read = reopen(&client).await.read(5, 4).await;
            assert!(read.is_err(), "{read:?}, with the clock of {machine} at {percent}%");

            overwrite(site, 5, b"new!").await;
            assert_eq!(reopen(&client).await.read(5, 4).await.unwrap(), "new!");
        });
    }
}

/// The write is accepted after the lapse, so it is later than the other node's.
#[test]
fn what_was_written_during_a_freeze_is_not_read_in_place_of_a_lost_write_though_the_nodes_clock_is_fast() {
    scenario(async |site| {
        let machine = site.world.node("a");
        machine.set_clock_rate(110);
        let (client, file) = writer(site).await;
        machine.freeze(overwrite(site, 5, b"old!")).await;
        lose_a_write(site, &file).await;
        let read = reopen(&client).await.read(5, 4).await;
        assert!(read.is_err(), "{read:?}");
    });
}

/// The leader is frozen too, again and again, but never for long enough to lose the lead.
#[test]
fn the_bytes_beneath_a_lost_write_are_not_read_though_the_node_and_then_the_leader_were_frozen() {
    scenario(async |site| {
        let ((client, file), machine, leader) =
            (writer(site).await, site.world.node("a"), site.world.node("m0"));
        machine.freeze(overwrite(site, 5, b"old!")).await;
        assert!(file.try_buffer(Some(5), b"lost").unwrap());
        machine.pause();
        for _ in 0..200 {
            leader.freeze(sleep(seconds(1) / 10)).await;
            sleep(seconds(1) / 10).await;
        }
        machine.resume();
        assert!(file.sync().await.is_err());
        let read = reopen(&client).await.read(5, 4).await;
        assert!(read.is_err(), "{read:?}");
    });
}

/// Has another client write a byte at a time, which a compaction will gather.
async fn overwrite_wastefully(site: &Site, range: std::ops::Range<u64>) {
    let other = reopen(&site.client("b").await).await;
    for offset in range {
        other.write(offset, b"x").await.unwrap();
    }
    // It may have come already, and left too little for another.
    while site.world.count_rare(Cue::Compaction) == 0 {
        sleep(seconds(1)).await;
    }
    sleep(seconds(30)).await;
}

#[test]
fn a_compaction_does_not_pass_off_what_lay_beneath_a_lost_write_as_later() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        file.write(0, b"saved once").await.unwrap();
        file.sync().await.unwrap();
        lose_a_write(site, &file).await;
        overwrite_wastefully(site, 9..1000).await;
        assert!(reopen(&client).await.read(5, 4).await.is_err());
    });
}

#[test]
#[should_panic(expected = "A11: bytes that another node has saved since the loss cannot be read")]
fn known_bug_a11_an_overwrite_of_lost_bytes_cannot_be_read_once_it_is_compacted() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        lose_a_write(site, &file).await;
        overwrite_wastefully(site, 0..1000).await;
        let read = reopen(&client).await.read(5, 4).await;
        read.expect("A11: bytes that another node has saved since the loss cannot be read");
    });
}

/// It may be the kernel's own truncate, which must not make the mount forget the loss.
#[test]
#[should_panic(expected = "A11: an unseen caller cannot empty a file that has lost all its bytes")]
fn known_bug_a11_an_unseen_callers_truncate_to_the_same_size_ends_no_loss() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        client.truncate(file.id(), 0).await.unwrap();
        lose_a_write(site, &file).await;
        let (file, user) = (reopen(&client).await, client.credentials().clone());
        let movers = client.outlast_changes(file.id()).await.unwrap();
        let changes = client::namespace::Changes { size: Some(0), ..Default::default() };
        let emptied = file.set_attributes_at_same_size(user, changes, movers).await;
        emptied.expect("A11: an unseen caller cannot empty a file that has lost all its bytes");
    });
}

#[test]
fn a_truncate_from_before_the_loss_is_not_taken_for_a_second_attempt() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        let other = site.client("b").await;
        other.truncate(file.id(), 0).await.unwrap();
        while file.buffering() != Buffering::Exclusive {
            sleep(seconds(1)).await;
        }
        lose_a_write(site, &file).await;
        assert!(file.sync().await.is_err());
        assert!(!is_sound(&client).await);
    });
}

#[test]
fn a_directory_is_not_moved_while_an_open_file_in_it_has_writes_that_will_be_lost() {
    scenario(async |site| {
        await_leader(&site.cluster(5).await, "m0").await;
        let options = Options { buffered: true, deadline: seconds(5), ..Options::default() };
        let client = site.client_with("a", options).await;
        client.mkdir(ROOT, b"new", Permissions::default()).await.unwrap();
        let file = client.create_path("new/file", OpenOptions::default()).await.unwrap();
        for server in ["s0", "s1", "s2", "s3", "s4"] {
            site.world.cut(&site.world.node("a"), &site.world.node(server));
        }
        file.write(0, b"lost").await.unwrap();
        let moved = client.rename(ROOT, b"new", ROOT, b"good", RenameMode::Replace).await;
        assert!(matches!(moved, Err(client::Error::Lost(_))), "{moved:?}");
    });
}

/// S20. The stuck file may be another user's.
#[test]
fn a_directorys_rename_waits_for_stuck_writes_only_if_they_are_below_it() {
    scenario(async |site| {
        let (client, file) = writer(site).await;
        client.mkdir(ROOT, b"other", Permissions::default()).await.unwrap();
        let (machine, servers) = (site.world.node("a"), ["s0", "s1", "s2", "s3", "s4"]);
        servers.iter().for_each(|server| site.world.cut(&machine, &site.world.node(server)));
        file.write(5, b"stuck").await.unwrap();
        drop(file);
        let rename = |from, to| client.rename(ROOT, from, ROOT, to, RenameMode::Replace);
        timeout(seconds(1), rename(b"other", b"another")).await.expect("it has no such file").unwrap();
        let mut publish = Box::pin(rename(b"top", b"published"));
        assert!(timeout(seconds(5), &mut publish).await.is_err());
        servers.iter().for_each(|server| site.world.mend(&machine, &site.world.node(server)));
        publish.await.unwrap();
    });
}
