//! Follows the size that the kernel keeps for each file. The mount must report here every size that it gives the kernel.
//!
//! That size is the offset of every append, so it tells a little about the writes of callers that the mount cannot trace.
//! The mount is not told which of its replies the kernel drops, so all that it knows for certain is a range.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use client::namespace::{Attributes, Kind};
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;

use crate::caller::blocking_pool;
use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::descriptors::Kept;
use crate::caller::last_request::Thread;
use crate::kernel::size::rollbacks::Raise;
use crate::ops::io::Write;
use crate::ops::lookup::Found;
use crate::volume::{Result, Volume};

/// The files that the kernel knows.
#[derive(Default)]
pub(crate) struct KeptSizes(Mutex<HashMap<INodeNo, Followed>>);

struct Followed {
    likely: u64,
    /// The kernel drops the reply to a request that it made before this.
    changed: Instant,
    /// Covers what it may keep instead, and may have kept when it made a request that is still on its way.
    possible: RangeInclusive<u64>,
}

impl Followed {
    fn new(size: u64, changed: Instant) -> Self {
        Self { likely: size, changed, possible: size..=size }
    }

    fn allow(&mut self, size: u64) {
        self.possible = size.min(*self.possible.start())..=size.max(*self.possible.end());
    }

    fn set(&mut self, size: u64) {
        (self.likely, self.changed) = (size, Instant::now());
        self.allow(size);
    }
}

impl KeptSizes {
    pub(crate) fn likely(&self, node: INodeNo) -> Option<u64> {
        self.0.lock().get(&node).map(|followed| followed.likely)
    }

    pub(crate) fn may_exceed(&self, node: INodeNo, size: u64) -> bool {
        size < self.most(node)
    }

    pub(crate) fn most(&self, node: INodeNo) -> u64 {
        self.0.lock().get(&node).map_or(u64::MAX, |followed| *followed.possible.end())
    }

    /// For a truncate, whose size the kernel always takes.
    pub(crate) fn note_set(&self, node: INodeNo, size: u64) {
        self.change(node, |followed| followed.set(size));
    }

    /// For a call that holds the inode's lock, and has written as far as `end`.
    pub(crate) fn note_written(&self, node: INodeNo, end: u64) {
        self.change(node, |followed| {
            followed.possible = end.max(*followed.possible.start())..=end.max(*followed.possible.end());
            followed.set(followed.likely.max(end));
        });
    }

    pub(crate) fn forget(&self, node: INodeNo) {
        self.0.lock().remove(&node);
    }

    fn change(&self, node: INodeNo, change: impl FnOnce(&mut Followed)) {
        if let Some(followed) = self.0.lock().get_mut(&node) {
            change(followed);
        }
    }

    fn is_possible(&self, node: INodeNo, size: u64) -> bool {
        self.0.lock().get(&node).is_none_or(|followed| followed.possible.contains(&size))
    }
}

impl Volume {
    /// For a reply with attributes, which were measured after the request came. The kernel may drop it.
    pub(crate) fn note_measured_size(&self, node: INodeNo, attributes: &Attributes, came: Instant) {
        let &Attributes { kind: Kind::File, size, .. } = attributes else { return };
        self.announcements.note_measured(node, size, came);
        self.mappings.note_size(node, size, self.kept_sizes.likely(node));
        self.note_rights(node, attributes);
        self.note_rise(node, size);
        self.gate.rises.note_fall(node, size);
        let mut nodes = self.kept_sizes.0.lock();
        let followed = nodes.entry(node).or_insert(Followed::new(size, came));
        if came >= followed.changed { followed.set(size) } else { followed.allow(size) }
    }

    /// The same for a reply with a name.
    pub(crate) fn introduce(&self, found: Found, came: Instant) -> Found {
        self.note_measured_size(found.node, &found.attributes, came);
        found
    }

    /// For a message that makes the kernel's size at least this. The result must be kept until that has been sent.
    pub(crate) fn note_raised_size(&self, node: INodeNo, size: u64) -> Arc<Raise> {
        self.note_rise(node, size);
        self.kept_sizes.change(node, |it| if size > it.likely { it.set(size) } else { it.allow(size) });
        self.announcements.note_raise(node, size)
    }

    fn note_rise(&self, node: INodeNo, size: u64) {
        if let Some(before) =
            self.kept_sizes.likely(node).filter(|&before| before < size && self.lanes.is_open(node))
        {
            self.gate.rises.note(node, before..size);
        }
    }

    /// For a short read into the page cache, which makes it at most this.
    pub(crate) fn note_lowered_size(&self, node: INodeNo, size: u64) {
        self.announcements.note_other(node, size);
        self.gate.rises.note_fall(node, size);
        self.kept_sizes.change(node, |it| if size < it.likely { it.set(size) } else { it.allow(size) });
    }

    /// For an append whose call cannot be seen. False unless it is surely a later piece of that call.
    ///
    /// The kernel raises its size only when a call is over. So it is a later piece if that size is still below the
    /// request's offset, and the mount has given the kernel no such size since the piece before.
    pub(crate) async fn is_later_piece(&self, write: &Write) -> Result<bool> {
        let node = write.file.node();
        let kept = self.through_alias(&write.caller, node, Kept::at).await?.size;
        let least = self.kept_sizes.0.lock().get(&node).map(|followed| *followed.possible.start());
        Ok(kept < write.offset && least >= Some(write.offset))
    }

    /// For a write whose flags cannot be seen, on a descriptor with `O_APPEND`. One that is surely not at the kernel's
    /// size has `RWF_NOAPPEND`.
    /// It is refused and not placed, so that no mistake here can make an append overwrite.
    pub(crate) async fn refuse_if_no_append(&self, write: &Write) -> Result<()> {
        let node = write.file.node();
        if self.kept_sizes.is_possible(node, write.offset)
            || self.turns.expects(write)
            || self.through_alias(&write.caller, node, Kept::at).await?.size == write.offset
        {
            return Ok(());
        }
        tracing::warn!("refused a write with RWF_NOAPPEND, because the mount cannot trace its caller");
        Err(Errno::EOPNOTSUPP.into())
    }

    /// For a write that `io_uring` tries on its caller's thread. If it is at a kernel's size that is out of date, it may
    /// have `RWF_APPEND`. So the mount raises that size and answers `EAGAIN`, which the program does not see. The kernel
    /// tries again: an append at the new size, and any other write at its own offset.
    pub(crate) async fn have_ring_repeat(&self, write: &Write, thread: Thread) -> Result<()> {
        let (Write { caller, file, offset, .. }, node) = (write, write.file.node());
        // An error for a later piece would cut its call short, and not have it repeated.
        let count = blocking_pool::require(caller.uid, JOB_TIMEOUT, move || thread.bytes_written()).await?;
        let is_first_piece = file.ring_writers.lock().insert(thread, count) != Some(count);
        if is_first_piece
            && self.kept_sizes.is_possible(node, *offset)
            && self.through_alias(caller, node, Kept::at).await.is_ok_and(|kept| kept.size == *offset)
            && self.catch_up_size(caller, file).await? > *offset
        {
            return Err(Errno::EAGAIN.into());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An append can wait for the mount while `stat` after `stat` finds that another node has made the file longer.
    #[test]
    fn a_size_stays_possible_until_a_write_has_passed_it() {
        let (sizes, node) = (KeptSizes::default(), INodeNo(7));
        sizes.0.lock().insert(node, Followed::new(10, Instant::now()));
        (11..1000).for_each(|size| sizes.change(node, |followed| followed.set(size)));
        assert!(sizes.is_possible(node, 10) && !sizes.is_possible(node, 9));
        sizes.note_written(node, 20);
        assert!(sizes.is_possible(node, 999) && !sizes.is_possible(node, 19));
    }
}
