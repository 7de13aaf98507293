//! Which rows a full disk turns away, so that it keeps the room that deleting needs.
//!
//! The vault itself refuses only a fragment's bytes, and many rows come with few or none. A row
//! that only changes what the book already has is never turned away.

use protocol::store::News;
use protocol::{Fact, FileId, Header};
use vault::Growth;

use super::{Book, Result, is_buried};

impl Book<'_, '_> {
    /// Whether the book knows a record already, or has room to.
    pub(crate) fn has_room_for(&self, header: &Header, growth: Growth) -> Result<bool> {
        Ok(self.tables.has_room(growth)
            || self.entry(header)?.is_some()
            || is_buried(self.tables, header.file)?)
    }

    /// The same for [`Fact::Spilled`], which precedes a write.
    pub(crate) fn has_room_to_spill(&self, file: FileId, growth: Growth) -> Result<bool> {
        Ok(self.tables.has_room(growth)
            || self.object(file)?.outline.spilled
            || is_buried(self.tables, file)?)
    }

    /// The same for an entry of a peer's log. A member that has no room for one is like one that cannot reach that peer.
    pub(crate) fn has_room_to_hear(&self, news: &News) -> Result<bool> {
        match news {
            News::Marked(header) | News::Unmarked(header, _) => self.has_room_for(header, Growth::Owed),
            News::Fact(file, Fact::Spilled) => self.has_room_to_spill(*file, Growth::Owed),
            News::Fact(..) => Ok(true),
        }
    }
}
