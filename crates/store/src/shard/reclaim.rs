//! Finds every covered record of a crowded chunk, in steps of bounded length.
//!
//! A write or a mark looks at no more than `scan_limit` records. If that may have left a covered record behind, it
//! queues the chunk here. For example, one large write over 100,000 small ones drops the first few hundred itself.
//!
//! The chunk may change between steps. That is safe, because a record that was once covered stays covered: a marked
//! record goes only when higher ones cover it in turn.

use std::collections::BinaryHeap;
use std::ops::Bound;

use cue::Cue;
use engine::Tables;
use layout::{Code, MAX_CHUNK};
use protocol::{Epoch, FileId, Version};

use super::schema::{ChunkKey, RECORDS, RecordKey, UNRECLAIMED};
use super::uncovered::Uncovered;
use super::{Result, Shard};
use crate::Tuning;

/// The first queued chunk after this one, in any shard.
pub(crate) fn next_unreclaimed(tables: &Tables, after: Option<ChunkKey>) -> Result<Option<ChunkKey>> {
    let keys = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
    tables.range(UNRECLAIMED, keys).next().map(|row| Ok(row?.0)).transpose()
}

/// One pass over a chunk: it reads all the records, and then lets each take its bytes, highest version first.
pub(crate) struct Reclamation {
    chunk: ChunkKey,
    /// Where to read on from, until all are read.
    unread: Option<RecordKey>,
    /// The cuts are read after the records, in the order of their offsets.
    cuts_read_until: u32,
    /// 48 bytes for each record. Admission bounds their number.
    layers: BinaryHeap<Layer>,
    /// The bytes that no higher mark or cut has taken.
    uncovered: Uncovered,
}

/// A record or a cut.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Layer {
    version: Version,
    start: u32,
    end: u32,
    /// The record's size class and code, or `None` for a cut.
    class: Option<(u8, Code)>,
    covers: bool,
}

impl Reclamation {
    pub(crate) fn begin(tables: &mut Tables, chunk: ChunkKey) -> Self {
        tables.put(UNRECLAIMED, &chunk, &true);
        let (unread, uncovered) = (Some(RecordKey::first(chunk)), Uncovered::new(0..MAX_CHUNK));
        Self { chunk, unread, cuts_read_until: 0, layers: BinaryHeap::new(), uncovered }
    }

    /// Returns false once the pass is over.
    pub(crate) fn step(&mut self, tables: &mut Tables, tuning: &Tuning) -> Result<bool> {
        // Reclaiming logs nothing, so it needs no epoch.
        let mut shard = Shard::new(tables, self.chunk.0.0, Epoch::default(), tuning);
        if let Some(from) = self.unread {
            self.read(&shard, from)?;
        } else if self.cuts_read_until < MAX_CHUNK {
            self.read_cuts(&shard)?;
        } else if !self.layers.is_empty() {
            self.drop_covered(&mut shard)?;
        } else {
            if tables.get(UNRECLAIMED, &self.chunk)? == Some(true) {
                tables.delete(UNRECLAIMED, &self.chunk);
            }
            return Ok(false);
        }
        Ok(true)
    }

    fn read(&mut self, shard: &Shard, from: RecordKey) -> Result<()> {
        let mut rows = shard.tables.range(RECORDS, from..RecordKey::of_chunk(self.chunk).end);
        for row in rows.by_ref().take(shard.tuning.scan_limit) {
            let (key, entry) = row?;
            let (version, end) = (entry.header.version, entry.header.range().end);
            let covers = entry.is_marked() && !entry.header.is_claim_or_release();
            // Only a cut ends a record with no bytes, and trimming sees to that.
            if key.start < end {
                self.layers.push(Layer {
                    version,
                    start: key.start,
                    end,
                    class: Some((key.class, entry.header.stripe.code)),
                    covers,
                });
            }
        }
        self.unread = rows.next().transpose()?.map(|(key, _)| key);
        Ok(())
    }

    fn read_cuts(&mut self, shard: &Shard) -> Result<()> {
        let ((_, file), offset) = self.chunk;
        let page = shard.page_of_cuts(FileId(file), offset, self.cuts_read_until..MAX_CHUNK)?;
        for cut in shard.cuts(FileId(file), offset, &page)? {
            let (version, range) = (cut.version(), cut.range_in(offset));
            self.layers.push(Layer {
                version,
                start: range.start,
                end: range.end,
                class: None,
                covers: true,
            });
        }
        self.cuts_read_until = page.end;
        Ok(())
    }

    fn drop_covered(&mut self, shard: &mut Shard) -> Result<()> {
        for _ in 0..shard.tuning.scan_limit {
            let Some(Layer { version, start, end, class, covers }) = self.layers.pop() else { break };
            if let Some((class, _)) = class.filter(|&(_, code)| !self.uncovered.meets(&(start..end), code)) {
                let entry =
                    shard.tables.get(RECORDS, &RecordKey { chunk: self.chunk, class, start, version })?;
                tracing::debug!(rare = Cue::ReclaimedInTheBackground.text(), ?version);
                shard.replace(entry.as_ref(), None)?;
            } else if covers {
                self.uncovered.take(&(start..end), class.map(|(_, code)| code));
            }
        }
        Ok(())
    }
}
