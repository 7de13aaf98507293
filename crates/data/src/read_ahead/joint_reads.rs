//! Lets the reads that a block has failed share one ordinary read from the servers.
//!
//! A block fails when the network is so slow that its fetch or its timekeeper times out. If each of a node's ranks then fetched
//! the same bytes for itself, the network would be slower still, and the next block would fail too.
//!
//! A joint read needs no lease and no clock, because a read may join only one that started after that read began. For
//! example, A and B wait for a block, which fails, and A starts a joint read. B joins it, since any write that had completed
//! before B began had also completed before the joint read did. C begins later, so it may not join.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};

use crate::{File, Result};

type Fetch = BoxFuture<'static, Result<Bytes>>;

/// By user and range. Each has the value that the counter took when it started. It ends when no read waits for it.
#[derive(Default)]
pub(super) struct JointReads(BTreeMap<(u32, u64, u64), (u64, WeakShared<Fetch>)>);

impl JointReads {
    /// A read of `range` from the servers, which started after `counter` had the value `began`.
    pub(super) fn join(
        &mut self,
        file: &File,
        range: Range<u64>,
        began: u64,
        counter: &mut u64,
    ) -> Shared<Fetch> {
        self.0.retain(|_, (_, fetch)| fetch.upgrade().is_some());
        let key = (file.user(), range.start, range.end);
        if let Some(fetch) =
            self.0.get(&key).filter(|(started, _)| *started > began).and_then(|it| it.1.upgrade())
        {
            return fetch;
        }
        let fetch = fetch(file.without_descriptor(), range).shared();
        *counter += 1;
        self.0.extend(fetch.downgrade().map(|weak| (key, (*counter, weak))));
        fetch
    }
}

/// A file with no descriptor has no read-ahead, so this asks the servers.
fn fetch(file: File, range: Range<u64>) -> Fetch {
    Box::pin(async move { file.read(range.start, (range.end - range.start) as usize).await })
}
