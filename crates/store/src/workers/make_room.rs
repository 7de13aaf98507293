//! Frees all that has been deleted, for writes that wait for room: see [`protocol::room`].
//!
//! One pass follows a delete through every step: the service's limbo, the tombstone, the records, and the engine's holes.
//! If that leaves no room, it waits for urgent compactions. Then it has the service shrink the trash, and the next pass frees what has left that.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use engine::Growth;
use parking_lot::Mutex;
use protocol::namespace::trash::{ShrinkTrash, TrashId};
use protocol::room::{AskRoom, GetDeletions, PROMISE_RENEWAL, PROMISE_TERM, Room};
use protocol::{Sabotage, sabotaged};
use tokio::sync::Notify;
use tokio::time::{Duration, Instant, sleep, timeout};

use super::bloat;
use crate::server::Server;
use crate::shard::{self, Result};

/// How often a pass looks whether a step is over. It is also the least time between two questions to the service.
const POLL: Duration = Duration::from_millis(50);
/// How long a pass waits for tombstones. In an outage of the service, a write then fails without them.
const TOMBSTONE_TIMEOUT: Duration = Duration::from_secs(15);
/// Likewise for the trash, which may have to drop millions of small files.
const SHRINK_TIMEOUT: Duration = Duration::from_secs(120);

/// What the worker shares with the requests.
#[derive(Default)]
pub(crate) struct RoomMaker {
    /// All that was deleted before this has been freed.
    freed_as_of: Mutex<Option<Instant>>,
    /// The longest fragment that has found no room since the last pass ended.
    longest_wanted: AtomicU64,
    wanted: Notify,
}

impl Server {
    pub(crate) fn room_for(&self, AskRoom { bytes, waited }: AskRoom) -> Room {
        // No fragment is longer. A guest could otherwise keep a server that has room making passes.
        let bytes = bytes.min(2 * u64::from(layout::MAX_CHUNK));
        let has_freed_all = self.room_maker.freed_as_of.lock().is_some_and(|began| began.elapsed() <= waited);
        let promised = self.promises.lock().kept();
        if self.fits(bytes + promised) {
            Room::Enough
        } else if has_freed_all && waited < PROMISE_TERM + PROMISE_RENEWAL && self.fits(bytes) {
            // The room may be kept for bytes that no stream will write.
            Room::Freeing
        } else if has_freed_all {
            Room::Full
        } else {
            self.room_maker.longest_wanted.fetch_max(bytes + promised, Relaxed);
            self.room_maker.wanted.notify_one();
            Room::Freeing
        }
    }

    fn fits(&self, bytes: u64) -> bool {
        self.engine.space().free >= bytes && self.engine.lock().has_room(Growth::Refusable)
    }
}

pub(super) async fn run(server: Arc<Server>) {
    // An instant, and where the trash ended then. Later entries are not waited for, because there may be no end to them.
    let mut awaited: Option<(Instant, TrashId)> = None;
    loop {
        server.room_maker.wanted.notified().await;
        let began = Instant::now();
        let trash = match free_all(&server).await {
            Ok(trash) => trash,
            Err(error) => return super::log_end("make room", &error),
        };
        let wanted = server.room_maker.longest_wanted.swap(0, Relaxed);
        let may_yield = !trash.is_empty() && !sabotaged(Sabotage::FailWritesBesideTrash);
        let oldest_of_use = match may_yield {
            true if server.fits(wanted) => Some(trash.start),
            true => shrink_trash(&server, wanted, began).await,
            false => None,
        };
        let freed_as_of = if let Some(oldest) = oldest_of_use {
            let passed = awaited.take_if(|(_, end)| *end <= oldest);
            awaited.get_or_insert((began, trash.end));
            passed.map(|(as_of, _)| as_of)
        } else {
            awaited = None;
            Some(began)
        };
        if freed_as_of.is_some() {
            *server.room_maker.freed_as_of.lock() = freed_as_of;
        }
        sleep(POLL).await;
    }
}

/// Asks for the room for a fragment of `wanted` bytes, after the pass that `began` then. See [`ShrinkTrash`] for the result.
async fn shrink_trash(server: &Server, wanted: u64, began: Instant) -> Option<TrashId> {
    let lack = server.engine.headroom().deficit() + wanted.saturating_sub(server.engine.space().free).max(1);
    let call = ShrinkTrash { server: server.config.server, lack, age: began.elapsed() };
    let Ok(answer) = timeout(SHRINK_TIMEOUT, server.config.meta.call(call)).await else {
        tracing::warn!("writes may fail for lack of room: the trash does not shrink");
        return None;
    };
    // After an error, the next pass asks again.
    answer.map_or(Some(TrashId::default()), |answer| answer.ok().flatten())
}

/// Returns what was in the trash at first.
async fn free_all(server: &Server) -> Result<Range<TrashId>> {
    let mut trash = None;
    match timeout(TOMBSTONE_TIMEOUT, await_tombstones(server, &mut trash)).await {
        Ok(outcome) => outcome?,
        Err(_) => tracing::debug!("writes may fail for lack of room: the latest tombstones have not come"),
    }
    while shard::has_garbage(&server.engine.lock()) {
        sleep(POLL).await;
    }
    let began = Instant::now();
    loop {
        let may_shrink = began.elapsed() < bloat::RELIEF_TIME && bloat::may_soon_shrink(server);
        server.engine.reclaim().await?;
        if !may_shrink || server.fits(server.room_maker.longest_wanted.load(Relaxed)) {
            return Ok(trash.unwrap_or_default());
        }
        sleep(POLL).await;
    }
}

async fn await_tombstones(server: &Server, trash: &mut Option<Range<TrashId>>) -> Result<()> {
    let began = Instant::now();
    let latest = loop {
        match server.config.meta.call(GetDeletions).await {
            Ok(deletions) => {
                trash.get_or_insert(deletions.trash);
                if deletions.more_within.is_none_or(|wait| wait <= began.elapsed()) {
                    break deletions.latest;
                }
            }
            Err(error) => tracing::debug!(%error, "cannot ask what has been deleted"),
        }
        sleep(POLL).await;
    };
    while shard::tombstones(&server.engine.lock())?.read < latest {
        sleep(POLL).await;
    }
    Ok(())
}
