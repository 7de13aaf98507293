//! The size rule. Size is computed from records and cuts. The metadata service only caches it, for closed files.
//!
//! Whatever survives of earlier generations lies below the newest cut's size. So a file's size is the
//! greater of that size and the end of the complete records of the newest generation: its highest [`Reach`].

use layout::{Code, Seat, Width};
use serde::{Deserialize, Serialize};

use crate::extents::DataMap;
use crate::quorum::{Doubt, MemberState, Verdict, serve_read, weigh};
use crate::{Generation, Header, Sighting, Timestamp, Truncation};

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

impl From<&Truncation> for Reach {
    fn from(cut: &Truncation) -> Self {
        Self { generation: cut.generation, end: cut.size }
    }
}

/// How far some of a file's complete records and cuts reach, and the highest stamp in that generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// If they are all that the file has, this ends at its size.
    pub reach: Reach,
    /// See [`crate::file_time`].
    pub stamp: Timestamp,
}

impl Written {
    /// What the two have written together.
    pub fn merge(self, other: Self) -> Self {
        let (_, stamp) = (self.reach.generation, self.stamp).max((other.reach.generation, other.stamp));
        Self { reach: self.reach.max(other.reach), stamp }
    }
}

impl From<Outline> for Written {
    fn from(outline: Outline) -> Self {
        Self { reach: outline.reach, stamp: outline.written }
    }
}

/// One member's view of where a file ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    /// The member's standing.
    pub standing: MemberState,
    /// See [`crate::store::Found::is_unsure`].
    pub is_unsure: bool,
    /// What it knows for certain.
    pub outline: Outline,
    /// Its unmarked records that reach further.
    pub beyond: Vec<Sighting>,
    /// Its claims and releases that reach further, marked or not. They are not among `beyond`.
    pub claims: Vec<Sighting>,
    /// Whether a [`crate::FileEvent::WriteBarrier`] stands, so that a truncate may be about to change the size.
    pub is_barred: bool,
    /// The map of the whole file, for `st_blocks`, if that was asked for and takes only a few rows.
    pub data: Option<DataMap>,
}

/// What one member, one group or all of a file's groups know for certain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The highest reach of any cut or complete record.
    pub reach: Reach,
    /// The newest cut's generation.
    pub generation: Generation,
    /// The highest stamp of any record in the generation of `reach`. So a truncate outranks all earlier writes.
    pub written: Timestamp,
    /// Where the file may have records. Only its first group knows.
    pub width: Width,
}

impl From<&Header> for Outline {
    /// What a complete record shows.
    fn from(header: &Header) -> Self {
        if header.is_claim_or_release() {
            return Self::default();
        }
        Self { reach: Reach::from(header), written: header.time, ..Self::default() }
    }
}

impl Outline {
    /// What the two know together.
    pub fn merge(self, other: Self) -> Self {
        let Written { reach, stamp } = Written::from(self).merge(other.into());
        Self {
            reach,
            generation: self.generation.max(other.generation),
            written: stamp,
            width: self.width.max(other.width),
        }
    }

    /// The groups that a bar or a fencing token must reach. Disk format 9 let a file's size outgrow its width.
    pub fn groups_reached(&self, layout: &layout::Layout) -> Vec<layout::GroupId> {
        layout.groups_within(self.width.max(layout.width_for(self.reach.end)))
    }

    /// The size, unless a record has overtaken the cut that began its generation. That cut is on its way.
    pub fn size(&self) -> Option<Reach> {
        (self.reach.generation == self.generation).then_some(self.reach)
    }
}

/// Adds one group's outline to what is `known` for certain. A record that reaches no further than that need
/// not be decided, so of all the writes that are under way only the last few in the file are waited for.
///
/// Nor need one that reaches further than a record which was `doubted` when the group was last judged, for the same
/// caller. That was the furthest that can have been complete then, so a writer who goes on does not keep it waiting.
pub fn outline(
    code: Code,
    answers: &[(Seat, &Extent)],
    known: Outline,
    doubted: Option<Reach>,
) -> Result<Outline, Doubt> {
    let heard: Vec<_> = answers.iter().map(|(seat, extent)| (*seat, extent.standing)).collect();
    if !serve_read(code, answers.iter().map(|&(seat, extent)| (seat, extent.standing, extent.is_unsure))) {
        return Err(Doubt::TooFew);
    }
    let mut outline = answers.iter().map(|(_, extent)| extent.outline).fold(known, Outline::merge);
    let sightings =
        answers.iter().flat_map(|(seat, extent)| extent.beyond.iter().map(|record| (*seat, record)));
    let mut records: Vec<_> = weigh(sightings).into_values().collect();
    records.sort_by_key(|(header, _)| Reach::from(*header));

    while let Some((header, evidence)) = records.pop_if(|(header, _)| Reach::from(*header) > outline.reach) {
        match evidence.verdict(header, &heard) {
            Verdict::Complete => outline = outline.merge(Outline::from(header)),
            Verdict::Absent => {}
            Verdict::Undecided if header.is_compaction() => {}
            Verdict::Undecided if doubted.is_some_and(|doubted| Reach::from(header) > doubted) => {}
            Verdict::Undecided => return Err(Doubt::Undecided(header.clone())),
        }
    }
    Ok(outline)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sighting;
    use crate::quorum::MemberState::CaughtUp;
    use crate::samples::{CHUNK, code, header, held};

    /// A member that has the cut of one generation, and is sure of a reach in that or another.
    fn sure(cut: u64, generation: u64, end: u64) -> Extent {
        let reach = Reach { generation: Generation(generation), end };
        let outline = Outline { reach, generation: Generation(cut), ..Outline::default() };
        Extent {
            standing: CaughtUp,
            is_unsure: false,
            outline,
            beyond: Vec::new(),
            claims: Vec::new(),
            is_barred: false,
            data: None,
        }
    }

    fn holding(beyond: &[&Header]) -> Extent {
        Extent { beyond: beyond.iter().copied().map(held).collect::<Vec<Sighting>>(), ..sure(0, 0, 7) }
    }

    fn size(answers: &[Extent]) -> Result<Option<u64>, Doubt> {
        size_beside(0, answers)
    }

    /// The size, when another group is known to reach this far.
    fn size_beside(end: u64, answers: &[Extent]) -> Result<Option<u64>, Doubt> {
        let answers = Vec::from_iter(code().seats().zip(answers));
        outline(code(), &answers, sure(0, 0, end).outline, None).map(|it| it.size().map(|size| size.end))
    }

    #[test]
    fn a_record_need_not_be_decided_if_another_group_reaches_as_far() {
        let record = header(0, 1, 0..50);
        let answers = [holding(&[&record]), holding(&[&record]), holding(&[])];
        assert_eq!(size_beside(CHUNK + 49, &answers), Err(Doubt::Undecided(record)));
        assert_eq!(size_beside(CHUNK + 50, &answers), Ok(Some(CHUNK + 50)));
        assert_eq!(size_beside(CHUNK + 50, &answers[..2]), Err(Doubt::TooFew));
    }

    #[test]
    fn a_record_need_not_be_decided_if_it_came_after_the_first_look() {
        let (first, next) = (header(0, 1, 0..50), header(0, 2, 50..90));
        let both = holding(&[&first, &next]);
        let judge = |third: Extent| {
            let answers = Vec::from_iter(code().seats().zip([&both, &both, &third]));
            outline(code(), &answers, Outline::default(), Some(Reach::from(&first))).map(|it| it.reach.end)
        };
        assert_eq!(judge(holding(&[])), Err(Doubt::Undecided(first.clone())));
        assert_eq!(judge(holding(&[&first])), Ok(CHUNK + 50));
    }

    #[test]
    fn one_members_word_is_enough_once_a_read_quorum_has_answered() {
        assert_eq!(size(&[sure(0, 0, 5), sure(0, 0, 9)]), Err(Doubt::TooFew));
        assert_eq!(size(&[sure(0, 0, 5), sure(0, 0, 9), sure(0, 0, 0)]), Ok(Some(9)));
    }

    #[test]
    fn a_truncate_outranks_a_longer_file_and_its_undecided_records() {
        let old = header(0, 1, 0..50);
        assert_eq!(size(&[holding(&[&old]), holding(&[&old]), sure(1, 1, 3)]), Ok(Some(3)));
    }

    #[test]
    fn there_is_no_size_while_a_record_is_ahead_of_its_cut() {
        assert_eq!(size(&[sure(0, 1, 5), sure(0, 0, 9), sure(0, 0, 9)]), Ok(None));
    }

    #[test]
    fn the_furthest_record_that_is_not_absent_decides_whatever_its_version() {
        let (near, far) = (header(0, 2, 0..10), header(0, 1, 0..50));
        let (one, both) = (holding(&[&near]), holding(&[&near, &far]));
        assert_eq!(size(&[both.clone(), one.clone(), one.clone()]), Ok(Some(CHUNK + 10)));
        assert_eq!(size(&[both.clone(), both.clone(), one]), Err(Doubt::Undecided(far)));
        assert_eq!(size(&[both.clone(), both.clone(), both]), Ok(Some(CHUNK + 50)));
    }

    #[test]
    fn a_record_with_no_bytes_counts_and_an_unfinished_compaction_does_not() {
        let (empty, compaction) =
            (header(0, 1, 20..20), Header { kind: crate::RecordKind::Compaction, ..header(0, 2, 0..50) });
        assert_eq!(size(&[0; 3].map(|_| holding(&[&empty, &compaction]))), Ok(Some(CHUNK + 20)));
    }
}
