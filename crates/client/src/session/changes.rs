//! A lock leaves this client only after the changes that were made under it.
//!
//! Locks are advisory, so any lock may protect any byte, and the process that writes need not be the one that
//! locked: think of `flock f dd of=f`. A write, an fallocate or a truncate therefore counts as *under a lock* if this
//! client holds any lock on the file when the call begins. For locks on other files, see [`super::eviction`].
//!
//! A lock that is released while such a change has no outcome stays in the client's claim as a *leaving* lock, so
//! the service grants it to nobody, on this node or another. It leaves once every change that began before the
//! release has one of these outcomes:
//!
//! - It has succeeded, or the service has refused it. That costs no message.
//! - It has failed or was dropped, and has since been made harmless. Its messages may still be in the network, and
//!   a record that is on too few members may yet be filled in. So the service is asked to refuse the truncate if
//!   it comes, or to fence the write's groups and wait until its records are settled.
//!
//! If the lease lapses first, the service does the same for every lock in the claim.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use cue::Cue;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use protocol::namespace::{CloseAndReport, Fence, Hold, HoldId, LeaseId, Refusal};
use protocol::{FileId, GroupId, Sabotage, sabotaged};
use tokio::time::sleep;

use super::handle::Watch;
use super::{Session, State};
use crate::Result;
use crate::session::keepalive::{MAX_HOLDS, PAUSE};
use crate::session::lock_table::Holdings;

/// The changes to one file that were made under a lock, and have no outcome yet.
#[derive(Default)]
pub(super) struct Outstanding {
    /// How many have ever begun. Each is known by its place in that order.
    begun: u64,
    running: BTreeSet<u64>,
    failed: InDoubt,
}

/// What changes have sent, without learning whether it took effect.
#[derive(Default)]
struct InDoubt {
    /// The groups that were sent records.
    groups: BTreeSet<GroupId>,
    /// The holds that were named by requests to the service.
    requests: Vec<HoldId>,
}

impl InDoubt {
    fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.requests.is_empty()
    }
}

impl Outstanding {
    pub fn is_empty(&self) -> bool {
        self.running.is_empty() && self.failed.is_empty()
    }

    pub fn begun(&self) -> u64 {
        self.begun
    }

    /// Whether the first `count` changes have all ended, well or badly.
    fn have_ended(&self, count: u64) -> bool {
        self.running.first().is_none_or(|&oldest| oldest >= count)
    }
}

/// One call that changes a file under a lock. Dropping it without [`Change::conclude`] leaves in doubt whatever
/// it has sent.
pub(crate) struct Change {
    session: Arc<Session>,
    file: FileId,
    /// The lease that the lock is held under.
    lease: LeaseId,
    number: u64,
    sent: Mutex<InDoubt>,
}

impl Change {
    /// A change that no lock waits for, but that must stop when the lease lapses: a buffered write, or one that a lock
    /// on another file may guard.
    pub(super) fn under_lease(session: &Arc<Session>, file: FileId, lease: LeaseId) -> Self {
        Self { session: session.clone(), file, lease, number: u64::MAX, sent: Mutex::default() }
    }

    pub(super) fn is_older_than(&self, other: &Self) -> bool {
        self.number < other.number
    }

    /// The hold that a request to the service must name. Closing it, or the end of its lease, cancels the request.
    pub fn hold(&self) -> Hold {
        let id = HoldId(self.session.state.lock().next());
        self.sent.lock().requests.push(id);
        Hold { lease: self.lease, id }
    }

    pub fn lease(&self) -> LeaseId {
        self.lease
    }

    /// The call has done all that it will ever do.
    pub fn conclude(self) {
        *self.sent.lock() = InDoubt::default();
    }
}

impl data::UnderLease for Change {
    fn lease(&self) -> LeaseId {
        self.lease
    }

    /// An attempt that is allowed chose its epoch before the lease could lapse, and so before the fence that precedes any new grant.
    fn admit(&self, group: GroupId) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if sabotaged(Sabotage::FlushAfterLapse) {
                return Ok(());
            }
            if !self.session.in_time(self.session.lease_stands(self.lease)).await? {
                return Err(Refusal::Lapsed.into());
            }
            self.sent.lock().groups.insert(group);
            Ok(())
        })
    }

    fn conclude(self: Box<Self>) {
        Change::conclude(*self);
    }
}

impl From<Change> for data::Change {
    fn from(change: Change) -> Self {
        Box::new(change)
    }
}

impl Drop for Change {
    fn drop(&mut self) {
        let mut state = self.session.state.lock();
        let Some(holdings) = state.holdings_under(self.lease, self.file) else { return };
        let InDoubt { groups, requests } = mem::take(self.sent.get_mut());
        holdings.changes.running.remove(&self.number);
        holdings.changes.failed.groups.extend(groups);
        holdings.changes.failed.requests.extend(requests);
        if holdings.next_to_leave().is_some() {
            self.session.lease_news.notify_waiters();
        }
    }
}

impl State {
    /// `None` once that lease has lapsed.
    fn holdings_under(&mut self, lease: LeaseId, file: FileId) -> Option<&mut Holdings> {
        let is_current = self.lease == Some(lease);
        self.files.get_mut(&file).filter(|_| is_current).map(|open| &mut open.holdings)
    }
}

impl Session {
    /// Begins a call that changes a file, through a descriptor that some user opened or by name. `None` if it is under no lock. It fails
    /// if the caller may believe in a lock that has been lost.
    pub(super) fn begin_change_through(
        self: &Arc<Self>,
        file: FileId,
        through: Option<&Watch>,
    ) -> Result<Option<Change>> {
        let state = &mut *self.state.lock();
        let guarding = through.map_or(Ok(None), |watch| state.lease_guarding(watch.user, file))?;
        let Some(open) = state.files.get_mut(&file) else { return Ok(None) };
        let is_under_lock = open.holdings.covers_change(through.map(|watch| watch.descriptor))?;
        let Some(lease) = state.lease.filter(|_| is_under_lock) else {
            return Ok(guarding.map(|lease| Change::under_lease(self, file, lease)));
        };
        let changes = &mut open.holdings.changes;
        let number = changes.begun;
        changes.begun += 1;
        changes.running.insert(number);
        Ok(Some(Change { session: self.clone(), file, lease, number, sent: Mutex::default() }))
    }

    /// The same for a call that names no descriptor.
    pub fn begin_change(self: &Arc<Self>, file: FileId) -> Result<Option<Change>> {
        self.begin_change_through(file, None)
    }

    /// Sees to the file's leaving locks in the background. Call it whenever locks have been released.
    pub(super) fn see_off(self: &Arc<Self>, state: &mut State, file: FileId) {
        let Some(lease) = state.lease else { return };
        if state.holdings_under(lease, file).is_some_and(Holdings::start_leaving) {
            self.host.detach(self.clone().let_locks_leave(lease, file));
        }
    }

    /// Returns once the locks that have been released so far have left the claim, or at the deadline. After that
    /// the caller has nothing to gain by waiting: they leave as soon as they can.
    pub(super) async fn await_departures(&self, file: FileId) {
        let newest = |state: &State| state.files.get(&file)?.holdings.last_to_leave();
        let Some(awaited) = newest(&self.state.lock()) else { return };
        let oldest = |state: &State| state.files.get(&file)?.holdings.next_to_leave();
        let gone = self.until(|state| oldest(state).is_none_or(|oldest| oldest > awaited).then_some(()));
        if self.in_time(gone).await.is_err() {
            tracing::warn!(%file, "an unlock takes effect late, because a change under the lock has no outcome yet");
        }
    }

    async fn let_locks_leave(self: Arc<Self>, lease: LeaseId, file: FileId) {
        tracing::debug!(rare = Cue::LockWaitsForItsChanges.text(), %file);
        loop {
            let finished = tokio::select! {
                biased;
                () = self.until(|state| (state.lease != Some(lease)).then_some(())) => None,
                count = self.finish_changes(lease, file) => Some(count),
            };
            let state = &mut *self.state.lock();
            let holdings = state.holdings_under(lease, file);
            let has_more = holdings.zip(finished).is_some_and(|(holdings, count)| holdings.let_leave(count));
            self.declare_later(state, file);
            self.close_if_unused(state, file);
            self.lease_news.notify_waiters();
            if !has_more {
                return;
            }
        }
    }

    /// Gives an outcome to every change that the oldest leaving lock waits for. Returns how many changes that is.
    async fn finish_changes(&self, lease: LeaseId, file: FileId) -> u64 {
        let ended = |state: &mut State| {
            let holdings = state.holdings_under(lease, file)?;
            let count = holdings.next_to_leave().filter(|&count| holdings.changes.have_ended(count))?;
            Some((count, mem::take(&mut holdings.changes.failed)))
        };
        let (count, failed) = self.until(ended).await;
        while let Err(error) = self.make_harmless(lease, file, &failed).await {
            tracing::warn!(%error, %file, "cannot cancel a failed change; its lock stays held until that succeeds");
            sleep(PAUSE).await;
        }
        count
    }

    async fn make_harmless(&self, lease: LeaseId, file: FileId, failed: &InDoubt) -> Result<()> {
        for holds in failed.requests.chunks(MAX_HOLDS).filter(|_| !sabotaged(Sabotage::CancelNoTruncate)) {
            tracing::debug!(rare = Cue::TruncateCancelledForAnUnlock.text(), %file);
            self.patient.call(CloseAndReport::new(lease, holds.iter().map(|&hold| (hold, None)))).await??;
        }
        if !failed.groups.is_empty() {
            tracing::debug!(rare = Cue::WriteFencedForAnUnlock.text(), %file);
            self.patient.call(Fence { file, groups: failed.groups.iter().copied().collect() }).await?;
        }
        Ok(())
    }
}
