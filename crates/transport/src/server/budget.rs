//! Bounds on the memory that callers can make a daemon hold.
//!
//! Each account has one budget for requests and one for replies, so none waits for another. Budgets are
//! first come, first served, and a charge is taken whole before any of its memory is: whoever holds one
//! needs no more from that budget to finish, so they cannot deadlock.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes, or connections, that are shared out in order of asking.
#[derive(Clone)]
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    total: usize,
    /// The budget that this one is a share of, which is charged too.
    parent: Option<Arc<Semaphore>>,
}

/// Part of a budget, given back when it is dropped.
pub(crate) struct Charge {
    _own: OwnedSemaphorePermit,
    _of_parent: Option<OwnedSemaphorePermit>,
}

impl Budget {
    pub(crate) fn new(total: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(total)), total, parent: None }
    }

    /// A budget that can take at most `total` of this one.
    pub(crate) fn share(&self, total: usize) -> Self {
        assert!(self.parent.is_none() && total <= self.total, "a share fits in a budget that is no share");
        Self { parent: Some(self.free.clone()), ..Self::new(total) }
    }

    /// Something larger than the whole budget waits until it has the budget to itself.
    pub(crate) async fn charge(self, bytes: usize) -> Charge {
        let amount = bytes.min(self.total) as u32;
        let acquire = async |free: Arc<Semaphore>| {
            free.acquire_many_owned(amount).await.expect("budgets are never closed")
        };
        Charge {
            _own: acquire(self.free).await,
            _of_parent: OptionFuture::from(self.parent.map(acquire)).await,
        }
    }

    pub(crate) fn try_charge(&self, bytes: usize) -> Option<Charge> {
        let acquire =
            |free: &Arc<Semaphore>| free.clone().try_acquire_many_owned(bytes.min(self.total) as u32);
        Some(Charge {
            _own: acquire(&self.free).ok()?,
            _of_parent: self.parent.as_ref().map(acquire).transpose().ok()?,
        })
    }

    /// True while anyone waits, because the first in line takes whatever is free.
    pub(crate) fn is_spent(&self) -> bool {
        self.parent.iter().chain([&self.free]).any(|free| free.available_permits() == 0)
    }
}

/// Room for a large reply: see [`crate::Caller::reserve`].
pub struct Reservation {
    pub(crate) _of_connection: Charge,
    pub(crate) _of_account: Charge,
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
