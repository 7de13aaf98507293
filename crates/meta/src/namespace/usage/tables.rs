//! The counters' rows. All of them can be derived from the other tables.
//!
//! Except while they are being cleared, these hold after every command, even in the middle of a count:
//!
//! - A row of [`TOTALS`] is the sum of `own` over the charges that name it.
//! - A directory's `below` is the sum of `own + below` over the charges that name the directory.
//! - A row that would hold nothing is absent.

use std::ops::{Add, Neg, Sub};

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::namespace::Amount;
use serde::{Deserialize, Serialize};

/// It has no row until the first count begins, and until then no command touches these tables. So the commands of
/// disk formats 9 and 10 have the same effect on a voter that applies them after its upgrade.
pub const PROGRESS: Table<(), Progress> = Table::new(155);
/// By inode.
pub const CHARGES: Table<u64, Charge> = Table::new(157);
/// By [`Ledger`], and uid or gid.
pub const TOTALS: Table<(u8, u32), Tally> = Table::new(158);
/// By parent and child. With it, a report on a directory does not read the entries of its files.
pub const SUBDIRECTORIES: Table<(u64, u64), ()> = Table::new(159);

/// How far a count has come. The stages are in order, and each holds the key at which it goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// A recount is dropping the old counters.
    Clearing,
    /// A recount is dropping back pointers that have no entry.
    Pruning((u64, u64, u64)),
    /// Each directory entry gets its back pointer, and its inode is charged.
    Entries((u64, u64)),
    /// The inodes that have no name are charged, and files of unknown size are queued for measuring.
    Inodes(u64),
    Complete,
}

/// The parts of [`TOTALS`]. The numbers are stored.
#[derive(Clone, Copy)]
pub enum Ledger {
    Users = 0,
    Groups = 1,
    /// By the files' owner.
    Trash = 2,
}

/// What an inode has added to the counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    pub payer: Payer,
    /// The directory of one of its names.
    pub directory: Option<FileId>,
    pub is_directory: bool,
    pub own: Tally,
    /// For a directory, its whole subtree. A count may begin this before it reaches the directory itself.
    pub below: Tally,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payer {
    #[default]
    Nobody,
    Owner {
        uid: u32,
        gid: u32,
    },
    Trash {
        uid: u32,
    },
}

impl Charge {
    /// What it adds to each directory above it.
    pub fn weight(&self) -> Tally {
        self.own + self.below
    }

    /// The directory that lists it in [`SUBDIRECTORIES`].
    pub fn listed_in(&self) -> Option<FileId> {
        self.directory.filter(|_| self.is_directory)
    }
}

impl Payer {
    /// Its rows in [`TOTALS`].
    pub fn keys(self) -> impl Iterator<Item = (u8, u32)> {
        let keys = match self {
            Self::Nobody => [None, None],
            Self::Owner { uid, gid } => [Some((Ledger::Users, uid)), Some((Ledger::Groups, gid))],
            Self::Trash { uid } => [Some((Ledger::Trash, uid)), None],
        };
        keys.into_iter().flatten().map(|(ledger, id)| (ledger as u8, id))
    }
}

/// An [`Amount`], or a change to one. Bytes have 128 bits because a few huge sparse files would overflow 64 before
/// they are measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub bytes: i128,
    pub files: i64,
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        // Only a damaged row can wrap, and `fsck` reports that. A panic here would stop every voter for good.
        Self { bytes: self.bytes.wrapping_add(other.bytes), files: self.files.wrapping_add(other.files) }
    }
}

impl Neg for Tally {
    type Output = Self;

    fn neg(self) -> Self {
        Self { bytes: self.bytes.wrapping_neg(), files: self.files.wrapping_neg() }
    }
}

impl Sub for Tally {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl From<Tally> for Amount {
    fn from(tally: Tally) -> Self {
        Self { bytes: tally.bytes.clamp(0, u64::MAX.into()) as u64, files: tally.files.max(0) as u64 }
    }
}

/// Whether the first count has begun.
pub fn has_begun(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(PROGRESS, &())?.is_some())
}

/// Whether commands keep the counters, which may still lack some inodes.
pub fn are_kept(tables: &Tables) -> Result<bool, Error> {
    Ok(!matches!(tables.get(PROGRESS, &())?, None | Some(Progress::Clearing | Progress::Pruning(_))))
}

/// Whether every inode is counted. Until then the counters are too low, and never too high.
pub fn is_complete(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(PROGRESS, &())? == Some(Progress::Complete))
}

pub fn charge_of(tables: &Tables, id: FileId) -> Result<Charge, Error> {
    Ok(tables.get(CHARGES, &id.0)?.unwrap_or_default())
}
