//! What must hold of a shard's tables, checked wherever they change.
//!
//! A broken invariant stops the engine, so that the step never reaches the disk, and the store is closed and opened
//! again. It is not a panic, because a row that is false but passes its checksum could cause it, and the node's voter
//! must outlive that. No request can, because every total goes by the stored entry and not by the header that a peer
//! sent. The simulator fails any run in which an invariant breaks.

use cue::Cue;
use protocol::{Sabotage, sabotaged};

use super::{Entry, Result, Shard};

impl Shard<'_, '_> {
    pub(super) fn assert(&self, holds: bool, invariant: &str) -> Result<()> {
        if holds { Ok(()) } else { Err(self.broken(invariant)) }
    }

    pub(super) fn broken(&self, invariant: &str) -> engine::Error {
        // A step that met an error of the engine has left its changes half made, and then that error is the cause.
        if let Err(error) = self.tables.check() {
            return error;
        }
        tracing::error!(rare = Cue::BrokenInvariant.text(), group = %self.shard_id.group, invariant, "the records contradict themselves");
        self.tables.stop(engine::Error::Corrupt(format!("it no longer holds that {invariant}")))
    }

    /// Adds `amount` to a running total, or takes it out.
    pub(super) fn count(&self, total: &mut u64, adds: bool, amount: u64) -> Result<()> {
        let counted = if adds { total.checked_add(amount) } else { total.checked_sub(amount) };
        self.assert(counted.is_some(), "no total goes below zero, or overflows")?;
        *total = counted.unwrap_or(*total);
        Ok(())
    }

    /// The ways in which a record's entry may change.
    pub(super) fn assert_valid_change(&self, old: Option<&Entry>, new: Option<&Entry>) -> Result<()> {
        let Some(new) = new else { return Ok(()) };
        self.assert(
            new.fragment.is_none() || new.damaged.is_none(),
            "a fragment is sound or damaged, not both",
        )?;
        let Some(old) = old else { return Ok(()) };
        self.assert(old.header == new.header, "a record never changes")?;
        self.assert(old.logged.is_none() || old.logged == new.logged, "a mark is never taken back")?;
        let is_freed = new.is_marked() && new.header.is_freed_by(self.shard_id.seat);
        let keeps_bytes = old.blob().is_none() || new.blob().is_some() || is_freed;
        self.assert(
            keeps_bytes || sabotaged(Sabotage::FreeDamaged),
            "a fragment goes only with its record, or for a sound copy",
        )
    }
}
