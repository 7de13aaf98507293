//! Directory entries: finding, attaching and detaching one.
//!
//! Every entry is in both `ENTRIES` and `LISTINGS`, and a directory's links count its subdirectories.

use engine::Tables;
use protocol::FileId;
use protocol::namespace::{Access, Cookie, Entry, Kind, MAX_DEPTH, MAX_NAME, Place, ROOT, Refusal};

use super::schema::{Child, Detail, Directory, ENTRIES, LISTINGS, Node};
use super::{Edit, Stop, paths, require, usage};

/// Whatever is at a place. Refuses a place at which nothing could be.
pub fn child(tables: &Tables, place: &Place) -> Result<Option<Child>, Stop> {
    let name = place.name.as_slice();
    require(name.len() <= MAX_NAME, Refusal::NameTooLong)?;
    require(!matches!(name, b"" | b"." | b".."), Refusal::Invalid)?;
    require(!name.contains(&b'/') && !name.contains(&0), Refusal::Invalid)?;
    let child = tables.get(ENTRIES, &(place.parent.0, place.name.clone()))?;
    if child.is_none() {
        Node::load(tables, place.parent)?.directory()?;
    }
    Ok(child)
}

/// The inode at a place, if there is such a place and it is taken.
pub fn id_at(tables: &Tables, place: &Place) -> Result<Option<FileId>, engine::Error> {
    Ok(super::answer(child(tables, place))?.ok().flatten().map(|it| it.id))
}

/// The directories that a new subdirectory of `parent` would lie in, from `parent` up, without the root.
///
/// Refuses if it, or the `height` levels below it, would be deeper than [`MAX_DEPTH`]. That also bounds this walk.
pub fn ancestors(tables: &Tables, mut parent: FileId, height: usize) -> Result<Vec<FileId>, Stop> {
    let mut ancestors = Vec::new();
    while parent != ROOT {
        ancestors.push(parent);
        require(ancestors.len() < MAX_DEPTH.saturating_sub(height), Refusal::TooDeep)?;
        parent = Node::load(tables, parent)?.directory()?.parent;
    }
    Ok(ancestors)
}

impl Edit<'_, '_> {
    /// Like [`child`], if the caller may search the directory.
    pub fn search(&self, place: &Place) -> Result<Option<Child>, Stop> {
        let child = child(self.tables, place)?;
        self.caller
            .may_access(&Node::load(self.tables, place.parent)?.protection(self.tables)?, Access::EXECUTE)?;
        Ok(child)
    }

    /// Checks that the caller may put something at a free place.
    pub fn may_attach(&self, place: &Place) -> Result<(), Stop> {
        Ok(self.caller.may_add_name(&Node::load(self.tables, place.parent)?.protection(self.tables)?)?)
    }

    /// Checks that the caller may take `child` from its place.
    pub fn may_detach(&self, place: &Place, child: Child) -> Result<(), Stop> {
        let (parent, child) = (Node::load(self.tables, place.parent)?, Node::load(self.tables, child.id)?);
        Ok(self.caller.may_remove_name(&parent.protection(self.tables)?, &child.attributes)?)
    }

    /// Puts an inode at a free place. It is listed last, unless it takes over a cookie that has been freed.
    pub fn attach(
        &mut self,
        place: &Place,
        id: FileId,
        kind: Kind,
        freed: Option<Cookie>,
    ) -> Result<(), Stop> {
        let mut parent = Node::load(self.tables, place.parent)?;
        let mut directory = parent.directory()?;
        directory.last_cookie.0 = directory.last_cookie.0.saturating_add(1);
        let cookie = freed.unwrap_or(directory.last_cookie);
        parent.detail = Detail::Directory(directory);
        parent.attributes.links += u32::from(kind == Kind::Directory);
        self.save_modified(parent);
        if kind == Kind::Directory {
            self.raise_heights(place.parent, Node::load(self.tables, id)?.directory()?.height)?;
        }

        let name = place.name.clone();
        self.tables.put(ENTRIES, &(place.parent.0, name.clone()), &Child { id, kind, cookie });
        self.tables.put(LISTINGS, &(place.parent.0, cookie.0), &Entry { name, id, kind, cookie });
        paths::add(self.tables, id, place.parent, cookie)?;
        Ok(usage::recharge(self.tables, id)?)
    }

    /// Frees a place. The child's own link count and charge are the caller's business.
    pub fn detach(&mut self, place: &Place, child: Child) -> Result<(), Stop> {
        let mut parent = Node::load(self.tables, place.parent)?;
        parent.attributes.links -= u32::from(child.is_directory());
        if let (2, Detail::Directory(without_subdirectories)) = (parent.attributes.links, &mut parent.detail)
        {
            without_subdirectories.height = 0;
        }
        self.save_modified(parent);

        self.tables.delete(ENTRIES, &(place.parent.0, place.name.clone()));
        self.tables.delete(LISTINGS, &(place.parent.0, child.cookie.0));
        paths::remove(self.tables, child.id, place.parent, child.cookie);
        Ok(())
    }

    /// Makes a directory taller than a child of this height, and so on upward. The root never moves, so it needs none.
    fn raise_heights(&mut self, mut id: FileId, mut child_height: usize) -> Result<(), Stop> {
        while id != ROOT && child_height < MAX_DEPTH {
            let mut node = Node::load(self.tables, id)?;
            let directory = node.directory()?;
            if directory.height > child_height {
                break;
            }
            (id, child_height) = (directory.parent, child_height + 1);
            node.detail = Detail::Directory(Directory { height: child_height, ..directory });
            node.save(self.tables);
        }
        Ok(())
    }

    fn save_modified(&mut self, mut directory: Node) {
        directory.attributes.mtime = self.now.into();
        directory.save_changed(self);
    }
}
