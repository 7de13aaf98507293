//! Tells whether two runs of bytes are the same, when the first is no longer at hand. It is CRC-64, and so no proof against malice.

use crc_fast::{CrcAlgorithm, Digest};

/// The fingerprint of the bytes so far. How they were cut into pieces makes no difference.
pub struct Fingerprint(Digest);

impl Default for Fingerprint {
    fn default() -> Self {
        Self(Digest::new(CrcAlgorithm::Crc64Nvme))
    }
}

impl Fingerprint {
    /// The value for one piece.
    pub fn of(bytes: &[u8]) -> u64 {
        Self::default().add(bytes)
    }

    /// Takes in the next piece, and returns the value so far.
    pub fn add(&mut self, bytes: &[u8]) -> u64 {
        self.0.update(bytes);
        self.0.finalize()
    }
}
