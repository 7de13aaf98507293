//! The task that moves the memtable into the index. While the index's files shrink, it commits even without changes.
//!
//! Only changes that are durable in the log go into the index. The tables stay unlocked meanwhile: readers
//! see the frozen memtable over the old snapshot until both give way to the new one, in one step.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use crate::bursts::{BurstMeter, SAMPLE_TIME, Sample};
use crate::error::Result;
use crate::index::memtable::Memtable;
use crate::index::writer::IndexWriter;
use crate::signal::Urgency;
use crate::space::starved;
use crate::state::Shared;
use crate::wal::dead_ranges::DeadRanges;
use crate::wal::ids::Boundary;

/// How soon it looks again, if an old snapshot keeps the files from shrinking.
const SHRINK_RETRY: Duration = Duration::from_secs(1);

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
    let indexer = shared.host.with_own_thread();
    let mut pause = shared.indexing.lock().should_shrink().then_some(Duration::ZERO);
    let turns_urgent_within = async |time| {
        let urgent = shared.checkpoint_due.until(|| urgency() == Urgency::Now);
        shared.unless_stopped(timeout(time, urgent)).await.map(|outcome| outcome.is_ok())
    };
    loop {
        if let Some(pause) = pause {
            turns_urgent_within(pause).await?;
        } else {
            shared.unless_stopped(shared.checkpoint_due.until(|| urgency() != Urgency::Idle)).await?;
            let mut meter = BurstMeter::new(shared);
            turns_urgent_within(shared.options.checkpoint_delay).await?;
            let due = Sample::now(shared);
            while meter.delays_checkpoint(shared, due) && !turns_urgent_within(SAMPLE_TIME).await? {}
        }
        let is_last = shared.state.lock().closing;
        let frozen = freeze(shared);
        if let Some((_, boundary)) = &frozen {
            shared.durable(boundary.lsn).await?;
        }
        let job = shared.clone();
        pause = indexer.unblock(move || update_index(&job, frozen)).await?;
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

/// Returns when to come again though nothing has changed, if the files are to shrink.
fn update_index(shared: &Shared, frozen: Option<(Arc<Memtable>, Boundary)>) -> Result<Option<Duration>> {
    let mut writer = shared.indexing.lock();
    if let Some((memtable, boundary)) = &frozen {
        checkpoint(shared, &mut writer, memtable, *boundary)?;
    } else if writer.can_shrink() {
        let boundary = writer.latest().summary.boundary;
        commit(shared, &mut writer, &Memtable::default(), boundary, DeadRanges::default())?;
    }
    Ok(if writer.can_shrink() {
        Some(Duration::ZERO)
    } else {
        writer.should_shrink().then_some(SHRINK_RETRY)
    })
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

fn checkpoint(
    shared: &Shared,
    writer: &mut IndexWriter,
    memtable: &Memtable,
    boundary: Boundary,
) -> Result<()> {
    let start = writer.latest().summary.boundary;
    assert!(boundary.lsn <= shared.committed().lsn, "only durable changes are checkpointed");
    assert!(start.lsn < boundary.lsn, "checkpoints move forward");
    let fresh = DeadRanges::left_by(memtable, start.next..boundary.next, &shared.segments)?;
    commit(shared, writer, memtable, boundary, fresh)
}

fn commit(
    shared: &Shared,
    writer: &mut IndexWriter,
    memtable: &Memtable,
    boundary: Boundary,
    fresh: DeadRanges,
) -> Result<()> {
    let unswept = {
        let state = shared.state.lock();
        state.dead_ranges.clone().with(&state.sweeping)
    };
    // The scrubber must not find a writer that has failed.
    writer.commit(memtable, boundary, unswept.with(&fresh)).map_err(|error| shared.stop(error))?;
    {
        let mut state = shared.state.lock();
        state.index = writer.latest().clone();
        state.frozen = None;
        state.dead_ranges = mem::take(&mut state.dead_ranges).with(&fresh);
    }
    shared.progress.raise();
    shared.sweep_due.raise();
    shared.trim_ballast();
    Ok(())
}
