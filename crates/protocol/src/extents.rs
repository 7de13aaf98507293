//! Where a file has data, and so where it has holes.
//!
//! A program such as `cp` skips a hole without reading it. So a hole needs the evidence of a read that returns zeros: a read
//! quorum of its group has no record there. Each member lists the ranges of all its records, decided or not, and the file has
//! data in the *union* of the lists. No one list would do, because every member may lack a different record.
//!
//! The members need not answer at the same moment. Each drops a complete record only for a cut, or for other records that it
//! knows and that cover the same bytes, such as a compaction. So a byte stays in the list of a member that once had it.

use std::ops::Range;

use layout::{Code, Seat, Width};
use serde::{Deserialize, Serialize};

use crate::quorum::{Doubt, MemberState, serve_read};
use crate::{At, FileId, Generation, Sabotage, sabotaged};

/// Asks a server where files have data in some of its groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListData {
    /// Each is a group, a file and a range of its offsets, in the order of the answers.
    pub items: Vec<(At, FileId, Range<u64>)>,
    /// About how many chunks and records to look at for each. The server has a limit of its own.
    pub rows: u32,
    /// What to make of the bytes of open claims.
    pub claims: OpenClaims,
}

/// Whether a listing takes the bytes of open [claims](crate::claim) for data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OpenClaims {
    /// Their holder may have buffered writes there, so a copier must not skip them.
    AreData,
    /// A stream claims tens of MiB that it may never write, and a member that has yet to hear of their release still lists them.
    /// So a quota counts only what has been flushed.
    AreHoles,
}

/// One member's answer to an item of a [`ListData`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    /// The item's file.
    pub file: FileId,
    /// The member's standing.
    pub standing: MemberState,
    /// See [`crate::store::Found::is_unsure`].
    pub is_unsure: bool,
    /// That of the newest cut that it knows.
    pub generation: Generation,
    /// The file's width, if this is its first group.
    pub width: Width,
    /// Where it has records.
    pub map: DataMap,
}

/// The data in the first part of a range of a file. It may take holes for data, but never the reverse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataMap {
    /// File offsets, in order. No two touch.
    pub data: Vec<Range<u64>>,
    /// It says nothing of the offsets from here on.
    pub end: u64,
    /// Whether it may shrink with no change to the file, as when an undecided record is dropped.
    pub is_provisional: bool,
}

impl DataMap {
    /// No data before `end`.
    pub fn hole_until(end: u64) -> Self {
        Self { data: Vec::new(), end, is_provisional: false }
    }

    /// The data of any of these maps, as far as all of them reach. Their ranges may be in any order.
    pub fn union<'a>(maps: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = Self::hole_until(u64::MAX);
        for map in maps {
            all.data.extend_from_slice(&map.data);
            (all.end, all.is_provisional) = (all.end.min(map.end), all.is_provisional || map.is_provisional);
        }
        all.data.iter_mut().for_each(|range| range.end = range.end.min(all.end));
        all.data.retain(|range| !range.is_empty());
        all.data.sort_by_key(|range| range.start);
        all.data.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        all
    }

    /// A group's map, if enough of its members have answered.
    pub fn of_group(code: Code, answers: &[(Seat, &Listed)]) -> Result<Self, Doubt> {
        if let (Some((_, one)), true) = (answers.first(), sabotaged(Sabotage::ListHolesFromOneMember)) {
            return Ok(one.map.clone());
        }
        if !serve_read(code, answers.iter().map(|&(seat, it)| (seat, it.standing, it.is_unsure))) {
            return Err(Doubt::TooFew);
        }
        let mut map = Self::union(answers.iter().map(|(_, listed)| &listed.map));
        // A member that has missed a cut still lists what was cut off.
        map.is_provisional |= answers.windows(2).any(|pair| pair[0].1.generation != pair[1].1.generation);
        Ok(map)
    }

    /// The length of all its data.
    pub fn bytes(&self) -> u64 {
        self.data.iter().map(|range| range.end - range.start).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::code;

    fn listed(data: &[Range<u64>], end: u64) -> Listed {
        let (map, (generation, width)) =
            (DataMap { data: data.to_vec(), ..DataMap::hole_until(end) }, Default::default());
        Listed { file: FileId(1), standing: MemberState::CaughtUp, is_unsure: false, generation, width, map }
    }

    #[test]
    fn a_hole_is_where_no_member_of_a_read_quorum_has_a_record() {
        let lists = [listed(&[0..10, 40..90], 100), listed(&[5..20, 70..80], 100), listed(&[], 60)];
        let answers = Vec::from_iter(code().seats().zip(&lists));
        assert_eq!(DataMap::of_group(code(), &answers[1..]), Err(Doubt::TooFew));
        assert_eq!(DataMap::of_group(code(), &answers), Ok(listed(&[0..20, 40..60], 60).map));
    }
}
