//! The end of names and inodes: unlink, rmdir and burial.

use engine::Tables;
use protocol::namespace::{Place, Refusal};
use protocol::{FileId, Sabotage, sabotaged};

use super::schema::{self, ABANDONED, Child, INODES, LISTINGS, Node, REOPENED};
use super::{Edit, Stop, holds, limbo, require, writers, xattr};
use crate::cluster;

pub fn unlink(edit: &mut Edit, place: &Place) -> Result<(), Stop> {
    let child = edit.search(place)?.ok_or(Refusal::NotFound)?;
    edit.may_detach(place, child)?;
    require(!child.is_directory(), Refusal::IsDirectory)?;
    take_name(edit, place, child)
}

pub fn directory(edit: &mut Edit, place: &Place) -> Result<(), Stop> {
    let child = edit.search(place)?.ok_or(Refusal::NotFound)?;
    edit.may_detach(place, child)?;
    require_empty_directory(edit.tables, child)?;
    take_name(edit, place, child)
}

pub fn require_empty_directory(tables: &Tables, child: Child) -> Result<(), Stop> {
    require(child.is_directory(), Refusal::NotDirectory)?;
    require_no_entries(tables, child.id)
}

pub fn require_no_entries(tables: &Tables, id: FileId) -> Result<(), Stop> {
    let first = tables.range(LISTINGS, (id.0, 0)..=(id.0, u64::MAX)).next().transpose()?;
    Ok(require(first.is_none(), Refusal::NotEmpty)?)
}

/// Takes a name from its inode, which must be empty if it is a directory.
pub fn take_name(edit: &mut Edit, place: &Place, child: Child) -> Result<(), Stop> {
    super::quota::note_unlink(edit, child.id)?;
    edit.detach(place, child)?;
    let mut node = Node::load(edit.tables, child.id)?;
    node.attributes.links = if child.is_directory() { 0 } else { node.attributes.links - 1 };
    node.save_changed(edit);
    if node.attributes.links == 0 && !child.is_directory() {
        limbo::enter(edit.tables, child.id);
    }
    super::trash::take_in(edit, place, node)?;
    if child.is_directory() {
        return bury_if_dead(edit.tables, child.id);
    }
    // Anything else still has a name, or is in limbo.
    Ok(super::usage::recharge(edit.tables, child.id)?)
}

/// Every id that dies gets a tombstone, even one that had no bytes, so that tombstones merge into few runs.
/// An inode that has no name is recharged, whether it dies or not.
pub fn bury_if_dead(tables: &mut Tables, id: FileId) -> Result<(), Stop> {
    let attributes = tables.get(INODES, &id.0)?.ok_or(Refusal::NotFound)?.attributes;
    if attributes.links > 0 {
        return Ok(());
    }
    if attributes.is_trashed() && sabotaged(Sabotage::BuryTrashed) && !limbo::contains(tables, id)? {
        cluster::bury(tables, id)?;
    }
    if attributes.is_trashed()
        || limbo::contains(tables, id)?
        || holds::is_held(tables, id)? && !sabotaged(Sabotage::DeleteOpenFiles)
    {
        return Ok(super::usage::recharge(tables, id)?);
    }
    erase(tables, id)?;
    Ok(cluster::bury(tables, id)?)
}

/// Drops the rows of an inode that has no name and no hold. Without a tombstone, its bytes stay on the servers.
pub fn erase(tables: &mut Tables, id: FileId) -> Result<(), engine::Error> {
    super::allocation::forget(tables, id)?;
    xattr::remove_all(tables, id)?;
    super::quota::forget(tables, id)?;
    super::recode::forget(tables, id)?;
    super::empty_copies::forget(tables, id)?;
    super::restored::forget(tables, id)?;
    super::old_sessions::forget(tables, id)?;
    super::promises::cut(tables, id, 0)?;
    tables.delete(INODES, &id.0);
    super::usage::recharge(tables, id)?;
    if tables.get(ABANDONED, &id.0)?.is_some() {
        tables.delete(ABANDONED, &id.0);
    }
    if tables.get(REOPENED, &id.0)?.is_some() {
        tables.delete(REOPENED, &id.0);
    }
    if tables.get(schema::SALVAGED, &id.0)?.is_some() {
        tables.delete(schema::SALVAGED, &id.0);
    }
    writers::forget(tables, id)?;
    super::runs::forget(tables, id)?;
    super::lost_buffers::forget(tables, id)?;
    super::claims::set_synchronous(tables, id, false)?;
    super::claims::note_cut(tables, id, 0, true)?;
    super::unwanted_locks::forget(tables, id)?;
    super::takeovers::forget(tables, id)?;
    schema::count(tables, |counts| counts.live_inodes -= 1).map(drop)
}
