//! Sequential writes that return from memory, under claims. `faults` has what happens when a holder or a server fails, and
//! `flow` where the bytes go when servers differ in speed.

mod appends;
mod faults;
mod flow;
mod freezes;
mod full_disks;
mod quotas;
mod random;
mod reruns;
mod rewrites;
mod room;
mod shorts;
mod times;

use std::ops::Range;
use std::time::Duration;

use client::namespace::{Access, OpenOptions, ROOT, RenameMode, Striping};
use client::{Client, Handle, Options, Sought};
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::sleep;

use crate::checks::check;
use crate::site::{Site, await_leader, scenario, seconds};

const MIB: u64 = 1 << 20;
const CALL: u64 = 8192;
/// A run becomes a stream after this many bytes.
const WARM_UP: u64 = 64 << 10;

fn write_behind() -> Options {
    Options { write_behind: Some(256 << 20), trusts_clocks: true, ..Options::default() }
}

/// Starts a cluster with this code, and at least one server to spare. With fewer than five, the metadata node would not vote.
async fn start(site: &mut Site, code: &str) {
    let code: layout::Code = code.parse().unwrap();
    site.engine = engine::Options { segment_bytes: 4 << 20, batch_bytes: 2 << 20, ..engine::Options::tiny() };
    site.start("m0").await;
    let servers = code.n().max(4) as u32 + 1;
    for server in 0..servers {
        site.start(&format!("s{server}")).await;
    }
    let link = site.link("m0");
    link.format(servers, Some(code), |_| {}).await.unwrap();
    await_leader(&link, "m0").await;
}

async fn open(client: &Client) -> Handle {
    client.create_path("f", OpenOptions::default()).await.unwrap()
}

/// Runs a test with a holder and another client, at a code that takes no offers and at one that has narrow records.
fn with_two_clients(test: impl AsyncFn(&mut Site, Client, Client)) {
    for code in ["2+2", "8+2"] {
        println!("code {code}");
        scenario(async |site| {
            start(site, code).await;
            let holder = site.client_with("holder", write_behind()).await;
            let other = site.client_with("other", write_behind()).await;
            test(site, holder, other).await;
        });
    }
}

/// Bytes that depend on their offsets and on `tag`, and are never zero.
fn pattern(tag: u8, range: Range<u64>) -> Vec<u8> {
    range.map(|offset| ((offset % 251) as u8 ^ tag) | 1).collect()
}

/// Writes a range in calls of one size. Returns how many of them returned without waiting for anything.
async fn write(file: &Handle, tag: u8, range: Range<u64>, call: u64) -> u64 {
    let mut at_once = 0;
    for offset in range.clone().step_by(call as usize) {
        let mut write = file.write(offset, &pattern(tag, offset..range.end.min(offset + call)));
        match (&mut write).now_or_never() {
            Some(outcome) => at_once += outcome.map(|()| 1).unwrap(),
            None => write.await.unwrap(),
        }
    }
    at_once
}

/// Writes a range of one chunk, all of which but its warm-up is then only in memory.
async fn buffer(file: &Handle, range: Range<u64>) {
    let calls = (range.end - range.start - WARM_UP).div_ceil(CALL);
    assert_eq!(write(file, 0, range, CALL).await, calls - 1, "only the first waits, for its claim");
}

#[track_caller]
fn assert_same(found: &[u8], expected: &[u8]) {
    let first_wrong = found.iter().zip(expected).position(|(found, expected)| found != expected);
    assert_eq!((first_wrong, found.len()), (None, expected.len()));
}

async fn read_all(file: &Handle) -> Vec<u8> {
    file.read(0, file.measure().await.unwrap().size as usize + 1).await.unwrap().into()
}

#[test]
fn a_stream_of_small_calls_is_stored_in_a_few_large_records_and_leaves_nothing_past_its_end() {
    with_two_clients(async |site, holder, other| {
        let (file, end) = (open(&holder).await, 9 * MIB + 4099);
        write(&file, 0, 0..end, CALL).await;
        file.sync().await.unwrap();
        site.world.node("holder").kill();
        let reader = other.open_for(file.id(), Access::READ).await.unwrap();
        assert_same(&read_all(&reader).await, &pattern(0, 0..end));
        assert_eq!(reader.file().allocated_in(0..64 * MIB).await.unwrap(), end);
        let report = check(site).await;
        assert_eq!((report.problems, report.records), (vec![], WARM_UP / CALL + 3));
    });
}

#[test]
fn a_fast_stream_at_a_wide_code_grows_its_records() {
    scenario(async |site| {
        start(site, "16+4").await;
        let file = open(&site.client_with("holder", write_behind()).await).await;
        let slab = 4 << 30..(4 << 30) + 96 * MIB;
        write(&file, 0, slab.clone(), MIB).await;
        file.sync().await.unwrap();
        let report = check(site).await;
        assert_eq!(report.problems, []);
        assert!(report.records < 20, "{} records", report.records);
        let last = slab.end - 16 * MIB..slab.end;
        assert_same(&file.read(last.start, 16 * MIB as usize).await.unwrap(), &pattern(0, last));
    });
}

#[test]
fn one_ranks_syncs_do_not_end_another_ranks_busy_stream_on_the_same_node() {
    with_two_clients(async |site, holder, other| {
        let (busy, syncing, pause) = (open(&holder).await, open(&holder).await, Duration::from_millis(1));
        site.world.node("holder").set_link_delay(5 * pause);
        write(&syncing, 0, 8 * MIB..8 * MIB + 1, CALL).await;
        buffer(&busy, 0..MIB).await;
        let stream = async {
            for offset in (MIB..4 * MIB - CALL).step_by(CALL as usize) {
                assert_eq!(write(&busy, 0, offset..offset + CALL, CALL).await, 1, "at {offset}");
                sleep(pause).await;
            }
        };
        let syncs = async {
            for _ in 0..2 {
                sleep(10 * pause).await;
                syncing.sync().await.unwrap();
            }
        };
        futures::join!(stream, syncs);

        // A stream that is idle during a sync is stored and ended.
        syncing.sync().await.unwrap();
        site.world.node("holder").kill();
        let reader = other.open_for(busy.id(), Access::READ).await.unwrap();
        let expected = [pattern(0, 0..4 * MIB - CALL), vec![0; (4 * MIB + CALL) as usize]].concat();
        assert_same(&reader.read(0, 8 * MIB as usize).await.unwrap(), &expected);
    });
}

#[test]
fn nothing_is_buffered_without_the_option_or_with_too_little_memory() {
    for write_behind in [None, Some(MIB as usize)] {
        scenario(async |site| {
            start(site, "4+2").await;
            let file =
                open(&site.client_with("a", Options { write_behind, ..Options::default() }).await).await;
            assert_eq!(write(&file, 0, 0..MIB / 2, CALL).await, 0);
            site.world.node("a").kill();
            let reader = site.client("b").await.open_for(file.id(), Access::READ).await.unwrap();
            assert_same(&read_all(&reader).await, &pattern(0, 0..MIB / 2));
        });
    }
}

#[test]
fn a_read_or_a_stat_on_either_node_sees_buffered_bytes_and_the_stream_goes_on() {
    with_two_clients(async |_, holder, other| {
        let (file, elsewhere) = (open(&holder).await, open(&other).await);
        buffer(&file, 0..MIB / 4).await;
        let mut end = MIB / 4;
        for (reader, stats) in [(&elsewhere, false), (&elsewhere, true), (&file, false), (&file, true)] {
            match stats {
                true => assert_eq!(reader.measure().await.unwrap().size, end),
                false => assert_same(&reader.read(end - 9, 99).await.unwrap(), &pattern(0, end - 9..end)),
            }
            assert_eq!(write(&file, 0, end..end + 16 * CALL, CALL).await, 15);
            end += 16 * CALL;
        }
    });
}

#[test]
fn a_stat_by_name_covers_buffered_bytes_and_makes_no_write_wait() {
    for proxy_above in [0, usize::MAX] {
        with_two_clients(async |site, holder, _| {
            let other = site.client_with("lister", Options { proxy_above, ..Options::default() }).await;
            let file = open(&holder).await;
            // Only a file beyond its first group is measured by a proxy.
            let mut end = 8 * MIB + MIB / 4;
            buffer(&file, 8 * MIB..end).await;
            for lister in [&other, &holder, &other] {
                assert_eq!(lister.stat(file.id()).await.unwrap().size, end);
                assert_eq!(write(&file, 0, end..end + 2 * CALL, CALL).await, 2);
                end += 2 * CALL;
            }
        });
    }
}

#[test]
fn a_large_call_for_each_variable_claims_just_its_own_bytes() {
    with_two_clients(async |site, holder, other| {
        let (ranks, call) = ([open(&holder).await, open(&other).await], MIB / 3);
        for nth in 0..12 {
            let (start, rank) = (nth * call, &ranks[nth as usize % 2]);
            let bytes = pattern(0, start..start + call);
            let is_buffered = rank.stream(start, &bytes).await.unwrap();
            assert_eq!(is_buffered, nth >= 2, "only a descriptor's first write is stored at once");
            if !is_buffered {
                rank.write_through(start, &bytes).await.unwrap();
            }
        }
        sleep(seconds(1)).await;
        for node in ["holder", "other"] {
            site.world.node(node).kill();
        }
        assert_same(&read_all(&open(&site.client("third").await).await).await, &pattern(0, 0..12 * call));
    });
}

#[test]
fn a_file_in_a_directory_with_buffering_turned_off_is_not_written_behind() {
    with_two_clients(async |_, holder, other| {
        holder
            .set_default_striping(ROOT, Striping { buffered: Some(false), ..Striping::default() })
            .await
            .unwrap();
        let made = open(&holder).await;
        let opened = other.open(made.id()).await.unwrap();
        assert_eq!(
            write(&made, 0, 0..MIB / 2, CALL).await + write(&opened, 0, MIB..MIB * 3 / 2, CALL).await,
            0
        );
    });
}

#[test]
fn a_seek_takes_buffered_bytes_for_data() {
    with_two_clients(async |_, holder, other| {
        let (file, elsewhere) = (open(&holder).await, open(&other).await);
        elsewhere.write(8 * MIB, b"end").await.unwrap();
        buffer(&file, 0..MIB).await;
        assert!(elsewhere.file().seek(Sought::Hole, 0..8 * MIB).await.unwrap() >= MIB);
        file.sync().await.unwrap();
        sleep(seconds(1)).await;
        assert_eq!(elsewhere.file().seek(Sought::Hole, 0..8 * MIB).await.unwrap(), MIB);
    });
}

#[test]
fn read_ahead_neither_ends_a_stream_nor_keeps_zeros_from_under_it() {
    with_two_clients(async |_, holder, other| {
        let (file, reader) = (open(&holder).await, open(&other).await);
        write(&reader, 0, 0..MIB / 2, MIB).await;
        reader.write(8 * MIB, b"end").await.unwrap();
        buffer(&file, MIB / 2..MIB).await;
        for offset in (0..MIB / 2).step_by(CALL as usize) {
            reader.read(offset, CALL as usize).await.unwrap();
        }
        assert_eq!(write(&file, 0, MIB..MIB + CALL, CALL).await, 1);
        assert_same(&reader.read(MIB / 2, MIB as usize / 2).await.unwrap(), &pattern(0, MIB / 2..MIB));
    });
}

#[test]
fn a_rivals_write_replaces_earlier_buffered_bytes_and_is_replaced_by_later_ones() {
    with_two_clients(async |_, holder, other| {
        let (file, elsewhere) = (open(&holder).await, open(&other).await);
        for (rival, start) in [(&elsewhere, 0), (&file, MIB)] {
            let (behind, frontier, end) = (start + MIB / 4, start + MIB / 2, start + 3 * MIB / 4);
            buffer(&file, start..frontier).await;
            rival.write_through(behind, b"kept").await.unwrap();
            assert_eq!(write(&file, 0, frontier..frontier + CALL, CALL).await, 1, "the stream goes on");
            rival.write_through(frontier + 2 * CALL, b"gone").await.unwrap();
            write(&file, 0, frontier + CALL..end, CALL).await;
            file.sync().await.unwrap();
            let mut expected = pattern(0, start..end);
            expected[MIB as usize / 4..][..4].copy_from_slice(b"kept");
            assert_same(&elsewhere.read(start, MIB as usize).await.unwrap(), &expected);
            // A whole stream that pays off ends the back-off.
            write(&file, 0, 16 * MIB + start..17 * MIB + start, CALL).await;
            holder.truncate(file.id(), MIB).await.unwrap();
            holder.truncate(file.id(), end).await.unwrap();
        }
    });
}

#[test]
fn a_truncate_cuts_off_earlier_buffered_bytes_and_no_later_ones() {
    with_two_clients(async |_, holder, other| {
        let file = open(&holder).await;
        buffer(&file, 0..MIB / 2).await;
        other.truncate(file.id(), MIB / 4).await.unwrap();
        write(&file, 0, MIB / 2..MIB, CALL).await;
        let expected = [pattern(0, 0..MIB / 4), vec![0; MIB as usize / 4], pattern(0, MIB / 2..MIB)].concat();
        assert_same(&read_all(&open(&other).await).await, &expected);
    });
}

#[test]
fn unaligned_slabs_that_meet_within_chunks_are_each_written_behind() {
    with_two_clients(async |site, holder, other| {
        const SLAB: u64 = 2 * MIB + 4099;
        let files = join_all([&holder, &other, &holder, &other].map(open)).await;
        let ranks = (0..).zip(&files).map(async |(rank, file)| {
            let at_once = write(file, 0, rank * SLAB..(rank + 1) * SLAB, CALL).await;
            assert!(at_once > SLAB / CALL * 3 / 4, "rank {rank} buffered {at_once} calls");
        });
        join_all(ranks).await;
        join_all(files.iter().map(async |file| file.sync().await.unwrap())).await;
        assert_same(&read_all(&files[0]).await, &pattern(0, 0..4 * SLAB));
        assert_eq!(check(site).await.problems, []);
    });
}

#[test]
fn no_write_over_stored_bytes_is_buffered() {
    with_two_clients(async |_, holder, other| {
        write(&open(&other).await, 0, 0..MIB, MIB).await;
        assert_eq!(write(&open(&holder).await, 2, 0..MIB, CALL).await, 0);
    });
}

#[test]
fn a_rename_stores_the_buffered_bytes_first() {
    with_two_clients(async |site, holder, other| {
        for (renamer, start) in [(&other, 0), (&holder, MIB)] {
            let file = open(&holder).await;
            open(&other).await.write(8 * MIB, b"end").await.unwrap();
            buffer(&file, start..start + MIB / 2).await;
            renamer.rename(ROOT, b"f", ROOT, b"done", RenameMode::Replace).await.unwrap();
            site.world.node("holder").pause();
            let reader = other.open_for(file.id(), Access::READ).await.unwrap();
            assert_same(
                &reader.read(start, MIB as usize / 2).await.unwrap(),
                &pattern(0, start..start + MIB / 2),
            );
            site.world.node("holder").resume();
        }
    });
}
