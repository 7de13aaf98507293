//! Read-ahead: once a descriptor's reads run in sequence, the bytes ahead of them are fetched in large blocks.
//!
//! Each block is fetched under a short lease from its storage servers ([`protocol::read_lease`]), which refuse all
//! changes to it meanwhile, even this client's own. So a read from a block is never stale. Everything else here is for
//! speed: this file finds the runs, sizes their `window`s, and gives leases back before they can delay a writer.
//! `memory` bounds the blocks of all files together, and `buffers` recycles the large ones. A `timekeeper` counts
//! the leases for a machine whose own clocks may stop.
//!
//! Leases are not renewed. A window holds no more than its reader consumes in a quarter of a term, and a reader that
//! pauses starts again with a small one.

mod buffers;
mod memory;
mod timekeeper;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::read_lease::{CONTENTION_PAUSE, READER_TERM};
use protocol::{Sabotage, sabotaged};
use tokio::time::{Instant, sleep};

pub(crate) use self::memory::Memory;
use self::window::{Block, Sizes, Window};
use crate::File;

/// A run gets a window with this call at the earliest. Two adjacent reads are often a header and its body.
const CALLS_MIN: u32 = 3;
/// A larger call is spread over enough servers as it is.
const CALL_MAX: u64 = 4 << 20;
/// The most runs of one descriptor that are followed, for threads that share it.
const RUNS_MAX: usize = 8;
/// A window is as long as its run so far, up to this.
const AHEAD_QUICKLY: u64 = 1 << 20;
/// Beyond that it is this fraction of the run, because what lies ahead when the run ends was fetched in vain.
const AHEAD_DIVISOR: u64 = 32;
/// The same for a run from the start of the file. It usually goes on to the end, where nothing lies ahead.
const AHEAD_DIVISOR_FROM_START: u64 = 4;
const AHEAD_MAX: u64 = 24 << 20;
/// A window holds what its reader consumes in this time, at most.
const AHEAD_TIME: Duration = Duration::from_millis(500);
/// A lookup costs about as much CPU as a megabyte of its bytes, so blocks grow until one covers the usual chunk.
const BLOCK_MAX: u64 = 4 << 20;
/// A block may be longer than the window, up to this fraction of the run...
const BLOCK_DIVISOR: u64 = 8;
/// ...if its reader consumes this many in [`AHEAD_TIME`]. A slower reader is probably short of bandwidth and not of
/// CPU, so it would lose more by the bytes that a long block fetches in vain than it would gain.
const BLOCKS_PER_AHEAD_TIME: u64 = 4;
/// A window is dropped after one or two of these without a read.
const IDLE_CHECK: Duration = Duration::from_millis(400);

const _: () = assert!(AHEAD_TIME.as_millis() * 4 <= READER_TERM.as_millis());

/// The read-ahead of one open file.
#[derive(Default)]
pub(crate) struct ReadAhead(Mutex<State>);

#[derive(Default)]
struct State {
    /// By descriptor, the most recently used first.
    runs: BTreeMap<u64, VecDeque<Run>>,
    /// The source of ids for descriptors and runs.
    counter: u64,
    /// This client's writes that are under way. A new lease might make them wait.
    writes: usize,
    /// No window is opened before this.
    paused_until: Option<Instant>,
}

/// Reads that have each begun where the last one ended.
struct Run {
    id: u64,
    began: Instant,
    /// Where the last read ended.
    position: u64,
    bytes: u64,
    calls: u32,
    window: Option<Box<Window>>,
}

/// One descriptor's part in the read-ahead. Dropping it gives the descriptor's leases back.
pub(crate) struct Reader {
    read_ahead: Arc<ReadAhead>,
    id: u64,
}

/// Keeps read-ahead off until it is dropped.
pub(crate) struct WriteGuard(Arc<ReadAhead>);

impl ReadAhead {
    pub(crate) fn new_reader(self: &Arc<Self>) -> Reader {
        let mut state = self.0.lock();
        state.counter += 1;
        Reader { read_ahead: self.clone(), id: state.counter }
    }

    /// Ends every run, which drops its bytes and gives its leases back.
    pub(crate) fn stop(&self) {
        let mut state = self.0.lock();
        if sabotaged(Sabotage::ReleaseBeforeDropping) {
            let windows = state.runs.values().flatten().filter_map(|run| run.window.as_deref());
            return windows.for_each(Window::release_early);
        }
        state.runs.clear();
    }

    /// Gives the leases back, so that a write of this client's does not have to wait for them.
    pub(crate) fn begin_write(self: &Arc<Self>) -> WriteGuard {
        self.0.lock().writes += 1;
        self.stop();
        WriteGuard(self.clone())
    }

    /// A server has denied a lease, so a writer is probably waiting for the others.
    fn yield_to_writer(&self) {
        self.pause(CONTENTION_PAUSE);
        self.stop();
    }

    fn pause(&self, time: Duration) {
        let paused_until = &mut self.0.lock().paused_until;
        *paused_until = Some(Instant::now() + time).max(*paused_until);
    }

    fn end_run_if(&self, reader: u64, run: u64, condition: impl Fn(&mut Run) -> bool) {
        if let Some(runs) = self.0.lock().runs.get_mut(&reader) {
            runs.retain_mut(|other| other.id != run || !condition(other));
        }
    }
}

impl Reader {
    /// Takes note of a read, and answers it if its bytes were fetched ahead. Otherwise the caller must read them.
    pub(crate) async fn read(&self, file: &File, offset: u64, len: usize) -> Option<Vec<Bytes>> {
        let read = offset..offset.checked_add(len as u64)?;
        let (run, blocks) = self.advance(file, &read)?;
        let parts = window::parts(blocks, &read).await;
        match &parts {
            Some(_) => tracing::debug!(rare = "read from read-ahead"),
            None => self.read_ahead.end_run_if(self.id, run, |_| true),
        }
        parts
    }

    /// Adds a read to its run, and moves the run's window on. Returns the run's id, and the blocks of the read.
    fn advance(&self, file: &File, read: &Range<u64>) -> Option<(u64, Vec<Block>)> {
        let threshold = file.servers().options().read_ahead_after?;
        if !(1..=CALL_MAX).contains(&(read.end - read.start)) {
            return None;
        }
        let (now, size) = (Instant::now(), file.known_size());
        let State { runs, counter, writes, paused_until } = &mut *self.read_ahead.0.lock();
        let runs = runs.entry(self.id).or_insert_with(|| VecDeque::with_capacity(1));
        let continued = runs.iter().position(|run| run.is_continued_at(read.start));
        let continued = continued.and_then(|nth| runs.remove(nth)).filter(|run| {
            !run.window.as_ref().is_some_and(|window| window.has_expired(file.servers().host().uptime()))
        });
        let mut run = continued.unwrap_or_else(|| {
            *counter += 1;
            Run { id: *counter, began: now, position: 0, bytes: 0, calls: 0, window: None }
        });
        let may_open = *writes == 0 && paused_until.is_none_or(|until| now >= until);
        run.calls = run.calls.saturating_add(1);
        if run.window.is_none() && may_open && run.calls >= CALLS_MIN && run.bytes >= threshold {
            run.window = Some(Box::new(self.open_window(file, run.id, read.end + AHEAD_MAX > size)));
        }
        (run.position, run.bytes) = (read.end, run.bytes + (read.end - read.start));

        let (id, sizes) = (run.id, run.sizes(now));
        let blocks = run.window.as_mut().and_then(|window| {
            window.extend(file, read, sizes, size);
            window.blocks_for(read)
        });
        // A reader that reaches the end gives its leases back at once, because its close may be reported late.
        let is_at_end = run.window.is_some() && read.start < size && size <= read.end;
        if !is_at_end {
            runs.truncate(RUNS_MAX - 1);
            runs.push_front(run);
        }
        Some((id, blocks?))
    }

    /// A lease beyond the end of the file would delay an appender, so a window stays below the size that is known.
    fn open_window(&self, file: &File, run: u64, needs_size: bool) -> Window {
        let (reader, file_for_task) = (self.id, file.without_descriptor());
        let idle_check = file.servers().host().spawn(async move {
            let file = file_for_task;
            if needs_size && let Err(error) = file.measure().await {
                tracing::debug!(%error, file = %file.id(), "cannot measure a file to read ahead in it");
            }
            // Ending the run drops the window, which cancels this task.
            loop {
                sleep(IDLE_CHECK).await;
                file.read_ahead().end_run_if(reader, run, Run::is_idle);
            }
        });
        Window::new(file, idle_check)
    }
}

impl Run {
    fn is_continued_at(&self, offset: u64) -> bool {
        offset == self.position || self.window.as_ref().is_some_and(|window| window.contains(offset))
    }

    fn sizes(&self, now: Instant) -> Sizes {
        let divisor = if self.position <= self.bytes { AHEAD_DIVISOR_FROM_START } else { AHEAD_DIVISOR };
        let by_length = (self.bytes / divisor).clamp(self.bytes.min(AHEAD_QUICKLY), AHEAD_MAX);
        let by_pace =
            self.bytes as f64 * AHEAD_TIME.div_duration_f64((now - self.began).max(Duration::from_micros(1)));
        let ahead = by_length.min(by_pace as u64);
        let block_for_fast_reader = (self.bytes / BLOCK_DIVISOR).min(by_pace as u64 / BLOCKS_PER_AHEAD_TIME);
        Sizes { ahead, block: ahead.max(block_for_fast_reader).min(BLOCK_MAX) }
    }

    fn is_idle(&mut self) -> bool {
        self.window.as_mut().is_some_and(|window| window.is_idle(self.position))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.read_ahead.0.lock().runs.remove(&self.id);
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.0.0.lock().writes -= 1;
    }
}
