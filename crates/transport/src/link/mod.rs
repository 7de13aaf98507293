//! The caller's end: one connection to one service, made when it is first needed and again when it fails.
//!
//! Requests are sent at most once, in the order of their calls. Until a request's turn comes it stays where its
//! [`Pending`] can withdraw it, so a stuck peer holds only what callers still wait for, and one batch.
//! Every call ends, with a reply or with its connection.

mod connection;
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

type Answer = oneshot::Sender<Result<Message, Error>>;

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
}

impl Link {
    /// A link to `HOST:PORT`. Nothing is sent before the first call.
    pub fn new(host: &Host, address: &str, service: Service, credential: Credential) -> Self {
        let queue = Arc::<Mutex<Queue>>::default();
        let dialer = Dialer { host: host.clone(), address: address.to_owned(), service, credential };
        Self(Arc::new(Inner {
            address: address.to_owned(),
            _task: host.spawn(dialer.run(queue.clone())),
            queue,
        }))
    }

    /// The node that it calls.
    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Queues a request at once. There is no time-out and no retry, and callers bound their own queues.
    pub fn call(&self, request: Message) -> Pending {
        let (answer, reply) = oneshot::channel();
        let call = if request.fits() {
            self.enqueue(request, answer)
        } else {
            drop(answer.send(Err(Error::TooLarge { address: self.0.address.clone() })));
            None
        };
        Pending { link: self.clone(), call, reply }
    }

    fn enqueue(&self, request: Message, answer: Answer) -> Option<CallId> {
        let mut queue = self.0.queue.lock();
        if let Some((_, error)) = queue.back_off.as_ref().filter(|(until, _)| Instant::now() < *until) {
            drop(answer.send(Err(error.clone())));
            return None;
        }
        let call = queue.last.next();
        queue.last = call;
        queue.calls.insert(call, (request, answer));
        let waker = queue.waker.take();
        drop(queue);
        waker.into_iter().for_each(Waker::wake);
        Some(call)
    }
}

/// A call's reply, to come. Dropping it withdraws the request, unless that is already being sent.
#[must_use = "dropping a call may withdraw it"]
pub struct Pending {
    link: Link,
    /// `None` once there is nothing to withdraw.
    call: Option<CallId>,
    reply: oneshot::Receiver<Result<Message, Error>>,
}

impl Future for Pending {
    type Output = Result<Message, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let reply = ready!(self.reply.poll_unpin(context));
        self.call = None;
        Poll::Ready(reply.unwrap_or_else(|_| Err(lost(self.link.address(), "this process is stopping"))))
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        // The request's buffers are freed after the lock is.
        let _withdrawn = self.call.and_then(|call| self.link.0.queue.lock().calls.remove(&call));
    }
}

fn lost(address: &str, reason: impl ToString) -> Error {
    Error::Lost { address: address.to_owned(), reason: reason.to_string() }
}

fn fail(answers: impl IntoIterator<Item = Answer>, error: &Error) {
    for answer in answers {
        drop(answer.send(Err(error.clone())));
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
