//! `fcntl` and `flock` locks. The kernel keeps none of its own: every one goes to the metadata service.

use std::ops::RangeInclusive;

use client::namespace::{Lock, LockFamily, LockMode, LockOwner};
use fuser::{FileHandle, LockType};

use crate::volume::{Result, Volume};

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
    /// Closing any descriptor of a file releases all of a process's `fcntl` locks on it.
    pub(crate) fn on_close(file: FileHandle, owner: fuser::LockOwner) -> Self {
        Self {
            file,
            family: LockFamily::Range,
            owner,
            kind: LockType::Unlock,
            range: Lock::EVERYTHING,
            pid: 0,
        }
    }

    /// None if it asks to unlock.
    fn lock(&self) -> Option<Lock> {
        let mode = match self.kind {
            LockType::Read => LockMode::Shared,
            LockType::Write => LockMode::Exclusive,
            LockType::Unlock => return None,
        };
        let (family, range, pid) = (self.family, self.range.clone(), self.pid);
        Some(Lock { family, owner: LockOwner(self.owner.0), mode, range, pid })
    }
}

impl Volume {
    /// Finds a lock that is in the way.
    pub(crate) async fn test_lock(&self, request: LockRequest) -> Result<Option<Lock>> {
        let Some(lock) = request.lock() else { return Ok(None) };
        Ok(self.files.get(request.file)?.handle.test_lock(lock).await?)
    }

    pub(crate) async fn set_lock(&self, request: LockRequest, wait: bool) -> Result<()> {
        let handle = &self.files.get(request.file)?.handle;
        Ok(match request.lock() {
            Some(lock) if wait => handle.lock(lock).await,
            Some(lock) => handle.try_lock(lock).await,
            None => handle.unlock(request.family, LockOwner(request.owner.0), request.range).await,
        }?)
    }
}
