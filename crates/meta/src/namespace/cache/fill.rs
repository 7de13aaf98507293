//! Reads what a client wants to cache, and grants its leases in the same step.

use std::collections::BTreeSet;

use engine::{Error, Tables};
use protocol::FileId;
use protocol::namespace::{
    CacheUpdate, Cookie, Entry, Holder, LeasedInode, List, ListingPage, MAX_PAGE, Want,
};
use tokio::time::Instant;

use super::table::CacheTable;
use crate::cluster;
use crate::namespace::schema::{Child, Detail, Node};
use crate::namespace::{Stop, answer, entries, find, sizes, writers, xattr};

pub struct Fill<'a, 'engine> {
    pub tables: &'a Tables<'engine>,
    pub table: &'a mut CacheTable,
    pub holder: Holder,
    pub now: Instant,
    pub knows_all_opens: bool,
    pub granted: BTreeSet<FileId>,
    pub update: CacheUpdate,
}

impl Fill<'_, '_> {
    /// Leaves out whatever cannot be leased, or does not exist.
    pub fn with(mut self, wants: Vec<Want>) -> Result<CacheUpdate, Error> {
        for want in wants.into_iter().take(Want::MAX) {
            let _is_refused = answer(self.add(want))?;
        }
        Ok(self.update)
    }

    fn add(&mut self, want: Want) -> Result<(), Stop> {
        match want {
            Want::Inode(id) => _ = self.lease(id)?,
            Want::Name(place) => {
                let child = entries::child(self.tables, &place)?;
                if self.lease(place.parent)? {
                    let entry = child.map(|Child { id, kind, cookie }| Entry {
                        name: place.name.clone(),
                        id,
                        kind,
                        cookie,
                    });
                    self.update.names.push((place, entry));
                }
                child.map(|child| self.lease(child.id)).transpose()?;
            }
            Want::Page(list) if self.lease(list.directory)? => {
                let page = self.page(&list)?;
                for entry in page.entries.iter().filter(|entry| entry.cookie > Cookie::DOT_DOT) {
                    self.lease(entry.id)?;
                }
                self.update.pages.push(page);
            }
            Want::Page(_) => {}
        }
        Ok(())
    }

    /// Returns whether the inode is in the update.
    fn lease(&mut self, id: FileId) -> Result<bool, Stop> {
        if self.granted.contains(&id) || !self.table.may_grant(self.holder.lease, id, self.now) {
            return Ok(self.granted.contains(&id));
        }
        let (tables, node) = (self.tables, Node::load(self.tables, id)?);
        let (mut target, mut only_writer) = (None, None);
        match &node.detail {
            _ if node.attributes.links == 0 => return Ok(false),
            // A complete cut or a server's report gives such a file its size, and recalls nothing.
            Detail::File { .. }
                if !self.knows_all_opens || cluster::truncate_under_way(tables, id)?.is_some() =>
            {
                return Ok(false);
            }
            // So does a close. But a client knows of its own.
            Detail::File { .. } if writers::has_live_writer(tables, id)? => {
                match sizes::before_only_writer(tables, id)? {
                    Some((writer, written)) if writer.lease == self.holder.lease => {
                        only_writer = Some((writer.id, written));
                    }
                    _ => return Ok(false),
                }
            }
            // So a client that makes a directory need look up none of the names that it makes there.
            Detail::Directory(directory) if directory.last_cookie == Cookie::DOT_DOT => {
                let page = self.page(&List { directory: id, after: Cookie::START, limit: MAX_PAGE })?;
                self.update.pages.push(page);
            }
            Detail::Symlink(path) => target = Some(path.clone()),
            Detail::File { .. } | Detail::Directory(_) | Detail::Special => {}
        }
        let leased = LeasedInode {
            inode: node.report(tables, self.knows_all_opens)?,
            target,
            only_writer,
            has_xattrs: xattr::has_any(tables, id)?,
        };
        self.table.grant(self.holder, id);
        only_writer.inspect(|_| self.table.note_written(self.holder.lease, id));
        self.update.inodes.push(leased);
        Ok(self.granted.insert(id))
    }

    fn page(&self, list: &List) -> Result<ListingPage, Stop> {
        let entries = find::list(self.tables, list)?;
        let is_last = entries.len() < list.limit.clamp(1, MAX_PAGE) as usize;
        Ok(ListingPage { directory: list.directory, after: list.after, entries, is_last })
    }
}
