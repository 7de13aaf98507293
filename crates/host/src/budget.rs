//! Bounds on the memory that callers can make a daemon hold.
//!
//! A user's budget is a share of a larger one, so that one user's backlog waits in a queue of its own. Budgets are
//! first come, first served, and a charge is taken whole before any of its memory is: whoever holds one
//! needs no more from that budget to finish, so they cannot deadlock.

use std::sync::Arc;

use futures::future::OptionFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes, or connections, that are shared out in order of asking.
#[derive(Clone)]
pub struct Budget {
    free: Arc<Semaphore>,
    total: usize,
    /// The budget that this one is a share of, which is charged too.
    parent: Option<Arc<Semaphore>>,
}

/// Part of a budget, given back when it is dropped.
pub struct Charge {
    _own: OwnedSemaphorePermit,
    _of_parent: Option<OwnedSemaphorePermit>,
}

impl Budget {
    /// One that is no share of another.
    pub fn new(total: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(total)), total, parent: None }
    }

    /// A budget that can take at most `total` of this one.
    pub fn share(&self, total: usize) -> Self {
        assert!(self.parent.is_none() && total <= self.total, "a share fits in a budget that is no share");
        Self { parent: Some(self.free.clone()), ..Self::new(total) }
    }

    /// Something larger than the whole budget waits until it has the budget to itself.
    pub async fn charge(self, bytes: usize) -> Charge {
        let amount = bytes.min(self.total) as u32;
        let acquire = async |free: Arc<Semaphore>| {
            free.acquire_many_owned(amount).await.expect("budgets are never closed")
        };
        Charge {
            _own: acquire(self.free).await,
            _of_parent: OptionFuture::from(self.parent.map(acquire)).await,
        }
    }

    /// `None` if there is no room, or others are waiting.
    pub fn try_charge(&self, bytes: usize) -> Option<Charge> {
        let acquire =
            |free: &Arc<Semaphore>| free.clone().try_acquire_many_owned(bytes.min(self.total) as u32);
        Some(Charge {
            _own: acquire(&self.free).ok()?,
            _of_parent: self.parent.as_ref().map(acquire).transpose().ok()?,
        })
    }

    /// How much is charged, or has been set aside for the first in line.
    pub fn used(&self) -> usize {
        self.total - self.free.available_permits()
    }

    /// Whether it has any charge, waiter, share or other handle.
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.free) > 1
    }

    /// True while anyone waits, because the first in line takes whatever is free.
    pub fn is_spent(&self) -> bool {
        self.parent.iter().chain([&self.free]).any(|free| free.available_permits() == 0)
    }
}
