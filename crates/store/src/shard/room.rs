//! Which rows a full disk turns away, so that it keeps the room that deleting needs.
//!
//! The engine itself refuses only a fragment's bytes, and many rows come with few or none. A row
//! that only changes what the shard already has is never turned away.

use engine::Growth;
use protocol::store::LogEntry;
use protocol::{FileEvent, FileId, Header};

use super::schema::Object;
use super::{Result, Shard, is_buried};

/// A cut that takes this much off a file frees more than its rows take.
const WORTHWHILE_CUT_BYTES: u64 = 64 << 10;

impl Shard<'_, '_> {
    /// Whether the shard knows a record already, or has room to.
    pub(crate) fn has_room_for(&self, header: &Header, growth: Growth) -> Result<bool> {
        Ok(self.tables.has_room(growth)
            || self.entry(header)?.is_some()
            || is_buried(self.tables, header.file)?)
    }

    /// The same for a fact. `growth` is for [`FileEvent::Widened`], which precedes a write.
    pub(crate) fn has_room_to_note(&self, file: FileId, fact: FileEvent, growth: Growth) -> Result<bool> {
        let has_room = match fact {
            FileEvent::Widened(width) => {
                self.tables.has_room(growth) || self.object(file)?.outline.width >= width
            }
            // A dead client may have had any number of files open. Their locks wait for room, or for their deletion.
            // A later epoch adds no row, but thousands of rewritten ones take as much room until they are indexed.
            FileEvent::Settled(epoch) => {
                self.tables.has_room(Growth::Awaited)
                    || self.object(file)?.settled.is_some_and(|(known, _)| known >= epoch)
            }
            _ => true,
        };
        Ok(has_room || is_buried(self.tables, file)?)
    }

    /// The same for a step of a truncate that the group can do without this member. Any other fact passes.
    pub(crate) fn has_room_for_truncate(&self, file: FileId, fact: FileEvent) -> Result<bool> {
        if self.tables.has_room(Growth::Last) || is_buried(self.tables, file)? {
            return Ok(true);
        }
        let Object { outline, is_barred, .. } = self.object(file)?;
        Ok(match fact {
            _ if is_barred => true,
            FileEvent::WriteBarrier(bar) | FileEvent::Lift(bar, _) => bar <= outline.generation,
            FileEvent::Truncation(cut) => {
                cut.generation <= outline.generation
                    || outline.reach.end.saturating_sub(cut.from) >= WORTHWHILE_CUT_BYTES
                    || self.last_cut(file)?.is_some_and(|last| cut.from <= last.from)
            }
            _ => true,
        })
    }

    /// The same for an entry of a peer's log. A member that has no room for one is like one that cannot reach that peer.
    pub(crate) fn has_room_to_hear(&self, news: &LogEntry) -> Result<bool> {
        match news {
            LogEntry::Marked(header) | LogEntry::Placed(header, _) | LogEntry::Unmarked(header, _) => {
                self.has_room_for(header, Growth::Owed)
            }
            LogEntry::FileEvent(file, fact @ (FileEvent::WriteBarrier(_) | FileEvent::Truncation(_))) => {
                self.has_room_for_truncate(*file, *fact)
            }
            // A successor has those of every file in its group to hear of.
            LogEntry::FileEvent(file, FileEvent::Lift(..) | FileEvent::Fenced(_)) => {
                Ok(self.tables.has_room(Growth::Last)
                    || self.object(*file)? != Object::default()
                    || is_buried(self.tables, *file)?)
            }
            LogEntry::FileEvent(file, fact) => self.has_room_to_note(*file, *fact, Growth::Owed),
        }
    }
}
