//! Keeps an append in one piece when the mount cannot see how long its call is.
//!
//! No request says whether another of the same call will follow. But the kernel holds the inode's lock until the call is
//! over. So after a piece that may not be the last, the mount keeps its turn to append, and has a thread of its own queue for
//! that lock by removing an attribute. The kernel passes that on while it holds the lock, and the turn ends there.
//! Until then it serves every append to the inode. No other can come between two pieces, and nothing rests on time.
//!
//! A truncate or a plain write does not wait for the turn. If one has moved the end, a later piece still follows the piece
//! before it, as the records of an append in one step do. If a plain write has put bytes there, the call is short.
//!
//! A new call can take the lock ahead of the mount's thread, with the offset that a later piece would have. It belongs at
//! the new end. The kernel's size tells the two apart, because a new call starts at that size, and a call changes it only
//! when it is over. So the mount leaves that size alone during a turn: it has the kernel drop replies to `stat`, and it
//! makes raises wait. The page cache can still lower the size. A request that could then be either is refused.

use client::Sequel;
use fuser::Errno;
use futures::FutureExt;
use protocol::size::Reach;

use crate::caller::descriptors::Kept;
use crate::failure::Result;
use crate::kernel::append::turns::{Held, NextPiece};
use crate::kernel::append::{Append, Appends};
use crate::kernel::size::state::Lag;
use crate::kernel::write::Write;

impl Appends {
    /// Appends with no buffer, in the node's turn if it has one or needs one. Returns where the bytes went.
    pub(crate) async fn append_in_turn(&self, write: &Write, append: &Append) -> Result<u64> {
        let (node, handle) = (write.file.node(), &write.file.handle);
        if !append.may_go_on && !self.files.turns.has(node) {
            return Ok(handle.append_through(&append.bytes).await?);
        }
        let Held { mut turn, next } = self.take_turn(write, append.may_go_on).await?;
        if append.may_go_on {
            self.files.client.servers().in_time(self.files.turns.hold_raises(node).map(Ok)).await?;
        }
        let expected = next.filter(|next| next.offset == write.offset);
        let mut sequel = expected.map_or(Sequel::No, |next| Sequel::IfAtEnd(next.place));
        let place = loop {
            let place;
            (place, turn) = handle.append_in_turn(turn, &append.bytes, sequel).await?;
            sequel = match (place, sequel) {
                (Some(place), _) => break place,
                (None, Sequel::IfAtEnd(place)) if self.is_later_piece(write, expected).await? => {
                    Sequel::Surely(place)
                }
                // The program does not see this error: the kernel reports the call as short.
                (None, Sequel::Surely(_)) => {
                    tracing::info!(
                        "cut an append short, because a write has put bytes where the rest belongs"
                    );
                    return Err(Errno::EINTR.into());
                }
                (None, _) => Sequel::No,
            };
        };
        let length = append.bytes.len() as u64;
        let (offset, after) = (write.offset + length, Reach { end: place.end + length, ..place });
        let next = if append.may_go_on { Some(self.expect_piece(write, offset, after).await) } else { None };
        self.files.turns.keep(node, Held { turn, next });
        Ok(place.end)
    }

    /// Before the answer to a piece that may not be the last. That piece is in the file, so nothing here may fail it.
    async fn expect_piece(&self, write: &Write, offset: u64, place: Reach) -> NextPiece {
        let node = write.file.node();
        let settle = async {
            // The next call's position starts from the kernel's size.
            if place.end > offset {
                self.files.store_size(&write.caller, node, place.end, None).await.ok()?;
            }
            let (changes, may_hold) =
                self.files.inodes.size(node, |size| (size.changes(), size.may_hold(offset)))?;
            if may_hold {
                self.files.connection.void_replies(node).ok()?;
            }
            (!may_hold || self.kept_size(write).await.ok()? != offset).then_some(changes)
        };
        NextPiece { offset, place, size_changes: settle.await }
    }

    /// For a write that the mount cannot tell from an append, because its offset may be the kernel's size. It is written
    /// there if both belong there. A hole will do too, unless that size lags: the writes beyond it had not returned
    /// when the kernel chose the offset, so this one counts as earlier.
    ///
    /// Raises go on, because its later pieces go to their own offsets whatever the kernel's size is. Other nodes' ranks wait for
    /// those raises, and so can this very write.
    pub(crate) async fn write_if_vacant(&self, write: &Write, bytes: &[u8]) -> Result<()> {
        let is_hole_enough = self.files.lag(write.file.node()) < Some(Lag::Any);
        let sequel = Sequel::IfVacant { offset: write.offset, is_hole_enough };
        let turn = self.take_turn(write, bytes.len() >= self.files.connection.least_full_request).await?.turn;
        let (place, turn) = write.file.handle.append_in_turn(turn, bytes, sequel).await?;
        self.files.turns.keep(write.file.node(), Held { turn, next: None });
        if place.is_none() {
            tracing::warn!(
                "refused a write at what was just the file's end, because the mount cannot trace its caller to see whether \
                 it has RWF_APPEND; repeat it"
            );
            self.pass_old_end(write).await?;
            return Err(Errno::EBUSY.into());
        }
        Ok(())
    }

    /// Raises the kernel's size to the true end, so that the next write below that is known to be no append.
    pub(crate) async fn pass_old_end(&self, write: &Write) -> Result<()> {
        let (node, end) = (write.file.node(), write.file.handle.measure().await?.size);
        self.files.turns.end(node);
        self.files.store_size(&write.caller, node, end, None).await?;
        self.files.inodes.size(node, |size| size.note_written(0, end));
        Ok(())
    }

    /// If the call `may_go_on`, the turn can be kept until the call is over.
    async fn take_turn(&self, write: &Write, may_go_on: bool) -> Result<Held> {
        let node = write.file.node();
        if let Some(held) = self.files.turns.take(node) {
            return Ok(held);
        }
        if may_go_on {
            self.files.queue_for_lock(&write.caller, node).await?;
        }
        // Raises go on until then, because the append before this one may be waiting for one.
        let turn = write.file.handle.await_append_turn().await?;
        if may_go_on {
            self.files.turns.begin(node);
        }
        Ok(Held { turn, next: None })
    }

    /// Whether a request at the `expected` offset is a later piece of the last call, and not the start of a new one.
    async fn is_later_piece(&self, write: &Write, expected: Option<NextPiece>) -> Result<bool> {
        let kept = self.kept_size(write).await?;
        let changes = self.files.inodes.with(write.file.node(), |inode| inode.size.changes());
        if expected.and_then(|next| next.size_changes) != Some(changes) {
            tracing::warn!(
                "refused an append or its rest, because the file's end has moved while a mapping or a splice on this node \
                 hid whether the last call was over; repeat it"
            );
            return Err(Errno::EBUSY.into());
        }
        Ok(kept != write.offset)
    }

    pub(crate) async fn kept_size(&self, write: &Write) -> Result<u64> {
        Ok(self.files.through_alias(&write.caller, write.file.node(), Kept::at).await?.size)
    }
}
