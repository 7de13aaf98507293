//! Lets callers who want different things share one request, while the metadata service is slow.
//!
//! For example, a node's 16 ranks each open a file of their own. The first sends its own lookup. The others find that one under way,
//! and add their names to a batch. Batches go one at a time, so the second rank's goes at once and the other 14 share the next.
//!
//! A batch only prepares for its callers, as by filling a cache. A caller whom it has not helped sends its own request after all.
//! So batches cost up to two round trips, and are not used while the service answers quickly. See `journal/a-jobs-opens.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::shared_calls::SharedCalls;

pub(crate) struct Batches<Item> {
    /// An item is here until a batch takes it, or its caller has gone.
    waiting: Mutex<VecDeque<Weak<Item>>>,
    calls: SharedCalls<(), ()>,
    /// Each caller that sends its own request holds a clone.
    lone_requests: Arc<()>,
}

impl<Item> Default for Batches<Item> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), calls: SharedCalls::default(), lone_requests: Arc::default() }
    }
}

impl<Item: Clone> Batches<Item> {
    /// Whether a caller's own request is under way.
    pub fn has_company(&self) -> bool {
        Arc::strong_count(&self.lone_requests) > 1
    }

    /// Runs a caller's own request.
    pub async fn alone<T>(&self, request: impl Future<Output = T>) -> T {
        let _under_way = self.lone_requests.clone();
        request.await
    }

    /// Returns once a batch that began after this call has been sent and answered. It has usually had this item among its `most`.
    pub async fn join<E, F>(
        &self,
        item: Item,
        most: usize,
        send: impl FnOnce(Vec<Item>) -> F,
    ) -> Result<(), E>
    where
        F: Future<Output = Result<(), E>>,
    {
        let item = Arc::new(item);
        self.waiting.lock().push_back(Arc::downgrade(&item));
        let take = || {
            let mut waiting = self.waiting.lock();
            let live = std::iter::from_fn(|| waiting.pop_front()).filter_map(|it| it.upgrade());
            Vec::from_iter(live.take(most).map(Arc::unwrap_or_clone))
        };
        self.calls.share((), async { send(take()).await }).await
    }
}
