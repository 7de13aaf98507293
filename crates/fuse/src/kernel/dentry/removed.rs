//! Answers for a directory that has been removed while a program still has it open, or as its working directory.
//!
//! A request about an inode that has gone normally fails with `ESTALE`, so that the kernel walks the path again and finds whatever
//! has the name now. But a walk that starts at a descriptor comes to the same inode every time. `rm -rf` works that way, and
//! expects what a local file system gives: a directory with no links and no entries, in which every name is `ENOENT`.
//!
//! So `ESTALE` is given once at most, and never for a directory that is open on this node. After that:
//!
//! - A directory that a program has opened keeps the attributes that this node last saw. `rm` checks them as it climbs back up a
//!   deep tree through `..`, even if it has closed that directory meanwhile.
//! - Any other gives `ENOENT`, because its last attributes may be older than another node's `chmod`.
//!
//! See `journal/bugs/GA3-removed-directory-stays-stale.md`.

use client::namespace::Attributes;
use fuser::Errno;
use protocol::FileId;

use crate::caller::last_request::Caller;
use crate::confinement::top;
use crate::failure::{Failure, Result};
use crate::volume::Volume;

impl Volume {
    /// Call it when a request about an inode has failed. Returns the attributes with which to answer it instead, if the inode
    /// is a removed directory.
    pub(crate) async fn as_removed(
        &self,
        caller: &Caller,
        id: FileId,
        failure: Failure,
    ) -> Result<Attributes> {
        let may_be_gone = [Errno::ESTALE, Errno::ENOENT].contains(&failure.0);
        // A mount whose top directory has been removed is of no more use, and must not pass for an empty one.
        let is_eligible = may_be_gone && id != top() && !caller.is_ours();
        let known = self.directories.get(id).filter(|_| is_eligible).ok_or(failure)?;
        // A directory that has moved gives the same errors.
        if !Box::pin(self.client.describe(id)).await.is_err_and(|error| error.errno() == libc::ENOENT) {
            return Err(failure);
        }
        self.directories.change(id, |known| known.is_removed = true);
        if !known.is_removed && !self.open_directories.is_open(id) {
            return Err(Errno::ESTALE.into());
        }
        known.was_opened.then_some(Attributes { links: 0, ..known.attributes }).ok_or(Errno::ENOENT.into())
    }

    /// Whether [`Self::as_removed`] has found this directory gone.
    pub(crate) fn is_removed(&self, id: FileId) -> bool {
        self.directories.get(id).is_some_and(|known| known.is_removed)
    }

    /// Like [`Failure::of_inode`], for a permission check. The kernel has asked for the attributes just before.
    pub(crate) fn failed_check(&self, id: FileId, error: client::Error) -> Failure {
        let is_final = self.is_removed(id) || self.open_directories.is_open(id);
        if is_final { error.into() } else { Failure::of_inode(error) }
    }
}
