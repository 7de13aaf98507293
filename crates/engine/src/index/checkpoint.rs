//! The task that moves the memtable into the row log and then the index, and lets the copying of either into a smaller
//! file take a step after each time.
//!
//! Only changes that are durable in the log go into the index. The tables stay unlocked meanwhile: readers
//! see the frozen memtable over the old snapshot until both give way to the new one, in one step.

use std::mem;
use std::sync::Arc;

use protocol::{Sabotage, sabotaged};

use crate::error::Result;
use crate::index::memtable::Memtable;
use crate::index::row_log::{Checkpoint, RowLog};
use crate::index::vacuum;
use crate::index::vacuum::Draft;
use crate::space::starved;
use crate::state::Shared;
use crate::wal::batch::Boundary;
use crate::wal::gc::DeadRanges;

pub(crate) async fn run(shared: Arc<Shared>) {
    if let Err(reason) = keep_checkpointing(&shared).await {
        shared.stop(reason);
    }
}

async fn keep_checkpointing(shared: &Arc<Shared>) -> Result<()> {
    if !starved::await_room(shared).await? {
        return Ok(());
    }
    let urgency = || shared.checkpoint_urgency(&shared.state.lock());
    let (indexer, mut draft, mut is_copying) = (shared.host.with_own_thread(), None, false);
    loop {
        if !is_copying {
            let due = shared.checkpoint_due.until_due(shared.options.checkpoint_delay, urgency);
            shared.unless_stopped(due).await?;
        }
        let is_last = shared.state.lock().closing;
        let frozen = freeze(shared);
        if let Some((_, boundary)) = &frozen {
            shared.durable(boundary.lsn).await?;
        }
        let job = shared.clone();
        (draft, is_copying) = indexer.unblock(move || update_index(&job, frozen, draft)).await?;
        if is_last {
            return Ok(());
        }
    }
}

/// Checkpoints what recovery has replayed, before any task runs.
pub(crate) fn after_replay(shared: &Shared) -> Result<()> {
    let Some((memtable, boundary)) = freeze(shared) else { return Ok(()) };
    checkpoint(shared, &mut shared.indexing.lock(), &memtable, boundary)
}

/// Returns the index's draft, and whether either file is still being copied.
fn update_index(
    shared: &Shared,
    frozen: Option<(Arc<Memtable>, Boundary)>,
    draft: Option<Draft>,
) -> Result<(Option<Draft>, bool)> {
    let mut row_log = shared.indexing.lock();
    if let Some((memtable, boundary)) = &frozen {
        checkpoint(shared, &mut row_log, memtable, *boundary)?;
    }
    let draft = vacuum::step(shared, draft, &frozen.unwrap_or_default().0)?;
    row_log.step(shared)?;
    let is_copying = draft.is_some() || row_log.is_rewriting();
    Ok((draft, is_copying))
}

fn freeze(shared: &Shared) -> Option<(Arc<Memtable>, Boundary)> {
    let mut state = shared.state.lock();
    if state.live.bytes() == 0 {
        return None;
    }
    state.seal(&shared.options);
    let memtable = Arc::new(mem::take(&mut state.live));
    state.frozen = Some(memtable.clone());
    shared.commit_due.raise();
    shared.progress.raise();
    Some((memtable, state.head()))
}

fn checkpoint(shared: &Shared, row_log: &mut RowLog, memtable: &Memtable, boundary: Boundary) -> Result<()> {
    assert!(boundary.lsn <= shared.committed().lsn, "only durable changes are checkpointed");
    let (old, unswept) = {
        let state = shared.state.lock();
        (state.index.clone(), state.dead_ranges.clone().with(&state.sweeping))
    };
    let fresh = DeadRanges::left_by(memtable, old.summary.boundary.next..boundary.next, &shared.segments)?;
    let checkpoint =
        Checkpoint { start: old.summary.boundary, end: boundary, dead_ranges: unswept.with(&fresh) };
    assert!(checkpoint.start.lsn < checkpoint.end.lsn, "checkpoints move forward");
    if !sabotaged(Sabotage::SkipRowLog) {
        row_log.append(shared, &checkpoint, memtable)?;
    }
    let new = Arc::new(old.absorb(memtable, boundary, checkpoint.dead_ranges)?);
    {
        let mut state = shared.state.lock();
        state.index = new;
        state.frozen = None;
        state.dead_ranges = mem::take(&mut state.dead_ranges).with(&fresh);
    }
    shared.progress.raise();
    shared.sweep_due.raise();
    if row_log.is_rewriting() {
        shared.directory.measure();
    } else {
        shared.trim_ballast();
    }
    Ok(())
}
