//! Appends. Each takes a lock of a family of its own, measures the file, and writes there.

use std::sync::Arc;

use protocol::namespace::{Access, Lock, LockFamily, LockMode, LockOwner, Refusal};

use super::buffer::WHOLE_FILE;
use super::{Change, Handle};
use crate::file::Guard;
use crate::{Liveness, Result};

impl Handle {
    /// Like [`Self::append`], but never buffered.
    pub async fn append_through(&self, bytes: &[u8]) -> Result<u64> {
        self.drain().await?;
        // An append reads the size, so other clients must stop buffering.
        self.declare_access(Access::READ).await?;
        // This is not kept while the append waits for its turn, because the append before it would wait for it.
        let lease = self.0.watch.begin_change()?.map(|change| change.lease());
        // With a descriptor of its own, a lapse in the middle fails this append and no other.
        let turn = Handle::reopen(&self.0.client, self.id()).ok_or(Refusal::NotFound)?;
        let owner = LockOwner(turn.0.watch.descriptor.0);
        let lock = Lock {
            family: LockFamily::Append,
            owner,
            mode: LockMode::Exclusive,
            range: Lock::EVERYTHING,
            pid: 0,
            uid: 0,
        };
        self.0.watch.session.in_time(turn.lock(lock)).await??;
        let change = turn.0.watch.begin_change()?;
        if lease.is_some_and(|lease| change.as_ref().is_none_or(|change| change.lease() != lease)) {
            return Err(Refusal::Lapsed.into());
        }

        // The append goes on even if the caller stops waiting, for as long as that cannot undo a later write. Until it
        // ends, `change` keeps the caller's own locks.
        let (bytes, (done, result)) = (bytes.to_vec(), tokio::sync::oneshot::channel());
        let waiting = Arc::new(());
        let waiter = Arc::downgrade(&waiting);
        let liveness = Liveness::current().and(move || waiter.strong_count() > 0);
        self.0.client.host().detach(async move {
            let end = liveness.scope(turn.write_at_end(&bytes, change)).await;
            let _caller_is_gone = done.send(end);
        });
        result.await.unwrap_or(Err(Refusal::Lapsed.into()))
    }

    async fn write_at_end(self, bytes: &[u8], _change: Option<Change>) -> Result<u64> {
        self.around_buffer(WHOLE_FILE, self.file().write_at_end(bytes)).await
    }
}
