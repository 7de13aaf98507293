//! The files to which this client has lost buffered writes. It remembers them after they are closed.

use std::collections::BTreeSet;

use futures::future::join_all;
use protocol::FileId;

use super::{Session, State};
use crate::{Error, File, Result};

impl State {
    /// Call it under the same lock that records the loss, so that nobody finds the buffer empty and the file sound.
    pub(super) fn note_spoilt(&mut self, id: FileId) {
        let Some(open) = self.files.get(&id) else { return };
        tracing::warn!(file = %id, "the file lacks buffered writes; write it again from the start, or delete it");
        self.spoilt.insert(id, open.buffer.clone());
    }
}

impl Session {
    pub fn spoilt_files(&self) -> Vec<FileId> {
        let spoilt = &mut self.state.lock().spoilt;
        spoilt.retain(|_, buffer| buffer.is_spoilt());
        spoilt.keys().copied().collect()
    }

    /// Fails if a file lacks writes that returned here.
    pub async fn check_unspoilt(&self, file: &File) -> Result<()> {
        let Some(buffer) = self.state.lock().spoilt.get(&file.id()).cloned() else { return Ok(()) };
        buffer.review_losses(file).await;
        if buffer.is_spoilt() { Err(Error::Lost(file.id())) } else { Ok(()) }
    }

    /// A truncate by this client is complete.
    pub fn note_truncated(&self, id: FileId, size: u64) {
        if let Some(buffer) = self.state.lock().spoilt.get(&id) {
            buffer.losses(|losses| losses.truncate(size));
        }
    }

    /// The file has been deleted. Descriptors that are still open on it go on failing.
    pub fn forget_spoilt(&self, id: FileId) {
        self.state.lock().spoilt.remove(&id);
    }

    /// The files that [`Self::drain_all`] waits for.
    pub fn files_with_buffered_writes(&self) -> BTreeSet<FileId> {
        let state = self.state.lock();
        state.files.iter().filter(|(_, open)| !open.buffer.is_empty()).map(|(&id, _)| id).collect()
    }

    /// Waits for every buffered write.
    pub async fn drain_all(&self) {
        let buffers: Vec<_> = {
            let state = self.state.lock();
            state
                .files
                .values()
                .map(|open| &open.buffer)
                .filter(|buffer| !buffer.is_empty())
                .cloned()
                .collect()
        };
        join_all(buffers.iter().map(|buffer| buffer.drain())).await;
    }
}
