//! Bounds the room that *bloated* chunks waste: those that take several times what their bytes need.
//!
//! [`super::compact`] yields to clients, and succeeds only in a chunk that is left alone. So once the bloated chunks that
//! this server compacts waste more than a budget, it compacts the worst of them at once, and has their writers wait: see
//! [`protocol::quiesce`]. That needs no pacing, because it rewrites at most a quarter of what those writers have stored.
//!
//! A compaction needs every member. While one is absent, no writer waits, and waste grows. But it may not take more of a
//! disk than it leaves free.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use cue::Cue;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use protocol::quiesce::{QUIESCE_TERM, Quiesce, Stops};
use protocol::{FileId, Group};
use tokio::sync::Notify;
use tokio::time::{Duration, Instant, sleep, timeout};

use super::compact;
use crate::server::Server;
use crate::shard::{self, Bloat, ChunkKey, Result};

/// The budget is [`crate::Tuning::bloat_budget`], or this share of the server's free room if that is less.
const BUDGET_SHARE: u64 = 8;
/// Less waste than this on one disk stops no write.
const OVERDRAFT_MIN: u64 = 16 << 20;
/// Only this many of the worst chunks are remembered. Another comes back with its next write.
const CHUNKS_MAX: usize = 1024;
const COMPACTIONS_MAX: usize = 4;

/// How often the waste is added up while it grows, and while it does not.
const BUSY_PERIOD: Duration = Duration::from_millis(50);
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// The time that declined offers get to be staged, and the pause between two questions or attempts.
const POLL: Duration = Duration::from_millis(25);
/// Writers wait this long for a compaction to begin. A member that a write has skipped can take 2 s to hear of its mark.
const QUIET_TIMEOUT: Duration = Duration::from_secs(3);
/// They wait this long in all. A write that is refused as barred has longer, whatever its deadline.
const STOP_MAX: Duration = Duration::from_secs(5);
/// A compaction that can succeed has freed its room after this long.
pub(super) const RELIEF_TIME: Duration = QUIET_TIMEOUT.saturating_add(STOP_MAX);
/// A chunk is left to its writers for this long after a failure, and twice as long after each further one.
const BACKOFF_MIN: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_secs(60);

/// What the worker shares with the requests.
#[derive(Default)]
pub(crate) struct BloatedChunks {
    /// Those of all its seats, whichever member compacts them. Locked last.
    chunks: Mutex<BTreeSet<ChunkKey>>,
    grown: Notify,
    last_grown: Mutex<Option<Instant>>,
    is_overdrawn: AtomicBool,
}

impl BloatedChunks {
    pub(crate) fn note(&self, chunk: ChunkKey) {
        self.chunks.lock().insert(chunk);
        *self.last_grown.lock() = Some(Instant::now());
        self.grown.notify_one();
    }

    /// Whether they waste more of this disk than is free, so that they must take no more writes.
    pub(crate) fn is_overdrawn(&self) -> bool {
        self.is_overdrawn.load(Relaxed)
    }
}

/// Whether a compaction may be about to free some of this disk. Waste that has lain for long is not waited for.
pub(super) fn may_soon_shrink(server: &Server) -> bool {
    let is_fresh = server.bloated.last_grown.lock().is_some_and(|grown| grown.elapsed() < RELIEF_TIME);
    let chunks = server.bloated.chunks.lock().clone();
    is_fresh && chunks.into_iter().any(|chunk| compact::whole_group(server, chunk).is_some())
}

pub(super) async fn run(server: Arc<Server>) {
    let (mut compactions, mut under_way) = (FuturesUnordered::new(), BTreeSet::new());
    let mut backoffs = BTreeMap::<ChunkKey, (Instant, Duration)>::new();
    let server = &*server;
    loop {
        let next_look = async {
            let (is_idle, grown) = (server.bloated.chunks.lock().is_empty(), server.bloated.grown.notified());
            if is_idle {
                grown.await
            } else {
                timeout(IDLE_PERIOD, grown).await.unwrap_or(())
            }
            sleep(BUSY_PERIOD).await;
        };
        tokio::select! {
            biased;
            Some((chunk, has_failed)) = compactions.next() => {
                under_way.remove(&chunk);
                let backoff = backoffs.remove(&chunk).map_or(BACKOFF_MIN, |(_, last)| BACKOFF_MAX.min(last * 2));
                if has_failed {
                    backoffs.insert(chunk, (Instant::now(), backoff));
                }
            }
            () = next_look => {}
        }
        let excess = match beyond_budget(server) {
            Ok(excess) => excess,
            Err(error) => return super::log_end("bloat", &error),
        };
        backoffs.retain(|chunk, _| excess.contains(chunk));
        for chunk in excess {
            if under_way.len() < COMPACTIONS_MAX
                && backoffs.get(&chunk).is_none_or(|(failed, backoff)| failed.elapsed() >= *backoff)
                && !under_way.contains(&chunk)
                && matches!(shard::is_being_compacted(&server.engine.lock(), chunk), Ok(false))
                && let Some(group) = compact::whole_group(server, chunk)
            {
                under_way.insert(chunk);
                compactions
                    .push(async move { (chunk, Urgent { server, group, chunk }.run().await.is_none()) });
            }
        }
    }
}

/// Adds up the waste afresh. Returns the chunks that this server must compact to be within its budget, worst first.
fn beyond_budget(server: &Server) -> Result<Vec<ChunkKey>> {
    let (tuning, mut bloated) = (&server.config.tuning, Vec::<(ChunkKey, Bloat)>::new());
    let chunks = std::mem::take(&mut *server.bloated.chunks.lock());
    for chunk in chunks {
        bloated.extend(shard::bloat(&server.engine.lock(), chunk, tuning)?.map(|bloat| (chunk, bloat)));
    }
    bloated.sort_by_key(|(_, bloat)| Reverse(bloat.in_group));
    bloated.truncate(CHUNKS_MAX);
    server.bloated.chunks.lock().extend(bloated.iter().map(|(chunk, _)| chunk));

    // A disk that is full refuses writes anyway, and in the way that has room made for them.
    let (free, here) = (server.engine.space().free, bloated.iter().map(|(_, it)| it.here).sum::<u64>());
    server.bloated.is_overdrawn.store(free > 0 && here > free.max(OVERDRAFT_MIN), Relaxed);

    bloated.retain(|&(chunk, bloat)| bloat.is_compactor && compact::whole_group(server, chunk).is_some());
    let mut budget = tuning.bloat_budget.min(free / BUDGET_SHARE);
    while let Some((_, least)) = bloated.pop_if(|(_, least)| least.in_group <= budget) {
        budget -= least.in_group;
    }
    Ok(bloated.into_iter().map(|(chunk, _)| chunk).collect())
}

/// One compaction for which writers wait.
struct Urgent<'a> {
    server: &'a Server,
    group: Arc<Group>,
    chunk: ChunkKey,
}

impl Urgent<'_> {
    async fn run(&self) -> Option<()> {
        let outcome = self.stop_writers_and_compact().await;
        self.ask_all(Stops::Nothing).await;
        outcome
    }

    async fn stop_writers_and_compact(&self) -> Option<()> {
        self.ask_all(Stops::Offers).await?;
        sleep(POLL).await;
        tracing::debug!(rare = Cue::WritersWaitForACompaction.text(), chunk = ?self.chunk);
        let (began, mut pause) = (Instant::now(), POLL);
        while began.elapsed() < QUIET_TIMEOUT {
            shard::bloat(&self.server.engine.lock(), self.chunk, &self.server.config.tuning).ok()??;
            // After a truncate, there is no plan until a heartbeat shows that earlier appends have ended.
            if self.ask_all(Stops::Writes).await?
                && let Some(plan) = compact::plan(self.server, self.chunk)
            {
                tokio::select! {
                    biased;
                    is_done = compact::carry_out(self.server, self.chunk, plan) => if is_done { return Some(()) },
                    () = self.keep_quiet(began) => return None,
                }
                pause = (pause * 2).min(QUIESCE_TERM / 4);
            }
            sleep(pause).await;
        }
        None
    }

    /// Returns only if a member stops answering.
    async fn keep_quiet(&self, began: Instant) {
        loop {
            sleep(QUIESCE_TERM / 4).await;
            let stops = if began.elapsed() < STOP_MAX { Stops::Writes } else { Stops::Nothing };
            if self.ask_all(stops).await.is_none() {
                return;
            }
        }
    }

    /// Whether no member has an unmarked record in the chunk. `None` unless all answer.
    async fn ask_all(&self, stops: Stops) -> Option<bool> {
        let ((_, file), chunk) = self.chunk;
        let call = Quiesce { at: self.group.at(), file: FileId(file), chunk, stops };
        let calls =
            self.group.code.seats().map(|seat| self.server.peers.ask(&self.group, seat, call, Bytes::new()));
        let answers = timeout(QUIESCE_TERM, join_all(calls)).await.ok()?;
        answers.into_iter().try_fold(true, |are_quiet, answer| Some(answer.ok()?.0 && are_quiet))
    }
}
