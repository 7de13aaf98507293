//! Shares the leader among users.
//!
//! The leader works through requests in the order in which it admits them, so a request waits for all that are in progress. A fixed
//! limit for each user would bound that wait. But a commit takes milliseconds, so a limit that is low enough also leaves the leader
//! idle while a large job waits. The limit therefore depends on who else is asking:
//!
//! | other users who are active | a user may have in progress |
//! |---|---|
//! | none | [`REQUESTS_MAX`] |
//! | some | as many as the least demanding of them has, but at least [`SHARE_MIN`], and at most an equal part of [`REQUESTS_MAX`] |
//!
//! For example, a job has 1,024 creates in progress when another user runs `tar`. The first request of `tar` waits for those. The
//! later ones wait for only 32, until `tar` ends. A user's other requests wait here, in order of arrival. See `journal/fair-queues.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Enough for one request from each of 1,024 mounts. The leader takes about 0.15 s to commit so many.
const REQUESTS_MAX: usize = 1024;
const SHARE_MIN: usize = 32;
/// A user stays active between one request and the next, for this long and this many of others' requests at most.
const ACTIVE_FOR: Duration = Duration::from_secs(1);
const ACTIVE_FOR_REQUESTS: u64 = 2 * REQUESTS_MAX as u64;

#[derive(Default)]
pub(crate) struct FairQueue(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Those who are active.
    users: BTreeMap<u32, User>,
    /// How many requests have been admitted so far.
    admitted: u64,
}

#[derive(Default)]
struct User {
    in_progress: usize,
    waiting: VecDeque<oneshot::Sender<Permit>>,
    /// When the user's last request ended, by the clock and by [`State::admitted`].
    last_ended: Option<(Instant, u64)>,
}

/// A request counts as in progress until this is dropped.
pub(crate) struct Permit {
    state: Arc<Mutex<State>>,
    uid: u32,
}

impl FairQueue {
    /// Waits for the user's turn.
    pub async fn acquire(&self, uid: u32) -> Permit {
        let (sender, permit) = oneshot::channel();
        admit_after(&self.0, uid, |user, _| user.waiting.push_back(sender));
        permit.await.expect("a sender is dropped unused only once its receiver has gone")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        admit_after(&self.state, self.uid, |user, admitted| {
            user.in_progress -= 1;
            user.last_ended = Some((Instant::now(), admitted));
        });
    }
}

/// Changes a user's entry, and admits as many of that user's requests as may now go ahead. Other users' queues need no look, because
/// each user who waits has requests in progress, whose ends will come here too.
fn admit_after(shared: &Arc<Mutex<State>>, uid: u32, change: impl FnOnce(&mut User, u64)) {
    let mut turns = Vec::new();
    {
        let state = &mut *shared.lock();
        let limit = state.limit_for(uid);
        let user = state.users.entry(uid).or_default();
        change(user, state.admitted);
        while user.in_progress < limit
            && let Some(turn) = user.waiting.pop_front()
        {
            if !turn.is_closed() {
                (user.in_progress, state.admitted) = (user.in_progress + 1, state.admitted + 1);
                turns.push(turn);
            }
        }
    }
    // A permit whose caller has just gone is dropped here, which takes the lock.
    turns.into_iter().for_each(|turn| drop(turn.send(Permit { state: shared.clone(), uid })));
}

impl State {
    fn limit_for(&mut self, uid: u32) -> usize {
        let (now, admitted) = (Instant::now(), self.admitted);
        let is_recent = |(time, count)| now < time + ACTIVE_FOR && admitted < count + ACTIVE_FOR_REQUESTS;
        self.users.retain(|_, user| user.demand() > 0 || user.last_ended.is_some_and(is_recent));
        let others = || self.users.iter().filter(|&(&other, _)| other != uid).map(|(_, user)| user.demand());
        others().min().unwrap_or(REQUESTS_MAX).min(REQUESTS_MAX / (others().count() + 1)).max(SHARE_MIN)
    }
}

impl User {
    fn demand(&self) -> usize {
        self.in_progress + self.waiting.len()
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesOrdered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    /// A user who always has more requests to make.
    struct Flood<'a> {
        waiting: FuturesOrdered<futures::future::BoxFuture<'a, Permit>>,
        in_progress: VecDeque<Permit>,
    }

    impl<'a> Flood<'a> {
        fn new(queue: &'a FairQueue, uid: u32) -> Self {
            let waiting = (0..20 * REQUESTS_MAX).map(|_| queue.acquire(uid).boxed()).collect();
            let mut flood = Self { waiting, in_progress: VecDeque::new() };
            flood.finish(0);
            flood
        }

        /// Ends so many requests, one by one. Returns how many are then in progress.
        fn finish(&mut self, count: usize) -> usize {
            for ended in 0..=count {
                drop(self.in_progress.pop_front_if(|_| ended > 0));
                while let Some(Some(permit)) = tokio::task::unconstrained(self.waiting.next()).now_or_never()
                {
                    self.in_progress.push_back(permit);
                }
            }
            self.in_progress.len()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_has_the_whole_leader_until_another_user_asks_and_again_afterwards() {
        let queue = FairQueue::default();
        let mut flood = Flood::new(&queue, 1);
        assert_eq!(flood.finish(10), REQUESTS_MAX);

        let other = queue.acquire(2).now_or_never().expect("it waits for nobody here");
        assert_eq!(flood.finish(4 * REQUESTS_MAX), SHARE_MIN);
        drop(other);
        assert_eq!(flood.finish(REQUESTS_MAX), SHARE_MIN);
        assert_eq!(flood.finish(2 * REQUESTS_MAX), REQUESTS_MAX);

        drop(queue.acquire(2).now_or_never());
        assert_eq!(flood.finish(REQUESTS_MAX), SHARE_MIN);
        tokio::time::advance(ACTIVE_FOR).await;
        assert_eq!(flood.finish(1), REQUESTS_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn two_floods_get_half_each() {
        let queue = FairQueue::default();
        let mut floods = [1, 2].map(|uid| Flood::new(&queue, uid));
        assert_eq!(floods.each_mut().map(|flood| flood.finish(REQUESTS_MAX)), [REQUESTS_MAX / 2; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_were_given_up_hold_nobody_back() {
        let queue = FairQueue::default();
        drop(Flood::new(&queue, 1));
        tokio::time::advance(ACTIVE_FOR).await;
        assert_eq!(Flood::new(&queue, 2).finish(1), REQUESTS_MAX);
    }
}
