//! Swaps a file for a copy in another erasure code: see [`protocol::namespace::BeginRecode`].

use std::collections::BTreeSet;

use engine::{Error, Table, Tables};
use layout::Code;
use protocol::namespace::{
    Attributes, Entry, FinishRecode, Kind, Permissions, Place, Recode, Recoding, Refusal, Striping, Time,
};
use protocol::{FileId, Generation, Timestamp};
use serde::{Deserialize, Serialize};

use super::schema::{ABANDONED, Child, Detail, ENTRIES, LIMBO, LISTINGS, Node};
use super::{Edit, Stop, attributes, entries, holds, limbo, make, remove, require, writers, xattr};
use crate::cluster;
use crate::rollback::history;

/// By original: its copy. The two tables lose their rows together, when the copy can no longer be swapped in.
const COPIES: Table<u64, FileId> = Table::new(95);
/// By copy: its original, as that was when the copy began.
const ORIGINALS: Table<u64, (FileId, Edition)> = Table::new(96);

/// What can change of a file's contents without an open: by a truncate, or by `utimes`.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Edition {
    /// A restore may have forgotten an open.
    era: protocol::history::Era,
    generation: Generation,
    mtime: Time,
    mtime_order: Timestamp,
}

pub fn begin(edit: &mut Edit, Recode { id, names, code }: Recode) -> Result<Option<Recoding>, Stop> {
    let original = Node::load(edit.tables, id)?;
    edit.caller.must_own(&original.attributes)?;
    if let Ok(directory) = original.directory() {
        return set_default(edit, id, directory.striping, code).map(|()| None);
    }
    let (old, parent) = (original.layout()?, names.first().ok_or(Refusal::Invalid)?.parent);
    let wish = Striping {
        unit: Some(old.unit),
        // The cluster's own code comes with a narrow one for the first chunk, but only if it is not asked for.
        code: (cluster::default_code(edit.tables)? != Some(code)).then_some(code),
        ..Node::load(edit.tables, parent)?.directory()?.striping
    };
    let new = make::choose_layout(edit.tables, wish)?;
    if old.code == code && old.first_code.is_none_or(|first| Some(first) == new.first_code) {
        return Ok(None);
    }
    children(edit.tables, &original, &names)?;
    let edition = idle_edition(edit.tables, &original)?;

    let mut detail = original.detail.clone();
    if let Detail::File { layout, made_in, .. } = &mut detail {
        (*layout, *made_in) = (new, history::era(edit.tables)?);
    }
    let permissions = Permissions::new(0o600, edit.caller.uid, edit.caller.gid);
    let mut copy = make::add_inode(edit, Kind::File, 0, permissions, detail)?;
    copy.attributes.links = 0;
    copy.save(edit.tables);
    let copy = copy.attributes.id;
    limbo::enter(edit.tables, copy);

    cancel(edit.tables, id)?;
    edit.tables.put(COPIES, &id.0, &copy);
    edit.tables.put(ORIGINALS, &copy.0, &(id, edition));
    Ok(Some(Recoding { original: original.report(edit.tables, edit.may_permit)?, copy }))
}

/// The file that a copy may still replace.
pub fn original_of(tables: &Tables, copy: FileId) -> Result<FileId, Stop> {
    Ok(tables.get(ORIGINALS, &copy.0)?.ok_or(Refusal::InUse)?.0)
}

/// The original is buried at once. So an open that has looked it up already fails with `ESTALE`, and the kernel looks again.
pub fn finish(edit: &mut Edit, FinishRecode { copy, names }: FinishRecode) -> Result<(), Stop> {
    let (id, then) = edit.tables.get(ORIGINALS, &copy.0)?.ok_or(Refusal::InUse)?;
    let (mut original, mut node) = (Node::load(edit.tables, id)?, Node::load(edit.tables, copy)?);
    edit.caller.must_own(&original.attributes)?;
    require(idle_edition(edit.tables, &original)? == then, Refusal::InUse)?;

    for (place, Child { kind, cookie, .. }) in children(edit.tables, &original, &names)? {
        let (parent, name) = (place.parent.0, place.name.clone());
        edit.tables.put(ENTRIES, &(parent, name.clone()), &Child { id: copy, kind, cookie });
        edit.tables.put(LISTINGS, &(parent, cookie.0), &Entry { name, id: copy, kind, cookie });
        super::paths::remove(edit.tables, id, place.parent, cookie);
        super::paths::add(edit.tables, copy, place.parent, cookie)?;
    }
    xattr::copy_all(edit.tables, id, copy)?;
    super::lost_buffers::copy_all(edit.tables, id, copy)?;
    super::claims::set_synchronous(edit.tables, copy, super::claims::is_synchronous(edit.tables, id)?)?;
    super::takeovers::copy_all(edit.tables, id, copy)?;
    node.attributes = Attributes { id: copy, mtime: node.attributes.mtime, ..original.attributes };
    if let (Detail::File { has_changed_owner: new, .. }, Detail::File { has_changed_owner: old, .. }) =
        (&mut node.detail, &original.detail)
    {
        *new = *old;
    }
    node.save_changed(edit);
    // If it stayed, and were itself replaced at once, it would outlive its names, and a late open could write to it.
    edit.tables.delete(LIMBO, &copy.0);
    super::usage::recharge_as(edit.tables, copy, id)?;

    original.attributes.links = 0;
    original.save(edit.tables);
    remove::bury_if_dead(edit.tables, id)
}

/// Sees to it that no copy that has been begun replaces this file. Every open comes here.
pub fn cancel(tables: &mut Tables, original: FileId) -> Result<(), Error> {
    if let Some(copy) = tables.get(COPIES, &original.0)? {
        tables.delete(COPIES, &original.0);
        tables.delete(ORIGINALS, &copy.0);
    }
    Ok(())
}

/// For when an operator gives up disks. A copy may have lost bytes with them that its original, in other groups, still has.
pub fn cancel_all(tables: &mut Tables) -> Result<(), Error> {
    under_way(tables)?.into_iter().try_for_each(|(original, _)| cancel(tables, FileId(original)))
}

/// For a restore, which may have forgotten a swap. The original then has a tombstone, and the copy is all that is left of
/// the file. So it must not be buried for want of a name. It is forgotten instead, and `fsck` links it like any newer file.
pub fn orphan_copies(tables: &mut Tables) -> Result<(), Error> {
    for (_, copy) in under_way(tables)? {
        holds::release_all(tables, copy)?;
        tables.delete(LIMBO, &copy.0);
        remove::erase(tables, copy)?;
    }
    Ok(())
}

fn under_way(tables: &Tables) -> Result<Vec<(u64, FileId)>, Error> {
    tables.range(COPIES, ..).collect()
}

/// Drops the rows of a file that is being buried, whether it is an original or a copy.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    let original = tables.get(ORIGINALS, &file.0)?.map_or(file, |(original, _)| original);
    cancel(tables, original)
}

/// A directory that follows the cluster's code goes on doing so, if that is the one.
fn set_default(edit: &mut Edit, directory: FileId, old: Striping, code: Code) -> Result<(), Stop> {
    if old.code.or(cluster::default_code(edit.tables)?) == Some(code) {
        return Ok(());
    }
    let striping = Striping { code: Some(code), ..old };
    attributes::set_striping(edit, protocol::namespace::SetStriping { directory, striping })
}

/// Refuses a file that someone may be changing. A client whose lease has lapsed holds nothing, but can write until it is fenced.
fn idle_edition(tables: &Tables, file: &Node) -> Result<Edition, Stop> {
    let Attributes { id, mtime, .. } = file.attributes;
    let Detail::File { mtime_order, .. } = file.detail else { return Err(Refusal::Invalid.into()) };
    require(
        !holds::is_held(tables, id)? && cluster::truncate_under_way(tables, id)?.is_none(),
        Refusal::InUse,
    )?;
    require(!writers::needs_fence(tables, file)?, Refusal::Unfenced)?;
    Ok(Edition {
        era: history::era(tables)?,
        generation: cluster::generation(tables, id)?,
        mtime,
        mtime_order,
    })
}

/// Whether a file was open when some lease lapsed, and some mount has yet to return. The tables do not say whose lease it was.
pub fn may_be_open_on_silent_mount(tables: &Tables, file: FileId) -> Result<bool, Error> {
    // A restore brings back mounts that have been unmounted since.
    let era = history::era(tables)?;
    Ok(tables.get(ABANDONED, &file.0)?.is_some()
        && super::mounts::all(tables)?.iter().any(|(_, it)| it.lapsed.is_some() && era.contains(it.lease.0)))
}

/// The entries at these places, which must be all the names of the file.
fn children<'a>(tables: &Tables, file: &Node, names: &'a [Place]) -> Result<Vec<(&'a Place, Child)>, Stop> {
    let distinct = BTreeSet::from_iter(names.iter().map(|place| (place.parent, &place.name))).len();
    let are_all = distinct > 0 && distinct == file.attributes.links as usize;
    require(are_all, Refusal::OtherNames)?;
    let child = |place| {
        let child = entries::child(tables, place)?.filter(|child| child.id == file.attributes.id);
        Ok((place, child.ok_or(Refusal::OtherNames)?))
    };
    names.iter().map(child).collect()
}
