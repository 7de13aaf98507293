//! The trash, which keeps deleted inodes for a while under the directories that ask for it.
//!
//! An entry belongs to the directory that it was deleted from. A removed directory is an entry too, and keeps its own
//! entries, so a deleted tree is still a tree.
//!
//! Each request names a `top` directory that its caller is known to have reached, as by opening it. The request works only
//! below that, and only through directories, live or removed, that the caller may search.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Attributes, ExtendedEntries, InodeFlags, Kind, Protection, Time};
use crate::{FileId, ServerId};

/// The most entries that one request restores or discards. That many of the longest names fit a mount's control channel.
pub const MAX_BATCH: usize = 56;

/// Deletions that are no further apart than this count as parts of one removal.
pub const SAME_REMOVAL: Duration = Duration::from_secs(60);

/// Numbers the entries of the whole file system in the order of their deletion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TrashId(pub u64);

impl Attributes {
    /// Whether it has [`InodeFlags::TRASHED`].
    pub fn is_trashed(&self) -> bool {
        self.flags.contains(InodeFlags::TRASHED)
    }
}

/// Has what is deleted anywhere under a directory kept for so long. The nearest setting counts, and a time of zero keeps nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetTrash {
    /// The caller must own it.
    pub top: FileId,
    /// `None` removes the setting. The entries that the setting has now get a longer time, but never a shorter one.
    pub keep: Option<Duration>,
}

/// Asks for a directory's [`TrashSetting`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GetTrash {
    /// The directory.
    pub top: FileId,
}

/// The reply to [`GetTrash`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrashSetting {
    /// The directory that was asked about.
    pub directory: FileId,
    /// How long a file that is deleted from it now would be kept.
    pub keep: Duration,
    /// Whom it lets in.
    pub privacy: Privacy,
}

/// What decides who may get at the things in a directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privacy {
    uid: u32,
    gid: u32,
    mode: u16,
    acl: Option<Box<ExtendedEntries>>,
}

impl From<Protection> for Privacy {
    fn from(Protection { attributes: Attributes { uid, gid, mode, .. }, acls }: Protection) -> Self {
        Self { uid, gid, mode, acl: acls.access }
    }
}

impl Privacy {
    /// Whether it surely lets nobody list or search the directory whom `other` kept out.
    pub fn is_at_least(&self, other: &Self) -> bool {
        let rights = |it: &Self| (it.mode >> 3 & 0o5, it.mode & 0o5);
        let ((group, rest), (old_group, old_rest)) = (rights(self), rights(other));
        let gained = match (self.gid, &self.acl) == (other.gid, &other.acl) {
            true => group & !old_group | rest & !old_rest,
            // Anyone may now be in either class.
            false => (group | rest) & !(if other.acl.is_none() { old_group & old_rest } else { 0 }),
        };
        [other.uid, 0].contains(&self.uid) && gained == 0
    }
}

/// Reads a page of one directory's entries, by name and then from the oldest to the newest. A directory that
/// is gone, or out of the caller's reach, has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListTrash {
    /// See the [module](self).
    pub top: FileId,
    /// A live directory, or a [`TrashEntry::inode`].
    pub directory: FileId,
    /// If given, only entries with this name are wanted.
    pub name: Option<Vec<u8>>,
    /// The default, or the last page's [`TrashPage::next`].
    pub from: (Vec<u8>, TrashId),
}

/// The reply to [`ListTrash`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrashPage {
    /// Those that the caller may restore, and the directories that may hold more. It can be empty before the end.
    pub entries: Vec<TrashEntry>,
    /// Where to go on, unless this is the end.
    pub next: Option<(Vec<u8>, TrashId)>,
    /// How many names' newest entries it leaves out. For a directory of the caller's that the caller may not search, at most one.
    pub withheld: usize,
    /// What the directory has lost for good. Only a first page for all names has these.
    pub gaps: Vec<TrashGap>,
}

/// Entries of one directory that have left the trash together, though nothing had taken their names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrashGap {
    /// How many.
    pub count: u64,
    /// The name of the last, if the caller may list the directory.
    pub name: Option<Vec<u8>>,
    /// When that one was deleted.
    pub deleted: Time,
    /// Whether they left for lack of room, and would otherwise still be there.
    pub is_early: bool,
}

/// One deleted inode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashEntry {
    /// Tells it from other versions of its name.
    pub id: TrashId,
    /// Its last name.
    pub name: Vec<u8>,
    /// Its inode.
    pub inode: FileId,
    /// What it is.
    pub kind: Kind,
    /// Its owner.
    pub uid: u32,
    /// A regular file's length, if the service knows that.
    pub size: Option<u64>,
    /// When it was deleted.
    pub deleted: Time,
    /// Who deleted it.
    pub deleted_by: u32,
    /// Whether the caller may restore it: as root, as its owner, or as the user who deleted it.
    pub is_callers: bool,
    /// Whether a later inode has had its name, and was deleted too. That one may be hidden, or may not be in the trash.
    pub is_superseded: bool,
    /// Whether something has its name now.
    pub is_name_in_use: bool,
    /// For a directory, whom it let in.
    pub privacy: Option<Privacy>,
}

/// Looks for the live directories, at or below `top`, that have entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FindTrash {
    /// See the [module](self).
    pub top: FileId,
    /// Zero, or the last page's [`TrashPlaces::next`].
    pub from: u64,
}

/// The reply to [`FindTrash`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrashPlaces {
    /// Each with its path from `top`, unless the count after an upgrade has yet to find that. It can be empty before the end.
    pub directories: Vec<(FileId, Option<Vec<u8>>)>,
    /// Where to go on, unless this is the end.
    pub next: Option<u64>,
}

/// Gives entries names in a live directory. It replaces nothing. The reply has each one's inode, or why it stays.
///
/// A directory comes back empty and with a new inode, which takes over its entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreTrash {
    /// See the [module](self).
    pub top: FileId,
    /// The directory.
    pub into: FileId,
    /// Up to [`MAX_BATCH`], each with its new name.
    pub entries: Vec<(TrashId, Vec<u8>)>,
}

/// Deletes entries for good, and replies how many. It passes over those that the caller does not own, over directories
/// that still have entries, and over files that a restore of the metadata may have put back into the trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardTrash {
    /// See the [module](self).
    pub top: FileId,
    /// Up to [`MAX_BATCH`].
    pub entries: Vec<TrashId>,
}

/// A storage server has freed all that it could, and still has no room for a write. The service drops the oldest entries that
/// have bytes there, if those are enough.
///
/// The reply is `None` if the trash cannot give the room. Otherwise no entry before the one that it names has any left to give.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShrinkTrash {
    /// Who asks.
    pub server: ServerId,
    /// How many bytes it must free for the write to fit.
    pub lack: u64,
    /// How long ago it began to free. It has yet to see the room from a later eviction, so that one counts as the answer.
    pub age: Duration,
}
