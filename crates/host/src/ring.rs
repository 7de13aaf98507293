//! Direct reads through `io_uring`. They spare a read the two hand-offs of a thread, which cost more than it does.
//!
//! This is only a short cut. A read that it cannot make in full gives nothing, and is left to a thread, as all are
//! where the kernel or a container refuses `io_uring`.
//!
//! The kernel writes to a buffer until its read is reaped. So the ring's task owns both, and never frees one sooner.

#![allow(unsafe_code, reason = "the kernel fills these buffers while no call is under way")]

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use io_uring::{IoUring, opcode, types::Fd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::BLOCK;

/// How many reads may be with the kernel, and how many more may wait for that.
const DEPTH: usize = 64;

/// A handle on the task that makes the reads, which ends with the last handle.
#[derive(Clone)]
pub(crate) struct Ring(mpsc::Sender<Read>);

struct Read {
    file: Arc<File>,
    offset: u64,
    length: usize,
    done: oneshot::Sender<Bytes>,
}

impl Ring {
    pub(crate) fn start(runtime: &Handle) -> io::Result<Self> {
        let _entered = runtime.enter();
        let ring = IoUring::new(DEPTH as u32)?;
        // SAFETY: a ring owns its descriptor, and keeps it for life.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        let (sender, reads) = mpsc::channel(DEPTH);
        runtime.spawn(Reader { ring, begun: 0, under_way: BTreeMap::new() }.run(reads));
        Ok(Self(sender))
    }

    pub(crate) async fn read(&self, file: Arc<File>, offset: u64, length: usize) -> Option<Bytes> {
        let (done, bytes) = oneshot::channel();
        self.0.send(Read { file, offset, length, done }).await.ok()?;
        bytes.await.ok()
    }
}

struct Reader {
    ring: AsyncFd<IoUring>,
    begun: u64,
    /// Each read's bytes go to the spare room of its vector, which starts on a block.
    under_way: BTreeMap<u64, (Read, Vec<u8>)>,
}

impl Reader {
    async fn run(mut self, mut reads: mpsc::Receiver<Read>) -> io::Result<()> {
        let mut fresh = Vec::new();
        loop {
            let room = DEPTH - self.under_way.len();
            tokio::select! {
                biased;
                ready = self.ring.readable(), if room < DEPTH => ready?.clear_ready(),
                1.. = reads.recv_many(&mut fresh, room) => {}
                else => return Ok(()),
            }
            fresh.drain(..).for_each(|read| self.begin(read));
            while !self.ring.get_mut().submission().is_empty() {
                self.ring.get_ref().submit()?;
            }
            self.reap();
        }
    }

    fn begin(&mut self, read: Read) {
        let Ok(length) = u32::try_from(read.length) else { return };
        let mut buffer = Vec::<u8>::with_capacity(read.length + BLOCK);
        buffer.resize(buffer.as_ptr().addr().wrapping_neg() % BLOCK, 0);
        let target = buffer.spare_capacity_mut().as_mut_ptr().cast();
        let entry = opcode::Read::new(Fd(read.file.as_raw_fd()), target, length).offset(read.offset);
        self.begun += 1;
        // SAFETY: the buffer has room for `length` bytes, and it and the file are kept until the read is reaped.
        if unsafe { self.ring.get_mut().submission().push(&entry.build().user_data(self.begun)) }.is_ok() {
            self.under_way.insert(self.begun, (read, buffer));
        }
    }

    fn reap(&mut self) {
        for completion in self.ring.get_mut().completion() {
            let Some((read, mut buffer)) = self.under_way.remove(&completion.user_data()) else { continue };
            if usize::try_from(completion.result()) == Ok(read.length) {
                let start = buffer.len();
                // SAFETY: the kernel has written that many bytes there.
                unsafe { buffer.set_len(start + read.length) };
                _ = read.done.send(Bytes::from(buffer).slice(start..));
            }
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        for (_, buffer) in std::mem::take(&mut self.under_way).into_values() {
            buffer.leak();
        }
    }
}
