//! Frees all that has been deleted, for writes that wait for room: see [`protocol::room`].
//!
//! One pass follows a delete through every step: the service's limbo, the tombstone, the records, and the engine's holes.

use std::sync::Arc;

use engine::Growth;
use parking_lot::Mutex;
use protocol::room::{AskRoom, GetDeletions, Room};
use tokio::sync::Notify;
use tokio::time::{Duration, Instant, sleep, timeout};

use crate::server::Server;
use crate::shard::{self, Result};

/// How often a pass looks whether a step is over. It is also the least time between two questions to the service.
const POLL: Duration = Duration::from_millis(50);
/// How long a pass waits for tombstones. In an outage of the service, a write then fails without them.
const TOMBSTONE_TIMEOUT: Duration = Duration::from_secs(15);

/// What the worker shares with the requests.
#[derive(Default)]
pub(crate) struct RoomMaker {
    /// When the last pass that has ended began.
    freed_as_of: Mutex<Option<Instant>>,
    wanted: Notify,
}

impl Server {
    pub(crate) fn room_for(&self, AskRoom { bytes, waited }: AskRoom) -> Room {
        // No fragment is longer. A guest could otherwise keep a server that has room making passes.
        let bytes = bytes.min(2 * u64::from(layout::MAX_CHUNK));
        let has_freed_all = self.room_maker.freed_as_of.lock().is_some_and(|began| began.elapsed() <= waited);
        if self.engine.space().free >= bytes && self.engine.lock().has_room(Growth::Refusable) {
            Room::Enough
        } else if has_freed_all {
            Room::Full
        } else {
            self.room_maker.wanted.notify_one();
            Room::Freeing
        }
    }
}

pub(super) async fn run(server: Arc<Server>) {
    loop {
        server.room_maker.wanted.notified().await;
        let began = Instant::now();
        if let Err(error) = free_all(&server).await {
            return super::log_end("make room", &error);
        }
        *server.room_maker.freed_as_of.lock() = Some(began);
        sleep(POLL).await;
    }
}

async fn free_all(server: &Server) -> Result<()> {
    match timeout(TOMBSTONE_TIMEOUT, await_tombstones(server)).await {
        Ok(outcome) => outcome?,
        Err(_) => tracing::debug!("writes may fail for lack of room: the latest tombstones have not come"),
    }
    while shard::has_garbage(&server.engine.lock()) {
        sleep(POLL).await;
    }
    server.engine.reclaim().await
}

async fn await_tombstones(server: &Server) -> Result<()> {
    let began = Instant::now();
    let latest = loop {
        match server.config.meta.call(GetDeletions).await {
            Ok(deletions) if deletions.more_within.is_none_or(|wait| wait <= began.elapsed()) => {
                break deletions.latest;
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "cannot ask what has been deleted"),
        }
        sleep(POLL).await;
    };
    while shard::tombstones(&server.engine.lock())?.read < latest {
        sleep(POLL).await;
    }
    Ok(())
}
