//! Appends. Each takes a lock of a family of its own, measures the file, and writes there.

use std::sync::Arc;

use protocol::namespace::{LeaseId, Lock, LockFamily, LockMode, LockOwner, Refusal};
use protocol::size::Reach;
use tokio::time::Instant;

use super::buffer::WHOLE_FILE;
use super::{Change, Handle};
use crate::{Error, Liveness, Result, Sequel};

/// The right to append to a file, which no other append has until this is dropped.
pub struct AppendTurn {
    handle: Handle,
    /// When it was asked for, until its first piece is written.
    asked: Option<Instant>,
}

impl Handle {
    /// Like [`Self::append`], but never buffered.
    pub async fn append_through(&self, bytes: &[u8]) -> Result<u64> {
        let lease = self.prepare_append().await?;
        let written = self.await_append_turn().await?.write(lease, bytes, Sequel::No).await?;
        Ok(written.expect("no end was asked for").end)
    }

    /// Waits for the turn, in order to append several pieces with no other append between them.
    pub async fn await_append_turn(&self) -> Result<AppendTurn> {
        // With a descriptor of its own, a lapse in the middle fails this append and no other.
        let turn = Handle::reopen(&self.0.client, self.id()).ok_or(Refusal::NotFound)?;
        if let Some(standing) = self.0.watch.standing.get() {
            turn.0.watch.standing.get_or_init(|| standing.clone());
        }
        if let Some(run) = self.0.watch.run.get() {
            turn.0.watch.run.get_or_init(|| run.clone());
        }
        let asked = Some(Instant::now());
        self.0
            .watch
            .session
            .in_time(turn.lock(turn.append_lock()))
            .await
            .map_err(|_| Error::NoAppendTurn)??;
        Ok(AppendTurn { handle: turn, asked })
    }

    pub(super) fn append_lock(&self) -> Lock {
        Lock {
            family: LockFamily::Append,
            owner: LockOwner(self.0.watch.descriptor.0),
            mode: LockMode::Exclusive,
            range: Lock::EVERYTHING,
            pid: 0,
            uid: 0,
        }
    }

    /// Appends one piece, and returns where it went, unless its [`Sequel`] has kept it from being written.
    ///
    /// A piece that fails or is given up may still be under way. So only success gives the turn back.
    pub async fn append_in_turn(
        &self,
        mut turn: AppendTurn,
        bytes: &[u8],
        sequel: Sequel,
    ) -> Result<(Option<Reach>, AppendTurn)> {
        let written = turn.write(self.prepare_append().await?, bytes, sequel).await?;
        Ok((written, turn))
    }

    /// Returns the lease of the caller's locks, if it has any.
    async fn prepare_append(&self) -> Result<Option<LeaseId>> {
        self.drain().await?;
        self.review_losses().await;
        // This is not kept while the append waits for its turn, because the append before it would wait for it.
        Ok(self.0.watch.begin_change()?.map(|change| change.lease()))
    }

    async fn write_at_end(
        self,
        bytes: &[u8],
        sequel: Sequel,
        began: Instant,
        _change: Option<Change>,
    ) -> Result<Option<Reach>> {
        self.0.watch.buffer.losses(|losses| losses.note_own_writer(self.file().writer()));
        self.around_buffer(WHOLE_FILE, self.file().write_at_end(bytes, sequel, began)).await
    }
}

impl AppendTurn {
    /// The descriptor that holds the turn. The turn passes on only once the changes that were made through it are decided.
    pub(super) fn handle(&self) -> &Handle {
        &self.handle
    }

    async fn write(&mut self, lease: Option<LeaseId>, bytes: &[u8], sequel: Sequel) -> Result<Option<Reach>> {
        let (turn, began) = (self.handle.clone(), self.asked.take().unwrap_or_else(Instant::now));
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
        self.handle.0.client.host().detach(async move {
            let end = liveness.scope(turn.write_at_end(&bytes, sequel, began, change)).await;
            let _caller_is_gone = done.send(end);
        });
        result.await.unwrap_or(Err(Refusal::Lapsed.into()))
    }
}
