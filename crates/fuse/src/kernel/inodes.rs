//! What the mount knows of each regular file that the kernel has in memory.
//!
//! A file has exactly one kernel inode, whose node id is the file's id, except that the mount's root is always node 1. So whatever hangs on that inode, such as a bind
//! mount or the path in `/proc/PID/fd`, works with any number of writers.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::Instant;

use client::Movers;
use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock};

use crate::caller::thread::Thread;
use crate::kernel::file_leases::Mirror;
use crate::kernel::ledger::{LEDGER, Row, Use};
use crate::kernel::size::bounds::Bounds;
use crate::kernel::size::rises::Rises;
use crate::kernel::size::state::KernelSize;

/// An announcement that has outlasted this many sizes is withdrawn. A program's change follows at once.
const SIZES_MAX: usize = 1024;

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
    node: u64,
    opens: usize,
    /// What its create has given, until the kernel asks at the end of that call.
    pub as_created: Option<client::namespace::Attributes>,
    pub mirror: Option<Arc<OnceCell<Mirror>>>,
    pub truncates: Truncates,
    /// Each request that may be a step of another open has a clone.
    pub opening: Arc<()>,
    /// Only a mount that cannot trace everyone has this.
    pub announced: Option<Announced>,
    pub rises: Rises,
    /// Whether the file has been read into the page cache.
    pub has_pages: bool,
    /// See [`super::files::Files::spare_untouched`].
    pub was_cut_elsewhere: bool,
    /// Whether the file has been seen with several names.
    pub was_linked: bool,
    /// Whether the gate has let a read go on that ends at the kernel's size.
    pub has_sized_reads: bool,
    /// Whether the kernel's size follows the file's end, for a mapping or a [blind](super::size::blind) caller.
    pub is_followed: bool,
    /// Lets the watchdog make the size far, with how often it had done such a thing at the last look.
    listed: Option<(Row, u64)>,
    /// Lives during a read of the last page that is to go before the next raise.
    pub urgent_read: Weak<()>,
    /// The turns of [`super::size::moves`].
    pub raising: Arc<tokio::sync::Mutex<()>>,
    pub(super) lowering: Arc<tokio::sync::Mutex<()>>,
    /// That of [`super::files::Files::catch_up`].
    pub(super) catching_up: Arc<tokio::sync::Mutex<()>>,
}

impl Inode {
    /// Whether the size is to become far if other nodes stop waiting for this one.
    pub(crate) fn may_lose_end(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.is_followed) && self.size.may_turn_far()
    }

    /// Whether a blind caller would go by a near size that nobody keeps true then.
    pub(crate) fn lags_at_lapse(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.is_followed)
            && self.size.has_blind_caller
            && !self.size.may_turn_far()
    }

    pub(crate) fn has_urgent_read(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.urgent_read.strong_count() > 0)
    }

    /// Takes note of what the watchdog has done before the change, and tells it what it may do afterwards.
    fn change<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        if let Some((_, seen)) = self.open.as_mut().and_then(|open| open.listed.as_mut())
            && std::mem::replace(seen, LEDGER.rises()) != *seen
        {
            self.size.note_end_lost();
        }
        let (outcome, may_lose_end) = (work(self), self.may_lose_end());
        if let Some(open) = &mut self.open {
            let list = || (LEDGER.list(open.node, Use::Followed), LEDGER.rises());
            open.listed = may_lose_end.then(|| open.listed.take().unwrap_or_else(list));
        }
        outcome
    }
}

/// See [`super::dentry::modes`].
#[derive(Default)]
pub(crate) struct Rights {
    /// The attributes that the kernel was last sent.
    pub(super) last: Option<client::namespace::Attributes>,
    /// Counts the replies in which those had changed, and which the kernel may have dropped.
    pub(super) changes: u64,
    /// How many of them it has surely taken.
    pub(super) taken: u64,
    pub(super) lull: Option<Arc<RwLock<()>>>,
    /// These two are final, because older attributes can be noted after newer ones.
    pub(super) has_had_acl: bool,
    pub(super) has_had_new_rights: bool,
    /// Whether a reply had a change that was not counted, because only an invalidation could make the kernel drop it.
    pub(super) has_uncounted_change: bool,
    /// How many invalidations have begun, and how many had ended before a `stat` that the kernel took.
    pub(super) invalidations: u64,
    pub(super) outlasted: u64,
    /// Lives while any is under way.
    pub(super) invalidating: Weak<()>,
}

/// See [`super::pages::truncates`].
#[derive(Default)]
pub(crate) struct Truncates {
    /// Each that is under way has a clone.
    pub(super) running: Truncate,
    pub(super) announced: Option<Instant>,
}

/// Keeps faults waiting until it is dropped.
pub(crate) type Truncate = Arc<()>;

/// A truncate that the kernel may be about to send: see [`super::size::rollbacks`].
pub(crate) struct Announced {
    pub(super) began: Instant,
    pub(super) movers: Movers,
    /// Whether the kernel is known to keep one of these sizes.
    pub(super) is_ready: bool,
    /// The sizes that the file has had since.
    pub(super) measured: HashSet<u64>,
    /// Those that the kernel has been given too, but that may be older.
    pub others: HashSet<u64>,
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
        self.0.lock().entry(node).or_default().change(work)
    }

    /// None unless the kernel has the node, and it is a regular file.
    pub(crate) fn if_known<T>(&self, node: INodeNo, work: impl FnOnce(&mut Inode) -> T) -> Option<T> {
        self.0.lock().get_mut(&node).filter(|inode| !inode.is_special).map(|inode| inode.change(work))
    }

    pub(crate) fn rights<T>(&self, node: INodeNo, work: impl FnOnce(&mut Rights) -> T) -> Option<T> {
        self.0.lock().get_mut(&node).map(|inode| work(&mut inode.rights))
    }

    pub(crate) fn size<T>(&self, node: INodeNo, work: impl FnOnce(&mut KernelSize) -> T) -> Option<T> {
        self.if_known(node, |inode| work(&mut inode.size))
    }

    pub(crate) fn bounds<T>(&self, node: INodeNo, work: impl FnOnce(&mut Bounds) -> T) -> Option<T> {
        self.size(node, |size| work(&mut size.bounds))
    }

    pub(crate) fn if_open<T>(&self, node: INodeNo, work: impl FnOnce(&mut OpenInode) -> T) -> Option<T> {
        self.if_known(node, |inode| inode.open.as_deref_mut().map(work))?
    }

    pub(crate) fn open(&self, node: INodeNo, may_write: bool) -> Opened {
        self.with(node, |inode| {
            if inode.open.is_none() {
                inode.size.note_first_open();
            }
            let rises = Rises::above(inode.size.likely().unwrap_or(0));
            inode
                .open
                .get_or_insert_with(|| Box::new(OpenInode { node: node.0, rises, ..OpenInode::default() }))
                .opens += 1;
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

    /// See [`Rises::note_told`]. A sweep can yet take the size back, after the thread has begun its copy.
    pub(crate) fn note_told(&self, node: INodeNo, thread: Option<Thread>, size: u64) {
        self.if_known(node, |inode| {
            let size = inode.size.bounds.below_sweeps(size);
            inode.open.iter_mut().for_each(|open| open.rises.note_told(thread, size));
        });
    }

    pub(crate) fn may_have_pages(&self, node: INodeNo) -> bool {
        self.if_open(node, |open| open.has_pages) == Some(true)
    }

    /// For a request that holds the inode's lock. Either it is the change that was announced, or that will never come.
    pub(crate) fn withdraw_announcement(&self, node: INodeNo) -> Option<Announced> {
        self.if_open(node, |open| open.announced.take())?
    }

    /// The kernel drops the reply to a request that came before the announcement: see [`super::files::Files::through_alias`].
    pub(crate) fn note_measured(&self, node: INodeNo, size: u64, came: Instant) {
        self.announcement(node, |it| it.measured.extend((came >= it.began).then_some(size)));
    }

    /// For a message that is on its way until the result is dropped. It may arrive after an announcement has begun.
    pub(crate) fn note_raise(&self, node: INodeNo, size: u64) -> Arc<u64> {
        let raise = Arc::new(size);
        self.if_known(node, |inode| {
            inode.raises.retain(|raise| raise.strong_count() > 0);
            inode.raises.push(Arc::downgrade(&raise));
        });
        self.announcement(node, |announced| announced.others.insert(size));
        raise
    }

    /// The largest size in those messages, or 0.
    pub(crate) fn highest_raise(&self, node: INodeNo) -> u64 {
        let highest = |inode: &mut Inode| inode.raises.iter().filter_map(Weak::upgrade).max();
        self.if_known(node, highest).flatten().map_or(0, |size| *size)
    }

    /// None if the node has no announcement.
    pub(super) fn announcement<T>(
        &self,
        node: INodeNo,
        change: impl FnOnce(&mut Announced) -> T,
    ) -> Option<T> {
        self.if_open(node, |open| {
            let outcome = open.announced.as_mut().map(change);
            open.announced.take_if(|it| it.measured.len() + it.others.len() > SIZES_MAX);
            outcome
        })?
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
