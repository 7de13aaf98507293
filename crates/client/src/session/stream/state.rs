//! One stream's claims, and the record that it is filling.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use data::{AcceptTimes, Claim, Filling, Right};
use host::{Charge, Host};
use layout::Layout;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::backlog::Backlog;
use super::memory::Memory;

/// A record is about this long, unless its claim or its stream ends first.
const RECORD_BYTES: u64 = 4 << 20;
/// While writes come, a stream looks this often whether its claims' sessions must be prolonged.
const KEEP_RIGHTS_PERIOD: Duration = Duration::from_millis(100);

/// What became of a write that was offered to a stream.
#[derive(PartialEq, Eq)]
pub(super) enum Offer {
    Accepted,
    /// Offer it again after [`Stream::progress`].
    Wait,
    /// The stream no longer goes on at the write's offset.
    Refused,
}

/// What a stream needs of the descriptor that writes it.
pub(super) struct Writer<'a> {
    pub layout: &'a Layout,
    pub memory: &'a Memory,
    pub user: u32,
    pub host: &'a Host,
}

pub(super) struct Stream {
    /// The number of the only descriptor that writes it.
    pub descriptor: u64,
    pub state: Mutex<State>,
    /// Wakes its task.
    pub news: Arc<Notify>,
    /// Wakes the writes and the syncs that wait for it.
    pub progress: Notify,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Accepting,
    /// It is releasing its claims. A write at its frontier waits for that, because no other claim could be had there.
    Releasing,
    /// Only its last flushes are left.
    Retired,
    Ended,
}

pub(super) struct State {
    pub phase: Phase,
    pub start: u64,
    pub frontier: u64,
    /// If the stream is for a single call, where that ends.
    pub call_end: Option<u64>,
    /// How far the last write that was offered reaches, and when that was.
    pub wanted: u64,
    pub last_offer: Instant,
    /// Those with bytes beyond the frontier, in order and with no gap.
    pub claims: VecDeque<Arc<Claim>>,
    /// Whether the bytes after the last claim cannot be had.
    pub is_blocked: bool,
    pub filling: Option<Record>,
    /// A sync waits for the bytes before this, so a record that has any is flushed though it is not full.
    pub flush_before: u64,
    /// Where the records that are being flushed begin.
    pub in_flight: BTreeSet<u64>,
    pub backlog: Backlog,
    /// When a record last landed, or was sent while none was in flight.
    pub last_progress: Instant,
    rights_kept: Instant,
    writes: u32,
}

/// The bytes of one flush.
pub(super) struct Record {
    pub claim: Arc<Claim>,
    /// The file offsets that it has when it is full.
    pub room: Range<u64>,
    pub bytes: Filling,
    pub began: Instant,
    pub accepted: AcceptTimes,
    pub charge: Charge,
}

impl State {
    pub fn claimed_until(&self) -> u64 {
        self.claims.back().map_or(self.frontier, |claim| claim.range().end)
    }

    /// Every byte before this is stored or lost.
    pub fn first_unstored(&self) -> u64 {
        let filling = self.filling.as_ref().map(|record| record.room.start);
        self.in_flight.first().copied().or(filling).unwrap_or(self.frontier)
    }

    /// Whether a rival, a recall or a lapse has taken any bytes from the frontier on.
    pub fn has_lost_a_claim(&self) -> bool {
        self.claims.iter().any(|claim| claim.right(self.frontier) == Right::Ended)
    }

    fn keep_rights(&mut self) {
        if self.last_offer >= self.rights_kept + KEEP_RIGHTS_PERIOD {
            self.rights_kept = self.last_offer;
            self.claims.iter().for_each(|claim| claim.keep_right());
        }
    }

    /// The least right that the claims give to a write from the frontier up to `end`.
    fn right_until(&self, end: u64) -> Right {
        let claims = self.claims.iter().take_while(|claim| claim.range().start < end);
        let beyond = match self.claimed_until() >= end {
            true => Right::Stands,
            false if self.is_blocked => Right::Ended,
            false => Right::Pending,
        };
        claims.map(|claim| claim.right(self.frontier)).fold(beyond, Right::min)
    }

    /// The records that a write up to `end` needs after the one that is being filled. `None` if memory is short.
    fn next_records(&self, writer: &Writer, end: u64) -> Option<VecDeque<Record>> {
        let mut records = VecDeque::new();
        let mut start = self.filling.as_ref().map_or(self.frontier, |record| record.room.end);
        while start < end {
            let claim = self.claims.iter().find(|claim| claim.range().contains(&start));
            let claim = claim.expect("the claims cover the write").clone();
            let (room, code) =
                (record_at(writer.layout, start..claim.range().end), writer.layout.code_at(start));
            let length = (room.end - room.start) as usize;
            // The fragments are kept until the record has landed.
            let encoded = length / code.k() * code.filled();
            let charge = writer.memory.try_charge(writer.user, encoded)?;
            start = room.end;
            records.push_back(Record {
                bytes: claim.begin_flush(room.clone()),
                claim,
                room,
                began: Instant::now(),
                accepted: AcceptTimes::default(),
                charge,
            });
        }
        Some(records)
    }
}

/// The first record of the rest of a claim. It ends at a whole row of units, and leaves no short record behind it.
fn record_at(layout: &Layout, rest: Range<u64>) -> Range<u64> {
    let (chunk, row) =
        (layout.chunk_at(rest.start).start, layout.code_at(rest.start).k() as u64 * u64::from(layout.unit));
    let end = chunk + (rest.start - chunk + RECORD_BYTES).next_multiple_of(row);
    rest.start..if end + RECORD_BYTES / 2 > rest.end { rest.end } else { end }
}

impl Stream {
    pub fn new(descriptor: u64, start: u64, call_end: Option<u64>) -> Self {
        let state = State {
            phase: Phase::Accepting,
            start,
            frontier: start,
            call_end,
            wanted: start + 1,
            last_offer: Instant::now(),
            claims: VecDeque::new(),
            is_blocked: false,
            filling: None,
            flush_before: start,
            in_flight: BTreeSet::new(),
            backlog: Backlog::new(start),
            last_progress: Instant::now(),
            rights_kept: Instant::now(),
            writes: 0,
        };
        Self { descriptor, state: Mutex::new(state), news: Arc::default(), progress: Notify::new() }
    }

    pub fn goes_on_at(&self, offset: u64) -> bool {
        let state = self.state.lock();
        state.phase < Phase::Retired && state.frontier == offset && state.call_end != Some(offset)
    }

    pub fn stalled_for(&self) -> Duration {
        let state = self.state.lock();
        if !state.in_flight.is_empty() || state.phase > Phase::Accepting {
            state.last_progress.elapsed()
        } else {
            Duration::ZERO
        }
    }

    /// Each record that the write fills is given to `flush`.
    pub fn offer(
        &self,
        writer: &Writer,
        offset: u64,
        mut bytes: &[u8],
        flush: impl Fn(&mut State, Record),
    ) -> Offer {
        let (state, end) = (&mut *self.state.lock(), offset + bytes.len() as u64);
        match state.phase {
            _ if state.frontier != offset => return Offer::Refused,
            // The caller that the claims are for has gone, and this is another.
            Phase::Accepting if state.call_end.is_some_and(|claimed| claimed != end) => {
                self.stop_accepting(state);
                return Offer::Wait;
            }
            Phase::Accepting => (state.wanted, state.last_offer) = (end, Instant::now()),
            Phase::Releasing => return Offer::Wait,
            Phase::Retired | Phase::Ended => return Offer::Refused,
        }
        if !state.backlog.admits(offset) {
            return Offer::Wait;
        }
        state.keep_rights();
        let records = match state.right_until(end) {
            Right::Stands => state.next_records(writer, end),
            Right::Pending => {
                self.news.notify_one();
                return Offer::Wait;
            }
            Right::Ended => {
                self.stop_accepting(state);
                return Offer::Wait;
            }
        };
        let Some(mut records) = records else {
            // With none of its own records to wait for, the stream would depend on others for memory.
            if state.in_flight.is_empty() {
                self.stop_accepting(state);
            }
            return Offer::Wait;
        };
        let uptime = writer.host.uptime();
        while !bytes.is_empty() {
            let mut record =
                state.filling.take().or_else(|| records.pop_front()).expect("the records have room");
            let part = bytes.split_off(..bytes.len().min((record.room.end - state.frontier) as usize));
            let part = part.expect("it is no longer than the rest");
            record.accepted.note(state.frontier, uptime);
            record.bytes.push(part);
            state.frontier += part.len() as u64;
            record.claim.note_accepted(state.frontier);
            if state.frontier < record.room.end {
                state.filling = Some(record);
            } else {
                state.claims.pop_front_if(|claim| claim.range().end == record.room.end);
                flush(state, record);
                self.news.notify_one();
            }
        }
        state.writes = state.writes.saturating_add(1);
        state.backlog.note_admitted(state.last_offer);
        Offer::Accepted
    }

    pub fn stop_accepting(&self, state: &mut State) {
        if state.phase == Phase::Accepting && state.in_flight.is_empty() {
            state.last_progress = Instant::now();
        }
        state.phase = state.phase.max(Phase::Releasing);
        self.news.notify_one();
    }

    /// Returns its frontier, how many writes it has accepted, and whether it was for a single call.
    pub fn retire(&self) -> (u64, u32, bool) {
        let state = &mut *self.state.lock();
        state.phase = Phase::Retired;
        (state.frontier, state.writes, state.call_end.is_some())
    }

    /// Returns once it has flushed and released everything, or has failed to.
    pub async fn end(&self) {
        self.stop_accepting(&mut self.state.lock());
        self.until(|state| state.phase == Phase::Ended).await;
    }

    pub async fn until(&self, condition: impl Fn(&State) -> bool) {
        loop {
            let progress = self.progress.notified();
            if condition(&self.state.lock()) {
                return;
            }
            progress.await;
        }
    }
}
