//! Ties the [read cache](crate::session::read_cache) to the leases on closed files' inodes.

use std::sync::Arc;

use protocol::{FileId, Sabotage, sabotaged};

use super::NameCache;
use crate::session::read_cache::{CachedFile, ReadCache};

impl NameCache {
    /// A closed file's place in the read cache, and whether there is a term. It stays the same for as long as the lease does.
    ///
    /// With a term, nobody has been able to change the file since that place was made.
    pub(in crate::session) fn cached_file(
        &self,
        id: FileId,
        cache: &Arc<ReadCache>,
    ) -> Option<(Arc<CachedFile>, bool)> {
        let mut state = self.state.lock();
        if state.suspended.contains(&id) {
            return None;
        }
        let has_term = self.left_of(&state).is_some() || sabotaged(Sabotage::CachedBytesWithoutTerm);
        Some((state.entries.cached_file(id, |size| cache.add_file(size))?, has_term))
    }

    /// Drops an inode that seems to be out of date, and its bytes. Its next lookup brings it back.
    pub(in crate::session) fn forget(&self, id: FileId) {
        self.state.lock().entries.remove(id);
    }
}
