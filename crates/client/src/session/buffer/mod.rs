//! The write-behind buffer of one open file, which all of this client's descriptors on the file share.
//!
//! While [`Buffering`] allows it, a write returns as soon as its bytes are in `runs`, within the limits of `memory`.
//! A task in `sender` writes the runs through the ordinary write path. `calls` has the methods of a
//! [`Handle`](super::Handle) that go through the buffer.
//!
//! Invariants:
//!
//! - A write that was accepted stays in `runs` until it is on the servers, or a failure has been recorded.
//! - No attempt to send it begins unless the lease under which it was accepted is known to stand.
//! - Nothing is read from it either, unless that lease is known to stand.
//! - A run that makes the file longer is sent only once the older run before it has landed, so that a node which dies
//!   leaves no hole in a file that it wrote in order.
//! - All its writes are by one run of a Slurm job, or by no job. So those of a run that is over can be dropped by themselves.
//! - A call that goes around the buffer (a [`Bypass`]) waits for all earlier writes, and no write to its range is
//!   accepted until it ends.
//!
//! Lock order: the session's state, then the buffer's. Dropping a [`Change`](super::Change) takes the session's lock,
//! so none is dropped under either.

mod cache;
mod calls;
mod losses;
mod memory;
mod runs;
mod seeks;
mod sender;

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use parking_lot::Mutex;
use protocol::namespace::Refusal;
use protocol::{Generation, Timestamp};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use cache::Cache;
pub(super) use losses::Sample;
use losses::{Losses, Moment};
pub(super) use memory::Memory;
use runs::{Runs, Waiting};

use super::job_runs::RunStanding;
use crate::{Error, File, Result};

/// How long to try to find out whether a file that lacks writes has been emptied. Without an answer it still lacks them.
const REVIEW_TIME_MAX: Duration = Duration::from_secs(5);

/// Every byte of a file.
pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// What this client may do with a file's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Buffering {
    /// Every write is on the servers when it returns.
    #[default]
    None,
    /// No other node has the file open. So this one may buffer any write, and knows the size.
    Exclusive,
}

#[derive(Default)]
pub(crate) struct Buffer {
    state: Mutex<State>,
    /// Wakes the sender.
    work: Notify,
    /// Wakes those who wait for writes to leave the buffer.
    progress: Notify,
    /// The synchronous writes that wait for their neighbours.
    pub(super) gatherer: super::gather::Gatherer,
    /// The writes that are buffered under claims, and need no permit.
    pub(super) streams: super::stream::table::Streams,
}

#[derive(Default)]
struct State {
    buffering: Buffering,
    runs: Runs,
    /// How many writes have ever been accepted.
    accepted: u64,
    /// Somebody waits for the first so many.
    awaited: u64,
    /// The time of day at which the last was accepted.
    written: Timestamp,
    /// The same by the monotonic clock.
    last_write: Option<Instant>,
    /// The same for dating a loss.
    accepted_at: Option<Moment>,
    /// The file's latest truncate at that time. No other client can truncate it while this one has a permit.
    generation: Generation,
    /// The standings of the job's run that has written since the buffer was last empty.
    authors: Vec<Arc<RunStanding>>,
    has_sender: bool,
    /// Runs that will never be sent. The sender drops them, because it can do so with no lock held.
    discarded: Vec<Waiting>,
    losses: Losses,
    /// The first so many writes were accepted under a lease that has lapsed.
    lapsed: u64,
    /// When a record last left the buffer, or the first write came into an empty one.
    last_progress: Option<Instant>,
    size: StoredSize,
    /// The calls that are at the servers now, by a number of their own.
    calls: BTreeMap<u64, Call>,
    calls_begun: u64,
}

/// What is known of the file's size on the servers.
#[derive(Default)]
struct StoredSize {
    at_least: u64,
    /// Whether it is no more than that either, leaving aside the runs in flight.
    is_exact: bool,
    /// Rises whenever the above is forgotten, so that an answer from before then is not believed.
    epoch: u64,
    /// Set for good once the size can change unseen: by a capability, or by a failed call that takes effect late.
    is_untrackable: bool,
    /// It is here because it is true for exactly as long as the size is.
    cache: Cache,
}

impl StoredSize {
    fn forget(&mut self) {
        (self.at_least, self.is_exact, self.epoch) = (0, false, self.epoch + 1);
        self.cache = Cache::default();
    }

    fn stop_tracking(&mut self) {
        self.forget();
        self.is_untrackable = true;
    }
}

struct Call {
    range: Range<u64>,
    kind: CallKind,
}

#[derive(Clone, Copy, PartialEq)]
enum CallKind {
    Bypass,
    /// A read that will lay buffered bytes over what the servers return.
    Read,
    /// The same, after its range has changed. Its result could show half of that change.
    OutdatedRead,
}

impl Call {
    fn overlaps(&self, range: &Range<u64>) -> bool {
        self.range.start < range.end && range.start < self.range.end
    }
}

impl State {
    fn begin_call(&mut self, range: Range<u64>, kind: CallKind) -> u64 {
        self.calls_begun += 1;
        self.calls.insert(self.calls_begun, Call { range, kind });
        self.calls_begun
    }

    fn is_bypassed(&self, range: &Range<u64>) -> bool {
        self.calls.values().any(|call| call.kind == CallKind::Bypass && call.overlaps(range))
    }

    fn outdate_reads(&mut self, range: &Range<u64>) {
        let reads =
            self.calls.values_mut().filter(|call| call.kind == CallKind::Read && call.overlaps(range));
        reads.for_each(|read| read.kind = CallKind::OutdatedRead);
    }

    fn can_know_size(&self) -> bool {
        self.buffering == Buffering::Exclusive && !self.size.is_untrackable && !self.is_bypassed(&WHOLE_FILE)
    }

    /// The size with the buffered bytes, if nobody need be asked. It is true only while the lease stands.
    fn known_size(&self) -> Option<u64> {
        self.size.is_exact.then(|| self.size.at_least.max(self.runs.end()))
    }

    /// Whether a write by this run of a job, or by no job, may join those in the buffer.
    fn admits_author(&self, run: Option<&Arc<RunStanding>>) -> bool {
        self.runs.is_empty()
            || match (self.authors.first(), run) {
                (Some(author), Some(run)) => author.is_same_run(run),
                (author, run) => author.is_none() && run.is_none(),
            }
    }

    /// Whether it holds writes that may never be stored, so that no read or size may count them.
    fn has_doubtful_runs(&self, has_lease: bool) -> bool {
        !self.runs.is_empty() && (!has_lease || self.lapsed > 0 && self.runs.has_any_of_first(self.lapsed))
    }

    /// Gives up the waiting runs too. Every descriptor has failed by now, and on a dead cluster each further
    /// batch would hold up `close` for another deadline.
    fn fail(&mut self, error: Option<Error>, record: Option<Range<u64>>) {
        let waiting = self.runs.waiting.iter().map(|(&start, run)| start..start + run.bytes.len() as u64);
        self.losses.add(error, waiting.chain(record), self.generation, self.accepted_at);
        self.discarded.extend(mem::take(&mut self.runs.waiting).into_values());
        self.size.stop_tracking();
    }
}

impl Buffer {
    /// The buffer for the next time that the file is open here. It keeps only the losses.
    pub(super) fn reopen(&self) -> Arc<Self> {
        let losses = self.state.lock().losses.clone();
        Arc::new(Self { state: Mutex::new(State { losses, ..State::default() }), ..Self::default() })
    }

    pub fn buffering(&self) -> Buffering {
        self.state.lock().buffering
    }

    /// Takes effect at once. After lowering it, [`Self::drain`] waits for the writes that were accepted before.
    pub fn set_buffering(&self, buffering: Buffering) {
        let mut state = self.state.lock();
        if mem::replace(&mut state.buffering, buffering) != buffering {
            state.size.forget();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().runs.is_empty() && self.streams.is_empty()
    }

    /// Whether it may hold writes of an earlier run of this job.
    pub(super) fn has_run_before(&self, job: protocol::namespace::JobRun) -> bool {
        self.state.lock().authors.iter().any(|run| run.precedes(job))
    }

    /// Returns once every write that has been accepted so far is on the servers, or has failed. An error means that a
    /// stream is still waiting for its servers, or for room on them.
    pub async fn drain(&self) -> Result<()> {
        let (ended, ()) = futures::join!(self.streams.end_all(), self.drain_runs());
        ended
    }

    /// The same, but streams go on. The servers order a synchronous write after those.
    async fn drain_runs(&self) {
        let count = {
            let mut state = self.state.lock();
            if state.runs.is_empty() {
                return;
            }
            state.awaited = state.accepted;
            state.accepted
        };
        self.work.notify_one();
        loop {
            let progress = self.progress.notified();
            if !self.state.lock().runs.has_any_of_first(count) {
                return;
            }
            progress.await;
        }
    }

    /// The lease has lapsed, so another node may have the file by now, and what has not been sent never can be.
    /// Returns whether there was any.
    pub(super) fn lose_lease(&self) -> bool {
        self.set_buffering(Buffering::None);
        let mut state = self.state.lock();
        state.lapsed = state.accepted;
        let has_unsent = !state.runs.waiting.is_empty();
        if has_unsent {
            tracing::warn!(
                rare = Cue::BufferLostWithItsLease.text(),
                "buffered writes were lost with the lease"
            );
            state.fail(Some(Refusal::Lapsed.into()), None);
            self.work.notify_one();
            self.progress.notify_waiters();
        }
        has_unsent
    }

    /// A process is about to write straight to the servers.
    pub(super) fn stop_tracking_size(&self) {
        self.state.lock().size.stop_tracking();
    }

    /// A truncate has taken effect.
    pub fn forget_size(&self) {
        self.state.lock().size.forget();
    }

    /// Begins a call that changes `range` without the buffer. The caller must then [`Self::drain`].
    pub fn bypass(self: &Arc<Self>, range: Range<u64>) -> Bypass {
        let mut state = self.state.lock();
        state.outdate_reads(&range);
        state.size.forget();
        Bypass { buffer: self.clone(), number: state.begin_call(range, CallKind::Bypass), is_in_doubt: true }
    }

    pub(super) fn losses<T>(&self, work: impl FnOnce(&mut Losses) -> T) -> T {
        work(&mut self.state.lock().losses)
    }

    /// Whether the file lacks writes that returned here.
    pub(super) fn is_spoilt(&self) -> bool {
        self.state.lock().losses.has_spoilt_file()
    }

    /// Forgets the losses if another client has emptied the file since, as a job does that starts again elsewhere.
    pub(super) async fn review_losses(&self, file: &File) {
        if self.is_spoilt()
            && let Ok(Ok(generation)) = Box::pin(timeout(REVIEW_TIME_MAX, file.cut_off_in(0))).await
        {
            self.state.lock().losses.note_emptied_in(generation);
        }
    }

    /// Fails if a descriptor that was `opened` then has a loss to tell of.
    pub(super) fn check(&self, opened: Sample) -> Result<()> {
        self.state.lock().losses.check(opened)
    }
}

/// A call that goes around the buffer. Unless it is concluded, it may still take effect after it is dropped.
pub(crate) struct Bypass {
    buffer: Arc<Buffer>,
    number: u64,
    is_in_doubt: bool,
}

impl Bypass {
    /// Passes the call's outcome on.
    pub fn conclude<T>(mut self, outcome: Result<T>) -> Result<T> {
        self.is_in_doubt = outcome.is_err();
        outcome
    }

    /// The same for a write of its whole range.
    fn conclude_write(self, outcome: Result<()>) -> Result<()> {
        if outcome.is_ok() {
            let State { losses, calls, .. } = &mut *self.buffer.state.lock();
            losses.replace(&calls[&self.number].range);
        }
        self.conclude(outcome)
    }
}

impl Drop for Bypass {
    fn drop(&mut self) {
        let mut state = self.buffer.state.lock();
        state.calls.remove(&self.number);
        if self.is_in_doubt { state.size.stop_tracking() } else { state.size.forget() }
    }
}
