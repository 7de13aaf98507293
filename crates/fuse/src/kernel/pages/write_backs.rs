//! Writes a mapping's dirty pages back, and sees that other nodes' mappings show them.
//!
//! The kernel is answered when both are done, unless an eviction here needs the answer first. That eviction may be for another
//! node's write-back of the same page, which would in turn be waiting for this one. The kernel is then answered once the
//! bytes are on disk, and the next `msync`, `fsync` or `close` waits for the other nodes, with no page locked.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use futures::future::try_join_all;

use crate::failure::Result;
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::mappings::Mappings;
use crate::kernel::pages::runs::Runs;
use crate::kernel::pages::twins::{TwinFile, Twins};

impl Mappings {
    pub(crate) async fn write_back(&self, file: &OpenFile, offset: u64, pages: Bytes) -> Result<()> {
        let range = offset..offset + pages.len() as u64;
        match self.has_twins {
            true => self.write_differences(file, offset, pages).await?,
            false => file.handle.write_back(offset, &pages, None).await?,
        }
        let state = self.write_backs(file.node()).unwrap_or_default();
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
        let Some(state) = self.write_backs(file.node()) else { return Ok(()) };
        let (count, untold) = state.untold.lock().clone();
        try_join_all(untold.iter().map(|range| Box::pin(file.handle.await_mappings(range)))).await?;
        let mut now = state.untold.lock();
        if now.0 == count {
            now.1 = Runs::default();
        }
        Ok(())
    }

    pub(super) async fn write_differences(&self, file: &OpenFile, offset: u64, pages: Bytes) -> Result<()> {
        let asked = pages.clone();
        let twin = self.with_twins(file.node(), move |twins, _| twins.of(offset, &asked)).await?;
        file.handle.write_back(offset, &pages, Some(&twin)).await?;
        self.with_twins(file.node(), move |twins, home| twins.set(home, offset, &pages)).await
    }

    /// For pages that the kernel is about to be given. It fills them up to `length` with zeros.
    pub(super) async fn keep_twins(
        &self,
        node: INodeNo,
        offset: u64,
        bytes: &[u8],
        length: usize,
    ) -> Result<()> {
        let mut pages = bytes.to_vec();
        pages.resize(length, 0);
        self.with_twins(node, move |twins, home| twins.set(home, offset, &pages)).await
    }

    async fn with_twins<T: Send + 'static>(
        &self,
        node: INodeNo,
        work: impl FnOnce(&mut Twins, &Arc<TwinFile>) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let run = async {
            let open = async || self.parking.park(&[]).map(|file| Arc::new(TwinFile::new(file)));
            let home = self.twin_file.get_or_try_init(open).await?.clone();
            let twins = self.twins(node).ok_or(io::ErrorKind::NotFound)?;
            tokio::task::spawn_blocking(move || work(&mut twins.blocking_lock(), &home)).await?
        };
        run.await.map_err(|error: io::Error| {
            tracing::warn!(
                "a mapping has failed, because its pages cannot be kept in a temporary file: {error}"
            );
            Errno::EIO.into()
        })
    }
}
