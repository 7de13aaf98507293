//! How a write that full servers have refused finds out whether to wait.
//!
//! A deleted file's space comes back seconds after the delete has returned. So a write fails with `ENOSPC` only once m
//! members have freed all that was deleted or cut off before the refusal, and still have no room. That includes the trash.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::TombstoneCursor;
use crate::namespace::trash::TrashId;

/// Asks a storage server whether it has room for a fragment, or soon may.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRoom {
    /// The length of the fragment.
    pub bytes: u64,
    /// How long ago the write was first refused, or the append began. Later deletes are not waited for, because there may
    /// be no end to them.
    pub waited: Duration,
}

/// The answer to an [`AskRoom`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    /// The fragment would fit now.
    Enough,
    /// The server may still have space to free. Ask again.
    Freeing,
    /// It has freed all that it could.
    Full,
}

/// A storage server asks the metadata service what has been deleted so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDeletions;

/// The reply to [`GetDeletions`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletions {
    /// The cursor of a server that has every tombstone.
    pub latest: TombstoneCursor,
    /// If some files have lost their last names and have no tombstones yet, about the longest that those will take.
    pub more_within: Option<Duration>,
    /// From the oldest entry of the trash to the next that will come. It is empty if the trash is.
    pub trash: std::ops::Range<TrashId>,
}
