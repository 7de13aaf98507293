//! The sending half of a connection: frames in, encrypted bytes out, in few writes.
//!
//! A frame is encrypted only when the socket has taken all that came before, and a few segments at a time, into a
//! buffer that belongs to the thread. So the bytes are still in the processor's cache when the kernel copies them,
//! and a connection keeps only what its socket refused. The owner bounds the queue, by [`Outbox::len`].

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;

use crate::Message;
use crate::cipher::Cipher;
use crate::frame::{CallId, Prefix, SEGMENT};

/// Segments are encrypted until there is this much to write. It is a little over a power of two, as fragments are.
const WRITE_SIZE: usize = 260 << 10;

thread_local! {
    static WRITE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct Outbox {
    writer: Box<dyn AsyncWrite + Send + Unpin>,
    cipher: Cipher,
    /// Encrypted bytes that the socket has not yet taken.
    unwritten: Bytes,
    /// The parts that `unwritten` came from. They are kept until it is sent, because they may hold a reservation.
    encrypted_parts: Vec<Bytes>,
    /// The frames that are not yet wholly encrypted, and the parts of their bodies, none of which is empty.
    frames: VecDeque<Prefix>,
    parts: VecDeque<Bytes>,
    /// How much of the first frame's body is encrypted, and the tags of that much.
    offset: usize,
    tags: Vec<u8>,
    len: usize,
}

impl Outbox {
    pub(crate) fn new(writer: Box<dyn AsyncWrite + Send + Unpin>, cipher: Cipher) -> Self {
        Self {
            writer,
            cipher,
            unwritten: Bytes::new(),
            encrypted_parts: Vec::new(),
            frames: VecDeque::new(),
            parts: VecDeque::new(),
            offset: 0,
            tags: Vec::new(),
            len: 0,
        }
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
        self.len += Prefix::LEN + prefix.body_and_tags();
        self.frames.push_back(prefix);
        self.parts.extend([message.head].into_iter().chain(message.bulk).filter(|part| !part.is_empty()));
    }

    /// Writes once, and says how much. Pending, with no wake-up to come, if there is nothing to write.
    pub(crate) fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        if self.is_empty() {
            return Poll::Pending;
        }
        let written = if self.unwritten.is_empty() {
            ready!(self.encrypt_and_write(context))?
        } else {
            let written = ready!(Pin::new(&mut self.writer).poll_write(context, &self.unwritten))?;
            self.unwritten.advance(written);
            written
        };
        if self.unwritten.is_empty() {
            self.unwritten = Bytes::new();
            self.encrypted_parts.clear();
        }
        self.len -= written;
        Poll::Ready(if written == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(written) })
    }

    fn encrypt_and_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let mut buffer = WRITE_BUFFER.take();
        while buffer.len() < WRITE_SIZE
            && let Some(&prefix) = self.frames.front()
        {
            self.encrypt_next(prefix, &mut buffer);
        }
        let outcome = Pin::new(&mut self.writer).poll_write(context, &buffer);
        let written = if let Poll::Ready(Ok(written)) = outcome { written } else { 0 };
        self.unwritten = Bytes::copy_from_slice(&buffer[written..]);
        buffer.clear();
        WRITE_BUFFER.set(buffer);
        outcome
    }

    /// Appends the first frame's next segment, with the prefix before its first and the tags after its last.
    fn encrypt_next(&mut self, prefix: Prefix, buffer: &mut Vec<u8>) {
        if self.offset == 0 {
            buffer.extend_from_slice(&prefix.encrypt(&mut self.cipher));
        }
        let length = SEGMENT.min(prefix.body() - self.offset);
        if length > 0 {
            self.encrypt_segment(length, buffer);
            self.offset += length;
        }
        if self.offset == prefix.body() {
            buffer.append(&mut self.tags);
            self.frames.pop_front();
            self.offset = 0;
        }
    }

    /// A segment that spans several parts is copied together first.
    fn encrypt_segment(&mut self, length: usize, buffer: &mut Vec<u8>) {
        let tag = if let Some(segment) = self.parts[0].get(..length) {
            let tag = self.cipher.encrypt_onto(segment, buffer);
            self.consume(length);
            tag
        } else {
            let start = buffer.len();
            while buffer.len() < start + length {
                let piece = self.parts[0].len().min(start + length - buffer.len());
                buffer.extend_from_slice(&self.parts[0][..piece]);
                self.consume(piece);
            }
            self.cipher.encrypt_in_place(&mut buffer[start..])
        };
        self.tags.extend_from_slice(&tag);
    }

    fn consume(&mut self, length: usize) {
        match self.parts.pop_front_if(|part| part.len() == length) {
            Some(part) => self.encrypted_parts.push(part),
            None => self.parts[0].advance(length),
        }
    }
}
