//! The scrubber reads everything slowly, so that rot is healed before it meets a second fault.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use host::BLOCK;
use protocol::store::Priority;
use tokio::time::sleep;

use crate::server::Server;
use crate::shard;
use crate::shard::{Entry, Result};

/// Its place is written to the disk after this many records.
const PAGE: usize = 512;
/// The bytes that it reads between two sleeps, and how many reads it has under way.
const BATCH: usize = 2 << 20;
const READS: usize = 16;

pub(super) async fn run(server: Arc<Server>) {
    loop {
        sleep(server.config.tuning.scrub_rest).await;
        // Damage to the index stops the engine. The server then opens it again, which rebuilds the index.
        if let Err(error) = server.engine.scrub().and_then(|()| pass(&server)).await {
            return super::log_end("scrub", &error);
        }
    }
}

async fn pass(server: &Server) -> Result<()> {
    loop {
        let page = shard::next_to_scrub(&server.engine.lock(), PAGE)?;
        let (mut batch, mut cost) = (Vec::new(), 0);
        for (key, Entry { header, fragment, .. }) in &page {
            let Some(fragment) = *fragment else { continue };
            let shard_id = key.shard_id();
            batch.push(
                server
                    .read_blocks(shard_id, header, fragment, header.stripe.all_blocks(shard_id.seat))
                    .map(drop),
            );
            cost += fragment.len() + BLOCK;
            if cost >= BATCH {
                read(server, take(&mut batch), take(&mut cost)).await;
            }
        }
        read(server, batch, cost).await;
        shard::note_scrubbed(&mut server.engine.lock(), page.last().map(|(key, _)| *key))?;
        if page.is_empty() {
            return Ok(());
        }
    }
}

/// Reads a batch at once, and sleeps it off. Waking for each fragment would cost more than checking it.
async fn read(server: &Server, batch: Vec<impl Future<Output = ()>>, cost: usize) {
    server.pace.admit(Priority::Background, cost).await;
    stream::iter(batch).for_each_concurrent(READS, |read| read).await;
    sleep(Duration::from_secs_f64(cost as f64 / server.config.tuning.scrub_rate as f64)).await;
}
