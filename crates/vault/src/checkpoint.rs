//! The task that moves the overlay into the index, and lets `shrink` take a step after each time.
//!
//! Only changes that are durable in the log go into the index. The tables stay unlocked meanwhile: readers
//! see the frozen overlay over the old snapshot until both give way to the new one, in one step.

use std::mem;
use std::sync::Arc;

use crate::batch::Boundary;
use crate::error::Result;
use crate::overlay::Overlay;
use crate::shrink::{self, Draft};
use crate::state::Shared;
use crate::sweep::Litter;

pub(crate) async fn run(shared: Arc<Shared>) {
    if let Err(reason) = keep_checkpointing(&shared).await {
        shared.stop(reason);
    }
}

async fn keep_checkpointing(shared: &Arc<Shared>) -> Result<()> {
    let urgency = || shared.checkpoint_urgency(&shared.state.lock());
    let (indexer, mut draft) = (shared.host.with_own_thread(), None);
    loop {
        if draft.is_none() {
            let due = shared.checkpoint_due.until_due(shared.options.checkpoint_delay, urgency);
            shared.unless_stopped(due).await?;
        }
        let is_last = shared.state.lock().closing;
        let frozen = freeze(shared);
        if let Some((_, boundary)) = &frozen {
            shared.durable(boundary.lsn).await?;
        }
        let job = shared.clone();
        draft = indexer.unblock(move || update_index(&job, frozen, draft)).await?;
        if is_last {
            return Ok(());
        }
    }
}

fn update_index(
    shared: &Shared,
    frozen: Option<(Arc<Overlay>, Boundary)>,
    draft: Option<Draft>,
) -> Result<Option<Draft>> {
    let _indexing = shared.indexing.lock();
    let Some((overlay, boundary)) = frozen else { return shrink::step(shared, draft, &Overlay::default()) };
    checkpoint(shared, &overlay, boundary)?;
    shrink::step(shared, draft, &overlay)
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

fn checkpoint(shared: &Shared, overlay: &Overlay, boundary: Boundary) -> Result<()> {
    let (old, mut unswept) = {
        let state = shared.state.lock();
        (state.index.clone(), state.litter.clone().with(&state.sweeping))
    };
    let fresh = Litter::left_by(overlay, old.summary.boundary.next..boundary.next, &shared.segments)?;
    unswept = unswept.with(&fresh);
    let new = Arc::new(old.absorb(overlay, boundary, unswept)?);
    {
        let mut state = shared.state.lock();
        state.index = new;
        state.frozen = None;
        state.litter = mem::take(&mut state.litter).with(&fresh);
    }
    shared.progress.raise();
    shared.sweep_due.raise();
    shared.trim_ballast();
    Ok(())
}
