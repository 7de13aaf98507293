//! The nameless file whose bytes stand for directories in locks: see [`OpenLockFile`].
//!
//! Only files can be held open and locked. With this one, a lock on a directory survives a change of leader, queues, and
//! fences its holder at a lapse like any other. It is buried with its last hold, so there is never more than one.
//!
//! It never has bytes, so its layout keeps no code in use, and may name groups that have been dissolved since it was last opened.

use engine::Tables;
use protocol::FileId;
use protocol::namespace::{Grant, OpenLockFile, Opened, Refusal};

use super::schema::{Detail, INODES, LOCK_FILE};
use super::{Edit, Stop, holds, make, require};

pub fn open(edit: &mut Edit, OpenLockFile(hold): OpenLockFile) -> Result<Opened, Stop> {
    require(edit.caller.is_root(), Refusal::NotPermitted)?;
    holds::check(edit.tables, hold)?;
    let last = id(edit.tables)?;
    let standing = last.map(|id| edit.tables.get(INODES, &id.0)).transpose()?.flatten();
    let existed = standing.is_some();
    let mut node = standing.map_or_else(|| make::nameless_file(edit), Ok)?;
    if let Detail::File { layout, .. } = &mut node.detail {
        *layout = make::choose_layout(edit.tables, make::NARROW)?;
        node.save(edit.tables);
    }
    edit.tables.put(LOCK_FILE, &(), &node.attributes.id);
    holds::take(edit.tables, hold, node.attributes.id, false)?;
    Ok(Opened {
        inode: node.report(edit.tables, edit.may_permit)?,
        existed,
        grant: Grant::Nothing,
        token: None,
        is_written_elsewhere: false,
        headrooms: Default::default(),
    })
}

/// Its id, or that of the last one.
pub fn id(tables: &Tables) -> Result<Option<FileId>, engine::Error> {
    tables.get(LOCK_FILE, &())
}
