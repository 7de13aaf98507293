//! From a record's bytes to its sealed fragments, and back. Every byte of every file passes through here.
//!
//! Block j of the n fragments is one codeword, so any range of blocks verifies and decodes alone.
//! Work goes a codeword at a time: each byte is copied, coded and summed while it is still in cache.

use std::ops::Range;

use bytes::{Bytes, BytesMut};

use crate::erasure::Coder;
use crate::seal::{self, BLOCK, Corrupt, SEALED_BLOCK, Seal};
use crate::{MAX_SEATS, Seat, Stripe};

impl Stripe {
    /// The sealed fragments of a record with these bytes, by seat. They share one allocation. Spare seats get none:
    /// see [`Self::encode_spare`].
    ///
    /// # Panics
    /// If `bytes` is not as long as the stripe's range.
    pub fn encode(&self, bytes: &[u8]) -> Vec<Bytes> {
        self.encode_in(bytes, BytesMut::with_capacity)
    }

    /// Like [`Self::encode`], in the empty buffer that `allocate` gives for so many bytes.
    pub fn encode_in(&self, bytes: &[u8], allocate: impl FnOnce(usize) -> BytesMut) -> Vec<Bytes> {
        assert_eq!(bytes.len(), self.range.len(), "a record's bytes fill its range");
        let k = self.code.k();
        let coder = Coder::parity(self.code);
        let mut drafts = self.drafts(allocate);
        for block in self.all_blocks(self.seat(k)) {
            let (data, parity) = drafts.split_at_mut(k);
            for (column, draft) in data.iter_mut().enumerate() {
                self.gather(column, block, bytes, draft);
            }
            add_parity(&coder, block, data, parity);
            drafts.iter_mut().for_each(|draft| draft.seal(block));
        }
        drafts.rotate_right(self.seat(0).index());
        drafts.into_iter().map(|draft| draft.sealed.freeze()).collect()
    }

    /// The fragment of a spare seat, from those that [`Self::encode`] gave.
    ///
    /// # Panics
    /// If a data fragment is not whole. The result would be wrong parity under sound checksums.
    pub fn encode_spare(&self, seat: Seat, fragment_of: impl Fn(Seat) -> Bytes) -> Bytes {
        let data = Vec::from_iter(
            (0..self.code.k()).map(|column| self.seat(column)).map(|it| (it, fragment_of(it))),
        );
        assert!(
            data.iter().all(|(it, sealed)| sealed.len() == self.sealed_len(*it)),
            "the data fragments are whole"
        );
        self.rebuild(seat, self.all_blocks(seat), &data)
    }

    /// Checks that `sealed` is exactly these blocks of a seat's fragment, as far as it has them.
    pub fn verify(&self, seat: Seat, blocks: Range<u32>, sealed: &[u8]) -> Result<(), Corrupt> {
        let expected = self.sealed_range(seat, blocks.clone()).len();
        if sealed.len() != expected {
            return Err(Corrupt::Length { expected, found: sealed.len() });
        }
        let seal = Seal { salt: self.salt, seat };
        blocks.zip(sealed.chunks(SEALED_BLOCK)).try_for_each(|(block, bytes)| seal.verify(block, bytes))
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
            let base = block as usize * BLOCK;
            let part = span.start.max(base)..span.end.min(base + BLOCK);
            let mut from = part.start - base;
            for stretch in self.stretches(column, part) {
                let to = stretch.start - wanted.start as usize;
                out[to..][..stretch.len()].copy_from_slice(&sealed_block[from..][..stretch.len()]);
                from += stretch.len();
            }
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
        let coder = Coder::decoder(self.code, &columns, self.column(seat));
        let room = BytesMut::with_capacity(self.sealed_range(seat, blocks.clone()).len());
        let mut draft = self.draft(self.column(seat), room);
        let mut known = Vec::with_capacity(sources.len());
        for (nth, block) in (blocks.start..blocks.end.min(self.all_blocks(seat).end)).enumerate() {
            known.clear();
            known.extend(sources.iter().map(|(_, sealed)| seal::unseal(sealed, nth)));
            coder.apply(&known, &mut [draft.blank(block)]);
            draft.seal(block);
        }
        draft.sealed.freeze()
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

    /// An empty draft for each column, with just the room that it will need.
    fn drafts(&self, allocate: impl FnOnce(usize) -> BytesMut) -> Vec<Draft> {
        let mut drafts: Vec<Draft> =
            (0..self.code.filled()).map(|at| self.draft(at, BytesMut::new())).collect();
        let mut room = allocate(drafts.iter().map(|draft| seal::sealed_len(draft.len)).sum());
        for draft in &mut drafts {
            let rest = room.split_off(seal::sealed_len(draft.len));
            draft.sealed = std::mem::replace(&mut room, rest);
        }
        drafts
    }

    fn draft(&self, column: usize, room: BytesMut) -> Draft {
        let seal = Seal { salt: self.salt, seat: self.seat(column) };
        Draft { seal, len: self.fragment_len(column), sealed: room }
    }

    /// Appends one block of a data column, picked out of the record's bytes.
    fn gather(&self, column: usize, block: u32, bytes: &[u8], draft: &mut Draft) {
        let base = block as usize * BLOCK;
        for stretch in self.stretches(column, base..base + seal::block_len(draft.len, block)) {
            draft
                .sealed
                .extend_from_slice(&bytes[stretch.start - self.range.start as usize..][..stretch.len()]);
        }
    }
}

/// Appends to each parity draft its block of the codeword that the data drafts end with.
fn add_parity(coder: &Coder, block: u32, data: &[Draft], parity: &mut [Draft]) {
    let (k, m) = (data.len(), parity.len());
    let mut sources = [&[][..]; MAX_SEATS];
    let mut targets: [&mut [u8]; MAX_SEATS] = Default::default();
    for (source, draft) in sources.iter_mut().zip(data) {
        *source = draft.unsealed(block);
    }
    for (target, draft) in targets.iter_mut().zip(parity) {
        *target = draft.blank(block);
    }
    coder.apply(&sources[..k], &mut targets[..m]);
}

/// A sealed fragment in the making: append a block, seal it, and go on to the next.
struct Draft {
    seal: Seal,
    /// The length of the whole fragment, without checksums.
    len: usize,
    sealed: BytesMut,
}

impl Draft {
    /// Appends a block of zeros, to be filled in.
    fn blank(&mut self, block: u32) -> &mut [u8] {
        let start = self.sealed.len();
        self.sealed.resize(start + seal::block_len(self.len, block), 0);
        &mut self.sealed[start..]
    }

    /// The block that was just appended.
    fn unsealed(&self, block: u32) -> &[u8] {
        &self.sealed[self.sealed.len() - seal::block_len(self.len, block)..]
    }

    fn seal(&mut self, block: u32) {
        let bytes = self.unsealed(block);
        if !bytes.is_empty() {
            let checksum = self.seal.checksum(block, bytes);
            self.sealed.extend_from_slice(&checksum);
        }
    }
}
