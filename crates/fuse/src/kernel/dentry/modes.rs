//! Keeps the kernel's copy of a file's mode and owners true.
//!
//! The kernel checks each permission by that copy, after it has asked for attributes. But it drops the reply if a write or a
//! seek has ended meanwhile. So when they have changed, the mount first has the kernel take them by a `stat` of its own.
//!
//! An answer about an [ACL](crate::ops::acls) invalidates the inode, which drops replies too, and even a closed file's.
//! Around those, a new size is treated like a new mode, because opens count on the kernel having taken it.

use std::sync::Arc;
use std::time::Duration;

use client::namespace::{Acls, Attributes, Kind};
use fuser::INodeNo;
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::time::timeout;

use crate::kernel::inodes::Inodes;

/// How long the answer to a write waits for the mount's own `stat`. One that comes sooner only has that made again.
const LULL: Duration = Duration::from_secs(2);

impl Inodes {
    /// For a change of this mount's, whose reply the kernel always takes.
    pub(crate) fn note_rights_set(&self, node: INodeNo, attributes: &Attributes) {
        self.rights(node, |sent| {
            sent.has_had_new_rights |=
                sent.last.replace(*attributes).is_some_and(|old| rights_in(&old) != rights_in(attributes));
        });
    }

    /// The attributes that the kernel was last sent, but with this size.
    pub(crate) fn last_sent(&self, node: INodeNo, size: u64) -> Option<Attributes> {
        self.rights(node, |sent| sent.last)?.map(|last| Attributes { size, ..last })
    }

    /// The same, for a reply that the kernel will keep. None once the mode or the owners have changed: replies can be noted out of
    /// order, so the last may be one that the kernel has dropped as old, and to repeat it would bring the old mode back.
    pub(crate) fn repeatable(&self, node: INodeNo, size: u64) -> Option<Attributes> {
        self.last_sent(node, size)
            .filter(|_| self.rights(node, |sent| sent.has_had_new_rights) == Some(false))
    }

    pub(crate) fn rights_changes(&self, node: INodeNo) -> u64 {
        self.rights(node, |sent| sent.changes).unwrap_or(0)
    }

    pub(crate) fn are_rights_taken(&self, node: INodeNo, changes: u64) -> bool {
        self.rights(node, |sent| sent.taken >= changes).unwrap_or(true)
    }

    pub(crate) fn note_rights_taken(&self, node: INodeNo, changes: u64) {
        self.rights(node, |sent| sent.taken = sent.taken.max(changes));
    }

    /// Holds back the answers to the node's writes until the result is dropped.
    pub(crate) async fn begin_lull(&self, node: INodeNo) -> Option<OwnedRwLockWriteGuard<()>> {
        Some(self.rights(node, |sent| sent.lull.get_or_insert_default().clone())?.write_owned().await)
    }

    /// What the answer to a write must wait for.
    pub(crate) fn lull(&self, node: INodeNo) -> Option<impl Future<Output = ()> + use<>> {
        let lull = self.rights(node, |sent| sent.lull.clone())?.filter(|lull| lull.try_read().is_err())?;
        Some(async move { drop(timeout(LULL, lull.read_owned()).await) })
    }

    /// For a reply with the attributes of any inode. Nothing writes to a node that is not open.
    pub(crate) fn note_rights(&self, node: INodeNo, attributes: &Attributes) {
        if matches!(attributes.kind, Kind::Directory | Kind::Symlink) {
            return;
        }
        self.with(node, |inode| {
            let (sent, is_open) = (&mut inode.rights, inode.open.is_some());
            inode.is_special = attributes.kind != Kind::File;
            sent.has_had_acl |= attributes.flags.intersects(Acls::FLAGS);
            let has_new_rights =
                sent.last.replace(*attributes).is_some_and(|old| rights_in(&old) != rights_in(attributes));
            sent.has_had_new_rights |= has_new_rights;
            let has_changed = has_new_rights || inode.size.is_new_to_readers(attributes.size, is_open);
            if has_new_rights && is_open || has_changed && sent.invalidations > sent.outlasted {
                sent.changes += 1;
            } else {
                sent.has_uncounted_change |= has_changed;
            }
        });
    }

    pub(crate) fn has_had_acl(&self, node: INodeNo) -> Option<bool> {
        self.rights(node, |sent| sent.has_had_acl)
    }

    /// It lasts until the result is dropped.
    pub(crate) fn begin_invalidation(&self, node: INodeNo) -> Option<Arc<()>> {
        self.rights(node, |sent| {
            let token = sent.invalidating.upgrade().unwrap_or_default();
            sent.invalidating = Arc::downgrade(&token);
            sent.invalidations += 1;
            sent.changes += u64::from(std::mem::take(&mut sent.has_uncounted_change));
            token
        })
    }

    pub(crate) fn was_invalidated(&self, node: INodeNo) -> bool {
        self.rights(node, |sent| sent.invalidations > sent.outlasted) == Some(true)
    }

    /// How many invalidations a `stat` that begins now is sure to come after.
    pub(crate) fn ended_invalidations(&self, node: INodeNo) -> u64 {
        self.rights(node, |sent| if sent.invalidating.strong_count() == 0 { sent.invalidations } else { 0 })
            .unwrap_or(0)
    }

    pub(crate) fn note_invalidations_outlasted(&self, node: INodeNo, ended: u64) {
        self.rights(node, |sent| sent.outlasted = sent.outlasted.max(ended));
    }
}

pub(crate) fn rights_in(attributes: &Attributes) -> (u16, u32, u32) {
    (attributes.mode, attributes.uid, attributes.gid)
}
