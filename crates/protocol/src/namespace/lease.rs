//! Leases, and the opens that are held under them.
//!
//! Leases and holds are committed like names, so a new leader knows them all. Only locks, and the time that
//! each lease has left, live in the leader's memory.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Access, Declaration, Intent};
use crate::FileId;

/// A lease lasts at least this long from the sending of a renewal that succeeds, whoever leads.
pub const LEASE_TIME: Duration = Duration::from_secs(15);

/// Names a lease. Ids are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseId(pub u64);

/// A client's own name for one of its holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HoldId(pub u64);

/// Counts leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

/// What keeps a file alive, even with no name, until it is closed or its lease ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// Whose it is.
    pub lease: LeaseId,
    /// Used for one open only.
    pub id: HoldId,
}

/// Takes a new lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginLease {
    /// What the client had open under a lease that lapsed. Files that have been buried since are left out.
    pub holds: Vec<(HoldId, FileId)>,
}

/// Adds to a new lease the holds that its [`BeginLease`] had no room for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retake {
    /// The lease.
    pub lease: LeaseId,
    /// As in [`BeginLease`].
    pub holds: Vec<(HoldId, FileId)>,
}

/// Gives a lease back, with all its holds and locks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndLease(pub LeaseId);

/// Keeps a lease alive. The leader delays its reply for some seconds and the client then asks again, so a
/// renewal is always under way, and finds a new leader as soon as there is one. The reply is a position in the
/// service's history at which the lease stood.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLease {
    /// The lease.
    pub lease: LeaseId,
    /// The leader that the client believes in.
    pub term: Term,
    /// The latest position that the client has been given. The reply comes early if a file that it writes has a later token.
    pub stood_at: crate::FencingToken,
    /// All the client's claims, until a renewal has succeeded in this term.
    pub reclaim: Option<Vec<Declaration>>,
    /// News of its leases on inodes. The reply has the recalls of those, and comes early if there are any.
    pub report: super::LeaseReport,
    /// For `client list` and `top`, if the client is a mount.
    pub mount: Option<crate::mounts::MountReport>,
}

/// Asks whether a lease stands, and renews it if so. Unlike [`RenewLease`] it is answered at once, with `None` if it has lapsed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmLease(pub LeaseId);

/// Holds again, under a new lease, the locks on each file that nobody else has asked to lock since the old one lapsed. The reply
/// lists those files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegainLocks {
    /// The old lease.
    pub lapsed: LeaseId,
    /// The new one.
    pub lease: LeaseId,
    /// What the client held.
    pub claims: Vec<Declaration>,
}

/// What a client must put right before it can renew or lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseError {
    /// There is a new leader. From now on the client must ignore grants of earlier terms.
    NewTerm(Term),
    /// The lease is gone, and its locks with it.
    Lapsed,
    /// The lease has no hold on the file.
    NotOpen,
}

/// Opens a regular file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    /// The file.
    pub id: FileId,
    /// What the caller must be allowed to do.
    pub access: Access,
    /// Whether to empty it.
    pub truncate: bool,
    /// What keeps it open.
    pub hold: Hold,
    /// Whether it may be buffered.
    pub intent: Intent,
    /// Needed to empty it.
    pub bar: Option<super::WriteBarrier>,
}

/// Takes a hold for a program that runs from a file. It is refused with [`super::Refusal::TextBusy`] if the file has a live
/// writer, and while it stands, so are opens for writing and truncates. A program's start fences the writers that have lapsed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// The file.
    pub file: FileId,
    /// A hold that has no other use.
    pub hold: Hold,
    /// Whether it is for no program, but for this client's own writer, which needs the file to itself for a moment. Then only
    /// other clients' writers are in its way, even those that have lapsed.
    pub is_writer: bool,
}

/// Lets go of holds, even ones whose open is still on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Close {
    /// Whose they are.
    pub lease: LeaseId,
    /// Which.
    pub holds: Vec<HoldId>,
    /// For those that are writers: see [`super::EndWriting::written`].
    #[serde(default)]
    pub written: std::collections::BTreeMap<HoldId, crate::size::Written>,
}
