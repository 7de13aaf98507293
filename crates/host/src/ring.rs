//! Direct reads through `io_uring`. They spare a read the two hand-offs of a thread, which cost more than it does.
//!
//! This is only a short cut. A read that it cannot make in full gives nothing, and is left to a thread, as all are
//! where the kernel or a container refuses `io_uring`.
//!
//! Reads land in a *stage* of huge pages. A disk fills one piece of memory much faster than dozens of scattered pages.
//! The kernel owns a read's part of the stage until the read is reaped.
//!
//! A long read is then lent to its caller where it lies, which saves a copy. Only the first half of the stage is ever
//! lent, so callers that keep their bytes cannot stop other reads: those land in the second half, and are copied out.

#![allow(unsafe_code, reason = "the kernel fills the stage while no call is under way")]

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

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
const STAGE_BYTES: usize = 32 << 20;
/// Shorter reads are copied out. That costs little, and keeps the list of parts in use short.
const LENT_BYTES_MIN: usize = 32 << 10;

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
        let memory = MmapRaw::from(MmapMut::map_anon(STAGE_BYTES)?);
        _ = memory.advise(Advice::HugePage);
        let stage = Arc::new(Stage { memory, in_use: Mutex::default() });
        let (sender, reads) = mpsc::channel(DEPTH);
        runtime.spawn(Reader { ring, stage, under_way: BTreeMap::new() }.run(reads));
        Ok(Self(sender))
    }

    pub(crate) async fn read(&self, file: Arc<File>, offset: u64, length: usize) -> Option<Bytes> {
        let (done, bytes) = oneshot::channel();
        self.0.send(Read { file, offset, length, done }).await.ok()?;
        bytes.await.ok()
    }
}

struct Stage {
    memory: MmapRaw,
    /// The length of each part that is in use, by its place.
    in_use: Mutex<BTreeMap<usize, usize>>,
}

/// A part of the stage, which no other read is given until this is dropped.
struct Part {
    stage: Arc<Stage>,
    place: usize,
    length: usize,
}

/// A part that the kernel has filled, and has done with.
struct Filled(Part);

impl Stage {
    fn in_use(&self) -> MutexGuard<'_, BTreeMap<usize, usize>> {
        self.in_use.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes the first gap that is long enough, so that no more of the stage is touched than is needed.
    fn take(self: &Arc<Self>, length: usize) -> Option<Part> {
        let (mut in_use, mut gap) = (self.in_use(), 0);
        for (&place, taken) in in_use.iter() {
            if place - gap >= length {
                break;
            }
            gap = place + taken.next_multiple_of(BLOCK);
        }
        (1..=STAGE_BYTES - gap).contains(&length).then(|| {
            in_use.insert(gap, length);
            Part { stage: self.clone(), place: gap, length }
        })
    }
}

impl Part {
    fn start(&self) -> *mut u8 {
        self.stage.memory.as_mut_ptr().wrapping_add(self.place)
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.stage.in_use().remove(&self.place);
    }
}

impl Filled {
    fn into_bytes(self) -> Bytes {
        let may_lend = self.0.length >= LENT_BYTES_MIN && self.0.place + self.0.length <= STAGE_BYTES / 2;
        if may_lend { Bytes::from_owner(self) } else { Bytes::copy_from_slice(self.as_ref()) }
    }
}

impl AsRef<[u8]> for Filled {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the part lies within the stage, which it keeps mapped, and nothing writes to it while it lives.
        unsafe { std::slice::from_raw_parts(self.0.start(), self.0.length) }
    }
}

struct Reader {
    ring: AsyncFd<IoUring>,
    stage: Arc<Stage>,
    /// By their places on the stage.
    under_way: BTreeMap<usize, (Read, Part)>,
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
        let Some(part) = self.stage.take(read.length) else { return };
        let entry = opcode::Read::new(Fd(read.file.as_raw_fd()), part.start(), read.length as u32);
        let entry = entry.offset(read.offset).build().user_data(part.place as u64);
        // SAFETY: the file, and that part of the stage, are kept for this read until it is reaped.
        if unsafe { self.ring.get_mut().submission().push(&entry) }.is_ok() {
            self.under_way.insert(part.place, (read, part));
        }
    }

    fn reap(&mut self) {
        for completion in self.ring.get_mut().completion() {
            let Some((read, part)) = self.under_way.remove(&(completion.user_data() as usize)) else {
                continue;
            };
            if usize::try_from(completion.result()) == Ok(read.length) {
                _ = read.done.send(Filled(part).into_bytes());
            }
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        // The kernel may yet write to these parts, so the stage must stay mapped.
        std::mem::take(&mut self.under_way).into_values().for_each(|(_, part)| std::mem::forget(part));
    }
}
