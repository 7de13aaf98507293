//! Beside writers that never rest, every read ends, no write fails, and a small file takes little of the disks.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use client::namespace::{Changes, OpenOptions};
use client::{Client, Error, Handle};
use futures::future::{Either, join_all, select};
use simhost::{Latency, Node};
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const MIB: u64 = 1 << 20;

async fn open(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.expect("the file opens")
}

/// One server for each seat, so that none can be replaced.
async fn cluster(site: &mut Site, code: &str) -> Vec<Node> {
    let code: layout::Code = code.parse().unwrap();
    let names = Vec::from_iter((0..code.n()).map(|nth| format!("s{nth}")));
    site.start(&format!("m0 {}", names.join(" "))).await;
    site.link("m0").format(code.n() as u32, Some(code), |_| {}).await.unwrap();
    names.iter().map(|name| site.world.node(name)).collect()
}

/// Runs `work` while `load`, which must not end, goes on.
async fn beside<T>(load: impl Future, work: impl Future<Output = T>) -> T {
    match select(pin!(load), pin!(work)).await {
        Either::Left(_) => panic!("the load has ended"),
        Either::Right((outcome, _)) => outcome,
    }
}

/// The most that the servers' disks grow by, in all, during `work`.
async fn peak_growth(servers: &[Node], work: impl Future) -> u64 {
    let used = || servers.iter().map(Node::used).sum::<u64>();
    let (before, peak) = (used(), Cell::new(0));
    let measure = async {
        loop {
            peak.set(peak.get().max(used()));
            sleep(Duration::from_millis(20)).await;
        }
    };
    beside(measure, work).await;
    peak.get() - before
}

/// Each write adds an entry, and rewrites a footer behind it. So no record is ever covered.
#[derive(Clone, Copy)]
struct Log {
    start: u64,
    entries: usize,
    footer: usize,
}

impl Log {
    const ENTRY: usize = 10;

    async fn write(self, file: &Handle) -> client::Result<()> {
        for nth in 0..self.entries {
            let offset = self.start + (nth * Self::ENTRY) as u64;
            file.write_all(offset, &vec![nth as u8; Self::ENTRY + self.footer]).await?;
        }
        Ok(())
    }

    async fn write_and_check(self, file: &Handle) {
        self.write(file).await.unwrap();
        let entries = Vec::from_iter((0..self.entries).flat_map(|nth| [nth as u8; Self::ENTRY]));
        assert!(file.read(self.start, entries.len()).await.unwrap() == entries);
    }
}

/// Four ranks write 32 MB in all, to one file or to one each, and leave under 100 kB.
fn small_logs_stay_small(code: &str, files: u64, is_truncated: bool) {
    scenario(async |site| {
        let servers = cluster(site, code).await;
        servers.iter().for_each(|server| server.set_capacity(16 * MIB));
        let (client, other) = (site.client("a").await, open(&site.client("b").await, "0").await);
        let rank = async |rank: u64| {
            let file = open(&client, &(rank % files).to_string()).await;
            Log { start: rank * 24_000, entries: 400, footer: 20_000 }.write_and_check(&file).await
        };
        let lengthen = async {
            for size in 100_000.. {
                sleep(Duration::from_millis(30)).await;
                if is_truncated {
                    other.set_attributes(Changes { size: Some(size), ..Changes::default() }).await.unwrap();
                }
            }
        };
        let peak = peak_growth(&servers, beside(lengthen, join_all((0..4).map(rank)))).await;
        println!("{peak} bytes after {:?}", site.world.elapsed());
        assert!(peak < 24 * MIB);
    });
}

#[test]
fn a_log_with_a_footer_is_compacted_while_it_is_written() {
    ["2+2", "4+2", "3+1"].into_iter().for_each(|code| small_logs_stay_small(code, 1, false));
}

#[test]
fn several_logs_with_footers_are_compacted_while_they_are_written() {
    small_logs_stay_small("2+2", 4, false);
}

#[test]
fn a_log_with_a_footer_is_compacted_while_another_node_keeps_truncating_it() {
    small_logs_stay_small("2+2", 1, true);
}

#[test]
fn a_log_with_a_footer_meets_no_limit_while_a_server_is_down() {
    scenario(async |site| {
        site.pile_limit = 64;
        cluster(site, "2+2").await;
        let file = open(&site.client("a").await, "f").await;
        site.power_off("s3");
        // They add up to over 64 MiB, but no byte is in more than 40.
        for nth in 0..80 {
            file.write_all(nth * 25_000, &vec![nth as u8; 1_000_000]).await.unwrap();
        }
        assert_eq!(file.read(24_999, 2).await.unwrap(), [0, 1][..]);
    });
}

#[test]
fn waste_that_cannot_be_compacted_leaves_room_for_others_and_goes_even_from_full_disks() {
    scenario(async |site| {
        let servers = cluster(site, "2+2").await;
        servers.iter().for_each(|server| server.set_capacity(40 * MIB));
        let client = site.client("a").await;
        let (log, other) = (open(&client, "log").await, open(&client, "other").await);
        site.power_off("s3");
        let written = Log { start: 0, entries: 1000, footer: 200_000 }.write(&log).await;
        assert_eq!(written.unwrap_err().errno(), Error::Full.errno());
        other.write_all(0, &vec![1; 4 << 20]).await.unwrap();

        // This leaves less than the reserve.
        servers[..3].iter().for_each(|it| it.set_capacity(it.used() + site.engine.reserve_bytes - 4096));
        site.start("s3").await;
        while servers.iter().any(|server| server.used() > 8 * MIB) {
            sleep(seconds(1)).await;
        }
        assert_eq!(log.read(9, 2).await.unwrap(), [0, 1][..]);
    });
}

#[test]
#[should_panic(expected = "RE5: ")]
fn known_bug_re5_a_chunk_takes_any_number_of_records_while_a_server_is_down() {
    scenario(async |site| {
        site.pile_limit = 8;
        cluster(site, "2+2").await;
        let file = open(&site.client("a").await, "f").await;
        site.power_off("s3");
        let written = Log { start: 0, entries: 600, footer: 0 }.write(&file).await;
        let is_refused = matches!(written, Err(Error::OverLimit(protocol::users::Limit::Overlaps)));
        assert!(!is_refused, "RE5: a write waits for a compaction that cannot run");
        written.unwrap();
    });
}

#[test]
fn a_write_that_waits_in_vain_beside_one_full_server_and_one_that_is_down_names_the_lack_of_room() {
    scenario(async |site| {
        let servers = cluster(site, "2+2").await;
        servers[0].set_capacity(8 * MIB);
        let file = open(&site.client("a").await, "f").await;
        site.power_off("s3");
        for nth in 0.. {
            if let Err(error) = file.write_all(nth * 500_000, &vec![1; 500_000]).await {
                return assert_eq!(error.errno(), Error::Full.errno());
            }
        }
    });
}

/// A node far away reads a table that never changes its bytes, while each rank keeps rewriting its own row.
fn reads_end(code: &str, ranks: usize, row: usize, writers_latency: u64) {
    scenario(async |site| {
        cluster(site, code).await;
        let open_on = async |name: String, usual| {
            let client = site.client(&name).await;
            let file = open(&client, "f").await;
            site.world.node(&name).set_link_latency(Some(Latency { usual, ..Latency::QUICK }));
            (client, file)
        };
        // The writes of one machine arrive in bunches, and a reader finds the gaps between those.
        let writers =
            join_all((0..ranks.min(48)).map(|nth| open_on(format!("near{nth}"), writers_latency))).await;
        let ((_far, seen), table) = (open_on("far".into(), 60).await, vec![7; ranks * row]);
        writers[0].1.write_all(0, &table).await.unwrap();
        let rank = async |rank: usize| {
            let (_, written) = &writers[rank % writers.len()];
            loop {
                written.write_all((rank * row) as u64, &table[1..row]).await.unwrap();
            }
        };
        let read = async {
            sleep(seconds(1) / 2).await;
            for nth in 0..10 {
                // While all answer, an overwrite is seldom undecided.
                if nth == 5 {
                    site.world.node("s3").power_off();
                    sleep(seconds(3)).await;
                }
                let read = tokio::time::timeout(seconds(3), seen.read(0, table.len())).await;
                assert!(read.expect("the read starves").unwrap() == table);
            }
        };
        beside(join_all((0..ranks).map(rank)), read).await;
    });
}

#[test]
fn a_far_reader_is_not_starved_by_an_overwriter() {
    reads_end("4+2", 1, 20_000, 2);
}

#[test]
fn a_reader_is_not_starved_by_many_writers_of_separate_bytes() {
    reads_end("4+2", 192, 64, 200);
}
