//! The caller's end of one connection: sends what is queued, and pairs each reply with its call.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use host::{Host, Stream};
use parking_lot::Mutex;

use super::{Answer, Queue, fail, lost};
use crate::Error;
use crate::cipher::Ciphers;
use crate::frame::CallId;
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::silence::{PATIENCE, STALL, Silence, Ticker, no_answer};

/// Requests are taken from the queue until this much is unsent.
const BATCH: usize = 256 << 10;

pub(super) struct Connection<'a> {
    queue: &'a Mutex<Queue>,
    inbox: Inbox,
    outbox: Outbox,
    /// Calls stay here until they are answered even if nobody waits, so that silence is still noticed.
    sent: BTreeMap<CallId, Answer>,
    last_sent: CallId,
    ticker: Ticker,
    unheard: Silence,
}

impl<'a> Connection<'a> {
    pub(super) fn new(host: &Host, stream: Stream, ciphers: Ciphers, queue: &'a Mutex<Queue>) -> Self {
        Self {
            queue,
            inbox: Inbox::new(stream.reader, ciphers.receiving),
            outbox: Outbox::new(stream.writer, ciphers.sending),
            sent: BTreeMap::new(),
            last_sent: CallId::default(),
            ticker: Ticker::new(host),
            unheard: Silence::default(),
        }
    }

    /// Serves calls until `is_done` holds, or the connection fails. It may be cancelled and called again.
    pub(super) async fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> io::Result<()> {
        poll_fn(|context| self.poll(context, &is_done)).await
    }

    /// Whether the server has missed a sign of life.
    pub(super) fn is_stalled(&self) -> bool {
        self.unheard.ticks() >= STALL
    }

    /// Tells the calls that it has sent why it ends, and returns that error.
    pub(super) fn close(self, address: &str, reason: impl ToString) -> Error {
        let error = lost(address, reason);
        fail(self.sent.into_values(), &error);
        error
    }

    /// Replies are read even while requests cannot be written, or the two ends could wait for each other.
    fn poll(&mut self, context: &mut Context<'_>, is_done: impl Fn(&Self) -> bool) -> Poll<io::Result<()>> {
        while !is_done(self) {
            self.take_requests(context);
            let wrote = self.outbox.poll_write(context)?.is_ready();
            if self.inbox.poll_read(context)?.is_ready() {
                self.unheard.reset();
                self.deliver_replies()?;
            } else if !wrote {
                ready!(self.ticker.poll(context, !self.sent.is_empty()));
                self.inbox.note_tick();
                if self.unheard.tick(!self.sent.is_empty()) > PATIENCE {
                    return Poll::Ready(Err(no_answer()));
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    fn take_requests(&mut self, context: &mut Context<'_>) {
        while self.outbox.len() < BATCH {
            let Some((call, (request, answer))) = self.queue.lock().poll_next(context) else { return };
            self.outbox.push(call, request);
            self.sent.insert(call, answer);
            self.last_sent = call;
            self.ticker.end_rest();
        }
    }

    fn deliver_replies(&mut self) -> io::Result<()> {
        loop {
            if let Some(prefix) = self.inbox.offered()? {
                self.inbox.accept(prefix);
            }
            let Some((call, reply)) = self.inbox.take()? else { return Ok(()) };
            if let Some(answer) = self.sent.remove(&call) {
                answer.give(Ok(reply));
            } else if call == CallId::ALIVE && *reply.head == self.last_sent.to_bytes() {
                self.ticker.begin_rest();
            }
        }
    }
}
