//! How a compactor gets a pause in the writes to a chunk.
//!
//! A compaction gives up if it meets an unfinished write or a truncate, and a steady writer always has one under way. So
//! the compactor has the members turn new writes away, waits for the others to finish, and compacts in the gap.
//!
//! This only delays calls. No answer rests on it, so members keep it in memory, and for one epoch.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{At, FileId};

/// A member obeys a [`Quiesce`] for this long, so a compactor that dies holds writers up for no longer.
pub const QUIESCE_TERM: Duration = Duration::from_secs(2);

/// Tells a member what to turn away from a chunk. The answer is whether it has marked all that it knows there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Quiesce {
    /// The chunk's group.
    pub at: At,
    /// The file.
    pub file: FileId,
    /// The file offset of the chunk.
    pub chunk: u64,
    /// It replaces what was asked before.
    pub stops: Stops,
}

/// What a member turns away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stops {
    /// Nothing, but the compaction still need not queue behind clients.
    Nothing,
    /// Offers are declined, and so staged. This comes first, because an offer that only some members have taken stays
    /// unmarked until its writer has staged it. A truncate's bar is refused too.
    Offers,
    /// The first round of every write is refused besides. Second rounds pass.
    Writes,
}
