//! Writes a mapping's dirty pages back, and sees that other nodes' mappings show them.
//!
//! The kernel is answered when both are done, unless an eviction here needs the answer first. That eviction may be for another
//! node's write-back of the same page, which would in turn be waiting for this one. The kernel is then answered once the
//! bytes are on disk, and the next `msync`, `fsync` or `close` waits for the other nodes, with no page locked.

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::runs::Runs;
use crate::failure::Result;
use crate::ops::open::OpenFile;
use crate::volume::Volume;

/// One node's.
#[derive(Default)]
pub(super) struct WriteBacks {
    /// How many evictions are under way.
    evictions: watch::Sender<usize>,
    /// How many write-backs were answered early, and the bytes that other nodes may not show yet.
    untold: Mutex<(u64, Runs)>,
}

impl WriteBacks {
    /// Runs an eviction, to its end even if the result is dropped.
    pub(super) fn during<F>(&self, eviction: F) -> tokio::task::JoinHandle<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let evictions = self.evictions.clone();
        tokio::spawn(async move {
            evictions.send_modify(|count| *count += 1);
            eviction.await;
            evictions.send_modify(|count| *count -= 1);
        })
    }
}

impl Volume {
    pub(crate) async fn write_back(&self, file: &OpenFile, offset: u64, pages: Bytes) -> Result<()> {
        let range = offset..offset + pages.len() as u64;
        match self.options.shared_maps {
            true => file.handle.write_back(offset, &pages, None).await?,
            false => self.write_differences(file, offset, pages).await?,
        }
        let state = self.mappings.write_backs(file.node()).unwrap_or_default();
        let mut evictions = state.evictions.subscribe();
        tokio::select! {
            biased;
            _ = evictions.wait_for(|&count| count > 0) => {}
            told = file.handle.await_mappings(range.clone()) => return Ok(told?),
        }
        let (count, untold) = &mut *state.untold.lock();
        *count += 1;
        untold.add(range);
        Ok(())
    }

    /// Returns once other nodes' mappings show every write-back that has been answered.
    pub(crate) async fn finish_write_backs(&self, file: &OpenFile) -> Result<()> {
        let Some(state) = self.mappings.write_backs(file.node()) else { return Ok(()) };
        let (count, untold) = state.untold.lock().clone();
        try_join_all(untold.iter().map(|range| Box::pin(file.handle.await_mappings(range)))).await?;
        let mut now = state.untold.lock();
        if now.0 == count {
            now.1 = Runs::default();
        }
        Ok(())
    }
}
