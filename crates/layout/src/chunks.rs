//! The first level of striping: a file is cut into chunks, and the chunks are dealt to groups.
//!
//! Invariants: each *run* of G chunks gives one chunk to each of the layout's G groups, in an order
//! drawn afresh from the seed; and a group's rotation steps by one from each run to the next.
//!
//! A layout may set one more group aside for the first chunk, so that a small file never touches a wide group. That
//! group takes no part in the runs, and the first run lacks its first chunk.
//!
//! The first [`SMALL_CHUNKS`] chunks spread a small shared file evenly over many groups. Later ones may be larger, so that fewer
//! calls are cut in two.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Code, Error, Placement};

/// The stripe unit of a file that asks for no other.
pub const DEFAULT_UNIT: u32 = 4096;
/// The largest chunk, and so the largest record.
pub const MAX_CHUNK: u32 = 16 << 20;
/// No byte of a file lies at or beyond this offset.
pub const MAX_FILE_SIZE: u64 = i64::MAX as u64;
/// The most groups that one file can spread over.
pub const MAX_GROUPS: usize = 1 << 16;

/// How many chunks come before the first large one. With 16, a file of 512 MiB loaded 17 servers unevenly by over a tenth.
pub const SMALL_CHUNKS: u64 = 256;

const USUAL_CHUNK: u64 = 4 << 20;
/// A large chunk is this many small ones, if [`MAX_CHUNK`] allows.
const GROWTH: u32 = 4;

/// Names a group: an ordered list of servers, which the metadata service keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// All that a client needs to find any byte of a file. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Placement", try_from = "Placement")]
pub struct Layout {
    /// The code of each of the groups, except as `first_code` says. For one record, use [`Layout::code_at`].
    pub code: Code,
    /// If set, `groups[0]` has this code, and holds the first chunk and no other.
    pub first_code: Option<Code>,
    /// The bytes that go to one column before the next takes its turn.
    pub unit: u32,
    /// The bytes that go to one group before another takes its turn. For one chunk, use [`Layout::chunk_at`].
    pub chunk: u32,
    /// If set, the size of every chunk after the first [`SMALL_CHUNKS`]. It is a multiple of `chunk`.
    pub large_chunk: Option<u32>,
    /// The groups that hold the file.
    pub groups: Vec<GroupId>,
    /// Decides the order in which chunks are dealt.
    pub seed: u64,
}

/// What a group must know of a chunk to place its bytes, without the file's layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    /// The file offset of its first byte.
    pub start: u64,
    /// The file's stripe unit.
    pub unit: u32,
    /// The seat that has column 0.
    pub rotation: u8,
}

/// The part of a range of a file that falls in one chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The group that holds the chunk.
    pub group: GroupId,
    /// The chunk.
    pub chunk: Chunk,
    /// The bytes, counted from the start of the chunk.
    pub range: Range<u32>,
}

impl Piece {
    /// The same bytes, counted from the start of the file.
    pub fn in_file(&self) -> Range<u64> {
        self.chunk.start + u64::from(self.range.start)..self.chunk.start + u64::from(self.range.end)
    }
}

impl Layout {
    /// The usual chunk size, about 4 MiB, in whole rows of units. [`Layout::check`] judges the unit.
    pub fn chunk_for(code: Code, unit: u32) -> u32 {
        let row = (code.k() as u64 * u64::from(unit)).max(1);
        u32::try_from((USUAL_CHUNK / row).max(1) * row).unwrap_or(u32::MAX)
    }

    /// The usual size of a large chunk, if there can be one.
    pub fn large_chunk_for(chunk: u32) -> Option<u32> {
        let factor = MAX_CHUNK.checked_div(chunk)?.min(GROWTH);
        (factor > 1).then_some(chunk * factor)
    }

    /// Refuses a layout that cannot place every byte.
    pub fn check(&self) -> Result<(), Error> {
        let row = row_len(self.code, self.unit)?;
        for (chunk, row) in [(self.chunk, row), (self.largest_chunk(), self.chunk)] {
            if !(row..=MAX_CHUNK).contains(&chunk) || !chunk.is_multiple_of(row) {
                return Err(Error::Chunk { chunk, row });
            }
        }
        row_len(self.code_at(0), self.unit)?;
        let distinct = BTreeSet::from_iter(&self.groups).len();
        if !(least_groups(self.first_code)..=MAX_GROUPS).contains(&distinct) || distinct != self.groups.len()
        {
            return Err(Error::Groups);
        }
        Ok(())
    }

    /// Cuts a range of the file at the edges of chunks.
    pub fn pieces(&self, mut range: Range<u64>) -> impl Iterator<Item = Piece> {
        std::iter::from_fn(move || {
            if range.is_empty() {
                return None;
            }
            let mut piece = self.piece_at(range.start);
            piece.range.end = (range.end.min(self.chunk_at(range.start).end) - piece.chunk.start) as u32;
            range.start = piece.in_file().end;
            Some(piece)
        })
    }

    /// The empty piece that starts at `offset`.
    pub fn piece_at(&self, offset: u64) -> Piece {
        let (index, span) = locate(self.chunk, self.largest_chunk(), offset);
        let within = offset - span.start;
        let (dealt, rotation) = deal(self.seed, self.groups.len(), self.code, self.first_code, index);
        Piece {
            group: self.groups[dealt],
            chunk: Chunk { start: offset - within, unit: self.unit, rotation },
            range: within as u32..within as u32,
        }
    }

    /// The file offsets of the chunk that holds `offset`.
    pub fn chunk_at(&self, offset: u64) -> Range<u64> {
        locate(self.chunk, self.largest_chunk(), offset).1
    }

    /// The size of the file's later chunks.
    pub fn largest_chunk(&self) -> u32 {
        self.large_chunk.unwrap_or(self.chunk)
    }

    /// The code of the chunk that holds `offset`.
    pub fn code_at(&self, offset: u64) -> Code {
        self.first_code.filter(|_| offset < self.chunk.into()).unwrap_or(self.code)
    }

    /// The same layout, but for the first chunk, which goes to a group of another code.
    pub fn with_first_group(mut self, group: GroupId, code: Code) -> Layout {
        self.groups.insert(0, group);
        Layout { first_code: Some(code), ..self }
    }

    /// The group that holds the first chunk.
    pub fn first_group(&self) -> GroupId {
        self.piece_at(0).group
    }
}

/// The index and the file offsets of the chunk that holds `offset`. Neither size may be zero.
pub(crate) fn locate(small: u32, large: u32, offset: u64) -> (u64, Range<u64>) {
    let head = SMALL_CHUNKS * u64::from(small);
    let (first, base, size) = if offset < head { (0, 0, small) } else { (SMALL_CHUNKS, head, large) };
    let (nth, within) = ((offset - base) / u64::from(size), (offset - base) % u64::from(size));
    (first + nth, offset - within..(offset - within).saturating_add(size.into()))
}

pub(crate) fn least_groups(first_code: Option<Code>) -> usize {
    1 + usize::from(first_code.is_some())
}

/// Which of a layout's `groups` takes the chunk with this index, and the chunk's rotation.
pub(crate) fn deal(
    seed: u64,
    groups: usize,
    code: Code,
    first_code: Option<Code>,
    index: u64,
) -> (usize, u8) {
    match (first_code, index) {
        (None, _) => deal_in_runs(seed, groups, code, index),
        (Some(first_code), 0) => deal_in_runs(seed, 1, first_code, 0),
        (Some(_), _) => {
            let (dealt, rotation) = deal_in_runs(seed, groups - 1, code, index);
            (dealt + 1, rotation)
        }
    }
}

/// A random start and a random stride that is prime to G visit every group once, at no cost in
/// memory. The start alone makes writers in different runs independent of one another.
/// The rotation starts elsewhere for each file and group, so that small files spread their data seats too.
fn deal_in_runs(seed: u64, groups: usize, code: Code, index: u64) -> (usize, u8) {
    let (groups, seats) = (groups as u64, code.filled() as u64);
    let (run, turn) = (index / groups, index % groups);
    let draw = xxh3_64_with_seed(&run.to_le_bytes(), seed);
    let (start, mut stride) = ((draw >> 32) % groups, u64::from(draw as u32) % groups);
    while gcd(stride, groups) != 1 {
        stride += 1;
    }
    let dealt = (start + turn * stride) % groups;
    let first = xxh3_64_with_seed(&dealt.to_le_bytes(), !seed);
    (dealt as usize, ((first % seats + run % seats) % seats) as u8)
}

/// The bytes in one row of units, if a chunk can hold one.
pub(crate) fn row_len(code: Code, unit: u32) -> Result<u32, Error> {
    let k = code.k() as u32;
    let most = MAX_CHUNK / k;
    if (1..=most).contains(&unit) { Ok(k * unit) } else { Err(Error::Unit { unit, most }) }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}
