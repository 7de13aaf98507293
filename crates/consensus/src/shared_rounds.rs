//! Lets many callers share a round of messages that proves something about the present.
//!
//! A round counts for a caller only if it began after the caller asked. Rounds normally run one at a time, so a busy leader
//! needs few. But a caller would then wait for two round trips: the one that it just missed, and its own. So when a round is
//! slow and cheap, the next may begin beside it (`journal/slow-confirmations.md`).
//!
//! The callers who arrive between the starts of two rounds form a *cohort*. Only one of them follows the rounds, and the others are
//! woken once, when they have their proof. A busy leader has a thousand such callers, and to wake one costs it several microseconds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::timeout;

/// A round that has run for this long no longer holds up the next. So at most 50 slow rounds begin in a second.
const OVERLAP_AFTER: Duration = Duration::from_millis(20);

/// The rounds of one kind, which are numbered from 1.
pub struct SharedRounds {
    state: Mutex<State>,
    /// Raised when a round has become slow or has ended.
    phase_changed: Notify,
    may_overlap: bool,
}

#[derive(Default)]
struct State {
    begun: u64,
    /// That of round `begun`.
    phase: Phase,
    /// The cohorts that have no proof yet, by the last round that is too early for each.
    cohorts: BTreeMap<u64, Arc<Cohort>>,
}

#[derive(Default)]
struct Cohort {
    /// Set when a late enough round has passed.
    proof: SetOnce<()>,
    /// Held by the caller who runs a round for the others, or waits to do so.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    Young,
    Slow,
    #[default]
    Over,
}

impl State {
    /// Begins a round, if a caller who cannot use round `too_early` or any before it should run one now.
    fn try_begin(&mut self, too_early: u64) -> Option<u64> {
        let is_due = self.phase == Phase::Over || self.phase == Phase::Slow && self.begun == too_early;
        (is_due && self.cohorts.contains_key(&too_early)).then(|| {
            (self.begun, self.phase) = (self.begun + 1, Phase::Young);
            self.begun
        })
    }
}

/// Ends a round, even if its caller is dropped. One of those who waited for it then runs another.
struct Running<'a> {
    rounds: &'a SharedRounds,
    number: u64,
    has_passed: bool,
}

impl Running<'_> {
    fn enter(&self, phase: Phase) {
        let proved = {
            let state = &mut *self.rounds.state.lock();
            if state.begun == self.number {
                state.phase = phase;
            }
            Vec::from_iter(state.cohorts.extract_if(..self.number, |_, _| self.has_passed))
        };
        for (_, cohort) in proved {
            cohort.proof.set(()).expect("a cohort leaves the list once");
        }
        self.rounds.phase_changed.notify_waiters();
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.enter(Phase::Over);
    }
}

impl SharedRounds {
    /// For rounds that cost the other nodes next to nothing.
    pub fn overlapping() -> Self {
        Self { may_overlap: true, ..Self::one_at_a_time() }
    }

    /// For rounds that make the other nodes store something. Those nodes may be what is slow, and more rounds would only queue there.
    pub fn one_at_a_time() -> Self {
        Self { state: Mutex::default(), phase_changed: Notify::new(), may_overlap: false }
    }

    /// Gives `None` once another caller's round has passed. Otherwise it runs `round`, and gives the outcome.
    pub async fn share<T>(
        &self,
        round: impl Future<Output = T>,
        passes: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let (too_early, cohort) = {
            let state = &mut *self.state.lock();
            // Rounds that keep failing would otherwise leave a cohort each.
            state.cohorts.retain(|_, cohort| Arc::strong_count(cohort) > 1);
            (state.begun, state.cohorts.entry(state.begun).or_default().clone())
        };
        let (_turn, number) = tokio::select! {
            biased;
            () = cohort.proof.wait() => return None,
            turn = async { (cohort.turn.lock().await, self.begin(too_early).await) } => turn,
        };
        let mut running = Running { rounds: self, number, has_passed: false };
        let mut round = std::pin::pin!(round);
        let outcome = match timeout(OVERLAP_AFTER, &mut round).await {
            Ok(outcome) => outcome,
            Err(_) => {
                if self.may_overlap {
                    running.enter(Phase::Slow);
                }
                round.await
            }
        };
        running.has_passed = passes(&outcome);
        Some(outcome)
    }

    async fn begin(&self, too_early: u64) -> u64 {
        loop {
            let changed = self.phase_changed.notified();
            if let Some(number) = self.state.lock().try_begin(too_early) {
                return number;
            }
            changed.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures::StreamExt;
    use futures::future::{join, join_all};
    use futures::stream::FuturesUnordered;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Callers arrive at these milliseconds. Gives when rounds began, and when each caller had its proof.
    async fn play(arrivals: &[u64], round_trip: u64) -> (Vec<u128>, Vec<u128>) {
        let (rounds, start, began) = (SharedRounds::overlapping(), Instant::now(), RefCell::new(Vec::new()));
        let call = async |&arrival: &u64| {
            sleep(Duration::from_millis(arrival)).await;
            let round = async {
                began.borrow_mut().push(start.elapsed().as_millis());
                sleep(Duration::from_millis(round_trip)).await;
            };
            rounds.share(round, |()| true).await;
            start.elapsed().as_millis()
        };
        let proved = join_all(arrivals.iter().map(call)).await;
        (began.take(), proved)
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_miss_a_quick_round_share_the_next() {
        assert_eq!(play(&[0, 1, 2, 3], 10).await, (vec![0, 10], vec![10, 20, 20, 20]));
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_miss_a_slow_round_do_not_wait_for_its_end() {
        let expected = (vec![0, 20, 500], vec![1000, 1020, 1020, 1500]);
        assert_eq!(play(&[0, 1, 2, 500], 1000).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_waits_through_slow_rounds_is_woken_once() {
        const CALLERS: u64 = 1000;
        let (rounds, polls) = (SharedRounds::overlapping(), Cell::new(0));
        let call = async |index: u64| {
            sleep(Duration::from_millis(index / 5)).await;
            let mut shared = std::pin::pin!(rounds.share(sleep(Duration::from_millis(70)), |()| true));
            let counted = |context: &mut std::task::Context| {
                polls.set(polls.get() + 1);
                shared.as_mut().poll(context)
            };
            std::future::poll_fn(counted).await
        };
        let calls = FuturesUnordered::from_iter((0..CALLERS).map(call));
        tokio::task::unconstrained(calls.count()).await;
        assert!(polls.get() < CALLERS * 21 / 10, "{}", polls.get());
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_that_fails_or_is_dropped_proves_nothing_for_those_who_waited() {
        let rounds = SharedRounds::overlapping();
        let round = async |passes: bool| {
            sleep(Duration::from_millis(5)).await;
            passes
        };
        let share = |passes| rounds.share(round(passes), |&passes| passes);
        let dropped = async { timeout(Duration::from_millis(7), share(true)).await.is_err() };
        let (first, (is_dropped, rest)) =
            join(share(true), join(dropped, join(share(false), share(false)))).await;
        assert_eq!((first, is_dropped, rest), (Some(true), true, (Some(false), Some(false))));
    }
}
