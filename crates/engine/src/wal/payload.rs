//! A blob's bytes on their way to the log, and the two sums that a batch keeps of them: a checksum and a block of parity.
//!
//! The thread that receives a blob has it in its cache, and the one that commits does not. Only one thread commits, too, and
//! the disk is idle while it sums. So the receiver may sum a long blob, and the commit then only combines the results.

use std::ops::Deref;

use bytes::Bytes;
use host::BLOCK;

use crate::wal::ids::checksum;
use crate::wal::parity::Parity;

/// Below this length, a blob's own block of parity would cost about as much as it saves.
const SUMMED_BYTES_MIN: usize = 8 * BLOCK;

/// The bytes of a blob that is about to be appended.
#[derive(Clone, Default)]
pub struct Payload {
    bytes: Bytes,
    /// Their checksum, and their parity if they began on a block.
    sums: Option<(u32, Parity)>,
}

impl Payload {
    /// For bytes whose CRC-32C is known, and which are still in the processor's cache. Call it with no lock held.
    pub fn summed(bytes: Bytes, crc: u32) -> Self {
        debug_assert_eq!(crc, checksum(&bytes));
        let sums = (bytes.len() >= SUMMED_BYTES_MIN).then(|| {
            let mut parity = Parity::default();
            parity.add(0, &bytes);
            (crc, parity)
        });
        Self { bytes, sums }
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, sums: None }
    }
}

impl Deref for Payload {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The sums of a batch's blobs, and of the gaps between them, so far.
pub(crate) struct BlobSums {
    /// The offset in the segment up to which they go.
    end: u64,
    crc: u32,
    parity: Parity,
}

impl BlobSums {
    pub(crate) fn starting_at(offset: u64) -> Self {
        Self { end: offset, crc: checksum(&[]), parity: Parity::default() }
    }

    pub(crate) fn add(&mut self, blob: &Payload) {
        match &blob.sums {
            Some((crc, parity)) => {
                self.parity.add(self.end, &*parity.0);
                self.advance(*crc, blob.len());
            }
            None => {
                self.parity.add(self.end, blob);
                self.advance(checksum(blob), blob.len());
            }
        }
    }

    /// Adds zeros up to `offset`, and writes them at the start of `out`. Returns their number.
    pub(crate) fn add_gap_until(&mut self, offset: u64, out: &mut [u8]) -> usize {
        let gap = &mut out[..(offset - self.end) as usize];
        gap.fill(0);
        self.advance(checksum(gap), gap.len());
        gap.len()
    }

    fn advance(&mut self, crc: u32, length: usize) {
        self.crc = layout::crc::concatenate(self.crc, crc, length as u64);
        self.end += length as u64;
    }

    pub(crate) fn finish(self) -> (u32, Parity) {
        (self.crc, self.parity)
    }
}
