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
//! - A call that goes around the buffer (a [`Bypass`]) waits for all earlier writes, and no write to its range is
//!   accepted until it ends.
//!
//! Lock order: the session's state, then the buffer's. Dropping a [`Change`](super::Change) takes the session's lock,
//! so none is dropped under either.

mod cache;
mod calls;
mod memory;
mod runs;
mod sender;

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::Timestamp;
use protocol::namespace::Refusal;
use tokio::sync::Notify;
use tokio::time::Instant;

use cache::Cache;
pub(super) use memory::Memory;
use runs::{Runs, Waiting};

use crate::{Error, Result};

/// Every byte of a file.
pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// What this client may do with a file's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Buffering {
    /// Every write is on the servers when it returns.
    #[default]
    None,
    /// Writes may be buffered. Other nodes may be writing too, but all have promised to keep to their own bytes.
    WriteOnly,
    /// No other node has the file open. So this one also knows the size, and may buffer appends.
    Exclusive,
}

#[derive(Default)]
pub(crate) struct Buffer {
    state: Mutex<State>,
    /// Wakes the sender.
    work: Notify,
    /// Wakes those who wait for writes to leave the buffer.
    progress: Notify,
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
    has_sender: bool,
    /// Runs that will never be sent. The sender drops them, because it can do so with no lock held.
    discarded: Vec<Waiting>,
    failures: Failures,
    size: StoredSize,
    /// The calls that are at the servers now, by a number of their own.
    calls: BTreeMap<u64, Call>,
    calls_begun: u64,
}

/// A descriptor fails if there are more failures than it was opened with, as with Linux's `errseq_t`.
#[derive(Default)]
struct Failures {
    count: u64,
    latest: Option<Error>,
    /// Whether no program has been told of the latest.
    is_unreported: bool,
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

    /// Gives up the waiting runs too. Every descriptor has failed by now, and on a dead cluster each further
    /// batch would hold up `close` for another deadline.
    fn fail(&mut self, error: Error) {
        self.failures = Failures { count: self.failures.count + 1, latest: Some(error), is_unreported: true };
        self.discarded.extend(mem::take(&mut self.runs.waiting).into_values());
        self.size.stop_tracking();
    }
}

impl Buffer {
    /// `unreported` is a failure from when the file was last open here, of which no program was told.
    pub(super) fn new(unreported: Option<Error>) -> Arc<Self> {
        let failures = Failures {
            count: unreported.is_some().into(),
            is_unreported: unreported.is_some(),
            latest: unreported,
        };
        Arc::new(Self { state: Mutex::new(State { failures, ..State::default() }), ..Self::default() })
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
        self.state.lock().runs.is_empty()
    }

    /// Returns once every write that has been accepted so far is on the servers, or has failed.
    pub async fn drain(&self) {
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
    pub(super) fn lose_lease(&self) {
        self.set_buffering(Buffering::None);
        let mut state = self.state.lock();
        if !state.runs.waiting.is_empty() {
            tracing::warn!(rare = "buffer lost with its lease", "buffered writes were lost with the lease");
            state.fail(Refusal::Lapsed.into());
            self.work.notify_one();
            self.progress.notify_waiters();
        }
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

    /// The failures that a new descriptor need not report: all but one of which no program has been told.
    pub(super) fn failures_reported(&self) -> u64 {
        let failures = &self.state.lock().failures;
        failures.count - u64::from(failures.is_unreported)
    }

    pub(super) fn unreported_failure(&self) -> Option<Error> {
        let failures = &self.state.lock().failures;
        failures.latest.clone().filter(|_| failures.is_unreported)
    }

    /// Fails if there have been more than `known` failures.
    pub(super) fn check(&self, known: u64) -> Result<()> {
        let failures = &self.state.lock().failures;
        failures.latest.as_ref().filter(|_| failures.count > known).cloned().map_or(Ok(()), Err)
    }

    /// The same, for a caller that passes the error on to a program.
    fn report(&self, known: u64) -> Result<()> {
        self.check(known).inspect_err(|_| self.state.lock().failures.is_unreported = false)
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
}

impl Drop for Bypass {
    fn drop(&mut self) {
        let mut state = self.buffer.state.lock();
        state.calls.remove(&self.number);
        if self.is_in_doubt { state.size.stop_tracking() } else { state.size.forget() }
    }
}
