//! The read rule: which record each byte comes from.

use std::cmp::Reverse;
use std::ops::Range;

use layout::{Code, Seat};

use crate::quorum::{Doubt, Tally, Verdict, weigh};
use crate::store::Found;
use crate::{Generation, Header, Ranges, Seats};

/// Where the bytes of a range are.
#[derive(Clone, Debug)]
pub struct Plan {
    /// How far the answers reach. A member with very many records answers for a prefix of the range.
    pub end: u32,
    /// The newest truncate that any of them knows.
    pub generation: Generation,
    /// The records that supply bytes. What they leave is covered by no record.
    pub sources: Vec<Source>,
    /// Whether a writer's record was passed over as absent. It could yet become complete.
    pub passed_over: bool,
}

/// A complete record, and the bytes for which it is the highest.
#[derive(Clone, Debug)]
pub struct Source {
    /// The record.
    pub header: Header,
    /// Its live bytes, in order.
    pub spans: Vec<Range<u32>>,
    /// Members that said that they have their fragment.
    pub holders: Seats,
}

/// Takes for each byte of `range`, in the chunk at file offset `chunk`, the highest record that is not absent.
pub fn resolve(code: Code, chunk: u64, range: Range<u32>, answers: &[(Seat, &Found)]) -> Result<Plan, Doubt> {
    let heard: Vec<_> = answers.iter().map(|(seat, found)| (*seat, found.standing)).collect();
    if !heard.iter().map(|(_, standing)| *standing).collect::<Tally>().serves_read(code) {
        return Err(Doubt::TooFew);
    }
    let end = answers.iter().map(|(_, found)| found.end).fold(range.end, u32::min);
    let generation = answers.iter().map(|(_, found)| found.generation).max().unwrap_or_default();
    let mut cuts: Vec<_> = answers.iter().flat_map(|(_, found)| &found.cuts).collect();
    cuts.sort_by_key(|cut| Reverse(cut.generation));
    let mut cuts = cuts.into_iter().peekable();
    let sightings =
        answers.iter().flat_map(|(seat, found)| found.records.iter().map(|record| (*seat, record)));

    let mut left = Ranges::new(range.start..end);
    let (mut sources, mut passed_over) = (Vec::new(), false);
    for (header, evidence) in weigh(sightings).into_values().rev() {
        while let Some(cut) = cuts.next_if(|cut| cut.version() > header.version) {
            left.take(&cut.range_in(chunk));
        }
        if !left.meets(&header.range()) {
            continue;
        }
        match evidence.verdict(header, &heard) {
            Verdict::Complete => {
                let spans = left.take(&header.range());
                sources.push(Source { header: header.clone(), spans, holders: evidence.holders });
            }
            Verdict::Absent => passed_over |= !header.compacted,
            Verdict::Undecided if header.compacted => {}
            Verdict::Undecided => return Err(Doubt::Undecided(header.clone())),
        }
    }
    Ok(Plan { end, generation, sources, passed_over })
}
