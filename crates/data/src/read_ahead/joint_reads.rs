//! Lets reads of the same bytes that have no usable block share one ordinary read from the servers.
//!
//! A block fails when the network is so slow that its fetch or its timekeeper times out. If each of a node's ranks then fetched
//! the same bytes for itself, the network would be slower still, and the next block would fail too.
//!
//! A joint read needs no lease and no clock, because a read may join only one that started after that read began. For
//! example, A and B wait for a block, which fails, and A starts a joint read. B joins it, since any write that had completed
//! before B began had also completed before the joint read did. C begins later, so it may not join.
//! It queues the next joint read instead, which every read of those bytes joins until it starts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use tokio::time::timeout;

use crate::{File, Result};

/// A joint read waits at most this long for the one before it, which bounds what that adds to a call's deadline.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(2);

type Fetch = BoxFuture<'static, Result<Bytes>>;

/// The latest for each user and range.
#[derive(Default)]
pub(super) struct JointReads(BTreeMap<(u32, u64, u64), JointRead>);

struct JointRead {
    /// The value that the counter took when this was queued.
    queued: u64,
    has_started: Arc<AtomicBool>,
    /// It ends when no read waits for it.
    fetch: WeakShared<Fetch>,
}

impl JointReads {
    /// A read of `range` from the servers, which starts after `counter` had the value `began`.
    pub(super) fn join(
        &mut self,
        file: &File,
        range: Range<u64>,
        began: u64,
        counter: &mut u64,
    ) -> Shared<Fetch> {
        self.0.retain(|_, it| it.fetch.upgrade().is_some());
        let key = (file.user(), range.start, range.end);
        let latest = self.0.get(&key);
        let may_join = latest.is_some_and(|it| it.queued > began || !it.has_started.load(SeqCst));
        let earlier = match latest.and_then(|it| it.fetch.upgrade()) {
            Some(fetch) if may_join => return fetch,
            earlier => earlier,
        };
        let has_started = Arc::<AtomicBool>::default();
        let fetch = fetch(file.without_descriptor(), range, earlier, has_started.clone()).shared();
        *counter += 1;
        self.0
            .extend(fetch.downgrade().map(|fetch| (key, JointRead { queued: *counter, has_started, fetch })));
        fetch
    }
}

/// A file with no descriptor has no read-ahead, so this asks the servers.
fn fetch(
    file: File,
    range: Range<u64>,
    earlier: Option<Shared<Fetch>>,
    has_started: Arc<AtomicBool>,
) -> Fetch {
    Box::pin(async move {
        if let Some(earlier) = earlier {
            // Its outcome is for its own reads.
            drop(timeout(QUEUE_TIME_MAX, earlier).await);
        }
        has_started.store(true, SeqCst);
        file.read(range.start, (range.end - range.start) as usize).await
    })
}
