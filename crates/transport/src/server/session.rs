//! The server's end of one connection: admits requests, runs their handlers, and sends the replies.
//!
//! A request is charged from before its body is allocated until its handler ends or parks it. While it cannot be
//! admitted the socket is not read, and TCP pushes back on the caller. Handlers are always polled, whatever
//! the caller does, for they may hold what others need. A caller that stops or crawls in the middle of a
//! frame, or in reading, is dropped: sooner, if others wait for the budget that it holds.
//!
//! A session may run on a lane, beside other tasks. Its sockets, ciphers and budgets need no lock for that. The service's
//! futures are polled and dropped only through [`Host::serially`].

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::StreamExt;
use futures::future::{self, BoxFuture, Join, Ready};
use futures::stream::FuturesUnordered;
use host::{Budget, Host, Stream};

use crate::cipher::Ciphers;
use crate::error::malformed;
use crate::frame::CallId;
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::server::accounts::Unsent;
use crate::server::ledger::{Admission, Ledger};
use crate::server::responder::{Event, Responder};
use crate::silence::{PATIENCE, Silence, Ticker};
use crate::{Caller, Endpoint, Message, Progress};

/// With this much unsent, no more requests are admitted. It is above what handlers can reserve, so that
/// reads alone do not hold up writes.
const MAX_UNSENT: usize = 5 << 20;
/// With more parked requests than this, the connection is dropped. A mount has far fewer calls that wait, so
/// most of these have been abandoned, and the caller sends only the others again.
const MAX_PARKED: usize = 65_536;
/// The kind of error with which a session ends if its caller is too slow. No socket fails with it.
pub(super) const TOO_SLOW: io::ErrorKind = io::ErrorKind::QuotaExceeded;

type Parked = FuturesUnordered<Join<BoxFuture<'static, Message>, Ready<CallId>>>;

pub(crate) struct Session {
    host: Host,
    handler: Arc<dyn Endpoint>,
    caller: Arc<Caller>,
    inbox: Inbox,
    outbox: Outbox,
    ledger: Ledger,
    unsent: Unsent,
    /// For the request whose body is arriving.
    admitted: Option<Admission>,
    running: FuturesUnordered<Join<BoxFuture<'static, Progress>, Ready<Admission>>>,
    parked: Parked,
    long_polls: Parked,
    last_request: CallId,
    waiting: FuturesUnordered<BoxFuture<'static, ()>>,
    /// Empty between rounds.
    events: Vec<Event>,
    ticker: Ticker,
    unheard: Silence,
    unread: Silence,
    unspoken: Silence,
}

impl Session {
    pub(crate) fn new(
        host: &Host,
        stream: Stream,
        ciphers: Ciphers,
        handler: Arc<dyn Endpoint>,
        caller: Caller,
    ) -> Self {
        Self {
            ledger: Ledger::new(caller.account.requests.clone()),
            unsent: Unsent::new(caller.account.clone()),
            host: host.clone(),
            handler,
            caller: Arc::new(caller),
            inbox: Inbox::new(stream.reader, ciphers.receiving),
            outbox: Outbox::new(stream.writer, ciphers.sending),
            admitted: None,
            running: FuturesUnordered::new(),
            parked: Parked::new(),
            long_polls: Parked::new(),
            last_request: CallId::default(),
            waiting: FuturesUnordered::new(),
            events: Vec::new(),
            ticker: Ticker::new(host),
            unheard: Silence::default(),
            unread: Silence::default(),
            unspoken: Silence::default(),
        }
    }

    /// Returns why the connection ended.
    pub(crate) async fn run(mut self) -> io::Error {
        let Err(error) = poll_fn(|context| self.poll(context)).await;
        error
    }

    /// Each round starts all that was read and collects all that is done before it writes, so that replies
    /// leave together, and writes before it reads, so that a flood of requests cannot hold them back.
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Infallible>> {
        self.caller.mailbox.note_awake();
        loop {
            self.start_requests(context)?;
            let finished = self.collect_replies(context)?;
            let wrote = self.write(context)?;
            let read = self.read(context)?;
            if !(finished || wrote || read) && self.caller.mailbox.is_empty(context) {
                let busy = self.owes_replies() || !self.outbox.is_empty() || self.is_receiving();
                ready!(self.ticker.poll(context, busy));
                self.tick()?;
            }
        }
    }

    fn start_requests(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        loop {
            if let Some(prefix) = self.inbox.offered()? {
                self.last_request = prefix.call;
                self.ticker.end_rest();
                // A place in the budget's line is never left unattended, for others stand behind it.
                if self.outbox.len() > MAX_UNSENT && !self.ledger.is_waiting() {
                    return Ok(());
                }
                let Poll::Ready(admission) = self.ledger.poll_admit(context, prefix) else { return Ok(()) };
                self.admitted = Some(admission);
                self.inbox.accept(prefix);
            }
            let Some((_, request)) = self.inbox.take()? else { return Ok(()) };
            let admission = self.admitted.take().expect("only an admitted request is let in");
            self.unheard.reset();
            self.handler.clone().receive(request, Responder::new(self.caller.clone(), admission));
        }
    }

    fn collect_replies(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let has_mail = self.read_mail()?;
        if self.waiting.is_empty()
            && self.running.is_empty()
            && self.parked.is_empty()
            && self.long_polls.is_empty()
        {
            return Ok(has_mail);
        }
        Ok(self.host.clone().serially(|| self.poll_handlers(context))? || has_mail)
    }

    fn poll_handlers(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut any = false;
        while !self.waiting.is_empty() && self.waiting.poll_next_unpin(context).is_ready() {}
        while !self.running.is_empty()
            && let Poll::Ready(Some((progress, admission))) = self.running.poll_next_unpin(context)
        {
            match progress {
                Progress::Replied(reply) => self.send(admission.call, reply)?,
                Progress::Parked(_) | Progress::LongPoll(_)
                    if self.parked.len() + self.long_polls.len() >= MAX_PARKED =>
                {
                    return Err(io::Error::new(TOO_SLOW, "the caller has too many requests that wait"));
                }
                Progress::LongPoll(reply) => {
                    self.long_polls.push(future::join(reply, future::ready(admission.call)))
                }
                Progress::Parked(reply) => {
                    self.parked.push(future::join(reply, future::ready(admission.call)))
                }
            }
            self.ledger.release(admission);
            any = true;
        }
        while let Some((reply, call)) =
            next_reply(&mut self.parked, context).or_else(|| next_reply(&mut self.long_polls, context))
        {
            self.send(call, reply)?;
            any = true;
        }
        Ok(any)
    }

    fn read_mail(&mut self) -> io::Result<bool> {
        self.caller.mailbox.take(&mut self.events);
        let any = !self.events.is_empty();
        // After a failure, the rest are dropped with the session.
        self.events.reverse();
        while let Some(event) = self.events.pop() {
            match event {
                Event::Reply(admission, reply) => {
                    self.send(admission.call, reply)?;
                    self.ledger.release(admission);
                }
                Event::Answering(admission, reply) => {
                    self.running.push(future::join(reply, future::ready(admission)))
                }
                Event::Waiting(work) => self.waiting.push(work),
                Event::Abandoned => {
                    return Err(io::Error::other("the service stopped before it had answered"));
                }
            }
        }
        Ok(any)
    }

    fn send(&mut self, call: CallId, reply: Message) -> io::Result<()> {
        if !reply.fits() {
            return Err(malformed("a reply is over the size limit"));
        }
        self.outbox.push(call, reply);
        self.unsent.set(self.outbox.len());
        if self.unsent.is_over_limit() {
            return Err(io::Error::new(TOO_SLOW, "the caller's user has too many unread replies"));
        }
        Ok(())
    }

    fn owes_replies(&self) -> bool {
        self.owes_prompt_replies() || !self.long_polls.is_empty()
    }

    fn owes_prompt_replies(&self) -> bool {
        self.ledger.has_requests() || !self.parked.is_empty()
    }

    fn write(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let Poll::Ready(written) = self.outbox.poll_write(context)? else { return Ok(false) };
        self.unsent.set(self.outbox.len());
        self.unspoken.reset();
        if self.outbox.is_empty() {
            self.unread.reset();
        } else {
            self.unread.note_progress(written);
        }
        Ok(true)
    }

    fn read(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        if self.inbox.offered()?.is_some() {
            return Ok(false);
        }
        let Poll::Ready(read) = self.inbox.poll_read(context)? else { return Ok(false) };
        self.unheard.note_progress(read);
        Ok(true)
    }

    fn is_receiving(&self) -> bool {
        self.admitted.is_some() || self.ledger.is_waiting()
    }

    fn tick(&mut self) -> io::Result<()> {
        let patience = |budget: &Budget| if budget.is_spent() { PATIENCE / 2 } else { PATIENCE };
        self.inbox.note_tick();
        let account = &self.caller.account;
        if self.unheard.tick(self.admitted.is_some()) > patience(&account.requests) {
            return Err(io::Error::new(TOO_SLOW, "the caller stalled in the middle of a request"));
        }
        if self.unread.tick(!self.outbox.is_empty()) > patience(&account.replies) {
            return Err(io::Error::new(TOO_SLOW, "the caller stopped reading its replies"));
        }
        let caller_waits = self.owes_replies() || self.is_receiving();
        if self.unspoken.tick(caller_waits && self.outbox.is_empty()) > 1 {
            let mut sign = Message::default();
            if !self.owes_prompt_replies() && !self.is_receiving() {
                sign = Message::new(self.last_request.to_bytes().to_vec());
                self.ticker.begin_rest();
            }
            self.outbox.push(CallId::ALIVE, sign);
        }
        Ok(())
    }
}

fn next_reply(parked: &mut Parked, context: &mut Context<'_>) -> Option<(Message, CallId)> {
    match (!parked.is_empty()).then(|| parked.poll_next_unpin(context))? {
        Poll::Ready(reply) => reply,
        Poll::Pending => None,
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.host.serially(|| {
            self.caller.mailbox.close();
            self.running.clear();
            self.parked.clear();
            self.long_polls.clear();
            self.waiting.clear();
            self.events.clear();
        });
    }
}
