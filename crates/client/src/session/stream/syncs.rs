//! What one descriptor's `fsync` or `close` does to the streams of the node's other descriptors.
//!
//! It must store every write that has returned on the node, and leave no claim that a crash would turn into lost bytes. Ending every
//! stream does both. But sixteen ranks share a node and finish one after the other, and each would end the others' streams twice.
//!
//! So another descriptor's stream only stores what it has accepted. It keeps its claims if it has been offered a write since the sync
//! began. That write is concurrent with the sync, so it could have come just after it, and claimed the same bytes again.

use tokio::time::Instant;

use super::state::{Phase, Stream};

impl Stream {
    /// Returns once the writes that it has accepted by now are stored or lost, and it has either ended or been written to again.
    pub(super) async fn sync_for(&self, descriptor: u64) {
        if descriptor != self.descriptor {
            let (began, frontier) = (Instant::now(), self.flush_soon());
            self.until(|state| state.first_unstored() >= frontier).await;
            let state = self.state.lock();
            if state.phase == Phase::Accepting && state.last_offer > began {
                return;
            }
        }
        self.end().await;
    }

    /// Has its task flush the record that is being filled. Returns the frontier.
    fn flush_soon(&self) -> u64 {
        let state = &mut *self.state.lock();
        state.flush_before = state.frontier;
        self.news.notify_one();
        state.frontier
    }
}
