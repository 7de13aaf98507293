//! One file's streams, and the runs of writes that may become streams.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use layout::Layout;
use link::deadline::timeout_awake;
use parking_lot::Mutex;
use protocol::watch::SERVER_TERM;
use tokio::sync::{Notify, watch};

use super::backlog::CROWD;
use super::habits::{Habits, Manner};
use super::kept::jump_max;
use super::state::Stream;
use crate::{Error, File, Result};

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
/// A stream's end may have to outwait a silent reader's lease, and then a late renewal. So a call waits this long, whatever its deadline.
const WAIT_MIN: Duration = SERVER_TERM.saturating_mul(2).saturating_add(Duration::from_millis(300));
/// How many runs of one file are remembered.
const RUNS_MAX: usize = 256;
/// Whether streams ever [keep](super::kept) their bytes. Without that, each rewrite and each read ends its stream.
const KEEPS_BYTES: bool = true;

/// The streams of one open file.
#[derive(Default)]
pub(in crate::session) struct Streams {
    table: Mutex<Table>,
    /// It is set only if the file [takes claims](protocol::namespace::Contents::takes_claims).
    patience: OnceLock<Patience>,
    /// Whether any write has been noted. Until then a read need not take the lock.
    has_writers: AtomicBool,
    /// Whether the client is ending, and has given up waiting for the servers.
    are_abandoned: watch::Sender<bool>,
}

/// What ends a call's wait for the streams.
struct Patience {
    deadline: Duration,
    /// See [`File::no_room`].
    no_room: Arc<Notify>,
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
    habits: Habits,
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

    /// Learns the descriptor's habits from a write that no stream has taken. Returns the bytes that a stream would take with it, or
    /// `None` if it only overwrites, because no claim could be had there.
    fn study(&mut self, descriptor: u64, call: Range<u64>, file: &File) -> Option<Range<u64>> {
        let own = self.streams.iter().filter(|stream| stream.descriptor == descriptor);
        let buffered = Vec::from_iter(own.map(|stream| stream.accepted()));
        let is_written = |byte: u64| file.has_written(byte) || buffered.iter().any(|it| it.contains(&byte));
        if is_written(call.start) {
            self.habits.note_revisit(descriptor);
        }
        let habit = self.habits.of(descriptor);
        habit.reach = buffered.iter().map(|it| it.end).fold(habit.reach, u64::max);
        let skipped_from = habit.note_write(&call, jump_max(file.layout()));
        // It goes on with a run if it only skips a little, or begins with the run's last bytes.
        let is_overlapping = habit.manner != Manner::Appends && is_written(call.start);
        let mut ends = self.runs.iter().filter(|run| run.descriptor == descriptor).map(|run| run.end);
        let start = ends.rfind(|end| skipped_from == Some(*end) || is_overlapping && call.contains(end));
        (!is_written(call.end - 1)).then(|| start.unwrap_or(call.start)..call.end)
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
    pub fn allow(&self, file: &File) {
        let deadline = file.servers().options().deadline.max(WAIT_MIN);
        self.patience.get_or_init(|| Patience { deadline, no_room: file.no_room().clone() });
    }

    pub(super) fn are_allowed(&self) -> bool {
        self.patience.get().is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.table.lock().streams.is_empty()
    }

    /// Returns once the streams that there are now have flushed and released everything, or have failed to. At the deadline, or
    /// on full servers, the call fails, and the streams go on trying.
    pub async fn end_all(&self) -> Result<()> {
        self.await_each(|stream| async move { stream.end().await }).await
    }

    /// The same for a descriptor's `fsync` or `close`, which lets other descriptors' busy streams go on: see [`super::syncs`].
    pub async fn sync_for(&self, descriptor: u64) -> Result<()> {
        self.await_each(|stream| async move { stream.sync_for(descriptor).await }).await
    }

    async fn await_each<F: Future<Output = ()>>(&self, wait: impl Fn(Arc<Stream>) -> F) -> Result<()> {
        let streams = self.table.lock().streams.clone();
        let Some(Patience { deadline, no_room }) = self.patience.get().filter(|_| !streams.is_empty()) else {
            return Ok(());
        };
        let waits = Box::pin(timeout_awake(*deadline, join_all(streams.into_iter().map(wait))));
        tokio::select! {
            biased;
            ended = waits => ended.map(drop).map_err(|_| Error::Unavailable),
            () = no_room.notified() => Err(Error::Full),
        }
    }

    /// For a client that is ending: every flush and release fails at once, and so is reported as lost.
    pub async fn abandon(&self) {
        self.are_abandoned.send_replace(true);
        let streams = self.table.lock().streams.clone();
        join_all(streams.iter().map(|stream| stream.end())).await;
    }

    /// Runs a flush or a release, which has no deadline of its own.
    pub(super) async fn unless_abandoned(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let mut are_abandoned = self.are_abandoned.subscribe();
        tokio::select! {
            biased;
            outcome = work => outcome,
            _ = are_abandoned.wait_for(|&are| are) => Err(Error::Unavailable),
        }
    }

    /// The longest that a stream has waited for any of its flushes.
    pub fn stalled_for(&self) -> Duration {
        self.table.lock().streams.iter().map(|stream| stream.stalled_for()).max().unwrap_or_default()
    }

    /// The stream that a descriptor's write at this offset would go on with.
    pub(super) fn at(&self, descriptor: u64, offset: u64, layout: &Layout) -> Option<Arc<Stream>> {
        let table = self.table.lock();
        let own = || table.streams.iter().filter(|stream| stream.descriptor == descriptor);
        let stream = own().rfind(|stream| stream.goes_on_at(offset));
        stream.or_else(|| own().rfind(|stream| stream.keeps_at(offset, layout))).cloned()
    }

    /// If a write begins before the bytes that one of its descriptor's streams keeps and runs into them, where it does so.
    pub(super) fn seam_in(&self, descriptor: u64, call: &Range<u64>) -> Option<u64> {
        let table = self.table.lock();
        let own = table.streams.iter().filter(|stream| stream.descriptor == descriptor);
        own.filter_map(|stream| stream.keeps_from())
            .filter(|&from| call.start < from && from < call.end)
            .min()
    }

    /// Takes note of a read. Returns a stream that may be able to answer it, or that it should not recall, and where that one's
    /// bytes begin.
    pub(super) fn note_read(&self, descriptor: u64, read: &Range<u64>) -> Option<(Arc<Stream>, u64)> {
        let table = &mut *self.has_writers.load(Relaxed).then(|| self.table.lock())?;
        table.habits.note_revisit(descriptor);
        let keepers = table.streams.iter().filter_map(|stream| Some((stream, stream.keeps_from()?)));
        let keepers = keepers.filter(|(stream, from)| *from < read.end || stream.descriptor == descriptor);
        let (stream, from) = keepers.max_by_key(|&(_, from)| (from < read.end, from))?;
        Some((stream.clone(), from))
    }

    /// Takes note of a write that no stream has taken. Returns a new stream for it, if its run has earned one.
    pub(super) fn begin_if_due(&self, descriptor: u64, call: Range<u64>, file: &File) -> Option<Arc<Stream>> {
        let table = &mut *self.table.lock();
        self.has_writers.store(KEEPS_BYTES, Relaxed);
        let offset = call.start;
        let call = if KEEPS_BYTES { table.study(descriptor, call, file)? } else { call };
        let stream = Arc::new(table.new_stream(descriptor, call, file.layout().chunk_at(0).end)?);
        {
            let state = &mut *stream.state.lock();
            state.first_gap = (offset > state.start).then_some(state.start);
            state.manner =
                if state.call_end.is_some() { Manner::Appends } else { table.habits.of(descriptor).manner };
        }
        table.streams.push(stream.clone());
        // Ranks that run ahead of the others sync early, and each sync stops the node's writes.
        for each in table.streams.iter().take(CROWD).chain([&stream]).filter(|_| table.streams.len() > CROWD)
        {
            each.state.lock().backlog.note_crowd();
        }
        Some(stream)
    }

    /// A stream has released its claims, so a write at its frontier may begin another. If it paid off, the next write does.
    pub(super) fn retire(&self, stream: &Stream) {
        let table = &mut *self.table.lock();
        let (end, writes, is_for_one_call) = stream.retire();
        let habit = table.habits.of(stream.descriptor);
        habit.reach = habit.reach.max(end);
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
