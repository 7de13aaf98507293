//! Lets many callers share a round of messages that proves something about the present.
//!
//! A round counts for a caller only if it began after the caller asked. Rounds normally run one at a time, so a busy leader
//! needs few. But a caller would then wait for two round trips: the one that it just missed, and its own. So when a round is
//! slow and cheap, the next may begin beside it (`journal/slow-confirmations.md`).

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// A round that has run for this long no longer holds up the next. So at most 50 slow rounds begin in a second.
const OVERLAP_AFTER: Duration = Duration::from_millis(20);

/// The rounds of one kind, which are numbered from 1.
pub struct SharedRounds {
    state: watch::Sender<State>,
    may_overlap: bool,
}

#[derive(Default)]
struct State {
    begun: u64,
    /// The highest number of a round that has passed.
    passed: u64,
    /// That of round `begun`.
    phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    Young,
    Slow,
    #[default]
    Over,
}

impl State {
    /// Whether a caller who cannot use round `too_early`, or any before it, should run one now.
    fn wants_round(&self, too_early: u64) -> bool {
        self.passed <= too_early
            && (self.phase == Phase::Over || self.phase == Phase::Slow && self.begun == too_early)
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
        self.rounds.state.send_modify(|state| {
            if self.has_passed {
                state.passed = state.passed.max(self.number);
            }
            if state.begun == self.number {
                state.phase = phase;
            }
        });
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
        Self { state: Default::default(), may_overlap: true }
    }

    /// For rounds that make the other nodes store something. Those nodes may be what is slow, and more rounds would only queue there.
    pub fn one_at_a_time() -> Self {
        Self { state: Default::default(), may_overlap: false }
    }

    /// Gives `None` once another caller's round has passed. Otherwise it runs `round`, and gives the outcome.
    pub async fn share<T>(
        &self,
        round: impl Future<Output = T>,
        passes: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let mut running = self.take_turn().await?;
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

    async fn take_turn(&self) -> Option<Running<'_>> {
        let mut changes = self.state.subscribe();
        let too_early = changes.borrow_and_update().begun;
        loop {
            let (mut has_passed, mut number) = (false, None);
            // The start of a round frees no other caller, so it wakes none.
            self.state.send_if_modified(|state| {
                has_passed = state.passed > too_early;
                if state.wants_round(too_early) {
                    (state.begun, state.phase) = (state.begun + 1, Phase::Young);
                    number = Some(state.begun);
                }
                false
            });
            if has_passed || number.is_some() {
                return number.map(|number| Running { rounds: self, number, has_passed: false });
            }
            changes.changed().await.expect("the sender is borrowed");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::future::{join, join_all};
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
