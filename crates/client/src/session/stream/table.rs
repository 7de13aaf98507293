//! One file's streams, and the runs of writes that may become streams.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use layout::Layout;
use parking_lot::Mutex;

use super::state::Stream;

/// A run of writes becomes a stream only once it is this long, so that small files pay for no claim. If the file's chunks
/// are tiny, as in the simulator, an eighth of one is enough.
const RUN_BYTES_MIN: u64 = 64 << 10;
/// A stream costs about this many round trips, and saves one for each write.
const WRITES_TO_PAY_OFF: u32 = 4;
/// After streams have failed to pay off again and again, a run needs this many synchronous writes before the next is tried.
const BACKOFF_WRITES_MAX: u32 = 63;
/// A call that begins no run claims its own bytes if it has this many, or a quarter of a tiny chunk. A smaller one is stored as
/// soon as its claim would be.
const LONE_CALL_BYTES_MIN: u64 = 256 << 10;
/// While such calls have this many bytes of a file on their way, the next goes to the servers, and so waits behind them.
const LONE_CALLS_BYTES_MAX: u64 = 32 << 20;
/// How many runs of one file are remembered.
const RUNS_MAX: usize = 256;

/// The streams of one open file.
#[derive(Default)]
pub(in crate::session) struct Streams {
    table: Mutex<Table>,
    /// See [`protocol::namespace::Contents::takes_claims`].
    are_allowed: AtomicBool,
}

#[derive(Default)]
struct Table {
    /// Oldest first, until they have ended.
    streams: Vec<Arc<Stream>>,
    /// The latest last.
    runs: VecDeque<Run>,
    /// How many synchronous writes each descriptor's runs need, beyond the first, before they become streams. One rank's bad luck must
    /// not cost the node's other ranks theirs.
    backoffs: BTreeMap<u64, u32>,
    /// After a lone call has found its bytes taken, as an overwrite does, so many of the next do not ask. That doubles each time.
    lone_calls_to_skip: u32,
    lone_backoff: u32,
}

/// Sequential writes that have no stream.
struct Run {
    descriptor: u64,
    end: u64,
    bytes: u64,
    writes: u32,
}

impl Table {
    /// Takes note of a write that no stream has taken, and returns the stream that it should begin, if any. The same write may be
    /// noted twice.
    fn new_stream(&mut self, descriptor: u64, call: Range<u64>, chunk: u64) -> Option<Stream> {
        let ending_at = |end| self.runs.iter().position(|run| (run.descriptor, run.end) == (descriptor, end));
        if ending_at(call.end).is_some() {
            return None;
        }
        let (length, has_written) =
            (call.end - call.start, self.runs.iter().any(|it| it.descriptor == descriptor));
        let run = ending_at(call.start).and_then(|nth| self.runs.remove(nth));
        let (bytes, writes) = run.map_or((0, 0), |run| (run.bytes, run.writes));
        if writes > self.backoffs.get(&descriptor).copied().unwrap_or(0)
            && bytes >= RUN_BYTES_MIN.min(chunk / 8)
        {
            return Some(Stream::new(descriptor, call.start, None));
        }
        self.note(Run { descriptor, end: call.end, bytes: bytes + length, writes: writes + 1 });
        // A descriptor's first write may be its only one, and then the close would wait for it anyway.
        let is_large_jump = writes == 0 && has_written && length >= LONE_CALL_BYTES_MIN.min(chunk / 4);
        (is_large_jump && self.admits_lone_call())
            .then(|| Stream::new(descriptor, call.start, Some(call.end)))
    }

    fn admits_lone_call(&mut self) -> bool {
        if let Some(fewer) = self.lone_calls_to_skip.checked_sub(1) {
            self.lone_calls_to_skip = fewer;
            return false;
        }
        let held = |stream: &Arc<Stream>| {
            let state = stream.state.lock();
            state.call_end.map_or(0, |end| end - state.start)
        };
        self.streams.iter().map(held).sum::<u64>() < LONE_CALLS_BYTES_MAX
    }

    fn note(&mut self, run: Run) {
        if self.runs.len() == RUNS_MAX {
            self.runs.pop_front();
        }
        self.runs.push_back(run);
    }
}

impl Streams {
    pub fn allow(&self) {
        self.are_allowed.store(true, Relaxed);
    }

    pub(super) fn are_allowed(&self) -> bool {
        self.are_allowed.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.table.lock().streams.is_empty()
    }

    /// Returns once the streams that there are now have flushed and released everything, or have failed to.
    pub async fn end_all(&self) {
        let streams = self.table.lock().streams.clone();
        join_all(streams.iter().map(|stream| stream.end())).await;
    }

    /// The same for a descriptor's `fsync` or `close`, which lets other descriptors' busy streams go on: see [`super::syncs`].
    pub async fn sync_for(&self, descriptor: u64) {
        let streams = self.table.lock().streams.clone();
        join_all(streams.iter().map(|stream| stream.sync_for(descriptor))).await;
    }

    /// The longest that a stream has waited for any of its flushes.
    pub fn stalled_for(&self) -> Duration {
        self.table.lock().streams.iter().map(|stream| stream.stalled_for()).max().unwrap_or_default()
    }

    /// The stream that a descriptor's write at this offset would go on with.
    pub(super) fn at(&self, descriptor: u64, offset: u64) -> Option<Arc<Stream>> {
        let table = self.table.lock();
        table
            .streams
            .iter()
            .rfind(|stream| stream.descriptor == descriptor && stream.goes_on_at(offset))
            .cloned()
    }

    /// Takes note of a write that no stream has taken. Returns a new stream for it, if its run has earned one.
    pub(super) fn begin_if_due(
        &self,
        descriptor: u64,
        offset: u64,
        length: u64,
        layout: &Layout,
    ) -> Option<Arc<Stream>> {
        let table = &mut *self.table.lock();
        let stream =
            Arc::new(table.new_stream(descriptor, offset..offset + length, layout.chunk_at(0).end)?);
        stream.state.lock().backlog.share_with(table.streams.len());
        table.streams.push(stream.clone());
        Some(stream)
    }

    /// A stream has released its claims, so a write at its frontier may begin another. If it paid off, the next write does.
    pub(super) fn retire(&self, stream: &Stream) {
        let table = &mut *self.table.lock();
        let (end, writes, is_for_one_call) = stream.retire();
        if is_for_one_call {
            table.lone_backoff =
                if writes > 0 { 0 } else { BACKOFF_WRITES_MAX.min(table.lone_backoff * 2 + 1) };
            table.lone_calls_to_skip = table.lone_backoff;
        } else if writes >= WRITES_TO_PAY_OFF {
            table.backoffs.remove(&stream.descriptor);
            table.note(Run { descriptor: stream.descriptor, end, bytes: RUN_BYTES_MIN, writes });
        } else {
            let backoff = table.backoffs.entry(stream.descriptor).or_default();
            *backoff = BACKOFF_WRITES_MAX.min(*backoff * 2 + 1);
            if table.backoffs.len() > RUNS_MAX {
                table.backoffs.pop_first();
            }
        }
    }

    pub(super) fn remove(&self, stream: &Arc<Stream>) {
        self.table.lock().streams.retain(|other| !Arc::ptr_eq(other, stream));
    }
}
