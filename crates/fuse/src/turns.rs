//! Keeps an append in one piece when the mount cannot see how long its call is.
//!
//! No request says whether another of the same call will follow. But the kernel holds the inode's lock until the call is
//! over. So after a piece that may not be the last, the mount keeps its turn to append, and has a thread of its own queue for
//! that lock by removing an attribute. The kernel passes that on while it holds the lock, and the turn ends there.
//! Until then it serves every append to the inode. No other can come between two pieces, and nothing rests on time.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc;

use client::AppendTurn;
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use protocol::FileId;

use crate::appends::Append;
use crate::data::Write;
use crate::descriptors::apart;
use crate::lanes::file_of;
use crate::volume::{Result, Volume};

/// The kernel checks no permission for names in `system`.
pub(crate) const END_OF_TURN: &str = "system.stripeline.turn";

/// The nodes whose locks the mount is waiting for. A turn is taken out while it is used.
#[derive(Default)]
pub(crate) struct Turns(Mutex<HashMap<INodeNo, Option<Held>>>);

struct Held {
    turn: AppendTurn,
    /// None if the last piece was surely the last of its call.
    next: Option<NextPiece>,
}

#[derive(Clone, Copy)]
struct NextPiece {
    /// The offset that the kernel will give it.
    offset: u64,
    /// Where it belongs.
    place: u64,
}

impl Turns {
    /// While this is so, an append must not go into the file's buffer.
    pub(crate) fn has_any(&self, file: FileId) -> bool {
        self.0.lock().keys().any(|&node| file_of(node) == file)
    }

    /// Whether this write can be a later piece of an append.
    pub(crate) fn expects(&self, write: &Write) -> bool {
        let nodes = self.0.lock();
        nodes.get(&write.file.node()).and_then(|held| held.as_ref()?.place_of(write)).is_some()
    }

    /// For a moment at which no append to this node is under way.
    pub(crate) fn end(&self, node: INodeNo) {
        let ended = self.0.lock().remove(&node);
        drop(ended);
    }

    pub(crate) fn end_if(&self, node: INodeNo, is_closed: impl FnOnce() -> bool) {
        let mut nodes = self.0.lock();
        let ended = (nodes.contains_key(&node) && is_closed()).then(|| nodes.remove(&node));
        drop((nodes, ended));
    }
}

impl Held {
    fn place_of(&self, write: &Write) -> Option<u64> {
        self.next.filter(|next| next.offset == write.offset).map(|next| next.place)
    }
}

impl Volume {
    /// Appends with no buffer, in the node's turn if it has one or needs one.
    pub(crate) async fn append_in_turn(&self, write: &Write, append: &Append) -> Result<()> {
        let (node, handle) = (write.file.node(), &write.file.handle);
        let held = self.turns.0.lock().get_mut(&node).and_then(Option::take);
        let (mut only_at, mut turn) = match held {
            Some(held) => (held.place_of(write), held.turn),
            None if !append.may_go_on => return Ok(handle.append_through(&append.bytes).await.map(drop)?),
            None => {
                self.queue_for_lock(write).await?;
                self.turns.0.lock().insert(node, None);
                (None, handle.await_append_turn().await?)
            }
        };
        let place = loop {
            let place;
            (place, turn) = handle.append_in_turn(turn, &append.bytes, only_at.take()).await?;
            match place {
                Some(place) => break place,
                // The program does not see this error: the kernel reports the call as short.
                None if self.is_later_piece(write).await? => {
                    tracing::info!(
                        "cut an append short, because a truncate or a write has moved its file's end"
                    );
                    return Err(Errno::EINTR.into());
                }
                None => {}
            }
        };
        let length = append.bytes.len() as u64;
        let next =
            append.may_go_on.then_some(NextPiece { offset: write.offset + length, place: place + length });
        self.turns.0.lock().insert(node, Some(Held { turn, next }));
        Ok(())
    }

    /// Returns once a thread has reached the node. It cannot have the lock before this write is answered.
    async fn queue_for_lock(&self, write: &Write) -> Result<()> {
        let alias = self.alias(write.file.node());
        let start = move || {
            let (report, reported) = mpsc::sync_channel(1);
            let waiter = apart(move || {
                alias.pinned(|path| {
                    let _ = report.send(());
                    Ok(rustix::fs::removexattr(path, END_OF_TURN)?)
                })
            })?;
            reported.recv().or_else(|_| waiter.join().map_err(|_| io::Error::other("a thread panicked"))?)
        };
        self.await_alias(&write.caller, start).await
    }
}
