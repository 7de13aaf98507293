//! Frees the records of files that were deleted or cut, a few at a time.

use std::sync::Arc;

use tokio::time::{Duration, sleep};

use crate::book;
use crate::server::Server;

/// Between steps, so that clients get the lock. It still frees some 50,000 records a second.
const PAUSE: Duration = Duration::from_millis(1);

pub(super) async fn run(server: Arc<Server>) {
    loop {
        server.vault.room().await;
        let freed = book::free_some(&mut server.vault.lock(), &server.config.tuning);
        match freed {
            Ok(true) => sleep(PAUSE).await,
            Ok(false) => server.garbage.notified().await,
            Err(_) => return,
        }
    }
}
