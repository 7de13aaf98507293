//! A limit that each user has to itself, so that one who reaches it delays nobody else.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A semaphore for each uid. Each user's callers are served in order of arrival.
pub struct PerUser {
    permits: usize,
    users: Mutex<BTreeMap<u32, Arc<Semaphore>>>,
}

impl PerUser {
    /// Gives each user this many permits.
    pub const fn new(permits: usize) -> Self {
        Self { permits, users: Mutex::new(BTreeMap::new()) }
    }

    /// Waits for one of the user's permits.
    pub async fn acquire(&self, uid: u32) -> OwnedSemaphorePermit {
        self.semaphore(uid).acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Waits for several of the user's permits at once.
    pub async fn acquire_many(&self, uid: u32, count: u32) -> OwnedSemaphorePermit {
        self.semaphore(uid).acquire_many_owned(count).await.expect("the semaphore is never closed")
    }

    /// None if the user has no permit left.
    pub fn try_acquire(&self, uid: u32) -> Option<OwnedSemaphorePermit> {
        self.semaphore(uid).try_acquire_owned().ok()
    }

    fn semaphore(&self, uid: u32) -> Arc<Semaphore> {
        let mut users = self.users.lock();
        if !users.contains_key(&uid) {
            // Every permit and every waiter holds a reference, so this forgets only idle users.
            users.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        }
        users.entry(uid).or_insert_with(|| Arc::new(Semaphore::new(self.permits))).clone()
    }
}
