//! Frees the records of files that were deleted or cut, a few at a time.
//!
//! Giving space back keeps a disk busy, most of all one that is told of each block. So it waits for the end
//! of a burst, such as the checkpoint that replaces the deleted one, unless the burst may need the room.
//! Checkpoints that follow one another with no lull do not keep it waiting: the server's share at most doubles.

use std::sync::Arc;

use tokio::time::{Duration, sleep};

use crate::server::Server;
use crate::shard;

/// Between steps, so that clients get the lock. It still frees some 50,000 records a second.
const PAUSE: Duration = Duration::from_millis(1);
/// How often it looks whether it must still wait.
const RECHECK: Duration = Duration::from_millis(250);
/// Room beyond what a burst may take, for others may be filling the same disk.
const MARGIN: u64 = 4 << 30;

pub(super) async fn run(server: Arc<Server>) {
    loop {
        while can_wait(&server) {
            sleep(RECHECK).await;
        }
        server.engine.ample_room().await;
        let freed = shard::free_some(&mut server.engine.lock(), &server.config.tuning);
        match freed {
            Ok(true) => {
                // These records have had their wait, and a deleted file's space must be back within a minute.
                server.engine.hurry_sweep();
                // Trimming after a truncate may have left a crowded chunk to the worker that reclaims.
                server.unreclaimed.notify_one();
                sleep(PAUSE).await;
            }
            Ok(false) => server.garbage.notified().await,
            Err(error) => return super::log_end("free", &error),
        }
    }
}

fn can_wait(server: &Server) -> bool {
    let space = server.engine.space();
    server.pace.reprieve(space.used).is_some_and(|bytes| space.free.saturating_sub(bytes) > MARGIN)
}
