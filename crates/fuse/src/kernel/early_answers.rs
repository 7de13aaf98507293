//! Keeps writers parallel where the kernel holds the inode's lock alone for each write.
//!
//! Before Linux 6.2 it always does, and later for a write past a [near](super::size::state) size. So the mount answers
//! such a request at once, which frees the lock, and [holds](crate::caller::hold) the caller until its bytes are on disk.
//! If they fail, the mount puts that in the call's result. If the mount dies, so does the caller. So no program sees a
//! write return early. A caller that cannot be held takes its turn.
//!
//! Even a write that shares the lock keeps an `fsync` or a rename waiting. So one that is slow is answered in the same way.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use fuser::Errno;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rustix::fs::SeekFrom;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::caller::hold::Stopped;
use crate::caller::last_request::Thread;
use crate::caller::syscall::Call;
use crate::kernel::append::placement::Placement;
use crate::limits::write_admission::SHARED_FOR;
use crate::ops::io::Write;
use crate::volume::Volume;

/// How many requests of one call may have been answered and not stored. A longer call keeps the lock meanwhile.
const PIECES_AHEAD: usize = 8;

/// A write that has taken this long is waiting for a server that is away or at a limit.
const SLOW: Duration = Duration::from_secs(1);

/// How often a held caller is checked for having been killed.
const DEATH_POLL: Duration = Duration::from_millis(100);

type Outcome = Result<(), Errno>;

/// The calls whose threads have been seized, and have not stopped yet.
#[derive(Clone, Default)]
pub(crate) struct HeldCalls(Arc<Mutex<HashMap<Thread, HeldCall>>>);

struct HeldCall {
    /// The length and the outcome of each request so far.
    pieces: Vec<(u64, mpsc::Receiver<Outcome>)>,
    /// Succeeds when the last of those has been stored.
    stored: Option<oneshot::Receiver<()>>,
    room: Arc<Semaphore>,
}

impl Volume {
    /// Whether this write keeps others waiting for the inode's lock. Pages would show its bytes too soon, as zeros.
    fn holds_others_up(&self, write: &Write, is_slow: bool) -> bool {
        let (node, end) = (write.file.node(), write.offset.saturating_add(write.length as u64));
        let is_parallel = self.has_parallel_writes.get() == Some(&true) && !is_slow;
        let is_in_the_way = self.inodes.size(node, |size| {
            size.writers > 1 && !(is_parallel && (size.far().is_some() || size.likely() >= Some(end)))
        });
        let is_in_the_way =
            is_in_the_way == Some(true) || is_slow && self.recent_users.are_several(SHARED_FOR);
        let is_plain =
            write.placement == Placement::AtOffset && !write.is_of_mapped_pages() && !write.may_buffer();
        is_plain && is_in_the_way && !self.padding.may_have_pages(node)
            || write.caller.thread.is_some_and(|thread| self.held_calls.0.lock().contains_key(&thread))
    }

    /// Calls `answer` when `store` has ended, or sooner if that frees others and the caller can be held.
    pub(crate) async fn store_and_answer(
        &self,
        write: Write,
        store: impl Future<Output = Outcome>,
        answer: impl FnOnce(Outcome),
    ) {
        let (mut store, mut is_slow) = (pin!(store), false);
        while !self.holds_others_up(&write, is_slow) {
            if let Ok(outcome) = timeout(SLOW, &mut store).await {
                drop(write);
                return answer(outcome);
            }
            is_slow = true;
        }
        Box::pin(self.answer_early(write, store, answer)).await
    }

    async fn answer_early(
        &self,
        write: Write,
        store: impl Future<Output = Outcome>,
        answer: impl FnOnce(Outcome),
    ) {
        let Some(thread) = write.caller.thread else { return answer(store.await) };
        let calls = self.held_calls.clone();
        if !calls.0.lock().contains_key(&thread) {
            let finish = move |stopped: Option<&Stopped>| {
                let call = calls.0.lock().remove(&thread);
                stopped.zip(call).map_or(Ok(()), |(stopped, call)| finish(stopped, call))
            };
            if !self.hold((&write.caller, &write.file), Call::is_64_bit_write, true, finish).await {
                return answer(store.await);
            }
        }
        let ((report, reported), (pass_on, stored)) = (mpsc::channel(), oneshot::channel());
        let (earlier, room) = {
            let mut calls = self.held_calls.0.lock();
            let new = || HeldCall {
                pieces: Vec::new(),
                stored: None,
                room: Arc::new(Semaphore::new(PIECES_AHEAD)),
            };
            let call = calls.entry(thread).or_insert_with(new);
            call.pieces.push((write.length as u64, reported));
            (call.stored.replace(stored), call.room.clone())
        };
        let _room = room.acquire().await;
        answer(Ok(()));
        // A failed call has written a prefix, so no piece follows one that has failed.
        if OptionFuture::from(earlier).await.is_none_or(|earlier| earlier.is_ok()) {
            let outcome = store.await;
            let range = write.offset..write.offset + write.length as u64;
            OptionFuture::from(self.mappings.evict_written(write.file.handle.id(), range)).await;
            // The caller may close the file as soon as it hears.
            drop(write);
            let _ = (outcome.map(|()| pass_on.send(())), report.send(outcome));
        }
    }
}

fn finish(stopped: &Stopped, call: HeldCall) -> io::Result<()> {
    let (answered, mut stored) = (call.pieces.iter().map(|(length, _)| length).sum::<u64>(), 0);
    for (length, outcome) in call.pieces {
        let outcome = loop {
            match outcome.recv_timeout(DEATH_POLL) {
                Err(mpsc::RecvTimeoutError::Timeout) if stopped.has_died() => return Ok(()),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                outcome => break outcome.unwrap_or(Err(Errno::EIO)),
            }
        };
        if let Err(errno) = outcome {
            let lost = (answered - stored) as i64;
            if stopped.call.writes_at_position() {
                rustix::fs::seek(stopped.file()?, SeekFrom::Current(-lost))?;
            }
            return stopped
                .change_result(|count| if count > lost { count - lost } else { -i64::from(errno.code()) });
        }
        stored += length;
    }
    Ok(())
}
