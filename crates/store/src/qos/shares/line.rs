//! The requests that have arrived while their user did not have the turn.
//!
//! One task waits for the turn on behalf of them all, and starts as many as the turn allows. If each waited in its own
//! connection's task, they would pass the turn on one wake-up at a time, often to another thread. That is slower than they
//! arrive, and newcomers must not overtake them, so a line that had once formed would never end.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use host::Host;
use tokio::time::{Instant, timeout};

use super::{DISK_COST_MIN, Share, Waiting};

/// A request from a mount that has waited this long for its turn is *late*.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// The bytes of one user's late requests that may go on waiting. Each counts for at least [`DISK_COST_MIN`].
const LATE_BUDGET: usize = 2 << 20;
/// How often the line is searched for requests that are late, or whose connection has gone.
const PRUNE_PERIOD: Duration = Duration::from_millis(100);

/// A request that needs its user's turn.
pub(crate) trait Queued: Send + 'static {
    /// The memory that it holds.
    fn bytes(&self) -> usize;
    /// Whether its connection has gone. It is then never started.
    fn is_abandoned(&self) -> bool;
    /// Takes its first step.
    fn start(self: Box<Self>, share: Arc<Share>);
    /// Tells its mount to send it again, because too much of its user's is late while another user is active.
    fn refuse(self: Box<Self>, share: &Share);
}

/// Oldest first. Each request holds its room at the port, which bounds their number.
#[derive(Default)]
pub(super) struct Line {
    requests: VecDeque<(Instant, Box<dyn Queued>)>,
    has_task: bool,
}

impl Share {
    /// Starts a request once its user has the turn, which is usually at once.
    pub(crate) fn start_in_turn(self: Arc<Self>, host: &Host, request: Box<dyn Queued>) {
        if self.has_turn(0) {
            return self.begin_request(|| request.start(self.clone()));
        }
        let mut line = self.line.lock();
        line.requests.push_back((Instant::now(), request));
        if !std::mem::replace(&mut line.has_task, true) {
            host.detach(self.clone().serve_line(Waiting::begin(&self.account)));
        }
    }

    async fn serve_line(self: Arc<Self>, _waiting: Waiting) {
        let mut pruned = Instant::now();
        loop {
            let mut turn = pin!(self.await_turn());
            loop {
                let has_turn = timeout(PRUNE_PERIOD, &mut turn).await.is_ok();
                if pruned.elapsed() >= PRUNE_PERIOD {
                    pruned = Instant::now();
                    self.prune_line();
                }
                if has_turn {
                    break;
                }
            }
            if !self.use_turn() {
                return;
            }
        }
    }

    /// Starts at least one request. Returns whether any is left, and otherwise leaves the line without a task.
    fn use_turn(self: &Arc<Self>) -> bool {
        loop {
            let next = self.line.lock().requests.pop_front();
            if let Some((_, request)) = next.filter(|(_, request)| !request.is_abandoned()) {
                self.begin_request(|| request.start(self.clone()));
            }
            let mut line = self.line.lock();
            line.has_task = !line.requests.is_empty();
            if !line.has_task || !self.has_turn(1) {
                return line.has_task;
            }
        }
    }

    fn prune_line(&self) {
        // A guest's requests take only its own user's memory.
        let has_limit = self.guest_line.is_none() && self.is_contended();
        let (all, mut kept, mut room) =
            (std::mem::take(&mut self.line.lock().requests), VecDeque::new(), LATE_BUDGET);
        for (since, request) in all.into_iter().filter(|(_, request)| !request.is_abandoned()) {
            let is_late = has_limit && since.elapsed() >= LATE_AFTER;
            let cost = if is_late { request.bytes().clamp(DISK_COST_MIN, LATE_BUDGET) } else { 0 };
            if cost > room {
                request.refuse(self);
            } else {
                room -= cost;
                kept.push_back((since, request));
            }
        }
        self.line.lock().requests = kept;
    }
}
