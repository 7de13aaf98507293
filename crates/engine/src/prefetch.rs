//! Brings rows into memory ahead of a step, so that the tables are not locked while the disk is read.

use std::ops::RangeBounds;
use std::sync::Arc;

use crate::index::span::Span;
use crate::index::tree::Snapshot;
use crate::key::Key;
use crate::state::Shared;
use crate::tables::Table;

/// At most this many nodes are fetched for one range. The step reads any others itself.
const NODES_MAX: usize = 32;

/// Some ranges of rows, of which it keeps those that are not in memory.
pub struct Prefetch {
    shared: Arc<Shared>,
    missing: Vec<Span>,
}

impl Prefetch {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self { shared: shared.clone(), missing: Vec::new() }
    }

    fn index(&self) -> Arc<Snapshot> {
        self.shared.state.lock().index.clone()
    }

    /// Adds a range.
    pub fn and<K: Key, V>(mut self, table: Table<K, V>, range: impl RangeBounds<K>) -> Self {
        let (index, span) = (self.index(), table.span(range));
        if !index.visit(&span, NODES_MAX, |_, extent| index.nodes.cache.lock().get(extent)) {
            self.missing.push(span);
        }
        self
    }

    /// Whether a row has changed since the last checkpoint. The step that changed it has then fetched its neighbours.
    pub fn is_fresh<K: Key, V>(&self, table: Table<K, V>, key: &K) -> bool {
        let (state, key) = (self.shared.state.lock(), table.encode_key(key));
        state.view().memtables.into_iter().flatten().any(|memtable| memtable.get(&key).is_some())
    }

    /// Whether all are in memory already.
    pub fn is_done(&self) -> bool {
        self.missing.is_empty()
    }

    /// Reads the rest. A failure stops the engine, which the step then finds.
    pub async fn finish(self) {
        if !self.is_done() {
            let host = self.shared.host.clone();
            let read = move || {
                let index = self.index();
                let load = |parent: &_, extent| index.nodes.child(parent, extent).ok();
                self.missing.iter().all(|span| index.visit(span, NODES_MAX, load))
            };
            host.unblock(read).await;
        }
    }
}
