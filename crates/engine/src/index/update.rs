//! Merges sorted changes into the tree, in one pass. Every node that changes is written to free pages, once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use host::BLOCK;

use crate::error::Result;
use crate::index::free_list::FreeList;
use crate::index::mirror::Extent;
use crate::index::node::{Coded, Link, Node, PAGE_WEIGHT};
use crate::index::tree::Nodes;
use crate::key::Key;
use crate::wal::batch::Change;
use crate::wal::ids::checksum;
use crate::wal::parity::Parity;

/// The rows of neighbours that all change are dealt out to pages together, up to this many bytes at a time.
const RUN_BYTES: usize = 256 << 10;
/// New pages are gathered, so that neighbours go in one write, up to this many nodes.
const UNWRITTEN_MAX: usize = 256;

/// Has nodes that lie late in the files rewritten though they do not change, so that the files can shrink.
pub(crate) struct Evacuation {
    /// The pages from this one on are to be left.
    pub limit: u32,
    /// The keys below this are done. None once all are.
    pub next: Option<Vec<u8>>,
}

pub(crate) struct Update<'a> {
    nodes: &'a Nodes,
    pub free: &'a mut FreeList,
    /// The pages that the new tree does not use. Older snapshots still do.
    pub dropped: Vec<Extent>,
    pub row_bytes: u64,
    unwritten: BTreeMap<u32, Bytes>,
    evacuation: Option<&'a mut Evacuation>,
    /// Where this step of the evacuation began, and how many more leaves it may move.
    evacuated_from: Vec<u8>,
    moves_left: usize,
}

/// The rows of some neighbouring nodes, with their changes.
struct Run {
    rows: Node,
    /// Those nodes as they were.
    sources: Vec<Arc<Node>>,
}

impl<'a> Update<'a> {
    pub(crate) fn new(nodes: &'a Nodes, free: &'a mut FreeList, row_bytes: u64) -> Self {
        let (dropped, unwritten, evacuation, evacuated_from) = Default::default();
        Self { nodes, free, dropped, row_bytes, unwritten, evacuation, evacuated_from, moves_left: 0 }
    }

    pub(crate) fn evacuate(&mut self, evacuation: &'a mut Evacuation, leaves: usize) {
        if let Some(from) = evacuation.next.take() {
            (self.evacuation, self.evacuated_from, self.moves_left) = (Some(evacuation), from, leaves);
        }
    }

    /// Returns the new root, which is not stored.
    pub(crate) fn apply(&mut self, root: &Arc<Node>, changes: &[Change]) -> Result<Node> {
        let mut run = Run { rows: Node::new(root.height), sources: vec![root.clone()] };
        self.merge(root, changes, &mut run.rows)?;
        self.dropped.extend((root.height > 0).then_some(root.parity));
        while run.rows.height > 0 && run.rows.len() == 1 {
            let child = self.take(&run.sources[0], run.rows.link(0))?;
            run = Run { rows: Node::clone(&child), sources: vec![child] };
        }
        if run.rows.len() == 0 {
            return Ok(Node::default());
        }
        loop {
            let coded = run.rows.code();
            if run.rows.len() <= 2 || coded.weight(0..run.rows.len()) <= PAGE_WEIGHT {
                return self.with_parity(run.rows, &run.sources);
            }
            let mut parent = Node::new(run.rows.height + 1);
            self.store(&run, &coded, &mut parent)?;
            run = Run { rows: parent, sources: Vec::new() };
        }
    }

    /// Appends the rows that `node` has after these changes.
    fn merge(&mut self, node: &Node, mut changes: &[Change], out: &mut Node) -> Result<()> {
        if node.height == 0 {
            self.merge_leaf(node, changes, out);
            return Ok(());
        }
        let (mut nth, first_own) = (0, out.len());
        while nth < node.len() {
            let mut run = Run { rows: Node::new(node.height - 1), sources: Vec::new() };
            while run.rows.memory() < RUN_BYTES
                && let Some(count) = self.changes_of(node, nth, changes)
            {
                let child = self.take(node, node.link(nth))?;
                self.merge(&child, &changes[..count], &mut run.rows)?;
                run.sources.push(child);
                (nth, changes) = (nth + 1, &changes[count..]);
            }
            if run.sources.is_empty() {
                out.extend(node, nth..nth + 1);
                nth += 1;
                continue;
            }
            // A neighbour joins the run if that saves a page, when the run has overflowed or is half empty.
            let mut coded = run.rows.code();
            let weight = coded.weight(0..run.rows.len());
            let pages = weight.div_ceil(PAGE_WEIGHT);
            let fits = |link: &Link| {
                (pages as usize > run.sources.len() || weight < PAGE_WEIGHT / 2)
                    && weight + link.weight + PAGE_WEIGHT / 16 <= pages * PAGE_WEIGHT
            };
            if let Some(link) = (out.len() > first_own).then(|| out.link(out.len() - 1)).filter(fits) {
                out.pop();
                let before = self.take(node, link)?;
                let after = std::mem::replace(&mut run.rows, Node::clone(&before));
                run.rows.extend(&after, 0..after.len());
                run.sources.insert(0, before);
                coded = run.rows.code();
            } else if nth < node.len()
                && fits(&node.link(nth))
                && self.changes_of(node, nth, changes).is_none()
            {
                let after = self.take(node, node.link(nth))?;
                run.rows.extend(&after, 0..after.len());
                run.sources.push(after);
                (nth, coded) = (nth + 1, run.rows.code());
            }
            self.store(&run, &coded, out)?;
        }
        assert!(changes.is_empty(), "the last child takes all that are left");
        Ok(())
    }

    /// How many of the first `changes` are for a node's nth child. None if that child stays as it is.
    fn changes_of(&mut self, node: &Node, nth: usize, changes: &[Change]) -> Option<usize> {
        let is_within = |key: &[u8]| nth + 1 == node.len() || nth < node.len() && key < node.key(nth + 1);
        if changes.first().is_some_and(|(key, _)| is_within(key)) {
            return Some(changes.partition_point(|(key, _)| is_within(key)));
        }
        let evacuation = self.evacuation.as_mut().filter(|_| is_within(&self.evacuated_from))?;
        if node.link(nth).reach <= evacuation.limit {
            return None;
        }
        if self.moves_left == 0 {
            evacuation.next.get_or_insert_with(|| node.key(nth).max(&self.evacuated_from).to_vec());
            return None;
        }
        self.moves_left -= usize::from(node.height == 1);
        Some(0)
    }

    fn merge_leaf(&mut self, leaf: &Node, changes: &[Change], out: &mut Node) {
        let mut done = 0;
        for &(key, value) in changes {
            let nth = leaf.seek(key);
            out.extend(leaf, done..nth);
            done = nth;
            if nth < leaf.len() && leaf.key(nth) == key {
                self.row_bytes -= (key.len() + leaf.value(nth).len()) as u64;
                done += 1;
            }
            if let Some(value) = value {
                self.row_bytes += (key.len() + value.len()) as u64;
                out.push(key, value);
            }
        }
        out.extend(leaf, done..leaf.len());
    }

    /// Reads a child that the new tree will not link to.
    fn take(&mut self, parent: &Node, link: Link) -> Result<Arc<Node>> {
        if self.unwritten.contains_key(&link.extent.page) {
            self.flush()?;
        }
        let child = self.nodes.child(parent, link.extent)?;
        self.dropped.push(link.extent);
        self.dropped.extend((child.height > 0).then_some(child.parity));
        Ok(child)
    }

    /// Deals a run's rows out to new nodes, and appends the links to those.
    fn store(&mut self, run: &Run, coded: &Coded, parent: &mut Node) -> Result<()> {
        // With one link each, very long keys would make the tree grow for ever.
        for rows in coded.parts(if run.rows.height == 0 { 1 } else { 2 }) {
            let mut node = Node::new(run.rows.height);
            node.extend(&run.rows, rows.clone());
            let (node, mut bytes) = (self.with_parity(node, &run.sources)?, Vec::with_capacity(BLOCK));
            node.encode(coded, rows.clone(), &mut bytes);
            let extent = self.write(bytes)?;
            let own_reach = extent.pages().end.max(node.parity.pages().end);
            let reach = node.links().map(|link| link.reach).fold(own_reach, u32::max);
            let mut link = Vec::with_capacity(size_of::<Link>());
            Link { extent, weight: coded.weight(rows), reach }.encode(&mut link);
            parent.push(node.key(0), &link);
            self.nodes.cache.lock().insert(extent, Arc::new(node));
        }
        Ok(())
    }

    /// Stores the parity of a node's children. Most of those were the children of one of `sources`, so it starts from that
    /// one's parity, and reads only the children that differ.
    fn with_parity(&mut self, mut node: Node, sources: &[Arc<Node>]) -> Result<Node> {
        if node.height == 0 {
            return Ok(node);
        }
        let children = |node: &Node| BTreeSet::from_iter(node.links().map(|link| link.extent));
        let own = children(&node);
        let from_source =
            sources.iter().rfind(|it| it.key(0) <= node.key(node.len() / 2)).and_then(|source| {
                let terms = Vec::from_iter(
                    own.symmetric_difference(&children(source)).chain([&source.parity]).copied(),
                );
                (terms.len() < own.len()).then(|| self.xor(terms, sources).ok())?
            });
        let parity =
            from_source.map_or_else(|| self.xor(own, sources).map_err(|error| self.nodes.fail(error)), Ok)?;
        node.parity = self.write(parity.0.to_vec())?;
        Ok(node)
    }

    fn xor(&self, extents: impl IntoIterator<Item = Extent>, parents: &[Arc<Node>]) -> Result<Parity> {
        let mut parity = Parity::default();
        for extent in extents {
            let recover = || {
                let parent =
                    parents.iter().find(|parent| parent.links().any(|link| link.extent == extent))?;
                self.nodes.recover(parent, extent)
            };
            match self.unwritten.get(&extent.page) {
                Some(pages) => parity.add(0, pages),
                None => {
                    parity.add(0, &self.nodes.mirror.read(extent).or_else(|error| recover().ok_or(error))?)
                }
            }
        }
        Ok(parity)
    }

    /// Gives bytes some free pages. They are written by [`Self::flush`] at the latest.
    pub(crate) fn write(&mut self, mut bytes: Vec<u8>) -> Result<Extent> {
        if self.unwritten.len() >= UNWRITTEN_MAX {
            self.flush()?;
        }
        bytes.resize(bytes.len().next_multiple_of(BLOCK), 0);
        let count = (bytes.len() / BLOCK) as u32;
        let extent = Extent { page: self.free.allocate(count), count, sum: checksum(&bytes) };
        self.unwritten.insert(extent.page, bytes.into());
        Ok(extent)
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        let unwritten = Vec::from_iter(std::mem::take(&mut self.unwritten));
        for neighbours in
            unwritten.chunk_by(|(page, bytes), (next, _)| page + (bytes.len() / BLOCK) as u32 == *next)
        {
            let pages = Vec::from_iter(neighbours.iter().map(|(_, bytes)| &bytes[..]));
            self.nodes.mirror.write(neighbours[0].0, &pages.concat())?;
        }
        Ok(())
    }
}
