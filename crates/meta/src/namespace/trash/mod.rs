//! The trash: see [`protocol::namespace::trash`] and `journal/trash.md`.
//!
//! A trashed inode keeps all its rows. It has no links and the flag `TRASHED`, which holds back its tombstone.
//!
//! | file | job |
//! |---|---|
//! | `tables` | The rows, and the walk up through live and removed directories. |
//! | `lifetime` | Settings, and how an entry comes and goes. |
//! | `listing` | What a user may see of the trash. |
//! | `restore` | Gives an entry a name again. |
//! | `keeper` | The leader's half: advances the clock, and decides when space is short. |

mod keeper;
mod lifetime;
mod listing;
mod restore;
mod tables;

use bytes::Bytes;
use protocol::FileId;
use protocol::namespace::trash::{DiscardTrash, RestoreTrash, SetTrash, TrashId};
use serde::{Deserialize, Serialize};

pub use keeper::Keeper;
pub use lifetime::take_in;
pub use listing::{find, get, list};
pub use restore::restore_one;
pub use tables::{clock, entries_from, inode_of, span};

use super::{Edit, encode};

/// A change to the trash, as the log holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Set(SetTrash),
    Restore(RestoreTrash),
    Discard(DiscardTrash),
    /// Advances the trash's clock.
    Tick(std::time::Duration),
    /// Drops some entries of this bin's policy whose time is up.
    Expire(tables::Bin),
    /// Drops some of the entries before this one, oldest first.
    Evict(TrashId),
}

impl Change {
    /// The inode that it changes and that a client may have cached. None caches an inode that has no name.
    pub fn subject(&self) -> Option<FileId> {
        if let Self::Restore(call) = self { Some(call.into) } else { None }
    }
}

pub fn apply(edit: &mut Edit, change: Change) -> Result<Bytes, engine::Error> {
    match change {
        Change::Set(call) => encode(lifetime::set(edit, call)),
        Change::Restore(call) => encode(restore::restore(edit, call)),
        Change::Discard(call) => encode(lifetime::discard(edit, call)),
        Change::Tick(step) => encode(lifetime::tick(edit, step)),
        Change::Expire(policy) => encode(lifetime::expire(edit.tables, policy)),
        Change::Evict(end) => encode(lifetime::evict(edit.tables, end)),
    }
}
