//! Keeps an append in one piece when the mount cannot see how long its call is.
//!
//! No request says whether another of the same call will follow. But the kernel holds the inode's lock until the call is
//! over. So after a piece that may not be the last, the mount keeps its turn to append, and has a thread of its own queue for
//! that lock by removing an attribute. The kernel passes that on while it holds the lock, and the turn ends there.
//! Until then it serves every append to the inode. No other can come between two pieces, and nothing rests on time.
//!
//! A truncate or a plain write does not wait for the turn. If one has moved the end, a later piece still follows the piece
//! before it, as the records of an append in one step do. Only a request that is surely a later piece is placed so.
//! If a plain write has put bytes where the piece belongs, they stay, and the call is short.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use client::{AppendTurn, Sequel};
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use protocol::size::Reach;

use crate::caller::blocking_pool;
use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::descriptors::Kept;
use crate::caller::last_request::{Thread, WriteCounter};
use crate::caller::syscall::is_our_proc;
use crate::kernel::append::placement::Append;
use crate::ops::io::Write;
use crate::volume::{Result, Volume};

/// The nodes whose locks the mount is waiting for. A turn is taken out while it is used.
#[derive(Default)]
pub(crate) struct Turns(Mutex<HashMap<INodeNo, Option<Held>>>);

struct Held {
    turn: AppendTurn,
    /// None if the last piece was surely the last of its call.
    next: Option<NextPiece>,
}

struct NextPiece {
    /// The offset that the kernel will give it.
    offset: u64,
    /// Where it belongs.
    place: Reach,
    /// None if the mount cannot see that.
    call: Option<Arc<CountedCall>>,
}

/// What is the same for all pieces of a call, and differs for the next call.
struct CountedCall {
    thread: Thread,
    counter: WriteCounter,
    count: u64,
}

impl CountedCall {
    fn of(thread: Thread) -> Option<Self> {
        let counter = thread.write_counter()?;
        Some(Self { thread, count: counter.read()?, counter })
    }

    /// Whether a request of `thread` is surely of this call. Another thread may have the same id by now, and the same count.
    fn goes_on_in(&self, thread: Thread) -> bool {
        thread == self.thread && self.counter.read() == Some(self.count)
    }
}

impl Turns {
    /// While this is so, an append must not go into the file's buffer.
    pub(crate) fn has(&self, node: INodeNo) -> bool {
        self.0.lock().contains_key(&node)
    }

    /// The turn ends here, unless a thread is queued for the lock to end it later.
    fn keep(&self, node: INodeNo, held: Held) {
        if let Some(kept) = self.0.lock().get_mut(&node) {
            *kept = Some(held);
        }
    }

    /// Whether this write can be a later piece of an append.
    pub(crate) fn expects(&self, write: &Write) -> bool {
        let nodes = self.0.lock();
        let next = nodes.get(&write.file.node()).and_then(|held| held.as_ref()?.next.as_ref());
        next.is_some_and(|next| next.offset == write.offset)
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

impl Volume {
    /// Appends with no buffer, in the node's turn if it has one or needs one. Returns where the bytes went.
    pub(crate) async fn append_in_turn(&self, write: &Write, append: &Append) -> Result<u64> {
        let (node, handle) = (write.file.node(), &write.file.handle);
        if !append.may_go_on && !self.turns.has(node) {
            return Ok(handle.append_through(&append.bytes).await?);
        }
        let Held { mut turn, next } = self.take_turn(write, append.may_go_on).await?;
        let expected = next.filter(|next| next.offset == write.offset);
        let call = call_of(write, expected.as_ref().and_then(|next| next.call.clone())).await?;
        let mut sequel = match expected {
            Some(NextPiece { place, call: Some(earlier), .. })
                if call.as_ref().is_some_and(|call| Arc::ptr_eq(call, &earlier)) =>
            {
                Sequel::Surely(place)
            }
            Some(next) => Sequel::IfAtEnd(next.place),
            None => Sequel::No,
        };
        let place = loop {
            let place;
            (place, turn) = handle.append_in_turn(turn, &append.bytes, sequel).await?;
            sequel = match (place, sequel) {
                (Some(place), _) => break place,
                (None, Sequel::IfAtEnd(place)) if self.is_later_piece(write).await? => Sequel::Surely(place),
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
        let next = append.may_go_on.then_some(NextPiece { offset, place: after, call });
        self.turns.keep(node, Held { turn, next });
        Ok(place.end)
    }

    /// For a write that the mount cannot tell from an append, because its offset may be the kernel's size. It is written
    /// there if both belong there. A hole will do too: appends leave none, so plain writes are filling the file, and
    /// this one replaces nothing.
    pub(crate) async fn write_if_at_end(&self, write: &Write, bytes: &[u8]) -> Result<()> {
        let (node, handle) = (write.file.node(), &write.file.handle);
        let turn = self.take_turn(write, bytes.len() >= self.least_full_request).await?.turn;
        let size = handle.measure().await?.size;
        let is_free = size == write.offset
            || size > write.offset
                && handle
                    .read_parts(write.offset, bytes.len())
                    .await?
                    .iter()
                    .all(|part| part.iter().all(|&it| it == 0));
        if is_free {
            handle.write_through(write.offset, bytes).await?;
        }
        self.turns.keep(node, Held { turn, next: None });
        if !is_free {
            tracing::warn!(
                "refused a write at what was just the file's end, because the mount cannot trace its caller to see whether \
                 it has RWF_APPEND; repeat it, once no process on this node maps the file or has it open with O_APPEND"
            );
            return Err(Errno::EBUSY.into());
        }
        Ok(())
    }

    /// If the call `may_go_on`, the turn can be kept until the call is over.
    async fn take_turn(&self, write: &Write, may_go_on: bool) -> Result<Held> {
        let node = write.file.node();
        if let Some(held) = self.turns.0.lock().get_mut(&node).and_then(Option::take) {
            return Ok(held);
        }
        if may_go_on {
            self.queue_for_lock(&write.caller, node).await?;
            self.turns.0.lock().insert(node, None);
        }
        Ok(Held { turn: write.file.handle.await_append_turn().await?, next: None })
    }

    /// For an append whose call cannot be seen. False unless it is surely a later piece of that call.
    ///
    /// The kernel raises its size only when a call is over. So it is a later piece if that size is still below the
    /// request's offset, and the mount has given the kernel no such size since the piece before.
    async fn is_later_piece(&self, write: &Write) -> Result<bool> {
        let node = write.file.node();
        let kept = self.through_alias(&write.caller, node, Kept::at).await?.size;
        Ok(kept < write.offset && !self.inodes.with(node, |inode| inode.size.may_be_below(write.offset)))
    }
}

/// The call behind a write, which is `earlier` itself if that goes on.
async fn call_of(write: &Write, earlier: Option<Arc<CountedCall>>) -> Result<Option<Arc<CountedCall>>> {
    let Some(thread) = write.caller.thread.filter(|_| *COUNTS_WRITES && is_our_proc()) else {
        return Ok(None);
    };
    let length = write.length as u64;
    let begun = move || CountedCall::of(thread).filter(|call| call.count >= length).map(Arc::new);
    let look = move || earlier.filter(|call| call.goes_on_in(thread)).or_else(begun);
    blocking_pool::require(write.caller.uid, JOB_TIMEOUT, look).await
}

/// Whether this kernel is known to add each call on a mount to [`Thread::write_counter`].
static COUNTS_WRITES: LazyLock<bool> = LazyLock::new(|| {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let mut numbers = release.split(|it: char| !it.is_ascii_digit()).map(|it| it.parse::<u32>().ok());
    (numbers.next().flatten(), numbers.next().flatten()) >= (Some(6), Some(9))
});

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_call_does_not_go_on_in_a_later_thread_with_the_same_id_and_count() {
        let mut first = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let call = CountedCall::of(Thread(first.id())).unwrap();
        first.wait().unwrap();
        // No test can choose an id, so the call is given that of a thread which is there.
        let later = Thread(rustix::thread::gettid().as_raw_pid() as u32);
        let call =
            CountedCall { thread: later, count: later.write_counter().unwrap().read().unwrap(), ..call };
        assert!(!call.goes_on_in(later));
        assert!(CountedCall::of(later).unwrap().goes_on_in(later));
    }
}
