//! The files to which this client has lost buffered writes. It remembers them after they are closed.

use std::sync::Arc;

use futures::future::join_all;
use protocol::{FileId, Generation};

use super::{Buffer, OpenFile, Session, State};
use crate::{Error, Result};

/// A spoilt file's buffer, which is what knows of its losses.
pub(super) struct Spoilt {
    pub buffer: Arc<Buffer>,
    /// The latest truncate that the client knew of at the loss.
    generation: Generation,
}

impl State {
    /// Call it under the same lock that records the loss, so that nobody finds the buffer empty and the file sound.
    pub(super) fn note_spoilt(&mut self, id: FileId) {
        let Some(OpenFile { buffer, file, .. }) = self.files.get(&id) else { return };
        tracing::warn!(file = %id, "the file lacks buffered writes; write it again from the start, or delete it");
        self.spoilt.insert(id, Spoilt { buffer: buffer.clone(), generation: file.learnt().0 });
    }
}

impl Session {
    pub fn spoilt_files(&self) -> Vec<FileId> {
        let spoilt = &mut self.state.lock().spoilt;
        spoilt.retain(|_, file| file.buffer.losses(|losses| losses.has_spoilt_file()));
        spoilt.keys().copied().collect()
    }

    /// Fails if a file lacks writes that returned here. If the loss has been reported, and somebody has truncated the file
    /// since, it is taken to have been written again by other nodes.
    pub fn check_unspoilt(&self, id: FileId, generation: Generation) -> Result<()> {
        let state = self.state.lock();
        let Some(Spoilt { buffer, generation: at_loss }) = state.spoilt.get(&id) else { return Ok(()) };
        let is_spoilt = buffer
            .losses(|losses| losses.is_unreported() || losses.has_spoilt_file() && generation <= *at_loss);
        if is_spoilt { Err(Error::Lost(id)) } else { Ok(()) }
    }

    /// A truncate by this client is complete.
    pub fn note_truncated(&self, id: FileId, size: u64) {
        if let Some(file) = self.state.lock().spoilt.get(&id) {
            file.buffer.losses(|losses| losses.truncate(size));
        }
    }

    /// The file has been deleted. Descriptors that are still open on it go on failing.
    pub fn forget_spoilt(&self, id: FileId) {
        self.state.lock().spoilt.remove(&id);
    }

    /// Waits for the writes of files that were closed without waiting, as by a process that was killed.
    pub async fn drain_closed_files(&self) {
        if self.has_buffered_writes() {
            self.drain_if(|open| open.descriptors.is_empty()).await;
        }
    }

    /// Waits for every buffered write. Returns the files that have a loss which no sync has reported.
    pub async fn drain_all(&self) -> Vec<FileId> {
        self.drain_if(|_| true).await;
        let state = self.state.lock();
        let unreported = state.spoilt.iter().filter(|(_, file)| file.buffer.losses(|it| it.is_unreported()));
        unreported.map(|(&id, _)| id).collect()
    }

    async fn drain_if(&self, condition: impl Fn(&OpenFile) -> bool) {
        let buffers: Vec<_> = {
            let state = self.state.lock();
            let chosen = state.files.values().filter(|open| condition(open) && !open.buffer.is_empty());
            chosen.map(|open| open.buffer.clone()).collect()
        };
        join_all(buffers.iter().map(|buffer| buffer.drain())).await;
    }
}
