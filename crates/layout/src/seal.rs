//! The sealed form of a fragment: blocks of 4 KiB, of which the last may be short, each followed by
//! its checksum. The writer seals it once, and it stays so on the wire and on disk.
//!
//! The checksum is CRC-32C, masked by the record's salt, the seat and the block's number, so that a
//! sound block in the wrong place fails too.

use crate::Seat;

/// The bytes that one checksum covers.
pub const BLOCK: usize = 4096;
/// A whole block with its checksum.
pub const SEALED_BLOCK: usize = BLOCK + CHECKSUM;

const CHECKSUM: usize = size_of::<u32>();

/// How a fragment differs from what its writer sealed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Corrupt {
    /// It is longer or shorter than its record says.
    #[error("the fragment has {found} bytes where {expected} are due")]
    Length {
        /// The bytes that the record calls for.
        expected: usize,
        /// The bytes given.
        found: usize,
    },
    /// A block does not match its checksum.
    #[error("block {block} of the fragment fails its checksum")]
    Checksum {
        /// The first such block.
        block: u32,
    },
}

/// Makes and checks the checksums of one fragment.
#[derive(Clone, Copy)]
pub(crate) struct Seal {
    pub salt: u32,
    pub seat: Seat,
}

impl Seal {
    pub fn checksum(self, block: u32, bytes: &[u8]) -> [u8; CHECKSUM] {
        // An odd multiplier gives every place in a record a different mask.
        let place = (u32::from(self.seat.0) << 24 | block).wrapping_mul(0x9e37_79b1);
        (crc_fast::crc32_iscsi(bytes) ^ self.salt ^ place).to_le_bytes()
    }

    pub fn verify(self, block: u32, sealed_block: &[u8]) -> Result<(), Corrupt> {
        match sealed_block.split_last_chunk() {
            Some((bytes, stored)) if *stored == self.checksum(block, bytes) => Ok(()),
            _ => Err(Corrupt::Checksum { block }),
        }
    }
}

/// The sealed length of a fragment of `len` bytes.
pub(crate) fn sealed_len(len: usize) -> usize {
    len + len.div_ceil(BLOCK) * CHECKSUM
}

/// The length of one block of a fragment of `len` bytes: zero beyond its end.
pub(crate) fn block_len(len: usize, block: u32) -> usize {
    len.saturating_sub(block as usize * BLOCK).min(BLOCK)
}

/// The bytes of the `nth` of these sealed blocks, without its checksum: none beyond their end.
pub(crate) fn unseal(sealed: &[u8], nth: usize) -> &[u8] {
    let block = sealed.chunks(SEALED_BLOCK).nth(nth).unwrap_or_default();
    &block[..block.len().saturating_sub(CHECKSUM)]
}
