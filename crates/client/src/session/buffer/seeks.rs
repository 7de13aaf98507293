//! Seeks for data and holes that take the buffer into account.

use std::time::Duration;

use protocol::allocation::HOLE_BLOCK;
use protocol::namespace::{Body, Contents};
use tokio::time::timeout;

use crate::session::Handle;
use crate::{Result, Sought};

/// A seek does not wait for a stream that has stored nothing for this long. One whose node has been fenced needs the metadata
/// service to learn that.
const STREAM_STALL_MAX: Duration = Duration::from_secs(2);

impl Handle {
    /// The file's size, and the first offset from `offset` on of what is sought. That is the size if there is none.
    pub async fn seek(&self, sought: Sought, offset: u64) -> Result<(u64, u64)> {
        let buffer = &self.0.watch.buffer;
        // Claimed bytes count as data, so the streams are ended only to find the holes that they would leave.
        let patience = STREAM_STALL_MAX.saturating_sub(buffer.streams.stalled_for());
        let (_have_ended, ()) =
            futures::join!(timeout(patience, buffer.streams.end_all()), buffer.drain_runs());
        let (size, solid) = match self.leased_size_and_solid_prefix() {
            Some(known) => known,
            None => (self.measure().await?.size, 0),
        };
        self.check_end(size).await?;
        // Reading a lost write fails, and a program must not skip that.
        let has_lost = buffer.losses(|losses| losses.unreadable_in(&(offset..u64::MAX)).is_some());
        let solid = if has_lost || self.is_wary() { size } else { solid };
        let found = match sought {
            _ if offset >= size => size,
            Sought::Data if offset < solid => offset,
            _ if solid >= size => size,
            _ => Box::pin(self.file().seek(sought, offset.max(solid - solid % HOLE_BLOCK)..size)).await?,
        };
        Ok((size, found))
    }

    /// While nobody may write the file, the cache has both, and a dense file needs no request.
    fn leased_size_and_solid_prefix(&self) -> Option<(u64, u64)> {
        let known = self.0.client.name_cache().leased(self.id(), |inode| match &inode.body {
            Body::File(Contents { closed: Some(closed), allocation, .. }) => {
                Some((closed.reach.end, allocation.solid))
            }
            _ => None,
        });
        known?.0
    }
}
