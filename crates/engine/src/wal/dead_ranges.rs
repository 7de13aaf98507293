//! The parts of the log that [garbage collection](super::gc) has yet to visit.

use std::collections::BTreeMap;

use host::BLOCK;
use serde::{Deserialize, Serialize};

use crate::wal::segments::SegmentId;

/// Litter is remembered by the zones of a segment that it begins in.
pub(crate) const ZONE: u64 = 1 << 20;

/// Why a zone needs sweeping.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// Its table changes have reached the index.
    Indexed,
    /// A blob in it was freed.
    Freed,
}

impl Cause {
    /// Most batches leave a block or two of changes, and a hole for each would cost more than it saves.
    pub(crate) fn least_hole(self) -> u64 {
        match self {
            Self::Indexed => 16 * BLOCK as u64,
            Self::Freed => BLOCK as u64,
        }
    }
}

pub(crate) type Zones = BTreeMap<u64, Cause>;

/// The parts of the log that may hold space to give back.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeadRanges(pub(super) BTreeMap<SegmentId, Zones>);

impl DeadRanges {
    pub(crate) fn with(mut self, other: &Self) -> Self {
        for (&segment, zones) in &other.0 {
            zones.iter().for_each(|(&zone, &cause)| self.add(segment, zone, cause));
        }
        self
    }

    /// Takes the first segment from `turn` on, going round at the end.
    pub(crate) fn take_from(&mut self, turn: SegmentId) -> Option<(SegmentId, Zones)> {
        let (&segment, _) = self.0.range(turn..).chain(&self.0).next()?;
        self.0.remove_entry(&segment)
    }

    pub(crate) fn add(&mut self, segment: SegmentId, zone: u64, cause: Cause) {
        let known = self.0.entry(segment).or_default().entry(zone).or_insert(cause);
        *known = cause.max(*known);
    }
}
