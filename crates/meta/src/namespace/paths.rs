//! From an inode back to its names.
//!
//! Every directory entry has a row in [`NAMES`], once the [count](super::usage) has passed it.

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::namespace::{Access, Cookie, Credentials, GetPaths, MAX_DEPTH, PathsPage, Place};

use super::schema::{INODES, LISTINGS, Node};
use super::{Stop, usage};

/// By inode, directory and cookie. The name itself is in `LISTINGS`.
pub const NAMES: Table<(u64, u64, u64), ()> = Table::new(156);

/// The most names that one reply covers. Each costs a walk to the root.
const PAGE: usize = 32;

/// Notes a new directory entry.
pub fn add(tables: &mut Tables, id: FileId, parent: FileId, cookie: Cookie) -> Result<(), Error> {
    if usage::has_begun(tables)? {
        tables.put(NAMES, &(id.0, parent.0, cookie.0), &());
    }
    Ok(())
}

/// Notes the end of a directory entry.
pub fn remove(tables: &mut Tables, id: FileId, parent: FileId, cookie: Cookie) {
    tables.delete(NAMES, &(id.0, parent.0, cookie.0));
}

/// An inode's entries, by directory and cookie, from a given one on.
pub fn entries_of<'a>(
    tables: &'a Tables,
    id: FileId,
    (parent, cookie): (FileId, Cookie),
) -> impl Iterator<Item = Result<(FileId, Cookie), Error>> + 'a {
    let rows = tables.range(NAMES, (id.0, parent.0, cookie.0)..=(id.0, u64::MAX, u64::MAX));
    rows.map(|row| row.map(|((_, parent, cookie), ())| (FileId(parent), Cookie(cookie))))
}

/// One of an inode's names. The root has none.
pub fn place_of(tables: &Tables, id: FileId) -> Result<Option<Place>, Error> {
    let first = entries_of(tables, id, Default::default()).next().transpose()?;
    first.map_or(Ok(None), |entry| place_at(tables, entry))
}

/// A directory's path from `top`, as in `runs/7`. None if the first count has not reached its name yet.
pub fn path_below(tables: &Tables, top: FileId, id: FileId) -> Result<Option<Vec<u8>>, Error> {
    if id == top {
        return Ok(Some(Vec::new()));
    }
    let Some(place) = place_of(tables, id)? else { return Ok(None) };
    Ok(route(tables, top, place)?.map(join))
}

pub fn get(tables: &Tables, caller: &Credentials, call: &GetPaths) -> Result<PathsPage, Stop> {
    let links = tables.get(INODES, &call.id.0)?.map(|node| node.attributes.links);
    let mut paths = Vec::from_iter((call.id == call.directory).then(Vec::new));
    let mut entries = entries_of(tables, call.id, call.from);
    'entries: for entry in entries.by_ref().take(PAGE) {
        let Some(place) = place_at(tables, entry?)? else { continue };
        let Some(route) = route(tables, call.directory, place)? else { continue };
        for step in &route {
            if !may_list(tables, caller, step.parent)? {
                continue 'entries;
            }
        }
        paths.push(join(route));
    }
    let next = entries.next().transpose()?;
    Ok(PathsPage { paths, next, links, is_counting: !usage::is_complete(tables)? })
}

/// Whether the caller could learn a directory's names and what they stand for.
pub fn may_list(tables: &Tables, caller: &Credentials, directory: FileId) -> Result<bool, Stop> {
    let directory = Node::load(tables, directory)?;
    Ok(caller.may_access(&directory.protection(tables)?, Access::READ | Access::EXECUTE).is_ok())
}

fn place_at(tables: &Tables, (parent, cookie): (FileId, Cookie)) -> Result<Option<Place>, Error> {
    Ok(tables.get(LISTINGS, &(parent.0, cookie.0))?.map(|entry| Place { parent, name: entry.name }))
}

/// The names that lead from `top` down to `last`, if that lies below it.
fn route(tables: &Tables, top: FileId, last: Place) -> Result<Option<Vec<Place>>, Error> {
    let (mut parent, mut route) = (last.parent, vec![last]);
    while parent != top {
        let Some(place) = place_of(tables, parent)?.filter(|_| route.len() <= MAX_DEPTH) else {
            return Ok(None);
        };
        parent = place.parent;
        route.push(place);
    }
    route.reverse();
    Ok(Some(route))
}

fn join(route: Vec<Place>) -> Vec<u8> {
    Vec::from_iter(route.into_iter().map(|place| place.name)).join(&b'/')
}
