//! Follows the size that the kernel keeps for each file. The mount must report here every size that it gives the kernel.
//!
//! That size is the offset of every append, so it tells a little about the writes of callers that the mount cannot trace.
//! One at another offset has no `RWF_APPEND`, and one at that very offset may have. The mount is not told which of its
//! replies the kernel drops. So beside another call on the same inode, what it believes can be wrong.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use client::Buffering;
use client::namespace::{Attributes, Kind};
use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::Mutex;
use protocol::guest::Right;

use crate::calls::can_trace_everyone;
use crate::data::Write;
use crate::descriptors::Kept;
use crate::names::Found;
use crate::rollbacks::Raise;
use crate::trails::Caller;
use crate::volume::{Result, Volume};

/// How many of a node's earlier sizes are remembered.
const EARLIER_MAX: usize = 16;

/// The files that the kernel knows.
#[derive(Default)]
pub(crate) struct KeptSizes(Mutex<HashMap<INodeNo, Followed>>);

struct Followed {
    likely: u64,
    /// The kernel drops the reply to a request that it made before this.
    changed: Instant,
    /// What it may keep instead, or may have kept when it made a request that is still on its way.
    possible: VecDeque<u64>,
}

impl Followed {
    fn allow(&mut self, size: u64) {
        self.possible.retain(|&other| other != size);
        self.possible.truncate(EARLIER_MAX);
        self.possible.push_front(size);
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

    /// For a truncate, whose size the kernel always takes.
    pub(crate) fn note_set(&self, node: INodeNo, size: u64) {
        self.change(node, |followed| followed.set(size));
    }

    /// For a call that holds the inode's lock, and has written as far as `end`.
    pub(crate) fn note_written(&self, node: INodeNo, end: u64) {
        self.change(node, |followed| {
            followed.possible.retain(|&size| size > end);
            followed.allow(end);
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
        self.note_rise(node, size);
        self.gate.rises.note_fall(node, size);
        let mut nodes = self.kept_sizes.0.lock();
        let followed =
            nodes.entry(node).or_insert(Followed { likely: size, changed: came, possible: [].into() });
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

    /// For a write whose flags cannot be seen. If it has `RWF_APPEND`, it must not land on bytes that have been written
    /// beyond the kernel's size. So the mount corrects that size, and has the call made again: its offset then shows what it is.
    pub(crate) async fn interrupt_if_stale_append(&self, write: &Write) -> Result<()> {
        let handle = &write.file.handle;
        // The user has promised that no node writes where another does.
        if self.kept_sizes.likely(write.file.node()) != Some(write.offset)
            || handle.buffering() == Buffering::WriteOnly
            || !handle.file().has_bytes(write.offset, write.length).await?
        {
            return Ok(());
        }
        self.catch_up_size(&write.caller, &write.file).await?;
        tracing::info!(
            "interrupted a write that may have been an append, and would have overwritten another's bytes"
        );
        Err(Errno::EINTR.into())
    }

    /// The same on a descriptor with `O_APPEND`. One that is surely not at the kernel's size has `RWF_NOAPPEND`.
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

    /// A program that reads bytes and then overwrites them is not to be interrupted for that.
    pub(crate) async fn cover_read(&self, caller: &Caller, file: FileHandle, end: u64) -> Result<()> {
        if can_trace_everyone() {
            return Ok(());
        }
        let file = self.files.get(file)?;
        if file.allows(Right::Write) && self.kept_sizes.likely(file.node()).is_some_and(|size| size < end) {
            self.raise_size(caller, file.node(), end).await?;
        }
        Ok(())
    }
}
