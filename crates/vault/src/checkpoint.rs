//! The task that moves the overlay into the index, and copies an index that has shrunk.
//!
//! Only changes that are durable in the log go into the index. The tables stay unlocked meanwhile: readers
//! see the frozen overlay over the old snapshot until both give way to the new one, in one step.

use std::mem;
use std::sync::Arc;

use crate::batch::Boundary;
use crate::error::{Error, Result};
use crate::index::{self, Snapshot};
use crate::overlay::Overlay;
use crate::state::Shared;
use crate::sweep::Litter;

/// The index is copied afresh once its rows have shrunk to this fraction of their peak.
const SHRINKAGE: u64 = 4;

pub(crate) async fn run(shared: Arc<Shared>) {
    if let Err(reason) = keep_checkpointing(&shared).await {
        shared.stop(reason);
    }
}

async fn keep_checkpointing(shared: &Arc<Shared>) -> Result<()> {
    let urgency = || shared.checkpoint_urgency(&shared.state.lock());
    loop {
        shared
            .unless_stopped(shared.checkpoint_due.until_due(shared.options.checkpoint_delay, urgency))
            .await?;
        let is_last = shared.state.lock().closing;
        if let Some((overlay, boundary)) = freeze(shared) {
            shared.durable(boundary.lsn).await?;
            let job = shared.clone();
            shared.host.unblock(move || checkpoint(&job, overlay, boundary)).await?;
        }
        if is_last {
            return Ok(());
        }
    }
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

fn checkpoint(shared: &Shared, overlay: Arc<Overlay>, boundary: Boundary) -> Result<()> {
    let _indexing = shared.indexing.lock();
    let (old, mut unswept) = {
        let state = shared.state.lock();
        (state.index.clone(), state.litter.clone().with(&state.sweeping))
    };
    let fresh = Litter::left_by(&overlay, old.summary.boundary.next..boundary.next, &shared.segments)?;
    unswept = unswept.with(&fresh);
    let new = Arc::new(old.absorb(&overlay, boundary, unswept)?);
    {
        let mut state = shared.state.lock();
        state.index = new.clone();
        state.frozen = None;
        state.litter = mem::take(&mut state.litter).with(&fresh);
    }
    shared.progress.raise();
    shared.sweep_due.raise();
    shared.trim_ballast();
    if is_worth_copying(shared, &new) { shrink(shared, &new) } else { Ok(()) }
}

fn is_worth_copying(shared: &Shared, snapshot: &Snapshot) -> bool {
    let (rows, peak) = (snapshot.summary.row_bytes, snapshot.summary.peak_row_bytes);
    let has_room = shared.directory.space().free > peak;
    has_room && peak > SHRINKAGE * rows && peak > shared.options.overlay_bytes / 8
}

fn shrink(shared: &Shared, snapshot: &Snapshot) -> Result<()> {
    let copy = match snapshot.copy(shared.identity, shared.options.cache_bytes) {
        Err(Error::Full) => return shared.directory.remove(index::DRAFT),
        copy => copy?,
    };
    shared.directory.rename(index::DRAFT, index::FILE)?;
    shared.directory.sync()?;
    shared.state.lock().index = Arc::new(copy);
    Ok(())
}
