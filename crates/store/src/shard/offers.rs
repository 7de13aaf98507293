//! The records that members store with no round before them: see [`WriteMode::Offer`].
//!
//! An offer is an unmarked record like any other, but for how it counts toward being complete, and toward being dropped.
//!
//! [`WriteMode::Offer`]: protocol::store::WriteMode::Offer

use std::collections::BTreeSet;

use protocol::store::OfferCursor;
use protocol::{FileId, Header, Sabotage, Version, sabotaged};

use super::log::{inherited, unmarked_entries};
use super::schema::MissingReason;
use super::{Entry, Result, Shard};

impl Shard<'_, '_> {
    /// See [`crate::frontiers`].
    pub(crate) fn note_frontier(&mut self, file: FileId) {
        self.frontiers.iter_mut().for_each(|searches| searches.note(file));
    }

    pub(crate) fn offer_cursor(&self) -> Option<OfferCursor> {
        self.frontiers.as_ref().map(|searches| searches.cursor())
    }

    /// Whether an offer's range is vacant, and no search for its file's frontier can have missed it.
    ///
    /// An overwrite must be staged, for two reasons. If its writer has died, what lies there may be a later write. And an
    /// offer that reaches only some members can be neither decoded nor dropped while others are silent, so it would block
    /// reads of the saved bytes beneath it.
    pub(crate) fn is_vacant_for(&self, header: &Header, cursor: Option<OfferCursor>) -> Result<bool> {
        if self.frontiers.as_ref().is_none_or(|searches| searches.may_have_missed(header.file, cursor)) {
            return Ok(false);
        }
        Ok(!self.is_occupied(header, |_| false)? && !self.may_have_staged_beside(header)?
            || sabotaged(Sabotage::OfferOverRecords))
    }

    /// The member is about to stop being blank. The disk that it lost may have held its offers firmly.
    pub(crate) fn note_once_blank(&mut self) -> Result<()> {
        let entries = unmarked_entries(self.tables, self.shard_id).collect::<Result<Vec<_>>>()?;
        entries.iter().try_for_each(|entry| match entry.lack {
            _ if sabotaged(Sabotage::OutvoteOnceBlank) => Ok(()),
            MissingReason::Tentative => self.set_lack(entry, MissingReason::TentativeOnceBlank),
            MissingReason::EntrustedTentative => self.set_lack(entry, MissingReason::Entrusted),
            _ => Ok(()),
        })
    }

    /// Of the writes whose fragments it has copied from its formers, the seat has held none firmly but these.
    pub(crate) fn note_never_firm_but(&mut self, firm: &BTreeSet<Version>) -> Result<()> {
        let entries = inherited(self.tables, self.shard_id)?;
        let mut copied = entries.iter().filter(|it| {
            it.is_entrusted() && !it.header.is_compaction() && !firm.contains(&it.header.version)
        });
        copied.try_for_each(|entry| self.set_lack(entry, MissingReason::EntrustedTentative))
    }

    pub(super) fn set_lack(&mut self, entry: &Entry, lack: MissingReason) -> Result<()> {
        self.replace(Some(entry), Some(&Entry { lack, ..entry.clone() }))
    }
}
