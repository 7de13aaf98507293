//! `fsck` has the storage servers check chunks, so that no file data passes through the machine that it runs on.

use layout::Piece;
use serde::{Deserialize, Serialize};

use crate::{FileId, Group};

/// Asks a server to check the live records of some chunks of a group: each fragment's checksums, and the parity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Screen {
    /// The group.
    pub group: Group,
    /// All of each chunk.
    pub chunks: Vec<(FileId, Piece)>,
    /// The addresses of servers that are known not to answer.
    pub silent: Vec<String>,
}

/// A chunk whose bytes can all be read. For any other chunk the answer is `None`, and `fsck` looks at it itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Screened {
    /// The records that still supply bytes.
    pub records: u64,
    /// The bytes that they supply.
    pub bytes: u64,
    /// Those of them that lack a sound fragment on some member.
    pub weakened_records: u64,
}
