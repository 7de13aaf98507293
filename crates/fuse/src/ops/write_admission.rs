//! Gets a write's bytes out of the buffer of the thread that read it from the kernel.
//!
//! Usually they are encoded on the spot. When the budget is spent, the reader waits its turn. But the last free reader must
//! not, or every other call would queue behind a whole checkpoint's writes. Nor may any wait for a cluster that is stuck: even a killed process
//! needs its closes answered before it can end. So in those cases, writes wait in
//! nameless local files. They are not answered until they are on the servers, so nothing is lost with those.
//! The kernel has one queue for all users, so a reader that waits for one user's budget makes everyone wait. While
//! several users are active, readers therefore never wait, and every write beyond its user's budget goes to such a file.
//! Those files have a budget too, and a write that finds no room in it fails with `ENOBUFS`. So does one that
//! finds their disk full, once its user's budget has stopped moving.
//!
//! Writes of mapped pages cannot be refused. Only a few of each user's go this way at once, and the rest wait in memory,
//! with no deadline. [`crate::limits::dirty_limit`] bounds those.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tokio::runtime::Handle;

use crate::failure::Result;
use crate::kernel::write::Write;
use crate::volume::Volume;

/// What each parked write counts for, whatever its length. It takes one of the mount's descriptors, and the disk bounds its bytes.
pub(crate) const PARKED_COST: usize = 1 << 20;

impl Volume {
    /// Returns the rest of the work. It may block, so it must not be called from a task.
    pub(crate) fn take_in(self: &Arc<Self>, write: Write, bytes: &[u8]) -> BoxFuture<'static, Result<()>> {
        if !write.is_of_mapped_pages() {
            return self.take_in_now(write, bytes);
        }
        let (volume, file) = (self.clone(), write.file.clone());
        let pages = (write.offset, Bytes::copy_from_slice(bytes));
        let written = self.take_in_pages(write, pages.1.clone());
        let users = self.files.opens.read_write(file.node()).iter().map(|storer| storer.user).collect();
        Box::pin(async move { volume.files.mappings.keep_on_failure(&file, users, pages, written).await })
    }

    fn take_in_pages(self: &Arc<Self>, write: Write, bytes: Bytes) -> BoxFuture<'static, Result<()>> {
        if let Some(turn) = self.writebacks.try_acquire(write.file.user) {
            return holding(turn, self.take_in_now(write, &bytes));
        }
        let volume = self.clone();
        Box::pin(async move {
            let _turn = volume.writebacks.acquire(write.file.user).await;
            volume.write_copy(write, bytes).await
        })
    }

    fn take_in_now(self: &Arc<Self>, write: Write, bytes: &[u8]) -> BoxFuture<'static, Result<()>> {
        let (runtime, user, cost) = (Handle::current(), write.file.user, write.cost());
        let at_once = self.writes.try_borrow(user, cost);
        let _all = at_once.is_none().then(|| self.connection.readers.keep_all());
        let after_waiting =
            || match self.recent_users.share_the_mount() || !self.connection.readers.is_any_free() {
                true => None,
                false => runtime.block_on(self.writes.borrow_unless_stuck(user, cost)),
            };
        if let Some(loan) = at_once.or_else(after_waiting) {
            return holding(loan, self.start_write(&write, bytes));
        }
        let room = self.parked.try_borrow(user, PARKED_COST);
        let has_room = room.is_some();
        match room.map(|room| (room, self.parking.park(bytes))) {
            Some((room, Ok(parked))) => return holding(room, self.clone().resume(write, parked).boxed()),
            Some((_, Err(error))) => tracing::warn!("cannot park a write in a temporary file: {error}"),
            None => {}
        }
        if write.is_of_mapped_pages() {
            // A refusal would lose them.
            return self.clone().write_copy(write, Bytes::copy_from_slice(bytes)).boxed();
        }
        // Any user can fill the directory. Only if there is none, which is the operator's doing, do others have to wait.
        let loan = if !has_room && self.recent_users.share_the_mount() {
            None
        } else if self.parking.exists() || self.recent_users.share_the_mount() {
            runtime.block_on(self.writes.borrow_unless_stuck(user, cost))
        } else {
            match runtime.block_on(self.writes.borrow_in_time(&self.client, user, cost)) {
                Ok(loan) => Some(loan),
                Err(failure) => return ready(Err(failure)).boxed(),
            }
        };
        let Some(loan) = loan else {
            tracing::warn!(user, "refused a write, because it has no room to wait in a temporary file");
            return ready(Err(Errno::ENOBUFS.into())).boxed();
        };
        holding(loan, self.start_write(&write, bytes))
    }

    async fn write_copy(self: Arc<Self>, write: Write, bytes: Bytes) -> Result<()> {
        let _loan = self.writes.borrow_in_time(&self.client, write.file.user, write.cost()).await?;
        self.start_write(&write, &bytes).await
    }

    async fn resume(self: Arc<Self>, write: Write, parked: File) -> Result<()> {
        let _loan =
            self.writes.borrow_in_time(&self.client, write.file.user, write.cost() + write.length).await?;
        let mut bytes = vec![0; write.length];
        let unpark = move || parked.read_exact_at(&mut bytes, 0).map(|()| bytes);
        let Ok(Ok(bytes)) = tokio::task::spawn_blocking(unpark).await else {
            tracing::warn!("cannot read a parked write back from its temporary file");
            return Err(Errno::EIO.into());
        };
        self.start_write(&write, &bytes).await
    }
}

fn holding(
    loan: impl Send + 'static,
    work: BoxFuture<'static, Result<()>>,
) -> BoxFuture<'static, Result<()>> {
    work.inspect(|_| drop(loan)).boxed()
}
