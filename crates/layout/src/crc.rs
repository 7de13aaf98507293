//! Arithmetic on CRC-32C checksums, so that bytes which have been summed in parts need not be read again.
//!
//! A checksum is the remainder of a polynomial over GF(2). Appending n bytes multiplies what came before by x^(8n), and
//! adds the checksum of the new bytes. `crc_fast::checksum_combine` does that with matrices, which takes longer than
//! summing a fragment afresh.

use crate::seal::{SEALED_BLOCK, Seal};

/// In reflected form, as the checksums are: the highest bit is the coefficient of x^0.
const POLYNOMIAL: u32 = 0x82f6_3b78;
const ONE: u32 = 1 << 31;

/// Entry k is x^(8 * 2^k), the factor for appending 2^k bytes.
const FACTORS: [u32; 64] = {
    let (mut factors, mut k) = ([ONE >> 8; 64], 1);
    while k < factors.len() {
        factors[k] = multiply(factors[k - 1], factors[k - 1]);
        k += 1;
    }
    factors
};

/// What appending a sealed block makes of each value of each byte of a checksum.
static AFTER_BLOCK: [[u32; 256]; 4] = {
    let (mut table, mut nth) = ([[0; 256]; 4], 0);
    while nth < 4 * 256 {
        table[nth / 256][nth % 256] = shift((nth as u32 % 256) << (8 * (nth / 256)), SEALED_BLOCK as u64);
        nth += 1;
    }
    table
};

const fn multiply(mut left: u32, mut right: u32) -> u32 {
    let mut product = 0;
    while left != 0 {
        product ^= right * (left >> 31);
        (left, right) = (left << 1, (right >> 1) ^ (POLYNOMIAL * (right & 1)));
    }
    product
}

const fn shift(mut crc: u32, mut bytes: u64) -> u32 {
    while bytes != 0 {
        crc = multiply(crc, FACTORS[bytes.trailing_zeros() as usize]);
        bytes &= bytes - 1;
    }
    crc
}

/// The checksum of two runs of bytes together, from the checksum of each and the length of the second.
pub fn concatenate(first: u32, second: u32, second_bytes: u64) -> u32 {
    if second_bytes == SEALED_BLOCK as u64 {
        let bytes = first.to_le_bytes().into_iter().zip(&AFTER_BLOCK);
        return bytes.fold(second, |crc, (byte, table)| crc ^ table[usize::from(byte)]);
    }
    shift(first, second_bytes) ^ second
}

impl Seal {
    /// The CRC-32C of a whole fragment of `sealed_len` bytes whose blocks are all sound.
    ///
    /// It does not depend on the data. Bytes that are followed by their own CRC always have the same CRC, and a mask changes
    /// that in a way that depends on the mask alone. So each sealed block sums as an empty one would.
    pub(crate) fn crc_if_sound(self, sealed_len: usize) -> u32 {
        (0..sealed_len).step_by(SEALED_BLOCK).zip(0..).fold(0, |crc, (start, block)| {
            let own = crc_fast::crc32_iscsi(&self.checksum(block, &[]));
            concatenate(crc, own, SEALED_BLOCK.min(sealed_len - start) as u64)
        })
    }
}

#[cfg(test)]
mod tests {
    use crc_fast::crc32_iscsi;

    use super::*;
    use crate::{BLOCK, Seat};

    #[test]
    fn two_checksums_combine_to_that_of_the_whole() {
        let bytes = Vec::from_iter((0..300_000_u32).map(|at| (at.wrapping_mul(at) >> 7) as u8));
        for (first, second) in [(0, 0), (0, 9), (9, 0), (1, 1), (77, SEALED_BLOCK), (4097, 262_143)] {
            let (before, after) = bytes[..first + second].split_at(first);
            let combined = concatenate(crc32_iscsi(before), crc32_iscsi(after), second as u64);
            assert_eq!(combined, crc32_iscsi(&bytes[..first + second]), "{first} and {second} bytes");
        }
    }

    #[test]
    fn a_sound_fragments_crc_follows_from_its_seal_and_its_length() {
        let seal = Seal { salt: 0x1234_5678, seat: Seat(11) };
        for len in [0, 1, BLOCK - 1, BLOCK, BLOCK + 1, 64 * BLOCK, 70 * BLOCK + 9] {
            let bytes = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
            let blocks = bytes.chunks(BLOCK).zip(0..);
            let sealed =
                Vec::from_iter(blocks.flat_map(|(it, block)| [it, &seal.checksum(block, it)].concat()));
            assert_eq!(seal.crc_if_sound(sealed.len()), crc_fast::crc32_iscsi(&sealed), "{len} bytes");
        }
    }
}
