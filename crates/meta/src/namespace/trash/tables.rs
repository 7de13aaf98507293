//! The rows of the trash.
//!
//! An entry is in `ITEMS`, `BY_NAME` and `BY_AGE`, and its policy has a row. A bin with entries always has a directory,
//! which is live or is itself an entry.

use std::ops::Range;
use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::namespace::trash::TrashId;
use protocol::namespace::{Access, Credentials, MAX_DEPTH, ROOT, Refusal};
use protocol::{FileId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::namespace::schema::{ENTRIES, INODES, Node};
use crate::namespace::{Stop, paths, require};

/// What a directory's entries and its policy are filed under: the id that it was first made with. A restore gives the
/// directory a new id, and leaves its bin.
pub type Bin = u64;

/// By the bin of the directory that has the setting, unless `POLICY_KEYS` gives another key.
pub const POLICIES: Table<Bin, Policy> = Table::new(170);
/// It has no row until the first policy is set.
pub const STATE: Table<(), State> = Table::new(171);
/// By [`TrashId`], so from the oldest on. A removed directory comes after all that it held.
pub const ITEMS: Table<u64, Item> = Table::new(172);
/// By bin, name and [`TrashId`].
pub const BY_NAME: Table<(Bin, Vec<u8>, u64), ()> = Table::new(173);
/// By policy, [`Item::since`] and [`TrashId`].
pub const BY_AGE: Table<(Bin, u64, u64), ()> = Table::new(174);
/// By directory, if it has been restored.
const BINS: Table<u64, Bin> = Table::new(175);
/// The reverse of `BINS`.
const DIRECTORIES: Table<Bin, FileId> = Table::new(176);
/// By bin, for a setting that is on and has been shortened. Its earlier entries stay under the earlier policy.
pub const POLICY_KEYS: Table<Bin, Bin> = Table::new(142);
/// By [spare key](spare_policy_key): the bin whose setting that policy is or was.
pub const POLICY_OWNERS: Table<Bin, Bin> = Table::new(218);
/// By bin and the last [`TrashId`] that it covers: the time of a setting that has been shortened or turned off, or that the
/// directory no longer inherits.
pub const PAST_SETTINGS: Table<(Bin, u64), Duration> = Table::new(235);
/// By [`TrashId`]: the entries whose names a later inode has had and lost.
const SUPERSEDED: Table<u64, ()> = Table::new(143);

/// No directory has this id or a higher one.
const FIRST_SPARE_KEY: Bin = 1 << FileId::BITS;
/// Removed directories can lie deeper than live ones, because their live parent may have been moved down since.
pub const DEPTH_MAX: usize = 2 * MAX_DEPTH;
/// How many entries are read in search of a removed directory's name.
const SIBLINGS_MAX: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Policy {
    pub keep: Duration,
    /// One that is off takes no new entries, and goes with its last.
    pub is_on: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct State {
    pub last_id: u64,
    /// The trash's clock: the milliseconds that leaders have counted by their monotonic clocks.
    pub clock: u64,
    /// The time of day at which it was last advanced.
    pub ticked: Timestamp,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Item {
    pub inode: FileId,
    pub bin: Bin,
    pub name: Vec<u8>,
    pub policy: Bin,
    /// The reading of [`State::clock`] from which its age counts.
    pub since: u64,
    /// Only for showing.
    pub deleted: Timestamp,
    pub deleted_by: u32,
}

impl Item {
    pub fn load(tables: &Tables, id: TrashId) -> Result<Self, Stop> {
        Ok(tables.get(ITEMS, &id.0)?.ok_or(Refusal::NotFound)?)
    }

    pub fn insert(&self, tables: &mut Tables, id: TrashId) {
        tables.put(ITEMS, &id.0, self);
        tables.put(BY_NAME, &(self.bin, self.name.clone(), id.0), &());
        tables.put(BY_AGE, &(self.policy, self.since, id.0), &());
    }

    pub fn remove(&self, tables: &mut Tables, id: TrashId) {
        tables.delete(ITEMS, &id.0);
        tables.delete(BY_NAME, &(self.bin, self.name.clone(), id.0));
        tables.delete(BY_AGE, &(self.policy, self.since, id.0));
        tables.delete(SUPERSEDED, &id.0);
    }

    /// Has its age count from another reading of the clock.
    pub fn redate(self, tables: &mut Tables, id: TrashId, since: u64) {
        tables.delete(BY_AGE, &(self.policy, self.since, id.0));
        Self { since, ..self }.insert(tables, id);
    }

    /// Puts it under another policy.
    pub fn refile(self, tables: &mut Tables, id: TrashId, policy: Bin) {
        tables.delete(BY_AGE, &(self.policy, self.since, id.0));
        Self { policy, ..self }.insert(tables, id);
    }

    /// Whether a later inode has had its name and lost it. Entries of disk format 11 have no mark for that.
    pub fn is_superseded(&self, tables: &Tables, id: TrashId) -> Result<bool, Error> {
        Ok(tables.get(SUPERSEDED, &id.0)?.is_some()
            || versions(tables, self.bin, &self.name, id.0 + 1).next().transpose()?.is_some())
    }

    /// Whether something has its name now.
    pub fn is_name_in_use(&self, tables: &Tables) -> Result<bool, Error> {
        Ok(tables.get(ENTRIES, &(directory_of(tables, self.bin)?.0, self.name.clone()))?.is_some())
    }

    /// Whoever deleted another's file could have renamed it instead, so gains nothing by restoring it.
    pub fn is_for(&self, caller: &Credentials, node: &Node) -> bool {
        caller.is_root() || [node.attributes.uid, self.deleted_by].contains(&caller.uid)
    }
}

/// The entries of one name, from the id `first` on.
fn versions<'a>(
    tables: &'a Tables,
    bin: Bin,
    name: &[u8],
    first: u64,
) -> impl DoubleEndedIterator<Item = Result<u64, Error>> + use<'a> {
    let rows = tables.range(BY_NAME, (bin, name.to_vec(), first)..=(bin, name.to_vec(), u64::MAX));
    rows.map(|row| row.map(|((.., id), ())| id))
}

/// Marks the newest entry of a name, because a later inode has just lost that name. Each earlier one was marked in its turn.
pub fn supersede(tables: &mut Tables, bin: Bin, name: &[u8]) -> Result<(), Error> {
    let newest = versions(tables, bin, name, 0).next_back().transpose()?;
    if let Some(newest) = newest {
        tables.put(SUPERSEDED, &newest, &());
    }
    Ok(())
}

/// In the unit of [`State::clock`].
pub fn millis(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}

pub fn state(tables: &Tables) -> Result<State, Error> {
    Ok(tables.get(STATE, &())?.unwrap_or_default())
}

/// Whether a policy has ever been set.
pub fn is_in_use(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(STATE, &())?.is_some())
}

/// The key in [`POLICIES`] of a bin's present setting.
pub fn policy_key(tables: &Tables, bin: Bin) -> Result<Bin, Error> {
    Ok(tables.get(POLICY_KEYS, &bin)?.unwrap_or(bin))
}

/// A key that no policy has, and that is no directory's bin.
pub fn spare_policy_key(tables: &Tables) -> Result<Bin, Error> {
    let mut key = FIRST_SPARE_KEY + state(tables)?.last_id;
    while tables.get(POLICIES, &key)?.is_some() {
        key += 1;
    }
    Ok(key)
}

pub fn clock(tables: &Tables) -> Result<u64, Error> {
    Ok(state(tables)?.clock)
}

pub fn last_id(tables: &Tables) -> Result<TrashId, Error> {
    Ok(TrashId(state(tables)?.last_id))
}

pub fn inode_of(tables: &Tables, entry: TrashId) -> Result<FileId, Stop> {
    Ok(Item::load(tables, entry)?.inode)
}

/// The path that an entry was deleted from, for people to read. It begins with `...` if its start cannot be found cheaply.
pub fn path_of(tables: &Tables, entry: TrashId) -> Result<String, Stop> {
    let Item { mut bin, name: mut path, .. } = Item::load(tables, entry)?;
    for _ in 0..DEPTH_MAX {
        let Some(above) = item_of_directory(tables, directory_of(tables, bin)?)? else { break };
        (bin, path) = (above.bin, [above.name, path].join(&b'/'));
    }
    let start = paths::path_below(tables, ROOT, directory_of(tables, bin)?)?;
    let path = String::from_utf8_lossy(&path);
    Ok(match start {
        Some(start) if start.is_empty() => format!("/{path}"),
        Some(start) => format!("/{}/{path}", String::from_utf8_lossy(&start)),
        None => format!(".../{path}"),
    })
}

/// A removed directory's own entry, if it is among the first [`SIBLINGS_MAX`] of its parent. No table leads there directly.
fn item_of_directory(tables: &Tables, directory: FileId) -> Result<Option<Item>, Stop> {
    let node = load(tables, directory)?;
    if !node.attributes.is_trashed() {
        return Ok(None);
    }
    let bin = node.directory()?.parent.0;
    for row in tables.range(BY_NAME, (bin, Vec::new(), 0)..(bin + 1, Vec::new(), 0)).take(SIBLINGS_MAX) {
        let ((.., id), ()) = row?;
        let item = Item::load(tables, TrashId(id))?;
        if item.inode == directory {
            return Ok(Some(item));
        }
    }
    Ok(None)
}

/// Up to `limit` entries from this one on, each with its inode.
pub fn entries_from(tables: &Tables, first: TrashId, limit: usize) -> Result<Vec<(TrashId, FileId)>, Error> {
    tables
        .range(ITEMS, first.0..)
        .take(limit)
        .map(|row| row.map(|(id, item)| (TrashId(id), item.inode)))
        .collect()
}

/// What may be evicted: from the oldest entry to the next that will come. It is empty if the trash is, or has been restored from a
/// backup and may hold live files.
pub fn span(tables: &Tables) -> Result<Range<TrashId>, Error> {
    let end = state(tables)?.last_id + 1;
    if crate::namespace::unchecked_era(tables)?.is_some() {
        return Ok(TrashId(end)..TrashId(end));
    }
    let oldest = tables.range(ITEMS, ..).next().transpose()?.map_or(end, |(id, _)| id);
    Ok(TrashId(oldest)..TrashId(end))
}

/// Any entry of a bin.
pub fn first_in(tables: &Tables, bin: Bin) -> Result<Option<TrashId>, Error> {
    let first = tables.range(BY_NAME, (bin, Vec::new(), 0)..(bin + 1, Vec::new(), 0)).next().transpose()?;
    Ok(first.map(|((.., id), ())| TrashId(id)))
}

pub fn bin_of(tables: &Tables, directory: FileId) -> Result<Bin, Error> {
    Ok(tables.get(BINS, &directory.0)?.unwrap_or(directory.0))
}

pub fn directory_of(tables: &Tables, bin: Bin) -> Result<FileId, Error> {
    Ok(tables.get(DIRECTORIES, &bin)?.unwrap_or(FileId(bin)))
}

/// For a directory whose inode ends: gives its bin to the one that replaces it, if there is one.
pub fn pass_bin_on(tables: &mut Tables, from: FileId, to: Option<FileId>) -> Result<(), Error> {
    let bin = bin_of(tables, from)?;
    if bin != from.0 {
        tables.delete(BINS, &from.0);
        tables.delete(DIRECTORIES, &bin);
    }
    if let Some(to) = to {
        tables.put(BINS, &to.0, &bin);
        tables.put(DIRECTORIES, &bin, &to);
    }
    Ok(())
}

/// Like [`Node::load`], but it also finds a removed directory.
pub fn load(tables: &Tables, id: FileId) -> Result<Node, Stop> {
    Ok(tables.get(INODES, &id.0)?.ok_or(Refusal::NotFound)?)
}

/// Checks that `directory` is at or below `top`, and that the caller has `access` to both and to each directory between.
pub fn check_reach(
    tables: &Tables,
    caller: &Credentials,
    (top, mut directory): (FileId, FileId),
    access: Access,
) -> Result<(), Stop> {
    for _ in 0..=DEPTH_MAX {
        let node = load(tables, directory)?;
        let parent = node.directory()?.parent;
        caller.may_access(&node.protection(tables)?, access)?;
        if directory == top {
            return Ok(());
        }
        require(directory != ROOT, Refusal::NotFound)?;
        // A removed directory names its parent's bin, because the parent may get a new id.
        directory = if node.attributes.is_trashed() { directory_of(tables, parent.0)? } else { parent };
    }
    Err(Refusal::TooDeep.into())
}
