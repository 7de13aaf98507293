//! Gives an empty file its names back, if a restore has forgotten that it was migrated.
//!
//! The original then has a tombstone, and the copy has no chunk by which `fsck` could find it. So before the swap, the storage
//! servers [note](protocol::file_notes) which files the copy stands for. `fsck` points their names to it instead of removing them.

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::file_notes::EmptyCopy;
use protocol::namespace::{Attributes, Kind, Place, Refusal};

use super::schema::{self, Child, Detail, INODES, Node};
use super::{Edit, Stop, allocation, layout_of, recode, remove, require, xattr};
use crate::cluster;

/// By copy: [`EmptyCopy::originals`].
const ORIGINALS: Table<u64, Vec<FileId>> = Table::new(242);
/// By original and copy, for the copies that only the servers know of.
const FORGOTTEN: Table<(u64, u64), EmptyCopy> = Table::new(243);

/// A file survives this many migrations between two backups.
const ORIGINALS_MAX: usize = 64;

/// Returns what the servers must note.
pub fn declare(edit: &mut Edit, copy: FileId) -> Result<EmptyCopy, Stop> {
    let original = recode::original_of(edit.tables, copy)?;
    edit.caller.must_own(&Node::load(edit.tables, original)?.attributes)?;
    let layout = Node::load(edit.tables, copy)?.layout()?.clone();
    let earlier = edit.tables.get(ORIGINALS, &original.0)?.unwrap_or_default();
    let originals = Vec::from_iter([original].into_iter().chain(earlier).take(ORIGINALS_MAX));
    edit.tables.put(ORIGINALS, &copy.0, &originals);
    Ok(EmptyCopy { layout, originals })
}

/// The copies from this id on.
pub fn from<'a>(tables: &'a Tables, first: u64) -> impl Iterator<Item = Result<u64, Error>> + 'a {
    tables.range(ORIGINALS, first..).map(|row| Ok(row?.0))
}

pub fn note_of(tables: &Tables, copy: FileId) -> Result<Option<EmptyCopy>, Error> {
    let Some(originals) = tables.get(ORIGINALS, &copy.0)? else { return Ok(None) };
    Ok(layout_of(tables, copy)?.map(|layout| EmptyCopy { layout, originals }))
}

/// The file in the tables that a copy has replaced without their knowing, unless they have this note already.
pub fn stale_original(tables: &Tables, copy: FileId, note: &EmptyCopy) -> Result<Option<FileId>, Error> {
    if super::ids::is_known(tables, copy)? || note.layout.check().is_err() {
        return Ok(None);
    }
    for &original in &note.originals {
        if layout_of(tables, original)?.is_some() {
            return Ok(
                (tables.get(FORGOTTEN, &(original.0, copy.0))?.as_ref() != Some(note)).then_some(original)
            );
        }
    }
    Ok(None)
}

pub fn learn(tables: &mut Tables, copy: FileId, note: &EmptyCopy) -> Result<(), Error> {
    if let Some(original) = stale_original(tables, copy, note)? {
        tables.put(FORGOTTEN, &(original.0, copy.0), note);
    }
    Ok(())
}

/// The copy that has replaced a buried file. Those whose swaps failed, or that were replaced in their turn, have tombstones.
pub fn heir_of(tables: &Tables, original: FileId) -> Result<Option<(FileId, EmptyCopy)>, Error> {
    for row in tables.range(FORGOTTEN, (original.0, 0)..=(original.0, u64::MAX)).rev() {
        let ((_, copy), note) = row?;
        if !cluster::is_buried(tables, FileId(copy))? {
            return Ok(Some((FileId(copy), note)));
        }
    }
    Ok(None)
}

/// Moves one name from a buried file to its [heir](heir_of), which gets an inode with the first.
pub fn pass_name_on(
    edit: &mut Edit,
    place: &Place,
    child: Child,
    (copy, note): (FileId, EmptyCopy),
) -> Result<(), Stop> {
    let mut node = match edit.tables.get(INODES, &copy.0)? {
        Some(node) => node,
        None => revive(edit.tables, child.id, copy, note)?,
    };
    require(!node.attributes.is_trashed(), Refusal::Exists)?;
    remove::take_name(edit, place, child)?;
    node.attributes.links += 1;
    node.save_changed(edit);
    allocation::adopt(edit.tables, copy)?;
    edit.attach(place, copy, Kind::File, Some(child.cookie))
}

/// For a file in the trash that was restored from there and then migrated: gives its heir an inode, unless that has one.
pub fn revive_trashed(tables: &mut Tables, original: FileId) -> Result<Option<FileId>, Stop> {
    let Some((copy, note)) = heir_of(tables, original)? else { return Ok(None) };
    if !cluster::is_buried(tables, original)? || tables.get(INODES, &copy.0)?.is_some() {
        return Ok(None);
    }
    revive(tables, original, copy, note)?.save(tables);
    allocation::adopt(tables, copy)?;
    super::usage::recharge(tables, copy)?;
    Ok(Some(copy))
}

/// The copy's inode, which is the original's but for its layout and its names.
fn revive(tables: &mut Tables, original: FileId, copy: FileId, note: EmptyCopy) -> Result<Node, Stop> {
    require(cluster::groups_fit_layout(tables, &note.layout)?, Refusal::Invalid)?;
    let mut node = Node::load(tables, original)?;
    node.attributes = Attributes { id: copy, links: 0, ..node.attributes };
    if let Detail::File { layout, .. } = &mut node.detail {
        *layout = note.layout;
    }
    cluster::note_code_use(tables, &node.detail.codes())?;
    schema::count(tables, |counts| counts.live_inodes += 1)?;
    xattr::copy_all(tables, original, copy)?;
    super::old_sessions::pass_age_on(tables, original, copy)?;
    tables.put(ORIGINALS, &copy.0, &note.originals);
    Ok(node)
}

/// Drops the rows of a file that is being buried.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if tables.get(ORIGINALS, &file.0)?.is_some() {
        tables.delete(ORIGINALS, &file.0);
    }
    let rows: Vec<_> = tables.range(FORGOTTEN, (file.0, 0)..=(file.0, u64::MAX)).collect::<Result<_, _>>()?;
    rows.iter().for_each(|(key, _)| tables.delete(FORGOTTEN, key));
    Ok(())
}
