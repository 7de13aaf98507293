//! Bounds what requests in flight can hold, by user and in all, however many callers there are.
//!
//! A request borrows from its user's share first, and only then from the whole. So one user's backlog waits in that
//! user's own queue, and requests that never finish hold no more than one share.
//!
//! All users' requests share the mount's connections, in order. Whatever one user has in flight is therefore a queue in
//! front of the others, so shares shrink while users compete. The whole shrinks with them, so that many users together
//! hold about as much memory as one may alone.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, PerUser};
use futures::FutureExt;
use host::Charge;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::failure::Result;
use crate::limits::recent_users::RecentUsers;

/// Users compete while two of them have loans, and for this long after two of them have borrowed.
const COMPETING_FOR: Duration = Duration::from_secs(2);
/// Meanwhile, each request counts this many times against its user's share and against the whole.
const COMPETING_COST_FACTOR: usize = 4;

/// What even the smallest request costs: its task, its headers and its messages.
const OVERHEAD: usize = 32 << 10;

/// A spent share that has lent nothing for this long is stuck.
const STUCK: Duration = Duration::from_secs(1);

/// A number of bytes, lent out in order of asking.
pub(crate) struct Budget {
    whole: host::Budget,
    shares: PerUser<Arc<Queue>>,
    /// `None` if shares never shrink.
    borrowers: Option<RecentUsers>,
}

/// One user's requests.
struct Queue {
    /// Waiters line up here, so that each one's cost is decided when its turn comes.
    turn: tokio::sync::Mutex<()>,
    last_lent: Mutex<Instant>,
}

impl Default for Queue {
    fn default() -> Self {
        Self { turn: Default::default(), last_lent: Mutex::new(Instant::now()) }
    }
}

impl Budget {
    /// Lends `per_user` bytes to each user, and `shares` times as much in all.
    pub(crate) fn new(per_user: usize, shares: usize) -> Self {
        let whole = host::Budget::new(per_user * shares);
        Self { shares: PerUser::sharing(whole.clone(), per_user), whole, borrowers: None }
    }

    /// The same, for requests that go to the servers.
    pub(crate) fn shrinking(per_user: usize, shares: usize) -> Self {
        Self { borrowers: Some(RecentUsers::default()), ..Self::new(per_user, shares) }
    }

    /// Borrows at once, if nobody is waiting and there is room.
    pub(crate) fn try_borrow(&self, user: u32, bytes: usize) -> Option<Charge> {
        let (share, queue) = self.share(user);
        share.try_charge(self.cost(&share, bytes)).inspect(|_| *queue.last_lent.lock() = Instant::now())
    }

    /// Waits for room.
    pub(crate) async fn borrow(&self, user: u32, bytes: usize) -> Charge {
        let (share, queue) = self.share(user);
        let _first_in_queue = queue.turn.lock().await;
        let charge = share.clone().charge(self.cost(&share, bytes)).await;
        *queue.last_lent.lock() = Instant::now();
        charge
    }

    /// Waits for room, until the client's deadline.
    pub(crate) async fn borrow_in_time(&self, client: &Client, user: u32, bytes: usize) -> Result<Charge> {
        Ok(client.servers().in_time(self.borrow(user, bytes).map(Ok)).await?)
    }

    /// Waits for room, as long as the user's requests that are ahead are getting theirs.
    pub(crate) async fn borrow_unless_stuck(&self, user: u32, bytes: usize) -> Option<Charge> {
        let (_kept_in_use, queue) = self.share(user);
        let mut borrow = pin!(self.borrow(user, bytes));
        let stuck_at = || *queue.last_lent.lock() + STUCK;
        while Instant::now() < stuck_at() {
            if let Ok(loan) = timeout_at(stuck_at(), &mut borrow).await {
                return Some(loan);
            }
        }
        None
    }

    fn share(&self, user: u32) -> (host::Budget, Arc<Queue>) {
        self.borrowers.iter().for_each(|borrowers| borrowers.note(user));
        self.shares.of(user)
    }

    fn cost(&self, share: &host::Budget, bytes: usize) -> usize {
        let others_have_loans = self.whole.used() > share.used();
        let is_competing = self
            .borrowers
            .as_ref()
            .is_some_and(|users| others_have_loans || users.are_several(COMPETING_FOR));
        OVERHEAD + if is_competing { bytes * COMPETING_COST_FACTOR } else { bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_users_backlog_delays_no_other_user_until_every_share_is_spent() {
        let budget = Budget::new(1 << 20, 2);
        let first = budget.borrow(1, 1 << 20).await;
        let mut backlog = pin!(budget.borrow(1, 0));
        assert!(backlog.as_mut().now_or_never().is_none());

        let _second = budget.try_borrow(2, 1 << 20).expect("another user has a share");
        assert!(budget.try_borrow(3, 0).is_none(), "the whole is bounded too");
        drop(first);
        assert!(backlog.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_user_gets_less_in_flight_once_another_competes() {
        let budget = Budget::shrinking(72 << 20, 3);
        let count_loans = || Vec::from_iter(std::iter::from_fn(|| budget.try_borrow(1, 1 << 20))).len();
        let alone = count_loans();
        let _competitor = budget.borrow(2, 0).await;
        assert_eq!((alone, count_loans()), (69, 17));
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_users_hold_at_most_half_as_much_again_as_one_however_far_apart_they_come() {
        let (budget, mut loans) = (Budget::shrinking(72 << 20, 3), Vec::new());
        for user in 0..20 {
            loans.extend(std::iter::from_fn(|| budget.try_borrow(user, 1 << 20)));
            tokio::time::sleep(COMPETING_FOR * 2).await;
        }
        assert!((100..=108).contains(&loans.len()), "{} MiB", loans.len());
    }
}
