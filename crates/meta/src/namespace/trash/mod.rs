//! The trash: see [`protocol::namespace::trash`] and `journal/trash.md`.
//!
//! A trashed inode keeps all its rows. It has no links and the flag `TRASHED`, which holds back its tombstone.
//!
//! | file | job |
//! |---|---|
//! | `tables` | The rows, and the walk up through live and removed directories. |
//! | `lifetime` | Settings, and how an entry comes and goes. |
//! | `gaps` | What each directory has lost for good. |
//! | `listing` | What a user may see of the trash. |
//! | `restore` | Gives an entry a name again. |
//! | `keeper` | The leader's routine: advances the clock, and has entries expire. |
//! | `eviction` | Decides which entries leave early when space is short. |
//! | `weights` | What an entry would give back, and on which disks. |

mod eviction;
mod gaps;
mod keeper;
mod lifetime;
mod listing;
mod restore;
mod tables;
mod weights;

use bytes::Bytes;
use protocol::FileId;
use protocol::namespace::trash::{DiscardTrash, RestoreTrash, SetTrash, TrashId};
use serde::{Deserialize, Serialize};

pub use eviction::Evictor;
pub use keeper::Keeper;
pub use lifetime::{keeping_times, pass_entry_on, take_in, take_in_unasked};
pub use listing::{find, get, list};
pub use tables::{clock, entries_from, inode_of, is_in_use, last_id, path_of, span};

use super::{Command, Edit, encode, rules};
use crate::{Leader, NotLeader, cluster};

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
    /// Drops some of the entries before this one, oldest first. Only in logs of disk format 11.
    Evict(TrashId),
    /// Drops those of these entries that are still there.
    EvictEach(Vec<TrashId>),
    /// Switches on the rule of [`keeping_times`].
    KeepInheritedTimes,
}

impl Change {
    /// The inode that it changes and that a client may have cached. None caches an inode that has no name.
    pub fn subject(&self) -> Option<FileId> {
        if let Self::Restore(call) = self { Some(call.into) } else { None }
    }
}

pub fn apply(edit: &mut Edit, change: Change) -> Result<Bytes, engine::Error> {
    match change {
        Change::Set(call) => encode(keeping_times(edit, call.top, |edit| lifetime::set(edit, call))),
        Change::Restore(call) => encode(restore::restore(edit, call)),
        Change::Discard(call) => encode(lifetime::discard(edit, call)),
        Change::Tick(step) => encode(lifetime::tick(edit, step)),
        Change::Expire(policy) => encode(lifetime::expire(edit.tables, policy)),
        Change::Evict(end) => encode(lifetime::evict_before(edit.tables, end)),
        Change::EvictEach(entries) => encode(lifetime::evict(edit.tables, entries)),
        Change::KeepInheritedTimes => {
            rules::keep_inherited_times(edit.tables);
            encode(Ok(()))
        }
    }
}

/// Commits a change of the leader's own.
async fn propose(leader: &Leader, cluster: &cluster::Service, change: Change) -> Result<(), NotLeader> {
    cluster.await_forgotten_opens().await?;
    // A restore that has come to light meanwhile ends this leadership, and voids what it had decided.
    if leader.peek(crate::rollback::history::era)? != leader.era() {
        return Err(NotLeader);
    }
    rules::ensure_adopted(leader).await?;
    leader.propose(None, Command::new(leader, super::Change::Trash(change))).await.map(drop)
}
