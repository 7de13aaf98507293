//! The way back to a request's connection, for a service that answers with no future.

use std::sync::Arc;
use std::task::{Context, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::ledger::Admission;
use crate::{Caller, Message, Progress};

/// One request that is owed a reply. It holds the request's room in the port's budgets, and may be kept and used on any
/// thread. Dropping it unused closes the connection, so that the caller does not wait for ever.
pub struct Responder {
    caller: Arc<Caller>,
    /// `None` once it has been used.
    admission: Option<Admission>,
}

/// What responders have left for their connection's task.
#[derive(Default)]
pub(super) struct Mailbox(Mutex<State>);

#[derive(Default)]
struct State {
    events: Vec<Event>,
    /// Set while the task sleeps.
    waker: Option<Waker>,
    is_closed: bool,
}

pub(super) enum Event {
    Reply(Admission, Message),
    Answering(Admission, BoxFuture<'static, Progress>),
    /// Work that has a responder in it.
    Waiting(BoxFuture<'static, ()>),
    Abandoned,
}

impl Responder {
    pub(super) fn new(caller: Arc<Caller>, admission: Admission) -> Self {
        Self { caller, admission: Some(admission) }
    }

    /// Who has sent the request.
    pub fn caller(&self) -> &Arc<Caller> {
        &self.caller
    }

    /// Whether the connection has gone, so that no reply can reach the caller.
    pub fn is_abandoned(&self) -> bool {
        self.caller.mailbox.0.lock().is_closed
    }

    /// Queues the reply. Those that are queued in one step leave in one write.
    pub fn send(self, reply: Message) {
        self.finish(|admission| Event::Reply(admission, reply));
    }

    /// Has the connection's task run a future that gives the reply. It is dropped if the connection goes.
    pub fn answer(self, reply: BoxFuture<'static, Progress>) {
        self.finish(|admission| Event::Answering(admission, reply));
    }

    /// The same for a future that takes the responder, and may pass it on.
    pub fn later<F: Future<Output = ()> + Send + 'static>(self, work: impl FnOnce(Self) -> F) {
        self.caller.clone().mailbox.post(Event::Waiting(Box::pin(work(self))));
    }

    fn finish(mut self, event: impl FnOnce(Admission) -> Event) {
        self.caller.mailbox.post(event(self.admission.take().expect("a responder is used once")));
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.admission.is_some() {
            self.caller.mailbox.post(Event::Abandoned);
        }
    }
}

impl Mailbox {
    /// An event may hold a responder, so none is dropped under the lock.
    fn post(&self, event: Event) {
        let mut state = self.0.lock();
        if state.is_closed {
            return drop(state);
        }
        state.events.push(event);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Swaps the events for an empty list.
    pub(super) fn take(&self, events: &mut Vec<Event>) {
        std::mem::swap(&mut self.0.lock().events, events);
    }

    /// If it returns true, the next event wakes the task.
    pub(super) fn is_empty(&self, context: &mut Context<'_>) -> bool {
        let mut state = self.0.lock();
        if state.events.is_empty() {
            state.waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        }
        state.events.is_empty()
    }

    /// For a task that is running, and so needs no wake-up for the events that it causes itself.
    pub(super) fn note_awake(&self) {
        self.0.lock().waker = None;
    }

    pub(super) fn close(&self) {
        let closed = State { is_closed: true, ..State::default() };
        let _dropped_after_the_lock = std::mem::replace(&mut *self.0.lock(), closed);
    }
}
