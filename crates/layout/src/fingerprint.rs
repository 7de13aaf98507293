//! A short name for a run of bytes. It is CRC-64, and so no proof against malice.

use crc_fast::CrcAlgorithm;

/// The fingerprint of these bytes.
pub fn fingerprint(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}
