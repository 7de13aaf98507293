//! Has live writers renew their leases early, which shows that they live and takes them past a new token. [`super::fencing`] says when.
//!
//! When 1,024 nodes open one file, each of them may wait for all the others. So a wait for many clients takes the lock a few times in
//! all, and has one timer and one waker. With one of each for every client, those opens cost the leader seconds.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use protocol::namespace::LeaseId;
use protocol::{FencingToken, FileId};
use tokio::sync::{Notify, OnceCell};

use crate::NotLeader;

#[derive(Default)]
pub struct Announcements {
    /// A client is here while a renewal of its own or an [`Awaited`] needs it.
    listeners: Mutex<BTreeMap<LeaseId, Listener>>,
    /// All the ranks that wait for one token share its announcement.
    tokens: Mutex<BTreeMap<(FileId, FencingToken), Weak<Announcement>>>,
}

/// It is set once every live writer has heard.
type Announcement = OnceCell<()>;

#[derive(Default)]
struct Listener {
    users: usize,
    /// The highest token that the client should hear of.
    wanted: FencingToken,
    /// The highest position that it has said it knows.
    stood_at: FencingToken,
    /// How many of its renewals have arrived.
    renewals: u64,
    /// Whether a roll call waits for the next.
    is_called: bool,
    /// Raised when any of those changes.
    changed: Arc<Notify>,
}

/// What a [`Listener`] is waited for.
#[derive(Clone, Copy)]
enum Goal {
    RenewalAfter(u64),
    Knows(FencingToken),
    /// That the renewal which told of this position should be answered early.
    HasNews(FencingToken),
}

/// The clients that a caller still waits for.
pub struct Awaited<'a> {
    announcements: &'a Announcements,
    goals: Vec<(LeaseId, Goal)>,
}

impl Announcements {
    /// Takes note of a renewal. The future is ready once that should be answered early.
    pub fn listen(&self, lease: LeaseId, stood_at: FencingToken) -> impl Future<Output = ()> {
        let mut renewal = self.expect([lease], |it| {
            (it.stood_at, it.renewals, it.is_called) = (it.stood_at.max(stood_at), it.renewals + 1, false);
            it.changed.notify_waiters();
            Goal::HasNews(stood_at)
        });
        async move { renewal.all_heard().await }
    }

    /// Begins to wait for each client's next renewal.
    pub fn await_renewals(&self, leases: impl IntoIterator<Item = LeaseId>) -> Awaited<'_> {
        self.expect(leases, |it| Goal::RenewalAfter(it.renewals))
    }

    /// Tells each client of a token, and begins to wait until it has heard.
    pub fn tell(&self, leases: impl IntoIterator<Item = LeaseId>, token: FencingToken) -> Awaited<'_> {
        self.expect(leases, |it| {
            it.wanted = it.wanted.max(token);
            it.changed.notify_waiters();
            Goal::Knows(token)
        })
    }

    /// Runs `announce`, unless another caller's announcement of this token succeeds meanwhile.
    pub async fn once(
        &self,
        file: FileId,
        token: FencingToken,
        announce: impl Future<Output = Result<(), NotLeader>>,
    ) -> Result<(), NotLeader> {
        let once = {
            let mut tokens = self.tokens.lock();
            tokens.retain(|_, once| once.strong_count() > 0);
            let once: Arc<Announcement> =
                tokens.get(&(file, token)).and_then(Weak::upgrade).unwrap_or_default();
            tokens.insert((file, token), Arc::downgrade(&once));
            once
        };
        once.get_or_try_init(|| announce).await.copied()
    }

    fn expect(
        &self,
        leases: impl IntoIterator<Item = LeaseId>,
        goal: impl Fn(&mut Listener) -> Goal,
    ) -> Awaited<'_> {
        let mut listeners = self.listeners.lock();
        let goals = leases.into_iter().map(|lease| {
            let listener = listeners.entry(lease).or_default();
            listener.users += 1;
            (lease, goal(listener))
        });
        Awaited { announcements: self, goals: goals.collect() }
    }
}

impl Listener {
    fn has_met(&self, goal: Goal) -> bool {
        match goal {
            Goal::RenewalAfter(before) => self.renewals > before,
            Goal::Knows(token) => self.stood_at >= token,
            Goal::HasNews(stood_at) => self.wanted > stood_at || self.is_called,
        }
    }
}

impl Awaited<'_> {
    pub fn len(&self) -> usize {
        self.goals.len()
    }

    /// Asks those that have not been heard yet for a renewal.
    pub fn call(&mut self) {
        self.retain(|listener, goal| {
            let is_silent = !listener.has_met(goal);
            if is_silent && !std::mem::replace(&mut listener.is_called, true) {
                listener.changed.notify_waiters();
            }
            is_silent
        });
    }

    /// The last client that has not been heard. Clients are called in order, so the others have mostly answered before it does.
    pub fn next_silent(&mut self) -> Option<LeaseId> {
        self.skip_heard(&mut self.announcements.listeners.lock())
    }

    /// Stops waiting for the client that [`Self::next_silent`] gave.
    pub fn excuse_next(&mut self) {
        self.goals.pop().inspect(|&(lease, _)| release(&mut self.announcements.listeners.lock(), lease));
    }

    pub async fn all_heard(&mut self) {
        loop {
            let changed = {
                let listeners = &mut *self.announcements.listeners.lock();
                let Some(lease) = self.skip_heard(listeners) else { return };
                listeners[&lease].changed.clone().notified_owned()
            };
            changed.await;
        }
    }

    fn skip_heard(&mut self, listeners: &mut BTreeMap<LeaseId, Listener>) -> Option<LeaseId> {
        while let Some((lease, _)) = self.goals.pop_if(|(lease, goal)| listeners[lease].has_met(*goal)) {
            release(listeners, lease);
        }
        self.goals.last().map(|&(lease, _)| lease)
    }

    fn retain(&mut self, keep: impl Fn(&mut Listener, Goal) -> bool) {
        let listeners = &mut *self.announcements.listeners.lock();
        self.goals.retain(|&(lease, goal)| {
            let is_kept = keep(listeners.get_mut(&lease).expect("it has a user"), goal);
            if !is_kept {
                release(listeners, lease);
            }
            is_kept
        });
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        if !self.goals.is_empty() {
            self.retain(|_, _| false);
        }
    }
}

fn release(listeners: &mut BTreeMap<LeaseId, Listener>, lease: LeaseId) {
    let listener = listeners.get_mut(&lease).expect("it has a user");
    listener.users -= 1;
    if listener.users == 0 {
        listeners.remove(&lease);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const START: FencingToken = FencingToken(5);

    #[test]
    fn a_roll_call_counts_only_later_renewals_and_calls_only_the_silent() {
        let (announcements, leases) = (Announcements::default(), [1, 2, 3].map(LeaseId));
        let earlier = leases.map(|lease| announcements.listen(lease, START));
        let mut roll = announcements.await_renewals(leases);
        let later = announcements.listen(leases[0], START);
        roll.call();
        assert_eq!(roll.len(), 2);
        assert_eq!(earlier.map(|renewal| renewal.now_or_never().is_some()), [false, true, true]);
        assert!(later.now_or_never().is_none());

        drop(announcements.listen(leases[2], START));
        assert!(roll.all_heard().now_or_never().is_none());
        assert_eq!(roll.next_silent(), Some(leases[1]));
        roll.excuse_next();
        assert!(roll.all_heard().now_or_never().is_some());
        assert!(announcements.listeners.lock().is_empty());
    }

    #[test]
    fn a_token_is_heard_only_with_a_renewal_that_knows_it() {
        let (announcements, lease, token) = (Announcements::default(), LeaseId(1), FencingToken(9));
        let mut told = announcements.tell([lease], token);
        assert!(announcements.listen(lease, START).now_or_never().is_some());
        assert!(told.all_heard().now_or_never().is_none());
        assert!(announcements.listen(lease, token).now_or_never().is_none());
        assert!(told.all_heard().now_or_never().is_some());
    }
}
