//! What storage servers and administrators ask of the metadata service.

use layout::GroupId;
use serde::{Deserialize, Serialize};

use crate::quorum::Standing;
use crate::{At, Boot, FileId, Group, Seats, ServerId};

crate::calls! {
    /// Every request about servers and groups.
    pub enum Request {
        Register => Vec<Group>,
        Heartbeat => Option<Orders>,
        NewEpoch => Option<Group>,
        FetchGroups => Vec<Group>,
    }
}

/// A storage server has started. It trusts nothing on its disk until it has the answer.
///
/// Each group in which it has a seat gets a new epoch, with the member's `boot`, `address` and `joined` set.
/// The reply has every group in which it is a member or a former.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    /// Who it is.
    pub server: ServerId,
    /// This run.
    pub boot: Boot,
    /// Where it listens.
    pub address: String,
    /// Its failure domain, if it shares one.
    pub domain: Option<String>,
    /// Its disk.
    pub space: Space,
}

/// Room on a server's disk, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What the server has taken.
    pub used: u64,
    /// What it can still take.
    pub free: u64,
    /// The size of the disk.
    pub total: u64,
}

/// Sent every second. The reply is `None` if this is not the run that registered last: it must register again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Who it is.
    pub server: ServerId,
    /// This run.
    pub boot: Boot,
    /// Its disk.
    pub space: Space,
    /// The groups in which it has a seat.
    pub seats: Vec<SeatReport>,
    /// The groups that it has left, and still keeps fragments for.
    pub former_seats: Vec<At>,
    /// The graves that it has.
    pub graves: GraveCursor,
    /// Whether it has records of deleted files or of former seats still to free.
    pub freeing: bool,
    /// What it has done in this run.
    pub traffic: Traffic,
}

/// How one seat is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatReport {
    /// The group, and the epoch that the member is in.
    pub at: At,
    /// The member's standing.
    pub standing: Standing,
    /// Whether it is a replacement that may not acknowledge writes yet.
    pub fenced: bool,
    /// Complete records whose fragment it lacks.
    pub wanted: u64,
    /// The size of those fragments.
    pub wanted_bytes: u64,
    /// Unmarked records that it inherited, or that their writer seems to have abandoned.
    pub undecided: u64,
    /// Peers that have not yet collected news of something that they may lack.
    pub uninformed: Seats,
}

impl SeatReport {
    /// Whether the member has all that it should, so that the seat's formers are no longer needed.
    pub fn is_healed(&self) -> bool {
        self.standing == Standing::CaughtUp && !self.fenced && self.wanted == 0 && self.undecided == 0
    }
}

/// Counts since a storage server started. Bytes are those of fragments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Fragments stored for clients.
    pub writes: u64,
    /// Their bytes.
    pub written_bytes: u64,
    /// The time that they took in all, in microseconds.
    pub write_micros: u64,
    /// Reads served to clients.
    pub reads: u64,
    /// Their bytes.
    pub read_bytes: u64,
    /// The time that they took in all, in microseconds.
    pub read_micros: u64,
    /// Fragments healed.
    pub healed: u64,
    /// Their bytes.
    pub healed_bytes: u64,
    /// Fragments found to fail their checksums.
    pub rotten: u64,
    /// Chunks compacted.
    pub compactions: u64,
}

/// The reply to a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    /// Each reported group that is now in a later epoch, and each unreported one in which it has a seat.
    pub groups: Vec<Group>,
    /// Graves that changed after its cursor, oldest change first; a bounded number.
    pub graves: Vec<Grave>,
    /// Its cursor once it has those.
    pub cursor: GraveCursor,
    /// Whether more graves follow.
    pub more: bool,
}

/// The tombstones of a run of file ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grave {
    /// The first of them.
    pub first: FileId,
    /// The last of them.
    pub last: FileId,
}

/// Counts the changes to the graves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GraveCursor(pub u64);

/// Asks for an epoch after this one, with a settler that is up. If the group has moved on already, nothing
/// changes. The reply is the group as it then is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewEpoch {
    /// The epoch in which a record could not be decided.
    pub at: At,
    /// Members that did not answer the asker. None of them is made the settler.
    pub silent: Seats,
    /// Whether a reader waits. That cuts short the grace of a member that is down.
    pub blocking: bool,
}

/// Asks for groups as they are now. Unknown ids are left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchGroups(pub Vec<GroupId>);
