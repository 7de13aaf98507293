//! What a descriptor remembers between its [page faults](super::mapped).

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use data::Watch;
use protocol::{Sabotage, sabotaged};

use super::store::CachedFile;

/// The chunks that one descriptor's faults have put under a watch.
#[derive(Default)]
pub(in crate::session) struct WatchedChunks {
    watch: Weak<Watch>,
    cached: Weak<CachedFile>,
    /// [`Watch::evictions`] before the first lookup.
    evictions: u64,
    /// By where they start: whether all their bytes are final, so that the cache may give them.
    chunks: BTreeMap<u64, bool>,
}

impl WatchedChunks {
    /// Forgets them all, unless they rest on this watch, at this count of its evictions, and on this place in the cache.
    pub(super) fn resting_on(
        &mut self,
        watch: &Arc<Watch>,
        evictions: u64,
        cached: &Arc<CachedFile>,
    ) -> &mut BTreeMap<u64, bool> {
        let (watch, cached) = (Arc::downgrade(watch), Arc::downgrade(cached));
        let is_unbroken = self.evictions == evictions || sabotaged(Sabotage::CachedPagesOverLapse);
        if !(is_unbroken && self.watch.ptr_eq(&watch) && self.cached.ptr_eq(&cached)) {
            *self = Self { watch, cached, evictions, chunks: BTreeMap::new() };
        }
        &mut self.chunks
    }
}
