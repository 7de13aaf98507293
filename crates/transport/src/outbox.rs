//! The sending half of a connection: frames in, as few writes as possible out.
//!
//! Prefixes and other short parts are copied together; long parts are sent from where they lie, and let
//! go as soon as the kernel has them. The owner bounds the queue, by [`Outbox::len`].

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;

use crate::Message;
use crate::frame::{CallId, Prefix};

const SHORT: usize = 1024;
const PARTS_PER_WRITE: usize = 128;

pub(crate) struct Outbox {
    writer: Box<dyn AsyncWrite + Send + Unpin>,
    /// None is empty.
    parts: VecDeque<Bytes>,
    /// Short parts, which follow `parts`.
    gathered: Vec<u8>,
    len: usize,
}

impl Outbox {
    pub(crate) fn new(writer: Box<dyn AsyncWrite + Send + Unpin>) -> Self {
        Self { writer, parts: VecDeque::new(), gathered: Vec::new(), len: 0 }
    }

    /// The bytes that the kernel has not yet taken.
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn push(&mut self, call: CallId, message: Message) {
        let prefix = Prefix::of(call, &message);
        self.len += Prefix::LEN + prefix.body();
        self.gathered.reserve(Prefix::LEN + prefix.head.min(SHORT));
        self.gathered.extend_from_slice(&prefix.encode());
        for part in [message.head].into_iter().chain(message.bulk) {
            if part.len() <= SHORT {
                self.gathered.extend_from_slice(&part);
            } else {
                self.seal_gathered();
                self.parts.push_back(part);
            }
        }
    }

    /// Writes once. Pending, with no wake-up to come, if there is nothing to write.
    pub(crate) fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_empty() {
            return Poll::Pending;
        }
        self.seal_gathered();
        let mut slices = [IoSlice::new(&[]); PARTS_PER_WRITE];
        let count = self.parts.len().min(PARTS_PER_WRITE);
        for (slice, part) in slices.iter_mut().zip(&self.parts) {
            *slice = IoSlice::new(part);
        }
        match ready!(Pin::new(&mut self.writer).poll_write_vectored(context, &slices[..count]))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            written => self.advance(written),
        }
        Poll::Ready(Ok(()))
    }

    fn seal_gathered(&mut self) {
        if !self.gathered.is_empty() {
            self.parts.push_back(std::mem::take(&mut self.gathered).into());
        }
    }

    fn advance(&mut self, mut written: usize) {
        self.len -= written;
        while let Some(part) = self.parts.pop_front_if(|part| part.len() <= written) {
            written -= part.len();
        }
        if let Some(part) = self.parts.front_mut() {
            part.advance(written);
        }
    }
}
