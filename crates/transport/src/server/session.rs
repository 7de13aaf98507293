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

use futures::StreamExt;
use futures::future::{self, BoxFuture, Join, Ready};
use futures::stream::FuturesUnordered;
use host::{Host, Stream};

use super::Offer;
use super::budget::Budget;
use super::ledger::{Ledger, Ticket};
use crate::frame::{CallId, malformed};
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::silence::{PATIENCE, Silence, Ticker};
use crate::{Caller, Message};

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
    pub(crate) fn new(host: &Host, stream: Stream, offer: Offer, caller: Caller) -> Self {
        Self {
            ledger: Ledger::new(offer.requests.clone()),
            offer,
            caller: Arc::new(caller),
            inbox: Inbox::new(stream.reader),
            outbox: Outbox::new(stream.writer),
            admitted: None,
            running: FuturesUnordered::new(),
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
                if self.outbox.len() > MAX_UNSENT && !self.ledger.is_waiting() {
                    return Ok(());
                }
                let Poll::Ready(ticket) = self.ledger.poll_admit(context, prefix) else { return Ok(()) };
                self.admitted = Some(ticket);
                self.inbox.accept(prefix);
            }
            let Some((_, request)) = self.inbox.take()? else { return Ok(()) };
            let ticket = self.admitted.take().expect("only an admitted request is let in");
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
        self.admitted.is_some() || self.ledger.is_waiting()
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
