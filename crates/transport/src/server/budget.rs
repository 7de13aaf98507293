//! Bounds on the memory that callers can make a daemon hold.
//!
//! Each service has one budget for requests and one for replies, so none waits for another. Budgets are
//! first come, first served, and a charge is taken whole before any of its memory is: whoever holds one
//! needs no more from that budget to finish, so they cannot deadlock.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes that are shared out, in order of asking.
#[derive(Clone)]
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    total: usize,
}

/// Part of a budget, given back when it is dropped.
pub(crate) type Charge = OwnedSemaphorePermit;

impl Budget {
    pub(crate) fn new(total: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(total)), total }
    }

    /// Something larger than the whole budget waits until it has the budget to itself.
    pub(crate) async fn charge(self, bytes: usize) -> Charge {
        self.free.acquire_many_owned(bytes.min(self.total) as u32).await.expect("budgets are never closed")
    }

    pub(crate) fn try_charge(&self, bytes: usize) -> Option<Charge> {
        self.free.clone().try_acquire_many_owned(bytes.min(self.total) as u32).ok()
    }

    /// True while anyone waits, for the first in line takes whatever is free.
    pub(crate) fn is_spent(&self) -> bool {
        self.free.available_permits() == 0
    }
}

/// Room for a large reply: see [`crate::Caller::reserve`].
pub struct Reservation {
    pub(crate) _of_connection: Charge,
    pub(crate) _of_service: Charge,
}

impl Reservation {
    /// Keeps the room until `part` has been sent. Give it the last part of the reply's bulk.
    pub fn attach(self, part: Bytes) -> Bytes {
        Bytes::from_owner(Reserved { part, _room: self })
    }
}

struct Reserved {
    part: Bytes,
    _room: Reservation,
}

impl AsRef<[u8]> for Reserved {
    fn as_ref(&self) -> &[u8] {
        &self.part
    }
}
