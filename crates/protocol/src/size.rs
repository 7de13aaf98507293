//! The size rule. Size is computed, never stored.
//!
//! Whatever survives of earlier generations lies below the newest cut's size. So a file's size is the
//! greater of that size and the end of the complete records of the newest generation: its highest [`Reach`].

use layout::{Code, Seat};
use serde::{Deserialize, Serialize};

use crate::quorum::{Doubt, Tally, Verdict, weigh};
use crate::store::Extent;
use crate::{Cut, Generation, Header, Timestamp};

/// How far a file reaches, in one generation. Later generations outrank longer files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    /// The generation.
    pub generation: Generation,
    /// The file offset.
    pub end: u64,
}

impl From<&Header> for Reach {
    fn from(header: &Header) -> Self {
        Self { generation: header.version.generation, end: header.end() }
    }
}

impl From<&Cut> for Reach {
    fn from(cut: &Cut) -> Self {
        Self { generation: cut.generation, end: cut.size }
    }
}

/// What one member, one group or all of a file's groups know for certain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The highest reach of any cut or complete record.
    pub reach: Reach,
    /// The newest cut's generation.
    pub generation: Generation,
    /// The latest time in any header.
    pub written: Timestamp,
    /// Whether the file may have records beyond its first group.
    pub spilled: bool,
}

impl Outline {
    /// What the two know together.
    pub fn merge(self, other: Self) -> Self {
        Self {
            reach: self.reach.max(other.reach),
            generation: self.generation.max(other.generation),
            written: self.written.max(other.written),
            spilled: self.spilled || other.spilled,
        }
    }

    /// The size, unless a record has overtaken the cut that began its generation. That cut is on its way.
    pub fn size(&self) -> Option<Reach> {
        (self.reach.generation == self.generation).then_some(self.reach)
    }
}

/// Works out a file's outline in one group.
pub fn outline(code: Code, answers: &[(Seat, &Extent)]) -> Result<Outline, Doubt> {
    let heard: Vec<_> = answers.iter().map(|(seat, extent)| (*seat, extent.standing)).collect();
    if !heard.iter().map(|(_, standing)| *standing).collect::<Tally>().serves_read(code) {
        return Err(Doubt::TooFew);
    }
    let mut outline =
        answers.iter().map(|(_, extent)| extent.outline).fold(Outline::default(), Outline::merge);
    let sightings =
        answers.iter().flat_map(|(seat, extent)| extent.beyond.iter().map(|record| (*seat, record)));
    let mut records: Vec<_> = weigh(sightings).into_values().collect();
    records.sort_by_key(|(header, _)| Reach::from(*header));

    while let Some((header, evidence)) = records.pop_if(|(header, _)| Reach::from(*header) > outline.reach) {
        match evidence.verdict(header, &heard) {
            Verdict::Complete => outline.reach = Reach::from(header),
            Verdict::Absent => {}
            Verdict::Undecided if header.compacted => {}
            Verdict::Undecided => return Err(Doubt::Undecided(header.clone())),
        }
    }
    Ok(outline)
}
