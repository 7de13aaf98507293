//! From a record's bytes to its sealed fragments. Every written byte passes through here.
//!
//! Block j of the n fragments is one codeword. Each byte is copied once, to its place in its fragment. A block is summed as soon
//! as it is full, and a codeword gets its parity as soon as its k data blocks are, so both find the bytes in the cache.
//!
//! Whole blocks do not depend on where the record ends. So a stream can encode each write as it arrives, and end the record at
//! any byte.

use bytes::{Bytes, BytesMut};

use crate::erasure::Coder;
use crate::seal::{self, BLOCK, SEALED_BLOCK, Seal};
use crate::{MAX_SEATS, Seat, Stripe};

/// Encodes one record, whose bytes may arrive in any number of parts.
pub struct Encoder {
    /// Its range ends with the bytes that have arrived.
    stripe: Stripe,
    /// Where the fragments' room ends, in the chunk.
    end_max: u32,
    /// By column, without the spare seats.
    drafts: Vec<Draft>,
    /// How many codewords have their parity.
    coded: u32,
}

impl Encoder {
    /// For a record that begins where the stripe's range does, and ends within it. All fragments share the empty buffer that
    /// `allocate` gives for so many bytes.
    pub fn new(stripe: &Stripe, allocate: impl FnOnce(usize) -> BytesMut) -> Self {
        let seats = (0..stripe.code.filled()).map(|column| stripe.seat(column));
        let mut room = allocate(seats.clone().map(|seat| stripe.sealed_len(seat)).sum());
        let draft = |seat| {
            let rest = room.split_off(stripe.sealed_len(seat));
            Draft::new(stripe, seat, std::mem::replace(&mut room, rest))
        };
        let (start, end_max) = (stripe.range.start, stripe.range.end);
        let drafts = seats.map(draft).collect();
        Self { stripe: Stripe { range: start..start, ..stripe.clone() }, end_max, drafts, coded: 0 }
    }

    /// The geometry of the bytes so far.
    pub fn stripe(&self) -> &Stripe {
        &self.stripe
    }

    /// Adds the record's next bytes.
    ///
    /// # Panics
    /// If they go beyond the range that it was made for.
    pub fn push(&mut self, mut bytes: &[u8]) {
        assert!(
            bytes.len() <= (self.end_max - self.stripe.range.end) as usize,
            "a record's bytes fit its range"
        );
        let (k, unit) = (self.stripe.code.k(), self.stripe.chunk.unit as usize);
        while !bytes.is_empty() {
            let at = self.stripe.range.end as usize;
            let draft = &mut self.drafts[at / unit % k];
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(unit - at % unit).min(draft.room_in_block()));
            self.stripe.range.end += part.len() as u32;
            let fills_block = part.len() == draft.room_in_block();
            draft.sealed.extend_from_slice(part);
            if fills_block {
                draft.seal();
                if self.drafts[..k].iter().all(|draft| draft.whole_blocks() > self.coded) {
                    self.add_parity(BLOCK);
                }
            }
        }
    }

    /// Ends the record here, and returns its sealed fragments by seat. Spare seats get none: see [`Stripe::encode_spares`].
    pub fn finish(mut self) -> Vec<Bytes> {
        let k = self.stripe.code.k();
        self.drafts[..k].iter_mut().for_each(Draft::seal);
        let parity_len = self.stripe.fragment_len(k);
        while (self.coded as usize) < parity_len.div_ceil(BLOCK) {
            self.add_parity(seal::block_len(parity_len, self.coded));
        }
        self.drafts.rotate_right(self.stripe.seat(0).index());
        self.drafts.into_iter().map(Draft::freeze).collect()
    }

    /// Completes the next codeword, whose parity blocks have this length.
    fn add_parity(&mut self, length: usize) {
        let (data, parity) = self.drafts.split_at_mut(self.stripe.code.k());
        let sources = data.iter().map(|draft| seal::unseal(&draft.sealed, self.coded as usize));
        add_blocks(&Coder::parity(self.stripe.code), sources, parity, length);
        self.coded += 1;
    }
}

impl Stripe {
    /// The sealed fragments of a record with these bytes, by seat. They share one allocation. Spare seats get none:
    /// see [`Self::encode_spares`].
    ///
    /// # Panics
    /// If `bytes` is not as long as the stripe's range.
    pub fn encode(&self, bytes: &[u8]) -> Vec<Bytes> {
        self.encode_in(bytes, BytesMut::with_capacity)
    }

    /// Like [`Self::encode`], in the empty buffer that `allocate` gives for so many bytes.
    pub fn encode_in(&self, bytes: &[u8], allocate: impl FnOnce(usize) -> BytesMut) -> Vec<Bytes> {
        assert_eq!(bytes.len(), self.range.len(), "a record's bytes fill its range");
        let mut encoder = Encoder::new(self, allocate);
        encoder.push(bytes);
        encoder.finish()
    }

    /// The fragments of these spare seats, from those that [`Self::encode`] gave. Most of the cost is in fetching the record from
    /// memory, which is done once for all the seats.
    ///
    /// # Panics
    /// If a data fragment is not whole. The result would be wrong parity under sound checksums.
    pub fn encode_spares(&self, seats: &[Seat], fragment_of: impl Fn(Seat) -> Bytes) -> Vec<Bytes> {
        if seats.is_empty() {
            return Vec::new();
        }
        assert!(seats.iter().all(|&seat| self.code.is_spare(seat)), "only spare seats are encoded late");
        let columns = Vec::from_iter(0..self.code.k());
        let whole_fragment = |seat| {
            let sealed = fragment_of(seat);
            assert_eq!(sealed.len(), self.sealed_len(seat), "the data fragments are whole");
            sealed
        };
        let data = Vec::from_iter(columns.iter().map(|&column| whole_fragment(self.seat(column))));
        let targets = Vec::from_iter(seats.iter().map(|&seat| self.column(seat)));
        let (coder, parity_len) =
            (Coder::decoder(self.code, &columns, &targets), self.fragment_len(targets[0]));
        let draft = |&seat| Draft::new(self, seat, BytesMut::with_capacity(self.sealed_len(seat)));
        let mut drafts = Vec::from_iter(seats.iter().map(draft));
        for block in self.all_blocks(seats[0]) {
            let sources = data.iter().map(|sealed| seal::unseal(sealed, block as usize));
            add_blocks(&coder, sources, &mut drafts, seal::block_len(parity_len, block));
        }
        drafts.into_iter().map(Draft::freeze).collect()
    }
}

/// Appends a sealed block of `length` bytes to each draft, which `coder` computes from the sources' blocks of the same codeword.
pub(crate) fn add_blocks<'a>(
    coder: &Coder,
    sources: impl ExactSizeIterator<Item = &'a [u8]>,
    drafts: &mut [Draft],
    length: usize,
) {
    let (source_count, target_count) = (sources.len(), drafts.len());
    let mut known = [&[][..]; MAX_SEATS];
    let mut targets: [&mut [u8]; MAX_SEATS] = Default::default();
    known.iter_mut().zip(sources).for_each(|(known, source)| *known = source);
    for (target, draft) in targets.iter_mut().zip(&mut *drafts) {
        let start = draft.sealed.len();
        draft.sealed.resize(start + length, 0);
        *target = &mut draft.sealed[start..];
    }
    coder.apply(&known[..source_count], &mut targets[..target_count]);
    drafts.iter_mut().for_each(Draft::seal);
}

/// A sealed fragment in the making: append a block's bytes, seal it, and go on to the next.
pub(crate) struct Draft {
    seal: Seal,
    /// The number of the block that `sealed` begins with.
    first_block: u32,
    sealed: BytesMut,
}

impl Draft {
    fn new(stripe: &Stripe, seat: Seat, room: BytesMut) -> Self {
        Self::from_block(stripe, seat, 0, room)
    }

    pub(crate) fn from_block(stripe: &Stripe, seat: Seat, first_block: u32, room: BytesMut) -> Self {
        Self { seal: Seal { salt: stripe.salt, seat }, first_block, sealed: room }
    }

    pub(crate) fn freeze(self) -> Bytes {
        self.sealed.freeze()
    }

    fn whole_blocks(&self) -> u32 {
        (self.sealed.len() / SEALED_BLOCK) as u32
    }

    fn room_in_block(&self) -> usize {
        BLOCK - self.sealed.len() % SEALED_BLOCK
    }

    /// Appends the checksum of the bytes after the last whole block, if there are any. Nothing may follow a short block.
    fn seal(&mut self) {
        let open = &self.sealed[self.whole_blocks() as usize * SEALED_BLOCK..];
        if !open.is_empty() {
            let checksum = self.seal.checksum(self.first_block + self.whole_blocks(), open);
            self.sealed.extend_from_slice(&checksum);
        }
    }
}
