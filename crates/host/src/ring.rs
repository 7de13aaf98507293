//! Direct reads through `io_uring`. They spare a read the two hand-offs of a thread, which cost more than it does.
//!
//! This is only a short cut. A read that it cannot make in full gives nothing, and is left to a thread, as all are
//! where the kernel or a container refuses `io_uring`.
//!
//! Reads land in a *stage* of huge pages, and are copied out. A disk fills one piece of memory much faster than
//! dozens of scattered pages. The kernel owns a read's part of the stage until the read is reaped.

#![allow(unsafe_code, reason = "the kernel fills the stage while no call is under way")]

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use io_uring::{IoUring, opcode, types::Fd};
use memmap2::{Advice, MmapMut, MmapRaw};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::BLOCK;

/// How many reads may be with the kernel, and how many more may wait for that.
const DEPTH: usize = 64;
const STAGE_BYTES: usize = 16 << 20;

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
        let stage = MmapRaw::from(MmapMut::map_anon(STAGE_BYTES)?);
        _ = stage.advise(Advice::HugePage);
        let (sender, reads) = mpsc::channel(DEPTH);
        runtime
            .spawn(Reader { ring, stage: ManuallyDrop::new(stage), under_way: BTreeMap::new() }.run(reads));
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
    stage: ManuallyDrop<MmapRaw>,
    /// By their places on the stage.
    under_way: BTreeMap<usize, Read>,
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
        let Some(place) = self.find_place(read.length) else { return };
        let target = self.stage.as_mut_ptr().wrapping_add(place);
        let entry = opcode::Read::new(Fd(read.file.as_raw_fd()), target, read.length as u32);
        let entry = entry.offset(read.offset).build().user_data(place as u64);
        // SAFETY: the file, and that part of the stage, are kept for this read until it is reaped.
        if unsafe { self.ring.get_mut().submission().push(&entry) }.is_ok() {
            self.under_way.insert(place, read);
        }
    }

    /// The first gap that is long enough, so that no more of the stage is touched than is needed.
    fn find_place(&self, length: usize) -> Option<usize> {
        let mut gap = 0;
        for (&place, read) in &self.under_way {
            if place - gap >= length {
                break;
            }
            gap = place + read.length.next_multiple_of(BLOCK);
        }
        (1..=STAGE_BYTES - gap).contains(&length).then_some(gap)
    }

    fn reap(&mut self) {
        for completion in self.ring.get_mut().completion() {
            let place = completion.user_data() as usize;
            let Some(read) = self.under_way.remove(&place) else { continue };
            if usize::try_from(completion.result()) == Ok(read.length) {
                // SAFETY: that part lies within the stage, and the kernel has done with it.
                let bytes =
                    unsafe { std::slice::from_raw_parts(self.stage.as_ptr().add(place), read.length) };
                _ = read.done.send(Bytes::copy_from_slice(bytes));
            }
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if self.under_way.is_empty() {
            // SAFETY: nothing uses the stage after this, not even the kernel.
            unsafe { ManuallyDrop::drop(&mut self.stage) };
        }
    }
}
