//! Runs the kernel's requests as tasks, so that no thread waits for the cluster.
//!
//! Every request gets exactly one reply: its result, or `EINTR` if its caller is signalled first.

use std::sync::Arc;

use fuser::{Errno, LockType, ReplyEmpty, ReplyWrite, Request};
use tokio::runtime::Handle;

use crate::budget::Loan;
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
        let caller = self.volume.trails.caller(request);
        let (work, give_up) = (work(self.volume.clone(), caller), self.on_death(request, &caller));
        let volume = self.volume.clone();
        self.runtime.spawn(async move {
            let outcome = unless(give_up, work).await;
            if let (Err(Errno::ESTALE), Some(thread)) = (&outcome, caller.thread) {
                volume.lanes.note_stale(thread);
            }
            reply.send(outcome);
        });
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
    pub(crate) fn answer_write(&self, request: &Request, reply: ReplyWrite, write: Write) {
        let caller = self.volume.trails.caller(request);
        let _entered = self.runtime.enter();
        let loan = self.wait_for_room(request, &caller, write.cost());
        let started = loan.map(|loan| (self.volume.start_write(&write), loan));

        let (file, length) = (write.file, write.bytes.len() as u32);
        let give_up = self.on_death(request, &caller);
        self.runtime.spawn(async move {
            let outcome = match started {
                Ok((work, _loan)) => unless(give_up, work).await,
                Err(errno) => Err(errno),
            };
            reply.send(outcome.map(|()| length).inspect_err(|_| file.note_failed_write()));
        });
    }

    /// This is the one place where a reader waits. If all of them do, further requests stay in the kernel,
    /// where they cost the mount nothing and their callers can still be killed.
    fn wait_for_room(&self, request: &Request, caller: &Caller, bytes: usize) -> Outcome<Loan> {
        let budget = &self.volume.writes;
        if let Some(loan) = budget.try_borrow(bytes) {
            return Ok(loan);
        }
        let borrow = async { Ok(budget.borrow(bytes).await) };
        self.runtime.block_on(unless(self.on_death(request, caller), borrow))
    }

    fn on_death(&self, request: &Request, caller: &Caller) -> GiveUpOn {
        match caller.thread {
            Some(thread) => GiveUpOn::Death(thread),
            None => GiveUpOn::SignalIfSlow(self.interrupts.listen(request.request_id())),
        }
    }
}

type Outcome<T> = std::result::Result<T, Errno>;

async fn unless<T>(mut give_up: GiveUpOn, work: impl Future<Output = Result<T>>) -> Outcome<T> {
    tokio::select! {
        biased;
        outcome = work => outcome.map_err(|Failure(errno)| errno),
        () = give_up.signalled() => Err(Errno::EINTR),
    }
}
