//! Reading the tables on disk, as one checkpoint left them.

use std::sync::Arc;

use bytes::Bytes;
use host::BLOCK;
use parking_lot::Mutex;
use protocol::{Sabotage, sabotaged};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::index::cache::Cache;
use crate::index::fingers::Fingers;
use crate::index::mirror::{Extent, Mirror};
use crate::index::node::Node;
use crate::index::span::{Cursor, Direction, Row, Slice, Span};
use crate::wal::dead_ranges::DeadRanges;
use crate::wal::ids::Boundary;
use crate::wal::parity::Parity;

/// What a checkpoint records besides the rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The rows reflect the log up to here.
    pub boundary: Boundary,
    /// What may not have been swept yet.
    pub dead_ranges: DeadRanges,
    /// The length of all keys and values, and the most that it has been since the files last shrank.
    pub row_bytes: u64,
    pub peak_row_bytes: u64,
}

/// The nodes of all snapshots.
pub(crate) struct Nodes {
    pub mirror: Mirror,
    pub cache: Mutex<Cache>,
}

impl Nodes {
    pub(crate) fn child(&self, parent: &Node, extent: Extent) -> Result<Arc<Node>> {
        if let Some(node) = self.cache.lock().get(extent) {
            return Ok(node);
        }
        let pages = self.mirror.read(extent).or_else(|error| self.recover(parent, extent).ok_or(error));
        let node =
            Arc::new(pages.and_then(|pages| decode_child(parent, &pages)).map_err(|error| self.fail(error))?);
        self.cache.lock().insert(extent, node.clone());
        Ok(node)
    }

    /// The pages of a child that neither file has whole, from its parent's parity. That covers one bad sector in a file
    /// whose twin is lost.
    pub(crate) fn recover(&self, parent: &Node, extent: Extent) -> Option<Bytes> {
        let mut parity = Parity::default();
        for other in parent.links().map(|link| link.extent).chain([parent.parity]).filter(|&it| it != extent)
        {
            parity.add(0, &self.mirror.read(other).ok()?);
        }
        self.mirror.read_unchecked(extent).filter(|_| !sabotaged(Sabotage::SkipMirror)).find_map(
            |mut pages| {
                let (at, page) = parity.clone().repair(0, &pages, extent.sum)?;
                pages[at as usize..][..BLOCK].copy_from_slice(&page);
                Some(pages.into())
            },
        )
    }

    /// Stops the engine, because a node is lost.
    pub(crate) fn fail(&self, error: Error) -> Error {
        let directory = &self.mirror.directory;
        directory.stop(if directory.check().is_ok() { directory.blame_index(error) } else { error })
    }
}

pub(crate) fn decode_child(parent: &Node, pages: &[u8]) -> Result<Node> {
    let node = Node::decode(pages).filter(|node| node.height.checked_add(1) == Some(parent.height));
    node.ok_or_else(|| Error::Corrupt("the index has a malformed node".into()))
}

/// The index as one checkpoint left it. Its pages are not reused while it lives.
pub(crate) struct Snapshot {
    pub root: Arc<Node>,
    pub summary: Summary,
    /// How many pages it takes in each file.
    pub pages: u32,
    pub nodes: Arc<Nodes>,
    pub fingers: Fingers,
}

impl Snapshot {
    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<Slice<'_>>> {
        let value = |leaf: &Arc<Node>, nth| {
            (nth < leaf.len() && leaf.key(nth) == key).then(|| Slice::Value(leaf.clone(), nth))
        };
        if let Some(value) = self.fingers.seek(key, value) {
            return Ok(value);
        }
        let mut node = self.root.clone();
        while node.height > 0 {
            node = self.nodes.child(&node, node.link(node.child_for(key)).extent)?;
        }
        let nth = node.seek(key);
        self.fingers.place(key, &node, nth);
        Ok(value(&node, nth))
    }

    /// Has `load` give the first `most` nodes that a scan of `span` needs. Returns whether it gave them all.
    pub(crate) fn visit(
        &self,
        span: &Span,
        mut most: usize,
        load: impl Fn(&Node, Extent) -> Option<Arc<Node>>,
    ) -> bool {
        visit(&self.root, span, &mut most, &load)
    }

    /// `None` if the span is known to have no rows.
    pub(crate) fn cursor(&self, span: &Span, direction: Direction) -> Option<Cursor<'_>> {
        if self.fingers.seek(&span.start, |leaf, nth| leaf.key(nth) >= &span.end[..]) == Some(true) {
            return None;
        }
        let mut walk = Walk { index: self, span: span.clone(), direction, path: Vec::new() };
        walk.enter(self.root.clone());
        Some(Box::new(std::iter::from_fn(move || walk.next().inspect_err(|_| walk.path.clear()).transpose())))
    }
}

fn visit(
    node: &Node,
    span: &Span,
    left: &mut usize,
    load: &impl Fn(&Node, Extent) -> Option<Arc<Node>>,
) -> bool {
    if node.height == 0 {
        return true;
    }
    let first = node.child_for(&span.start);
    for nth in (first..node.len()).take_while(|&nth| nth == first || node.key(nth) < &span.end[..]) {
        let Some(fewer) = left.checked_sub(1) else { break };
        *left = fewer;
        if !load(node, node.link(nth).extent).is_some_and(|child| visit(&child, span, left, load)) {
            return false;
        }
    }
    true
}

struct Walk<'a> {
    index: &'a Snapshot,
    span: Span,
    direction: Direction,
    /// From the root down, each node and its rows that are yet to be visited.
    path: Vec<(Arc<Node>, std::ops::Range<usize>)>,
}

impl<'a> Walk<'a> {
    fn enter(&mut self, node: Arc<Node>) {
        let rows = match self.direction {
            Direction::Forward if node.height > 0 => node.child_for(&self.span.start)..node.len(),
            Direction::Forward => node.seek(&self.span.start)..node.len(),
            Direction::Backward => 0..node.seek(&self.span.end),
        };
        if node.height == 0 {
            self.index.fingers.place(&self.span.start, &node, rows.start);
        }
        self.path.push((node, rows));
    }

    fn next(&mut self) -> Result<Option<Row<'a>>> {
        while let Some((node, rows)) = self.path.last_mut() {
            let Some(nth) = self.direction.step(rows) else {
                self.path.pop();
                continue;
            };
            if node.key(nth) >= &self.span.end[..] || node.height == 0 && node.key(nth) < &self.span.start[..]
            {
                self.path.clear();
            } else if node.height == 0 {
                return Ok(Some((Slice::Key(node.clone(), nth), Slice::Value(node.clone(), nth))));
            } else {
                let child = self.index.nodes.child(node, node.link(nth).extent)?;
                self.enter(child);
            }
        }
        Ok(None)
    }
}
