//! The bytes that writers write, and a short form for the bytes that readers get.
//!
//! A write's bytes follow from its stamp and their offset in the file. None is zero, so a hole never
//! passes for data, and any aligned word gives its stamp away, so a reader can shorten what it read
//! without knowing what was written. The short form loses nothing: verdicts rest on byte values.

use serde::{Deserialize, Serialize};
use std::ops::Range;

const WORD: u64 = 8;
const PAYLOAD: u64 = (1 << 56) - 1;
const TOP_BITS: u64 = 0x8080_8080_8080_8080;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE: u64 = 0xf1de_83e1_9937_733d;

/// Names one write, and decides its bytes. It must be unique in its file, and below [`Stamp::LIMIT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    /// Larger stamps are judged alike, but reads of them are not shortened.
    pub const LIMIT: u64 = 1 << 48;

    /// What a write with this stamp must put at `offset`.
    pub fn bytes(self, offset: u64, len: usize) -> Vec<u8> {
        let lead = (offset % WORD) as usize;
        let mut bytes = vec![0; (lead + len).next_multiple_of(WORD as usize)];
        for (index, word) in (offset / WORD..).zip(bytes.chunks_exact_mut(WORD as usize)) {
            word.copy_from_slice(&self.word(index).to_le_bytes());
        }
        bytes.truncate(lead + len);
        bytes.drain(..lead);
        bytes
    }

    pub(crate) fn byte(self, offset: u64) -> u8 {
        self.word(offset / WORD).to_le_bytes()[(offset % WORD) as usize]
    }

    fn word(self, index: u64) -> u64 {
        let mixed = (self.0 ^ scramble(index)).wrapping_mul(MULTIPLIER) & PAYLOAD;
        spread(mixed ^ (mixed >> 28)) | TOP_BITS
    }

    fn of_word(word: u64, index: u64) -> Option<Stamp> {
        let mixed = gather(word);
        let stamp = ((mixed ^ (mixed >> 28)).wrapping_mul(INVERSE) ^ scramble(index)) & PAYLOAD;
        (word & TOP_BITS == TOP_BITS && stamp < Self::LIMIT).then_some(Stamp(stamp))
    }

    /// How many of `bytes`, from the first, are this stamp's.
    fn matching(self, offset: u64, bytes: &[u8]) -> usize {
        let mut done = 0;
        while done < bytes.len() {
            let at = offset + done as u64;
            if at.is_multiple_of(WORD) && word_at(bytes, done) == Some(self.word(at / WORD)) {
                done += WORD as usize;
            } else if bytes[done] == self.byte(at) {
                done += 1;
            } else {
                break;
            }
        }
        done
    }
}

fn scramble(index: u64) -> u64 {
    index.wrapping_mul(MULTIPLIER) >> 8
}

/// Puts 56 bits into the low seven bits of eight bytes.
fn spread(bits: u64) -> u64 {
    let bits = (bits & 0x0fff_ffff) | (bits >> 28) << 32;
    let bits = (bits & 0x0000_3fff_0000_3fff) | (bits & 0x0fff_c000_0fff_c000) << 2;
    (bits & 0x007f_007f_007f_007f) | (bits & 0x3f80_3f80_3f80_3f80) << 1
}

fn gather(word: u64) -> u64 {
    (0..WORD).map(|byte| (word >> (8 * byte) & 0x7f) << (7 * byte)).sum()
}

fn word_at(bytes: &[u8], at: usize) -> Option<u64> {
    bytes.get(at..)?.first_chunk().copied().map(u64::from_le_bytes)
}

/// The same rule gives every byte of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fill {
    Zeros,
    Stamped(Stamp),
    Repeated(u8),
}

impl Fill {
    pub fn byte(self, offset: u64) -> u8 {
        match self {
            Fill::Zeros => 0,
            Fill::Stamped(stamp) => stamp.byte(offset),
            Fill::Repeated(byte) => byte,
        }
    }

    /// The first run of `bytes`, which is not empty, and its length.
    fn first_run(offset: u64, bytes: &[u8]) -> (Fill, usize) {
        let index = offset.div_ceil(WORD);
        let stamped = word_at(bytes, (index * WORD - offset) as usize)
            .and_then(|word| Stamp::of_word(word, index))
            .map(|stamp| (Fill::Stamped(stamp), stamp.matching(offset, bytes)))
            .filter(|&(_, len)| len > 0);
        stamped.unwrap_or_else(|| {
            let fill = if bytes[0] == 0 { Fill::Zeros } else { Fill::Repeated(bytes[0]) };
            (fill, bytes.iter().take_while(|&&byte| byte == bytes[0]).count())
        })
    }
}

/// The bytes that a read returned, as runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents(Vec<(Fill, u32)>);

impl Contents {
    /// Shortens `bytes`, which were read at `offset`.
    pub fn new(offset: u64, bytes: &[u8]) -> Contents {
        let mut runs = Vec::new();
        let mut done = 0;
        while done < bytes.len() {
            let (fill, len) = Fill::first_run(offset + done as u64, &bytes[done..]);
            let len = u32::try_from(len).unwrap_or(u32::MAX);
            runs.push((fill, len));
            done += len as usize;
        }
        Contents(runs)
    }

    pub(crate) fn len(&self) -> u64 {
        self.0.iter().map(|&(_, len)| u64::from(len)).sum()
    }

    pub(crate) fn ends_in_zero(&self) -> bool {
        matches!(self.0.last(), Some((Fill::Zeros, _)))
    }

    pub(crate) fn runs(&self, offset: u64) -> impl Iterator<Item = (Range<u64>, Fill)> {
        self.0.iter().scan(offset, |at, &(fill, len)| {
            let start = std::mem::replace(at, *at + u64::from(len));
            Some((start..*at, fill))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expand(contents: &Contents, offset: u64) -> Vec<u8> {
        contents.runs(offset).flat_map(|(range, fill)| range.map(move |at| fill.byte(at))).collect()
    }

    #[test]
    fn an_unaligned_write_reads_back_as_one_run() {
        let stamp = Stamp(Stamp::LIMIT - 1);
        let contents = Contents::new(1 << 40 | 3, &stamp.bytes(1 << 40 | 3, 100_001));
        assert_eq!(contents.0, [(Fill::Stamped(stamp), 100_001)]);
    }

    #[test]
    fn shortening_loses_nothing() {
        for (offset, len) in (0..9).flat_map(|offset| (0..40).map(move |len| (offset, len))) {
            let mut bytes = Stamp(1).bytes(offset, len);
            bytes.extend([0, 0, 7, 7, 0xff]);
            bytes.extend(Stamp(2).bytes(offset + bytes.len() as u64, len));
            bytes.extend(Stamp(3).bytes(offset + bytes.len() as u64, 19));
            assert_eq!(expand(&Contents::new(offset, &bytes), offset), bytes);
        }
    }

    #[test]
    fn neighbouring_stamps_and_offsets_give_different_bytes_and_never_zeros() {
        let same = |a: &[u8], b: &[u8]| a.iter().zip(b).filter(|(a, b)| a == b).count();
        let bytes = Stamp(1).bytes(0, 12_800);
        assert!(!bytes.contains(&0));
        assert!(same(&bytes, &Stamp(2).bytes(0, 12_800)) < 200);
        assert!(same(&bytes, &Stamp(1).bytes(4096, 12_800)) < 200);
    }
}
