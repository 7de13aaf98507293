//! How a server with three copies shows that its disk has not gone back in time. `testing/model/pledges.cc` checks these rules.
//!
//! A write returns on two copies. If one of those is silent and the other disk is old, the two members that answer know
//! nothing of it. So a member makes no promise in such a group, such as an acknowledgement, until it has **pledged** its
//! disk's [`Position`] to all but one of a few other servers, its **keepers**. After a restart it asks all of its keepers
//! but one. If none knows a later position than the disk's, then the disk has kept every promise.
//!
//! That holds even if a keeper's disk is old too. Of three that answer, two have been told. Two are enough only if both are
//! [sure](Recollection::is_sure).
//!
//! The disk names the keepers, and an old disk may name ones that have not been told of anything for long. So a server
//! changes them only after it has raised its **floor** at the metadata service, below which every disk is old.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Boot, ServerId};

/// How many keepers may miss a pledge, and how many may be silent in a proof.
pub const EXCUSED: usize = 1;
/// With fewer keepers, a proof might hear none that was told. A server that cannot have this many has none.
pub const KEEPERS_MIN: usize = 2 * EXCUSED + 1;
/// This many keepers include one that was told and has not forgotten it, if at most one has an old disk.
pub const BEYOND_DOUBT: usize = EXCUSED + 2;
/// Each costs a message and a commit for every pledge.
pub const KEEPERS_MAX: usize = 4;

/// How far a server's disk has got. Positions only rise, even if the disk goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// [`Account::run`], at the time.
    pub run: u64,
    /// Rises with each promise, and with each change of keepers.
    pub count: u64,
}

/// What the metadata service stores about a server's pledges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Counts the server's registrations, from the base of the era.
    pub run: u64,
    /// The position at which it last changed its keepers, or its address.
    pub floor: Position,
}

/// Has a keeper store a position that is on the sender's disk. It then refuses the sender's earlier runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pledge {
    /// The sender.
    pub server: ServerId,
    /// Its present run.
    pub run: (u64, Boot),
    /// The position.
    pub position: Position,
}

/// A keeper's answer to a [`Pledge`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Recollection {
    /// The highest position that it had from the sender's earlier runs.
    pub earlier: Option<Position>,
    /// Whether it has kept running since one of those runs told it of its progress, so that an old disk has hidden nothing.
    pub is_sure: bool,
}

/// Has the metadata service store a server's [`Account::floor`], unless it has a higher one. The answer is the
/// account, as it is afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFloor {
    /// The sender.
    pub server: ServerId,
    /// A position that is on its disk.
    pub floor: Position,
}

/// The metadata service's advice on keepers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keepers {
    /// Those that the server should have. There are none unless it has a seat in a group with three copies.
    pub chosen: BTreeSet<ServerId>,
    /// Where those listen, and the ones that its heartbeat asked for.
    pub addresses: Vec<(ServerId, String)>,
}

/// Whether the `heard` include a keeper of every pledge that was made to these `keepers`.
pub fn meets_every_quorum(keepers: &BTreeSet<ServerId>, heard: &BTreeSet<ServerId>) -> bool {
    !keepers.is_empty() && keepers.difference(heard).count() <= EXCUSED
}
