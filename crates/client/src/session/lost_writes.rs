//! The files to which this client has lost buffered writes. It remembers them after they are closed.

use std::collections::BTreeSet;

use futures::future::join_all;
use protocol::FileId;
use protocol::namespace::DateLoss;
use tokio::time::sleep;

use super::{Session, State};
use crate::session::keepalive::PAUSE;
use crate::{Error, File, Result};

impl State {
    /// Call it under the same lock that records the loss, so that nobody finds the buffer empty and the file sound.
    pub(super) fn note_spoilt(&mut self, id: FileId) {
        let Some(open) = self.files.get(&id) else { return };
        tracing::warn!(file = %id, "the file lacks buffered writes; write it again from the start, or delete it");
        open.buffer.losses(|losses| losses.note_own_writer(open.file.writer()));
        self.spoilt.insert(id, open.buffer.clone());
        self.undated.insert(id, open.file.layout().groups.clone());
    }
}

impl Session {
    /// Asks for epochs that the groups had not gone beyond when the lost writes were accepted. It runs for the life of the client.
    pub(super) async fn date_losses(&self) {
        let undated = |state: &State, id| state.spoilt.get(&id)?.losses(|it| it.undated());
        loop {
            let (id, groups, latest) = self
                .until(|state| {
                    let (&id, groups) = state.undated.first_key_value().filter(|_| state.lease.is_some())?;
                    Some((id, groups.clone(), undated(state, id)))
                })
                .await;
            let epochs = match latest {
                Some((accepted, lease)) => {
                    let (age, trusts_clock) =
                        (self.host.uptime().saturating_sub(accepted), self.servers.options().trusts_clocks);
                    self.patient.call(DateLoss { groups, lease, age, trusts_clock }).await
                }
                None => Ok(Vec::new()),
            };
            let Ok(epochs) = epochs.inspect_err(|error| tracing::warn!(%error, "cannot report lost writes"))
            else {
                sleep(PAUSE).await;
                continue;
            };
            let state = &mut *self.state.lock();
            if undated(state, id) == latest {
                state.spoilt.get(&id).inspect(|buffer| buffer.losses(|losses| losses.note_epochs(epochs)));
                state.undated.remove(&id);
                self.lease_news.notify_waiters();
            }
        }
    }

    /// Waits until [`Self::date_losses`] has seen to this file.
    pub(super) async fn await_dated(&self, id: FileId) {
        self.until(|state| (!state.undated.contains_key(&id)).then_some(())).await
    }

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
    pub async fn drain_all(&self) -> Result<()> {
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
        join_all(buffers.iter().map(|buffer| buffer.drain())).await.into_iter().collect()
    }
}
