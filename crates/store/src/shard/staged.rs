//! The fragments that have been sent ahead of their records: see [`WriteMode::Stage`].
//!
//! A staged fragment is only a source. No lookup, size or header log shows it, and it makes its member neither a holder
//! of the record nor one that knows it. So it never takes effect by itself, and to lose one can cost only a wait.
//!
//! [`WriteMode::Stage`]: protocol::store::WriteMode::Stage

use std::ops::RangeInclusive;

use cue::Cue;
use engine::{Blob, Tables};
use protocol::{Epoch, FileId, Header, Sabotage, overlap, sabotaged};

use super::schema::{RecordKey, STAGED, Staged};
use super::{Result, Shard, ShardId};

/// The staged fragment of a record in any shard, a former's too.
pub(crate) fn staged(tables: &Tables, shard_id: ShardId, header: &Header) -> Result<Option<Blob>> {
    let row = tables.get(STAGED, &RecordKey::of(shard_id, header))?;
    Ok(row.filter(|row| row.header == *header).map(|row| row.fragment))
}

impl Shard<'_, '_> {
    pub(crate) fn staged(&self, header: &Header) -> Result<Option<Blob>> {
        staged(self.tables, self.shard_id, header)
    }

    /// Whether the shard has a staged fragment of the record, or a sound one.
    pub(crate) fn has_fragment(&self, header: &Header) -> Result<bool> {
        Ok(self.staged(header)?.is_some() || self.entry(header)?.is_some_and(|it| it.fragment.is_some()))
    }

    /// Whether a staged fragment overlaps a record. If its chunk has very many, it assumes so.
    pub(super) fn may_have_staged_beside(&self, header: &Header) -> Result<bool> {
        let rows = self.tables.range(STAGED, RecordKey::of_chunk(RecordKey::of(self.shard_id, header).chunk));
        for (nth, row) in rows.enumerate() {
            if nth == self.tuning.scan_limit || overlap(&row?.1.header.range(), &header.range()).is_some() {
                return Ok(!sabotaged(Sabotage::OfferOverIntents));
            }
        }
        Ok(false)
    }

    /// Keeps a fragment aside, unless the shard has it already.
    pub(crate) fn stage(&mut self, header: &Header, fragment: impl Into<engine::Payload>) -> Result<()> {
        if self.has_fragment(header)? {
            return Ok(());
        }
        let fragment = self.append_fragment(header, fragment.into())?;
        self.keep_staged(header, fragment)
    }

    pub(super) fn keep_staged(&mut self, header: &Header, fragment: Blob) -> Result<()> {
        let key = RecordKey::of(self.shard_id, header);
        if let Some(replaced) = self.tables.get(STAGED, &key)? {
            self.tables.free_blob(replaced.fragment);
        }
        self.tables.put(STAGED, &key, &Staged { header: header.clone(), fragment, is_damaged: false });
        self.effects.staged = true;
        Ok(())
    }

    /// Notes a bad block in a staged fragment. Returns false if that was known, or if it is staged no longer.
    pub(super) fn lose_staged(&mut self, header: &Header, fragment: Blob) -> Result<bool> {
        let key = RecordKey::of(self.shard_id, header);
        let row = self.tables.get(STAGED, &key)?.filter(|row| row.fragment == fragment && !row.is_damaged);
        let Some(row) = row else { return Ok(false) };
        self.tables.put(STAGED, &key, &Staged { is_damaged: true, ..row });
        Ok(true)
    }

    /// Hands a staged fragment over to the caller, who must free it, or keep it and call [`Self::inherit_damage`].
    pub(super) fn take_staged(&mut self, header: &Header) -> Result<Option<Staged>> {
        let key = RecordKey::of(self.shard_id, header);
        let row = self.tables.get(STAGED, &key)?.filter(|row| row.header == *header);
        if row.is_some() {
            self.tables.delete(STAGED, &key);
        }
        Ok(row)
    }

    /// Counts damage that was found in a fragment while it was staged, now that its record has taken it.
    pub(super) fn inherit_damage(&mut self, taken: Option<Staged>) -> Result<()> {
        let Some(row) = taken.filter(|row| row.is_damaged) else { return Ok(()) };
        self.lose(&row.header, row.fragment).map(drop)
    }

    pub(crate) fn free_staged(&mut self, header: &Header) -> Result<()> {
        self.take_staged(header)?.into_iter().for_each(|row| self.tables.free_blob(row.fragment));
        Ok(())
    }

    /// Frees the staged fragment of a record that will never be complete.
    pub(crate) fn abandon_staged(&mut self, header: &Header) -> Result<()> {
        tracing::debug!(rare = Cue::FreedAnAbandonedStagedFragment.text(), ?header);
        self.free_staged(header)
    }

    /// A file's writes of this epoch and earlier ones, of which a fragment is staged.
    pub(crate) fn staged_up_to(&self, file: FileId, epoch: Epoch) -> Result<Vec<Header>> {
        let rows = self.tables.range(STAGED, RecordKey::of_files(self.shard_id, file.0..=file.0));
        let mut headers = rows.map(|row| Ok(row?.1.header)).collect::<Result<Vec<_>>>()?;
        headers.retain(|header| header.epoch <= epoch && !header.is_compaction());
        Ok(headers)
    }

    /// Inherits the header of a record that another member knows, if its fragment is staged here.
    ///
    /// A settler may have staged the fragment on a `blank` member, whose seat may have acknowledged the record.
    pub(crate) fn adopt(&mut self, header: &Header, blank: bool) -> Result<()> {
        if self.staged(header)?.is_none() || self.is_buried(header.file)? {
            return Ok(());
        }
        self.inherit(header, blank)
    }

    /// A page of the records that have a staged fragment, after one of them.
    pub(crate) fn staged_page(&self, after: Option<&Header>) -> Result<Vec<Header>> {
        let rows = self.tables.range(STAGED, self.keys_after(after));
        rows.take(self.tuning.page_limit).map(|row| Ok(row?.1.header)).collect()
    }

    /// Frees at most `most` staged fragments of a run of files. Returns true if they were the last.
    pub(super) fn purge_staged(&mut self, files: RangeInclusive<u64>, most: usize) -> Result<bool> {
        let rows = self.tables.range(STAGED, RecordKey::of_files(self.shard_id, files)).take(most);
        let rows = rows.collect::<Result<Vec<_>>>()?;
        rows.iter().try_for_each(|(_, row)| self.free_staged(&row.header))?;
        Ok(rows.len() < most)
    }
}
