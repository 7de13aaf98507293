//! Callers that are killed in the middle of a change, while their client lives on.
//!
//! The history gives such a call an end, and so the checker orders it before every change that begins later.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use checker::{Call, Outcome, Ticket};
use client::Liveness;
use futures::future::pending;
use simhost::Dice;
use tokio::time::{sleep, timeout};

use super::{Worker, Workload};

/// How the caller of a change dies, unless the change has returned by then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kill {
    /// How far into the call it is reaped.
    pub(crate) after: Duration,
    /// How long the client goes on with the call after that. A mount learns of a death only by asking, and a process
    /// with an asynchronous write is reaped without waiting for the mount.
    pub(crate) unnoticed: Duration,
}

impl Kill {
    fn draw(dice: &Dice) -> Self {
        let after = dice.millis(0..=if dice.chance(0.7) { 20 } else { 2000 });
        Self { after, unnoticed: if dice.chance(0.5) { Duration::ZERO } else { dice.millis(1..=5000) } }
    }
}

/// The process behind one recorded call. If this is dropped before the call has returned, the process was killed.
pub(super) struct Process<'a> {
    workload: &'a Workload,
    ticket: Ticket,
    is_in_call: Arc<AtomicBool>,
}

impl<'a> Process<'a> {
    pub(super) fn new(workload: &'a Workload, ticket: Ticket) -> Self {
        Self { workload, ticket, is_in_call: Arc::new(AtomicBool::new(true)) }
    }

    /// The result of the call, or `None` if the process was killed first.
    pub(super) async fn run<T>(self, kill: Option<Kill>, work: impl Future<Output = T>) -> Option<T> {
        let is_in_call = self.is_in_call.clone();
        let mut work = Box::pin(Liveness::new(move || is_in_call.load(SeqCst)).scope(work));
        let death = async {
            let Some(kill) = kill else { return pending().await };
            sleep(kill.after).await;
            kill.unnoticed
        };
        let unnoticed = tokio::select! {
            biased;
            result = &mut work => {
                self.is_in_call.store(false, SeqCst);
                return Some(result);
            }
            unnoticed = death => unnoticed,
        };
        drop(self);
        if !unnoticed.is_zero() {
            let _nobody_is_told = timeout(unnoticed, work).await;
        }
        None
    }
}

impl Drop for Process<'_> {
    fn drop(&mut self) {
        if self.is_in_call.swap(false, SeqCst) {
            let outcome = Outcome::Failed(crate::excuses::KILLED.into());
            self.workload.0.ledger.lock().history.finish(self.ticket, self.workload.now(), outcome);
        }
    }
}

impl Worker {
    /// What is to happen to the caller of this call.
    pub(super) fn fate_of(&self, call: &Call) -> Option<Kill> {
        let staged = match call {
            Call::Write { .. } | Call::Truncate { .. } | Call::Allocate { .. } => self.kill,
            Call::Rename { .. } | Call::Unlink { .. } => self.kill,
            Call::Create { .. } => None,
            _ => return None,
        };
        let (share, dice) = (self.workload.0.plan.kill_share, &self.workload.0.dice);
        staged.or_else(|| (self.is_mortal && share > 0.0 && dice.chance(share)).then(|| Kill::draw(dice)))
    }
}
