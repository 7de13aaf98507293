//! What one descriptor's `fsync` or `close` does to the streams of the node's other descriptors.
//!
//! It must store every write that has returned on the node, and leave no claim that a crash would turn into lost bytes. Ending every
//! stream does both. But sixteen ranks share a node and finish one after the other, and each would end the others' streams twice.
//!
//! So another descriptor's stream only stores what it has accepted. It keeps its claims if it has been offered a write since the sync
//! began. That write is concurrent with the sync, so it could have come just after it, and claimed the same bytes again.
//!
//! Under a mount no such write can be offered, because the kernel locks the inode for the whole `fsync`. So a write also counts if its
//! caller is [found waiting](super::Handle::look_for_waiting_writes) there.

use tokio::time::Instant;

use super::state::{Phase, Stream};

impl Stream {
    /// Returns once the writes that it has accepted by now are stored or lost, and it has either ended or been written to again.
    pub(super) async fn sync_for(&self, descriptor: u64) {
        if descriptor != self.descriptor {
            let (began, frontier) = (Instant::now(), self.flush_soon());
            self.until(|state| state.first_unstored() >= frontier).await;
            let is_written = self.state.lock().last_offer > began || self.has_waiting_write().await;
            if is_written && self.state.lock().phase == Phase::Accepting {
                return;
            }
        }
        self.end().await;
    }

    /// Whether its next write has begun, but cannot be offered yet. That then counts as an offer.
    pub(super) async fn has_waiting_write(&self) -> bool {
        let (Some(look), written) = (self.waiting_writes.get(), self.accepted()) else { return false };
        let is_waiting = look(written.start..=written.end).await;
        if is_waiting {
            let state = &mut *self.state.lock();
            state.last_offer = Instant::now();
            state.keep_rights();
        }
        is_waiting
    }

    /// Has its task flush the record that is being filled. Returns the frontier.
    fn flush_soon(&self) -> u64 {
        let state = &mut *self.state.lock();
        state.flush_before = state.frontier;
        self.news.notify_one();
        state.frontier
    }
}
