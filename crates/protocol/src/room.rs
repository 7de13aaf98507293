//! Room on the storage servers' disks: promises of it for buffered writes, and waits for it.
//!
//! # Waiting
//!
//! A deleted file's space comes back seconds after the delete has returned. So a write fails with `ENOSPC` only once m
//! members have freed all that was deleted or cut off before the refusal, and still have no room. That includes the trash.
//!
//! # Promises
//!
//! A full disk must fail a `write`, and not only the `close`. So before a stream uses a [claim](crate::claim), a write quorum of the
//! *whole* group must [promise](PromiseRoom) it the room for its flushes, though only the core hears of the claim itself.
//!
//! - A server promises half of its free room at most, and refuses any client's write but a flush that would cut into its promises.
//! - A flush uses its promise up. The holder gives the rest back, or else that lapses after [`PROMISE_TERM`].
//! - A holder renews its promises. If that fails, it ends its stream and flushes under the old ones.
//! - A server with [ample](PromiseAnswer::Ample) room keeps no account, so on such a cluster all this takes a message every few seconds.
//!
//! Promises are kept in memory. A restart, a new member, or another program on the disk can therefore still fail a flush.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::FileId;
use crate::ids::TombstoneCursor;
use crate::namespace::trash::TrashId;

/// How long a server keeps a promise that is not renewed. It covers the wait for a renewal, and a record's time in memory after that.
pub const PROMISE_TERM: Duration = Duration::from_secs(10);
/// How often a holder renews its promises, and how long it relies on [`PromiseAnswer::Ample`].
pub const PROMISE_RENEWAL: Duration = Duration::from_secs(3);

/// Asks a storage server to keep room for the flushes of one claim. It replaces an earlier promise to that claim.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PromiseRoom {
    /// Which claim.
    pub id: PromiseId,
    /// The most that this server's fragments can still take. Zero ends the promise.
    pub bytes: u32,
}

/// Names a promise. A flush belongs to the last one of its chunk that begins at or before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PromiseId {
    /// The claim's file.
    pub file: FileId,
    /// The file offset at which the claim begins.
    pub start: u64,
    /// A random number, because several nodes may try to claim the same bytes.
    pub serial: u32,
}

/// The answer to a [`PromiseRoom`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PromiseAnswer {
    /// The disk cannot fill before the next renewal, so nobody need ask again until then, for any claim.
    Ample,
    /// The room is kept.
    Given,
    /// The disk is too full. An earlier promise stands until it lapses.
    Refused,
}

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
