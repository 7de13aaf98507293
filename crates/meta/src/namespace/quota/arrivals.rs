//! Finds what a change would bring into limited accounts, so that the leader can have it measured before the [check](super::checks).

use engine::{Error, Tables};
use protocol::FileId;
use protocol::namespace::trash::MAX_BATCH;
use protocol::namespace::{Account, Rename, RenameMode, SetAttributes};

use super::checks::entered;
use super::edges;
use super::limits::{Row, limited};
use crate::namespace::schema::{Child, INODES};
use crate::namespace::{Change, answer, entries, trash};

/// Each inode, with the limited accounts that it may enter.
pub fn of(tables: &Tables, change: &Change) -> Result<Vec<(FileId, Vec<Row>)>, Error> {
    let owners = |uid: Option<u32>, gid: Option<u32>| {
        limited(tables, || Ok(uid.map(Account::User).into_iter().chain(gid.map(Account::Group)).collect()))
    };
    match change {
        Change::Link(call) => Ok(vec![(call.id, entered(tables, call.id, None, call.place.parent)?)]),
        Change::Move(call, _) => {
            let arrival =
                |(child, from, to): (Child, _, _)| Ok((child.id, entered(tables, child.id, Some(from), to)?));
            moved(tables, call)?.into_iter().map(arrival).collect()
        }
        Change::SetAttributes(SetAttributes { id, changes, .. }) => {
            Ok(vec![(*id, owners(changes.uid, changes.gid)?)])
        }
        Change::Trash(trash::Change::Restore(call)) => {
            let arrival = |id: FileId| {
                let inode = tables.get(INODES, &id.0)?.map(|node| node.attributes);
                let owners = owners(inode.map(|it| it.uid), inode.map(|it| it.gid))?;
                Ok((id, [owners, entered(tables, id, None, call.into)?].concat()))
            };
            let inode =
                |&(entry, _): &(_, _)| answer(trash::inode_of(tables, entry)).map(Result::ok).transpose();
            call.entries.iter().take(MAX_BATCH).filter_map(inode).map(|id| arrival(id?)).collect()
        }
        _ => Ok(Vec::new()),
    }
}

/// The directories that a rename would take across the [edge](edges) of a limited one.
pub fn crossing_trees(tables: &Tables, call: &Rename) -> Result<Vec<FileId>, Error> {
    let mut trees = Vec::new();
    for (child, from, to) in moved(tables, call)? {
        trees.extend((child.is_directory() && edges::lies_between(tables, from, to)?).then_some(child.id));
    }
    Ok(trees)
}

/// What a rename would move to another directory, each with the directories that it would leave and enter.
fn moved(
    tables: &Tables,
    Rename { from, to, mode, .. }: &Rename,
) -> Result<Vec<(Child, FileId, FileId)>, Error> {
    let mut moved = Vec::new();
    let ways = [(from, to)].into_iter().chain((*mode == RenameMode::Exchange).then_some((to, from)));
    for (from, to) in ways.filter(|_| from.parent != to.parent) {
        moved.extend(
            answer(entries::child(tables, from))?.ok().flatten().map(|child| (child, from.parent, to.parent)),
        );
    }
    Ok(moved)
}
