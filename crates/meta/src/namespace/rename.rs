//! Rename. It is one command, so it is atomic, and no two renames can together make a loop.

use engine::Tables;
use protocol::FileId;
use protocol::namespace::{Access, Cookie, Place, Refusal, Rename, RenameMode};

use super::schema::{Child, Detail, Node};
use super::{Edit, Stop, entries, lost_buffers, quota, remove, require, trash};

/// The directories that a rename would move as things stand, and where to.
pub fn directories(tables: &Tables, call: &Rename) -> Result<Vec<(FileId, Place)>, Stop> {
    let back = (call.mode == RenameMode::Exchange).then_some((&call.to, &call.from));
    let mut moved = Vec::new();
    for (from, to) in [(&call.from, &call.to)].into_iter().chain(back) {
        moved.extend(entries::child(tables, from)?.filter(Child::is_directory).map(|it| (it.id, to.clone())));
    }
    Ok(moved)
}

/// Renames, and returns the directories that it has moved.
pub fn rename_and_list(edit: &mut Edit, call: Rename) -> Result<Vec<(FileId, Place)>, Stop> {
    let moved = directories(edit.tables, &call)?;
    rename(edit, call).map(|()| moved)
}

pub fn rename(edit: &mut Edit, call: Rename) -> Result<(), Stop> {
    let Rename { from, to, mode } = &call;
    let source = edit.search(from)?.ok_or(Refusal::NotFound)?;
    let target = edit.search(to)?;
    match (mode, target) {
        (RenameMode::NoReplace, Some(_)) => Err(Refusal::Exists.into()),
        (RenameMode::Exchange, None) => Err(Refusal::NotFound.into()),
        (_, None) if !edit.may_grow => Err(Refusal::NoSpace.into()),
        (_, Some(target)) if target.id == source.id => Ok(()),
        (RenameMode::Exchange, Some(target)) => exchange(edit, &call, source, target),
        (_, target) => replace(edit, &call, source, target),
    }
}

fn replace(edit: &mut Edit, call: &Rename, source: Child, target: Option<Child>) -> Result<(), Stop> {
    let Rename { from, to, .. } = call;
    may_move(edit, source, from, to)?;
    if let Some(target) = target {
        edit.may_detach(to, target)?;
        if source.is_directory() {
            remove::require_empty_directory(edit.tables, target)?;
        } else {
            require(!target.is_directory(), Refusal::IsDirectory)?;
        }
    }
    lost_buffers::check_publication(edit.tables, source.id, target.is_some())?;
    quota::check_move(edit, source.id, (Some(from.parent), to.parent), target.map(|it| it.id))?;
    if let Some(target) = target {
        remove::take_name(edit, to, target)?;
    }
    edit.detach(from, source)?;
    // A name that is replaced keeps its place in a listing. So does an entry that stays in its directory,
    // or a program that renames each entry that it reads would never reach the end.
    let stays = (from.parent == to.parent).then_some(source);
    arrive(edit, to, source, target.or(stays).map(|child| child.cookie))
}

fn exchange(edit: &mut Edit, call: &Rename, source: Child, target: Child) -> Result<(), Stop> {
    let Rename { from, to, .. } = call;
    may_move(edit, source, from, to)?;
    may_move(edit, target, to, from)?;
    for file in [source, target] {
        lost_buffers::check_publication(edit.tables, file.id, true)?;
    }
    quota::check_move(edit, source.id, (Some(from.parent), to.parent), Some(target.id))?;
    quota::check_move(edit, target.id, (Some(to.parent), from.parent), Some(source.id))?;
    edit.detach(from, source)?;
    edit.detach(to, target)?;
    arrive(edit, to, source, Some(target.cookie))?;
    arrive(edit, from, target, Some(source.cookie))
}

fn arrive(edit: &mut Edit, place: &Place, child: Child, freed: Option<Cookie>) -> Result<(), Stop> {
    edit.attach(place, child.id, child.kind, freed)?;
    let mut node = Node::load(edit.tables, child.id)?;
    let Detail::Directory(directory) = &mut node.detail else {
        node.save_changed(edit);
        return Ok(());
    };
    directory.parent = place.parent;
    trash::keeping_times(edit, child.id, |edit| {
        node.save_changed(edit);
        Ok(())
    })
}

/// A directory that gets a new parent must not come to lie below itself, nor too deep. It must be writable,
/// because its `..` changes.
fn may_move(edit: &Edit, moved: Child, from: &Place, to: &Place) -> Result<(), Stop> {
    if moved.is_directory() && from.parent != to.parent {
        let node = Node::load(edit.tables, moved.id)?;
        let ancestors = entries::ancestors(edit.tables, to.parent, node.directory()?.height)?;
        require(!ancestors.contains(&moved.id), Refusal::IntoItself)?;
        edit.caller.may_access(&node.protection(edit.tables)?, Access::WRITE)?;
    }
    edit.may_detach(from, moved)?;
    edit.may_attach(to)
}
