//! A short stay between a file's last name and its tombstone.
//!
//! The kernel looks a name up in one request and opens the inode in the next. If a rename in between buried
//! the file at once, opening a name that never ceased to exist would fail.

use std::time::Duration;

use engine::Tables;
use protocol::FileId;

use super::schema::LIMBO;
use super::{Change, Command, Edit, Stop, remove};
use crate::{Leader, NotLeader};

/// A file stays for at least this long, and as a rule for less than twice that.
const STAY: Duration = Duration::from_secs(2);
/// The most files that leave in one command, and after one stay.
const BATCH: usize = 512;
const MOST: usize = 128 * BATCH;

pub fn enter(tables: &mut Tables, id: FileId) {
    tables.put(LIMBO, &id.0, &());
}

pub fn contains(tables: &Tables, id: FileId) -> Result<bool, engine::Error> {
    Ok(tables.get(LIMBO, &id.0)?.is_some())
}

/// About the longest that the files which are here now will stay, if there are any.
pub fn longest_stay(tables: &Tables) -> Result<Option<Duration>, engine::Error> {
    Ok(tables.range(LIMBO, ..).next().transpose()?.map(|_| 3 * STAY))
}

pub fn leave(edit: &mut Edit, ids: Vec<FileId>) -> Result<(), Stop> {
    for id in ids {
        if contains(edit.tables, id)? {
            edit.tables.delete(LIMBO, &id.0);
            remove::bury_if_dead(edit.tables, id)?;
        }
    }
    Ok(())
}

/// Lets out those that have stayed long enough, for as long as this node leads.
pub async fn keep(leader: &Leader) -> Result<(), NotLeader> {
    loop {
        let present: Vec<FileId> = leader
            .peek(|tables| tables.range(LIMBO, ..).take(MOST).map(|row| Ok(FileId(row?.0))).collect())?;
        tokio::time::sleep(STAY).await;
        for ids in present.chunks(BATCH) {
            leader.propose(None, Command::new(leader, Change::LeaveLimbo(ids.to_vec()))).await?;
        }
    }
}
