//! Runs the kernel's requests as tasks, so that no thread waits for the cluster.
//!
//! Every request gets exactly one reply: its result, or `EINTR` if its caller is signalled first. A program
//! repeats a call that gives `EINTR`. So a request that may take effect gets that only if its caller will not live to see it.

use std::sync::Arc;

use client::{Identity, Liveness};
use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType, ReplyEmpty, ReplyWrite, Request};
use futures::future::{BoxFuture, OptionFuture};
use futures::{FutureExt, TryFutureExt};
use protocol::guest::Right;
use protocol::mounts::Transfers;
use tokio::runtime::Handle;
use tracing::{Instrument, Span};

use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::dispatch::interrupts::{GiveUpOn, Interrupts};
use crate::dispatch::replies::Reply;
use crate::failed_writes::Manner;
use crate::failure::{self, Failure, Result};
use crate::kernel::claims::outlast_claim;
use crate::kernel::size::state::Offset;
use crate::kernel::write::{Placement, Write};
use crate::limits::kernel_queues::WRITE_BACK;
use crate::nodes::file_of;
use crate::ops::locks::LockRequest;
use crate::volume::Volume;

/// A request, with the name of its operation and the file or directory that it is about.
pub(crate) type Asked<'a> = (&'static str, INodeNo, &'a Request);

pub(crate) struct Dispatcher {
    pub volume: Arc<Volume>,
    pub interrupts: Interrupts,
    pub runtime: Handle,
}

impl Dispatcher {
    pub(crate) fn new(volume: Arc<Volume>) -> Self {
        Self { volume, interrupts: Interrupts::default(), runtime: Handle::current() }
    }

    /// Answers with the result of `work`, unless the caller is killed first.
    pub(crate) fn answer<T, F>(
        &self,
        asked: Asked,
        reply: impl Reply<T>,
        work: impl FnOnce(Arc<Volume>, Caller) -> F,
    ) where
        T: 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.volume.client.host().detach(self.answering(asked, reply, on_death(&Caller::of(asked.2)), work));
        self.volume.connection.readers.rest(asked.2.pid());
    }

    /// The same for work that is brief until it first waits, and often need not wait. It starts on this
    /// thread, so that no other has to be woken.
    pub(crate) fn answer_here<T, F>(
        &self,
        asked: Asked,
        reply: impl Reply<T>,
        work: impl FnOnce(Arc<Volume>, Caller) -> F,
    ) where
        T: 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.start_here(asked.2, self.answering(asked, reply, on_death(&Caller::of(asked.2)), work));
    }

    /// The same for a request that changes nothing, in a call that has changed nothing yet. If the mount cannot see
    /// whether a signal will end the caller, any signal ends the request.
    pub(crate) fn answer_question<T, F>(
        &self,
        asked: Asked,
        reply: impl Reply<T>,
        work: impl FnOnce(Arc<Volume>, Caller) -> F,
    ) where
        T: 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let give_up = match on_death(&Caller::of(asked.2)) {
            GiveUpOn::Nothing => GiveUpOn::SignalIfSlow(self.interrupts.listen(asked.2.request_id())),
            death => death,
        };
        self.start_here(asked.2, self.answering(asked, reply, give_up, work));
    }

    /// Answers a `close`.
    pub(crate) fn answer_flush(&self, asked: Asked, reply: ReplyEmpty, file: FileHandle, owner: LockOwner) {
        let give_up = on_death(&Caller::of(asked.2));
        let flush = async move |volume: Arc<Volume>, caller| volume.flush(&caller, file, owner).await;
        self.start_here(asked.2, self.answering(asked, reply, give_up, flush));
    }

    fn start_here(&self, request: &Request, mut answering: BoxFuture<'static, ()>) {
        let _entered = self.runtime.enter();
        if answering.as_mut().now_or_never().is_none() {
            self.volume.client.host().detach(answering);
        }
        self.volume.connection.readers.rest(request.pid());
    }

    fn answering<T, F>(
        &self,
        asked: Asked,
        reply: impl Reply<T>,
        give_up: GiveUpOn,
        work: impl FnOnce(Arc<Volume>, Caller) -> F,
    ) -> BoxFuture<'static, ()>
    where
        T: 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let caller = self.volume.trails.caller(asked.2);
        if caller.is_barred_from(asked.1) && asked.0 != "lookup" {
            return Box::pin(async move { reply.send(Err(Errno::EACCES)) });
        }
        // The kernel's own requests come as root's, and so do those of any monitor. Only root's writes count.
        if caller.uid != protocol::users::ROOT {
            self.volume.recent_users.note(caller.uid);
        }
        let (work, span) = (work(self.volume.clone(), caller), span(asked));
        let (volume, work, operation) = (self.volume.clone(), work.boxed(), (asked.0, asked.1));
        let work = match volume.may_have_left(asked.0, &caller, asked.1) {
            true => volume.clone().check_has_not_left(asked.1).and_then(|()| work).boxed(),
            false => work,
        };
        let timer = stage_of(asked.0).map(timing::Stage::begin);
        let timed = volume.timelines.time(asked.0, &caller, file_of(asked.1));
        Box::pin(async move {
            let _timer = timer;
            let work = volume
                .kernel_queues
                .within_deadline(volume.files.deadline(), operation, caller.thread, work)
                .instrument(span);
            let outcome = unless(
                volume.client.identity().clone(),
                give_up,
                volume.client.while_watched(caller.liveness()).scope(caller.sign(work)),
            )
            .await;
            drop(timed);
            reply.send(outcome);
        })
    }

    /// Answers a request to lock or unlock. A wait for a lock ends at any signal, as POSIX requires.
    pub(crate) fn answer_lock(&self, asked: Asked, reply: ReplyEmpty, lock: LockRequest, wait: bool) {
        if !wait || lock.kind == LockType::Unlock {
            return self.answer(asked, reply, async move |volume, caller| {
                volume.set_lock(&caller, lock, false).await
            });
        }
        let give_up = GiveUpOn::Signal(self.interrupts.listen(asked.2.request_id()));
        let (volume, caller) = (self.volume.clone(), Caller::of(asked.2));
        let timed = volume.timelines.time(asked.0, &caller, file_of(asked.1));
        // A process that only waits has its job looked up too.
        if let Ok(file) = volume.files.opens.get(lock.file) {
            volume.jobs.count(&file.account, caller.thread, Transfers::default());
        }
        self.volume.client.host().detach(
            async move {
                let _timed = timed;
                reply.send(
                    unless(volume.client.identity().clone(), give_up, volume.set_lock(&caller, lock, true))
                        .await,
                )
            }
            .instrument(span(asked)),
        );
    }

    /// Answers a write, whose bytes must leave their buffer before this thread takes another request.
    pub(crate) fn answer_write(&self, asked: Asked, reply: ReplyWrite, mut write: Write, bytes: &[u8]) {
        let (_entered, timer) = (self.runtime.enter(), timing::Stage::MountWrite.begin());
        let (file, length) = (write.file.clone(), write.length as u32);
        let caller = self.volume.trails.caller(asked.2);
        self.volume.recent_users.note(file.user);
        self.volume.jobs.count(&file.account, caller.thread, Transfers::new(Right::Write, 1, length.into()));
        let end = (!write.is_of_mapped_pages()).then_some(write.offset + u64::from(length));
        if end.is_some() {
            write.offset_is = self.volume.files.note_write(&write);
        }
        let (volume, node) = (self.volume.clone(), file.node());
        // Where an append lands is not known here.
        let placement = self.volume.appends.glance_at_placement(&write);
        let changed =
            end.map(|end| if placement == Placement::AtOffset { write.offset..end } else { 0..u64::MAX });
        let (offset, is_far, appended) = (write.offset, write.offset_is == Offset::Far, file);
        let (target, timed) = (write.target(), write.time(placement));
        let conclude = move |outcome: std::result::Result<(), Errno>| {
            let outcome = outcome.and_then(|()| end.map_or(Ok(()), |_| volume.arm_bell()));
            // A failure is noted with its caller's system call, and a look at that can take a wait.
            let (failure, success) = if outcome.is_err() { (target, None) } else { (None, target) };
            if let Some(target) = success {
                volume.files.opens.failed_writes.note_success(&appended, &target);
            }
            if let Some(end) = end.filter(|_| outcome.is_ok()) {
                volume.files.note_written(node, offset, end);
            }
            if is_far {
                volume.files.settle_soon(caller.uid, node);
            }
            let has_drifted = placement != Placement::AtOffset && outcome.is_ok() && appended.drift.exists();
            timed.into_iter().for_each(|timed| timed.end(&appended));
            let answer = move || {
                drop(timer);
                reply.send(outcome.map(|()| length))
            };
            let eviction = changed.and_then(|range| {
                volume.files.show_written(
                    caller.uid,
                    node,
                    range,
                    end.filter(|_| outcome.is_ok()).unwrap_or(0),
                )
            });
            // The mount's own `stat` may be waiting for a write of mapped pages.
            if !has_drifted
                && failure.is_none()
                && eviction.is_none()
                && end.and_then(|_| volume.files.inodes.lull(node)).is_none()
            {
                drop(appended);
                return answer();
            }
            tokio::spawn(async move {
                OptionFuture::from(eviction).await;
                OptionFuture::from(volume.files.inodes.lull(node)).await;
                if let Some(target) = failure {
                    let call = Call::soon(&caller).await.ok().flatten();
                    volume.files.opens.failed_writes.note(&appended, target, Manner::of(call), outcome);
                }
                if has_drifted {
                    volume.correct_position(&caller, &appended).await;
                }
                drop(appended);
                answer();
            });
        };
        if let Some(pieces) = write.take_remainder() {
            let acknowledged =
                unless(self.volume.client.identity().clone(), GiveUpOn::Nothing, write.acknowledge(pieces));
            self.volume
                .client
                .host()
                .detach(async move { conclude(acknowledged.await) }.instrument(span(asked)));
            return;
        }
        write.placement = placement;
        write.seen = (placement == Placement::Undecided).then(Arc::default);
        write.try_admit();
        let claimed = (end.is_some() && write.file.claims.ends_at(offset)).then(|| Box::new(write.clone()));
        // An evicted mount buffers nothing. Its writes take the slow path, which gives them the error of all its other calls.
        let may_buffer = claimed.is_none() && self.volume.client.identity().check().is_ok();
        let buffered = if may_buffer { self.volume.try_buffer(&write, bytes) } else { Ok(false) };
        if matches!(buffered, Ok(true)) {
            write.note_buffered();
        }
        if matches!(buffered, Ok(true))
            && let Some(room) = write.await_stream_room()
        {
            let volume = self.volume.clone();
            let answer =
                async move { volume.early_answers.store_and_answer(write, room.map(Ok), conclude).await };
            return self.volume.client.host().detach(answer.instrument(span(asked)));
        }
        if !matches!(buffered, Ok(false)) {
            return conclude(
                buffered.map(drop).map_err(|error| span(asked).in_scope(|| Failure::from(error).0)),
            );
        }
        let _in_span = span(asked).entered();
        let (liveness, give_up, operation) = match write.is_of_mapped_pages() {
            true => (Liveness::default(), GiveUpOn::Nothing, WRITE_BACK),
            false => (caller.liveness(), on_death(&caller), "write"),
        };
        let (volume, stored) = (self.volume.clone(), self.volume.take_in(write.clone(), bytes));
        let (waiting, stored) = (volume.clone(), Box::pin(stored));
        let stored = async move {
            if let Some(write) = claimed {
                Box::pin(outlast_claim(&waiting.connection, *write)).await?;
            }
            waiting
                .kernel_queues
                .within_deadline(waiting.files.deadline(), (operation, node), caller.thread, stored)
                .await
        };
        let work = unless(
            volume.client.identity().clone(),
            give_up,
            volume.client.while_watched(liveness).scope(stored),
        );
        self.volume.client.host().detach(
            async move { volume.early_answers.store_and_answer(write, work, conclude).await }
                .in_current_span(),
        );
    }
}

fn span((operation, node, request): Asked) -> Span {
    failure::span(operation, file_of(node), request.uid())
}

/// The histogram that has an operation's times, if one does.
fn stage_of(operation: &str) -> Option<timing::Stage> {
    match operation {
        "read" => Some(timing::Stage::MountRead),
        "lookup" => Some(timing::Stage::MountLookup),
        "open" | "create" => Some(timing::Stage::MountOpen),
        "fsync" | "flush" => Some(timing::Stage::MountSync),
        _ => None,
    }
}

fn on_death(caller: &Caller) -> GiveUpOn {
    caller.thread.map_or(GiveUpOn::Nothing, GiveUpOn::Death)
}

/// Does the work, unless its caller gives up or the mount is evicted.
async fn unless<T>(
    mount: Identity,
    mut give_up: GiveUpOn,
    work: impl Future<Output = Result<T>>,
) -> std::result::Result<T, Errno> {
    tokio::select! {
        biased;
        error = mount.evicted() => Err(Failure::from(client::Error::from(error)).0),
        outcome = work => outcome.map_err(|Failure(errno)| errno),
        () = give_up.signalled() => Err(Errno::EINTR),
    }
}
