//! What every stored structure refers to: the engine's identity, points in the log, and the checksum.

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

use crate::wal::segments::Position;

/// The random number that tells one engine's files from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity(pub u64);

/// A point in the order of changes: the sequence number of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub(crate) u64);

/// The state of the log between two batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boundary {
    /// The batch before.
    pub lsn: Lsn,
    /// Where the batch after begins. That segment exists once the batch before is durable.
    pub next: Position,
    /// The length of all batches so far.
    pub logged_bytes: u64,
    /// The length of the blobs that are live.
    pub live_bytes: u64,
}

pub(crate) fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}
