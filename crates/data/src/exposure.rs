//! What `fsync` adds to writes that have returned: evidence that outlasts disks that go back in time.
//!
//! A write returns once it can survive one loss. At 2+2 it may be on three members only. If two of those go back to earlier
//! snapshots, they and the fourth are a witness set that has never heard of it. The metadata service notices such disks by
//! their [floors](protocol::position), but only once a heartbeat has told it how far they had got. Until then the write is
//! **exposed**. [`Servers::sync`] ends that in one of two ways:
//!
//! | case | evidence |
//! |---|---|
//! | k + 2 members have the record | Any witness set includes a third holder. An offer's holders must store its mark too, or they could be outvoted. |
//! | A member is down, slow or full | The service commits the positions that came with the acknowledgements, as floors. |
//!
//! So a healthy `fsync` asks nothing of the service. Nor does any `fsync` fail for want of it, because I/O must go on while
//! the service is down. The positions are then delivered when it is back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::position::{RaiseFloor, RaiseFloors, SignedPosition};
use protocol::{Sabotage, ServerId, sabotaged};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::Servers;
use link::peer::Peer;

/// A member counts as slow once it has taken this many times as long as writes usually do, within these bounds.
const SLOW_FACTOR: u32 = 4;
const MEMBER_WAIT_MIN: Duration = Duration::from_millis(250);
const MEMBER_WAIT_MAX: Duration = Duration::from_secs(5);
/// Once the service has left positions unanswered for this long, no `fsync` waits for it until it answers.
const SERVICE_WAIT: Duration = Duration::from_secs(5);

/// One for all of a client's files, because `fsync` also covers what was written through descriptors that are closed by now.
#[derive(Default)]
pub struct Exposure {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// The highest position that each server has acknowledged, unless that has been delivered.
    positions: BTreeMap<ServerId, SignedPosition>,
    /// Counts the exposed writes, those that an `fsync` has followed, and those whose positions have been delivered.
    exposed: u64,
    awaited: u64,
    delivered: u64,
    /// When the request to the service that is under way was made.
    delivering_since: Option<Instant>,
    /// The numbers of the [`OpenTail`]s, and of the next one.
    tails: BTreeSet<u64>,
    next_tail: u64,
    usual_time: Duration,
    /// Syncs are numbered as they begin, from 1. These are the highest that has begun, and the highest that has ended.
    syncs_begun: u64,
    last_sync_ended: u64,
}

/// A write that has returned, and whose stragglers will show whether it is exposed.
pub(crate) struct OpenTail(Servers, u64);

impl Drop for OpenTail {
    fn drop(&mut self) {
        self.0.exposure().change(|state| _ = state.tails.remove(&self.1));
    }
}

impl Exposure {
    /// Remembers the furthest position that a server's disk has reported.
    pub fn note_position(&self, server: ServerId, reached: SignedPosition) {
        let mut state = self.state.lock();
        let known = state.positions.entry(server).or_insert(reached);
        *known = reached.max(*known);
    }

    /// Call it after the positions of the write's holders have been noted.
    pub fn note_exposed(&self) {
        self.state.lock().exposed += 1;
    }

    pub(crate) fn note_usual_time(&self, usual_time: Duration) {
        self.state.lock().usual_time = usual_time;
    }

    /// The number of the first sync that covers what has returned by now.
    pub(crate) fn next_sync(&self) -> u64 {
        self.state.lock().syncs_begun + 1
    }

    pub(crate) fn has_synced(&self, number: u64) -> bool {
        self.state.lock().last_sync_ended >= number
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_waiters();
    }

    /// Returns whether the condition came true in time.
    async fn wait_until(&self, deadline: Instant, condition: impl Fn(&State) -> bool) -> bool {
        loop {
            let changed = self.changed.notified();
            if condition(&self.state.lock()) {
                return true;
            }
            if timeout_at(deadline, changed).await.is_err() {
                return false;
            }
        }
    }

    fn member_deadline(&self) -> Instant {
        Instant::now() + (self.state.lock().usual_time * SLOW_FACTOR).clamp(MEMBER_WAIT_MIN, MEMBER_WAIT_MAX)
    }

    /// Afterwards, each write that had returned is on enough members, or counts as exposed.
    async fn await_tails(&self) {
        let later = self.state.lock().next_tail;
        let have_ended = |state: &State| state.tails.first().is_none_or(|&oldest| oldest >= later);
        if !self.wait_until(self.member_deadline(), have_ended).await {
            self.note_exposed();
            self.change(|state| state.tails = state.tails.split_off(&later));
        }
    }
}

impl Servers {
    pub(crate) fn open_tail(&self) -> OpenTail {
        let state = &mut *self.exposure().state.lock();
        state.tails.insert(state.next_tail);
        state.next_tail += 1;
        OpenTail(self.clone(), state.next_tail - 1)
    }

    /// Returns once no write that had returned is exposed, or the metadata service is found to be down.
    pub async fn sync(&self) {
        if sabotaged(Sabotage::SyncWithoutEvidence) {
            return;
        }
        let number = {
            let state = &mut *self.exposure().state.lock();
            state.syncs_begun += 1;
            state.syncs_begun
        };
        self.leave_evidence().await;
        let state = &mut *self.exposure().state.lock();
        state.last_sync_ended = state.last_sync_ended.max(number);
    }

    async fn leave_evidence(&self) {
        let exposure = self.exposure();
        exposure.await_tails().await;
        let deadline = exposure.member_deadline();
        join_all(self.peers().into_iter().map(|peer| self.sync_marks(peer, deadline))).await;

        let (exposed, since) = {
            let state = &mut *exposure.state.lock();
            if state.delivered == state.exposed {
                return;
            }
            state.awaited = state.exposed;
            let since = state.delivering_since.get_or_insert_with(|| {
                self.host().detach(self.clone().deliver_positions());
                Instant::now()
            });
            (state.exposed, *since)
        };
        // A request that was under way lacks the latest positions, and the next has its own time.
        let mut since = Some(since);
        while let Some(asked) = since {
            let deadline = asked + self.fit_to_deadline(SERVICE_WAIT);
            if !exposure
                .wait_until(deadline, |state| state.delivering_since != since || state.delivered >= exposed)
                .await
            {
                return tracing::debug!("fsync goes on without the metadata service");
            }
            let state = exposure.state.lock();
            since = state.delivering_since.filter(|_| state.delivered < exposed);
        }
    }

    /// Counts the writes that have been found exposed.
    pub fn exposed_writes(&self) -> u64 {
        self.exposure().state.lock().exposed
    }

    /// For a guest, which cannot call the service: the positions that its mount must deliver at the next `fsync`. There are
    /// none unless [`Self::exposed_writes`] has risen from what it was `before` the guest's call.
    pub async fn exposed_positions(&self, before: u64) -> Vec<(ServerId, SignedPosition)> {
        self.exposure().await_tails().await;
        let state = self.exposure().state.lock();
        if state.exposed > before { Vec::from_iter(state.positions.clone()) } else { Vec::new() }
    }

    async fn sync_marks(&self, peer: Arc<Peer>, deadline: Instant) {
        let Some(owed) = peer.owed_sync() else { return };
        match timeout_at(deadline, peer.sync_marks()).await {
            Ok(Ok(position)) => self.exposure().note_position(peer.server(), position.into()),
            _ => self.exposure().note_exposed(),
        }
        peer.note_synced(owed);
    }

    /// Makes one request at a time, which all who wait share.
    async fn deliver_positions(self) {
        let (exposure, meta) = (self.exposure(), self.directory().map(|it| it.with_deadline(None)));
        let mut has_more = true;
        while has_more {
            let (exposed, positions) = {
                let state = &mut *exposure.state.lock();
                (state.exposed, std::mem::take(&mut state.positions))
            };
            let raises = positions.into_iter().map(|(server, it)| RaiseFloor { server, floor: it.position });
            let request = RaiseFloors(raises.collect());
            tracing::debug!(rare = Cue::PositionsDeliveredForASync.text());
            if let Some(meta) = &meta
                && let Err(error) = meta.call(request).await
            {
                tracing::warn!(%error, "the metadata service has refused the positions of synced writes");
            }
            exposure.change(|state| {
                (state.delivered, has_more) = (exposed, state.awaited > exposed);
                state.delivering_since = has_more.then(Instant::now);
            });
        }
    }
}
