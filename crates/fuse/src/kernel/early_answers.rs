//! Keeps writers parallel where the kernel holds the inode's lock alone for each write.
//!
//! Before Linux 6.2 it always does, and later ones do for writers whose `ulimit -f` rules out the far size.
//! So if a file has several writers, the mount answers
//! such a request at once, which frees the lock, and [holds](crate::caller::hold) the caller until its bytes are on disk.
//! If they fail, or the mount dies, the call's result says so. So no program sees a
//! write return early. A caller that cannot be held takes its turn.
//!
//! Even a write that shares the lock keeps an `fsync` or a rename waiting. So one that is slow is answered in the same way,
//! but only if other users are active, since a caller is killed if the mount dies just as its hold begins.
//! So is one that has overtaken other ranks' truncates, because a node's ranks would otherwise truncate and write one by one.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use fuser::Errno;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rustix::fs::SeekFrom;
use rustix::param::page_size;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, OPTIONAL_JOB_TIMEOUT};
use crate::caller::buffers::{Asked, Memory, total};
use crate::caller::hold::{Stopped, hold};
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failed_writes::Manner;
use crate::failure::Failure;
use crate::kernel::files::Files;
use crate::kernel::open_files::SharedPosition;
use crate::kernel::size::state::KernelSize;
use crate::kernel::write::{Placement, Write};
use crate::limits::recent_users::RecentUsers;

/// How many requests of one call may have been answered and not stored. A longer call is held only for its last ones,
/// because it would die with the mount while it waits in the kernel.
const PIECES_AHEAD: usize = 8;

/// A write that has taken this long is waiting for a server that is away or at a limit.
const SLOW: Duration = Duration::from_secs(1);

/// How often a held caller is checked for having been killed.
const DEATH_POLL: Duration = Duration::from_millis(100);

type Outcome = Result<(), Errno>;

pub(crate) struct EarlyAnswers {
    files: Arc<Files>,
    recent_users: Arc<RecentUsers>,
    /// The calls whose threads have been seized, and have not stopped yet.
    held_calls: Arc<Mutex<HashMap<Thread, HeldCall>>>,
}

struct HeldCall {
    /// The length and the outcome of each request so far.
    pieces: Vec<(u64, mpsc::Receiver<Outcome>)>,
    /// Succeeds when the last of those has been stored.
    stored: Option<oneshot::Receiver<()>>,
    room: Arc<Semaphore>,
    /// If the call has moved its descriptor's position.
    position: Option<SharedPosition>,
}

impl SharedPosition {
    /// It polls, because the thread that ends a hold must wake no task.
    async fn outlast_others(&self, own: Option<Thread>) -> Outcome {
        loop {
            let mover = self.0.lock().filter(|&(thread, _)| Some(thread) != own);
            match mover {
                None => return Ok(()),
                Some((_, true)) => return Err(Failure::because("the write before it has failed").0),
                Some((_, false)) => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        }
    }
}

impl HeldCall {
    fn new(position: Option<SharedPosition>) -> Self {
        Self { pieces: Vec::new(), stored: None, room: Arc::new(Semaphore::new(PIECES_AHEAD)), position }
    }
}

impl Drop for HeldCall {
    fn drop(&mut self) {
        self.position.iter().for_each(|position| *position.0.lock() = None);
    }
}

impl EarlyAnswers {
    pub(crate) fn new(files: Arc<Files>, recent_users: Arc<RecentUsers>) -> Self {
        Self { files, recent_users, held_calls: Arc::default() }
    }

    fn is_held(&self, thread: Thread) -> bool {
        self.held_calls.lock().contains_key(&thread)
    }

    /// Whether this write keeps others waiting for the inode's lock. Pages would show its bytes too soon, as zeros.
    async fn holds_others_up(&self, write: &Write, is_slow: bool) -> bool {
        let node = write.file.node();
        let is_in_the_way = match is_slow {
            true => self.recent_users.share_the_mount(),
            false => {
                let is_old = self.files.connection.has_parallel_writes.get() != Some(&true);
                let takes_turns = |it: &mut KernelSize| {
                    it.writers > 1
                        && (is_old || it.is_limited && it.has_use_for_far() || it.is_resize_queued())
                };
                self.files.inodes.size(node, takes_turns) == Some(true)
            }
        };
        let is_plain = async {
            write.placement == Placement::AtOffset
                || write.placement == Placement::Undecided
                    && Box::pin(write.call())
                        .await
                        .is_ok_and(|call| write.placement_by(call) == Placement::AtOffset)
        };
        is_in_the_way
            && !write.is_of_mapped_pages()
            && !write.may_buffer()
            && !self.files.inodes.may_have_pages(node)
            && is_plain.await
    }

    /// Calls `answer` when `store` has ended, or sooner if that frees others and the caller can be held.
    pub(crate) async fn store_and_answer(
        &self,
        write: Write,
        store: impl Future<Output = Outcome>,
        answer: impl FnOnce(Outcome),
    ) {
        if let Err(errno) = write.file.position.outlast_others(write.caller.thread).await {
            return answer(Err(errno));
        }
        let (mut store, mut is_slow) = (pin!(store), false);
        let thread = loop {
            if let Some(thread) = write.caller.thread
                && (self.is_held(thread)
                    || self.holds_others_up(&write, is_slow).await
                        && Box::pin(self.hold_writer(&write, thread)).await)
            {
                break thread;
            }
            if let Ok(outcome) = timeout(SLOW, &mut store).await {
                drop(write);
                return answer(outcome);
            }
            is_slow = true;
        };
        Box::pin(self.answer_early((write, thread), store, answer)).await
    }

    /// Whether this request is surely among the last [`PIECES_AHEAD`] of its call.
    async fn is_near_end_of_call(&self, write: &Write, thread: Thread) -> Option<bool> {
        let (call, offset) = (write.call().await.ok()??, write.offset);
        let room = (PIECES_AHEAD * self.files.connection.full_request.get()?) as u64;
        // A request's limit counts pages, and each buffer can begin and end inside one.
        let fits = move |length: u64, buffers: usize| {
            length.saturating_add((2 * buffers * page_size()) as u64) <= room
        };
        let memory = Asked::by(call)?.memory;
        if matches!(memory, Memory::Whole(span) if fits(span.length, 1)) {
            return Some(true);
        }
        let look = move || {
            let spans = memory.spans(&thread.memory()?)?;
            let done = call.start_of_write(thread).and_then(|start| offset.checked_sub(start));
            Ok(fits(total(&spans).saturating_sub(done.unwrap_or(0)), spans.len()))
        };
        blocking_pool::run(write.caller.uid, OPTIONAL_JOB_TIMEOUT, move || run_apart(look).ok()).await?
    }

    /// Returns false if the caller cannot be held.
    async fn hold_writer(&self, write: &Write, thread: Thread) -> bool {
        if self.is_near_end_of_call(write, thread).await != Some(true) {
            return false;
        }
        let calls = self.held_calls.clone();
        let finish = move |stopped: Option<&Stopped>| {
            let call = calls.lock().remove(&thread);
            stopped.zip(call).map_or(Ok(()), |(stopped, call)| finish(stopped, call))
        };
        let file = self.files.connection.locate(write.file.node());
        let held = hold((&write.caller, file), Call::is_64_bit_write, true, finish).await;
        let Some(call) = held else { return false };
        let position = call.writes_at_position().then(|| write.file.position.clone());
        position.iter().for_each(|position| *position.0.lock() = Some((thread, false)));
        self.held_calls.lock().insert(thread, HeldCall::new(position));
        true
    }

    async fn answer_early(
        &self,
        (write, thread): (Write, Thread),
        store: impl Future<Output = Outcome>,
        answer: impl FnOnce(Outcome),
    ) {
        let ((report, reported), (pass_on, stored)) = (mpsc::channel(), oneshot::channel());
        let (earlier, room) = {
            let mut calls = self.held_calls.lock();
            let call = calls.entry(thread).or_insert_with(|| HeldCall::new(None));
            call.pieces.push((write.length as u64, reported));
            (call.stored.replace(stored), call.room.clone())
        };
        let _room = room.acquire().await;
        answer(Ok(()));
        // A failed call has written a prefix, so no piece follows one that has failed.
        let may_follow = OptionFuture::from(earlier).await.is_none_or(|earlier| earlier.is_ok());
        let outcome = if may_follow { store.await } else { Err(Errno::EIO) };
        if let Some(target) = write.target() {
            self.files.opens.failed_writes.note(&write.file, target, Manner::Unknown, outcome);
        }
        if may_follow {
            let range = write.offset..write.offset + write.length as u64;
            OptionFuture::from(self.files.mappings.evict_written(write.file.handle.id(), range)).await;
            // The caller may close the file as soon as it hears.
            drop(write);
            let _ = (outcome.map(|()| pass_on.send(())), report.send(outcome));
        }
    }
}

fn finish(stopped: &Stopped, call: HeldCall) -> io::Result<()> {
    let Some((lost, errno)) = await_pieces(stopped, &call) else { return Ok(()) };
    if let Some(position) = &call.position {
        position.0.lock().iter_mut().for_each(|(_, has_failed)| *has_failed = true);
        rustix::fs::seek(stopped.file()?, SeekFrom::Current(-lost))?;
    }
    stopped.change_result(|count| if count > lost { count - lost } else { -i64::from(errno.code()) })
}

/// How many of the answered bytes have failed, and why. None if all are stored, or the caller has died.
fn await_pieces(stopped: &Stopped, call: &HeldCall) -> Option<(i64, Errno)> {
    let mut unstored = call.pieces.iter().map(|(length, _)| length).sum::<u64>();
    for (length, outcome) in &call.pieces {
        let outcome = loop {
            match outcome.recv_timeout(DEATH_POLL) {
                Err(mpsc::RecvTimeoutError::Timeout) if stopped.has_died() => return None,
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                outcome => break outcome.unwrap_or(Err(Errno::EIO)),
            }
        };
        if let Err(errno) = outcome {
            return Some((unstored as i64, errno));
        }
        unstored -= length;
    }
    None
}
