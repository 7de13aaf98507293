//! Packs the small fragments of a chunk next to one another on disk, so that one disk read returns many of them.
//!
//! The log holds fragments in order of arrival. When many ranks write in small calls, neighbours in the file are
//! therefore far apart on disk, and reading a MiB back would take hundreds of disk reads. So a server keeps a copy of
//! each small fragment in memory for a moment. Once a chunk has a run of them, it appends the whole run to the log
//! again and frees the first copies, much as a log-structured merge tree writes its memtable out in sorted order.
//!
//! This only changes where bytes lie, so no other server hears of it. A run that is lost in a crash, or that finds no
//! room, leaves its fragments where they were.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use vault::Blob;

use crate::book::{ChunkKey, RecordKey};
use crate::server::Server;

/// A longer fragment is worth a disk read of its own. At 8+2 this admits records of up to 160 KiB.
const FRAGMENT_MAX: usize = 20 << 10;
/// A run is full at about one member's part of a block of read-ahead.
const RUN_BYTES: usize = 128 << 10;
/// The most fragments that are moved while the tables are held.
const STEP_FRAGMENTS_MAX: usize = 256;
/// A shorter run would save too few reads to be worth writing twice.
const RUN_FRAGMENTS_MIN: usize = 4;
/// A run that is not full is packed once it has not grown for this long.
const RUN_IDLE: Duration = Duration::from_millis(300);
/// How often runs are looked at, while there are any.
const PASS_PAUSE: Duration = Duration::from_millis(100);
/// The most memory for all runs. Fragments that arrive beyond it are not packed.
const MEMORY_MAX: usize = 32 << 20;
/// About what a fragment takes in memory besides its bytes.
const FRAGMENT_OVERHEAD: usize = 256;
/// The first copies take up room for some seconds more, so nothing is packed unless this share of the disk is free.
const FREE_SHARE_MIN: u64 = 32;

/// The small fragments that wait to be packed.
#[derive(Default)]
pub(crate) struct Packing {
    waiting: Mutex<Waiting>,
    has_runs: Notify,
}

#[derive(Default)]
struct Waiting {
    runs: BTreeMap<ChunkKey, Run>,
    memory: usize,
}

/// Fragments of one chunk.
struct Run {
    fragments: Vec<Fragment>,
    memory: usize,
    last_grown: Instant,
}

struct Fragment {
    key: RecordKey,
    /// Where it was first stored.
    blob: Blob,
    bytes: Bytes,
}

impl Packing {
    /// Takes note of a fragment that has just been stored as `blob`.
    pub(crate) fn note(&self, key: RecordKey, blob: Blob, bytes: &[u8]) {
        if !(1..=FRAGMENT_MAX).contains(&bytes.len()) {
            return;
        }
        let (mut waiting, memory) = (self.waiting.lock(), bytes.len() + FRAGMENT_OVERHEAD);
        if waiting.memory + memory > MEMORY_MAX {
            return;
        }
        if waiting.runs.is_empty() {
            self.has_runs.notify_one();
        }
        waiting.memory += memory;
        let now = Instant::now();
        let run = waiting.runs.entry(key.chunk).or_insert(Run {
            fragments: Vec::new(),
            memory: 0,
            last_grown: now,
        });
        // A copy, because the request's own buffer counts against its connection.
        run.fragments.push(Fragment { key, blob, bytes: Bytes::copy_from_slice(bytes) });
        (run.memory, run.last_grown) = (run.memory + memory, now);
    }

    /// Takes the runs that are full or idle. `None` if there are no runs at all.
    fn take_due(&self) -> Option<Vec<Run>> {
        let (Waiting { runs, memory }, now) = (&mut *self.waiting.lock(), Instant::now());
        if runs.is_empty() {
            return None;
        }
        let is_due = |run: &Run| run.memory >= RUN_BYTES || now >= run.last_grown + RUN_IDLE;
        let due: Vec<_> = runs.extract_if(.., |_, run| is_due(run)).map(|(_, run)| run).collect();
        *memory -= due.iter().map(|run| run.memory).sum::<usize>();
        Some(due)
    }
}

/// The chore that packs runs as they become due.
pub(crate) async fn run(server: Arc<Server>) {
    loop {
        sleep(PASS_PAUSE).await;
        let Some(mut due) = server.packing.take_due() else {
            server.packing.has_runs.notified().await;
            continue;
        };
        due.retain(|run| run.fragments.len() >= RUN_FRAGMENTS_MIN);
        if !due.is_empty() && has_spare_room(&server) {
            for run in due {
                pack(&server, run.fragments).await;
            }
        }
    }
}

fn has_spare_room(server: &Server) -> bool {
    let space = server.vault.space();
    space.free >= space.total / FREE_SHARE_MIN
}

async fn pack(server: &Server, mut fragments: Vec<Fragment>) {
    fragments.sort_by_key(|fragment| fragment.key.start);
    for step in fragments.chunks(STEP_FRAGMENTS_MAX) {
        server.vault.room().await;
        let packed = server.in_group(step[0].key.tenure().group, |_, book| {
            step.iter().try_for_each(|Fragment { key, blob, bytes }| book.relocate(key, *blob, bytes.clone()))
        });
        match packed {
            Ok(_) => tracing::debug!(rare = "packed small fragments", count = step.len()),
            Err(refusal) => return tracing::debug!(%refusal, "cannot pack small fragments"),
        }
        yield_now().await;
    }
}
