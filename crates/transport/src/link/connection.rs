//! The caller's end of one connection: sends what is queued, and pairs each reply with its call.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use host::{Host, Stream};

use super::sender::Sender;
use super::{Answer, fail, lost};
use crate::Error;
use crate::cipher::Ciphers;
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::silence::{PATIENCE, Silence, Ticker, no_answer};

pub(super) struct Connection<'a> {
    sender: &'a Sender,
    inbox: Inbox,
    ticker: Ticker,
    unheard: Silence,
}

impl<'a> Connection<'a> {
    pub(super) fn new(host: &Host, stream: Stream, ciphers: Ciphers, sender: &'a Sender) -> Self {
        *sender.outbox.lock() = Some(Outbox::new(stream.writer, ciphers.sending));
        Self {
            sender,
            inbox: Inbox::new(stream.reader, ciphers.receiving),
            ticker: Ticker::new(host),
            unheard: Silence::default(),
        }
    }

    /// Returns why it ended, which the calls that it had sent have been told.
    pub(super) async fn run(mut self, address: &str) -> Error {
        let Err(reason) = poll_fn(|context| self.poll(context)).await;
        let error = lost(address, reason);
        fail(self.close(), &error);
        error
    }

    /// Replies are read even while requests cannot be written, or the two ends could wait for each other.
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Infallible>> {
        loop {
            let wrote = self.sender.send_from_task(context)?;
            if self.inbox.poll_read(context)?.is_ready() {
                self.unheard.reset();
                self.deliver_replies()?;
            } else if !wrote {
                let awaits_reply = ready!(self.poll_tick(context));
                if self.unheard.tick(awaits_reply) > PATIENCE {
                    return Poll::Ready(Err(no_answer()));
                }
            }
        }
    }

    /// At each tick, says whether any call awaits its reply.
    fn poll_tick(&mut self, context: &mut Context<'_>) -> Poll<bool> {
        let mut queue = self.sender.queue.lock();
        let awaits_reply = !queue.sent.is_empty();
        let tick = self.ticker.poll(context, awaits_reply);
        queue.is_ticking = self.ticker.is_running();
        tick.map(|()| awaits_reply)
    }

    fn deliver_replies(&mut self) -> io::Result<()> {
        loop {
            if let Some(prefix) = self.inbox.offered()? {
                self.inbox.accept(prefix);
            }
            let Some((call, reply)) = self.inbox.take()? else { return Ok(()) };
            let answer = self.sender.queue.lock().sent.remove(&call);
            if let Some(answer) = answer {
                drop(answer.send(Ok(reply)));
            }
        }
    }

    /// Stops callers from sending, and then takes the calls that were sent and not answered.
    fn close(&self) -> impl Iterator<Item = Answer> + use<> {
        let _outbox = self.sender.outbox.lock().take();
        let mut queue = self.sender.queue.lock();
        queue.is_ticking = false;
        std::mem::take(&mut queue.sent).into_values()
    }
}

impl Drop for Connection<'_> {
    /// If the runtime stops, the socket closes and the calls end, although callers may still hold the link.
    fn drop(&mut self) {
        drop(self.close());
    }
}
