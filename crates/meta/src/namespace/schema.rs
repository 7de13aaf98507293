//! The namespace's tables, and the rows of inodes and directory entries.

use engine::{Table, Tables};
use layout::Layout;
use protocol::history::Era;
use protocol::namespace::{
    Attributes, Body, Contents, Cookie, Entry, Inode, Kind, Permit, PermitId, Refusal, Striping,
};
use protocol::{FileId, Timestamp};
use serde::{Deserialize, Serialize};

use super::stored_attributes;
use super::{Edit, Stop};
use crate::cluster;

pub const COUNTS: Table<(), Counts> = Table::new(48);
/// By inode.
pub const INODES: Table<u64, Node> = Table::new(49);
/// By directory and name.
pub const ENTRIES: Table<(u64, Vec<u8>), Child> = Table::new(50);
/// By directory and cookie.
pub const LISTINGS: Table<(u64, u64), Entry> = Table::new(51);
/// By inode and attribute name.
pub const XATTRS: Table<(u64, Vec<u8>), Vec<u8>> = Table::new(52);
/// By lease: whether it still stands. One that does not has lapsed, and keeps the files whose writes are not settled yet.
pub const LEASES: Table<u64, bool> = Table::new(53);
/// By lease and hold: the file, or `None` for a close that came before its open.
pub const HOLDS: Table<(u64, u64), Option<FileId>> = Table::new(54);
/// By file, whether the hold is write-only, lease and hold.
pub const HOLDERS: Table<(u64, bool, u64, u64), ()> = Table::new(55);
/// By inode.
pub const LIMBO: Table<u64, ()> = Table::new(56);
/// By file, lease and hold.
pub const PERMITS: Table<(u64, u64, u64), (PermitId, Permit)> = Table::new(57);
/// By inode: the files that a client had open when its lease lapsed. It may be only cut off from the service, and go on
/// reading and writing them, so no other client can ever be sure that it is their only user. The value says whether such
/// a client may use the file without having promised to keep to its own bytes. Then nobody may buffer it.
pub const ABANDONED: Table<u64, bool> = Table::new(61);
/// By inode: the latest era in which it was opened, unless that is the first. See `reopened`.
pub const REOPENED: Table<u64, Era> = Table::new(60);
/// By inode: the files that `fsck` has linked into `lost+found`, with a layout that it inferred.
pub const SALVAGED: Table<u64, ()> = Table::new(93);
/// The last file that stood for directories in locks. It may have been buried. See `lock_file`.
pub const LOCK_FILE: Table<(), FileId> = Table::new(90);
/// By first id: the blocks of file ids that any leadership has reserved. See `ids`.
pub const RESERVED: Table<u64, ()> = Table::new(94);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// The leadership that the next three count for: see `ids`.
    pub leadership: u64,
    pub next_inode: u64,
    pub block_end: u64,
    pub last_lease: u64,
    pub live_inodes: u64,
}

/// About what a voter keeps of a file once it has been truncated.
const TRUNCATE_ROW_BYTES: u64 = 64;

/// Changes the counts, and returns them as they then are.
pub fn count(tables: &mut Tables, change: impl FnOnce(&mut Counts)) -> Result<Counts, engine::Error> {
    let mut counts = tables.get(COUNTS, &())?.unwrap_or_default();
    change(&mut counts);
    tables.put(COUNTS, &(), &counts);
    tables.provide_for(counts.live_inodes * TRUNCATE_ROW_BYTES);
    Ok(counts)
}

/// An inode as it is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    #[serde(with = "stored_attributes")]
    pub attributes: Attributes,
    pub detail: Detail,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Detail {
    File {
        layout: Layout,
        mtime_order: Timestamp,
        buffered: bool,
        disjoint: bool,
        has_changed_owner: bool,
        /// The era in which it was made. A restore since then may have forgotten who has it open.
        made_in: Era,
    },
    Directory(Directory),
    Symlink(Vec<u8>),
    Special,
}

impl Detail {
    /// The codes that a file has, or the one that a directory asks for.
    pub fn codes(&self) -> Vec<layout::Code> {
        match self {
            Self::File { layout, .. } => std::iter::once(layout.code).chain(layout.first_code).collect(),
            Self::Directory(directory) => Vec::from_iter(directory.striping.code),
            Self::Symlink(_) | Self::Special => Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Directory {
    /// The root is its own parent.
    pub parent: FileId,
    /// At least the number of levels of directories below it. It is greater than each subdirectory's, and falls only
    /// when the last subdirectory goes, because finding the tallest of the rest would mean reading them all.
    pub height: usize,
    pub last_cookie: Cookie,
    pub striping: Striping,
}

impl Node {
    /// A directory in the trash is not found, so that nothing can be made in it.
    pub(super) fn load(tables: &Tables, id: FileId) -> Result<Self, Stop> {
        let is_usable =
            |node: &Self| !(node.attributes.is_trashed() && node.attributes.kind == Kind::Directory);
        Ok(tables.get(INODES, &id.0)?.filter(is_usable).ok_or(Refusal::NotFound)?)
    }

    pub fn save(&self, tables: &mut Tables) {
        tables.put(INODES, &self.attributes.id.0, self);
    }

    /// Saves it with a new ctime.
    pub(super) fn save_changed(&mut self, edit: &mut Edit) {
        self.attributes.ctime = edit.now.into();
        self.save(edit.tables);
    }

    pub fn directory(&self) -> Result<Directory, Refusal> {
        match self.detail {
            Detail::Directory(directory) => Ok(directory),
            _ => Err(Refusal::NotDirectory),
        }
    }

    /// The layout of a regular file.
    pub fn layout(&self) -> Result<&Layout, Refusal> {
        match &self.detail {
            Detail::File { layout, .. } => Ok(layout),
            Detail::Directory(_) => Err(Refusal::IsDirectory),
            Detail::Symlink(_) | Detail::Special => Err(Refusal::Invalid),
        }
    }

    /// The inode as a client sees it.
    pub(super) fn report(self, tables: &Tables, knows_all_opens: bool) -> Result<Inode, Stop> {
        let body = match self.detail {
            Detail::File { layout, mtime_order, buffered, disjoint, has_changed_owner, .. } => {
                let only_owner = (!has_changed_owner).then_some(self.attributes.uid);
                let generation = cluster::generation(tables, self.attributes.id)?;
                let is_at_rest = super::sizes::is_at_rest(tables, self.attributes.id, knows_all_opens)?;
                let closed =
                    if is_at_rest { super::sizes::reported(tables, self.attributes.id)? } else { None };
                Body::File(Contents {
                    layout,
                    generation,
                    mtime_order,
                    buffered: super::claims::is_buffered(tables, buffered, disjoint)?,
                    takes_claims: super::claims::are_taken(tables, self.attributes.id)?,
                    only_owner,
                    closed,
                    allocation: super::allocation::bounds(tables, self.attributes.id)?,
                    is_at_rest,
                    may_lack_writes: super::lost_buffers::is_doubted(tables, self.attributes.id)?,
                    only_writer: if knows_all_opens && !is_at_rest {
                        super::writers::only(tables, self.attributes.id)?
                    } else {
                        None
                    },
                })
            }
            Detail::Directory(directory) => Body::Directory(directory.striping),
            Detail::Symlink(_) | Detail::Special => Body::Other,
        };
        Ok(Inode { attributes: self.attributes, body, acls: super::acl::load(tables, &self.attributes)? })
    }
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Child {
    pub id: FileId,
    pub kind: Kind,
    pub cookie: Cookie,
}

impl Child {
    pub fn is_directory(&self) -> bool {
        self.kind == Kind::Directory
    }
}
