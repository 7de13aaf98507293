//! Names and counters.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(out, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, out)
            }
        }
    };
}

number! {
    /// A file, directory or other inode. Ids are never reused.
    FileId(u64), "{}"
}
number! {
    /// A node's directory, named at random when it is first used. A wiped server is a new server.
    ServerId(u64), "{:016x}"
}
number! {
    /// One run of a storage server, named at random when it starts.
    Boot(u64), "{:016x}"
}
number! {
    /// One run of a node's process, named at random. It tells apart two processes that run on copies of one directory.
    ProcessId(u64), "{:016x}"
}
number! {
    /// A client, named at random when it starts. Unlike its lease, this lasts for as long as it runs.
    ClientId(u64), "{:016x}"
}
number! {
    /// Whoever draws versions for one open file, named at random. A guest's is a digest of the record's header,
    /// and needs 128 bits because a collision of 64 takes only minutes to find.
    WriterId(u128), "{:x}"
}
number! {
    /// Counts the changes to a group. The service never gives one out twice.
    Epoch(u32), "{}"
}
number! {
    /// Numbers a file's truncates. It rises with each, and skips the numbers of bars that were lifted unused.
    Generation(u64), "{}"
}
number! {
    /// A position in the metadata service's history, with the era in its top bits. A file's token is the position at which its
    /// lapsed writers were last fenced: see [`crate::namespace::BeginWriting`].
    FencingToken(u64), "{}"
}
number! {
    /// Nanoseconds since 1970, by somebody's clock.
    Timestamp(u64), "{}"
}

impl Timestamp {
    /// How long after `earlier` it is, or zero.
    pub fn since(self, earlier: Self) -> std::time::Duration {
        std::time::Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Epoch {
    /// The epoch in which a group is born.
    pub const FIRST: Self = Self(1);

    /// The epoch after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Generation {
    /// The generation after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl FromStr for ServerId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl FileId {
    /// Every id fits in this many bits. That leaves the rest of a FUSE node id to the mount, and suits JSON.
    pub const BITS: u32 = 52;
}

/// Counts the changes to the tombstones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TombstoneCursor(pub u64);
