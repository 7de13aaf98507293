//! Makes, opens and commits the index, and decides when its pages may be reused.
//!
//! The header leads to the *root record*: the [`Summary`], the free list, and the root node.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use host::BLOCK;
use parking_lot::Mutex;

use crate::disk::directory::Directory;
use crate::error::{Error, Result};
use crate::index::cache::Cache;
use crate::index::free_list::FreeList;
use crate::index::memtable::Memtable;
use crate::index::mirror::{DRAFTS, Extent, FILES, Found, HEADER_PAGES, Header, Mirror};
use crate::index::node::Node;
use crate::index::tree::{Nodes, Snapshot, Summary};
use crate::index::update::{Evacuation, Update};
use crate::options::Options;
use crate::wal::dead_ranges::DeadRanges;
use crate::wal::ids::{Boundary, Identity};

/// The files shrink once the rows are down to this fraction of their peak.
pub(crate) const SHRINKAGE: u64 = 4;
/// On a disk that is short of room, they also shrink once they have this many more free pages than used ones.
const SLACK_PAGES: u32 = 16;
/// After the last node has moved, one commit moves the root record, and another finds the end of the files free.
const COMMITS_TO_TRIM: u32 = 2;

pub(crate) struct IndexWriter {
    latest: Arc<Snapshot>,
    header: Header,
    free: FreeList,
    /// Earlier snapshots, oldest first, each with the pages that its successor dropped.
    retired: VecDeque<(Weak<Snapshot>, Vec<Extent>)>,
    /// With the commits that are still needed after it.
    shrinking: Option<(Evacuation, u32)>,
    /// How much one commit moves while the files shrink.
    step_bytes: u64,
    /// Their length in pages after they last did, so that an attempt which has gained nothing is not repeated.
    shrunk_to: u32,
    reserve_bytes: u64,
}

impl IndexWriter {
    /// An empty index under the drafts' names. It must be committed before it is [installed](Self::install).
    pub(crate) fn draft(directory: &Arc<Directory>, identity: Identity, options: &Options) -> Result<Self> {
        remove_drafts(directory)?;
        let root = (Summary::default(), FreeList::after(HEADER_PAGES), Node::default());
        Ok(Self::over(Mirror::open(directory, identity, DRAFTS)?, Header::default(), root, options))
    }

    /// Gives a draft its real names. After a crash between the two, the first file repairs whatever has the second's name.
    pub(crate) fn install(self) -> Result<()> {
        let directory = &self.latest.nodes.mirror.directory;
        DRAFTS.into_iter().zip(FILES).rev().try_for_each(|(draft, name)| directory.rename(draft, name))?;
        directory.sync()
    }

    /// Reads the headers and the root record, and writes nothing. Also returns [`Found::is_confirmed`].
    pub(crate) fn open(
        directory: &Arc<Directory>,
        identity: Identity,
        options: &Options,
    ) -> Result<(Self, bool)> {
        let lost = || Error::Corrupt("the files `index` and `rows` are both missing or damaged".into());
        if !directory.list()?.iter().any(|name| FILES.contains(&name.as_str())) {
            return Err(lost());
        }
        let mirror = Mirror::open(directory, identity, FILES)?;
        let Found { header, is_confirmed } = mirror.find_header()?.ok_or_else(lost)?;
        let record = mirror.read(header.roots[0]).or_else(|_| mirror.read(header.roots[1]))?;
        let ((summary, mut free), root): ((_, FreeList), _) =
            postcard::take_from_bytes(&record).map_err(|_| lost())?;
        // The list was written down before the record had its pages.
        header.roots.iter().for_each(|extent| free.claim(extent.pages()));
        let root = (summary, free, Node::decode(root).ok_or_else(lost)?);
        Ok((Self::over(mirror, header, root, options), is_confirmed))
    }

    fn over(
        mirror: Mirror,
        header: Header,
        (summary, free, root): (Summary, FreeList, Node),
        options: &Options,
    ) -> Self {
        let nodes = Arc::new(Nodes { mirror, cache: Mutex::new(Cache::new(options.cache_bytes)) });
        let latest = Arc::new(Snapshot {
            root: Arc::new(root),
            summary,
            pages: free.used(),
            nodes,
            fingers: Default::default(),
        });
        Self {
            latest,
            header,
            free,
            retired: VecDeque::new(),
            shrinking: None,
            step_bytes: options.memtable_bytes,
            shrunk_to: 0,
            reserve_bytes: options.reserve_bytes,
        }
    }

    /// Finishes or clears away what a crash has left of a commit. No page may be reused before all headers agree.
    pub(crate) fn resume(&self) -> Result<()> {
        let mirror = &self.latest.nodes.mirror;
        remove_drafts(&mirror.directory)?;
        mirror.set_length(self.free.end())?;
        if mirror.needs_repair() { mirror.commit(self.header) } else { Ok(()) }
    }

    pub(crate) fn latest(&self) -> &Arc<Snapshot> {
        &self.latest
    }

    pub(crate) fn header(&self) -> Header {
        self.header
    }

    /// Whether a commit with no changes would make the files smaller, or help to.
    pub(crate) fn can_shrink(&mut self) -> bool {
        self.reuse_pages();
        if self.shrinking.is_none() && self.retired.is_empty() && self.should_shrink() {
            let used = self.free.used();
            self.shrinking =
                Some((Evacuation { limit: used + used / 8, next: Some(Vec::new()) }, COMMITS_TO_TRIM));
        }
        self.shrinking.is_some() && self.retired.is_empty()
    }

    /// Like [`Self::can_shrink`], but also while an old snapshot still keeps its pages.
    pub(crate) fn should_shrink(&self) -> bool {
        let Summary { row_bytes, peak_row_bytes: peak, .. } = self.latest.summary;
        let has_emptied = peak > (SHRINKAGE * row_bytes).max(self.step_bytes / 8);
        // The files grow by every checkpoint while an old snapshot lives.
        let is_short = self.latest.nodes.mirror.directory.space().free < self.reserve_bytes;
        let is_wasteful =
            is_short && self.free.end() > self.shrunk_to.max(2 * self.free.used() + SLACK_PAGES);
        self.shrinking.is_some() || has_emptied || is_wasteful
    }

    fn reuse_pages(&mut self) {
        while let Some((_, dropped)) = self.retired.pop_front_if(|(snapshot, _)| snapshot.strong_count() == 0)
        {
            for extent in dropped {
                self.latest.nodes.cache.lock().remove(extent);
                self.free.release(extent.pages());
            }
        }
    }

    /// Adds a memtable to the index, durably. After a failure the writer must not be used again.
    pub(crate) fn commit(
        &mut self,
        memtable: &Memtable,
        boundary: Boundary,
        dead_ranges: DeadRanges,
    ) -> Result<()> {
        self.reuse_pages();
        if self.shrinking.is_some() {
            self.free.trim();
            self.shrunk_to = self.free.end();
        }
        let old = self.latest.clone();
        let mut update = Update::new(&old.nodes, &mut self.free, old.summary.row_bytes);
        let mut peak_row_bytes = old.summary.peak_row_bytes;
        if let Some((evacuation, commits_left)) = self.shrinking.as_mut().filter(|_| self.retired.is_empty())
        {
            *commits_left -= u32::from(evacuation.next.is_none());
            peak_row_bytes *= u64::from(*commits_left > 0);
            update.evacuate(evacuation, (self.step_bytes as usize / (4 * BLOCK)).max(1));
        }
        let root = update.apply(&old.root, &memtable.changes())?;
        update.dropped.extend(self.header.roots.iter().filter(|extent| extent.count > 0));

        let row_bytes = update.row_bytes;
        let summary =
            Summary { boundary, dead_ranges, row_bytes, peak_row_bytes: peak_row_bytes.max(row_bytes) };
        // No snapshot outlives the process, so on disk all that was dropped is free.
        let mut free = update.free.clone();
        let dropped = self.retired.iter().flat_map(|(_, dropped)| dropped).chain(&update.dropped);
        dropped.for_each(|extent| free.release(extent.pages()));
        let pages = free.used();
        let mut record = postcard::to_stdvec(&(&summary, free)).expect("a summary suits postcard");
        root.encode(&root.code(), 0..root.len(), &mut record);
        let roots = [update.write(record.clone())?, update.write(record)?];
        update.flush()?;
        self.retired.push_back((Arc::downgrade(&old), update.dropped));

        self.shrinking.take_if(|(_, commits_left)| *commits_left == 0);
        self.header = Header { serial: self.header.serial + 1, needs_repair: false, roots };
        old.nodes.mirror.commit(self.header)?;
        self.latest = Arc::new(Snapshot {
            root: Arc::new(root),
            summary,
            pages,
            nodes: old.nodes.clone(),
            fingers: Default::default(),
        });
        old.nodes.mirror.set_length(self.free.end())
    }
}

pub(crate) fn remove_drafts(directory: &Directory) -> Result<()> {
    DRAFTS.into_iter().try_for_each(|name| directory.remove(name))
}
