//! What the metadata service knows about a file.

use std::time::{Duration, SystemTime};

use layout::Layout;
use serde::{Deserialize, Serialize};

use super::Acls;
use crate::allocation::Bounds;
use crate::size::Written;
use crate::{FileId, Generation, Timestamp};

const NANOS_PER_SECOND: u32 = 1_000_000_000;

/// A time of day, which may be before 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time {
    /// Whole seconds since 1970, rounded down.
    pub seconds: i64,
    /// The rest, less than a second.
    pub nanos: u32,
}

impl Time {
    /// Whether `nanos` is less than a second.
    pub fn is_valid(self) -> bool {
        self.nanos < NANOS_PER_SECOND
    }
}

impl From<Timestamp> for Time {
    fn from(time: Timestamp) -> Self {
        (SystemTime::UNIX_EPOCH + Duration::from_nanos(time.0)).into()
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Self {
        let nanos = match time.duration_since(SystemTime::UNIX_EPOCH) {
            Ok(after) => after.as_nanos() as i128,
            Err(before) => -(before.duration().as_nanos() as i128),
        };
        let second = i128::from(NANOS_PER_SECOND);
        Self { seconds: nanos.div_euclid(second) as i64, nanos: nanos.rem_euclid(second) as u32 }
    }
}

impl From<Time> for SystemTime {
    fn from(time: Time) -> Self {
        let seconds = Duration::from_secs(time.seconds.unsigned_abs());
        let whole = if time.seconds < 0 {
            Self::UNIX_EPOCH.checked_sub(seconds)
        } else {
            Self::UNIX_EPOCH.checked_add(seconds)
        };
        let rest = Duration::from_nanos(time.nanos.into());
        whole.and_then(|whole| whole.checked_add(rest)).unwrap_or(Self::UNIX_EPOCH)
    }
}

/// What sort of thing an inode is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A regular file, the only kind with bytes on the storage servers.
    File,
    /// A directory.
    Directory,
    /// A symbolic link.
    Symlink,
    /// A named pipe.
    Fifo,
    /// A Unix socket.
    Socket,
    /// A character device.
    CharDevice,
    /// A block device.
    BlockDevice,
}

/// What `stat` shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// The inode's number.
    pub id: FileId,
    /// What it is.
    pub kind: Kind,
    /// The permission, setuid, setgid and sticky bits.
    pub mode: u16,
    /// The names that it has. A directory also counts its `.` and its subdirectories' `..`.
    pub links: u32,
    /// Its owner.
    pub uid: u32,
    /// Its group.
    pub gid: u32,
    /// A device's number.
    pub device: u32,
    /// Its length. For a regular file this is 0 until it is measured.
    pub size: u64,
    /// The time of last access. An open for reading may set it: see [`super::NoteReads`].
    pub atime: Time,
    /// The time of last modification.
    pub mtime: Time,
    /// The time of the last change of any sort.
    pub ctime: Time,
    /// What else decides how it may be used.
    pub flags: InodeFlags,
    /// For a regular file, at least the bytes that are not in holes. `None` if no more is known than its length.
    pub allocated: Option<u64>,
}

/// Properties of an inode beyond its mode. The bits are stored, so each keeps its meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeFlags(u16);

bitflags::bitflags! {
    impl InodeFlags: u16 {
        /// `chattr +i`: nobody may change it or its names.
        const IMMUTABLE = 1;
        /// It has an access ACL, and so its mode's group bits are that ACL's mask.
        const ACCESS_ACL = 1 << 1;
        /// It is a directory with a default ACL.
        const DEFAULT_ACL = 1 << 2;
        /// It has no name, and is in the trash.
        const TRASHED = 1 << 8;
    }
}

/// The owner and mode of a new inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedPermissions", into = "PackedPermissions")]
pub struct Permissions {
    /// The permission bits.
    pub mode: u16,
    /// The bits to take from those, unless the directory has a default ACL.
    pub umask: u16,
    /// The owner. Only root may choose: anyone else gets its own uid and gid.
    pub uid: u32,
    /// The group, unless the directory is setgid.
    pub gid: u32,
}

impl Default for Permissions {
    fn default() -> Self {
        Self::new(0o644, 0, 0)
    }
}

impl Permissions {
    /// With no umask.
    pub const fn new(mode: u16, uid: u32, gid: u32) -> Self {
        Self { mode, umask: 0, uid, gid }
    }
}

#[derive(Serialize, Deserialize)]
struct PackedPermissions {
    /// The umask is the upper half. Integers are stored as varints, so a command from disk format 10 reads as one with none.
    mode: u32,
    uid: u32,
    gid: u32,
}

impl From<Permissions> for PackedPermissions {
    fn from(Permissions { mode, umask, uid, gid }: Permissions) -> Self {
        Self { mode: u32::from(umask) << u16::BITS | u32::from(mode), uid, gid }
    }
}

impl From<PackedPermissions> for Permissions {
    fn from(PackedPermissions { mode, uid, gid }: PackedPermissions) -> Self {
        Self { mode: mode as u16, umask: (mode >> u16::BITS) as u16, uid, gid }
    }
}

/// Wishes for a layout. What is left open is inherited from the directory, or else is the cluster's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Striping {
    /// The stripe unit, in bytes.
    pub unit: Option<u32>,
    /// The least number of servers to spread over.
    pub count: Option<u32>,
    /// One of the cluster's codes, for the whole file.
    pub code: Option<layout::Code>,
    /// Whether every mount buffers writes to the file. `Some(false)` also keeps mounts from writing it behind.
    pub buffered: Option<bool>,
    /// Only directories of disk format 12 or earlier have it on. It then cancels `buffered`, so that their files are written behind.
    pub disjoint: Option<bool>,
}

impl Striping {
    /// Fills in what this leaves open.
    pub fn or(self, inherited: Self) -> Self {
        Self {
            unit: self.unit.or(inherited.unit),
            count: self.count.or(inherited.count),
            code: self.code.or(inherited.code),
            buffered: self.buffered.or(inherited.buffered),
            disjoint: self.disjoint.or(inherited.disjoint),
        }
    }
}

/// An inode as the service reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    /// What every kind has.
    pub attributes: Attributes,
    /// What its kind adds.
    pub body: Body,
    /// Its ACLs.
    pub acls: Acls,
}

/// The part of an inode that depends on its kind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Where a regular file's bytes are.
    File(Contents),
    /// The striping that a directory hands down.
    Directory(Striping),
    /// Nothing more.
    Other,
}

/// All that a client needs to read and write a regular file without the service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// Where its bytes go.
    pub layout: Layout,
    /// Its last complete truncate, or the one that this reply has just committed.
    pub generation: Generation,
    /// The inode's mtime stands until there is a write with a higher stamp than this: see [`crate::file_time`].
    pub mtime_order: Timestamp,
    /// Whether every mount buffers writes to it.
    pub buffered: bool,
    /// Whether it may be written behind, and so have [claims](crate::claim). It may not if no client of the cluster has ever
    /// written behind, or if it was made with [`Striping::buffered`] turned off.
    pub takes_claims: bool,
    /// Its owner, if it has never had another. No other user but root may read its records, because they can
    /// hold bytes that were overwritten or cut off before that user could read the file.
    pub only_owner: Option<u32>,
    /// Its exact size and last stamp at the instant of this reply, if it had no writer and all earlier ones had reported
    /// their writes. That holds until a writer is registered or a truncate is committed.
    pub closed: Option<Written>,
    /// What its truncates and ended writers have left.
    pub allocation: Bounds,
    /// Whether that is all, because it had no writer and no truncate was under way.
    pub is_at_rest: bool,
    /// Its writer, if it had just one. That client knows what to add.
    pub only_writer: Option<super::Hold>,
    /// Whether a node may have lost buffered writes to it, and no writer has taken it over since.
    pub may_lack_writes: bool,
}

impl Contents {
    /// The attributes of this file once its size and its highest stamp are known.
    pub fn measured(&self, attributes: Attributes, size: u64, written: Timestamp) -> Attributes {
        if written <= self.mtime_order {
            return Attributes { size, ..attributes };
        }
        // A change to the inode may have followed the write, unless its last one is what the write has rewound.
        let is_rewound = written.rewinds() > self.mtime_order.rewinds()
            && attributes.ctime == self.mtime_order.shown().into();
        let mtime = Time::from(written.shown());
        let ctime = if is_rewound { mtime } else { attributes.ctime.max(mtime) };
        Attributes { size, mtime, ctime, ..attributes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permissions_from_disk_format_10_have_no_umask() {
        let old = crate::wire::encode(&(u16::MAX, 7u32, 8u32));
        assert_eq!(crate::wire::decode(&old).ok(), Some(Permissions::new(u16::MAX, 7, 8)));
    }

    #[test]
    fn times_on_both_sides_of_1970_survive_conversion() {
        for (seconds, nanos) in [(0, 0), (-1, 999_999_999), (-86_400, 1), (1 << 33, 5)] {
            let time = Time { seconds, nanos };
            assert_eq!(Time::from(SystemTime::from(time)), time);
        }
        let just_before = SystemTime::UNIX_EPOCH - Duration::from_nanos(1);
        assert_eq!(Time::from(just_before), Time { seconds: -1, nanos: 999_999_999 });
    }
}
