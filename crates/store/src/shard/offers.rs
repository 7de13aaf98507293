//! The records that members store with no round before them: see [`WriteMode::Offer`].
//!
//! An offer is an unmarked record like any other, but for how it counts toward being complete, and toward being dropped.
//!
//! [`WriteMode::Offer`]: protocol::store::WriteMode::Offer

use std::collections::BTreeSet;

use protocol::store::ArrivalCursor;
use protocol::{FileId, Header, Sabotage, Version, sabotaged};

use super::log::{inherited, unmarked_entries};
use super::schema::MissingReason;
use super::{Entry, Result, Shard};

impl Shard<'_, '_> {
    pub(super) fn note_arrival(&mut self, header: &Header) {
        self.recent.iter_mut().for_each(|recent| recent.note(header.into()));
    }

    /// See [`crate::recent::RecentArrivals::note_frontier`].
    pub(crate) fn note_frontier(&mut self, file: FileId) {
        self.recent.iter_mut().for_each(|recent| recent.note_frontier(file));
    }

    pub(crate) fn arrival_cursor(&self) -> Option<ArrivalCursor> {
        self.recent.as_ref().map(|recent| recent.cursor())
    }

    /// Whether no change that an offer must not follow can have come here since its cursor.
    pub(crate) fn is_undisturbed(&self, header: &Header, cursor: Option<ArrivalCursor>) -> Result<bool> {
        let Some(recent) =
            self.recent.as_ref().filter(|recent| !recent.precedes_frontier(header.file, cursor))
        else {
            return Ok(false);
        };
        Ok(recent.is_undisturbed(&header.into(), cursor)
            || !self.is_occupied(header, |_| false)? && !self.may_have_staged_beside(header)?
            || sabotaged(Sabotage::OfferOverArrivals))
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
        let mut copied = entries
            .iter()
            .filter(|it| it.is_entrusted() && !it.header.compacted && !firm.contains(&it.header.version));
        copied.try_for_each(|entry| self.set_lack(entry, MissingReason::EntrustedTentative))
    }

    pub(super) fn set_lack(&mut self, entry: &Entry, lack: MissingReason) -> Result<()> {
        self.replace(Some(entry), Some(&Entry { lack, ..entry.clone() }))
    }
}
