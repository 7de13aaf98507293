//! What lets the metadata service go back in time safely.
//!
//! The service goes back when `stripeline recover` starts it from an old copy, or when somebody puts old copies of
//! all the voters' directories in place. The storage servers do not go back with it. They remember a [`Stamp`], from
//! which the service can tell that it has forgotten something, and it then begins a new [`Era`].

use std::fmt;

use layout::GroupId;
use serde::{Deserialize, Serialize};

use crate::ids::TombstoneCursor;
use crate::{Epoch, Generation, ServerId};

/// Counts the times that the service has gone back. (PostgreSQL calls this a timeline.)
///
/// The era is the top bits of each counter that the service hands out, so whatever it hands out after a restore is
/// above whatever it has forgotten. For example, a file has had five truncates, of which a backup knows one. The
/// next truncate after the restore is not number 2, which the servers would ignore, but number 2^40 + 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u16);

/// The bits below the era, in 32-bit and in 64-bit counters.
const NARROW_BITS: u32 = 22;
const WIDE_BITS: u32 = 40;

impl Era {
    /// The last era that fits in a 32-bit counter.
    pub const MAX: Self = Self((1 << (u32::BITS - NARROW_BITS)) - 1);

    /// The era after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1)).min(Self::MAX)
    }

    /// The era whose range an epoch lies in.
    pub fn of_epoch(epoch: Epoch) -> Self {
        Self((epoch.0 >> NARROW_BITS) as u16)
    }

    /// The era whose range a generation lies in.
    pub fn of_generation(generation: Generation) -> Self {
        Self::of_counter(generation.0)
    }

    /// The era whose range a 64-bit counter lies in.
    pub fn of_counter(counter: u64) -> Self {
        Self(u16::try_from(counter >> WIDE_BITS).unwrap_or(u16::MAX))
    }

    /// Every group that is older than this era has at least this epoch in it.
    pub fn first_epoch(self) -> Epoch {
        Epoch(u32::from(self.0) << NARROW_BITS)
    }

    /// The least id of a group that is made in this era.
    pub fn first_group(self) -> GroupId {
        GroupId(u32::from(self.0) << NARROW_BITS)
    }

    /// Every truncate of this era has a later generation than this.
    pub fn base_generation(self) -> Generation {
        Generation(self.base())
    }

    /// The cursor of a server that has read none of this era's tombstones.
    pub fn base_cursor(self) -> TombstoneCursor {
        TombstoneCursor(self.base())
    }

    /// Where a 64-bit counter starts in this era.
    pub fn base(self) -> u64 {
        u64::from(self.0) << WIDE_BITS
    }

    /// Whether a 64-bit counter lies in this era's range.
    pub fn contains(self, counter: u64) -> bool {
        counter >> WIDE_BITS == u64::from(self.0)
    }
}

impl fmt::Display for Era {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// Names a run of `stripeline recover`, or is zero if there has been none. A later run has a greater id.
///
/// Each run founds a new Raft group. The voters of any earlier one stop as soon as their node hears of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoveryId(pub u64);

impl RecoveryId {
    /// A greater id, whatever the clock says.
    ///
    /// A run may not know of an earlier one, for example if every node is stopped and the same backup is used again.
    /// The upper half is therefore at least the time in seconds, so that the later run wins if the clocks are right.
    /// The random half keeps the two apart if they are not.
    pub fn next(self, unix_seconds: u64, random: u32) -> Self {
        // A clock that is far ahead must leave room for later runs.
        let by_clock = unix_seconds.min(u64::from(u32::MAX - (1 << 16))) << u32::BITS;
        Self((self.0 | u64::from(u32::MAX)).saturating_add(1).max(by_clock) | u64::from(random))
    }
}

/// A point in the service's history. Each storage server keeps the latest that it was given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The era.
    pub era: Era,
    /// The random number that the leader drew when it took over.
    pub leadership: u64,
    /// How many commands had been applied.
    pub position: u64,
    /// How many groups there were, so that a restored service can tell when it has heard of them all.
    pub groups: u32,
}

impl Stamp {
    /// Whether one leader gave out both. Their positions then say which is the later.
    pub fn has_leader_of(&self, other: &Self) -> bool {
        (self.era, self.leadership) == (other.era, other.leadership)
    }
}

/// What a leader has each storage server put on disk, with its stamp, before it does something that a restored service
/// must not be ignorant of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerList {
    /// Which one it is.
    pub id: ServerListId,
    /// Every storage server that has joined or is joining, with its address.
    pub servers: Vec<(ServerId, String)>,
    /// The recovery that founded the voters' group, once that is more than its one first voter.
    pub outgrown: Option<RecoveryId>,
}

/// Names a [`ServerList`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerListId {
    /// As in [`Stamp`].
    pub leadership: u64,
    /// Rises with each that this leader gives out.
    pub number: u64,
}

/// Which changes of members a group's descriptor descends from: the epoch of the last one in each era.
///
/// Epochs alone cannot order descriptors after a restore, because a restored service gives a high epoch to the stale
/// members that it remembers. The descriptor with the later change is the better one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Vec<(Era, Epoch)>);

impl Lineage {
    /// The last change. Members that the service has confirmed after a restore count as changed.
    pub fn last(&self) -> (Era, Epoch) {
        self.0.last().copied().unwrap_or_default()
    }

    /// Notes a change.
    pub fn record(&mut self, era: Era, epoch: Epoch) {
        self.0.retain(|&(earlier, _)| earlier < era);
        self.0.push((era, epoch));
    }

    /// Whether the service knew of all the changes in `other` when it made these.
    pub fn includes(&self, other: &Self) -> bool {
        let (era, epoch) = other.last();
        other.0.is_empty() || self.0.iter().any(|own| own.0 == era && own.1 >= epoch)
    }
}

/// Has a storage server put a stamp on disk. It refuses one from any leader but the one that it reports to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepStamp(pub Stamp);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_recovery_has_a_greater_id_if_it_knows_of_the_earlier_or_the_clocks_are_right() {
        let first = RecoveryId::default().next(1_800_000_000, u32::MAX);
        assert!(RecoveryId::default().next(1_800_000_001, 0) > first);
        assert!(first.next(0, 0) > first);
        let far_ahead = first.next(u64::MAX, u32::MAX);
        assert!(far_ahead.next(0, 0) > far_ahead);
    }

    #[test]
    fn a_change_made_in_ignorance_of_another_is_later_but_does_not_include_it() {
        let mut backup = Lineage::default();
        backup.record(Era(0), Epoch(5));
        let (mut forgotten, mut restored) = (backup.clone(), backup.clone());
        forgotten.record(Era(0), Epoch(9));
        restored.record(Era(1), Era(1).first_epoch());
        assert!(forgotten.includes(&backup) && restored.includes(&backup));
        assert!(restored.last() > forgotten.last());
        assert!(!restored.includes(&forgotten) && !backup.includes(&forgotten));
    }
}
