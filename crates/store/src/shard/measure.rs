//! Measures one server's index on a real disk, with no network:
//!
//! ```sh
//! FRAGMENTS=20000000 cargo test --release -p stripeline-store --lib measure -- --ignored --nocapture --test-threads 1
//! ```
//!
//! The records are those of checkpoints of 512 ranks at 16+4, on 64 servers. Their fragments are cut to 64 bytes.

use std::path::Path;
use std::time::Instant;

use bytes::Bytes;
use engine::Engine;
use host::Host;
use layout::{Chunk, Stripe};
use protocol::{Epoch, FileId, GroupId, Header, Seat, Timestamp, Version, WriterId};

use super::{Shard, ShardId};

const RANKS: u64 = 512;
const CHUNK: u32 = 4 << 20;
const CHUNKS_PER_RANK: u64 = 256;
/// A record is marked after this many more have been stored.
const MARK_LAG: usize = 200;

fn mix(number: u64) -> u64 {
    let product = u128::from(!number) * 0x9e37_79b9_7f4a_7c15;
    (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93).swap_bytes()
}

/// The records that reach this server, which is in 20 of the 64 groups. Small calls are interleaved, and large ones in slabs.
fn records(call: u32) -> impl Iterator<Item = (ShardId, Header)> {
    let (code, calls) = ("16+4".parse().unwrap(), u64::from(CHUNK.div_ceil(call)) + 1);
    (0..).filter_map(move |nth: u64| {
        let (rank, per_file) = (nth % RANKS, RANKS * CHUNKS_PER_RANK * calls);
        let place = if call < 1 << 20 {
            nth % per_file
        } else {
            rank * CHUNKS_PER_RANK * calls + nth % per_file / RANKS
        };
        let (file, chunk, piece) = (1000 + nth / per_file, place / calls, (place % calls) as u32);
        let group = Some(mix(file << 32 | chunk) % 64).filter(|&group| group < 20)?;
        let edge =
            |piece: u32| (piece * call).saturating_sub(mix(chunk / CHUNKS_PER_RANK) as u32 % call).min(CHUNK);
        let range = Some(edge(piece)..edge(piece + 1)).filter(|range| !range.is_empty())?;
        let chunk = Chunk { start: chunk * u64::from(CHUNK), unit: 4096, rotation: (mix(chunk) % 20) as u8 };
        let (now, epoch) = (1_800_000_000_000_000_000 + nth * 100_000 + mix(nth) % 5_000_000, Epoch::FIRST);
        let version = Version {
            epoch,
            counter: now,
            writer: WriterId(mix(file << 16 | rank).into()),
            ..Version::default()
        };
        let stripe = Stripe { code, chunk, range, salt: mix(now) as u32 };
        let header = Header {
            file: FileId(file),
            user: 1000,
            version,
            epoch,
            time: Timestamp(now - mix(now) % 9000),
            stripe,
            kind: protocol::RecordKind::Write,
        };
        Some((ShardId { group: GroupId(group as u32), since: epoch, seat: Seat(group as u8) }, header))
    })
}

fn own(file: &str, field: &str) -> u64 {
    let text = std::fs::read_to_string(Path::new("/proc/self").join(file)).unwrap();
    text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next()?.parse().ok()).unwrap()
}

fn cpu_micros() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() * 1e4).sum()
}

async fn measure(call: u32) {
    let total: usize = std::env::var("FRAGMENTS").map_or(1_000_000, |count| count.parse().unwrap());
    let (host, directory, tuning) = (Host::real(), tempfile::tempdir().unwrap(), crate::Tuning::default());
    let open = async || Engine::open(&host, directory.path(), tuning.engine.clone()).await.unwrap();
    let (mut engine, mut records, mut unmarked) =
        (open().await, records(call), std::collections::VecDeque::new());
    let mut live_files = None;
    for quarter in 1..=4 {
        let cpu = cpu_micros();
        for (nth, (shard_id, header)) in records.by_ref().take(total / 4).enumerate() {
            Shard::new(&mut engine.lock(), shard_id, Epoch::FIRST, &tuning)
                .write(&header, Bytes::from_static(&[1; 64]))
                .unwrap();
            unmarked.push_back((shard_id, header));
            if unmarked.len() > MARK_LAG
                && let Some((shard_id, header)) = unmarked.pop_front()
            {
                let holders = header
                    .stripe
                    .code
                    .seats()
                    .filter(|seat| u64::from(seat.0) != mix(nth as u64) % 20)
                    .collect();
                let mut tables = engine.lock();
                let mut shard =
                    Shard { live_files, ..Shard::new(&mut tables, shard_id, Epoch::FIRST, &tuning) };
                shard.mark(&header, holders).unwrap();
                live_files = shard.live_files;
            }
            if nth % 4096 == 0 {
                let lsn = engine.lock().lsn();
                engine.durable(lsn).await.unwrap();
                engine.room().await;
            }
        }
        engine.close().await.unwrap();
        let (cpu, read, began) =
            ((cpu_micros() - cpu) / (total / 4) as f64, own("io", "rchar:"), Instant::now());
        engine = open().await;
        let (start, read, count) = (began.elapsed(), (own("io", "rchar:") - read) >> 10, total / 4 * quarter);
        let bytes = directory.path().join("index").metadata().unwrap().len() / count as u64;
        let memory = own("status", "VmHWM:") >> 10;
        println!(
            "{count} fragments: {cpu:.1} µs and 2 x {bytes} bytes each; {memory} MiB; a start takes {start:.0?} and reads {read} KiB"
        );
    }
    engine.close().await.unwrap();
}

#[tokio::test]
#[ignore = "a measurement"]
async fn slabs() {
    measure(1 << 20).await;
}

#[tokio::test]
#[ignore = "a measurement"]
async fn strided() {
    measure(47_008).await;
}
