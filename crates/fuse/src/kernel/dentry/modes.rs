//! Keeps the kernel's copy of an open file's mode and owners true.
//!
//! The kernel checks each permission by that copy, after it has asked for attributes. But it drops the reply if a write or a
//! seek has ended meanwhile. So when they have changed, the mount first has the kernel take them by a `stat` of its own.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use client::namespace::Attributes;
use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::time::timeout;

use crate::volume::Volume;

/// How long the answer to a write waits for the mount's own `stat`. One that comes sooner only has that made again.
const LULL: Duration = Duration::from_secs(2);

/// The files that the kernel knows.
#[derive(Default)]
pub(crate) struct Rights(Mutex<HashMap<INodeNo, Sent>>);

#[derive(Default)]
struct Sent {
    /// The mode and the owners that the kernel was last sent.
    last: Option<(u16, u32, u32)>,
    /// Counts the replies in which those had changed, and which the kernel may have dropped.
    changes: u64,
    /// How many of them it has surely taken.
    taken: u64,
    lull: Option<Arc<RwLock<()>>>,
}

impl Rights {
    /// For a change of this mount's, whose reply the kernel always takes.
    pub(crate) fn note_set(&self, node: INodeNo, attributes: &Attributes) {
        self.change(node, |sent| sent.last = Some(rights_in(attributes)));
    }

    pub(crate) fn changes(&self, node: INodeNo) -> u64 {
        self.change(node, |sent| sent.changes).unwrap_or(0)
    }

    pub(crate) fn are_taken(&self, node: INodeNo, changes: u64) -> bool {
        self.change(node, |sent| sent.taken >= changes).unwrap_or(true)
    }

    pub(crate) fn note_taken(&self, node: INodeNo, changes: u64) {
        self.change(node, |sent| sent.taken = sent.taken.max(changes));
    }

    /// Holds back the answers to the node's writes until the result is dropped.
    pub(crate) async fn begin_lull(&self, node: INodeNo) -> Option<OwnedRwLockWriteGuard<()>> {
        Some(self.change(node, |sent| sent.lull.get_or_insert_default().clone())?.write_owned().await)
    }

    /// What the answer to a write must wait for.
    pub(crate) fn lull(&self, node: INodeNo) -> Option<impl Future<Output = ()> + use<>> {
        let lull = self.change(node, |sent| sent.lull.clone())?.filter(|lull| lull.try_read().is_err())?;
        Some(async move { drop(timeout(LULL, lull.read_owned()).await) })
    }

    pub(crate) fn forget(&self, node: INodeNo) {
        self.0.lock().remove(&node);
    }

    fn change<T>(&self, node: INodeNo, change: impl FnOnce(&mut Sent) -> T) -> Option<T> {
        self.0.lock().get_mut(&node).map(change)
    }
}

impl Volume {
    /// For a reply with a file's attributes. Nothing writes to a node that is not open.
    pub(crate) fn note_rights(&self, node: INodeNo, attributes: &Attributes) {
        let (rights, is_open) = (rights_in(attributes), self.inodes.is_open(node));
        let mut nodes = self.rights.0.lock();
        let sent = nodes.entry(node).or_default();
        if sent.last.replace(rights).is_some_and(|old| old != rights) && is_open {
            sent.changes += 1;
        }
    }
}

fn rights_in(attributes: &Attributes) -> (u16, u32, u32) {
    (attributes.mode, attributes.uid, attributes.gid)
}
