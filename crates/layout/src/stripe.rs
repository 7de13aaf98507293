//! The second level of striping: which bytes of a record each seat holds.
//!
//! Units go round robin over columns 0..k, and columns k..n are parity. Seat `(column + rotation) % n`
//! has each column. A data fragment is the record's bytes in its column, end to end, possibly none; a
//! parity fragment is as long as the longest of those.
//!
//! Spare seats take no part in the rotation. Each has the parity column of its own number.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::chunks::row_len;
use crate::seal::{self, BLOCK, SEALED_BLOCK};
use crate::{Chunk, Code, Error, MAX_CHUNK, MAX_FILE_SIZE, MAX_SEATS, Seat};

/// The geometry of one record: enough to encode, verify, read and rebuild its fragments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    /// The group's code, or that of its [core](Code::core).
    pub code: Code,
    /// The chunk that the record lies in.
    pub chunk: Chunk,
    /// The record's bytes, counted from the start of the chunk.
    pub range: Range<u32>,
    /// Enters every checksum, so that another record's fragment cannot pass for this one's.
    pub salt: u32,
}

impl Stripe {
    /// Refuses a geometry that no layout could have given.
    pub fn check(&self) -> Result<(), Error> {
        row_len(self.code, self.chunk.unit)?;
        let fits = self.range.start <= self.range.end
            && self.range.end <= MAX_CHUNK
            && self.chunk.start <= MAX_FILE_SIZE - u64::from(self.range.end)
            && usize::from(self.chunk.rotation) < MAX_SEATS;
        if fits { Ok(()) } else { Err(Error::Stripe) }
    }

    /// Whether it could be a record of a group with this code.
    pub fn fits(&self, code: Code) -> bool {
        (self.code == code || self.code == code.core())
            && usize::from(self.chunk.rotation) < code.n()
            && row_len(code, self.chunk.unit).is_ok()
            && self.check().is_ok()
    }

    /// The data seats that hold any of the record's bytes in `wanted`, a range of the chunk.
    pub fn seats_for(&self, wanted: Range<u32>) -> Vec<Seat> {
        self.code.seats().filter(|&seat| !self.span(self.column(seat), &wanted).is_empty()).collect()
    }

    /// Every block of a seat's fragment.
    pub fn all_blocks(&self, seat: Seat) -> Range<u32> {
        0..self.fragment_len(self.column(seat)).div_ceil(BLOCK) as u32
    }

    /// The blocks of a seat's fragment that hold bytes in `wanted`. None, if it is a parity seat.
    pub fn blocks(&self, seat: Seat, wanted: Range<u32>) -> Range<u32> {
        let span = self.span(self.column(seat), &wanted);
        if span.is_empty() { 0..0 } else { (span.start / BLOCK) as u32..span.end.div_ceil(BLOCK) as u32 }
    }

    /// Where these blocks lie in a seat's sealed fragment, as far as it has them.
    pub fn sealed_range(&self, seat: Seat, blocks: Range<u32>) -> Range<usize> {
        let len = self.sealed_len(seat);
        let place = |block: u32| (block as usize).saturating_mul(SEALED_BLOCK).min(len);
        place(blocks.start)..place(blocks.end.max(blocks.start))
    }

    /// The length of a seat's fragment on the wire and on disk.
    pub fn sealed_len(&self, seat: Seat) -> usize {
        seal::sealed_len(self.fragment_len(self.column(seat)))
    }

    /// A seat that the record does not have gets a column beyond the last, whose fragment is empty.
    pub(crate) fn column(&self, seat: Seat) -> usize {
        let n = self.code.filled();
        if seat.index() < n {
            (seat.index() + n - usize::from(self.chunk.rotation) % n) % n
        } else {
            seat.index().min(self.code.n())
        }
    }

    /// Whether a seat's column is one of parity.
    pub fn is_parity(&self, seat: Seat) -> bool {
        self.column(seat) >= self.code.k()
    }

    /// The seat that has a column.
    pub fn seat(&self, column: usize) -> Seat {
        match Seat(column as u8) {
            seat if self.code.is_spare(seat) => seat,
            _ => Seat(((column + usize::from(self.chunk.rotation)) % self.code.filled()) as u8),
        }
    }

    /// The length of a column's fragment, without checksums.
    pub(crate) fn fragment_len(&self, column: usize) -> usize {
        let data_len = |column| self.span(column, &self.range).len();
        if !(self.code.k()..self.code.n()).contains(&column) {
            data_len(column)
        } else {
            // No column has more than both the first, which the record may enter twice, and the next.
            let first = (self.range.start / self.chunk.unit) as usize;
            data_len(first % self.code.k()).max(data_len((first + 1) % self.code.k()))
        }
    }

    /// The part of a column's fragment that holds bytes in `wanted`.
    pub(crate) fn span(&self, column: usize, wanted: &Range<u32>) -> Range<usize> {
        let (start, end) = (wanted.start.max(self.range.start), wanted.end.min(self.range.end));
        if column >= self.code.k() || start >= end {
            return 0..0;
        }
        let origin = self.depth(column, self.range.start);
        self.depth(column, start) - origin..self.depth(column, end) - origin
    }

    /// The stretches of the chunk, in order, that make up `span` of a data column's fragment.
    pub(crate) fn stretches(&self, column: usize, span: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let (k, unit) = (self.code.k(), self.chunk.unit as usize);
        let origin = self.depth(column, self.range.start);
        let mut depths = origin + span.start..origin + span.end;
        std::iter::from_fn(move || {
            let (row, within) = (depths.start / unit, depths.start % unit);
            let len = depths.len().min(unit - within);
            let start = (row * k + column) * unit + within;
            depths.start += len;
            (len > 0).then_some(start..start + len)
        })
    }

    /// How many of the chunk's bytes before `offset` lie in a data column.
    fn depth(&self, column: usize, offset: u32) -> usize {
        let unit = self.chunk.unit;
        let row = self.code.k() as u32 * unit;
        let in_last_row = (offset % row).saturating_sub(column as u32 * unit).min(unit);
        (offset / row * unit + in_last_row) as usize
    }
}
