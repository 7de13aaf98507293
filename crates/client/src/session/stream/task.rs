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
use protocol::claim::CHUNKS_AHEAD_MAX;
use protocol::{Sabotage, sabotaged};
use tokio::time::{Instant, sleep};

use super::state::{Phase, Record, State, Stream};
use crate::File;
use crate::session::Handle;

/// A stream ends once it has had no write for this long.
const IDLE_MAX: Duration = Duration::from_secs(2);
/// A record is flushed after this long, even if it is not full.
const RECORD_AGE_MAX: Duration = Duration::from_secs(5);
/// How often those two are checked.
const TICK: Duration = Duration::from_millis(500);

impl State {
    /// Where the claims that it should ask for now begin. It claims twice as far ahead as it has come, but no further than its backlog
    /// will soon admit. More would only reach into the next rank's slab, and each such claim must be stored and then released.
    fn next_claims(&self, layout: &Layout) -> Vec<u64> {
        let forecast = self.backlog.horizon().min(self.frontier + 2 * (self.frontier - self.start));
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
        let mut tick = pin!(sleep(TICK));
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
                let starts =
                    if reserving.is_none() { state.next_claims(handle.layout()) } else { Vec::new() };
                if !starts.is_empty() {
                    let purpose = state.call_end.map_or(Purpose::Forecast(state.frontier), Purpose::Call);
                    reserving = Some(Box::pin(self.reserve(handle.file(), starts, purpose)));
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
                () = &mut tick => {
                    tick.as_mut().reset(Instant::now() + TICK);
                    let state = &mut *self.state.lock();
                    if state.last_offer.elapsed() >= IDLE_MAX {
                        break;
                    }
                    // A record that a waiting write would fill has no room to leave either.
                    let is_held_back = state.wanted > state.frontier && !state.in_flight.is_empty();
                    let is_old = |record: &mut Record| record.began.elapsed() >= RECORD_AGE_MAX && !is_held_back;
                    if let Some(old) = state.filling.take_if(is_old) {
                        self.flush(state, &handle, old);
                    }
                    state.filling.iter().for_each(|record| record.claim.confirm(&record.accepted));
                }
            }
            self.progress.notify_waiters();
        }
        drop(reserving);
        // A claim that is still on its way is finished, because a record on only some members would need a settler. Its release
        // cannot wait for that: a member may be waiting for a watcher, who is waiting for the release.
        futures::join!(storing.count(), self.release(&handle));
        let streams = &handle.0.watch.buffer.streams;
        streams.retire(&self);
        self.progress.notify_waiters();
        self.until(|state| state.in_flight.is_empty()).await;
        streams.remove(&self);
        drop(handle);
        self.state.lock().phase = Phase::Ended;
        self.progress.notify_waiters();
    }

    /// Reserves chunks from these offsets on, all at once. Returns the claims up to the first gap, and whether there was one.
    async fn reserve(&self, file: &File, starts: Vec<u64>, purpose: Purpose) -> (Vec<Arc<Claim>>, bool) {
        let mut claims = Vec::new();
        for claim in
            join_all(starts.into_iter().map(|start| file.reserve(start, purpose, self.news.clone()))).await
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
            (state.frontier, mem::take(&mut state.claims))
        };
        let release = async |claim: Arc<Claim>| {
            if let Err(error) = claim.release_from(frontier).await {
                // No write is lost, but readers cannot tell that.
                handle.note_lost_claim(error, frontier.max(claim.range().start)..claim.range().end);
            }
        };
        join_all(claims.into_iter().map(release)).await;
    }

    /// Gives a record a task of its own.
    pub(super) fn flush(self: &Arc<Self>, state: &mut State, handle: &Handle, record: Record) {
        if state.in_flight.is_empty() {
            state.last_progress = Instant::now();
        }
        state.in_flight.insert(record.room.start);
        let departure = state.backlog.depart(record.room.start..state.frontier.min(record.room.end));
        let (stream, owner) = (self.clone(), handle.clone());
        handle.0.watch.session.host.detach(async move {
            let Record { claim, bytes, charge, accepted, .. } = record;
            let range = bytes.range();
            let outcome = claim.flush(bytes, accepted).await;
            drop((claim, charge));
            let has_failed = outcome.map_err(|error| owner.note_lost_claim(error, range.clone())).is_err();
            // The descriptor must be closed by the time that its stream has ended.
            drop(owner);
            let state = &mut *stream.state.lock();
            if has_failed {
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
