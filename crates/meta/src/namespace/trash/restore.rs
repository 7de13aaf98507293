//! Gives entries their names again. It goes by ids alone, so it follows no symbolic link.

use protocol::FileId;
use protocol::namespace::trash::{MAX_BATCH, RestoreTrash, TrashId};
use protocol::namespace::{
    Access, Answer, Attributes, InodeFlags, Kind, Permissions, Place, Refusal, SET_ID_BITS,
};

use super::lifetime::{has_lost_bytes, keeping_times};
use super::tables::{self, Item};
use crate::cluster;
use crate::namespace::schema::{Detail, Directory, LIMBO, Node};
use crate::namespace::{Edit, Stop, allocation, answer, entries, holds, make, quota, remove, require, xattr};

pub fn restore(edit: &mut Edit, call: RestoreTrash) -> Result<Vec<Answer<FileId>>, Stop> {
    let RestoreTrash { top, into, entries } = call;
    require(entries.len() <= MAX_BATCH, Refusal::Invalid)?;
    tables::check_reach(edit.tables, &edit.caller, (top, into), Access::EXECUTE)?;
    // A directory may have come back with mode 0555. Its owner could change that anyway.
    if edit.caller.must_own(&Node::load(edit.tables, into)?.attributes).is_err() {
        edit.may_attach(&Place::new(into, b""))?;
    }
    let restore = |(id, name)| Ok(answer(restore_one(edit, top, id, &Place { parent: into, name }))?);
    entries.into_iter().map(restore).collect()
}

fn restore_one(edit: &mut Edit, top: FileId, id: TrashId, place: &Place) -> Result<FileId, Stop> {
    let item = Item::load(edit.tables, id)?;
    let (mut node, origin) =
        (tables::load(edit.tables, item.inode)?, tables::directory_of(edit.tables, item.bin)?);
    tables::check_reach(edit.tables, &edit.caller, (top, origin), Access::EXECUTE)?;
    require(item.is_for(&edit.caller, &node), Refusal::NotPermitted)?;
    require(!has_lost_bytes(edit.tables, &node)?, Refusal::NotFound)?;
    require(entries::child(edit.tables, place)?.is_none(), Refusal::Exists)?;
    let Attributes { uid, gid, .. } = node.attributes;
    match holds::is_held(edit.tables, item.inode)? {
        // Its owner and group are charged for it already.
        true => quota::check_move(edit, item.inode, (None, place.parent), None)?,
        false => {
            quota::check_new(edit, place.parent, (uid, gid), allocation::charged(edit.tables, item.inode)?)?
        }
    }
    let is_owner = edit.caller.must_own(&node.attributes).is_ok();

    node.attributes.flags.remove(InodeFlags::TRASHED);
    if node.attributes.kind == Kind::Directory {
        // As in a rename, a directory that gets another parent must be writable.
        if origin != place.parent && !is_owner {
            edit.caller.may_access(&node.protection(edit.tables)?, Access::WRITE)?;
        }
        entries::ancestors(edit.tables, place.parent, 0)?;
        node = keeping_times(edit, item.inode, |edit| renew_directory(edit, &node, place.parent))?;
    } else {
        if !is_owner {
            node.attributes.mode &= !SET_ID_BITS;
        }
        node.attributes.links = 1;
        crate::namespace::restored::note_left_trash(edit.tables, item.inode, id)?;
        // Otherwise a migration could not bury it at once, and a late open could write to it.
        edit.tables.delete(LIMBO, &item.inode.0);
    }
    node.save_changed(edit);
    item.remove(edit.tables, id);
    edit.attach(place, node.attributes.id, node.attributes.kind, None)?;
    Ok(node.attributes.id)
}

/// Replaces a removed directory by a copy. A kernel that has removed a directory lets nothing be made in that inode
/// for as long as any process has it open or as its working directory.
fn renew_directory(edit: &mut Edit, old: &Node, parent: FileId) -> Result<Node, Stop> {
    let detail = Detail::Directory(Directory { parent, height: 0, ..old.directory()? });
    let mut new = make::add_inode(edit, Kind::Directory, 0, Permissions::default(), detail)?;
    let (old_id, Attributes { id, links, .. }) = (old.attributes.id, new.attributes);
    new.attributes = Attributes { id, links, ..old.attributes };
    xattr::copy_all(edit.tables, old_id, id)?;
    tables::pass_bin_on(edit.tables, old_id, Some(id))?;
    quota::copy_limits(edit.tables, old_id, id)?;
    remove::erase(edit.tables, old_id)?;
    cluster::bury(edit.tables, old_id)?;
    Ok(new)
}
