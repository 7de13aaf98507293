//! Reclaims the covered records that bounded scans have missed, one chunk at a time.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::server::Server;
use crate::shard;
use crate::shard::{ChunkKey, Reclamation, Result};

/// Between two passes, so that a chunk which is being written is not read again and again.
const PASS_PAUSE: Duration = Duration::from_millis(500);
/// Between two steps, so that requests keep most of the server's time.
const STEP_PAUSE: Duration = Duration::from_millis(1);

pub(super) async fn run(server: Arc<Server>) {
    loop {
        sleep(PASS_PAUSE).await;
        match pass(&server).await {
            Ok(true) => {}
            Ok(false) => server.unreclaimed.notified().await,
            // The engine has stopped, and the server will be opened again.
            Err(error) => return tracing::debug!(%error, "stopped reclaiming"),
        }
    }
}

/// Goes over each queued chunk once. Returns whether there were any.
async fn pass(server: &Server) -> Result<bool> {
    let mut after: Option<ChunkKey> = None;
    loop {
        let Some(chunk) = shard::next_unreclaimed(&server.engine.lock(), after)? else {
            return Ok(after.is_some());
        };
        after = Some(chunk);
        let mut reclamation = Reclamation::begin(&mut server.engine.lock(), chunk);
        while reclamation.step(&mut server.engine.lock(), &server.config.tuning)? {
            sleep(STEP_PAUSE).await;
            server.engine.room().await;
        }
        sleep(STEP_PAUSE).await;
    }
}
