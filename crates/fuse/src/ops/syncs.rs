//! `sync` and `syncfs`, where they arrive through the [bell](crate::kernel::sync_bell).

use fuser::Errno;

use crate::volume::Volume;

impl Volume {
    /// Call this after a write has been buffered, and before it is answered.
    pub(crate) fn arm_bell(&self) -> Result<(), Errno> {
        self.connection.bell.arm().map_err(|error| {
            tracing::error!("a write fails, because `sync` would not wait for it: {error}");
            Errno::EIO
        })
    }

    /// Waits for every buffered write. Returns false if some are missing, and only the bell's own write can say so.
    pub(crate) async fn answer_bell(&self) -> bool {
        let synced = tokio::select! {
            biased;
            error = self.client.identity().evicted() => Err(error.into()),
            synced = self.client.sync_all() => synced,
        };
        let Err(error) = synced else { return true };
        tracing::warn!("`syncfs` fails: {error}");
        // The next call must fail too.
        let is_armed = self.arm_bell().is_ok();
        let noted = self.connection.note_sync_error().await;
        noted.inspect_err(|error| tracing::warn!("only one `syncfs` at a time may fail: {error}")).is_ok()
            && is_armed
    }
}
