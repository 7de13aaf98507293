//! One connection: two ordered streams of bytes, each with a delay and a window.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use host::{Incoming, Stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::network::{Network, Station};
use crate::process::Process;

/// What a stream holds before its writer must wait.
const WINDOW: usize = 256 << 10;
/// How often the kernel takes only part of a write.
const SHORT_WRITE_CHANCE: f64 = 0.02;

pub(crate) struct Wire {
    ends: [Arc<Process>; 2],
    /// `pipes[n]` carries what end `n` sends.
    pipes: Mutex<[Pipe; 2]>,
}

#[derive(Default)]
struct Pipe {
    /// Each with the time of its arrival. An empty one is the end of the stream.
    segments: VecDeque<(Instant, Bytes)>,
    len: usize,
    is_reset: bool,
    has_no_reader: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Wire {
    pub(crate) fn lay(ends: [Arc<Process>; 2]) -> (Weak<Self>, [Stream; 2]) {
        let wire = Arc::new(Self { ends, pipes: Mutex::default() });
        let streams = [0, 1].map(|end| Stream {
            peer: wire.ends[1 - end].node.name().to_string(),
            // A simulated relay stands for someone on the network's path, which neither end can notice.
            route: String::new(),
            reader: Box::new(Reader { wire: wire.clone(), sender: 1 - end, timer: None, booked: None }),
            writer: Box::new(Writer { wire: wire.clone(), sender: end }),
        });
        (Arc::downgrade(&wire), streams)
    }

    pub(crate) fn touches(&self, station: Station) -> bool {
        self.station(0) == station || self.station(1) == station
    }

    pub(crate) fn reset(&self) {
        for pipe in &mut *self.pipes.lock() {
            pipe.is_reset = true;
            pipe.reader.take().into_iter().chain(pipe.writer.take()).for_each(Waker::wake);
        }
    }

    /// Drops the end of what a machine has written, if it has not arrived.
    pub(crate) fn lose_unsent(&self, station: Station) {
        let mut pipes = self.pipes.lock();
        for (_, pipe) in pipes.iter_mut().enumerate().filter(|&(end, _)| self.station(end) == station) {
            while let Some((_, lost)) = pipe.segments.pop_back_if(|(arrival, _)| *arrival > Instant::now()) {
                pipe.len -= lost.len();
            }
        }
    }

    fn station(&self, end: usize) -> Station {
        self.ends[end].node.station()
    }

    fn network(&self) -> &Network {
        self.ends[0].node.network()
    }

    fn send(&self, pipe: &mut Pipe, sender: usize, bytes: Bytes) {
        let arrival = Instant::now() + self.network().delay(self.station(sender), self.station(1 - sender));
        pipe.len += bytes.len();
        pipe.segments.push_back((arrival, bytes));
        pipe.reader.take().into_iter().for_each(Waker::wake);
    }

    /// Ends a stream, if its sender has the power to say so.
    fn hang_up(&self, pipe: &mut Pipe, sender: usize) {
        if self.network().is_powered(self.station(sender)) {
            self.send(pipe, sender, Bytes::new());
        }
    }
}

struct Reader {
    wire: Arc<Wire>,
    sender: usize,
    timer: Option<Pin<Box<Sleep>>>,
    /// How many of the next bytes have booked the links' byte rates, and when they have crossed.
    booked: Option<(usize, Instant)>,
}

/// A simulated wake-up costs nothing, so the reader is woken for every segment.
impl Incoming for Reader {
    fn set_low_water(&mut self, _: usize) -> io::Result<()> {
        Ok(())
    }
}

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { wire, sender, timer, booked } = self.get_mut();
        let pipe = &mut wire.pipes.lock()[*sender];
        if pipe.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let Some((arrival, bytes)) = pipe.segments.front_mut() else {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        if *arrival > Instant::now() {
            ready!(timer.get_or_insert_with(|| Box::pin(sleep_until(*arrival))).as_mut().poll(context));
        }
        *timer = None;
        let path = (wire.station(*sender), wire.station(1 - *sender));
        ready!(wire.network().poll_path(context, path, wire.station(1), bytes.len()));
        *booked = booked.or_else(|| wire.network().book(path, bytes.len()));
        let (allowed, crossed) = booked.unwrap_or((bytes.len(), *arrival));
        if crossed > Instant::now() {
            ready!(timer.insert(Box::pin(sleep_until(crossed))).as_mut().poll(context));
            *timer = None;
        }
        let taken = bytes.len().min(allowed).min(buffer.remaining());
        *booked = booked.filter(|_| taken < allowed).map(|_| (allowed - taken, crossed));
        buffer.put_slice(&bytes[..taken]);
        bytes.advance(taken);
        if taken > 0 && bytes.is_empty() {
            pipe.segments.pop_front();
        }
        pipe.len -= taken;
        wire.network().note_received(wire.station(1 - *sender), taken);
        pipe.writer.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let pipe = &mut self.wire.pipes.lock()[self.sender];
        pipe.has_no_reader = true;
        pipe.writer.take().into_iter().for_each(Waker::wake);
    }
}

struct Writer {
    wire: Arc<Wire>,
    sender: usize,
}

impl AsyncWrite for Writer {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (wire, sender) = (&self.wire, self.sender);
        let mut pipes = wire.pipes.lock();
        if pipes[sender].is_reset || !wire.ends[sender].is_alive() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if pipes[sender].has_no_reader {
            wire.hang_up(&mut pipes[1 - sender], 1 - sender);
        }
        let pipe = &mut pipes[sender];
        if pipe.len == WINDOW {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        // Two short writes would slip through a narrow path, where one long one must stall.
        let may_cut = !wire.network().is_narrow((wire.station(sender), wire.station(1 - sender)));
        let bytes = gather(slices, WINDOW - pipe.len, may_cut, &wire.network().dice);
        let taken = bytes.len();
        if taken > 0 {
            wire.send(pipe, sender, bytes);
        }
        Poll::Ready(Ok(taken))
    }

    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.wire.hang_up(&mut self.wire.pipes.lock()[self.sender], self.sender);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.wire.hang_up(&mut self.wire.pipes.lock()[self.sender], self.sender);
    }
}

/// As much of `slices` as the kernel takes.
fn gather(slices: &[IoSlice<'_>], room: usize, may_cut: bool, dice: &crate::Dice) -> Bytes {
    let mut length = room.min(slices.iter().map(|slice| slice.len()).sum());
    if length > 1 && dice.chance(SHORT_WRITE_CHANCE) && may_cut {
        length = dice.range(1..length);
    }
    let mut bytes = Vec::with_capacity(length);
    for slice in slices {
        bytes.extend_from_slice(&slice[..slice.len().min(length - bytes.len())]);
    }
    bytes.into()
}
