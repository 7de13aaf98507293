//! Keeps the kernel's copy of an open file's mode and owners true.
//!
//! The kernel checks each permission by that copy, after it has asked for attributes. But it drops the reply if a write or a
//! seek has ended meanwhile. So when they have changed, the mount first has the kernel take them by a `stat` of its own.

use std::sync::Arc;
use std::time::Duration;

use client::namespace::Attributes;
use fuser::INodeNo;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::time::timeout;

use crate::kernel::inodes::Inodes;

/// How long the answer to a write waits for the mount's own `stat`. One that comes sooner only has that made again.
const LULL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Rights {
    /// The mode and the owners that the kernel was last sent.
    last: Option<(u16, u32, u32)>,
    /// Counts the replies in which those had changed, and which the kernel may have dropped.
    changes: u64,
    /// How many of them it has surely taken.
    taken: u64,
    lull: Option<Arc<RwLock<()>>>,
}

impl Inodes {
    /// For a change of this mount's, whose reply the kernel always takes.
    pub(crate) fn note_rights_set(&self, node: INodeNo, attributes: &Attributes) {
        self.rights(node, |sent| sent.last = Some(rights_in(attributes)));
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

    /// For a reply with a file's attributes. Nothing writes to a node that is not open.
    pub(crate) fn note_rights(&self, node: INodeNo, attributes: &Attributes) {
        let rights = rights_in(attributes);
        self.with(node, |inode| {
            let has_changed = inode.rights.last.replace(rights).is_some_and(|old| old != rights);
            if inode.acls.note(attributes) || has_changed && inode.open.is_some() {
                inode.rights.changes += 1;
            }
        });
    }

    fn rights<T>(&self, node: INodeNo, work: impl FnOnce(&mut Rights) -> T) -> Option<T> {
        self.if_known(node, |inode| work(&mut inode.rights))
    }
}

fn rights_in(attributes: &Attributes) -> (u16, u32, u32) {
    (attributes.mode, attributes.uid, attributes.gid)
}
