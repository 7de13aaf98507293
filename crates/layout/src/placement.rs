//! A layout in the short form that a capability carries, so that a server can check where a record belongs.

use serde::{Deserialize, Serialize};

use crate::chunks::{deal, least_groups};
use crate::{Chunk, Code, GroupId, Layout, Stripe};

/// The same information as a [`Layout`]. It takes about 20 bytes for a file that is striped over every group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    code: Code,
    first_code: Option<Code>,
    unit: u32,
    chunk: u32,
    seed: u64,
    /// The layout's groups, as runs of consecutive ids: the first of each, and how many it has.
    runs: Vec<(GroupId, u16)>,
}

impl From<&Layout> for Placement {
    fn from(layout: &Layout) -> Self {
        let &Layout { code, first_code, unit, chunk, seed, ref groups } = layout;
        let runs = groups.chunk_by(|group, next| group.0.checked_add(1) == Some(next.0));
        let runs = runs.flat_map(|run| run.chunks(u16::MAX.into())).map(|run| (run[0], run.len() as u16));
        Self { code, first_code, unit, chunk, seed, runs: runs.collect() }
    }
}

impl Placement {
    /// Whether the layout puts a record of this geometry in this group. The rotation is part of the geometry,
    /// so this also fixes which seat holds which bytes.
    pub fn admits(&self, group: GroupId, stripe: &Stripe) -> bool {
        stripe.code == self.first_code.filter(|_| stripe.chunk.start == 0).unwrap_or(self.code)
            && stripe.range.end <= self.chunk
            && self.chunk_at(stripe.chunk.start) == Some((group, stripe.chunk))
    }

    /// Whether this group holds the file's first chunk.
    pub fn begins_in(&self, group: GroupId) -> bool {
        self.chunk_at(0).is_some_and(|(first, _)| first == group)
    }

    /// The chunk that holds `offset`, and its group. `None` if the layout has no groups or no chunk size.
    fn chunk_at(&self, offset: u64) -> Option<(GroupId, Chunk)> {
        let groups = self.runs.iter().map(|&(_, len)| usize::from(len)).sum();
        (groups >= least_groups(self.first_code)).then_some(())?;
        let index = offset.checked_div(self.chunk.into())?;
        let (dealt, rotation) = deal(self.seed, groups, self.code, self.first_code, index);
        let mut ids = self.runs.iter().flat_map(|&(first, len)| first.0..first.0.saturating_add(len.into()));
        Some((
            GroupId(ids.nth(dealt)?),
            Chunk { start: index * u64::from(self.chunk), unit: self.unit, rotation },
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_placement_admits_each_chunk_in_the_group_that_the_layout_gives_it_and_in_no_other() {
        let lists: [&[u32]; 4] = [&[0, 1, 2, 3], &[0, 1, 7], &[5, 2], &[8, 2, 3, 4, 6, 7]];
        for (groups, first_code) in lists.into_iter().flat_map(|it| [(it, None), (it, Some(Code::COPIES))]) {
            let (code, groups) = (Code::new(2, 2).unwrap(), groups.iter().copied().map(GroupId).collect());
            let layout = Layout { code, first_code, unit: 4, chunk: 16, groups, seed: 9 };
            let placement = Placement::from(&layout);
            for piece in layout.pieces(0..400) {
                let stripe = Stripe {
                    code: layout.code_at(piece.chunk.start),
                    chunk: piece.chunk,
                    range: piece.range,
                    salt: 0,
                };
                let admitting = (0..9).map(GroupId).filter(|&group| placement.admits(group, &stripe));
                assert_eq!(Vec::from_iter(admitting), [piece.group]);
            }
        }
    }
}
