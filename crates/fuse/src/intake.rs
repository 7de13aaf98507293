//! Gets a write's bytes out of the buffer of the thread that read it from the kernel.
//!
//! Usually they are encoded on the spot. When the budget is spent, the reader waits its turn, and further
//! requests stay in the kernel. But readers must not wait for a cluster that is stuck: even a killed process
//! needs its closes answered before it can end. So once the budget has stopped moving, writes wait in
//! nameless local files. They are not answered until they are on the servers, so nothing is lost with those.
//! The kernel has one queue for all users, so a reader that waits for one user's budget makes everyone wait. While
//! several users are active, readers therefore never wait, and every write beyond its user's budget goes to such a file.
//! Those files have a budget too, and a write that finds no room in it fails with `ENOBUFS`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tokio::runtime::Handle;

use crate::budget::Loan;
use crate::data::Write;
use crate::volume::{Result, Volume};

/// A parked write counts for at least this much, because it also takes one of the mount's descriptors.
const LEAST_PARKED: usize = 1 << 20;
/// The mount counts as shared for this long after a second user's request.
const SHARED_FOR: Duration = Duration::from_secs(60);

impl Volume {
    /// Returns the rest of the work. It may block, so it must not be called from a task.
    pub(crate) fn take_in(self: &Arc<Self>, write: Write, bytes: &[u8]) -> BoxFuture<'static, Result<()>> {
        let (runtime, user, cost) = (Handle::current(), write.file.user, write.cost());
        let at_once = self.writes.try_borrow(user, cost);
        let after_waiting = || match self.recent_users.are_several(SHARED_FOR) {
            true => None,
            false => runtime.block_on(self.writes.borrow_unless_stuck(user, cost)),
        };
        if let Some(loan) = at_once.or_else(after_waiting) {
            return holding(loan, self.start_write(&write, bytes));
        }
        let Some(room) = self.parked.try_borrow(user, bytes.len().max(LEAST_PARKED)) else {
            tracing::warn!(user, "refused a write, because too many already wait in temporary files");
            return ready(Err(Errno::ENOBUFS.into())).boxed();
        };
        match park(bytes) {
            Ok(parked) => holding(room, self.clone().resume(write, parked).boxed()),
            Err(error) => {
                tracing::warn!("cannot park a write in a temporary file, so other calls must wait: {error}");
                match runtime.block_on(self.borrow_in_time(&self.writes, user, cost)) {
                    Ok(loan) => holding(loan, self.start_write(&write, bytes)),
                    Err(failure) => ready(Err(failure)).boxed(),
                }
            }
        }
    }

    async fn resume(self: Arc<Self>, write: Write, parked: File) -> Result<()> {
        let _loan = self.borrow_in_time(&self.writes, write.file.user, write.cost() + write.length).await?;
        let mut bytes = vec![0; write.length];
        let unpark = move || parked.read_exact_at(&mut bytes, 0).map(|()| bytes);
        let Ok(Ok(bytes)) = tokio::task::spawn_blocking(unpark).await else {
            tracing::warn!("cannot read a parked write back from its temporary file");
            return Err(Errno::EIO.into());
        };
        self.start_write(&write, &bytes).await
    }
}

fn holding(loan: Loan, work: BoxFuture<'static, Result<()>>) -> BoxFuture<'static, Result<()>> {
    work.inspect(|_| drop(loan)).boxed()
}

fn park(bytes: &[u8]) -> io::Result<File> {
    // Not /tmp, which is often in memory.
    let file = tempfile::tempfile_in(std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into()))?;
    file.write_all_at(bytes, 0).map(|()| file)
}
