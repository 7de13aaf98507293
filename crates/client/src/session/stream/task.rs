//! The background work of one stream: it claims chunks before the writes reach them, flushes, and ends the stream.

use std::iter::successors;
use std::mem;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use data::{Claim, Purpose};
use futures::FutureExt;
use futures::StreamExt;
use futures::future::{BoxFuture, OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use layout::{Layout, MAX_FILE_SIZE};
use protocol::claim::{CHUNKS_AHEAD_MAX, StreamId};
use protocol::room::{PROMISE_RENEWAL, PROMISE_TERM};
use protocol::{Sabotage, sabotaged};
use tokio::time::{Instant, sleep};

use super::kept::Block;
use super::state::{Phase, Record, State, Stream};
use crate::File;
use crate::session::Handle;

/// A stream ends once it has had no write for this long.
const IDLE_MAX: Duration = Duration::from_secs(2);
/// A record is flushed after this long, even if it is not full.
const RECORD_AGE_MAX: Duration = Duration::from_secs(5);
/// How often those two are checked.
const TICK: Duration = Duration::from_millis(500);
// A claim that the frontier has passed is no longer renewed, so its last promise must outlast its bytes in memory.
const _: () = assert!(
    PROMISE_RENEWAL.as_millis() + RECORD_AGE_MAX.as_millis() + TICK.as_millis() < PROMISE_TERM.as_millis()
);

impl State {
    /// Where the claims that it should ask for now begin. It claims twice as far ahead as it has come, but no further than its backlog
    /// will soon admit. More would only reach into the next rank's slab, and each such claim must be stored and then released.
    fn next_claims(&self, layout: &Layout) -> Vec<u64> {
        let horizon = self.backlog.horizon(self.first_writable()) + (self.frontier - self.first_writable());
        let forecast = horizon.min(self.frontier + 2 * (self.frontier - self.start));
        let goal = self.call_end.unwrap_or(self.wanted.max(forecast).min(MAX_FILE_SIZE));
        let starts = successors(Some(self.claimed_until()), |&start| Some(layout.chunk_at(start).end));
        let most = if self.is_blocked { 0 } else { (CHUNKS_AHEAD_MAX + 1).saturating_sub(self.claims.len()) };
        starts.take(most).take_while(|&start| start < goal).collect()
    }

    /// Whether a write waits for more claims than a stream may have, as it can if the file's chunks are very small.
    fn wants_too_many_claims(&self) -> bool {
        self.claims.len() > CHUNKS_AHEAD_MAX && self.wanted > self.claimed_until()
    }
}

impl Stream {
    /// Runs until the stream has ended, and keeps its descriptor open until then.
    pub(super) async fn run(self: Arc<Self>, handle: Handle) {
        let (mut storing, mut reserving) = (FuturesUnordered::<BoxFuture<bool>>::new(), None);
        let (id, mut tick) = (StreamId(handle.0.watch.session.host.random()), pin!(sleep(TICK)));
        let mut room_lost = Box::pin(self.keep_room());
        loop {
            {
                let state = &mut *self.state.lock();
                if state.phase > Phase::Accepting
                    || state.call_end == Some(state.frontier)
                    || state.has_lost_a_claim()
                    || state.wants_too_many_claims()
                {
                    break;
                }
                if let Some(awaited) = state.filling.take_if(|record| record.room.start < state.flush_before)
                {
                    self.flush(state, &handle, awaited);
                }
                let awaited = state.flush_before;
                self.evict_while(state, &handle, |block, _| block.start < awaited);
                let starts =
                    if reserving.is_none() { state.next_claims(handle.layout()) } else { Vec::new() };
                if !starts.is_empty() {
                    let purpose = state.call_end.map_or(Purpose::Forecast(state.forecast()), Purpose::Call);
                    reserving = Some(Box::pin(self.reserve(handle.file(), id, starts, purpose)));
                }
            }
            tokio::select! {
                biased;
                Some(is_complete) = storing.next() => if !is_complete { break },
                Some((claims, is_blocked)) = OptionFuture::from(reserving.as_mut()) => {
                    storing.extend(claims.iter().map(|claim| claim.store().boxed()));
                    let state = &mut *self.state.lock();
                    state.claims.extend(claims);
                    (state.is_blocked, reserving) = (is_blocked, None);
                }
                () = self.news.notified() => continue,
                () = handle.file().no_room().notified() => break,
                () = &mut room_lost => break,
                () = &mut tick => {
                    tick.as_mut().reset(Instant::now() + TICK);
                    let is_idle = || self.state.lock().last_offer.elapsed() >= IDLE_MAX;
                    if is_idle() && !self.has_waiting_write().await && is_idle() {
                        break;
                    }
                    let state = &mut *self.state.lock();
                    // A record that a waiting write would fill has no room to leave either.
                    let is_held_back = state.wanted > state.frontier && !state.in_flight.is_empty();
                    let is_old = |record: &mut Record| record.began.elapsed() >= RECORD_AGE_MAX && !is_held_back;
                    if let Some(old) = state.filling.take_if(is_old) {
                        self.flush(state, &handle, old);
                    }
                    state.filling.iter().for_each(|record| record.claim.confirm(&record.accepted));
                    self.evict_while(state, &handle, |_, age| age >= RECORD_AGE_MAX);
                    state.kept.confirm();
                }
            }
            self.progress.notify_waiters();
        }
        drop((reserving, room_lost));
        // A claim that is still on its way is finished, because a record on only some members would need a settler. Its release
        // cannot wait for that: a member may be waiting for a watcher, who is waiting for the release.
        futures::join!(storing.count(), self.release(&handle));
        let streams = &handle.0.watch.buffer.streams;
        streams.retire(&self);
        self.progress.notify_waiters();
        self.until(|state| state.in_flight.is_empty()).await;
        self.release_gaps(&handle).await;
        streams.remove(&self);
        drop(handle);
        self.state.lock().phase = Phase::Ended;
        self.progress.notify_waiters();
    }

    /// Renews the [promises of room](protocol::room) for its claims, and returns once that has failed.
    async fn keep_room(&self) {
        loop {
            sleep(PROMISE_RENEWAL).await;
            let claims = self.state.lock().claims.clone();
            if join_all(claims.iter().map(|claim| claim.renew_room())).await.contains(&false) {
                return;
            }
        }
    }

    /// Reserves chunks from these offsets on, all at once. Returns the claims up to the first gap, and whether there was one.
    async fn reserve(
        &self,
        file: &File,
        id: StreamId,
        starts: Vec<u64>,
        purpose: Purpose,
    ) -> (Vec<Arc<Claim>>, bool) {
        let mut claims = Vec::new();
        for claim in
            join_all(starts.into_iter().map(|start| file.reserve(id, start, purpose, self.news.clone())))
                .await
        {
            let Some(claim) = claim else { return (claims, true) };
            let Range { start, end } = claim.range();
            claims.push(Arc::new(claim));
            if end < file.layout().chunk_at(start).end {
                return (claims, true);
            }
        }
        (claims, false)
    }

    /// Accepts no more, flushes the last record, and releases the rest.
    async fn release(self: &Arc<Self>, handle: &Handle) {
        let (frontier, claims) = {
            let state = &mut *self.state.lock();
            self.stop_accepting(state);
            match state.filling.take() {
                Some(last) if sabotaged(Sabotage::ReleaseAcceptedWrites) => state.frontier = last.room.start,
                Some(last) => self.flush(state, handle, last),
                None => {}
            }
            self.evict_while(state, handle, |_, _| true);
            state.end = None;
            (state.frontier, mem::take(&mut state.claims))
        };
        let release = async |claim: Arc<Claim>| {
            let streams = &handle.0.watch.buffer.streams;
            if let Err(error) = streams.unless_abandoned(claim.release_from(frontier)).await {
                // No write is lost, but readers cannot tell that.
                handle.note_lost_claim(error, frontier.max(claim.range().start)..claim.range().end);
            }
        };
        join_all(claims.into_iter().map(release)).await;
    }

    /// Call it once all flushes have ended. If one has failed, the gaps stay claimed.
    async fn release_gaps(&self, handle: &Handle) {
        let blocks = {
            let state = &mut *self.state.lock();
            Some(mem::take(&mut state.gaps)).filter(|_| !state.has_failed_a_flush)
        };
        for gaps in blocks.into_iter().flatten() {
            if let Err(error) = handle.0.watch.buffer.streams.unless_abandoned(gaps.release()).await {
                return handle.note_lost_claim(error, gaps.claim.range());
            }
        }
    }

    /// Gives a record a task of its own.
    pub(super) fn flush(self: &Arc<Self>, state: &mut State, handle: &Handle, record: Record) {
        let Record { claim, bytes, charge, accepted, .. } = record;
        self.send(state, handle, bytes.range(), async move {
            let _charge = charge;
            claim.flush(bytes, accepted).await
        });
    }

    /// The same for a block. Its gaps can be released only when the stream ends, so it ends now if there are any.
    pub(super) fn evict(self: &Arc<Self>, state: &mut State, handle: &Handle, block: Block) {
        let (range, (gaps, work)) = (block.range(), block.flush());
        if !gaps.ranges.is_empty() {
            state.gaps.push(gaps);
            self.stop_accepting(state);
        }
        self.send(state, handle, range, work);
    }

    fn evict_while(
        self: &Arc<Self>,
        state: &mut State,
        handle: &Handle,
        is_due: impl Fn(Range<u64>, Duration) -> bool,
    ) {
        while let Some(block) = state.kept.take_if(&is_due) {
            self.evict(state, handle, block);
        }
    }

    fn send(
        self: &Arc<Self>,
        state: &mut State,
        handle: &Handle,
        range: Range<u64>,
        flush: impl Future<Output = crate::Result<()>> + Send + 'static,
    ) {
        if state.in_flight.is_empty() {
            state.last_progress = Instant::now();
        }
        state.in_flight.insert(range.start);
        let departure = state.backlog.depart(range.clone());
        let (stream, owner) = (self.clone(), handle.clone());
        handle.0.watch.session.host.detach(async move {
            let outcome = owner.0.watch.buffer.streams.unless_abandoned(flush).await;
            let has_failed = outcome.map_err(|error| owner.note_lost_claim(error, range.clone())).is_err();
            // The descriptor must be closed by the time that its stream has ended.
            drop(owner);
            let state = &mut *stream.state.lock();
            if has_failed {
                state.has_failed_a_flush = true;
                stream.stop_accepting(state);
            }
            state.in_flight.remove(&range.start);
            state.backlog.land(departure);
            state.last_progress = Instant::now();
            stream.news.notify_one();
            stream.progress.notify_waiters();
        });
    }
}
