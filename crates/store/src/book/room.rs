//! Which rows a full disk turns away, so that it keeps the room that deleting needs.
//!
//! The vault itself refuses only a fragment's bytes, and many rows come with few or none. A row
//! that only changes what the book already has is never turned away.

use protocol::store::News;
use protocol::{Fact, FileId, Header};
use vault::Growth;

use super::schema::Object;
use super::{Book, Result, is_buried};

impl Book<'_, '_> {
    /// Whether the book knows a record already, or has room to.
    pub(crate) fn has_room_for(&self, header: &Header, growth: Growth) -> Result<bool> {
        Ok(self.tables.has_room(growth)
            || self.entry(header)?.is_some()
            || is_buried(self.tables, header.file)?)
    }

    /// The same for a fact. `growth` is for [`Fact::Spilled`], which precedes a write.
    pub(crate) fn has_room_to_note(&self, file: FileId, fact: Fact, growth: Growth) -> Result<bool> {
        let has_room = match fact {
            Fact::Spilled => self.tables.has_room(growth) || self.object(file)?.outline.spilled,
            // A dead client may have had any number of files open. Their locks wait for room, or for their deletion.
            // A later epoch adds no row, but thousands of rewritten ones take as much room until they are indexed.
            Fact::Settled(epoch) => {
                self.tables.has_room(Growth::Awaited)
                    || self.object(file)?.settled.is_some_and(|(known, _)| known >= epoch)
            }
            _ => true,
        };
        Ok(has_room || is_buried(self.tables, file)?)
    }

    /// The same for an entry of a peer's log. A member that has no room for one is like one that cannot reach that peer.
    pub(crate) fn has_room_to_hear(&self, news: &News) -> Result<bool> {
        match news {
            News::Marked(header) | News::Unmarked(header, _) => self.has_room_for(header, Growth::Owed),
            // A successor has every truncate of its group to hear of.
            News::Fact(file, Fact::Cut(_) | Fact::Lift(..)) => Ok(self.tables.has_room(Growth::Last)
                || self.object(*file)? != Object::default()
                || is_buried(self.tables, *file)?),
            News::Fact(file, fact) => self.has_room_to_note(*file, *fact, Growth::Owed),
        }
    }
}
