//! Stores ACLs, and hands default ones down. An inode's flags say whether it has a row, so others cost no read.

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::namespace::{
    AclKind, Acls, Attributes, ExtendedEntries, Inode, InodeFlags, Kind, MAX_ACL_NAMES, Protection, Refusal,
    SetAcl,
};

use super::schema::Node;
use super::{Edit, Stop, require, writers};

/// By inode.
const ACLS: Table<u64, Acls> = Table::new(180);

impl Node {
    /// What its permissions are judged by.
    pub(super) fn protection(&self, tables: &Tables) -> Result<Protection, Error> {
        Ok(Protection { attributes: self.attributes, acls: load(tables, &self.attributes)? })
    }
}

pub fn load(tables: &Tables, inode: &Attributes) -> Result<Acls, Error> {
    let row = if inode.flags.intersects(Acls::FLAGS) { tables.get(ACLS, &inode.id.0)? } else { None };
    Ok(row.unwrap_or_default())
}

/// Sets the inode's flags too. The caller must save it.
fn store(tables: &mut Tables, inode: &mut Attributes, acls: &Acls) {
    let had_row = inode.flags.intersects(Acls::FLAGS);
    inode.flags.set(InodeFlags::ACCESS_ACL, acls.access.is_some());
    inode.flags.set(InodeFlags::DEFAULT_ACL, acls.default.is_some());
    if inode.flags.intersects(Acls::FLAGS) {
        tables.put(ACLS, &inode.id.0, acls);
    } else if had_row {
        tables.delete(ACLS, &inode.id.0);
    }
}

pub fn set(edit: &mut Edit, SetAcl { id, kind, acl, token }: SetAcl) -> Result<Inode, Stop> {
    let mut node = Node::load(edit.tables, id)?;
    let old = node.protection(edit.tables)?;
    let wanted = edit.caller.may_set_acl(&old, kind, acl.as_ref())?;
    if let Some(acl) = &acl {
        require(acl.is_valid(), Refusal::Invalid)?;
        require(acl.extended.as_ref().is_none_or(|it| it.names() <= MAX_ACL_NAMES), Refusal::AclTooLong)?;
    }
    if wanted.adds_set_id(&old) {
        writers::check_excluded(edit.tables, id, token)?;
    }
    let mut acls = old.acls.clone();
    match kind {
        AclKind::Access => acls.access = acl.and_then(|acl| acl.extended).map(Box::new),
        AclKind::Default => acls.default = acl.map(Box::new),
    }
    // A right can be taken away however full the service is.
    require(edit.may_grow || names(&acls) <= names(&old.acls), Refusal::NoSpace)?;

    node.attributes.mode = wanted.mode;
    store(edit.tables, &mut node.attributes, &acls);
    node.save_changed(edit);
    node.report(edit.tables, edit.may_permit)
}

/// Gives a new inode its directory's default ACL. Its mode has that ACL's three other entries already.
pub fn inherit(tables: &mut Tables, directory: Protection, child: &mut Node) {
    let kind = child.attributes.kind;
    if let Some(default) = directory.acls.default.filter(|_| kind != Kind::Symlink) {
        let access = default.extended.clone().map(Box::new);
        let acls = Acls { access, default: (kind == Kind::Directory).then_some(default) };
        store(tables, &mut child.attributes, &acls);
        child.save(tables);
    }
}

/// For an inode that takes another's place, and its flags.
pub fn copy(tables: &mut Tables, from: FileId, to: FileId) -> Result<(), Error> {
    if let Some(acls) = tables.get(ACLS, &from.0)? {
        tables.put(ACLS, &to.0, &acls);
    }
    Ok(())
}

/// For an inode that is erased.
pub fn forget(tables: &mut Tables, id: FileId) -> Result<(), Error> {
    if tables.get(ACLS, &id.0)?.is_some() {
        tables.delete(ACLS, &id.0);
    }
    Ok(())
}

fn names(acls: &Acls) -> usize {
    let default = acls.default.as_ref().and_then(|acl| acl.extended.as_ref());
    acls.access.as_deref().into_iter().chain(default).map(ExtendedEntries::names).sum()
}
