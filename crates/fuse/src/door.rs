//! Runs the kernel's requests as tasks, so that no thread waits for the cluster.
//!
//! Every request gets exactly one reply: its result, or `EINTR` if its caller is signalled first.

use std::sync::Arc;

use fuser::{Errno, LockType, ReplyEmpty, ReplyWrite, Request};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;

use crate::data::Write;
use crate::locks::LockRequest;
use crate::replies::Reply;
use crate::signals::{GiveUpOn, Interrupts};
use crate::trails::Caller;
use crate::volume::{Failure, Result, Volume};

pub(crate) struct Door {
    pub volume: Arc<Volume>,
    pub interrupts: Interrupts,
    pub runtime: Handle,
}

impl Door {
    pub(crate) fn new(volume: Arc<Volume>) -> Self {
        Self { volume, interrupts: Interrupts::default(), runtime: Handle::current() }
    }

    /// Answers with the result of `work`, unless the caller is killed first.
    pub(crate) fn answer<T, F>(
        &self,
        request: &Request,
        reply: impl Reply<T>,
        work: impl FnOnce(Arc<Volume>, Caller) -> F,
    ) where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.runtime.spawn(self.answering(request, reply, work));
    }

    /// The same for work that is brief until it first waits, and often need not wait. It starts on this
    /// thread, so that no other has to be woken.
    pub(crate) fn answer_here<T, F>(
        &self,
        request: &Request,
        reply: impl Reply<T>,
        work: impl FnOnce(Arc<Volume>, Caller) -> F,
    ) where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let _entered = self.runtime.enter();
        let mut answering = self.answering(request, reply, work);
        if answering.as_mut().now_or_never().is_none() {
            self.runtime.spawn(answering);
        }
    }

    fn answering<T, F>(
        &self,
        request: &Request,
        reply: impl Reply<T>,
        work: impl FnOnce(Arc<Volume>, Caller) -> F,
    ) -> BoxFuture<'static, ()>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let caller = self.volume.trails.caller(request);
        // The kernel's own requests come as root's, and so do those of any monitor. Only root's writes count.
        if caller.uid != protocol::users::ROOT {
            self.volume.recent_users.note(caller.uid);
        }
        let (work, give_up) = (work(self.volume.clone(), caller), self.on_death(request, &caller));
        let volume = self.volume.clone();
        Box::pin(async move {
            let outcome = unless(give_up, caller.liveness().scope(work)).await;
            if let (Err(Errno::ESTALE), Some(thread)) = (&outcome, caller.thread) {
                volume.lanes.note_stale(caller.uid, thread);
            }
            reply.send(outcome);
        })
    }

    /// Answers a request to lock or unlock. A wait for a lock ends at any signal, as POSIX requires.
    pub(crate) fn answer_lock(&self, request: &Request, reply: ReplyEmpty, lock: LockRequest, wait: bool) {
        if !wait || lock.kind == LockType::Unlock {
            return self.answer(request, reply, async move |volume, _| volume.set_lock(lock, false).await);
        }
        let give_up = GiveUpOn::Signal(self.interrupts.listen(request.request_id()));
        let volume = self.volume.clone();
        self.runtime.spawn(async move { reply.send(unless(give_up, volume.set_lock(lock, true)).await) });
    }

    /// Answers a write, whose bytes must leave their buffer before this thread takes another request.
    pub(crate) fn answer_write(&self, request: &Request, reply: ReplyWrite, write: Write, bytes: &[u8]) {
        let _entered = self.runtime.enter();
        let (file, length) = (write.file.clone(), write.length as u32);
        let caller = self.volume.trails.caller(request);
        self.volume.recent_users.note(file.user);
        match self.volume.try_buffer(&write, bytes) {
            Ok(false) => {}
            Ok(true) => return reply.written(length),
            Err(Failure(errno)) => {
                file.note_failed_write();
                return reply.error(errno);
            }
        }
        let work = caller.liveness().scope(self.volume.take_in(write, bytes));
        let give_up = self.on_death(request, &caller);
        self.runtime.spawn(async move {
            let outcome = unless(give_up, work).await;
            reply.send(outcome.map(|()| length).inspect_err(|_| file.note_failed_write()));
        });
    }

    fn on_death(&self, request: &Request, caller: &Caller) -> GiveUpOn {
        match caller.thread {
            Some(thread) => GiveUpOn::Death(thread),
            None => GiveUpOn::SignalIfSlow(self.interrupts.listen(request.request_id())),
        }
    }
}

async fn unless<T>(
    mut give_up: GiveUpOn,
    work: impl Future<Output = Result<T>>,
) -> std::result::Result<T, Errno> {
    tokio::select! {
        biased;
        outcome = work => outcome.map_err(|Failure(errno)| errno),
        () = give_up.signalled() => Err(Errno::EINTR),
    }
}
