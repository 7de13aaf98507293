//! The task that moves the overlay into the row log and then the index, and lets the copying of either into a smaller
//! file take a step after each time.
//!
//! Only changes that are durable in the log go into the index. The tables stay unlocked meanwhile: readers
//! see the frozen overlay over the old snapshot until both give way to the new one, in one step.

use std::mem;
use std::sync::Arc;

use protocol::{Sabotage, sabotaged};

use crate::batch::Boundary;
use crate::error::Result;
use crate::overlay::Overlay;
use crate::row_log::{Checkpoint, RowLog};
use crate::shrink::{self, Draft};
use crate::starved;
use crate::state::Shared;
use crate::sweep::Litter;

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
    let Some((overlay, boundary)) = freeze(shared) else { return Ok(()) };
    checkpoint(shared, &mut shared.indexing.lock(), &overlay, boundary)
}

/// Returns the index's draft, and whether either file is still being copied.
fn update_index(
    shared: &Shared,
    frozen: Option<(Arc<Overlay>, Boundary)>,
    draft: Option<Draft>,
) -> Result<(Option<Draft>, bool)> {
    let mut row_log = shared.indexing.lock();
    if let Some((overlay, boundary)) = &frozen {
        checkpoint(shared, &mut row_log, overlay, *boundary)?;
    }
    let draft = shrink::step(shared, draft, &frozen.unwrap_or_default().0)?;
    row_log.step(shared)?;
    let is_copying = draft.is_some() || row_log.is_rewriting();
    Ok((draft, is_copying))
}

fn freeze(shared: &Shared) -> Option<(Arc<Overlay>, Boundary)> {
    let mut state = shared.state.lock();
    if state.live.bytes() == 0 {
        return None;
    }
    state.seal(&shared.options);
    let overlay = Arc::new(mem::take(&mut state.live));
    state.frozen = Some(overlay.clone());
    shared.commit_due.raise();
    shared.progress.raise();
    Some((overlay, state.head()))
}

fn checkpoint(shared: &Shared, row_log: &mut RowLog, overlay: &Overlay, boundary: Boundary) -> Result<()> {
    assert!(boundary.lsn <= shared.committed().lsn, "only durable changes are checkpointed");
    let (old, unswept) = {
        let state = shared.state.lock();
        (state.index.clone(), state.litter.clone().with(&state.sweeping))
    };
    let fresh = Litter::left_by(overlay, old.summary.boundary.next..boundary.next, &shared.segments)?;
    let checkpoint = Checkpoint { start: old.summary.boundary, end: boundary, litter: unswept.with(&fresh) };
    assert!(checkpoint.start.lsn < checkpoint.end.lsn, "checkpoints move forward");
    if !sabotaged(Sabotage::SkipRowLog) {
        row_log.append(shared, &checkpoint, overlay)?;
    }
    let new = Arc::new(old.absorb(overlay, boundary, checkpoint.litter)?);
    {
        let mut state = shared.state.lock();
        state.index = new;
        state.frozen = None;
        state.litter = mem::take(&mut state.litter).with(&fresh);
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
