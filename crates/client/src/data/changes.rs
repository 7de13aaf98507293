//! Finds out afterwards what has changed a range of a file, for a cache that may have missed the notices.

use std::ops::Range;

use layout::Piece;
use protocol::{Generation, Truncation, Version, WriterId};

use crate::{File, Result};

/// A moment in a file's history, as this client knows it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    pub(super) generation: Generation,
    /// No earlier write of this client's has a higher counter. Others' writes compare by their clocks.
    pub(super) counter: u64,
}

impl Moment {
    /// The same moment for truncates, and a later one for writes.
    pub fn until(self, end: Self) -> Self {
        Self { counter: end.counter, ..self }
    }
}

/// The truncates that cover any of a range, and the writes that its bytes are from. Compacted writes are left out.
pub struct Changes {
    cuts: Vec<Truncation>,
    writes: Vec<(Range<u64>, Version)>,
    own: WriterId,
}

impl Changes {
    /// The bytes that truncates or this client's own writes have replaced since then.
    pub fn replaced_since(&self, moment: Moment) -> impl Iterator<Item = Range<u64>> {
        let cuts = self.cuts.iter().filter(move |cut| cut.generation > moment.generation);
        cuts.map(|cut| cut.from..u64::MAX).chain(self.written_since(moment, true))
    }

    /// The bytes that other clients have written since then.
    pub fn written_by_others_since(&self, moment: Moment) -> impl Iterator<Item = Range<u64>> {
        self.written_since(moment, false)
    }

    fn written_since(&self, moment: Moment, is_own: bool) -> impl Iterator<Item = Range<u64>> {
        let is_such = move |version: &Version| {
            version.counter > moment.counter && (version.writer == self.own) == is_own
        };
        self.writes.iter().filter(move |(_, version)| is_such(version)).map(|(range, _)| range.clone())
    }
}

impl File {
    /// It reads the range once more.
    pub async fn changes_in(&self, range: Range<u64>) -> Result<Changes> {
        let mut changes = Changes { cuts: Vec::new(), writes: Vec::new(), own: self.writer() };
        for piece in self.layout().pieces(range) {
            changes.writes.extend(self.origins(&piece).await?);
            // Only the first group is sure to have every cut.
            let piece = Piece { group: self.layout().first_group(), ..piece };
            changes.cuts.extend(self.read_with_origins(&piece).await?.1.cuts);
        }
        Ok(changes)
    }
}
