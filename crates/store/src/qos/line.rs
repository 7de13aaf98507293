//! The requests that have arrived while their user did not have the turn.
//!
//! One task waits for the turn on behalf of them all, and starts as many as the turn allows. If each waited in its own
//! connection's task, they would pass the turn on one wake-up at a time, often to another thread. That is slower than they
//! arrive, and newcomers must not overtake them, so a line that had once formed would never end.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

/// A request from a mount that has waited this long for its turn is *late*.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// The bytes of one user's late requests that may go on waiting, and the least that each counts for.
const LATE_BUDGET: usize = 2 << 20;
const LATE_COST_MIN: usize = 4 << 10;
/// How often the line is searched for requests that are late, or whose connection has gone.
pub(super) const PRUNE_PERIOD: Duration = Duration::from_millis(100);

/// A request that needs the turn of a user, whose share of the server is an `S`.
pub(crate) trait Queued<S>: Send + 'static {
    /// The memory that it holds.
    fn bytes(&self) -> usize;
    /// Whether its connection has gone. It then leaves the line without being started.
    fn is_abandoned(&self) -> bool;
    /// Takes its first step.
    fn start(self: Box<Self>, share: Arc<S>);
    /// Tells its mount to send it again, because too much of its user's is late while another user is active.
    fn refuse(self: Box<Self>, share: &S);
}

/// Oldest first. Each request holds its room at the port, which bounds their number.
pub(super) struct Line<S> {
    requests: VecDeque<(Instant, Box<dyn Queued<S>>)>,
    has_task: bool,
}

impl<S: 'static> Line<S> {
    pub(super) fn new() -> Self {
        Self { requests: VecDeque::new(), has_task: false }
    }

    /// Returns whether the caller must start the task that serves the line.
    pub(super) fn join(&mut self, request: Box<dyn Queued<S>>) -> bool {
        self.requests.push_back((Instant::now(), request));
        !std::mem::replace(&mut self.has_task, true)
    }

    pub(super) fn take_first(&mut self) -> Option<Box<dyn Queued<S>>> {
        std::iter::from_fn(|| self.requests.pop_front()).map(|(_, it)| it).find(|it| !it.is_abandoned())
    }

    /// Returns whether the line is empty. If so, its task must end.
    pub(super) fn end_if_empty(&mut self) -> bool {
        self.has_task = !self.requests.is_empty();
        !self.has_task
    }

    /// Drops the abandoned requests. If the line `has_limit`, it also returns the late ones that are over their budget.
    pub(super) fn prune(&mut self, has_limit: bool) -> Vec<Box<dyn Queued<S>>> {
        let (mut refused, mut room) = (Vec::new(), LATE_BUDGET);
        for (since, request) in
            std::mem::take(&mut self.requests).into_iter().filter(|(_, it)| !it.is_abandoned())
        {
            let is_late = has_limit && since.elapsed() >= LATE_AFTER;
            let cost = if is_late { request.bytes().clamp(LATE_COST_MIN, LATE_BUDGET) } else { 0 };
            if cost > room {
                refused.push(request);
            } else {
                room -= cost;
                self.requests.push_back((since, request));
            }
        }
        refused
    }
}
