//! `fcntl` and `flock` locks. The kernel keeps none of its own: every one goes to the metadata service.

use std::ops::RangeInclusive;
use std::time::Duration;

use client::Handle;
use client::namespace::{Lock, LockFamily, LockMode, LockOwner};
use fuser::{FileHandle, LockType};

use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::volume::Volume;

/// How long a `close` waits for its locks to pass on. The kernel sends no signal to a process that is already exiting,
/// so nothing else could end that wait. The locks then pass on in the background.
const CLOSE_WAIT_MAX: Duration = Duration::from_secs(2);

/// A `flock`, or a lock of an open file description, goes with the last close, which the kernel reports only after that call
/// has returned. So before any close returns, the service is told to ask this mount before it refuses a try for such a lock.
pub(crate) async fn announce_close(handle: &Handle) {
    if !matches!(tokio::time::timeout(CLOSE_WAIT_MAX, handle.announce_close()).await, Ok(Ok(()))) {
        tracing::debug!(file = %handle.id(), "a close returns before the service has been told of it");
    }
}

/// A request about a lock, in the kernel's terms.
pub(crate) struct LockRequest {
    pub file: FileHandle,
    pub family: LockFamily,
    pub owner: fuser::LockOwner,
    pub kind: LockType,
    pub range: RangeInclusive<u64>,
    pub pid: u32,
}

impl LockRequest {
    /// None if it asks to unlock.
    fn lock(&self) -> Option<Lock> {
        let mode = match self.kind {
            LockType::Read => LockMode::Shared,
            LockType::Write => LockMode::Exclusive,
            LockType::Unlock => return None,
        };
        let (family, range, pid) = (self.family, self.range.clone(), self.pid);
        Some(Lock { family, owner: LockOwner(self.owner.0), mode, range, pid, uid: 0 })
    }
}

impl Volume {
    async fn at_true_offsets(&self, caller: &Caller, mut request: LockRequest) -> Result<LockRequest> {
        if request.family == LockFamily::Range {
            let (file, is_unlock) = (self.files.opens.get(request.file)?, request.kind == LockType::Unlock);
            request.range = self.files.true_range(caller, &file, request.range, is_unlock).await?;
        }
        Ok(request)
    }

    /// Finds a lock that is in the way.
    pub(crate) async fn test_lock(&self, caller: &Caller, request: LockRequest) -> Result<Option<Lock>> {
        let request = self.at_true_offsets(caller, request).await?;
        let Some(lock) = request.lock() else { return Ok(None) };
        Ok(self.files.opens.get(request.file)?.handle.test_lock(lock).await?)
    }

    /// Closing any descriptor of a file releases all of a process's `fcntl` locks on it.
    pub(crate) async fn unlock_on_close(&self, file: FileHandle, owner: fuser::LockOwner) -> Result<()> {
        let handle = &self.files.opens.get(file)?.handle;
        let unlock = handle.unlock_on_close(LockFamily::Range, LockOwner(owner.0), Lock::EVERYTHING);
        let Ok(unlocked) = tokio::time::timeout(CLOSE_WAIT_MAX, unlock).await else {
            tracing::debug!(file = %handle.id(), "a close returns before its locks have been released");
            return Ok(());
        };
        Ok(unlocked?)
    }

    pub(crate) async fn set_lock(&self, caller: &Caller, request: LockRequest, wait: bool) -> Result<()> {
        let request = self.at_true_offsets(caller, request).await?;
        let handle = &self.files.opens.get(request.file)?.handle;
        Ok(match request.lock() {
            Some(lock) if wait => handle.lock(lock).await,
            Some(lock) => handle.try_lock(lock).await,
            None => handle.unlock(request.family, LockOwner(request.owner.0), request.range).await,
        }?)
    }
}
