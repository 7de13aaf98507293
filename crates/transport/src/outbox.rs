//! The sending half of a connection: frames in, as few writes as possible out.
//!
//! A frame is sealed only when the socket has taken all that came before, and a few segments at a time, so the
//! bytes are still in the processor's cache when the kernel copies them. Bulk that is only authenticated is sent
//! from where it lies. All else is sealed into a buffer that a thread's connections share, unless a socket is full.
//! The owner bounds the queue, by [`Outbox::len`].

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;

use crate::Message;
use crate::cipher::{Cipher, Protection};
use crate::frame::{CallId, Prefix, SEGMENT};

/// Segments are sealed until there is this much to write. It is a little over a power of two, as fragments are.
const WRITE_SIZE: usize = 520 << 10;
/// Up to this length, copying a segment is cheaper than a slice of its own in the write.
const SHORT: usize = 1024;
const SLICES_PER_WRITE: usize = 128;

thread_local! {
    /// An empty buffer that no connection is using.
    static IDLE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A stretch of what is ready for the socket.
enum Sealed {
    /// The next so many bytes of [`Outbox::gathered`].
    Gathered(usize),
    Lent(Bytes),
}

impl Sealed {
    fn len(&self) -> usize {
        match self {
            Self::Gathered(length) => *length,
            Self::Lent(bytes) => bytes.len(),
        }
    }
}

pub(crate) struct Outbox {
    writer: Box<dyn AsyncWrite + Send + Unpin>,
    cipher: Cipher,
    /// The frames that are not yet wholly sealed, and the parts of their bodies, none of which is empty.
    frames: VecDeque<Prefix>,
    parts: VecDeque<Bytes>,
    /// How much of the first frame's body is sealed, and the tags of that much.
    offset: usize,
    tags: Vec<u8>,
    /// What is ready for the socket. None is empty.
    sealed: VecDeque<Sealed>,
    gathered: Vec<u8>,
    /// How much of `gathered` the socket has taken, and how much of it has been listed in `sealed`.
    gathered_sent: usize,
    gathered_listed: usize,
    /// The parts that those came from. They are kept until all is sent, because they may hold a reservation.
    sealed_parts: Vec<Bytes>,
    len: usize,
}

impl Outbox {
    pub(crate) fn new(writer: Box<dyn AsyncWrite + Send + Unpin>, cipher: Cipher) -> Self {
        Self {
            writer,
            cipher,
            frames: VecDeque::new(),
            parts: VecDeque::new(),
            offset: 0,
            tags: Vec::new(),
            sealed: VecDeque::new(),
            gathered: Vec::new(),
            gathered_sent: 0,
            gathered_listed: 0,
            sealed_parts: Vec::new(),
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
        if self.sealed.is_empty() {
            self.seal_one_write();
        }
        let written = self.write_sealed(context)?;
        let Poll::Ready(written) = written else {
            self.give_up_buffer();
            return Poll::Pending;
        };
        self.advance(written);
        Poll::Ready(if written == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(written) })
    }

    fn write_sealed(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let (writer, mut gathered) = (Pin::new(&mut self.writer), &self.gathered[self.gathered_sent..]);
        if self.sealed.len() == 1 && !gathered.is_empty() {
            return writer.poll_write(context, gathered);
        }
        let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
        for (slice, sealed) in slices.iter_mut().zip(&self.sealed) {
            *slice = IoSlice::new(match sealed {
                Sealed::Gathered(length) => gathered.split_off(..*length).expect("it was gathered"),
                Sealed::Lent(bytes) => bytes,
            });
        }
        writer.poll_write_vectored(context, &slices[..self.sealed.len().min(SLICES_PER_WRITE)])
    }

    /// Leaves the buffer to the thread, and keeps a copy of what is unsent, unless that fills most of it.
    /// If nothing is unsent it always does, however small the buffer: the next write counts on starting at zero.
    fn give_up_buffer(&mut self) {
        let unsent = &self.gathered[self.gathered_sent..];
        if unsent.len() <= self.gathered.capacity() / 4 {
            let unsent = unsent.to_vec();
            (self.gathered_sent, self.gathered_listed) = (0, unsent.len());
            self.gathered.clear();
            let (own, idle) = (std::mem::replace(&mut self.gathered, unsent), IDLE_BUFFER.take());
            IDLE_BUFFER.set(std::cmp::max_by_key(idle, own, Vec::capacity));
        }
    }

    fn seal_one_write(&mut self) {
        self.gathered = IDLE_BUFFER.take();
        self.gathered.reserve_exact(self.len.min(WRITE_SIZE + 2 * SEGMENT));
        let mut bytes = 0;
        while bytes < WRITE_SIZE
            && let Some(&prefix) = self.frames.front()
        {
            bytes += self.seal_next(prefix);
        }
        self.finish_gathering();
    }

    /// Seals the first frame's next segment, with the prefix before its first and the tags after its last.
    /// Returns about how many bytes that made.
    fn seal_next(&mut self, prefix: Prefix) -> usize {
        if self.offset == 0 {
            self.gathered.extend_from_slice(&prefix.encrypt(&mut self.cipher));
        }
        let (length, protection) = prefix.segment_at(self.offset, self.cipher.bulk);
        if length > 0 {
            self.seal_segment(length, protection);
            self.offset += length;
        }
        if self.offset == prefix.body() {
            self.gathered.append(&mut self.tags);
            self.frames.pop_front();
            self.offset = 0;
        }
        length + Prefix::LEN
    }

    fn seal_segment(&mut self, length: usize, protection: Protection) {
        let tag = if length <= SHORT || self.parts[0].len() < length {
            let start = self.gather(length);
            self.cipher.seal_in_place(&mut self.gathered[start..], protection)
        } else if protection == Protection::Encrypted {
            let segment = self.take(length);
            self.cipher.encrypt_onto(&segment, &mut self.gathered)
        } else {
            let segment = self.take(length);
            let tag = self.cipher.authenticate(&segment);
            self.finish_gathering();
            self.sealed.push_back(Sealed::Lent(segment));
            tag
        };
        self.tags.extend_from_slice(&tag);
    }

    /// Copies the next bytes of the parts to the end of `gathered`, and says where they begin.
    fn gather(&mut self, length: usize) -> usize {
        let start = self.gathered.len();
        while self.gathered.len() < start + length {
            let piece = self.take(self.parts[0].len().min(start + length - self.gathered.len()));
            self.gathered.extend_from_slice(&piece);
        }
        start
    }

    /// The next bytes of the first part.
    fn take(&mut self, length: usize) -> Bytes {
        let Some(part) = self.parts.pop_front_if(|part| part.len() == length) else {
            return self.parts[0].split_to(length);
        };
        self.sealed_parts.push(part.clone());
        part
    }

    fn finish_gathering(&mut self) {
        if self.gathered.len() > self.gathered_listed {
            self.sealed.push_back(Sealed::Gathered(self.gathered.len() - self.gathered_listed));
            self.gathered_listed = self.gathered.len();
        }
    }

    fn advance(&mut self, mut written: usize) {
        self.len -= written;
        while let Some(sealed) = self.sealed.front_mut() {
            let taken = written.min(sealed.len());
            written -= taken;
            match sealed {
                Sealed::Gathered(length) => {
                    (*length, self.gathered_sent) = (*length - taken, self.gathered_sent + taken)
                }
                Sealed::Lent(bytes) => bytes.advance(taken),
            }
            if self.sealed.pop_front_if(|sealed| sealed.len() == 0).is_none() {
                return;
            }
        }
        self.sealed_parts.clear();
        self.give_up_buffer();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::task::Waker;

    use tokio::io::{AsyncRead, DuplexStream, ReadBuf};

    use super::*;
    use crate::inbox::Inbox;

    /// Reports each low-water mark that is set.
    struct Reader(DuplexStream, mpsc::Sender<usize>);

    impl host::Incoming for Reader {
        fn set_low_water(&mut self, bytes: usize) -> io::Result<()> {
            self.1.send(bytes).map_err(io::Error::other)
        }
    }

    impl AsyncRead for Reader {
        fn poll_read(
            mut self: std::pin::Pin<&mut Self>,
            context: &mut Context<'_>,
            buffer: &mut ReadBuf<'_>,
        ) -> Poll<io::Result<()>> {
            std::pin::Pin::new(&mut self.0).poll_read(context, buffer)
        }
    }

    /// One direction of a connection, whose socket is full after `room` bytes.
    struct Wire {
        outbox: Outbox,
        inbox: Inbox,
        room: usize,
        in_flight: VecDeque<Message>,
        marks: mpsc::Receiver<usize>,
    }

    impl Wire {
        fn new(room: usize, bulk: Protection) -> Self {
            let ((writer, reader), (report, marks)) = (tokio::io::duplex(room), mpsc::channel());
            Self {
                outbox: Outbox::new(Box::new(writer), Cipher::new([1; 32], bulk)),
                inbox: Inbox::new(Box::new(Reader(reader, report)), Cipher::new([1; 32], bulk)),
                room,
                in_flight: VecDeque::new(),
                marks,
            }
        }

        fn send(&mut self, bulk: Bytes) {
            let message = Message { head: "head".into(), bulk: vec![bulk] };
            self.outbox.push(CallId(1), message.clone());
            self.in_flight.push_back(message);
        }

        /// Writes until the socket refuses more, and then reads and checks all that it holds.
        fn fill_and_drain(&mut self) -> io::Result<()> {
            let context = &mut Context::from_waker(Waker::noop());
            while self.outbox.poll_write(context)?.is_ready() {}
            loop {
                if let Some(prefix) = self.inbox.offered()? {
                    self.inbox.accept(prefix);
                }
                if let Some((_, message)) = self.inbox.take()? {
                    assert!(Some(message) == self.in_flight.pop_front(), "room for {}", self.room);
                } else if self.inbox.poll_read(context)?.is_pending() {
                    return Ok(());
                }
            }
        }
    }

    #[test]
    fn a_long_bulk_arrives_on_a_block_of_memory_whatever_its_head() {
        let (mut wire, context) =
            (Wire::new(1 << 20, Protection::Encrypted), &mut Context::from_waker(Waker::noop()));
        for head in [0, 1, 300, 4097] {
            let sent = Message { head: vec![1; head].into(), bulk: vec![vec![2; 65_600].into()] };
            wire.outbox.push(CallId(1), sent.clone());
            assert!(wire.outbox.poll_write(context).is_ready());
            let received = loop {
                assert!(wire.inbox.poll_read(context).is_ready());
                wire.inbox.offered().unwrap().into_iter().for_each(|prefix| wire.inbox.accept(prefix));
                if let Some((_, message)) = wire.inbox.take().unwrap() {
                    break message;
                }
            };
            assert!(received == sent && received.bulk[0].as_ptr().addr().is_multiple_of(host::BLOCK));
        }
    }

    #[test]
    fn a_reader_sleeps_for_the_rest_of_a_large_frame_and_no_longer_unless_the_frame_is_slow() {
        let mut wire = Wire::new(100 << 10, Protection::Encrypted);
        let marks_in_kib = |wire: &mut Wire| {
            wire.fill_and_drain().unwrap();
            Vec::from_iter(wire.marks.try_iter().map(|bytes| bytes >> 10))
        };
        wire.send(vec![1; 450 << 10].into());
        assert_eq!([(); 5].map(|()| marks_in_kib(&mut wire)), [[256], [250], [150], [50], [0]]);
        assert!(wire.in_flight.is_empty());

        wire.send(vec![1; 450 << 10].into());
        assert_eq!(marks_in_kib(&mut wire), [256]);
        wire.inbox.note_tick();
        assert_eq!([(); 4].map(|()| marks_in_kib(&mut wire)).concat(), [0]);
    }

    /// The wires take turns, so they also hand the thread's buffers to one another in the middle of frames.
    #[test]
    fn frames_arrive_whole_at_whichever_byte_the_socket_fills() {
        let bytes = Bytes::from_iter((0..4 * SHORT).map(|at| (at % 251) as u8));
        for bulk in [Protection::Encrypted, Protection::Authenticated] {
            let mut wires = Vec::from_iter((1..2 * SHORT).map(|room| Wire::new(room, bulk)));
            for length in [1, SHORT + 1, SHORT, 1] {
                wires.iter_mut().for_each(|wire| wire.send(bytes.slice(wire.room..wire.room + length)));
                while wires.iter().any(|wire| !wire.outbox.is_empty()) {
                    for wire in wires.iter_mut().filter(|wire| !wire.outbox.is_empty()) {
                        wire.fill_and_drain()
                            .unwrap_or_else(|error| panic!("{bulk:?}, room for {}: {error}", wire.room));
                    }
                }
                assert!(wires.iter().all(|wire| wire.in_flight.is_empty()));
            }
        }
    }
}
