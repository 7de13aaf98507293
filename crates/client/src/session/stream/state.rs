//! One stream's claims, and the record that it is filling.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use data::{AcceptTimes, Claim, End, Filling, Right};
use futures::future::BoxFuture;
use host::Charge;
use layout::Layout;
use parking_lot::Mutex;
use protocol::Forecast;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::backlog::Backlog;
use super::habits::Manner;
use super::kept::{Block, Gaps, Kept, jump_max};
use super::rooms::{Writer, record_at};

/// While writes come, a stream looks this often whether its claims' sessions must be prolonged.
const KEEP_RIGHTS_PERIOD: Duration = Duration::from_millis(100);
/// A stream that has kept this many bytes counts as having saved so many writes, however few it has had.
const LONG_BYTES: u64 = 256 << 10;
const LONG_WRITES: u32 = 64;
/// A gap costs about as many round trips as this many buffered writes save.
const WRITES_PER_GAP: u32 = 4;

/// What became of a write that was offered to a stream.
#[derive(PartialEq, Eq)]
pub(super) enum Offer {
    Accepted,
    /// Offer it again after [`Stream::progress`].
    Wait,
    /// The stream no longer goes on at the write's offset.
    Refused,
}

pub(super) struct Stream {
    /// The number of the only descriptor that writes it.
    pub descriptor: u64,
    pub state: Mutex<State>,
    /// Wakes its task.
    pub news: Arc<Notify>,
    /// Wakes the writes and the syncs that wait for it.
    pub progress: Notify,
    /// Its descriptor's.
    pub waiting_writes: OnceLock<WaitingWrites>,
}

/// See [`crate::Handle::look_for_waiting_writes`].
pub(in crate::session) type WaitingWrites =
    Arc<dyn Fn(RangeInclusive<u64>) -> BoxFuture<'static, bool> + Send + Sync>;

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
    /// Where a write first left a gap.
    pub first_gap: Option<u64>,
    /// If the stream is for a single call, where that ends.
    pub call_end: Option<u64>,
    /// How far the last write that was offered reaches, and when that was.
    pub wanted: u64,
    pub last_offer: Instant,
    /// Those with bytes beyond the frontier, in order and with no gap.
    pub claims: VecDeque<Arc<Claim>>,
    /// Whether the bytes after the last claim cannot be had.
    pub is_blocked: bool,
    pub manner: Manner,
    /// Only a stream that [appends](Manner::Appends) fills a record. Any other keeps its bytes.
    pub filling: Option<Record>,
    pub kept: Kept,
    /// Those of the blocks that have been flushed, in order.
    pub gaps: Vec<Gaps>,
    /// Its last lease on the file's end.
    pub end: Option<End>,
    pub has_failed_a_flush: bool,
    /// A sync waits for the bytes before this, so a record that has any is flushed though it is not full.
    pub flush_before: u64,
    /// Where the records that are being flushed begin.
    pub in_flight: BTreeSet<u64>,
    pub backlog: Backlog,
    /// When a record last landed, or was sent while none was in flight.
    pub last_progress: Instant,
    rights_kept: Instant,
    pub writes: u32,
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

    /// For a new claim. A stream begins only for a write that is waiting, so its first byte counts as written unless that skips it.
    pub fn forecast(&self) -> Forecast {
        Forecast {
            start: self.start,
            written_until: self.first_gap.unwrap_or(self.frontier.max(self.start + 1)),
        }
    }

    /// Every byte before this is stored or lost.
    pub fn first_unstored(&self) -> u64 {
        let filling = self.filling.as_ref().map(|record| record.room.start);
        self.in_flight.first().copied().or(filling).unwrap_or(self.first_writable())
    }

    pub fn first_writable(&self) -> u64 {
        self.kept.start().unwrap_or(self.frontier)
    }

    /// Whether its records in flight leave room for a write beyond the frontier.
    pub fn has_room(&self) -> bool {
        self.backlog.admits(self.first_writable())
    }

    fn takes(&self, offset: u64, layout: &Layout) -> bool {
        let jump = if self.manner == Manner::Skips { jump_max(layout) } else { 0 };
        (self.first_writable()..=self.frontier + jump).contains(&offset)
    }

    /// Whether a rival, a recall or a lapse has taken any bytes that it could still write.
    pub fn has_lost_a_claim(&self) -> bool {
        self.claims.iter().any(|claim| claim.right(self.frontier) == Right::Ended)
            || self.kept.right(&(0..self.frontier)) == Right::Ended
    }

    pub fn keep_rights(&mut self) {
        if self.last_offer >= self.rights_kept + KEEP_RIGHTS_PERIOD {
            self.rights_kept = self.last_offer;
            self.claims.iter().for_each(|claim| claim.keep_right());
            self.kept.claims_on(&(0..self.frontier)).for_each(|(claim, _)| claim.keep_right());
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
            let (claim, room, charge) =
                record_at(writer, &self.claims, start, self.backlog.record_bytes_max())?;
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

impl Stream {
    pub fn new(descriptor: u64, start: u64, call_end: Option<u64>) -> Self {
        let state = State {
            phase: Phase::Accepting,
            start,
            frontier: start,
            first_gap: None,
            call_end,
            wanted: start + 1,
            last_offer: Instant::now(),
            claims: VecDeque::new(),
            is_blocked: false,
            manner: Manner::Appends,
            filling: None,
            kept: Kept::default(),
            gaps: Vec::new(),
            end: None,
            has_failed_a_flush: false,
            flush_before: start,
            in_flight: BTreeSet::new(),
            backlog: Backlog::new(start),
            last_progress: Instant::now(),
            rights_kept: Instant::now(),
            writes: 0,
        };
        Self {
            descriptor,
            state: Mutex::new(state),
            news: Arc::default(),
            progress: Notify::new(),
            waiting_writes: OnceLock::new(),
        }
    }

    /// From its first byte to its frontier.
    pub fn accepted(&self) -> Range<u64> {
        let state = self.state.lock();
        state.start..state.frontier
    }

    pub fn goes_on_at(&self, offset: u64) -> bool {
        let state = self.state.lock();
        state.phase < Phase::Retired && state.frontier == offset && state.call_end != Some(offset)
    }

    /// Whether it is one that keeps its bytes, and a write at this offset is for it.
    pub fn keeps_at(&self, offset: u64, layout: &Layout) -> bool {
        let state = self.state.lock();
        state.manner != Manner::Appends && state.phase < Phase::Retired && state.takes(offset, layout)
    }

    /// Where the bytes begin that it can still write, if it is one that keeps them.
    pub fn keeps_from(&self) -> Option<u64> {
        let state = self.state.lock();
        (state.manner != Manner::Appends && state.phase == Phase::Accepting).then(|| state.first_writable())
    }

    pub fn stalled_for(&self) -> Duration {
        let state = self.state.lock();
        if !state.in_flight.is_empty() || state.phase > Phase::Accepting {
            state.last_progress.elapsed()
        } else {
            Duration::ZERO
        }
    }

    /// Each record that the write fills is given to `flush`, and each block that can be kept no longer to `evict`.
    pub fn offer(
        &self,
        writer: &Writer,
        offset: u64,
        mut bytes: &[u8],
        flush: impl Fn(&mut State, Record),
        evict: impl Fn(&mut State, Block),
    ) -> Offer {
        let (state, end) = (&mut *self.state.lock(), offset + bytes.len() as u64);
        match state.phase {
            _ if !state.takes(offset, writer.layout) => return Offer::Refused,
            // The caller that the claims are for has gone, and this is another.
            Phase::Accepting if state.call_end.is_some_and(|claimed| claimed != end) => {
                self.stop_accepting(state);
                return Offer::Wait;
            }
            Phase::Accepting => (state.wanted, state.last_offer) = (end, Instant::now()),
            Phase::Releasing => return Offer::Wait,
            Phase::Retired | Phase::Ended => return Offer::Refused,
        }
        let is_beyond = end > state.frontier;
        if is_beyond && !state.has_room() {
            return Offer::Wait;
        }
        state.keep_rights();
        let right = if is_beyond { state.right_until(end) } else { Right::Stands };
        let records = match right.min(state.kept.right(&(offset..end))) {
            Right::Stands if state.manner != Manner::Appends => {
                return self.keep(state, writer, (offset, bytes), evict);
            }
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
            let accepted = state.frontier..state.frontier + part.len() as u64;
            record.bytes.push(part);
            state.frontier = accepted.end;
            record.claim.note_accepted(accepted, uptime, &mut record.accepted);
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

    /// For a write that its claims allow.
    fn keep(
        &self,
        state: &mut State,
        writer: &Writer,
        (offset, bytes): (u64, &[u8]),
        evict: impl Fn(&mut State, Block),
    ) -> Offer {
        let frontier = state.frontier.max(offset + bytes.len() as u64);
        if offset > state.frontier && state.kept.is_ragged() {
            self.stop_accepting(state);
            return Offer::Wait;
        }
        if !state.kept.extend(writer, &state.claims, state.frontier..frontier) {
            match state.kept.take_if(|block, _| block.end <= offset) {
                Some(oldest) => evict(state, oldest),
                None if state.in_flight.is_empty() => self.stop_accepting(state),
                None => {}
            }
            return Offer::Wait;
        }
        state.backlog.note_admitted(state.last_offer);
        state.first_gap = state.first_gap.or((offset > state.frontier).then_some(state.frontier));
        state.kept.write(offset, bytes, writer.host.uptime());
        (state.frontier, state.writes) = (frontier, state.writes.wrapping_add(1));
        while state.claims.pop_front_if(|claim| claim.range().end <= frontier).is_some() {
            self.news.notify_one();
        }
        while let Some(oldest) = state.kept.take_excess() {
            evict(state, oldest);
        }
        Offer::Accepted
    }

    pub fn stop_accepting(&self, state: &mut State) {
        if state.phase == Phase::Accepting && state.in_flight.is_empty() {
            state.last_progress = Instant::now();
        }
        state.phase = state.phase.max(Phase::Releasing);
        self.news.notify_one();
    }

    /// Returns its frontier, how many writes it has saved, and whether it was for a single call.
    pub fn retire(&self) -> (u64, u32, bool) {
        let state = &mut *self.state.lock();
        state.phase = Phase::Retired;
        // A gap costs as much as a few writes save. But a program's next writes must find a stream even if its rewrites came too
        // late for this one, because it would otherwise never have bytes to rewrite in memory.
        let gaps = state.gaps.iter().map(|gaps| gaps.ranges.len() as u32).sum::<u32>();
        let is_long =
            state.manner != Manner::Appends && gaps == 0 && state.frontier - state.start >= LONG_BYTES;
        let writes =
            state.writes.saturating_sub(WRITES_PER_GAP * gaps).max(if is_long { LONG_WRITES } else { 0 });
        (state.frontier, writes, state.call_end.is_some())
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
