//! How much of its layout a file has reached, so that work on a small file need not touch every group.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::chunks::{deal, locate};
use crate::{Code, GroupId, Layout};

/// The chunks that a file may have records in. It doubles as the file grows, so it changes only a few times.
///
/// The first two variants are encoded as the `false` and `true` with which disk format 9 said the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Width {
    /// The first.
    #[default]
    First,
    /// Any.
    All,
    /// So many, from the first on.
    Chunks(u16),
}

impl Width {
    /// The least that includes the chunk with this index, in a layout with so many groups.
    pub(crate) fn including(index: u64, groups: usize, first_code: Option<Code>) -> Self {
        let run = groups.saturating_sub(first_code.is_some().into());
        match u16::try_from(index).ok().and_then(|index| index.checked_add(1)?.checked_next_power_of_two()) {
            _ if index == 0 || groups == 1 => Self::First,
            Some(chunks) if usize::from(chunks) < run => Self::Chunks(chunks),
            _ => Self::All,
        }
    }

    fn rank(self) -> (u8, u16) {
        match self {
            Self::First => (0, 0),
            Self::Chunks(chunks) => (1, chunks),
            Self::All => (2, 0),
        }
    }
}

impl Ord for Width {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for Width {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Layout {
    /// The width that a file needs in order to be `size` bytes long.
    pub fn width_for(&self, size: u64) -> Width {
        let (index, _) = locate(self.chunk, self.largest_chunk(), size.saturating_sub(1));
        Width::including(index, self.groups.len(), self.first_code)
    }

    /// The groups that a file of this width may have records in. Its first group comes first.
    pub fn groups_within(&self, width: Width) -> Vec<GroupId> {
        let (first, count) = (self.first_group(), self.groups.len());
        let nth = |index| self.groups[deal(self.seed, count, self.code, self.first_code, index).0];
        match width {
            Width::First => vec![first],
            Width::Chunks(chunks) if usize::from(chunks) < count => {
                (0..chunks.max(1).into()).map(nth).collect()
            }
            _ => [first]
                .into_iter()
                .chain(self.groups.iter().copied().filter(|&group| group != first))
                .collect(),
        }
    }
}
