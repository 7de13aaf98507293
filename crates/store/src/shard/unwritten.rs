//! The bytes by which files were extended over writes in doubt: see [`Unwritten`].
//!
//! A row stays until a cut covers all its bytes, or its file is deleted. Records that cover it merely hide it.

use std::ops::{Range, RangeInclusive};

use layout::{MAX_CHUNK, MAX_FILE_SIZE};
use protocol::{FileEvent, FileId, Truncation, Unwritten};

use super::schema::{ObjectKey, UNWRITTEN, UnwrittenKey, object_key};
use super::{Result, Shard};

/// The keys of the rows of these objects that end within `ends`.
pub(super) fn keys(
    objects: RangeInclusive<ObjectKey>,
    ends: RangeInclusive<u64>,
) -> RangeInclusive<UnwrittenKey> {
    (*objects.start(), (*ends.start(), 0, 0))..=(*objects.end(), (*ends.end(), u64::MAX, u64::MAX))
}

impl Shard<'_, '_> {
    pub(super) fn note_unwritten(&mut self, file: FileId, fact: Unwritten) -> Result<()> {
        if fact.start >= fact.end || fact.end > MAX_FILE_SIZE {
            // No file has such bytes, and arithmetic on these offsets could overflow.
            return Ok(());
        }
        let key = (object_key(self.shard_id, file), (fact.end, fact.start, fact.generation.0));
        let is_cut = self.cuts(file, fact.start, &(0..1))?.iter().any(|cut| covers(cut, &fact));
        if !is_cut && self.tables.get(UNWRITTEN, &key)?.is_none() {
            let logged = self.log_fact(file, FileEvent::Unwritten(fact))?;
            self.tables.put(UNWRITTEN, &key, &(fact, logged));
        }
        Ok(())
    }

    pub(super) fn cut_unwritten(&mut self, file: FileId, cut: Truncation) -> Result<()> {
        let object = object_key(self.shard_id, file);
        let rows = self.tables.range(UNWRITTEN, keys(object..=object, cut.from..=u64::MAX));
        for (key, (fact, logged)) in rows.collect::<Result<Vec<_>>>()? {
            if covers(&cut, &fact) {
                self.tables.delete(UNWRITTEN, &key);
                self.unlog(logged);
            }
        }
        Ok(())
    }

    /// Those that overlap a range of a chunk.
    pub(super) fn unwritten(&self, file: FileId, chunk: u64, range: &Range<u32>) -> Result<Vec<Unwritten>> {
        let (object, start) = (object_key(self.shard_id, file), chunk + u64::from(range.start));
        let rows =
            self.tables.range(UNWRITTEN, keys(object..=object, start + 1..=chunk + u64::from(MAX_CHUNK)));
        let mut facts = rows.map(|row| row.map(|(_, (fact, _))| fact)).collect::<Result<Vec<_>>>()?;
        facts.retain(|fact| fact.start < chunk + u64::from(range.end));
        Ok(facts)
    }
}

fn covers(cut: &Truncation, fact: &Unwritten) -> bool {
    cut.generation > fact.generation && cut.from <= fact.start
}
