//! Decoded nodes, in two generations. When the young one is full, the old one is dropped.

use std::collections::HashMap;
use std::sync::Arc;

use crate::index::mirror::Extent;
use crate::index::node::Node;

#[derive(Default)]
pub(crate) struct Cache {
    /// By the first page. A page is reused only once no snapshot links to it, and [`Self::remove`] comes first.
    young: HashMap<u32, Arc<Node>>,
    old: HashMap<u32, Arc<Node>>,
    young_bytes: usize,
    capacity: usize,
}

impl Cache {
    pub(crate) fn new(capacity: u64) -> Self {
        Self { capacity: capacity as usize, ..Self::default() }
    }

    pub(crate) fn get(&mut self, extent: Extent) -> Option<Arc<Node>> {
        if let Some(node) = self.young.get(&extent.page) {
            return Some(node.clone());
        }
        self.old.remove(&extent.page).inspect(|node| self.insert(extent, node.clone()))
    }

    pub(crate) fn insert(&mut self, extent: Extent, node: Arc<Node>) {
        self.remove(extent);
        if self.young_bytes > self.capacity / 2 {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += node.memory();
        self.young.insert(extent.page, node);
    }

    pub(crate) fn remove(&mut self, extent: Extent) {
        self.old.remove(&extent.page);
        self.young_bytes -= self.young.remove(&extent.page).map_or(0, |node| node.memory());
    }
}
