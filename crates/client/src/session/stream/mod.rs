//! Write-behind for sequential streams, under [claims](protocol::claim).
//!
//! A *stream* is one descriptor's writes to one file, each of which begins where the last one ended. Its *frontier* is where the
//! next must begin. A write there returns from memory if the stream's claims cover it. Any other write goes to the servers,
//! as does every read and `stat`. The servers order those against the claims, so nothing here lays bytes over a read.
//!
//! | File | Job |
//! |---|---|
//! | `mod.rs` | Finds the stream for a write, and decides when one should begin |
//! | `state.rs` | Accepts a write into the records that are being filled |
//! | `task.rs` | Claims ahead, flushes, and ends the stream |
//!
//! Invariants:
//!
//! - Every byte before the frontier is flushed exactly once, or is reported as lost. It is never released.
//! - Every claimed byte from the frontier on is released when the stream ends.
//! - A stream keeps its descriptor open, so no lock passes on and no size is reported before it has ended.
//!
//! Lock order: the session's state, [`Streams`], a stream's state.

mod state;
mod task;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Descriptor, Handle};
use crate::{Buffering, PerUser, Result};
use state::{Offer, Stream};

/// A run of writes becomes a stream only once it is this long, so that small files pay for no claim.
const RUN_BYTES_MIN: u64 = 64 << 10;
/// A stream costs about this many round trips, and saves one for each write.
const WRITES_TO_PAY_OFF: u32 = 4;
/// After streams have failed to pay off again and again, a run needs this many synchronous writes before the next is tried.
const BACKOFF_WRITES_MAX: u32 = 63;
/// How many runs of one file are remembered.
const RUNS_MAX: usize = 256;
/// A larger write goes to the servers, where it is pipelined anyway.
const WRITE_MAX: usize = 16 << 20;
/// Nothing wakes a write when a late renewal is answered, so a write that waits looks again this often.
const RECHECK: Duration = Duration::from_millis(20);

/// The memory that all of a client's streams share. One user gets half of it at most.
pub(super) struct Memory {
    users: PerUser,
    each: usize,
}

impl Memory {
    pub fn new(total: usize) -> Self {
        Self { users: PerUser::sharing(host::Budget::new(total), total / 2), each: total / 2 }
    }

    /// A budget by itself would let one charge exceed it.
    fn try_charge(&self, user: u32, bytes: usize) -> Option<host::Charge> {
        (bytes <= self.each).then(|| self.users.of(user).0.try_charge(bytes))?
    }
}

/// The streams of one open file.
#[derive(Default)]
pub(super) struct Streams(Mutex<Table>);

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
    descriptor: Descriptor,
    end: u64,
    bytes: u64,
    writes: u32,
}

impl Table {
    fn stream_at(&self, descriptor: Descriptor, offset: u64) -> Option<Arc<Stream>> {
        self.streams
            .iter()
            .rfind(|stream| stream.descriptor == descriptor && stream.goes_on_at(offset))
            .cloned()
    }

    /// Takes note of a write that no stream has taken, unless it should begin one. The same write may be noted twice.
    fn should_begin(&mut self, descriptor: Descriptor, offset: u64, length: u64) -> bool {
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

    /// A stream has released its claims, so a write at its frontier may begin another. If it paid off, the next write does.
    fn retire(&self, stream: &Stream) {
        let table = &mut *self.0.lock();
        let (end, writes) = stream.retire();
        if writes >= WRITES_TO_PAY_OFF {
            table.backoff = 0;
            table.note(Run { descriptor: stream.descriptor, end, bytes: RUN_BYTES_MIN, writes });
        } else {
            table.backoff = BACKOFF_WRITES_MAX.min(table.backoff * 2 + 1);
        }
    }

    fn remove(&self, stream: &Arc<Stream>) {
        self.0.lock().streams.retain(|other| !Arc::ptr_eq(other, stream));
    }
}

impl Handle {
    /// Whether this descriptor's sequential writes may be buffered under claims: see [`crate::Options::write_behind`].
    pub fn writes_behind(&self) -> bool {
        self.0.watch.session.stream_memory.is_some() && self.buffering() == Buffering::None
    }

    /// Whether a write at this offset would go on with a stream, so that [`Self::stream`] is likely to take it.
    pub fn has_stream_at(&self, offset: u64) -> bool {
        self.0.watch.buffer.streams.0.lock().stream_at(self.0.watch.descriptor, offset).is_some()
    }

    /// Buffers a write under a claim if that needs no waiting, and returns whether it did.
    pub fn try_stream(&self, offset: u64, bytes: &[u8]) -> Result<bool> {
        match self.find_stream(offset, bytes.len())? {
            Some(stream) => Ok(stream.offer(self, offset, bytes) == Offer::Accepted),
            None => Ok(false),
        }
    }

    /// The same, but it waits for a claim or for room. If it returns false, the write must go to the servers.
    pub async fn stream(&self, offset: u64, bytes: &[u8]) -> Result<bool> {
        if !self.writes_behind() {
            return Ok(false);
        }
        let offers = async {
            while let Some(stream) = self.find_stream(offset, bytes.len())? {
                let progress = stream.progress.notified();
                match stream.offer(self, offset, bytes) {
                    Offer::Accepted => return Ok(true),
                    Offer::Refused => {}
                    Offer::Wait => drop(timeout(RECHECK, progress).await),
                }
            }
            Ok(false)
        };
        Box::pin(self.servers().in_time(offers)).await
    }

    /// For `fsync` and `close`: see [`data::File::end_lost_streams`].
    pub async fn end_lost_streams(&self) -> Result<()> {
        match self.0.watch.standing.get().filter(|_| self.writes_behind()) {
            Some(standing) => Box::pin(self.file().end_lost_streams(standing.first_token)).await,
            None => Ok(()),
        }
    }

    /// The stream that a write goes on with, or begins.
    fn find_stream(&self, offset: u64, length: usize) -> Result<Option<Arc<Stream>>> {
        let watch = &self.0.watch;
        watch.buffer.check(watch.opened)?;
        let fits = (1..=WRITE_MAX).contains(&length) && offset <= layout::MAX_FILE_SIZE - length as u64;
        if !fits || watch.buffer.is_spoilt() || self.has_suspect_end() {
            return Ok(None);
        }
        // The claim orders the flush before whatever the lock's next holder does, so the change ends with the call.
        if let Some(change) = watch.begin_change()? {
            let lease = change.lease();
            change.conclude();
            if watch.session.standing_lease() != Some(lease) {
                return Ok(None);
            }
        }
        if let Some(stream) = watch.buffer.streams.0.lock().stream_at(watch.descriptor, offset) {
            return Ok(Some(stream));
        }
        let state = watch.session.state.lock();
        let table = &mut *watch.buffer.streams.0.lock();
        let may_begin =
            !state.is_ending && state.files.get(&watch.id).is_some_and(|open| open.permit.is_none());
        if !may_begin || !table.should_begin(watch.descriptor, offset, length as u64) {
            return Ok(None);
        }
        let stream = Arc::new(Stream::new(watch.descriptor, offset));
        table.streams.push(stream.clone());
        watch.session.host.detach(stream.clone().run(self.clone()));
        Ok(Some(stream))
    }
}
