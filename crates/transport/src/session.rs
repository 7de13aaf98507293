//! The server's end of one connection: admits requests, runs their handlers, and sends the replies.
//!
//! A request is charged from before its body is allocated until its handler ends. While it cannot be
//! admitted the socket is not read, and TCP pushes back on the caller. Handlers are always polled, whatever
//! the caller does, for they may hold what others need. A caller that stops in the middle of a frame, or
//! stops reading, is dropped: sooner, if others wait for the budget that it holds.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::future::{self, BoxFuture, Join, Ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::Stream;

use crate::budget::{Budget, Charge};
use crate::frame::{CallId, Prefix, malformed};
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::server::Offer;
use crate::watch::{PATIENCE, Silence, Ticker};
use crate::{Caller, Message};

/// What a connection may hold without the service's budget, so that small requests pass however busy it is.
const ALLOWANCE: usize = 32 << 10;
/// What a connection may hold in all, unless it is a single request.
const REQUESTS_PER_CONNECTION: usize = 16 << 20;
/// A guess at the size of a handler's future, which also bounds their number.
const OVERHEAD: usize = 1024;
/// With this much unsent, no more requests are admitted. It is above what handlers can reserve, so that
/// reads alone do not hold up writes.
const MAX_UNSENT: usize = 5 << 20;

pub(crate) struct Session {
    offer: Offer,
    caller: Arc<Caller>,
    inbox: Inbox,
    outbox: Outbox,
    ledger: Ledger,
    /// For the request whose body is arriving.
    admitted: Option<Ticket>,
    running: FuturesUnordered<Join<BoxFuture<'static, Message>, Ready<Ticket>>>,
    ticker: Ticker,
    unheard: Silence,
    unread: Silence,
    unspoken: Silence,
}

impl Session {
    pub(crate) fn new(stream: Stream, offer: Offer, caller: Caller) -> Self {
        Self {
            ledger: Ledger { budget: offer.requests.clone(), held: 0, allowed: 0, waiting: None },
            offer,
            caller: Arc::new(caller),
            inbox: Inbox::new(stream.reader),
            outbox: Outbox::new(stream.writer),
            admitted: None,
            running: FuturesUnordered::new(),
            ticker: Ticker::default(),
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
        loop {
            self.start_requests(context)?;
            let finished = self.collect_replies(context)?;
            let wrote = self.write(context)?;
            let read = self.read(context)?;
            if !(finished || wrote || read) {
                let busy = !self.running.is_empty() || !self.outbox.is_empty() || self.is_receiving();
                ready!(self.ticker.poll(context, busy));
                self.tick()?;
            }
        }
    }

    fn start_requests(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        loop {
            if let Some(prefix) = self.inbox.offered()? {
                // A place in the budget's line is never left unattended, for others stand behind it.
                if self.outbox.len() > MAX_UNSENT && self.ledger.waiting.is_none() {
                    return Ok(());
                }
                let Poll::Ready(ticket) = self.ledger.poll_admit(context, prefix) else { return Ok(()) };
                self.admitted = Some(ticket);
                self.inbox.accept(prefix);
            }
            let Some(((_, request), ticket)) =
                self.inbox.take()?.and_then(|frame| Some((frame, self.admitted.take()?)))
            else {
                return Ok(());
            };
            let reply = self.offer.handler.clone().handle(&self.caller, request);
            self.running.push(future::join(reply, future::ready(ticket)));
        }
    }

    fn collect_replies(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut any = false;
        while let Poll::Ready(Some((reply, ticket))) = self.running.poll_next_unpin(context) {
            if !reply.fits() {
                return Err(malformed("a reply is over the size limit"));
            }
            self.outbox.push(ticket.call, reply);
            self.ledger.release(ticket);
            any = true;
        }
        Ok(any)
    }

    fn write(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let wrote = self.outbox.poll_write(context)?.is_ready();
        if wrote {
            self.unread.reset();
            self.unspoken.reset();
        }
        Ok(wrote)
    }

    fn read(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let read = self.inbox.offered()?.is_none() && self.inbox.poll_read(context)?.is_ready();
        if read {
            self.unheard.reset();
        }
        Ok(read)
    }

    fn is_receiving(&self) -> bool {
        self.admitted.is_some() || self.ledger.waiting.is_some()
    }

    fn tick(&mut self) -> io::Result<()> {
        let patience = |budget: &Budget| if budget.is_spent() { PATIENCE / 2 } else { PATIENCE };
        if self.unheard.tick(self.admitted.is_some()) > patience(&self.offer.requests) {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "the caller stopped in the middle of a request",
            ));
        }
        if self.unread.tick(!self.outbox.is_empty()) > patience(&self.offer.replies) {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the caller stopped reading its replies"));
        }
        let caller_waits = !self.running.is_empty() || self.is_receiving();
        if self.unspoken.tick(caller_waits && self.outbox.is_empty()) > 1 {
            self.outbox.push(CallId::ALIVE, Message::default());
        }
        Ok(())
    }
}

/// What one connection's requests hold.
struct Ledger {
    budget: Budget,
    held: usize,
    /// The part of `held` that is under the allowance.
    allowed: usize,
    waiting: Option<BoxFuture<'static, Charge>>,
}

/// An admitted request.
struct Ticket {
    call: CallId,
    bytes: usize,
    /// `None` if it is under the allowance.
    charge: Option<Charge>,
}

impl Ledger {
    /// If the connection is over its own limit no wake-up is arranged: a handler's end brings one.
    fn poll_admit(&mut self, context: &mut Context<'_>, prefix: Prefix) -> Poll<Ticket> {
        let bytes = prefix.body() + OVERHEAD;
        if self.held > 0 && self.held + bytes > REQUESTS_PER_CONNECTION {
            return Poll::Pending;
        }
        let charge = if self.allowed + bytes <= ALLOWANCE {
            self.allowed += bytes;
            None
        } else {
            Some(ready!(self.poll_charge(context, bytes)))
        };
        self.waiting = None;
        self.held += bytes;
        Poll::Ready(Ticket { call: prefix.call, bytes, charge })
    }

    fn poll_charge(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<Charge> {
        if self.waiting.is_none()
            && let Some(charge) = self.budget.try_charge(bytes)
        {
            return Poll::Ready(charge);
        }
        self.waiting.get_or_insert_with(|| self.budget.clone().charge(bytes).boxed()).poll_unpin(context)
    }

    fn release(&mut self, ticket: Ticket) {
        self.held -= ticket.bytes;
        if ticket.charge.is_none() {
            self.allowed -= ticket.bytes;
        }
    }
}
