//! What can be told of a file's *allocated* bytes, those that are not in holes, without asking the storage servers.
//!
//! Each writer reports a [`Footprint`] when it ends, and those add up to the file's [`Bounds`]. For example, a new file that
//! is truncated to 100 GiB has a ceiling of 0. A writer of 1 MiB in its middle raises that to 1 MiB. If the bounds do not meet,
//! the metadata service has the file measured.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::size::{Reach, Written};

/// A hole is reported only in whole, aligned blocks of this size, or up to the end of the file.
pub const HOLE_BLOCK: u64 = 4096;

/// Which bytes a writer has written. This is disk format, since commands hold it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// It wrote at most this many different bytes.
    pub bytes: u64,
    /// It wrote all of these, in the generation that its report names.
    pub run: Range<u64>,
}

/// All that a writer tells the service when it ends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriterReport {
    /// How far it knows the file to reach.
    pub written: Written,
    /// What it wrote.
    pub footprint: Footprint,
}

/// What a file's truncates and ended writers have left. The default says nothing. This is disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// It has no hole before this offset.
    pub solid: u64,
    /// It has at most this many allocated bytes.
    pub ceiling: Option<u64>,
}

impl Bounds {
    /// Those of a new file.
    pub const EMPTY: Self = Self { solid: 0, ceiling: Some(0) };

    /// Whether they meet, so that there is nothing to measure.
    pub fn are_exact(self) -> bool {
        self.ceiling == Some(self.solid)
    }

    /// After a truncate.
    pub fn after_cut(self, size: u64) -> Self {
        Self { solid: self.solid.min(size), ceiling: Some(self.ceiling.unwrap_or(size).min(size)) }
    }

    /// After a writer has ended. `size` is the file's with that report, if it is known.
    pub fn after_report(self, report: &WriterReport, size: Option<Reach>) -> Self {
        let Footprint { bytes, run } = &report.footprint;
        let ceiling = self.ceiling.map(|ceiling| ceiling.saturating_add(*bytes));
        let Some(Reach { generation, end }) = size else { return Self { ceiling, ..self } };
        let solid = match run {
            // A later truncate may have cut the run off.
            _ if run.is_empty() || report.written.reach.generation != generation => self.solid,
            _ if end <= HOLE_BLOCK => end,
            run if run.start <= self.solid => run.end.max(self.solid).min(end),
            _ => self.solid,
        };
        Self { solid, ceiling: Some(ceiling.unwrap_or(end).min(end).max(solid)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Generation;

    const MIB: u64 = 1 << 20;

    fn after(bounds: Bounds, run: Range<u64>, size: Reach) -> Bounds {
        let footprint = Footprint { bytes: run.end - run.start, run };
        bounds.after_report(&WriterReport { written: Written::default(), footprint }, Some(size))
    }

    fn uncut(end: u64) -> Reach {
        Reach { end, ..Reach::default() }
    }

    #[test]
    fn a_file_that_is_written_appended_to_and_overwritten_needs_no_measuring() {
        let mut bounds = Bounds::EMPTY;
        for (run, size) in [(0..MIB, MIB), (MIB..3 * MIB, 3 * MIB), (5..MIB, 3 * MIB)] {
            bounds = after(bounds, run, uncut(size));
            assert_eq!(bounds, Bounds { solid: size, ceiling: Some(size) });
        }
        assert!(bounds.after_cut(MIB).after_cut(9 * MIB).are_exact());
        assert!(after(Bounds::EMPTY, 90..100, uncut(100)).are_exact());
    }

    #[test]
    fn overlapping_writers_raise_the_ceiling_but_do_not_make_a_file_dense() {
        let twice = [0; 2].iter().fold(Bounds::EMPTY, |it, _| after(it, MIB..2 * MIB, uncut(2 * MIB)));
        assert_eq!(twice, Bounds { solid: 0, ceiling: Some(2 * MIB) });
    }

    #[test]
    fn a_run_from_before_a_truncate_is_not_solid() {
        let cut = Reach { generation: Generation(1), end: 2 * MIB };
        assert_eq!(after(Bounds::EMPTY, 0..MIB, cut), Bounds { solid: 0, ceiling: Some(MIB) });
    }
}
