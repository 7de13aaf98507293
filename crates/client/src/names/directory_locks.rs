//! Locks on directories, which are locks on the bytes of one nameless file: see [`OpenLockFile`].

use std::time::Duration;

use protocol::FileId;
use protocol::namespace::{Access, Credentials, Intent, Lock, LockFamily, LockMode, LockOwner, OpenLockFile};

use super::Client;
use crate::{Error, Handle, Result};

/// The file stays open this long, so that a series of locks shares one commit.
const LINGER: Duration = Duration::from_secs(10);

impl Client {
    /// Takes an exclusive lock on a directory, which lasts until the result is dropped. Unless it may
    /// `wait`, it is refused if another has one.
    pub async fn lock_directory(&self, directory: FileId, wait: bool) -> Result<Handle> {
        let (family, mode, range) = (LockFamily::Range, LockMode::Exclusive, directory.0..=directory.0);
        // With no process id, a holder that loses the lock is never taken for killed. It stops the mount until it lets go.
        let lock = Lock { family, owner: LockOwner(self.host().random()), mode, range, pid: 0, uid: 0 };
        loop {
            let last = *self.0.lock_file.lock();
            let handle = match last.and_then(|id| Handle::reopen(self, id)) {
                Some(handle) => handle,
                None => {
                    self.open_lock_file().await?;
                    continue;
                }
            };
            match if wait { handle.lock(lock.clone()).await } else { handle.try_lock(lock.clone()).await } {
                // The file was buried while this client had no lease.
                Err(Error::Stale) => *self.0.lock_file.lock() = None,
                outcome => return outcome.map(|()| handle),
            }
        }
    }

    async fn open_lock_file(&self) -> Result<()> {
        let root = self.as_user(Credentials::ROOT);
        // Not through `ask`: this changes nothing that a lost lock may have guarded.
        let open = |hold, _| async move { Ok(self.meta().call(OpenLockFile(hold)).await??) };
        let committed = root.with_hold(Intent::default(), open).await?;
        let handle = root.adopt_or_open(committed, Access::READ).await?;
        *self.0.lock_file.lock() = Some(handle.id());
        self.host().detach(async move {
            tokio::time::sleep(LINGER).await;
            drop(handle);
        });
        Ok(())
    }
}
