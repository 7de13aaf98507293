//! The scrubber reads everything slowly, so that rot is healed before it meets a second fault.

use std::sync::Arc;
use std::time::Duration;

use host::BLOCK;
use protocol::store::Priority;
use tokio::time::{Instant, sleep};

use crate::book::{self, Result};
use crate::server::Server;

const PAGE: usize = 64;
/// It sleeps off what it has read once that comes to this long.
const NAP: Duration = Duration::from_millis(100);

pub(super) async fn run(server: Arc<Server>) {
    let mut last_pass = Duration::ZERO;
    loop {
        sleep(server.config.tuning.scrub_rest + last_pass).await;
        let began = Instant::now();
        // Damage to the index stops the vault. The server then starts over, blank.
        if server.vault.scrub().await.is_err() || pass(&server).await.is_err() {
            return;
        }
        last_pass = began.elapsed();
    }
}

async fn pass(server: &Server) -> Result<()> {
    let mut owed = Duration::ZERO;
    loop {
        let page = book::next_to_scrub(&server.vault.lock(), PAGE)?;
        for (key, entry) in &page {
            let Some(fragment) = entry.fragment else { continue };
            server.pace.admit(Priority::Background, fragment.len()).await;
            let blocks = entry.header.stripe.all_blocks(key.tenure().seat);
            server.read_blocks(key.tenure(), &entry.header, fragment, blocks).await;
            owed += Duration::from_secs_f64(
                (fragment.len() + BLOCK) as f64 / server.config.tuning.scrub_rate as f64,
            );
            if owed >= NAP {
                sleep(std::mem::take(&mut owed)).await;
            }
        }
        book::note_scrubbed(&mut server.vault.lock(), page.last().map(|(key, _)| *key))?;
        if page.is_empty() {
            return Ok(());
        }
    }
}
