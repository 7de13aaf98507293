//! A mapping's pages are written back while other nodes change the file.

use std::ops::Range;
use std::sync::Arc;

use client::namespace::{Changes, LEASE_TIME, OpenOptions};
use client::{Client, Handle};
use cue::Cue;
use futures::future::{BoxFuture, join, join_all, join3, pending, select};
use protocol::watch::{DROP_TIME_MAX, Kind::ToldAfterwards};
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, scenario, seconds};

pub const OLD: [u8; 100] = [b'.'; 100];

pub async fn open(client: &Client) -> Handle {
    client.create_path("mapped", OpenOptions::default()).await.unwrap()
}

/// The mapper's client with its file, and another client.
pub async fn start(site: &mut Site) -> (Client, Handle, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    let options = client::Options { deadline: seconds(300), ..client::Options::default() };
    let mapper = site.client_with("mapper", options).await;
    let file = open(&mapper).await;
    file.write(0, &OLD).await.unwrap();
    file.sync().await.unwrap();
    (mapper, file, site.client("other").await)
}

/// The page with a store to every so many bytes.
pub fn stored(stride: usize) -> [u8; 100] {
    std::array::from_fn(|at| if at % stride == 0 { b's' } else { OLD[at] })
}

#[test]
fn a_write_back_never_makes_a_truncated_file_longer() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        for delay in (0..40).map(|step| seconds(1) / 4000 * step * step) {
            file.write(0, &OLD).await.unwrap();
            let cut = other.set_attributes(file.id(), Changes { size: Some(10), ..Changes::default() });
            let write_back = async {
                sleep(delay).await;
                file.write_back(0, &stored(50), Some(&OLD)).await.unwrap();
            };
            join(cut, write_back).await.0.unwrap();
            assert_eq!(file.read(0, 100).await.unwrap(), stored(50)[..10]);
        }
    });
}

/// The mapper reaches the metadata service again before it reaches the storage servers.
#[test]
fn a_merge_that_outlives_its_lease_undoes_no_later_write() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let (mapper, servers) =
            (site.world.node("mapper"), (0..5).map(|nth| site.world.node(&format!("s{nth}"))));
        let meanwhile = async {
            site.world.next_rare(Cue::FragmentsSentToBeStaged).await;
            servers.clone().for_each(|server| site.world.cut(&mapper, &server));
            site.world.cut(&mapper, &site.world.node("m0"));
            sleep(LEASE_TIME * 2).await;
            site.world.mend(&mapper, &site.world.node("m0"));
            sleep(LEASE_TIME).await;
            let writer = open(&other).await;
            writer.write(1, b"w").await.unwrap();
            writer.sync().await.unwrap();
            servers.clone().for_each(|server| site.world.mend(&mapper, &server));
        };
        let mut page = stored(2);
        join(meanwhile, client::without_offers(file.write_back(0, &page, Some(&OLD)))).await.1.unwrap();
        page[1] = b'w';
        assert_eq!(file.read(0, 100).await.unwrap(), page[..]);
    });
}

/// How many records it takes to write a page of small numbers back at this offset, while another node may write.
async fn records_beside_a_writer(site: &mut Site, offset: u64) -> u64 {
    let (_mapper, file, other) = start(site).await;
    let writer = open(&other).await;
    writer.write(0, &[b'.'; 4096]).await.unwrap();
    writer.write(8191, &[0]).await.unwrap();
    let twin = file.read(offset, 4096).await.unwrap();
    let page = Vec::from_iter((0..4096).map(|at| if at % 8 == 7 { 1 } else { twin[at] }));
    let staged = || site.world.count_rare(Cue::FragmentsSentToBeStaged);
    let before = staged();
    file.write_back(offset, &page, Some(&twin)).await.unwrap();
    let records = staged() - before;
    assert_eq!(writer.read(offset, 4096).await.unwrap(), page);
    records
}

#[test]
fn stores_to_a_hole_take_few_records_beside_another_writer() {
    scenario(async |site| assert!((1..10).contains(&records_beside_a_writer(site, 4096).await)));
}

/// US1.
#[test]
fn so_do_stores_over_data() {
    scenario(async |site| assert!(records_beside_a_writer(site, 0).await < 10));
}

#[test]
#[should_panic(expected = "US1: each run of changed bytes took a record")]
fn known_bug_us1_so_they_do_with_a_server_down() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let writer = open(&other).await;
        writer.write(0, &[0xff; 4096]).await.unwrap();
        for server in (0..5).map(|nth| format!("s{nth}")) {
            site.power_off(&server);
            let before = site.world.count_rare(Cue::FragmentsSentToBeStaged);
            scatter(&file, 0, 0xff, 0).await;
            let records = site.world.count_rare(Cue::FragmentsSentToBeStaged) - before;
            assert!(records < 10, "US1: each run of changed bytes took a record");
            site.start(&server).await;
        }
    });
}

/// Makes 256 stores to a page, at every sixteenth byte from `first`.
async fn scatter(file: &Handle, first: usize, old: u8, new: u8) {
    let page = Vec::from_iter((0..4096).map(|at| if at % 16 == first { new } else { old }));
    file.write_back(0, &page, Some(&[old; 4096])).await.unwrap();
}

/// Another node's write stops between its rounds, at any time around a merge, or after the merge has stopped between its own.
#[test]
fn stores_over_data_hide_no_write_between_them() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let writer = open(&other).await;
        let hold = async |name: &str, time| {
            let links = (0..5).map(|nth| (site.world.node(name), site.world.node(&format!("s{nth}"))));
            links.clone().for_each(|(node, server)| site.world.cut(&node, &server));
            sleep(time).await;
            links.for_each(|(node, server)| site.world.mend(&node, &server));
        };
        for round in 0..120_u8 {
            file.write(0, &[0xff; 4096]).await.unwrap();
            sleep(seconds(1)).await;
            let step = seconds(1) / 10_000 * u32::from(round / 3);
            let delays = [[3, 0], [0, 3], [0, 30]].map(|pair| pair.map(|steps| step * steps));
            let [of_merge, of_write] = delays[usize::from(round % 3)];
            let merge = async {
                sleep(of_merge).await;
                scatter(&file, 0, 0xff, round).await;
            };
            let write = async {
                sleep(of_write).await;
                writer.write(2001, &[round]).await.unwrap();
            };
            let outage = async {
                sleep(step).await;
                hold(if round % 3 == 0 { "other" } else { "mapper" }, seconds(1) / 2).await;
            };
            join3(merge, write, outage).await;
            let expected = (0..4096).map(|at| if at % 16 == 0 || at == 2001 { round } else { 0xff });
            assert!(writer.read(0, 4096).await.unwrap() == Vec::from_iter(expected), "round {round}");
        }
    });
}

/// Halfway, a server stops for a while.
#[test]
fn three_nodes_keep_storing_to_their_own_bytes_of_one_page() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let third = site.client("third").await;
        file.write(0, &[0xff; 4096]).await.unwrap();
        let files = [file, open(&other).await, open(&third).await];
        for round in 0..12 {
            match round {
                6 => site.power_off("s1"),
                8 => site.start("s1").await,
                _ => {}
            }
            join_all(files.iter().enumerate().map(|(first, file)| scatter(file, first, 0xff, round))).await;
            let expected = (0..4096).map(|at| if at % 16 < 3 { round } else { 0xff });
            assert!(files[0].read(0, 4096).await.unwrap() == Vec::from_iter(expected), "round {round}");
            if round == 5 {
                assert!(site.world.count_rare(Cue::FragmentsSentToBeStaged) < 256);
            }
        }
    });
}

/// The second node's write-back begins at any time around the first's. In every other round, a truncate comes between them.
#[test]
fn the_zeros_between_stores_to_a_hole_hide_no_other_nodes_stores() {
    scenario(async |site| {
        let (mapper, file, other) = start(site).await;
        let rival = open(&other).await;
        let resize =
            |size| mapper.set_attributes(file.id(), Changes { size: Some(size), ..Changes::default() });
        let every_other = |first| std::array::from_fn::<u8, 100, _>(|at| u8::from(at % 2 == first));
        let servers = || (0..5).map(|nth| site.world.node(&format!("s{nth}")));
        for round in 1..40 {
            let (offset, ours, theirs) = (round * 4096, every_other(0), every_other(1));
            resize(offset + 200).await.unwrap();
            let first = async {
                if round % 2 == 0 {
                    site.world.next_rare(Cue::FragmentsSentToBeStaged).await;
                    servers().for_each(|server| site.world.cut(&site.world.node("other"), &server));
                    resize(offset + 150).await.unwrap();
                } else {
                    sleep(seconds(round * round) / 100_000).await;
                }
                file.write_back(offset, &ours, Some(&[0; 100])).await.unwrap();
                servers().for_each(|server| site.world.mend(&site.world.node("other"), &server));
            };
            join(first, rival.write_back(offset, &theirs, Some(&[0; 100]))).await.1.unwrap();
            assert_eq!(file.read(offset, 100).await.unwrap(), [1; 100][..], "round {round}");
        }
    });
}

#[test]
fn nor_do_they_hide_an_append_that_is_held_up_while_the_file_is_lengthened() {
    scenario(async |site| {
        let (mapper, file, other) = start(site).await;
        let (appender, node) = (open(&other).await, site.world.node("other"));
        let servers = || (0..5).map(|nth| site.world.node(&format!("s{nth}")));
        let meanwhile = async {
            site.world.next_rare(Cue::FragmentsSentToBeStaged).await;
            servers().for_each(|server| site.world.cut(&node, &server));
            mapper
                .set_attributes(file.id(), Changes { size: Some(500), ..Changes::default() })
                .await
                .unwrap();
            file.write_back(100, &b"s\0".repeat(50), Some(&[0; 100])).await.unwrap();
            servers().for_each(|server| site.world.mend(&node, &server));
        };
        let place = join(meanwhile, appender.append_through(b"sa")).await.1.unwrap();
        assert_eq!(file.read(place, 2).await.unwrap(), b"sa"[..]);
    });
}

#[test]
fn other_nodes_writes_are_dated_rightly_whatever_their_clocks_say() {
    scenario(async |site| {
        let (_mapper, file, _) = start(site).await;
        site.world.node("ahead").set_clock_error(120_000);
        site.world.node("behind").set_clock_error(-120_000);
        let (ahead, behind) = (site.client("ahead").await, site.client("behind").await);
        open(&ahead).await.write(0, b"early").await.unwrap();
        sleep(seconds(3)).await;
        let moment = file.moment();
        sleep(seconds(3)).await;
        open(&behind).await.write(50, b"late").await.unwrap();
        let changes = file.changes_in(0..100).await.unwrap();
        assert_eq!(Vec::from_iter(changes.written_by_others_since(moment).flatten()), [50, 51, 52, 53]);
    });
}

/// FB5.
#[test]
fn other_nodes_writes_are_still_seen_once_they_have_been_compacted() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let (before, writer) = (file.moment(), open(&other).await);
        for offset in (0..409_600).step_by(100) {
            writer.write(offset, &[0; 100]).await.unwrap();
        }
        sleep(seconds(60)).await;
        let after = file.moment();
        let changes = file.changes_in(0..4).await.unwrap();
        assert_eq!([before, after].map(|it| changes.written_by_others_since(it).flatten().count()), [4, 0]);
    });
}

/// FB3.
#[test]
fn a_node_that_has_written_nothing_dates_others_writes_rightly_whatever_its_clock_says() {
    scenario(async |site| {
        let (_writer, file, _) = start(site).await;
        for (name, error) in [("ahead", 120_000), ("behind", -120_000)] {
            site.world.node(name).set_clock_error(error);
            let mapper = site.client(name).await;
            let mapped = open(&mapper).await;
            file.write(0, &OLD).await.unwrap();
            sleep(seconds(3)).await;
            let moment = mapped.moment();
            sleep(seconds(3)).await;
            file.write(50, b"late").await.unwrap();
            let changes = mapped.changes_in(0..100).await.unwrap();
            assert_eq!(Vec::from_iter(changes.written_by_others_since(moment).flatten()), [50, 51, 52, 53]);
        }
    });
}

/// FB1.
#[test]
fn write_backs_in_a_loop_keep_no_writer_out() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let write_backs = async {
            loop {
                file.write_back(0, &stored(2), Some(&OLD)).await.unwrap();
            }
        };
        let opens = async {
            sleep(seconds(1) / 2).await;
            other.despite_late_closes(|| other.open(file.id())).await.unwrap();
        };
        select(Box::pin(write_backs), Box::pin(opens)).await;
    });
}

/// A mount whose page has scattered stores.
struct Dirty(Handle);

impl client::Cache for Dirty {
    fn evict(self: Arc<Self>, _: Range<u64>, _: client::Cause) -> BoxFuture<'static, ()> {
        Box::pin(async move { scatter(&self.0, 0, 0xff, 0).await })
    }
}

/// FB4.
#[test]
fn a_write_between_another_nodes_unsynced_stores_waits_for_no_settler() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let writer = open(&other).await;
        writer.write(0, &[0xff; 4096]).await.unwrap();
        let (watcher, cache) = (client::Watcher::default(), Arc::new(Dirty(file.clone())));
        let watch = Arc::new(watcher.watch(file.id(), ToldAfterwards, cache));
        watch.follow_end(file.file(), |_, _| async { client::Result::Ok(()) }).await.unwrap();
        timeout(seconds(2), writer.write(7, b"w")).await.unwrap().unwrap();
        assert_eq!(writer.read(0, 8).await.unwrap(), b"\0\xff\xff\xff\xff\xff\xffw"[..]);
    });
}

/// A mount whose evictions wait for its own write-backs.
pub struct Stuck;

impl client::Cache for Stuck {
    fn evict(self: Arc<Self>, _: Range<u64>, _: client::Cause) -> BoxFuture<'static, ()> {
        Box::pin(pending())
    }
}

/// PG10.
#[test]
fn a_write_back_that_widens_a_file_waits_for_no_watcher_and_a_later_write_does() {
    scenario(async |site| {
        let (mapper, file, other) = start(site).await;
        mapper
            .set_attributes(file.id(), Changes { size: Some(1 << 30), ..Changes::default() })
            .await
            .unwrap();
        let (watcher, watched) = (client::Watcher::default(), open(&other).await);
        let watch = Arc::new(watcher.watch(file.id(), ToldAfterwards, Arc::new(Stuck)));
        watch.follow_end(watched.file(), |_, _| async { client::Result::Ok(()) }).await.unwrap();
        timeout(DROP_TIME_MAX / 4, file.write_back(1 << 29, b"s", Some(&[0]))).await.unwrap().unwrap();
        assert!(timeout(DROP_TIME_MAX / 4, file.write(1 << 29, b"w")).await.is_err());
    });
}
