//! New inodes and new names: create, mknod, mkdir, symlink and link.

use engine::Tables;
use layout::Layout;
use protocol::namespace::{
    Attributes, Blueprint, Cookie, Create, Inode, Kind, Link, MAX_LINKS, MAX_TARGET, MODE_BITS, Make, Open,
    Opened, Permissions, ROOT, Refusal, Striping,
};

use super::schema::{Detail, Directory, INODES, Node};
use super::{Edit, Stop, acl, entries, holds, permits, quota, require, writers};
use crate::cluster;

/// Directories have no bytes, but some programs distrust a size of zero.
const DIRECTORY_SIZE: u64 = 4096;

/// On as few servers as can be, and never buffered.
pub const NARROW: Striping =
    Striping { unit: None, count: Some(1), code: None, buffered: Some(false), disjoint: Some(false) };

/// Makes the root, unless there is one.
pub fn root(edit: &mut Edit) -> Result<(), Stop> {
    if edit.tables.get(INODES, &ROOT.0)?.is_none() {
        let directory = Directory {
            parent: ROOT,
            height: 0,
            last_cookie: Cookie::DOT_DOT,
            striping: Striping::default(),
        };
        let permissions = Permissions::new(0o755, 0, 0);
        add_inode(edit, Kind::Directory, 0, permissions, Detail::Directory(directory))?;
        super::usage::recharge(edit.tables, ROOT)?;
    }
    Ok(())
}

pub fn make(edit: &mut Edit, call: Make) -> Result<Inode, Stop> {
    let Make { place, permissions, blueprint } = call;
    require(edit.search(&place)?.is_none(), Refusal::Exists)?;
    let parent = Node::load(edit.tables, place.parent)?;
    let owner = if edit.caller.is_root() { permissions.uid } else { edit.caller.uid };
    let inherited = parent.directory()?.striping;
    let is_synchronous =
        matches!(blueprint, Blueprint::File(own) if own.or(inherited).buffered == Some(false));
    let (kind, device, detail) = build(edit, &parent, blueprint, owner)?;
    let directory = parent.protection(edit.tables)?;
    let permissions = edit.caller.may_make(&directory, kind, permissions)?;
    quota::check_new(edit, place.parent, (permissions.uid, permissions.gid), 0)?;
    let mut node = add_inode(edit, kind, device, permissions, detail)?;
    acl::inherit(edit.tables, directory, &mut node);
    if is_synchronous {
        super::claims::set_synchronous(edit.tables, node.attributes.id, true)?;
    }
    edit.attach(&place, node.attributes.id, kind, None)?;
    node.report(edit.tables, edit.may_permit)
}

/// A file that has just been made is not truncated, so the first of many ranks costs no cut. Its maker may open it
/// whatever its mode.
pub fn create(edit: &mut Edit, call: Create) -> Result<Opened, Stop> {
    let Create { place, permissions, options, hold, intent } = call;
    holds::check(edit.tables, hold)?;
    match edit.search(&place)? {
        None => {
            require(edit.may_grow, Refusal::NoSpace)?;
            let inode =
                make(edit, Make { place, permissions, blueprint: Blueprint::File(options.striping) })?;
            let id = inode.attributes.id;
            let node = Node::load(edit.tables, id)?;
            let usage = permits::usage_of(edit.tables, intent, &node)?;
            holds::take(edit.tables, hold, id, usage.write_only)?;
            let token = writers::open(edit.tables, &node, hold, intent)?;
            let grant = permits::grant(edit, id, hold, usage.wanted)?;
            let headrooms = quota::headrooms(edit.tables, &[id], edit.now)?;
            Ok(Opened { inode, existed: false, grant, token, is_written_elsewhere: false, headrooms })
        }
        Some(child) if !options.exclusive && matches!(child.kind, Kind::File | Kind::Directory) => {
            holds::open(
                edit,
                Open {
                    id: child.id,
                    access: options.access,
                    truncate: options.truncate,
                    hold,
                    intent,
                    bar: None,
                },
            )
        }
        Some(_) => Err(Refusal::Exists.into()),
    }
}

pub fn link(edit: &mut Edit, call: Link) -> Result<Inode, Stop> {
    let mut node = Node::load(edit.tables, call.id)?;
    let Attributes { kind, links, .. } = node.attributes;
    require(edit.search(&call.place)?.is_none(), Refusal::Exists)?;
    edit.caller.may_link(&node.protection(edit.tables)?)?;
    edit.may_attach(&call.place)?;
    require(kind != Kind::Directory, Refusal::LinkToDirectory)?;
    require(links > 0, Refusal::NotFound)?;
    require(links < MAX_LINKS, Refusal::TooManyLinks)?;
    super::lost_buffers::check_publication(edit.tables, call.id, false)?;

    quota::check_link(edit, call.id, call.place.parent)?;
    edit.attach(&call.place, call.id, kind, None)?;
    node.attributes.links += 1;
    node.save_changed(edit);
    node.report(edit.tables, edit.may_permit)
}

/// An empty file of root's. The caller must hold it open, or it is never buried.
pub fn nameless_file(edit: &mut Edit) -> Result<Node, Stop> {
    let (kind, device, detail) = build(edit, &Node::load(edit.tables, ROOT)?, Blueprint::File(NARROW), 0)?;
    let mut node = add_inode(edit, kind, device, Permissions::default(), detail)?;
    node.attributes.links = 0;
    node.save(edit.tables);
    Ok(node)
}

/// A layout for the next file to be made, whose id seeds it.
pub fn choose_layout(tables: &Tables, striping: Striping) -> Result<Layout, Stop> {
    // A directory's striping is checked here too, perhaps before this leader has any ids.
    let seed = super::answer(super::ids::next_file(tables))?.map_or(0, |id| id.0);
    let layout = cluster::choose_layout(tables, seed, striping)?;
    Ok(layout.map_err(|reason| Refusal::BadStriping(reason.to_string()))?)
}

/// What a new child of `parent` inherits. Buffering and disjoint writes weaken promises, so only the child's owner
/// or root can choose them: a directory that belongs to another user hands down only its layout, and a ban on buffering.
fn inheritance(edit: &Edit, parent: &Node, owner: u32) -> Result<Striping, Refusal> {
    let striping = parent.directory()?.striping;
    let is_own_choice = [owner, protocol::users::ROOT].contains(&parent.attributes.uid);
    match is_own_choice || !edit.limits_inheritance {
        true => Ok(striping),
        false => {
            Ok(Striping { buffered: striping.buffered.filter(|&is_on| !is_on), disjoint: None, ..striping })
        }
    }
}

/// The kind, device number and detail of a new child of `parent`.
fn build(edit: &Edit, parent: &Node, blueprint: Blueprint, owner: u32) -> Result<(Kind, u32, Detail), Stop> {
    let inherited = inheritance(edit, parent, owner)?;
    match blueprint {
        Blueprint::File(striping) => {
            let striping = striping.or(inherited);
            let (layout, buffered) = (choose_layout(edit.tables, striping)?, striping.buffered == Some(true));
            let (disjoint, made_in) =
                (striping.disjoint == Some(true), crate::rollback::history::era(edit.tables)?);
            let detail = Detail::File {
                layout: Layout { large_chunk: layout.large_chunk.filter(|_| edit.grows_chunks), ..layout },
                mtime_order: edit.now,
                buffered,
                disjoint,
                has_changed_owner: false,
                made_in,
            };
            Ok((Kind::File, 0, detail))
        }
        Blueprint::Directory => {
            let parent = parent.attributes.id;
            entries::ancestors(edit.tables, parent, 0)?;
            let directory =
                Directory { parent, height: 0, last_cookie: Cookie::DOT_DOT, striping: inherited };
            Ok((Kind::Directory, 0, Detail::Directory(directory)))
        }
        Blueprint::Symlink(target) => {
            require(!target.is_empty(), Refusal::NotFound)?;
            require(target.len() <= MAX_TARGET, Refusal::NameTooLong)?;
            Ok((Kind::Symlink, 0, Detail::Symlink(target)))
        }
        Blueprint::Special(kind @ (Kind::Fifo | Kind::Socket), _) => Ok((kind, 0, Detail::Special)),
        Blueprint::Special(kind @ (Kind::CharDevice | Kind::BlockDevice), device) => {
            Ok((kind, device, Detail::Special))
        }
        Blueprint::Special(..) => Err(Refusal::Invalid.into()),
    }
}

pub fn add_inode(
    edit: &mut Edit,
    kind: Kind,
    device: u32,
    permissions: Permissions,
    detail: Detail,
) -> Result<Node, Stop> {
    let id = super::ids::take_file(edit.tables)?;
    if kind == Kind::File && edit.keeps_sizes {
        super::sizes::begin(edit.tables, id, Default::default())?;
        super::allocation::begin(edit.tables, id)?;
    }
    Ok(put_inode(edit, id, kind, device, permissions, detail)?)
}

/// Saves a new inode whose id has been taken and counted.
pub fn put_inode(
    edit: &mut Edit,
    id: protocol::FileId,
    kind: Kind,
    device: u32,
    permissions: Permissions,
    detail: Detail,
) -> Result<Node, engine::Error> {
    cluster::note_code_use(edit.tables, &detail.codes())?;
    let Permissions { mode, uid, gid, .. } = permissions;
    let (mode, links, size) = match &detail {
        Detail::Directory(_) => (mode & MODE_BITS, 2, DIRECTORY_SIZE),
        Detail::Symlink(target) => (0o777, 1, target.len() as u64),
        Detail::File { .. } | Detail::Special => (mode & MODE_BITS, 1, 0),
    };
    let now = edit.now.into();
    let attributes = Attributes {
        id,
        kind,
        mode,
        links,
        uid,
        gid,
        device,
        size,
        atime: now,
        mtime: now,
        ctime: now,
        flags: Default::default(),
        allocated: None,
    };
    let node = Node { attributes, detail };
    node.save(edit.tables);
    Ok(node)
}
