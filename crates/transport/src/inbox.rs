//! The receiving half of a connection: bytes in, frames out.
//!
//! Small frames are read many at a time, and copied out so that one which is kept pins no others. The
//! rest of a large frame is read straight into its final buffer, which has a little room to spare for
//! the next prefix: a stream of large frames takes one read each. A body is allocated only once the
//! owner has accepted its prefix, and the read-ahead is given up whenever the socket runs dry.
//! The thread keeps it for its next connection, so that all of them read into the same cached memory.
//!
//! A long bulk is received onto a block of memory, so that a storage server can write it to its disk from there.
//!
//! A large frame arrives as many packets, and to be woken for each costs more than to copy it. So the socket's *low-water mark*
//! is raised while much of a frame is still to come. See `journal/restart-round-trips.md`.

use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use host::{BLOCK, Incoming};
use tokio::io::AsyncReadExt;

use crate::Message;
use crate::cipher::Cipher;
use crate::frame::{CallId, Prefix};

const READ_AHEAD: usize = 32 << 10;
const SPARE: usize = 256;
/// Up to this length, copying a body from the read-ahead is cheaper than a read of its own.
const SMALL: usize = READ_AHEAD / 2;
/// A bulk of this length or more is aligned. The log copies shorter ones in any case.
const ALIGNED_BULK_MIN: usize = 32 << 10;
/// The low-water mark is raised only for at least this many bytes, because that takes two system calls...
const LOW_WATER_MIN: usize = 32 << 10;
/// ...and to this at most, because the bytes wait in the kernel's memory.
const LOW_WATER_MAX: usize = 256 << 10;

thread_local! {
    /// An empty read-ahead buffer that no connection is using.
    static IDLE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct Inbox {
    reader: Box<dyn Incoming>,
    cipher: Cipher,
    ahead: Vec<u8>,
    /// How much of `ahead` has been used.
    taken: usize,
    offered: Option<Prefix>,
    arriving: Option<Body>,
    /// Whether the last frame was small, which is the guess for the next.
    expects_small: bool,
    /// The socket's, as it was last set.
    low_water: usize,
}

struct Body {
    prefix: Prefix,
    /// Padding up to `start`, and then what has arrived.
    bytes: Vec<u8>,
    start: usize,
    /// See [`Inbox::note_tick`].
    is_slow: bool,
}

impl Body {
    fn new(prefix: Prefix, spare: usize) -> Self {
        let alignment = if prefix.bulk >= ALIGNED_BULK_MIN { BLOCK } else { 1 };
        let mut bytes = Vec::<u8>::with_capacity(alignment - 1 + prefix.body_and_tags() + spare);
        let start = (bytes.as_ptr().addr() + prefix.head).wrapping_neg() % alignment;
        bytes.resize(start, 0);
        Self { prefix, bytes, start, is_slow: false }
    }

    fn end(&self) -> usize {
        self.start + self.prefix.body_and_tags()
    }
}

impl Inbox {
    pub(crate) fn new(reader: Box<dyn Incoming>, cipher: Cipher) -> Self {
        Self {
            reader,
            cipher,
            ahead: Vec::new(),
            taken: 0,
            offered: None,
            arriving: None,
            expects_small: true,
            low_water: 1,
        }
    }

    /// The next frame's prefix, if it is here and waits to be accepted.
    pub(crate) fn offered(&mut self) -> io::Result<Option<Prefix>> {
        if self.offered.is_none()
            && self.arriving.is_none()
            && let Some(&bytes) = self.ahead[self.taken..].first_chunk()
        {
            self.offered = Some(Prefix::decrypt(bytes, &mut self.cipher)?);
            self.taken += Prefix::LEN;
        }
        Ok(self.offered)
    }

    /// Makes room for the frame that was offered.
    pub(crate) fn accept(&mut self, prefix: Prefix) {
        self.offered = None;
        self.expects_small = prefix.body_and_tags() <= SMALL;
        let spare = if self.expects_small { 0 } else { SPARE };
        self.arriving = Some(Body::new(prefix, spare));
    }

    /// The frame that was accepted, once it is whole.
    pub(crate) fn take(&mut self) -> io::Result<Option<(CallId, Message)>> {
        if let Some(body) = &mut self.arriving {
            let ahead = &self.ahead[self.taken..];
            let wanted = ahead.len().min(body.end() - body.bytes.len());
            body.bytes.extend_from_slice(&ahead[..wanted]);
            self.taken += wanted;
        }
        let whole = self.arriving.take_if(|body| body.bytes.len() == body.end());
        let Some(Body { prefix, bytes, start, .. }) = whole else { return Ok(None) };
        Ok(Some((prefix.call, prefix.open_body(bytes, start, &mut self.cipher)?)))
    }

    /// Reads once, and says how much. Call it only when nothing is offered and nothing can be taken.
    pub(crate) fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.ahead.drain(..std::mem::take(&mut self.taken));
        let read = match &mut self.arriving {
            Some(body) if !self.expects_small => {
                // What is left of the padding is not used, or a simulation would depend on addresses.
                let (end, bytes) = (body.end(), &mut body.bytes);
                let wanted = end + SPARE - bytes.len();
                let read = pin!(self.reader.read_buf(&mut bytes.limit(wanted))).poll(context);
                self.ahead.extend(bytes.drain(end.min(bytes.len())..));
                read
            }
            _ => {
                let room = if self.expects_small { READ_AHEAD } else { SPARE };
                if self.ahead.capacity() == 0 {
                    self.ahead = IDLE_BUFFER.take();
                }
                self.ahead.reserve_exact(READ_AHEAD - self.ahead.len());
                let wanted = room - self.ahead.len();
                pin!(self.reader.read_buf(&mut (&mut self.ahead).limit(wanted))).poll(context)
            }
        };
        if read.is_pending() {
            self.give_up_buffer();
            self.adjust_low_water()?;
        }
        Poll::Ready(match ready!(read)? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed it")),
            read => Ok(read),
        })
    }

    /// Call it at each tick, and then read again. The rest of a frame that has begun is read as it comes, so that a slow link is
    /// not taken for a silent one.
    pub(crate) fn note_tick(&mut self) {
        self.arriving.iter_mut().for_each(|body| body.is_slow = true);
    }

    /// Before each wait. The mark must never be above what the peer is sure to send.
    fn adjust_low_water(&mut self) -> io::Result<()> {
        let to_come =
            self.arriving.as_ref().filter(|it| !it.is_slow).map_or(0, |it| it.end() - it.bytes.len());
        let mark = if to_come >= LOW_WATER_MIN { to_come.min(LOW_WATER_MAX) } else { 1 };
        if std::mem::replace(&mut self.low_water, mark) == mark {
            Ok(())
        } else {
            self.reader.set_low_water(mark)
        }
    }

    /// Keeps only the few bytes of an unfinished prefix.
    fn give_up_buffer(&mut self) {
        if self.ahead.capacity() >= READ_AHEAD {
            let unfinished = self.ahead.to_vec();
            self.ahead.clear();
            IDLE_BUFFER.set(std::mem::replace(&mut self.ahead, unfinished));
        }
    }
}
