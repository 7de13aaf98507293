//! One file's streams, and the runs of writes that may become streams.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;

use super::state::Stream;

/// A run of writes becomes a stream only once it is this long, so that small files pay for no claim.
const RUN_BYTES_MIN: u64 = 64 << 10;
/// A stream costs about this many round trips, and saves one for each write.
const WRITES_TO_PAY_OFF: u32 = 4;
/// After streams have failed to pay off again and again, a run needs this many synchronous writes before the next is tried.
const BACKOFF_WRITES_MAX: u32 = 63;
/// How many runs of one file are remembered.
const RUNS_MAX: usize = 256;

/// The streams of one open file.
#[derive(Default)]
pub(in crate::session) struct Streams(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// Oldest first, until they have ended.
    streams: Vec<Arc<Stream>>,
    /// The latest last.
    runs: VecDeque<Run>,
    /// How many synchronous writes a run needs, beyond its first, before it becomes a stream.
    backoff: u32,
}

/// Sequential writes that have no stream.
struct Run {
    descriptor: u64,
    end: u64,
    bytes: u64,
    writes: u32,
}

impl Table {
    /// Takes note of a write that no stream has taken, unless it should begin one. The same write may be noted twice.
    fn should_begin(&mut self, descriptor: u64, offset: u64, length: u64) -> bool {
        let ending_at = |end| self.runs.iter().position(|run| (run.descriptor, run.end) == (descriptor, end));
        if ending_at(offset + length).is_some() {
            return false;
        }
        let run = ending_at(offset).and_then(|nth| self.runs.remove(nth));
        let (bytes, writes) = run.map_or((0, 0), |run| (run.bytes, run.writes));
        if writes > self.backoff && bytes >= RUN_BYTES_MIN {
            return true;
        }
        self.note(Run { descriptor, end: offset + length, bytes: bytes + length, writes: writes + 1 });
        false
    }

    fn note(&mut self, run: Run) {
        if self.runs.len() == RUNS_MAX {
            self.runs.pop_front();
        }
        self.runs.push_back(run);
    }
}

impl Streams {
    pub fn is_empty(&self) -> bool {
        self.0.lock().streams.is_empty()
    }

    /// Returns once the streams that there are now have flushed and released everything, or have failed to.
    pub async fn end_all(&self) {
        let streams = self.0.lock().streams.clone();
        join_all(streams.iter().map(|stream| stream.end())).await;
    }

    /// The longest that a stream has waited for any of its flushes.
    pub fn stalled_for(&self) -> Duration {
        self.0.lock().streams.iter().map(|stream| stream.stalled_for()).max().unwrap_or_default()
    }

    /// The stream that a descriptor's write at this offset would go on with.
    pub(super) fn at(&self, descriptor: u64, offset: u64) -> Option<Arc<Stream>> {
        let table = self.0.lock();
        table
            .streams
            .iter()
            .rfind(|stream| stream.descriptor == descriptor && stream.goes_on_at(offset))
            .cloned()
    }

    /// Takes note of a write that no stream has taken. Returns a new stream for it, if its run has earned one.
    pub(super) fn begin_if_due(&self, descriptor: u64, offset: u64, length: u64) -> Option<Arc<Stream>> {
        let table = &mut *self.0.lock();
        let stream = table
            .should_begin(descriptor, offset, length)
            .then(|| Arc::new(Stream::new(descriptor, offset)))?;
        table.streams.push(stream.clone());
        Some(stream)
    }

    /// A stream has released its claims, so a write at its frontier may begin another. If it paid off, the next write does.
    pub(super) fn retire(&self, stream: &Stream) {
        let table = &mut *self.0.lock();
        let (end, writes) = stream.retire();
        if writes >= WRITES_TO_PAY_OFF {
            table.backoff = 0;
            table.note(Run { descriptor: stream.descriptor, end, bytes: RUN_BYTES_MIN, writes });
        } else {
            table.backoff = BACKOFF_WRITES_MAX.min(table.backoff * 2 + 1);
        }
    }

    pub(super) fn remove(&self, stream: &Arc<Stream>) {
        self.0.lock().streams.retain(|other| !Arc::ptr_eq(other, stream));
    }
}
