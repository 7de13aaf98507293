//! A client that loses an exclusive lock stops changing the file system.
//!
//! The lock may be a lock file's, as in `flock LOCKFILE sudo command`. Nothing says which files that guards, nor which
//! processes or users work under it. So while this client holds one, all its changes depend on the lease:
//!
//! - A write needs the lease for each attempt, like a buffered one. If the lease lapses, the service fences every file
//!   that the client has open before it passes the lock on.
//! - A request to the service names the lease, and is refused once that has ended.
//! - Nobody gets a capability to write, because nothing would stop its holder.
//!
//! After a lapse the client is *evicted*, until the descriptors that lost such locks are closed, or it [regains](super::regain) the locks. The lock that an append takes
//! is not one of them: it guards only that append.
//!
//! No ordinary user may keep the others out for long. So a holder that stops another user is killed, a minute after the loss.
//! Work that outlives its lock's holder is not under the lock on a local file system either.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use protocol::FileId;
use protocol::namespace::{LeaseId, Refusal};
use protocol::users::ROOT;
use tokio::time::{Instant, sleep_until};

use super::{Descriptor, Handle, Session, State};

/// How long a holder has to close its descriptor, before it is killed for stopping another user.
const HOLDER_GRACE: Duration = Duration::from_secs(60);

/// Who held a lock that has been lost.
#[derive(Clone, Copy, Debug)]
pub struct LockHolder {
    /// The locked file.
    pub file: FileId,
    /// Who opened it.
    pub user: u32,
    /// The process that took the lock, or zero if the mount cannot see it.
    pub pid: u32,
}

/// See [`Client::watch_lock_holders`](crate::Client::watch_lock_holders).
pub(crate) type KillHolder = Box<dyn Fn(LockHolder) -> BoxFuture<'static, bool> + Send + Sync>;

#[derive(Default)]
pub(super) struct Evictions {
    /// The files on which such a lock has been taken. An entry is removed when it is next found to be out of date.
    locked: BTreeSet<FileId>,
    /// The descriptors that have lost one.
    lost: BTreeMap<Descriptor, LostLock>,
}

struct LostLock {
    holder: LockHolder,
    lease: LeaseId,
    since: Instant,
    has_stopped_others: bool,
    /// Once its holder has been killed it stops only that user, who may have hidden a copy of the descriptor.
    is_holder_dead: bool,
}

impl Evictions {
    pub fn note_lock(&mut self, file: FileId) {
        self.locked.insert(file);
    }

    /// Every file that has such a lock, and some that no longer do.
    pub fn locked(&self) -> impl Iterator<Item = FileId> {
        self.locked.iter().copied()
    }

    /// The file's locks from `lease` are held again, and never passed on.
    pub fn note_regained(&mut self, file: FileId, lease: Option<LeaseId>) {
        self.lost.retain(|_, lost| (lost.holder.file, Some(lost.lease)) != (file, lease));
        self.note_lock(file);
    }

    /// The lost locks that stop a user's changes.
    fn stopping(&self, user: u32) -> impl Iterator<Item = &LostLock> {
        self.lost.values().filter(move |lost| !lost.is_holder_dead || lost.holder.user == user)
    }
}

impl State {
    /// The lease that a user's change to `file` depends on, if any. It fails if the client is evicted.
    ///
    /// A lock that was lost on `file` itself is left to [`super::Holdings::covers_change`], which lets a descriptor write
    /// that has locked the file again.
    pub(super) fn lease_guarding(&mut self, user: u32, file: FileId) -> Result<Option<LeaseId>, Refusal> {
        if self.evictions.stopping(user).any(|lost| lost.holder.file != file) {
            return Err(Refusal::LockLost);
        }
        Ok(self.lease.filter(|_| self.has_guarding_lock()))
    }

    /// Call it as the lease is lost, before the holdings forget their locks.
    pub(super) fn evict_holders(&mut self) {
        let Some(lease) = self.lease else { return };
        for (&file, open) in &self.files {
            for (lock, descriptor) in open.holdings.guarding_locks() {
                let holder = LockHolder { file, user: lock.uid, pid: lock.pid };
                tracing::warn!(user = holder.user, pid = holder.pid, %file, "nothing can be changed through this mount until the program that held this lock closes it");
                let lost = LostLock {
                    holder,
                    lease,
                    since: Instant::now(),
                    has_stopped_others: false,
                    is_holder_dead: false,
                };
                self.evictions.lost.entry(descriptor).or_insert(lost);
            }
        }
    }

    /// Call it once the holdings have forgotten the descriptor.
    pub(super) fn forget_evictions(&mut self, file: FileId, descriptor: Descriptor) {
        self.evictions.lost.remove(&descriptor);
        if !self.has_guarding_lock_on(file) {
            self.evictions.locked.remove(&file);
        }
    }

    fn has_guarding_lock(&mut self) -> bool {
        while let Some(&file) = self.evictions.locked.first() {
            if self.has_guarding_lock_on(file) {
                return true;
            }
            self.evictions.locked.remove(&file);
        }
        false
    }

    fn has_guarding_lock_on(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|open| open.holdings.guarding_locks().next().is_some())
    }
}

impl Session {
    /// See [`protocol::namespace::Credentials::locks_under`].
    pub fn locks_under(&self, user: u32) -> Option<LeaseId> {
        let state = &mut *self.state.lock();
        let lost = state.evictions.stopping(user).next().map(|lost| lost.lease);
        lost.or_else(|| state.lease.filter(|_| state.has_guarding_lock()))
    }

    /// A user's change has been refused because of a lost lock.
    pub fn note_stopped(self: &Arc<Self>, user: u32) {
        for (&descriptor, lost) in &mut self.state.lock().evictions.lost {
            if ![user, ROOT].contains(&lost.holder.user) && !mem::replace(&mut lost.has_stopped_others, true)
            {
                self.host.detach(self.clone().kill_holder(descriptor, lost.since + HOLDER_GRACE));
            }
        }
    }

    async fn kill_holder(self: Arc<Self>, descriptor: Descriptor, due: Instant) {
        sleep_until(due).await;
        let holder = self.state.lock().evictions.lost.get(&descriptor).map(|lost| lost.holder);
        let Some((holder, kill)) = holder.zip(self.kill_holder.get()) else { return };
        if !kill(holder).await {
            return tracing::warn!(
                ?holder,
                "cannot kill the holder of a lost lock, which stops every user's changes here; end it by hand"
            );
        }
        if let Some(lost) = self.state.lock().evictions.lost.get_mut(&descriptor) {
            lost.is_holder_dead = true;
        }
    }
}

impl Handle {
    /// Whether this descriptor has lost a lock that may have guarded other files.
    pub fn has_lost_guarding_lock(&self) -> bool {
        let watch = &self.0.watch;
        watch.session.state.lock().evictions.lost.contains_key(&watch.descriptor)
    }
}
