//! From a record's sealed fragments back to its bytes, or to a fragment that is missing. [`crate::encoder`] goes the other way.
//!
//! Block j of the n fragments is one codeword, so any range of blocks verifies and decodes alone.

use std::ops::Range;

use bytes::{Bytes, BytesMut};

use crate::encoder::{Draft, add_blocks};
use crate::erasure::Coder;
use crate::seal::{self, BLOCK, Corrupt, SEALED_BLOCK, Seal};
use crate::{Seat, Stripe};

impl Stripe {
    /// Checks that `sealed` is exactly these blocks of a seat's fragment, as far as it has them.
    pub fn verify(&self, seat: Seat, blocks: Range<u32>, sealed: &[u8]) -> Result<(), Corrupt> {
        self.check_length(seat, blocks.clone(), sealed)?;
        let seal = Seal { salt: self.salt, seat };
        blocks.zip(sealed.chunks(SEALED_BLOCK)).try_for_each(|(block, bytes)| seal.verify(block, bytes))
    }

    pub(crate) fn check_length(&self, seat: Seat, blocks: Range<u32>, sealed: &[u8]) -> Result<(), Corrupt> {
        let (expected, found) = (self.sealed_range(seat, blocks).len(), sealed.len());
        if found == expected { Ok(()) } else { Err(Corrupt::Length { expected, found }) }
    }

    /// Checks a seat's whole fragment, and returns its CRC-32C, which takes no second pass over the bytes.
    pub fn verify_and_sum(&self, seat: Seat, sealed: &[u8]) -> Result<u32, Corrupt> {
        self.verify(seat, self.all_blocks(seat), sealed)?;
        Ok(Seal { salt: self.salt, seat }.crc_if_sound(sealed.len()))
    }

    /// Copies whatever these verified blocks of a seat hold of `wanted`, a range of the chunk, to its
    /// place in `out`, which starts at `wanted.start`. The rest of `out` is left alone.
    pub fn scatter(&self, seat: Seat, blocks: Range<u32>, sealed: &[u8], wanted: Range<u32>, out: &mut [u8]) {
        let column = self.column(seat);
        let span = self.span(column, &wanted);
        for (block, sealed_block) in blocks.zip(sealed.chunks(SEALED_BLOCK)) {
            self.scatter_block(column, block, sealed_block, &span, wanted.start, out);
        }
    }

    /// Copies what one block has of `span`, a part of a column's fragment, to `out`, whose first byte is byte `start` of the chunk.
    pub(crate) fn scatter_block(
        &self,
        column: usize,
        block: u32,
        bytes: &[u8],
        span: &Range<usize>,
        start: u32,
        out: &mut [u8],
    ) {
        let base = block as usize * BLOCK;
        let part = span.start.max(base)..span.end.min(base + BLOCK);
        let mut from = part.start - base;
        for stretch in self.stretches(column, part) {
            let to = stretch.start - start as usize;
            out[to..][..stretch.len()].copy_from_slice(&bytes[from..][..stretch.len()]);
            from += stretch.len();
        }
    }

    /// These blocks of a seat's sealed fragment, as far as it has them, decoded from the same blocks
    /// of k other seats, which must have been verified.
    ///
    /// # Panics
    /// Unless the first k sources are from k different seats.
    pub fn rebuild(&self, seat: Seat, blocks: Range<u32>, sources: &[(Seat, Bytes)]) -> Bytes {
        let mut sources = Vec::from_iter(&sources[..self.code.k()]);
        sources.sort_by_key(|(seat, _)| self.column(*seat));
        let columns: Vec<usize> = sources.iter().map(|(seat, _)| self.column(*seat)).collect();
        let coder = Coder::decoder(self.code, &columns, &[self.column(seat)]);
        let room = BytesMut::with_capacity(self.sealed_range(seat, blocks.clone()).len());
        let mut draft = Draft::from_block(self, seat, blocks.start, room);
        let fragment_len = self.fragment_len(self.column(seat));
        for (nth, block) in (blocks.start..blocks.end.min(self.all_blocks(seat).end)).enumerate() {
            let known = sources.iter().map(|(_, sealed)| seal::unseal(sealed, nth));
            add_blocks(&coder, known, std::slice::from_mut(&mut draft), seal::block_len(fragment_len, block));
        }
        draft.freeze()
    }

    /// Overwrites with zeros each of these blocks that fails its checksum, and returns how many are sound.
    /// The zeros fail the checksum too, but cannot leak whatever else the disk had put there.
    pub fn blank_damaged_blocks(&self, seat: Seat, blocks: Range<u32>, sealed: &mut [u8]) -> usize {
        let seal = Seal { salt: self.salt, seat };
        let mut sound = 0;
        for (block, bytes) in blocks.zip(sealed.chunks_mut(SEALED_BLOCK)) {
            match seal.verify(block, bytes) {
                Ok(()) => sound += 1,
                Err(_) => bytes.fill(0),
            }
        }
        sound
    }

    /// Like [`Self::rebuild`], from unverified copies that may each be damaged in some blocks. A seat may have
    /// several copies, and `seat` itself may be among them.
    ///
    /// Each block is taken from a sound copy of it, or else decoded from k seats that are sound in that block.
    /// So at 8+2 all ten fragments may be damaged, provided that no block is damaged in more than two of them.
    pub fn salvage(&self, seat: Seat, blocks: Range<u32>, copies: &[(Seat, Bytes)]) -> Option<Bytes> {
        let sound_block = |source: Seat, block: u32| {
            let (before, place) = (
                self.sealed_range(source, blocks.start..block).len(),
                self.sealed_range(source, block..block + 1),
            );
            if place.is_empty() {
                return Some(Bytes::new());
            }
            let part = before..before + place.len();
            let own = copies.iter().filter(|(owner, sealed)| *owner == source && sealed.len() >= part.end);
            own.map(|(_, sealed)| sealed.slice(part.clone()))
                .find(|sealed| self.verify(source, block..block + 1, sealed).is_ok())
        };
        let decode = |block: u32| {
            let sound = self.code.seats().filter_map(|source| Some((source, sound_block(source, block)?)));
            let sources: Vec<_> = sound.take(self.code.k()).collect();
            (sources.len() == self.code.k()).then(|| self.rebuild(seat, block..block + 1, &sources))
        };
        let each = (blocks.start..blocks.end.min(self.all_blocks(seat).end))
            .map(|block| sound_block(seat, block).or_else(|| decode(block)));
        Some(each.collect::<Option<Vec<_>>>()?.concat().into())
    }
}
