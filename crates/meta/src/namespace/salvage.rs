//! What `fsck` asks for after a restore: names for the files that are newer than the restored metadata, and none for
//! the files that were deleted since. Only root may ask.

use engine::Tables;
use layout::Layout;
use protocol::FileId;
use protocol::namespace::{
    Blueprint, Cookie, Credentials, Kind, LinkOrphan, Make, Permissions, Place, PlanOrphan, ROOT, Refusal,
    Striping,
};

use super::schema::{self, Child, Detail, Node};
use super::{Edit, Stop, empty_copies, entries, ids, make, remove, require};
use crate::cluster;

const LOST_AND_FOUND: &str = "lost+found";
/// Nobody knows whose an orphan was, so only root may read it.
const DIRECTORY: Permissions = Permissions::new(0o700, 0, 0);
const FILE: Permissions = Permissions::new(0o600, 0, 0);

pub fn plan(tables: &Tables, caller: &Credentials, call: &PlanOrphan) -> Result<Layout, Stop> {
    check_orphan(tables, caller, call.id)?;
    let striping = Striping { unit: call.unit, code: call.code, ..Striping::default() };
    let layout = cluster::recall_layout(tables, call.id.0, striping)?;
    Ok(layout.map_err(|reason| Refusal::BadStriping(reason.to_string()))?)
}

pub fn link(edit: &mut Edit, LinkOrphan { id, layout }: LinkOrphan) -> Result<String, Stop> {
    plan(edit.tables, &edit.caller, &PlanOrphan { id, unit: Some(layout.unit), code: Some(layout.code) })?;
    require(layout.check().is_ok() && cluster::groups_fit_layout(edit.tables, &layout)?, Refusal::Invalid)?;

    let (place, path) = free_place(edit, id)?;
    schema::count(edit.tables, |counts| counts.live_inodes += 1)?;
    // With no order of its own, the inode's mtime yields to that of the file's last write.
    let detail = Detail::File {
        layout,
        mtime_order: Default::default(),
        buffered: false,
        disjoint: false,
        has_changed_owner: true,
        made_in: Default::default(),
    };
    make::put_inode(edit, id, Kind::File, 0, FILE, detail)?;
    super::allocation::adopt(edit.tables, id)?;
    edit.tables.put(schema::SALVAGED, &id.0, &());
    edit.attach(&place, id, Kind::File, None)?;
    Ok(path)
}

/// An inode's place in `lost+found`, and the path of that.
fn free_place(edit: &mut Edit, id: FileId) -> Result<(Place, String), Stop> {
    let (parent, path) = lost_and_found(edit)?;
    let place = Place { parent, name: id.to_string().into() };
    require(entries::child(edit.tables, &place)?.is_none(), Refusal::Exists)?;
    Ok((place, format!("/{path}/{id}")))
}

pub fn unlink_deleted(edit: &mut Edit, place: &Place) -> Result<(), Stop> {
    buried_child(edit, place)?;
    remove::unlink(edit, place)
}

/// The file was deleted, so whatever flag forbids that now had been cleared by then. Returns whether the name is gone.
pub fn unlink_buried(edit: &mut Edit, place: &Place) -> Result<bool, Stop> {
    let child = buried_child(edit, place)?;
    match empty_copies::heir_of(edit.tables, child.id)? {
        Some(heir) => empty_copies::pass_name_on(edit, place, child, heir).map(|()| false),
        None => remove::take_name(edit, place, child).map(|()| true),
    }
}

fn buried_child(edit: &Edit, place: &Place) -> Result<Child, Stop> {
    require(edit.caller.is_root(), Refusal::NotPermitted)?;
    let child = entries::child(edit.tables, place)?.ok_or(Refusal::NotFound)?;
    require(cluster::is_buried(edit.tables, child.id)?, Refusal::NotFound)?;
    Ok(child)
}

fn check_orphan(tables: &Tables, caller: &Credentials, id: FileId) -> Result<(), Stop> {
    require(caller.is_root(), Refusal::NotPermitted)?;
    require(id.0 != 0 && id.0 >> FileId::BITS == 0, Refusal::Invalid)?;
    Ok(require(!ids::is_known(tables, id)?, Refusal::Exists)?)
}

/// The directory for orphans and its name. If a user has taken the usual name, or others may enter that directory,
/// it is `lost+found.1` or the like.
pub fn find_lost_and_found(tables: &Tables) -> Result<(Option<FileId>, String), Stop> {
    let mut name = LOST_AND_FOUND.to_owned();
    for number in 1.. {
        let place = Place { parent: ROOT, name: name.clone().into() };
        let Some(child) = entries::child(tables, &place)? else { break };
        let found = Node::load(tables, child.id)?.attributes;
        if child.is_directory() && found.uid == 0 && found.mode & 0o077 == 0 {
            return Ok((Some(child.id), name));
        }
        name = format!("{LOST_AND_FOUND}.{number}");
    }
    Ok((None, name))
}

/// The same, made if need be.
fn lost_and_found(edit: &mut Edit) -> Result<(FileId, String), Stop> {
    let (found, name) = find_lost_and_found(edit.tables)?;
    if let Some(found) = found {
        return Ok((found, name));
    }
    let place = Place { parent: ROOT, name: name.clone().into() };
    // No quota may keep the orphans from getting names.
    if super::rules::are_adopted(edit.tables)? {
        let directory = schema::Directory {
            parent: ROOT,
            height: 0,
            last_cookie: Cookie::DOT_DOT,
            striping: Striping::default(),
        };
        let id =
            make::add_inode(edit, Kind::Directory, 0, DIRECTORY, Detail::Directory(directory))?.attributes.id;
        edit.attach(&place, id, Kind::Directory, None)?;
        return Ok((id, name));
    }
    let made = make::make(edit, Make { place, permissions: DIRECTORY, blueprint: Blueprint::Directory })?;
    Ok((made.attributes.id, name))
}
