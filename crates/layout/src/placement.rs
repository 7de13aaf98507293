//! A layout in the short form in which it is stored and sent. A server checks a guest's records against this form.

use serde::{Deserialize, Serialize};

use crate::chunks::{deal, least_groups, locate};
use crate::{Chunk, Code, Error, GroupId, Layout, MAX_GROUPS, Stripe, Width};

/// The same information as a [`Layout`]. It takes about 20 bytes for a file that is striped over every group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    code: Code,
    first_code: Option<Code>,
    unit: u32,
    chunk: u32,
    large_chunk: Option<u32>,
    seed: u64,
    /// The layout's groups, as runs of consecutive ids: the first of each, and how many it has.
    runs: Vec<(GroupId, u16)>,
}

impl From<&Layout> for Placement {
    fn from(layout: &Layout) -> Self {
        let &Layout { code, first_code, unit, chunk, large_chunk, seed, ref groups } = layout;
        let runs = groups.chunk_by(|group, next| group.0.checked_add(1) == Some(next.0));
        let runs = runs.flat_map(|run| run.chunks(u16::MAX.into())).map(|run| (run[0], run.len() as u16));
        Self { code, first_code, unit, chunk, large_chunk, seed, runs: runs.collect() }
    }
}

impl From<Layout> for Placement {
    fn from(layout: Layout) -> Self {
        Self::from(&layout)
    }
}

impl TryFrom<Placement> for Layout {
    type Error = Error;

    fn try_from(placement: Placement) -> Result<Self, Error> {
        let Placement { code, first_code, unit, chunk, large_chunk, seed, .. } = placement;
        if placement.group_count() > MAX_GROUPS {
            return Err(Error::Groups);
        }
        Ok(Self { code, first_code, unit, chunk, large_chunk, seed, groups: placement.groups().collect() })
    }
}

impl Placement {
    /// Whether the layout puts a record of this geometry in this group, and within this width. The rotation is part of the geometry,
    /// so this also fixes which seat holds which bytes.
    pub fn admits(&self, group: GroupId, stripe: &Stripe, width: Width) -> bool {
        stripe.fits(self.first_code.filter(|_| stripe.chunk.start == 0).unwrap_or(self.code))
            && self.chunk_at(stripe.chunk.start + u64::from(stripe.range.end.saturating_sub(1)), width)
                == Some((group, stripe.chunk))
    }

    /// The chunk that holds `offset`, and its group. `None` if it is beyond the width, or the layout has no groups or no chunk size.
    fn chunk_at(&self, offset: u64, width: Width) -> Option<(GroupId, Chunk)> {
        let (groups, large) = (self.group_count(), self.large_chunk.unwrap_or(self.chunk));
        (groups >= least_groups(self.first_code) && self.chunk > 0 && large > 0).then_some(())?;
        let (index, span) = locate(self.chunk, large, offset);
        (Width::including(index, groups, self.first_code) <= width).then_some(())?;
        let (dealt, rotation) = deal(self.seed, groups, self.code, self.first_code, index);
        Some((self.groups().nth(dealt)?, Chunk { start: span.start, unit: self.unit, rotation }))
    }

    fn group_count(&self) -> usize {
        self.runs.iter().map(|&(_, len)| usize::from(len)).sum()
    }

    fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.runs.iter().flat_map(|&(first, len)| (first.0..=u32::MAX).take(len.into())).map(GroupId)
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
            let layout =
                Layout { code, first_code, unit: 4, chunk: 16, large_chunk: Some(64), groups, seed: 9 };
            let placement = Placement::from(&layout);
            for piece in layout.pieces(0..5000) {
                let stripe = Stripe {
                    code: layout.code_at(piece.chunk.start),
                    chunk: piece.chunk,
                    range: piece.range,
                    salt: 0,
                };
                let admitting =
                    (0..9).map(GroupId).filter(|&group| placement.admits(group, &stripe, Width::All));
                assert_eq!(placement.admits(piece.group, &stripe, Width::First), piece.chunk.start == 0);
                assert_eq!(Vec::from_iter(admitting), [piece.group]);
            }
        }
    }
}
