//! Which seats hold a chunk's records, as `scouting` has learnt before their bytes are wanted.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use protocol::resolve::{Plan, Source};
use protocol::{Seats, Version};

/// Holders are learnt ahead until this many reads in a row have found every record on its first seats.
const READS_TO_FORGET: u32 = 16;

/// The live records of one chunk, and the members that said that they hold each.
pub(crate) struct Holders {
    pub(crate) plan: Plan,
    /// The members that answered in time.
    pub(crate) heard: Seats,
}

impl Holders {
    /// Each record, highest first, with the range from its first live byte to its last.
    pub(crate) fn records(&self) -> impl Iterator<Item = (&Source, Range<u32>)> {
        self.plan.sources.iter().map(|source| (source, live_hull(source)))
    }

    /// The holders of one record, if it is among them.
    pub(crate) fn of(&self, version: Version) -> Option<Seats> {
        let nth = self.plan.sources.binary_search_by(|it| version.cmp(&it.header.version)).ok()?;
        Some(self.plan.sources[nth].holders)
    }

    /// How far into the chunk the answers reach.
    pub(crate) fn end(&self) -> u32 {
        self.plan.end
    }
}

/// From a source's first live byte to its last.
pub(crate) fn live_hull(source: &Source) -> Range<u32> {
    source.spans[0].start..source.spans[source.spans.len() - 1].end
}

/// Whether a file's reads have lately met *displaced* records, which are not on their first seats. While they have not, a guess
/// is right, and learning the holders would only cost messages.
#[derive(Default)]
pub(crate) struct Displacement(AtomicU32);

impl Displacement {
    pub(crate) fn note_read(&self, has_met_one: bool) {
        let left = if has_met_one { READS_TO_FORGET } else { self.0.load(Relaxed).saturating_sub(1) };
        self.0.store(left, Relaxed);
    }

    pub(crate) fn is_likely(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}
