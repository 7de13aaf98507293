//! Keeps the copy of a migrated file unchanged for as long as anybody could still read the original in its place.
//!
//! Two can: a client whose lease has lapsed, since reads need no lease, and a service that is restored to before the swap. Both
//! are stopped only by the original's tombstone, which reaches the storage servers a moment after the swap. Until it is enforced
//! there, opens for writing and truncates of the copy wait, as they do for a fence.

use std::time::Duration;

use engine::{Error, Table, Tables};
use layout::Layout;
use protocol::FileId;
use protocol::cluster::TombstoneCursor;
use protocol::namespace::FinishRecode;
use tokio::time::{sleep, sleep_until};

use super::{Change, Command, Edit, Node, Stop, old_sessions, recode};
use crate::{Leader, NotLeader, cluster};

/// By copy: its original's layout, and a cursor that includes the original's tombstone.
const REPLACED: Table<u64, (Layout, TombstoneCursor)> = Table::new(125);

/// A writer that waits asks the servers again after a pause, which doubles from the first of these to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The most copies that one command releases.
const BATCH: usize = 4096;

pub fn replace(edit: &mut Edit, call: FinishRecode) -> Result<(), Stop> {
    let copy = call.copy;
    let original = recode::original_of(edit.tables, copy)?;
    let layout = Node::load(edit.tables, original)?.layout()?.clone();
    // The original's row goes with it. If the swap is refused, the copy's goes when that is buried.
    old_sessions::pass_age_on(edit.tables, original, copy)?;
    recode::finish(edit, call)?;
    let cursor = cluster::latest_tombstone(edit.tables)?;
    edit.tables.put(REPLACED, &copy.0, &(layout, cursor));
    Ok(())
}

pub fn release(tables: &mut Tables, copies: &[FileId]) -> Result<(), Stop> {
    copies.iter().for_each(|copy| tables.delete(REPLACED, &copy.0));
    Ok(())
}

/// Whether a file is a copy that must not be changed yet.
pub fn is_held_back(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(tables.get(REPLACED, &file.0)?.is_some())
}

/// Returns once a file is not [held back](is_held_back).
pub async fn await_release(
    leader: &Leader,
    cluster: &cluster::Service,
    file: FileId,
) -> Result<(), NotLeader> {
    let mut pause = FIRST_PAUSE;
    while let Some((layout, cursor)) = leader.peek(|tables| tables.get(REPLACED, &file.0))? {
        if cluster.are_tombstones_enforced(&layout.groups, cursor)? {
            return propose_release(leader, vec![file]).await;
        }
        cluster.hasten_tombstones();
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause * 2);
    }
    Ok(())
}

/// Releases the copies that nobody waits for, for as long as this node leads.
pub async fn keep(leader: &Leader, cluster: &cluster::Service) -> Result<(), NotLeader> {
    let mut from = 0;
    loop {
        if from == 0 {
            sleep_until(leader.next_second()).await;
        }
        let rows: Vec<_> = leader.peek(|tables| tables.range(REPLACED, from..).take(BATCH).collect())?;
        from = rows.get(BATCH - 1).map_or(0, |(last, _)| last + 1);
        let mut ready = Vec::new();
        for (copy, (layout, cursor)) in rows {
            ready.extend(cluster.are_tombstones_enforced(&layout.groups, cursor)?.then_some(FileId(copy)));
        }
        if !ready.is_empty() {
            propose_release(leader, ready).await?;
        }
    }
}

async fn propose_release(leader: &Leader, copies: Vec<FileId>) -> Result<(), NotLeader> {
    leader.propose(None, Command::new(leader, Change::OriginalsGone(copies))).await.map(drop)
}
