//! The bytes of a benchmark's file: a function of the run's seed and the offset, so that any rank can
//! make or check any range.
//!
//! Each page is one random page, XORed with a word drawn for that page. No string repeats, so nothing
//! compresses or deduplicates, and it is made at the speed of memory.

use xxhash_rust::xxh3::xxh3_64_with_seed;

const PAGE: usize = 4096;
const WORD: usize = size_of::<u64>();

pub(crate) struct Content {
    seed: u64,
    words: [u64; PAGE / WORD],
}

impl Content {
    pub fn new(seed: u64) -> Content {
        Content { seed, words: std::array::from_fn(|index| xxh3_64_with_seed(&index.to_le_bytes(), !seed)) }
    }

    /// Fills `out` with the bytes from `offset` on.
    pub fn fill(&self, mut offset: u64, mut out: &mut [u8]) {
        while !out.is_empty() {
            let (page, within) = (offset / PAGE as u64, offset as usize % PAGE);
            let (part, rest) = out.split_at_mut(out.len().min(PAGE - within));
            if let Ok(whole) = <&mut [u8; PAGE]>::try_from(&mut *part) {
                self.fill_page(page, whole);
            } else {
                let mut whole = [0; PAGE];
                self.fill_page(page, &mut whole);
                part.copy_from_slice(&whole[within..][..part.len()]);
            }
            offset += part.len() as u64;
            out = rest;
        }
    }

    /// The index of the first of `bytes` that does not belong there, and the byte that does.
    pub fn first_difference(&self, offset: u64, bytes: &[u8]) -> Option<(usize, u8)> {
        let mut expected = [0; PAGE];
        let (to_edge, rest) = bytes.split_at(bytes.len().min(PAGE - offset as usize % PAGE));
        let mut done = 0;
        for part in std::iter::once(to_edge).chain(rest.chunks(PAGE)) {
            let expected = &mut expected[..part.len()];
            self.fill(offset + done as u64, expected);
            if part != expected {
                let index = part.iter().zip(&*expected).position(|(found, due)| found != due)?;
                return Some((done + index, expected[index]));
            }
            done += part.len();
        }
        None
    }

    fn fill_page(&self, page: u64, out: &mut [u8; PAGE]) {
        let mask = xxh3_64_with_seed(&page.to_le_bytes(), self.seed);
        for (out, word) in out.as_chunks_mut::<WORD>().0.iter_mut().zip(&self.words) {
            *out = (word ^ mask).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn bytes(seed: u64, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        Content::new(seed).fill(offset, &mut bytes);
        bytes
    }

    #[test]
    fn a_byte_depends_on_its_offset_and_not_on_the_call_that_made_it() {
        let whole = bytes(1, 0, 20_000);
        for (offset, len) in [(0, 1), (4095, 2), (13, 15_000), (8192, 4096)] {
            assert_eq!(bytes(1, offset as u64, len), whole[offset..][..len]);
        }
    }

    #[test]
    fn no_eight_bytes_repeat_within_a_run_or_between_two() {
        let both = [bytes(1, 0, 1 << 17), bytes(2, 0, 1 << 17)].concat();
        assert_eq!(BTreeSet::from_iter(both.windows(8)).len(), both.len() - 7);
    }

    #[test]
    fn one_wrong_byte_is_found_wherever_it_is() {
        let (content, mut read) = (Content::new(1), bytes(1, 100, 10_000));
        assert_eq!(content.first_difference(100, &read), None);
        for index in [9999, 3996, 3995, 0] {
            read[index] ^= 1;
            assert_eq!(content.first_difference(100, &read), Some((index, read[index] ^ 1)));
        }
    }
}
