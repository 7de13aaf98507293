//! What other nodes may do with a file whose buffered writes may have been lost.

use client::namespace::{Access, Changes, LEASE_TIME, OpenOptions, ROOT, Refusal, RenameMode, SetTime};
use client::{Client, Error, Handle, Options, Sought};
use tokio::time::{Instant, sleep};

use crate::site::{Site, await_leader, scenario, scenario_without_relays, seconds};

/// A buffering client, its descriptor on `new`, which is synced, and a client on another machine.
async fn begin(site: &mut Site) -> (Client, Handle, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    let options = Options { buffered: true, deadline: seconds(10), ..Options::default() };
    let (writer, other) = (site.client_with("a", options).await, site.client("b").await);
    let file = writer.create_path("new", OpenOptions::default()).await.unwrap();
    file.write(0, b"saved").await.unwrap();
    file.sync().await.unwrap();
    (writer, file, other)
}

/// Cuts the writer off from these daemons for two leases, and runs `first` as that begins.
async fn cut_off(site: &Site, daemons: &str, first: impl Future, last: impl Future) {
    let (machine, daemons) = (site.world.node("a"), daemons.split(' ').map(|name| site.world.node(name)));
    daemons.clone().for_each(|daemon| site.world.cut(&machine, &daemon));
    first.await;
    sleep(LEASE_TIME * 2).await;
    last.await;
    daemons.for_each(|daemon| site.world.mend(&machine, &daemon));
    sleep(LEASE_TIME * 2).await;
}

const SERVERS: &str = "s0 s1 s2 s3 s4";
const ALL: &str = "m0 s0 s1 s2 s3 s4";

async fn write(file: &Handle) {
    file.write(5, b"lost").await.unwrap();
}

/// Whether `sync new` succeeds, and whether `mv new checkpoint` does. The file gets its name back.
async fn can_sync_and_publish(client: &Client) -> [bool; 2] {
    let rename = |from, to| client.rename(ROOT, from, ROOT, to, RenameMode::Replace);
    client.create_path("checkpoint", OpenOptions::default()).await.unwrap();
    let reader = client.open_for(client.resolve("new").await.unwrap(), Access::READ).await.unwrap();
    let outcomes = [reader.sync().await.is_ok(), rename(b"new", b"checkpoint").await.is_ok()];
    if outcomes[1] {
        rename(b"checkpoint", b"new").await.unwrap();
    }
    outcomes
}

#[test]
fn no_node_syncs_or_publishes_a_file_whose_buffer_was_lost_until_it_is_written_again() {
    for (daemons, mender) in [(ALL, "other"), (ALL, "truncate"), (ALL, "writer"), (SERVERS, "writer")] {
        scenario(async |site| {
            let (writer, file, other) = begin(site).await;
            let while_away = async {
                if daemons == ALL {
                    assert_eq!(can_sync_and_publish(&other).await, [false; 2]);
                }
            };
            cut_off(site, daemons, write(&file), while_away).await;
            assert_eq!(can_sync_and_publish(&other).await, [false; 2], "{daemons}");
            match mender {
                "other" => write(&other.open(file.id()).await.unwrap()).await,
                "truncate" => other.truncate(file.id(), 0).await.unwrap(),
                _ => {
                    file.sync().await.unwrap_err();
                    let again = writer.open(file.id()).await.unwrap();
                    write(&again).await;
                    again.sync().await.unwrap();
                }
            }
            assert_eq!(can_sync_and_publish(&other).await, [true; 2], "{daemons} {mender}");
        });
    }
}

#[test]
fn a_loss_outlives_its_writer_and_the_file_can_still_be_read_and_moved_aside() {
    for closes_first in [true, false] {
        scenario(async |site| {
            let (writer, file, other) = begin(site).await;
            cut_off(site, SERVERS, write(&file), async {}).await;
            let id = file.id();
            let _kept = Some(file).filter(|_| !closes_first);
            sleep(seconds(2)).await;
            writer.shutdown().await;
            assert_eq!(can_sync_and_publish(&other).await, [false; 2]);
            assert_eq!(other.open_for(id, Access::READ).await.unwrap().read(0, 5).await.unwrap(), "saved");
            other.rename(ROOT, b"new", ROOT, b"aside", RenameMode::Replace).await.unwrap();
        });
    }
}

#[test]
fn a_node_that_returns_with_nothing_lost_leaves_no_doubt() {
    scenario(async |site| {
        let (_writer, _file, other) = begin(site).await;
        cut_off(site, ALL, async {}, async {}).await;
        assert_eq!(can_sync_and_publish(&other).await, [true; 2]);
    });
}

#[test]
fn a_publisher_that_opens_the_file_for_writing_is_refused_until_it_writes_or_sets_the_time() {
    for (daemons, accepts) in [(ALL, true), (ALL, false), (SERVERS, true), (SERVERS, false)] {
        scenario(async |site| {
            let (writer, file, other) = begin(site).await;
            let publish = async {
                let writable = other.open(file.id()).await.unwrap();
                writable.sync().await.unwrap();
                assert_eq!(can_sync_and_publish(&other).await, [false; 2]);
                if accepts {
                    let touch = Changes { mtime: Some(SetTime::Now), ..Changes::default() };
                    other.set_attributes(file.id(), touch).await.unwrap();
                } else {
                    write(&writable).await;
                }
                other.rename(ROOT, b"new", ROOT, b"checkpoint", RenameMode::Replace).await.unwrap();
            };
            if daemons == ALL {
                cut_off(site, daemons, write(&file), publish).await;
            } else {
                cut_off(site, daemons, write(&file), async {}).await;
                writer.shutdown().await;
                publish.await;
            }
        });
    }
}

#[test]
fn a_file_that_was_synced_through_a_writable_descriptor_gets_no_free_name_either() {
    scenario(async |site| {
        let (_writer, file, other) = begin(site).await;
        let script = site.client("c").await;
        let publish = async {
            let writable = other.open(file.id()).await.unwrap();
            other.rename(ROOT, b"new", ROOT, b"aside", RenameMode::Replace).await.unwrap();
            writable.sync().await.unwrap();
            for client in [&script, &other] {
                let renamed = client.rename(ROOT, b"aside", ROOT, b"free", RenameMode::Replace).await;
                for outcome in [renamed, client.link(file.id(), ROOT, b"free").await.map(drop)] {
                    assert!(matches!(outcome, Err(Error::Refused(Refusal::MayLackWrites))), "{outcome:?}");
                }
            }
            write(&writable).await;
            other.link(file.id(), ROOT, b"link").await.unwrap();
            other.rename(ROOT, b"aside", ROOT, b"free", RenameMode::Replace).await.unwrap();
        };
        cut_off(site, ALL, write(&file), publish).await;
    });
}

#[test]
fn a_reader_gets_the_stored_bytes_of_a_doubted_file_but_not_its_holes() {
    const BLOCK: u64 = 4096;
    scenario(async |site| {
        let (_writer, file, other) = begin(site).await;
        file.write(2 * BLOCK + 100, b"end").await.unwrap();
        file.sync().await.unwrap();
        let lose = async { file.write(BLOCK, &[7; BLOCK as usize]).await.unwrap() };
        let read = async {
            let reader = other.open_for(file.id(), Access::READ).await.unwrap();
            assert!(reader.read(0, BLOCK as usize).await.unwrap().starts_with(b"saved\0"));
            assert_eq!(reader.read(2 * BLOCK, 9).await.unwrap(), [0; 9][..]);
            assert!(reader.read(2 * BLOCK, 1 << 20).await.unwrap().ends_with(b"end"));
            for (offset, len) in [(0, 1 << 20), (BLOCK - 1, 2), (BLOCK + 9, 1), (2 * BLOCK - 1, 2)] {
                let outcome = reader.read(offset, len).await;
                assert!(
                    matches!(outcome, Err(Error::Refused(Refusal::MayLackWrites))),
                    "{offset}: {outcome:?}"
                );
            }
            let (size, hole) = reader.seek(Sought::Hole, 0).await.unwrap();
            assert_eq!(hole, size, "a sparse copy would skip the lost write");
            let writable = other.open(file.id()).await.unwrap();
            assert_eq!(writable.read(BLOCK, 9).await.unwrap(), [0; 9][..]);
            let touch = Changes { mtime: Some(SetTime::Now), ..Changes::default() };
            other.set_attributes(file.id(), touch).await.unwrap();
            assert_eq!(reader.read(BLOCK, 9).await.unwrap(), [0; 9][..]);
        };
        cut_off(site, ALL, lose, read).await;
    });
}

/// RN6.
#[test]
fn only_one_sync_of_a_rewritten_file_waits_for_a_silent_service_which_hears_of_it_later() {
    scenario_without_relays(async |site| {
        let (_writer, file, other) = begin(site).await;
        let script = site.client("c").await;
        let rewrite = async {
            let writable = other.open(file.id()).await.unwrap();
            let [machine, leader] = ["b", "m0"].map(|name| site.world.node(name));
            site.world.cut(&machine, &leader);
            write(&writable).await;
            writable.sync().await.unwrap();
            let began = Instant::now();
            write(&writable).await;
            writable.sync().await.unwrap();
            assert!(began.elapsed() < seconds(1), "{:?}", began.elapsed());
            site.world.mend(&machine, &leader);
            sleep(LEASE_TIME * 2).await;
            assert_eq!(can_sync_and_publish(&script).await, [true; 2]);
        };
        cut_off(site, ALL, write(&file), rewrite).await;
    });
}

#[test]
fn a_restarted_job_that_opens_before_the_lapse_may_publish_what_it_writes_from_any_node() {
    scenario(async |site| {
        await_leader(&site.cluster(5).await, "m0").await;
        let options = Options { buffered: true, ..Options::default() };
        let (old, new) = (site.client_with("a", options.clone()).await, site.client_with("b", options).await);
        let script = site.client("c").await;
        let creating = OpenOptions { access: Access::WRITE, ..OpenOptions::default() };
        let file = old.create_path("new", creating).await.unwrap();
        let restart = async {
            write(&file).await;
            sleep(seconds(6)).await;
            let again = new.open_for(file.id(), Access::WRITE).await.unwrap();
            sleep(LEASE_TIME).await;
            write(&again).await;
            sleep(seconds(1)).await;
            assert_eq!(can_sync_and_publish(&script).await, [true; 2]);
        };
        cut_off(site, ALL, restart, async {}).await;
    });
}

#[test]
#[should_panic(expected = "EX4: a file that lacks writes was published")]
fn known_bug_ex4_a_publisher_that_writes_only_a_header_is_refused_too() {
    scenario(async |site| {
        let (_writer, file, other) = begin(site).await;
        let publish = async {
            let writable = other.open(file.id()).await.unwrap();
            writable.write(0, b"done").await.unwrap();
            writable.sync().await.unwrap();
            assert!(
                can_sync_and_publish(&other).await != [true; 2],
                "EX4: a file that lacks writes was published"
            );
        };
        cut_off(site, ALL, write(&file), publish).await;
    });
}
