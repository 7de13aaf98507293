//! Bounds the memory that requests in flight can hold, however many callers there are.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// What even the smallest request costs: its task, its headers and its messages.
const OVERHEAD: usize = 32 << 10;

/// A spent budget that has lent nothing for this long is stuck.
const STUCK: Duration = Duration::from_secs(1);

/// A number of bytes, lent out in order of asking.
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    total: usize,
    last_lent: Mutex<Instant>,
}

/// Bytes on loan, until it is dropped.
pub(crate) type Loan = OwnedSemaphorePermit;

impl Budget {
    pub(crate) fn new(total: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(total)), total, last_lent: Mutex::new(Instant::now()) }
    }

    /// Borrows at once, if nobody is waiting and there is room.
    pub(crate) fn try_borrow(&self, bytes: usize) -> Option<Loan> {
        self.free.clone().try_acquire_many_owned(self.cost(bytes)).ok().map(|loan| self.lend(loan))
    }

    /// Waits for room.
    pub(crate) async fn borrow(&self, bytes: usize) -> Loan {
        let loan = self.free.clone().acquire_many_owned(self.cost(bytes)).await;
        self.lend(loan.expect("a budget is never closed"))
    }

    /// Waits for room, as long as those ahead are getting theirs.
    pub(crate) async fn borrow_unless_stuck(&self, bytes: usize) -> Option<Loan> {
        let mut borrow = pin!(self.borrow(bytes));
        let stuck_at = || *self.last_lent.lock() + STUCK;
        while Instant::now() < stuck_at() {
            if let Ok(loan) = timeout_at(stuck_at(), &mut borrow).await {
                return Some(loan);
            }
        }
        None
    }

    fn lend(&self, loan: Loan) -> Loan {
        *self.last_lent.lock() = Instant::now();
        loan
    }

    fn cost(&self, bytes: usize) -> u32 {
        (bytes + OVERHEAD).min(self.total) as u32
    }
}
