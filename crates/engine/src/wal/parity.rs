//! One block of parity over a batch's blobs, which repairs a bad sector in the last batch of the log.
//!
//! A power cut can spoil a sector of a batch that was synced and acknowledged a moment before, and can do so on every
//! server that has the write. If only one block is wrong, the batch is made whole.
//!
//! The parity is written with its batch, just past it. The next batch overwrites it, so it takes no space.

use host::BLOCK;

use crate::wal::ids::checksum;
use crate::wal::stamps::{SECTOR, STAMP};

/// The bytes of a batch's parity that give way to the stamps of its sectors. The batch's header has them.
pub(crate) type Displaced = [[u8; STAMP]; BLOCK / SECTOR];

/// Byte `i` is the XOR of all the bytes whose offset within their block is `i`.
#[derive(Clone)]
pub(crate) struct Parity(pub Box<[u8; BLOCK]>);

impl Default for Parity {
    fn default() -> Self {
        Self(Box::new([0; BLOCK]))
    }
}

impl Parity {
    pub(crate) fn under_stamps(&self) -> Displaced {
        std::array::from_fn(|sector| std::array::from_fn(|byte| self.0[(sector + 1) * SECTOR - STAMP + byte]))
    }

    pub(crate) fn unstamped(block: &[u8], displaced: &Displaced) -> Self {
        let mut parity = Self::default();
        parity.add(0, block);
        for (sector, bytes) in parity.0.chunks_mut(SECTOR).zip(displaced) {
            sector[SECTOR - STAMP..].copy_from_slice(bytes);
        }
        parity
    }

    /// Adds bytes that lie at this offset of a segment.
    pub(crate) fn add(&mut self, offset: u64, bytes: &[u8]) {
        let within = offset as usize % BLOCK;
        let (first, rest) = bytes.split_at(bytes.len().min(BLOCK - within));
        xor(&mut self.0[within..], first);
        // Five blocks at a time load and store the parity a fifth as often.
        let (blocks, last) = rest.as_chunks::<BLOCK>();
        let (fives, others) = blocks.as_chunks();
        for [a, b, c, d, e] in fives {
            for (at, byte) in self.0.iter_mut().enumerate() {
                *byte ^= a[at] ^ b[at] ^ c[at] ^ d[at] ^ e[at];
            }
        }
        others.iter().for_each(|block| xor(&mut *self.0, block));
        xor(&mut *self.0, last);
    }

    /// Finds the one block whose repair gives `blobs`, which lie at `offset`, the checksum `sum`. Returns the offset
    /// and the right bytes of the part of `blobs` in that block.
    pub(crate) fn repair(mut self, offset: u64, blobs: &[u8], sum: u32) -> Option<(u64, Vec<u8>)> {
        // What is left is the difference between the bad block and the right one.
        self.add(offset, blobs);
        let parts: Vec<_> = by_block(offset, blobs).collect();
        let mut sums_after = vec![(0, 0); parts.len()];
        for nth in (1..parts.len()).rev() {
            sums_after[nth - 1] = concatenate(sum_of(parts[nth].1), sums_after[nth]);
        }
        let mut before = (0, 0);
        for ((within, part), after) in parts.into_iter().zip(sums_after) {
            let mut repaired = part.to_vec();
            xor(&mut repaired, &self.0[within..]);
            if concatenate(concatenate(before, sum_of(&repaired)), after).0 == sum {
                return Some((offset + before.1, repaired));
            }
            before = concatenate(before, sum_of(part));
        }
        None
    }
}

/// Cuts bytes that lie at `offset` at the boundaries of blocks. Each part comes with its offset within its block.
fn by_block(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let within = offset as usize % BLOCK;
    let (first, rest) = bytes.split_at(bytes.len().min(BLOCK - within));
    [(within, first)].into_iter().chain(rest.chunks(BLOCK).map(|part| (0, part)))
}

fn xor(target: &mut [u8], bytes: &[u8]) {
    target.iter_mut().zip(bytes).for_each(|(target, byte)| *target ^= byte);
}

/// The checksum and the length of some bytes.
type Sum = (u32, u64);

fn sum_of(bytes: &[u8]) -> Sum {
    (checksum(bytes), bytes.len() as u64)
}

fn concatenate(first: Sum, second: Sum) -> Sum {
    (layout::crc::concatenate(first.0, second.0, second.1), first.1 + second.1)
}
