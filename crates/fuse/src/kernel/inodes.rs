//! What the mount knows of each regular file that the kernel has in memory.
//!
//! A file has exactly one kernel inode, whose node id is the file's id, except that the mount's root is always node 1. So whatever hangs on that inode, such as a bind
//! mount or the path in `/proc/PID/fd`, works with any number of writers.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use fuser::INodeNo;
use parking_lot::Mutex;
use protocol::FileId;
use tokio::sync::OnceCell;

use crate::confinement::top;
use crate::kernel::dentry::modes::Rights;
use crate::kernel::file_leases::Mirror;
use crate::kernel::pages::truncates::Truncates;
use crate::kernel::size::refresh::Padding;
use crate::kernel::size::rises::Rises;
use crate::kernel::size::rollbacks::Announced;
use crate::kernel::size::state::KernelSize;

/// The file that a kernel inode stands for. Only the mount's hidden nodes have higher bits.
pub(crate) fn file_of(node: INodeNo) -> FileId {
    match INodeNo(node.0 & ((1 << FileId::BITS) - 1)) {
        INodeNo::ROOT => top(),
        INodeNo(id) => FileId(id),
    }
}

pub(crate) fn node_of(file: FileId) -> INodeNo {
    if file == top() { INodeNo::ROOT } else { INodeNo(file.0) }
}

/// One file's state. It is changed under a lock that all files share, so nothing here may wait.
#[derive(Default)]
pub(crate) struct Inode {
    pub size: KernelSize,
    pub rights: Rights,
    /// A FIFO, a socket or a device has only its rights followed.
    pub is_special: bool,
    /// The sizes in the messages that are on their way to raise the kernel's.
    pub raises: Vec<Weak<u64>>,
    pub open: Option<Box<OpenInode>>,
}

/// The part that ends at the file's last close.
#[derive(Default)]
pub(crate) struct OpenInode {
    opens: usize,
    /// What its create has given, until the kernel asks at the end of that call.
    pub as_created: Option<client::namespace::Attributes>,
    pub mirror: Option<Arc<OnceCell<Mirror>>>,
    pub truncates: Truncates,
    /// Only a mount that cannot trace everyone has this.
    pub announced: Option<Announced>,
    pub rises: Rises,
    /// None until the file is read into the page cache, which the next open empties.
    pub padding: Option<Padding>,
}

#[derive(Clone, Default)]
pub(crate) struct Inodes(Arc<Mutex<HashMap<INodeNo, Inode>>>);

/// One open of an inode, until it is dropped.
pub(crate) struct Opened {
    pub inodes: Inodes,
    pub node: INodeNo,
    may_write: bool,
}

impl Inodes {
    /// For a node that is known to be a regular file.
    pub(crate) fn with<T>(&self, node: INodeNo, work: impl FnOnce(&mut Inode) -> T) -> T {
        work(self.0.lock().entry(node).or_default())
    }

    /// None unless the kernel has the node, and it is a regular file.
    pub(crate) fn if_known<T>(&self, node: INodeNo, work: impl FnOnce(&mut Inode) -> T) -> Option<T> {
        self.0.lock().get_mut(&node).filter(|inode| !inode.is_special).map(work)
    }

    pub(crate) fn rights<T>(&self, node: INodeNo, work: impl FnOnce(&mut Rights) -> T) -> Option<T> {
        self.0.lock().get_mut(&node).map(|inode| work(&mut inode.rights))
    }

    pub(crate) fn size<T>(&self, node: INodeNo, work: impl FnOnce(&mut KernelSize) -> T) -> Option<T> {
        self.if_known(node, |inode| work(&mut inode.size))
    }

    pub(crate) fn if_open<T>(&self, node: INodeNo, work: impl FnOnce(&mut OpenInode) -> T) -> Option<T> {
        self.if_known(node, |inode| inode.open.as_deref_mut().map(work))?
    }

    pub(crate) fn open(&self, node: INodeNo, may_write: bool) -> Opened {
        self.with(node, |inode| {
            if inode.open.is_none() {
                inode.size.note_first_open();
            }
            inode.open.get_or_insert_default().opens += 1;
            inode.size.writers += usize::from(may_write);
        });
        Opened { inodes: self.clone(), node, may_write }
    }

    pub(crate) fn is_open(&self, node: INodeNo) -> bool {
        self.opens(node) > 0
    }

    /// Whether the node has been opened more than once.
    pub(crate) fn is_shared(&self, node: INodeNo) -> bool {
        self.opens(node) > 1
    }

    /// The kernel may have looked the file up again since it sent the `FORGET`, so an open one stays.
    pub(crate) fn forget(&self, node: INodeNo) {
        let mut inodes = self.0.lock();
        if inodes.get(&node).is_some_and(|inode| inode.open.is_none()) {
            inodes.remove(&node);
        }
    }

    fn opens(&self, node: INodeNo) -> usize {
        self.if_open(node, |open| open.opens).unwrap_or(0)
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        self.inodes.with(self.node, |inode| {
            inode.open.iter_mut().for_each(|open| open.opens -= 1);
            inode.size.writers -= usize::from(self.may_write);
            inode.size.last_writer.take_if(|_| inode.size.writers == 0);
            if inode.open.take_if(|open| open.opens == 0).is_some() {
                inode.size.note_last_close();
            }
        });
    }
}
