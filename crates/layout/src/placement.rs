//! A layout in the short form that a capability carries, so that a server can check where a record belongs.

use serde::{Deserialize, Serialize};

use crate::chunks::deal;
use crate::{Chunk, Code, GroupId, Layout, Stripe};

/// The same information as a [`Layout`]. It takes about 20 bytes for a file that is striped over every group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    code: Code,
    unit: u32,
    chunk: u32,
    seed: u64,
    /// The layout's groups begin with 0, 1, 2 and so on, up to but not including this.
    consecutive: u32,
    /// The groups that follow those.
    others: Vec<GroupId>,
}

impl From<&Layout> for Placement {
    fn from(layout: &Layout) -> Self {
        let &Layout { code, unit, chunk, seed, ref groups } = layout;
        let consecutive = groups.iter().zip(0..).take_while(|(group, nth)| group.0 == *nth).count();
        let others = groups[consecutive..].to_vec();
        Self { code, unit, chunk, seed, consecutive: consecutive as u32, others }
    }
}

impl Placement {
    /// Whether the layout puts a record of this geometry in this group. The rotation is part of the geometry,
    /// so this also fixes which seat holds which bytes.
    pub fn admits(&self, group: GroupId, stripe: &Stripe) -> bool {
        stripe.code == self.code
            && stripe.range.end <= self.chunk
            && self.chunk_at(stripe.chunk.start) == Some((group, stripe.chunk))
    }

    /// Whether this group holds the file's first chunk.
    pub fn begins_in(&self, group: GroupId) -> bool {
        self.chunk_at(0).is_some_and(|(first, _)| first == group)
    }

    /// The chunk that holds `offset`, and its group. `None` if the layout has no groups or no chunk size.
    fn chunk_at(&self, offset: u64) -> Option<(GroupId, Chunk)> {
        let groups = Some(self.consecutive as usize + self.others.len()).filter(|&groups| groups > 0)?;
        let index = offset.checked_div(self.chunk.into())?;
        let (dealt, rotation) = deal(self.seed, groups, self.code, index);
        let listed = dealt.checked_sub(self.consecutive as usize);
        let group = listed.map_or(GroupId(dealt as u32), |nth| self.others[nth]);
        Some((group, Chunk { start: index * u64::from(self.chunk), unit: self.unit, rotation }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_placement_admits_each_chunk_in_the_group_that_the_layout_gives_it_and_in_no_other() {
        for groups in [vec![0, 1, 2, 3], vec![0, 1, 7], vec![5, 2]] {
            let groups = groups.into_iter().map(GroupId).collect();
            let layout = Layout { code: Code::new(2, 2).unwrap(), unit: 4, chunk: 16, groups, seed: 9 };
            let placement = Placement::from(&layout);
            for piece in layout.pieces(0..400) {
                let stripe = Stripe { code: layout.code, chunk: piece.chunk, range: piece.range, salt: 0 };
                let admitting = (0..9).map(GroupId).filter(|&group| placement.admits(group, &stripe));
                assert_eq!(Vec::from_iter(admitting), [piece.group]);
            }
        }
    }
}
