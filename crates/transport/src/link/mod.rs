//! The caller's end: one connection to one service, made when it is first needed and again when it fails.
//!
//! Requests are sent at most once, in the order of their calls. Until a request's turn comes it stays where its
//! [`Ticket`] can withdraw it, so a stuck peer holds only what callers still wait for, and one batch.
//! Every call ends, with a reply or with its connection.

mod connection;
mod detour;
mod dialer;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use futures::FutureExt;
use host::{Host, Task};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::frame::CallId;
use crate::{Credential, Error, Message, Service};
use dialer::Dialer;

const STOPPING: &str = "this process is stopping";

/// Takes the replies to calls that were made with [`Link::send`].
pub trait ReplySink: Send + Sync + 'static {
    /// Runs on the connection's task, with no lock held, so it may send on any link. It must not block.
    fn reply(self: Arc<Self>, tag: u32, reply: Result<Message, Error>);
}

/// Lists the addresses of the storage servers that a link may ask for a tunnel.
pub type Relays = Arc<dyn Fn() -> Vec<String> + Send + Sync>;

/// Where a call's reply goes.
enum Answer {
    Sink(Arc<dyn ReplySink>, u32),
    Future(oneshot::Sender<Result<Message, Error>>),
}

impl Answer {
    fn give(self, reply: Result<Message, Error>) {
        match self {
            Self::Sink(sink, tag) => sink.reply(tag, reply),
            Self::Future(caller) => drop(caller.send(reply)),
        }
    }
}

/// A way to call one service of one node. The connection closes when the last clone and call are gone.
#[derive(Clone)]
pub struct Link(Arc<Inner>);

struct Inner {
    address: String,
    queue: Arc<Mutex<Queue>>,
    _task: Task,
}

/// The calls that have not begun to be sent.
#[derive(Default)]
struct Queue {
    last: CallId,
    calls: BTreeMap<CallId, (Message, Answer)>,
    /// Set while the link's task has room for more.
    waker: Option<Waker>,
    /// Until then, calls fail at once, as the last attempt to connect did.
    back_off: Option<(Instant, Error)>,
    is_relayed: bool,
    has_stopped: bool,
}

/// The task's hold on its queue. A sink may own its link, so calls that outlived the task would never be freed.
struct Served(Arc<Mutex<Queue>>);

impl Drop for Served {
    fn drop(&mut self) {
        let stopped = Queue { has_stopped: true, ..Queue::default() };
        let _dropped_after_the_lock = std::mem::replace(&mut *self.0.lock(), stopped);
    }
}

impl Link {
    /// A link to `HOST:PORT`. Nothing is sent before the first call.
    pub fn new(host: &Host, address: &str, service: Service, credential: Credential) -> Self {
        Self::with_relays(host, address, service, credential, None)
    }

    /// The same, for a link that goes through one of `relays` while it has no route of its own.
    pub fn with_relays(
        host: &Host,
        address: &str,
        service: Service,
        credential: Credential,
        relays: Option<Relays>,
    ) -> Self {
        let queue = Arc::<Mutex<Queue>>::default();
        let dialer = Dialer { host: host.clone(), address: address.to_owned(), service, credential, relays };
        Self(Arc::new(Inner {
            address: address.to_owned(),
            _task: host.spawn(dialer.run(Served(queue.clone()))),
            queue,
        }))
    }

    /// Whether its latest connection goes through a relay.
    pub fn is_relayed(&self) -> bool {
        self.0.queue.lock().is_relayed
    }

    /// The node that it calls.
    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Queues a request at once. There is no time-out and no retry, and callers bound their own queues.
    pub fn call(&self, request: Message) -> Pending {
        let (answer, reply) = oneshot::channel();
        Pending { ticket: Some(self.enqueue(request, Answer::Future(answer))), reply }
    }

    /// The same with no future: `sink` gets the reply, or the connection's failure, once and under this `tag`. It gets
    /// nothing if this fails, or if the request is withdrawn.
    pub fn send(&self, request: Message, sink: Arc<dyn ReplySink>, tag: u32) -> Result<Ticket, Error> {
        self.enqueue(request, Answer::Sink(sink, tag))
    }

    fn enqueue(&self, request: Message, answer: Answer) -> Result<Ticket, Error> {
        if !request.fits() {
            return Err(Error::TooLarge { address: self.0.address.clone() });
        }
        let mut queue = self.0.queue.lock();
        if queue.has_stopped {
            return Err(lost(self.address(), STOPPING));
        }
        if let Some((_, error)) = queue.back_off.as_ref().filter(|(until, _)| Instant::now() < *until) {
            return Err(error.clone());
        }
        let call = queue.last.next();
        queue.last = call;
        queue.calls.insert(call, (request, answer));
        let waker = queue.waker.take();
        drop(queue);
        waker.into_iter().for_each(Waker::wake);
        Ok(Ticket { link: self.clone(), call: Some(call) })
    }
}

/// A request that has been queued. Dropping this withdraws the request, unless that is already being sent.
#[must_use = "dropping a ticket may withdraw its request"]
pub struct Ticket {
    link: Link,
    /// `None` once there is nothing to withdraw.
    call: Option<CallId>,
}

impl Ticket {
    /// Returns whether the request had not left yet. It then never does, and gets no reply.
    pub fn withdraw(&mut self) -> bool {
        // The request's buffers are freed after the lock is.
        let withdrawn = self.call.take().and_then(|call| self.link.0.queue.lock().calls.remove(&call));
        withdrawn.is_some()
    }

    /// Lets the request go ahead, for as long as its link lives. For one that has been answered, this is cheaper than a drop.
    pub fn forget(mut self) {
        self.call = None;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.withdraw();
    }
}

/// A call's reply, to come. Dropping it withdraws the request, unless that is already being sent.
#[must_use = "dropping a call may withdraw it"]
pub struct Pending {
    /// `None` once the reply has been given.
    ticket: Option<Result<Ticket, Error>>,
    reply: oneshot::Receiver<Result<Message, Error>>,
}

impl Future for Pending {
    type Output = Result<Message, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let reply = ready!(self.reply.poll_unpin(context));
        let ticket = self.ticket.take().expect("a call is not polled after its end")?;
        let reply = reply.unwrap_or_else(|_| Err(lost(ticket.link.address(), STOPPING)));
        ticket.forget();
        Poll::Ready(reply)
    }
}

fn lost(address: &str, reason: impl ToString) -> Error {
    Error::Lost { address: address.to_owned(), reason: reason.to_string() }
}

fn fail(answers: impl IntoIterator<Item = Answer>, error: &Error) {
    for answer in answers {
        answer.give(Err(error.clone()));
    }
}

impl Queue {
    fn poll_wanted(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.calls.is_empty() {
            self.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    fn poll_next(&mut self, context: &mut Context<'_>) -> Option<(CallId, (Message, Answer))> {
        self.poll_wanted(context).is_ready().then(|| self.calls.pop_first())?
    }
}
