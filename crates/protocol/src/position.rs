//! How far a storage server's disk has got, which is how a disk that has gone back in time is recognised.
//!
//! Each heartbeat carries the disk's [`Position`], and the metadata service stores it as the server's **floor**. A server
//! that registers below its floor has lost changes, and is blank in every seat. The quorum rules allow for one old disk
//! that nobody has noticed, but count at most one blank member, so any number of old disks gives a wait and no wrong answer.
//!
//! No write waits for a floor to be stored. A lock's fence does, because the next holder relies on what the members decided.
//! So does an `fsync`, if a member has missed a write.

use serde::{Deserialize, Serialize};

use crate::rights::Receipt;
use crate::{ServerId, wire};

/// A point in the history of a server's disk. It rises with every commit that changes a shard.
///
/// Positions are ordered by run first. So a server that starts again from an old image soon passes every position of
/// the history that it abandoned, and an image from that history is then old too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// [`Account::run`], at the time.
    pub run: u64,
    /// Counts the commits.
    pub count: u64,
}

/// What the metadata service stores about a server's runs and its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Counts the server's registrations, from the base of the era.
    pub run: u64,
    /// A position that the server's disk has reached. It is the lowest one until the server has reported another.
    pub floor: Position,
}

/// Raises a server's [`Account::floor`], unless that is higher already.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RaiseFloor {
    /// The server.
    pub server: ServerId,
    /// A position that it has had on disk.
    pub floor: Position,
}

/// From a client that syncs: commits positions that servers have acknowledged to it. A service that is short of room skips them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFloors(pub Vec<RaiseFloor>);

/// A position that a guest can pass on. It must not be able to invent one, which would make a sound disk count as old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SignedPosition {
    /// The position.
    pub position: Position,
    /// By the cluster key, if the server has answered a guest.
    pub signature: Receipt,
}

impl SignedPosition {
    /// `mac` signs a message in a context, with the cluster key.
    pub fn new(server: ServerId, position: Position, mac: impl FnOnce(&str, &[u8]) -> [u8; 32]) -> Self {
        Self { position, signature: Receipt::of(&mac("position", &wire::encode(&(server, position)))) }
    }
}

impl From<Position> for SignedPosition {
    fn from(position: Position) -> Self {
        Self { position, signature: Receipt::default() }
    }
}
