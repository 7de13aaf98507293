//! Running with no room for a checkpoint.
//!
//! A checkpoint takes room before it gives any back. If the one at opening does not fit, the engine opens *starved*: the
//! changes that it has replayed stay in memory and in the log, reads work, and new changes are committed on the ballast that
//! is kept for the log. Blobs are refused. The space of freed blobs is given back without a checkpoint, and as soon as
//! that or anything else has made room, the engine goes on as usual.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::error::Result;
use crate::space::headroom::ROW_FACTOR;
use crate::state::Shared;
use crate::tables::BLOBS;
use crate::wal::gc;

/// How often it looks for room.
const PERIOD: Duration = Duration::from_millis(500);

/// Returns true once the engine is not starved, or false if it is closed first.
pub(crate) async fn await_room(shared: &Arc<Shared>) -> Result<bool> {
    let mut swept = None;
    while shared.state.lock().is_starved {
        let (is_closing, lsn, revision) = {
            let state = shared.state.lock();
            (state.closing, state.head().lsn, state.revisions[usize::from(BLOBS.number())])
        };
        if is_closing {
            return shared.durable(lsn).await.map(|()| false);
        }
        if swept.replace(revision) != Some(revision) {
            let job = shared.clone();
            let (holes, lsn) = shared.host.unblock(move || gc::holes_before_checkpoint(&job)).await?;
            // Every later opening replays the frees, and so has no use for these bytes either.
            shared.durable(lsn).await?;
            let job = shared.clone();
            shared
                .host
                .unblock(move || {
                    holes.iter().try_for_each(|(segment, holes)| gc::punch(&job, *segment, holes))
                })
                .await?;
        }
        let job = shared.clone();
        shared.host.unblock(move || job.directory.measure()).await;
        let needed = shared.state.lock().live.bytes() * ROW_FACTOR + shared.options.log_ballast_bytes();
        if shared.directory.space().free > needed {
            tracing::info!("the disk has room for a checkpoint again");
            shared.state.lock().is_starved = false;
        } else {
            shared.unless_stopped(sleep(PERIOD)).await?;
        }
    }
    Ok(true)
}
