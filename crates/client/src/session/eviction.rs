//! A user who loses an exclusive lock stops changing the file system through this client.
//!
//! The lock may be a lock file's, as in `flock LOCKFILE command`, and nothing says which files that guards. So while a
//! user holds one, all that user's changes here depend on the lease:
//!
//! - A write needs the lease for each attempt, like a buffered one. If the lease lapses, the service fences every file
//!   that the client has open before it passes the lock on.
//! - A request to the service names the lease, and is refused once that has ended.
//! - The user gets no capability to write, because nothing would stop its holder.
//!
//! After a lapse the user is *evicted*, until the descriptors that lost such locks are closed. The lock that an append takes
//! is not one of them: it guards only that append.
//!
//! Root's locks guard every user's changes, because root can run a command as anyone. Another user's must not, or any
//! user could stop the rest. They guard that user's changes, and those of callers who have that user among their [`Principals`].

use std::collections::{BTreeMap, BTreeSet};

use protocol::FileId;
use protocol::namespace::{LeaseId, Refusal};
use protocol::users::ROOT;

use super::{Descriptor, Session, State};
use crate::Principals;

#[derive(Default)]
pub(super) struct Evictions {
    /// Who has taken such a lock, and on which file. An entry is removed when it is next found to be out of date.
    holders: BTreeSet<(u32, FileId)>,
    /// By user, the descriptors that have lost one, and the lease that it was lost with.
    lost: BTreeMap<(u32, Descriptor), (FileId, LeaseId)>,
}

impl Evictions {
    pub fn note_lock(&mut self, user: u32, file: FileId) {
        self.holders.insert((user, file));
    }

    /// Every user who may hold such a lock, or has lost one, with its file.
    fn all(&self) -> impl Iterator<Item = (u32, FileId)> {
        self.holders.iter().copied().chain(self.lost.iter().map(|(&(user, _), &(file, _))| (user, file)))
    }

    /// The users whose locks guard a caller's changes.
    fn guardians(&self, user: u32, principals: &Principals) -> BTreeSet<u32> {
        if self.holders.is_empty() && self.lost.is_empty() {
            return BTreeSet::new();
        }
        match principals.is_incomplete() {
            true => self.all().map(|(holder, _)| holder).collect(),
            false => principals.known().chain([user, ROOT]).collect(),
        }
    }

    /// The locks that these users have lost.
    fn lost_by(&self, users: &BTreeSet<u32>) -> impl Iterator<Item = (FileId, LeaseId)> {
        let of = |&holder| self.lost.range((holder, Descriptor(0))..=(holder, Descriptor(u64::MAX)));
        users.iter().flat_map(of).map(|(_, &lost)| lost)
    }
}

impl State {
    /// The lease that a user's change to `file` depends on, if any. It fails if the user is evicted.
    ///
    /// A lock that was lost on `file` itself is left to [`super::Holdings::covers_change`], which lets a descriptor write
    /// that has locked the file again.
    pub(super) fn lease_guarding(
        &mut self,
        user: u32,
        principals: &Principals,
        file: FileId,
    ) -> Result<Option<LeaseId>, Refusal> {
        let guardians = self.evictions.guardians(user, principals);
        if self.evictions.lost_by(&guardians).any(|(locked, _)| locked != file) {
            return Err(Refusal::LockLost);
        }
        Ok(self.lease.filter(|_| self.is_guarded(&guardians)))
    }

    /// Call it as the lease is lost, before the holdings forget their locks.
    pub(super) fn evict_holders(&mut self) {
        let Some(lease) = self.lease else { return };
        for (&file, open) in &self.files {
            for (user, descriptor) in open.holdings.guarding_locks() {
                tracing::warn!(user, %file, "this user and the commands that it has started (if it is root, all users) can change nothing here until the program that held this lock closes it");
                self.evictions.lost.insert((user, descriptor), (file, lease));
            }
        }
    }

    /// Call it once the holdings have forgotten the descriptor.
    pub(super) fn forget_evictions(&mut self, user: u32, file: FileId, descriptor: Descriptor) {
        self.evictions.lost.remove(&(user, descriptor));
        if self.evictions.holders.contains(&(user, file)) && !self.has_guarding_lock_on(user, file) {
            self.evictions.holders.remove(&(user, file));
        }
    }

    fn is_guarded(&mut self, guardians: &BTreeSet<u32>) -> bool {
        guardians.iter().any(|&user| self.has_guarding_lock(user))
    }

    fn has_guarding_lock(&mut self, user: u32) -> bool {
        let files = (user, FileId(0))..=(user, FileId(u64::MAX));
        while let Some(&(_, file)) = self.evictions.holders.range(files.clone()).next() {
            if self.has_guarding_lock_on(user, file) {
                return true;
            }
            self.evictions.holders.remove(&(user, file));
        }
        false
    }

    fn has_guarding_lock_on(&self, user: u32, file: FileId) -> bool {
        self.files
            .get(&file)
            .is_some_and(|open| open.holdings.guarding_locks().any(|(holder, _)| holder == user))
    }
}

impl Session {
    /// See [`protocol::namespace::Credentials::locks_under`].
    pub fn locks_under(&self, user: u32, principals: &Principals) -> Option<LeaseId> {
        let state = &mut *self.state.lock();
        let guardians = state.evictions.guardians(user, principals);
        let lost = state.evictions.lost_by(&guardians).next().map(|(_, lease)| lease);
        lost.or_else(|| state.lease.filter(|_| state.is_guarded(&guardians)))
    }

    /// It may also list a file that is still open, and has been unlocked.
    pub fn guarding_locks_of_others(&self, user: u32) -> BTreeSet<(u32, FileId)> {
        self.state.lock().evictions.all().filter(|&(holder, _)| holder != user && holder != ROOT).collect()
    }
}
