//! Leases on inodes, with recall: a client's right to be told before a change to an inode returns.
//!
//! They live in the leader's memory, and last as long as the client's [lease](super::LeaseId). None costs a message. An
//! answer grants one to the [`Holder`] that asked, and [`RenewLease`](super::RenewLease) carries everything else: a
//! [`LeaseReport`] one way, and [`Recall`]s the other. A recall does not end a lease. Only a release does.
//!
//! `testing/model/recalls.cc` checks the rules, and `journal/inode-leases.md` lists them.

use serde::{Deserialize, Serialize};

use super::{LeaseId, Make, Place, Rename, Term};
use crate::FileId;

/// How long a new writer waits for another mount. It is as long as a silent reader's mappings can hold up a write.
pub const UNWRITTEN_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(2200);

/// What a lease is on: one aspect of one inode. A change recalls only the aspects that it touches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// A directory's parent and name.
    Place(FileId),
    /// That no other client opens a file for writing, or truncates it. Whoever has it open holds this one too, until its recall.
    Unwritten(FileId),
}

impl Subject {
    /// The inode.
    pub fn inode(self) -> FileId {
        let (Self::Place(inode) | Self::Unwritten(inode)) = self;
        inode
    }
}

/// A client's count of its own requests and releases, which orders them however the network does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u64);

/// Asks that an answer come with leases.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holder {
    /// The client.
    pub lease: LeaseId,
    /// A release ends the leases only if it has a higher one.
    pub serial: Serial,
}

/// Counts a leader's recalls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecallId(pub u64);

/// Tells a holder of a change, which waits until the holder has acted on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// What the acknowledgement names.
    pub id: RecallId,
    /// What has changed.
    pub subject: Subject,
    /// Where a directory was moved to, if the leader knows. It may have been moved on since.
    pub place: Option<Place>,
    /// Whether the holder made the change itself. Nothing waits for such a recall. It is for a caller that was killed.
    pub is_own: bool,
}

/// What a client has to tell the leader about its leases on inodes. It may be repeated or overtaken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaseReport {
    /// That of the claims.
    pub serial: Serial,
    /// The directories that the client knows and the leader may not know of, each with the place that the client has it
    /// in. The leader grants their leases, and recalls those that are elsewhere. `None` always gets a recall.
    pub claims: Vec<(FileId, Option<Place>)>,
    /// Whether this leader has now had all the client's claims.
    pub has_claimed_all: bool,
    /// The leases that it no longer needs, and since when.
    pub released: Vec<(Subject, Serial)>,
    /// The recalls that it has acted on.
    pub acknowledged: Vec<RecallId>,
    /// Whether it has a kernel to pass recalls on to.
    pub is_mount: bool,
    /// The last recall that it has had. The reply has only later ones.
    pub heard: RecallId,
}

impl LeaseReport {
    /// The most entries in each list, and the most recalls in a reply.
    pub const PAGE: usize = 1024;

    /// Whether the leader answers at once. A client abandons any other renewal when it has more to report.
    pub fn is_urgent(&self) -> bool {
        !self.claims.is_empty() || !self.acknowledged.is_empty() || self.released.len() >= Self::PAGE
    }
}

/// A [`super::Find`] whose answer grants a lease on the place of a directory that it finds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLeased(pub Place, pub Option<Holder>);

/// A [`Make`] whose answer grants a lease on the place of the directory that it makes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MakeLeased(pub Make, pub Holder);

/// Carries out a [`Rename`]. If that would move a directory and must not yet, it is refused with
/// [`Refusal::Recalling`](super::Refusal::Recalling).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    /// What to do.
    pub rename: Rename,
    /// The client, if it has a lease just now.
    pub mover: Option<LeaseId>,
    /// Whether this is the rename that an [`AwaitTurn`] has reserved a turn for.
    pub has_turn: bool,
    /// The files on which it has had every claim closed during this call: see [`Refusal::Claimed`](super::Refusal::Claimed).
    pub closed_claims: Vec<FileId>,
    /// Its lease, if it has flushed its own streams on what it moves, and has lost no claim.
    pub flushed_under: Option<LeaseId>,
}

/// The reply to [`Move`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moved {
    /// The directories that were moved, and where to.
    pub directories: Vec<(FileId, Place)>,
    /// What the client must send before the rename returns, if other holders have yet to act on it.
    pub wait: Option<AwaitAcknowledgements>,
}

/// Orders the renames that wait for other clients, by when they were admitted. It is committed, so a new leader knows it.
///
/// Such a rename is admitted only if its client has followed every earlier one. So a rename never waits for a client that
/// has shown a higher rank, and no two wait for each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(pub Term, pub u64);

/// Waits until the other holders have acknowledged a change's recalls, or have lapsed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitAcknowledgements {
    /// What has changed.
    pub subjects: Vec<Subject>,
    /// The client that changed it.
    pub changer: Option<LeaseId>,
    /// Its place among such changes.
    pub rank: Rank,
    /// The leader that made the recalls, and the last of them. Another leader waits for all that it makes on these subjects.
    pub last: (Term, RecallId),
}

/// Waits until a [`Move`] that was refused may be sent again.
///
/// A mount's rename holds the kernel's locks, which the mount needs to act on recalls. So while a mount owes an
/// acknowledgement, it may begin no rename that would wait for another's: two could wait for each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitTurn {
    /// The client.
    pub mover: Option<LeaseId>,
    /// If true, the reply is false as soon as the client owes an acknowledgement, and the caller must drop its locks.
    /// If false, the reply waits until it owes none, and for a moment no other client may then recall anything from it.
    pub holds_locks: bool,
}
