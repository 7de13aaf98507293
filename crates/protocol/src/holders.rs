//! Asking ahead where records are. With [spare seats](layout::Code::spares), each seat knows only what it holds itself.

use serde::{Deserialize, Serialize};

use crate::{At, FileId};

/// The most chunks in one [`ListRecords`].
pub const MAX_LISTED_CHUNKS: usize = 16;
/// A member lists no chunk that has more records than this. Each request for its bytes would have to name them all.
pub const MAX_LISTED_RECORDS: usize = 256;

/// Asks a server for the records of several chunks, in any of its groups. Each answer is what a [`crate::store::Lookup`] with no
/// columns would find, but it is only a hint: the server gives it with no lease, and before it is on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRecords {
    /// The file.
    pub file: FileId,
    /// Each chunk's group, file offset and length.
    pub chunks: Vec<(At, u64, u32)>,
}
