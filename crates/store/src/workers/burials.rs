//! Finds how far the tombstones are *enforced*: on disk, with every watch on their files recalled.
//!
//! No client can then read those files by this server's word, even after a power cut. The metadata service waits for that before
//! it lets the copy of a migrated file be changed.

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::cluster::TombstoneCursor;
use tokio::sync::Notify;

use crate::server::Server;
use crate::shard::{self, Result};

#[derive(Default)]
pub(crate) struct Burials {
    pub(super) enforced: Mutex<TombstoneCursor>,
    /// Rung when there may be more tombstones.
    pub(super) news: Notify,
}

pub(super) async fn run(server: Arc<Server>) {
    loop {
        server.burials.news.notified().await;
        if let Err(error) = enforce(&server).await {
            return super::log_end("burials", &error);
        }
    }
}

async fn enforce(server: &Server) -> Result<()> {
    let cursor = shard::tombstones(&server.engine.lock())?.complete;
    if cursor == *server.burials.enforced.lock() {
        return Ok(());
    }
    let lsn = server.engine.lock().lsn();
    let (watched, mut recalls) = (server.watches.lock().files(), Vec::new());
    for file in watched {
        if shard::is_buried(&server.engine.lock(), file)? {
            recalls.extend(server.watches.lock().tell_of_deletion(file));
        }
    }
    for recall in recalls {
        server.await_watchers(recall).await;
    }
    server.engine.durable(lsn).await?;
    *server.burials.enforced.lock() = cursor;
    Ok(())
}
