//! The caller's end: one connection to one service, made when it is first needed and again when it fails.
//!
//! Requests are sent in the order of their calls, and at most once. Until a request's turn comes it stays
//! where its [`Pending`] can withdraw it, so a stuck peer holds only what callers still wait for, and one
//! batch. Every call ends, with a reply or with its connection.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::{Host, Stream, Task};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::frame::CallId;
use crate::handshake::{self, Refusal};
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::watch::{PATIENCE, Silence, TICK, Ticker};
use crate::{Credential, Error, Message, Service};

/// Requests are taken from the queue until this much is unsent.
const BATCH: usize = 256 << 10;
const LEAST_BACK_OFF: Duration = Duration::from_millis(20);
const MOST_BACK_OFF: Duration = Duration::from_millis(500);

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

struct Dialer {
    host: Host,
    address: String,
    service: Service,
    credential: Credential,
}

impl Dialer {
    async fn run(self, queue: Arc<Mutex<Queue>>) {
        let mut back_off = LEAST_BACK_OFF;
        loop {
            poll_fn(|context| queue.lock().poll_wanted(context)).await;
            let error = match self.dial().await {
                Ok(stream) => {
                    queue.lock().back_off = None;
                    back_off = LEAST_BACK_OFF;
                    Connection::new(stream, &queue).run(&self.address).await
                }
                Err(refusal) => {
                    let error = refusal.into_error(&self.address, self.service);
                    queue.lock().back_off = Some((Instant::now() + back_off, error.clone()));
                    back_off = MOST_BACK_OFF.min(back_off * 2);
                    error
                }
            };
            tracing::trace!(%error);
            let unsent = std::mem::take(&mut queue.lock().calls);
            fail(unsent.into_values().map(|(_, answer)| answer), &error);
        }
    }

    async fn dial(&self) -> Result<Stream, Refusal> {
        let mut stream = self.connect().await?;
        let introduction = handshake::introduce(&self.host, &mut stream, self.service, &self.credential);
        timeout(TICK * PATIENCE, introduction).await.map_err(|_| no_answer())??;
        Ok(stream)
    }

    /// Starts a new attempt every tick, and keeps the earlier ones. The kernel's own retries back off, which
    /// would be slow to notice a healed partition, and a short time-out would never cross a congested link.
    async fn connect(&self) -> io::Result<Stream> {
        let mut attempts = FuturesUnordered::new();
        for _ in 0..PATIENCE {
            attempts.push(self.host.connect(&self.address));
            tokio::select! {
                biased;
                Some(outcome) = attempts.next() => return outcome,
                () = sleep(TICK) => {}
            }
        }
        Err(no_answer())
    }
}

fn no_answer() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("no answer for {:?}", TICK * PATIENCE))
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

struct Connection<'a> {
    queue: &'a Mutex<Queue>,
    inbox: Inbox,
    outbox: Outbox,
    /// Calls stay here until they are answered even if nobody waits, so that silence is still noticed.
    sent: BTreeMap<CallId, Answer>,
    ticker: Ticker,
    unheard: Silence,
}

impl<'a> Connection<'a> {
    fn new(stream: Stream, queue: &'a Mutex<Queue>) -> Self {
        Self {
            queue,
            inbox: Inbox::new(stream.reader),
            outbox: Outbox::new(stream.writer),
            sent: BTreeMap::new(),
            ticker: Ticker::default(),
            unheard: Silence::default(),
        }
    }

    async fn run(mut self, address: &str) -> Error {
        let Err(reason) = poll_fn(|context| self.poll(context)).await;
        let error = lost(address, reason);
        fail(self.sent.into_values(), &error);
        error
    }

    /// Replies are read even while requests cannot be written, or the two ends could wait for each other.
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Infallible>> {
        loop {
            self.take_requests(context);
            let wrote = self.outbox.poll_write(context)?.is_ready();
            if self.inbox.poll_read(context)?.is_ready() {
                self.unheard.reset();
                self.deliver_replies()?;
            } else if !wrote {
                ready!(self.ticker.poll(context, !self.sent.is_empty()));
                if self.unheard.tick(!self.sent.is_empty()) > PATIENCE {
                    return Poll::Ready(Err(no_answer()));
                }
            }
        }
    }

    fn take_requests(&mut self, context: &mut Context<'_>) {
        while self.outbox.len() < BATCH {
            let Some((call, (request, answer))) = self.queue.lock().poll_next(context) else { return };
            self.outbox.push(call, request);
            self.sent.insert(call, answer);
        }
    }

    fn deliver_replies(&mut self) -> io::Result<()> {
        loop {
            if let Some(prefix) = self.inbox.offered()? {
                self.inbox.accept(prefix);
            }
            let Some((call, reply)) = self.inbox.take()? else { return Ok(()) };
            if let Some(answer) = self.sent.remove(&call) {
                drop(answer.send(Ok(reply)));
            }
        }
    }
}
