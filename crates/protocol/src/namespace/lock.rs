//! Advisory locks.
//!
//! A client never sends "lock" or "unlock". It declares its whole [`Declaration`] on a file, what it holds and what
//! it wishes for, and the claim with the highest serial stands. So a message may be repeated or overtaken, and
//! unlocking, cancelling a wait and reclaiming after a failover are all the same request.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{LeaseId, Term};
use crate::{FileId, GroupId};

/// Tells apart the holders of locks on one client: a process for fcntl, an open file for flock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockOwner(pub u64);

/// Who holds a file's lock of [`LockFamily::Append`]. Each turn has an owner of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendTurnId {
    /// The client.
    pub lease: LeaseId,
    /// The turn, among that client's.
    pub owner: LockOwner,
}

/// Whether a lock admits others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    /// It admits other shared locks.
    Shared,
    /// It admits none.
    Exclusive,
}

/// Locks of different families never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockFamily {
    /// fcntl's.
    Range,
    /// flock's.
    Whole,
    /// The file system's own, which order appends.
    Append,
    /// The file system's own, which keep two merges of mapped pages out of one chunk. No byte depends on them.
    Merge,
}

impl LockFamily {
    /// Whether programs take such locks.
    pub fn is_for_programs(self) -> bool {
        matches!(self, Self::Range | Self::Whole)
    }
}

/// A lock on some bytes of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// Which call takes it.
    pub family: LockFamily,
    /// Who holds it.
    pub owner: LockOwner,
    /// Whether it admits others.
    pub mode: LockMode,
    /// The bytes.
    pub range: RangeInclusive<u64>,
    /// The holder's process, for `F_GETLK` to show.
    pub pid: u32,
    /// The user whose share of locks it counts against. The client fills in whoever opened the descriptor.
    pub uid: u32,
}

impl Lock {
    /// The range of a lock on a whole file.
    pub const EVERYTHING: RangeInclusive<u64> = 0..=u64::MAX;

    /// Whether it covers any of these bytes.
    pub fn overlaps(&self, range: &RangeInclusive<u64>) -> bool {
        self.range.start() <= range.end() && range.start() <= self.range.end()
    }

    /// Whether a program may be using it to guard other files, as with `flock LOCKFILE command`.
    pub fn guards_others(&self) -> bool {
        self.mode == LockMode::Exclusive && self.family.is_for_programs()
    }

    /// Whether different owners could not hold both.
    pub fn excludes(&self, other: &Self) -> bool {
        let either_exclusive = self.mode == LockMode::Exclusive || other.mode == LockMode::Exclusive;
        self.family == other.family && either_exclusive && self.overlaps(&other.range)
    }
}

/// A client's own name for one of its wishes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// What a wish does about a lock in its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Patience {
    /// It waits its turn.
    Wait,
    /// It gives up.
    Try,
    /// It only asks whether there is one, and takes nothing.
    Test,
}

/// A lock that is asked for. Once granted it counts as held, for as long as claims go on listing it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wish {
    /// Its name.
    pub ticket: Ticket,
    /// The lock.
    pub lock: Lock,
    /// Whether it waits.
    pub patience: Patience,
}

/// How a wish was decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Nothing was in its way.
    Granted,
    /// This was.
    Blocked(Lock),
}

/// All that one client holds and wants on one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The file.
    pub file: FileId,
    /// Rises with each claim that the client makes.
    pub serial: u64,
    /// What it has been granted and has not given up.
    pub held: Vec<Lock>,
    /// What it is asking for, oldest first.
    pub wishes: Vec<Wish>,
    /// The owners whose locks may have gone without the client's knowing yet, because a descriptor that they were taken
    /// through has been closed. The kernel says only later when the last reference goes. See [`AwaitDoubts`].
    pub closing: Vec<LockOwner>,
}

impl Declaration {
    /// The most locks and wishes that one client may have on one file.
    pub const MAX_LOCKS: usize = 4096;
    /// The most that it may have on all its files. A new leader is told of them all in one request.
    pub const MAX_LOCKS_IN_ALL: usize = 16_384;
}

/// Makes failed writes harmless, before the lock that they were made under passes on. The reply comes once the groups
/// have new epochs, and the file's records from earlier ones are settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    /// The file.
    pub file: FileId,
    /// The groups that the writes were sent to.
    pub groups: Vec<GroupId>,
}

/// Replaces a client's claim on a file that it has open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declare {
    /// The client.
    pub lease: LeaseId,
    /// The leader that it believes in.
    pub term: Term,
    /// Its claim.
    pub claim: Declaration,
    /// The wish whose verdict the reply waits for. There is none if a later claim withdraws it, or if it is a try that
    /// has waited a while for the answer to a [`Doubt`]. The client then asks again.
    pub awaited: Option<Ticket>,
}

/// Waits for the verdict on a wish that a [`Declare`] has listed. There is none if the leader's latest claim lacks it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitVerdict {
    /// The client.
    pub lease: LeaseId,
    /// The leader that it believes in.
    pub term: Term,
    /// The file.
    pub file: FileId,
    /// The wish.
    pub ticket: Ticket,
}

/// The leader's question whether a client still has its [`Declaration::closing`] locks on a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The file.
    pub file: FileId,
    /// Tells the leader which tries had arrived when it asked.
    pub date: u64,
}

/// Waits, for a few seconds at most, until a try has met one of the client's [`Declaration::closing`] locks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitDoubts {
    /// The client.
    pub lease: LeaseId,
    /// The leader that it believes in.
    pub term: Term,
    /// The last reply. The client has since heard of every close that came before it, and declared its claims on those files.
    pub answered: Vec<Doubt>,
}

/// Opens the file whose bytes stand for directories in locks: byte n for the directory with id n. It has no name, and
/// lasts while any client has it open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenLockFile(pub super::Hold);
