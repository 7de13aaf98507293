//! What a change alters, and what it could undo if it came late. [`super::order`] compares those.

use std::collections::BTreeSet;

use engine::{Error, Tables};
use protocol::FileId;
use protocol::namespace::{Close, CloseAndReport, LeaseId, MAX_DEPTH, Place, ROOT, Request, SetUnderLock};

use super::schema::{HOLDS, INODES};
use super::{Change, cache, entries, holds, paths, trash, writers};

/// A change to a file counts as one below the directories of this many of its names.
const LINKS_FOLLOWED: usize = 8;

/// Something that changes can alter.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Item {
    Name(FileId, Vec<u8>),
    /// Its attributes, its names or its bytes.
    Inode(FileId),
    /// Any of a directory's names.
    Listing(FileId),
    /// Anything at any depth below a directory.
    Tree(FileId),
    /// Any quota, or any setting of the trash.
    Settings,
}

impl Item {
    /// What a request shows its caller, even if it alters nothing.
    pub fn shown_by(request: &Request) -> Option<Self> {
        let name = |place: &Place| Self::Name(place.parent, place.name.clone());
        Some(match request {
            Request::Find(call) => name(&call.0),
            Request::FindLeased(call) => name(&call.0),
            Request::Create(call) => name(&call.place),
            Request::Make(call) => name(&call.place),
            Request::MakeLeased(call) => name(&call.0.place),
            Request::Describe(call) => Self::Inode(call.0),
            Request::Open(call) => Self::Inode(call.id),
            Request::List(call) => Self::Listing(call.directory),
            Request::ListInodes(call) => Self::Listing(call.0.directory),
            _ => return None,
        })
    }
}

#[derive(Default)]
pub struct Footprint {
    pub alters: BTreeSet<Item>,
    /// The change is refused if one of these has been altered since its caller was last seen alive.
    pub may_undo: BTreeSet<Item>,
    /// Whether it could also undo a write, of which the service hears nothing. It unlinks, moves or dates a file that has a writer.
    pub may_undo_writes: bool,
}

/// Builds a [`Footprint`].
struct Tracer<'a, 'engine>(&'a Tables<'engine>, Footprint);

impl Footprint {
    pub fn of(tables: &Tables, change: &Change) -> Result<Self, Error> {
        let mut tracer = Tracer(tables, Self::default());
        tracer.trace(change)?;
        Ok(tracer.1)
    }
}

impl Tracer<'_, '_> {
    fn trace(&mut self, change: &Change) -> Result<(), Error> {
        // A truncate's bar does for it what `may_undo` does for the others.
        if let Some(file) = change.truncated_file() {
            return self.alter_inode(file);
        }
        match change {
            Change::Make(call) if entries::id_at(self.0, &call.place)?.is_some() => Ok(()),
            Change::Make(call) => self.replace_name(&call.place),
            Change::Create(call) => match entries::id_at(self.0, &call.place)? {
                None => self.replace_name(&call.place),
                Some(file) if call.intent.is_writer => self.alter_inode(file),
                Some(_) => Ok(()),
            },
            Change::Open(call) if call.intent.is_writer => self.alter_inode(call.id),
            Change::BeginWriting(call) => self.alter_inode(call.file),
            Change::Link(call) => self.replace_name(&call.place).and(self.alter_inode(call.id)),
            Change::Unlink(call) => self.replace_name(&call.0),
            Change::RemoveDirectory(call) => self.replace_name(&call.0),
            Change::Move(call, _) => self.replace_name(&call.from).and(self.replace_name(&call.to)),
            Change::SetAttributes(call) | Change::SetUnderLock(SetUnderLock { change: call, .. }) => {
                if call.changes.mtime.is_some() {
                    self.1.may_undo.insert(Item::Listing(call.id));
                    self.1.may_undo_writes = writers::has_any(self.0, call.id)?;
                }
                self.overwrite_inode(call.id)
            }
            Change::EndAndReport(call) => self.end_writers(call.0.writer.lease, [call.0.file]),
            Change::EndLease(call) => self.end_writers(call.0, holds::files_of(self.0, call.0)?),
            Change::CloseAndReport(CloseAndReport(Close { lease, holds, .. }, _)) => {
                holds.iter().try_for_each(|hold| {
                    self.end_writers(*lease, self.0.get(HOLDS, &(lease.0, hold.0))?.flatten())
                })
            }
            Change::SetQuota(_) | Change::Trash(trash::Change::Set(_)) => {
                self.overwrite(Item::Settings);
                Ok(())
            }
            _ => cache::subjects(self.0, change)?.into_iter().try_for_each(|id| self.overwrite_inode(id)),
        }
    }

    /// For a name that gains an inode, loses one, or both.
    fn replace_name(&mut self, place: &Place) -> Result<(), Error> {
        self.overwrite(Item::Name(place.parent, place.name.clone()));
        self.1.alters.insert(Item::Listing(place.parent));
        if let Some(child) = entries::id_at(self.0, place)? {
            self.overwrite(Item::Inode(child));
            self.1.may_undo.insert(Item::Tree(child));
            self.1.may_undo_writes |= writers::has_any(self.0, child)?;
        }
        self.alter_below(place.parent)
    }

    /// A writer may have written at any time until its end.
    fn end_writers(&mut self, lease: LeaseId, files: impl IntoIterator<Item = FileId>) -> Result<(), Error> {
        for file in files {
            if writers::is_written_under(self.0, file, lease)? {
                self.alter_inode(file)?;
            }
        }
        Ok(())
    }

    fn overwrite(&mut self, item: Item) {
        self.1.alters.insert(item.clone());
        self.1.may_undo.insert(item);
    }

    fn overwrite_inode(&mut self, id: FileId) -> Result<(), Error> {
        self.1.may_undo.insert(Item::Inode(id));
        self.alter_inode(id)
    }

    fn alter_inode(&mut self, id: FileId) -> Result<(), Error> {
        self.1.alters.insert(Item::Inode(id));
        let mut names = paths::entries_of(self.0, id, Default::default()).take(LINKS_FOLLOWED);
        names.try_for_each(|name| self.alter_below(name?.0))
    }

    fn alter_below(&mut self, mut directory: FileId) -> Result<(), Error> {
        for _ in 0..MAX_DEPTH {
            if directory == ROOT || !self.1.alters.insert(Item::Tree(directory)) {
                break;
            }
            let above = self.0.get(INODES, &directory.0)?.and_then(|node| node.directory().ok());
            directory = above.map_or(ROOT, |it| it.parent);
        }
        Ok(())
    }
}
