//! From the blocks that a reader has received to a record's bytes, in one pass.
//!
//! It goes a codeword at a time. It checks each block that it needs, decodes all the absent columns together, and copies
//! the bytes to their place while they are still in the processor's cache. A decoded block is never sealed or stored.

use std::ops::Range;

use bytes::Bytes;

use crate::erasure::Coder;
use crate::seal::{self, BLOCK, Corrupt, SEALED_BLOCK, Seal};
use crate::{Seat, Stripe};

/// Consecutive sealed blocks of one seat's fragment.
#[derive(Clone)]
pub struct Blocks {
    /// The seat.
    pub seat: Seat,
    /// Their numbers. The range may reach beyond the end of the fragment.
    pub blocks: Range<u32>,
    /// Their bytes and checksums.
    pub sealed: Bytes,
}

/// Blocks of several seats' fragments that are yet to be had.
pub type Wanted = Vec<(Seat, Range<u32>)>;

/// A column that takes part in an assembly.
struct Column {
    index: usize,
    /// The blocks that are used, to be copied or to decode others.
    used: Blocks,
    is_source: bool,
}

impl Stripe {
    /// These blocks of a seat, if they are at hand or lie beyond the end of a short fragment. What is at hand must have its
    /// right length.
    pub fn find_blocks(&self, at_hand: &[Blocks], seat: Seat, blocks: &Range<u32>) -> Option<Bytes> {
        let wanted = self.sealed_range(seat, blocks.clone());
        if wanted.is_empty() {
            return Some(Bytes::new());
        }
        let own = at_hand.iter().find(|it| it.seat == seat)?;
        let held = self.sealed_range(seat, own.blocks.clone());
        (held.start <= wanted.start && wanted.end <= held.end)
            .then(|| own.sealed.slice(wanted.start - held.start..wanted.end - held.start))
    }

    /// Writes the record's bytes in `spans` to `out`, whose first byte is byte `start` of the chunk. The spans are in order.
    /// Returns the blocks of data seats that it could neither copy nor decode, whose bytes it has left out.
    ///
    /// `at_hand` need not have been verified. If blocks that it needs are damaged, it names their seat. Any bytes that it
    /// has written by then are right.
    pub fn assemble(
        &self,
        at_hand: &[Blocks],
        spans: &[Range<u32>],
        start: u32,
        out: &mut [u8],
    ) -> Result<Wanted, (Seat, Corrupt)> {
        for Blocks { seat, blocks, sealed } in at_hand {
            self.check_length(*seat, blocks.clone(), sealed).map_err(|error| (*seat, error))?;
        }
        let Some(wanted) = hull(spans.iter().cloned()) else { return Ok(Vec::new()) };
        let (mut columns, mut absent) = (Vec::new(), Vec::new());
        for seat in self.seats_for(wanted.clone()) {
            let blocks = self.blocks(seat, wanted.clone());
            match self.find_blocks(at_hand, seat, &blocks) {
                Some(sealed) => {
                    let used = Blocks { seat, blocks, sealed };
                    columns.push(Column { index: self.column(seat), used, is_source: false })
                }
                None => absent.push((seat, blocks)),
            }
        }
        let copied = Vec::from_iter(columns.iter().map(|it| it.index));
        let decoded_blocks = hull(absent.iter().map(|(_, blocks)| blocks.clone())).unwrap_or_default();
        let mut targets = Vec::new();
        if !absent.is_empty() && self.add_sources(at_hand, &decoded_blocks, &mut columns) {
            targets.extend(absent.drain(..).map(|(seat, _)| self.column(seat)));
        }
        columns.sort_unstable_by_key(|it| it.index);
        let sources = Vec::from_iter(columns.iter().filter(|it| it.is_source).map(|it| it.index));
        let decoder = (!targets.is_empty()).then(|| Coder::decoder(self.code, &sources, &targets));
        let mut decoded = vec![0; targets.len() * BLOCK];

        // For each column that supplies bytes, the parts of its fragment that are wanted.
        let mut parts = vec![Vec::new(); self.code.k()];
        for &column in copied.iter().chain(&targets) {
            parts[column].extend(spans.iter().map(|it| self.span(column, it)).filter(|it| !it.is_empty()));
        }
        let mut copy = |column: usize, block: u32, bytes: &[u8]| {
            let (base, parts) = (block as usize * BLOCK, parts.get(column).map_or(&[][..], Vec::as_slice));
            let meeting = &parts[parts.partition_point(|it| it.end <= base)..];
            for part in meeting.iter().take_while(|it| it.start < base + BLOCK) {
                self.scatter_block(column, block, bytes, part, start, out);
            }
        };
        let mut known = Vec::with_capacity(sources.len());
        for block in hull(columns.iter().map(|it| it.used.blocks.clone())).unwrap_or_default() {
            known.clear();
            for column in columns.iter().filter(|it| it.used.blocks.contains(&block)) {
                let bytes =
                    self.open_block(&column.used, block).map_err(|error| (column.used.seat, error))?;
                copy(column.index, block, bytes);
                known.extend(column.is_source.then_some(bytes));
            }
            if let Some(decoder) = decoder.as_ref().filter(|_| decoded_blocks.contains(&block)) {
                decoded.fill(0);
                decoder.apply(&known, &mut Vec::from_iter(decoded.chunks_mut(BLOCK)));
                targets.iter().zip(decoded.chunks(BLOCK)).for_each(|(&it, bytes)| copy(it, block, bytes));
            }
        }
        Ok(absent)
    }

    /// Makes k columns the sources from which these blocks of any other can be decoded. Returns false, and changes nothing,
    /// if too few are at hand.
    fn add_sources(&self, at_hand: &[Blocks], blocks: &Range<u32>, columns: &mut Vec<Column>) -> bool {
        let with_these_too = |index: usize| {
            let (seat, own) = (self.seat(index), columns.iter().find(|it| it.index == index));
            let blocks = hull(own.map(|it| it.used.blocks.clone()).into_iter().chain([blocks.clone()]))?;
            let sealed = self.find_blocks(at_hand, seat, &blocks)?;
            Some(Column { index, used: Blocks { seat, blocks, sealed }, is_source: true })
        };
        let sources = Vec::from_iter((0..self.code.n()).filter_map(with_these_too).take(self.code.k()));
        let are_enough = sources.len() == self.code.k();
        if are_enough {
            columns.retain(|column| sources.iter().all(|it| it.index != column.index));
            columns.extend(sources);
        }
        are_enough
    }

    /// One block's bytes, if they are sound. There are none beyond the end of the fragment.
    fn open_block<'a>(&self, from: &'a Blocks, block: u32) -> Result<&'a [u8], Corrupt> {
        let nth = (block - from.blocks.start) as usize;
        if let Some(sealed) = from.sealed.chunks(SEALED_BLOCK).nth(nth) {
            Seal { salt: self.salt, seat: from.seat }.verify(block, sealed)?;
        }
        Ok(seal::unseal(&from.sealed, nth))
    }
}

fn hull(ranges: impl Iterator<Item = Range<u32>>) -> Option<Range<u32>> {
    ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
}
