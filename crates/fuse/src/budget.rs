//! Bounds the memory that requests in flight can hold, however many callers there are.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What even the smallest request costs: its task, its headers and its messages.
const OVERHEAD: usize = 32 << 10;

/// A number of bytes, lent out in order of asking.
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    total: usize,
}

/// Bytes on loan, until it is dropped.
pub(crate) type Loan = OwnedSemaphorePermit;

impl Budget {
    pub(crate) fn new(total: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(total)), total }
    }

    /// Borrows at once, if nobody is waiting and there is room.
    pub(crate) fn try_borrow(&self, bytes: usize) -> Option<Loan> {
        self.free.clone().try_acquire_many_owned(self.cost(bytes)).ok()
    }

    /// Waits for room.
    pub(crate) async fn borrow(&self, bytes: usize) -> Loan {
        self.free.clone().acquire_many_owned(self.cost(bytes)).await.expect("a budget is never closed")
    }

    fn cost(&self, bytes: usize) -> u32 {
        (bytes + OVERHEAD).min(self.total) as u32
    }
}
