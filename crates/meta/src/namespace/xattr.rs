//! Extended attributes.

use engine::Tables;
use protocol::FileId;
use protocol::namespace::{
    Access, AclKind, Credentials, GetXattr, MAX_NAME, MAX_XATTR, Refusal, RemoveXattr, SetXattr, XattrMode,
};

use super::schema::{Node, XATTRS};
use super::{Edit, Stop, acl, require};

/// The most attributes on one inode, and the most bytes of their names and values. Every change of an attribute, and
/// every deletion of an inode, reads them all.
const MAX_COUNT: usize = 128;
const MAX_TOTAL: usize = 128 << 10;

pub fn get(tables: &Tables, caller: &Credentials, call: GetXattr) -> Result<Vec<u8>, Stop> {
    caller.may_use_xattr(&Node::load(tables, call.id)?.protection(tables)?, &call.name, Access::READ)?;
    Ok(tables.get(XATTRS, &(call.id.0, call.name))?.ok_or(Refusal::NoXattr)?)
}

pub fn list(tables: &Tables, id: FileId) -> Result<Vec<Vec<u8>>, Stop> {
    let acls = AclKind::xattr_names(Node::load(tables, id)?.attributes.flags);
    Ok(sizes(tables, id)?.into_iter().map(|(name, _)| name).chain(acls).collect())
}

pub fn has_any(tables: &Tables, id: FileId) -> Result<bool, engine::Error> {
    Ok(tables.range(XATTRS, (id.0, Vec::new())..(id.0 + 1, Vec::new())).next().transpose()?.is_some())
}

pub fn set(edit: &mut Edit, call: SetXattr) -> Result<(), Stop> {
    let SetXattr { id, name, value, mode } = call;
    let mut node = Node::load(edit.tables, id)?;
    edit.caller.may_use_xattr(&node.protection(edit.tables)?, &name, Access::WRITE)?;
    require(!name.is_empty() && !name.contains(&0), Refusal::Invalid)?;
    require(name.len() <= MAX_NAME && value.len() <= MAX_XATTR, Refusal::XattrTooLong)?;

    let mut all = sizes(edit.tables, id)?;
    let replaced = all.extract_if(.., |(other, _)| *other == name).count() > 0;
    require(!replaced || mode != XattrMode::Create, Refusal::Exists)?;
    require(replaced || mode != XattrMode::Replace, Refusal::NoXattr)?;
    all.push((name.clone(), value.len()));
    let total: usize = all.iter().map(|(name, size)| name.len() + size).sum();
    require(all.len() <= MAX_COUNT && total <= MAX_TOTAL, Refusal::TooManyXattrs)?;

    edit.tables.put(XATTRS, &(id.0, name), &value);
    node.save_changed(edit);
    Ok(())
}

pub fn remove(edit: &mut Edit, call: RemoveXattr) -> Result<(), Stop> {
    let mut node = Node::load(edit.tables, call.id)?;
    edit.caller.may_use_xattr(&node.protection(edit.tables)?, &call.name, Access::WRITE)?;
    let key = (call.id.0, call.name);
    require(edit.tables.get(XATTRS, &key)?.is_some(), Refusal::NoXattr)?;
    edit.tables.delete(XATTRS, &key);
    node.save_changed(edit);
    Ok(())
}

/// ACLs too.
pub fn copy_all(tables: &mut Tables, from: FileId, to: FileId) -> Result<(), engine::Error> {
    for (name, _) in sizes(tables, from)? {
        let value = tables.get(XATTRS, &(from.0, name.clone()))?.unwrap_or_default();
        tables.put(XATTRS, &(to.0, name), &value);
    }
    acl::copy(tables, from, to)
}

/// ACLs too.
pub fn remove_all(tables: &mut Tables, id: FileId) -> Result<(), engine::Error> {
    for (name, _) in sizes(tables, id)? {
        tables.delete(XATTRS, &(id.0, name));
    }
    acl::forget(tables, id)
}

/// The bytes of an inode's attributes, with their names.
pub fn total_bytes(tables: &Tables, id: FileId) -> Result<usize, engine::Error> {
    Ok(sizes(tables, id)?.iter().map(|(name, size)| name.len() + size).sum())
}

/// Each attribute's name, and the size of its value.
fn sizes(tables: &Tables, id: FileId) -> Result<Vec<(Vec<u8>, usize)>, engine::Error> {
    let rows = tables.range(XATTRS, (id.0, Vec::new())..(id.0 + 1, Vec::new()));
    rows.map(|row| row.map(|((_, name), value)| (name, value.len()))).collect()
}
