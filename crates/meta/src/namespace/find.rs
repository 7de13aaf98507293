//! Lookups and listings. None of them changes anything.

use std::ops::Bound;

use engine::Tables;
use protocol::FileId;
use protocol::namespace::{Cookie, Entry, Inode, Kind, List, MAX_PAGE, Place, Refusal};

use super::schema::{Detail, INODES, LISTINGS, Node};
use super::{Stop, entries};

pub fn find(tables: &Tables, place: &Place, knows_all_opens: bool) -> Result<Inode, Stop> {
    let directory = || Ok::<_, Stop>(Node::load(tables, place.parent)?.directory()?);
    let id = match place.name.as_slice() {
        b"." => directory().map(|_| place.parent)?,
        b".." => directory()?.parent,
        _ => entries::child(tables, place)?.ok_or(Refusal::NotFound)?.id,
    };
    describe(tables, id, knows_all_opens)
}

pub fn describe(tables: &Tables, id: FileId, knows_all_opens: bool) -> Result<Inode, Stop> {
    Node::load(tables, id)?.report(tables, knows_all_opens)
}

pub fn list(tables: &Tables, call: &List) -> Result<Vec<Entry>, Stop> {
    let List { directory, after, limit } = *call;
    let parent = Node::load(tables, directory)?.directory()?.parent;
    let dots = [(".", directory, Cookie::DOT), ("..", parent, Cookie::DOT_DOT)]
        .into_iter()
        .filter(|&(.., cookie)| cookie > after)
        .map(|(name, id, cookie)| Ok(Entry { name: name.into(), id, kind: Kind::Directory, cookie }));
    let rest = (Bound::Excluded((directory.0, after.0)), Bound::Excluded((directory.0 + 1, 0)));
    let children = tables.range(LISTINGS, rest).map(|row| Ok(row?.1));
    dots.chain(children).take(limit.clamp(1, MAX_PAGE) as usize).collect()
}

pub fn list_inodes(tables: &Tables, call: &List, knows_all_opens: bool) -> Result<Vec<(Entry, Inode)>, Stop> {
    let with_inode = |entry: Entry| describe(tables, entry.id, knows_all_opens).map(|inode| (entry, inode));
    list(tables, call)?.into_iter().map(with_inode).collect()
}

/// Looks through one page of the inodes, from id `first` on, for one that has this code. Failing that, it says where the next
/// page begins.
pub fn find_user_of(
    tables: &Tables,
    code: layout::Code,
    first: u64,
) -> Result<Result<FileId, Option<u64>>, engine::Error> {
    let mut next = None;
    for row in tables.range(INODES, first..).take(MAX_PAGE as usize) {
        let (id, node) = row?;
        if node.detail.codes().contains(&code) && super::lock_file::id(tables)? != Some(FileId(id)) {
            return Ok(Ok(FileId(id)));
        }
        next = id.checked_add(1);
    }
    Ok(Err(next))
}

pub fn read_link(tables: &Tables, id: FileId) -> Result<Vec<u8>, Stop> {
    match Node::load(tables, id)?.detail {
        Detail::Symlink(target) => Ok(target),
        _ => Err(Refusal::Invalid.into()),
    }
}
