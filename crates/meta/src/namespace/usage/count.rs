//! Counts the files that are older than the counters, while users work. A recount first drops what is there.
//!
//! The leader proposes small steps. Where the count stands is in the tables, so the next leader goes on from there, and so
//! does a restored backup. Whatever changes meanwhile is charged by its own command, ahead of the count or behind it.

use std::sync::Arc;
use std::time::Duration;

use engine::{Error, Key, Table, Tables, Value};
use protocol::FileId;
use protocol::namespace::Refusal;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::charges::recharge;
use super::tables::{CHARGES, PROGRESS, Progress, SUBDIRECTORIES, TOTALS, is_complete};
use crate::cluster::{self, Need};
use crate::namespace::paths::{self, NAMES};
use crate::namespace::schema::{INODES, LISTINGS};
use crate::namespace::{Change, Command, Edit, Stop, allocation, require};
use crate::{Leader, NotLeader};

/// The rows that one step visits. Other commands wait for it.
const STEP_ROWS: u16 = 256;
/// A step needs about as much room as a command of this many bytes.
const STEP_BYTES: usize = 32 * STEP_ROWS as usize;
/// The least pause between steps. It is longer if the last step took longer, so the log is free at least half the time.
const STEP_PAUSE_MIN: Duration = Duration::from_millis(2);
/// How often a count asks again whether the voters have room for it.
const ROOM_RETRY_PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Visits up to this many rows. It begins the first count if need be.
    Advance(u16),
    /// Begins a recount.
    Restart,
}

pub fn apply(edit: &mut Edit, step: Step) -> Result<(), Stop> {
    require(edit.caller.is_root(), Refusal::NotPermitted)?;
    allocation::enable(edit.tables)?;
    let Step::Advance(rows) = step else {
        edit.tables.put(PROGRESS, &(), &Progress::Clearing);
        return Ok(());
    };
    let mut progress = edit.tables.get(PROGRESS, &())?;
    let mut budget = Budget(rows.into());
    while budget.0 > 0 && progress != Some(Progress::Complete) {
        let next = advance(edit.tables, progress, &mut budget)?;
        edit.tables.put(PROGRESS, &(), progress.insert(next));
    }
    Ok(())
}

/// Works on one stage, until that or the budget ends.
fn advance(tables: &mut Tables, progress: Option<Progress>, budget: &mut Budget) -> Result<Progress, Error> {
    const FIRST_ENTRY: Progress = Progress::Entries((0, 0));
    Ok(match progress {
        None => FIRST_ENTRY,
        Some(Progress::Clearing) => {
            let is_clear = budget.clear(tables, CHARGES)?
                && budget.clear(tables, TOTALS)?
                && budget.clear(tables, SUBDIRECTORIES)?;
            if is_clear { Progress::Pruning((0, 0, 0)) } else { Progress::Clearing }
        }
        Some(Progress::Pruning(from)) => {
            let (names, next) = budget.take(tables.range(NAMES, from..))?;
            for (key @ (id, parent, cookie), ()) in names {
                if tables.get(LISTINGS, &(parent, cookie))?.is_none_or(|entry| entry.id.0 != id) {
                    tables.delete(NAMES, &key);
                }
            }
            next.map_or(FIRST_ENTRY, Progress::Pruning)
        }
        Some(Progress::Entries(from)) => {
            let (entries, next) = budget.take(tables.range(LISTINGS, from..))?;
            for ((parent, _), entry) in entries {
                paths::add(tables, entry.id, FileId(parent), entry.cookie)?;
                recharge(tables, entry.id)?;
            }
            next.map_or(Progress::Inodes(0), Progress::Entries)
        }
        Some(Progress::Inodes(from)) => {
            let (inodes, next) = budget.take(tables.range(INODES, from..))?;
            for (id, node) in inodes {
                if node.layout().is_ok() {
                    allocation::adopt(tables, FileId(id))?;
                }
                recharge(tables, FileId(id))?;
            }
            next.map_or(Progress::Complete, Progress::Inodes)
        }
        Some(Progress::Complete) => Progress::Complete,
    })
}

/// How many more rows a step may visit.
struct Budget(usize);

/// Some rows, and the key of the one after them.
type Page<K, V> = (Vec<(K, V)>, Option<K>);

impl Budget {
    fn take<K, V>(
        &mut self,
        mut rows: impl Iterator<Item = Result<(K, V), Error>>,
    ) -> Result<Page<K, V>, Error> {
        let page = rows.by_ref().take(self.0).collect::<Result<Vec<_>, _>>()?;
        self.0 -= page.len();
        Ok((page, rows.next().transpose()?.map(|(key, _)| key)))
    }

    /// Deletes rows, and returns whether none is left.
    fn clear<K: Key, V: Value<K>>(&mut self, tables: &mut Tables, table: Table<K, V>) -> Result<bool, Error> {
        let (rows, next) = self.take(tables.range(table, ..))?;
        rows.iter().for_each(|(key, _)| tables.delete(table, key));
        Ok(next.is_none())
    }
}

/// Finishes any count, for as long as this node leads. `restarted` is notified once a recount is committed.
pub async fn keep_counting(
    leader: Leader,
    cluster: Arc<cluster::Service>,
    restarted: Arc<Notify>,
) -> Result<(), NotLeader> {
    loop {
        while !leader.peek(is_complete)? {
            let Some(room) = cluster.admit(STEP_BYTES, Need::Refusable).await? else {
                sleep(ROOM_RETRY_PERIOD).await;
                continue;
            };
            let began = Instant::now();
            leader.propose(None, Command::new(&leader, Change::Count(Step::Advance(STEP_ROWS)))).await?;
            drop(room);
            sleep(began.elapsed().max(STEP_PAUSE_MIN)).await;
        }
        restarted.notified().await;
    }
}
