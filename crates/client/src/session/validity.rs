//! Whether the lease still stands. Every such test is made here.
//!
//! A reply from the service *vouches* for the lease as of the [`Moment`] at which its request was sent. The client relies
//! on that until either of two things happens.
//!
//! - [`LEASE_TIME`] passes by either of its clocks. One of them stops while the machine is suspended.
//! - It learns a new epoch of some group. The service gives a lapsing client's files new epochs before it lets anyone
//!   else have them. So an epoch that was known before the lease was vouched for is ended by any lapse, and a later one
//!   may be the very fence that is meant to stop this client.
//!
//! The second rule needs no clock. It protects whatever goes to the servers, even from a virtual machine that was frozen
//! with all its clocks stopped. So unless [`crate::Options::trusts_clocks`], every read and size goes to the servers, even
//! if the buffer has the answer. If another node has changed it since a lapse, the servers' reply brings the new epoch.

use std::time::Duration;

use protocol::namespace::{ConfirmLease, LEASE_TIME, LeaseId};
use tokio::time::{Instant, sleep};

use super::{Session, State};
use crate::Servers;
use crate::session::keepalive::PAUSE;

/// What the client knew just before it sent a request.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    monotonic: Instant,
    uptime: Duration,
    epochs_learnt: u64,
}

impl Moment {
    pub fn now(servers: &Servers) -> Self {
        let host = servers.host();
        Self { monotonic: host.monotonic(), uptime: host.uptime(), epochs_learnt: servers.epochs_learnt() }
    }
}

impl Session {
    /// The lease, if by both clocks it cannot have lapsed.
    pub(super) fn unexpired_lease(&self, state: &State) -> Option<LeaseId> {
        self.lease_vouched_within(state, LEASE_TIME)
    }

    /// See [`crate::Client::may_have_missed_moves`].
    pub fn may_have_missed_moves(&self) -> bool {
        let lease = self.unexpired_lease(&self.state.lock());
        !lease.is_some_and(|lease| self.inode_leases.has_followed_moves(lease))
    }

    /// The lease, if by both clocks it stood no longer ago than this.
    pub(super) fn lease_vouched_within(&self, state: &State, age: Duration) -> Option<LeaseId> {
        let Moment { monotonic, uptime, .. } = state.vouched;
        let is_recent = self.host.monotonic() < monotonic + age && self.host.uptime() < uptime + age;
        state.lease.filter(|_| is_recent)
    }

    /// The lease, if it was also vouched for in every epoch that has been learnt.
    pub(super) fn unfenced_lease(&self) -> Option<LeaseId> {
        let state = self.state.lock();
        self.unexpired_lease(&state).filter(|_| state.vouched.epochs_learnt >= self.servers.epochs_learnt())
    }

    /// Waits until `lease` is known to have lapsed, or to stand in every epoch that has been learnt so far. Returns
    /// whether it stands.
    pub(super) async fn lease_stands(&self, lease: LeaseId) -> bool {
        let epochs_learnt = self.servers.epochs_learnt();
        self.until(|state| {
            if state.lease != Some(lease) {
                return Some(false);
            }
            if self.unexpired_lease(state).is_some() && state.vouched.epochs_learnt >= epochs_learnt {
                return Some(true);
            }
            self.confirmation_due.notify_one();
            None
        })
        .await
    }

    /// The service has vouched for `lease`, in reply to a request that was `sent` then.
    pub(super) fn note_vouched(&self, state: &mut State, lease: LeaseId, sent: Moment) {
        self.note_contact(state, lease);
        let order = |moment: Moment| (moment.monotonic, moment.epochs_learnt);
        if state.lease == Some(lease) && order(sent) >= order(state.vouched) {
            state.vouched = sent;
        }
        self.lease_news.notify_waiters();
    }

    /// Serves the calls that wait in [`Self::lease_stands`], for the life of the client. A renewal would take seconds.
    pub(super) async fn send_confirmations(&self) {
        loop {
            self.confirmation_due.notified().await;
            let Some(lease) = self.state.lock().lease else { continue };
            let sent = Moment::now(&self.servers);
            match self.patient.call(ConfirmLease(lease)).await {
                Ok(Some(position)) => {
                    let state = &mut *self.state.lock();
                    self.note_stood(state, lease, position);
                    self.note_vouched(state, lease, sent);
                }
                Ok(None) => self.note_lapse(lease),
                Err(error) => {
                    tracing::warn!(%error, "cannot confirm the lease");
                    sleep(PAUSE).await;
                    self.lease_news.notify_waiters();
                }
            }
        }
    }
}
